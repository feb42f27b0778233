//! Compares the executed events with the submissions: authenticity, at-most-once execution,
//! real-time order and fair order.

use super::CheckOptions;
use super::history::History;
use super::report::{CheckReport, ExecutedEvent, report_violation};
use crate::log::{EventId, SendInterval, SentEvent, ShardLog, get_event_id, is_recorded_as};
use foldhash::HashMap;
use qcx_protocol::event::Event;
use qcx_protocol::*;

/// All submissions of one order ID.
struct Submission {
    first_interval: SendInterval,
    content: Event,
    other_contents: Vec<Event>,
    executed_at: Option<Sequence>,
}

fn index_submissions(log: &ShardLog, capacity: usize) -> HashMap<EventId, Submission> {
    let mut submissions = HashMap::with_capacity_and_hasher(capacity, Default::default());
    for SentEvent { interval, account, event } in log.sent_events.iter() {
        let submission = submissions.entry(get_event_id(account, &event)).or_insert(Submission {
            first_interval: interval,
            content: event.clone(),
            other_contents: Vec::new(),
            executed_at: None,
        });
        if interval.started_at < submission.first_interval.started_at {
            submission.first_interval = interval;
        }
        if event != submission.content {
            submission.other_contents.push(event);
        }
    }
    for id in &log.delayed_events {
        if let Some(submission) = submissions.get_mut(id) {
            submission.first_interval.completed_at = None;
        }
    }
    submissions
}

pub fn check_submissions(
    log: &ShardLog,
    history: &History,
    options: &CheckOptions,
    report: &mut CheckReport,
) {
    let mut submissions = index_submissions(log, history.events.len());
    let mut latest_send = (Timestamp::ZERO, 0);
    for executed in &history.events {
        let submission = submissions.get_mut(&get_event_id(executed.account, &executed.event));
        let bot = history.bots.get(&(executed.account, executed.event.number)).copied();
        let Some(submission) = submission.filter(|sent| {
            std::iter::once(&sent.content)
                .chain(&sent.other_contents)
                .any(|event| is_recorded_as(event, &executed.event, bot))
        }) else {
            report_violation!(report, UnsentEvent, "no client sent {executed:?}");
            continue;
        };
        if let Some(first) = submission.executed_at.replace(executed.sequence) {
            report_violation!(
                report,
                DuplicateExecution,
                "sequence {first} repeats in {executed:?}"
            );
        }
        let interval = submission.first_interval;
        check_overtake(executed, interval, latest_send, options, report);
        latest_send = latest_send.max((interval.started_at, executed.sequence));
    }
    check_duplicates(history, report);
}

/// `latest_send` is the send time and sequence of the last-sent event that precedes `executed`.
fn check_overtake(
    executed: &ExecutedEvent,
    interval: SendInterval,
    (latest_started_at, overtaker): (Timestamp, Sequence),
    options: &CheckOptions,
    report: &mut CheckReport,
) {
    let latest_started_at = latest_started_at - options.clock_tolerance;
    if latest_started_at > executed.received_at {
        report_violation!(
            report,
            RealTimeOrder,
            "sequence {overtaker} was sent after the receipt of {executed:?}"
        );
    }
    let gap = latest_started_at - interval.completed_at.unwrap_or(Timestamp::MAX);
    if gap.is_zero() {
        return;
    }
    let gap_microseconds = gap.as_nanos().div_ceil(1000) as u64;
    *report.overtakes.entry(gap_microseconds.next_power_of_two()).or_default() += 1;
    report.max_overtake_gap = report.max_overtake_gap.max(gap);
    if options.fair_order_window.is_some_and(|window| gap > window) {
        report_violation!(
            report,
            FairOrder,
            "sequence {overtaker} was sent {gap:?} after {executed:?}"
        );
    }
}

/// A skipped duplicate is used or below the floor, so an equal or larger number executed before it.
fn check_duplicates(history: &History, report: &mut CheckReport) {
    let mut duplicates = history.duplicates.clone();
    duplicates.sort_by_key(|(_, height)| *height);
    let mut events = history.events.iter().peekable();
    let mut highest_numbers = HashMap::default();
    for (id @ (account, authorizer, number), height) in duplicates {
        while let Some(executed) = events.next_if(|executed| executed.height <= height) {
            let (account, authorizer, number) = get_event_id(executed.account, &executed.event);
            let highest = highest_numbers.entry((account, authorizer)).or_insert(number);
            *highest = number.max(*highest);
        }
        if highest_numbers.get(&(account, authorizer)).is_none_or(|highest| *highest < number) {
            report_violation!(report, WrongSkip, "unused {id:?} was skipped at height {height}");
        }
    }
}
