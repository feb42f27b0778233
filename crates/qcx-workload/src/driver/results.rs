//! A load thread's handling of receipts, refusals, feed updates and read answers.

use super::worker::{PendingRow, PendingSubmission, Worker};
use super::{EventSample, LoadError, to_latency_us};
use qcx_client::*;
use qcx_protocol::event::Authorizer;
use qcx_protocol::outcome::Outcome;
use qcx_protocol::query::{AccountQuery, Query, QueryResult, ReadAnswer};
use qcx_protocol::*;
use std::fmt::Display;

impl Worker<'_> {
    pub fn on_client_event(
        &mut self,
        client: CoreIndex,
        event: ClientEvent,
        now: Timestamp,
    ) -> Result<(), LoadError> {
        match event {
            ClientEvent::Completed(id, result) => {
                self.last_completion_at = now;
                let submission = self.submissions.remove((client, id));
                self.on_completed(
                    client,
                    submission.expect("each submission completes once"),
                    result,
                )?;
            }
            ClientEvent::Refused { submissions, operator, cause } => {
                self.count_refusal(&format!("{cause:?}"));
                self.last_error = Some(format!("operator {operator}: {cause}"));
                submissions.into_iter().for_each(|id| self.on_refused((client, id), operator));
            }
            ClientEvent::ReadCompleted(id, result) => {
                self.last_completion_at = now;
                let started_at =
                    self.reads.remove(&(client, id)).expect("each read completes once");
                match result {
                    Ok(answer) => self.on_read_answer(client, started_at, *answer),
                    Err(error) => self.count_failure(&error),
                }
            }
            ClientEvent::AccountUpdate(update) => self.record_update(client, &update, now),
            ClientEvent::FeedUnauthorized(feed) => {
                self.count_failure(&format_args!("the owner key was denied the feed {feed:?}"));
            }
            ClientEvent::FeedPruned(feed, index) => {
                self.count_failure(&format_args!("update {index} of {feed:?} is pruned"));
            }
            ClientEvent::UnsupportedUpdate(feed, index) => {
                self.count_failure(&format_args!(
                    "update {index} of {feed:?} needs a later release"
                ));
            }
            ClientEvent::NodeFault(node, fault) => {
                self.last_error = Some(format!("node {node}: {fault}"));
            }
            ClientEvent::MarketUpdate(..) | ClientEvent::CommitteeChanged(_) => {}
        }
        Ok(())
    }

    fn on_completed(
        &mut self,
        client: CoreIndex,
        submission: PendingSubmission,
        result: Result<Execution, SubmissionFailure>,
    ) -> Result<(), LoadError> {
        let now = self.last_completion_at;
        match (submission, result) {
            (PendingSubmission::Funding((shard, account)), result) => {
                let cause = match result.as_ref().map(Execution::outcome) {
                    Err(failure) => failure.to_string(),
                    Ok(Outcome::Rejected(reason)) => reason.to_string(),
                    Ok(_) => {
                        self.unreported_count += 1;
                        return Ok(());
                    }
                };
                return Err(LoadError::Setup { account, shard, cause });
            }
            (PendingSubmission::Row(mut row), result) => {
                let (sample, scheduled_at) = (&mut row.sample, row.scheduled_at);
                match result {
                    Ok(execution) => {
                        sample.receipt_latency_us = to_latency_us(now - scheduled_at);
                        sample.admitted_latency_us =
                            to_latency_us(now - execution.sent_at.unwrap_or(scheduled_at));
                        if execution.sent_at.is_some() {
                            sample.height =
                                execution.update().header().height.try_into().unwrap_or(0);
                        }
                        sample.is_rejected = matches!(execution.outcome(), Outcome::Rejected(_));
                        sample.is_resubmission = execution.is_resubmission;
                        // The SDK's congestion window outlasts the refusal that reduced it.
                        if execution
                            .first_sent_at
                            .is_some_and(|time| self.was_send_delayed(&row, time))
                        {
                            self.record_delay(row.sample.row_index);
                        }
                    }
                    Err(failure) => self.count_failure(&failure),
                }
                self.complete_row(row);
            }
            (PendingSubmission::Probe, Ok(execution)) => {
                self.result.resubmission_count += 1;
                self.record_update(client, execution.update(), now);
            }
            (PendingSubmission::Onboarding { origin, is_deposit }, Ok(_)) => {
                if is_deposit {
                    self.start_account_read(origin, AccountQuery::Summary)?;
                }
            }
            (PendingSubmission::Probe | PendingSubmission::Onboarding { .. }, Err(failure)) => {
                self.count_failure(&failure)
            }
        }
        Ok(())
    }

    pub fn complete_row(
        &mut self,
        PendingRow { sample, origin_index, is_preload, .. }: PendingRow,
    ) {
        let now = self.last_completion_at;
        let state = &mut self.origins.states[origin_index as usize];
        state.last_progress_at = now;
        let was_delayed = state.was_refused;
        state.pending_row_count -= 1;
        if state.pending_row_count == 0 {
            state.was_refused = false;
        }
        if was_delayed {
            self.record_delay(sample.row_index);
        }
        if !is_preload {
            self.result.samples.push(EventSample { is_chain_refused: was_delayed, ..sample });
        } else if sample.is_rejected || !sample.is_certified() {
            self.result.failed_preload_count += 1;
        }
        self.unreported_count += 1;
    }

    fn record_delay(&mut self, row_index: u32) {
        if self.context.options.is_recording {
            let (shard, account) = self.get_row_origin(row_index);
            let number = self.context.workload.rows[row_index as usize].number;
            self.result.log.record_delay(shard, (account, Authorizer::Account, number));
        }
    }

    fn on_refused(&mut self, id: (CoreIndex, SubmissionId), operator: OperatorId) {
        let Some(PendingSubmission::Row(pending)) = self.submissions.get_mut(id) else { return };
        pending.refusers.insert(operator);
        pending.sample.refusal_count = pending.sample.refusal_count.saturating_add(1);
        // A single refusal may come from a faulty operator and delays nothing.
        if pending.refusers.len() == WEAK_QUORUM {
            pending.sample.is_refused = true;
            self.origins.states[pending.origin_index as usize].was_refused = true;
        }
    }

    fn on_read_answer(&mut self, client: CoreIndex, started_at: Timestamp, answer: ReadAnswer) {
        self.result.record_read_latency(answer.read.shard, self.last_completion_at - started_at);
        let shard = answer.read.shard;
        if let (Query::Account { account, .. }, Ok(QueryResult::Summary(summary))) =
            (&answer.read.query, &answer.result)
        {
            self.feed_ends.insert((shard, *account), summary.feed_index);
            self.finish_onboarding((shard, *account), summary);
        }
        self.sequences.insert(shard, answer.sequence);
        let client = self.get_client_id(client);
        self.result.log.record_read(client, started_at, self.last_completion_at, answer);
    }

    fn record_update(&mut self, client: CoreIndex, certified: &CertifiedUpdate, now: Timestamp) {
        let client = self.get_client_id(client);
        self.result.log.record_update(client, now, certified.header(), &certified.update);
    }

    pub fn count_refusal(&mut self, cause: &str) {
        *self.result.refusal_counts.entry(cause.to_owned()).or_default() += 1;
    }

    pub fn count_failure(&mut self, cause: &dyn Display) {
        *self.result.failure_counts.entry(cause.to_string()).or_default() += 1;
    }
}
