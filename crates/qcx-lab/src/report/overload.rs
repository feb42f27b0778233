//! How the venue served a load above its capacity. `journal/overload-controller.md` defines each figure.

use super::RowIndex;
use qcx_protocol::AccountId;
use qcx_workload::driver::{EventSample, LatencySummary};
use qcx_workload::{Row, RowAction};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
/// An event is timely if its receipt arrives within this time of its scheduled send.
const TIMELY_LATENCY_US: u32 = 1_000_000;

#[derive(Debug, Serialize)]
pub struct OverloadReport {
    seconds: f64,
    goodput_events_per_second: f64,
    /// From the SDK's last send of an event to its receipt.
    admitted_latency_ms: LatencySummary,
    /// Cancels of orders whose receipt the client held at the cancel's scheduled time.
    cancels: ServiceSummary,
    /// One class per power of ten of the offered rate, lightest first.
    account_classes: Vec<AccountClass>,
    /// From the end of the overload to the last late receipt or uncertified event.
    recovery_seconds: f64,
    receipts_by_second: BTreeMap<i64, u64>,
}

#[derive(Debug, Serialize)]
struct ServiceSummary {
    events_offered: usize,
    timely_share: f64,
    refused_share: f64,
    latency_with_retries_ms: LatencySummary,
}

#[derive(Debug, Serialize)]
struct AccountClass {
    max_offered_events_per_second: u64,
    account_count: usize,
    /// Of the account with the least goodput.
    min_goodput_events_per_second: f64,
    #[serde(flatten)]
    service: ServiceSummary,
}

#[derive(Clone, Copy)]
struct TimedRow<'a> {
    row: &'a Row,
    sample: &'a EventSample,
}

impl TimedRow<'_> {
    fn get_receipt_time_us(&self) -> Option<i64> {
        let latency_us = i64::from(self.sample.receipt_latency_us);
        self.sample.is_certified().then_some(self.row.time_us + latency_us)
    }

    fn is_timely(&self) -> bool {
        self.sample.receipt_latency_us <= TIMELY_LATENCY_US
    }
}

fn to_seconds(time_us: i64) -> f64 {
    time_us as f64 / MICROSECONDS_PER_SECOND as f64
}

fn compute_goodput(rows: &[TimedRow], end_us: i64) -> f64 {
    let receipt_times_us = rows.iter().filter_map(TimedRow::get_receipt_time_us);
    receipt_times_us.filter(|&time_us| time_us <= end_us).count() as f64 / to_seconds(end_us)
}

fn summarize_service(rows: &[TimedRow]) -> ServiceSummary {
    let compute_share = |is_match: fn(&&TimedRow) -> bool| {
        rows.iter().filter(is_match).count() as f64 / rows.len().max(1) as f64
    };
    ServiceSummary {
        events_offered: rows.len(),
        timely_share: compute_share(|row| row.is_timely()),
        refused_share: compute_share(|row| row.sample.is_refused),
        latency_with_retries_ms: rows.iter().map(|row| row.sample.receipt_latency_us).collect(),
    }
}

/// A cancel of an order without a receipt must wait for that order, so it says nothing of its own.
fn summarize_cancels(rows: &[TimedRow], index: &RowIndex) -> ServiceSummary {
    let mut receipt_times_us = vec![i64::MIN; index.rows.len()];
    for row in rows {
        receipt_times_us[row.sample.row_index as usize] =
            row.get_receipt_time_us().unwrap_or(i64::MAX);
    }
    let cancels = rows.iter().filter(|TimedRow { row, .. }| {
        row.action == RowAction::Cancel
            && (index.find_rows(index.shards[&row.pair], row.account, row.target))
                .any(|(target_index, _)| receipt_times_us[target_index as usize] <= row.time_us)
    });
    summarize_service(&Vec::from_iter(cancels.copied()))
}

fn classify_accounts(rows: &[TimedRow], end_us: i64) -> Vec<AccountClass> {
    let mut accounts = foldhash::HashMap::<AccountId, Vec<TimedRow>>::default();
    rows.iter().for_each(|&row| accounts.entry(row.row.account).or_default().push(row));
    let mut classes = BTreeMap::<u64, Vec<Vec<TimedRow>>>::new();
    for rows in accounts.into_values() {
        let offered_rate = (rows.len() as f64 / to_seconds(end_us)) as u64;
        classes.entry(10u64.pow(offered_rate.max(1).ilog10() + 1)).or_default().push(rows);
    }
    let classes = classes.into_iter().map(|(max_offered_events_per_second, accounts)| {
        let goodputs = accounts.iter().map(|rows| compute_goodput(rows, end_us));
        AccountClass {
            max_offered_events_per_second,
            account_count: accounts.len(),
            min_goodput_events_per_second: goodputs.fold(f64::INFINITY, f64::min),
            service: summarize_service(&accounts.concat()),
        }
    });
    classes.collect()
}

impl OverloadReport {
    /// The overload lasts from the start of the schedule to `end_us`, which is positive.
    pub fn compute(samples: &[EventSample], index: &RowIndex, end_us: i64) -> Self {
        let mut rows: Vec<_> = (samples.iter())
            .map(|sample| TimedRow { row: &index.rows[sample.row_index as usize], sample })
            .collect();
        let mut receipts_by_second = BTreeMap::new();
        for time_us in rows.iter().filter_map(TimedRow::get_receipt_time_us) {
            *receipts_by_second.entry(time_us / MICROSECONDS_PER_SECOND).or_default() += 1;
        }
        let recovery_seconds = (rows.iter().filter(|row| !row.is_timely()))
            .map(|row| to_seconds(row.get_receipt_time_us().unwrap_or(row.row.time_us) - end_us))
            .fold(0.0, f64::max);
        rows.retain(|row| row.row.time_us <= end_us);
        let certified = rows.iter().map(|row| row.sample).filter(|sample| sample.is_certified());
        Self {
            seconds: to_seconds(end_us),
            goodput_events_per_second: compute_goodput(&rows, end_us),
            admitted_latency_ms: certified.map(|sample| sample.admitted_latency_us).collect(),
            cancels: summarize_cancels(&rows, index),
            account_classes: classify_accounts(&rows, end_us),
            recovery_seconds,
            receipts_by_second,
        }
    }
}

impl fmt::Display for OverloadReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seconds, goodput_events_per_second: goodput, recovery_seconds, .. } = self;
        writeln!(
            output,
            "goodput {goodput:.0}/s for {seconds:.0} s, recovery in {recovery_seconds:.1} s"
        )?;
        writeln!(output, "admitted {}", self.admitted_latency_ms)?;
        write!(output, "within 1 s: cancels {:.1}%", 100.0 * self.cancels.timely_share)?;
        for class in &self.account_classes {
            let (rate, share) = (class.max_offered_events_per_second, class.service.timely_share);
            write!(output, ", accounts <{rate}/s {:.1}%", 100.0 * share)?;
        }
        writeln!(output)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generator::{ProfileName, generate_workload};
    use qcx_protocol::{OrderNumber, PairId};

    #[test]
    fn report_separates_delayed_orders_from_cancels_of_resting_orders() {
        // The scheduled time and latency in ms, and a cancel's target. Numbers count from 0.
        let events = [(0, 10, None), (100, 2900, None), (200, 10, Some(0)), (300, 2700, Some(1))];
        let mut workload = generate_workload(&ProfileName::Small.into(), 1);
        let samples: Vec<_>;
        (workload.rows, samples) = (0..)
            .zip(events)
            .map(|(row_index, (time_ms, latency_ms, target)): (u32, _)| {
                let action = target.map_or(RowAction::Place, |_| RowAction::Cancel);
                let number = OrderNumber(row_index.into());
                let mut row = Row::new(time_ms * 1000, AccountId(1), PairId(0), action, number);
                row.target = OrderNumber(target.unwrap_or(0));
                let receipt_latency_us = latency_ms * 1000;
                (row, EventSample { receipt_latency_us, ..EventSample::new(row_index) })
            })
            .unzip();
        let report = OverloadReport::compute(&samples, &RowIndex::new(&workload), 1_000_000);
        assert_eq!((report.goodput_events_per_second, report.recovery_seconds), (2.0, 2.0));
        assert_eq!((report.cancels.events_offered, report.cancels.timely_share), (1, 1.0));
        assert_eq!(report.account_classes[0].service.timely_share, 0.5);
    }
}
