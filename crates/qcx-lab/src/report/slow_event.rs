//! Identifies single events, so that a slow one can be found in the workload and the logs.

use super::RowIndex;
use qcx_protocol::*;
use qcx_workload::Row;
use qcx_workload::driver::EventSample;
use serde::Serialize;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;

const SLOWEST_EVENT_COUNT: usize = 10;

#[derive(Debug, Serialize)]
pub struct SlowEvent {
    row: u32,
    account: AccountId,
    shard: ShardId,
    order_id: OrderNumber,
    send_time_seconds: f64,
    /// Until the receipt, also if the event was refused first.
    latency_ms: f64,
    /// The part of `latency_ms` before the SDK's last send: its queueing and its retries. It is
    /// unknown if the outcome came from a lookup.
    last_send_delay_ms: Option<f64>,
    refusal_count: u8,
    is_chain_refused: bool,
    is_resubmission: bool,
}

impl SlowEvent {
    pub fn new(sample: &EventSample, row: &Row, shard: ShardId) -> Self {
        let latency_ms = match sample.is_certified() {
            true => f64::from(sample.receipt_latency_us) / 1000.0,
            false => f64::INFINITY,
        };
        Self {
            row: sample.row_index,
            account: row.account,
            shard,
            order_id: row.number,
            send_time_seconds: row.time_us as f64 / 1e6,
            latency_ms,
            last_send_delay_ms: (sample.height > 0)
                .then(|| latency_ms - f64::from(sample.admitted_latency_us) / 1000.0),
            refusal_count: sample.refusal_count,
            is_chain_refused: sample.is_chain_refused,
            is_resubmission: sample.is_resubmission,
        }
    }

    /// Returns the events with the latest receipts, slowest first.
    pub fn list_slowest(samples: &[EventSample], index: &RowIndex) -> Vec<Self> {
        let mut keys = (samples.iter().enumerate())
            .map(|(sample_index, sample)| Reverse((sample.receipt_latency_us, sample_index)));
        let mut slowest: BinaryHeap<_> = keys.by_ref().take(SLOWEST_EVENT_COUNT).collect();
        for key in keys {
            if let Some(mut fastest) = slowest.peek_mut().filter(|fastest| key < **fastest) {
                *fastest = key;
            }
        }
        let describe_sample = |Reverse((_, sample_index)): Reverse<(u32, usize)>| {
            let sample = &samples[sample_index];
            let row = &index.rows[sample.row_index as usize];
            Self::new(sample, row, index.shards[&row.pair])
        };
        slowest.into_sorted_vec().into_iter().map(describe_sample).collect()
    }
}

impl fmt::Display for SlowEvent {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { row, account, shard, send_time_seconds, latency_ms, refusal_count, .. } = self;
        write!(
            output,
            "row {row}, account {account}, shard {shard}, at {send_time_seconds:.3} s: \
             {latency_ms:.0} ms, {}, {refusal_count} refusals{}{}",
            self.last_send_delay_ms.map_or("send time unknown".to_owned(), |delay_ms| format!(
                "last sent after {delay_ms:.0} ms"
            )),
            if self.is_chain_refused { ", in a refused chain" } else { "" },
            if self.is_resubmission { ", resubmission" } else { "" },
        )
    }
}
