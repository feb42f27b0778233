//! Sends each event once its client order ID is in the write-ahead log, and commits the store in
//! the background. Everything else in the store can be derived again from the feeds.

use super::OrderEntry;
use super::keys::Key;
use super::state::Submission;
use crate::error::{ApiError, ErrorCode, GatewayError, StoreError};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qcx_client::{ClientError, Execution, SubmissionFailure};
use qcx_storage::WriteAheadLog;
use std::sync::Arc;
use std::time::{Duration, Instant};

const COMMIT_INTERVAL: Duration = Duration::from_millis(100);
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl OrderEntry {
    pub(super) fn run_log_writer(
        self: Arc<Self>,
        mut log: WriteAheadLog,
    ) -> Result<(), GatewayError> {
        loop {
            let mut state = self.state.lock();
            self.writer_signal.wait_while(&mut state, |state| {
                state.submissions.is_empty()
                    && state.store.log_records.is_empty()
                    && !state.is_stopped
            });
            if state.is_stopped {
                return Ok(());
            }
            let submissions = std::mem::take(&mut state.submissions);
            let last_number = state.last_number;
            if submissions.iter().any(|submission| submission.client_order_id.is_some()) {
                state.store.insert_logged(Key::LastNumber, &last_number);
            }
            let (records, last_sequence) =
                (std::mem::take(&mut state.store.log_records), state.store.last_log_sequence);
            log.discard_before(state.committed_log_sequence);
            drop(state);
            let group: Vec<_> =
                records.iter().map(|(sequence, bytes)| (*sequence, &bytes[..])).collect();
            log.write_group(&group).map_err(StoreError::Log)?;
            self.send_events(submissions);
            self.logged_sequence.send_replace(last_sequence);
        }
    }

    pub(super) async fn commit_store(self: Arc<Self>) -> Result<(), GatewayError> {
        loop {
            tokio::time::sleep(COMMIT_INTERVAL).await;
            let (batch, log_sequence) = {
                let mut state = self.state.lock();
                if state.is_stopped || state.store.count_changes() == 0 {
                    continue;
                }
                (state.store.take_batch(), state.store.last_log_sequence)
            };
            tokio::task::spawn_blocking(|| batch.commit()).await??;
            self.state.lock().committed_log_sequence = log_sequence;
        }
    }

    /// Outcomes reach clients through the feed. The SDK's results matter only for failures.
    fn send_events(self: &Arc<Self>, submissions: Vec<Submission>) {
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
        let mut results: FuturesUnordered<_> = submissions.into_iter().map(send_event).collect();
        let entry = self.clone();
        tokio::spawn(async move {
            while let Some((submission, result)) = results.next().await {
                if let Some(error) = entry.find_failure(&submission, result) {
                    let pending = entry.state.lock().pending.remove(&submission.to_key());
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
        let (mut state, (account, event_id)) = (self.state.lock(), submission.to_key());
        let stored = state.find_request(account, id);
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
            let overdue: Vec<_> =
                self.state.lock().pending.extract_if(|_, event| event.deadline <= now).collect();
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
