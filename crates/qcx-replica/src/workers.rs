//! The threads that share a stage's large batches.
//!
//! The caller runs every job that no worker has started, so it never waits for a worker that the
//! scheduler has not run yet. A scoped task cannot be taken back, so jobs own their data.

use qcx_protocol::GroupId;
use std::io;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};

type Task = Box<dyn FnOnce() + Send>;

/// The default has no thread. Clones share the threads.
#[derive(Clone, Default)]
pub struct Workers(Vec<Sender<Task>>);

impl Workers {
    /// Runs `second` on a temporary thread while `first` runs, or after it if there is no worker.
    pub fn run_pair<A, B: Send>(
        &self,
        first: impl FnOnce() -> A,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        qcx_engine::run_pair(self.thread_count() > 1, first, second)
    }

    pub fn start(name: &str, group: GroupId, worker_count: usize) -> io::Result<Self> {
        let start_worker = |index| {
            let (sender, receiver) = mpsc::channel::<Task>();
            let builder = std::thread::Builder::new().name(format!("{name}-{group}-{index}"));
            builder.spawn(|| receiver.into_iter().for_each(|task| task())).map(|_| sender)
        };
        (0..worker_count).map(start_worker).collect::<Result<_, _>>().map(Self)
    }

    /// Includes the caller's thread.
    pub fn thread_count(&self) -> usize {
        self.0.len() + 1
    }

    /// Like `run_jobs`, but starts the jobs with the largest weights early, so that none ends last.
    pub fn run_weighted_jobs<T: Send + 'static>(
        &self,
        jobs: Vec<(usize, impl FnOnce() -> T + Send + 'static)>,
    ) -> Vec<T> {
        let mut jobs = Vec::from_iter(jobs.into_iter().enumerate());
        jobs.sort_by_key(|(_, (weight, _))| *weight);
        let jobs = jobs.into_iter().map(|(index, (_, job))| move || (index, job()));
        let mut results = self.run_jobs(jobs.collect());
        results.sort_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    /// Returns the results in the order of `jobs`.
    pub fn run_jobs<T: Send + 'static>(
        &self,
        jobs: Vec<impl FnOnce() -> T + Send + 'static>,
    ) -> Vec<T> {
        if jobs.len() <= 1 || self.0.is_empty() {
            return jobs.into_iter().map(|job| job()).collect();
        }
        let (senders, receivers): (Vec<_>, Vec<_>) =
            jobs.iter().map(|_| mpsc::sync_channel(1)).unzip();
        let slots: Arc<[_]> =
            jobs.into_iter().zip(senders).map(|job| Mutex::new(Some(job))).collect();
        // Each thread starts at its own index, so that it usually finds its data in its cache.
        let create_task = |first_index: usize| {
            let slots = slots.clone();
            move || {
                for slot in slots[first_index..].iter().take(1).chain(slots.iter().rev()) {
                    let job = slot.lock().expect("taking a job does not panic").take();
                    job.into_iter().for_each(|(job, sender)| _ = sender.send(job()));
                }
            }
        };
        for (worker, index) in self.0.iter().zip(1..slots.len()) {
            worker.send(Box::new(create_task(index))).expect("a worker thread has panicked");
        }
        create_task(0)();
        receivers
            .iter()
            .map(|receiver| receiver.recv().expect("a worker thread has panicked"))
            .collect()
    }
}
