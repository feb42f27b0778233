//! Runs one stage in simulated time.

use qcx_protocol::Timestamp;
use qcx_replica::{Effect, Stage};
use std::time::Duration;

pub const TICK: Duration = Duration::from_millis(1);

pub struct Driver<S> {
    stage: S,
    now: Timestamp,
    deadline: Option<Timestamp>,
    outbox: Vec<Effect>,
}

impl<S: Stage> Driver<S> {
    pub fn new(stage: S) -> Self {
        let now = Timestamp(1 << 60);
        Self { stage, now, deadline: Some(now), outbox: Vec::new() }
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
            self.deadline = self.stage.poll(deadline, &mut self.outbox);
        }
        self.now = end;
        std::mem::take(&mut self.outbox)
    }

    pub fn is_idle(&self) -> bool {
        self.deadline.is_none()
    }
}
