//! Finds a workload's rows by order ID.

use foldhash::HashMap;
use qcx_protocol::*;
use qcx_workload::{Row, Workload};
use rayon::slice::ParallelSliceMut;

pub struct RowIndex<'a> {
    pub rows: &'a [Row],
    pub shards: HashMap<PairId, ShardId>,
    /// By row index: whether an earlier row has the same order ID.
    pub is_repeat: Vec<bool>,
    sorted_rows: Vec<(AccountId, OrderNumber, ShardId, u32)>,
}

impl<'a> RowIndex<'a> {
    pub fn new(workload: &'a Workload) -> Self {
        let markets = workload.listing.markets.iter();
        let shards: HashMap<_, _> = markets.map(|market| (market.pair, market.shard)).collect();
        let mut sorted_rows: Vec<_> = (workload.rows.iter().enumerate())
            .map(|(index, row)| (row.account, row.number, shards[&row.pair], index as u32))
            .collect();
        sorted_rows.par_sort_unstable();
        let mut is_repeat = vec![false; sorted_rows.len()];
        for &[previous, (account, number, shard, index)] in sorted_rows.array_windows() {
            if (previous.0, previous.1, previous.2) == (account, number, shard) {
                is_repeat[index as usize] = true;
            }
        }
        Self { rows: &workload.rows, shards, is_repeat, sorted_rows }
    }

    /// Iterates, in file order, over the rows of one order ID and their indexes.
    pub fn find_rows(
        &self,
        shard: ShardId,
        account: AccountId,
        number: OrderNumber,
    ) -> impl Iterator<Item = (u32, &Row)> {
        let start = self.sorted_rows.partition_point(|entry| *entry < (account, number, shard, 0));
        (self.sorted_rows[start..].iter())
            .take_while(move |entry| **entry <= (account, number, shard, u32::MAX))
            .map(|&(.., index)| (index, &self.rows[index as usize]))
    }
}
