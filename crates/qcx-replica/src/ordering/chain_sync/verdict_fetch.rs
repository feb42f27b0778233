//! Asks for the verdicts of a committed block that has all its requests.
//!
//! They are late most often because a link is congested. So the block is not fetched again, unless a
//! peer has its verdicts only in history, or the peers cannot commit it without this replica's vote.

use super::{Environment, GAP_TOLERANCE, PeerHealth};
use crate::ordering::OrderingMessage;
use qcx_protocol::{Height, OPERATOR_COUNT, Timestamp};
use std::time::Duration;

const MAX_BACKOFF: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct VerdictFetch {
    /// Of the latest block that lacked a verdict.
    height: Height,
    noticed_at: Timestamp,
    fetch_at: Timestamp,
    /// Of the latest `OrderingMessage::VerdictsInHistory`.
    stored_height: Height,
    /// The latest requested height, and when each peer was asked for it.
    request: (Height, [Option<Timestamp>; OPERATOR_COUNT]),
}

impl VerdictFetch {
    pub fn has_polled(&self, height: Height) -> bool {
        self.height == height
    }

    pub fn record_stored_height(&mut self, height: Height) {
        self.stored_height = height;
    }

    /// Asks each peer, unless its answer for `height` may still be in transit.
    pub fn request_verdicts(
        &mut self,
        env: &mut Environment,
        health: &mut PeerHealth,
        height: Height,
    ) {
        if self.request.0 != height {
            self.request = (height, Default::default());
        }
        for peer in env.operator.peers() {
            if health[peer].probes.begin_fetch(&mut self.request.1[peer.index()], env.now) {
                env.send_message(peer, OrderingMessage::FetchVerdicts(height));
            }
        }
    }

    /// Returns whether to fetch the chain from `height`, which is that of the block.
    pub fn poll(&mut self, env: &mut Environment, health: &mut PeerHealth, height: Height) -> bool {
        // Shares follow a commit without order votes, and request keys may follow a fetched block.
        // Until the next sample, `get_round_trip` can be that of a probe that spanned a restart or a pause.
        let round_trip = health.get_round_trip(env).min(health.get_sustained_round_trip());
        let min_delay = GAP_TOLERANCE + round_trip;
        if std::mem::replace(&mut self.height, height) != height {
            (self.noticed_at, self.fetch_at) = (env.now, env.now + min_delay);
        }
        if env.poll_deadline(self.fetch_at) {
            self.request_verdicts(env, health, height);
            self.fetch_at = env.now + min_delay + MAX_BACKOFF.min(env.now - self.noticed_at);
            env.schedule_poll(self.fetch_at);
        }
        self.stored_height == height
    }
}
