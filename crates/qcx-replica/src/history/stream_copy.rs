//! Copies long gaps from all peers at once. Each peer streams its own range of heights, a job
//! verifies each response, and a peer that runs out of work takes half of the longest range.
//!
//! A stream only speeds up the common case. It ends at anything unusual, such as a missing, large or
//! retired batch, and leaves those heights to `Backfill`, which alone decides that no peer has them.

use super::backfill::MAX_UNCONFIRMED_BATCH_BYTES;
use super::record::{self, EncodedBatch};
use super::store::{BatchStore, MAX_READ_BYTES, MAX_READ_RECORD_COUNT};
use super::stream_server::WINDOW_RESPONSE_COUNT;
use super::{BatchError, HistoryConfig, HistoryInput, HistoryMessage, verify_batch};
use crate::transfer::RateLimiter;
use crate::{Effect, Job, Outbox, PeerMessage, ReplicaContext, ReplicaInput};
use bytes::Bytes;
use qcx_protocol::codec::DecodeError;
use qcx_protocol::{Epoch, Height, OPERATOR_COUNT, OperatorId, Timestamp};
use rangemap::RangeSet;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::time::Duration;

/// A stream ends unless it stores the equivalent of a full response in this time.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(4);
/// A smaller batch counts as this many bytes of progress.
const MIN_PROGRESS_BYTES: usize = MAX_READ_BYTES / MAX_READ_RECORD_COUNT;
/// Follows a peer's failed stream, and doubles with each consecutive failure.
const INITIAL_BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFF_DOUBLING_COUNT: u32 = 8;

/// The verified prefix of one response, encoded again so that no unverified byte is kept.
pub struct VerifiedResponse {
    peer: OperatorId,
    first_height: Height,
    batches: Vec<(Epoch, EncodedBatch)>,
    /// Why the batch after the prefix failed.
    error: Option<BatchError>,
}

impl std::fmt::Debug for VerifiedResponse {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} batches from height {}", self.batches.len(), self.first_height)
    }
}

impl VerifiedResponse {
    /// Returns the sender, the height and the error of a batch that no honest peer sends.
    pub fn find_invalid_batch(&self) -> Option<(OperatorId, Height, &BatchError)> {
        let is_invalid = |error: &&BatchError| {
            !matches!(
                error,
                BatchError::Decode(DecodeError::TooLarge(_)) | BatchError::MissingLeaves
            )
        };
        let error = self.error.as_ref().filter(is_invalid)?;
        Some((self.peer, self.first_height + self.batches.len() as Height, error))
    }
}

fn verify_response(
    context: &ReplicaContext,
    peer: OperatorId,
    first_height: Height,
    records: &[Bytes],
) -> VerifiedResponse {
    let (committees, mut batches) = (context.committees.get_chain(), Vec::new());
    let result = (first_height..).zip(records).try_for_each(|(height, record)| {
        let batch = record::decode_batch_with_limit(record, MAX_UNCONFIRMED_BATCH_BYTES)?;
        verify_batch(&batch, &committees, context.group, height)?;
        batches.push((batch.certificate.header.epoch, record::encode_batch_with_keys(&batch)));
        Ok(())
    });
    VerifiedResponse { peer, first_height, batches, error: result.err() }
}

struct Stream {
    /// The heights that it has not stored yet.
    heights: Range<Height>,
    /// The height after the last response that has arrived.
    received_end: Height,
    /// The number of batches in that response.
    response_length: usize,
    /// Those that wait for verification. The first one starts at `heights.start`, if no job runs.
    responses: VecDeque<Vec<Bytes>>,
    /// Since `progress_deadline` was set.
    progress_bytes: usize,
    progress_deadline: Timestamp,
    has_stored_batch: bool,
}

struct Source {
    stream: Option<Stream>,
    /// A job outlasts a stream that times out.
    is_verifying: bool,
    failure_count: u32,
    backoff_until: Timestamp,
    limiter: RateLimiter,
}

impl Source {
    fn record_failure(&mut self, now: Timestamp) {
        let doubling_count = self.failure_count.min(MAX_BACKOFF_DOUBLING_COUNT);
        (self.stream, self.failure_count) = (None, doubling_count + 1);
        self.backoff_until = now + INITIAL_BACKOFF * (1 << doubling_count);
    }
}

pub struct StreamCopy {
    context: ReplicaContext,
    min_batch_count: u64,
    sources: [Source; OPERATOR_COUNT],
}

impl StreamCopy {
    pub fn new(context: ReplicaContext, config: &HistoryConfig) -> Self {
        let sources = std::array::from_fn(|_| Source {
            stream: None,
            is_verifying: false,
            failure_count: 0,
            backoff_until: Timestamp::ZERO,
            limiter: RateLimiter::new(config.backfill_bytes_per_second),
        });
        Self { context, min_batch_count: config.min_stream_batch_count.max(1), sources }
    }

    fn iter_streams(&self) -> impl Iterator<Item = &Stream> {
        self.sources.iter().filter_map(|source| source.stream.as_ref())
    }

    /// Whether a stream makes progress, so that `Backfill` would only fetch its batches twice.
    pub fn is_progressing(&self) -> bool {
        self.iter_streams().any(|stream| stream.has_stored_batch)
    }

    /// Queues a response that continues the stream of `peer`, and ignores any other.
    pub fn accept_response(
        &mut self,
        peer: OperatorId,
        first_height: Height,
        mut records: Vec<Bytes>,
    ) {
        let Some(stream) = &mut self.sources[peer.index()].stream else { return };
        if first_height != stream.received_end || stream.responses.len() == WINDOW_RESPONSE_COUNT {
            return;
        }
        // An honest response ends with the record that reaches `MAX_READ_BYTES`.
        let byte_count: usize = records.iter().map(Bytes::len).sum();
        if byte_count > MAX_READ_BYTES + MAX_UNCONFIRMED_BATCH_BYTES
            || records.len() > MAX_READ_RECORD_COUNT
        {
            records.clear();
        }
        let is_large =
            |record: &Bytes| record::get_declared_size(record) > MAX_UNCONFIRMED_BATCH_BYTES;
        records.truncate(records.iter().position(is_large).unwrap_or(records.len()));
        stream.response_length = records.len();
        stream.received_end += records.len() as Height;
        stream.responses.push_back(records);
    }

    /// Returns the heights that it has stored.
    pub fn store_response(
        &mut self,
        response: VerifiedResponse,
        store: &mut BatchStore,
        now: Timestamp,
    ) -> io::Result<Range<Height>> {
        let VerifiedResponse { peer, first_height, batches, error } = response;
        let source = &mut self.sources[peer.index()];
        source.is_verifying = false;
        let Some(stream) = &mut source.stream else { return Ok(first_height..first_height) };
        let committees = self.context.committees.get_chain();
        let min_epoch = committees.find_oldest_trusted_epoch(committees.epoch());
        let mut has_failed = error.is_some();
        for (height, (epoch, encoded)) in stream.heights.clone().zip(batches) {
            if epoch < min_epoch {
                has_failed = true;
                break;
            }
            stream.progress_bytes += encoded.record.len().max(MIN_PROGRESS_BYTES);
            store.append_encoded(height, encoded)?;
            (stream.heights.start, stream.has_stored_batch) = (height + 1, true);
        }
        if stream.progress_bytes >= MAX_READ_BYTES {
            (stream.progress_bytes, stream.progress_deadline) = (0, now + PROGRESS_TIMEOUT);
            source.failure_count = 0;
        }
        let stored_heights = first_height..stream.heights.start;
        if stream.heights.is_empty() {
            source.stream = None;
        } else if has_failed {
            source.record_failure(now);
        }
        Ok(stored_heights)
    }

    /// Takes a share of the longest range of `gaps` that no stream has, or else half of the longest
    /// stream's heights. `idle_count` peers, including the caller, are about to take some.
    fn take_heights(&mut self, gaps: &[Range<Height>], idle_count: u64) -> Option<Range<Height>> {
        let count_heights = |heights: &Range<Height>| heights.end - heights.start;
        let assigned =
            RangeSet::from_iter(self.iter_streams().map(|stream| stream.heights.clone()));
        let unassigned = gaps.iter().flat_map(|gap| assigned.gaps(gap)).max_by_key(count_heights);
        if let Some(heights) =
            unassigned.filter(|heights| count_heights(heights) >= self.min_batch_count)
        {
            let share_count = idle_count.min(count_heights(&heights) / self.min_batch_count);
            return Some(heights.start..heights.start + count_heights(&heights) / share_count);
        }
        let streams = self.sources.iter_mut().filter_map(|source| source.stream.as_mut());
        let stream = streams.max_by_key(|stream| count_heights(&stream.heights))?;
        // The peer may have sent a whole window already.
        let sent_count = (stream.response_length * WINDOW_RESPONSE_COUNT) as u64;
        let remaining_count = count_heights(&stream.heights);
        let taken_count = (remaining_count / 2).min(remaining_count.saturating_sub(sent_count));
        (taken_count >= self.min_batch_count).then(|| {
            stream.heights.end -= taken_count;
            stream.heights.end..stream.heights.end + taken_count
        })
    }

    /// Opens streams for `gaps`, and starts jobs. Returns when to call it again.
    pub fn poll_streams(
        &mut self,
        gaps: &[Range<Height>],
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        if gaps.is_empty() {
            self.sources.iter_mut().for_each(|source| source.stream = None);
            return None;
        }
        let peers = self.context.list_peers();
        peers.iter().for_each(|&peer| self.advance_stream(peer, now, outbox));
        peers.into_iter().for_each(|peer| self.open_stream(peer, gaps, now, outbox));
        let deadlines = self.sources.iter().filter_map(|source| match &source.stream {
            None => Some(source.backoff_until).filter(|&time| time > now),
            Some(_) if source.is_verifying => None,
            Some(stream) if stream.responses.is_empty() => Some(stream.progress_deadline),
            Some(_) => Some(source.limiter.ready_at()),
        });
        deadlines.min()
    }

    fn open_stream(
        &mut self,
        peer: OperatorId,
        gaps: &[Range<Height>],
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        let is_idle = |peer: &OperatorId| {
            let source = &self.sources[peer.index()];
            source.stream.is_none() && !source.is_verifying && now >= source.backoff_until
        };
        if !is_idle(&peer) {
            return;
        }
        let idle_count = self.context.list_peers().into_iter().filter(is_idle).count();
        let Some(heights) = self.take_heights(gaps, idle_count as u64) else { return };
        let (first_height, end_height) = (heights.start, heights.end);
        self.sources[peer.index()].stream = Some(Stream {
            heights,
            received_end: first_height,
            response_length: 0,
            responses: VecDeque::new(),
            progress_bytes: 0,
            progress_deadline: now + PROGRESS_TIMEOUT,
            has_stored_batch: false,
        });
        self.send_message(peer, HistoryMessage::StreamRequest { first_height, end_height }, outbox);
    }

    /// Verifies the next response, and lets `peer` send another one.
    fn advance_stream(&mut self, peer: OperatorId, now: Timestamp, outbox: &mut Outbox) {
        let source = &mut self.sources[peer.index()];
        let Some(stream) = source.stream.as_mut().filter(|_| !source.is_verifying) else { return };
        let is_overdue = now >= stream.progress_deadline;
        if is_overdue || stream.responses.front().is_some_and(Vec::is_empty) {
            return source.record_failure(now);
        }
        let is_ready = now >= source.limiter.ready_at();
        let Some(records) = stream.responses.pop_front_if(|_| is_ready) else { return };
        source.limiter.charge_bytes(records.iter().map(Bytes::len).sum(), now);
        source.is_verifying = true;
        let (context, Range { start, end }) = (self.context.clone(), stream.heights.clone());
        let job = Job::new_blocking(move || {
            let response = verify_response(&context, peer, start, &records);
            ReplicaInput::History(HistoryInput::Verified(Box::new(response)))
        });
        outbox.push(Effect::Spawn(self.context.group, job));
        self.send_message(peer, HistoryMessage::StreamCredit { end_height: end }, outbox);
    }

    fn send_message(&self, peer: OperatorId, message: HistoryMessage, outbox: &mut Outbox) {
        outbox.push(Effect::SendToPeer(self.context.group, peer, PeerMessage::History(message)));
    }
}
