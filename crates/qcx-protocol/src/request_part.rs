//! The decoded part of a signed request that one shard executes.

use crate::event::Event;
use crate::outcome::SkipCause;
use crate::prefetch::PrefetchQueue;
use crate::request::Request;
use crate::{Digest, RequestClass, SignedRequest};
use serde::{Deserialize, Serialize};

/// What one shard executes of a `SignedRequest`. It does not depend on the other parts.
///
/// A shard checks the last two fields before a part can wait, so a snapshot omits them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestPart {
    pub(crate) request: Request,
    pub(crate) digest: Digest,
    #[serde(skip, default = "get_greatest_class")]
    pub(crate) declared_class: RequestClass,
    #[serde(skip)]
    pub(crate) decode_failure: Option<SkipCause>,
}

fn get_greatest_class() -> RequestClass {
    RequestClass::Authenticated
}

impl RequestPart {
    /// The digest of the whole `SignedRequest`.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    #[inline]
    pub fn declared_class(&self) -> RequestClass {
        self.declared_class
    }

    /// Why the payload was not decoded. Exactly such a part has no events.
    #[inline]
    pub fn decode_failure(&self) -> Option<SkipCause> {
        self.decode_failure
    }

    /// Returns a copy that has only the events for which `is_kept` holds, or `None` if none remain.
    pub fn filter_events(&self, is_kept: impl FnMut(&Event) -> bool) -> Option<Self> {
        let mut part = self.clone();
        part.request.events.retain(is_kept);
        (!part.events.is_empty()).then_some(part)
    }
}

impl std::ops::Deref for RequestPart {
    type Target = Request;

    fn deref(&self) -> &Request {
        &self.request
    }
}

/// Decoded parts, whose memory is reused after `clear`.
#[derive(Default)]
pub struct PartBuffer {
    parts: Vec<RequestPart>,
    part_count: usize,
}

impl PartBuffer {
    pub fn clear(&mut self) {
        self.part_count = 0;
    }

    /// Prefetches the memory of the first events of `part_count` parts.
    pub fn prefetch_events(&self, part_count: usize, queue: &mut PrefetchQueue) {
        self.parts.iter().take(part_count).for_each(|part| queue.push_end(&part.events[..0], 2));
    }

    /// Appends `request.decode_part(part_index)`.
    pub fn push_part(&mut self, request: &SignedRequest, part_index: usize) {
        match self.parts.get_mut(self.part_count) {
            Some(part) => {
                *part =
                    request.decode_part_into(part_index, std::mem::take(&mut part.request.events));
            }
            None => self.parts.push(request.decode_part(part_index)),
        }
        self.part_count += 1;
    }
}

impl std::ops::Deref for PartBuffer {
    type Target = [RequestPart];

    fn deref(&self) -> &[RequestPart] {
        &self.parts[..self.part_count]
    }
}
