//! Keeps the first blocks after a stall from executing the requests that expired during it.
//!
//! A block's time is its third largest watermark, and a log's watermark stops at its last request.
//! So after a stall, each replica raises its watermark, and the leaders wait for those watermarks.
//! A backlog of several blocks is logged without watermarks, so that only its last block sequences it.
//! A block that was proposed before the stall, or by a leader that does not wait, gets no vote.

use super::timeouts::MIN_FETCH_TIMEOUT;
use super::{ArrivalLogs, Candidate, Consensus, Dependencies, Environment, RequestStore};
use qcx_consensus::{BlockId, View};
use qcx_protocol::{OperatorId, QUORUM, Timestamp};
use qcx_sequencer::Cut;
use std::time::Duration;

/// Bounds the wait for a backlog that exceeds one block, or for clocks that have stepped back.
const WATERMARK_TIMEOUT: Duration = Duration::from_millis(250);
/// A block is *late* if it executes a request that expired this long ago.
pub const MAX_EXPIRY_AGE: Duration = Duration::from_secs(1);
/// Late blocks are refused only in this many views after a QC. All replicas count the same views, so
/// refusals delay a block by at most that many, even if no leader can avoid a late one.
const MAX_REFUSED_VIEWS: View = 2;

#[derive(Default)]
pub(super) struct StallState {
    view: View,
    /// The local clock and the peers' clock when `view` began.
    view_start: Option<(Timestamp, Timestamp)>,
    /// The same when the latest stall ended.
    stall_end: (Timestamp, Timestamp),
}

impl Consensus {
    pub fn poll_stall(&mut self, dependencies: &mut Dependencies) {
        let (now, view) = (dependencies.env.now, self.pacemaker.view());
        if std::mem::replace(&mut self.stall.view, view) != view {
            let timeout = self.get_fetch_timeout(dependencies.health);
            if self.stall.view_start.is_none_or(|(time, _)| now - time >= timeout) {
                self.stall.stall_end = (now, self.estimate_peer_clock(dependencies.store, now));
            }
            self.stall.view_start = Some((now, dependencies.store.get_peer_clock(now)));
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
        Dependencies { env, store, logs, sequencer, .. }: &Dependencies,
        candidate: &Candidate,
    ) -> bool {
        let block = &candidate.proposal.block;
        let min_expiry = self.compute_min_expiry(env, store, logs);
        if sequencer.horizon() >= min_expiry
            || block.view.saturating_sub(block.parent.view) > MAX_REFUSED_VIEWS
            || !store.has_expiry_in(sequencer.horizon()..min_expiry)
        {
            return false;
        }
        // A replica that is too far behind to tell leaves the view to its peers.
        let Some(preview) = self.tree.preview_block(sequencer, candidate.id) else { return true };
        let late_expiries = preview.horizon()..min_expiry;
        let is_late = preview.keys().iter().any(|key| late_expiries.contains(&key.expires_at));
        self.view_state.has_refused_block |= is_late;
        is_late
    }

    /// A block that executes a request with an earlier expiry is late.
    pub fn compute_min_expiry(
        &self,
        env: &Environment,
        store: &RequestStore,
        logs: &ArrivalLogs,
    ) -> Timestamp {
        // If only this replica's clock is ahead, no leader can reach it.
        self.estimate_peer_clock(store, env.now).min(env.now + logs.clock_offset()) - MAX_EXPIRY_AGE
    }

    /// The latest clock samples may have been queued during a stall, unlike those before the view.
    fn estimate_peer_clock(&self, store: &RequestStore, now: Timestamp) -> Timestamp {
        let extrapolated = self.stall.view_start.map(|(time, clock)| clock + (now - time));
        store.get_peer_clock(now).max(extrapolated.unwrap_or_default())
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
        for (delay, has_voted) in [(SECOND, true), (3 * SECOND, false)] {
            let (mut components, mut consensus) = receive_proposal(delay);
            assert_eq!(consensus.try_vote(&mut components.borrow_dependencies()), has_voted);
            assert_eq!(components.health.pop_faulty_peer(), None);
        }
    }

    #[test]
    fn late_blocks_are_refused_in_two_views_after_a_qc() {
        let (mut components, mut consensus) = receive_proposal(3 * SECOND);
        let mut candidate = consensus.view_state.candidates.pop().unwrap();
        for (view, expected) in [(1, true), (2, true), (3, false)] {
            Arc::make_mut(&mut candidate.proposal.block).view = view;
            let dependencies = components.borrow_dependencies();
            assert_eq!(consensus.refuse_late_block(&dependencies, &candidate), expected);
        }
    }
}
