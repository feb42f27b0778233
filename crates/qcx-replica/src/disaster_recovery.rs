//! Restarts a group's chain when too few replicas have their disks to form a quorum.
//!
//! The operators rotate their keys and, offline, vote for an *anchor* block on the highest
//! certified block that any of them can execute. Epochs never decrease with the view, so a replica
//! that holds the anchor's QC refuses every certificate of the lost part of the chain.

use crate::ReplicaError;
use crate::checkpoints::read_checkpoint;
use crate::execution::{CertifiedBatch, MAX_LAG};
use crate::history::decode_batch;
use crate::replica::decode_wal_records;
use crate::shard_move::FinalState;
use crate::wal_writer::{VotingState, WalRecord};
use qcx_consensus::{
    Block, Certificates, QuorumCertificate, SafetyState, View, VoteStatement, select_leader,
};
use qcx_protocol::event::Action;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::outcome::{Leaf, Outcome, Record};
use qcx_protocol::{
    CommitteeChain, Digest, Epoch, Genesis, GroupId, Height, SignedRequest, Timestamp, codec,
};
use qcx_sequencer::{RequestKey, Segment, Sequencer};
use qcx_storage::wal::{SAVED_WAL_FILE_NAME, WAL_FILE_NAME};
use qcx_storage::{CheckpointStore, Disk, HistoryStore, WriteAheadLog};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// How far the consensus times of two groups may differ.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

/// The highest certified block that a disk holds together with its requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainTip {
    pub height: Height,
    pub certificate: QuorumCertificate,
    /// The last header in history. The blocks above it are in the write-ahead log.
    pub last_header: Option<SignedHeader>,
    /// The digests of those blocks. The lost chain can have other blocks at their heights.
    pub log_blocks: Vec<Digest>,
    /// Whether the disk is that of a stopped node, and the tip is the highest certified block that
    /// the node voted for.
    pub has_log: bool,
    /// Of a dedicated group that has its shard's final state: a height that covers the move.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_height: Option<Height>,
}

/// A credited transfer whose debit the tip of its source group does not include.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnbackedCredit {
    pub height: Height,
    pub source: GroupId,
    pub source_height: Height,
}

impl ChainTip {
    pub fn read(
        genesis: &Genesis,
        group: GroupId,
        disk: &Arc<dyn Disk>,
    ) -> Result<Self, ReplicaError> {
        let mut store = HistoryStore::open_read_only(disk.clone())?;
        let (height, sequencer) = replay_sequencer(genesis, disk, &mut store)?;
        let batch = (height > 0).then(|| read_batch(&mut store, height)).transpose()?;
        let certificate = (batch.as_ref())
            .map_or(QuorumCertificate::genesis(group), |batch| batch.block.certificate.clone());
        let records = read_wal_records(&**disk)?;
        let has_log = records.last().is_some_and(|record| {
            record.voting.is_some()
                && rank_certificate(&record.certificates.high_qc) >= rank_certificate(&certificate)
        });
        let last_header = batch.map(|batch| batch.certificate);
        let source_height =
            FinalState::read_from_disk(&**disk).ok().map(|state| state.certificate.header.height);
        let mut tip = Self {
            height,
            certificate,
            last_header,
            log_blocks: Vec::new(),
            has_log,
            source_height,
        };
        tip.extend_from_log(sequencer, &records);
        Ok(tip)
    }

    /// A vote covers only the requests that its own block names, so the log can lack one that this
    /// block or an ancestor sequences. Such a block cannot be the tip.
    fn extend_from_log(&mut self, sequencer: Sequencer, records: &[WalRecord]) {
        let certificates: BTreeMap<_, _> =
            records.iter().flat_map(list_certificates).map(|qc| (qc.block(), qc)).collect();
        let requests = records.iter().flat_map(|record| &record.requests);
        let held_keys = foldhash::HashSet::from_iter(requests.map(RequestKey::from));
        let mut states = BTreeMap::from([(self.certificate.block(), (Vec::new(), sequencer))]);
        let base_height = self.height;
        let mut voted_rank = self.get_rank();
        for record in records {
            for block in &record.blocks {
                let id = block.compute_id();
                let certificate = certificates.get(&id).copied();
                let rank = certificate.map(rank_certificate).unwrap_or_default();
                if record.voting.is_some_and(|state| state.safety.last_voted_view() == id.view) {
                    voted_rank = voted_rank.max(rank);
                }
                let Some((mut path, mut sequencer)) = states.get(&block.parent).cloned() else {
                    continue;
                };
                if block
                    .apply_to_sequencer(&mut sequencer)
                    .iter()
                    .all(|key| held_keys.contains(key))
                {
                    path.push(id.digest);
                    states.insert(id, (path.clone(), sequencer));
                    if let Some(certificate) = certificate.filter(|_| rank > self.get_rank()) {
                        self.height = base_height + path.len() as Height;
                        (self.certificate, self.log_blocks) = (certificate.clone(), path);
                        // No certified block extends an ancestor of a committed one.
                        if let Some(committed) = certificate.statement.get_committed_block() {
                            states.retain(|id, _| id.view >= committed.view);
                        }
                    }
                }
            }
        }
        self.has_log &= voted_rank <= self.get_rank();
    }

    fn includes_header(&self, header: &Header) -> bool {
        let stored_height = self.last_header.as_ref().map_or(0, |signed| signed.header.height);
        header.height <= stored_height
            || (header.height <= self.height && self.log_blocks.contains(&header.block))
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
        let certificates = Certificates { high_qc: anchor_qc, commit_qc, high_tc: None };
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

/// Returns the first credit on `disk` whose debit `tips` do not include.
pub fn find_unbacked_credit(
    disk: Arc<dyn Disk>,
    tips: &BTreeMap<GroupId, &ChainTip>,
    committees: &CommitteeChain,
) -> Result<Option<UnbackedCredit>, ReplicaError> {
    let find_credit = |action: &Action, height| {
        let (Action::TransferIn(proof) | Action::ApprovedTransferIn(proof)) = action else {
            return None;
        };
        let (debit, signers) = (&proof.certificate, committees.get_committee(proof.signer_epoch));
        let (source, source_height) = (debit.header.group, debit.header.height);
        (!tips.get(&source)?.includes_header(&debit.header)
            && debit.verify_quorum(signers.ok()?).is_ok())
        .then_some(UnbackedCredit { height, source, source_height })
    };
    let min_time = tips.values().map(|tip| tip.get_time()).min().unwrap_or_default();
    let records = read_wal_records(&*disk)?;
    let mut store = HistoryStore::open_read_only(disk)?;
    let find_requested_credit = |requests: &[SignedRequest], height| {
        (requests.iter().flat_map(SignedRequest::decode_parts)).find_map(|part| {
            part.events.iter().find_map(|event| find_credit(&event.action, height))
        })
    };
    let mut first_credit = records
        .iter()
        .find_map(|record| find_requested_credit(&record.requests, store.get_last_height() + 1));
    let mut last_time = None;
    for height in (1..=store.get_last_height()).rev().take_while(|_| tips.len() > 1) {
        let batch = read_batch(&mut store, height)?;
        let time = batch.certificate.header.time;
        if time + MAX_CLOCK_SKEW < min_time {
            break;
        }
        // The outcome in a lagging shard may be in no stored batch.
        if time + MAX_LAG > *last_time.get_or_insert(time) {
            first_credit = find_requested_credit(&batch.block.requests, height).or(first_credit);
        }
        for leaf in &batch.leaves {
            let Ok(Leaf::Account(update)) = codec::decode(leaf) else { continue };
            for record in update.records {
                if let Record::Executed { event, outcome: Outcome::Applied, .. } = record {
                    first_credit = find_credit(&event.action, height).or(first_credit);
                }
            }
        }
    }
    Ok(first_credit)
}

/// Returns the last height on `disk` outside the write-ahead log, and the sequencer after it.
fn replay_sequencer(
    genesis: &Genesis,
    disk: &Arc<dyn Disk>,
    store: &mut HistoryStore,
) -> io::Result<(Height, Sequencer)> {
    let checkpoints = CheckpointStore::open(disk.clone())?;
    let (mut height, mut sequencer) = Default::default();
    if let Some(&newest) = checkpoints.list_heights().first() {
        let snapshot = read_checkpoint(genesis, &checkpoints.open_checkpoint(newest)?)?;
        (height, sequencer) = (newest, snapshot.ordering.sequencer);
    }
    while height < store.get_last_height() {
        height += 1;
        read_batch(store, height)?.block.block.apply_to_sequencer(&mut sequencer);
    }
    Ok((height, sequencer))
}

fn rank_certificate(certificate: &QuorumCertificate) -> (Epoch, View) {
    (certificate.statement.epoch, certificate.view())
}

fn list_certificates(record: &WalRecord) -> impl Iterator<Item = &QuorumCertificate> {
    let Certificates { high_qc, commit_qc, .. } = &record.certificates;
    record.parent_certificates.iter().chain([high_qc, commit_qc])
}

fn read_batch(store: &mut HistoryStore, height: Height) -> io::Result<CertifiedBatch> {
    let describe_gap = || io::Error::other(format!("history lacks the batch at height {height}"));
    decode_batch(&store.read_record(height)?.ok_or_else(describe_gap)?).map_err(io::Error::other)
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
