//! The threads that run the stages without sockets, and their jobs, for all groups of a node.
//!
//! A wake-up costs more than most tasks. So a thread continues with the first task that its own
//! task produced, and wakes other threads only for the rest.

use crate::NodeError;
use crate::job_queue::JobQueue;
use crate::mailbox::{Mailbox, WakeList};
use crate::peers::Lane;
use crate::router::{Delivery, Router};
use crate::scheduling::Priority;
use crate::shared::Shared;
use qcx_protocol::{GroupId, Timestamp};
use qcx_replica::{Job, Outbox, Stage};
use qcx_transport::Clock;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::Duration;

/// A thread wakes at most this many before it starts its own task. Those wake the next ones.
const MAX_WAKE_UPS_PER_TASK: usize = 2;

thread_local! {
    /// The pool whose queue this thread checks after its current task.
    static CURRENT_POOL: Cell<*const Pool> = const { Cell::new(std::ptr::null()) };
}

/// A position in the list of stages that `Pool::start_threads` received.
pub(crate) type StageIndex = usize;

pub(crate) struct Pool {
    state: Mutex<PoolState>,
    timer: OwnedFd,
    clock: Clock,
}

#[derive(Default)]
struct PoolState {
    /// A stage runs briefly and unblocks others, so stages precede jobs.
    stages: VecDeque<StageIndex>,
    jobs: JobQueue<(GroupId, Job)>,
    /// The last one has the warmest cache.
    parked_threads: Vec<Thread>,
    /// Threads that were unparked and have not looked at the queues yet.
    waking_count: usize,
    deadlines: BTreeSet<(Timestamp, StageIndex)>,
    /// When `timer` fires, if it is armed.
    timer_deadline: Option<Timestamp>,
}

enum Task {
    Stage(StageIndex),
    Job(GroupId, Job),
}

pub(crate) trait PooledStage: Send + Sync {
    fn notify_stage(&self, wake_list: &mut WakeList);

    /// Handles the queued inputs and polls once. Only one thread calls it at a time.
    fn run_stage(
        &self,
        shared: &Shared,
        pool: &Arc<Pool>,
        index: StageIndex,
    ) -> Result<(), NodeError>;
}

pub(crate) struct StageRunner<T> {
    mailbox: Arc<Mailbox<Delivery<T>>>,
    /// Carries the stage's peer messages.
    lane: Lane,
    state: Mutex<RunnerState<T>>,
}

struct RunnerState<T> {
    stage: Box<dyn Stage<Input = T>>,
    inputs: Vec<Delivery<T>>,
    outbox: Outbox,
    deadline: Option<Timestamp>,
}

impl Pool {
    pub fn new(clock: Clock) -> io::Result<Arc<Self>> {
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Arc::new(Self { state: Mutex::default(), timer, clock }))
    }

    /// Starts `thread_count` workers, and a thread for the stages' deadlines, which runs no job.
    pub fn start_threads(
        self: &Arc<Self>,
        shared: &Arc<Shared>,
        (name, thread_count, priority): (&str, usize, Priority),
        stages: Vec<Box<dyn PooledStage>>,
    ) -> Result<(), NodeError> {
        self.lock_state().stages.extend(0..stages.len());
        let stages: Arc<[_]> = stages.into();
        for index in 0..=thread_count {
            let (pool, node, stages) = (self.clone(), shared.clone(), stages.clone());
            shared.lifecycle.spawn_thread(format!("{name}-{index}"), priority, move || {
                CURRENT_POOL.set(Arc::as_ptr(&pool));
                pool.run_tasks(&node, &stages, index == thread_count)
            })?;
        }
        Ok(())
    }

    pub fn schedule_stage(&self, index: StageIndex) {
        self.push_task(|state| state.stages.push_back(index));
    }

    pub fn spawn_job(&self, group: GroupId, job: Job) {
        self.push_task(|state| state.jobs.push_job(job.kind(), (group, job)));
    }

    fn push_task(&self, push: impl FnOnce(&mut PoolState)) {
        let mut state = self.lock_state();
        push(&mut state);
        if !std::ptr::eq(CURRENT_POOL.get(), self) {
            wake_threads(state);
        }
    }

    fn run_tasks(
        self: &Arc<Self>,
        shared: &Shared,
        stages: &[Box<dyn PooledStage>],
        is_timer_thread: bool,
    ) -> Result<(), NodeError> {
        let (pool, thread) = (self.clone(), thread::current());
        shared.lifecycle.call_on_stop(move || {
            thread.unpark();
            pool.arm_timer(&mut pool.lock_state(), Timestamp::ZERO).expect("the timer is open");
        });
        while !shared.lifecycle.is_stopped() {
            match self.take_task(is_timer_thread) {
                Some(Task::Stage(index)) => stages[index].run_stage(shared, self, index)?,
                Some(Task::Job(group, job)) => {
                    let deliver_input = |input| {
                        Router::new(shared, Lane::Consensus).deliver_input(group, input, None)
                    };
                    // This thread continues with the job, so another one must run the stage.
                    deliver_input(job.run(|input| {
                        deliver_input(input);
                        wake_threads(self.lock_state());
                    }));
                }
                None if is_timer_thread => self.wait_for_deadlines(stages)?,
                None => {}
            }
        }
        Ok(())
    }

    /// A worker without a task sleeps before it returns `None`.
    fn take_task(&self, is_timer_thread: bool) -> Option<Task> {
        let mut state = self.lock_state();
        let task = state.stages.pop_front().map(Task::Stage).or_else(|| {
            let (group, job) = (!is_timer_thread).then(|| state.jobs.pop_job())??;
            Some(Task::Job(group, job))
        });
        if task.is_some() || is_timer_thread {
            wake_threads(state);
            return task;
        }
        let current = thread::current();
        state.parked_threads.push(current.clone());
        drop(state);
        thread::park();
        let mut state = self.lock_state();
        match state.parked_threads.iter().position(|thread| thread.id() == current.id()) {
            Some(index) => drop(state.parked_threads.remove(index)),
            None => state.waking_count -= 1,
        }
        None
    }

    fn wait_for_deadlines(&self, stages: &[Box<dyn PooledStage>]) -> io::Result<()> {
        rustix::io::retry_on_intr(|| rustix::io::read(&self.timer, &mut [0; 8]))?;
        let (now, mut state) = (self.clock.now(), self.lock_state());
        let due = Vec::from_iter(state.deadlines.extract_if(..=(now, StageIndex::MAX), |_| true));
        state.timer_deadline = None;
        if let Some(&(deadline, _)) = state.deadlines.first() {
            self.arm_timer(&mut state, deadline)?;
        }
        drop(state);
        let mut wake_list = WakeList::default();
        due.into_iter().for_each(|(_, index)| stages[index].notify_stage(&mut wake_list));
        Ok(())
    }

    fn replace_deadline(
        &self,
        index: StageIndex,
        previous: Option<Timestamp>,
        deadline: Option<Timestamp>,
    ) -> io::Result<()> {
        let mut state = self.lock_state();
        if let Some(previous) = previous {
            state.deadlines.remove(&(previous, index));
        }
        state.deadlines.extend(deadline.map(|deadline| (deadline, index)));
        deadline.map_or(Ok(()), |deadline| self.arm_timer(&mut state, deadline))
    }

    /// Makes the timer fire no later than `deadline`.
    fn arm_timer(&self, state: &mut PoolState, deadline: Timestamp) -> io::Result<()> {
        if state.timer_deadline.is_some_and(|armed| armed <= deadline) {
            return Ok(());
        }
        state.timer_deadline = Some(deadline);
        // A delay of zero would disarm the timer.
        let delay = (deadline - self.clock.now()).max(Duration::from_nanos(1));
        let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect("no code panics while it holds the pool lock")
    }
}

/// Wakes threads for the queued tasks that no waking thread will take.
fn wake_threads(mut state: MutexGuard<PoolState>) {
    let threads: [_; MAX_WAKE_UPS_PER_TASK] = std::array::from_fn(|_| {
        let has_task = state.stages.len() + state.jobs.len() > state.waking_count;
        state.parked_threads.pop_if(|_| has_task).inspect(|_| state.waking_count += 1)
    });
    drop(state);
    threads.iter().flatten().for_each(Thread::unpark);
}

impl<T: Send + 'static> StageRunner<T> {
    pub fn create_boxed(
        stage: Box<dyn Stage<Input = T>>,
        mailbox: &Arc<Mailbox<Delivery<T>>>,
        lane: Lane,
    ) -> Box<dyn PooledStage> {
        let state =
            RunnerState { stage, inputs: Vec::new(), outbox: Outbox::new(), deadline: None };
        Box::new(Self { mailbox: mailbox.clone(), lane, state: state.into() })
    }
}

impl<T: Send> PooledStage for StageRunner<T> {
    fn notify_stage(&self, wake_list: &mut WakeList) {
        self.mailbox.notify(wake_list);
    }

    fn run_stage(
        &self,
        shared: &Shared,
        pool: &Arc<Pool>,
        index: StageIndex,
    ) -> Result<(), NodeError> {
        let mut state = self.state.lock().expect("a stage that panicked is not scheduled again");
        let RunnerState { stage, inputs, outbox, deadline } = &mut *state;
        self.mailbox.take_items(inputs);
        let started_at = shared.clock.now();
        for Delivery { input, permit: _permit } in inputs.drain(..) {
            stage.handle(input, started_at, outbox);
        }
        let next_deadline = stage.poll(shared.clock.now(), outbox);
        let mut router = Router::new(shared, self.lane);
        outbox.drain(..).try_for_each(|effect| router.route_effect(effect))?;
        drop(router);
        let now = shared.clock.now();
        let is_due = next_deadline.is_some_and(|deadline| deadline <= now);
        let previous = std::mem::replace(deadline, next_deadline.filter(|_| !is_due));
        if previous != *deadline {
            pool.replace_deadline(index, previous, *deadline)?;
        }
        drop(state);
        self.mailbox.record_iteration(now - started_at);
        if is_due || !self.mailbox.try_suspend(pool, index, next_deadline) {
            pool.schedule_stage(index);
        }
        Ok(())
    }
}
