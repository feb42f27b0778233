//! Keeps the first blocks after a stall from executing the requests that expired during it.
//!
//! A block's time is its third largest watermark, and a log's watermark stops at its last request.
//! So after a stall, each replica raises its watermark, and the leaders wait for those watermarks.
//! A backlog of several blocks is logged without watermarks, so that only its last block sequences it.

use super::{Consensus, Dependencies};
use qcx_consensus::{BlockId, View};
use qcx_protocol::{OperatorId, QUORUM, Timestamp};
use qcx_sequencer::Cut;
use std::time::Duration;

/// Bounds the wait for a backlog that exceeds one block, or for clocks that have stepped back.
const WATERMARK_TIMEOUT: Duration = Duration::from_millis(250);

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
            let peer_clock = dependencies.store.get_peer_clock(now);
            match self.stall.view_start.replace((now, peer_clock)) {
                Some((time, _)) if now - time < self.get_fetch_timeout(dependencies.health) => {}
                // The latest clock samples may have been queued during the stall.
                Some((time, clock)) => {
                    self.stall.stall_end = (now, peer_clock.max(clock + (now - time)))
                }
                None => self.stall.stall_end = (now, peer_clock),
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
