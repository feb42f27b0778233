//! Lets a replica catch up on sealed blocks from one peer. A request's verdict needs two reports, and a
//! certified header stands for them, because its `requests_digest` covers the verdicts.

use crate::execution::MAX_HEADERS_PER_MESSAGE;
use crate::stage::MAX_PEER_MESSAGE_ITEMS;
use crate::verification::pair_with_verdicts;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::header::{Header, SignedHeader, compute_requests_digest};
use qcx_protocol::{CommitteeChain, Digest, Height, SignedRequest};
use serde::{Deserialize, Serialize};
use std::sync::OnceLock;

/// Precedes a reply from history that has sealed requests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerdictProof {
    /// Consecutive headers, each with the indexes of its block's invalid signatures.
    headers: Vec<(Header, Vec<u32>)>,
    /// Of the last header.
    signatures: Vec<OperatorSignature>,
    /// It is verified only if it is needed, so a flood of proofs costs no signature checks.
    #[serde(skip)]
    is_authentic: OnceLock<bool>,
}

impl VerdictProof {
    pub fn new(
        certificates: &[SignedHeader],
        invalid_indexes: impl Iterator<Item = Vec<u32>>,
    ) -> Self {
        Self {
            headers: certificates.iter().map(|signed| signed.header).zip(invalid_indexes).collect(),
            signatures: certificates.last().map(|last| last.signatures.clone()).unwrap_or_default(),
            is_authentic: OnceLock::new(),
        }
    }

    pub(super) fn is_within_limits(&self) -> bool {
        let index_count: usize = self.headers.iter().map(|(_, indexes)| indexes.len()).sum();
        self.headers.len() <= MAX_HEADERS_PER_MESSAGE
            && index_count + self.signatures.len() <= MAX_PEER_MESSAGE_ITEMS
    }

    /// Whether `requests` have the certified verdicts of the block with this height and digest.
    pub(super) fn proves_verdicts(
        &self,
        committees: &CommitteeChain,
        (height, block): (Height, Digest),
        requests: &[SignedRequest],
    ) -> bool {
        let index = self.headers.first().and_then(|(first, _)| height.checked_sub(first.height));
        index.and_then(|index| self.headers.get(index as usize)).is_some_and(|(header, invalid)| {
            header.block == block
                && *self.is_authentic.get_or_init(|| self.verify_headers(committees))
                && header.requests_digest
                    == compute_requests_digest(pair_with_verdicts(requests, invalid))
        })
    }

    fn verify_headers(&self, committees: &CommitteeChain) -> bool {
        let Some(&(header, _)) = self.headers.last() else { return false };
        let last = SignedHeader { header, signatures: self.signatures.clone() };
        // Retired keys could have forged the certificate of an earlier committee.
        let min_epoch = header.epoch.max(committees.find_oldest_trusted_epoch(committees.epoch()));
        self.headers
            .array_windows()
            .all(|[parent, child]| child.0.parent == parent.0.compute_digest())
            && committees.find_signers(min_epoch, |committee| last.verify_quorum(committee)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ordering::fixture::{SECOND, create_request};
    use qcx_protocol::OperatorId;
    use qcx_protocol::testing::*;

    #[test]
    fn proof_needs_linked_headers_with_a_trusted_quorum_for_the_block_and_its_requests() {
        let mut chain = CommitteeChain::from_genesis(&create_test_genesis(1, 1));
        let requests = [create_request(1, SECOND)];
        let requests_digest = compute_requests_digest(pair_with_verdicts(&requests, &[0]));
        let first = Header { requests_digest, ..create_test_header(0, 0, 5) };
        let header = Header { parent: first.compute_digest(), ..create_test_header(0, 0, 6) };
        let signatures = sign_as_test_committee(&chain, &OperatorId::ALL[..3], &header);
        let create_proof = |first, signature_count| VerdictProof {
            headers: vec![(first, vec![0]), (header, Vec::new())],
            signatures: signatures[..signature_count].to_vec(),
            is_authentic: OnceLock::new(),
        };
        let block = (5, first.block);
        assert!(create_proof(first, 3).proves_verdicts(&chain, block, &requests));
        assert!(!create_proof(first, 2).proves_verdicts(&chain, block, &requests));
        assert!(!create_proof(first, 3).proves_verdicts(&chain, (5, Digest([1; 32])), &requests));
        assert!(!create_proof(first, 3).proves_verdicts(
            &chain,
            block,
            &[create_request(2, SECOND)]
        ));
        let unlinked = Header { state_root: Digest([1; 32]), ..first };
        assert!(!create_proof(unlinked, 3).proves_verdicts(&chain, block, &requests));
        for (seat, expected) in OperatorId::ALL.into_iter().zip([true, false]) {
            append_test_change(&mut chain, seat);
            assert_eq!(create_proof(first, 3).proves_verdicts(&chain, block, &requests), expected);
        }
    }
}
