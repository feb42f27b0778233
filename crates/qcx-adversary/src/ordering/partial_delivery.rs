//! Sends valid messages to only some peers, so that the next leader appears slow to the others.

use super::{Attack, AttackContext};
use qcx_consensus::{View, VoteStatement, select_leader};
use qcx_protocol::OperatorId;
use qcx_replica::ordering::OrderingMessage;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Withheld {
    /// The next leader gets neither the block nor enough votes for its QC.
    Proposal,
    /// The next leader gets the block, but another peer does not, so one vote is missing.
    Quorum,
    /// Like `Proposal`. Also, only the victim can fetch requests, so its voters must fetch from it.
    ProposalAndRequests,
    /// Only the victim gets order votes and segments, so the others must fetch a compact proposal.
    OrderVotesAndSegments,
    /// Only the victim gets segments, so to the others it is the only holder of what it relays.
    Segments,
    /// Only the victim can fetch requests.
    Requests,
    /// Proposals omit this operator's own log, so they make no peer fetch from it.
    ProposedLog,
}

pub struct PartialDelivery {
    withheld: Withheld,
    /// The latest view that this operator led, and the leader of the following view.
    successor: Option<(View, OperatorId)>,
}

impl PartialDelivery {
    pub fn new(withheld: Withheld) -> Self {
        Self { withheld, successor: None }
    }

    fn is_withheld(
        &mut self,
        recipient: OperatorId,
        message: &OrderingMessage,
        context: &AttackContext,
    ) -> bool {
        match message {
            _ if self.withheld == Withheld::Requests => {
                matches!(message, OrderingMessage::Requests(_)) && recipient != context.get_victim()
            }
            _ if self.withheld == Withheld::Segments => {
                matches!(message, OrderingMessage::Segment(_)) && recipient != context.get_victim()
            }
            _ if self.withheld == Withheld::OrderVotesAndSegments => {
                matches!(message, OrderingMessage::OrderVote { .. } | OrderingMessage::Segment(_))
                    && recipient != context.get_victim()
            }
            OrderingMessage::Proposal(proposal) => {
                let block = proposal.block.compute_id();
                let statement = VoteStatement { block, ..proposal.parent_qc.statement };
                let next_leader = select_leader(block.view + 1, &statement);
                self.successor = Some((block.view, next_leader));
                let mut peers = context.replica.operator.peers().into_iter();
                match self.withheld {
                    Withheld::Quorum => peers.find(|&peer| peer != next_leader) == Some(recipient),
                    _ => recipient == next_leader,
                }
            }
            OrderingMessage::Vote(vote) => {
                self.successor == Some((vote.statement.block.view, recipient))
            }
            OrderingMessage::Requests(_) => {
                self.withheld != Withheld::ProposalAndRequests || recipient != context.get_victim()
            }
            OrderingMessage::Chain { .. } | OrderingMessage::Timeout(..) => true,
            _ => false,
        }
    }
}

impl Attack for PartialDelivery {
    fn route_message(
        &mut self,
        recipients: &[OperatorId],
        mut message: OrderingMessage,
        context: &mut AttackContext,
    ) {
        if self.withheld == Withheld::ProposedLog {
            if let OrderingMessage::Proposal(proposal) = &mut message {
                let own_index = context.replica.operator.index();
                context.edit_block(proposal, |block| block.extensions[own_index].clear());
            }
            return context.send_message(recipients, message);
        }
        for &recipient in recipients {
            if self.is_withheld(recipient, &message, context) {
                context.count_action("withheld messages");
            } else {
                context.send_message(&[recipient], message.clone());
            }
        }
    }
}
