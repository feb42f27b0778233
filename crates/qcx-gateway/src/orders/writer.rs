//! Sends each event once its client order ID is in the write-ahead log, and commits the store in
//! the background. Everything else in the store can be derived again from the feeds.

use super::OrderEntry;
use super::admission::Submission;
use super::database::BatchMarker;
use super::keys::Key;
use super::state::State;
use crate::error::{ApiError, ErrorCode, GatewayError, StoreError};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::MutexGuard;
use qcx_client::{ClientError, Execution, SubmissionFailure};
use qcx_storage::WriteAheadLog;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

const COMMIT_INTERVAL: Duration = Duration::from_millis(100);
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The input of the log writer. Its lock may be taken while an account's lock is held.
#[derive(Default)]
pub struct LogQueue {
    group: LogGroup,
    last_sequence: u64,
    /// A committed batch includes every record up to this one.
    committed_sequence: u64,
    pub is_stopped: bool,
}

/// The records of one fsync, and the events that wait for it.
#[derive(Default)]
struct LogGroup {
    bytes: Vec<u8>,
    records: Vec<(u64, Range<usize>)>,
    submissions: Vec<Submission>,
}

impl LogQueue {
    pub fn new(last_sequence: u64) -> Self {
        Self { last_sequence, ..Self::default() }
    }
}

impl OrderEntry {
    /// Queues the logged writes of `state`, and `submission` behind all writes queued so far.
    /// Returns the sequence number of the last record.
    pub(super) fn queue_log_record(
        &self,
        mut state: MutexGuard<State>,
        submission: Option<Submission>,
    ) -> u64 {
        let mut queue = self.log_queue.lock();
        let LogQueue { group, last_sequence, .. } = &mut *queue;
        let start = group.bytes.len();
        if state.store.take_log_record(*last_sequence + 1, &mut group.bytes) {
            *last_sequence += 1;
            group.records.push((*last_sequence, start..group.bytes.len()));
        }
        group.submissions.extend(submission);
        let sequence = *last_sequence;
        drop((queue, state));
        self.writer_signal.notify_one();
        sequence
    }

    pub(super) fn run_log_writer(
        self: Arc<Self>,
        mut log: WriteAheadLog,
    ) -> Result<(), GatewayError> {
        let mut group = LogGroup::default();
        loop {
            let mut queue = self.log_queue.lock();
            self.writer_signal.wait_while(&mut queue, |LogQueue { group, is_stopped, .. }| {
                group.records.is_empty() && group.submissions.is_empty() && !*is_stopped
            });
            if queue.is_stopped {
                return Ok(());
            }
            std::mem::swap(&mut group, &mut queue.group);
            let LogQueue { last_sequence, committed_sequence, .. } = *queue;
            drop(queue);
            log.discard_before(committed_sequence);
            let records =
                group.records.drain(..).map(|(sequence, range)| (sequence, &group.bytes[range]));
            log.write_group(&records.collect::<Vec<_>>()).map_err(StoreError::Log)?;
            group.bytes.clear();
            if !group.submissions.is_empty() {
                self.send_events(group.submissions.drain(..));
            }
            self.logged_sequence.send_replace(last_sequence);
        }
    }

    pub(super) async fn commit_store(
        self: Arc<Self>,
        mut marker: BatchMarker,
    ) -> Result<(), GatewayError> {
        loop {
            tokio::time::sleep(COMMIT_INTERVAL).await;
            let entry = self.clone();
            marker = tokio::task::spawn_blocking(move || entry.commit_changes(marker)).await??;
        }
    }

    /// Takes and returns the marker of the latest batch.
    fn commit_changes(&self, mut marker: BatchMarker) -> Result<BatchMarker, StoreError> {
        let sequence = self.log_queue.lock().last_sequence;
        let mut batch = Vec::new();
        for &account in self.accounts.keys() {
            let mut state = self.lock_state(account);
            if state.is_poisoned {
                return Err(StoreError::Poisoned);
            }
            batch.extend(state.store.take_changes());
        }
        if !batch.is_empty() {
            marker = marker.create_successor(sequence);
            self.database.commit_batch(marker, &batch)?;
        }
        self.log_queue.lock().committed_sequence = marker.log_sequence;
        Ok(marker)
    }

    /// Outcomes reach clients through the feed. The SDK's results matter only for failures.
    fn send_events(self: &Arc<Self>, submissions: impl Iterator<Item = Submission>) {
        let send_event = |submission: Submission| {
            let account = &self.accounts[&submission.account].account;
            let (shard, event) = (submission.shard, submission.event.clone());
            let result = if submission.is_duplicate {
                account.without_chaining().submit_event(shard, event)
            } else {
                account.submit_event(shard, event)
            };
            async move { (submission, result.await) }
        };
        let mut results: FuturesUnordered<_> = submissions.map(send_event).collect();
        let entry = self.clone();
        tokio::spawn(async move {
            while let Some((submission, result)) = results.next().await {
                if let Some(error) = entry.find_failure(&submission, result) {
                    let pending = entry
                        .lock_state(submission.account)
                        .pending
                        .remove(&submission.to_event_id());
                    if let Some(pending) = pending {
                        pending.send_result(Err(error));
                    }
                }
            }
        });
    }

    fn find_failure(
        &self,
        submission: &Submission,
        result: Result<Execution, ClientError>,
    ) -> Option<ApiError> {
        let failure = match result {
            Ok(execution) if *execution.event() == submission.event => {
                self.get_feed(submission.account, submission.shard).activity.notify_one();
                return None;
            }
            Ok(_) => {
                self.release_client_order_id(submission);
                let error = ClientError::NumberConflict(submission.event.number);
                return Some(ErrorCode::NotExecuted.with_message(error));
            }
            Err(ClientError::Submission { failure, .. }) => failure,
            Err(error) => return Some(describe_unknown_outcome(error)),
        };
        Some(match failure {
            SubmissionFailure::BelowFloor => {
                self.release_client_order_id(submission);
                ErrorCode::NotExecuted.with_message(failure)
            }
            SubmissionFailure::Expired { .. } => ErrorCode::NotExecuted.with_message(failure),
            // For a duplicate, an earlier attempt may have executed before the key was revoked.
            SubmissionFailure::Unauthorized if !submission.is_duplicate => ErrorCode::Forbidden
                .with_message(format!(
                    "account {} is not registered in shard {}, or its key lacks the scope there",
                    submission.account, submission.shard
                )),
            SubmissionFailure::Unknown { .. } => describe_unknown_outcome("no receipt arrived"),
            _ => describe_unknown_outcome(failure),
        })
    }

    /// The event can never execute, so a repetition of the request must get a new number.
    fn release_client_order_id(&self, submission: &Submission) {
        let Some(id) = &submission.client_order_id else { return };
        let (account, event_id) = (submission.account, submission.to_event_id());
        let mut state = self.lock_state(account);
        let stored = state.find_request(id);
        if matches!(stored, Ok(Some(stored)) if stored.event == submission.event) {
            state.store.remove(Key::Request(account, id));
            state.store.remove(Key::ClientOrderId(account, event_id));
        }
    }

    /// Bounds the wait when the store or the feed stalls, which the SDK's timeout does not cover.
    pub(super) async fn expire_requests(self: Arc<Self>) -> Result<(), GatewayError> {
        loop {
            tokio::time::sleep(TIMEOUT_CHECK_INTERVAL).await;
            let now = Instant::now();
            let mut overdue = Vec::new();
            for &account in self.accounts.keys() {
                let pending = &mut self.lock_state(account).pending;
                overdue.extend(pending.extract_if(|_, event| event.deadline <= now));
            }
            for (_, pending) in overdue {
                pending.send_result(Err(describe_unknown_outcome("no receipt arrived")));
            }
        }
    }
}

pub fn describe_unknown_outcome(cause: impl std::fmt::Display) -> ApiError {
    ErrorCode::Unknown.with_message(format!(
        "the outcome is unknown ({cause}); repeat the request with the same client_order_id"
    ))
}
