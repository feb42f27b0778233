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

    /// The orders below this index have been called.
    pub(super) fn get_next_index(&self) -> u64 {
        self.next_index.load(Ordering::Relaxed)
    }

    /// Returns whether order `index` of `queue` must search for incoming debits, because no search
    /// has started since its call.
    pub(super) fn start_search(&self, queue: &ShardQueue, index: u64) -> bool {
        queue.searched_index.load(Ordering::Relaxed) <= index && {
            queue.searched_index.fetch_max(self.get_next_index(), Ordering::Relaxed);
            true
        }
    }

    pub(super) fn get_claims(&self, account: AccountId, asset_name: &str) -> Arc<AssetClaims> {
        get_or_create(&self.claims, (account, asset_name.to_ascii_uppercase()))
    }
}

/// The waiting orders of an account in a shard, in call order.
#[derive(Default)]
pub(super) struct ShardQueue {
    entries: Mutex<BTreeMap<u64, QueueEntry>>,
    /// The orders below this index precede a search for the shard's incoming debits.
    searched_index: AtomicU64,
}

#[derive(Default)]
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
    pub(super) queue: Arc<ShardQueue>,
    /// It increases in call order, also across shards.
    pub(super) index: u64,
}

impl FundingPosition {
    pub(super) fn new(shard: ShardId, queue: Arc<ShardQueue>, index: u64) -> Self {
        lock_mutex(&queue.entries).insert(index, QueueEntry::default());
        Self { shard, queue, index }
    }

    pub fn get_shard(&self) -> ShardId {
        self.shard
    }

    /// Lets the first order of the queue fund `order` too.
    pub(super) fn set_order(&self, order: &Arc<PricedOrder>) {
        if let Some(entry) = lock_mutex(&self.queue.entries).get_mut(&self.index) {
            entry.order = Arc::downgrade(order);
        }
    }

    /// Returns `None` if no order precedes this one. Otherwise the channel closes once none does.
    pub(super) fn watch_predecessors(&self) -> Option<oneshot::Receiver<()>> {
        let mut entries = lock_mutex(&self.queue.entries);
        entries.range(..self.index).next()?;
        let (sender, receiver) = oneshot::channel();
        entries.get_mut(&self.index)?.turn = Some(sender);
        Some(receiver)
    }

    /// Returns the orders from this one on that spend the asset of `claims`, up to an unpriced one.
    pub(super) fn list_batch(&self, claims: &Arc<AssetClaims>) -> Vec<Arc<PricedOrder>> {
        let entries = lock_mutex(&self.queue.entries);
        let orders = entries.range(self.index..).map_while(|(_, entry)| entry.order.upgrade());
        let batch = orders.filter(|order| Arc::ptr_eq(&order.claims, claims) && !order.is_ready());
        batch.take(MAX_BATCH_SIZE).collect()
    }
}

impl Drop for FundingPosition {
    fn drop(&mut self) {
        let mut entries = lock_mutex(&self.queue.entries);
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

    /// Ends the funding without a claim.
    pub fn set_verdict(&self, verdict: Verdict) {
        if self.verdict.set(verdict).is_ok() {
            self.claims.remove_order(self.index);
        }
    }

    /// Ends the funding, and claims the order's escrow while the order exists.
    pub fn claim_escrow(self: &Arc<Self>, other_funds: Option<u128>) {
        if self.verdict.set(Verdict::Guarded(self.requirement.create_guard(other_funds))).is_ok() {
            self.claims.add_order(self);
        }
    }
}

/// Keeps the funded orders that spend one asset of one account from taking each other's escrow.
#[derive(Default)]
pub(super) struct AssetClaims {
    /// By index: the orders whose escrow is in their shard or on its way there, and that are not
    /// known to have executed.
    orders: Mutex<BTreeMap<u64, Weak<PricedOrder>>>,
}

impl AssetClaims {
    pub fn list_orders(&self) -> Vec<Arc<PricedOrder>> {
        let mut orders = lock_mutex(&self.orders);
        orders.retain(|_, order| order.strong_count() > 0);
        orders.values().filter_map(Weak::upgrade).collect()
    }

    pub fn add_order(&self, order: &Arc<PricedOrder>) {
        lock_mutex(&self.orders).insert(order.index, Arc::downgrade(order));
    }

    pub fn remove_order(&self, index: u64) {
        lock_mutex(&self.orders).remove(&index);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_position_does_not_let_its_successor_pass_an_earlier_one() {
        let tables = FundingTables::default();
        let [first, second, third] =
            [(); 3].map(|()| tables.reserve_position(AccountId(1), ShardId(1)));
        let mut turn = third.watch_predecessors().unwrap();
        drop(second);
        assert!(first.watch_predecessors().is_none());
        assert_eq!(turn.try_recv(), Ok(None));
        drop(first);
        assert!(turn.try_recv().is_err());
    }
}
