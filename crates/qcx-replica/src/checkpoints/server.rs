//! Answers requests for offers and chunks, at a limited rate for each requester.

use super::CheckpointMessage;
use super::manifest::CHUNK_SIZE;
use super::published::PublishedCheckpoints;
use crate::transfer::RequestQueues;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext};
use bytes::Bytes;
use qcx_protocol::{Digest, Height, OPERATOR_COUNT, OperatorId, Timestamp};
use qcx_storage::checkpoint::CheckpointReader;
use std::io;
use std::num::NonZeroU64;
use std::time::Duration;

const READER_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// What a search of the directory costs its requester, as if it had read this much.
const BASE_SEARCH_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Request {
    Offers,
    Base { min_height: Height },
    Chunk { height: Height, index: u32 },
}

/// Keeps a checkpoint readable for a downloading peer, even after two newer ones replace it.
struct PeerReader {
    height: Height,
    file: CheckpointReader,
    expires_at: Timestamp,
}

pub struct CheckpointServer {
    context: ReplicaContext,
    requests: RequestQueues<Request>,
    readers: [Option<PeerReader>; OPERATOR_COUNT],
}

impl CheckpointServer {
    pub fn new(context: ReplicaContext, bytes_per_second: NonZeroU64) -> Self {
        Self {
            context,
            requests: RequestQueues::new(bytes_per_second),
            readers: Default::default(),
        }
    }

    /// Ignores a message that is no request.
    pub fn push_request(&mut self, peer: OperatorId, message: &CheckpointMessage) {
        let request = match *message {
            CheckpointMessage::OfferRequest => Request::Offers,
            CheckpointMessage::BaseRequest { min_height } => Request::Base { min_height },
            CheckpointMessage::ChunkRequest { height, index } => Request::Chunk { height, index },
            CheckpointMessage::Offers(_)
            | CheckpointMessage::BaseOffer(_)
            | CheckpointMessage::Chunk { .. } => return,
        };
        self.requests.push_request(peer, request);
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
        let mut blocked_requests = Vec::new();
        self.requests.serve_requests(now, |peer, request| {
            let slot = &mut self.readers[peer.index()];
            let (byte_count, result) = match request {
                Request::Offers => {
                    let offers = published.offers().to_vec();
                    let digests = offers.iter().flat_map(|offer| &offer.manifest.chunk_digests);
                    (digests.count() * size_of::<Digest>(), Ok(CheckpointMessage::Offers(offers)))
                }
                Request::Base { min_height } => {
                    let result = published.open_earliest(&self.context, min_height);
                    let result = result.map(|(offer, file)| {
                        let (height, expires_at) =
                            (offer.manifest.height, now + READER_IDLE_TIMEOUT);
                        *slot = Some(PeerReader { height, file, expires_at });
                        CheckpointMessage::BaseOffer(offer.into())
                    });
                    (BASE_SEARCH_BYTES, result)
                }
                Request::Chunk { height, index } => {
                    match read_chunk(published, slot, height, index, now) {
                        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                            (CHUNK_SIZE, Err(error))
                        }
                        result => {
                            let bytes = result.unwrap_or_default();
                            (bytes.len(), Ok(CheckpointMessage::Chunk { height, index, bytes }))
                        }
                    }
                }
            };
            match result.map(PeerMessage::Checkpoint) {
                Ok(message) => outbox.push(Effect::SendToPeer(self.context.group, peer, message)),
                // The range is on its way from the archive.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    blocked_requests.push((peer, request))
                }
                Err(error) => tracing::debug!(%peer, %error, "cannot offer an audit base"),
            }
            byte_count
        });
        for (peer, request) in blocked_requests {
            self.requests.push_request(peer, request);
        }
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
