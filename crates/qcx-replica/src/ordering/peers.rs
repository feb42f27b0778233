//! What this replica knows about each peer: liveness, heartbeats, misbehaviour and service budget.

use super::message::PeerError;
use super::probes::Probes;
use super::recovery::Phase;
use super::{Heartbeat, LatestStatements, Ordering, OrderingMessage};
use qcx_consensus::{ProposalStatement, Signed, View};
use qcx_protocol::{Epoch, Height, OperatorId, Timestamp};
use std::time::Duration;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
const RECOVERY_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
const SILENCE_TIMEOUT: Duration = Duration::from_millis(700);
/// A suspected peer draws a complaint after this silence. Healthy machines stall for less.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(30);
/// After an invalid message, a peer's messages are dropped for this long.
const MUTE_PERIOD: Duration = Duration::from_secs(1);
/// A peer this many blocks behind is not fit to lead.
const MAX_HEIGHT_LAG: Height = 128;
/// Fetches are served at 250 MB/s for each peer, with this much burst and a minimum cost.
const SERVICE_NANOSECONDS_PER_BYTE: u64 = 4;
const SERVICE_BURST: Duration = Duration::from_millis(30);
const MIN_SERVICE_COST: Duration = Duration::from_micros(150);

#[derive(Default)]
pub(super) struct Peer {
    pub height: Height,
    pub rejoin_view: Option<View>,
    pub latest_proposal: Option<Signed<ProposalStatement>>,
    pub latest_statements: LatestStatements,
    /// The epoch of its `commit_qc`, once it has sent a heartbeat.
    pub committed_epoch: Option<Epoch>,
    pub probes: Probes,
    pub segments_fetched_at: Option<Timestamp>,
    /// When one of its views timed out, if it has been silent since.
    pub suspected_at: Option<Timestamp>,
    epoch: Epoch,
    nonce: Option<u64>,
    /// `None` after a disconnect.
    heard_at: Option<Timestamp>,
    /// Whether its latest heartbeat showed it voting and caught up.
    is_current: bool,
    muted_until: Timestamp,
    /// The time up to which its service budget is spent.
    served_until: Timestamp,
}

impl Peer {
    pub fn is_reachable(&self, now: Timestamp) -> bool {
        self.heard_at.is_some_and(|heard_at| now < heard_at + SILENCE_TIMEOUT)
    }

    pub fn is_muted(&self, now: Timestamp) -> bool {
        now < self.muted_until
    }

    pub fn is_responsive(&self, now: Timestamp) -> bool {
        self.is_current && self.is_reachable(now) && self.suspected_at.is_none()
    }

    fn is_dead_or_lagging(&self, now: Timestamp) -> bool {
        !(self.is_current && self.is_reachable(now))
            || self.suspected_at.is_some_and(|time| time + SUSPICION_TIMEOUT <= now)
    }

    /// Suspects a leader that sent nothing in the second half of its view, until its next message.
    pub fn suspect_if_silent(&mut self, view_started_at: Timestamp, now: Timestamp) {
        if self.heard_at <= Some(now - (now - view_started_at) / 2) {
            self.suspected_at.get_or_insert(now);
        }
    }

    pub fn was_served_since(&self, time: Timestamp) -> bool {
        self.served_until > time
    }

    pub fn has_service_budget(&self, now: Timestamp) -> bool {
        self.served_until <= now + SERVICE_BURST
    }

    pub fn charge_service(&mut self, byte_count: usize, now: Timestamp) {
        let cost = Duration::from_nanos(byte_count as u64 * SERVICE_NANOSECONDS_PER_BYTE);
        self.served_until = self.served_until.max(now) + cost.max(MIN_SERVICE_COST);
    }
}

impl Ordering {
    pub(super) fn receive_peer_message(&mut self, sender: OperatorId, message: OrderingMessage) {
        let peer = &mut self.peers[sender.index()];
        if sender == self.context.operator || peer.is_muted(self.now) {
            return;
        }
        (peer.heard_at, peer.suspected_at) = (Some(self.now), None);
        if let Err(error) =
            message.validate(sender).and_then(|()| self.handle_peer_message(sender, message))
            && !error.may_be_honest()
        {
            self.penalize_peer(sender, &error);
        }
    }

    pub(super) fn penalize_peer(&mut self, operator: OperatorId, error: &PeerError) {
        tracing::warn!(group = %self.context.group, %operator, %error, "invalid peer message");
        let peer = &mut self.peers[operator.index()];
        (peer.muted_until, peer.heard_at) = (self.now + MUTE_PERIOD, None);
        self.arrival.peer_logs[operator.index()] = Default::default();
        self.reputation.start_complaint(operator, self.now);
    }

    pub(super) fn update_link(&mut self, operator: OperatorId, is_connected: bool) {
        if is_connected {
            self.send_heartbeat(operator);
        } else {
            let peer = &mut self.peers[operator.index()];
            (peer.heard_at, peer.is_current) = (None, false);
        }
    }

    /// The peer that should not lead: a dead or lagging one, else a slow or lying one, else one
    /// whose proposals would overdraw its relay quota further. The last can be induced in an honest
    /// peer, so it must not displace another complaint.
    pub(super) fn select_complaint(&self) -> Option<OperatorId> {
        let peers = self.context.operator.peers();
        (peers.into_iter().find(|peer| self.peers[peer.index()].is_dead_or_lagging(self.now)))
            .or_else(|| self.reputation.get_complaint(self.context.operator, self.now))
            .or_else(|| {
                peers.into_iter().find(|&peer| self.relay.was_recently_over_quota(peer, self.now))
            })
            .filter(|_| self.config.leader_reputation)
    }

    pub(super) fn poll_heartbeat(&mut self) {
        if !self.check_deadline(self.next_heartbeat_at) {
            return;
        }
        let interval =
            if self.is_voting() { HEARTBEAT_INTERVAL } else { RECOVERY_HEARTBEAT_INTERVAL };
        self.next_heartbeat_at = self.now + interval;
        self.check_deadline(self.next_heartbeat_at);
        for peer in self.context.operator.peers() {
            self.send_heartbeat(peer);
        }
        let horizon = self.chain.sequencer.horizon();
        self.pool.remove_matching(|key| key.expires_at < horizon);
        self.release_invalid_requests();
        self.drop_unlogged_requests();
        self.expire_fetches();
        self.fetch_scheduled_requests();
        self.halt_if_retired();
    }

    pub(super) fn send_heartbeat(&mut self, recipient: OperatorId) {
        let peer = &self.peers[recipient.index()];
        let committee_changes = self.committees.changes().iter().skip(peer.epoch as usize);
        let heartbeat = Heartbeat {
            certificates: self.pacemaker.certificates().clone(),
            epoch: self.committees.epoch(),
            committee_changes: committee_changes.cloned().collect(),
            can_lead: self.can_lead(),
            height: self.chain.height,
            log_clock: self.now + self.arrival.clock_offset,
            log_tip: self.arrival.own_log.tip(),
            nonce: self.recovery.nonce,
            recipient_nonce: peer.nonce,
            recipient_statements: peer.latest_statements,
            rejoin_view: match self.recovery.phase {
                Phase::Rejoining { rejoin_view } => Some(rejoin_view.unwrap_or(0)),
                Phase::Restarting | Phase::Voting => None,
            },
        };
        self.send_message(recipient, OrderingMessage::Heartbeat(Box::new(heartbeat)));
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        sender: OperatorId,
        heartbeat: &Heartbeat,
    ) -> Result<(), PeerError> {
        let previous_epoch = self.committees.epoch();
        self.context.committees.apply_changes(&heartbeat.committee_changes)?;
        self.update_committees();
        // The transport authenticated this heartbeat before the change, so with the retired key.
        if self.context.committees.has_seat_changed(sender, previous_epoch) {
            return Ok(());
        }
        self.peers[sender.index()].epoch = heartbeat.epoch;
        self.peers[sender.index()].committed_epoch =
            Some(heartbeat.certificates.commit_qc.statement.epoch);
        self.process_certificates(&heartbeat.certificates)?;
        self.observe_peer_clock(sender, heartbeat.log_clock);
        self.update_expiry_limit(sender, heartbeat.log_clock);
        self.record_recovery_answer(sender, heartbeat);
        self.fetch_lost_segments(sender, &heartbeat.log_tip);
        let peer = &mut self.peers[sender.index()];
        (peer.height, peer.rejoin_view) = (heartbeat.height, heartbeat.rejoin_view);
        peer.is_current = heartbeat.can_lead
            && heartbeat.height >= self.chain.height.saturating_sub(MAX_HEIGHT_LAG);
        if peer.nonce.replace(heartbeat.nonce) != Some(heartbeat.nonce) {
            self.order_votes.remove_vote(sender);
            self.send_heartbeat(sender);
        }
        Ok(())
    }
}
