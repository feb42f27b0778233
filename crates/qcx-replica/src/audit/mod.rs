//! Reads and replays a group's stored history, trusting nothing but the genesis file.

mod certified_history;
mod conservation;
mod replay;
mod start_state;

pub use certified_history::CertifiedHistory;
pub use replay::Audit;

use crate::execution::SnapshotError;
use crate::history::BatchError;
use crate::shard_move::FinalStateError;
use qcx_protocol::header::Header;
use qcx_protocol::{Amount, AssetId, Digest, Genesis, GroupId, Height, ShardId};
use qcx_storage::Disk;
use serde::Serialize;
use std::io;
use std::sync::Arc;

/// What a successful audit covered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct AuditReport {
    pub group: GroupId,
    /// The height of the checkpoint after which the audit began, or 0.
    pub start_height: Height,
    pub height: Height,
    /// The digest of the header at `height`, which covers the whole history.
    pub header_digest: Option<Digest>,
    pub request_count: u64,
    /// Those of the requests that were sealed, and have been opened.
    pub opened_count: u64,
    /// Those that were sealed and are void, which only the header's signatures show.
    pub void_count: u64,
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
    #[error(
        "the batch at height {height} is pruned; bring its files back from cold storage, or start \
         after the first checkpoint from height {retention_height} on"
    )]
    PrunedBatch { height: Height, retention_height: Height },
    #[error("violation at height {height}: {violation}")]
    Violation { height: Height, violation: Violation },
    #[error(transparent)]
    MissingRules(#[from] crate::execution::MissingRules),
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
    #[error("the checkpoint's header or block differs from the certified one")]
    UncertifiedCheckpoint,
    #[error("the checkpoint is invalid: {0}")]
    InvalidCheckpoint(#[from] SnapshotError),
    #[error(transparent)]
    InvalidState(#[from] qcx_engine::SnapshotError),
}

impl Violation {
    fn into_error(self, height: Height) -> AuditError {
        AuditError::Violation { height, violation: self }
    }
}

/// Audits the whole stored history. `report_progress` receives the audited and the last height.
pub fn audit_group(
    genesis: &Genesis,
    group: GroupId,
    disk: Arc<dyn Disk>,
    mut report_progress: impl FnMut(Height, Height),
) -> Result<AuditReport, AuditError> {
    let mut history = CertifiedHistory::open(genesis, group, disk)?;
    let (mut audit, last_height) = (Audit::start(&mut history, 0)?, history.last_height());
    audit.replay_until(&mut history, last_height, |height| report_progress(height, last_height))?;
    audit.check_state()?;
    Ok(audit.create_report())
}
