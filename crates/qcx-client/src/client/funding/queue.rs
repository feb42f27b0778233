//! One client's funded orders: those that wait for funds, and those that claim funds.

use super::FundedOrder;
use super::requirement::Requirement;
use futures_channel::oneshot;
use qcx_protocol::funds::FundsGuard;
use qcx_protocol::{AccountId, ShardId};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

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
    next_index: AtomicU64,
}

impl FundingTables {
    pub(super) fn reserve_position(&self, account: AccountId, shard: ShardId) -> FundingPosition {
        let queue = get_or_create(&self.queues, (account, shard));
        FundingPosition::new(shard, queue, self.next_index.fetch_add(1, Ordering::Relaxed))
    }

    pub(super) fn get_claims(&self, account: AccountId, asset_name: &str) -> Arc<AssetClaims> {
        get_or_create(&self.claims, (account, asset_name.to_ascii_uppercase()))
    }
}

/// The waiting orders of an account in a shard, in call order.
pub(super) type ShardQueue = Mutex<BTreeMap<u64, QueueEntry>>;

pub(super) struct QueueEntry {
    /// Dropped when the entry becomes the first.
    turn: Option<oneshot::Sender<()>>,
    /// Empty until the order's requirement is known.
    order: Weak<PricedOrder>,
}

/// An order's position among the account's funded orders in its shard. Orders execute in call
/// order, so they must get the account's funds in that order.
pub struct FundingPosition {
    pub(super) shard: ShardId,
    pub(super) queue: Arc<ShardQueue>,
    /// It increases in call order, also across shards.
    pub(super) index: u64,
    turn: oneshot::Receiver<()>,
}

impl FundingPosition {
    pub(super) fn new(shard: ShardId, queue: Arc<ShardQueue>, index: u64) -> Self {
        let (sender, turn) = oneshot::channel();
        let mut entries = lock_mutex(&queue);
        let sender = entries.range(..index).next().map(|_| sender);
        entries.insert(index, QueueEntry { turn: sender, order: Weak::new() });
        drop(entries);
        Self { shard, queue, index, turn }
    }

    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    /// Lets the first order of the queue fund `order` too, and waits until no order precedes it.
    pub(super) async fn wait_for_turn(&mut self, order: &Arc<PricedOrder>) {
        if let Some(entry) = lock_mutex(&self.queue).get_mut(&self.index) {
            entry.order = Arc::downgrade(order);
        }
        // Nothing is sent on the channel, so its result is always `Canceled`.
        let _ = (&mut self.turn).await;
    }

    /// Returns the orders from this one on that spend the asset of `claims`, up to an unpriced one.
    pub(super) fn list_batch(&self, claims: &Arc<AssetClaims>) -> Vec<Arc<PricedOrder>> {
        let entries = lock_mutex(&self.queue);
        let orders = entries.range(self.index..).map_while(|(_, entry)| entry.order.upgrade());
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

/// How the funding of an order has ended.
#[derive(Clone, Copy)]
pub(super) enum Verdict {
    Guarded(FundsGuard),
    /// The order's outcome does not depend on its escrow.
    Unguarded,
    /// The order lacks funds, unless this shard has them.
    Unproven(ShardId),
}

pub(super) struct PricedOrder {
    pub shard: ShardId,
    pub queue: Arc<ShardQueue>,
    pub index: u64,
    pub requirement: Requirement,
    pub identity: Box<dyn FundedOrder>,
    pub claims: Arc<AssetClaims>,
    pub verdict: OnceLock<Verdict>,
}

impl PricedOrder {
    /// Whether its funding has ended.
    pub fn is_ready(&self) -> bool {
        self.verdict.get().is_some()
    }

    pub fn set_verdict(&self, verdict: Verdict) {
        self.verdict.get_or_init(|| verdict);
    }

    /// Keeps other funded orders from counting on this order's escrow while the order exists.
    pub fn claim_escrow(self: &Arc<Self>, other_funds: Option<u128>) {
        lock_mutex(&self.claims.orders).push(Arc::downgrade(self));
        self.set_verdict(Verdict::Guarded(self.requirement.create_guard(other_funds)));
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
