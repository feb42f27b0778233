//! Restarts a group's chain when too few replicas have their disks to form a quorum.
//!
//! The operators rotate their keys and, offline, vote for an *anchor* block on the highest
//! certified block that any of them can execute. Epochs never decrease with the view, so a replica
//! that holds the anchor's QC refuses every certificate of the lost part of the chain.

mod dependencies;
mod transfer_set;

pub use dependencies::{MAX_OUTCOME_DELAY, SurvivingChain, UnbackedCredit};
pub use transfer_set::{TransferRange, TransferSet};

use crate::ReplicaError;
use crate::checkpoints::{Snapshot, read_checkpoint};
use crate::execution::{CertifiedBatch, GroupState};
use crate::history::decode_batch;
use crate::ordering::CertifiedBlock;
use crate::replica::decode_wal_records;
use crate::shard_move::FinalState;
use crate::wal_writer::{VotingState, WalRecord};
use qcx_consensus::{
    Block, BlockId, Certificates, QuorumCertificate, SafetyState, TimeoutCertificate, TimeoutShare,
    TimeoutStatement, View, VoteStatement, select_leader,
};
use qcx_engine::{ShardEngine, ShardSnapshot, Venue};
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::event::Action;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::outcome::{Leaf, Outcome, Record};
use qcx_protocol::transfer::REFUND_INDEX_OFFSET;
use qcx_protocol::{
    Epoch, Genesis, GroupId, Height, QUORUM, RECOVERY_SEQUENCE_STEP, Sequence, ShardId, Timestamp,
    codec,
};
use qcx_sequencer::{RequestKey, Segment, Sequencer};
use qcx_storage::wal::{SAVED_WAL_FILE_NAME, WAL_FILE_NAME};
use qcx_storage::{CheckpointStore, Disk, HistoryStore, WriteAheadLog, is_data_loss};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

/// More views than a chain has between two recoveries: 34 years at 1,000 views per second.
const RECOVERY_VIEW_STEP: View = 1 << 40;
/// For all shards together. It bounds the size of a plan.
const MAX_DEBIT_RANGE_COUNT: usize = 1 << 16;

/// The timeout that each operator signs together with its vote for `anchor`. It ends every view of
/// the lost chain, so an operator that keeps its key never signs twice for one view.
pub fn create_anchor_timeout(anchor: &VoteStatement) -> TimeoutStatement {
    let VoteStatement { epoch, group, block, .. } = *anchor;
    let view = View::from(epoch).saturating_mul(RECOVERY_VIEW_STEP);
    TimeoutStatement { epoch, group, view, high_qc_view: block.view }
}

/// `signatures` are those of `create_anchor_timeout`. They are not verified.
pub fn create_anchor_tc(
    anchor: &VoteStatement,
    signatures: &[OperatorSignature],
) -> TimeoutCertificate {
    let TimeoutStatement { epoch, view, high_qc_view, .. } = create_anchor_timeout(anchor);
    let shares = signatures.iter().map(|&OperatorSignature { operator, signature }| TimeoutShare {
        operator,
        epoch,
        high_qc_view,
        signature,
    });
    TimeoutCertificate { view, shares: shares.collect() }
}

/// The highest certified block that a disk holds together with its requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainTip {
    pub height: Height,
    pub certificate: QuorumCertificate,
    /// The last header in history. The blocks above it are in the write-ahead log.
    pub last_header: Option<SignedHeader>,
    /// The QC of that header's block. A plan of an earlier build lacks it.
    #[serde(default)]
    pub stored_certificate: Option<QuorumCertificate>,
    /// The QCs of the log's blocks. The lost chain can have other blocks at their heights.
    pub log_blocks: Vec<QuorumCertificate>,
    /// Whether the disk is that of a stopped node, and the tip is the highest certified block that
    /// the node voted for.
    pub has_log: bool,
    /// Of a stopped node's disk, with or without `has_log`: the rank of its highest QC. A lagging node
    /// can hold one above its tip.
    #[serde(default)]
    pub stopped_rank: Option<(Epoch, View)>,
    /// Of a dedicated group that has its shard's final state: a height that covers the move.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_height: Option<Height>,
    /// The shards whose move to a dedicated group `last_header` covers.
    pub moved_shards: BTreeSet<ShardId>,
    /// The height and epoch of each intact checkpoint.
    pub checkpoints: BTreeSet<(Height, Epoch)>,
    /// The highest height below `last_header` that history and the archive are known to lack, or 0.
    #[serde(default)]
    pub last_missing_height: Height,
}

/// The chain on a stopped replica's disk.
pub struct StoredChain {
    pub tip: ChainTip,
    store: HistoryStore,
    /// The state after `tip.last_header`.
    sequencer: Sequencer,
    /// The blocks from there to the tip.
    log_blocks: Vec<Arc<CertifiedBlock>>,
    records: Vec<WalRecord>,
    pub transfers: CheckpointTransfers,
}

/// The credits up to the newest intact checkpoint, and the debits up to the last stored batch.
#[derive(Default)]
pub struct CheckpointTransfers {
    /// Of the checkpoint.
    height: Height,
    /// It omits some refunds of a shard that has very many.
    pub debits: TransferSet,
    credits: TransferSet,
    /// The waiting requests' actions, and each executed move. No header may cover them yet.
    pending_actions: Vec<(ShardId, Action)>,
    /// By shard that has not moved away: a sequence number that it has reached. No stored event has a higher one.
    sequences: BTreeMap<ShardId, Sequence>,
}

impl CheckpointTransfers {
    fn new(genesis: &Genesis, state: &GroupState, height: Height) -> Self {
        let mut transfers = Self { height, ..Self::default() };
        for engine in state.iter_engines() {
            let snapshot = engine.create_snapshot();
            let (shard, limit) =
                (snapshot.shard(), MAX_DEBIT_RANGE_COUNT / genesis.shard_groups.len());
            transfers.sequences.insert(shard, engine.sequence());
            let events = snapshot.iter_waiting_requests().flat_map(|request| &request.events);
            let actions = events.map(|event| event.action.clone());
            let actions = actions.chain(engine.is_frozen().then_some(Action::MoveShard));
            transfers.pending_actions.extend(actions.map(|action| (shard, action)));
            for (destination, indexes) in snapshot.iter_sent_indexes().take(limit) {
                transfers.debits.insert_range(TransferRange {
                    source: shard,
                    destination,
                    indexes,
                });
            }
            for (source, indexes) in snapshot.iter_credited_indexes() {
                transfers.credits.insert_range(TransferRange {
                    source,
                    destination: shard,
                    indexes,
                });
            }
        }
        transfers
    }

    /// Returns the shard and sequence number of a refund in `debits` whose transfer this group
    /// executed after its last stored batch.
    pub fn find_later_refund(&self, debits: &TransferSet) -> Option<(ShardId, Sequence)> {
        debits.iter_ranges().find_map(|TransferRange { destination, indexes, .. }| {
            let sequence = indexes.end().checked_sub(REFUND_INDEX_OFFSET)?;
            (sequence > *self.sequences.get(&destination)?).then_some((destination, sequence))
        })
    }
}

impl StoredChain {
    pub fn read(
        genesis: &Genesis,
        group: GroupId,
        disk: &Arc<dyn Disk>,
    ) -> Result<Self, ReplicaError> {
        let store = HistoryStore::open_read_only(disk.clone())?;
        let mut tip = ChainTip {
            height: 0,
            certificate: QuorumCertificate::genesis(group),
            last_header: None,
            stored_certificate: None,
            log_blocks: Vec::new(),
            has_log: false,
            stopped_rank: None,
            source_height: (FinalState::read_from_disk(&**disk).ok())
                .map(|state| state.certificate.header.height),
            moved_shards: BTreeSet::new(),
            checkpoints: BTreeSet::new(),
            last_missing_height: 0,
        };
        let (sequencer, transfers) = tip.load_checkpoints(genesis, disk)?;
        let (log_blocks, records) = (Vec::new(), read_wal_records(&**disk)?);
        let mut chain = Self { tip, store, sequencer, log_blocks, records, transfers };
        chain.replay_history()?;
        chain.transfers.sequences.retain(|shard, _| !chain.tip.moved_shards.contains(shard));
        chain.extend_from_log(!read_voting_log(&**disk, WAL_FILE_NAME)?.is_empty());
        // A power loss can tear the last batch, whose block is then still in the log.
        if chain.tip.height < chain.store.get_last_height() {
            return Err(describe_missing_batch(chain.tip.get_stored_height() + 1).into());
        }
        Ok(chain)
    }

    /// Advances the tip from its checkpoint to the last consecutive batch.
    fn replay_history(&mut self) -> io::Result<()> {
        let Self { tip, store, sequencer, transfers, .. } = self;
        while let Some(record) = store.read_record(tip.height + 1)? {
            let batch = decode_batch(&record)?;
            tip.height += 1;
            batch.block.block.apply_to_sequencer(sequencer);
            let moves =
                list_applied_actions(&batch).filter(|(_, action)| *action == Action::MoveShard);
            tip.moved_shards.extend(moves.map(|(shard, _)| shard));
            list_debits(&batch).for_each(|range| transfers.debits.insert_range(range));
            if batch.block.block.skips_lost_sequences() {
                let step =
                    u64::from(batch.block.certificate.statement.epoch) * RECOVERY_SEQUENCE_STEP;
                transfers.sequences.values_mut().for_each(|last| *last = step.max(*last));
            }
            for (shard, sequence, ..) in list_outcomes(&batch) {
                transfers.sequences.entry(shard).and_modify(|last| *last = sequence.max(*last));
            }
        }
        if tip.height > 0 {
            let batch = read_batch(store, tip.height)?;
            tip.certificate = batch.block.certificate.clone();
            tip.last_header = Some(batch.certificate);
            tip.last_missing_height =
                store.stored_heights().gaps(&(1..tip.height)).last().map_or(0, |gap| gap.end - 1);
        }
        tip.stored_certificate = Some(tip.certificate.clone());
        Ok(())
    }

    /// A vote covers only the requests that its own block names, so the log can lack one that this
    /// block or an ancestor sequences. Such a block cannot be the tip.
    fn extend_from_log(&mut self, is_live_log: bool) {
        let Self { tip, sequencer, log_blocks, records, .. } = self;
        tip.has_log = records.last().is_some_and(|record| {
            record.voting.is_some()
                && rank_certificate(&record.certificates.high_qc) >= tip.get_rank()
        });
        let certificates: BTreeMap<_, _> =
            records.iter().flat_map(list_certificates).map(|qc| (qc.block(), qc)).collect();
        let requests = records.iter().flat_map(|record| &record.requests);
        let held_requests =
            foldhash::HashMap::from_iter(requests.map(|held| (RequestKey::from(held), held)));
        let mut states =
            BTreeMap::from([(tip.certificate.block(), (Vec::new(), sequencer.clone()))]);
        let mut voted_rank = tip.get_rank();
        for record in &*records {
            for block in &record.blocks {
                let id = block.compute_id();
                let Some(&certificate) = certificates.get(&id) else { continue };
                let rank = rank_certificate(certificate);
                if record.voting.is_some_and(|state| state.safety.last_voted_view() == id.view) {
                    voted_rank = voted_rank.max(rank);
                }
                let Some((mut path, mut sequencer)) = states.get(&block.parent).cloned() else {
                    continue;
                };
                let keys = block.apply_to_sequencer(&mut sequencer);
                let requests = keys.iter().map(|key| held_requests.get(key).copied().cloned());
                let Some(requests) = requests.collect() else { continue };
                let block = block.clone();
                path.push(Arc::new(CertifiedBlock {
                    block,
                    certificate: certificate.clone(),
                    requests,
                }));
                states.insert(id, (path.clone(), sequencer));
                if rank > tip.get_rank() {
                    (tip.certificate, *log_blocks) = (certificate.clone(), path);
                    // No certified block extends an ancestor of a committed one.
                    if let Some(committed) = certificate.statement.get_committed_block() {
                        states.retain(|id, _| id.view >= committed.view);
                    }
                }
            }
        }
        tip.height += log_blocks.len() as Height;
        tip.log_blocks = log_blocks.iter().map(|block| block.certificate.clone()).collect();
        // Batches above a backup's log show that the node ran again. A live log can simply lag.
        tip.stopped_rank = records
            .last()
            .filter(|record| record.voting.is_some() && (is_live_log || tip.has_log))
            .map(|record| rank_certificate(&record.certificates.high_qc).max(tip.get_rank()));
        tip.has_log &= voted_rank <= tip.get_rank();
    }

    /// Reads the batches above `height`, and returns the highest one that is missing or damaged.
    pub fn find_last_missing_height(&self, height: Height) -> io::Result<Option<Height>> {
        for height in (height + 1..=self.tip.get_stored_height()).rev() {
            if self.store.read_record(height)?.is_none() {
                return Ok(Some(height));
            }
        }
        Ok(None)
    }

    /// Returns the newest blocks above `height` whose encodings fit in `max_bytes`, in ascending order.
    pub fn export_blocks(
        &self,
        height: Height,
        mut max_bytes: usize,
    ) -> io::Result<Vec<Arc<CertifiedBlock>>> {
        let mut blocks = Vec::new();
        for height in (height + 1..=self.tip.height).rev() {
            let block = match height.checked_sub(self.tip.get_stored_height() + 1) {
                Some(index) => self.log_blocks[index as usize].clone(),
                None => match self.store.read_record(height)? {
                    Some(record) => decode_batch(&record)?.block,
                    None => break,
                },
            };
            let Some(free_bytes) = max_bytes.checked_sub(codec::encode(&block).len()) else {
                break;
            };
            max_bytes = free_bytes;
            blocks.push(block);
        }
        blocks.reverse();
        Ok(blocks)
    }
}

impl ChainTip {
    pub fn read(
        genesis: &Genesis,
        group: GroupId,
        disk: &Arc<dyn Disk>,
    ) -> Result<Self, ReplicaError> {
        Ok(StoredChain::read(genesis, group, disk)?.tip)
    }

    /// Advances to the newest intact checkpoint, as a node's start does, and returns its state.
    fn load_checkpoints(
        &mut self,
        genesis: &Genesis,
        disk: &Arc<dyn Disk>,
    ) -> io::Result<(Sequencer, CheckpointTransfers)> {
        let (store, mut sequencer) = (CheckpointStore::open(disk.clone())?, Sequencer::default());
        let (group, mut transfers) =
            (self.certificate.statement.group, CheckpointTransfers::default());
        transfers.sequences.extend(genesis.list_shards(group).into_iter().map(|shard| (shard, 0)));
        let venue = Venue::new(genesis);
        if let Ok(state) = FinalState::read_from_disk(&**disk)
            && let Ok(snapshot) = ShardSnapshot::decode(&venue, &state.snapshot)
        {
            let engine = ShardEngine::restore(&venue, snapshot);
            transfers.sequences.insert(engine.shard(), engine.sequence());
        }
        for height in store.list_heights() {
            let file = store.open_checkpoint(height);
            let Snapshot { ordering, execution } =
                match file.and_then(|file| read_checkpoint(genesis, &file)) {
                    Err(error) if is_data_loss(&error) => continue,
                    result => result?,
                };
            self.checkpoints.insert((height, ordering.epoch));
            if height > self.height {
                (self.height, sequencer) = (height, ordering.sequencer);
                let state = GroupState::restore(genesis, execution).map_err(io::Error::other)?;
                transfers = CheckpointTransfers::new(genesis, &state, height);
                if group.get_dedicated_shard().is_none() {
                    let shards = genesis.list_shards(group).into_iter();
                    self.moved_shards =
                        shards.filter(|&shard| state.is_shard_frozen(shard)).collect();
                }
            }
        }
        Ok((sequencer, transfers))
    }

    /// The height of `last_header`.
    pub fn get_stored_height(&self) -> Height {
        self.last_header.as_ref().map_or(0, |signed| signed.header.height)
    }

    /// The highest height at which the lost chain provably has the same block, because it is committed.
    pub fn get_committed_height(&self) -> Height {
        let commits_parent = |qc: &QuorumCertificate| qc.statement.get_committed_block().is_some();
        let committed_count = self.log_blocks.iter().rposition(commits_parent).unwrap_or(0);
        self.get_stored_height() + committed_count as Height
    }

    /// Returns the QC at `height`, which is from `get_stored_height` to the tip's.
    fn get_certificate(&self, height: Height) -> Option<&QuorumCertificate> {
        match height.checked_sub(self.get_stored_height() + 1) {
            Some(index) => self.log_blocks.get(index as usize),
            None => self.stored_certificate.as_ref(),
        }
    }

    /// Omits the last blocks that no receipt is known to need. They would execute before the anchor's
    /// step, and the lost chain may have given their sequence numbers to other events.
    /// `self` has the highest rank among `tips`, so it extends every committed block. Each tip must
    /// have its `stored_certificate`.
    pub fn select_anchor_parent(&self, tips: &[&Self]) -> Self {
        // Any quorum of stopped disks has an honest one with the QC of the last committed block.
        let stopped_rank = list_stopped_ranks(tips).get(QUORUM - 1).copied();
        let (min_rank, mut parent) = (find_committed_rank(tips).max(stopped_rank), self.clone());
        while !parent.log_blocks.is_empty()
            && let Some(previous) = self.get_certificate(parent.height - 1)
            && Some(rank_certificate(previous)) >= min_rank
        {
            parent.log_blocks.pop();
            (parent.height, parent.certificate) = (parent.height - 1, previous.clone());
        }
        parent
    }

    /// Whether `log_blocks` lead from `last_header` to `certificate` at `height`, which no QC
    /// covers. The caller verifies the signatures.
    pub fn is_height_proven(&self) -> bool {
        let header = self.last_header.as_ref().map(|signed| signed.header);
        let first = header.map_or(BlockId::GENESIS.digest, |header| header.block);
        let last = self.log_blocks.iter().try_fold(first, |parent, qc| {
            let VoteStatement { block, parent: actual, .. } = qc.statement;
            (actual.digest == parent && block != BlockId::GENESIS).then_some(block.digest)
        });
        last == Some(self.certificate.block().digest)
            && self.stored_certificate.as_ref().is_none_or(|qc| qc.block().digest == first)
            && header.is_none_or(|header| header.group == self.certificate.statement.group)
            && self.height.checked_sub(self.log_blocks.len() as Height)
                == Some(self.get_stored_height())
    }

    fn includes_header(&self, header: &Header) -> bool {
        header.height <= self.get_stored_height()
            || (header.height <= self.height
                && self.log_blocks.iter().any(|qc| qc.block().digest == header.block))
    }

    /// The tip with the highest rank extends every committed block of the other tips.
    pub fn get_rank(&self) -> (Epoch, View) {
        rank_certificate(&self.certificate)
    }

    pub fn get_time(&self) -> Timestamp {
        self.last_header.as_ref().map_or(Timestamp::ZERO, |signed| signed.header.time)
    }

    /// The anchor skips a view, so its QC commits nothing. Replicas trust the former epoch's
    /// certificates, which they need in order to reach the tip, only until a later epoch commits.
    fn create_anchor(&self) -> Block {
        let (parent, view) = (self.certificate.block(), self.certificate.view() + 2);
        let author = select_leader(view, &self.certificate.statement);
        let extensions = std::array::from_fn(|_| vec![Arc::new(Segment::create_anchor())]);
        Block { view, author, parent, extensions }
    }

    /// What each operator signs with its key of `epoch` in order to continue from this tip.
    pub fn create_anchor_statement(&self, epoch: Epoch) -> VoteStatement {
        let (block, parent) = (self.create_anchor().compute_id(), self.certificate.block());
        VoteStatement { epoch, block, parent, ..self.certificate.statement }
    }

    /// Writes the log of a replica that has voted for the anchor and for nothing after it. Does
    /// nothing if the disk has reached the anchor's epoch.
    pub fn install_anchor(
        &self,
        disk: Arc<dyn Disk>,
        anchor_qc: QuorumCertificate,
        anchor_tc: TimeoutCertificate,
    ) -> Result<(), ReplicaError> {
        let (records, epoch) = (read_wal_records(&*disk)?, anchor_qc.statement.epoch);
        if records.iter().flat_map(list_certificates).any(|qc| qc.statement.epoch >= epoch) {
            return Ok(());
        }
        let view = anchor_qc.view();
        let safety = SafetyState::after_rejoin(view);
        let voting = VotingState { safety, max_proposal_view: view, last_skipped_view: 0 };
        let commit_qc = match self.certificate.statement.get_committed_block() {
            Some(_) => self.certificate.clone(),
            None => QuorumCertificate::genesis(anchor_qc.statement.group),
        };
        let certificates = Certificates { high_qc: anchor_qc, commit_qc, high_tc: Some(anchor_tc) };
        let tip_view = self.certificate.view();
        let mut merged = WalRecord::new(Some(voting), certificates);
        let surviving =
            records.iter().flat_map(list_certificates).filter(|qc| qc.view() <= tip_view);
        merged.parent_certificates = surviving.chain([&self.certificate]).cloned().collect();
        for record in records {
            merged.blocks.extend(record.blocks.into_iter().filter(|block| block.view <= tip_view));
            merged.requests.extend(record.requests);
            merged.evidence = record.evidence;
        }
        merged.blocks.push(Arc::new(self.create_anchor()));
        // An interrupted call leaves the former records under the second name.
        if !read_voting_log(&*disk, WAL_FILE_NAME)?.is_empty() {
            disk.rename_file(WAL_FILE_NAME, SAVED_WAL_FILE_NAME)?;
        }
        WriteAheadLog::reset(disk.clone())?.write_group(&[(0, &codec::encode(&merged))])?;
        Ok(disk.remove_file(SAVED_WAL_FILE_NAME)?)
    }
}

/// Of the highest block that one of `tips` proves to be committed.
fn find_committed_rank(tips: &[&ChainTip]) -> Option<(Epoch, View)> {
    let certificates =
        tips.iter().filter_map(|tip| tip.get_certificate(tip.get_committed_height()));
    certificates.map(rank_certificate).max()
}

/// Returns the ranks of the stopped disks in ascending order. Three nodes held the QC of a committed
/// block, so only one disk below it can be that of a node that did not run again.
fn list_stopped_ranks(tips: &[&ChainTip]) -> Vec<(Epoch, View)> {
    let mut ranks = Vec::from_iter(tips.iter().filter_map(|tip| tip.stopped_rank));
    ranks.sort();
    let committed_rank = find_committed_rank(tips);
    let lagging_count = ranks.partition_point(|&rank| Some(rank) < committed_rank);
    ranks.split_off(lagging_count.saturating_sub(1))
}

/// Omits a disk that may have voted for a certified block which none of `tips` can execute.
pub fn count_stopped_disks(tips: &[&ChainTip]) -> usize {
    let max_rank = tips.iter().map(|tip| tip.get_rank()).max();
    let incomplete_tips = tips.iter().filter(|tip| !tip.has_log && tip.stopped_rank > max_rank);
    list_stopped_ranks(tips).len().saturating_sub(incomplete_tips.count())
}

/// Ends a restored log with a record without a voting state. Another operator's log supplies blocks,
/// but does not show what this operator has voted for. `disk` must have no live log.
pub fn clear_saved_voting_state(disk: &Arc<dyn Disk>) -> Result<(), ReplicaError> {
    let mut records = read_voting_log(&**disk, SAVED_WAL_FILE_NAME)?;
    let Some(last) = records.last() else { return Ok(()) };
    records.push(WalRecord::new(None, last.certificates.clone()));
    let encodings = Vec::from_iter(records.iter().map(codec::encode));
    let entries = Vec::from_iter((0..).zip(encodings.iter().map(Vec::as_slice)));
    WriteAheadLog::reset(disk.clone())?.write_group(&entries)?;
    Ok(disk.rename_file(WAL_FILE_NAME, SAVED_WAL_FILE_NAME)?)
}

/// Returns the actions whose outcome in `batch` is `Outcome::Applied`, with their shards.
fn list_applied_actions(batch: &CertifiedBatch) -> impl Iterator<Item = (ShardId, Action)> {
    list_outcomes(batch).filter_map(|(shard, _, action, outcome)| {
        (outcome == Outcome::Applied).then(|| (shard, action.clone()))
    })
}

/// A transfer's index implies all lower ones. Refunds have no such order.
fn list_debits(batch: &CertifiedBatch) -> impl Iterator<Item = TransferRange> {
    list_outcomes(batch).filter_map(|(source, _, action, outcome)| {
        let Outcome::TransferredOut { transfer_index, .. } = outcome else { return None };
        let (destination, first_index) = match action {
            Action::TransferOut { destination, .. } => (destination, 1),
            Action::TransferBack { source, .. } => (source, transfer_index),
            _ => return None,
        };
        Some(TransferRange { source, destination, indexes: first_index..=transfer_index })
    })
}

fn list_outcomes(
    batch: &CertifiedBatch,
) -> impl Iterator<Item = (ShardId, Sequence, Action, Outcome)> {
    let updates = batch.leaves.iter().filter_map(|leaf| match codec::decode(leaf) {
        Ok(Leaf::Account(update)) => Some(update),
        _ => None,
    });
    updates.flat_map(|update| {
        update.records.into_iter().filter_map(move |record| match record {
            Record::Executed { sequence, event, outcome } => {
                Some((update.shard, sequence, event.action, outcome))
            }
            _ => None,
        })
    })
}

fn rank_certificate(certificate: &QuorumCertificate) -> (Epoch, View) {
    (certificate.statement.epoch, certificate.view())
}

fn list_certificates(record: &WalRecord) -> impl Iterator<Item = &QuorumCertificate> {
    let Certificates { high_qc, commit_qc, .. } = &record.certificates;
    record.parent_certificates.iter().chain([high_qc, commit_qc])
}

fn describe_missing_batch(height: Height) -> io::Error {
    io::Error::other(format!(
        "history lacks the batch at height {height}; restore the group from a backup and its \
         archive, which may be another operator's"
    ))
}

fn read_batch(store: &HistoryStore, height: Height) -> io::Result<CertifiedBatch> {
    Ok(decode_batch(&store.read_record(height)?.ok_or_else(|| describe_missing_batch(height))?)?)
}

/// Reads the write-ahead log, or the copy from a backup if the replica has not voted since.
fn read_wal_records(disk: &dyn Disk) -> Result<Vec<WalRecord>, ReplicaError> {
    let records = read_voting_log(disk, WAL_FILE_NAME)?;
    if records.is_empty() { read_voting_log(disk, SAVED_WAL_FILE_NAME) } else { Ok(records) }
}

/// Returns no record of a replica that only tried to rejoin.
fn read_voting_log(disk: &dyn Disk, name: &str) -> Result<Vec<WalRecord>, ReplicaError> {
    let records = decode_wal_records(WriteAheadLog::read_records(disk, name)?)?;
    let has_voted = records.iter().any(|(_, record)| record.voting.is_some());
    Ok(records.into_iter().filter(|_| has_voted).map(|(_, record)| record).collect())
}
