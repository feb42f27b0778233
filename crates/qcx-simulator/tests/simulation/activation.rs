//! A faulty operator relays an approved activation that the honest frontends would refuse.

use crate::*;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::request::{ApprovalStatement, Request};
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::{AccountId, OrderNumber, ShardId, SignedRequest, Timestamp};
use qcx_replica::frontend::FrontendInput;
use qcx_replica::ordering::{AdmittedRequest, OrderingInput, SenderKind};
use qcx_replica::{Effect, Outbox, ReplicaContext, ReplicaInput, Stage};

/// Admits the activation beside each request of a client.
struct RelayingFrontend {
    frontend: Box<dyn Stage<Input = FrontendInput>>,
    context: ReplicaContext,
    version: RulesNumber,
}

impl RelayingFrontend {
    fn sign_activation(&self, expires_at: Timestamp) -> SignedRequest {
        let (shard, account, cluster_id) = (ShardId(0), AccountId(0), &self.context.cluster_id);
        let events =
            vec![Event::new(OrderNumber(1), Action::ActivateRules { version: self.version })];
        let statement = ApprovalStatement { shard, account, events: &events, expires_at };
        let keys = [0, 1].map(|index| derive_test_key("administrator", index));
        let approvals = keys.iter().map(|key| statement.sign(cluster_id, key)).collect();
        let key = keys[0].public_key();
        let request = Request { shard, account, key, after: None, expires_at, events, approvals };
        SignedRequest::sign(request, cluster_id, &keys[0]).unwrap()
    }
}

impl Stage for RelayingFrontend {
    type Input = FrontendInput;

    fn handle(&mut self, input: FrontendInput, now: Timestamp, outbox: &mut Outbox) {
        if let FrontendInput::Message(_, ClientMessage::Submit(request)) = &input {
            let request = self.sign_activation(request.expires_at);
            let admitted = AdmittedRequest {
                request,
                received_at: now,
                is_verified: true,
                connection: None,
                sender: SenderKind::Account,
            };
            let input = ReplicaInput::Ordering(OrderingInput::Admit(vec![admitted]));
            outbox.push(Effect::Deliver(self.context.group, input));
        }
        self.frontend.handle(input, now, outbox);
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        self.frontend.poll(now, outbox)
    }
}

fn trade_during_relayed_activation(version: u32) -> TestResult {
    let wrap_stages = move |context: &ReplicaContext, NodeStages { replica, frontend }| {
        let (context, version) = (context.clone(), RulesNumber(version));
        NodeStages { replica, frontend: Box::new(RelayingFrontend { frontend, context, version }) }
    };
    let adversary = Adversary::Wrapped(OperatorId::ALL[3], Box::new(wrap_stages));
    let mut simulation = Simulation::start(SimulationConfig::new(1), Some(adversary))?;
    // The check of the clients' records at the end would report that no client has sent the event.
    commit_orders(&mut simulation, 10).map(drop)
}

#[test]
fn relayed_activation_that_skips_a_version_stops_no_node() -> TestResult {
    trade_during_relayed_activation(RulesVersion::LATEST.to_number() + 2)
}

#[test]
fn relayed_activation_of_the_next_version_stops_no_node() -> TestResult {
    trade_during_relayed_activation(RulesVersion::LATEST.to_number() + 1)
}
