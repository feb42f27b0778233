//! Paces the lookups for a header that has only two signatures.
//!
//! The reply for any one of its events carries the certificate, which makes all buffered leaves final.
//! Until a node has that certificate, each further lookup only delays the third signature.

use super::ClientCore;
use super::types::EventId;
use qcx_protocol::Timestamp;
use std::collections::VecDeque;
use std::time::Duration;

/// One more lookup starts after this time, because the nodes may refuse the key of an earlier one.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// The detached events that one header has executed.
pub(super) struct StalledHeader {
    waiting_events: VecDeque<EventId>,
    /// Those with a lookup.
    probed_events: Vec<EventId>,
    /// How many lookups start once all earlier ones have ended. Events remain then only if their
    /// leaves were evicted, or if those lookups failed.
    window_size: usize,
    next_probe_at: Timestamp,
}

impl StalledHeader {
    /// `leaf_events` has the events of each leaf. The first lookups are for different leaves.
    pub fn new(mut leaf_events: Vec<Vec<EventId>>) -> Self {
        let mut waiting_events = VecDeque::from_iter(leaf_events.iter_mut().filter_map(Vec::pop));
        waiting_events.extend(leaf_events.into_iter().flatten());
        Self {
            waiting_events,
            probed_events: Vec::new(),
            window_size: 1,
            next_probe_at: Timestamp::ZERO,
        }
    }
}

impl ClientCore {
    pub(super) fn probe_stalled_headers(&mut self) {
        let mut headers = std::mem::take(&mut self.stalled_headers);
        headers.retain_mut(|header| {
            header.probed_events.retain(|id| self.detached.contains_key(id));
            let mut probe_count = usize::from(header.next_probe_at <= self.context.now);
            if header.probed_events.is_empty() {
                probe_count = header.window_size;
                header.window_size = header.window_size.saturating_mul(4);
            }
            while probe_count > 0
                && let Some(id) = header.waiting_events.pop_front()
            {
                if self.start_detached_lookup(id) {
                    probe_count -= 1;
                    header.probed_events.push(id);
                    header.next_probe_at = self.context.now + PROBE_INTERVAL;
                }
            }
            !header.waiting_events.is_empty()
        });
        self.stalled_headers = headers;
    }
}
