//! Sealed requests that the SDK would not send: one for each way in which a request can be void.

use crate::workload::{choose_value, draw_order};
use crate::{GROUP, Simulation};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::request::Request;
use qcx_protocol::sealing::testing::{FALSE_SUBKEY, combine_subkeys, replace_tag};
use qcx_protocol::sealing::{MasterKeys, SealParameters, Subkey};
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::*;
use rand::RngExt;
use rand::seq::SliceRandom;

#[derive(Clone, Copy, Debug)]
pub enum SealDefect {
    /// All replicas but this seat's can see it.
    WrongTag(OperatorId),
    /// The client has a false subkey, and an operator repairs the tag. The plaintext is then invalid.
    FalseSubkey(OperatorId),
    /// The same, in a request with key checks.
    WrongKeyCheck(OperatorId),
    /// The client has a false subkey, so the tag matches the ciphertext and not the true key.
    FalseKeyAndTag(OperatorId),
    OtherGroup,
}

impl Simulation {
    fn derive_subkeys(&mut self, epoch: Epoch, key: &PublicKey) -> [Subkey; OPERATOR_COUNT] {
        let chains = self.nodes.iter().map(|node| node.context.committees.get_chain());
        let chain = chains.max_by_key(|chain| chain.epoch()).expect("there are nodes");
        let derive_master_keys = |seat: OperatorId| {
            let changes = chain.changes()[..epoch as usize].iter();
            let change =
                changes.map(|certified| &certified.change).rfind(|change| change.seat == seat);
            let key = match change {
                Some(change) => derive_test_key("successor", change.epoch.into()),
                None => derive_test_key("operator", seat.index() as u64),
            };
            let committee = chain.get_committee(epoch).expect("a node knows the epoch");
            MasterKeys::derive(committee, seat, &key).expect("the committee seals")
        };
        let entry = self.master_keys.entry(epoch);
        let master_keys =
            entry.or_insert_with(|| [0, 1].map(|seat| derive_master_keys(OperatorId::ALL[seat])));
        combine_subkeys(master_keys.each_ref(), key)
    }

    /// Seals a random order for shard 0 outside the SDK, for `send_client_message`.
    pub fn seal_order(
        &mut self,
        client: usize,
        epoch: Epoch,
        defect: Option<SealDefect>,
    ) -> SignedRequest {
        self.seal_successor(client, epoch, defect, None)
    }

    fn seal_successor(
        &mut self,
        client: usize,
        epoch: Epoch,
        defect: Option<SealDefect>,
        predecessor: Option<RequestKey>,
    ) -> SignedRequest {
        let action = Action::Place(draw_order(&mut self.rng, ShardId(0)));
        let event = Event::new(self.reserve_number(client), action);
        let request = self.sign_request(client, event, None);
        self.seal_request(&request, epoch, defect, predecessor)
    }

    /// Seals `unsealed`, which its account's owner key has signed for shard 0, for `send_client_message`.
    pub fn seal_request(
        &mut self,
        unsealed: &SignedRequest,
        epoch: Epoch,
        defect: Option<SealDefect>,
        predecessor: Option<RequestKey>,
    ) -> SignedRequest {
        let request = Request::clone(&unsealed.decode_part(0));
        let true_subkeys = self.derive_subkeys(epoch, &request.key);
        let mut subkeys = true_subkeys;
        if let Some(
            SealDefect::FalseSubkey(seat)
            | SealDefect::WrongKeyCheck(seat)
            | SealDefect::FalseKeyAndTag(seat),
        ) = defect
        {
            subkeys[seat.index()] = FALSE_SUBKEY;
        }
        let (salt, is_declared) = (self.rng.random(), self.rng.random());
        let parameters = SealParameters {
            group: if matches!(defect, Some(SealDefect::OtherGroup)) { GroupId(1) } else { GROUP },
            epoch,
            subkeys: &subkeys,
            salt,
            routing_shard: ShardId(0),
            is_declared,
            is_shard_declared: is_declared,
            has_key_checks: matches!(defect, Some(SealDefect::WrongKeyCheck(_))),
            predecessor,
            min_padded_bytes: 0,
        };
        let (cluster_id, key) =
            (self.nodes[0].context.cluster_id, derive_test_key("account", request.account.0));
        let sealed = SignedRequest::seal_parts(&[request], &cluster_id, &key, &parameters)
            .expect("an order can be sealed");
        match defect {
            None | Some(SealDefect::FalseKeyAndTag(_) | SealDefect::OtherGroup) => sealed,
            Some(SealDefect::WrongTag(seat)) => replace_tag(&sealed, seat, &FALSE_SUBKEY),
            Some(SealDefect::FalseSubkey(seat) | SealDefect::WrongKeyCheck(seat)) => {
                replace_tag(&sealed, seat, &true_subkeys[seat.index()])
            }
        }
    }

    /// Sends a chain of orders of the latest or the preceding epoch, often with a defect, in any order.
    /// Each goes to some replicas, or to none.
    pub(crate) fn send_random_sealed_request(&mut self, client: usize) {
        let seat = choose_value(&mut self.rng, &OperatorId::ALL);
        let defects = [SealDefect::WrongTag, SealDefect::FalseSubkey, SealDefect::WrongKeyCheck];
        let defect = defects.get(self.rng.random_range(0..4)).map(|create| create(seat));
        let latest_epoch = self.nodes[seat.index()].context.committees.get_epoch();
        let epoch = latest_epoch.saturating_sub(self.rng.random_range(0..2));
        let mut requests = Vec::new();
        for _ in 0..choose_value(&mut self.rng, &[1, 1, 1, 2, 3]) {
            requests.push(self.seal_successor(
                client,
                epoch,
                defect,
                requests.last().map(RequestKey::from),
            ));
        }
        requests.shuffle(&mut self.rng);
        for request in requests {
            let probability = choose_value(&mut self.rng, &[0.75, 0.75, 0.75, 0.25]);
            let message = ClientMessage::Submit(request);
            for node in 0..OPERATOR_COUNT {
                if self.rng.random_bool(probability) {
                    self.send_client_message(client, node, &message);
                }
            }
        }
    }
}
