//! The threads that share a stage's large batches.

use qcx_protocol::GroupId;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

/// Returns `None` if `thread_count` is 0.
pub(crate) fn start_workers(
    name: &'static str,
    group: GroupId,
    thread_count: usize,
) -> Result<Option<ThreadPool>, ThreadPoolBuildError> {
    let builder = ThreadPoolBuilder::new().num_threads(thread_count);
    let builder = builder.thread_name(move |index| format!("{name}-{group}-{index}"));
    (thread_count > 0).then(|| builder.build()).transpose()
}
