//! Requests missing header signatures from the peers, and answers their requests.
//!
//! A replica broadcasts each signature once, and only while it is caught up. Everything else,
//! after message loss, a restart or catch-up, is pulled by the replica that lacks it.

use super::certifier::Certifier;
use super::{ExecutionMessage, MAX_HEADERS_PER_MESSAGE};
use crate::history::HistoryInput;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, ReplicaInput};
use qcx_protocol::header::SignedHeader;
use qcx_protocol::{GroupId, Height, OPERATOR_COUNT, OperatorId, Timestamp};
use std::collections::VecDeque;
use std::time::Duration;

/// How long a replica waits for broadcast signatures, or for an answer, before it sends a request.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(100);
/// The shortest interval between two requests, and between two answers to one peer.
const MIN_MESSAGE_INTERVAL: Duration = Duration::from_millis(10);
/// Recent certificates kept in memory, about 15 MB, divided among the venue's groups.
const CACHED_CERTIFICATE_COUNT: usize = 32_768;

#[derive(Clone, Copy, Default)]
struct PeerRequest {
    /// The first and the last height of the peer's latest unanswered request.
    range: Option<(Height, Height)>,
    next_answer_time: Timestamp,
}

pub struct Retransmission {
    group: GroupId,
    /// Certificates of consecutive heights.
    cache: VecDeque<SignedHeader>,
    cache_capacity: usize,
    peer_requests: [PeerRequest; OPERATOR_COUNT],
    requested_height: Height,
    requested_at: Timestamp,
}

impl Retransmission {
    pub fn new(context: &ReplicaContext) -> Self {
        Self {
            group: context.group,
            cache: VecDeque::new(),
            cache_capacity: CACHED_CERTIFICATE_COUNT / context.genesis.list_groups().len(),
            peer_requests: Default::default(),
            requested_height: 0,
            requested_at: Timestamp::ZERO,
        }
    }

    pub fn cache_certificate(&mut self, certificate: SignedHeader) {
        if self.cache.back().is_some_and(|last| last.header.height + 1 != certificate.header.height)
        {
            self.cache.clear();
        }
        if self.cache.len() == self.cache_capacity {
            self.cache.pop_front();
        }
        self.cache.push_back(certificate);
    }

    fn get_cached_certificate(&self, height: Height) -> Option<&SignedHeader> {
        let index = height.checked_sub(self.cache.front()?.header.height)?;
        self.cache.get(usize::try_from(index).ok()?)
    }

    pub fn queue_request(&mut self, peer: OperatorId, first_height: Height, last_height: Height) {
        let first_height = first_height.max(1);
        let max_height = first_height.saturating_add(MAX_HEADERS_PER_MESSAGE as u64 - 1);
        self.peer_requests[peer.index()].range = Some((first_height, last_height.min(max_height)));
    }

    /// Answers the requests that are due, and returns when the next one is.
    pub fn answer_requests(
        &mut self,
        certifier: &Certifier,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        for requester in OperatorId::ALL {
            let request = &mut self.peer_requests[requester.index()];
            let is_due = now >= request.next_answer_time;
            let Some((first_height, last_height)) = request.range.take_if(|_| is_due) else {
                continue;
            };
            request.next_answer_time = now + MIN_MESSAGE_INTERVAL;
            let find_header = |height| {
                self.get_cached_certificate(height).or_else(|| certifier.get_pending_header(height))
            };
            let headers: Vec<_> =
                (first_height..=last_height).filter_map(find_header).cloned().collect();
            let first_found = headers.first().map_or(Height::MAX, |signed| signed.header.height);
            let last_height = last_height.min(first_found - 1).min(certifier.certified_height());
            if first_height <= last_height {
                let input = HistoryInput::ReadCertificates { requester, first_height, last_height };
                outbox.push(Effect::Deliver(self.group, ReplicaInput::History(input)));
            }
            if !headers.is_empty() {
                let message = PeerMessage::Execution(ExecutionMessage::Headers(headers));
                outbox.push(Effect::SendToPeer(self.group, requester, message));
            }
        }
        let deferred = self.peer_requests.iter().filter(|request| request.range.is_some());
        deferred.map(|request| request.next_answer_time).min()
    }

    /// Sends a request if the lowest uncertified header has lacked signatures for too long, and
    /// returns when to call again. A replica that is not ready has no `broadcast_interval`.
    pub fn request_missing_headers(
        &mut self,
        certifier: &Certifier,
        broadcast_interval: Option<Duration>,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        let executed_at = certifier.get_oldest_pending_time()?;
        let first_height = certifier.certified_height() + 1;
        let has_progressed = first_height != self.requested_height;
        let interval = if has_progressed { MIN_MESSAGE_INTERVAL } else { REQUEST_TIMEOUT };
        let broadcast_timeout =
            broadcast_interval.map_or(Duration::ZERO, |interval| REQUEST_TIMEOUT.max(2 * interval));
        let deadline = (executed_at + broadcast_timeout).max(self.requested_at + interval);
        if now < deadline {
            return Some(deadline);
        }
        (self.requested_height, self.requested_at) = (first_height, now);
        let last_height = certifier.executed_height();
        let message = ExecutionMessage::RequestHeaders { first_height, last_height };
        outbox.push(Effect::Broadcast(self.group, PeerMessage::Execution(message)));
        Some(now + REQUEST_TIMEOUT)
    }
}
