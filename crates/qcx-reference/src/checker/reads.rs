//! Checks that reads show committed state and never go backwards.

use super::history::History;
use super::report::{CheckReport, report_violation};
use crate::ReferenceShard;
use crate::log::{ClientId, CompletedRead, ShardLog};
use crate::matcher::is_nonzero;
use foldhash::HashMap;
use qcx_protocol::query::*;
use qcx_protocol::*;

/// A read's height is at least that of everything its client had verified when the read started.
/// `check_read` ties each height to one sequence number, so those never decrease either.
pub fn check_monotonicity(log: &ShardLog, reads: &[CompletedRead], report: &mut CheckReport) {
    let mut observations: HashMap<ClientId, Vec<(Timestamp, Height)>> = HashMap::default();
    for read in reads {
        observations.entry(read.client).or_default().push((read.completed_at, read.answer.height));
    }
    for received in log.updates.iter() {
        if let Some(observations) = observations.get_mut(&received.client) {
            observations.push((received.received_at, received.height));
        }
    }
    for observations in observations.values_mut() {
        observations.sort();
        let mut max_height = 0;
        for (_, height) in observations {
            max_height = max_height.max(*height);
            *height = max_height;
        }
    }
    for read in reads {
        let observations = &observations[&read.client];
        let earlier_count = observations.partition_point(|(time, _)| *time < read.started_at);
        if let Some((_, height)) = observations[..earlier_count].last()
            && *height > read.answer.height
        {
            report_violation!(report, StaleRead, "height {height} was verified before {read:?}");
        }
    }
}

/// `reference` is the state at `answer.sequence`.
pub fn check_read(
    answer: &ReadAnswer,
    reference: &ReferenceShard,
    history: &History,
    report: &mut CheckReport,
) {
    report.read_count += 1;
    let sequence = history.find_sequence(answer.height);
    if sequence != answer.sequence {
        report_violation!(report, WrongRead, "expected sequence {sequence} in {answer:?}");
    }
    let mut expected = reference.answer_query(&answer.read.query);
    if let (Query::Account { account, .. }, Ok(QueryResult::Summary(summary))) =
        (&answer.read.query, &mut expected)
    {
        let heights = history.feed_heights.get(account).map_or(&[][..], Vec::as_slice);
        summary.feed_index = heights.partition_point(|height| *height <= answer.height) as u64;
    }
    let is_correct = match (&expected, &answer.result) {
        (Ok(expected), Ok(actual)) => is_equivalent(expected, actual.clone()),
        (expected, actual) => expected == actual,
    };
    if !is_correct {
        report_violation!(report, WrongRead, "expected {expected:?} in {answer:?}");
    }
}

/// Compares two results, ignoring what the record does not determine: zero balances, the market
/// feed's index, the deduplication floor, and the deadlines and bands that need an exact time.
fn is_equivalent(expected: &QueryResult, mut actual: QueryResult) -> bool {
    match (expected, &mut actual) {
        (_, QueryResult::Depth(depth)) => depth.feed_index = 0,
        (_, QueryResult::BookOrders(page)) => page.feed_index = 0,
        (QueryResult::Catalog(expected), QueryResult::Catalog(catalog)) => {
            catalog.feed_index = 0;
            for (pair, expected) in catalog.protections.iter_mut().zip(&expected.protections) {
                pair.band = expected.band;
            }
        }
        (_, QueryResult::Summary(summary)) => summary.balances.retain(is_nonzero),
        (_, QueryResult::Funds(funds)) => funds.balances.retain(is_nonzero),
        (QueryResult::Settings(expected), QueryResult::Settings(settings)) => {
            settings.dead_man_deadline = expected.dead_man_deadline;
        }
        (QueryResult::AccountControls(expected), QueryResult::AccountControls(controls)) => {
            controls.bot_deadlines.clone_from(&expected.bot_deadlines);
        }
        (QueryResult::OrderStatus(status), QueryResult::OrderStatus(OrderStatus::BelowFloor)) => {
            return !matches!(status, OrderStatus::Open(_));
        }
        _ => {}
    }
    *expected == actual
}
