//! A seeded sequence of faults within the fault model: the next fault begins only when every node
//! votes again. A disk is erased only when `/ready` succeeds on the other operators' nodes.

use super::Testbed;
use super::procedures::{fetch_groups, is_serving};
use super::recovery_deadline::RecoveryDeadline;
use anyhow::{Context, Result, bail};
use clap::ValueEnum;
use qcx_cluster::Node;
use qcx_protocol::OperatorId;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use walkdir::WalkDir;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum ChaosFault {
    /// SIGKILL of one operator, and a restart from its disk
    Crash,
    /// Graceful shutdown and restart of one operator
    Restart,
    /// SIGSTOP and SIGCONT of one operator
    Pause,
    /// One operator is cut off from its peers and the clients
    Isolate,
    /// One operator is cut off from its peers, but clients reach it
    IsolateFromPeers,
    /// One operator restarts with an empty disk
    Wipe,
    /// One operator restarts with an earlier copy of its disk
    Rollback,
    /// One operator restarts with one inverted byte on its disk
    Corrupt,
    /// A 2-2 partition of the operators
    Split,
    /// SIGKILL of all operators, and a restart from their disks
    CrashAll,
}

impl ChaosFault {
    pub fn prevents_quorum(self) -> bool {
        matches!(self, Self::Split | Self::CrashAll)
    }
}

/// Times are seconds from the start of the timed phase.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Episode {
    pub fault: ChaosFault,
    pub operator: OperatorId,
    pub started_at: f64,
    pub healed_at: f64,
    pub recovered_at: f64,
}

/// A fault that is drawn and not yet injected.
#[derive(Clone, Copy)]
struct PendingFault {
    fault: ChaosFault,
    operator: OperatorId,
    deadline: RecoveryDeadline,
}

enum State {
    Healthy { until: f64 },
    Pending(PendingFault),
    Faulty(Episode),
    Recovering(Episode, RecoveryDeadline),
}

pub struct Nemesis {
    random: ChaCha8Rng,
    faults: Vec<ChaosFault>,
    max_fault_seconds: f64,
    state: State,
    pub episodes: Vec<Episode>,
}

impl Nemesis {
    /// `faults` is not empty.
    pub fn new(faults: Vec<ChaosFault>, max_fault_duration: Duration, seed: u64) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            faults,
            max_fault_seconds: max_fault_duration.as_secs_f64(),
            state: State::Healthy { until: 0.5 },
            episodes: Vec::new(),
        }
    }

    pub fn is_healthy(&self) -> bool {
        matches!(self.state, State::Healthy { .. })
    }

    /// Without `may_inject`, it ends the current fault and begins no other.
    pub fn advance_time(
        &mut self,
        testbed: &mut Testbed,
        now: f64,
        may_inject: bool,
    ) -> Result<()> {
        match self.state {
            State::Healthy { until } if may_inject && now >= until => {
                // Each fault occurs once before any repeats.
                let position = self.episodes.len() % self.faults.len();
                if position == 0 {
                    self.faults.shuffle(&mut self.random);
                }
                let pending = PendingFault {
                    fault: self.faults[position],
                    operator: OperatorId::ALL[self.random.random_range(0..OperatorId::ALL.len())],
                    deadline: start_deadline(testbed, now),
                };
                self.inject_when_ready(testbed, pending, now)?;
            }
            State::Pending(pending) if may_inject => {
                self.inject_when_ready(testbed, pending, now)?
            }
            State::Pending(_) => self.state = State::Healthy { until: now },
            State::Faulty(episode) if !may_inject || now >= episode.healed_at => {
                heal_fault(testbed, &episode)?;
                let deadline = match episode.fault {
                    // Only a node that has lost its log backfills before it votes.
                    ChaosFault::Wipe | ChaosFault::Rollback | ChaosFault::Corrupt => {
                        start_deadline(testbed, now)
                    }
                    _ => RecoveryDeadline::new(0, now),
                };
                self.state = State::Recovering(Episode { healed_at: now, ..episode }, deadline);
            }
            State::Recovering(episode, deadline) => {
                self.check_recovery(testbed, episode, deadline, now)?
            }
            State::Healthy { .. } | State::Faulty(_) => {}
        }
        Ok(())
    }

    fn inject_when_ready(
        &mut self,
        testbed: &mut Testbed,
        mut pending: PendingFault,
        now: f64,
    ) -> Result<()> {
        let PendingFault { fault, operator, .. } = pending;
        let is_awaited = |node: &&Node| node.info.operator != operator && !node.is_ready();
        if matches!(fault, ChaosFault::Wipe | ChaosFault::Rollback)
            && let Some(node) = testbed.cluster.nodes.iter().find(is_awaited)
        {
            pending.deadline.record_count(node.info.status_address, count_backfilled(node)?, now);
            check_deadline(&pending.deadline, node, now)?;
            self.state = State::Pending(pending);
            return Ok(());
        }
        let healed_at = now + self.max_fault_seconds * self.random.random::<f64>();
        let episode = Episode { fault, operator, started_at: now, healed_at, recovered_at: now };
        self.inject_fault(testbed, &episode)?;
        self.state = State::Faulty(episode);
        Ok(())
    }

    fn check_recovery(
        &mut self,
        testbed: &mut Testbed,
        episode: Episode,
        mut deadline: RecoveryDeadline,
        now: f64,
    ) -> Result<()> {
        if let Some(failure) = testbed.list_exited_nodes(None)?.first() {
            bail!("after {episode:.2?}, {failure}");
        }
        match testbed.cluster.nodes.iter().find(|node| !is_serving(node)) {
            Some(node) => {
                // A node that is starting does not answer.
                if let Ok(batch_count) = count_backfilled(node) {
                    deadline.record_count(node.info.status_address, batch_count, now);
                }
                check_deadline(&deadline, node, now)
                    .with_context(|| format!("after {episode:.2?}"))?;
                self.state = State::Recovering(episode, deadline);
            }
            None => {
                eprintln!(
                    "{:.2?}",
                    self.episodes.push_mut(Episode { recovered_at: now, ..episode })
                );
                let pause = self.max_fault_seconds * self.random.random::<f64>() / 2.0;
                self.state = State::Healthy { until: now + pause };
            }
        }
        Ok(())
    }

    fn inject_fault(&mut self, testbed: &mut Testbed, episode: &Episode) -> Result<()> {
        let operator = episode.operator;
        match episode.fault {
            ChaosFault::Crash => testbed.control_operator(operator, Node::kill),
            ChaosFault::Restart => testbed.control_operator(operator, Node::stop),
            ChaosFault::Pause => testbed.control_operator(operator, Node::pause),
            ChaosFault::Wipe => testbed.control_operator(operator, Node::wipe),
            ChaosFault::Isolate => testbed.block_routes(|route| route.has_endpoint(operator)),
            ChaosFault::IsolateFromPeers => {
                testbed.block_routes(|route| route.source.is_some() && route.has_endpoint(operator))
            }
            ChaosFault::Split => {
                let side = [operator, operator.peers()[self.random.random_range(0..3)]];
                testbed.block_routes(|route| {
                    (route.source).is_some_and(|source| {
                        side.contains(&source) != side.contains(&route.destination)
                    })
                })
            }
            ChaosFault::CrashAll => {
                testbed.cluster.nodes.iter_mut().try_for_each(Node::pause)?;
                Ok(testbed.cluster.nodes.iter_mut().try_for_each(Node::kill)?)
            }
            ChaosFault::Rollback => {
                testbed.cluster.iter_operator_nodes(operator).try_for_each(|node| {
                    node.kill()?;
                    copy_directory(&node.data_directory(), &get_backup_directory(node))?;
                    Ok(node.start()?)
                })
            }
            ChaosFault::Corrupt => {
                testbed.cluster.iter_operator_nodes(operator).try_for_each(|node| {
                    node.kill()?;
                    invert_random_byte(&node.data_directory(), self.random.random())
                })
            }
        }
    }
}

fn start_deadline(testbed: &Testbed, now: f64) -> RecoveryDeadline {
    let history_lengths = (testbed.cluster.nodes.iter())
        .filter_map(|node| fetch_groups(node).ok())
        .map(|groups| groups.iter().map(|group| group.history.stored_height).sum());
    RecoveryDeadline::new(history_lengths.max().unwrap_or(0), now)
}

fn count_backfilled(node: &Node) -> Result<u64> {
    Ok(fetch_groups(node)?.iter().map(|group| group.history.backfilled_batch_count).sum())
}

fn check_deadline(deadline: &RecoveryDeadline, node: &Node, now: f64) -> Result<()> {
    (deadline.check_time(now))
        .with_context(|| format!("{} is not ready:\n{}", node.name(), node.read_log_tail()))
}

fn heal_fault(testbed: &mut Testbed, episode: &Episode) -> Result<()> {
    use ChaosFault::*;
    match episode.fault {
        Crash | Restart | Wipe | Corrupt => testbed.control_operator(episode.operator, Node::start),
        Pause => testbed.control_operator(episode.operator, Node::resume),
        Isolate | IsolateFromPeers | Split => testbed.block_routes(|_| false),
        CrashAll => Ok(testbed.cluster.nodes.iter_mut().try_for_each(Node::start)?),
        Rollback => testbed.cluster.iter_operator_nodes(episode.operator).try_for_each(|node| {
            node.wipe()?;
            fs::rename(get_backup_directory(node), node.data_directory())?;
            Ok(node.start()?)
        }),
    }
}

fn get_backup_directory(node: &Node) -> PathBuf {
    node.directory.join("data-backup")
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir(path)?;
        } else {
            fs::copy(entry.path(), path)?;
        }
    }
    Ok(())
}

/// Damages a replica's file. The identity files, which are `owner.toml`, are not repairable.
fn invert_random_byte(data_directory: &Path, seed: u64) -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut files = Vec::new();
    for entry in WalkDir::new(data_directory).min_depth(2).sort_by_file_name() {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_file() && metadata.len() > 0 && entry.file_name() != "owner.toml" {
            files.push((entry.into_path(), metadata.len()));
        }
    }
    if let Some((path, length)) = files.choose(&mut random) {
        let file = fs::File::options().read(true).write(true).open(path)?;
        // Preallocated files have their data at the start.
        let offset = (*length as f64 * random.random::<f64>().powi(4)) as u64;
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[!byte[0]], offset)?;
    }
    Ok(())
}
