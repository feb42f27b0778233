//! One client's funded orders: those that wait for funds, and those that claim funds.

use super::FundedOrder;
use super::requirement::Requirement;
use futures_channel::oneshot;
use qcx_protocol::{AccountId, ShardId};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

/// Bounds the reads of one round.
const MAX_BATCH_SIZE: usize = 1024;

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn get_or_create<K: Ord, V: Default>(table: &Mutex<BTreeMap<K, Weak<V>>>, key: K) -> Arc<V> {
    let mut table = lock_mutex(table);
    let entry = table.entry(key).or_default();
    let value = entry.upgrade().unwrap_or_default();
    *entry = Arc::downgrade(&value);
    value
}

#[derive(Default)]
pub(in crate::client) struct FundingTables {
    queues: Mutex<BTreeMap<(AccountId, ShardId), Weak<ShardQueue>>>,
    claims: Mutex<BTreeMap<(AccountId, String), Weak<AssetClaims>>>,
}

impl FundingTables {
    pub(super) fn reserve_position(&self, account: AccountId, shard: ShardId) -> FundingPosition {
        let queue = get_or_create(&self.queues, (account, shard));
        let (sender, turn) = oneshot::channel();
        let mut entries = lock_mutex(&queue);
        let last_index = entries.last_key_value().map(|entry| *entry.0);
        let index = last_index.map_or(0, |index| index + 1);
        entries.insert(index, QueueEntry { turn: last_index.map(|_| sender), order: Weak::new() });
        drop(entries);
        FundingPosition { shard, queue, index, turn }
    }

    pub(super) fn get_claims(&self, account: AccountId, asset_name: &str) -> Arc<AssetClaims> {
        get_or_create(&self.claims, (account, asset_name.to_ascii_uppercase()))
    }
}

/// The waiting orders of an account in a shard, in call order.
type ShardQueue = Mutex<BTreeMap<u64, QueueEntry>>;

struct QueueEntry {
    /// Dropped when the entry becomes the first.
    turn: Option<oneshot::Sender<()>>,
    /// Empty until the order's requirement is known.
    order: Weak<PricedOrder>,
}

/// An order's position among the account's funded orders in its shard. Orders execute in call
/// order, so they must get the account's funds in that order.
pub struct FundingPosition {
    pub(super) shard: ShardId,
    queue: Arc<ShardQueue>,
    index: u64,
    turn: oneshot::Receiver<()>,
}

impl FundingPosition {
    /// Lets the first order of the queue fund `order` too, and waits until no order precedes it.
    pub(super) async fn wait_for_turn(&mut self, order: &Arc<PricedOrder>) {
        if let Some(entry) = lock_mutex(&self.queue).get_mut(&self.index) {
            entry.order = Arc::downgrade(order);
        }
        // Nothing is sent on the channel, so its result is always `Canceled`.
        let _ = (&mut self.turn).await;
    }

    /// Returns the waiting orders that spend the asset of `claims`, up to the first unpriced one.
    pub(super) fn list_batch(&self, claims: &Arc<AssetClaims>) -> Vec<Arc<PricedOrder>> {
        let entries = lock_mutex(&self.queue);
        let orders = entries.values().map_while(|entry| entry.order.upgrade());
        let batch = orders.filter(|order| Arc::ptr_eq(&order.claims, claims) && !order.is_ready());
        batch.take(MAX_BATCH_SIZE).collect()
    }
}

impl Drop for FundingPosition {
    fn drop(&mut self) {
        let mut entries = lock_mutex(&self.queue);
        entries.remove(&self.index);
        if let Some(mut first) = entries.first_entry() {
            first.get_mut().turn = None;
        }
    }
}

pub(super) struct PricedOrder {
    pub shard: ShardId,
    pub requirement: Requirement,
    pub identity: Box<dyn FundedOrder>,
    pub claims: Arc<AssetClaims>,
    pub is_ready: AtomicBool,
}

impl PricedOrder {
    /// Whether its funding has ended, so that it can be sent.
    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Relaxed)
    }

    pub fn mark_ready(&self) {
        self.is_ready.store(true, Ordering::Relaxed);
    }

    /// Keeps other funded orders from counting on this order's escrow while the order exists.
    pub fn claim_escrow(self: &Arc<Self>) {
        lock_mutex(&self.claims.orders).push(Arc::downgrade(self));
        self.mark_ready();
    }
}

/// Coordinates the funded orders that spend one asset of one account.
#[derive(Default)]
pub(super) struct AssetClaims {
    /// Held while orders are being funded. No claim is added without it.
    pub turn: futures_util::lock::Mutex<()>,
    /// The orders that have their escrow, and are not known to have executed.
    orders: Mutex<Vec<Weak<PricedOrder>>>,
}

impl AssetClaims {
    pub fn list_orders(&self) -> Vec<Arc<PricedOrder>> {
        let mut orders = lock_mutex(&self.orders);
        orders.retain(|order| order.strong_count() > 0);
        orders.iter().filter_map(Weak::upgrade).collect()
    }

    pub fn replace_orders<'a>(&self, orders: impl Iterator<Item = &'a Arc<PricedOrder>>) {
        *lock_mutex(&self.orders) = orders.map(Arc::downgrade).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_position_does_not_let_its_successor_pass_an_earlier_one() {
        let tables = FundingTables::default();
        let [mut first, second, mut third] =
            [(); 3].map(|()| tables.reserve_position(AccountId(1), ShardId(1)));
        drop(second);
        assert!(first.turn.try_recv().is_err());
        assert_eq!(third.turn.try_recv(), Ok(None));
        drop(first);
        assert!(third.turn.try_recv().is_err());
    }
}
