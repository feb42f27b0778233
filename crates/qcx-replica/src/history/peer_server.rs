//! Answers the peers' requests for old blocks, certificates, headers and batches, at limited rates.

use super::read_ahead::ReadAhead;
use super::store::{BatchStore, MAX_READ_BYTES, StoredChain, ignore_read_error};
use super::{HistoryConfig, HistoryMessage};
use crate::execution::ExecutionMessage;
use crate::ordering::OrderingMessage;
use crate::transfer::RequestQueues;
use crate::{Effect, Outbox, PeerMessage};
use bytes::Bytes;
use qcx_protocol::{GroupId, Height, OPERATOR_COUNT, OperatorId, Timestamp};
use std::ops::Range;

pub struct PeerServer {
    group: GroupId,
    chain_requests: RequestQueues<()>,
    read_aheads: [ReadAhead; OPERATOR_COUNT],
    omits_requests: [bool; OPERATOR_COUNT],
    pub batch_requests: RequestQueues<Range<Height>>,
    pub header_requests: RequestQueues<Range<Height>>,
    pub certificate_requests: RequestQueues<Range<Height>>,
}

impl PeerServer {
    pub fn new(group: GroupId, config: &HistoryConfig) -> Self {
        Self {
            group,
            chain_requests: RequestQueues::new(config.chain_bytes_per_second),
            read_aheads: Default::default(),
            omits_requests: Default::default(),
            batch_requests: RequestQueues::new(config.backfill_bytes_per_second),
            header_requests: RequestQueues::new(config.backfill_bytes_per_second),
            certificate_requests: RequestQueues::new(config.chain_bytes_per_second),
        }
    }

    pub fn push_chain_request(
        &mut self,
        peer: OperatorId,
        first_height: Height,
        omits_requests: bool,
    ) {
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
        let queues = [&self.batch_requests, &self.header_requests, &self.certificate_requests];
        let deadlines = queues.into_iter().filter_map(RequestQueues::get_deadline);
        deadlines.chain(self.chain_requests.get_deadline()).min()
    }

    fn serve_chains(&mut self, store: &mut BatchStore, now: Timestamp, outbox: &mut Outbox) {
        self.chain_requests.serve_requests(now, |peer, ()| {
            let read_ahead = &mut self.read_aheads[peer.index()];
            let Some(first_height) = read_ahead.get_due_height() else { return 0 };
            let chain = store.read_chain(first_height, MAX_READ_BYTES);
            let StoredChain { certificates, blocks, byte_count, .. } = ignore_read_error(chain);
            // With the headers, the peer need not verify the signatures of the requests.
            if !certificates.is_empty() {
                let message = PeerMessage::Execution(ExecutionMessage::Headers(certificates));
                outbox.push(Effect::SendToPeer(self.group, peer, message));
            }
            let heights = first_height..first_height + blocks.len() as Height;
            read_ahead.record_reply(heights, byte_count >= MAX_READ_BYTES);
            let omits_requests = self.omits_requests[peer.index()];
            let reply = OrderingMessage::create_chain_reply(first_height, blocks, omits_requests);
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
        self.header_requests.serve_requests(now, |peer, heights| {
            let first_height = heights.start;
            let (certificates, byte_count) =
                ignore_read_error(store.read_certificates(heights.rev()));
            let headers = certificates.iter().map(|signed| signed.header).collect();
            let message = HistoryMessage::Headers { first_height, headers };
            outbox.push(Effect::SendToPeer(group, peer, PeerMessage::History(message)));
            byte_count
        });
        self.batch_requests.serve_requests(now, |peer, heights| {
            let first_height = heights.start;
            let records = ignore_read_error(store.read_records(heights));
            let byte_count = records.iter().map(Bytes::len).sum();
            let message = HistoryMessage::Batches { first_height, records };
            outbox.push(Effect::SendToPeer(group, peer, PeerMessage::History(message)));
            byte_count
        });
    }
}
