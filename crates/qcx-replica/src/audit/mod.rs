//! Replays a group's stored history from genesis, trusting nothing but the genesis file.
//!
//! Signatures are verified on all cores, one window of batches ahead of the sequential replay.

mod conservation;
mod replay;

use crate::committees::read_stored_changes;
use crate::execution::GroupState;
use crate::history::{BatchError, decode_batch, verify_batch};
use crate::shard_move::{FinalState, FinalStateError};
use crate::verification::VerifiedBlock;
use bytes::Bytes;
use qcx_protocol::header::Header;
use qcx_protocol::{Amount, AssetId, CommitteeChain, Digest, Genesis, GroupId, Height, ShardId};
use qcx_storage::names::FileName;
use qcx_storage::{Disk, HistoryStore};
use rayon::prelude::*;
use replay::Replay;
use serde::Serialize;
use std::io;
use std::ops::Range;
use std::sync::Arc;

const WINDOW_BYTES: usize = 16 << 20;

/// What a successful audit covered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct AuditReport {
    pub group: GroupId,
    pub height: Height,
    /// The digest of the header at `height`, which covers the whole history.
    pub header_digest: Option<Digest>,
    pub request_count: u64,
    pub event_count: u64,
    pub fill_count: u64,
    /// The escrow and fees that each shard holds at `height`.
    pub supplies: Vec<Supply>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Supply {
    pub shard: ShardId,
    pub asset: AssetId,
    pub amount: Amount,
}

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error("the batch at height {0} is missing or corrupt")]
    MissingBatch(Height),
    #[error("violation at height {height}: {violation}")]
    Violation { height: Height, violation: Violation },
    #[error("the moved shard's final state: {0}")]
    FinalState(#[from] FinalStateError),
    #[error("the stored committee changes are invalid: {0}")]
    Committee(#[from] qcx_protocol::committee::CertificateError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Debug, thiserror::Error)]
pub enum Violation {
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("the block does not extend the preceding block")]
    BrokenChain,
    #[error("the executed requests differ from the fair order of the arrival logs")]
    UnfairOrder,
    #[error("the certified header is {certified:?}; the replay gives {replayed:?}")]
    WrongHeader { certified: Box<Header>, replayed: Box<Header> },
    #[error("the balances of asset {asset} in shard {shard} differ from its net deposits")]
    NotConserved { shard: ShardId, asset: AssetId },
    #[error(transparent)]
    InvalidState(#[from] qcx_engine::SnapshotError),
}

impl Violation {
    fn into_error(self, height: Height) -> AuditError {
        AuditError::Violation { height, violation: self }
    }
}

/// Checks every certificate, request signature, result and state root, the fair order, and the
/// conservation of assets. It changes no file, so a node may be running on `disk`.
/// `report_progress` receives the audited height and the last height.
pub fn audit_group(
    genesis: &Genesis,
    group: GroupId,
    disk: Arc<dyn Disk>,
    mut report_progress: impl FnMut(Height, Height),
) -> Result<AuditReport, AuditError> {
    let checkpoint_height = FileName::list_checkpoint_heights(&*disk)?.pop().unwrap_or(0);
    let mut store = HistoryStore::open_read_only(disk.clone())?;
    let last_height = store.get_last_height().max(checkpoint_height);
    let mut committees = CommitteeChain::from_genesis(genesis);
    committees.apply_changes(&read_stored_changes(&*disk)?)?;
    let state = match group.get_dedicated_shard() {
        Some(shard) => {
            let engine =
                FinalState::read_from_disk(&*disk)?.restore_engine(genesis, &committees, shard)?;
            GroupState::from_final_state(genesis, engine)
        }
        None => GroupState::new(genesis, group),
    };
    let mut replay =
        Replay::new(genesis, group, state).map_err(|violation| violation.into_error(0))?;
    let (mut unread_heights, mut batches) = (1..last_height + 1, Vec::new());
    while !unread_heights.is_empty() || !batches.is_empty() {
        let first_height = unread_heights.start;
        let (replay_result, next_batches) = rayon::join(
            || replay.replay_batches(batches, &committees),
            || {
                let records = read_window(&mut store, &mut unread_heights)?;
                verify_window(&committees, group, first_height, records)
            },
        );
        batches = replay_result.and(next_batches)?;
        report_progress(first_height - 1, last_height);
    }
    replay.finish_audit().map_err(|violation| violation.into_error(last_height))
}

fn read_window(
    store: &mut HistoryStore,
    heights: &mut Range<Height>,
) -> Result<Vec<Bytes>, AuditError> {
    let (mut records, mut byte_count) = (Vec::new(), 0);
    while byte_count < WINDOW_BYTES
        && let Some(height) = heights.next()
    {
        let record = store.read_record(height)?.ok_or(AuditError::MissingBatch(height))?;
        byte_count += record.len();
        records.push(record);
    }
    Ok(records)
}

fn verify_window(
    committees: &CommitteeChain,
    group: GroupId,
    first_height: Height,
    records: Vec<Bytes>,
) -> Result<Vec<(Header, VerifiedBlock)>, AuditError> {
    let cluster_id = &committees.latest().cluster_id;
    let verify_record = |(index, record): (usize, Bytes)| {
        let height = first_height + index as Height;
        decode_batch(&record)
            .and_then(|batch| verify_batch(&batch, committees, group, height).map(|()| batch))
            .map(|batch| (batch.certificate.header, VerifiedBlock::verify(cluster_id, batch.block)))
            .map_err(|error| Violation::from(error).into_error(height))
    };
    // Collected in two steps, so that the reported error is the one at the lowest height.
    let results: Vec<_> = records.into_par_iter().enumerate().map(verify_record).collect();
    results.into_iter().collect()
}
