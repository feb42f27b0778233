//! Copies the final states from the peers, if a disaster recovery has lost them in a source group.
//!
//! Their certificates cover only the state roots, so two peers must report the same snapshots.

use super::DestinationInput;
use crate::{Effect, Job, Outbox, PeerMessage};
use bytes::Bytes;
use qcx_protocol::{Digest, GroupId, OperatorId, Timestamp};
use qcx_storage::Disk;
use qcx_storage::names::FileName;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const CHUNK_SIZE: u64 = 1 << 20;
const OFFER_REQUEST_INTERVAL: Duration = Duration::from_millis(200);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// The files of two honest operators differ only in each shard's certificate and proof.
const MAX_SIZE_DIFFERENCE_PER_SHARD: u64 = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FinalStateMessage {
    /// A replica without the file is silent.
    RequestOffer,
    Offer(FileOffer),
    RequestChunk {
        offset: u64,
    },
    /// `CHUNK_SIZE` bytes of the file, or all of its rest.
    Chunk {
        offset: u64,
        bytes: Bytes,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileOffer {
    /// Of the snapshots.
    digest: Digest,
    size: u64,
}

fn send_message(group: GroupId, peer: OperatorId, message: FinalStateMessage) -> Effect {
    Effect::SendToPeer(group, peer, PeerMessage::FinalState(message))
}

/// Answers the peers' requests, with at most one read for each peer at a time.
#[derive(Default)]
pub(super) struct FileServer {
    reading_peers: BTreeSet<OperatorId>,
}

impl FileServer {
    /// Without an `offset`, the reply is an offer of the stored snapshots' `digest`.
    pub fn read_reply(
        &mut self,
        (group, peer): (GroupId, OperatorId),
        (disk, digest): (Arc<dyn Disk>, Digest),
        offset: Option<u64>,
        outbox: &mut Outbox,
    ) {
        let read_file = move || {
            let file = disk.open_reader(&FileName::FinalState.to_string())?;
            let size = file.get_size()?;
            std::io::Result::Ok(match offset.map(|offset| offset.min(size)) {
                None => FinalStateMessage::Offer(FileOffer { digest, size }),
                Some(offset) => {
                    let bytes = file.read_range(offset, CHUNK_SIZE.min(size - offset) as usize)?;
                    FinalStateMessage::Chunk { offset, bytes: bytes.into() }
                }
            })
        };
        if self.reading_peers.insert(peer) {
            let job = Job::new_blocking(move || DestinationInput::Reply(peer, read_file()).into());
            outbox.push(Effect::Spawn(group, job));
        }
    }

    pub fn send_reply(
        &mut self,
        (group, peer): (GroupId, OperatorId),
        reply: std::io::Result<FinalStateMessage>,
        outbox: &mut Outbox,
    ) {
        self.reading_peers.remove(&peer);
        match reply {
            Ok(message) => outbox.push(send_message(group, peer, message)),
            Err(error) => tracing::debug!(%group, %error, "cannot serve the final states"),
        }
    }
}

struct Attempt {
    offer: FileOffer,
    bytes: Vec<u8>,
    /// `None` until the next chunk is requested.
    expires_at: Option<Timestamp>,
}

pub(super) struct Download {
    operator: OperatorId,
    max_size_difference: u64,
    offers: BTreeMap<OperatorId, FileOffer>,
    /// Of the latest attempt.
    peer: Option<OperatorId>,
    attempt: Option<Attempt>,
    /// Set while a job verifies the file.
    is_complete: bool,
    next_request_at: Timestamp,
}

impl Download {
    pub fn new(operator: OperatorId, shard_count: usize) -> Self {
        Self {
            operator,
            max_size_difference: MAX_SIZE_DIFFERENCE_PER_SHARD * shard_count as u64,
            offers: BTreeMap::new(),
            peer: None,
            attempt: None,
            is_complete: false,
            next_request_at: Timestamp::ZERO,
        }
    }

    pub fn add_offer(&mut self, peer: OperatorId, offer: FileOffer) {
        self.offers.insert(peer, offer);
    }

    /// Returns the whole file with the digest that it must have. If it has not, call `reject_file`.
    pub fn add_chunk(
        &mut self,
        peer: OperatorId,
        offset: u64,
        chunk: &[u8],
    ) -> Option<(Vec<u8>, Digest)> {
        let attempt = self.attempt.as_mut().filter(|_| self.peer == Some(peer))?;
        let Attempt { offer, bytes, expires_at } = attempt;
        if offset != bytes.len() as u64 || chunk.len() as u64 != CHUNK_SIZE.min(offer.size - offset)
        {
            return None;
        }
        bytes.extend_from_slice(chunk);
        (*expires_at, self.is_complete) = (None, bytes.len() as u64 == offer.size);
        let attempt = self.attempt.take_if(|_| self.is_complete)?;
        Some((attempt.bytes, attempt.offer.digest))
    }

    pub fn reject_file(&mut self) {
        self.is_complete = false;
    }

    /// Returns the next peer in turn whose offer another one confirms.
    fn select_offer(&self) -> Option<(OperatorId, FileOffer)> {
        let confirmed = self.offers.iter().filter(|&(peer, offer)| {
            self.offers.iter().any(|(other_peer, other)| {
                other_peer != peer
                    && other.digest == offer.digest
                    && other.size.abs_diff(offer.size) <= self.max_size_difference
            })
        });
        let later = confirmed.clone().filter(|&(&peer, _)| Some(peer) > self.peer);
        later.chain(confirmed).next().map(|(&peer, &offer)| (peer, offer))
    }

    /// Returns when to call again.
    pub fn send_requests(
        &mut self,
        group: GroupId,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        self.attempt.take_if(|attempt| attempt.expires_at.is_some_and(|time| time <= now));
        if self.attempt.is_none() && !self.is_complete {
            if now < self.next_request_at {
                return Some(self.next_request_at);
            }
            self.next_request_at = now + OFFER_REQUEST_INTERVAL;
            let selected = self.select_offer();
            // The selected peer would ignore a request for a chunk while it reads its offer.
            for peer in OperatorId::ALL {
                if selected.is_none_or(|(selected_peer, _)| selected_peer != peer)
                    && peer != self.operator
                {
                    outbox.push(send_message(group, peer, FinalStateMessage::RequestOffer));
                }
            }
            let Some((peer, offer)) = selected else { return Some(self.next_request_at) };
            self.peer = Some(peer);
            self.attempt = Some(Attempt { offer, bytes: Vec::new(), expires_at: None });
        }
        let (Attempt { bytes, expires_at, .. }, peer) = self.attempt.as_mut().zip(self.peer)?;
        Some(*expires_at.get_or_insert_with(|| {
            let message = FinalStateMessage::RequestChunk { offset: bytes.len() as u64 };
            outbox.push(send_message(group, peer, message));
            now + CHUNK_TIMEOUT
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE_SIZE: u64 = CHUNK_SIZE + 1;
    const HONEST_OFFER: FileOffer = FileOffer { digest: Digest([1; 32]), size: FILE_SIZE };

    /// Returns the peer and the offset of the requested chunk.
    fn find_chunk_request(download: &mut Download, now: Timestamp) -> Option<(OperatorId, u64)> {
        let mut outbox = Outbox::new();
        download.send_requests(GroupId(20_000), now, &mut outbox);
        outbox.into_iter().find_map(|effect| match effect {
            Effect::SendToPeer(
                _,
                peer,
                PeerMessage::FinalState(FinalStateMessage::RequestChunk { offset }),
            ) => Some((peer, offset)),
            _ => None,
        })
    }

    #[test]
    fn one_peer_chooses_neither_the_digest_nor_the_size() {
        let [own, faulty, first, second] = OperatorId::ALL;
        let false_digest = FileOffer { digest: Digest([2; 32]), ..HONEST_OFFER };
        for false_offer in [false_digest, FileOffer { size: u64::MAX, ..HONEST_OFFER }] {
            let mut download = Download::new(own, 1);
            download.add_offer(faulty, false_offer);
            download.add_offer(first, HONEST_OFFER);
            assert_eq!(find_chunk_request(&mut download, Timestamp::ZERO), None);
            download.add_offer(second, HONEST_OFFER);
            let now = Timestamp::ZERO + OFFER_REQUEST_INTERVAL;
            assert_eq!(find_chunk_request(&mut download, now), Some((first, 0)));
        }
    }

    #[test]
    fn short_chunk_or_rejected_file_leads_to_the_next_peer() {
        let ([own, peers @ ..], mut now) = (OperatorId::ALL, Timestamp::ZERO);
        let (mut download, chunk) = (Download::new(own, 1), vec![7; CHUNK_SIZE as usize]);
        peers.into_iter().for_each(|peer| download.add_offer(peer, HONEST_OFFER));
        assert_eq!(find_chunk_request(&mut download, now), Some((peers[0], 0)));
        assert_eq!(download.add_chunk(peers[0], 0, &chunk[1..]), None);
        assert_eq!(download.add_chunk(peers[1], 0, &chunk), None);
        assert_eq!(find_chunk_request(&mut download, now), None);
        for peer in [peers[1], peers[2], peers[0]] {
            now = now + CHUNK_TIMEOUT;
            assert_eq!(find_chunk_request(&mut download, now), Some((peer, 0)));
            assert_eq!(download.add_chunk(peer, 0, &chunk), None);
            assert_eq!(find_chunk_request(&mut download, now), Some((peer, CHUNK_SIZE)));
            let (bytes, digest) = download.add_chunk(peer, CHUNK_SIZE, &[7]).unwrap();
            assert_eq!((bytes.len() as u64, digest), (FILE_SIZE, HONEST_OFFER.digest));
            assert_eq!(find_chunk_request(&mut download, now + CHUNK_TIMEOUT), None);
            download.reject_file();
        }
    }
}
