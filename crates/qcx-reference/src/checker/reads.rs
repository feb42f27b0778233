//! Checks that reads show committed state and never go backwards.

use super::history::History;
use super::report::{CheckReport, report_violation};
use crate::ReferenceShard;
use crate::log::{ClientId, CompletedRead, ShardLog};
use crate::matcher::is_nonzero;
use foldhash::HashMap;
use qcx_protocol::event::Side;
use qcx_protocol::market_data::Depth;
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
    let sequence = history.events.partition_point(|executed| executed.height <= answer.height);
    if sequence as Sequence != answer.sequence {
        report_violation!(report, WrongRead, "expected sequence {sequence} in {answer:?}");
    }
    let expected = compute_result(answer, reference, history);
    if !is_equivalent(&expected, &answer.result) {
        report_violation!(report, WrongRead, "expected {expected:?} in {answer:?}");
    }
}

fn compute_result(
    answer: &ReadAnswer,
    reference: &ReferenceShard,
    history: &History,
) -> Result<QueryResult, QueryError> {
    match answer.read.query {
        Query::Depth { pair, .. } if !reference.has_pair(pair) => Err(QueryError::UnknownPair),
        Query::Depth { pair, max_levels } => Ok(QueryResult::Depth(Depth {
            feed_index: 0,
            bids: reference.list_levels(pair, Side::Buy, max_levels as usize),
            asks: reference.list_levels(pair, Side::Sell, max_levels as usize),
        })),
        Query::Account { account, .. } if !reference.is_registered(account) => {
            Err(QueryError::Unauthorized)
        }
        Query::Account { account, ref query, .. } => Ok(match *query {
            AccountQuery::Summary => {
                let heights = history.feed_heights.get(&account).map_or(&[][..], Vec::as_slice);
                let open_orders = reference.iter_open_orders(account, OrderNumber(0));
                QueryResult::Summary(AccountSummary {
                    balances: reference.list_balances(account),
                    feed_index: heights.partition_point(|height| *height <= answer.height) as u64,
                    highest_number: reference.get_highest_number(account),
                    open_order_count: open_orders.count() as u64,
                })
            }
            AccountQuery::OpenOrders { first, max_count } => QueryResult::OpenOrders(
                reference.iter_open_orders(account, first).take(max_count as usize).collect(),
            ),
            AccountQuery::OrderStatus { authorizer, number } => {
                QueryResult::OrderStatus(reference.get_order_status(account, authorizer, number))
            }
        }),
    }
}

/// Compares two results, ignoring what the reference does not model: zero balances, the market
/// feed's index and the position of the deduplication floor.
fn is_equivalent(
    expected: &Result<QueryResult, QueryError>,
    actual: &Result<QueryResult, QueryError>,
) -> bool {
    let (Ok(expected_result), Ok(actual_result)) = (expected, actual) else {
        return expected == actual;
    };
    match (expected_result, actual_result) {
        (QueryResult::Depth(expected), QueryResult::Depth(actual)) => {
            (&expected.bids, &expected.asks) == (&actual.bids, &actual.asks)
        }
        (QueryResult::Summary(expected), QueryResult::Summary(actual)) => {
            let balances = actual.balances.iter().copied().filter(is_nonzero).collect();
            *expected == AccountSummary { balances, ..actual.clone() }
        }
        (QueryResult::OrderStatus(expected), QueryResult::OrderStatus(OrderStatus::BelowFloor)) => {
            !matches!(expected, OrderStatus::Open(_))
        }
        _ => expected == actual,
    }
}
