use crate::harness::*;
use serde_json::json;

const LOAD: &str = "load --workload . --clients 1 --threads 1";
const ORDERS: &str =
    "time_us,account,pair,action,order_id,side,price,quantity,time_in_force,target_id
-1,7,BTC-USD,place,1,sell,100,1,gtc,
-1,7,BTC-USD,place,2,sell,100,1,gtc,
0,7,BTC-USD,cancel,3,,,,,1
";

fn create_workload() -> Workspace {
    let workspace = Workspace::start_cluster();
    workspace.write_file("deposits.csv", "account,shard,asset,amount\n7,0,BTC,1\n");
    workspace.write_file("orders.csv", ORDERS);
    workspace
}

#[test]
fn account_of_another_owner_is_not_funded() {
    let workspace = create_workload();
    let key = workspace.generate_key("owner.key");
    workspace.run_command(&format!("register {key} -a 7 --shard 0"));
    workspace.assert_error(LOAD, 1, "cannot set up account 7");
    workspace.assert_result("balance -a 7 --key owner.key", json!({"balances": []}));
}

#[test]
fn rejected_preload_rows_are_reported() {
    create_workload().assert_result(LOAD, json!({"preload_rows_failed": 1}));
}
