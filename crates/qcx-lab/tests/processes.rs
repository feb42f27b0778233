//! Runs `qcx-lab` against real node processes. It needs the `qcx` binary, which
//! `cargo test --workspace` or `cargo build -p qcx` builds.

use qcx_cluster::*;
use qcx_workload::Listing;
use serde_json::Value;
use std::fs;
use std::process::{Command, Output};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::UNIX_EPOCH;

/// A working directory. One exists at a time, so that the clusters fit on two cores.
struct Lab {
    directory: tempfile::TempDir,
    _lock: MutexGuard<'static, ()>,
}

impl Lab {
    fn new() -> Self {
        static LOCK: Mutex<()> = Mutex::new(());
        let lock = LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        Self { directory: tempfile::tempdir().unwrap(), _lock: lock }
    }

    fn try_command(&self, arguments: &str) -> Output {
        let mut command = Command::new(env!("CARGO_BIN_EXE_qcx-lab"));
        command.args(arguments.split_whitespace()).current_dir(&self.directory).output().unwrap()
    }

    fn run_command(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.try_command(arguments);
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(status.success(), "qcx-lab {arguments}\n{stdout}{stderr}");
        stdout
    }

    /// Runs a command, asserts that every event was certified correctly, and returns the report.
    fn run_checked(&self, arguments: &str) -> Value {
        let summary = self.run_command(&format!("{arguments} --report report.json"));
        assert!(summary.len() < 1800, "{summary}");
        let report: Value = serde_json::from_str(&self.read_file("report.json")).unwrap();
        assert_eq!(report["violations"], 0);
        assert_eq!(report["events_certified"], report["events_offered"]);
        assert!(report["checked"]["events"].as_u64() > report["events_offered"].as_u64());
        report
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.directory.path().join(name)).unwrap()
    }

    fn write_file(&self, name: &str, contents: &str) {
        fs::write(self.directory.path().join(name), contents).unwrap();
    }

    /// Writes a workload of one pair in which accounts 1 to 100 are funded.
    fn write_workload(&self, orders: &str) {
        let markets = "pair,base,quote,tick_size,lot_size,shard\nX-USD,X,USD,0.01,0.5,0\n";
        self.write_file("markets.csv", markets);
        let deposits: String = (1..=100)
            .map(|account| format!("{account},0,USD,90000\n{account},0,X,900\n"))
            .collect();
        self.write_file("deposits.csv", &format!("account,shard,asset,amount\n{deposits}"));
        let columns = "time_us,account,pair,action,order_id,side,price,quantity,time_in_force";
        self.write_file("orders.csv", &format!("{columns},target_id\n{orders}"));
    }
}

#[test]
fn ordered_run_exports_fills_and_outcomes() {
    let lab = Lab::new();
    lab.write_workload(
        "-1,1,X-USD,place,1,sell,10.50,2,gtc,\n\
         0,2,X-USD,place,1,sell,10.50,2,gtc,\n\
         0,2,X-USD,place,1,sell,9,2,gtc,\n\
         0,2,X-USD,cancel,2,,,,,7\n\
         0,3,X-USD,place,5,buy,11,2.5,ioc,\n",
    );
    lab.run_checked("bench --workload . --ordered --clients 4 --fills fills --outcomes outcomes");
    assert_eq!(
        lab.read_file("fills"),
        "pair,taker_account,taker_order_id,maker_account,maker_order_id,price,quantity\n\
         X-USD,3,5,1,1,10.5,2\n\
         X-USD,3,5,2,1,10.5,0.5\n"
    );
    // The registrations and deposits have the first 300 sequence numbers.
    assert_eq!(
        lab.read_file("outcomes"),
        "shard,sequence,account,order_id,row,status\n\
         0,301,1,1,0,executed\n\
         0,302,2,1,1,executed\n\
         0,303,2,2,3,rejected\n\
         0,304,3,5,4,executed\n"
    );
}

/// 20,000 orders are sent 100 ms before the kill, and a commit takes several round trips of 200 ms.
/// The leader changes with every view, so each operator is killed in one run.
#[test]
fn killing_any_leader_with_20000_orders_in_flight_loses_and_duplicates_none() {
    let lab = Lab::new();
    let format_order = |index: u32| {
        let (account, number) = (1 + index % 100, 1 + index / 100);
        let side = if account % 2 == 0 { "buy" } else { "sell" };
        format!("400000,{account},X-USD,place,{number},{side},{},1,gtc,\n", 10 + index % 7)
    };
    let orders: String = (0..20_000).map(format_order).collect();
    lab.write_workload(&format!("{orders}1500000,1,X-USD,cancel_all,999,,,,,\n"));
    for operator in 0..4 {
        let report = lab.run_checked(&format!(
            "bench --workload . --clients 4 --rtt-ms 200 --fault kill --fault-operator {operator}"
        ));
        assert_eq!(report["fault"]["events_in_flight"], 20_000);
        assert_eq!(report["checked"]["events"], 300 + 20_001);
    }
}

#[test]
fn every_event_is_certified_once_under_each_crash_fault() {
    let lab = Lab::new();
    for fault in ["kill", "pause", "partition", "wipe"] {
        let report = lab.run_checked(&format!(
            "bench --profile small --rate 500 --seed 1 --clients 4 --fault {fault}"
        ));
        assert_eq!(report["fault"]["name"], fault);
    }
}

#[test]
fn each_replica_can_be_its_own_process() {
    let arguments = "bench --profile small --rate 200 --seconds 1 --seed 2 --clients 2";
    let report = Lab::new().run_checked(&format!("{arguments} --process-per-replica"));
    assert_eq!(report["node_process_count"], 16);
}

#[test]
fn latency_budget_attributes_the_network_delay_to_the_hops_with_messages() {
    let report = Lab::new().run_checked(
        "bench --profile small --rate 200 --seconds 1 --seed 2 --clients 2 --rtt-ms 40",
    );
    let budget = &report["latency_budget"];
    assert_eq!(budget["covered_percent"], 100.0);
    for name in ["vote", "order_vote", "commit", "receipt"] {
        let hop = budget["hops"].as_array().unwrap().iter().find(|hop| hop["name"] == name);
        assert!(hop.unwrap()["fastest_99_percent_ms"].as_f64() > Some(10.0), "{name}: {budget}");
    }
    assert!(report["latency_from_send_ms"]["p50"].as_f64() <= report["latency_ms"]["p50"].as_f64());
}

#[test]
fn each_account_can_have_its_own_client() {
    let report = Lab::new().run_checked(
        "bench --profile small --rate 200 --seconds 1 --seed 2 --client-per-account --threads 2",
    );
    assert_eq!(report["client_count"], 100);
}

#[test]
fn timed_resubmissions_return_their_original_receipts() {
    let report = Lab::new().run_checked(
        "bench --profile retail --rate 1000 --seconds 1 --seed 2 --accounts 40 --shards 64 \
         --resting-orders 500 --clients 2 --no-shared-cache",
    );
    assert!(report["traffic"]["resubmitted_percent"].as_f64() > Some(5.0));
    assert_eq!(report["slowest_events"][0]["latency_ms"], report["latency_with_retries_ms"]["max"]);
    assert!(report["shared_verification_cache"].is_null());
}

#[test]
fn requests_for_metrics_do_not_exclude_readiness_checks() {
    let lab = Lab::new();
    lab.run_command("bench --case status-connections --report report.json");
    let report: Value = serde_json::from_str(&lab.read_file("report.json")).unwrap();
    assert!(report["http"]["max_probe_wait_ms"].is_f64(), "{report}");
}

#[test]
fn isolation_case_reports_both_probes_and_the_restart() {
    let lab = Lab::new();
    lab.run_command("bench --case waiting-reads --report report.json");
    let report: Value = serde_json::from_str(&lab.read_file("report.json")).unwrap();
    for probe in ["same_shard", "other_shard"] {
        assert!(report[probe]["max_order_wait_ms"].as_f64() > Some(0.0), "{report}");
        assert!(report[probe]["max_read_wait_ms"].as_f64() > Some(0.0), "{report}");
    }
    assert!(report["restart_seconds"].as_f64() > Some(0.0), "{report}");
}

#[test]
fn chaos_run_violates_no_invariant() {
    let report = Lab::new().run_checked(
        "chaos --seconds 15 --rate 500 --probes-per-second 100 --seed 3 --clients 4 \
         --max-fault-ms 800 --checkpoint-interval 5000 --no-liveness-check",
    );
    assert_ne!(report["chaos"]["episodes"].as_array().unwrap().len(), 0);
    assert_ne!(report["checked"]["resubmissions"], 0);
}

#[test]
fn records_of_separate_generators_are_checked_together_for_each_group() {
    let lab = Lab::new();
    let workload = "--profile small --rate 500 --seconds 1 --seed 4 --resting-orders 500";
    lab.write_file("markets.csv", &lab.run_command(&format!("markets {workload}")));
    let listing = Listing::read(&lab.directory.path().join("markets.csv")).unwrap();
    let spec = ClusterSpec {
        group_count: 2,
        cell_count: 2,
        ..ClusterSpec::new(listing.assets, listing.markets)
    };
    let (directory, executable) =
        (lab.directory.path().join("venue"), find_qcx_executable().unwrap());
    let mut cluster =
        Cluster::create(&directory, &spec, &executable, ProcessMode::Attached).unwrap();
    cluster.start().unwrap();

    let start_at = UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let send_share = |group: u16, index: u32| {
        lab.run_command(&format!(
            "load {workload} --genesis venue/genesis.toml --topology venue/topology.toml \
             --custodian-key venue/keys/custodian-0.key --custodian-key venue/keys/custodian-1.key \
             --clients 2 --threads 2 --group {group} --share-index {index} --share-count 2 \
             --start-at {start_at} --record record-{group}-{index}"
        ))
    };
    std::thread::scope(|scope| {
        for (group, index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            scope.spawn(move || send_share(group, index));
        }
    });
    let event_counts = [0, 1].map(|group| {
        let report = lab.run_checked(&format!("check record-{group}-0 record-{group}-1"));
        report["events_certified"].as_u64().unwrap()
    });
    assert!(event_counts.iter().all(|&count| count > 0), "{event_counts:?}");
    assert!(event_counts.iter().sum::<u64>().abs_diff(500) < 50, "{event_counts:?}");
    for (records, expected) in [
        ("record-0-1", "expected each index below 2 once"),
        ("record-0-0 record-1-1", "another genesis, workload, group or share count"),
    ] {
        let stderr = lab.try_command(&format!("check {records}")).stderr;
        let stderr = String::from_utf8(stderr).unwrap();
        assert!(stderr.contains(expected), "{stderr}");
    }
}

/// The command also fails if an event is refused, or if the audit of any node fails.
fn run_procedure(name: &str) {
    let load = "--rate 1000 --accounts 40 --resting-orders 200 --clients 4 --threads 1";
    let report = Lab::new().run_checked(&format!("procedure {name} {load}"));
    assert!(report["checked"]["resubmissions"].as_u64() > Some(0));
}

#[test]
fn rolling_restart_refuses_no_order() {
    run_procedure("rolling-restart");
}

/// `.ci/checks/upgrade` builds the executable and runs this test.
#[test]
#[ignore = "needs QCX_NEXT_EXECUTABLE"]
fn rolling_upgrade_with_a_rollback_refuses_no_order() {
    let next_executable = std::env::var("QCX_NEXT_EXECUTABLE").unwrap();
    // With this interval, the node that rolls back loads a checkpoint of the next release.
    run_procedure(&format!(
        "rolling-upgrade --next-executable {next_executable} --checkpoint-interval 1000"
    ));
}

#[test]
fn group_moves_to_new_nodes_while_it_trades() {
    run_procedure("move-group");
}

#[test]
fn single_shard_moves_to_new_nodes_while_it_trades() {
    run_procedure("move-group --shards 3 --groups 3");
}

#[test]
fn shards_move_to_new_cells_and_back_while_they_trade() {
    run_procedure("add-cell --shards 6 --groups 1");
}

#[test]
fn every_operator_is_replaced_while_the_venue_trades() {
    run_procedure("replace-operators");
}

#[test]
fn resubmissions_return_their_original_receipts_from_the_archive() {
    run_procedure("resubmit-from-archive");
}

#[test]
fn long_history_is_found_and_audited_through_listings_and_partitions() {
    run_procedure("long-history --groups 1 --index-files 600 --no-liveness-check");
}

#[test]
fn soak_certifies_every_event_while_it_prunes() {
    let load = "--rate 500 --seconds 5 --accounts 40 --resting-orders 200 --clients 4 --threads 1";
    let sizes = "--checkpoint-interval 2000 --set replica.history.segment_bytes=65536";
    let output = Lab::new().run_command(&format!("soak {load} {sizes} --interval-seconds 1"));
    assert!(output.starts_with("seconds,") && output.lines().count() > 1, "{output}");
}

#[test]
fn lost_disk_and_crash() {
    run_procedure("lost-disk-and-crash --groups 1 --no-liveness-check");
}

#[test]
fn recovery_from_two_lost_disks_loses_no_receipt() {
    run_procedure("two-lost-disks");
}

#[test]
fn overtakes_are_counted_for_each_gap() {
    let output = Lab::new()
        .run_command("overtakes --adversary reorder --gap-us 0,2000 --pairs 50 --rate 100");
    let rows: Vec<Vec<_>> = output.lines().skip(1).map(|line| line.split(',').collect()).collect();
    assert_eq!(rows.len(), 2);
    for (row, gap_us) in rows.iter().zip(["0", "2000"]) {
        assert_eq!(row[..3], ["reorder", gap_us, "50"]);
        assert!(row[3].parse::<usize>().unwrap() < 50, "{output}");
    }
}

#[test]
fn operator_wins_races_only_against_unsealed_orders() {
    for (option, can_win) in [("--sealed", false), ("--unsealed", true)] {
        let output =
            Lab::new().run_command(&format!("races {option} --orders 50 --rate 100 --rtt-ms 40"));
        let row = Vec::from_iter(output.lines().nth(1).unwrap().split(','));
        let [race_count, win_count] = [row[3], row[4]].map(|count| count.parse::<usize>().unwrap());
        assert!(race_count > 0 && (win_count > 0) == can_win, "{output}");
    }
}

#[test]
fn gateway_benchmark_runs_each_measurement() {
    let lab = Lab::new();
    let common = "gateway --shards 2 --accounts 2 --rounds 1 --seconds 2 --rate 100";
    for (options, row_count) in [
        ("--rtt-ms 2", 4),
        ("--race-ms 5 --interfaces websocket", 1),
        ("--cancel-all 1500 --interfaces fix", 1),
        ("--subscribers 20 --levels 5 --interval-ms 100", 1),
    ] {
        let table = lab.run_command(&format!("{common} {options}"));
        assert_eq!(table.lines().count(), 1 + row_count, "{table}");
    }
}

#[test]
fn dormant_accounts_log_in_on_demand_while_new_accounts_deposit_and_read() {
    let report = Lab::new().run_checked(
        "bench --profile dormant --rate 1000 --seconds 2 --accounts 600 --shards 2 \
         --resting-orders 500 --clients 4 --new-accounts-per-second 20 --log-in-on-demand",
    );
    assert!(report["onboarding_latency_ms"]["max"].is_f64());
}
