//! Chooses which gap to request from which peer, one request at a time. `StreamCopy` does the bulk of
//! a long gap.
//!
//! Each peer is charged the time that its responses take, and a whole timeout for a useless one.
//! The next request goes to the peer with the lowest charge, so a Byzantine or stalling peer gets at
//! most a third of the time, or half of it while another one is suspended after two timeouts.
//!
//! A pass visits every missing height. It moves past one only after each peer has answered for that
//! height or has been excluded, and a pass that has excluded a peer proves nothing about that peer.

use super::HistoryMessage;
use super::header_chain::HeaderChain;
use super::leaf_copy::LeafCopy;
use super::{BatchError, record};
use crate::execution::CertifiedBatch;
use crate::transfer::RateLimiter;
use bytes::Bytes;
use qcx_protocol::codec::DecodeError;
use qcx_protocol::{Digest, Height, OPERATOR_COUNT, OperatorId, Timestamp, WEAK_QUORUM};
use rangemap::RangeSet;
use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_OVERDUE_REQUEST_COUNT: usize = 64;
const SUSPENSION_DURATION: Duration = Duration::from_secs(60);
/// A peer that lacks a batch may be about to fetch it.
const REQUIRED_PASS_COUNT: usize = 20;
/// A peer is excluded after this many useless responses, so that it cannot delay the other gaps.
/// The limit doubles with each pass without a success, so an honest peer eventually stays below it.
const INITIAL_USELESS_RESPONSE_LIMIT: u64 = 64;
/// A success restarts an older pass, so that a long backfill returns to the gaps of higher priority.
const PASS_RESTART_INTERVAL: Duration = Duration::from_secs(30);
/// Bounds the signature verification that one response causes.
const MAX_BATCHES_PER_REQUEST: u64 = 128;
/// A batch that is larger, decompressed or decoded, needs two peers that send one of its size.
pub const MAX_UNCONFIRMED_BATCH_BYTES: usize = 16 << 20;
/// If a peer lacks a large batch, one record suffices that expands by at most this factor.
const MAX_UNCONFIRMED_EXPANSION: usize = 8;
/// The longest time by which new batches postpone a request.
const MAX_DEFERRAL: Duration = Duration::from_millis(200);
/// Follows a response whose verification was useless, which limits the CPU time that one peer costs.
const REJECTION_BACKOFF: Duration = Duration::from_millis(20);
/// The backoff after a pass grows by this step.
const BACKOFF_STEP: Duration = Duration::from_millis(180);
const MAX_BACKOFF_STEP_COUNT: u32 = 16;

pub struct PendingRequest {
    peer: OperatorId,
    /// Empty for a request of headers, so that no batch answers it.
    pub heights: Range<Height>,
    /// The heights that the peer lacks if its response is empty.
    absent_heights: Range<Height>,
    sent_at: Timestamp,
}

#[derive(Default)]
struct Pass {
    started_at: Option<Timestamp>,
    visited_heights: RangeSet<Height>,
    /// By peer: the heights for which its latest response had no usable batch.
    skipped_heights: [Range<Height>; OPERATOR_COUNT],
    /// By peer: the latest height at which it did not extend `Backfill::header_chain`.
    absent_header_heights: [Option<Height>; OPERATOR_COUNT],
    /// By peer, since the last success.
    useless_response_counts: [u64; OPERATOR_COUNT],
    /// By peer: whether it receives no request until the next success.
    is_excluded: [bool; OPERATOR_COUNT],
    /// By peer: whether it was excluded at any time.
    is_incomplete: [bool; OPERATOR_COUNT],
    /// Whether a response was invalid or too large, so that its sender may hold a skipped batch.
    has_rejected_response: bool,
}

pub struct Backfill {
    pub header_chain: HeaderChain,
    peers: Vec<OperatorId>,
    charges: [Duration; OPERATOR_COUNT],
    /// By peer: whether its latest request has timed out.
    has_timed_out: [bool; OPERATOR_COUNT],
    /// The latest peer with two consecutive timeouts, and the end of its suspension.
    suspension: Option<(OperatorId, Timestamp)>,
    /// The height and decompressed size of the latest large batch of each peer.
    declared_sizes: [(Height, usize); OPERATOR_COUNT],
    /// By peer: the height after its highest batch of a retired committee that was not authenticated.
    retired_end_heights: [Height; OPERATOR_COUNT],
    /// By peer: the header digests of its latest batches that `header_chain` does not reach.
    unconfirmed_digests: [BTreeMap<Height, Digest>; OPERATOR_COUNT],
    leaf_copy: Option<LeafCopy>,
    pending: Option<PendingRequest>,
    /// The requests that have timed out, newest first. A batch can be one large message, so their
    /// responses are still accepted.
    overdue: VecDeque<PendingRequest>,
    /// In order of priority.
    gaps: Vec<Range<Height>>,
    pass: Pass,
    /// The passes over `gaps` since the last success.
    pass_count: u32,
    /// Those of them in which all peers answered for every height, with no rejected response.
    complete_pass_count: usize,
    /// By peer: those of them in which the other two peers answered for every height.
    pass_counts_without: [usize; OPERATOR_COUNT],
    /// By peer, since the last success.
    has_empty_response: [bool; OPERATOR_COUNT],
    backoff_until: Timestamp,
    limiter: RateLimiter,
    deferral_deadline: Timestamp,
}

impl Backfill {
    pub fn new(peers: Vec<OperatorId>, bytes_per_second: NonZeroU64) -> Self {
        Self {
            header_chain: HeaderChain::default(),
            peers,
            charges: Default::default(),
            has_timed_out: Default::default(),
            suspension: None,
            declared_sizes: Default::default(),
            retired_end_heights: Default::default(),
            unconfirmed_digests: Default::default(),
            leaf_copy: None,
            pending: None,
            overdue: Default::default(),
            gaps: Vec::new(),
            pass: Pass::default(),
            pass_count: 0,
            complete_pass_count: 0,
            pass_counts_without: Default::default(),
            has_empty_response: Default::default(),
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

    /// `gaps` is in order of priority. Earlier passes prove nothing about different gaps.
    pub fn set_gaps(&mut self, gaps: Vec<Range<Height>>) {
        if gaps != self.gaps {
            self.leaf_copy.take_if(|copy| !gaps.iter().any(|gap| gap.contains(&copy.get_height())));
            self.gaps = gaps;
            self.reset_pass_counts();
        }
        if self.gaps.is_empty() {
            self.pass = Pass::default();
        }
    }

    fn reset_pass_counts(&mut self) {
        (self.pass_count, self.complete_pass_count, self.pass_counts_without) = Default::default();
        self.backoff_until = Timestamp::ZERO;
    }

    pub fn create_request(&mut self, now: Timestamp) -> Option<(OperatorId, HistoryMessage)> {
        if now < self.get_deadline() {
            return None;
        }
        if let Some(expired) = self.pending.take() {
            self.record_timeout(expired, now);
        }
        let gaps = &self.gaps;
        self.overdue.retain(|request| gaps.iter().any(|gap| gap.contains(&request.heights.start)));
        self.pass.started_at.get_or_insert(now);
        while let Some(heights) = self.find_unvisited_heights() {
            let request = self.request_headers(heights.start, now);
            if let Some(request) = request.or_else(|| self.request_batches(&heights, now)) {
                return Some(request);
            }
            let ends =
                self.list_included_peers().map(|peer| self.get_skip_end(peer, heights.start));
            let end_height = ends.fold(heights.end, Height::min);
            self.pass.visited_heights.insert(heights.start..end_height);
        }
        self.finish_pass(now);
        None
    }

    fn find_unvisited_heights(&self) -> Option<Range<Height>> {
        self.gaps.iter().find_map(|gap| self.pass.visited_heights.gaps(gap).next())
    }

    fn list_included_peers(&self) -> impl Iterator<Item = OperatorId> {
        self.peers.iter().copied().filter(|peer| !self.pass.is_excluded[peer.index()])
    }

    /// The lowest height from `height` on for which `peer` has not answered.
    fn get_skip_end(&self, peer: OperatorId, height: Height) -> Height {
        let skipped = &self.pass.skipped_heights[peer.index()];
        if skipped.contains(&height) { skipped.end } else { height }
    }

    fn finish_pass(&mut self, now: Timestamp) {
        let Pass { is_incomplete, has_rejected_response, .. } = std::mem::take(&mut self.pass);
        let incomplete_count = is_incomplete.into_iter().filter(|&flag| flag).count();
        self.complete_pass_count += usize::from(incomplete_count == 0 && !has_rejected_response);
        for (count, is_incomplete) in self.pass_counts_without.iter_mut().zip(is_incomplete) {
            *count += usize::from(incomplete_count == usize::from(is_incomplete));
        }
        self.pass_count = self.pass_count.saturating_add(1);
        // The timeouts of a pass already limit the rate of its requests.
        if incomplete_count < self.peers.len() {
            self.backoff_until = now + BACKOFF_STEP * self.pass_count.min(MAX_BACKOFF_STEP_COUNT);
        }
    }

    fn list_header_sources(&self) -> impl Iterator<Item = OperatorId> {
        let height = self.header_chain.find_nearest_height();
        self.list_included_peers().filter(move |peer| {
            height.is_some() && self.pass.absent_header_heights[peer.index()] != height
        })
    }

    /// Whether no peer extends `header_chain`. A batch below it then needs two peers.
    pub fn is_header_chain_blocked(&self) -> bool {
        self.list_header_sources().next().is_none()
    }

    fn request_headers(
        &mut self,
        height: Height,
        now: Timestamp,
    ) -> Option<(OperatorId, HistoryMessage)> {
        let (first_height, last_height) = (height + 1, self.header_chain.find_nearest_height()?);
        if height != self.header_chain.target_height || height == last_height {
            return None;
        }
        let peer = self.select_peer(self.list_header_sources().collect(), now)?;
        let (heights, absent_heights) = (first_height..first_height, last_height..last_height + 1);
        self.pending = Some(PendingRequest { peer, heights, absent_heights, sent_at: now });
        Some((peer, HistoryMessage::HeaderRequest { first_height, last_height }))
    }

    fn request_batches(
        &mut self,
        gap: &Range<Height>,
        now: Timestamp,
    ) -> Option<(OperatorId, HistoryMessage)> {
        let (first_height, end_height) =
            (gap.start, gap.end.min(gap.start + MAX_BATCHES_PER_REQUEST));
        let candidates = (self.list_included_peers())
            .filter(|&peer| self.get_skip_end(peer, first_height) == first_height);
        let peer = self.select_peer(candidates.collect(), now)?;
        let (heights, mut absent_heights) = (first_height..end_height, gap.clone());
        let message = match &self.leaf_copy {
            Some(copy) if copy.get_height() == first_height && copy.is_source[peer.index()] => {
                absent_heights.end = first_height + 1;
                HistoryMessage::LeafRequest {
                    height: first_height,
                    leaf_index: copy.get_next_leaf_index(),
                }
            }
            _ => HistoryMessage::BatchRequest { first_height, end_height },
        };
        self.pending = Some(PendingRequest { peer, heights, absent_heights, sent_at: now });
        Some((peer, message))
    }

    /// `batch` is authenticated and lacks its leaves. Only a complete batch counts as a success, so
    /// that a faulty peer cannot prolong a backfill by starting copies.
    pub fn start_leaf_copy(&mut self, peer: OperatorId, batch: CertifiedBatch) {
        self.leaf_copy.take_if(|copy| copy.get_height() != batch.certificate.header.height);
        let copy = self.leaf_copy.get_or_insert_with(|| LeafCopy::new(batch));
        if std::mem::replace(&mut copy.is_source[peer.index()], true) {
            self.record_useless_response(peer);
        }
    }

    /// Handles a `HistoryMessage::Leaves`, and returns its batch once that is complete.
    pub fn accept_leaves(
        &mut self,
        peer: OperatorId,
        (height, leaf_index): (Height, u32),
        groups: &[Bytes],
        now: Timestamp,
    ) -> Result<Option<CertifiedBatch>, BatchError> {
        let Some(request) = self.accept_response(peer, height, now) else { return Ok(None) };
        let is_awaited = |copy: &&mut LeafCopy| {
            (copy.get_height(), copy.get_next_leaf_index()) == (height, leaf_index)
        };
        let Some(copy) = self.leaf_copy.as_mut().filter(is_awaited) else {
            self.record_useless_response(peer);
            return Ok(None);
        };
        if groups.is_empty() {
            self.record_empty_response(&request);
            return Ok(None);
        }
        let result = copy.append_groups(groups);
        let byte_count = groups.iter().map(Bytes::len).sum();
        match result {
            Ok(Some(_)) => {
                self.leaf_copy = None;
                self.header_chain.remove_digest(height);
                self.record_success(byte_count, now);
            }
            Ok(None) => self.limiter.charge_bytes(byte_count, now),
            Err(_) => self.record_rejected_response(&request, height, now),
        }
        result
    }

    /// Whether a peer other than `peer` has sent an empty response since the last success.
    fn is_absent_elsewhere(&self, peer: OperatorId) -> bool {
        self.peers.iter().any(|&other| other != peer && self.has_empty_response[other.index()])
    }

    /// Returns whether `height` can be the next stored height of `peer` for the pending request.
    pub fn record_gap_end(&mut self, peer: OperatorId, height: Height) -> bool {
        let request = self.pending.as_mut().filter(|request| {
            request.peer == peer && !request.heights.is_empty() && request.heights.start < height
        });
        let Some(PendingRequest { absent_heights, .. }) = request else { return false };
        absent_heights.end = absent_heights.end.min(height);
        true
    }

    /// Returns whether another peer has sent the same header. One of two current members is honest.
    pub fn confirm_digest(&mut self, peer: OperatorId, height: Height, digest: Digest) -> bool {
        let digests = &mut self.unconfirmed_digests[peer.index()];
        digests.retain(|&other, _| other < height && height - other < MAX_BATCHES_PER_REQUEST);
        digests.insert(height, digest);
        let matches =
            self.unconfirmed_digests.iter().filter(|digests| digests.get(&height) == Some(&digest));
        matches.count() >= WEAK_QUORUM
    }

    /// Two peers include an honest one only if both answered as members of one committee.
    pub fn discard_unconfirmed_responses(&mut self) {
        (self.unconfirmed_digests, self.pending, self.overdue) = Default::default();
        (self.pass, self.retired_end_heights) = Default::default();
        self.reset_pass_counts();
    }

    /// Skips the suspended peer, unless it is the only candidate.
    fn select_peer(&mut self, candidates: Vec<OperatorId>, now: Timestamp) -> Option<OperatorId> {
        let skipped_peer = self
            .suspension
            .filter(|&(_, end)| now < end && candidates.len() > 1)
            .map(|(peer, _)| peer);
        let candidates = candidates.into_iter().filter(|&peer| Some(peer) != skipped_peer);
        let peer = candidates.min_by_key(|peer| self.charges[peer.index()])?;
        // With a much lower charge, it would receive every request after its suspension.
        if let Some(index) = skipped_peer.map(OperatorId::index) {
            self.charges[index] = self.charges[index].max(self.charges[peer.index()]);
        }
        Some(peer)
    }

    /// Returns the pending or overdue request that the response answers.
    pub fn accept_response(
        &mut self,
        peer: OperatorId,
        first_height: Height,
        now: Timestamp,
    ) -> Option<PendingRequest> {
        let is_answered = |request: &mut PendingRequest| {
            request.peer == peer && request.heights.start == first_height
        };
        let Some(request) = self.pending.take_if(is_answered) else {
            let index = self.overdue.iter_mut().position(is_answered)?;
            return self.overdue.remove(index);
        };
        self.charges[peer.index()] += (now - request.sent_at).min(RESPONSE_TIMEOUT);
        self.has_timed_out[peer.index()] = false;
        Some(request)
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
        // A follower with one source has nobody else to ask.
        self.peers.len() == 1
            || self.peers.iter().filter(|&&other| other != peer).any(|other| {
                let (other_height, other_size) = self.declared_sizes[other.index()];
                // Honest encodings of one batch differ slightly, in their numbers of signatures.
                other_height == height && other_size >= size / 2
            })
    }

    pub fn record_success(&mut self, byte_count: usize, now: Timestamp) {
        self.reset_pass_counts();
        self.has_empty_response = Default::default();
        (self.pass.useless_response_counts, self.pass.is_excluded) = Default::default();
        if self.pass.started_at.is_some_and(|start| start + PASS_RESTART_INTERVAL <= now) {
            self.pass = Pass::default();
        }
        self.limiter.charge_bytes(byte_count, now);
        self.deferral_deadline = self.limiter.ready_at() + MAX_DEFERRAL;
    }

    /// New batches count towards the rate, so that a backfill yields to a catch-up or a heavy load.
    pub fn record_new_batch(&mut self, byte_count: usize, now: Timestamp) {
        if self.limiter.ready_at() < self.deferral_deadline {
            self.limiter.charge_bytes(byte_count, now);
        }
    }

    pub fn record_empty_response(&mut self, request: &PendingRequest) {
        self.has_empty_response[request.peer.index()] = true;
        self.skip_heights(request, request.absent_heights.clone());
    }

    /// The response was invalid or too large at `height`.
    pub fn record_rejected_response(
        &mut self,
        request: &PendingRequest,
        height: Height,
        now: Timestamp,
    ) {
        self.backoff_until = now + REJECTION_BACKOFF;
        self.pass.has_rejected_response = true;
        self.skip_heights(request, height..height + 1);
    }

    /// The batches below `end_height` are of a retired committee, and nothing authenticates them.
    pub fn record_retired_batches(
        &mut self,
        request: &PendingRequest,
        end_height: Height,
        now: Timestamp,
    ) {
        self.backoff_until = now + REJECTION_BACKOFF;
        let (peer, height) = (request.peer, request.heights.start);
        if !self.is_header_chain_blocked() {
            return self.record_useless_response(peer);
        }
        let retired_end = self.retired_end_heights[peer.index()].max(end_height);
        self.retired_end_heights[peer.index()] = retired_end;
        // An earlier pass has read them, and no other peer or header can authenticate them now.
        let others = self.list_included_peers().filter(|&other| other != peer);
        let unverifiable_end = (others.map(|other| self.get_skip_end(other, height)))
            .chain(self.header_chain.find_nearest_height())
            .fold(retired_end, Height::min);
        self.skip_heights(request, height..end_height.max(unverifiable_end));
    }

    fn skip_heights(&mut self, request: &PendingRequest, heights: Range<Height>) {
        let index = request.peer.index();
        if request.heights.is_empty() {
            self.pass.absent_header_heights[index] = Some(request.absent_heights.start);
        } else {
            self.pass.skipped_heights[index] = heights;
        }
        self.record_useless_response(request.peer);
    }

    fn record_useless_response(&mut self, peer: OperatorId) {
        self.charges[peer.index()] += RESPONSE_TIMEOUT;
        let count = &mut self.pass.useless_response_counts[peer.index()];
        *count += 1;
        if *count >= INITIAL_USELESS_RESPONSE_LIMIT << self.pass_count.min(32) {
            self.exclude_peer(peer);
        }
    }

    fn record_timeout(&mut self, mut request: PendingRequest, now: Timestamp) {
        let peer = request.peer;
        self.skip_heights(&request, Range::default());
        self.exclude_peer(peer);
        if std::mem::replace(&mut self.has_timed_out[peer.index()], true) {
            self.suspension = Some((peer, now + SUSPENSION_DURATION));
        }
        // `record_gap_end` applies only to the pending request.
        request.absent_heights.end = request.absent_heights.start + 1;
        self.overdue.truncate(MAX_OVERDUE_REQUEST_COUNT - 1);
        self.overdue.push_front(request);
    }

    fn exclude_peer(&mut self, peer: OperatorId) {
        self.pass.is_excluded[peer.index()] = true;
        self.pass.is_incomplete[peer.index()] = true;
    }

    /// Whether, for each missing height, every peer has repeatedly answered that it lacks the batch
    /// or has sent one of a retired committee that nothing authenticates.
    pub fn is_exhausted(&self) -> bool {
        self.complete_pass_count >= REQUIRED_PASS_COUNT
    }

    /// Whether, for each missing height, the other two peers, which `qcx recover` declares honest,
    /// have repeatedly answered without a batch that this replica can verify.
    pub fn is_exhausted_without(&self, lost_peer: OperatorId) -> bool {
        self.pass_counts_without[lost_peer.index()] >= REQUIRED_PASS_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopped_peer_is_skipped_until_the_other_peers_fail() {
        let [operator, stopped_peer, ..] = OperatorId::ALL;
        let mut backfill = Backfill::new(operator.peers().into(), NonZeroU64::MAX);
        let mut now = Timestamp::ZERO;
        backfill.set_gaps(Vec::from_iter(std::iter::once(1..2)));
        let mut send_request = |is_response_empty| {
            now = now.max(backfill.get_deadline());
            let (peer, _) = backfill.create_request(now).unwrap();
            if peer != stopped_peer {
                now = now + Duration::from_millis(50);
                let request = backfill.accept_response(peer, 1, now).unwrap();
                if is_response_empty {
                    backfill.record_empty_response(&request);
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
        let mut backfill = Backfill::new(operator.peers().into(), NonZeroU64::MAX);
        assert!((0..2).all(|_| !backfill.confirm_size(byzantine, 1, 1 << 30)));
        assert!(backfill.confirm_size(honest, 1, 20 << 20));
        assert!(!backfill.confirm_size(byzantine, 1, 1 << 30));
        assert!(!backfill.confirm_size(byzantine, 2, 20 << 20));
    }

    #[test]
    fn a_small_record_that_expands_in_memory_needs_two_peers() {
        let [operator, first, second, _] = OperatorId::ALL;
        let mut backfill = Backfill::new(operator.peers().into(), NonZeroU64::MAX);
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
