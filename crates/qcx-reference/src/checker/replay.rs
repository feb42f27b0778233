//! Feeds the certified order to the reference matcher and compares every result.

use super::history::{History, Notification};
use super::reads::check_read;
use super::report::{CheckReport, report_violation};
use crate::ReferenceShard;
use qcx_protocol::outcome::{Outcome, Record};
use qcx_protocol::*;

pub fn replay_history(mut reference: ReferenceShard, history: &History, report: &mut CheckReport) {
    let mut notifications = history.notifications.as_slice();
    let mut reads = history.reads.iter().peekable();
    let mut events = history.events.iter();
    loop {
        let sequence = reference.get_sequence();
        while let Some(read) = reads.next_if(|read| read.answer.sequence == sequence) {
            check_read(&read.answer, &reference, history, report);
        }
        let Some(executed) = events.next() else { break };
        if executed.sequence != sequence + 1 {
            report_violation!(report, SequenceGap, "sequence {sequence} precedes {executed:?}");
            return;
        }
        // `check_submissions` reports the duplicate. The sequence numbers after it cannot match.
        let Some(expected) = reference.execute_event(executed.account, &executed.event) else {
            return;
        };
        if expected.outcome != executed.outcome {
            report_violation!(
                report,
                WrongOutcome,
                "expected {:?} in {executed:?}",
                expected.outcome
            );
        }
        report.event_count += 1;
        match &executed.outcome {
            Outcome::Placed { fills, .. } => report.fill_count += fills.len() as u64,
            Outcome::Rejected(_) => report.rejection_count += 1,
            _ => {}
        }
        let is_due = |notification: &&Notification| notification.sequence <= executed.sequence;
        let (actual, later) =
            notifications.split_at(notifications.iter().take_while(is_due).count());
        notifications = later;
        compare_notifications(expected.notifications, actual, report);
    }
    report.resting_order_count = reference.count_resting_orders() as u64;
    let last = reference.get_sequence();
    let unmatched = (notifications.first().map(|notification| notification.sequence))
        .or(reads.next().map(|read| read.answer.sequence));
    if let Some(sequence) = unmatched {
        report_violation!(
            report,
            SequenceGap,
            "a read or notification has sequence {sequence}, but the last event has {last}"
        );
    }
}

fn compare_notifications(
    mut expected: Vec<(AccountId, Record)>,
    actual: &[Notification],
    report: &mut CheckReport,
) {
    expected.sort_by_key(|(account, _)| *account);
    for index in 0..expected.len().max(actual.len()) {
        let expected = expected.get(index).map(|(account, record)| (account, record));
        let actual = actual.get(index).map(|received| (&received.account, &received.record));
        if expected != actual {
            report_violation!(report, WrongNotification, "expected {expected:?}, got {actual:?}");
            return;
        }
    }
}
