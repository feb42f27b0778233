//! Selects the operators that verify a request; see journal/two-verifications-per-request.md.
//!
//! It is only a convention: replicas that disagree verify more, and reach the same verdicts.

use qcx_protocol::{Digest, OPERATOR_COUNT, OperatorId, SignedRequest, WEAK_QUORUM};

/// Each operator has each rank equally often, also among any three operators.
const ORDERS: [[usize; OPERATOR_COUNT]; 12] = [
    [0, 1, 2, 3],
    [1, 0, 3, 2],
    [2, 3, 0, 1],
    [3, 2, 1, 0],
    [0, 2, 3, 1],
    [2, 0, 1, 3],
    [3, 1, 0, 2],
    [1, 3, 2, 0],
    [0, 3, 1, 2],
    [3, 0, 2, 1],
    [1, 2, 0, 3],
    [2, 1, 3, 0],
];

/// The digest gives the operators equal shares of every burst and of every key's requests.
fn list_verifiers(digest: &Digest) -> [OperatorId; OPERATOR_COUNT] {
    let selector = u32::from_le_bytes(digest.0.as_chunks().0[0]) as usize;
    ORDERS[selector % ORDERS.len()].map(|index| OperatorId::ALL[index])
}

/// The two operators that verify and attest `request`, of those for which `is_available` holds.
pub fn select_verifiers(
    request: &SignedRequest,
    is_available: impl Fn(&OperatorId) -> bool,
) -> impl Iterator<Item = OperatorId> {
    list_verifiers(&request.digest()).into_iter().filter(is_available).take(WEAK_QUORUM)
}

/// The ranks 0 and 1 verify `request`. The ranks 2 and 3 replace a missing attestation, in that order.
pub fn find_verifier_rank(request: &SignedRequest, operator: OperatorId) -> usize {
    list_verifiers(&request.digest()).into_iter().take_while(|&id| id != operator).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn available_operators_have_equal_shares_of_each_rank() {
        for absent in [None].into_iter().chain(OperatorId::ALL.map(Some)) {
            let mut rank_counts = [[0; OPERATOR_COUNT]; OPERATOR_COUNT];
            for selector in 0..12 {
                let mut digest = Digest::ZERO;
                digest.0[0] = selector;
                let available =
                    list_verifiers(&digest).into_iter().filter(|&id| Some(id) != absent);
                available.enumerate().for_each(|(rank, id)| rank_counts[id.index()][rank] += 1);
            }
            let expected = OperatorId::ALL.map(|id| match absent {
                None => [3; 4],
                Some(absent) if absent == id => [0; 4],
                Some(_) => [4, 4, 4, 0],
            });
            assert_eq!(rank_counts, expected);
        }
    }
}
