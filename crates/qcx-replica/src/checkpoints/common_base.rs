//! The retained checkpoint that every operator computes before it prunes.
//!
//! Replicas retain different heights, and one with a new disk has no old state at all. A download
//! needs two signers of one checkpoint. So each operator replays to the same height: the first one
//! from the retention height on at which no shard lags.

use super::manifest::CHUNK_DOMAIN;
use crate::audit::{Audit, AuditError, CertifiedHistory};
use bytes::Bytes;
use qcx_protocol::{Height, codec};
use qcx_storage::Disk;
use qcx_storage::checkpoint::write_retained_file;
use qcx_storage::names::FileName;
use std::io;

const TEMPORARY_NAME: &str = "common-base.tmp";

pub struct CommonBase {
    height: Height,
    /// The chunks, and then the manifest.
    records: Vec<Bytes>,
}

impl CommonBase {
    /// Returns `None` if nothing is released.
    pub fn compute(history: &mut CertifiedHistory) -> Result<Option<Self>, AuditError> {
        let retention_height = history.retention_height();
        if retention_height == 1 {
            return Ok(None);
        }
        let mut audit = Audit::start(history, retention_height)?;
        for height in retention_height..=history.last_height() {
            if let Some(snapshot) = audit.replay_to_checkpoint(history, height)? {
                let cluster_id = history.genesis().compute_cluster_id();
                let (mut manifest, mut records) = snapshot.into_chunks(cluster_id, history.group());
                let digests = records.iter().map(|chunk| CHUNK_DOMAIN.hash_bytes(chunk));
                manifest.chunk_digests = digests.collect();
                records.push(codec::encode(&manifest).into());
                return Ok(Some(Self { height, records }));
            }
        }
        Ok(None)
    }

    pub fn height(&self) -> Height {
        self.height
    }

    pub fn get_file_name(&self) -> FileName {
        FileName::RetainedCheckpoint {
            height: self.height,
            record_count: self.records.len() as u64,
        }
    }

    /// A node may be running on `disk`, but two calls must not overlap.
    pub fn write_file(&self, disk: &dyn Disk) -> io::Result<()> {
        let records = self.records.iter().map(|record| &record[..]);
        write_retained_file(disk, TEMPORARY_NAME, self.height, records)
    }
}
