//! A key-value store whose writes are visible at once and reach the disk in atomic batches.

use crate::error::StoreError;
use crate::values::{OrderId, ReceiptId};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Slice};
use qcx_protocol::{AccountId, Digest, ShardId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::path::Path;
use std::sync::Arc;

const FORMAT_VERSION: u32 = 1;
const CACHE_BYTES: u64 = 256 << 20;

/// Each variant names the type of its value.
pub enum Key<'a> {
    /// The same account and ID.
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

const OPEN_ORDER_TAG: u8 = 0;

impl Key<'_> {
    /// Integers are big-endian, so that consecutive IDs are adjacent in the tree.
    fn encode_into(&self, buffer: &mut Vec<u8>) {
        let (no_account, no_shard) = Default::default();
        let (tag, account, shard, number, text) = match *self {
            Self::OpenOrder(account, id) => (OPEN_ORDER_TAG, account, id.shard, id.number.0, ""),
            Self::Identity => (1, no_account, no_shard, 0, ""),
            Self::LastNumber => (2, no_account, no_shard, 0, ""),
            Self::Request(account, id) => (3, account, no_shard, 0, id),
            Self::ClientOrderId(account, id) => (4, account, id.shard, id.number.0, ""),
            Self::Order(account, id) => (5, account, id.shard, id.number.0, ""),
            Self::Update(account, id) => (6, account, id.shard, id.feed_index, ""),
            Self::FeedIndex(account, shard) => (7, account, shard, 0, ""),
            Self::FixFeedIndex(account, client, shard) => (8, account, shard, 0, client),
        };
        buffer.push(tag);
        buffer.extend(account.0.to_be_bytes());
        buffer.extend(shard.0.to_be_bytes());
        buffer.extend(number.to_be_bytes());
        buffer.extend(text.as_bytes());
    }
}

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
    /// Freed with the batch, so that the caller's lock is not held for that.
    _obsolete_changes: Arc<Changes>,
}

impl Store {
    pub fn open(path: &Path, cluster_id: Digest) -> Result<Self, StoreError> {
        let database = Database::builder(path).cache_size(CACHE_BYTES).open()?;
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

    fn encode_key(&mut self, key: Key) -> Slice {
        self.buffer.clear();
        key.encode_into(&mut self.buffer);
        Slice::new(&self.buffer)
    }

    fn encode_value(&mut self, value: &impl Serialize) -> Slice {
        self.buffer.clear();
        codec::encode_into(value, &mut self.buffer);
        Slice::new(&self.buffer)
    }

    pub fn get<T: DeserializeOwned>(&mut self, key: Key) -> Result<Option<T>, StoreError> {
        let key = self.encode_key(key);
        let value = match self.changes.get(&key).or_else(|| self.previous_changes.get(&key)) {
            Some(change) => change.clone(),
            None => self.keyspace.get(&key)?,
        };
        Ok(value.map(|bytes| codec::decode(&bytes)).transpose()?)
    }

    pub fn insert(&mut self, key: Key, value: &impl Serialize) {
        let (key, value) = (self.encode_key(key), self.encode_value(value));
        self.changes.insert(key, Some(value));
    }

    pub fn remove(&mut self, key: Key) {
        let key = self.encode_key(key);
        self.changes.insert(key, None);
    }

    /// Reads committed keys only, so call it before any order changes.
    pub fn list_open_orders(&self) -> Result<Vec<(AccountId, OrderId)>, StoreError> {
        let mut orders = Vec::new();
        for entry in self.keyspace.prefix([OPEN_ORDER_TAG]) {
            orders.push(codec::decode(&entry.value()?)?);
        }
        Ok(orders)
    }

    pub fn count_changes(&self) -> usize {
        self.changes.len()
    }

    /// The previous batch must have been committed.
    pub fn take_batch(&mut self) -> Batch {
        let next_changes =
            Changes::with_capacity_and_hasher(self.changes.len(), Default::default());
        let changes = Arc::new(std::mem::replace(&mut self.changes, next_changes));
        Batch {
            database: self.database.clone(),
            keyspace: self.keyspace.clone(),
            _obsolete_changes: std::mem::replace(&mut self.previous_changes, changes.clone()),
            changes,
        }
    }
}

impl Batch {
    /// Returns once the batch is durable.
    pub fn commit(self) -> Result<(), StoreError> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        let mut changes: Vec<_> = self.changes.iter().collect();
        changes.sort_unstable_by_key(|&(key, _)| &key[..]);
        for (key, change) in changes {
            match change {
                Some(value) => batch.insert(&self.keyspace, key.clone(), value.clone()),
                None => batch.remove(&self.keyspace, key.clone()),
            }
        }
        Ok(batch.commit()?)
    }
}
