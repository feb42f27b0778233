//! Keeps page faults off latency-critical threads. In a virtual machine, the first touch of a huge
//! page can take 6 ms; see journal/page-faults.md.

use procfs::process::Process;
use std::io;
use std::time::Duration;

const PREFAULT_INTERVAL: Duration = Duration::from_millis(100);
/// A smaller process needs no reserve.
const MIN_RESIDENT_BYTES: u64 = 192 << 20;

const BLOCK_BYTES: usize = 8 << 20;

/// Makes mimalloc keep freed pages mapped, and starts a thread that maps the pages that it will use
/// next: a third of the resident size, up to `max_bytes`.
/// Does nothing if `MIMALLOC_PURGE_DELAY` is set.
pub fn start_heap_reserve(max_bytes: u64) -> io::Result<()> {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_some() {
        return Ok(());
    }
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let process = Process::myself().map_err(io::Error::other)?;
    let mut mapped_addresses = Vec::new();
    let maintain_reserve = move || -> io::Result<()> {
        crate::Priority::Background.apply_to_current_thread()?;
        loop {
            std::thread::sleep(PREFAULT_INTERVAL);
            let resident_bytes =
                process.statm().map_or(0, |memory| memory.resident * procfs::page_size());
            if resident_bytes >= MIN_RESIDENT_BYTES {
                let addresses = find_free_blocks((resident_bytes / 3).min(max_bytes) as usize);
                let unmapped =
                    addresses.iter().filter(|address| !mapped_addresses.contains(*address));
                unmapped.copied().for_each(prefault_block);
                mapped_addresses = addresses;
            }
        }
    };
    std::thread::Builder::new().name("prefault".into()).spawn(maintain_reserve).map(drop)
}

/// Returns the addresses of the next `byte_count` bytes that the allocator would provide.
fn find_free_blocks(byte_count: usize) -> Vec<usize> {
    let allocate_block = |_| Box::<[u8]>::new_uninit_slice(BLOCK_BYTES);
    let blocks = Vec::from_iter((0..byte_count / BLOCK_BYTES).map(allocate_block));
    blocks
        .iter()
        .map(|block| block.as_ptr().addr().next_multiple_of(procfs::page_size() as usize))
        .collect()
}

#[expect(unsafe_code)]
fn prefault_block(address: usize) {
    // SAFETY: this advice changes no content, so other threads may be using the block. After a
    // failure, its pages are mapped at their first use.
    unsafe { libc::madvise(address as *mut _, BLOCK_BYTES, libc::MADV_POPULATE_WRITE) };
}
