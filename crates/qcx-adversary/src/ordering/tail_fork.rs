//! Tries to orphan the block of the preceding leader.

use super::{Attack, AttackContext};
use qcx_consensus::*;
use qcx_protocol::{OperatorId, QUORUM};
use qcx_replica::ordering::{OrderingInput, OrderingMessage};

#[derive(Default)]
pub struct TailFork {
    /// The QC that the latest peer's proposal extends.
    fork_point: Option<QuorumCertificate>,
}

impl Attack for TailFork {
    fn filter_input(&mut self, input: &mut OrderingInput, _: &mut AttackContext) -> bool {
        if let OrderingInput::Peer(_, OrderingMessage::Proposal(proposal)) = input {
            self.fork_point = Some(proposal.parent_qc.clone());
        }
        true
    }

    fn route_message(
        &mut self,
        recipients: &[OperatorId],
        mut message: OrderingMessage,
        context: &mut AttackContext,
    ) {
        let Some(fork_point) = self.fork_point.clone() else {
            return context.send_message(recipients, message);
        };
        let (group, operator) = (context.replica.group, context.replica.operator);
        let high_qc_view = fork_point.view();
        let sign_timeout = |view| {
            context.sign_statement(TimeoutStatement {
                epoch: context.replica.committees.get_epoch(),
                group,
                view,
                high_qc_view,
            })
        };
        match &mut message {
            OrderingMessage::Vote(Signed { statement, .. })
                if select_leader(statement.block.view + 1, statement) == operator =>
            {
                let certificates =
                    Certificates { high_qc: fork_point, ..Certificates::genesis(group) };
                let timeout = sign_timeout(statement.block.view);
                message = OrderingMessage::Timeout(timeout, Box::new(certificates));
                context.count_action("premature timeouts");
            }
            OrderingMessage::Proposal(proposal) => {
                let view = proposal.block.view - 1;
                let signature = sign_timeout(view).signature;
                let shares = vec![
                    TimeoutShare {
                        operator,
                        epoch: context.replica.committees.get_epoch(),
                        high_qc_view,
                        signature
                    };
                    QUORUM
                ];
                proposal.tc.get_or_insert(TimeoutCertificate { view, shares });
                context.edit_block(proposal, |block| {
                    (block.parent, block.extensions) = (fork_point.block(), Default::default());
                });
                proposal.parent_qc = fork_point;
                context.count_action("forking proposals");
            }
            _ => {}
        }
        context.send_message(recipients, message);
    }
}
