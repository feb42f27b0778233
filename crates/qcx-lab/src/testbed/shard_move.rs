//! The procedure that moves the busiest shard to its dedicated group.

use super::procedures::{
    STEP_TIMEOUT, approve_proposal, fetch_groups, record_receipt, resubmit_rows, run_command,
    wait_until,
};
use anyhow::{Context, Result, ensure};
use qcx_cluster::Cluster;
use qcx_protocol::OPERATOR_COUNT;
use qcx_reference::ClientLog;
use qcx_workload::Workload;
use std::collections::BTreeMap;
use std::time::Duration;

/// For the clients to read the topology file, connect and log in.
const CLIENT_CONNECT_DELAY: Duration = Duration::from_secs(2);
/// The least time for which the dedicated group carries the load.
const TRADING_DURATION: Duration = Duration::from_secs(2);

/// Returns the record of the move's event, which no client of the workload receives.
pub fn move_busiest_shard(cluster: &mut Cluster, workload: &Workload) -> Result<ClientLog> {
    let pair_shards = BTreeMap::from_iter(
        cluster.genesis.markets.iter().map(|market| (market.pair, market.shard)),
    );
    let mut row_counts = BTreeMap::<_, u64>::new();
    for row in workload.rows.iter().filter(|row| row.time_us >= 0) {
        *row_counts.entry(pair_shards[&row.pair]).or_default() += 1;
    }
    let (shard, _) =
        row_counts.into_iter().max_by_key(|&(_, count)| count).context("no timed row")?;
    for source_index in 0..OPERATOR_COUNT {
        cluster.add_node(source_index, shard.to_dedicated_group())?;
    }
    for node in &mut cluster.nodes[OPERATOR_COUNT..] {
        node.override_topology(&cluster.topology)?;
        run_command(node, "init --new-dedicated-group")?;
        node.start()?;
    }
    for node in &cluster.nodes[OPERATOR_COUNT..] {
        wait_until(node, "voting", || {
            Ok(fetch_groups(node).is_ok_and(|groups| groups[0].ordering.is_voting))
        })?;
    }
    std::thread::sleep(CLIENT_CONNECT_DELAY);

    let submission = approve_proposal(cluster, &format!("admin move-shard {shard}"))?;
    run_command(&cluster.nodes[0], &format!("{submission} --receipt receipt.json"))?;
    cluster.nodes.iter_mut().try_for_each(|node| node.wait_until_ready(STEP_TIMEOUT))?;
    eprintln!("shard {shard} has moved to group {}", shard.to_dedicated_group());
    for header in resubmit_rows(cluster, workload)? {
        ensure!(
            header.group != shard.to_dedicated_group(),
            "an old event has a receipt of {header:?}"
        );
    }
    std::thread::sleep(TRADING_DURATION);

    let mut log = ClientLog::default();
    record_receipt(&mut log, &cluster.nodes[0].directory.join("receipt.json"))?;
    Ok(log)
}
