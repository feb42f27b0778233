//! Reads the chain on a stopped replica's disk.

use super::approvers::Approvers;
use super::{
    ChainTip, FinalStateSummary, TransferRange, TransferSet, compute_rank, decode_lost_moves,
    list_certificates, read_live_log_rank, read_wal_records,
};
use crate::ReplicaError;
use crate::checkpoints::{Snapshot, read_checkpoint};
use crate::execution::{CertifiedBatch, GroupState};
use crate::history::decode_batch;
use crate::ordering::CertifiedBlock;
use crate::shard_move::FinalState;
use crate::wal_writer::WalRecord;
use qcx_protocol::event::Action;
use qcx_protocol::outcome::{Leaf, Outcome, Record};
use qcx_protocol::request::Request;
use qcx_protocol::{Genesis, GroupId, Height, ShardId, codec};
use qcx_sequencer::{RequestKey, Sequencer};
use qcx_storage::{CheckpointStore, Disk, HistoryStore, is_data_loss};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

/// Bounds the size of a plan.
const MAX_LATER_CERTIFICATE_COUNT: usize = 16;

/// The chain on a stopped replica's disk.
pub struct StoredChain {
    pub tip: ChainTip,
    pub(super) store: HistoryStore,
    /// The state after `tip.last_header`.
    pub(super) sequencer: Sequencer,
    /// The blocks from there to the tip.
    pub(super) log_blocks: Vec<Arc<CertifiedBlock>>,
    pub(super) records: Vec<WalRecord>,
    pub transfers: CheckpointTransfers,
    /// Whether the disk has a retention height whose approval is not in this chain.
    pub has_unapproved_retention: bool,
}

/// The credits up to the newest intact checkpoint, and the debits up to the last stored batch.
pub struct CheckpointTransfers {
    /// Of the checkpoint.
    pub(super) height: Height,
    pub debits: TransferSet,
    pub(super) credits: TransferSet,
    pub(super) waiting_requests: Vec<Request>,
    /// Up to the last stored batch.
    pub(super) approvers: Approvers,
    /// Each executed move's shard and destination. No header may cover them yet.
    pub(super) moves: BTreeMap<ShardId, GroupId>,
    /// The shards that an anchor has frozen, up to the last stored batch.
    pub(super) lost_moves: BTreeSet<ShardId>,
}

impl CheckpointTransfers {
    fn from_genesis(genesis: &Genesis) -> Self {
        let mut approvers = Approvers::new(genesis.compute_cluster_id());
        approvers.insert_authority(&genesis.custodians);
        Self {
            height: 0,
            debits: TransferSet::default(),
            credits: TransferSet::default(),
            waiting_requests: Vec::new(),
            approvers,
            moves: BTreeMap::new(),
            lost_moves: BTreeSet::new(),
        }
    }

    fn new(genesis: &Genesis, state: &GroupState, height: Height) -> Self {
        let mut transfers = Self { height, ..Self::from_genesis(genesis) };
        for engine in state.iter_engines() {
            let snapshot = engine.create_snapshot();
            let shard = snapshot.shard();
            let requests = snapshot.iter_waiting_requests().map(|part| Request::clone(part));
            let destination = engine.get_destination().filter(|_| engine.is_frozen());
            transfers.moves.extend(destination.map(|definition| (shard, definition.group)));
            transfers.waiting_requests.extend(requests);
            transfers.approvers.insert_authority(&engine.authorities().custodians);
            transfers.lost_moves.extend(engine.has_lost_move().then_some(shard));
            transfers.debits.insert_debits(&snapshot);
            TransferRange::iter_credits(&snapshot)
                .for_each(|range| transfers.credits.insert_range(range));
        }
        transfers
    }
}

impl StoredChain {
    pub fn read(
        genesis: &Genesis,
        group: GroupId,
        disk: &Arc<dyn Disk>,
    ) -> Result<Self, ReplicaError> {
        let store = HistoryStore::open_read_only(disk.clone())?;
        let mut tip =
            ChainTip { live_log_rank: read_live_log_rank(&**disk)?, ..ChainTip::genesis(group) };
        let final_states = FinalState::read_all(&**disk, group).unwrap_or_default();
        for state in &final_states {
            let header = state.certificate.header;
            let height = tip.source_heights.entry(header.group).or_default();
            *height = header.height.max(*height);
        }
        let (sequencer, transfers) = tip.load_checkpoints(genesis, disk)?;
        let (log_blocks, records) = (Vec::new(), read_wal_records(&**disk)?);
        let mut chain = Self {
            tip,
            store,
            sequencer,
            log_blocks,
            records,
            transfers,
            has_unapproved_retention: false,
        };
        chain.replay_history()?;
        // A plan discards the final states of a group without a batch.
        if chain.tip.last_header.is_some() {
            chain.tip.final_states =
                FinalStateSummary::new(genesis, &**disk, &final_states, &mut chain.transfers)?;
        }
        let blocks = chain.records.iter().flat_map(|record| &record.blocks);
        let anchor_moves = blocks.map(|block| decode_lost_moves(block));
        chain.tip.anchor_moves = anchor_moves.filter(|moves| !moves.is_empty()).collect();
        let retention_height = qcx_storage::retention::read_retention_height(&**disk)?;
        chain.has_unapproved_retention = retention_height > chain.tip.retention_height;
        // The groups that have its shards hold the approvals of an emptied group.
        if chain.has_unapproved_retention && !chain.tip.moved_shards.is_empty() {
            chain.tip.retention_height = retention_height;
        }
        chain.extend_from_log();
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
            for (shard, destination) in decode_lost_moves(&batch.block.block) {
                if tip.moved_shards.insert(shard, destination).is_none() {
                    transfers.lost_moves.insert(shard);
                }
            }
            let group = batch.certificate.header.group;
            for (shard, action) in list_applied_actions(&batch) {
                transfers.approvers.record_action(&action);
                let destination = action.find_move_destination(shard, group);
                tip.moved_shards.extend(destination.map(|destination| (shard, destination)));
                if let Action::PruneHistory(prefix) = action
                    && prefix.group == group
                {
                    tip.retention_height = tip.retention_height.max(prefix.end_height);
                }
            }
            list_debits(&batch).for_each(|range| transfers.debits.insert_range(range));
        }
        if tip.height > 0 {
            let batch = read_batch(store, tip.height)?;
            tip.certificate = batch.block.certificate.clone();
            tip.last_header = Some(batch.certificate);
            tip.last_missing_height =
                store.stored_heights().gaps(&(1..tip.height)).last().map_or(0, |gap| gap.end - 1);
        }
        tip.stored_certificate = tip.certificate.clone();
        Ok(())
    }

    /// A vote covers only the requests that its own block names, so the log can lack one that this
    /// block or an ancestor sequences. Such a block cannot be the tip.
    pub(super) fn extend_from_log(&mut self) {
        let Self { tip, sequencer, log_blocks, records, .. } = self;
        let certificates: BTreeMap<_, _> =
            records.iter().flat_map(list_certificates).map(|qc| (qc.block(), qc)).collect();
        let requests = records.iter().flat_map(|record| &record.requests);
        let held_requests =
            foldhash::HashMap::from_iter(requests.map(|held| (RequestKey::from(held), held)));
        let mut states =
            BTreeMap::from([(tip.certificate.block(), (Vec::new(), sequencer.clone()))]);
        for record in &*records {
            for block in &record.blocks {
                let id = block.compute_id();
                let Some(&certificate) = certificates.get(&id) else { continue };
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
                if compute_rank(certificate) > tip.get_rank() {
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
        let later = certificates.into_values().filter(|qc| compute_rank(qc) > tip.get_rank());
        tip.later_certificates = later.take(MAX_LATER_CERTIFICATE_COUNT).cloned().collect();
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
    /// Those that history lacks come from `exported`, which is an earlier result of any node.
    pub fn export_blocks(
        &self,
        height: Height,
        mut max_bytes: usize,
        exported: &[Arc<CertifiedBlock>],
    ) -> io::Result<Vec<Arc<CertifiedBlock>>> {
        let exported = BTreeMap::from_iter(exported.iter().map(|it| (it.block.compute_id(), it)));
        let (mut blocks, mut next_id) = (Vec::new(), self.tip.certificate.block());
        for height in (height + 1..=self.tip.height).rev() {
            let block = match height.checked_sub(self.tip.get_stored_height() + 1) {
                Some(index) => self.log_blocks[index as usize].clone(),
                None => match (self.store.read_record(height)?, exported.get(&next_id)) {
                    (Some(record), _) => decode_batch(&record)?.block,
                    (None, Some(&block)) => block.clone(),
                    (None, None) => break,
                },
            };
            let Some(free_bytes) = max_bytes.checked_sub(codec::encode(&block).len()) else {
                break;
            };
            (max_bytes, next_id) = (free_bytes, block.block.parent);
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
        let mut transfers = CheckpointTransfers::from_genesis(genesis);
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
                self.retention_height = execution.find_retention_height().max(1);
                let state = GroupState::restore(genesis, execution).map_err(io::Error::other)?;
                transfers = CheckpointTransfers::new(genesis, &state, height);
                self.moved_shards = transfers.moves.clone();
                self.moved_shards.retain(|&shard, _| state.is_shard_frozen(shard));
            }
        }
        Ok((sequencer, transfers))
    }
}

/// Returns the actions whose outcome in `batch` is `Outcome::Applied`, with their shards.
pub(super) fn list_applied_actions(
    batch: &CertifiedBatch,
) -> impl Iterator<Item = (ShardId, Action)> {
    list_outcomes(batch).filter_map(|(shard, action, outcome)| {
        (outcome == Outcome::Applied).then_some((shard, action))
    })
}

/// A transfer's index implies all lower ones. Refunds have no such order.
fn list_debits(batch: &CertifiedBatch) -> impl Iterator<Item = TransferRange> {
    list_outcomes(batch).filter_map(|(source, action, outcome)| {
        let Outcome::TransferredOut { transfer_index, .. } = outcome else { return None };
        let (destination, first_index) = match action {
            Action::TransferOut { destination, .. } => (destination, 1),
            Action::TransferBack { source, .. } => (source, transfer_index),
            _ => return None,
        };
        Some(TransferRange { source, destination, indexes: first_index..=transfer_index })
    })
}

fn list_outcomes(batch: &CertifiedBatch) -> impl Iterator<Item = (ShardId, Action, Outcome)> {
    let updates = batch.leaves.iter().filter_map(|leaf| match codec::decode(leaf) {
        Ok(Leaf::Account(update)) => Some(update),
        _ => None,
    });
    updates.flat_map(|update| {
        update.records.into_iter().filter_map(move |record| match record {
            Record::Executed { event, outcome, .. } => Some((update.shard, event.action, outcome)),
            _ => None,
        })
    })
}

fn describe_missing_batch(height: Height) -> io::Error {
    io::Error::other(format!(
        "history lacks the batch at height {height}; run `qcx salvage`, or restore the group from \
         a backup and its archive, which may be another operator's. If the node was catching up \
         and its group has a quorum, start the nodes until it is ready instead"
    ))
}

fn read_batch(store: &HistoryStore, height: Height) -> io::Result<CertifiedBatch> {
    Ok(decode_batch(&store.read_record(height)?.ok_or_else(|| describe_missing_batch(height))?)?)
}
