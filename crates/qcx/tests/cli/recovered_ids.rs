//! A disaster recovery reuses no ID of the lost part of the chain.

use crate::disaster_recovery::{recover_venue, run_on_nodes};
use crate::harness::*;
use qcx_client::{Client, ClientConfig, ClientError, Wait};
use qcx_protocol::ShardId;
use serde_json::{Value, json};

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

#[test]
fn feed_resumes_after_a_recovery_only_from_a_surviving_position() {
    let mut workspace = Workspace::start_funded_cluster();
    let place_order =
        |workspace: &Workspace| workspace.run_command("order sell 0.1 BTC-USD -p 100 -a 1");
    place_order(&workspace);
    let cluster = workspace.cluster.as_ref().unwrap();
    let client = Client::new(&cluster.genesis, &cluster.topology, ClientConfig::default()).unwrap();
    let mut running_feed = lose_events(&mut workspace, |workspace| {
        place_order(workspace);
        let mut feed = client.subscribe_market(ShardId(0), 2);
        feed.next_update().wait().unwrap();
        // Each read commits a block, so the client verifies a height that the recovery loses.
        (0..20).for_each(|_| drop(client.get_markets(ShardId(0)).wait()));
        feed
    });
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(running_feed.next_update().wait()));
    let error = receiver.recv_timeout(TIMEOUT).unwrap().unwrap_err();
    let ClientError::StaleFeedCursor { next_index: 3, recovery_epoch } = error else {
        panic!("{error}");
    };
    place_order(&workspace);
    place_order(&workspace);
    // The account's feed also has the registration and the deposit.
    for (stream, lost_index) in [("changes BTC-USD", 2), ("account -a 1 --shard 0", 4)] {
        let watch = |index| format!("watch {stream} -n 1 --from {index}");
        workspace.assert_result(&watch(lost_index), json!({"recovery_epoch": recovery_epoch}));
        workspace.run_command(&watch(1));
        for index in [lost_index + 1, 100] {
            workspace.assert_error(&watch(index), 1, "resynchronize");
        }
        workspace
            .run_command(&format!("{} --recovery-epoch {recovery_epoch}", watch(lost_index + 1)));
    }
}

#[test]
fn lagging_feed_delivers_no_lost_update_under_the_new_recovery_epoch() {
    let mut workspace = Workspace::start_funded_cluster();
    // After a committee change, every feed's queue starts with a check of its cursor.
    lose_events(&mut workspace, |_| ());
    std::fs::remove_file(workspace.get_path("plan.json")).unwrap();
    let cluster = workspace.cluster.as_ref().unwrap();
    let client = Client::new(&cluster.genesis, &cluster.topology, ClientConfig::default()).unwrap();
    let [mut lagging_feed, mut running_feed] = lose_events(&mut workspace, |workspace| {
        workspace.run_command("order sell 0.1 BTC-USD -p 100 -a 1");
        let mut feeds = [(); 2].map(|()| client.subscribe_market(ShardId(0), 1));
        feeds[1].next_update().wait().unwrap();
        feeds
    });
    workspace.run_command("order sell 0.1 BTC-USD -p 200 -a 1");
    running_feed.next_update().wait().unwrap_err();
    let price = lagging_feed.next_update().wait().unwrap().changes[0].price;
    assert_eq!(client.get_directory().find_pair("BTC-USD").unwrap().format_price(price), "200");
}

#[test]
fn feed_resumes_by_index_after_a_key_rotation() {
    let mut workspace = Workspace::start_funded_cluster();
    crate::committee::rotate_keys(&mut workspace, "successor", 0);
    for _ in 0..3 {
        workspace.run_command("order sell 0.1 BTC-USD -p 100 -a 1");
    }
    workspace.assert_result("watch changes BTC-USD -n 1 --from 3", json!({"feed_index": 3}));
}
