//! A leader that delays valid proposals.

use super::{Attack, AttackContext};
use qcx_consensus::compute_tolerated_delay;
use qcx_protocol::OperatorId;
use qcx_replica::ordering::OrderingMessage;
use std::time::Duration;

const STALL_INTERVAL: Duration = Duration::from_millis(300);

pub enum SlowLeader {
    BelowTimeout,
    BelowThreshold,
    Intermittent,
}

impl SlowLeader {
    fn choose_delay(&self, context: &mut AttackContext) -> Duration {
        let peers = context.replica.operator.peers();
        let delays = peers.map(|peer| context.status.operators[peer.index()].leader_delay_us);
        let baseline = Duration::from_micros(delays.into_iter().fold(0, u64::max));
        match self {
            Self::BelowTimeout => {
                let timeout = Duration::from_micros(context.status.base_timeout_us);
                timeout.mul_f64(0.95).saturating_sub(baseline)
            }
            Self::BelowThreshold => (compute_tolerated_delay(baseline) - baseline).mul_f64(0.9),
            Self::Intermittent if context.start_interval(STALL_INTERVAL) => 2 * baseline,
            Self::Intermittent => Duration::ZERO,
        }
    }
}

impl Attack for SlowLeader {
    fn route_message(
        &mut self,
        recipients: &[OperatorId],
        message: OrderingMessage,
        context: &mut AttackContext,
    ) {
        let is_proposal = matches!(message, OrderingMessage::Proposal(_));
        let delay = if is_proposal { self.choose_delay(context) } else { Duration::ZERO };
        if !delay.is_zero() {
            context.count_action("delayed proposals");
        }
        context.send_delayed(recipients, message, delay);
    }
}
