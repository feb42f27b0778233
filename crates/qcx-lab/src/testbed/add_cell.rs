//! The procedure that moves shards to new cells with one plan, and back with another.

use super::procedures::{
    STEP_TIMEOUT, approve_proposal, fetch_status, record_receipt, resubmit_rows, run_command,
    wait_until,
};
use anyhow::{Result, ensure};
use qcx_cluster::{Cluster, Node};
use qcx_node::ReplicaState;
use qcx_protocol::{GroupId, OPERATOR_COUNT, ShardId};
use qcx_reference::ClientLog;
use qcx_workload::Workload;
use std::time::{Duration, Instant};

/// The first cell keeps its share of the shards.
const CELL_COUNT: u16 = 3;
const CRASHING_OPERATOR_INDEX: usize = 2;
/// The least time for which each placement carries the load.
const TRADING_DURATION: Duration = Duration::from_secs(1);

/// Returns the record of the plans' events, which no client of the workload receives.
pub fn add_and_remove_cells(cluster: &mut Cluster, workload: &Workload) -> Result<ClientLog> {
    let shard_count = cluster.genesis.shard_groups.len() as u16;
    ensure!(shard_count >= CELL_COUNT, "add-cell needs at least {CELL_COUNT} shards");
    let mut log = ClientLog::default();
    for cell in 1..CELL_COUNT {
        let shards = (cell..shard_count).step_by(CELL_COUNT.into()).map(ShardId);
        let group = cluster.define_group(shards.collect())?;
        for source_index in 0..OPERATOR_COUNT {
            cluster.add_node(source_index, group)?;
        }
    }
    distribute_topology(cluster)?;
    for node in &mut cluster.nodes[OPERATOR_COUNT..] {
        run_command(node, "init --new-group")?;
        node.start()?;
    }
    let submission = approve_plan(cluster)?;
    let crashing_operator = cluster.nodes[CRASHING_OPERATOR_INDEX].info.operator;
    cluster.iter_operator_nodes(crashing_operator).try_for_each(Node::kill)?;
    submit_plan(cluster, &submission, "first-receipts", &mut log)?;
    check_old_receipts(cluster, workload)?;

    let group = cluster.define_group((0..shard_count).map(ShardId).collect())?;
    (0..OPERATOR_COUNT).try_for_each(|index| cluster.add_replica(index, group))?;
    distribute_topology(cluster)?;
    for node in &mut cluster.nodes[..OPERATOR_COUNT] {
        node.stop()?;
        run_command(node, "init --new-group")?;
        node.start()?;
        node.wait_until_ready(STEP_TIMEOUT)?;
    }
    let submission = approve_plan(cluster)?;
    submit_plan(cluster, &submission, "second-receipts", &mut log)?;
    check_old_receipts(cluster, workload)?;
    Ok(log)
}

fn distribute_topology(cluster: &mut Cluster) -> Result<()> {
    for node in &mut cluster.nodes {
        node.override_topology(&cluster.topology)?;
        if node.find_pid()?.is_some() {
            node.reload_topology()?;
        }
    }
    Ok(())
}

fn approve_plan(cluster: &Cluster) -> Result<String> {
    for node in &cluster.nodes {
        wait_until(node, "ready or awaiting_shard", || {
            Ok(fetch_status(node).is_ok_and(|status| {
                matches!(status.state, ReplicaState::Ready | ReplicaState::AwaitingShard)
            }))
        })?;
    }
    approve_proposal(cluster, "admin move-shards")
}

/// Also starts the nodes that are down.
fn submit_plan(
    cluster: &mut Cluster,
    submission: &str,
    directory_name: &str,
    log: &mut ClientLog,
) -> Result<()> {
    let started_at = Instant::now();
    run_command(&cluster.nodes[0], &format!("{submission} --receipt {directory_name}/"))?;
    eprintln!("The plan executed in {:.1?}", started_at.elapsed());
    std::thread::sleep(TRADING_DURATION);
    cluster.start()?;
    let directory = &cluster.nodes[0].directory;
    std::fs::remove_file(directory.join("proposal.json"))?;
    for entry in std::fs::read_dir(directory.join(directory_name))? {
        record_receipt(log, &entry?.path())?;
    }
    Ok(())
}

fn check_old_receipts(cluster: &Cluster, workload: &Workload) -> Result<()> {
    for header in resubmit_rows(cluster, workload)? {
        ensure!(!GroupId::is_added(header.group), "an old event has a receipt of {header:?}");
    }
    Ok(())
}
