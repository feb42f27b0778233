//! A simulated client that signs requests itself, and chooses what each replica receives.

use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::{AccountId, OperatorId, OrderNumber, PairId, SignedRequest};
use qcx_simulator::{SealDefect, Simulation};

use crate::{Adversary, Strategy, corrupt_signature, select_victim};

/// Clients 0 and 1 follow the protocol.
pub(crate) const COLLUDING_CLIENT: usize = 2;
pub(crate) const COLLUDING_ACCOUNT: AccountId = AccountId(COLLUDING_CLIENT as u64);
const BATCH_REQUEST_COUNT: usize = 4;
/// A replica orders this many unverified requests of an account after its first valid one.
const DEFERRED_REQUEST_COUNT: u64 = 16;

pub(crate) struct ColludingClient {
    adversary: Adversary,
    victim: OperatorId,
    /// The unused number for which a request is waiting.
    withheld_number: Option<OrderNumber>,
    sent_count: u64,
}

fn sign_cancel(
    simulation: &mut Simulation,
    number: OrderNumber,
    target: OrderNumber,
    after: Option<OrderNumber>,
) -> SignedRequest {
    let event = Event::new(number, Action::Cancel { pair: PairId(0), target });
    simulation.sign_request(COLLUDING_CLIENT, event, after)
}

fn sign_next_request(simulation: &mut Simulation, after: Option<OrderNumber>) -> SignedRequest {
    let number = simulation.reserve_number(COLLUDING_CLIENT);
    sign_cancel(simulation, number, OrderNumber(0), after)
}

fn send_request(simulation: &mut Simulation, recipients: &[OperatorId], request: SignedRequest) {
    let message = ClientMessage::Submit(request);
    for recipient in recipients {
        simulation.send_client_message(COLLUDING_CLIENT, recipient.index(), &message);
    }
}

impl ColludingClient {
    pub fn new(adversary: &Adversary, operator: OperatorId) -> Self {
        Self {
            adversary: adversary.clone(),
            victim: select_victim(operator),
            withheld_number: None,
            sent_count: 0,
        }
    }

    /// Does nothing unless the adversary is active and has a `client-*` strategy.
    pub fn send_requests(&mut self, simulation: &mut Simulation) {
        let action = match self.adversary.strategy() {
            _ if !self.adversary.is_active() => return,
            Strategy::ClientConflictingContent => {
                let number = simulation.reserve_number(COLLUDING_CLIENT);
                for (target, operator) in (0..).map(OrderNumber).zip(OperatorId::ALL) {
                    let request = sign_cancel(simulation, number, target, None);
                    send_request(simulation, &[operator], request);
                }
                "order IDs with four contents"
            }
            Strategy::ClientOneReplica => {
                let request = sign_next_request(simulation, None);
                send_request(simulation, &[self.victim], request);
                "requests to one replica"
            }
            Strategy::ClientThreeReplicas => {
                let request = sign_next_request(simulation, None);
                send_request(simulation, &self.victim.peers(), request);
                "requests to three replicas"
            }
            Strategy::ClientBadSignatures => {
                Self::send_invalid_batch(simulation);
                "batches with an invalid signature"
            }
            Strategy::ClientDeferredForgeries => {
                self.send_deferred_request(simulation, &OperatorId::ALL)
            }
            Strategy::ClientDeferredForgeriesToOne => {
                self.send_deferred_request(simulation, &[self.victim])
            }
            Strategy::ClientWaitingRequest => {
                self.send_waiting_request(simulation);
                "waiting requests"
            }
            _ if simulation.genesis().operators[0].sealing_key.is_none() => return,
            Strategy::ClientFalseKeys => {
                let defect = Some(SealDefect::FalseKeyAndTag(self.victim));
                let request = simulation.seal_order(COLLUDING_CLIENT, 0, defect);
                send_request(simulation, &OperatorId::ALL, request);
                "requests under false keys"
            }
            Strategy::ClientWrongTags => {
                let defect = Some(SealDefect::WrongTag(self.victim));
                let request = simulation.seal_order(COLLUDING_CLIENT, 0, defect);
                send_request(simulation, &[self.victim], request);
                "requests with wrong tags"
            }
            Strategy::ClientOtherGroup => {
                let defect = Some(SealDefect::OtherGroup);
                self.adversary.forward_request(simulation.seal_order(COLLUDING_CLIENT, 0, defect));
                "requests for another group"
            }
            _ => return,
        };
        self.adversary.count_action(action);
    }

    fn send_invalid_batch(simulation: &mut Simulation) {
        for index in 0..BATCH_REQUEST_COUNT {
            let request = sign_next_request(simulation, None);
            let request = if index == 1 { corrupt_signature(&request) } else { request };
            send_request(simulation, &OperatorId::ALL, request);
        }
    }

    /// Earns deferred verification with one valid request, and uses all of it for invalid ones.
    fn send_deferred_request(
        &mut self,
        simulation: &mut Simulation,
        recipients: &[OperatorId],
    ) -> &'static str {
        let request = sign_next_request(simulation, None);
        let (request, action) = if self.sent_count.is_multiple_of(DEFERRED_REQUEST_COUNT + 1) {
            (request, "valid signatures")
        } else {
            (corrupt_signature(&request), "invalid signatures")
        };
        self.sent_count += 1;
        send_request(simulation, recipients, request);
        action
    }

    /// Unblocks the previous waiting request, and sends the next.
    fn send_waiting_request(&mut self, simulation: &mut Simulation) {
        let number = simulation.reserve_number(COLLUDING_CLIENT);
        if let Some(predecessor) = self.withheld_number.replace(number) {
            let request = sign_cancel(simulation, predecessor, OrderNumber(0), None);
            send_request(simulation, &OperatorId::ALL, request);
        }
        let request = sign_next_request(simulation, Some(number));
        send_request(simulation, &OperatorId::ALL, request);
    }
}
