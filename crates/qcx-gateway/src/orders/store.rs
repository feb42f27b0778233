//! A key-value store whose writes are visible at once and reach the disk in atomic batches.

use crate::error::StoreError;
use crate::values::{OrderId, ReceiptId};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Slice};
use qcx_protocol::{AccountId, Digest, ShardId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::Arc;

const FORMAT_VERSION: u32 = 1;
const CACHE_BYTES: u64 = 256 << 20;

/// Each variant names the type of its value. Variants are encoded by position: only append.
#[derive(Serialize, Deserialize)]
pub enum Key<'a> {
    /// `()`. It is first, so that its keys start with `OPEN_ORDER_PREFIX`.
    OpenOrder(AccountId, OrderId),
    /// The format version and the cluster ID.
    Identity,
    /// The highest `OrderNumber` allocated.
    LastNumber,
    /// `StoredRequest`, by client order ID.
    Request(AccountId, &'a str),
    /// The client order ID of an event.
    ClientOrderId(AccountId, OrderId),
    /// `OrderState`.
    Order(AccountId, OrderId),
    /// `FeedUpdate`.
    Update(AccountId, ReceiptId),
    /// The index of the last update applied.
    FeedIndex(AccountId, ShardId),
    /// The index of the last update reported to a client's FIX session.
    FixFeedIndex(AccountId, &'a str, ShardId),
}

const OPEN_ORDER_PREFIX: [u8; 1] = [0];

/// `None` deletes the key.
type Changes = foldhash::HashMap<Slice, Option<Slice>>;

pub struct Store {
    database: Database,
    keyspace: Keyspace,
    changes: Changes,
    /// The changes of the last batch, which the writer may still be committing.
    previous_changes: Arc<Changes>,
    buffer: Vec<u8>,
}

pub struct Batch {
    database: Database,
    keyspace: Keyspace,
    changes: Arc<Changes>,
}

impl Store {
    pub fn open(path: &Path, cluster_id: Digest) -> Result<Self, StoreError> {
        let database =
            Database::builder(path).cache_size(CACHE_BYTES).open().map_err(
                |error| match error {
                    fjall::Error::Locked => StoreError::Locked,
                    error => error.into(),
                },
            )?;
        let keyspace = database.keyspace("orders", KeyspaceCreateOptions::default)?;
        let (changes, previous_changes, buffer) = Default::default();
        let mut store = Self { database, keyspace, changes, previous_changes, buffer };
        let identity = (FORMAT_VERSION, cluster_id);
        if store.get(Key::Identity)?.unwrap_or(identity) != identity {
            return Err(StoreError::WrongIdentity);
        }
        store.insert(Key::Identity, &identity);
        Ok(store)
    }

    fn encode_slice(&mut self, value: &impl Serialize) -> Slice {
        self.buffer.clear();
        codec::encode_into(value, &mut self.buffer);
        Slice::new(&self.buffer)
    }

    pub fn get<T: DeserializeOwned>(&mut self, key: Key) -> Result<Option<T>, StoreError> {
        let key = self.encode_slice(&key);
        let value = match self.changes.get(&key).or_else(|| self.previous_changes.get(&key)) {
            Some(change) => change.clone(),
            None => self.keyspace.get(&key)?,
        };
        Ok(value.map(|bytes| codec::decode(&bytes)).transpose()?)
    }

    pub fn insert(&mut self, key: Key, value: &impl Serialize) {
        let (key, value) = (self.encode_slice(&key), self.encode_slice(value));
        self.changes.insert(key, Some(value));
    }

    pub fn remove(&mut self, key: Key) {
        let key = self.encode_slice(&key);
        self.changes.insert(key, None);
    }

    /// Reads committed keys only, so call it before the first write.
    pub fn list_open_orders(&self) -> Result<Vec<(AccountId, OrderId)>, StoreError> {
        let mut orders = Vec::new();
        for entry in self.keyspace.prefix(OPEN_ORDER_PREFIX) {
            if let Key::OpenOrder(account, id) = codec::decode(&entry.key()?)? {
                orders.push((account, id));
            }
        }
        Ok(orders)
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// The previous batch must have been committed.
    pub fn take_batch(&mut self) -> Batch {
        self.previous_changes = Arc::new(std::mem::take(&mut self.changes));
        let (database, keyspace) = (self.database.clone(), self.keyspace.clone());
        Batch { database, keyspace, changes: self.previous_changes.clone() }
    }
}

impl Batch {
    /// Without `should_fsync`, the batch survives a killed process but not a power loss.
    pub fn commit(self, should_fsync: bool) -> Result<(), StoreError> {
        let mode = if should_fsync { PersistMode::SyncData } else { PersistMode::Buffer };
        let mut batch = self.database.batch().durability(Some(mode));
        for (key, change) in &*self.changes {
            match change {
                Some(value) => batch.insert(&self.keyspace, key.clone(), value.clone()),
                None => batch.remove(&self.keyspace, key.clone()),
            }
        }
        Ok(batch.commit()?)
    }
}
