//! Spreads the logins of a new connection over time. Signing thousands of them at once would delay
//! the client's requests, and its other connections' handshakes.

use super::types::KeyId;
use qcx_protocol::{Digest, Timestamp};
use std::time::Duration;

/// Fewer keys are signed within half a millisecond.
const MIN_PACED_KEY_COUNT: usize = 32;
/// Bounds how long a step delays a request. Over 8,000 keys therefore exceed `PACING_DURATION`.
pub(super) const MAX_KEYS_PER_STEP: usize = 64;
/// The same while fewer than three other operators are connected, when no request can complete.
const MAX_KEYS_PER_URGENT_STEP: usize = 1024;
/// Requests wait for fewer keys, whose logins at four nodes take about 0.2 s to sign.
const MAX_AWAITED_KEY_COUNT: usize = 4096;
/// Short, because one of the other three operators may be faulty.
const PACING_DURATION: Duration = Duration::from_millis(250);
pub(super) const STEP_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct PacedLogins {
    pub challenge: Digest,
    node_time: Timestamp,
    started_at: Timestamp,
    pub next_step_at: Timestamp,
    keys: Vec<KeyId>,
    sent_count: usize,
}

pub(super) fn needs_pacing(key_count: usize, is_urgent: bool) -> bool {
    key_count >= if is_urgent { MAX_KEYS_PER_URGENT_STEP } else { MIN_PACED_KEY_COUNT }
}

impl PacedLogins {
    pub fn new(now: Timestamp, challenge: Digest, node_time: Timestamp, keys: Vec<KeyId>) -> Self {
        Self { challenge, node_time, started_at: now, next_step_at: now, keys, sent_count: 0 }
    }

    pub fn take_due_keys(&mut self, now: Timestamp, is_urgent: bool) -> &[KeyId] {
        self.next_step_at = now + STEP_INTERVAL;
        let progress = (now - self.started_at).div_duration_f64(PACING_DURATION);
        let step_count = match is_urgent {
            true => MAX_KEYS_PER_URGENT_STEP,
            false => MAX_KEYS_PER_STEP.min(
                ((self.keys.len() as f64 * progress) as usize).saturating_sub(self.sent_count),
            ),
        };
        let due_count = self.keys.len().min(self.sent_count + step_count);
        &self.keys[std::mem::replace(&mut self.sent_count, due_count)..due_count]
    }

    pub fn is_complete(&self) -> bool {
        self.sent_count == self.keys.len()
    }

    pub fn is_too_slow_to_await(&self) -> bool {
        self.keys.len() - self.sent_count > MAX_AWAITED_KEY_COUNT
    }

    /// Returns the keys that have logged in, and the others.
    pub fn split_keys(mut self) -> (Vec<KeyId>, Vec<KeyId>) {
        let unsent_keys = self.keys.split_off(self.sent_count);
        (self.keys, unsent_keys)
    }

    pub fn estimate_node_time(&self, now: Timestamp) -> Timestamp {
        self.node_time + (now - self.started_at)
    }
}
