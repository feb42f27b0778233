//! The checkpoints on the local disk. A file's records are the chunks, followed by the manifest.

use super::manifest::CHUNK_SIZE;
use super::{CheckpointConfig, Manifest, SignedManifest, Snapshot};
use crate::ReplicaContext;
use bytes::Bytes;
use qcx_protocol::header::Header;
use qcx_protocol::{Genesis, Height, codec};
use qcx_storage::checkpoint::{CheckpointReader, CheckpointWriter, RETAINED_CHECKPOINT_COUNT};
use qcx_storage::{CheckpointStore, Disk, is_data_loss};
use rayon::prelude::*;
use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;

pub struct PublishedCheckpoints {
    pub store: CheckpointStore,
    /// Newest first.
    offers: Vec<SignedManifest>,
    retention_interval_ms: NonZeroU64,
}

fn sign_manifest(context: &ReplicaContext, manifest: Manifest) -> SignedManifest {
    SignedManifest { signature: context.sign(&manifest.compute_statement()), manifest }
}

fn decode_manifest(file: &CheckpointReader) -> io::Result<Manifest> {
    let record = file.read_record(file.numbers().end.saturating_sub(1))?;
    codec::decode(&record).map_err(io::Error::other)
}

fn read_manifest(context: &ReplicaContext, file: &CheckpointReader) -> io::Result<Manifest> {
    let manifest = decode_manifest(file)?;
    if (manifest.cluster_id, manifest.group) != (context.cluster_id, context.group) {
        return Err(io::Error::other(format!(
            "it belongs to group {} of cluster {}; expected group {} of cluster {}",
            manifest.group, manifest.cluster_id, context.group, context.cluster_id
        )));
    }
    Ok(manifest)
}

fn read_chunks(manifest: &Manifest, file: &CheckpointReader) -> io::Result<Vec<Bytes>> {
    let chunks = (0..manifest.chunk_digests.len()).into_par_iter().map(|index| {
        match file.read_record(index as u64)? {
            chunk if manifest.verify_chunk(index, &chunk) => Ok(chunk),
            _ => {
                Err(io::Error::new(io::ErrorKind::InvalidData, format!("chunk {index} is corrupt")))
            }
        }
    });
    chunks.collect()
}

/// The caller must compare the result with a certified header.
pub fn read_checkpoint(genesis: &Genesis, file: &CheckpointReader) -> io::Result<Snapshot> {
    let manifest = decode_manifest(file)?;
    manifest.decode_snapshot(genesis, read_chunks(&manifest, file)?)
}

impl PublishedCheckpoints {
    /// Also returns the newest intact checkpoint. Newer, corrupt ones are removed.
    pub fn open(
        context: &ReplicaContext,
        config: &CheckpointConfig,
        disk: Arc<dyn Disk>,
    ) -> io::Result<(Self, Option<Snapshot>)> {
        let mut store = CheckpointStore::open(disk)?;
        let (mut offers, mut snapshot) = (Vec::new(), None);
        for height in store.list_heights() {
            let result = store.open_checkpoint(height).and_then(|file| {
                let manifest = read_manifest(context, &file)?;
                if snapshot.is_none() {
                    let chunks = read_chunks(&manifest, &file)?;
                    snapshot = Some(manifest.decode_snapshot(&context.genesis, chunks)?);
                }
                Ok(manifest)
            });
            match result {
                Ok(manifest) => offers.push(sign_manifest(context, manifest)),
                Err(error) if is_data_loss(&error) => {
                    tracing::warn!(height, %error, "removing a corrupt checkpoint");
                    store.remove_checkpoint(height)?;
                }
                Err(error) => {
                    let message = format!("cannot load the checkpoint at height {height}: {error}");
                    return Err(io::Error::new(error.kind(), message));
                }
            }
        }
        let retention_interval_ms = config.retention_interval_ms;
        Ok((Self { store, offers, retention_interval_ms }, snapshot))
    }

    /// Opens the earliest checkpoint from `min_height` on that is not pruned, retained or not.
    pub fn open_earliest(
        &self,
        context: &ReplicaContext,
        min_height: Height,
    ) -> io::Result<(SignedManifest, CheckpointReader)> {
        let file = self.store.open_earliest(min_height)?;
        Ok((sign_manifest(context, read_manifest(context, &file)?), file))
    }

    /// `chunks` are those of `manifest`.
    pub fn write_retained(&self, manifest: &Manifest, chunks: &[Bytes]) -> io::Result<()> {
        let encoded = codec::encode(manifest);
        let records = chunks.iter().map(|chunk| &chunk[..]).chain([&encoded[..]]);
        self.store.write_retained(manifest.height, records)
    }

    pub fn offers(&self) -> &[SignedManifest] {
        &self.offers
    }

    pub fn get_newest_height(&self) -> Height {
        self.offers.first().map_or(0, |offer| offer.manifest.height)
    }

    /// `file` holds the chunks of `manifest`, which is newer than every published checkpoint.
    pub fn publish_checkpoint(
        &mut self,
        context: &ReplicaContext,
        manifest: Manifest,
        mut file: CheckpointWriter,
    ) -> io::Result<()> {
        file.append_record(&codec::encode(&manifest))?;
        if let [newer, older] = &self.offers[..]
            && let Some(interval_index) = self.read_interval_index(&older.manifest)
            && self.read_interval_index(&newer.manifest) != Some(interval_index)
        {
            self.store.retain_checkpoint(older.manifest.height)?;
        }
        self.store.publish_checkpoint(file, manifest.height)?;
        self.offers.insert(0, sign_manifest(context, manifest));
        self.offers.truncate(RETAINED_CHECKPOINT_COUNT);
        Ok(())
    }

    /// Returns the index of the checkpoint's retention interval, or `None` if it is unreadable.
    fn read_interval_index(&self, manifest: &Manifest) -> Option<u64> {
        // The part after the ordering state starts with the header.
        let chunk_index = manifest.part_sizes.first()?.div_ceil(CHUNK_SIZE as u64);
        let file = self.store.open_checkpoint(manifest.height).ok()?;
        let header: Header = postcard::from_bytes(&file.read_record(chunk_index).ok()?).ok()?;
        Some(header.time.0 / 1_000_000 / self.retention_interval_ms)
    }
}
