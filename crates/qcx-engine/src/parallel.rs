//! Temporary threads for the independent steps of loading a snapshot.

/// A smaller shard loads in under 0.1 s, and usually beside other shards.
pub(crate) const MIN_PARALLEL_SLOT_COUNT: u32 = 1 << 17;

/// Runs `second` on a temporary thread while `first` runs if `is_parallel`, and otherwise after it.
pub fn run_pair<A, B: Send>(
    is_parallel: bool,
    first: impl FnOnce() -> A,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if !is_parallel {
        return (first(), second());
    }
    std::thread::scope(|scope| {
        let thread = scope.spawn(second);
        (first(), thread.join().expect("a worker thread has panicked"))
    })
}
