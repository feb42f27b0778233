//! Throughput and latency of the timed phase, as the clients measured them.

use super::traffic::Traffic;
use super::{RowIndex, SlowEvent};
use qcx_reference::checker::Trade;
use qcx_workload::driver::{EventSample, LatencySummary, LoadResult, to_latency_us};
use qcx_workload::{Row, Workload};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Debug, Serialize)]
pub struct Performance {
    pub events_offered: u64,
    pub events_certified: u64,
    pub events_rejected: u64,
    pub events_refused: u64,
    pub seconds: f64,
    pub events_per_second: f64,
    pub latency_ms: LatencySummary,
    /// Excludes the time before the SDK's last send.
    pub latency_from_send_ms: LatencySummary,
    /// Counts a refused event at its receipt after the SDK's retries.
    pub latency_with_retries_ms: LatencySummary,
    /// Of the events that neither were refused nor followed a refused event in their chain.
    pub unrefused_latency_ms: LatencySummary,
    pub worst_shard_p99_ms: f64,
    /// It shows how long quiet shards wait for busy ones.
    pub median_shard_p99_ms: f64,
    pub maker_latency_ms: LatencySummary,
    /// Of the rows that repeat an earlier order ID.
    pub resubmission_latency_ms: LatencySummary,
    /// From a new account's scheduled login to the verified read of its first deposit.
    pub onboarding_latency_ms: Option<LatencySummary>,
    pub slowest_events: Vec<SlowEvent>,
    pub traffic: Traffic,
    pub send_lag_ms: LatencySummary,
    /// By the second of the scheduled send time.
    pub latency_ms_by_second: BTreeMap<i64, GroupLatency>,
    pub events_per_signature: f64,
    pub refusals: BTreeMap<String, u64>,
    pub client_count: u64,
    pub shared_verification_cache: Option<&'static str>,
    pub generator_cpu_cores: f64,
    pub generator_cpu_us_per_event: f64,
    pub busiest_generator_thread_cores: f64,
}

#[derive(Debug, Serialize)]
pub struct GroupLatency {
    pub events_offered: usize,
    #[serde(flatten)]
    pub latency: LatencySummary,
}

fn summarize_by_key(
    samples: &[EventSample],
    rows: &[Row],
    get_key: impl Fn(&Row) -> i64,
) -> BTreeMap<i64, GroupLatency> {
    let mut groups = foldhash::HashMap::<i64, Vec<u32>>::default();
    for sample in samples {
        let key = get_key(&rows[sample.row_index as usize]);
        groups.entry(key).or_default().push(sample.get_latency_us());
    }
    groups
        .into_par_iter()
        .map(|(key, latencies)| {
            (
                key,
                GroupLatency {
                    events_offered: latencies.len(),
                    latency: latencies.into_iter().collect(),
                },
            )
        })
        .collect()
}

/// Measures from the taker's scheduled send time to the maker's verified receipt.
fn summarize_maker_latency(
    result: &LoadResult,
    index: &RowIndex,
    trades: &[(u32, &Trade)],
) -> LatencySummary {
    let mut taker_latencies = vec![None; index.rows.len()];
    for sample in result.samples.iter().filter(|sample| sample.is_certified()) {
        taker_latencies[sample.row_index as usize] = Some(sample.receipt_latency_us);
    }
    let latencies = trades.par_iter().filter_map(|&(row_index, trade)| {
        let taker_latency = Duration::from_micros(taker_latencies[row_index as usize]?.into());
        Some(to_latency_us(trade.maker_received_at + taker_latency - trade.taker_received_at))
    });
    latencies.collect::<Vec<_>>().into_iter().collect()
}

impl Performance {
    pub fn compute(
        workload: &Workload,
        result: &LoadResult,
        index: &RowIndex,
        trades: &[Trade],
    ) -> Self {
        let (samples, rows) = (&result.samples, index.rows);
        let by_shard = summarize_by_key(samples, rows, |row| index.shards[&row.pair].0.into());
        let mut shard_p99s = Vec::from_iter(by_shard.values().map(|shard| shard.latency.p99));
        shard_p99s.sort_by(f64::total_cmp);
        let timed_trades = trades.par_iter().filter_map(|trade| {
            let (row_index, row) =
                index.find_rows(trade.shard, trade.taker.0, trade.taker.1).next()?;
            (!row.is_preload()).then_some((row_index, trade))
        });
        let trades: Vec<_> = timed_trades.collect();
        let taker_rows = Vec::from_iter(trades.iter().map(|(row_index, _)| *row_index));
        let generator_cpu_time =
            result.thread_cpu_times.iter().sum::<Duration>() + result.signer_cpu_time;
        let seconds = result.duration.as_secs_f64();
        let thread_cores = result.thread_cpu_times.iter().map(|time| time.as_secs_f64() / seconds);
        Self {
            events_offered: samples.len() as u64,
            events_certified: result.count_samples(EventSample::is_certified),
            events_rejected: result.count_samples(|sample| sample.is_rejected),
            events_refused: result.count_samples(|sample| sample.is_refused),
            seconds,
            events_per_second: result.compute_events_per_second(),
            latency_ms: result.summarize_latency(),
            latency_from_send_ms: samples
                .iter()
                .map(EventSample::get_latency_from_send_us)
                .collect(),
            latency_with_retries_ms: samples
                .iter()
                .map(|sample| sample.receipt_latency_us)
                .collect(),
            unrefused_latency_ms: (samples.iter())
                .filter(|sample| !sample.is_refused && !sample.is_chain_refused)
                .map(EventSample::get_latency_us)
                .collect(),
            worst_shard_p99_ms: shard_p99s.last().copied().unwrap_or_default(),
            median_shard_p99_ms: shard_p99s.get(shard_p99s.len() / 2).copied().unwrap_or_default(),
            maker_latency_ms: summarize_maker_latency(result, index, &trades),
            resubmission_latency_ms: (samples.iter())
                .filter(|sample| index.is_repeat[sample.row_index as usize])
                .map(EventSample::get_latency_us)
                .collect(),
            onboarding_latency_ms: (!result.onboarding_latencies_us.is_empty())
                .then(|| result.onboarding_latencies_us.iter().copied().collect()),
            slowest_events: SlowEvent::list_slowest(samples, index),
            traffic: Traffic::compute(workload, index, &taker_rows),
            send_lag_ms: samples.iter().map(|sample| sample.send_lag_us).collect(),
            latency_ms_by_second: summarize_by_key(samples, rows, |row| row.time_us / 1_000_000),
            events_per_signature: result.signed_event_count as f64
                / result.signature_count.max(1) as f64,
            refusals: result.refusal_counts.clone(),
            client_count: result.client_count,
            shared_verification_cache: (result.shares_verification_cache)
                .then_some("header signatures, once per load generator process"),
            generator_cpu_cores: generator_cpu_time.as_secs_f64() / seconds,
            generator_cpu_us_per_event: generator_cpu_time.as_micros() as f64
                / samples.len().max(1) as f64,
            busiest_generator_thread_cores: thread_cores.fold(0.0, f64::max),
        }
    }
}
