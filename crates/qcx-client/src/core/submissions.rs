//! Routes submissions, certified records and refusals to their pipelines.

use super::context::Context;
use super::pipeline::{DigestIndex, Pipeline, SentSubmission, Submission};
use super::types::*;
use foldhash::HashMap;
use qcx_protocol::message::RefusalCause;
use qcx_protocol::*;
use std::collections::hash_map::Entry;

#[derive(Default)]
pub(super) struct Submissions {
    /// Holds no empty pipeline.
    pipelines: HashMap<NumberSpace, Pipeline>,
    digests: DigestIndex,
    flush_queue: Vec<NumberSpace>,
}

impl Submissions {
    pub fn can_send(&self) -> bool {
        !self.flush_queue.is_empty()
    }

    pub fn enqueue_submission(&mut self, space: NumberSpace, submission: Submission) {
        let pipeline = self.pipelines.entry(space).or_default();
        pipeline.push(submission);
        if !std::mem::replace(&mut pipeline.is_flush_scheduled, true) {
            self.flush_queue.push(space);
        }
    }

    pub fn send_queued(&mut self, context: &mut Context) {
        for space in self.flush_queue.drain(..) {
            if let Some(pipeline) = self.pipelines.get_mut(&space) {
                pipeline.is_flush_scheduled = false;
                pipeline.send_queued(context, space, &mut self.digests);
            }
        }
    }

    /// Applies `update`, then removes the pipeline if it is empty or schedules its queued events.
    fn update_pipeline<T>(
        &mut self,
        space: NumberSpace,
        update: impl FnOnce(&mut Pipeline, &mut DigestIndex) -> T,
    ) -> Option<T> {
        let Entry::Occupied(mut entry) = self.pipelines.entry(space) else { return None };
        let pipeline = entry.get_mut();
        let result = update(pipeline, &mut self.digests);
        if pipeline.is_empty() {
            entry.remove();
        } else if pipeline.has_queued_events()
            && !std::mem::replace(&mut pipeline.is_flush_scheduled, true)
        {
            self.flush_queue.push(space);
        }
        Some(result)
    }

    fn list_spaces(&self) -> Vec<NumberSpace> {
        let mut spaces: Vec<_> = self.pipelines.keys().copied().collect();
        spaces.sort_unstable();
        spaces
    }

    /// Removes the oldest sent submission of a number that is used.
    pub fn take_used(&mut self, event: EventId) -> Option<SentSubmission> {
        self.update_pipeline(event.space, |pipeline, digests| {
            pipeline.take_submission(event.number, None, digests)
        })?
    }

    /// Removes a submission that the latest version of its request, `digest`, may not execute.
    pub fn take_unauthorized(&mut self, event: EventId, digest: Digest) -> Option<SentSubmission> {
        self.update_pipeline(event.space, |pipeline, digests| {
            let sent = pipeline.take_submission(event.number, Some(digest), digests)?;
            pipeline.release_successors(event.number);
            Some(sent)
        })?
    }

    fn find_pipeline(&mut self, digest: Digest) -> Option<&mut Pipeline> {
        self.pipelines.get_mut(self.digests.get(&digest)?)
    }

    pub fn schedule_retry(&mut self, context: &Context, digest: Digest) {
        if let Some(pipeline) = self.find_pipeline(digest) {
            pipeline.schedule_retry(context, digest);
        }
    }

    pub fn on_refusal(
        &mut self,
        context: &mut Context,
        node: NodeIndex,
        digest: Digest,
        cause: RefusalCause,
    ) {
        if let Some(pipeline) = self.find_pipeline(digest) {
            pipeline.on_refusal(context, context.sessions.get_operator(node), digest, cause);
        }
    }

    pub fn on_session_opened(&mut self, context: &mut Context, node: NodeIndex) {
        for space in self.list_spaces() {
            if !context.sessions.hosts_shard(node, space.shard) {
                continue;
            }
            self.update_pipeline(space, |pipeline, _| {
                // With fewer than three sessions, results may have passed unnoticed. A new version
                // of a request is certified as a duplicate, while the same bytes would be ignored.
                if context.sessions.list_connected(space.shard).len() == QUORUM {
                    pipeline.retry_all(context.now);
                } else {
                    pipeline.retransmit_requests(context, context.sessions.get_operator(node));
                }
            });
        }
    }

    /// Retries requests, and returns the sent submissions whose deadline has passed.
    pub fn on_tick(&mut self, context: &mut Context) -> Vec<(NumberSpace, SentSubmission)> {
        let mut overdue = Vec::new();
        for space in self.list_spaces() {
            self.update_pipeline(space, |pipeline, digests| {
                let (unsent, sent) = pipeline.take_overdue(context.now, digests);
                for submission in unsent {
                    context.complete_submission(submission.id, Err(SubmissionFailure::NotSent));
                }
                overdue.extend(sent.into_iter().map(|sent| (space, sent)));
                pipeline.retry_requests(context, space, digests);
            });
        }
        overdue
    }
}
