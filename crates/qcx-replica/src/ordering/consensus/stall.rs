//! Keeps the first blocks after a stall from executing the requests that expired during it.
//!
//! A block's time is its third largest watermark, and a log's watermark stops at its last request.
//! So after a stall, each replica raises its watermark, and the leaders wait for those watermarks.
//! A backlog of several blocks is logged without watermarks, so that only its last block sequences it.
//! A block that was proposed before the stall, or by a leader that does not wait, gets no vote.

use super::timeouts::MIN_FETCH_TIMEOUT;
use super::{Candidate, Consensus, Dependencies};
use qcx_consensus::{BlockId, View};
use qcx_protocol::{OperatorId, QUORUM, Timestamp};
use qcx_sequencer::Cut;
use std::time::Duration;

/// Bounds the wait for a backlog that exceeds one block, or for clocks that have stepped back.
const WATERMARK_TIMEOUT: Duration = Duration::from_millis(250);
/// A block is *late* if it executes a request that expired this long, plus the fetch timeout, ago.
const MAX_EXPIRY_AGE: Duration = WATERMARK_TIMEOUT;

#[derive(Default)]
pub(super) struct StallState {
    view: View,
    /// The local clock and the peers' clock when `view` began.
    view_start: Option<(Timestamp, Timestamp)>,
    /// The same when the latest stall ended.
    stall_end: (Timestamp, Timestamp),
    late_blocks: LateBlocks,
}

/// The late blocks since consensus time was last current.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum LateBlocks {
    #[default]
    None,
    /// One, in a view that had stalled. Its leader may have proposed it in time.
    Delayed(View),
    OneLeader(OperatorId),
    /// One of them is honest, so no leader may be able to avoid a late block.
    TwoLeaders,
}

impl Consensus {
    pub fn poll_stall(&mut self, dependencies: &mut Dependencies) {
        let (now, view) = (dependencies.env.now, self.pacemaker.view());
        if std::mem::replace(&mut self.stall.view, view) != view {
            let peer_clock = dependencies.store.get_peer_clock(now);
            match self.stall.view_start.replace((now, peer_clock)) {
                Some((time, _)) if now - time < self.get_fetch_timeout(dependencies.health) => {}
                // The latest clock samples may have been queued during the stall.
                Some((time, clock)) => {
                    self.stall.stall_end = (now, peer_clock.max(clock + (now - time)))
                }
                None => self.stall.stall_end = (now, peer_clock),
            }
            // The leader's requests and timeout differ, so it may wait although this replica would not.
            if self.pacemaker.high_tc().is_some() {
                let log_clock = now + dependencies.logs.clock_offset();
                dependencies.logs.request_watermark(log_clock - MIN_FETCH_TIMEOUT / 2);
            }
        }
        let timeout = self.get_fetch_timeout(dependencies.health);
        let is_stalled =
            self.view_state.first_timed_out_at.is_some_and(|time| now - time > timeout);
        dependencies.logs.set_stalled(is_stalled);
        if self.has_late_request(dependencies, dependencies.logs.own_log().watermark()) {
            dependencies.logs.request_watermark(self.stall.stall_end.1);
        }
    }

    /// Returns whether to withhold the vote for `candidate` because it is late.
    pub(super) fn refuse_late_block(
        &mut self,
        Dependencies { env, health, store, logs, sequencer }: &Dependencies,
        candidate: &Candidate,
    ) -> bool {
        let max_age = MAX_EXPIRY_AGE + self.get_fetch_timeout(health);
        // Unlike the peers' clock, it does not fall behind when samples were queued during a stall.
        let min_expiry = env.now + logs.clock_offset() - max_age;
        if sequencer.horizon() >= min_expiry {
            self.stall.late_blocks = LateBlocks::None;
            return false;
        }
        if self.stall.late_blocks == LateBlocks::TwoLeaders
            || !store.has_expiry_in(sequencer.horizon()..min_expiry)
        {
            return false;
        }
        let block = &candidate.proposal.block;
        let mut sequencer = self.replay_sequencer(sequencer, block.parent).into_owned();
        let keys = block.apply_to_sequencer(&mut sequencer);
        if !keys.iter().any(|key| (sequencer.horizon()..min_expiry).contains(&key.expires_at)) {
            return false;
        }
        let has_stalled = self.stall.view_start.is_some_and(|(time, _)| env.now - time > max_age);
        self.stall.late_blocks = match self.stall.late_blocks {
            LateBlocks::None if has_stalled => LateBlocks::Delayed(block.view),
            LateBlocks::Delayed(view) if view == block.view => LateBlocks::Delayed(view),
            LateBlocks::OneLeader(leader) if leader != block.author => LateBlocks::TwoLeaders,
            _ => LateBlocks::OneLeader(block.author),
        };
        if self.stall.late_blocks == LateBlocks::TwoLeaders {
            return false;
        }
        // The view ends at once, and the next leader waits for current watermarks.
        self.view_state.has_late_block = true;
        self.stall.stall_end = (env.now, min_expiry + max_age);
        true
    }

    /// Whether a block at `time` could execute a request that expired during a recent stall.
    fn has_late_request(
        &self,
        Dependencies { env, health, store, .. }: &Dependencies,
        time: Timestamp,
    ) -> bool {
        let (ended_at, end_clock) = self.stall.stall_end;
        env.now < ended_at + WATERMARK_TIMEOUT
            && time + self.get_fetch_timeout(health) < end_clock
            && store.has_expiry_in(time..end_clock)
    }

    /// Returns whether the leader may extend `parent` without waiting for further watermarks.
    pub(super) fn poll_watermarks(
        &self,
        dependencies: &mut Dependencies,
        parent: BlockId,
        parent_cut: &Cut,
    ) -> bool {
        let Dependencies { env, store, logs, sequencer, .. } = dependencies;
        let deadline = self.stall.stall_end.0 + WATERMARK_TIMEOUT;
        if env.now >= deadline {
            return true;
        }
        let path = self.tree.find_path(parent).unwrap_or_default();
        let mut watermarks = OperatorId::ALL.map(|author| {
            let blocks = path.iter().filter_map(|&id| self.tree.get_block(id));
            let proposed = blocks.flat_map(|stored| &stored.block.extensions[author.index()]);
            let is_available = |key: &_| store.is_available(sequencer, key);
            let extension =
                logs.select_extension(env, author, parent_cut, is_available, &Default::default());
            let last = proposed.chain(extension.iter().map(|signed| &signed.segment)).next_back();
            last.map_or(sequencer.get_watermark(author), |segment| segment.watermark())
        });
        watermarks.sort_unstable_by_key(|&watermark| std::cmp::Reverse(watermark));
        let time = watermarks[QUORUM - 1];
        time == Timestamp::ZERO
            || !self.has_late_request(dependencies, time)
            || dependencies.env.poll_deadline(deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ordering::fixture::*;
    use qcx_sequencer::RequestKey;
    use std::sync::Arc;

    /// The block has the time `START_TIME`, and its request expires 1 s later.
    fn receive_proposal(delay: Duration) -> (Components, Consensus) {
        let (mut components, mut consensus) = Components::start();
        consensus.poll_stall(&mut components.borrow_dependencies());
        let request = create_request(1, SECOND);
        let proposal = create_proposal(&PEERS, &[RequestKey::from(&request)]);
        let Components { store, chain, .. } = &mut components;
        store.insert_fetched(chain, PEERS[0], request, false, START_TIME);
        components.set_time(START_TIME + delay);
        consensus.handle_proposal(&components.env, &mut components.health, proposal).unwrap();
        (components, consensus)
    }

    #[test]
    fn block_that_would_execute_an_expired_request_gets_no_vote() {
        for (delay, has_voted) in [(SECOND, true), (2 * SECOND, false)] {
            let (mut components, mut consensus) = receive_proposal(delay);
            assert_eq!(consensus.try_vote(&mut components.borrow_dependencies()), has_voted);
            assert_eq!(components.health.pop_faulty_peer(), None);
        }
    }

    #[test]
    fn late_blocks_are_refused_until_two_leaders_have_proposed_one_after_the_stall() {
        let (mut components, mut consensus) = receive_proposal(2 * SECOND);
        let mut candidate = consensus.view_state.candidates.pop().unwrap();
        let leaders = [(PEERS[0], true), (PEERS[1], true), (PEERS[1], true), (PEERS[2], false)];
        for (view, (author, expected)) in (1..).zip(leaders) {
            let block = Arc::make_mut(&mut candidate.proposal.block);
            (block.view, block.author) = (view, author);
            let dependencies = components.borrow_dependencies();
            assert_eq!(consensus.refuse_late_block(&dependencies, &candidate), expected);
        }
    }
}
