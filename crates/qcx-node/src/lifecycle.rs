//! Starts the node's threads, and stops all of them when one fails.

use crate::NodeError;
use crate::scheduling::Priority;
use mio::Waker;
use rustix::thread::{Pid, gettid};
use std::any::Any;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};

#[derive(Default)]
pub(crate) struct Lifecycle {
    is_draining: AtomicBool,
    is_stopped: AtomicBool,
    state: Mutex<LifecycleState>,
}

#[derive(Default)]
struct LifecycleState {
    threads: Vec<JoinHandle<()>>,
    thread_ids: Vec<Pid>,
    stop_callbacks: Vec<Box<dyn FnOnce() + Send>>,
    first_error: Option<NodeError>,
}

impl Lifecycle {
    /// An error or a panic in `body` stops the node.
    pub fn spawn_thread(
        self: &Arc<Self>,
        name: String,
        priority: Priority,
        body: impl FnOnce() -> Result<(), NodeError> + Send + 'static,
    ) -> Result<(), NodeError> {
        let lifecycle = self.clone();
        let thread = thread::Builder::new().name(name.clone()).spawn(move || {
            lifecycle.lock_state().thread_ids.push(gettid());
            if let Err(error) = priority.apply_to_current_thread() {
                tracing::warn!(%error, "cannot set the thread's scheduling policy");
            }
            let result = panic::catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|payload| {
                Err(NodeError::Panicked { thread: name, message: describe_panic(&*payload) })
            });
            if let Err(error) = result {
                tracing::error!(%error, "stopping the node");
                lifecycle.lock_state().first_error.get_or_insert(error);
                lifecycle.request_stop();
            }
        })?;
        self.lock_state().threads.push(thread);
        Ok(())
    }

    /// Runs `callback` when the node stops, or now if it has.
    pub fn call_on_stop(&self, callback: impl FnOnce() + Send + 'static) {
        self.lock_state().stop_callbacks.push(Box::new(callback));
        if self.is_stopped() {
            self.request_stop();
        }
    }

    pub fn wake_on_stop(&self, waker: Arc<Waker>) {
        self.call_on_stop(move || waker.wake().expect("writing to an open eventfd succeeds"));
    }

    /// A draining node reads nothing more from clients, and still votes and delivers results.
    pub fn begin_draining(&self) {
        self.is_draining.store(true, SeqCst);
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(SeqCst)
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(SeqCst)
    }

    pub fn request_stop(&self) {
        self.is_stopped.store(true, SeqCst);
        let callbacks = std::mem::take(&mut self.lock_state().stop_callbacks);
        callbacks.into_iter().for_each(|callback| callback());
    }

    pub fn list_thread_ids(&self) -> Vec<Pid> {
        self.lock_state().thread_ids.clone()
    }

    pub fn take_threads(&self) -> Vec<JoinHandle<()>> {
        std::mem::take(&mut self.lock_state().threads)
    }

    pub fn take_result(&self) -> Result<(), NodeError> {
        self.lock_state().first_error.take().map_or(Ok(()), Err)
    }

    fn lock_state(&self) -> MutexGuard<'_, LifecycleState> {
        self.state.lock().expect("no code panics while it holds the lifecycle lock")
    }
}

fn describe_panic(payload: &(dyn Any + Send)) -> String {
    let formatted = payload.downcast_ref::<String>().map(String::as_str);
    formatted.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message").to_owned()
}
