use crate::harness::*;
use serde_json::json;

#[test]
fn market_streams_follow_the_book_through_a_node_failure_and_replay_history() {
    let mut workspace = Workspace::start_funded_cluster();
    let quotes = workspace.start_stream("watch book BTC-USD --levels 1");
    let changes = workspace.start_stream("watch changes BTC-USD --from 1");
    quotes.assert_next(json!({"asks": []}));
    workspace.run_command("order sell 1 BTC-USD -p 100 -a 1");
    workspace.run_command("order sell 1 BTC-USD -p 101 -a 1");
    workspace.cluster.as_mut().unwrap().nodes[2].kill().unwrap();
    let buy = workspace.run_command("order buy 0.25 BTC-USD --market -a 2");

    for quantity in ["1", "0.75"] {
        quotes.assert_next(json!({"asks": [{"price": "100", "quantity": quantity}]}));
    }
    for (feed_index, kind) in [(1, "added"), (2, "added"), (3, "traded")] {
        changes.assert_next(json!({"feed_index": feed_index, "changes": [{"kind": kind}]}));
    }
    let id = format!("T0-{}-0", buy["sequence"]);
    assert_eq!(buy["fills"][0]["trade_id"], id);
    let trade = json!({"price": "100", "quantity": "0.25", "resting_side": "sell", "trade_id": id});
    let expected =
        json!({"changes": [trade], "time": buy["time"], "header_time": buy["header_time"]});
    workspace.assert_result("watch trades BTC-USD --from 1 --count 1", expected);
}

#[test]
fn the_account_feed_reports_fills_expiry_and_the_dead_man_switch() {
    let workspace = Workspace::start_funded_cluster();
    let feed = workspace.start_stream("watch account -a 1 --pair BTC-USD --from 2");
    let assert_record = |expected| feed.assert_next(json!({"records": [expected]}));
    assert_record(json!({"action": "deposit"}));
    workspace
        .run_command("order sell 1 BTC-USD -p 100 -a 1 --id 1 --good-till 2200-01-01T00:00:00Z");
    assert_record(json!({"good_till": "2200-01-01T00:00:00.000000Z"}));
    workspace.run_command("order buy 0.25 BTC-USD --market -a 2");
    assert_record(json!({"type": "maker_fill", "id": 1, "open_quantity": "0.75"}));

    workspace.run_command("order sell 1 BTC-USD -p 200 -a 1 --id 2 --good-till 5s");
    assert_record(json!({"id": 2, "status": "open"}));
    assert_record(json!({"id": 2, "cause": "expired"}));

    let get_deadline =
        || workspace.run_command("dead-man-switch status -a 1")["switches"][0]["deadline"].take();
    for (command, timeout_ms) in [("arm 1h", Some(3_600_000)), ("disarm", None)] {
        workspace.run_command(&format!("dead-man-switch {command} --shard 0 -a 1"));
        assert_record(json!({"timeout_ms": timeout_ms}));
        assert_eq!(get_deadline().is_string(), timeout_ms.is_some());
    }
    workspace.run_command("dead-man-switch arm 1s --shard 0 -a 1");
    assert_record(json!({"timeout_ms": 1000}));
    assert_record(json!({"id": 1, "cause": "dead_man_switch"}));
}

#[test]
fn stream_that_needs_a_new_listing_outlasts_an_outage() {
    let mut workspace = Workspace::start_funded_cluster();
    let mut cluster = workspace.cluster.take().unwrap();
    workspace.run_command("order sell 1 BTC-USD -p 100 -a 1");
    let streams = ["account -a 2 --shard 0 --from 2", "changes BTC-USD --from 1"].map(|name| {
        let stream = workspace.start_stream(&format!("watch {name} --timeout 5s"));
        stream.read_next();
        stream
    });
    // The streams receive the following updates only during the outage.
    streams.iter().for_each(|stream| stream.send_signal("STOP"));
    workspace.run_command("admin set-tick-size BTC-USD 2");
    workspace.run_command("order buy 1 BTC-USD -p 50 -a 2");
    workspace.run_command("balance -a 2 --shard 0");
    cluster.nodes.iter_mut().for_each(|node| node.pause().unwrap());
    streams.iter().for_each(|stream| stream.send_signal("CONT"));
    std::thread::sleep(std::time::Duration::from_secs(7));
    cluster.nodes.iter_mut().for_each(|node| node.resume().unwrap());

    streams[0].assert_next(json!({"records": [{"price": "50"}]}));
    for price in ["100", "50"] {
        streams[1].assert_next(json!({"changes": [{"price": price}]}));
    }
}
