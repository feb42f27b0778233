//! Runs the independent steps of loading a snapshot in parallel.

/// A smaller shard loads in under 0.1 s, and usually beside other shards.
pub(crate) const MIN_PARALLEL_SLOT_COUNT: u32 = 1 << 17;

/// Runs `second` on the rayon pool while `first` runs if `is_parallel`, and otherwise after it.
pub(crate) fn run_pair<A: Send, B: Send>(
    is_parallel: bool,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if is_parallel { rayon::join(first, second) } else { (first(), second()) }
}
