//! Spreads the logins of a new connection over time while three other operators are connected.
//! Signing thousands of them at once would delay the client's requests.

use super::types::KeyId;
use qcx_protocol::{Digest, Timestamp};
use std::time::Duration;

/// Fewer keys are signed within half a millisecond.
pub(super) const MIN_PACED_KEY_COUNT: usize = 32;
/// Short, because one of the other three operators may be faulty.
const PACING_DURATION: Duration = Duration::from_millis(250);
const STEP_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct PacedLogins {
    pub challenge: Digest,
    node_time: Timestamp,
    started_at: Timestamp,
    pub next_step_at: Timestamp,
    pub keys: Vec<KeyId>,
    sent_count: usize,
}

impl PacedLogins {
    pub fn new(now: Timestamp, challenge: Digest, node_time: Timestamp, keys: Vec<KeyId>) -> Self {
        Self { challenge, node_time, started_at: now, next_step_at: now, keys, sent_count: 0 }
    }

    pub fn take_due_keys(&mut self, now: Timestamp, is_urgent: bool) -> &[KeyId] {
        self.next_step_at = now + STEP_INTERVAL;
        let progress =
            if is_urgent { 1.0 } else { (now - self.started_at).div_duration_f64(PACING_DURATION) };
        let due_count =
            ((self.keys.len() as f64 * progress) as usize).clamp(self.sent_count, self.keys.len());
        &self.keys[std::mem::replace(&mut self.sent_count, due_count)..due_count]
    }

    pub fn is_complete(&self) -> bool {
        self.sent_count == self.keys.len()
    }

    pub fn estimate_node_time(&self, now: Timestamp) -> Timestamp {
        self.node_time + (now - self.started_at)
    }
}
