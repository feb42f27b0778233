//! Runs one stage in simulated time.

use qcx_protocol::Timestamp;
use qcx_replica::{Effect, Job, ReplicaInput, Stage};
use std::any::Any;
use std::time::Duration;

pub const TICK: Duration = Duration::from_millis(1);
pub const JOB_DURATION: Duration = Duration::from_micros(100);

pub struct Driver<S> {
    stage: S,
    now: Timestamp,
    deadline: Option<Timestamp>,
    outbox: Vec<Effect>,
    jobs: Vec<Job>,
}

impl<S: Stage<Input: 'static>> Driver<S> {
    pub fn new(stage: S) -> Self {
        let now = Timestamp(1 << 60);
        Self { stage, now, deadline: Some(now), outbox: Vec::new(), jobs: Vec::new() }
    }

    pub fn send_input(&mut self, input: S::Input) {
        self.stage.handle(input, self.now, &mut self.outbox);
        self.deadline = Some(self.now);
    }

    /// Polls only when the stage's contract requires it, and returns the effects.
    pub fn advance_time(&mut self, duration: Duration) -> Vec<Effect> {
        let end = self.now + duration;
        while let Some(deadline) = self.deadline.filter(|&deadline| deadline <= end) {
            assert!(deadline >= self.now);
            self.now = deadline;
            for job in std::mem::take(&mut self.jobs) {
                let ReplicaInput::History(input) = job.run() else { panic!("unexpected job") };
                self.send_input(*(Box::new(input) as Box<dyn Any>).downcast().unwrap());
            }
            self.deadline = self.stage.poll(deadline, &mut self.outbox);
            let is_job = |effect: &mut Effect| matches!(effect, Effect::Spawn(..));
            for effect in Vec::from_iter(self.outbox.extract_if(.., is_job)) {
                let Effect::Spawn(_, job) = effect else { unreachable!() };
                self.jobs.push(job);
                self.deadline =
                    Some(self.deadline.unwrap_or(Timestamp::MAX).min(deadline + JOB_DURATION));
            }
        }
        self.now = end;
        std::mem::take(&mut self.outbox)
    }

    pub fn is_idle(&self) -> bool {
        self.deadline.is_none()
    }
}
