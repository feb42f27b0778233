//! Answers the peers' requests for old blocks, certificates, headers and batches, at limited rates.

use super::read_ahead::ReadAhead;
use super::store::{BatchStore, MAX_READ_BYTES, StoredChain, ignore_read_error};
use super::stream_server::StreamServer;
use super::{HistoryConfig, HistoryMessage};
use crate::execution::ExecutionMessage;
use crate::ordering::{HeldRequests, OrderingMessage, VerdictProof};
use crate::transfer::RequestQueues;
use crate::{Effect, Outbox, PeerMessage};
use bytes::Bytes;
use qcx_protocol::{GroupId, Height, OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

pub const ARCHIVE_RETRY_INTERVAL: Duration = Duration::from_millis(4);
/// A request that has waited this long for the archive is dropped.
pub const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Requests that wait for archive fetches, because an empty response means that a batch is absent.
pub struct BackfillQueues<R = Range<Height>> {
    queues: RequestQueues<R>,
    /// By peer: the request whose read would have blocked, and when to repeat the read.
    retries: [Option<(R, Timestamp)>; OPERATOR_COUNT],
    /// By peer: when its latest request first blocked.
    blocked_since: [Option<Timestamp>; OPERATOR_COUNT],
}

impl<R: Clone + PartialEq> BackfillQueues<R> {
    fn new(bytes_per_second: NonZeroU64) -> Self {
        let (retries, blocked_since) = Default::default();
        Self { queues: RequestQueues::new(bytes_per_second), retries, blocked_since }
    }

    /// Replaces the blocked request of `peer`, if any.
    pub fn push_request(&mut self, peer: OperatorId, request: R) {
        (self.retries[peer.index()], self.blocked_since[peer.index()]) = (None, None);
        self.queues.push_request(peer, request);
    }

    /// `send_response` returns the bytes that were read.
    fn serve_requests<T>(
        &mut self,
        now: Timestamp,
        read_response: impl Fn(R) -> io::Result<T>,
        mut send_response: impl FnMut(OperatorId, R, T) -> usize,
    ) {
        for (peer, retry) in OperatorId::ALL.into_iter().zip(&mut self.retries) {
            if let Some((request, _)) = retry.take_if(|(_, retry_at)| *retry_at <= now) {
                self.queues.push_request(peer, request);
            }
        }
        self.queues.serve_requests(now, |peer, request| match read_response(request.clone()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                if now < *self.blocked_since[peer.index()].get_or_insert(now) + ARCHIVE_TIMEOUT {
                    self.retries[peer.index()] = Some((request, now + ARCHIVE_RETRY_INTERVAL));
                }
                0
            }
            result => ignore_read_error(result.map(|value| send_response(peer, request, value))),
        });
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        let retry_times = self.retries.iter().flatten().map(|&(_, retry_at)| retry_at);
        retry_times.chain(self.queues.get_deadline()).min()
    }
}

pub struct PeerServer {
    group: GroupId,
    chain_requests: RequestQueues<()>,
    read_aheads: [ReadAhead; OPERATOR_COUNT],
    omits_requests: [bool; OPERATOR_COUNT],
    held_requests: [HeldRequests; OPERATOR_COUNT],
    batch_requests: BackfillQueues,
    streams: [StreamServer; OPERATOR_COUNT],
    header_requests: BackfillQueues,
    /// Each with a height and a leaf index.
    leaf_requests: BackfillQueues<(Height, u32)>,
    pub certificate_requests: RequestQueues<Range<Height>>,
}

impl PeerServer {
    pub fn new(group: GroupId, config: &HistoryConfig) -> Self {
        Self {
            group,
            chain_requests: RequestQueues::new(config.chain_bytes_per_second),
            read_aheads: Default::default(),
            omits_requests: Default::default(),
            held_requests: Default::default(),
            batch_requests: BackfillQueues::new(config.backfill_bytes_per_second),
            streams: std::array::from_fn(|_| StreamServer::new(config.backfill_bytes_per_second)),
            header_requests: BackfillQueues::new(config.backfill_bytes_per_second),
            leaf_requests: BackfillQueues::new(config.backfill_bytes_per_second),
            certificate_requests: RequestQueues::new(config.chain_bytes_per_second),
        }
    }

    /// Ignores a message that is no request.
    pub fn push_request(&mut self, peer: OperatorId, message: &HistoryMessage) {
        let stream = &mut self.streams[peer.index()];
        match *message {
            HistoryMessage::BatchRequest { first_height, end_height } => {
                self.batch_requests.push_request(peer, first_height..end_height);
            }
            HistoryMessage::HeaderRequest { first_height, last_height } => {
                let heights = first_height..last_height.saturating_add(1);
                self.header_requests.push_request(peer, heights);
            }
            HistoryMessage::LeafRequest { height, leaf_index } => {
                self.leaf_requests.push_request(peer, (height, leaf_index));
            }
            HistoryMessage::StreamRequest { first_height, end_height } => {
                stream.open_stream(first_height..end_height);
            }
            HistoryMessage::StreamCredit { end_height } => stream.add_credit(end_height),
            _ => {}
        }
    }

    pub fn push_chain_request(
        &mut self,
        peer: OperatorId,
        first_height: Height,
        omits_requests: bool,
        held_requests: HeldRequests,
    ) {
        self.held_requests[peer.index()] = held_requests;
        self.omits_requests[peer.index()] = omits_requests;
        self.read_aheads[peer.index()].record_request(first_height);
        self.chain_requests.push_request(peer, ());
    }

    /// Returns when to call it again.
    pub fn serve_requests(
        &mut self,
        store: &mut BatchStore,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        self.serve_chains(store, now, outbox);
        self.serve_ranges(store, now, outbox);
        for (peer, stream) in OperatorId::ALL.into_iter().zip(&mut self.streams) {
            let message = stream.read_response(store, now).map(PeerMessage::History);
            outbox.extend(message.map(|message| Effect::SendToPeer(self.group, peer, message)));
        }
        let deadlines = [
            self.streams.iter().filter_map(StreamServer::get_deadline).min(),
            self.batch_requests.get_deadline(),
            self.header_requests.get_deadline(),
            self.leaf_requests.get_deadline(),
            self.certificate_requests.get_deadline(),
            self.chain_requests.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn serve_chains(&mut self, store: &mut BatchStore, now: Timestamp, outbox: &mut Outbox) {
        self.chain_requests.serve_requests(now, |peer, ()| {
            let read_ahead = &mut self.read_aheads[peer.index()];
            let Some(first_height) = read_ahead.get_due_height() else { return 0 };
            let chain = store.read_chain(first_height, MAX_READ_BYTES);
            let StoredChain { certificates, blocks, invalid_indexes, byte_count } =
                ignore_read_error(chain);
            let mut requests = blocks.iter().flat_map(|certified| &certified.requests);
            if requests.any(SignedRequest::has_seal_verdict) {
                let indexes = invalid_indexes.into_iter().map(|(_, indexes)| indexes);
                let proof =
                    OrderingMessage::VerdictProof(VerdictProof::new(&certificates, indexes).into());
                outbox.push(Effect::SendToPeer(self.group, peer, PeerMessage::Ordering(proof)));
            }
            // With the headers, the peer need not verify the signatures of the requests.
            if !certificates.is_empty() {
                let message = PeerMessage::Execution(ExecutionMessage::Headers(certificates));
                outbox.push(Effect::SendToPeer(self.group, peer, message));
            }
            let heights = first_height..first_height + blocks.len() as Height;
            read_ahead.record_reply(heights, byte_count >= MAX_READ_BYTES);
            let omits_requests = self.omits_requests[peer.index()];
            let held = &self.held_requests[peer.index()];
            let reduced = blocks.iter().filter(|it| omits_requests || held.intersects_block(it));
            outbox.extend(
                OrderingMessage::create_request_keys(reduced)
                    .map(|keys| Effect::SendToPeer(self.group, peer, PeerMessage::Ordering(keys))),
            );
            let reply =
                OrderingMessage::create_chain_reply(first_height, blocks, omits_requests, held);
            let message = PeerMessage::Ordering(reply);
            outbox.push(Effect::SendToPeer(self.group, peer, message));
            byte_count
        });
        for peer in OperatorId::ALL {
            if self.read_aheads[peer.index()].get_due_height().is_some() {
                self.chain_requests.push_request(peer, ());
            }
        }
    }

    fn serve_ranges(&mut self, store: &mut BatchStore, now: Timestamp, outbox: &mut Outbox) {
        let group = self.group;
        self.certificate_requests.serve_requests(now, |peer, heights| {
            let (headers, byte_count) = ignore_read_error(store.read_certificates(heights));
            if !headers.is_empty() {
                let message = PeerMessage::Execution(ExecutionMessage::Headers(headers));
                outbox.push(Effect::SendToPeer(group, peer, message));
            }
            byte_count
        });
        let read_headers = |heights: Range<Height>| store.read_certificates(heights.rev());
        self.header_requests.serve_requests(now, read_headers, |peer, heights, result| {
            let (first_height, (certificates, byte_count)) = (heights.start, result);
            let headers = certificates.iter().map(|signed| signed.header).collect();
            let message = HistoryMessage::Headers { first_height, headers };
            outbox.push(Effect::SendToPeer(group, peer, PeerMessage::History(message)));
            byte_count
        });
        let read_groups = |(height, leaf_index)| {
            store
                .history
                .read_parts(height, |reader, _| reader.read_groups(leaf_index, MAX_READ_BYTES))
        };
        self.leaf_requests.serve_requests(
            now,
            read_groups,
            |peer, (height, leaf_index), groups| {
                let groups = groups.unwrap_or_default();
                let byte_count = groups.iter().map(Bytes::len).sum();
                let message = HistoryMessage::Leaves { height, leaf_index, groups };
                outbox.push(Effect::SendToPeer(group, peer, PeerMessage::History(message)));
                byte_count
            },
        );
        let read_records = |heights| store.history.read_sendable_records(heights);
        self.batch_requests.serve_requests(now, read_records, |peer, heights, records| {
            let first_height = heights.start;
            if records.is_empty()
                && let Some(next) =
                    store.records.stored_heights().iter().find(|next| next.start > first_height)
            {
                let message =
                    HistoryMessage::Headers { first_height: next.start, headers: Vec::new() };
                outbox.push(Effect::SendToPeer(group, peer, PeerMessage::History(message)));
            }
            let byte_count = records.iter().map(Bytes::len).sum();
            let message = HistoryMessage::Batches { first_height, records };
            outbox.push(Effect::SendToPeer(group, peer, PeerMessage::History(message)));
            byte_count
        });
    }
}
