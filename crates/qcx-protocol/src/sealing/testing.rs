//! What a client, or operators that collude, can do with subkeys. For tests and adversaries.

use super::cipher::*;
use super::{MasterKeys, Subkey, opening};
use crate::*;

pub const FALSE_SUBKEY: Subkey = Subkey([1; 32]);

/// Returns all four subkeys of `key`, from the master keys of two different seats.
pub fn combine_subkeys(master_keys: [&MasterKeys; 2], key: &PublicKey) -> [Subkey; OPERATOR_COUNT] {
    OperatorId::ALL.map(|missing| {
        let holder = master_keys[usize::from(master_keys[0].seat() == missing)];
        holder.derive_peer_subkeys(missing, std::iter::once(key))[0]
    })
}

/// Returns the sealed `request` with the tag that `subkey` gives at the index of `seat`.
pub fn replace_tag(request: &SignedRequest, seat: OperatorId, subkey: &Subkey) -> SignedRequest {
    let layout = request.get_layout().expect("the request is sealed");
    let mut bytes = request.as_bytes().to_vec();
    let (body, tags) = bytes.split_at_mut(request.as_bytes().len() - size_of_val(layout.tags));
    let partial_key = derive_partial_keys(std::iter::once((subkey, layout.commitment)))[0];
    let tag = compute_tags(std::iter::once((partial_key, BODY_DOMAIN.hash_padded_bytes(body))))[0];
    tags.as_chunks_mut().0[seat.index()] = tag.to_le_bytes();
    SignedRequest::from_bytes(&bytes).expect("a tag can have any value")
}

/// Decrypts the sealed `request` without checking its tags. It is void under false `subkeys`.
pub fn open_with_subkeys(
    request: &SignedRequest,
    subkeys: &[Subkey; OPERATOR_COUNT],
) -> SignedRequest {
    let commitment = request.get_layout().expect("the request is sealed").commitment;
    let partial_keys = derive_partial_keys(subkeys.iter().map(|subkey| (subkey, commitment)));
    let (mut opened, key) = (request.clone(), partial_keys.iter().fold(0, |sum, key| sum ^ key));
    opening::open_requests(&mut [(&mut opened, Some(key))]);
    opened
}

pub fn compute_partial_key(request: &SignedRequest, subkey: &Subkey) -> u128 {
    let commitment = request.get_layout().expect("the request is sealed").commitment;
    derive_partial_keys(std::iter::once((subkey, commitment)))[0]
}

/// Returns the partial key that two shares give, whose senders have these indexes among the
/// recipient's peers.
pub fn combine_shares(shares: [(usize, u128); 2]) -> u128 {
    let [(first_index, first_share), (second_index, second_share)] = shares;
    super::shares::multiply_by_omega(first_share ^ second_share, first_index + second_index)
}

/// A sealed request, against which one operator tests guesses of the partial key that it lacks.
pub struct Interception {
    pub request: SignedRequest,
    body_hash: Digest,
    own_tag: u128,
}

impl Interception {
    pub fn new(request: SignedRequest, seat: OperatorId) -> Self {
        let tags = request.get_layout().expect("the request is sealed").tags;
        let body = &request.as_bytes()[..request.as_bytes().len() - size_of_val(tags)];
        let own_tag = u128::from_le_bytes(tags[seat.index()]);
        Self { body_hash: BODY_DOMAIN.hash_padded_bytes(body), own_tag, request }
    }

    pub fn find_partial_key(&self, guesses: &[u128]) -> Option<u128> {
        let tags = compute_tags(guesses.iter().map(|&guess| (guess, self.body_hash)));
        tags.iter().position(|&tag| tag == self.own_tag).map(|index| guesses[index])
    }

    /// `subkeys` are those of the other three seats. The result is void if one is not the client's.
    pub fn open_request(&self, partial_key: u128, subkeys: &[Subkey; 3]) -> SignedRequest {
        let partial_keys = subkeys.iter().map(|subkey| compute_partial_key(&self.request, subkey));
        let key = partial_keys.fold(partial_key, |sum, key| sum ^ key);
        let mut opened = self.request.clone();
        opening::open_requests(&mut [(&mut opened, Some(key))]);
        opened
    }
}
