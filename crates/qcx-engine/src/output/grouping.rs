//! Assigns a batch's records to leaves, and the leaves to their feeds and recipients.

use super::{BatchHeader, BatchOutput, FeedEntry, PendingLeaf};
use crate::account::Accounts;
use crate::engine::CACHED_RECORD_COUNT;
use qcx_protocol::AccountId;
use qcx_protocol::event::Action;
use qcx_protocol::outcome::{Outcome, Record};

/// The records of a leaf have at most this size, apart from the first one and a last annotation.
const MAX_LEAF_RECORD_BYTES: usize = 64 * 1024;
/// Bounds the records of trading, apart from a taker's fills.
const MAX_TRADING_RECORD_BYTES: usize = 128;
const MAX_FILL_BYTES: usize = 39;
const UNKNOWN_SIZE: u16 = u16::MAX;

/// Returns an upper bound of the encoded size of `record`, or `UNKNOWN_SIZE`.
#[inline(always)]
pub(super) fn compute_max_size(record: &Record) -> u16 {
    let fill_count = match record {
        Record::Executed { event, outcome, .. } => match (&event.action, outcome) {
            (Action::Place(_) | Action::Replace { .. }, Outcome::Placed { fills, .. }) => {
                fills.len()
            }
            (
                Action::Place(_)
                | Action::Replace { .. }
                | Action::Cancel { .. }
                | Action::Reduce { .. },
                Outcome::Reduced { .. } | Outcome::Rejected(_),
            ) => 0,
            _ => return UNKNOWN_SIZE,
        },
        Record::MakerFill { .. } | Record::OrderRemoved { .. } | Record::Rebate(_) => 0,
        _ => return UNKNOWN_SIZE,
    };
    u16::try_from(MAX_TRADING_RECORD_BYTES + fill_count * MAX_FILL_BYTES).unwrap_or(UNKNOWN_SIZE)
}

/// Returns how many of the records at `indexes` form the next leaf, which is at least 1.
fn count_leaf_records(records: &[Record], indexes: impl ExactSizeIterator<Item = u32>) -> usize {
    if indexes.len() == 1 {
        return 1;
    }
    let mut size = 0;
    let fitting = indexes.map(|index| &records[index as usize]).take_while(|record| {
        let is_first = size == 0;
        size += postcard::experimental::serialized_size(record).expect("a record can be encoded");
        size <= MAX_LEAF_RECORD_BYTES || is_first || record.is_annotation()
    });
    fitting.count()
}

/// Whether `entries` form one leaf, as far as that is known without encoding them.
fn fits_one_leaf(entries: &[FeedEntry]) -> bool {
    // The sum of `UNKNOWN_SIZE` and any other bound exceeds the limit, and one record always fits.
    let add_size = |size: usize, entry: &FeedEntry| {
        Some(size + usize::from(entry.max_size)).filter(|&size| size <= MAX_LEAF_RECORD_BYTES)
    };
    entries.iter().try_fold(0, add_size).is_some()
}

impl BatchOutput {
    /// Ends the batch, and returns the new index of the market feed.
    pub(crate) fn group_records(&mut self, header: BatchHeader, accounts: &mut Accounts) -> u64 {
        assert!(self.header.replace(header).is_none(), "write_leaves must follow each batch");
        self.leaf_records.reserve(self.records.len());
        self.group_feed_records(accounts);
        self.group_skipped_records();
        header.market_feed_index + self.count_market_leaves() as u64
    }

    fn group_feed_records(&mut self, accounts: &mut Accounts) {
        let mut entries = std::mem::take(&mut self.feed_entries);
        // A stable sort keeps the execution order, and is fast when few accounts have most records.
        entries.sort_by_key(|entry| entry.account);
        if entries.len() > CACHED_RECORD_COUNT {
            accounts.prefetch_elements(entries.iter().map(|entry| entry.account));
        }
        let signers = std::mem::take(&mut self.signers);
        let get_signer = |entry: &FeedEntry| entry.signer.map(|index| &signers[index as usize]);
        if !signers.is_empty() {
            // A signer that may not read the account keeps its own routing, so that its leaves hold
            // nothing but the results of its own events.
            for FeedEntry { account, signer, .. } in &mut entries {
                signer
                    .take_if(|index| accounts[*account].get_scopes(&signers[*index as usize]).read);
            }
        }
        let is_same_leaf = |left: &FeedEntry, right: &FeedEntry| {
            left.account == right.account
                && !(left.is_standalone || right.is_standalone)
                && get_signer(left) == get_signer(right)
        };
        for mut run in entries.chunk_by(is_same_leaf) {
            while let Some(first) = run.first() {
                let indexes = run.iter().map(|entry| entry.record);
                let count = match fits_one_leaf(run) {
                    true => run.len(),
                    false => count_leaf_records(&self.records, indexes.clone()),
                };
                self.leaf_records.extend(indexes.take(count));
                let account = &mut accounts[first.account];
                account.feed_index += 1;
                let readers = account.api_keys().iter().filter(|api_key| api_key.scopes.read);
                self.leaf_keys.extend(&account.owner_key);
                readers.for_each(|api_key| self.leaf_keys.push(api_key.key));
                self.leaf_keys.extend(get_signer(first));
                self.finish_leaf(account.id, Some(account.feed_index), !first.is_standalone);
                run = &run[count..];
            }
        }
        (self.feed_entries, self.signers) = (entries, signers);
    }

    fn group_skipped_records(&mut self) {
        let mut entries = std::mem::take(&mut self.skipped_entries);
        entries.sort_unstable();
        for mut run in entries.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
            while let Some(&(account, key, _)) = run.first() {
                let indexes = run.iter().map(|entry| entry.2);
                let count = count_leaf_records(&self.records, indexes.clone());
                self.leaf_records.extend(indexes.take(count));
                self.leaf_keys.push(key);
                self.finish_leaf(account, None, false);
                run = &run[count..];
            }
        }
        self.skipped_entries = entries;
    }

    /// Makes a leaf of the records and keys that were appended since the previous leaf.
    #[inline]
    fn finish_leaf(&mut self, account: AccountId, feed_index: Option<u64>, has_time: bool) {
        let (records_end, keys_end) = (self.leaf_records.len() as u32, self.leaf_keys.len() as u32);
        self.leaves.push(PendingLeaf { account, feed_index, has_time, records_end, keys_end });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::event::*;
    use qcx_protocol::outcome::{Fill, RejectReason, RemovalCause};
    use qcx_protocol::*;

    #[test]
    fn max_size_bounds_the_largest_trading_records() {
        let (pair, number, quantity) =
            (PairId(u32::MAX), OrderNumber(u64::MAX), Quantity(u64::MAX));
        let (sequence, side, price) = (u64::MAX, Side::Sell, Price(u64::MAX));
        let order = Order {
            pair,
            side,
            price: Some(price),
            quantity,
            time_in_force: TimeInForce::GoodTillTime(Timestamp::MAX),
            self_trade: SelfTradePrevention::CancelMaker,
        };
        let fill = Fill { price, quantity, fee: Amount(u128::MAX) };
        let (open_quantity, cancelled_quantity) = (quantity, quantity);
        let placed = [0, 1, 1000].map(|count| Outcome::Placed {
            fills: vec![fill; count],
            open_quantity,
            cancelled_quantity,
        });
        let others = [
            Outcome::Reduced { cancelled_quantity, open_quantity },
            Outcome::Rejected(RejectReason::Unrecognized(u32::MAX)),
        ];
        let event = Event::new(number, Action::Replace { target: number, order });
        let executed = (placed.into_iter().chain(others)).map(|outcome| Record::Executed {
            sequence,
            event: event.clone(),
            outcome,
        });
        let (order, fill_index, cause) = (number, u32::MAX, RemovalCause::Expired);
        for record in executed.chain([
            Record::MakerFill { sequence, fill_index, pair, order, side, fill, open_quantity },
            Record::OrderRemoved { sequence, pair, order, quantity, cause },
            Record::Rebate(fees::Rebate { sequence, fill_index, amount: fill.fee }),
        ]) {
            let max_size = compute_max_size(&record);
            assert!(max_size < UNKNOWN_SIZE && codec::encode(&record).len() <= max_size.into());
        }
    }
}
