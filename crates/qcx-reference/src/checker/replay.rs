//! Feeds the certified order to the reference matcher and compares every result.
//!
//! Not every receipt holds its event's exact consensus time. So the replay does not fire timers
//! itself: it applies the certified removals and checks them against the headers.

use super::history::{History, Notification};
use super::reads::check_read;
use super::report::{CheckReport, ExecutedEvent, report_violation};
use super::switches::ArmedSwitches;
use crate::ReferenceShard;
use crate::log::{CompletedRead, are_in_same_group, get_height_offset};
use qcx_protocol::event::Authorizer;
use qcx_protocol::outcome::{Outcome, Record, RejectReason, RemovalCause};
use qcx_protocol::*;
use std::time::Duration;

/// The height and time of each recorded header of one group, in height order.
#[derive(Default)]
pub struct HeaderTimes(pub Vec<(Height, Timestamp)>);

impl HeaderTimes {
    /// Removes the headers of the groups that do not have the shard at their height. A shard's time
    /// does not decrease across a move.
    pub fn apply_moves(&mut self, moves: &[(Height, GroupId)]) {
        let starts = std::iter::once(0).chain(moves.iter().map(|&(_, to)| get_height_offset(to)));
        let ends = moves.iter().map(|&(height, _)| height).chain([Height::MAX]);
        let periods = Vec::from_iter(starts.zip(ends));
        self.0.retain(|&(height, _)| {
            periods.iter().any(|&(start, end)| are_in_same_group(start, height) && height <= end)
        });
        for &(move_height, _) in moves {
            let move_time = self.find_time(move_height);
            for (_, time) in self.0.iter_mut().filter(|(height, _)| *height > move_height) {
                *time = move_time.max(*time);
            }
        }
    }

    /// Returns the time of the latest recorded header at or below `height`.
    fn find_time(&self, height: Height) -> Timestamp {
        let end = self.0.partition_point(|(recorded, _)| *recorded <= height);
        self.0[..end].last().map_or(Timestamp::ZERO, |(_, time)| *time)
    }
}

pub struct Replay<'a> {
    pub reference: ReferenceShard,
    pub history: &'a History,
    pub times: &'a HeaderTimes,
    pub max_lag: Duration,
    pub switches: ArmedSwitches,
    pub report: &'a mut CheckReport,
}

/// Removes and returns the longest prefix of `items` that satisfies `predicate`.
fn take_prefix<'a, T>(items: &mut &'a [T], predicate: impl Fn(&T) -> bool) -> &'a [T] {
    let (prefix, remainder) =
        items.split_at(items.iter().take_while(|item| predicate(item)).count());
    *items = remainder;
    prefix
}

fn is_timer_removal(notification: &&Notification) -> bool {
    matches!(
        notification.record,
        Record::OrderRemoved { cause: RemovalCause::Expired | RemovalCause::DeadManSwitch, .. }
    )
}

impl Replay<'_> {
    pub fn check_history(mut self) {
        for (&(account, number), &bot) in &self.history.bots {
            self.reference.assign_bot(account, number, bot);
        }
        let (mut notifications, mut reads) =
            (&self.history.notifications[..], &self.history.reads[..]);
        self.check_interval(Vec::new(), take_prefix(&mut reads, |read| read.answer.sequence == 0));
        for executed in &self.history.events {
            let sequence = self.reference.get_sequence() + 1;
            if executed.sequence != sequence {
                return report_violation!(
                    self.report,
                    SequenceGap,
                    "expected sequence {sequence}, got {executed:?}"
                );
            }
            // `check_submissions` reports a duplicate. The sequence numbers after it cannot match.
            let Some(expected_effects) = self.check_event(executed) else { return };
            let sequence = self.reference.get_sequence();
            let due = take_prefix(&mut notifications, |received| received.sequence <= sequence);
            let (removals, effects): (_, Vec<_>) = due.iter().partition(is_timer_removal);
            self.compare_notifications(expected_effects, &effects);
            self.check_interval(
                removals,
                take_prefix(&mut reads, |read| read.answer.sequence <= sequence),
            );
        }
        self.report.resting_order_count = self.reference.count_resting_orders() as u64;
        let last = self.reference.get_sequence();
        let unmatched = (notifications.first().map(|notification| notification.sequence))
            .or(reads.first().map(|read| read.answer.sequence));
        if let Some(sequence) = unmatched {
            report_violation!(
                self.report,
                SequenceGap,
                "a read or notification has sequence {sequence}, but the last event has {last}"
            );
        }
    }

    /// Returns the expected notifications, or `None` if the event's number is already used.
    fn check_event(&mut self, executed: &ExecutedEvent) -> Option<Vec<(AccountId, Record)>> {
        let min_time = self.times.find_time(executed.height.saturating_sub(1)) - self.max_lag;
        self.check_expiries(min_time);
        self.reference.set_time(match executed.outcome {
            _ if let Some(time) = executed.time => time,
            Outcome::Rejected(RejectReason::AlreadyExpired) => {
                self.times.find_time(executed.height)
            }
            // A control remembers the earlier of `proposed_at` and the time.
            _ if matches!(
                executed.event.action.authorizer(),
                Authorizer::Custodians | Authorizer::Administrators
            ) =>
            {
                self.times.find_time(executed.height)
            }
            _ => min_time,
        });
        let expected = self.reference.execute_event(executed.account, &executed.event)?;
        if expected.outcome != executed.outcome {
            report_violation!(
                self.report,
                WrongOutcome,
                "expected {:?} in {executed:?}",
                expected.outcome
            );
        }
        let time = min_time..=self.times.find_time(executed.height);
        self.switches.record_event(executed, time, &self.reference, self.history);
        self.report.event_count += 1;
        self.report.rejection_count += u64::from(matches!(executed.outcome, Outcome::Rejected(_)));
        let triggered =
            expected.later_records.iter().filter_map(|(_, record)| record.get_outcome());
        for outcome in triggered.chain([&executed.outcome]) {
            if let Outcome::Placed { fills, .. } = outcome {
                self.report.fill_count += fills.len() as u64;
            }
        }
        Some([expected.notifications, expected.later_records].concat())
    }

    /// Checks the timer removals and the reads between two events, in height order.
    fn check_interval(&mut self, mut removals: Vec<&Notification>, mut reads: &[CompletedRead]) {
        removals.sort_by_key(|removal| removal.height);
        for &Notification { account, ref record, height, .. } in removals {
            self.check_reads(take_prefix(&mut reads, |read| read.answer.height < height));
            let time = self.times.find_time(height);
            if self.reference.apply_timer_removal(account, record, time).as_ref() != Some(record) {
                report_violation!(
                    self.report,
                    WrongNotification,
                    "{record:?} of account {account} is not due at {time:?}"
                );
            }
        }
        self.check_reads(reads);
    }

    fn check_reads(&mut self, reads: &[CompletedRead]) {
        for CompletedRead { answer, .. } in reads {
            self.check_expiries(answer.time);
            check_read(answer, &self.reference, self.history, self.report);
        }
    }

    fn check_expiries(&mut self, time: Timestamp) {
        let surviving = self.switches.take_surviving_orders(time, &self.reference);
        for order in surviving.into_iter().chain(self.reference.find_expired_order(time)) {
            report_violation!(
                self.report,
                WrongNotification,
                "{order:?} is still open at {time:?}"
            );
        }
    }

    fn compare_notifications(
        &mut self,
        mut expected: Vec<(AccountId, Record)>,
        actual: &[&Notification],
    ) {
        expected.sort_by_key(|(account, record)| (record.get_sequence(), *account));
        for index in 0..expected.len().max(actual.len()) {
            let expected = expected.get(index).map(|(account, record)| (account, record));
            let actual = actual.get(index).map(|received| (&received.account, &received.record));
            if expected != actual {
                return report_violation!(
                    self.report,
                    WrongNotification,
                    "expected {expected:?}, got {actual:?}"
                );
            }
        }
    }
}
