//! Requests that the operator makes up. Its peers can get them only through the relay.

use super::{Attack, AttackContext};
use crate::{VICTIM_ACCOUNT, corrupt_signature};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::request::Request;
use qcx_protocol::{AccountId, OrderNumber, PairId, ShardId, SignedRequest};
use qcx_replica::ordering::{AdmittedRequest, OrderingInput, SenderKind};
use std::time::Duration;

const OPERATOR_ACCOUNT: AccountId = AccountId(1 << 62);
const INJECTION_INTERVAL: Duration = Duration::from_micros(500);

pub enum Injection {
    /// Copies a client's request under other event numbers, which invalidates its signature. A sealed one
    /// gets a false signature instead.
    Forged,
    /// Copies each request of the victim for the operator's own account.
    Racing,
    /// Signs `request_count` valid requests of `event_count` events in each `INJECTION_INTERVAL`.
    Periodic { request_count: u64, event_count: u64 },
    /// Like `Periodic` with one event per request, and one invalid signature in each interval.
    Invalid { request_count: u64 },
}

fn sign_request(request: Request, context: &AttackContext) -> Option<AdmittedRequest> {
    let replica = &context.replica;
    let request = SignedRequest::sign(request, &replica.cluster_id, &replica.signing_key);
    Some(AdmittedRequest {
        request: request.ok()?,
        received_at: context.now,
        is_verified: false,
        connection: None,
        sender: SenderKind::Account,
    })
}

impl Attack for Injection {
    fn filter_input(&mut self, input: &mut OrderingInput, context: &mut AttackContext) -> bool {
        let OrderingInput::Admit(admitted) = input else { return true };
        let originals = admitted.iter().filter(|entry| entry.request.account == VICTIM_ACCOUNT);
        let copies =
            originals.flat_map(|entry| entry.request.decode_parts()).filter_map(|original| {
                let mut request = Request::clone(&original);
                match self {
                    Self::Forged => {
                        request.events.iter_mut().for_each(|event| event.number.0 ^= 1 << 40);
                        context.count_action("forged orders");
                    }
                    Self::Racing => {
                        request.account = OPERATOR_ACCOUNT;
                        request.key = context.replica.signing_key.public_key();
                        context.count_action("racing orders");
                    }
                    Self::Periodic { .. } | Self::Invalid { .. } => return None,
                }
                sign_request(Request { after: None, ..request }, context)
            });
        let mut copies = Vec::from_iter(copies);
        if matches!(self, Self::Forged) {
            let sealed = admitted.iter().filter(|entry| {
                entry.request.account == VICTIM_ACCOUNT && !entry.request.is_readable()
            });
            copies.extend(sealed.inspect(|_| context.count_action("forged orders")).map(|entry| {
                let request = corrupt_signature(&entry.request);
                AdmittedRequest { request, is_verified: false, ..entry.clone() }
            }));
        }
        admitted.extend(copies);
        true
    }

    fn create_input(&mut self, context: &mut AttackContext) -> Option<OrderingInput> {
        let (request_count, event_count, invalid_count) = match *self {
            Self::Periodic { request_count, event_count } => (request_count, event_count, 0),
            Self::Invalid { request_count } => (request_count, 1, 1),
            Self::Forged | Self::Racing => return None,
        };
        if !context.start_interval(INJECTION_INTERVAL) {
            return None;
        }
        let replica = &context.replica;
        let mut shards = (0..=u16::MAX).map(ShardId);
        let shard =
            shards.find(|&shard| replica.genesis.get_group(shard) == Some(replica.group))?;
        let requests = (0..request_count).filter_map(|index| {
            let numbers = (index * event_count..(index + 1) * event_count).map(OrderNumber);
            let action = Action::CancelAll { pair: PairId(0) };
            context.count_action("injected requests");
            let request = Request {
                shard,
                account: OPERATOR_ACCOUNT,
                key: replica.signing_key.public_key(),
                after: None,
                expires_at: context.now + Duration::from_secs(3),
                events: numbers.map(|number| Event::new(number, action.clone())).collect(),
                approvals: Vec::new(),
            };
            let mut admitted = sign_request(request, context)?;
            if index < invalid_count {
                admitted.request = corrupt_signature(&admitted.request);
            }
            Some(admitted)
        });
        Some(OrderingInput::Admit(requests.collect()))
    }
}
