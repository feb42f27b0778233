//! Routes submissions, certified records and refusals to their pipelines.

use super::context::Context;
use super::login_checks::LoginTimes;
use super::pipeline::{
    DigestIndex, HoldState, Pipeline, PipelineSlot, RequestSerial, SentSubmission, SignedPart,
    Submission,
};
use super::retry_budget::RetryBudget;
use super::seal_plan::must_seal;
use super::sealing::Progress;
use super::sessions::THIRD_SESSION_TIMEOUT;
use super::shrink_table;
use super::signing::{Draft, DraftClass, SigningJob, count_joinable_drafts};
use super::types::*;
use foldhash::HashMap;
use qcx_protocol::event::{Action, Authorizer};
use qcx_protocol::message::RefusalCause;
use qcx_protocol::tag::Tag;
use qcx_protocol::*;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

/// How long after a refused request the client expects further refusals.
const REFUSAL_PERIOD: Duration = Duration::from_secs(5);
/// The number of pipelines that are prefetched together.
pub(super) const PREFETCH_COUNT: usize = 16;
const MAX_SPARE_PIPELINES: usize = 256;

#[derive(Default)]
pub(super) struct OverdueSubmissions {
    pub unsent: Vec<(NumberSpace, Submission)>,
    pub sent: Vec<(NumberSpace, SentSubmission)>,
}

/// Each chained, sealed request of an account in a group names the previous one, if that is in flight,
/// so that no operator can have it decrypted earlier. A chain for each shard would reveal the shards.
type ChainId = (AccountId, GroupId);

/// Each with the position of its account's first pipeline in the flush queue.
type ScheduledSpaces = SmallVec<[(usize, NumberSpace); PREFETCH_COUNT]>;

/// Returns the chain of the request that joins `drafts`, and a pipeline in which it is chained.
fn find_chain(drafts: &[Draft]) -> Option<(ChainId, NumberSpace)> {
    let is_chained = |it: &&Draft| it.class.is_sealed && it.submissions[0].options.is_chained;
    let Draft { class, space, .. } = drafts.iter().find(is_chained)?;
    Some(((space.account, class.group), *space))
}

/// At most one request of each pipeline. Its submissions are outside the pipeline until it is sent.
pub(crate) struct DraftRound {
    drafts: Vec<Draft>,
    /// In the order of `drafts`, of which each has one or more.
    pub jobs: Arc<Vec<SigningJob>>,
    /// How many drafts the following rounds of the same flush may have.
    remaining_draft_count: usize,
}

impl DraftRound {
    pub fn count_drafts(&self) -> usize {
        self.drafts.len()
    }
}

#[derive(Default)]
pub(super) struct Submissions {
    /// Holds no empty pipeline.
    pipelines: HashMap<NumberSpace, PipelineSlot>,
    /// Empty pipelines. The last one is the most likely to be in the cache.
    #[expect(clippy::vec_box, reason = "the boxes are the allocations that are reused")]
    spare_pipelines: Vec<Box<Pipeline>>,
    /// The pipeline of each chain's last request.
    chain_ends: HashMap<ChainId, NumberSpace>,
    digests: DigestIndex,
    flush_queue: Vec<NumberSpace>,
    retry_budgets: BTreeMap<GroupId, RetryBudget>,
    refusing_until: Timestamp,
    retransmission_times: BTreeMap<NodeIndex, Timestamp>,
    chains_across_authorizers: bool,
}

impl super::ClientCore {
    /// Like `expire_submissions`, but one that was sent stays in call order until its result or the
    /// expiry of its request.
    pub fn stop_submissions(&mut self, is_match: impl Fn(SubmissionId) -> bool) {
        for pipeline in self.submissions.pipelines.values_mut() {
            pipeline.stop_submissions(&self.context, &is_match);
        }
        self.next_tick_at = Timestamp::ZERO;
    }
}

impl Submissions {
    pub fn new(chains_across_authorizers: bool) -> Self {
        Self { chains_across_authorizers, ..Self::default() }
    }

    /// Returns the other space whose events share one call order with those of `space`. A request's
    /// `after` cannot name its numbers, so the events wait in the client.
    fn get_linked_space(&self, space: NumberSpace) -> Option<NumberSpace> {
        let authorizer = match space.authorizer {
            Authorizer::Account => Authorizer::AccountManagement,
            Authorizer::AccountManagement => Authorizer::Account,
            _ => return None,
        };
        self.chains_across_authorizers.then_some(NumberSpace { authorizer, ..space })
    }

    fn get_linked_pipeline(&self, space: NumberSpace) -> Option<&Pipeline> {
        self.pipelines.get(&self.get_linked_space(space)?).map(Deref::deref)
    }

    /// Cancels the held events of `space` that a later event has waited for until its limit.
    fn cancel_overdue_holds(&mut self, now: Timestamp, space: NumberSpace) {
        if self.pipelines.get(&space).is_some_and(|pipeline| pipeline.is_held()) {
            self.update_pipeline(space, |pipeline, _| {
                pipeline.release_independent_events();
                pipeline.cancel_targeted_holds(now);
            });
        }
        if let Some(pipeline) = self.pipelines.get(&space).filter(|pipeline| pipeline.is_held())
            && let linked = self.get_linked_pipeline(space)
            && let linked_id =
                linked.and_then(|linked| linked.find_last_delayed_id(now, space.authorizer))
            && let Some(end_id) =
                pipeline.find_last_delayed_id(now, space.authorizer).max(linked_id)
        {
            self.update_pipeline(space, |pipeline, _| pipeline.cancel_holds_before(now, end_id));
        }
    }

    pub fn can_send(&self) -> bool {
        !self.flush_queue.is_empty()
    }

    pub fn count_scheduled_pipelines(&self) -> usize {
        self.flush_queue.len()
    }

    pub fn is_chain_refused(&self, space: NumberSpace) -> bool {
        self.pipelines.get(&space).is_some_and(|pipeline| pipeline.is_chain_refused())
    }

    pub fn enqueue_submission(
        &mut self,
        now: Timestamp,
        space: NumberSpace,
        submission: Submission,
    ) {
        let is_delayed_by_link =
            self.get_linked_pipeline(space).and_then(Pipeline::find_first_ordered_id).is_some();
        let pipeline = self.pipelines.entry(space).or_insert_with(|| {
            let mut pipeline = self.spare_pipelines.pop().unwrap_or_default();
            pipeline.reset(now);
            PipelineSlot::new(pipeline)
        });
        pipeline.push(now, submission, is_delayed_by_link);
        self.flush_queue.extend(pipeline.schedule_flush().then_some(space));
        pipeline.update_scan_time();
    }

    pub fn expire_submissions(&mut self, now: Timestamp, is_match: impl Fn(SubmissionId) -> bool) {
        for pipeline in self.pipelines.values_mut() {
            pipeline.expire_submissions(now, &is_match);
        }
    }

    pub fn set_hold_state(
        &mut self,
        now: Timestamp,
        space: NumberSpace,
        id: SubmissionId,
        state: HoldState,
    ) {
        self.update_pipeline(space, |pipeline, _| pipeline.set_hold_state(now, id, state));
    }

    /// Exceeds `max_draft_count` only to keep each account's drafts together.
    pub fn draft_round(
        &mut self,
        context: &mut Context,
        max_draft_count: usize,
    ) -> Option<DraftRound> {
        let can_draft = self.can_send() && max_draft_count > 0;
        let mut drafts = can_draft.then(|| self.draft_requests(context, max_draft_count))?;
        let (mut jobs, mut remaining) = (Vec::with_capacity(drafts.len()), &mut drafts[..]);
        // The requests of one chain are consecutive among the chained ones.
        let mut previous_chain = None;
        while let count @ 1.. = count_joinable_drafts(context, remaining) {
            let joined;
            (joined, remaining) = remaining.split_at_mut(count);
            let Submission { key, options, .. } = joined[0].submissions[0];
            let is_sealed = joined[0].class.is_sealed;
            let parts = joined.iter_mut().map(Draft::take_request);
            let job = SigningJob::new(context, parts, key, options.recipients, is_sealed);
            let chain = find_chain(joined).map(|(chain, _)| chain);
            if chain.is_none_or(|chain| previous_chain.replace(chain) != Some(chain)) {
                job.set_predecessor(|| self.find_last_key(chain?));
            }
            jobs.push(job);
        }
        let remaining_draft_count = max_draft_count.saturating_sub(drafts.len());
        Some(DraftRound { drafts, jobs: jobs.into(), remaining_draft_count })
    }

    /// A request of another group never arrives, so a seal that named it would wait for 250 ms.
    pub fn remove_moved_chain_ends(&mut self, context: &Context) {
        self.chain_ends
            .retain(|&(_, group), space| context.sessions.get_group(space.shard) == group);
    }

    fn find_last_key(&self, chain: ChainId) -> Option<RequestKey> {
        self.pipelines.get(self.chain_ends.get(&chain)?)?.find_chained_key(RequestSerial::MAX)
    }

    /// Sends `round`, which is the latest result of `draft_round`, and the following rounds that its
    /// `max_draft_count` allows.
    pub fn send_rounds(&mut self, context: &mut Context, mut round: Option<DraftRound>) {
        // A request's `after` depends on its predecessor, so each round has one per pipeline.
        while let Some(DraftRound { drafts, jobs, remaining_draft_count }) = round {
            let mut drafts = drafts.into_iter();
            for job in jobs.iter() {
                if let Some((chain, space)) = find_chain(&drafts.as_slice()[..job.part_count()]) {
                    job.set_predecessor(|| self.find_last_key(chain));
                    self.chain_ends.insert(chain, space);
                }
                let signed = job.send_request(context);
                for Draft { space, request, submissions, .. } in
                    drafts.by_ref().take(job.part_count())
                {
                    let (shard, after) = (request.shard, request.after);
                    let part = SignedPart {
                        request: signed.clone(),
                        shard,
                        after,
                        has_copy: job.has_copy(),
                    };
                    self.update_pipeline(space, |pipeline, digests| {
                        let serial = pipeline.add_sent_request(part, submissions, context.now);
                        digests.insert(signed.digest(), space, serial);
                    });
                }
            }
            round = self.draft_round(context, remaining_draft_count);
        }
    }

    /// Removes the first `count` scheduled pipelines and all others of their accounts, which may share
    /// their signatures. Sorts them by their accounts' first positions, and then by shard.
    fn take_scheduled_spaces(&mut self, count: usize) -> ScheduledSpaces {
        let count = count.min(self.flush_queue.len());
        let mut ranks = HashMap::with_capacity_and_hasher(count, Default::default());
        let mut spaces = ScheduledSpaces::with_capacity(count);
        for (position, space) in self.flush_queue.drain(..count).enumerate() {
            spaces.push((*ranks.entry(space.account).or_insert(position), space));
        }
        self.flush_queue.retain(|&space| {
            ranks.get(&space.account).inspect(|&&rank| spaces.push((rank, space))).is_none()
        });
        spaces.sort_by_key(|&(rank, space)| (rank, space.shard));
        spaces
    }

    /// Returns the next request of each scheduled pipeline. Accounts keep their submission order.
    fn draft_requests(&mut self, context: &mut Context, max_count: usize) -> Vec<Draft> {
        let is_refusing = context.now < self.refusing_until;
        let spaces = self.take_scheduled_spaces(max_count);
        self.prefetch_queues(context, &spaces);
        let mut drafts = Vec::with_capacity(spaces.len());
        // A draft's submissions are outside their pipeline until it is sent, so these come first.
        let end_ids: SmallVec<[_; PREFETCH_COUNT]> = (spaces.iter())
            .map(|&(_, space)| {
                self.get_linked_pipeline(space).and_then(Pipeline::find_first_ordered_id)
            })
            .collect();
        drafts.extend(spaces.into_iter().zip(end_ids).filter_map(|((_, space), end_id)| {
            let pipeline = self.pipelines.get_mut(&space)?;
            pipeline.is_flush_scheduled = false;
            let (request, submissions) = pipeline.draft_request(context, space, end_id)?;
            let has_priority = (is_refusing || !submissions[0].options.is_chained)
                && request.events.iter().all(|event| event.action.is_cancellation());
            let is_sealed = must_seal(context, space, &request);
            let group = context.sessions.get_group(space.shard);
            let next_group = context.sessions.find_announced_group(context.now, space.shard);
            let class = DraftClass { group, next_group, has_priority, is_sealed };
            Some(Draft { class, space, request, submissions })
        }));
        for drafts in drafts.chunk_by_mut(|left, right| left.space.account == right.space.account) {
            drafts.sort_by_key(|draft| draft.class);
        }
        drafts
    }

    /// Prefetches what drafting and signing read, which a backlog has evicted from the cache.
    fn prefetch_queues(&self, context: &Context, spaces: &ScheduledSpaces) {
        let pipelines = self.prefetch_pipelines_only(spaces.iter().map(|&(_, space)| space));
        let submissions = pipelines.iter().filter_map(|pipeline| pipeline.get_next_submission());
        submissions.clone().for_each(prefetch::prefetch);
        for submission in submissions {
            prefetch::prefetch::<SecretKey>(context.sessions.get_key(submission.key));
            context.sealing.prefetch_subkeys(submission.key);
        }
    }

    fn prefetch_pipelines_only(
        &self,
        spaces: impl Iterator<Item = NumberSpace>,
    ) -> SmallVec<[&Pipeline; PREFETCH_COUNT]> {
        let pipelines = spaces.filter_map(|space| self.pipelines.get(&space).map(Deref::deref));
        pipelines.inspect(|&pipeline| prefetch::prefetch(pipeline)).collect()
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
            let pipeline = entry.remove().into_pipeline();
            if self.spare_pipelines.len() < MAX_SPARE_PIPELINES {
                self.spare_pipelines.push(pipeline);
            }
        } else {
            self.flush_queue.extend(pipeline.schedule_flush().then_some(space));
            pipeline.update_scan_time();
        }
        if let Some(linked_space) = self.get_linked_space(space)
            && self.pipelines.get_mut(&linked_space).is_some_and(|linked| linked.schedule_flush())
        {
            self.flush_queue.push(linked_space);
        }
        Some(result)
    }

    fn activate_digest_index(&mut self, now: Timestamp) {
        let parts = self.pipelines.iter().flat_map(|(&space, pipeline)| {
            pipeline.iter_digests().map(move |(serial, digest)| (digest, space, serial))
        });
        self.digests.activate(now, parts);
    }

    fn list_spaces(&mut self, is_match: impl Fn(&mut PipelineSlot) -> bool) -> Vec<NumberSpace> {
        let slots = self.pipelines.iter_mut();
        let mut spaces: Vec<_> =
            slots.filter_map(|(&id, slot)| is_match(slot).then_some(id)).collect();
        spaces.sort_unstable();
        spaces
    }

    /// Prefetches what `take_used` reads. Each pass follows one pointer of every pipeline.
    pub fn prefetch_pipelines(&self, spaces: impl Iterator<Item = NumberSpace>) {
        let pipelines = self.prefetch_pipelines_only(spaces);
        pipelines.iter().for_each(|pipeline| pipeline.prefetch_first_request());
        pipelines.iter().for_each(|pipeline| pipeline.prefetch_first_submission());
    }

    /// Removes the oldest sent submission of a number that is used.
    pub fn take_used(
        &mut self,
        context: &Context,
        event: EventId,
        action: Option<&Action>,
    ) -> Option<SentSubmission> {
        self.take_submission(context, event, action, None)
    }

    /// Removes the later requests' submissions of the used number of `first`. Each would otherwise wait
    /// for a record of its own, although the one that completed `first` may have been its record.
    pub fn take_repetitions(
        &mut self,
        event: EventId,
        first: &SentSubmission,
    ) -> Vec<SentSubmission> {
        let Some(serial) = first.repeated_after else { return Vec::new() };
        let repetitions = self.update_pipeline(event.space, |pipeline, digests| {
            pipeline.take_repetitions(serial, &first.submission, digests)
        });
        repetitions.unwrap_or_default()
    }

    /// Returns the digest of the sent request in which `event` records only `tag`.
    pub fn find_standalone_tag(&mut self, event: EventId, tag: &Tag) -> Option<Digest> {
        self.pipelines.get_mut(&event.space)?.find_standalone_tag(event, tag)
    }

    /// Removes a submission that the latest version of its request, `digest`, may not execute.
    pub fn take_denied(
        &mut self,
        context: &Context,
        event: EventId,
        action: Option<&Action>,
        digest: Digest,
    ) -> Option<SentSubmission> {
        self.activate_digest_index(context.now);
        let sent = self.take_submission(context, event, action, Some(digest))?;
        self.update_pipeline(event.space, |pipeline, _| {
            pipeline.schedule_successor_retries(context.now, &sent.submission)
        });
        Some(sent)
    }

    /// See `Pipeline::hold_skipped_event`. Returns whether request `digest` has `event` with a guard.
    pub fn hold_skipped_event(
        &mut self,
        context: &Context,
        event: EventId,
        digest: Digest,
        time: Timestamp,
    ) -> bool {
        self.activate_digest_index(context.now);
        let result = self.update_pipeline(event.space, |pipeline, digests| {
            let serial = digests.find_serial(digest, event.space)?;
            pipeline.hold_skipped_event(serial, event.number, time, digests)
        });
        result.flatten().is_some()
    }

    fn take_submission(
        &mut self,
        context: &Context,
        event: EventId,
        action: Option<&Action>,
        digest: Option<Digest>,
    ) -> Option<SentSubmission> {
        let sent = self.update_pipeline(event.space, |pipeline, digests| {
            pipeline.take_submission(event, action, digest, digests)
        })??;
        if sent.was_throttled {
            self.get_retry_budget(context, event.space).record_success();
        }
        Some(sent)
    }

    pub fn schedule_retry(&mut self, context: &Context, space: NumberSpace, digest: Digest) {
        self.activate_digest_index(context.now);
        if let Some(serial) = self.digests.find_serial(digest, space)
            && let Some(pipeline) = self.pipelines.get_mut(&space)
        {
            pipeline.schedule_retry(context, serial);
        }
    }

    pub fn on_refusal(
        &mut self,
        context: &mut Context,
        node: NodeIndex,
        digest: Digest,
        cause: RefusalCause,
    ) {
        let operator = context.sessions.get_operator(node);
        self.activate_digest_index(context.now);
        for &(space, serial) in self.digests.list_parts(digest) {
            let Some(pipeline) = self.pipelines.get_mut(&space) else { continue };
            if pipeline.on_refusal(context, operator, serial, cause, self.digests.count_requests())
            {
                self.refusing_until = context.now + REFUSAL_PERIOD;
                let group = context.sessions.get_group(space.shard);
                self.retry_budgets.entry(group).or_default().record_refusal(cause);
            }
        }
    }

    /// Resumes the pipelines that have waited for subkeys.
    pub fn on_subkeys(&mut self, now: Timestamp, Progress { spaces, needs_retry }: Progress) {
        for space in spaces {
            self.update_pipeline(space, |pipeline, _| needs_retry.then(|| pipeline.retry_all(now)));
        }
    }

    pub fn on_session_opened(&mut self, context: &mut Context, node: NodeIndex) {
        // With fewer than three sessions, results may have passed unnoticed. A new version of a
        // request is certified as a duplicate, while the same bytes would be ignored.
        for space in self.list_hosted_spaces(context, node, QUORUM..=QUORUM) {
            self.update_pipeline(space, |pipeline, _| pipeline.retry_all(context.now));
        }
        self.retransmit_requests(context, node, OPERATOR_COUNT..=OPERATOR_COUNT);
        if !self.pipelines.is_empty() {
            self.retransmission_times.insert(node, context.now + THIRD_SESSION_TIMEOUT);
        }
    }

    /// Sends a new version of each request in flight, because its result may have been lost.
    pub fn retry_group(&mut self, context: &Context, group: GroupId) {
        for space in self.list_spaces(|_| true) {
            if context.sessions.get_group(space.shard) == group {
                self.update_pipeline(space, |pipeline, _| pipeline.retry_all(context.now));
            }
        }
    }

    /// Sends a new version of each request in flight that preceded the acknowledgment of its login.
    pub fn retry_requests_before_logins(&mut self, context: &Context, times: &LoginTimes) {
        if times.is_empty() {
            return;
        }
        for (space, pipeline) in &mut self.pipelines {
            let group = context.sessions.get_group(space.shard);
            pipeline.retry_matching(context.now, |key, sent_at| {
                times.get(&(group, key)).is_some_and(|&time| sent_at < time)
            });
        }
    }

    /// The failures in a shard's former group say nothing about the load of its new one.
    pub fn reset_backoffs(&mut self, shard: ShardId) {
        let pipelines = self.pipelines.iter_mut().filter(|(space, _)| space.shard == shard);
        pipelines.for_each(|(_, pipeline)| pipeline.reset_backoff());
    }

    /// The pipelines of the groups of `node` whose number of open sessions is in `session_counts`.
    fn list_hosted_spaces(
        &mut self,
        Context { sessions, .. }: &Context,
        node: NodeIndex,
        session_counts: RangeInclusive<usize>,
    ) -> Vec<NumberSpace> {
        let mut spaces = self.list_spaces(|_| true);
        spaces.retain(|space| {
            sessions.hosts_shard(node, space.shard)
                && session_counts.contains(&sessions.list_connected(space.shard).len())
        });
        spaces
    }

    fn retransmit_requests(
        &mut self,
        context: &mut Context,
        node: NodeIndex,
        session_counts: RangeInclusive<usize>,
    ) {
        let operator = context.sessions.get_operator(node);
        let mut sent_digests = foldhash::HashSet::default();
        for space in self.list_hosted_spaces(context, node, session_counts) {
            self.update_pipeline(space, |pipeline, _| {
                pipeline.retransmit_requests(context, operator, &mut sent_digests)
            });
        }
    }

    /// Retries requests, and returns the submissions whose `send_deadline` has passed.
    pub fn on_tick(&mut self, context: &mut Context) -> OverdueSubmissions {
        let due = self.retransmission_times.extract_if(.., |_, time| *time <= context.now);
        for (node, _) in Vec::from_iter(due) {
            self.retransmit_requests(context, node, 1..=WEAK_QUORUM);
        }
        let mut overdue = OverdueSubmissions::default();
        for space in self.list_spaces(|pipeline| pipeline.is_scan_due(context.now)) {
            self.cancel_overdue_holds(context.now, space);
            let needs_budget = self.update_pipeline(space, |pipeline, digests| {
                let (unsent, sent) = pipeline.take_overdue(context.now, digests);
                overdue.unsent.extend(unsent.into_iter().map(|unsent| (space, unsent)));
                overdue.sent.extend(sent.into_iter().map(|sent| (space, sent)));
                pipeline.retry_requests(context, space, digests)
                    && !std::mem::replace(&mut pipeline.is_in_budget_queue, true)
            });
            if needs_budget == Some(true) {
                self.get_retry_budget(context, space).queue.push_back(space);
            }
        }
        self.resume_throttled_requests(context);
        shrink_table(&mut self.pipelines);
        self.chain_ends.retain(|_, space| self.pipelines.contains_key(space));
        shrink_table(&mut self.chain_ends);
        self.digests.on_tick(context.now);
        overdue
    }

    fn get_retry_budget(&mut self, context: &Context, space: NumberSpace) -> &mut RetryBudget {
        self.retry_budgets.entry(context.sessions.get_group(space.shard)).or_default()
    }

    fn resume_throttled_requests(&mut self, context: &mut Context) {
        for budget in self.retry_budgets.values_mut() {
            budget.spend_credits(|space| {
                let Some(pipeline) = self.pipelines.get_mut(&space) else { return (false, false) };
                let old_retry_count = context.statistics.retry_count;
                pipeline.is_in_budget_queue =
                    pipeline.resume_request(context, space, &mut self.digests);
                (context.statistics.retry_count > old_retry_count, pipeline.is_in_budget_queue)
            });
            // A pipeline that was removed and created again leaves a second entry.
            if budget.queue.len() > 2 * self.pipelines.len() {
                let mut spaces = foldhash::HashSet::default();
                budget
                    .queue
                    .retain(|space| self.pipelines.contains_key(space) && spaces.insert(*space));
            }
        }
    }
}
