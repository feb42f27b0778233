//! The options that select a node's stored history, and a range of it.

use crate::context::Context;
use crate::describe::format_time;
use crate::report::print_notice;
use anyhow::{Context as _, Result, bail, ensure};
use qcx_archive::Recoveries;
use qcx_client::{Client, ClientConfig, Wait};
use qcx_node::NodeConfig;
use qcx_node::maintenance::{
    GroupDisks, is_awaiting_state, list_started_groups, open_directory_read_only,
    open_groups_read_only,
};
use qcx_protocol::{CommitteeChain, Genesis, GroupId, Height, Timestamp};
use qcx_replica::audit::{Audit, CertifiedHistory};
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, clap::Args)]
pub struct SourceArguments {
    /// The configuration file of the node whose history and archive to read
    #[arg(long = "config", value_name = "FILE", default_value = "node.toml")]
    config_path: PathBuf,
    /// Read this copy of a data directory instead, which needs no private key
    #[arg(
        long,
        value_name = "DIRECTORY",
        requires = "genesis_path",
        conflicts_with = "config_path"
    )]
    data_directory: Option<PathBuf>,
    /// The genesis file for --data-directory
    #[arg(long = "genesis", value_name = "FILE", requires = "data_directory")]
    genesis_path: Option<PathBuf>,
    /// Read only this group
    #[arg(long, value_name = "ID")]
    group: Option<GroupId>,
}

impl SourceArguments {
    /// Returns the selected groups that have a state, with their recoveries. A copy of a data
    /// directory has neither a node that adds groups nor a list of recoveries.
    fn list_groups(&self) -> Result<BTreeMap<GroupId, Recoveries>> {
        if self.data_directory.is_some() {
            return Ok(BTreeMap::new());
        }
        let mut groups = list_started_groups(&NodeConfig::load(&self.config_path)?)?;
        groups.retain(|&group, _| self.group.is_none_or(|selected| selected == group));
        Ok(groups)
    }
}

impl From<PathBuf> for SourceArguments {
    /// Selects all groups of the node with this configuration file.
    fn from(config_path: PathBuf) -> Self {
        Self { config_path, data_directory: None, genesis_path: None, group: None }
    }
}

#[derive(clap::Args)]
pub struct RangeArguments {
    /// Start at this UTC date or time, such as 2030-01-31 or 2030-01-31T16:00:00Z [default: the retention height, or genesis]
    #[arg(long = "from", value_name = "TIME", value_parser = parse_time, group = "start")]
    pub start_time: Option<Timestamp>,
    /// End before this UTC date or time [default: the last stored batch]
    #[arg(long = "to", value_name = "TIME", value_parser = parse_time, group = "end")]
    pub end_time: Option<Timestamp>,
    /// Start with the batch at this height of one group
    #[arg(long = "from-height", value_name = "HEIGHT", group = "start")]
    first_height: Option<Height>,
    /// End with the batch at this height of one group
    #[arg(long = "to-height", value_name = "HEIGHT", group = "end")]
    last_height: Option<Height>,
}

impl RangeArguments {
    pub fn has_start(&self) -> bool {
        self.start_time.is_some() || self.first_height.is_some()
    }
}

pub fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    let time = humantime::parse_rfc3339(text)
        .or_else(|_| humantime::parse_rfc3339(&format!("{text}T00:00:00Z")))
        .map_err(|_| "expected a UTC date or time, such as 2030-01-31 or 2030-01-31T16:00:00Z")?;
    Ok(Timestamp::ZERO + time.duration_since(UNIX_EPOCH).unwrap_or_default())
}

fn replay_to_end(history: &mut CertifiedHistory) -> Result<Audit> {
    let last_height = history.last_height();
    let mut audit = Audit::start(history, last_height)?;
    audit.replay_until(history, last_height, |_| {})?;
    Ok(audit)
}

fn have_all_shards_moved(history: &mut CertifiedHistory) -> Result<bool> {
    let (audit, last_height) = (replay_to_end(history)?, history.last_height());
    let state = audit.state();
    // A lagging shard has outcomes that only a later batch holds.
    Ok(state.iter_engines().all(|engine| {
        engine.is_frozen() && state.find_published_height(engine.shard()) == Some(last_height)
    }))
}

pub struct StoredHistory {
    pub genesis: Genesis,
    /// Omits `waiting_groups`.
    pub disks: GroupDisks,
    /// The added groups that have no state on this node yet.
    waiting_groups: Vec<GroupId>,
    /// The result of `SourceArguments::list_groups` before `disks` were opened.
    recoveries: BTreeMap<GroupId, Recoveries>,
    source: SourceArguments,
    /// Those of the `committee.toml` beside the genesis file.
    committees: CommitteeChain,
    /// `None` for a copy of a data directory.
    config: Option<NodeConfig>,
    client: OnceCell<Client>,
    timeout: Duration,
}

impl StoredHistory {
    pub fn open(context: &Context, arguments: &SourceArguments) -> Result<Self> {
        let recoveries = arguments.list_groups()?;
        let (genesis, committee_path, mut disks, config) =
            match (&arguments.data_directory, &arguments.genesis_path) {
                (Some(directory), Some(genesis_path)) => {
                    let genesis = qcx_config::load_genesis(genesis_path)?;
                    let disks = open_directory_read_only(directory, &genesis)?;
                    ensure!(
                        !disks.is_empty(),
                        "{} holds no group-<N> directory",
                        directory.display()
                    );
                    (genesis, qcx_config::get_committee_path(genesis_path), disks, None)
                }
                _ => {
                    let config = NodeConfig::load(&arguments.config_path)?;
                    let genesis = qcx_config::load_genesis(&config.genesis_file)?;
                    let committee_path = qcx_config::get_committee_path(&config.genesis_file);
                    (genesis, committee_path, open_groups_read_only(&config)?, Some(config))
                }
            };
        if let Some(selected) = arguments.group {
            disks.retain(|&group, _| group == selected);
            ensure!(!disks.is_empty(), "the data directory does not hold group {selected}");
        }
        let mut waiting_groups = Vec::new();
        for (&group, disk) in &disks {
            waiting_groups.extend(is_awaiting_state(group, &**disk)?.then_some(group));
        }
        disks.retain(|group, _| !waiting_groups.contains(group));
        let committees = qcx_config::load_committees(&committee_path, &genesis)?;
        let (source, client, timeout) = (arguments.clone(), OnceCell::new(), context.timeout);
        Ok(Self {
            genesis,
            disks,
            waiting_groups,
            recoveries,
            source,
            committees,
            config,
            client,
            timeout,
        })
    }

    /// Opens the same source again if its groups or their recoveries have changed.
    pub fn reopen_if_changed(&self, context: &Context) -> Result<Option<Self>> {
        match self.source.list_groups() {
            Ok(groups) if groups != self.recoveries => Self::open(context, &self.source).map(Some),
            Ok(_) => Ok(None),
            // An operator edits the node's files one after another.
            Err(error) => {
                print_notice(format_args!("warning: cannot list the node's groups: {error:#}"));
                Ok(None)
            }
        }
    }

    pub fn get_recoveries(&self, group: GroupId) -> Recoveries {
        self.recoveries.get(&group).cloned().unwrap_or_default()
    }

    /// A range with an end time is complete only if no shard has moved to a waiting group. So call
    /// it once the other groups have reached that time.
    pub fn check_waiting_groups(&self, range: &RangeArguments) -> Result<()> {
        for &group in &self.waiting_groups {
            let message = format!("group {group} has no state on this node yet");
            ensure!(!self.disks.is_empty(), "{message}; repeat this once the shard has moved");
            ensure!(
                range.end_time.is_none() || self.are_shards_in_sources(group)?,
                "{message}, and its shards may have moved there; wait until it has them, or pass --group"
            );
            print_notice(format_args!("warning: {message}, and is omitted"));
        }
        Ok(())
    }

    /// Whether the stored groups show that every shard of the added `group` is still in its source.
    fn are_shards_in_sources(&self, group: GroupId) -> Result<bool> {
        let Some(config) = &self.config else { return Ok(false) };
        let definitions =
            qcx_config::load_topology(&config.topology_file)?.define_groups(&self.genesis)?;
        let Some(definition) = definitions.iter().find(|other| other.group == group) else {
            return Ok(false);
        };
        let mut shards = Vec::from_iter(definition.iter_shards());
        for &source in self.disks.keys() {
            if definition.iter_shards_of_source(source).next().is_some() {
                let audit = replay_to_end(&mut self.open_group(source)?)?;
                for engine in audit.state().iter_engines().filter(|engine| !engine.is_frozen()) {
                    shards.retain(|&shard| shard != engine.shard());
                }
            }
        }
        Ok(shards.is_empty())
    }

    pub fn open_group(&self, group: GroupId) -> Result<CertifiedHistory<'_>> {
        self.open_group_with(&self.genesis, group)
    }

    /// Like `open_group`, for a result that outlives this value. `genesis` must equal its own.
    pub fn open_group_with<'a>(
        &self,
        genesis: &'a Genesis,
        group: GroupId,
    ) -> Result<CertifiedHistory<'a>> {
        let mut history = CertifiedHistory::open(genesis, group, self.disks[&group].clone())?;
        history.add_committees(&self.committees);
        Ok(history)
    }

    /// Fails unless `history` reaches the end of `range`. The result is empty if no batch is in it.
    pub fn resolve_range(
        &self,
        history: &mut CertifiedHistory,
        range: &RangeArguments,
    ) -> Result<RangeInclusive<Height>> {
        ensure!(
            self.disks.len() == 1 || range.first_height.or(range.last_height).is_none(),
            "each group has its own heights; pass --group with --from-height or --to-height"
        );
        if let Some((start, end)) = range.start_time.zip(range.end_time) {
            ensure!(start < end, "--from must be before --to, which is excluded from the range");
        }
        let last_height = match range.end_time {
            Some(time) => self.find_end_height(history, time)?,
            None => range.last_height.unwrap_or(history.last_height()),
        };
        let stored_height = history.last_height();
        ensure!(
            last_height <= stored_height,
            "--to-height exceeds the last stored height, {stored_height}"
        );
        ensure!(
            range.first_height <= Some(last_height),
            "--from-height exceeds the last height, {last_height}"
        );
        let first_height = match range.start_time {
            Some(time) => history.find_height_before(time)? + 1,
            None => range.first_height.unwrap_or(history.retention_height()).max(1),
        };
        Ok(first_height.min(last_height + 1)..=last_height)
    }

    /// Only a batch at or after `time`, or the move of every shard, proves that no earlier event is absent.
    fn find_end_height(&self, history: &mut CertifiedHistory, time: Timestamp) -> Result<Height> {
        let (mut deadline, mut checked_height) = (None, None);
        loop {
            let height = history.find_height_before(time)?;
            if height < history.last_height() {
                return Ok(height);
            }
            let message = format!(
                "the stored history ends at height {height}, before --to {}",
                format_time(time)
            );
            ensure!(
                time <= Timestamp::ZERO + UNIX_EPOCH.elapsed()?,
                "{message}, which is in the future"
            );
            if checked_height.replace(height) != Some(height) && have_all_shards_moved(history)? {
                return Ok(height);
            }
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + self.timeout);
            match &self.config {
                Some(config) if Instant::now() < deadline => {
                    self.request_block(config, history.group()).context(message)?
                }
                _ => bail!(message),
            }
            std::thread::sleep(POLL_INTERVAL);
            history.refresh_batches()?;
        }
    }

    /// An idle group commits a block only when a read waits for the current time.
    fn request_block(&self, config: &NodeConfig, group: GroupId) -> Result<()> {
        let client = match self.client.get() {
            Some(client) => client,
            None => {
                let committee_changes = self.committees.changes().to_vec();
                let topology = qcx_config::load_topology(&config.topology_file)?;
                let client = Client::new(
                    &self.genesis,
                    &topology,
                    ClientConfig { committee_changes, ..ClientConfig::default() },
                )?;
                self.client.get_or_init(|| client.with_timeout(self.timeout))
            }
        };
        // Any of the shards may have moved to another group, which need not be available.
        let reads =
            self.genesis.list_shards(group).into_iter().map(|shard| client.get_markets(shard));
        let results = futures_util::future::join_all(reads).wait();
        results.into_iter().reduce(Result::or).transpose()?;
        Ok(())
    }
}
