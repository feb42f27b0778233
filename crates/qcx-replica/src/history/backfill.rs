//! Chooses which gap to request from which peer, one request at a time.
//!
//! Each peer is charged the time that its responses take, and a whole timeout for a useless one.
//! The next request goes to the peer with the lowest charge, so a lying or stalling peer gets at
//! most a third of the time.

use super::HistoryMessage;
use crate::transfer::RateLimiter;
use qcx_protocol::{Height, OPERATOR_COUNT, OperatorId, Timestamp};
use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the signature verification that one response causes.
const MAX_BATCHES_PER_REQUEST: u64 = 128;
/// A larger batch is decoded only after two peers have sent one of its size.
const MAX_UNCONFIRMED_BATCH_BYTES: usize = 16 << 20;
const BACKOFF_STEP: Duration = Duration::from_millis(20);
const MAX_BACKOFF_STEP_COUNT: usize = 50;

struct PendingRequest {
    peer: OperatorId,
    heights: Range<Height>,
    sent_at: Timestamp,
}

pub struct Backfill {
    peers: [OperatorId; OPERATOR_COUNT - 1],
    charges: [Duration; OPERATOR_COUNT],
    /// The largest decompressed size that each peer has declared.
    declared_sizes: [usize; OPERATOR_COUNT],
    pending: Option<PendingRequest>,
    consecutive_failure_count: usize,
    backoff_until: Timestamp,
    limiter: RateLimiter,
}

impl Backfill {
    pub fn new(operator: OperatorId, bytes_per_second: NonZeroU64) -> Self {
        Self {
            peers: operator.peers(),
            charges: Default::default(),
            declared_sizes: Default::default(),
            pending: None,
            consecutive_failure_count: 0,
            backoff_until: Timestamp::ZERO,
            limiter: RateLimiter::new(bytes_per_second),
        }
    }

    /// Returns when `create_request` is next due.
    pub fn get_deadline(&self) -> Timestamp {
        match &self.pending {
            Some(request) => request.sent_at + RESPONSE_TIMEOUT,
            None => self.backoff_until.max(self.limiter.ready_at()),
        }
    }

    /// `gaps` is in order of priority and not empty.
    pub fn create_request(
        &mut self,
        gaps: &[Range<Height>],
        now: Timestamp,
    ) -> Option<(OperatorId, HistoryMessage)> {
        if now < self.get_deadline() {
            return None;
        }
        if let Some(expired) = self.pending.take() {
            self.record_failure(expired.peer, now);
        }
        let peer = self.peers.into_iter().min_by_key(|peer| self.charges[peer.index()])?;
        // A gap that no peer can fill must not block the other gaps.
        let gap = &gaps[self.consecutive_failure_count / self.peers.len() % gaps.len()];
        let (first_height, end_height) =
            (gap.start, gap.end.min(gap.start + MAX_BATCHES_PER_REQUEST));
        self.pending =
            Some(PendingRequest { peer, heights: first_height..end_height, sent_at: now });
        Some((peer, HistoryMessage::BatchRequest { first_height, end_height }))
    }

    /// Returns the requested heights if the response answers the pending request.
    pub fn accept_response(
        &mut self,
        peer: OperatorId,
        first_height: Height,
        now: Timestamp,
    ) -> Option<Range<Height>> {
        let request = (self.pending)
            .take_if(|request| request.peer == peer && request.heights.start == first_height)?;
        self.charges[peer.index()] += (now - request.sent_at).min(RESPONSE_TIMEOUT);
        Some(request.heights)
    }

    /// Returns whether to decode a batch of `size` bytes. Decoding precedes verification, so one
    /// peer alone must not be able to cause a large allocation.
    pub fn admit_batch_size(&mut self, peer: OperatorId, size: usize) -> bool {
        let declared_size = &mut self.declared_sizes[peer.index()];
        *declared_size = size.max(*declared_size);
        let mut other_peers = self.peers.into_iter().filter(|&other| other != peer);
        // Honest encodings of one batch differ slightly, in their numbers of signatures.
        size <= MAX_UNCONFIRMED_BATCH_BYTES
            || other_peers.any(|other| self.declared_sizes[other.index()] >= size / 2)
    }

    pub fn record_success(&mut self, byte_count: usize, now: Timestamp) {
        self.consecutive_failure_count = 0;
        self.limiter.charge_bytes(byte_count, now);
    }

    pub fn record_failure(&mut self, peer: OperatorId, now: Timestamp) {
        self.charges[peer.index()] += RESPONSE_TIMEOUT;
        self.consecutive_failure_count += 1;
        let step_count = self.consecutive_failure_count.min(MAX_BACKOFF_STEP_COUNT);
        self.backoff_until = now + BACKOFF_STEP * step_count as u32;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_batch_needs_two_peers() {
        let [operator, liar, honest, _] = OperatorId::ALL;
        let mut backfill = Backfill::new(operator, NonZeroU64::MAX);
        assert!(backfill.admit_batch_size(honest, 1000));
        assert!((0..2).all(|_| !backfill.admit_batch_size(liar, 1 << 30)));
        assert!(backfill.admit_batch_size(honest, 20 << 20));
        assert!(!backfill.admit_batch_size(liar, 1 << 30));
    }
}
