//! Keeps page faults off latency-critical threads. In a virtual machine, the first touch of a huge
//! page can take 10 ms.

/// Makes mimalloc keep freed pages mapped. Does nothing if `MIMALLOC_PURGE_DELAY` is set.
pub fn retain_freed_pages() {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    }
}
