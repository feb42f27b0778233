//! Attacks on sealed requests: false decryption shares, and copies that should open too early.

use super::{Attack, AttackContext};
use crate::collusion::COLLUDING_ACCOUNT;
use crate::{FALSE_SUBKEY, VICTIM_ACCOUNT, corrupt_signature};
use qcx_protocol::sealing::testing::{combine_shares, compute_partial_key, replace_tag};
use qcx_protocol::sealing::{BlockShares, MasterKeys};
use qcx_protocol::{OperatorId, SignedRequest};
use qcx_replica::ordering::{AdmittedRequest, OrderingInput, OrderingMessage};
use std::collections::VecDeque;
use std::time::Duration;

/// The share of a request that its sender finds ineligible.
const OBJECTION: [u8; 16] = [0; 16];
const RELEASE_INTERVAL: Duration = Duration::from_micros(500);

fn find_peer_index(seat: OperatorId, peer: OperatorId) -> usize {
    peer.index() - usize::from(peer > seat)
}

fn is_sealed_request_of(admitted: &AdmittedRequest, account: qcx_protocol::AccountId) -> bool {
    admitted.request.account == account && admitted.request.seal_state().is_some()
}

pub enum FalseShares {
    /// Sends no shares and no order votes, so it decrypts before the others commit.
    Withheld,
    /// Tells the victim that every request is ineligible, and sends the others random shares.
    Objections,
    /// The colluding client seals under a false key of the victim's seat. This gives the victim the share
    /// that yields that key together with an honest objection. It holds the keys in their order of arrival.
    FalseKeys(VecDeque<u128>),
}

impl Attack for FalseShares {
    fn filter_input(&mut self, input: &mut OrderingInput, _: &mut AttackContext) -> bool {
        if let (Self::FalseKeys(keys), OrderingInput::Admit(admitted)) = (self, input) {
            let colluding =
                admitted.iter().filter(|it| is_sealed_request_of(it, COLLUDING_ACCOUNT));
            keys.extend(colluding.map(|entry| compute_partial_key(&entry.request, &FALSE_SUBKEY)));
        }
        true
    }

    fn route_message(
        &mut self,
        recipients: &[OperatorId],
        mut message: OrderingMessage,
        context: &mut AttackContext,
    ) {
        let victim = context.get_victim();
        match (self, &mut message) {
            (Self::Withheld, OrderingMessage::Shares(..) | OrderingMessage::OrderVote { .. }) => {
                return context.count_action("withheld shares");
            }
            (Self::Objections, OrderingMessage::Shares(_, shares)) => {
                let byte = if recipients == [victim] { OBJECTION[0] } else { 0x5a };
                *shares = BlockShares(vec![byte; shares.0.len()].into());
                context.count_action("false shares");
            }
            (Self::FalseKeys(keys), OrderingMessage::Shares(_, shares))
                if recipients == [victim] =>
            {
                let own_index = find_peer_index(victim, context.replica.operator);
                let combine = |word| combine_shares([(own_index, word), ((own_index + 1) % 3, 0)]);
                let mut words = shares.0.as_chunks().0.to_vec();
                let objections = words.iter_mut().filter(|word| **word == OBJECTION);
                for (word, key) in objections.zip(std::iter::from_fn(|| keys.pop_front())) {
                    // Three such multiplications are the identity.
                    *word = combine(combine(key)).to_le_bytes();
                    context.count_action("shares of false keys");
                }
                *shares = BlockShares(words.into_flattened().into());
            }
            _ => {}
        }
        context.send_message(recipients, message);
    }
}

/// Replaces the victim's sealed requests in this operator's log.
pub enum SealCopies {
    /// With one copy under a false signature, and for each peer one that only that peer finds eligible.
    Altered,
    /// With copies in which the victim's seat has the tag of its true subkey.
    Repaired(Option<MasterKeys>),
}

impl SealCopies {
    fn create_copies(
        &mut self,
        request: &SignedRequest,
        context: &AttackContext,
    ) -> Vec<SignedRequest> {
        let (replica, victim) = (&context.replica, context.get_victim());
        let Self::Repaired(master_keys) = self else {
            let alter_tag = |seat| replace_tag(request, seat, &FALSE_SUBKEY);
            let copies = replica.operator.peers().map(alter_tag);
            return [corrupt_signature(request)].into_iter().chain(copies).collect();
        };
        if master_keys.is_none() {
            let chain = replica.committees.get_chain();
            *master_keys =
                MasterKeys::derive(chain.latest(), replica.operator, &replica.signing_key);
        }
        let subkeys = master_keys.iter().map(|keys| keys.derive_subkeys(&request.key));
        let subkeys = subkeys.map(|subkeys| subkeys[find_peer_index(replica.operator, victim)]);
        subkeys
            .map(|subkey| replace_tag(request, victim, &subkey))
            .filter(|copy| copy != request)
            .collect()
    }
}

impl Attack for SealCopies {
    fn filter_input(&mut self, input: &mut OrderingInput, context: &mut AttackContext) -> bool {
        let OrderingInput::Admit(admitted) = input else { return true };
        let originals =
            admitted.extract_if(.., |entry| is_sealed_request_of(entry, VICTIM_ACCOUNT));
        for original in Vec::from_iter(originals) {
            for request in self.create_copies(&original.request, context) {
                context.count_action("copied ciphertexts");
                admitted.push(AdmittedRequest { request, is_verified: false, ..original.clone() });
            }
        }
        true
    }
}

/// Logs each of the victim's sealed requests only just before its expiry, with a varying margin.
#[derive(Default)]
pub struct DelayUntilExpiry(Vec<AdmittedRequest>);

impl Attack for DelayUntilExpiry {
    fn filter_input(&mut self, input: &mut OrderingInput, _: &mut AttackContext) -> bool {
        if let OrderingInput::Admit(admitted) = input {
            self.0.extend(admitted.extract_if(.., |it| is_sealed_request_of(it, VICTIM_ACCOUNT)));
        }
        true
    }

    fn create_input(&mut self, context: &mut AttackContext) -> Option<OrderingInput> {
        if self.0.is_empty() || !context.start_interval(RELEASE_INTERVAL) {
            return None;
        }
        let due = self.0.extract_if(.., |AdmittedRequest { request, .. }| {
            let margin = RELEASE_INTERVAL * u32::from(request.digest().0[0] % 32);
            request.expires_at <= context.now + margin
        });
        let due = due.map(|admitted| AdmittedRequest { received_at: context.now, ..admitted });
        let due = Vec::from_iter(due.inspect(|_| context.count_action("delayed requests")));
        Some(OrderingInput::Admit(due))
    }
}

/// Logs what the colluding client forwards, which the operator's own frontend would refuse.
pub struct ForwardedRequests;

impl Attack for ForwardedRequests {
    fn create_input(&mut self, context: &mut AttackContext) -> Option<OrderingInput> {
        let requests = context.take_forwarded_requests();
        (!requests.is_empty()).then_some(OrderingInput::Admit(requests))
    }
}
