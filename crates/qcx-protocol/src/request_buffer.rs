//! The memory of `SignedRequest` values. Requests that arrive together share one immutable buffer,
//! which every stage reads in ascending order. See journal/request-buffers.md.
//!
//! A buffer holds the bytes of all its requests, and then their descriptors. A descriptor is a
//! `Metadata` and each `PartSummary`. Every element starts at a multiple of 8 bytes.

use crate::hash::HashDomain;
use crate::request::MAX_REQUEST_BYTES;
use crate::request_format::{
    self, Flags, ParsedHeader, PartSummaries, SIGNATURE_BYTES, check_event_count,
};
use crate::sealing::SealState;
use crate::*;
use smallvec::SmallVec;
use std::cell::RefCell;
use std::sync::Arc;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

pub(crate) const REQUEST_DOMAIN: HashDomain = HashDomain::new("qcx/1/request");
/// A buffer of this size stays in the level 1 cache while it is filled. With one more request and its
/// descriptor, it is still below the 64 KiB that the offsets can address.
const FULL_BUFFER_BYTES: usize = 16 << 10;
const WORD_BYTES: usize = size_of::<u64>();
const METADATA_WORD_COUNT: usize = size_of::<Metadata>() / WORD_BYTES;
const LAYOUT_MESSAGE: &str = "RequestBuffer has written a descriptor at this index";

thread_local! {
    static SCRATCH_BUFFER: RefCell<RequestBuffer> = RefCell::default();
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Metadata {
    pub digest: Digest,
    pub header: RequestHeader,
    pub flags: Flags,
    pub last_part_index: u8,
    pub event_count: u16,
    byte_count: u16,
    byte_offset: u16,
}

/// One request of a buffer.
#[derive(Clone)]
pub(crate) struct RequestSlot {
    words: Arc<[u64]>,
    descriptor_index: usize,
}

impl RequestSlot {
    #[inline]
    pub fn get_metadata(&self) -> &Metadata {
        let descriptor = self.words[self.descriptor_index..].as_bytes();
        Metadata::ref_from_prefix(descriptor).expect(LAYOUT_MESSAGE).0
    }

    #[inline]
    pub fn get_summaries(&self) -> &[PartSummary] {
        let part_count = usize::from(self.get_metadata().last_part_index) + 1;
        let summaries = self.words[self.descriptor_index + METADATA_WORD_COUNT..].as_bytes();
        <[PartSummary]>::ref_from_prefix_with_elems(summaries, part_count).expect(LAYOUT_MESSAGE).0
    }

    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        self.get_metadata().select_bytes(&self.words)
    }

    /// The memory of the metadata and the first summary, whose address needs no load from the buffer.
    #[inline]
    pub fn get_descriptor_prefix(&self) -> &[u64] {
        &self.words[self.descriptor_index..][..=METADATA_WORD_COUNT]
    }

    /// The bytes that this request keeps allocated.
    pub fn count_buffer_bytes(&self) -> usize {
        size_of_val(&*self.words)
    }

    /// The bytes of this request's part of its buffer.
    fn count_own_bytes(&self) -> usize {
        let sizes =
            [self.get_bytes().len(), size_of::<Metadata>(), size_of_val(self.get_summaries())];
        sizes.iter().map(|size| size.next_multiple_of(WORD_BYTES)).sum()
    }
}

impl Metadata {
    #[inline]
    fn select_bytes<'a>(&self, words: &'a [u64]) -> &'a [u8] {
        &words.as_bytes()[self.byte_offset.into()..][..self.byte_count.into()]
    }
}

/// The bytes of a request with a well-formed header.
pub struct UnhashedRequest<'a> {
    bytes: &'a [u8],
    metadata: Metadata,
    summaries: PartSummaries,
}

impl<'a> UnhashedRequest<'a> {
    /// Returns `None` unless `frame` decodes as `ClientMessage::Submit`, which is variant 0.
    pub fn from_frame(frame: &'a [u8]) -> Option<Self> {
        let (0u32, bytes) = codec::decode(frame).ok()? else { return None };
        Self::from_bytes(bytes).ok()
    }

    pub(crate) fn from_bytes(bytes: &'a [u8]) -> Result<Self, RequestError> {
        let mut request = Self::parse_bytes(bytes, Digest::ZERO)?;
        if request.metadata.flags.seal_state().is_some_and(|state| state != SealState::Sealed) {
            request.metadata.digest = sealing::compute_sealed_digest(bytes)?;
        }
        Ok(request)
    }

    /// `digest` is `Digest::ZERO` unless it is known.
    pub(crate) fn parse_bytes(bytes: &'a [u8], digest: Digest) -> Result<Self, RequestError> {
        if !(SIGNATURE_BYTES..=MAX_REQUEST_BYTES).contains(&bytes.len()) {
            return Err(RequestError::InvalidSize(bytes.len()));
        }
        let mut summaries = PartSummaries::new();
        let ParsedHeader { flags, header } = if request_format::has_current_format(bytes) {
            let mut parsed = request_format::parse_header(bytes, &mut summaries)?;
            if sealing::has_seal(bytes) {
                parsed.flags = sealing::parse_seal(bytes, &mut summaries)?;
            }
            parsed
        } else {
            legacy::request::parse_request(bytes, &mut summaries)?
        };
        let event_counts = summaries.iter().map(|summary| usize::from(summary.event_count));
        let metadata = Metadata {
            digest,
            header,
            flags,
            event_count: check_event_count(event_counts.sum())?,
            // Each part has an event, so there are at most `MAX_EVENTS_PER_REQUEST`.
            last_part_index: (summaries.len() - 1) as u8,
            byte_count: bytes.len() as u16,
            byte_offset: 0,
        };
        Ok(Self { bytes, metadata, summaries })
    }

    /// Returns the request in a buffer of its own.
    pub(crate) fn into_request(mut self) -> SignedRequest {
        if self.metadata.digest == Digest::ZERO {
            self.metadata.digest = REQUEST_DOMAIN.hash_bytes(self.bytes);
        }
        SCRATCH_BUFFER.with_borrow_mut(|buffer| {
            buffer.push_request(&self);
            buffer.take_requests().next().expect("a request was pushed")
        })
    }
}

/// Collects requests for one shared allocation. Hashing them together takes half the time.
#[derive(Default)]
pub struct RequestBuffer {
    byte_words: Vec<u64>,
    descriptor_words: Vec<u64>,
    /// Into `descriptor_words`.
    descriptor_indexes: Vec<usize>,
}

fn append_padded(words: &mut Vec<u64>, bytes: &[u8]) {
    let start = words.len();
    words.resize(start + bytes.len().div_ceil(WORD_BYTES), 0);
    words[start..].as_mut_bytes()[..bytes.len()].copy_from_slice(bytes);
}

impl RequestBuffer {
    pub fn is_full(&self) -> bool {
        (self.byte_words.len() + self.descriptor_words.len()) * WORD_BYTES >= FULL_BUFFER_BYTES
    }

    /// The buffer must not be full.
    pub fn push_request(&mut self, request: &UnhashedRequest<'_>) {
        assert!(!self.is_full(), "hash_requests must empty a full RequestBuffer");
        self.push_content(request.metadata, &request.summaries, request.bytes);
    }

    fn push_content(&mut self, mut metadata: Metadata, summaries: &[PartSummary], bytes: &[u8]) {
        metadata.byte_offset =
            u16::try_from(self.byte_words.len() * WORD_BYTES).expect("a buffer stays below 64 KiB");
        append_padded(&mut self.byte_words, bytes);
        self.descriptor_indexes.push(self.descriptor_words.len());
        let words: [u64; METADATA_WORD_COUNT] = zerocopy::transmute!(metadata);
        self.descriptor_words.extend(words);
        append_padded(&mut self.descriptor_words, summaries.as_bytes());
    }

    /// Empties the buffer, and yields its requests in order.
    pub fn hash_requests(&mut self) -> impl Iterator<Item = SignedRequest> {
        let inputs = Vec::from_iter(self.descriptor_indexes.iter().map(|&index| {
            let descriptor = self.descriptor_words[index..].as_bytes();
            let (metadata, _) = Metadata::ref_from_prefix(descriptor).expect(LAYOUT_MESSAGE);
            metadata.select_bytes(&self.byte_words)
        }));
        for (digest, &index) in
            REQUEST_DOMAIN.hash_slices(&inputs).into_iter().zip(&self.descriptor_indexes)
        {
            let descriptor = self.descriptor_words[index..].as_mut_bytes();
            let (metadata, _) = Metadata::mut_from_prefix(descriptor).expect(LAYOUT_MESSAGE);
            if metadata.digest == Digest::ZERO {
                metadata.digest = digest;
            }
        }
        self.take_requests()
    }

    /// Like `hash_requests`, for requests whose digests are known.
    pub(crate) fn take_requests(&mut self) -> impl Iterator<Item = SignedRequest> {
        let first_index = self.byte_words.len();
        self.byte_words.append(&mut self.descriptor_words);
        let words = Arc::<[u64]>::from(&self.byte_words[..]);
        self.byte_words.clear();
        let buffers = std::iter::repeat_n(words, self.descriptor_indexes.len());
        self.descriptor_indexes.drain(..).zip(buffers).map(move |(index, words)| {
            SignedRequest(RequestSlot { words, descriptor_index: first_index + index })
        })
    }
}

/// Copies each run of `requests` that fills less than half of its buffer to a new one, so that they
/// retain at most twice their own memory. Returns whether it copied any.
pub fn compact_requests<'a>(requests: impl IntoIterator<Item = &'a mut SignedRequest>) -> bool {
    let mut slots =
        SmallVec::<[_; 64]>::from_iter(requests.into_iter().map(|request| &mut request.0));
    let mut has_copied = false;
    for run in slots.chunk_by_mut(|left, right| Arc::ptr_eq(&left.words, &right.words)) {
        let own_size: usize = run.iter().map(|slot| slot.count_own_bytes()).sum();
        if 2 * own_size >= run[0].count_buffer_bytes() {
            continue;
        }
        has_copied = true;
        SCRATCH_BUFFER.with_borrow_mut(|buffer| {
            for slot in run.iter() {
                buffer.push_content(*slot.get_metadata(), slot.get_summaries(), slot.get_bytes());
            }
            run.iter_mut().zip(buffer.take_requests()).for_each(|(slot, copy)| **slot = copy.0);
        });
    }
    has_copied
}
