//! What an operator gains at another's frontend from a victim's login and sealed requests.

use crate::fixture::*;
use crate::frontend_harness::*;
use qcx_protocol::event::Action;
use qcx_protocol::message::{ClientMessage, LoginStatement, NodeMessage, RefusalCause};
use qcx_protocol::request::Request;
use qcx_protocol::sealing::testing::{FALSE_SUBKEY, replace_tag};
use qcx_protocol::sealing::{SealParameters, Subkey};
use qcx_protocol::testing::add_test_sealing_keys;
use qcx_protocol::*;
use qcx_replica::frontend::*;
use qcx_replica::ordering::{Ordering, OrderingInput};
use qcx_replica::{Effect, ReplicaInput};
use std::sync::Arc;

const VICTIM: u64 = 1;

fn create_sealed_harness() -> FrontendHarness {
    create_configured_harness(FrontendConfig {
        account_limit: RateLimit { per_second: 1, burst: 40 },
        anonymous_limit: RateLimit { per_second: 1, burst: 60 },
        ..FrontendConfig::default()
    })
}

pub fn create_configured_harness(config: FrontendConfig) -> FrontendHarness {
    let mut harness = FrontendHarness::new(config.clone());
    let genesis = Arc::new(add_test_sealing_keys(Genesis::clone(&harness.venue.genesis)));
    harness.venue = TestVenue { committee: Committee::from_genesis(&genesis), genesis };
    let replica = harness.venue.create_replica_context(0);
    let committees = replica.committees.clone();
    // The ordering stage derives the node's master keys.
    Ordering::new(replica, Default::default(), Default::default(), Vec::new(), [0; 32]);
    let context = FrontendContext { committees, ..harness.venue.create_frontend_context() };
    harness.frontend = Frontend::new(context, config, [1; 32]);
    harness.set_backlog(0, 0);
    harness
}

fn seal_order(harness: &FrontendHarness, number: u64) -> SignedRequest {
    seal_actions(harness, number, vec![create_place()])
}

fn seal_actions(harness: &FrontendHarness, number: u64, actions: Vec<Action>) -> SignedRequest {
    seal_request(harness, create_request(0, VICTIM, number, actions), VICTIM)
}

pub fn seal_request(harness: &FrontendHarness, request: Request, signer: u64) -> SignedRequest {
    let key = derive_account_key(signer);
    let part = Request { key: key.public_key(), ..request };
    let parameters = SealParameters {
        group: GROUP,
        epoch: 0,
        subkeys: &[FALSE_SUBKEY; _],
        salt: [0; 16],
        routing_shard: ShardId(0),
        is_declared: false,
        is_shard_declared: false,
        has_key_checks: false,
        predecessor: None,
        min_padded_bytes: 0,
    };
    SignedRequest::seal_parts(&[part], &harness.venue.committee.cluster_id, &key, &parameters)
        .unwrap()
}

#[test]
fn subkeys_go_only_to_the_connection_for_which_their_key_has_signed() {
    let mut harness = create_sealed_harness();
    let key = derive_account_key(VICTIM);
    let (owner, other_client) = (harness.log_in_accounts([VICTIM]), harness.log_in_accounts([2]));
    // Operator 3 gives the victim this challenge as its own, and relays the login.
    let (relay, challenge) = harness.open_connection();
    let statement = LoginStatement { operator: OperatorId::ALL[3], challenge };
    let signature = key.sign(&harness.venue.committee.cluster_id, &statement);
    harness.send_message(relay, ClientMessage::Login { key: key.public_key(), signature });
    for connection in [owner, other_client, relay] {
        harness.send_message(connection, ClientMessage::GetSubkeys { key: key.public_key() });
    }
    let recipients = harness.poll_effects().into_iter().filter_map(|effect| match effect {
        Effect::SendToClient(connection, NodeMessage::Subkeys { .. }) => Some(connection),
        _ => None,
    });
    assert_eq!(Vec::from_iter(recipients), [owner]);
}

/// The signature does not cover the tags, so anyone can make validly signed variants of a request.
#[test]
fn variants_of_a_request_use_neither_the_tokens_nor_the_deferral_of_its_account() {
    let submit_orders = |variant_count: u8| {
        let mut harness = create_sealed_harness();
        let (owner, operator) =
            (harness.connect_registered_account(VICTIM), harness.log_in_accounts([]));
        let original = seal_order(&harness, 0);
        assert_eq!(harness.submit_requests(owner, std::slice::from_ref(&original)), [Ok(())]);
        let create_variant = |byte| replace_tag(&original, OperatorId::ALL[0], &Subkey([byte; 32]));
        let mut variants = Vec::from_iter((2..2 + variant_count).map(create_variant));
        variants.iter_mut().take(2).for_each(|variant| *variant = corrupt_signature(variant));
        let verdicts = harness.submit_requests(operator, &variants);
        assert_eq!(verdicts.contains(&Err(RefusalCause::RateLimited)), variant_count > 0);

        let orders = Vec::from_iter((1..60).map(|number| seal_order(&harness, number)));
        harness.queue_requests(owner, &orders);
        let admitted = harness.poll_effects().into_iter().flat_map(|effect| match effect {
            Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Admit(admitted))) => admitted,
            _ => Vec::new(),
        });
        Vec::from_iter(admitted.map(|admitted| admitted.is_verified))
    };
    let undisturbed = submit_orders(0);
    assert!(undisturbed.len() < 59 && undisturbed.contains(&false), "{undisturbed:?}");
    assert_eq!(submit_orders(200), undisturbed);
}

/// Unsealed, each of these events costs 65 tokens, of a burst of 40.
#[test]
#[should_panic(expected = "sealed entries were not charged for their results")]
fn sealed_entries_are_not_charged_for_their_results_before_rules_version_6() {
    let mut harness = create_sealed_harness();
    let changes = [KeyChange::Rules { shard: ShardId(0), version: rules::RulesVersion::V5 }].into();
    harness.send_notice(0, FrontendNotice::Keys { changes, is_complete: false });
    let connection = harness.connect_registered_account(VICTIM);
    let requests = [1, 2]
        .map(|number| seal_actions(&harness, number, vec![Action::AuthorizeEntry(ShardId(1))]));
    let verdicts = harness.submit_requests(connection, &requests);
    assert_eq!(verdicts[0], Ok(()));
    assert!(verdicts[1].is_err(), "sealed entries were not charged for their results");
}
