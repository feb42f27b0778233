//! The measured properties of the timed rows, which tell one kind of traffic from another.

use super::RowIndex;
use foldhash::{HashMap, HashSet};
use qcx_workload::{Row, Workload};
use rayon::prelude::*;
use serde::Serialize;
use std::fmt;

#[derive(Debug, Serialize)]
pub struct Traffic {
    pub events_per_account_and_timestamp: f64,
    pub fills_per_100_events: f64,
    pub max_fills_per_order: usize,
    pub resubmitted_percent: f64,
    pub active_account_count: usize,
    pub deposit_count: usize,
    /// The busiest aligned 10 ms and second, as multiples of the mean rate.
    pub max_10_ms_rate_factor: f64,
    pub max_second_rate_factor: f64,
    pub max_shard_events_per_second: usize,
}

fn split_by_interval(rows: &[Row], interval_us: i64) -> impl ParallelIterator<Item = &[Row]> {
    rows.par_chunk_by(move |left, right| left.time_us / interval_us == right.time_us / interval_us)
}

impl Traffic {
    /// `taker_rows` has the taker's row index of each timed fill, with equal values adjacent.
    pub fn compute(workload: &Workload, index: &RowIndex, taker_rows: &[u32]) -> Self {
        let first_row = workload.count_preload_rows();
        let rows = &workload.rows[first_row..];
        let row_count = rows.len().max(1) as f64;
        let duration_us = rows.last().map_or(1, |row| row.time_us + 1);
        let count_accounts =
            |rows: &[Row]| HashSet::from_iter(rows.iter().map(|row| row.account)).len();
        let compute_rate_factor = |interval_us: i64| {
            let max_count = split_by_interval(rows, interval_us).map(<[Row]>::len).max();
            max_count.unwrap_or(0) as f64 / row_count * duration_us as f64
                / interval_us.min(duration_us) as f64
        };
        let count_busiest_shard = |rows: &[Row]| {
            let mut counts = HashMap::<_, usize>::default();
            rows.iter().for_each(|row| *counts.entry(index.shards[&row.pair]).or_default() += 1);
            counts.into_values().max()
        };
        let batch_count: usize = split_by_interval(rows, 1).map(count_accounts).sum();
        let repeat_count = index.is_repeat[first_row..].iter().filter(|flag| **flag).count();
        let fill_counts = taker_rows.chunk_by(u32::eq).map(<[u32]>::len);
        let shard_rates = split_by_interval(rows, 1_000_000).filter_map(count_busiest_shard);
        Self {
            events_per_account_and_timestamp: rows.len() as f64 / batch_count.max(1) as f64,
            fills_per_100_events: 100.0 * taker_rows.len() as f64 / row_count,
            max_fills_per_order: fill_counts.max().unwrap_or(0),
            resubmitted_percent: 100.0 * repeat_count as f64 / row_count,
            active_account_count: rows
                .iter()
                .fold(HashSet::default(), |mut accounts, row| {
                    accounts.insert(row.account);
                    accounts
                })
                .len(),
            deposit_count: workload.deposits.len(),
            max_10_ms_rate_factor: compute_rate_factor(10_000),
            max_second_rate_factor: compute_rate_factor(1_000_000),
            max_shard_events_per_second: shard_rates.max().unwrap_or(0),
        }
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{:.1}/timestamp, fills {:.1}% (max {}), resubmitted {:.1}%, {} accounts, \
             10 ms {:.1}x, 1 s {:.1}x, one shard {}/s",
            self.events_per_account_and_timestamp,
            self.fills_per_100_events,
            self.max_fills_per_order,
            self.resubmitted_percent,
            self.active_account_count,
            self.max_10_ms_rate_factor,
            self.max_second_rate_factor,
            self.max_shard_events_per_second,
        )
    }
}
