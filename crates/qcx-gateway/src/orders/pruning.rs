//! Deletes history that is older than the retention period. An expired request leaves a short
//! record of its client order ID, so that a repetition is refused instead of executed again.

use super::OrderEntry;
use super::keys::Key;
use super::state::{Binding, State};
use super::store::{compute_age_s, decode_value};
use crate::GatewayConfig;
use crate::error::{GatewayError, StoreError};
use crate::values::ReceiptId;
use fjall::{Keyspace, Slice};
use qcx_protocol::AccountId;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

const SCANS_PER_RETENTION_PERIOD: u32 = 4;
const CHUNK_KEY_COUNT: usize = 1024;
const CHUNK_INTERVAL: Duration = Duration::from_millis(1);
/// Pruning pauses while the next batch has this many changes.
const MAX_CHANGE_COUNT: usize = 100_000;
/// A request without an outcome is kept for longer than its event can be in flight.
const MIN_UNSETTLED_RETENTION_S: u32 = 3600;

pub struct Retention {
    history_s: u32,
    expired_id_s: Option<u32>,
    /// An update is kept until it has been reported to these clients' FIX sessions.
    fix_clients: Vec<(AccountId, String)>,
}

impl Retention {
    pub fn new(config: &GatewayConfig) -> Self {
        let fix_clients = config.clients.iter().filter(|_| config.fix.is_some());
        Self {
            history_s: config.history_retention_s,
            expired_id_s: config.expired_id_retention_s,
            fix_clients: fix_clients.map(|client| (client.account, client.name.clone())).collect(),
        }
    }
}

impl OrderEntry {
    pub(super) async fn prune_store(self: Arc<Self>) -> Result<(), GatewayError> {
        let keyspaces = self.state.lock().store.keyspaces.clone();
        let period = Duration::from_secs(self.retention.history_s.into());
        loop {
            let next_scan = tokio::time::sleep(period / SCANS_PER_RETENTION_PERIOD);
            for keyspace in keyspaces.iter() {
                let mut next_start = Some(Bound::Unbounded);
                while let Some(start) = next_start.clone() {
                    tokio::time::sleep(CHUNK_INTERVAL).await;
                    if self.state.lock().store.count_changes() < MAX_CHANGE_COUNT {
                        let (entry, keyspace) = (self.clone(), keyspace.clone());
                        let prune = move || entry.prune_chunk(&keyspace, start);
                        next_start =
                            tokio::task::spawn_blocking(prune).await??.map(Bound::Excluded);
                    }
                }
            }
            next_scan.await;
        }
    }

    /// Returns the chunk's last key, or `None` at the end of the keyspace.
    fn prune_chunk(
        &self,
        keyspace: &Keyspace,
        start: Bound<Slice>,
    ) -> Result<Option<Slice>, StoreError> {
        for (index, entry) in keyspace.range((start, Bound::Unbounded)).enumerate() {
            let (encoded_key, value) = entry.into_inner()?;
            if let Some(key) = Key::decode_prunable(&encoded_key) {
                self.prune_entry(key, &value)?;
            }
            if index + 1 == CHUNK_KEY_COUNT {
                return Ok(Some(encoded_key));
            }
        }
        Ok(None)
    }

    fn prune_entry(&self, key: Key, value: &Slice) -> Result<(), StoreError> {
        let Retention { history_s, expired_id_s, .. } = self.retention;
        let is_request = matches!(key, Key::Request(..));
        let binding = is_request.then(|| decode_value::<Binding>(value)).transpose()?;
        let retention_s = match &binding {
            Some(Binding::Expired { .. }) => expired_id_s.unwrap_or(u32::MAX),
            Some(Binding::Active(request)) if request.feed_index.is_none() => {
                history_s.max(MIN_UNSETTLED_RETENTION_S)
            }
            _ => history_s,
        };
        if compute_age_s(value)? <= retention_s {
            return Ok(());
        }
        let state = &mut *self.state.lock();
        if state.store.get_bytes(key)?.as_ref() != Some(value) {
            return Ok(());
        }
        match (key, binding) {
            (Key::Request(account, _), Some(binding)) => {
                self.prune_binding(state, account, key, binding)
            }
            (Key::Order(account, id), _) if !state.open_orders.contains_key(&(account, id)) => {
                state.store.remove(key);
            }
            (Key::Update(account, id), _) if self.is_reported(state, account, id)? => {
                prune_indexed(state, key, Key::PrunedFeedIndex(account, id.shard), id.feed_index)?;
            }
            (Key::FixMessage(account, client, index), _) => {
                prune_indexed(state, key, Key::PrunedFixIndex(account, client), index)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn prune_binding(&self, state: &mut State, account: AccountId, key: Key, binding: Binding) {
        match binding {
            Binding::Active(request) => {
                let event_id = request.to_event_id();
                if request.feed_index.is_none() {
                    if state.pending.contains_key(&(account, event_id))
                        || self.accounts.contains_key(&account)
                            && !self.get_feed(account, request.shard).has_caught_up()
                    {
                        return;
                    }
                    state.store.remove(Key::ClientOrderId(account, event_id));
                }
                let (order_id, receipt_id) = (request.to_order_id(), request.to_receipt_id());
                state.store.insert(key, &Binding::<()>::Expired { order_id, receipt_id });
            }
            Binding::Expired { order_id, .. } => {
                if order_id.is_none_or(|id| !state.open_orders.contains_key(&(account, id))) {
                    state.store.remove(key);
                }
            }
        }
    }

    fn is_reported(
        &self,
        state: &mut State,
        account: AccountId,
        id: ReceiptId,
    ) -> Result<bool, StoreError> {
        for (_, client) in self.retention.fix_clients.iter().filter(|(owner, _)| *owner == account)
        {
            if state.store.get(Key::FixFeedIndex(account, client, id.shard))? < Some(id.feed_index)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Removes `key`, and raises the value of `marker` to `index`.
fn prune_indexed(state: &mut State, key: Key, marker: Key, index: u64) -> Result<(), StoreError> {
    let pruned_index = index.max(state.store.get(marker)?.unwrap_or(0));
    state.store.insert(marker, &pruned_index);
    state.store.remove(key);
    Ok(())
}
