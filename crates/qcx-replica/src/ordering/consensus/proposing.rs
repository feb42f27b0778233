//! The leader's side of a view.

use super::{Consensus, Dependencies};
use crate::ordering::attachments::attach_proposed_requests;
use crate::ordering::{OrderingMessage, Proposal};
use foldhash::HashSet;
use qcx_consensus::{Block, View, select_leader};
use qcx_protocol::coverage::RarePath;
use qcx_protocol::{OPERATOR_COUNT, OperatorId, QUORUM, Signature, Timestamp, WEAK_QUORUM};
use qcx_sequencer::{Cut, RequestKey, Segment, SignedSegment, TipStatement};
use std::sync::Arc;
use std::time::Duration;

/// How long an otherwise idle leader waits for a quorum of logs. Fewer logs sequence nothing.
const QUORUM_WAIT: Duration = Duration::from_millis(1);
/// How long it then waits for the fourth log. Three logs often end before the
/// fair time of their last request, which then takes a second block.
const LAST_LOG_WAIT: Duration = Duration::from_micros(150);
/// From a proposal to the empty block that commits it by QCs. Order votes normally commit it before,
/// and the fsyncs for an empty block would delay the next request.
const EMPTY_BLOCK_DELAY: Duration = Duration::from_millis(2);
/// With fewer pending events, blocks are cheap and `block_interval_us` shrinks in proportion.
const BUSY_EVENT_COUNT: u32 = 1024;

/// The segments of `author` to propose after `parent_cut`, with the signature of their tip.
fn select_signed_extension(
    Dependencies { env, health, store, logs, sequencer }: &mut Dependencies,
    author: OperatorId,
    parent_cut: &Cut,
    expected_keys: &HashSet<RequestKey>,
    sufficient_watermark: Option<Timestamp>,
) -> Option<(Vec<Arc<Segment>>, Signature)> {
    let is_available = |key: &RequestKey| store.is_available(sequencer, key);
    let mut extension = logs.select_extension(env, author, parent_cut, is_available, expected_keys);
    let is_sufficient = |signed: &&SignedSegment| {
        sufficient_watermark.is_some_and(|time| signed.segment.watermark() >= time)
    };
    if let Some(index) = extension.iter().position(is_sufficient) {
        extension.truncate(index + 1);
    }
    let last = extension.last()?;
    if author != env.operator
        && let statement = (TipStatement { group: env.group, tip: last.compute_tip() })
        && let Err(error) =
            env.committees().latest().verify_signature(author, &statement, &last.signature)
    {
        health.record_fault(env, author, &error.into());
        return None;
    }
    Some((extension.iter().map(|signed| signed.segment.clone()).collect(), last.signature))
}

/// The highest watermark of the logs that `block` extends so far, if those are at least two.
///
/// A distant leader's own log is a transit ahead of that. Its later segments would raise no horizon,
/// and every voter would wait for the requests in them that a client has to retransmit.
fn find_peer_watermark(block: &Block) -> Option<Timestamp> {
    let last_segments = block.extensions.iter().filter_map(|segments| segments.last());
    let watermarks = last_segments.map(|segment| segment.watermark());
    watermarks.clone().max().filter(|_| watermarks.count() >= WEAK_QUORUM)
}

fn count_extended_logs(
    Dependencies { env, store, logs, sequencer, .. }: &mut Dependencies,
    parent_cut: &Cut,
) -> usize {
    let is_available = |key: &RequestKey| store.is_available(sequencer, key);
    (OperatorId::ALL.into_iter())
        .filter(|&author| {
            !logs
                .select_extension(env, author, parent_cut, is_available, &HashSet::default())
                .is_empty()
        })
        .count()
}

fn count_responsive_logs(Dependencies { env, health, .. }: &Dependencies) -> usize {
    let peers = env.operator.peers().into_iter();
    QUORUM.max(1 + peers.filter(|&peer| health[peer].is_responsive(env.now)).count())
}

impl Consensus {
    /// Proposes if this replica leads the view and there is work. Returns whether it did.
    pub fn try_propose(&mut self, dependencies: &mut Dependencies) -> bool {
        let expected_qc = self.find_expected_qc(dependencies.env, dependencies.health);
        let parent = expected_qc.as_ref().unwrap_or(self.pacemaker.high_qc()).statement;
        let view = self.pacemaker.view() + View::from(expected_qc.is_some());
        let author = dependencies.env.operator;
        if select_leader(view, &parent) != author || self.safety.may_have_proposed(view) {
            return false;
        }
        let Some(parent_cut) = self.tree.compute_cut(parent.block) else { return false };
        // Fewer logs sequence nothing, so their block gains nothing from an early start.
        if (expected_qc.is_some() && count_extended_logs(dependencies, &parent_cut) < QUORUM)
            || !self.poll_proposal_timer(dependencies, &parent_cut)
            || !self.poll_watermarks(dependencies, parent.block, &parent_cut)
        {
            return false;
        }
        let Some(permit) = self.safety.acquire_proposal_permit(view) else {
            if let Some(header) = self.safety.reserve_proposal_view(view) {
                self.write_record(dependencies, header, self.tree.root());
            }
            return false;
        };
        dependencies.logs.flush_own_log(dependencies.env, dependencies.health);
        let is_optimistic = expected_qc.is_some();
        let tc = self.pacemaker.high_tc().filter(|_| !is_optimistic).cloned();
        let parent_qc = expected_qc.unwrap_or_else(|| self.pacemaker.high_qc().clone());
        let mut block =
            Block { view, author, parent: parent_qc.block(), extensions: Default::default() };
        // Over a long link, a client's retransmission arrives while the proposal is in transit.
        // After a failed view, the leader proposes only what it holds: peers that have committed
        // one more block may have discarded the request, and the quorum may need the leader's vote.
        let Dependencies { env, store, logs, sequencer, .. } = dependencies;
        let mut expected_keys = env
            .hedging_nonce
            .map(|_| logs.find_expected_keys(|key| store.is_available(sequencer, key)))
            .unwrap_or_default();
        if self.pacemaker.high_tc().is_some() {
            RarePath::LeaderOmitsMissingRequests.record_if(!expected_keys.is_empty());
            expected_keys.clear();
        }
        let mut tip_signatures = [None; OPERATOR_COUNT];
        for seat in author.peers().into_iter().chain([author]) {
            let is_trimmed =
                seat == author && is_optimistic && dependencies.env.hedging_nonce.is_some();
            let watermark = find_peer_watermark(&block).filter(|_| is_trimmed);
            if let Some((segments, signature)) =
                select_signed_extension(dependencies, seat, &parent_cut, &expected_keys, watermark)
            {
                (block.extensions[seat.index()], tip_signatures[seat.index()]) =
                    (segments, Some(signature));
            }
        }
        for (seat, segments) in OperatorId::ALL.into_iter().zip(&mut block.extensions) {
            if segments.is_empty()
                && dependencies.env.committees().has_seat_changed(seat, parent_qc.statement.epoch)
            {
                segments.push(Arc::new(Segment::create_retirement()));
            }
        }
        assert!(block.is_within_limits(), "the proposal for view {view} is too large");
        attach_proposed_requests(dependencies, &block);
        let signature = self.safety.sign_proposal(permit, block.compute_id());
        let block = Arc::new(block);
        let proposal = Proposal { block, signature, tip_signatures, parent_qc, tc };
        let message = OrderingMessage::Proposal(Box::new(proposal));
        self.publish_statement(dependencies.env, dependencies.health, message);
        true
    }

    /// Returns whether there is work for a block, and the block interval has passed.
    fn poll_proposal_timer(&mut self, dependencies: &mut Dependencies, parent_cut: &Cut) -> bool {
        // After a restart, no known QC may commit the root. Peers that lack it need further views.
        let is_root_proven = self.pacemaker.commit_target().view >= self.tree.root().view;
        let has_uncommitted_segments = self.has_uncommitted_segments(dependencies.sequencer);
        RarePath::UnprovenRootNeedsView.record_if(!is_root_proven && !has_uncommitted_segments);
        if let Some(interval) = dependencies.env.pacing.interval() {
            // If another round follows, its block proves the root.
            let idle_at = dependencies.env.pacing.sealed_at() + interval * 5 / 4;
            let needs_view = has_uncommitted_segments
                || (!is_root_proven && dependencies.env.poll_deadline(idle_at));
            return self.poll_round(dependencies, parent_cut, needs_view, interval);
        }
        let has_work = self.poll_new_work(dependencies, parent_cut, has_uncommitted_segments)
            || ((has_uncommitted_segments || !is_root_proven)
                && self.poll_empty_block(dependencies));
        let Dependencies { env, store, .. } = dependencies;
        let event_count = store.event_count().min(BUSY_EVENT_COUNT.into()) as u32;
        let max_interval = Duration::from_micros(env.config.block_interval_us);
        has_work
            && env.poll_deadline(
                self.last_proposal_at + max_interval * event_count / BUSY_EVENT_COUNT,
            )
    }

    /// A paced leader waits for every responsive log. Order votes normally commit the parent
    /// meanwhile, which spares the empty block.
    fn poll_round(
        &mut self,
        dependencies: &mut Dependencies,
        parent_cut: &Cut,
        needs_view: bool,
        interval: Duration,
    ) -> bool {
        let extended_count = count_extended_logs(dependencies, parent_cut);
        let log_count = count_responsive_logs(dependencies);
        let Dependencies { env, health, .. } = dependencies;
        if extended_count == 0 && !needs_view && !self.is_view_requested(env, health) {
            self.view_state.propose_at = None;
            return false;
        }
        let deadline = *self.view_state.propose_at.get_or_insert(env.now + interval / 2);
        extended_count >= log_count || env.poll_deadline(deadline)
    }

    fn poll_new_work(
        &mut self,
        dependencies: &mut Dependencies,
        parent_cut: &Cut,
        needs_view: bool,
    ) -> bool {
        let extended_count = count_extended_logs(dependencies, parent_cut);
        let log_count = count_responsive_logs(dependencies);
        let Dependencies { env, health, .. } = dependencies;
        if extended_count == 0 && !self.is_view_requested(env, health) {
            return false;
        }
        let wait = if extended_count >= QUORUM { LAST_LOG_WAIT } else { QUORUM_WAIT };
        let deadline = self.view_state.propose_at.get_or_insert(Timestamp::MAX);
        *deadline = (env.now + wait).min(*deadline);
        needs_view || extended_count >= log_count || env.poll_deadline(*deadline)
    }

    /// Returns whether to propose a block only so that its QC commits its parent.
    fn poll_empty_block(&self, Dependencies { env, sequencer, .. }: &mut Dependencies) -> bool {
        !env.config.order_votes
            || self.pacemaker.high_tc().is_some()
            || sequencer.is_awaiting_block()
            || env.poll_deadline(self.last_proposal_at + EMPTY_BLOCK_DELAY)
    }
}
