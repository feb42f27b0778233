//! Loads the state that many events will use, with their cache misses overlapped. This only reads,
//! so it cannot change a result.

mod chains;
mod sweep;

use super::ShardEngine;
use crate::book::{Lookahead, OrderSlot};
use crate::collections::PrefetchQueue;
use crate::market::MarketIndex;
use chains::Prefetcher;
use qcx_protocol::event::Order;
use qcx_protocol::{RequestPart, Timestamp};
use std::borrow::BorrowMut;
use sweep::Sweep;

/// A window's cache lines must stay in the level 2 cache until it executes.
pub const EVENTS_PER_WINDOW: usize = 64;
/// A batch that has changed more records than this no longer has all of them in the cache.
pub(crate) const CACHED_RECORD_COUNT: usize = 2 * EVENTS_PER_WINDOW;
/// `prefetch_requests` covers this many fills of a marketable order.
pub(super) const FILLS_PER_TAKER: usize = 4;
/// An order with more fills prefetches this many at a time.
pub(super) const FILLS_PER_WINDOW: usize = 32;

/// Equivalent to `engines[index].execute_request(request, time)` for each `(index, request)` in
/// order, and faster when the state is larger than the processor's caches.
pub fn execute_requests<'a>(
    engines: &mut [impl BorrowMut<ShardEngine>],
    requests: impl IntoIterator<Item = (usize, &'a RequestPart)>,
    time: Timestamp,
) {
    let mut requests = Vec::from_iter(requests);
    requests.sort_by_key(|&(index, _)| index);
    let event_count = requests.iter().map(|(_, request)| request.events.len()).sum();
    for window in split_into_windows(&requests, event_count) {
        let shards = window.chunk_by(|left, right| left.0 == right.0);
        let shards = shards.map(|shard| (shard[0].0, shard.iter().map(|&(_, request)| request)));
        prefetch_engines(shards.clone().map(|(index, parts)| {
            (engines[index].borrow(), parts.map(|part| part.events.len()).sum())
        }));
        prefetch_requests(shards.clone().map(|(index, parts)| (engines[index].borrow(), parts)));
        shards.for_each(|(index, parts)| engines[index].borrow_mut().execute_parts(parts, time));
    }
}

/// Splits `requests`, which have `event_count` events in all, for `prefetch_requests`.
pub fn split_into_windows<T>(requests: &[T], event_count: usize) -> impl Iterator<Item = &[T]> {
    let window_count = event_count.div_ceil(EVENTS_PER_WINDOW).max(1);
    requests.chunks(requests.len().div_ceil(window_count).max(1))
}

/// Loads the tables through which each engine will reach the state of its number of events.
pub fn prefetch_engines<'a>(shards: impl Iterator<Item = (&'a ShardEngine, usize)> + Clone) {
    let queue = &mut PrefetchQueue::default();
    shards.clone().for_each(|(engine, _)| queue.push_value(engine));
    queue.flush();
    shards.for_each(|(engine, event_count)| engine.prefetch_tables(event_count, queue));
    queue.flush();
}

/// Loads the state that each engine's requests will use into the cache, after `prefetch_engines`.
/// They should have about `EVENTS_PER_WINDOW` events in all.
pub fn prefetch_requests<'engine, 'request: 'engine, Requests>(
    shards: impl Iterator<Item = (&'engine ShardEngine, Requests)>,
) where
    Requests: IntoIterator<Item = &'request RequestPart>,
{
    let queue = &mut PrefetchQueue::default();
    let mut prefetcher = Prefetcher::new(queue);
    for (engine, requests) in shards {
        prefetcher.load_vacancies(engine);
        requests.into_iter().for_each(|request| prefetcher.load_request(engine, request));
    }
    prefetcher.finish();
}

impl ShardEngine {
    fn prefetch_tables(&self, event_count: usize, queue: &mut PrefetchQueue) {
        self.accounts.prefetch_table(event_count, queue);
        self.account_indexes.prefetch_table(queue);
        self.ledger.prefetch_tables(event_count, queue);
        self.markets.prefetch_tables(queue);
        self.books.prefetch_tables(event_count, queue);
    }

    /// Prefetches for the next `FILLS_PER_WINDOW` fills of `order`, which has had `fill_count`.
    pub(super) fn prefetch_fills(
        &self,
        market: MarketIndex,
        order: &Order,
        fill_count: usize,
        lookahead: &mut Option<Box<Lookahead>>,
    ) {
        let queue = &mut PrefetchQueue::default();
        let sweep = Sweep::new(self, market, order, FILLS_PER_WINDOW);
        let Some(best_level) = sweep.get_best_level() else { return };
        if fill_count >= FILLS_PER_WINDOW {
            let lookahead = lookahead.get_or_insert_with(|| {
                self.prefetch_tables(CACHED_RECORD_COUNT, queue);
                queue.flush();
                let books = &self.books;
                Lookahead::new(books, books.get_order(books.get_first_order(best_level)))
            });
            lookahead.prefetch_window(&self.books, FILLS_PER_WINDOW);
        }
        let mut prefetcher = Prefetcher::new(queue);
        match lookahead {
            Some(_) => sweep.visit_makers(|maker| prefetcher.load_maker(self, maker)),
            None => prefetcher.add_sweep(sweep),
        }
        prefetcher.finish();
    }

    /// Calls `remove` for each of `slots`, after prefetching what the removal changes.
    pub(super) fn remove_prefetched(
        &mut self,
        slots: &[OrderSlot],
        remove: impl Fn(&mut Self, OrderSlot),
    ) {
        let queue = &mut PrefetchQueue::default();
        if slots.len() > EVENTS_PER_WINDOW {
            self.books.prefetch_tables(slots.len(), queue);
            queue.flush();
        }
        for window in slots.chunks(EVENTS_PER_WINDOW) {
            let mut prefetcher = Prefetcher::new(queue);
            window.iter().for_each(|&slot| prefetcher.load_target(self, slot));
            prefetcher.finish();
            window.iter().for_each(|&slot| remove(self, slot));
        }
    }
}
