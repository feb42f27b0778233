//! Runs a stage in simulated time.

use qcx_protocol::Timestamp;
use qcx_replica::history::{HistoryInput, HistoryStage, LookupInput, LookupStage};
use qcx_replica::{Effect, Job, Outbox, ReplicaInput, Stage};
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
        Self::start_at(stage, Timestamp(1 << 60))
    }

    pub fn start_at(stage: S, now: Timestamp) -> Self {
        Self { stage, now, deadline: Some(now), outbox: Vec::new(), jobs: Vec::new() }
    }

    pub fn send_input(&mut self, input: impl Into<S::Input>) {
        self.stage.handle(input.into(), self.now, &mut self.outbox);
        self.deadline = Some(self.now);
    }

    /// Polls only when the stage's contract requires it, and returns the effects.
    pub fn advance_time(&mut self, duration: Duration) -> Vec<Effect> {
        let end = self.now + duration;
        while let Some(deadline) = self.deadline.filter(|&deadline| deadline <= end) {
            assert!(deadline >= self.now);
            self.now = deadline;
            for job in std::mem::take(&mut self.jobs) {
                let input: Box<dyn Any> = match job.run(|_| unreachable!()) {
                    ReplicaInput::Lookup(input) => Box::new(StorageInput::Lookup(input)),
                    ReplicaInput::History(input) => Box::new(StorageInput::History(input)),
                    input => panic!("unexpected result of a job: {input:?}"),
                };
                self.send_input(*input.downcast::<S::Input>().unwrap());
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

/// The history stage and its lookup stage.
pub struct HistoryStages(HistoryStage, LookupStage);

pub enum StorageInput {
    History(HistoryInput),
    Lookup(LookupInput),
}

impl From<HistoryInput> for StorageInput {
    fn from(input: HistoryInput) -> Self {
        Self::History(input)
    }
}

impl From<LookupInput> for StorageInput {
    fn from(input: LookupInput) -> Self {
        Self::Lookup(input)
    }
}

impl HistoryStages {
    pub fn new(history: HistoryStage) -> Self {
        let lookups = history.create_lookup_stage();
        Self(history, lookups)
    }
}

impl Stage for HistoryStages {
    type Input = StorageInput;

    fn handle(&mut self, input: StorageInput, now: Timestamp, outbox: &mut Outbox) {
        match input {
            StorageInput::History(input) => self.0.handle(input, now, outbox),
            StorageInput::Lookup(input) => self.1.handle(input, now, outbox),
        }
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        let deadlines = [self.0.poll(now, outbox), self.1.poll(now, outbox)];
        for effect in std::mem::take(outbox) {
            match effect {
                Effect::Deliver(_, ReplicaInput::History(input)) => {
                    self.0.handle(input, now, outbox)
                }
                _ => outbox.push(effect),
            }
        }
        deadlines.into_iter().flatten().min()
    }
}
