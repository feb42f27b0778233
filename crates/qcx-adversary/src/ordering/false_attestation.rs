//! Attests requests without verifying them.

use super::{Attack, AttackContext};
use qcx_protocol::OperatorId;
use qcx_replica::PeerMessage;
use qcx_replica::execution::ExecutionMessage;
use qcx_replica::ordering::{OrderingInput, OrderingMessage};

/// Attests every entry of every log as soon as it appears, which is before any honest verdict.
pub struct FalseAttestation;

fn attest_entries(message: &OrderingMessage, context: &mut AttackContext) {
    let OrderingMessage::Segment(signed) = message else { return };
    let digests: Vec<_> = signed.segment.entries().iter().map(|entry| entry.key.digest).collect();
    if digests.is_empty() {
        return;
    }
    context.count_action("false attestations");
    // Repeated within a message and across messages, in case a peer counts one attester twice.
    let message = PeerMessage::Execution(ExecutionMessage::Attestations(digests.repeat(2)));
    context.broadcast_message(message.clone());
    context.broadcast_message(message);
}

impl Attack for FalseAttestation {
    fn filter_input(&mut self, input: &mut OrderingInput, context: &mut AttackContext) -> bool {
        if let OrderingInput::Peer(_, message) = input {
            attest_entries(message, context);
        }
        true
    }

    fn route_message(
        &mut self,
        recipients: &[OperatorId],
        message: OrderingMessage,
        context: &mut AttackContext,
    ) {
        attest_entries(&message, context);
        context.send_message(recipients, message);
    }
}
