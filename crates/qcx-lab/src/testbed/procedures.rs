//! The procedures of docs/operations.md, performed with the `qcx` commands that operators use.

use super::add_cell::add_and_remove_cells;
use super::rolling_upgrade::RollingUpgrade;
use anyhow::{Context, Result, ensure};
use qcx_client::{Account, Client, ClientConfig, Wait};
use qcx_cluster::{AuthorityRole, Cluster, Node, fetch_endpoint, list_authority_key_paths};
use qcx_node::{GroupStatus, NodeConfig, NodeStatus};
use qcx_protocol::header::Header;
use qcx_protocol::outcome::Record;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::{GroupId, OPERATOR_COUNT, OperatorId, SecretKey, ShardId, Timestamp};
use qcx_reference::{ClientLog, SendInterval};
use qcx_storage::DirectoryDisk;
use qcx_storage::names::FileName;
use qcx_workload::{AccountKeys, Row, Workload};
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

pub const WARM_UP_EVENT_COUNT: u64 = 1000;
const RESUBMITTED_ROW_COUNT: usize = 100;
pub(super) const STEP_TIMEOUT: Duration = Duration::from_secs(60);
const CRASH_DELAY: Duration = Duration::from_secs(10);
const CRASH_DURATION: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Procedure {
    /// Restart each operator in turn
    RollingRestart,
    /// Upgrade each operator in turn to --next-executable, roll one back, and activate its rules
    RollingUpgrade,
    /// Move group 1 to four new nodes, two with its data and two with empty disks
    MoveGroup,
    /// Move two thirds of the shards to two new cells while an operator crashes, and then move them back
    AddCell,
    /// Change every seat in turn: two key rotations, a successor with an empty disk, and one that follows first
    ReplaceOperators,
    /// Resubmit order IDs whose batches are only in the archive
    ResubmitFromArchive,
    /// Archive many small files, and compare restarts, lookups and audits with those of the young venue
    LongHistory,
    /// Wipe one operator, and kill another 10 s later, while the first still copies history
    LostDiskAndCrash,
    /// Wipe two operators at once, and resume with `qcx recover`
    TwoLostDisks,
}

impl Procedure {
    /// Gives each node a private configuration directory, and so its own committee file.
    pub fn configure_nodes(self, cluster: &Cluster) -> Result<()> {
        ensure!(cluster.nodes.len() == OPERATOR_COUNT, "procedures need one node per operator");
        ensure!(
            self != Self::MoveGroup || cluster.genesis.list_groups().len() > 1,
            "move-group needs at least 2 groups"
        );
        for node in &cluster.nodes {
            qcx_config::save_genesis(&node.directory.join("genesis.toml"), &cluster.genesis)?;
            let genesis_file = format!("../{}/genesis.toml", node.name());
            node.override_config(&toml::toml!(genesis_file = genesis_file))?;
            if self == Self::ResubmitFromArchive {
                fs::create_dir(node.directory.join("archive"))?;
                node.override_config(&toml::toml! {
                    archive = { location = "archive", retained_local_bytes = 0 }
                    replica = { history = { segment_bytes = 262144 } }
                })?;
            }
        }
        Ok(())
    }

    /// Returns the record of the events that the procedure itself executed.
    pub fn run_steps(
        self,
        cluster: &mut Cluster,
        workload: &Workload,
        upgrade: Option<&RollingUpgrade>,
    ) -> Result<ClientLog> {
        let mut operators = OperatorId::ALL.into_iter();
        match self {
            Self::RollingRestart => restart_nodes(cluster),
            Self::RollingUpgrade => {
                return upgrade
                    .expect("the arguments require --next-executable")
                    .run_steps(cluster);
            }
            Self::MoveGroup => operators.try_for_each(|operator| move_replica(cluster, operator)),
            Self::ReplaceOperators => {
                operators.try_for_each(|seat| replace_operator(cluster, seat))?;
                // The cluster's directory has no committee file, and all its TLS keys are retired.
                run_command(&cluster.nodes[0], "markets --cluster ../..")
            }
            Self::ResubmitFromArchive => resubmit_from_archive(cluster, workload),
            Self::LongHistory => unreachable!("LongHistory::run_steps runs it"),
            Self::LostDiskAndCrash => crash_during_backfill(cluster),
            Self::TwoLostDisks => recover_two_lost_disks(cluster),
            Self::AddCell => return add_and_remove_cells(cluster, workload),
        }?;
        Ok(ClientLog::default())
    }
}

/// Runs `qcx` in the node's directory.
pub fn run_command(node: &Node, arguments: &str) -> Result<()> {
    let output = Command::new(&node.command.executable)
        .args(arguments.split_whitespace())
        .envs([("QCX_CLUSTER", "."), ("QCX_TIMEOUT", "60s")])
        .envs(node.command.environment.clone())
        .current_dir(&node.directory)
        .output()?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`qcx {arguments}` failed for {}: {error}", node.name());
    Ok(())
}

/// Proposes `command` with node 0's `qcx`, and returns the arguments that submit the approved file.
pub(super) fn approve_proposal(cluster: &Cluster, command: &str) -> Result<String> {
    let node = &cluster.nodes[0];
    run_command(node, &format!("{command} --propose proposal.json --cluster ../.."))?;
    let key_paths = list_authority_key_paths("../..".as_ref(), AuthorityRole::Administrator);
    let format_arguments =
        |path: &Path| format!("proposal.json --key {} --cluster ../..", path.display());
    for path in &key_paths {
        run_command(node, &format!("approve -y {}", format_arguments(path)))?;
    }
    Ok(format!("submit {}", format_arguments(&key_paths[0])))
}

/// Adds the events of the receipt file at `path` to `log`, as sent at an unknown time.
pub(super) fn record_receipt(log: &mut ClientLog, path: &Path) -> Result<()> {
    let Receipt { update, certificate, .. } = serde_json::from_slice(&fs::read(path)?)?;
    for record in &update.records {
        if let Record::Executed { event, .. } = record {
            let interval = SendInterval { started_at: Timestamp::ZERO, completed_at: None };
            log.record_send(interval, update.shard, update.account, event);
        }
    }
    log.record_update(u32::MAX, Timestamp::MAX, &certificate.header, &update);
    Ok(())
}

/// Returns a function that opens a row's account on a new client, and finds the row's shard.
pub(super) fn connect_workload_accounts(
    cluster: &Cluster,
) -> Result<impl Fn(&Row) -> Result<(Account, ShardId)>> {
    let client = Client::new(&cluster.genesis, &cluster.topology, ClientConfig::default())?;
    let client = client.with_timeout(STEP_TIMEOUT);
    let custodian_keys = cluster.load_authority_keys(AuthorityRole::Custodian)?;
    let account_keys = AccountKeys::new(&client.cluster_id(), &custodian_keys[0]);
    Ok(move |row: &Row| {
        let market = cluster.genesis.markets.iter().find(|market| market.pair == row.pair);
        let shard = market.context("the row's pair is not listed")?.shard;
        let key = SecretKey::from_seed(&account_keys.derive_seed(row.account));
        Ok((client.open_account(row.account, key).without_chaining(), shard))
    })
}

pub fn fetch_status(node: &Node) -> Result<NodeStatus> {
    Ok(serde_json::from_str(&fetch_endpoint(&node.info.status_address.to_string(), "/status")?)?)
}

pub(super) fn fetch_groups(node: &Node) -> Result<Vec<GroupStatus>> {
    Ok(fetch_status(node)?.groups)
}

/// Whether all of the node's replicas vote and answer clients. They may still backfill history.
pub(super) fn is_serving(node: &Node) -> bool {
    fetch_groups(node).is_ok_and(|groups| groups.iter().all(|group| group.is_serving))
}

pub(super) fn wait_until(
    node: &Node,
    expected_state: &str,
    mut condition: impl FnMut() -> Result<bool>,
) -> Result<()> {
    let started_at = Instant::now();
    while !condition()? {
        ensure!(
            started_at.elapsed() < STEP_TIMEOUT,
            "{} is not {expected_state} after {STEP_TIMEOUT:?}:\n{}",
            node.name(),
            node.read_log_tail()
        );
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn wait_for_backfill(node: &Node) -> Result<()> {
    let initial_groups = fetch_groups(node)?;
    wait_until(node, "backfilled", || {
        Ok(fetch_groups(node)?.iter().zip(&initial_groups).all(|(group, initial)| {
            group.history.missing_batch_count == 0
                && group.history.stored_height >= initial.ordering.committed_height
        }))
    })
}

pub fn audit_nodes(cluster: &Cluster) -> Result<()> {
    let started_at = Instant::now();
    let audit_node = |node| wait_for_backfill(node).and_then(|()| run_command(node, "audit"));
    std::thread::scope(|scope| {
        let threads =
            Vec::from_iter(cluster.nodes.iter().map(|node| scope.spawn(move || audit_node(node))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("audit_node does not panic"))
    })?;
    eprintln!("The audits took {:.1?}", started_at.elapsed());
    Ok(())
}

fn restart_nodes(cluster: &mut Cluster) -> Result<()> {
    for node in &mut cluster.nodes {
        node.restart()?;
        node.wait_until_ready(STEP_TIMEOUT)?;
    }
    Ok(())
}

/// A minimal rate makes the backfill as slow as that of a long history.
fn crash_during_backfill(cluster: &mut Cluster) -> Result<()> {
    let [survivor, _, crashing, replaced] = &mut cluster.nodes[..] else {
        unreachable!("configure_nodes requires one node per operator")
    };
    let set_backfill_rate = |node: &Node, bytes_per_second: u64| {
        let setting = format!("replica.history.backfill_bytes_per_second = {bytes_per_second}");
        anyhow::Ok(node.override_config(&setting.parse()?)?)
    };
    let config = NodeConfig::load(&replaced.config_path())?;
    wait_until(survivor, "past two checkpoints", || {
        Ok(fetch_groups(survivor)?.iter().all(|group| group.checkpoints.written_count >= 2))
    })?;
    set_backfill_rate(replaced, 1)?;
    replaced.wipe()?;
    replaced.start()?;
    std::thread::sleep(CRASH_DELAY);
    wait_until(replaced, "serving", || Ok(is_serving(replaced)))?;
    crashing.kill()?;
    std::thread::sleep(CRASH_DURATION);
    let missing_count: u64 =
        fetch_groups(replaced)?.iter().map(|group| group.history.missing_batch_count).sum();
    eprintln!("{} has voted in the quorum without {missing_count} batches", replaced.name());
    crashing.start()?;
    crashing.wait_until_ready(STEP_TIMEOUT)?;
    set_backfill_rate(replaced, config.replica.history.backfill_bytes_per_second.get())?;
    replaced.restart()?;
    Ok(replaced.wait_until_ready(STEP_TIMEOUT)?)
}

fn move_replica(cluster: &mut Cluster, operator: OperatorId) -> Result<()> {
    let (group, source_index) = (GroupId(1), operator.index());
    let get_directory = |node: &Node| {
        NodeConfig::load(&node.config_path()).map(|config| config.get_group_directory(group))
    };
    cluster.nodes[source_index].stop()?;
    let source_directory = get_directory(&cluster.nodes[source_index])?;
    let destination = cluster.move_replica(source_index, group)?;
    if source_index.is_multiple_of(2) {
        fs::create_dir(destination.data_directory())?;
        fs::rename(source_directory, get_directory(destination)?)?;
    }
    for node in &mut cluster.nodes {
        node.override_topology(&cluster.topology)?;
        if node.find_pid()?.is_some() {
            node.reload_topology()?;
        }
    }
    cluster.start()?;
    cluster.iter_operator_nodes(operator).try_for_each(|node| wait_for_backfill(node))
}

/// Runs the successor of `seat` as a follower, through a crash, until it has all history.
fn start_successor(cluster: &mut Cluster, seat: OperatorId) -> Result<Node> {
    let key_path = cluster.nodes[seat.index()].directory.join("new/tls.key");
    let key = qcx_config::KeyFile::load(&key_path)?.public_key();
    for node in &cluster.nodes {
        let entry = format!("[[followers]]\nname = 'successor'\ntls_key = '{key}'");
        fs::write(node.directory.join("followers.toml"), entry)?;
    }
    let settings = toml::toml!(seat = (seat.index() as i64));
    let mut follower = cluster.create_follower("successor", &key_path, settings)?;
    follower.override_config(&toml::toml!(genesis_file = "genesis.toml"))?;
    for name in ["genesis.toml", "topology.toml", "committee.toml", "recoveries.toml"] {
        fs::copy(cluster.nodes[0].directory.join(name), follower.directory.join(name))?;
    }
    for _ in 0..2 {
        let started_at = Instant::now();
        follower.kill()?;
        follower.start()?;
        follower.wait_until_ready(STEP_TIMEOUT)?;
        eprintln!("The follower was ready after {:.1?}", started_at.elapsed());
    }
    Ok(follower)
}

fn replace_operator(cluster: &mut Cluster, seat: OperatorId) -> Result<()> {
    let successor = &cluster.nodes[seat.index()];
    let address = successor.info.client_address;
    run_command(successor, &format!("operator --name successor-{seat} --node {address} -o new"))?;
    let proposal = format!("../change-{seat}.json");
    run_command(
        successor,
        &format!("committee propose {proposal} --seat {seat} --operator new/operator.toml"),
    )?;
    let follower = (seat.index() == 2).then(|| start_successor(cluster, seat)).transpose()?;
    let signers = seat.peers().map(|peer| &cluster.nodes[peer.index()]);
    for signer in signers {
        let config: toml::Table = qcx_config::load_toml(&signer.config_path())?;
        let key_path = config["signing_key_file"].as_str().context("invalid signing_key_file")?;
        run_command(signer, &format!("committee sign {proposal} --key {key_path}"))?;
    }
    // The first submission returns only if the other two nodes learn the change from their peer.
    // The retired node is still running.
    for signer in signers {
        let address = signer.info.status_address;
        run_command(signer, &format!("committee submit {proposal} --node {address}"))?;
        wait_until(signer, "disconnected from the retired key", || {
            Ok(fetch_groups(signer)?.iter().all(|group| !group.connected_peers.contains(&seat)))
        })?;
    }
    let node = &mut cluster.nodes[seat.index()];
    node.stop()?;
    run_command(node, &format!("committee submit {proposal}"))?;
    node.override_config(&toml::toml! {
        signing_key_file = "new/signing.key"
        tls_key_file = "new/tls.key"
    })?;
    if seat.index().is_multiple_of(2) {
        node.wipe()?;
        run_command(node, "init")?;
    }
    if let Some(mut follower) = follower {
        follower.stop()?;
        fs::remove_dir_all(node.data_directory())?;
        fs::rename(follower.data_directory(), node.data_directory())?;
    }
    cluster.start()?;
    wait_for_backfill(&cluster.nodes[seat.index()])
}

fn resubmit_from_archive(cluster: &mut Cluster, workload: &Workload) -> Result<()> {
    // A node publishes its status periodically, so the first one may predate the warm-up.
    let stale_groups = fetch_groups(&cluster.nodes[0])?;
    wait_until(&cluster.nodes[0], "committing", || {
        Ok(fetch_groups(&cluster.nodes[0])?.iter().zip(&stale_groups).all(|(group, stale)| {
            group.ordering.committed_height > stale.ordering.committed_height
        }))
    })?;
    let groups = fetch_groups(&cluster.nodes[0])?;
    for &GroupStatus { group, ref ordering, .. } in &groups {
        for node in &cluster.nodes {
            let directory = NodeConfig::load(&node.config_path())?.get_group_directory(group);
            let disk = DirectoryDisk::open_unlocked(directory)?;
            let is_newer = |file: &FileName| match file {
                FileName::OpenSegment { first_height } => *first_height > ordering.committed_height,
                FileName::SealedSegment { heights } => heights.start > ordering.committed_height,
                _ => true,
            };
            wait_until(node, "archived", || Ok(FileName::list_files(&disk)?.iter().all(is_newer)))?;
        }
    }
    // The restart discards cached batches and open files.
    restart_nodes(cluster)?;
    for header in resubmit_rows(cluster, workload)? {
        let stored_height = groups[usize::from(header.group.0)].ordering.committed_height;
        ensure!(
            header.height <= stored_height,
            "a resubmission has a receipt of height {}; expected at most {stored_height}",
            header.height
        );
    }
    Ok(())
}

/// Submits the first timed rows again, and returns the headers of their original receipts.
pub(super) fn resubmit_rows(cluster: &Cluster, workload: &Workload) -> Result<Vec<Header>> {
    let open_account = connect_workload_accounts(cluster)?;
    let mut resubmissions = Vec::new();
    for row in workload.rows.iter().filter(|row| row.time_us >= 0).take(RESUBMITTED_ROW_COUNT) {
        let (account, shard) = open_account(row)?;
        resubmissions.push((row, account.submit_event(shard, row.to_event())));
    }
    let headers = resubmissions.into_iter().map(|(row, pending)| {
        let execution = pending.wait()?;
        ensure!(execution.is_resubmission, "is_resubmission is false for {row:?}");
        Ok(*execution.update().header())
    });
    headers.collect()
}

fn recover_two_lost_disks(cluster: &mut Cluster) -> Result<()> {
    cluster.nodes[..2].iter_mut().try_for_each(Node::pause)?;
    cluster.nodes[..2].iter_mut().try_for_each(Node::wipe)?;
    for group in cluster.genesis.list_groups() {
        run_command(&cluster.nodes[0], &format!("recover --group {group} --lost-operator 1"))?;
    }
    Ok(cluster.start()?)
}
