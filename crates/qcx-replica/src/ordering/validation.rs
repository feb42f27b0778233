//! Size and origin checks that every peer message passes before any part of it is kept.
//!
//! They need no state and no signature verification, and take time linear in the message's size.

use super::OrderingMessage;
use super::chain_sync::MAX_HELD_REQUEST_COUNT;
use super::message::PeerError;
use crate::execution::MAX_HEADERS_PER_MESSAGE;
use crate::stage::MAX_PEER_MESSAGE_ITEMS;
use qcx_consensus::{Block, Certificates, QuorumCertificate, TimeoutCertificate};
use qcx_protocol::{OPERATOR_COUNT, OperatorId};
use qcx_sequencer::{MAX_SEGMENT_ENTRIES, MAX_UNCOMMITTED_SEGMENTS, Segment};

pub(super) const MAX_FETCH_KEYS: usize = 2 * MAX_SEGMENT_ENTRIES;

fn require(condition: bool, description: &'static str) -> Result<(), PeerError> {
    condition.then_some(()).ok_or(PeerError::Malformed(description))
}

fn validate_qc(qc: &QuorumCertificate) -> Result<(), PeerError> {
    require(qc.signatures.len() <= OPERATOR_COUNT, "QC exceeds OPERATOR_COUNT signatures")
}

fn validate_tc(tc: Option<&TimeoutCertificate>) -> Result<(), PeerError> {
    require(
        tc.is_none_or(|tc| tc.shares.len() <= OPERATOR_COUNT),
        "TC exceeds OPERATOR_COUNT shares",
    )
}

fn validate_certificates(certificates: &Certificates) -> Result<(), PeerError> {
    validate_qc(&certificates.high_qc)?;
    validate_qc(&certificates.commit_qc)?;
    validate_tc(certificates.high_tc.as_ref())
}

fn validate_links(segment: &Segment) -> Result<(), PeerError> {
    require(segment.has_valid_links(), "entry_index of a link is repeated or out of range")
}

fn validate_block(block: &Block) -> Result<(), PeerError> {
    block.segments().try_for_each(|segment| validate_links(segment))?;
    require(
        block.is_within_limits(),
        "block exceeds MAX_UNCOMMITTED_SEGMENTS or MAX_EXTENSION_ENTRIES",
    )
}

fn validate_proposal(proposal: &super::Proposal, sender: OperatorId) -> Result<(), PeerError> {
    require(proposal.block.author == sender, "proposal's author is not its sender")?;
    validate_block(&proposal.block)?;
    validate_qc(&proposal.parent_qc)?;
    validate_tc(proposal.tc.as_ref())
}

impl OrderingMessage {
    /// See `PeerMessage::is_within_limits`.
    pub(crate) fn is_within_limits(&self, sender: OperatorId) -> bool {
        match self {
            Self::Hedged(nonce, copy) => {
                copy.clone().into_original(*nonce).is_within_limits(sender)
            }
            Self::Chain { blocks, .. } if blocks.len() > MAX_PEER_MESSAGE_ITEMS => false,
            _ => self.validate(sender).is_ok(),
        }
    }

    pub(super) fn validate(&self, sender: OperatorId) -> Result<(), PeerError> {
        match self {
            Self::Segment(signed) => {
                validate_links(&signed.segment)?;
                require(
                    signed.segment.entries().len().max(signed.request_sizes.len())
                        <= MAX_SEGMENT_ENTRIES,
                    "segment exceeds MAX_SEGMENT_ENTRIES",
                )
            }
            Self::Proposal(proposal) => validate_proposal(proposal, sender),
            Self::CompactProposal(compact) => {
                let mut digest_counts = compact.segment_digests.iter().map(Vec::len);
                require(
                    digest_counts.all(|count| count <= MAX_UNCOMMITTED_SEGMENTS),
                    "compact proposal exceeds MAX_UNCOMMITTED_SEGMENTS",
                )?;
                validate_proposal(&compact.proposal, sender)
            }
            Self::Timeout(_, certificates) => validate_certificates(certificates),
            Self::Heartbeat(heartbeat) => {
                let epochs =
                    heartbeat.committee_changes.iter().map(|certified| certified.change.epoch);
                require(
                    epochs.is_sorted_by(|left, right| left < right),
                    "epochs of committee_changes do not increase",
                )?;
                validate_certificates(&heartbeat.certificates)
            }
            Self::FetchRequests(keys) => {
                require(keys.len() <= MAX_FETCH_KEYS, "fetch exceeds MAX_FETCH_KEYS")
            }
            // The relay quota limits the bytes of fetched requests, and `EarlyReplies` the others'.
            Self::Requests(requests) => {
                require(requests.len() <= MAX_FETCH_KEYS, "reply exceeds MAX_FETCH_KEYS")
            }
            Self::FetchChain { first_height, .. } => {
                require(*first_height > 0, "first_height is 0")
            }
            Self::Chain { blocks, .. } => blocks.iter().try_for_each(|certified| {
                validate_block(&certified.block)?;
                validate_qc(&certified.certificate)
            }),
            Self::Certificate(qc) => validate_qc(qc),
            Self::Block(block, _) => validate_block(block),
            // It is validated as its original.
            Self::Hedged(..) => Ok(()),
            // `Unsealer` limits the bytes that it keeps of each peer.
            Self::Shares(..) | Self::VerdictProof(_) => Ok(()),
            Self::RequestKeys(lists) => require(
                lists.len() <= MAX_HEADERS_PER_MESSAGE,
                "request keys exceed MAX_HEADERS_PER_MESSAGE blocks",
            ),
            Self::HeldRequests(held) => require(
                held.count_requests() <= MAX_HELD_REQUEST_COUNT,
                "held requests exceed MAX_HELD_REQUEST_COUNT",
            ),
            // These have a fixed size, and are stored only in their sender's slots.
            Self::Vote(_)
            | Self::ConflictingProposal(..)
            | Self::OrderVote { .. }
            | Self::FetchSegments { .. }
            | Self::FetchWatermark(_)
            | Self::FetchVerdicts(_)
            | Self::VerdictsInHistory(_)
            | Self::FetchPairKey(_)
            | Self::PairKey(..)
            | Self::FetchBlock(..)
            | Self::FetchProposal { .. }
            | Self::Probe { .. }
            | Self::ProbeReply { .. } => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ordering::CertifiedBlock;
    use crate::ordering::fixture::*;
    use qcx_sequencer::{MAX_EXTENSION_ENTRIES, RequestKey};

    #[test]
    fn each_link_needs_an_entry_of_its_own() {
        let predecessor = RequestKey::from(&create_request(1, SECOND));
        for (indexes, expected) in
            [([0, 1], true), ([1, 1], false), ([1, 0], false), ([0, 2], false)]
        {
            let mut signed = create_segment(PEERS[0], &[predecessor; 2]);
            let links = indexes.map(|entry_index| qcx_sequencer::Link { entry_index, predecessor });
            let segment = Segment::new(0, signed.segment.entries().to_vec(), START_TIME, None);
            signed.segment = segment.with_links(links.into()).into();
            let mut proposal = create_proposal(&[], &[]);
            std::sync::Arc::make_mut(&mut proposal.block).extensions[1]
                .push(signed.segment.clone());
            for message in [
                OrderingMessage::Segment(signed.into()),
                OrderingMessage::Proposal(proposal.into()),
            ] {
                assert_eq!(message.validate(PEERS[0]).is_ok(), expected, "{indexes:?}");
            }
        }
    }

    #[test]
    fn each_list_is_valid_up_to_its_limit() {
        let request = create_request(1, SECOND);
        for excess in [0, 1] {
            let create_keys = |limit| vec![RequestKey::from(&request); limit + excess];
            let large = create_proposal(&PEERS[..1], &create_keys(MAX_EXTENSION_ENTRIES));
            let (block, certificate) = (large.block.clone(), certify_block(&large.block));
            let mut qc = certificate.clone();
            qc.signatures.resize(OPERATOR_COUNT + excess, qc.signatures[0]);
            let (mut heartbeat, mut proposal) = (create_heartbeat(), create_proposal(&[], &[]));
            (heartbeat.certificates.commit_qc, proposal.parent_qc) = (qc.clone(), qc.clone());
            let certified =
                CertifiedBlock { block: block.clone(), certificate, requests: Vec::new() };
            let messages = [
                OrderingMessage::Segment(
                    create_segment(PEERS[0], &create_keys(MAX_SEGMENT_ENTRIES)).into(),
                ),
                OrderingMessage::Proposal(large.into()),
                OrderingMessage::Proposal(proposal.into()),
                OrderingMessage::Block(block, None),
                OrderingMessage::Chain { first_height: 1, blocks: vec![certified.into()] },
                OrderingMessage::Heartbeat(heartbeat.into()),
                OrderingMessage::Certificate(qc),
                OrderingMessage::FetchRequests(create_keys(MAX_FETCH_KEYS)),
                OrderingMessage::Requests(vec![request.clone(); MAX_FETCH_KEYS + excess]),
            ];
            assert_eq!(
                messages.map(|message| message.validate(PEERS[0]).is_ok()),
                [excess == 0; 9]
            );
        }
    }
}
