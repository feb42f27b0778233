//! Builds heartbeats, and times them.

use super::arrival_logs::ArrivalLogs;
use super::committed_chain::CommittedChain;
use super::consensus::Consensus;
use super::environment::Environment;
use super::peer_health::PeerHealth;
use super::recovery::Recovery;
use super::{HealthFlags, Heartbeat, OrderingMessage};
use qcx_protocol::{Epoch, OPERATOR_COUNT, OperatorId, Timestamp};
use std::time::Duration;

pub(super) const INTERVAL: Duration = Duration::from_millis(200);
const RECOVERY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Heartbeats {
    /// See `MemoryLimit`.
    pub is_suspended: bool,
    /// See `Reporter::has_spare_capacity`.
    pub has_spare_capacity: bool,
    next_round_at: Timestamp,
    /// The latest epoch that each peer has reported. It is sent the later committee changes.
    peer_epochs: [Epoch; OPERATOR_COUNT],
}

impl Heartbeats {
    pub fn record_peer_epoch(&mut self, peer: OperatorId, epoch: Epoch) {
        self.peer_epochs[peer.index()] = epoch;
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.record_peer_epoch(seat, 0);
    }

    /// Makes the next round of heartbeats due at `time`.
    pub fn schedule_round(&mut self, time: Timestamp) {
        self.next_round_at = time;
    }

    /// Returns whether a round of heartbeats is due, and then restarts the timer.
    pub fn poll_timer(&mut self, env: &mut Environment, is_voting: bool) -> bool {
        let is_due = env.poll_deadline(self.next_round_at);
        if is_due {
            self.next_round_at = env.now + if is_voting { INTERVAL } else { RECOVERY_INTERVAL };
            env.schedule_poll(self.next_round_at);
        }
        is_due
    }

    #[expect(clippy::too_many_arguments, reason = "a heartbeat covers every component")]
    pub fn send_heartbeat(
        &self,
        env: &mut Environment,
        health: &PeerHealth,
        chain: &CommittedChain,
        logs: &ArrivalLogs,
        consensus: &Consensus,
        recovery: &Recovery,
        recipient: OperatorId,
    ) {
        let (committees, safety) = (env.committees(), consensus.safety());
        let known_change_count = self.peer_epochs[recipient.index()] as usize;
        let silent_peers =
            OperatorId::ALL.map(|peer| peer != env.operator && !health[peer].is_reachable(env.now));
        let heartbeat = Heartbeat {
            certificates: consensus.pacemaker().certificates().clone(),
            epoch: committees.epoch(),
            committee_changes: committees
                .changes()
                .iter()
                .skip(known_change_count)
                .cloned()
                .collect(),
            can_lead: safety.is_voting() && !recovery.is_leadership_delayed() && !self.is_suspended,
            health: HealthFlags::new(recovery.has_complete_history(), silent_peers)
                .with_lags(health.is_execution_lagging(), health[recipient].commit_lag.is_lagging())
                .with_spare_capacity(self.has_spare_capacity),
            height: chain.height(),
            log_clock: env.now + logs.clock_offset(),
            wall_clock: logs.clock().create_report(env.now),
            log_tip: logs.own_log().tip(),
            nonce: safety.nonce(),
            recipient_nonce: safety.get_peer_nonce(recipient),
            recipient_statements: consensus.get_latest_statements(recipient),
            rejoin_view: safety.get_rejoin_view(),
        };
        env.send_message(recipient, OrderingMessage::Heartbeat(Box::new(heartbeat)));
    }
}
