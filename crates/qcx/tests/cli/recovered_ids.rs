//! A disaster recovery reuses no ID of the lost part of the chain.

use crate::disaster_recovery::{recover_venue, run_on_nodes};
use crate::harness::*;
use qcx_protocol::receipt::Receipt;
use serde_json::Value;

/// Returns the IDs of a trade and of a withdrawal.
fn trade_and_withdraw(workspace: &Workspace, event_id: u32) -> [Value; 2] {
    let mut order =
        workspace.run_command(&format!("order buy 0.1 BTC-USD -p 100 -a 2 --id {event_id}"));
    workspace.run_command(&format!(
        "withdraw 1 USD --shard 0 --to x -a 2 --id {event_id} --receipt debit.json"
    ));
    let mut verdict = workspace
        .run_command("verify debit.json --withdrawal --key qcx-local/keys/custodian-0.key");
    [order["fills"][0]["trade_id"].take(), verdict["withdrawal"]["id"].take()]
}

/// Calls `execute_lost_events` after a backup, and then recovers the venue from that backup.
fn lose_events<T>(workspace: &mut Workspace, execute_lost_events: impl Fn(&Workspace) -> T) -> T {
    let mut cluster = workspace.cluster.take().unwrap();
    cluster.stop().unwrap();
    run_on_nodes(workspace, &cluster.nodes, "backup backups");
    cluster.start().unwrap();
    let result = execute_lost_events(workspace);
    cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    run_on_nodes(workspace, &cluster.nodes, "restore backups");
    recover_venue(workspace, &cluster.nodes);
    cluster.start().unwrap();
    workspace.cluster = Some(cluster);
    result
}

#[test]
fn recovery_keeps_surviving_ids_and_reuses_no_lost_id() {
    let mut workspace = Workspace::start_funded_cluster();
    workspace.run_command("order sell 1 BTC-USD -p 100 -a 1");
    let surviving_ids = trade_and_withdraw(&workspace, 1);
    let lost_ids = lose_events(&mut workspace, |workspace| trade_and_withdraw(workspace, 2));
    for (id, lost_id) in trade_and_withdraw(&workspace, 3).into_iter().zip(lost_ids) {
        assert_ne!(id, lost_id);
    }
    assert_eq!(trade_and_withdraw(&workspace, 1), surviving_ids);
}

/// The SDK's feeds resume by a feed index alone.
#[test]
#[should_panic(expected = "feed_index is reused")]
fn known_issue_recovery_reuses_feed_indexes() {
    let get_next_feed_index = |workspace: &Workspace| {
        workspace.run_command("order sell 1 BTC-USD -p 100 -a 1 --receipt order.json");
        let receipt: Receipt = serde_json::from_str(&workspace.read_file("order.json")).unwrap();
        receipt.update.feed_index.unwrap()
    };
    let mut workspace = Workspace::start_funded_cluster();
    let lost_index = lose_events(&mut workspace, get_next_feed_index);
    assert_ne!(get_next_feed_index(&workspace), lost_index, "feed_index is reused");
}
