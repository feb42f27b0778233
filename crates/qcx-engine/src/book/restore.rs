//! Builds the indexes of a snapshot's orders. Sorting first keeps the insertions in the cache.

use super::*;
use crate::parallel::{MIN_PARALLEL_SLOT_COUNT, run_pair};
use crate::state_root::RecordVec;

const PREFETCH_COUNT: usize = 256;

fn list_orders(slots: &RecordVec<Slot>) -> impl Iterator<Item = (&RestingOrder, OrderSlot)> {
    slots.iter().zip(0..).filter_map(|(contents, slot)| Some((contents.as_order()?, slot)))
}

/// `compute_key` returns the owner and the rank of an order's `SortEntry`, if it has one.
fn sort_orders(
    slots: &RecordVec<Slot>,
    compute_key: impl Fn(&RestingOrder) -> Option<(u32, u64)>,
) -> Vec<SortEntry> {
    let mut entries = Vec::with_capacity(slots.len() as usize);
    entries.extend(list_orders(slots).filter_map(|(order, slot)| {
        let (owner, rank) = compute_key(order)?;
        Some(SortEntry(u128::from(owner) << 96 | u128::from(rank) << 32 | u128::from(slot)))
    }));
    entries.sort_unstable();
    entries
}

/// The index of a side or an account, a rank within that, and an order's slot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SortEntry(u128);

impl SortEntry {
    fn owner(self) -> u32 {
        (self.0 >> 96) as u32
    }

    fn level_key(self) -> LevelKey {
        LevelKey { side_index: self.owner(), priority: (self.0 >> 32) as u64 }
    }

    fn slot(self) -> OrderSlot {
        self.0 as OrderSlot
    }

    fn get_order(self, slots: &RecordVec<Slot>) -> &RestingOrder {
        slots[self.slot()].as_order().expect("only orders were sorted")
    }
}

/// Returns the next `PREFETCH_COUNT` entries if `index` is a multiple of that.
fn find_prefetch_window(entries: &[SortEntry], index: usize) -> Option<&[SortEntry]> {
    entries[index..].chunks(PREFETCH_COUNT).next().filter(|_| index.is_multiple_of(PREFETCH_COUNT))
}

fn prefetch_ahead(slots: &RecordVec<Slot>, entries: &[SortEntry], index: usize) {
    let Some(window) = find_prefetch_window(entries, index) else { return };
    slots.prefetch_elements(window.iter().map(|entry| entry.slot()));
}

/// Returns the levels, and the orders by level and time priority.
fn build_levels(slots: &RecordVec<Slot>, market_count: usize) -> (Levels, Vec<SortEntry>) {
    let mut levels = Levels::default();
    (0..market_count).for_each(|_| levels.add_market());
    let mut queues = sort_orders(slots, |order| {
        let LevelKey { side_index, priority } = order.level_key();
        order.is_in_level().then_some((side_index, priority))
    });
    let mut start = 0;
    for index in 0..queues.len() {
        prefetch_ahead(slots, &queues, index);
        if let Some(window) = find_prefetch_window(&queues, index) {
            let queue = &mut PrefetchQueue::default();
            window.iter().for_each(|entry| _ = levels.start_probe(entry.level_key(), queue));
            queue.flush();
        }
        let key = queues[index].level_key();
        if queues.get(index + 1).is_some_and(|next| next.level_key() == key) {
            continue;
        }
        let queue = &mut queues[std::mem::replace(&mut start, index + 1)..=index];
        queue.sort_by_cached_key(|entry| entry.get_order(slots).sequence);
        let quantities = queue.iter().map(|entry| u128::from(entry.get_order(slots).quantity));
        let level = levels.add_lots(key, quantities.sum());
        (level.first, level.last) = (queue[0].slot(), queue[queue.len() - 1].slot());
    }
    (levels, queues)
}

fn link_queues(slots: &mut RecordVec<Slot>, queues: &[SortEntry]) -> SeekIndex {
    let mut seek_index = SeekIndex::default();
    for (index, entry) in queues.iter().enumerate() {
        prefetch_ahead(slots, queues, index);
        let [previous, next] = [index.wrapping_sub(1), index + 1].map(|index| {
            let neighbour =
                queues.get(index).filter(|other| other.level_key() == entry.level_key());
            neighbour.map_or(NO_SLOT, |neighbour| neighbour.slot())
        });
        slots[entry.slot()].as_order_mut().links = QueueLinks { previous, next };
        seek_index.insert_order(entry.get_order(slots), entry.slot());
    }
    seek_index
}

fn build_account_index(slots: &RecordVec<Slot>, account_count: u32) -> AccountOrders {
    let mut by_account = AccountOrders::default();
    (0..account_count).for_each(|_| by_account.add_account());
    let entries = sort_orders(slots, |order| Some((order.account, order.number.0)));
    for (index, entry) in entries.iter().enumerate() {
        prefetch_ahead(slots, &entries, index);
        let order = entry.get_order(slots);
        by_account.insert_order(order.account, order.market, order.number, entry.slot());
    }
    by_account
}

impl Books {
    pub fn new(
        mut slots: RecordVec<Slot>,
        first_vacant: OrderSlot,
        market_count: usize,
        account_count: u32,
    ) -> Self {
        let build_expiry_index = || {
            let orders =
                list_orders(&slots).filter(|(order, _)| order.expires_at != Timestamp::ZERO);
            orders.map(|(order, slot)| ((order.expires_at, order.sequence), slot)).collect()
        };
        let build_bot_index = || {
            let orders = list_orders(&slots).filter(|(order, _)| order.bot != NO_BOT);
            orders.map(|(order, slot)| ((order.account, order.bot, order.number), slot)).collect()
        };
        let ((levels, queues), (by_account, by_expiry, by_bot)) = run_pair(
            slots.len() >= MIN_PARALLEL_SLOT_COUNT,
            || build_levels(&slots, market_count),
            || {
                (
                    build_account_index(&slots, account_count),
                    build_expiry_index(),
                    build_bot_index(),
                )
            },
        );
        let seek_index = link_queues(&mut slots, &queues);
        Self {
            slots: MerkleVec::new(slots),
            first_vacant,
            levels,
            by_account,
            by_expiry,
            by_bot,
            seek_index,
            depth_indexes: BTreeMap::new(),
        }
    }
}
