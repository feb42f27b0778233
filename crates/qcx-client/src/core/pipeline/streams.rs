//! Names the predecessor of each chained request.
//!
//! `Request::after` costs the shard no state, but a number that is used already holds nothing back.
//! Once a pipeline has a number that may be used, its requests therefore wait for an index of the
//! client's stream. Where that is impossible, a request waits in the client for the earlier results.

use super::*;
use qcx_protocol::stream::StreamPosition;

/// An upper bound on the encoding of a `StreamPosition` in an event.
const POSITION_BYTES: usize = 32;
/// A larger event is invalid, and might not fit in a request together with a position.
const MAX_STREAMED_EVENT_BYTES: usize = 1024;

/// A pending event of the preceding chained request.
#[derive(Clone, Copy)]
pub(super) struct Predecessor {
    pub number: OrderNumber,
    stream_index: Option<u64>,
}

impl Pipeline {
    /// Decides `Submission::is_streamed`, which the caller sets if the shard has streams.
    pub(super) fn join_stream(&mut self, submission: &mut Submission) {
        let Submission { options, event, event_byte_count, is_streamed, .. } = submission;
        self.needs_stream |=
            options.is_chained && !options.is_number_new && event.envelope.stream.is_none();
        *is_streamed = *is_streamed
            && self.needs_stream
            && options.is_chained
            && event.can_join_stream()
            && event.envelope.stream.is_none()
            && *event_byte_count <= MAX_STREAMED_EVENT_BYTES;
        *event_byte_count += usize::from(*is_streamed) * POSITION_BYTES;
    }

    pub(super) fn find_chained_request(&self, end: RequestSerial) -> Option<&InFlightRequest> {
        let mut requests = self.requests.range(..end).map(|(_, request)| request);
        requests.rfind(|request| request.get_options().is_chained)
    }

    /// The last chained request before `end`, unless its latest version is known to have failed.
    pub fn find_chained_key(&self, end: RequestSerial) -> Option<RequestKey> {
        let request = self.find_chained_request(end)?;
        (request.state == RequestState::Sent).then(|| RequestKey::from(&request.signed.request))
    }

    /// Whether the shard could release the next chained request before the last one in flight.
    pub(super) fn must_await_last_result(&self) -> bool {
        let last = self.find_chained_request(RequestSerial::MAX).filter(|_| self.needs_stream);
        last.zip(self.chained_queue.iter().next()).is_some_and(|(last, next)| {
            let last = &last.submissions;
            if last.back().is_some_and(|submission| submission.is_streamed) {
                return !next.is_streamed;
            }
            last.iter().any(|submission| !submission.options.is_number_new)
        })
    }

    /// Returns what the request `serial` waits for. A caller's own stream replaces the chain's order.
    pub(super) fn find_predecessor(
        &self,
        first: &Submission,
        serial: RequestSerial,
    ) -> Option<Predecessor> {
        if !first.options.is_chained || first.event.envelope.stream.is_some() {
            return None;
        }
        let submissions = &self.find_chained_request(serial)?.submissions;
        Some(match submissions.back().filter(|last| last.is_streamed && first.is_streamed) {
            Some(last) => Predecessor { number: last.event.number, stream_index: Some(last.id.0) },
            None => {
                let number = submissions.iter().map(|submission| submission.event.number).max()?;
                Predecessor { number, stream_index: None }
            }
        })
    }
}

/// Makes the first of `events` wait for `predecessor`, and the last release the next request.
pub(super) fn add_positions(
    context: &Context,
    shard_time: Timestamp,
    submissions: &VecDeque<Submission>,
    predecessor: Option<Predecessor>,
    events: &mut [Event],
) {
    let first_after = predecessor.and_then(|predecessor| predecessor.stream_index);
    for (event_index, after) in [(submissions.len() - 1, None), (0, first_after)] {
        if let Submission { is_streamed: true, id, .. } = submissions[event_index] {
            let stream =
                *context.stream.get_or_init(|| context.config.seed.rotate_left(32) ^ shard_time.0);
            events[event_index].envelope.stream =
                Some(StreamPosition { stream, index: id.0, after });
        }
    }
}
