//! Tracks the chain requests to each peer, and selects the peer to ask next.

use super::{Environment, HeldRequests, PeerHealth};
use crate::ordering::OrderingMessage;
use crate::stage::Lane;
use qcx_protocol::{Height, OPERATOR_COUNT, OperatorId, Timestamp};
use std::time::Duration;

const RESET_INTERVAL: Duration = Duration::from_secs(1);
/// Replaces `RESET_INTERVAL` when every idle peer has failed.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// An earlier probe could overtake a reply that the peer reads from its disk.
const HISTORY_READ_TIME: Duration = Duration::from_millis(100);
/// The most that one late reply can show, so that an outage alone raises no timeout above 0.9 s.
const FIRST_REPLY_TIME: Duration = Duration::from_millis(450);
const MAX_TIMEOUT: Duration = Duration::from_secs(8);
const FAILURE_COST: Duration = Duration::MAX;

#[derive(Clone, Copy)]
pub(super) struct ChainFetch {
    pub source: OperatorId,
    pub first_height: Height,
    pub sent_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Sources {
    /// Each peer's latest request, until its reply arrives.
    requests: [Option<ChainFetch>; OPERATOR_COUNT],
    /// Time per block of each peer's last reply, or zero if it is untried.
    costs: [Duration; OPERATOR_COUNT],
    costs_reset_at: Timestamp,
    /// How long each peer's latest replies took.
    reply_times: [Duration; OPERATOR_COUNT],
}

impl Sources {
    pub fn reset_seat(&mut self, seat: OperatorId) {
        (self.requests[seat.index()], self.costs[seat.index()]) = (None, Duration::ZERO);
        self.reply_times[seat.index()] = Duration::ZERO;
    }

    /// Without `held_requests`, the reply omits all requests.
    pub fn request_chain(
        &mut self,
        env: &mut Environment,
        health: &mut PeerHealth,
        source: OperatorId,
        first_height: Height,
        held_requests: Option<HeldRequests>,
    ) -> ChainFetch {
        let omits_requests = held_requests.is_none();
        tracing::debug!(group = %env.group, %source, first_height, omits_requests, "fetching blocks");
        if let Some(held) = held_requests.filter(|held| held.count_requests() > 0) {
            env.send_message(source, OrderingMessage::HeldRequests(held));
        }
        env.send_message(source, OrderingMessage::FetchChain { first_height, omits_requests });
        for lane in Lane::ALL {
            health[source].probes.record_fetch(lane, env.now + HISTORY_READ_TIME);
        }
        *self.requests[source.index()].insert(ChainFetch { source, first_height, sent_at: env.now })
    }

    /// Removes the request that a reply from `sender` answers.
    pub fn take_request(
        &mut self,
        sender: OperatorId,
        first_height: Height,
        now: Timestamp,
    ) -> Option<ChainFetch> {
        let request = self.requests[sender.index()]
            .take_if(|request| request.first_height == first_height)?;
        let time = &mut self.reply_times[sender.index()];
        *time = (now - request.sent_at).clamp(*time / 2, FIRST_REPLY_TIME.max(*time * 2));
        Some(request)
    }

    /// Twice the time that a reply of another peer would take. Until then, repeating the request
    /// only fills a second link. `source` cannot raise it, and so cannot stall the catch-up.
    pub fn get_slow_link_timeout(
        &self,
        env: &Environment,
        health: &PeerHealth,
        source: OperatorId,
    ) -> Duration {
        let others = (env.operator.peers().into_iter())
            .filter(|&peer| peer != source && health[peer].is_reachable(env.now));
        let estimate_time = |peer: OperatorId| {
            let request = self.requests[peer.index()].filter(|_| self.is_in_flight(health, peer));
            let elapsed = request.map_or(Duration::ZERO, |request| env.now - request.sent_at);
            self.reply_times[peer.index()].max(elapsed.min(FIRST_REPLY_TIME))
        };
        let reply_time = others.map(estimate_time).min();
        (2 * reply_time.unwrap_or_default()).min(MAX_TIMEOUT)
    }

    pub fn reset_reply_times(&mut self) {
        self.reply_times = Default::default();
    }

    pub fn record_cost(&mut self, source: OperatorId, cost: Duration) {
        self.costs[source.index()] = cost;
    }

    pub fn record_failure(&mut self, source: OperatorId) {
        self.record_cost(source, FAILURE_COST);
    }

    pub fn is_in_flight(&self, health: &PeerHealth, peer: OperatorId) -> bool {
        let sent_at =
            self.requests[peer.index()].map(|request| request.sent_at + HISTORY_READ_TIME);
        Lane::ALL.into_iter().any(|lane| health[peer].probes.is_in_flight(lane, sent_at))
    }

    pub fn list_idle_peers(
        &self,
        env: &Environment,
        health: &PeerHealth,
    ) -> impl Iterator<Item = OperatorId> {
        let peers = env.operator.peers().into_iter();
        peers.filter(|&peer| health[peer].is_reachable(env.now) && !self.is_in_flight(health, peer))
    }

    pub fn count_failed_peers(&self, env: &Environment, health: &PeerHealth) -> usize {
        self.list_idle_peers(env, health)
            .filter(|peer| self.costs[peer.index()] == FAILURE_COST)
            .count()
    }

    /// The fastest reachable peer, so that one that stalls or trickles is passed over.
    pub fn select_source(
        &mut self,
        env: &mut Environment,
        health: &PeerHealth,
    ) -> Option<OperatorId> {
        let source =
            self.list_idle_peers(env, health).min_by_key(|peer| self.costs[peer.index()])?;
        let have_all_failed = self.costs[source.index()] == FAILURE_COST;
        // Trying the other peers repeats the replies that the current one has sent ahead.
        let mut reply_times = env.operator.peers().map(|peer| self.reply_times[peer.index()]);
        reply_times.sort_unstable();
        let reset_interval = RESET_INTERVAL.max(16 * reply_times[1]);
        let interval = if have_all_failed { RETRY_INTERVAL } else { reset_interval };
        if env.poll_deadline(self.costs_reset_at + interval) {
            (self.costs, self.costs_reset_at) = (Default::default(), env.now);
            return Some(source);
        }
        (!have_all_failed).then_some(source)
    }
}
