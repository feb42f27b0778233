//! Writes snapshots, certifies their roots, serves them to peers and downloads them from peers.

mod audit_base;
mod common_base;
mod discovery;
mod download;
mod interface;
mod manifest;
mod published;
mod server;
mod snapshot_queue;
mod stage;
mod writer;

pub use audit_base::{AUDIT_BASE_REMEDY, read_audit_base_marker};
pub use common_base::CommonBase;
pub use interface::*;
pub use manifest::{CheckpointStatement, Manifest, SignedManifest};
pub(crate) use published::read_checkpoint;
pub use stage::CheckpointStage;
