//! Keeps page faults off latency-critical threads. In a virtual machine, the first touch of a huge
//! page can take 10 ms.

use rustix::time::{ClockId, clock_gettime};
use std::io;
use std::time::Duration;

const PREFAULT_INTERVAL: Duration = Duration::from_millis(500);
/// A smaller process needs no reserve.
const MIN_RESIDENT_BYTES: u64 = 192 << 20;
/// About what a checkpoint of 2,000,000 orders copies and encodes.
const MAX_RESERVE_BYTES: u64 = 320 << 20;
/// A process that has used less CPU time since the last pass is idle, and still has its reserve.
const MIN_CPU_TIME: Duration = Duration::from_millis(100);
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Makes mimalloc retain freed pages, and starts a thread that keeps up to half of the resident
/// memory free but mapped. Does nothing if `MIMALLOC_PURGE_DELAY` is set.
pub fn start_heap_reserve() -> io::Result<()> {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_some() {
        return Ok(());
    }
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let mut prefaulted_at = Duration::ZERO;
    let maintain_reserve = move || loop {
        std::thread::sleep(PREFAULT_INTERVAL);
        let memory = procfs::process::Process::myself().and_then(|process| process.statm());
        let resident_bytes = memory.map_or(0, |memory| memory.resident * procfs::page_size());
        if resident_bytes >= MIN_RESIDENT_BYTES && read_cpu_time() >= prefaulted_at + MIN_CPU_TIME {
            prefault_heap((resident_bytes / 2).min(MAX_RESERVE_BYTES) as usize);
            prefaulted_at = read_cpu_time();
        }
    };
    std::thread::Builder::new().name("prefault".into()).spawn(maintain_reserve).map(drop)
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Each block is freed once it is touched, so other threads never lack mapped memory for long.
fn prefault_heap(byte_count: usize) {
    let allocate_block = |_| Box::<[u8]>::new_uninit_slice(HUGE_PAGE_BYTES);
    for mut block in Vec::from_iter((0..byte_count / HUGE_PAGE_BYTES).map(allocate_block)) {
        block[0].write(0);
        block[HUGE_PAGE_BYTES - 1].write(0);
        std::hint::black_box(block);
    }
}
