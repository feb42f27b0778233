//! Keeps page faults off the commit path. The first touch of a huge page can take milliseconds.

use crate::NodeError;
use crate::lifecycle::{Lifecycle, Priority};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

const PREFAULT_INTERVAL: Duration = Duration::from_secs(1);
/// A smaller process needs no reserve.
const MIN_RESIDENT_BYTES: u64 = 192 << 20;
/// About what a checkpoint of 2,000,000 orders copies and encodes.
const MAX_RESERVE_BYTES: u64 = 256 << 20;
const BLOCK_BYTES: usize = 2 << 20;

/// Makes mimalloc retain freed pages, and keeps up to a third of the resident memory free but
/// mapped. Does nothing if `MIMALLOC_PURGE_DELAY` is set.
pub(crate) fn start_heap_reserve(lifecycle: &Arc<Lifecycle>) -> Result<(), NodeError> {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_some() {
        return Ok(());
    }
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    lifecycle.call_on_stop(move || drop(stop_sender));
    lifecycle.spawn_thread("prefault".into(), Priority::Background, move || {
        while stop_receiver.recv_timeout(PREFAULT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let memory = procfs::process::Process::myself().and_then(|process| process.statm());
            let resident_bytes = memory.map_or(0, |memory| memory.resident * procfs::page_size());
            if resident_bytes >= MIN_RESIDENT_BYTES {
                prefault_heap((resident_bytes / 3).min(MAX_RESERVE_BYTES) as usize);
            }
        }
        Ok(())
    })
}

/// Allocates `byte_count` bytes, writes to each page and frees them.
fn prefault_heap(byte_count: usize) {
    let touch_block = |_| {
        let mut block = Box::<[u8]>::new_uninit_slice(BLOCK_BYTES);
        for byte in block.iter_mut().step_by(procfs::page_size() as usize) {
            byte.write(0);
        }
        block
    };
    std::hint::black_box((0..byte_count / BLOCK_BYTES).map(touch_block).collect::<Vec<_>>());
}
