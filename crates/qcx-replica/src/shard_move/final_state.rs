//! A moved shard's last state in its source group, which is its first state in the added group.

use bytes::Bytes;
use qcx_engine::{ShardEngine, ShardSnapshot, SnapshotError, StateTree, Venue};
use qcx_protocol::codec::{self, DecodeError};
use qcx_protocol::committee::CertificateError;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::merkle::MerkleProof;
use qcx_protocol::shard_move::GroupDefinition;
use qcx_protocol::{CommitteeChain, Digest, Genesis, GroupId, ShardId};
use qcx_storage::Disk;
use qcx_storage::final_state::{read_final_state_file, write_final_state_file};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

const SNAPSHOT_DOMAIN: HashDomain = HashDomain::new("qcx/1/final-snapshot");
const SNAPSHOT_LIST_DOMAIN: HashDomain = HashDomain::new("qcx/1/final-snapshots");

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
    #[error("the copy of the shards lacks blocks of the source group")]
    Behind,
    #[error("a disaster recovery has lost the final state of shard {0} in its source group")]
    LostMove(ShardId),
    #[error("its snapshots have the digest {actual}; two peers report {expected}")]
    WrongDigest { expected: Digest, actual: Digest },
    #[error("the source node refused the transfer: {0}")]
    Refused(qcx_protocol::message::RefusalCause),
    #[error("the shards have moved to {actual:?}; expected {expected}")]
    WrongGroup { expected: String, actual: Option<GroupDefinition> },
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
    /// Returns the state of each shard of the added `group`, in shard order.
    pub fn read_all(disk: &dyn Disk, group: GroupId) -> Result<Vec<Self>, FinalStateError> {
        let bytes = read_final_state_file(disk)?.ok_or(FinalStateError::Missing)?;
        Ok(match group.get_dedicated_shard() {
            Some(_) => vec![codec::decode(&bytes)?],
            None => codec::decode(&bytes)?,
        })
    }

    pub fn write_all(disk: &dyn Disk, group: GroupId, states: &[Self]) -> std::io::Result<()> {
        let bytes = match group.get_dedicated_shard() {
            Some(_) => codec::encode(&states[0]),
            None => codec::encode(states),
        };
        write_final_state_file(disk, &bytes)
    }

    /// Honest operators agree on it, although their certificates may be of different heights.
    pub(crate) fn hash_snapshots(states: &[Self]) -> Digest {
        let digests = states.iter().map(|state| SNAPSHOT_DOMAIN.hash_bytes(&state.snapshot));
        SNAPSHOT_LIST_DOMAIN.hash_value(&Vec::from_iter(digests))
    }

    /// Returns the frozen engine, if a quorum of its source group certified its state root.
    fn restore_engine(
        &self,
        genesis: &Genesis,
        committees: &CommitteeChain,
    ) -> Result<(ShardEngine, StateTree), FinalStateError> {
        verify_certificate(&self.certificate, committees)?;
        let venue = Venue::new(genesis);
        let engine = ShardEngine::restore(&venue, ShardSnapshot::decode(&venue, &self.snapshot)?);
        let tree = StateTree::new(&engine);
        verify_final_root(&engine, &tree, &self.certificate.header, &self.proof)?;
        Ok((engine, tree))
    }
}

pub fn verify_certificate(
    certificate: &SignedHeader,
    committees: &CommitteeChain,
) -> Result<(), CertificateError> {
    let verify = |committee: &_| certificate.verify_quorum(committee);
    committees.find_signers(certificate.header.epoch, verify).map(drop)
}

/// Checks that `header` has the root of `engine`, which has left that header's group.
pub fn verify_final_root(
    engine: &ShardEngine,
    tree: &StateTree,
    header: &Header,
    proof: &MerkleProof,
) -> Result<(), FinalStateError> {
    let shard = engine.shard();
    let source = engine.get_destination().and_then(|definition| definition.find_source(shard));
    let is_proven = source == Some(header.group)
        && proof.compute_root_from_hash(tree.root()) == Some(header.state_root);
    is_proven.then_some(()).ok_or(FinalStateError::Unproven(shard))
}

/// Returns the frozen engines of all shards of the added `group`, in shard order. `disk` is its own.
pub fn restore_stored_engines(
    disk: &dyn Disk,
    genesis: &Genesis,
    committees: &CommitteeChain,
    group: GroupId,
) -> Result<Vec<(ShardEngine, StateTree)>, FinalStateError> {
    restore_engines(FinalState::read_all(disk, group)?, genesis, committees, group)
}

pub(super) fn restore_engines(
    states: Vec<FinalState>,
    genesis: &Genesis,
    committees: &CommitteeChain,
    group: GroupId,
) -> Result<Vec<(ShardEngine, StateTree)>, FinalStateError> {
    let states = states.into_par_iter().with_max_len(1);
    let engines: Vec<_> =
        states.map(|state| state.restore_engine(genesis, committees)).collect::<Result<_, _>>()?;
    let actual = engines.first().and_then(|(engine, _)| engine.get_destination());
    let is_complete = actual.is_some_and(|definition| {
        definition.group == group
            && definition.iter_shards().eq(engines.iter().map(|(engine, _)| engine.shard()))
            && engines.iter().all(|(engine, _)| engine.get_destination() == actual)
    });
    if !is_complete {
        let expected = format!("all shards of group {group}");
        return Err(FinalStateError::WrongGroup { expected, actual: actual.cloned() });
    }
    Ok(engines)
}

pub fn check_destination(
    engine: &ShardEngine,
    expected: &GroupDefinition,
) -> Result<(), FinalStateError> {
    let actual = engine.get_destination();
    (actual == Some(expected)).then_some(()).ok_or_else(|| FinalStateError::WrongGroup {
        expected: format!("{expected:?}, as topology.toml defines it"),
        actual: actual.cloned(),
    })
}
