//! Deletes history that is older than the retention period. An expired request leaves a short
//! record of its client order ID, so that a repetition is refused instead of executed again.

use super::database::{compute_age_s, split_value};
use super::entry::OrderEntry;
use super::ids::{IdRecord, IdUsage};
use super::keys::Key;
use super::report::OrderState;
use super::state::State;
use crate::clients::ClientRegistry;
use crate::config::GatewayConfig;
use crate::error::{GatewayError, StoreError};
use crate::values::ReceiptId;
use fjall::{Keyspace, Slice};
use qcx_protocol::codec;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

const SCANS_PER_RETENTION_PERIOD: u32 = 4;
const CHUNK_KEY_COUNT: usize = 1024;
const CHUNK_INTERVAL: Duration = Duration::from_millis(1);
/// Pruning pauses while an account's next batch has this size.
const MAX_BATCH_BYTES: usize = 16 << 20;

pub struct Pruner {
    entry: Arc<OrderEntry>,
    history_s: u32,
    /// An update is kept until it has been reported to these clients' FIX sessions.
    fix_clients: Option<ClientRegistry>,
}

impl Pruner {
    pub fn new(
        entry: Arc<OrderEntry>,
        config: &GatewayConfig,
        clients: &ClientRegistry,
    ) -> Arc<Self> {
        Arc::new(Self {
            entry,
            history_s: config.history_retention_s,
            fix_clients: config.fix.is_some().then(|| clients.clone()),
        })
    }

    pub async fn prune_store(self: Arc<Self>) -> Result<(), GatewayError> {
        let keyspaces = &self.entry.database.keyspaces;
        let period = Duration::from_secs(self.history_s.into());
        loop {
            let next_scan = tokio::time::sleep(period / SCANS_PER_RETENTION_PERIOD);
            for keyspace in keyspaces {
                let mut next_start = Some(Bound::Unbounded);
                while let Some(start) = next_start {
                    tokio::time::sleep(CHUNK_INTERVAL).await;
                    let (pruner, keyspace) = (self.clone(), keyspace.clone());
                    let prune = move || pruner.prune_chunk(&keyspace, start);
                    next_start = tokio::task::spawn_blocking(prune).await??.map(Bound::Included);
                }
            }
            next_scan.await;
        }
    }

    /// Returns the next chunk's first key, or `None` at the end of the keyspace.
    fn prune_chunk(
        &self,
        keyspace: &Keyspace,
        start: Bound<Slice>,
    ) -> Result<Option<Slice>, StoreError> {
        for (index, entry) in keyspace.range((start, Bound::Unbounded)).enumerate() {
            let (encoded_key, value) = self.entry.database.check_read(entry.into_inner())?;
            if index == CHUNK_KEY_COUNT {
                return Ok(Some(encoded_key));
            }
            if let Some((account, key)) = Key::decode_prunable(&encoded_key)
                && self.entry.accounts.get(account).is_some()
                && let (commit_time, value) = split_value(&value)?
                && compute_age_s(commit_time) > self.history_s
                && !is_permanent(key, value)?
            {
                let state = &mut *self.entry.lock_state(account);
                if state.store.count_uncommitted_bytes() >= MAX_BATCH_BYTES {
                    return Ok(Some(encoded_key));
                }
                if state.store.read_bytes(key, |current| current == value)? == Some(true) {
                    self.prune_entry(state, key, value)?;
                }
            }
        }
        Ok(None)
    }

    fn prune_entry(&self, state: &mut State, key: Key, value: &[u8]) -> Result<(), StoreError> {
        match key {
            Key::IdRecords(..) => {
                let mut records: Vec<IdRecord> = codec::decode(value)?;
                for record in &mut records {
                    if let IdUsage::Executed(request) = record.usage {
                        let (order_id, receipt_id) = (request.order_id, Some(request.receipt_id));
                        record.usage = IdUsage::Pruned { order_id, receipt_id };
                    }
                }
                state.store.insert(key, &records);
            }
            Key::Order(account, id)
                if !state.open_orders.contains_key(&id)
                    && state.store.get::<()>(Key::FixTarget(account, id))?.is_none() =>
            {
                prune_indexed(state, key, Key::PrunedOrderNumber(account, id.shard), id.number.0)?;
            }
            Key::Update(account, id) if self.is_reported(state, id)? => {
                prune_indexed(state, key, Key::PrunedFeedIndex(account, id.shard), id.feed_index)?;
            }
            Key::CancelledPart(_, id, _)
                if matches!(state.load_stored_update(id), Err(StoreError::Pruned(_))) =>
            {
                state.store.remove(key);
            }
            Key::HistoryIndex(account, kind, time, _) => {
                prune_indexed(state, key, Key::PrunedHistoryTime(account, kind), time.0.0)?;
            }
            Key::FixMessage(account, client, index) => {
                let delivery: Option<(u64, Option<u64>)> =
                    state.store.get(Key::FixDelivery(account, client))?;
                if delivery.is_none_or(|(first_unconfirmed, _)| index < first_unconfirmed) {
                    prune_indexed(state, key, Key::PrunedFixIndex(account, client), index)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn is_reported(&self, state: &mut State, id: ReceiptId) -> Result<bool, StoreError> {
        let account = state.account;
        let Some(clients) = &self.fix_clients else { return Ok(true) };
        let names = clients.borrow().list_client_names(account);
        for client in &names {
            if state.store.get(Key::FixFeedIndex(account, client, id.shard))? < Some(id.feed_index)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// A FIX repetition is answered with its order's last state, which no single update has.
fn is_permanent(key: Key, value: &[u8]) -> Result<bool, StoreError> {
    let has_outcome = |record: &IdRecord| matches!(record.usage, IdUsage::Executed(_));
    Ok(match key {
        Key::IdRecords(..) => !codec::decode::<Vec<IdRecord>>(value)?.iter().any(has_outcome),
        Key::Order(..) => codec::decode::<OrderState>(value)?.is_from_fix(),
        _ => false,
    })
}

/// Removes `key`, and raises the value of `marker` to `index`.
fn prune_indexed(state: &mut State, key: Key, marker: Key, index: u64) -> Result<(), StoreError> {
    let pruned_index = index.max(state.store.get(marker)?.unwrap_or(0));
    state.store.insert(marker, &pruned_index);
    state.store.remove(key);
    Ok(())
}
