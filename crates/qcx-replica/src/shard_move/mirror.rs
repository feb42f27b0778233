//! A copy of some shards of a source group, which executes that group's blocks until the shards move.
//! The move then transfers only a proof, so its pause does not depend on the size of the state.

use super::final_state::{check_destination, verify_certificate, verify_final_root};
use super::{FinalStateError, LoadedShard};
use crate::ReplicaContext;
use crate::frontend::KeyChange;
use bytes::Bytes;
use qcx_engine::{LeafBuffer, ShardEngine, ShardSnapshot, StateChanges, StateTree, Venue};
use qcx_protocol::header::SignedHeader;
use qcx_protocol::merkle::MerkleProof;
use qcx_protocol::shard_move::{GroupDefinition, SourceBlock};
use qcx_protocol::{GroupId, Height, RequestPart, ShardId, codec};
use rayon::prelude::*;
use std::collections::BTreeMap;

/// A mirror that is further behind starts again from new snapshots.
const MAX_QUEUED_REQUESTS: usize = 2_000_000;
/// A mirror that is further behind would lengthen the pause noticeably.
const MAX_CURRENT_REQUESTS: usize = 10_000;

pub struct MirroredShard {
    engine: ShardEngine,
    tree: StateTree,
    /// The last block of the source group that `engine` has executed.
    height: Height,
}

impl std::fmt::Debug for MirroredShard {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "MirroredShard({}, {})", self.engine.shard(), self.height)
    }
}

/// The result of a mirror's job.
#[derive(Debug)]
pub struct MirrorProgress {
    shards: Vec<MirroredShard>,
    pub key_changes: Vec<KeyChange>,
}

/// A shard's `FinalState`, before the encoding of its snapshot.
pub struct FinalShard {
    pub loaded: LoadedShard,
    pub snapshot: ShardSnapshot,
    pub proof: (SignedHeader, MerkleProof),
}

pub struct Mirror {
    shard_count: usize,
    /// Those that are loaded and that no job owns.
    shards: BTreeMap<ShardId, MirroredShard>,
    is_loaded: bool,
    has_frozen_shard: bool,
    blocks: Vec<SourceBlock>,
    queued_request_count: usize,
    proofs: BTreeMap<ShardId, (SignedHeader, MerkleProof)>,
}

impl Mirror {
    pub fn new(shard_count: usize) -> Self {
        let (shards, blocks, proofs) = Default::default();
        Self {
            shard_count,
            shards,
            is_loaded: false,
            has_frozen_shard: false,
            blocks,
            queued_request_count: 0,
            proofs,
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    /// Whether no shard has moved, as far as the source replica knows.
    pub fn precedes_move(&self) -> bool {
        self.is_loaded && !self.has_frozen_shard
    }

    /// Whether the group could start soon after a move.
    pub fn is_current(&self) -> bool {
        self.is_loaded && self.queued_request_count <= MAX_CURRENT_REQUESTS
    }

    /// Whether it has all its shards, and no job is running.
    pub fn is_idle(&self) -> bool {
        self.shards.len() == self.shard_count
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = KeyChange> {
        self.shards.values().flat_map(|shard| shard.engine.list_keys())
    }

    pub fn add_block(&mut self, block: SourceBlock) -> Result<(), FinalStateError> {
        self.queued_request_count += 1 + block.requests.len();
        self.blocks.push(block);
        (self.queued_request_count <= MAX_QUEUED_REQUESTS)
            .then_some(())
            .ok_or(FinalStateError::Behind)
    }

    pub fn add_proof(&mut self, shard: ShardId, bytes: &[u8]) -> Result<(), FinalStateError> {
        self.proofs.insert(shard, codec::decode(bytes)?);
        Ok(())
    }

    pub fn add_progress(&mut self, progress: &mut MirrorProgress) {
        self.has_frozen_shard |= progress.shards.iter().any(|shard| shard.engine.is_frozen());
        self.shards.extend(progress.shards.drain(..).map(|shard| (shard.engine.shard(), shard)));
        self.is_loaded |= self.is_idle();
    }

    /// Returns the job that executes the queued blocks, if it can start.
    pub fn take_job(
        &mut self,
        context: &ReplicaContext,
    ) -> Option<impl FnOnce() -> Result<MirrorProgress, FinalStateError> + use<>> {
        if !self.is_idle() || self.blocks.is_empty() {
            return None;
        }
        self.queued_request_count = 0;
        let mut shards = Vec::from_iter(std::mem::take(&mut self.shards).into_values());
        let (blocks, context) = (std::mem::take(&mut self.blocks), context.clone());
        Some(move || {
            let mut shard_parts = BTreeMap::<_, Vec<_>>::new();
            for block in &blocks {
                for part in block.requests.iter().flat_map(|request| request.decode_parts()) {
                    shard_parts.entry((part.shard, block.height)).or_default().push(part);
                }
            }
            let key_changes = shards.par_iter_mut().map(|shard| {
                let (id, mut key_changes) = (shard.engine.shard(), Vec::new());
                for block in &blocks {
                    let parts = shard_parts.get(&(id, block.height)).map_or(&[][..], Vec::as_slice);
                    shard.execute_block(&context, block, parts, &mut key_changes)?;
                }
                Ok(key_changes)
            });
            let key_changes = key_changes.collect::<Result<Vec<_>, FinalStateError>>()?.concat();
            Ok(MirrorProgress { shards, key_changes })
        })
    }

    /// Whether every shard has a proof. The blocks up to their headers precede them in the stream.
    pub fn is_complete(&self) -> bool {
        self.is_idle() && self.blocks.is_empty() && self.proofs.len() == self.shard_count
    }

    /// Returns the shards, if their roots are the certified ones.
    pub fn into_final_shards(
        self,
        context: &ReplicaContext,
        definition: &GroupDefinition,
    ) -> Result<Vec<FinalShard>, FinalStateError> {
        let (committees, mut verified) = (context.committees.get_chain(), Vec::new());
        let shards = self.shards.into_values().zip(self.proofs.into_values());
        let shards =
            shards.map(|(MirroredShard { mut engine, tree, .. }, (certificate, proof))| {
                if !verified.contains(&certificate) {
                    verify_certificate(&certificate, &committees)?;
                    verified.push(certificate.clone());
                }
                verify_final_root(&engine, &tree, &certificate.header, &proof)?;
                check_destination(&engine, definition)?;
                let snapshot = engine.share_snapshot();
                let loaded = LoadedShard { extent: engine.get_history_extent(), engine, tree };
                Ok(FinalShard { loaded, snapshot, proof: (certificate, proof) })
            });
        shards.collect()
    }
}

/// Restores the reply to a `SourceRequest::Snapshot`, which this operator's own node has sent.
pub fn load_snapshot(
    context: &ReplicaContext,
    source: GroupId,
    bytes: &[u8],
) -> Result<MirrorProgress, FinalStateError> {
    let (venue, (height, bytes)): (_, (Height, Bytes)) =
        (Venue::new(&context.genesis), codec::decode(bytes)?);
    let mut engine = ShardEngine::restore(&venue, ShardSnapshot::decode(&venue, &bytes)?);
    if engine.has_lost_move() {
        return Err(FinalStateError::LostMove(engine.shard()));
    }
    engine.set_host_group(source);
    let shard = MirroredShard { tree: StateTree::new(&engine), engine, height };
    Ok(MirrorProgress { shards: vec![shard], key_changes: Vec::new() })
}

impl MirroredShard {
    /// Takes the steps of a lane, and passes the same idle blocks.
    fn execute_block(
        &mut self,
        context: &ReplicaContext,
        block: &SourceBlock,
        parts: &[RequestPart],
        key_changes: &mut Vec<KeyChange>,
    ) -> Result<(), FinalStateError> {
        let Self { engine, tree, height } = self;
        if block.height <= *height || engine.is_frozen() {
            return Ok(());
        } else if block.height > *height + 1 {
            return Err(FinalStateError::Behind);
        }
        *height = block.height;
        let has_deadline = engine.next_deadline().is_some_and(|deadline| deadline <= block.time);
        if parts.is_empty() && !block.skips_lost_sequences && !has_deadline {
            return Ok(());
        }
        engine.set_committees(context.committees.get_chain().list_committees(block.epoch)?.into());
        if block.skips_lost_sequences {
            engine.skip_lost_sequences();
        }
        let (mut leaves, mut changes) = (LeafBuffer::default(), StateChanges::default());
        engine.execute_parts(parts.iter(), block.time);
        engine.finish_batch(block.time, &mut leaves);
        changes.collect_changes(engine);
        changes.update_trees([tree]);
        key_changes.extend(leaves.list_key_changes(engine.shard()));
        Ok(())
    }
}
