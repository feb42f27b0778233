//! Chooses which gap to request from which peer, one request at a time.
//!
//! Each peer is charged the time that its responses take, and a whole timeout for a useless one.
//! The next request goes to the peer with the lowest charge, so a Byzantine or stalling peer gets at
//! most a third of the time, or half of it while another one is suspended after two timeouts.

use super::HistoryMessage;
use super::header_chain::HeaderChain;
use super::{BatchError, record};
use crate::execution::CertifiedBatch;
use crate::transfer::RateLimiter;
use bytes::Bytes;
use qcx_protocol::codec::DecodeError;
use qcx_protocol::{Digest, Height, OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_OVERDUE_REQUEST_COUNT: usize = 64;
const SUSPENSION_DURATION: Duration = Duration::from_secs(60);
/// A peer that lacks a batch may be about to fetch it.
const MAX_EMPTY_RESPONSE_COUNT: usize = 20;
/// Bounds the signature verification that one response causes.
const MAX_BATCHES_PER_REQUEST: u64 = 128;
/// A batch that is larger, decompressed or decoded, needs two peers that send one of its size.
const MAX_UNCONFIRMED_BATCH_BYTES: usize = 16 << 20;
/// If a peer lacks a large batch, one record suffices that expands by at most this factor.
const MAX_UNCONFIRMED_EXPANSION: usize = 8;
/// The longest time by which new batches postpone a request.
const MAX_DEFERRAL: Duration = Duration::from_millis(200);
const BACKOFF_STEP: Duration = Duration::from_millis(20);
const MAX_BACKOFF_STEP_COUNT: usize = 50;

struct PendingRequest {
    peer: OperatorId,
    /// Empty for a request of headers, so that no batch answers it.
    heights: Range<Height>,
    sent_at: Timestamp,
}

pub struct Backfill {
    pub header_chain: HeaderChain,
    peers: [OperatorId; OPERATOR_COUNT - 1],
    charges: [Duration; OPERATOR_COUNT],
    /// By peer: whether its latest request has timed out.
    has_timed_out: [bool; OPERATOR_COUNT],
    /// The latest peer with two consecutive timeouts, and the end of its suspension.
    suspension: Option<(OperatorId, Timestamp)>,
    /// The height and decompressed size of the latest large batch of each peer.
    declared_sizes: [(Height, usize); OPERATOR_COUNT],
    /// By peer: whether a gap in its history has stopped `header_chain`. It is then asked for batches.
    has_header_gap: [bool; OPERATOR_COUNT],
    /// By peer: the header digests of its latest batches below such a gap, which await a second peer.
    unconfirmed_digests: [BTreeMap<Height, Digest>; OPERATOR_COUNT],
    pending: Option<PendingRequest>,
    /// The requests that have timed out, newest first. A batch is one message of any size, so their
    /// responses are still accepted.
    overdue: VecDeque<PendingRequest>,
    /// The first height after a gap of that peer, which the next request asks it for.
    gap_end: Option<(OperatorId, Height)>,
    /// The peer of the latest request, unless `gap_end` chose it. So no peer keeps the requests to itself.
    selected_peer: Option<OperatorId>,
    /// By peer, since the last success.
    empty_response_counts: [usize; OPERATOR_COUNT],
    /// The same for all responses that arrived before their timeout.
    response_counts: [usize; OPERATOR_COUNT],
    consecutive_failure_count: usize,
    backoff_until: Timestamp,
    limiter: RateLimiter,
    deferral_deadline: Timestamp,
}

impl Backfill {
    pub fn new(operator: OperatorId, bytes_per_second: NonZeroU64) -> Self {
        Self {
            header_chain: HeaderChain::default(),
            peers: operator.peers(),
            charges: Default::default(),
            has_timed_out: Default::default(),
            suspension: None,
            declared_sizes: Default::default(),
            has_header_gap: Default::default(),
            unconfirmed_digests: Default::default(),
            pending: None,
            gap_end: None,
            selected_peer: None,
            overdue: Default::default(),
            empty_response_counts: Default::default(),
            response_counts: Default::default(),
            consecutive_failure_count: 0,
            backoff_until: Timestamp::ZERO,
            limiter: RateLimiter::new(bytes_per_second),
            deferral_deadline: Timestamp::ZERO,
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
            if std::mem::replace(&mut self.has_timed_out[expired.peer.index()], true) {
                self.suspension = Some((expired.peer, now + SUSPENSION_DURATION));
            }
            self.overdue.truncate(MAX_OVERDUE_REQUEST_COUNT - 1);
            self.overdue.push_front(expired);
        }
        self.overdue.retain(|request| gaps.iter().any(|gap| gap.contains(&request.heights.start)));
        if let Some((peer, height)) = self.gap_end.take()
            && self.is_absent_elsewhere(peer)
            && let Some(gap) = gaps.iter().find(|gap| gap.contains(&height))
        {
            self.selected_peer = None;
            return Some(self.request_batches(peer, height..gap.end, now));
        }
        let peer = self.select_peer(now)?;
        self.selected_peer = Some(peer);
        // A gap that no peer can fill must not block the other gaps.
        let gap = &gaps[self.consecutive_failure_count / self.peers.len() % gaps.len()];
        let target_height = self.header_chain.target_height;
        if gap.contains(&target_height)
            && let Some(last_height) = self.header_chain.find_nearest_height()
            && last_height > target_height
        {
            if self.has_header_gap(peer) {
                return Some(self.request_batches(peer, target_height..gap.end, now));
            }
            let first_height = target_height + 1;
            self.pending =
                Some(PendingRequest { peer, heights: first_height..first_height, sent_at: now });
            return Some((peer, HistoryMessage::HeaderRequest { first_height, last_height }));
        }
        Some(self.request_batches(peer, gap.clone(), now))
    }

    fn request_batches(
        &mut self,
        peer: OperatorId,
        gap: Range<Height>,
        now: Timestamp,
    ) -> (OperatorId, HistoryMessage) {
        let (first_height, end_height) =
            (gap.start, gap.end.min(gap.start + MAX_BATCHES_PER_REQUEST));
        self.pending =
            Some(PendingRequest { peer, heights: first_height..end_height, sent_at: now });
        (peer, HistoryMessage::BatchRequest { first_height, end_height })
    }

    /// Whether a peer other than `peer` has sent an empty response since the last success.
    fn is_absent_elsewhere(&self, peer: OperatorId) -> bool {
        self.peers
            .iter()
            .any(|&other| other != peer && self.empty_response_counts[other.index()] > 0)
    }

    pub fn record_gap_end(&mut self, peer: OperatorId, height: Height) {
        if self.selected_peer == Some(peer) {
            self.gap_end = Some((peer, height));
        }
    }

    /// Headers arrive in descending order, so the peer's gap ends where the chain has stopped.
    pub fn record_absent_header(&mut self, peer: OperatorId, now: Timestamp) {
        if let Some(height) = self.header_chain.find_nearest_height() {
            self.record_gap_end(peer, height + 1);
        }
        self.record_empty_response(peer, self.header_chain.target_height, now);
        self.has_header_gap[peer.index()] = true;
    }

    pub fn has_header_gap(&self, peer: OperatorId) -> bool {
        self.has_header_gap[peer.index()]
    }

    /// Returns whether another peer has sent the same header. One of two current members is honest.
    pub fn confirm_digest(&mut self, peer: OperatorId, height: Height, digest: Digest) -> bool {
        let digests = &mut self.unconfirmed_digests[peer.index()];
        digests.retain(|&other, _| other < height && height - other < MAX_BATCHES_PER_REQUEST);
        digests.insert(height, digest);
        let matches =
            self.unconfirmed_digests.iter().filter(|digests| digests.get(&height) == Some(&digest));
        self.has_header_gap(peer) && matches.count() >= WEAK_QUORUM
    }

    /// Two peers include an honest one only if both answered as members of one committee.
    pub fn discard_unconfirmed_responses(&mut self) {
        (self.unconfirmed_digests, self.pending, self.overdue) = Default::default();
    }

    /// Skips the suspended peer, unless the requests to the other peers fail too.
    fn select_peer(&mut self, now: Timestamp) -> Option<OperatorId> {
        let is_failing = self.consecutive_failure_count >= self.peers.len();
        let skipped_peer =
            self.suspension.filter(|&(_, end)| now < end && !is_failing).map(|(peer, _)| peer);
        let candidates = self.peers.into_iter().filter(|&peer| Some(peer) != skipped_peer);
        let peer = candidates.min_by_key(|peer| self.charges[peer.index()])?;
        // With a much lower charge, it would receive every request after its suspension.
        if let Some(index) = skipped_peer.map(OperatorId::index) {
            self.charges[index] = self.charges[index].max(self.charges[peer.index()]);
        }
        Some(peer)
    }

    /// Returns the requested heights if the response answers the pending or an overdue request.
    pub fn accept_response(
        &mut self,
        peer: OperatorId,
        first_height: Height,
        now: Timestamp,
    ) -> Option<Range<Height>> {
        let is_answered = |request: &mut PendingRequest| {
            request.peer == peer && request.heights.start == first_height
        };
        let Some(request) = self.pending.take_if(is_answered) else {
            let index = self.overdue.iter_mut().position(is_answered)?;
            return self.overdue.remove(index).map(|request| request.heights);
        };
        self.charges[peer.index()] += (now - request.sent_at).min(RESPONSE_TIMEOUT);
        self.has_timed_out[peer.index()] = false;
        self.response_counts[peer.index()] += 1;
        Some(request.heights)
    }

    /// Returns `None` for a large batch that no other peer has sent. Decoding precedes verification,
    /// so one peer alone must not be able to cause a large allocation.
    pub fn decode_record(
        &mut self,
        peer: OperatorId,
        height: Height,
        record: &Bytes,
    ) -> Result<Option<CertifiedBatch>, BatchError> {
        let size = record::get_declared_size(record);
        let expansion = if self.is_absent_elsewhere(peer) { MAX_UNCONFIRMED_EXPANSION } else { 0 };
        let max_bytes = MAX_UNCONFIRMED_BATCH_BYTES.max(expansion * record.len());
        if size <= max_bytes {
            match record::decode_batch_with_limit(record, max_bytes) {
                Err(BatchError::Decode(DecodeError::TooLarge(_))) => {}
                result => return result.map(Some),
            }
        }
        self.confirm_size(peer, height, size).then(|| record::decode_batch(record)).transpose()
    }

    fn confirm_size(&mut self, peer: OperatorId, height: Height, size: usize) -> bool {
        self.declared_sizes[peer.index()] = (height, size);
        self.peers.into_iter().filter(|&other| other != peer).any(|other| {
            let (other_height, other_size) = self.declared_sizes[other.index()];
            // Honest encodings of one batch differ slightly, in their numbers of signatures.
            other_height == height && other_size >= size / 2
        })
    }

    pub fn record_success(&mut self, byte_count: usize, now: Timestamp) {
        self.consecutive_failure_count = 0;
        (self.empty_response_counts, self.response_counts) = Default::default();
        self.limiter.charge_bytes(byte_count, now);
        self.deferral_deadline = self.limiter.ready_at() + MAX_DEFERRAL;
    }

    /// New batches count towards the rate, so that a backfill yields to a catch-up or a heavy load.
    pub fn record_new_batch(&mut self, byte_count: usize, now: Timestamp) {
        if self.limiter.ready_at() < self.deferral_deadline {
            self.limiter.charge_bytes(byte_count, now);
        }
    }

    pub fn record_empty_response(&mut self, peer: OperatorId, height: Height, now: Timestamp) {
        self.empty_response_counts[peer.index()] += 1;
        // A response for another gap must not clear the flag before a request has used it.
        let keeps_flag = self.has_header_gap(peer) && height != self.header_chain.target_height;
        self.record_failure(peer, now);
        self.has_header_gap[peer.index()] |= keeps_flag;
    }

    /// Whether every peer has repeatedly answered that it lacks the requested batches.
    pub fn is_exhausted(&self) -> bool {
        self.peers
            .iter()
            .all(|peer| self.empty_response_counts[peer.index()] >= MAX_EMPTY_RESPONSE_COUNT)
    }

    /// Whether the other two peers, which `qcx recover` declares honest, have repeatedly answered
    /// without a batch that this replica can verify.
    pub fn is_exhausted_without(&self, lost_peer: OperatorId) -> bool {
        self.peers.into_iter().all(|peer| {
            peer == lost_peer || self.response_counts[peer.index()] >= MAX_EMPTY_RESPONSE_COUNT
        })
    }

    pub fn record_failure(&mut self, peer: OperatorId, now: Timestamp) {
        self.charges[peer.index()] += RESPONSE_TIMEOUT;
        self.consecutive_failure_count += 1;
        // No other peer confirms its batches, but it may have filled its gap since.
        self.has_header_gap[peer.index()] &= self.consecutive_failure_count <= self.peers.len();
        let step_count = self.consecutive_failure_count.min(MAX_BACKOFF_STEP_COUNT);
        self.backoff_until = now + BACKOFF_STEP * step_count as u32;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopped_peer_is_skipped_until_the_other_peers_fail() {
        let [operator, stopped_peer, ..] = OperatorId::ALL;
        let mut backfill = Backfill::new(operator, NonZeroU64::MAX);
        let mut now = Timestamp::ZERO;
        let mut send_request = |is_response_empty| {
            now = now.max(backfill.get_deadline());
            let (peer, _) = backfill.create_request(std::slice::from_ref(&(1..2)), now).unwrap();
            if peer != stopped_peer {
                now = now + Duration::from_millis(50);
                backfill.accept_response(peer, 1, now).unwrap();
                if is_response_empty {
                    backfill.record_empty_response(peer, 1, now);
                } else {
                    backfill.record_success(0, now);
                }
            }
            peer
        };
        assert_eq!((0..1000).filter(|_| send_request(false) == stopped_peer).count(), 2);
        assert!((0..4).any(|_| send_request(true) == stopped_peer));
    }

    #[test]
    fn a_large_batch_needs_two_peers() {
        let [operator, byzantine, honest, _] = OperatorId::ALL;
        let mut backfill = Backfill::new(operator, NonZeroU64::MAX);
        assert!((0..2).all(|_| !backfill.confirm_size(byzantine, 1, 1 << 30)));
        assert!(backfill.confirm_size(honest, 1, 20 << 20));
        assert!(!backfill.confirm_size(byzantine, 1, 1 << 30));
        assert!(!backfill.confirm_size(byzantine, 2, 20 << 20));
    }

    #[test]
    fn a_small_record_that_expands_in_memory_needs_two_peers() {
        let [operator, first, second, _] = OperatorId::ALL;
        let mut backfill = Backfill::new(operator, NonZeroU64::MAX);
        let digest = qcx_protocol::Digest::ZERO;
        let certificate = ([0u8; 3], [digest; 3], 0u8, [digest; 2], 0u8);
        let empty_leaves = vec![0u8; 1 << 20];
        let encoding = qcx_protocol::codec::encode(&(certificate, empty_leaves));
        let record = Bytes::from(lz4_flex::block::compress_prepend_size(&encoding));
        assert!(matches!(backfill.decode_record(first, 1, &record), Ok(None)));
        // Decoding now passes the leaves, and finds no block.
        let result = backfill.decode_record(second, 1, &record);
        assert!(matches!(result, Err(BatchError::Decode(DecodeError::Malformed(_)))));
    }
}
