//! A moved shard's last state in its source group, which is its dedicated group's first state.

use bytes::Bytes;
use qcx_engine::{ShardEngine, ShardSnapshot, SnapshotError, Venue};
use qcx_protocol::codec::{self, DecodeError};
use qcx_protocol::committee::CertificateError;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::merkle::MerkleProof;
use qcx_protocol::{CommitteeChain, Genesis, ShardId};
use qcx_storage::Disk;
use qcx_storage::final_state::read_final_state_file;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalState {
    /// Any header of the source group that covers the move.
    pub certificate: SignedHeader,
    /// From the shard's state root to the header's `state_root`.
    pub proof: MerkleProof,
    /// An encoded `ShardSnapshot`.
    pub snapshot: Bytes,
}

#[derive(Debug, thiserror::Error)]
pub enum FinalStateError {
    #[error("its file is missing or corrupt; the node fetches it once the shard has moved")]
    Missing,
    #[error("its certificate does not prove that shard {0} moved with this state")]
    Unproven(ShardId),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl FinalState {
    /// `disk` is that of a dedicated group.
    pub fn read_from_disk(disk: &dyn Disk) -> Result<Self, FinalStateError> {
        Ok(codec::decode(&read_final_state_file(disk)?.ok_or(FinalStateError::Missing)?)?)
    }

    /// Returns the frozen engine, if a quorum of the source group certified its state root.
    pub fn restore_engine(
        &self,
        genesis: &Genesis,
        committees: &CommitteeChain,
        shard: ShardId,
    ) -> Result<ShardEngine, FinalStateError> {
        let (header, venue) = (&self.certificate.header, Venue::new(genesis));
        committees
            .find_signers(header.epoch, |committee| self.certificate.verify_quorum(committee))?;
        let engine = ShardEngine::restore(&venue, ShardSnapshot::decode(&venue, &self.snapshot)?);
        let is_proven = genesis.get_group(shard) == Some(header.group)
            && engine.shard() == shard
            && engine.is_frozen()
            && self.proof.compute_root_from_hash(engine.compute_state_root())
                == Some(header.state_root);
        is_proven.then_some(engine).ok_or(FinalStateError::Unproven(shard))
    }
}
