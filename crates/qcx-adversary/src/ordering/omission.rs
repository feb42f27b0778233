//! Hides logs or requests from the stage, so that its proposals and votes leave them out.

use super::{Attack, AttackContext};
use qcx_protocol::SignedRequest;
use qcx_replica::ordering::{OrderingInput, OrderingMessage};

pub enum OmittedLogs {
    All,
    /// Only the victim sees a stale cut, and one complaint excludes nobody.
    Victim,
}

impl Attack for OmittedLogs {
    fn filter_input(&mut self, input: &mut OrderingInput, context: &mut AttackContext) -> bool {
        let OrderingInput::Peer(author, OrderingMessage::Segment(_)) = input else { return true };
        let is_omitted = matches!(self, Self::All) || *author == context.get_victim();
        if is_omitted {
            context.count_action("omitted segments");
        }
        !is_omitted
    }
}

/// Drops the requests that match the predicate. The stage then proposes each log only up to the
/// first such request, and votes for no block that names one.
pub struct Censorship(pub fn(&SignedRequest) -> bool);

impl Attack for Censorship {
    fn filter_input(&mut self, input: &mut OrderingInput, context: &mut AttackContext) -> bool {
        let is_allowed = |request: &SignedRequest| {
            let is_censored = self.0(request);
            if is_censored {
                context.count_action("censored requests");
            }
            !is_censored
        };
        match input {
            OrderingInput::Admit(admitted) => admitted.retain(|entry| is_allowed(&entry.request)),
            OrderingInput::Peer(_, OrderingMessage::Requests(requests)) => {
                requests.retain(is_allowed)
            }
            _ => {}
        }
        true
    }
}
