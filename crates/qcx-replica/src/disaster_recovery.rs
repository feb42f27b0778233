//! Reads and rewrites a stopped replica's disk for a disaster recovery.
//!
//! The operators rotate their keys and, offline, vote for an *anchor* block on a certified block
//! that one of them can execute. Epochs never decrease with the view, so a replica that holds the
//! anchor's QC refuses every certificate of the lost part of the chain. The crate `qcx-operations`
//! selects that block and decides who votes.

mod anchor;
mod approvers;
mod chain_tip;
mod dependencies;
mod log_tail;
mod lost_moves;
mod stored_chain;
mod transfer_set;

pub use anchor::{
    create_anchor_statement, create_anchor_tc, create_anchor_timeout, is_anchor_statement,
    may_be_anchor_statement,
};
pub use chain_tip::{ChainTip, Rank, compute_rank};
pub use dependencies::{MAX_OUTCOME_DELAY, SurvivingChain, UnbackedCredit};
pub use log_tail::LogTail;
pub use lost_moves::{FinalStateSummary, LostMoves, decode_lost_moves};
pub use stored_chain::{CheckpointTransfers, StoredChain};
pub use transfer_set::{TransferRange, TransferSet};

use crate::ReplicaError;
use crate::replica::decode_wal_records;
use crate::wal_writer::WalRecord;
use qcx_consensus::{Certificates, QuorumCertificate};
use qcx_storage::wal::{SAVED_WAL_FILE_NAME, WAL_FILE_NAME};
use qcx_storage::{Disk, WriteAheadLog};

/// Returns `ChainTip::live_log_rank`. A restore writes no file of this name, so a backup has none.
pub fn read_live_log_rank(disk: &dyn Disk) -> Result<Option<Rank>, ReplicaError> {
    let last_record = read_voting_log(disk, WAL_FILE_NAME)?.pop();
    let voting_record = last_record.filter(|record| record.voting.is_some());
    Ok(voting_record.map(|record| compute_rank(&record.certificates.high_qc)))
}

fn list_certificates(record: &WalRecord) -> impl Iterator<Item = &QuorumCertificate> {
    let Certificates { high_qc, commit_qc, .. } = &record.certificates;
    record.parent_certificates.iter().chain([high_qc, commit_qc])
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
