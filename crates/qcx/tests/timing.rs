//! Liveness and fair order on real processes. No assertion depends on the machine's speed. The
//! simulator checks the bound of 2 s in simulated time, and `qcx-lab chaos` measures it.

#[allow(dead_code, unused_imports, reason = "the SDK's tests use the rest")]
#[path = "sdk/fixture.rs"]
mod fixture;

use fixture::*;
use qcx_cluster::{Node, fetch_endpoint};
use std::time::Instant;

#[test]
fn orders_commit_while_any_node_is_paused() {
    let mut fixture = Fixture::start();
    for paused in OperatorId::ALL {
        fixture.cluster.nodes[paused.index()].pause().unwrap();
        // With four orders, every operator's turn to lead comes.
        for _ in 0..OPERATOR_COUNT {
            let order = fixture.place_order(&fixture.maker, Side::Buy, "1", "1");
            let certificate = order.wait().unwrap().to_receipt().certificate;
            let signers = Vec::from_iter(certificate.signatures.iter().map(|share| share.operator));
            assert!(!signers.contains(&paused), "{paused:?} signed although it is paused");
        }
        fixture.cluster.nodes[paused.index()].resume().unwrap();
        fixture.cluster.nodes[paused.index()].wait_until_ready(TIMEOUT).unwrap();
    }
}

/// Returns the number of admitted requests, once it is at least `min_count`.
fn wait_for_admissions(node: &Node, min_count: u64) -> u64 {
    let started_at = Instant::now();
    loop {
        if let Ok(body) = fetch_endpoint(&node.info.status_address.to_string(), "/status") {
            let status: serde_json::Value = serde_json::from_str(&body).unwrap();
            let frontends = status["frontends"].as_array().unwrap().iter();
            let count = frontends
                .map(|frontend| frontend["admitted_request_count"].as_u64().unwrap())
                .sum();
            if count >= min_count {
                return count;
            }
        }
        assert!(started_at.elapsed() < TIMEOUT, "under {min_count} requests were admitted");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// The accounts share one connection to each node, so every node receives the orders in the same
/// sequence. The long segment interval puts several into one block, where timestamps alone decide.
#[test]
fn order_that_all_nodes_received_first_executes_first() {
    let mut fixture = Fixture::start();
    let indexes = (3..23).rev();
    for index in indexes.clone() {
        let action = Action::Register { owner_key: derive_test_key("account", index).public_key() };
        fixture.execute_approved(AccountId(index), fixture.pair.shard, vec![action]);
    }
    let cluster = &mut fixture.cluster;
    cluster.stop().unwrap();
    let overrides = "replica.ordering.segment_interval_us = 500_000".parse().unwrap();
    cluster.nodes.iter().for_each(|node| node.override_config(&overrides).unwrap());
    cluster.start().unwrap();
    let config = ClientConfig { request_lifetime: Duration::from_secs(9), ..Default::default() };
    let client =
        Client::new(&cluster.genesis, &cluster.topology, config).unwrap().with_timeout(TIMEOUT);
    let accounts = Vec::from_iter(indexes.map(|index| open_test_account(&client, index)));
    let place_order = |account| fixture.place_order(account, Side::Buy, "1", "1");
    // Completes the logins.
    for pending in Vec::from_iter(accounts.iter().map(place_order)) {
        wait_for_outcome(pending);
    }
    let (node, mut orders) = (&fixture.cluster.nodes[0], Vec::new());
    for account in &accounts {
        let admitted_count = wait_for_admissions(node, 0);
        orders.push(place_order(account));
        wait_for_admissions(node, admitted_count + 1);
    }
    let sequences =
        Vec::from_iter(orders.into_iter().map(|order| order.wait().unwrap().sequence()));
    assert!(sequences.is_sorted(), "{sequences:?}");
}
