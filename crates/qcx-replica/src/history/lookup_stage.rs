//! Answers lookups beside the history stage, so that they wait for none of its writes.
//!
//! The stage shares its threads with its jobs, so starting or finishing one needs no wake-up.

use super::lookup_queue::LookupQueue;
use super::store::StoredHistory;
use super::{HistoryInput, LookupInput};
use crate::status_reporter::StatusReporter;
use crate::{Effect, Outbox, ReplicaInput, Stage};
use qcx_protocol::{GroupId, Timestamp};
use std::sync::Arc;

pub struct LookupStage {
    group: GroupId,
    history: Arc<StoredHistory>,
    queue: LookupQueue,
    received_count: u64,
    reporter: StatusReporter<(u64, u64)>,
}

impl LookupStage {
    pub(super) fn new(group: GroupId, history: Arc<StoredHistory>) -> Self {
        let (queue, reporter) = (LookupQueue::new(group), StatusReporter::default());
        Self { group, history, queue, received_count: 0, reporter }
    }
}

impl Stage for LookupStage {
    type Input = LookupInput;

    fn handle(&mut self, input: LookupInput, now: Timestamp, outbox: &mut Outbox) {
        let is_state_ahead = matches!(input, LookupInput::UnpublishedLookup { .. });
        match input {
            LookupInput::Lookup { connection, call, lookup, executed_height }
            | LookupInput::UnpublishedLookup { connection, call, lookup, executed_height } => {
                let heights = [self.history.progress.lock().certified_height, executed_height];
                self.queue.push_lookup(
                    (connection, call),
                    (&lookup, is_state_ahead),
                    heights,
                    now,
                    outbox,
                );
                self.received_count += 1;
            }
            LookupInput::Disconnected(connection) => self.queue.remove_connection(connection),
            LookupInput::Searched(results) => self.queue.finish_job(results, now, outbox),
            LookupInput::Written(acknowledgement) => self.queue.open_window(&acknowledgement),
            LookupInput::Appended => {}
        }
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        let expires_at = self.queue.schedule_certified(&mut self.history.progress.lock(), now);
        let due_at = self.queue.start_jobs(&self.history, now, outbox);
        let counts = (self.received_count, self.queue.lookup_count() as u64);
        let report_at =
            self.reporter.report_status(counts, now, |(received_count, queued_count)| {
                let input = HistoryInput::LookupCounts { received_count, queued_count };
                outbox.push(Effect::Deliver(self.group, ReplicaInput::History(input)));
            });
        [expires_at, due_at, report_at].into_iter().flatten().min()
    }
}
