//! Verified reads: an answer counts when two operators sign it alike.
//!
//! The height is part of the comparison. If equal results at different heights sufficed, a
//! Byzantine replica could understate the height, and a later read could return older state.

use super::calls::{CallTable, Classified};
use super::context::Context;
use super::sealing::Sealing;
use super::sessions::Sessions;
use super::types::*;
use foldhash::HashMap;
use qcx_protocol::coverage::RarePath;
use qcx_protocol::message::{CallId, ClientMessage, RefusalCause};
use qcx_protocol::query::{Query, Read, ReadAnswer};
use qcx_protocol::*;
use std::collections::VecDeque;
use std::time::Duration;

/// Replicas answer at the same height if the read reaches them before they execute `min_time`.
/// Each disagreement moves `min_time` further ahead of shard time, within this range.
const MIN_LEAD_TIME: Duration = Duration::from_millis(4);
const MAX_LEAD_TIME: Duration = Duration::from_secs(2);

/// Bounds the reads that a node answers for one concealed read.
const MAX_COVER_SIZE: usize = 8;

/// Allocates a call for each shard of the cover of `shard`. The covers partition the shards of a group,
/// so the result is the same for each of its own shards.
pub(super) fn allocate_cover_calls(
    sessions: &mut Sessions,
    shard: ShardId,
) -> Vec<(CallId, ShardId)> {
    let mut shards = Vec::from_iter(sessions.iter_shards());
    shards.retain(|&other| sessions.get_group(other) == sessions.get_group(shard));
    let cover_count = shards.len().div_ceil(MAX_COVER_SIZE);
    let cover_index = shards.partition_point(|&other| other < shard) % cover_count;
    let cover = shards.into_iter().skip(cover_index).step_by(cover_count);
    cover.map(|shard| (sessions.allocate_call(), shard)).collect()
}

#[derive(Clone, Copy)]
pub(super) enum ReadPurpose {
    Caller(ReadId),
    /// Like `Caller`, but without a `min_height`, which a disaster recovery can have lost.
    ChainCheck(ReadId),
    /// Like `Caller`, but it makes no idle group commit a block; see `Client::with_passive_reads`.
    Passive(ReadId),
    /// Like `Caller`, but with decoys; see `Client::with_concealed_reads`.
    Concealed(ReadId),
    ExpiryCheck(EventId, SubmissionId),
}

pub(super) type ReadResult = Result<Box<ReadAnswer>, ReadTimeout>;

struct PendingRead {
    purpose: ReadPurpose,
    /// As sent in the latest attempt.
    read: Read,
    /// The caller's `min_time`.
    required_time: Timestamp,
    deadline: Timestamp,
    attempt_count: u32,
    lead_time: Duration,
    /// The operators that answered or refused the latest attempt.
    responders: OperatorSet,
    answers: Vec<(OperatorId, Box<ReadAnswer>)>,
    last_refusal: Option<RefusalCause>,
    /// For a concealed read: its own call and shard, among those of the decoys.
    cover_calls: Vec<(CallId, ShardId)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ReadClass {
    Account(AccountId),
    Passive,
    Other,
}

impl Classified for PendingRead {
    type Class = ReadClass;

    fn get_class(&self) -> ReadClass {
        match (&self.read.query, self.purpose) {
            (&Query::Account { account, .. }, _) => ReadClass::Account(account),
            (_, ReadPurpose::Passive(_)) => ReadClass::Passive,
            _ => ReadClass::Other,
        }
    }
}

#[derive(Default)]
pub(super) struct Reads {
    table: CallTable<PendingRead>,
    /// The sequence number of the latest answer that the caller received.
    sequences: HashMap<ShardId, Sequence>,
    /// The `min_time` of the latest read that was not passive. A passive read waits for it too, and
    /// thereby shows if the group cannot commit.
    requested_times: HashMap<ShardId, Timestamp>,
    pub results: VecDeque<(ReadPurpose, ReadResult)>,
}

impl Reads {
    pub fn count_pending(&self) -> usize {
        self.table.count_calls()
    }

    pub fn count_group_reads(&self, group: GroupId) -> usize {
        self.table.count_group_calls(group)
    }

    pub fn can_send(&self) -> bool {
        self.table.can_start_attempt()
    }

    pub fn start_read(
        &mut self,
        group: GroupId,
        call: CallId,
        purpose: ReadPurpose,
        read: Read,
        deadline: Timestamp,
    ) {
        let pending = PendingRead {
            purpose,
            required_time: read.min_time,
            read,
            deadline,
            attempt_count: 0,
            lead_time: Duration::ZERO,
            responders: OperatorSet::EMPTY,
            answers: Vec::new(),
            last_refusal: None,
            cover_calls: Vec::new(),
        };
        self.table.insert(group, call, pending);
    }

    /// On a sealed venue, each attempt of `call` becomes one read for each of `cover_calls`.
    pub fn conceal_read(&mut self, call: CallId, cover_calls: Vec<(CallId, ShardId)>) {
        self.table.get_mut(call).expect("the call has just started").cover_calls = cover_calls;
    }

    /// Discards the answers and the `min_height` that belong to the shard's previous group.
    pub fn restart_reads(&mut self, shard: ShardId, group: GroupId) {
        let reads = self.table.iter().filter(|(_, pending)| pending.read.shard == shard);
        for call in Vec::from_iter(reads.map(|(&call, _)| call)) {
            let mut pending = self.table.remove(call).expect("the call is pending");
            (pending.attempt_count, pending.answers) = (0, Vec::new());
            self.table.insert(group, call, pending);
        }
    }

    pub fn send_reads(&mut self, context: &mut Context) {
        self.table.start_attempts(|call, pending| {
            let Context { now, sessions, config, sealing, .. } = context;
            let shard = pending.read.shard;
            let Some(time) = sessions.estimate_read_time(*now, shard) else { return *now };
            let has_disagreement = pending.answers.len() >= WEAK_QUORUM;
            if has_disagreement {
                pending.lead_time = (pending.lead_time * 4).clamp(MIN_LEAD_TIME, MAX_LEAD_TIME);
                pending.answers.clear();
            }
            // Otherwise the read stays the same, so that late answers to earlier attempts count.
            let round_trip = sessions.estimate_round_trip(shard);
            let has_clock_stepped_back =
                pending.read.min_time > pending.required_time.max(time + MAX_LEAD_TIME);
            if has_disagreement || has_clock_stepped_back || pending.attempt_count == 0 {
                let requested_time = self.requested_times.entry(shard).or_default();
                if pending.is_passive() {
                    pending.read.min_time = time.min(*requested_time);
                } else {
                    pending.read.min_time = pending.required_time.max(time + pending.lead_time);
                    *requested_time = pending.read.min_time;
                    let shards = pending.cover_calls.iter().map(|&(_, shard)| shard);
                    self.requested_times.extend(shards.map(|it| (it, pending.read.min_time)));
                }
                pending.read.min_height = match pending.purpose {
                    ReadPurpose::ChainCheck(_) => 0,
                    _ => sessions.get_verified_height(shard),
                };
            }
            pending.responders = pending.answers.iter().map(|(operator, _)| *operator).collect();
            pending.send_attempt(sessions, sealing, call, OperatorSet::ALL);
            // An idle group commits a block before it answers, which takes several round trips.
            let timeout = config.compute_call_timeout(pending.attempt_count) + round_trip * 5;
            pending.attempt_count += 1;
            context.statistics.read_attempt_count += 1;
            // The limit binds if `time` is too low, as after a restart with a skewed clock.
            let wait_time = pending.read.min_time - time;
            RarePath::ReadTimeoutCapped
                .record_if(wait_time > config.request_lifetime + MAX_LEAD_TIME);
            *now + wait_time.min(config.request_lifetime) + timeout
        });
    }

    /// Sends the reads in flight again, because the node's previous connection may have lost them.
    pub fn on_session_opened(&self, context: &mut Context, node: NodeIndex) {
        let Context { sessions, sealing, .. } = context;
        let operator = sessions.get_operator(node);
        for group in sessions.list_hosted_groups(node).to_vec() {
            for (call, pending) in self.table.iter_attempts(group) {
                if pending.attempt_count > 0 && !pending.responders.contains(operator) {
                    pending.send_attempt(
                        sessions,
                        sealing,
                        call,
                        OperatorSet::from_iter([operator]),
                    );
                }
            }
        }
    }

    pub fn on_reply(
        &mut self,
        context: &mut Context,
        node: NodeIndex,
        call: CallId,
        answer: Box<ReadAnswer>,
        signature: &Signature,
    ) {
        let Some(pending) = self.table.get_mut(call) else { return };
        if answer.read != pending.read
            || !context.check_epoch(node, answer.epoch)
            || !pending.add_responder(context, node)
        {
            return;
        }
        let operator = context.sessions.get_operator(node);
        let committee = context.verifier.committees.latest();
        if committee.verify_signature(operator, &*answer, signature).is_err() {
            context.report_fault(node, NodeFault::InvalidSignature);
        } else if answer.height < answer.read.min_height || answer.time < answer.read.min_time {
            context.report_fault(node, NodeFault::InvalidAnswer);
        } else {
            pending.answers.push((operator, answer));
            if let Some(answer) = pending.take_agreed_answer() {
                return self.accept_answer(context, call, answer);
            }
        }
        self.retry_after_quorum(context, call);
    }

    fn accept_answer(&mut self, context: &mut Context, call: CallId, answer: Box<ReadAnswer>) {
        let shard = answer.read.shard;
        // An answer names no group, so its height may be that of one which the topology lacks.
        if !context.sessions.has_unlisted_start(shard) {
            context.observe_height(context.sessions.get_group(shard), answer.height);
        }
        let sequence = self.sequences.entry(shard).or_default();
        if answer.sequence < *sequence {
            // A concurrent read has already returned newer state.
            return self.table.end_attempt(call, None);
        }
        *sequence = answer.sequence;
        self.results.extend(self.table.remove(call).map(|pending| (pending.purpose, Ok(answer))));
    }

    pub fn on_refusal(
        &mut self,
        context: &Context,
        node: NodeIndex,
        call: CallId,
        cause: RefusalCause,
    ) {
        if let Some(pending) = self.table.get_mut(call)
            && pending.add_responder(context, node)
        {
            pending.last_refusal = Some(cause);
            self.retry_after_quorum(context, call);
        }
    }

    /// The fourth operator may never respond. Its answer still counts during the backoff.
    fn retry_after_quorum(&mut self, context: &Context, call: CallId) {
        if let Some(pending) = self.table.get_mut(call)
            && pending.responders.len() >= QUORUM
        {
            let backoff = context.config.compute_backoff(pending.attempt_count - 1, call);
            let was_refused = pending.answers.len() < QUORUM;
            let delay = if was_refused { backoff } else { Duration::ZERO };
            self.table.end_attempt(call, Some(context.now + delay));
        }
    }

    pub fn on_tick(&mut self, context: &Context) {
        let now = context.now;
        let overdue = self.table.iter().filter(|(_, pending)| pending.deadline <= now);
        for call in overdue.map(|(&call, _)| call).collect::<Vec<_>>() {
            if let Some(PendingRead { purpose, read, last_refusal, .. }) = self.table.remove(call) {
                let has_outdated_nodes = context.sessions.has_outdated_nodes(read.shard);
                self.results
                    .push_back((purpose, Err(ReadTimeout { last_refusal, has_outdated_nodes })));
            }
        }
        self.table.requeue_due_calls(now);
    }
}

impl PendingRead {
    /// The replies to decoys match no pending call, so they are dropped without a verification.
    fn send_attempt(
        &self,
        sessions: &mut Sessions,
        sealing: &Sealing,
        call: CallId,
        recipients: OperatorSet,
    ) {
        let own_shard = self.read.shard;
        let is_concealed = !self.cover_calls.is_empty() && sealing.is_required(sessions, own_shard);
        let calls = if is_concealed { &self.cover_calls[..] } else { &[(call, own_shard)] };
        for &(call, shard) in calls {
            if sessions.get_group(shard) == sessions.get_group(own_shard) {
                let read = Read { shard, ..self.read.clone() };
                sessions.send_message(shard, recipients, &ClientMessage::Read { call, read });
            }
        }
    }

    /// After a disagreement or an attempt with only two answers, a passive read is an ordinary one.
    fn is_passive(&self) -> bool {
        matches!(self.purpose, ReadPurpose::Passive(_)) && self.lead_time.is_zero()
    }

    /// Removes one of two equal answers. Two nodes can answer a passive read although their group
    /// has no quorum, so such a read needs a third answer.
    fn take_agreed_answer(&mut self) -> Option<Box<ReadAnswer>> {
        if self.is_passive() && self.answers.len() < QUORUM {
            return None;
        }
        let answers = &self.answers;
        let is_repeated =
            |&index: &usize| answers[..index].iter().any(|(_, other)| *other == answers[index].1);
        let index = (1..answers.len()).rev().find(is_repeated)?;
        Some(self.answers.remove(index).1)
    }

    /// Returns whether this is the first response of a node that received the latest attempt.
    fn add_responder(&mut self, context: &Context, node: NodeIndex) -> bool {
        let operator = context.sessions.get_operator(node);
        let is_expected = self.attempt_count > 0
            && context.sessions.hosts_shard(node, self.read.shard)
            && !context.sessions.has_announced_move(node, self.read.shard)
            && !self.responders.contains(operator);
        if is_expected {
            self.responders.insert(operator);
        }
        is_expected
    }
}
