//! Encodes the grouped records and the book changes, without allocating per record or per leaf.

use super::{
    BatchHeader, BatchOutput, LeafBuffer, LeafKind, MAX_CHANGES_PER_LEAF, OutcomeLocation,
};
use qcx_protocol::codec;
use qcx_protocol::market_data::{BookChange, BookChangeKind, MarketUpdate};
use qcx_protocol::outcome::{Leaf, Record};
use qcx_protocol::prefetch::prefetch;

/// Positions of the variants of `legacy::EncodedLeaf`.
const UNTIMED_ACCOUNT_LEAF_TAG: u8 = 0;
const ACCOUNT_LEAF_TAG: u8 = 2;
const MARKET_LEAF_TAG: u8 = 3;
/// Leaf order is not execution order, and another core may have written the records.
const PREFETCH_DISTANCE: usize = 6;

impl BatchOutput {
    /// Appends the feed leaves, the leaves of skipped events and the market leaves to `leaves`, and
    /// leaves this value empty.
    ///
    /// # Panics
    /// Unless it follows `ShardEngine::end_batch`.
    pub fn write_leaves(&mut self, leaves: &mut LeafBuffer) {
        let header @ BatchHeader { shard, .. } = self.header.take().expect("a batch has ended");
        let account_work = std::mem::take(&mut self.account_work).into_iter();
        leaves.account_work.extend(account_work.map(|(account, work)| (shard, account, work)));
        self.write_account_leaves(header, leaves);
        self.write_market_leaves(header, leaves);
        leaves.key_changes.extend(self.key_changes.drain(..).map(|change| (shard, change)));
        self.clear();
    }

    fn write_account_leaves(
        &self,
        BatchHeader { shard, time, .. }: BatchHeader,
        leaves: &mut LeafBuffer,
    ) {
        let (mut records_start, mut keys_start, keys_offset) =
            (0, leaves.keys.len(), leaves.keys.len());
        leaves.keys.extend_from_slice(&self.leaf_keys);
        for leaf in &self.leaves {
            let positions = records_start..leaf.records_end as usize;
            let (time, leaf_index) = (time.filter(|_| leaf.has_time), leaves.len() as u32);
            let tag = if time.is_some() { ACCOUNT_LEAF_TAG } else { UNTIMED_ACCOUNT_LEAF_TAG };
            let fields = (tag, shard, leaf.account, leaf.feed_index, positions.len());
            codec::encode_into(&fields, &mut leaves.bytes);
            for position in positions {
                if let Some(&later) = self.leaf_records.get(position + PREFETCH_DISTANCE) {
                    prefetch(&self.records[later as usize]);
                }
                let record = &self.records[self.leaf_records[position] as usize];
                if let Record::Executed { event, .. } = record {
                    let (authorizer, number) = (event.action.authorizer(), event.number);
                    leaves.outcomes.push(OutcomeLocation { leaf_index, authorizer, number });
                }
                codec::encode_into(record, &mut leaves.bytes);
            }
            if time.is_some() {
                codec::encode_into(&time, &mut leaves.bytes);
            }
            let keys_end = keys_offset + leaf.keys_end as usize;
            let kind = if leaf.feed_index.is_some() { LeafKind::Feed } else { LeafKind::Skipped };
            leaves.finish_leaf(shard, kind, Some((leaf.account, keys_start..keys_end)));
            (records_start, keys_start) = (leaf.records_end as usize, keys_end);
        }
    }

    fn write_market_leaves(&self, header: BatchHeader, leaves: &mut LeafBuffer) {
        let BatchHeader { shard, time, market_feed_index: mut feed_index } = header;
        let count_trades = |changes: &[BookChange]| {
            changes.iter().filter(|change| change.kind == BookChangeKind::Traded).count()
        };
        let (mut later_changes, mut later_ids) = (&self.book_changes[..], &self.trade_ids[..]);
        let mut later_trade_count = count_trades(later_changes);
        for _ in 0..self.count_market_leaves() {
            let (changes, trade_ids);
            (changes, later_changes) =
                later_changes.split_at(later_changes.len().min(MAX_CHANGES_PER_LEAF));
            later_trade_count -= count_trades(changes);
            (trade_ids, later_ids) =
                later_ids.split_at(later_ids.len().saturating_sub(later_trade_count));
            feed_index += 1;
            if time.is_some() {
                let statuses = if later_changes.is_empty() { &self.statuses[..] } else { &[] };
                let leaf = (MARKET_LEAF_TAG, shard, feed_index, changes, trade_ids, statuses, time);
                codec::encode_into(&leaf, &mut leaves.bytes);
            } else {
                let (changes, trade_ids) = (changes.to_vec(), trade_ids.to_vec());
                let update =
                    MarketUpdate { shard, feed_index, changes, trade_ids, ..Default::default() };
                codec::encode_into(&Leaf::Market(update), &mut leaves.bytes);
            }
            leaves.finish_leaf(shard, LeafKind::Market, None);
        }
    }
}
