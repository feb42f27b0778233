//! Lets the connections tell their clients that the gateway stops.

use std::time::Duration;
use tokio::sync::watch;

/// The gateway exits after this time even if a client has not read its last message.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Shutdown {
    is_stopping: watch::Sender<bool>,
    exit_delays: watch::Sender<()>,
}

/// Held by work that a stopping gateway must try to finish.
pub struct ExitDelay {
    _receiver: watch::Receiver<()>,
}

/// A connection holds this until it has sent its last message.
#[derive(Clone)]
pub struct ShutdownSignal(watch::Receiver<bool>);

impl Shutdown {
    pub fn subscribe(&self) -> ShutdownSignal {
        ShutdownSignal(self.is_stopping.subscribe())
    }

    pub fn delay_exit(&self) -> ExitDelay {
        ExitDelay { _receiver: self.exit_delays.subscribe() }
    }

    /// Drops `accept_loop`, and with it the listening socket, when the shutdown begins.
    pub async fn run_listener(&self, accept_loop: impl Future) -> ! {
        let mut signal = self.subscribe();
        tokio::select! {
            _ = accept_loop => {}
            () = signal.wait_for_shutdown() => {}
        }
        drop(signal);
        loop {
            std::future::pending::<()>().await;
        }
    }

    /// Returns once every `ShutdownSignal` has been dropped, or after `SHUTDOWN_TIMEOUT`. Each
    /// `ExitDelay` extends that by up to `max_delay`.
    pub async fn close_connections(&self, max_delay: Duration) {
        self.is_stopping.send_replace(true);
        let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, self.is_stopping.closed()).await;
        let _ = tokio::time::timeout(max_delay, self.exit_delays.closed()).await;
    }
}

impl ShutdownSignal {
    pub async fn wait_for_shutdown(&mut self) {
        // An error means that the gateway has stopped.
        let _ = self.0.wait_for(|&is_stopping| is_stopping).await;
    }

    /// Returns when a connection must stop waiting for its answers, to close before the exit.
    pub async fn wait_for_answer_deadline(&mut self) {
        self.wait_for_shutdown().await;
        tokio::time::sleep(SHUTDOWN_TIMEOUT / 2).await;
    }
}
