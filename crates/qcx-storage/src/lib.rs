//! The files of one replica, over a `Disk` interface that the simulator replaces.
//!
//! The stores hold opaque bytes and have no clock or thread. `docs/storage.md` has the formats.

pub mod checkpoint;
pub mod committee;
pub mod disk;
pub mod final_state;
mod frame;
pub mod gap_markers;
pub mod history;
pub mod index;
pub mod listing;
pub mod names;
mod open_files;
mod record_catalog;
mod record_file;
pub mod retention;
pub mod truncation;
pub mod verification;
pub mod wal;

pub use checkpoint::CheckpointStore;
pub use disk::{DirectoryDisk, Disk, MemoryDisk};
pub use frame::{is_data_loss, parse_frame, scan_payloads, write_frame_file};
pub use history::HistoryStore;
pub use index::HistoryIndex;
pub use record_catalog::RecordCatalog;
pub use record_file::{RecordParts, RecordReader};
pub use wal::{LogError, WriteAheadLog};
