//! What a client, or operators that collude, can do with subkeys. For tests and adversaries.

use super::cipher::*;
use super::{MasterKeys, Subkey, opening};
use crate::*;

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
    let tag = compute_tags(std::iter::once((partial_key, BODY_DOMAIN.hash_bytes(body))))[0];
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
