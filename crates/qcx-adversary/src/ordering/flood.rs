//! Valid messages that only consume the peers' time and memory.

use super::{Attack, AttackContext};
use qcx_consensus::{Certificates, TimeoutStatement, View};
use qcx_protocol::{Digest, OperatorId, Timestamp};
use qcx_replica::ordering::{OrderingInput, OrderingMessage};
use qcx_sequencer::RequestKey;

const FUTURE_VOTE_COUNT: View = 8;
const FETCHED_KEY_COUNT: usize = 256;

#[derive(Default)]
pub struct MessageFlood {
    /// What justifies the view of the latest peer's proposal.
    certificates: Option<(View, Certificates)>,
}

impl Attack for MessageFlood {
    fn filter_input(&mut self, input: &mut OrderingInput, context: &mut AttackContext) -> bool {
        if let OrderingInput::Peer(_, OrderingMessage::Proposal(proposal)) = input {
            let certificates = Certificates {
                high_qc: proposal.parent_qc.clone(),
                high_tc: proposal.tc.clone(),
                ..Certificates::genesis(context.replica.group)
            };
            self.certificates = Some((proposal.block.view, certificates));
        }
        true
    }

    fn route_message(
        &mut self,
        recipients: &[OperatorId],
        mut message: OrderingMessage,
        context: &mut AttackContext,
    ) {
        if let OrderingMessage::Heartbeat(heartbeat) = &mut message {
            // Peers run empty views for a replica that claims to be rejoining.
            heartbeat.rejoin_view = Some(View::MAX);
        }
        context.send_message(recipients, message.clone());
        let OrderingMessage::Vote(vote) = message else { return };
        let key = RequestKey { digest: Digest::ZERO, expires_at: Timestamp::MAX };
        let mut messages = vec![
            OrderingMessage::FetchChain {
                first_height: 1 + context.status.committed_height / 2,
                omits_requests: false,
            },
            OrderingMessage::FetchRequests(vec![key; FETCHED_KEY_COUNT]),
        ];
        for index in 0..FUTURE_VOTE_COUNT {
            let mut statement = vote.statement;
            statement.block.view += (1 << 40) + FUTURE_VOTE_COUNT * statement.block.view + index;
            messages.push(OrderingMessage::Vote(context.sign_statement(statement)));
        }
        if let Some((view, certificates)) = self.certificates.take() {
            let (group, high_qc_view) = (context.replica.group, certificates.high_qc.view());
            let timeout = context.sign_statement(TimeoutStatement {
                epoch: context.replica.committees.get_epoch(),
                group,
                view,
                high_qc_view,
            });
            messages.push(OrderingMessage::Timeout(timeout, Box::new(certificates)));
        }
        for message in messages {
            context.count_action("flood messages");
            context.send_message(recipients, message);
        }
    }
}
