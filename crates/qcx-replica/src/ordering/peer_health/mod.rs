//! Each peer's standing: liveness, leader delay, faults and evidence. It selects the complaint.

mod lag;
mod peer;
mod probes;
#[cfg(test)]
mod tests;

use super::Defence;
use super::environment::Environment;
use super::message::PeerError;
use crate::stage::Lane;
use lag::LagTimer;
use peer::Peer;
use qcx_consensus::{Conflict, Evidence, EvidenceError, Reputation, View};
use qcx_protocol::{Height, OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use std::ops::{Index, IndexMut};
use std::time::Duration;

#[derive(Default)]
pub(super) struct PeerHealth {
    peers: [Peer; OPERATOR_COUNT],
    /// How far this replica's execution trails its commits.
    pub execution_lag: LagTimer,
    /// False while an added group lacks its shards.
    pub has_execution: bool,
    reputation: Reputation,
    evidence: Vec<Evidence>,
    has_unwritten_evidence: bool,
    faulty_peers: Vec<OperatorId>,
}

impl Index<OperatorId> for PeerHealth {
    type Output = Peer;

    fn index(&self, operator: OperatorId) -> &Peer {
        &self.peers[operator.index()]
    }
}

impl IndexMut<OperatorId> for PeerHealth {
    fn index_mut(&mut self, operator: OperatorId) -> &mut Peer {
        &mut self.peers[operator.index()]
    }
}

impl PeerHealth {
    /// Whether `operator`, which may be this replica's, signs results over a second late or not at all.
    /// A replica's own messages can be as late as its blocks, so its peers judge its commits.
    pub fn is_lagging(&self, env: &Environment, operator: OperatorId) -> bool {
        if operator != env.operator {
            return self[operator].is_execution_lagging || self[operator].commit_lag.is_lagging();
        }
        self.is_execution_lagging() || self.has_commit_lag(env)
    }

    /// Whether two peers report that this replica's commits trail theirs.
    pub fn has_commit_lag(&self, env: &Environment) -> bool {
        let peers = env.operator.peers().into_iter();
        peers.filter(|&peer| self[peer].reports_own_lag).count() >= WEAK_QUORUM
    }

    /// Whether two peers have committed blocks above `height`, and report spare capacity. One of them
    /// is honest, so the group orders every request that this replica refuses.
    pub fn has_spare_capacity_above(&self, env: &Environment, height: Height) -> bool {
        let peers = env.operator.peers().into_iter().map(|peer| &self[peer]);
        let is_ahead = |peer: &&Peer| {
            peer.has_spare_capacity && peer.is_reachable(env.now) && peer.height() > height
        };
        peers.filter(is_ahead).count() >= WEAK_QUORUM
    }

    pub fn is_execution_lagging(&self) -> bool {
        !self.has_execution || self.execution_lag.is_lagging()
    }

    pub fn reputation(&self) -> &Reputation {
        &self.reputation
    }

    pub fn evidence(&self) -> &[Evidence] {
        &self.evidence
    }

    pub fn has_unwritten_evidence(&self) -> bool {
        self.has_unwritten_evidence
    }

    /// Returns all evidence, which the caller must write to the write-ahead log.
    pub fn copy_evidence_for_record(&mut self) -> Vec<Evidence> {
        self.has_unwritten_evidence = false;
        self.evidence.clone()
    }

    pub fn restore_evidence(&mut self, evidence: Vec<Evidence>) {
        self.evidence = evidence;
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self[seat] = Peer::default();
        self.reputation.reset_seat(seat);
    }

    /// Records a finished view. `delay` is its duration plus the age of the proposed cut.
    pub fn record_view(
        &mut self,
        leader: OperatorId,
        view: View,
        delay: Duration,
        has_failed: bool,
        now: Timestamp,
    ) {
        self.reputation.record_view(leader, view, delay, has_failed, now);
    }

    pub fn start_complaint(&mut self, operator: OperatorId, now: Timestamp) {
        self.reputation.start_complaint(operator, now);
    }

    /// Ignores the sender of an invalid message for a while, and complains about it.
    pub fn record_fault(&mut self, env: &Environment, operator: OperatorId, error: &PeerError) {
        if error.may_be_honest() {
            return;
        }
        tracing::warn!(group = %env.group, %operator, %error, "invalid peer message");
        self[operator].ignore_messages(env.now);
        self.start_complaint(operator, env.now);
        self.faulty_peers.push(operator);
    }

    /// Returns a peer once for each recorded fault, so that its buffered segments can be dropped.
    pub fn pop_faulty_peer(&mut self) -> Option<OperatorId> {
        self.faulty_peers.pop()
    }

    /// Keeps the conflict as evidence if it is real and the first of its kind by `operator`.
    pub fn record_conflict(&mut self, env: &Environment, operator: OperatorId, conflict: Conflict) {
        let (committee, kind) = (env.committees().latest(), std::mem::discriminant(&conflict));
        let evidence = Evidence { operator, conflict };
        match evidence.verify(committee) {
            Err(EvidenceError::NoConflict) => {}
            Err(EvidenceError::Signature(error)) => self.record_fault(env, operator, &error.into()),
            Ok(()) => {
                self.record_fault(env, operator, &PeerError::Malformed("equivocation"));
                let mut known = self.evidence.iter().filter(|known| known.operator == operator);
                // Evidence against a former key of the seat does not verify, and so does not count.
                if known.all(|known| {
                    std::mem::discriminant(&known.conflict) != kind
                        || known.verify(committee).is_err()
                }) {
                    self.evidence.push(evidence);
                    self.has_unwritten_evidence = true;
                }
            }
        }
    }

    /// The peer that should not lead: a dead or lagging one, else a slow or Byzantine one, else one
    /// that is over its relay quota. The last can be induced in an honest peer, so it must not
    /// displace another complaint.
    pub fn select_complaint(&self, env: &Environment) -> Option<OperatorId> {
        let peers = env.operator.peers();
        (peers.into_iter().find(|&peer| self[peer].is_dead_or_lagging(env.now)))
            .or_else(|| self.reputation.get_complaint(env.operator, env.now))
            .or_else(|| peers.into_iter().find(|&peer| self[peer].was_recently_over_quota(env.now)))
            .filter(|_| env.config.has_defence(Defence::LeaderReputation))
    }

    /// How long a request that a peer has logged may take to arrive from its client.
    pub fn get_relay_delay(&self, env: &Environment) -> Duration {
        if let Some(interval) = env.pacing.interval() {
            return interval / 3;
        }
        // Anyone can make every view wait this long, so it must stay a fraction of a view.
        let max_delay =
            self.reputation.get_typical_delay().map_or(Duration::MAX, |delay| delay / 4);
        Duration::from_micros(env.config.relay_delay_us).min(max_delay)
    }

    /// The median round trip to the peers, which one Byzantine peer cannot raise above an honest one.
    pub fn get_round_trip(&self, env: &Environment) -> Duration {
        let mut round_trips = env.operator.peers().map(|peer| self[peer].probes.round_trip());
        round_trips.sort_unstable();
        round_trips[1].unwrap_or_default()
    }

    /// The round trip that every recent probe to two peers has needed, one of which is honest.
    pub fn get_sustained_round_trip(&self) -> Duration {
        let mut round_trips =
            self.peers.each_ref().map(|peer| peer.probes.get_sustained_round_trip());
        round_trips.sort_unstable();
        round_trips[OPERATOR_COUNT - WEAK_QUORUM]
    }

    /// An idle replica takes one sample too, because a first one under load would measure the queue.
    pub fn sample_round_trips(&mut self, env: &Environment, is_busy: bool) {
        for peer in env.operator.peers() {
            if is_busy || self[peer].probes.round_trip().is_none() {
                self[peer].probes.record_fetch(Lane::Consensus, env.now);
            }
        }
    }

    pub fn poll_probes(&mut self, env: &mut Environment) {
        for peer in env.operator.peers() {
            if self[peer].is_reachable(env.now) {
                self[peer].probes.poll(env, peer);
            }
        }
    }
}
