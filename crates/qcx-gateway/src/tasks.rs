//! The gateway's long-running tasks. None may end silently, so each one is either in `Tasks` or
//! supervised.

use crate::error::GatewayError;
use futures_util::FutureExt;
use std::convert::Infallible;
use std::fmt::Display;
use std::panic::AssertUnwindSafe;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

const RESTART_DELAY: Duration = Duration::from_secs(1);

/// The gateway stops when one of these tasks ends.
pub type Tasks = JoinSet<Result<(), GatewayError>>;

/// Runs a task whose failure must not stop order entry. After an error or a panic, it logs the
/// cause and calls `create_task` again.
pub fn spawn_supervised_task<E: Display, F>(
    runtime: &Handle,
    name: String,
    mut create_task: impl FnMut() -> F + Send + 'static,
) where
    F: Future<Output = Result<Infallible, E>> + Send,
{
    runtime.spawn(async move {
        loop {
            match AssertUnwindSafe(create_task()).catch_unwind().await {
                Ok(Err(error)) => tracing::warn!(task = name, %error, "restarting a failed task"),
                Err(_) => tracing::error!(task = name, "restarting a task after its panic"),
            }
            tokio::time::sleep(RESTART_DELAY).await;
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn supervised_task_restarts_after_an_error_and_after_a_panic() {
        let (sender, mut start_count) = tokio::sync::watch::channel(0);
        spawn_supervised_task(&Handle::current(), "test".into(), move || {
            sender.send_modify(|count| *count += 1);
            let count = *sender.borrow();
            async move {
                assert_ne!(count, 2, "the second run panics");
                Err("the other runs fail")
            }
        });
        start_count.wait_for(|&count| count == 3).await.unwrap();
    }
}
