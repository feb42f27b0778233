//! Signs two versions of proposals, votes and segments.

use super::{Attack, AttackContext};
use qcx_consensus::VoteStatement;
use qcx_protocol::{OperatorId, Timestamp};
use qcx_replica::ordering::OrderingMessage;
use qcx_sequencer::{Segment, TipStatement};
use std::sync::Arc;

pub enum Equivocation {
    /// Peers ignore an equivocator for a second, so each second has one kind of conflict.
    BothToAll,
    /// The victim gets only the second version, and the others only the first.
    Split,
}

const ACTIONS: [&str; 3] = ["conflicting proposals", "conflicting votes", "conflicting segments"];

fn create_conflict(message: &OrderingMessage, context: &AttackContext) -> Option<OrderingMessage> {
    let mut conflict = message.clone();
    match &mut conflict {
        OrderingMessage::Proposal(proposal) if !proposal.block.is_empty() => {
            context.edit_block(proposal, |block| block.extensions = Default::default());
        }
        OrderingMessage::Vote(vote) => {
            let excluded = Some(context.get_victim());
            *vote = context.sign_statement(VoteStatement { excluded, ..vote.statement });
        }
        OrderingMessage::Segment(signed) => {
            let incarnation = signed.segment.incarnation();
            signed.segment = Arc::new(Segment::new(incarnation, Vec::new(), Timestamp::MAX, None));
            let statement =
                TipStatement { group: context.replica.group, tip: signed.compute_tip() };
            signed.signature = context.replica.sign(&statement);
        }
        _ => return None,
    }
    Some(conflict)
}

impl Attack for Equivocation {
    fn route_message(
        &mut self,
        recipients: &[OperatorId],
        message: OrderingMessage,
        context: &mut AttackContext,
    ) {
        let action_index = match message {
            OrderingMessage::Proposal(_) => 0,
            OrderingMessage::Vote(_) => 1,
            OrderingMessage::Segment(_) => 2,
            _ => return context.send_message(recipients, message),
        };
        let is_split = matches!(self, Self::Split);
        let seconds = (context.now - Timestamp::ZERO).as_secs() as usize;
        let is_due = is_split || seconds % ACTIONS.len() == action_index;
        let Some(conflict) = is_due.then(|| create_conflict(&message, context)).flatten() else {
            return context.send_message(recipients, message);
        };
        context.count_action(ACTIONS[action_index]);
        for &recipient in recipients {
            let is_victim = recipient == context.get_victim();
            if !is_split || !is_victim {
                context.send_message(&[recipient], message.clone());
            }
            if !is_split || is_victim {
                context.send_message(&[recipient], conflict.clone());
            }
        }
    }
}
