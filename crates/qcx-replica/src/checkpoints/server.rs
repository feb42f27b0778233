//! Answers requests for offers and chunks, at a limited rate for each requester.

use super::CheckpointMessage;
use super::published::PublishedCheckpoints;
use crate::transfer::RequestQueues;
use crate::{Effect, Outbox, PeerMessage};
use bytes::Bytes;
use qcx_protocol::{Digest, GroupId, Height, OPERATOR_COUNT, OperatorId, Timestamp};
use qcx_storage::checkpoint::CheckpointReader;
use std::io;
use std::num::NonZeroU64;
use std::time::Duration;

const READER_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(PartialEq)]
enum Request {
    Offers,
    Chunk { height: Height, index: u32 },
}

/// Keeps a checkpoint readable for a downloading peer, even after two newer ones replace it.
struct PeerReader {
    height: Height,
    file: CheckpointReader,
    expires_at: Timestamp,
}

pub struct CheckpointServer {
    group: GroupId,
    requests: RequestQueues<Request>,
    readers: [Option<PeerReader>; OPERATOR_COUNT],
}

impl CheckpointServer {
    pub fn new(group: GroupId, bytes_per_second: NonZeroU64) -> Self {
        Self { group, requests: RequestQueues::new(bytes_per_second), readers: Default::default() }
    }

    /// Ignores a message that is no request.
    pub fn push_request(&mut self, peer: OperatorId, message: &CheckpointMessage) {
        match *message {
            CheckpointMessage::OfferRequest => self.requests.push_request(peer, Request::Offers),
            CheckpointMessage::ChunkRequest { height, index } => {
                self.requests.push_request(peer, Request::Chunk { height, index });
            }
            CheckpointMessage::Offers(_) | CheckpointMessage::Chunk { .. } => {}
        }
    }

    /// Returns when to call it again.
    pub fn serve_requests(
        &mut self,
        published: &PublishedCheckpoints,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        for slot in &mut self.readers {
            slot.take_if(|reader| reader.expires_at <= now);
        }
        self.requests.serve_requests(now, |peer, request| {
            let (byte_count, message) = match request {
                Request::Offers => {
                    let offers = published.offers().to_vec();
                    let digests = offers.iter().flat_map(|offer| &offer.manifest.chunk_digests);
                    (digests.count() * size_of::<Digest>(), CheckpointMessage::Offers(offers))
                }
                Request::Chunk { height, index } => {
                    let slot = &mut self.readers[peer.index()];
                    let bytes = read_chunk(published, slot, height, index, now).unwrap_or_default();
                    (bytes.len(), CheckpointMessage::Chunk { height, index, bytes })
                }
            };
            outbox.push(Effect::SendToPeer(self.group, peer, PeerMessage::Checkpoint(message)));
            byte_count
        });
        self.requests.get_deadline()
    }
}

fn read_chunk(
    published: &PublishedCheckpoints,
    slot: &mut Option<PeerReader>,
    height: Height,
    index: u32,
    now: Timestamp,
) -> io::Result<Bytes> {
    let file = match slot.take_if(|reader| reader.height == height) {
        Some(reader) => reader.file,
        None => published.store.open_checkpoint(height)?,
    };
    let reader = slot.insert(PeerReader { height, file, expires_at: now + READER_IDLE_TIMEOUT });
    reader.file.read_record(index.into())
}
