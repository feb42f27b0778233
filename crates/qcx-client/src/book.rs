//! A local order-by-order book, built from a paged snapshot and the market feed.

use crate::ClientError;
use qcx_protocol::event::Side;
use qcx_protocol::market_data::*;
use qcx_protocol::*;
use std::collections::BTreeMap;

/// Sorts one side's orders by priority: the price, inverted for bids, and the sequence number.
type Priority = (u64, Sequence);

fn compute_priority(side: Side, price: Price, sequence: Sequence) -> Priority {
    (if side == Side::Buy { !price.0 } else { price.0 }, sequence)
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct BookSide {
    orders: BTreeMap<Priority, BookOrder>,
    /// The feed index of each snapshot page, by the last priority that the page covers.
    page_indexes: BTreeMap<Priority, u64>,
}

/// The resting orders of one pair.
///
/// The pages of a snapshot are read at different feed indexes. Each covers a range of priorities,
/// and a change applies only if it is newer than the page that covers it. So the book is exact as
/// soon as the feed has reached the newest page, which `is_consistent` reports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocalBook {
    pair: PairId,
    /// Indexed by `Side`.
    sides: [BookSide; 2],
    feed_index: u64,
    newest_page_index: u64,
}

impl LocalBook {
    /// Each slice holds the consecutive answers to `Query::BookOrders`, up to the end of its side.
    pub fn from_pages(pair: PairId, bid_pages: &[BookOrders], ask_pages: &[BookOrders]) -> Self {
        let sides = [(Side::Buy, bid_pages), (Side::Sell, ask_pages)].map(|(side, pages)| {
            let get_priority =
                |order: &BookOrder| compute_priority(side, order.price, order.order_sequence);
            let mut book_side = BookSide::default();
            for (index, page) in pages.iter().enumerate() {
                book_side
                    .orders
                    .extend(page.orders.iter().map(|order| (get_priority(order), *order)));
                let last_order = page.orders.last().filter(|_| index + 1 < pages.len());
                let end = last_order.map_or((u64::MAX, Sequence::MAX), get_priority);
                book_side.page_indexes.insert(end, page.feed_index);
            }
            book_side
        });
        let indexes = || bid_pages.iter().chain(ask_pages).map(|page| page.feed_index);
        let (feed_index, newest_page_index) =
            (indexes().min().unwrap_or(0), indexes().max().unwrap_or(0));
        Self { pair, sides, feed_index, newest_page_index }
    }

    pub fn pair(&self) -> PairId {
        self.pair
    }

    /// The index of the last update applied.
    pub fn feed_index(&self) -> u64 {
        self.feed_index
    }

    pub fn is_consistent(&self) -> bool {
        self.feed_index >= self.newest_page_index
    }

    /// Applies the shard's update `feed_index() + 1`. After an error, discard the book.
    pub fn apply_update(&mut self, update: &MarketUpdate) -> Result<(), ClientError> {
        let (pair, index) = (self.pair, update.feed_index);
        let mut changes = update.iter_changes().filter(|(change, _)| change.pair == pair);
        if index != self.feed_index + 1
            || !changes.all(|(change, _)| self.apply_change(index, &change).is_some())
        {
            return Err(ClientError::InconsistentBook(index));
        }
        self.feed_index = index;
        Ok(())
    }

    fn apply_change(&mut self, feed_index: u64, change: &BookChange) -> Option<()> {
        let BookChange { kind, order_sequence, side, price, quantity, .. } = *change;
        let priority = compute_priority(side, price, order_sequence);
        let BookSide { orders, page_indexes } = &mut self.sides[side as usize];
        if feed_index <= self.newest_page_index
            && feed_index <= *page_indexes.range(priority..).next()?.1
        {
            return Some(());
        }
        if kind == BookChangeKind::Added {
            let previous = orders.insert(priority, BookOrder { order_sequence, price, quantity });
            return previous.is_none().then_some(());
        }
        let order = orders.get_mut(&priority)?;
        order.quantity.0 = order.quantity.0.checked_sub(quantity.0)?;
        if order.quantity.0 == 0 {
            orders.remove(&priority);
        }
        Some(())
    }

    /// The side's orders in execution priority.
    pub fn iter_orders(&self, side: Side) -> impl Iterator<Item = &BookOrder> {
        self.sides[side as usize].orders.values()
    }

    /// The side's price levels, best first.
    pub fn iter_levels(&self, side: Side) -> impl Iterator<Item = DepthLevel> {
        let mut orders = self.iter_orders(side).peekable();
        std::iter::from_fn(move || {
            let price = orders.peek()?.price;
            let level = std::iter::from_fn(|| orders.next_if(|order| order.price == price));
            Some(DepthLevel {
                price,
                lot_count: level.map(|order| u128::from(order.quantity.0)).sum(),
            })
        })
    }

    /// The best bid for `Side::Buy`, and the best offer for `Side::Sell`.
    pub fn get_best_level(&self, side: Side) -> Option<DepthLevel> {
        self.iter_levels(side).next()
    }

    pub fn get_depth(&self, max_levels: usize) -> Depth {
        let [bids, asks] =
            [Side::Buy, Side::Sell].map(|side| self.iter_levels(side).take(max_levels).collect());
        Depth { feed_index: self.feed_index, bids, asks }
    }
}
