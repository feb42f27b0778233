//! Seeded sequences of trading and operator procedures, each ended by a disaster recovery.
//!
//! `QCX_RECOVERY_SEEDS="3 4 5"` selects other seeds. A seed fixes the steps, not their timing.
//! Only an even seed has checkpoints, without which no file moves to an archive.

use crate::controls::CUSTODIANS;
use crate::disaster_recovery::{format_approval, join_plan, run_on_nodes};
use crate::harness::*;
use crate::shard_move::start_dedicated_nodes;
use qcx_cluster::{Cluster, Node};
use qcx_protocol::receipt::Receipt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use std::fs;
use std::process::Stdio;
use std::time::Duration;

const RECOVERY_COUNT: usize = 3;
/// Of each account, asset and shard.
const DEPOSIT_AMOUNT: u64 = 1000;
const BASE_ASSETS: [&str; 2] = ["BTC", "SOL"];
const MAX_REMEDY_COUNT: usize = 20;

#[derive(Clone, Copy, Debug)]
enum Step {
    Trade,
    Transfer,
    MoveShard,
    RotateKeys,
    BackUp,
    InterruptBackup,
    DamageHistory,
    RestartNodes,
}

struct ConfirmedCommand {
    command: String,
    outcome: Value,
    receipt: Receipt,
}

struct Scenario {
    cluster: Cluster,
    workspace: Workspace,
    rng: StdRng,
    last_id: u64,
    confirmed_commands: Vec<ConfirmedCommand>,
    /// The receipt IDs of the transfers whose batches a recovery has lost. A final state can keep their debits.
    lost_transfer_ids: Vec<u64>,
    /// While the dedicated group outlasts a lost move: the lowest height from which group 0 has continued.
    lost_move_height: Option<u64>,
}

/// Returns the number that follows `prefix` in `message`.
fn find_number(message: &str, prefix: &str) -> Option<u64> {
    message
        .split_once(prefix)?
        .1
        .split(|character: char| !character.is_ascii_digit())
        .next()?
        .parse()
        .ok()
}

impl Scenario {
    fn start(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let has_checkpoints = seed.is_multiple_of(2);
        let mut workspace = Workspace::start_custom_cluster(|spec| {
            spec.group_count = 2;
            if has_checkpoints {
                spec.checkpoint_interval = 200;
            }
        });
        let mut cluster = workspace.cluster.take().unwrap();
        for (shard, base_asset) in BASE_ASSETS.into_iter().enumerate() {
            for (account, asset) in [(1, base_asset), (2, "USD")] {
                workspace.run_command(&format!(
                    "deposit {DEPOSIT_AMOUNT} {asset} -a {account} --shard {shard}"
                ));
            }
        }
        cluster.stop().unwrap();
        let location = workspace.get_path("archive").display().to_string();
        fs::create_dir(&location).unwrap();
        let overrides = toml::toml! { archive = { location = location, retained_local_bytes = 0 } };
        let has_archive = rng.random::<bool>() || has_checkpoints;
        for node in cluster.nodes.iter().filter(|_| has_archive) {
            node.override_config(&overrides).unwrap();
        }
        run_on_nodes(&workspace, &cluster.nodes, "backup backups");
        cluster.start().unwrap();
        Self {
            cluster,
            workspace,
            rng,
            last_id: 0,
            confirmed_commands: Vec::new(),
            lost_transfer_ids: Vec::new(),
            lost_move_height: None,
        }
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn format_node_command(&self, index: usize, command: &str) -> String {
        format!("{command} --config {} --json", self.cluster.nodes[index].config_path().display())
    }

    /// The error is the message of a refusal.
    fn try_node_command(&self, index: usize, command: &str) -> Result<Value, String> {
        let output = self
            .workspace
            .create_command(&self.format_node_command(index, command))
            .output()
            .unwrap();
        assert!(matches!(output.status.code(), Some(0 | 1)), "qcx {command}: {output:?}");
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        result["error"]["message"].as_str().map(str::to_owned).map_or(Ok(result), Err)
    }

    fn confirm_command(&mut self, command: &str) {
        let id = self.allocate_id();
        let command = format!("{command} --id {id}");
        let outcome = self.workspace.run_command(&format!("{command} --receipt {id}.json"));
        let receipt =
            serde_json::from_str(&self.workspace.read_file(&format!("{id}.json"))).unwrap();
        self.confirmed_commands.push(ConfirmedCommand { command, outcome, receipt });
    }

    fn run_step(&mut self, step: Step) {
        let (index, shard) =
            (self.rng.random_range(0..self.cluster.nodes.len()), self.rng.random_range(0..2));
        println!("{step:?}: node {index}, shard {shard}");
        match step {
            Step::Trade => {
                for (side, account) in [("sell", 1), ("buy", 2)] {
                    let asset = BASE_ASSETS[shard];
                    self.confirm_command(&format!("order {side} 1 {asset}-USD -p 3 -a {account}"));
                }
            }
            Step::Transfer => {
                self.confirm_command(&format!(
                    "transfer 7 USD --from {shard} --to {} -a 2",
                    1 - shard
                ));
            }
            Step::MoveShard if self.cluster.nodes.len() > 4 => {}
            Step::MoveShard => {
                let overrides = toml::toml! { groups = [0, 1] };
                self.cluster
                    .nodes
                    .iter()
                    .for_each(|node| node.override_config(&overrides).unwrap());
                start_dedicated_nodes(&self.workspace, &mut self.cluster);
                self.workspace.run_command("admin move-shards");
            }
            Step::RotateKeys => self.rotate_keys(index % 4),
            Step::BackUp => println!("{:?}", self.try_node_command(index, "backup backups").err()),
            Step::InterruptBackup => {
                let mut command = self
                    .workspace
                    .create_command(&self.format_node_command(index, "backup backups"));
                let _process = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
                std::thread::sleep(Duration::from_millis(self.rng.random_range(0..60)));
            }
            Step::DamageHistory => self.damage_history(index),
            Step::RestartNodes => self.cluster.nodes.iter_mut().try_for_each(Node::kill).unwrap(),
        }
        self.cluster.start().unwrap();
    }

    fn rotate_keys(&mut self, seat: usize) {
        let name = format!("keys-{}", self.allocate_id());
        let Self { workspace, cluster, .. } = self;
        workspace.run_command(&format!("operator --name {name} --node localhost:1 -o {name}"));
        workspace.run_command(&format!(
            "committee propose {name}.json --seat {seat} --operator {name}/operator.toml"
        ));
        for signer in (0..4).filter(|&signer| signer != seat) {
            workspace.run_command(&format!(
                "committee sign {name}.json --key qcx-local/keys/operator-{signer}-signing.key"
            ));
        }
        cluster.nodes.iter_mut().skip(seat).step_by(4).try_for_each(Node::stop).unwrap();
        for node in cluster.nodes.iter().skip((seat + 1) % 4).step_by(4) {
            workspace.run_command(&format!(
                "committee submit {name}.json --node {}",
                node.info.status_address
            ));
        }
        for kind in ["signing", "tls"] {
            let path = workspace.get_path(&format!("qcx-local/keys/operator-{seat}-{kind}.key"));
            fs::rename(workspace.get_path(&format!("{name}/{kind}.key")), path).unwrap();
        }
    }

    /// Flips a bit in a history file, attempts a backup, and then replaces the disk.
    fn damage_history(&mut self, index: usize) {
        let node = &mut self.cluster.nodes[index];
        node.stop().unwrap();
        let directory = node.data_directory().join(format!("group-{}", node.info.groups[0]));
        let mut paths =
            Vec::from_iter(directory.read_dir().unwrap().map(|entry| entry.unwrap().path()));
        paths.retain(|path| {
            path.extension().is_some_and(|name| name == "history" || name == "open")
        });
        paths.sort();
        // The number of files depends on timing, and must not change the later steps.
        let mut rng = StdRng::seed_from_u64(self.rng.random());
        if let Some(path) = paths.choose(&mut rng) {
            let mut bytes = fs::read(path).unwrap();
            bytes.iter_mut().skip(rng.random_range(0..500)).take(1).for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();
        }
        println!("{:?}", self.try_node_command(index, "backup backups").err());
        self.cluster.nodes[index].wipe().unwrap();
    }

    fn list_hosts(&self, group: u64) -> Vec<usize> {
        let is_host =
            |node: &Node| node.info.groups.iter().any(|hosted| u64::from(hosted.0) == group);
        (0..self.cluster.nodes.len()).filter(|&index| is_host(&self.cluster.nodes[index])).collect()
    }

    fn wipe_group(&self, index: usize, group: u64) {
        fs::remove_dir_all(
            self.cluster.nodes[index].data_directory().join(format!("group-{group}")),
        )
        .unwrap();
    }

    /// A dedicated group may have no backup, and no archived file either.
    fn restore_node(&self, index: usize, limit: Option<(u64, u64)>) {
        let options =
            limit.map(|(group, height)| format!("--group {group} --below-height {height}"));
        for location in ["backups", "archive"] {
            let command = format!("restore {location} {}", options.as_deref().unwrap_or_default());
            let Err(message) = self.try_node_command(index, &command) else { return };
            if let Some(height) = find_number(&message, "use --group and pass --below-height ") {
                println!("{message}");
                let (group, requested_height) = limit.unwrap();
                assert!(height < requested_height, "node {index}: {message}");
                let missing_height = find_number(&message, "the batch at height ").unwrap();
                self.assert_batch_is_absent(index, location, group, missing_height);
                return self.restore_node(index, Some((group, height)));
            }
            assert!(index >= 4 && message.contains("holds no backup"), "node {index}: {message}");
        }
    }

    /// Restores `group` without a limit, audits it together with its archive, and wipes it again.
    fn assert_batch_is_absent(&self, index: usize, location: &str, group: u64, height: u64) {
        self.try_node_command(index, &format!("restore {location} --group {group}")).unwrap();
        let audit = format!("audit --group {group} --from-height {height} --to-height {height}");
        let message = self.try_node_command(index, &audit).expect_err("the refusal is false");
        let causes = [
            format!("exceeds the last stored height, {}", height - 1),
            format!("the batch at height {height} is missing"),
        ];
        assert!(causes.iter().any(|cause| message.contains(cause)), "node {index}: {message}");
        self.wipe_group(index, group);
    }

    fn copy_archive(&self, source_seat: usize, seat: usize, group: u64) {
        let cluster_id = self.cluster.genesis.compute_cluster_id();
        let [source, destination] = [source_seat, seat].map(|seat| {
            self.workspace.get_path(&format!("archive/{cluster_id}/operator-{seat}/group-{group}"))
        });
        if source.exists() {
            let _ = fs::remove_dir_all(&destination);
            fs::create_dir_all(&destination).unwrap();
            for entry in source
                .read_dir()
                .unwrap()
                .map(Result::unwrap)
                .filter(|entry| entry.path().is_file())
            {
                fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
            }
        }
    }

    fn apply_remedy(&mut self, message: &str) {
        println!("{message}");
        let height = find_number(message, "--below-height ");
        if let Some(height) = height.filter(|_| message.contains("directory, restore group ")) {
            let group = find_number(message, "directory, restore group ").unwrap();
            for index in self.list_hosts(group) {
                self.wipe_group(index, group);
                self.restore_node(index, Some((group, height)));
            }
        } else if message.contains("no participant has the group to which it moved") {
            let height = self.lost_move_height.expect(message);
            for index in self.list_hosts(0) {
                self.wipe_group(index, 0);
                self.restore_node(index, Some((0, height + 1)));
            }
        } else if let Some(group) = find_number(message, "empty the directories of group ") {
            self.list_hosts(group).into_iter().for_each(|index| self.wipe_group(index, group));
        } else {
            let holder = find_number(message, "a backup of operator ").expect(message) as usize;
            let group = find_number(message, "restore group ").unwrap();
            let limit = height.map(|height| format!("--below-height {height}")).unwrap_or_default();
            let (hosts, location) =
                (self.list_hosts(group), format!("copy-{}", self.allocate_id()));
            self.try_node_command(hosts[holder], &format!("backup {location}")).unwrap();
            let directory = self
                .workspace
                .get_path(&format!("{location}/{}", self.cluster.genesis.compute_cluster_id()));
            let mut previous_path = directory.join(format!("operator-{holder}"));
            for seat in (0..4).filter(|&seat| seat != holder) {
                let path = directory.join(format!("operator-{seat}"));
                fs::rename(std::mem::replace(&mut previous_path, path.clone()), path).unwrap();
                self.wipe_group(hosts[seat], group);
                self.copy_archive(holder, seat, group);
                self.try_node_command(
                    hosts[seat],
                    &format!("restore {location} --group {group} {limit}"),
                )
                .unwrap();
            }
        }
    }

    fn try_recovery(&mut self) -> Result<Value, String> {
        let plan = format!("plan-{}.json", self.allocate_id());
        let run_step = |step| {
            run_on_nodes(
                &self.workspace,
                &self.cluster.nodes,
                &format!("disaster-recovery {step} {plan}"),
            )
        };
        let committee = self.workspace.run_command("committee show");
        join_plan(&self.workspace, &self.cluster.nodes, &plan);
        for index in 0..self.cluster.nodes.len() {
            if let Err(message) =
                self.try_node_command(index, &format_approval(&self.workspace, &plan))
            {
                assert_eq!(self.workspace.run_command("committee show"), committee);
                if index > 0 {
                    run_step("abandon");
                    run_step("abandon");
                }
                return Err(message);
            }
        }
        Ok(run_step("apply"))
    }

    fn recover_from_backups(&mut self) {
        self.cluster.nodes.iter_mut().try_for_each(Node::wipe).unwrap();
        (0..self.cluster.nodes.len()).for_each(|index| self.restore_node(index, None));
        let result = (0..MAX_REMEDY_COUNT)
            .find_map(|_| self.try_recovery().map_err(|message| self.apply_remedy(&message)).ok())
            .expect("the remedies lead to an approved plan");
        println!("{result}");
        let rows = result["groups"].as_array().unwrap();
        if rows[0]["lost_moves"]["0"].is_u64() {
            let height = rows[0]["surviving_height"].as_u64().unwrap();
            self.lost_move_height = Some(self.lost_move_height.unwrap_or(height).min(height));
        }
        self.confirmed_commands.retain(|confirmed| {
            let header = confirmed.receipt.certificate.header;
            let row = rows.iter().find(|row| row["group"] == header.group.0).unwrap();
            let has_survived = header.height <= row["surviving_height"].as_u64().unwrap();
            if !has_survived && confirmed.command.starts_with("transfer") {
                self.lost_transfer_ids.extend(find_number(&confirmed.command, "--id "));
            }
            has_survived
        });
        self.cluster.nodes.iter_mut().try_for_each(Node::start).unwrap();
        if self.cluster.nodes.len() > 4 {
            // The dedicated nodes become ready only after a move. One that has survived needs no plan.
            self.cluster.nodes[..4]
                .iter_mut()
                .for_each(|node| node.wait_until_ready(TIMEOUT).unwrap());
            let output = self.workspace.create_command("admin move-shards").output().unwrap();
            let has_survived = String::from_utf8_lossy(&output.stderr).contains("no added group")
                || String::from_utf8_lossy(&output.stdout).contains("no added group");
            assert!(has_survived || matches!(output.status.code(), Some(0 | 3)), "{output:?}");
            self.lost_move_height.take_if(|_| output.status.success());
        }
        self.cluster.start().unwrap();
    }

    /// Presents each receipt to the custodians, who must approve exactly the debits that have survived.
    fn credit_lost_transfers(&mut self) {
        for id in self.lost_transfer_ids.clone() {
            let proposal = format!("credit-{}.json", self.allocate_id());
            self.workspace.run_command(&format!("credit-transfer {id}.json --propose {proposal}"));
            let run = |command: String| self.workspace.create_command(&command).output().unwrap();
            let is_approved = CUSTODIANS.iter().all(|key| {
                let output = run(format!("approve {proposal} --yes --key {key}"));
                assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
                output.status.success()
            });
            println!("transfer {id} of a lost batch: is_approved = {is_approved}");
            if is_approved {
                let output = run(format!("submit {proposal} --key {}", CUSTODIANS[0]));
                assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
            }
        }
    }

    /// Credits each debit that a shard's state lists and its destination lacks.
    fn credit_listed_transfers(&mut self) {
        for (source, account) in [(0, 1), (0, 2), (1, 1), (1, 2)] {
            let command =
                format!("credit-transfer --from {source} -a {account} --key {}", CUSTODIANS[0]);
            loop {
                let output = self.workspace.create_command(&command).output().unwrap();
                if String::from_utf8_lossy(&output.stderr).contains("no transfer in transit") {
                    break;
                }
                assert!(output.status.success(), "{output:?}");
                println!("shard {source} listed a transfer of account {account} in transit");
            }
        }
    }

    fn check_invariants(&mut self) {
        self.credit_lost_transfers();
        // A debit whose credit is lost needs the custodians. A second credit is rejected.
        for ConfirmedCommand { command, outcome, .. } in &self.confirmed_commands {
            if command.starts_with("transfer") {
                let id = find_number(command, "--id ").unwrap();
                let output = self
                    .workspace
                    .create_command(&format!("credit-transfer {id}.json"))
                    .output()
                    .unwrap();
                assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
            }
            let repeated = self.workspace.run_command(command);
            assert!(outcome["sequence"].is_u64());
            for field in ["sequence", "fills"] {
                assert_eq!(repeated[field], outcome[field], "qcx {command}");
            }
        }
        self.credit_listed_transfers();
        let balances =
            [1, 2].map(|account| self.workspace.run_command(&format!("balance -a {account}")));
        let rows = balances.iter().flat_map(|result| result["balances"].as_array().unwrap());
        for (asset, deposit_count) in [("BTC", 1), ("SOL", 1), ("USD", 2)] {
            let amounts = rows
                .clone()
                .filter(|row| row["asset"] == asset)
                .flat_map(|row| [&row["available"], &row["reserved"]]);
            let total: u64 =
                amounts.map(|amount| amount.as_str().unwrap().parse::<u64>().unwrap()).sum();
            assert_eq!(total, deposit_count * DEPOSIT_AMOUNT, "{asset}: {}", json!(balances));
        }
        self.cluster.stop().unwrap();
        run_on_nodes(&self.workspace, &self.cluster.nodes, "audit");
        self.cluster.start().unwrap();
    }
}

#[test]
fn random_procedures_conserve_assets_and_surviving_outcomes() {
    use Step::*;
    for seed in std::env::var("QCX_RECOVERY_SEEDS").as_deref().unwrap_or("1 2").split_whitespace() {
        println!("seed {seed}");
        let mut scenario = Scenario::start(seed.parse().unwrap());
        for _ in 0..RECOVERY_COUNT {
            let mut steps = [Trade, Transfer, BackUp].repeat(3);
            let faults =
                [MoveShard, RotateKeys, RotateKeys, InterruptBackup, DamageHistory, RestartNodes];
            steps.extend(faults.into_iter().filter(|_| scenario.rng.random_bool(0.6)));
            steps.shuffle(&mut scenario.rng);
            steps.into_iter().for_each(|step| scenario.run_step(step));
            scenario.recover_from_backups();
            scenario.check_invariants();
        }
    }
}
