//! The deterministic state machine of a group: blocks in, headers and leaves out.

use super::partition::{
    BoxedEngine, PartitionOutput, Scratch, ShardRouter, ShardWork, split_shards,
};
use super::replay::replay_blocks;
use super::{ExecutedBatch, ExecutionSnapshot, SnapshotError};
use crate::frontend::KeyChange;
use crate::ordering::{CertifiedBlock, CommittedBlock};
use crate::verification::complete_verdicts;
use crate::workers::Workers;
use qcx_engine::{ShardEngine, Venue};
use qcx_protocol::header::{Header, compute_requests_digest};
use qcx_protocol::merkle::MerkleTree;
use qcx_protocol::message::{FeedRange, Lookup, MAX_FEED_RANGES, RefusalCause};
use qcx_protocol::{
    Committee, Digest, Epoch, Genesis, GroupId, Height, ShardId, SignedRequest, Timestamp,
};
use std::sync::Arc;

/// More jobs than threads let the others make up for a thread that starts late.
const JOBS_PER_THREAD: usize = 3;

/// The engines of a group's shards and the latest header. It has no key, clock or I/O.
pub struct GroupState {
    venue: Arc<Venue>,
    cluster_id: Digest,
    group: GroupId,
    /// `None` at genesis.
    header: Option<Header>,
    /// The epoch of the committee that `engines` have.
    engine_epoch: Epoch,
    /// In shard order.
    engines: Vec<BoxedEngine>,
    router: ShardRouter,
    /// One for each engine.
    work: Vec<ShardWork>,
    scratches: Vec<Scratch>,
    workers: Workers,
    min_events_per_thread: usize,
}

impl GroupState {
    /// Creates the genesis state. `genesis` must have passed `Genesis::validate`.
    pub fn new(genesis: &Genesis, group: GroupId) -> Self {
        let (venue, shards) = (Venue::new(genesis), genesis.list_shards(group));
        Self {
            cluster_id: genesis.compute_cluster_id(),
            group,
            header: None,
            engine_epoch: 0,
            engines: shards.iter().map(|&shard| ShardEngine::new(&venue, shard).into()).collect(),
            router: ShardRouter::new(genesis, &shards),
            work: Vec::new(),
            scratches: Vec::new(),
            workers: Workers::default(),
            min_events_per_thread: 1,
            venue,
        }
    }

    pub fn restore(genesis: &Genesis, snapshot: ExecutionSnapshot) -> Result<Self, SnapshotError> {
        let mut state = Self::new(genesis, snapshot.header.group);
        state.install_snapshot(snapshot).map(|()| state)
    }

    /// Lets up to `thread_count` more threads share the work of large blocks. No result changes.
    pub fn start_workers(
        &mut self,
        thread_count: usize,
        min_events_per_thread: usize,
    ) -> std::io::Result<()> {
        self.workers = Workers::start("execute", self.group, thread_count)?;
        self.min_events_per_thread = min_events_per_thread.max(1);
        Ok(())
    }

    /// Executes the block at the next height. `committees` lead from genesis to the one that formed
    /// the block's QC, and `time` is the sequencer's horizon after the block.
    pub fn execute_block(
        &mut self,
        block: &Arc<CertifiedBlock>,
        committees: &[Committee],
        time: Timestamp,
    ) -> ExecutedBatch {
        let epoch = self.set_committees(committees);
        complete_verdicts(self.cluster_id, &block.requests, &self.workers);
        let event_count = self.router.distribute_requests(&block.requests, &mut self.work);
        let PartitionOutput { leaves, leaf_hashes, recipients, market_leaves, key_changes } =
            self.execute_partitions(block, event_count, time);
        let tree = MerkleTree::new(leaf_hashes);
        let header = Header {
            epoch,
            group: self.group,
            height: self.height() + 1,
            parent: self.header.as_ref().map_or(Digest::ZERO, Header::compute_digest),
            block: block.block.compute_id().digest,
            requests_digest: compute_requests_digest(&block.requests, SignedRequest::may_be_valid),
            time,
            outcomes_root: tree.root(),
            state_root: compute_state_root(&self.engines),
        };
        self.header = Some(header);
        let event_count = event_count as u64;
        ExecutedBatch { header, tree, leaves, recipients, market_leaves, key_changes, event_count }
    }

    /// Executes the next `blocks`, which are of one epoch, without results. The new header is
    /// `stored_header`, that of the last block, with the computed state root. Returns the event count.
    pub(super) fn replay_blocks(
        &mut self,
        blocks: &[CommittedBlock],
        committees: &[Committee],
        stored_header: Header,
    ) -> u64 {
        self.set_committees(committees);
        let event_count =
            replay_blocks(self.cluster_id, &self.router, &mut self.engines, blocks, &self.workers);
        self.header =
            Some(Header { state_root: compute_state_root(&self.engines), ..stored_header });
        event_count
    }

    /// Returns the epoch of the last of `committees`.
    fn set_committees(&mut self, committees: &[Committee]) -> Epoch {
        let epoch = committees.last().map_or(0, |latest| latest.epoch);
        if std::mem::replace(&mut self.engine_epoch, epoch) != epoch {
            let committees: Arc<[Committee]> = committees.into();
            self.engines.iter_mut().for_each(|engine| engine.set_committees(committees.clone()));
        }
        epoch
    }

    fn execute_partitions(
        &mut self,
        block: &Arc<CertifiedBlock>,
        event_count: usize,
        time: Timestamp,
    ) -> PartitionOutput {
        let Self { engines, work, scratches, workers, .. } = self;
        let job_count = (event_count / self.min_events_per_thread)
            .clamp(1, JOBS_PER_THREAD * workers.thread_count());
        let jobs =
            split_shards(engines, work, scratches, job_count).into_iter().map(|mut partition| {
                let block = block.clone();
                move || (partition.execute_requests(&block.requests, time), partition)
            });
        let outputs = workers.run_jobs(jobs.collect()).into_iter().map(|(output, partition)| {
            engines.extend(partition.engines);
            work.extend(partition.work);
            scratches.push(partition.scratch);
            output
        });
        outputs.reduce(PartitionOutput::append_output).unwrap_or_default()
    }

    /// # Panics
    /// At genesis, which needs no snapshot.
    pub fn create_snapshot(&self) -> ExecutionSnapshot {
        let header = self.header.expect("create_snapshot was called before the first block");
        let shards = self.iter_engines().map(ShardEngine::create_snapshot).collect();
        ExecutionSnapshot { height: header.height, header, shards }
    }

    /// Replaces the state with that of `snapshot`. After an error, the state is unchanged.
    pub fn install_snapshot(&mut self, snapshot: ExecutionSnapshot) -> Result<(), SnapshotError> {
        snapshot.check_shards(self.group, self.iter_engines().map(ShardEngine::shard))?;
        let ExecutionSnapshot { header, shards, .. } = snapshot;
        let jobs = shards.into_iter().map(|shard| {
            let venue = self.venue.clone();
            move || Box::new(ShardEngine::restore(&venue, shard))
        });
        let engines = self.workers.run_jobs(jobs.collect());
        let (expected, actual) = (header.state_root, compute_state_root(&engines));
        if actual != expected {
            return Err(SnapshotError::WrongStateRoot { expected, actual });
        }
        (self.header, self.engines, self.engine_epoch) = (Some(header), engines, 0);
        Ok(())
    }

    /// The header of the latest block, or `None` at genesis.
    pub fn header(&self) -> Option<&Header> {
        self.header.as_ref()
    }

    pub fn height(&self) -> Height {
        self.header().map_or(0, |header| header.height)
    }

    pub fn time(&self) -> Timestamp {
        self.header().map_or(Timestamp::ZERO, |header| header.time)
    }

    /// In shard order.
    pub fn iter_engines(&self) -> impl ExactSizeIterator<Item = &ShardEngine> {
        self.engines.iter().map(Box::as_ref)
    }

    pub fn find_engine(&self, shard: ShardId) -> Option<&ShardEngine> {
        self.router.find_engine_index(shard).map(|index| &*self.engines[index])
    }

    /// Returns the earliest consensus time at which a shard changes without a request.
    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.iter_engines().filter_map(ShardEngine::next_deadline).min()
    }

    /// Returns one addition for each key that may send events, in each shard.
    pub fn list_account_keys(&self) -> Vec<KeyChange> {
        let keys = self.iter_engines().flat_map(ShardEngine::list_keys);
        keys.map(|(account, key)| KeyChange { account, key, is_added: true }).collect()
    }

    /// Whether `lookup` starts after the last update of its feed, as a client's routine poll does.
    pub fn is_past_feed_end(&self, lookup: &Lookup) -> bool {
        let (shard, account, first_index) = match *lookup {
            Lookup::AccountFeed { shard, account, first_index, .. } => {
                (shard, Some(account), first_index)
            }
            Lookup::MarketFeed { shard, first_index } => (shard, None, first_index),
            Lookup::Outcome { .. } => return false,
            Lookup::Feeds(ref ranges) => return ranges.is_empty(),
        };
        self.find_engine(shard).is_some_and(|engine| first_index > engine.get_feed_index(account))
    }

    /// Checks that the key that `lookup` names may currently read what it asks for. Feed ranges
    /// are reduced to the readable updates that exist.
    pub fn authorize_lookup(&self, lookup: &mut Lookup) -> Result<(), RefusalCause> {
        let find_engine = |shard| self.find_engine(shard).ok_or(RefusalCause::UnknownShard);
        let is_authorized = match *lookup {
            Lookup::Outcome { shard, account, key, authorizer, .. } => {
                find_engine(shard)?.can_read_outcome(account, &key, authorizer)
            }
            Lookup::AccountFeed { shard, account, key, .. } => {
                find_engine(shard)?.can_read(account, &key)
            }
            Lookup::MarketFeed { shard, .. } => find_engine(shard).map(|_| true)?,
            Lookup::Feeds(ref mut ranges) => {
                ranges.truncate(MAX_FEED_RANGES);
                ranges.retain_mut(|FeedRange { shard, reader, first_index, last_index }| {
                    let Ok(engine) = find_engine(*shard) else { return false };
                    let account = reader.map(|reader| reader.account);
                    *last_index = engine.get_feed_index(account).min(*last_index);
                    (*first_index).max(1) <= *last_index
                        && reader.is_none_or(|reader| engine.can_read(reader.account, &reader.key))
                });
                true
            }
        };
        is_authorized.then_some(()).ok_or(RefusalCause::Unauthorized)
    }
}

/// Shard roots are the tree's leaf hashes. Their hash domain differs from that of its nodes.
fn compute_state_root(engines: &[BoxedEngine]) -> Digest {
    MerkleTree::new(engines.iter().map(|engine| engine.state_root())).root()
}
