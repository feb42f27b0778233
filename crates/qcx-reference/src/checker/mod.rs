//! Checks a [`ClientLog`] against the invariants that clients can observe.
//!
//! The log must be complete: it starts at genesis, includes registrations and deposits, and holds
//! every account's feed up to the last event.

mod history;
mod order;
mod reads;
mod replay;
mod report;
mod switches;

pub use report::{CheckReport, ExecutedEvent, Trade, Violation, ViolationKind};

use crate::ReferenceShard;
use crate::log::{ClientLog, ShardLog};
use history::History;
use qcx_protocol::header::Header;
use qcx_protocol::*;
use rayon::prelude::*;
use replay::{HeaderTimes, Replay};
use report::report_violation;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub struct CheckOptions {
    /// An event must execute before every event that is sent more than this much later. With
    /// `None`, overtakes are counted but are not violations.
    pub fair_order_window: Option<Duration>,
    /// The largest difference between the clocks that recorded the log.
    pub clock_tolerance: Duration,
    /// The longest time by which a shard lagged behind its group's headers. A timer must fire
    /// before an event only if it was due this long before the preceding header.
    pub max_shard_lag: Duration,
    pub collect_trades: bool,
    pub collect_events: bool,
    /// Checks the shards on all cores instead of on the calling thread.
    pub is_parallel: bool,
}

pub fn check_log(genesis: &Genesis, log: &ClientLog, options: &CheckOptions) -> CheckReport {
    let mut report = CheckReport::default();
    let group_times = check_headers(log.headers.iter().collect(), &mut report);
    let check = |(index, log)| {
        let shard = ShardId(index as u16);
        let groups = group_times.iter().filter(|(group, _)| genesis.can_host_shard(**group, shard));
        let times = HeaderTimes(groups.flat_map(|(_, times)| &times.0).copied().collect());
        check_shard(genesis, shard, times, log, options)
    };
    let shard_reports: Vec<_> = match options.is_parallel {
        true => log.shards.par_iter().enumerate().with_max_len(1).map(check).collect(),
        false => log.shards.iter().enumerate().map(check).collect(),
    };
    for (index, shard_report) in shard_reports.into_iter().enumerate() {
        report.merge_shard(ShardId(index as u16), shard_report);
    }
    report
}

fn check_shard(
    genesis: &Genesis,
    shard: ShardId,
    mut times: HeaderTimes,
    log: &ShardLog,
    options: &CheckOptions,
) -> CheckReport {
    let mut report = CheckReport::default();
    let history = History::assemble(shard, log, &mut report);
    order::check_submissions(log, &history, options, &mut report);
    reads::check_monotonicity(log, &history.reads, &mut report);
    times.apply_moves(&history.moves);
    let reference = ReferenceShard::new(genesis, shard);
    let (max_lag, switches) = (options.max_shard_lag, Default::default());
    Replay { reference, history: &history, times: &times, max_lag, switches, report: &mut report }
        .check_history();
    if options.collect_trades {
        report.trades = history.join_trades();
    }
    if options.collect_events {
        report.events = history.events;
    }
    report
}

/// Checks agreement. `headers` are distinct.
fn check_headers(
    mut headers: Vec<&Header>,
    report: &mut CheckReport,
) -> BTreeMap<GroupId, HeaderTimes> {
    report.header_count = headers.len() as u64;
    headers.sort_by_key(|header| (header.group, header.height));
    for [previous, next] in headers.array_windows() {
        let is_consistent = previous.height < next.height
            && previous.time <= next.time
            && (previous.height + 1 < next.height || next.parent == previous.compute_digest());
        if previous.group == next.group && !is_consistent {
            report_violation!(report, Fork, "{next:?} does not extend {previous:?}");
        }
    }
    let mut group_times = BTreeMap::<_, HeaderTimes>::new();
    for header in headers {
        group_times
            .entry(header.group)
            .or_default()
            .0
            .push((crate::log::get_shard_height(header), header.time));
    }
    group_times
}
