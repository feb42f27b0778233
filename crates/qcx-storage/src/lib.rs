//! The files of one replica, over a `Disk` interface that the simulator replaces.
//!
//! The stores hold opaque bytes and have no clock or thread. `docs/storage.md` has the formats.

pub mod disk;
pub mod wal;

pub use disk::{DirectoryDisk, Disk, MemoryDisk};
pub use wal::{LogError, WriteAheadLog};
