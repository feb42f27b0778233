//! Decrypts requests whose verdicts are known.

use super::cipher::*;
use super::format::{Layout, PADDING_MARKER};
use crate::*;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A chunk's requests and temporary memory stay in the level 2 cache.
pub(super) const CHUNK_REQUEST_COUNT: usize = 256;
/// The whole of a sealed request with a few events.
const PREFETCHED_REQUEST_BYTES: usize = 512;

/// Another core has received `requests`, so each of their lines would otherwise miss the cache alone.
pub(super) fn prefetch_requests<'a>(requests: impl Iterator<Item = &'a SignedRequest> + Clone) {
    requests.clone().for_each(SignedRequest::prefetch);
    for bytes in requests.map(SignedRequest::as_bytes) {
        prefetch::prefetch(&bytes[..bytes.len().min(PREFETCHED_REQUEST_BYTES)]);
    }
}

/// The verdicts of a block, for a replica that has its requests: the request key of each sealed one in
/// 16 bytes, which are zero if it is void.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestKeys(pub Bytes);

impl RequestKeys {
    /// Each sealed one of `requests` must have its verdict.
    pub fn from_requests(requests: &[SignedRequest]) -> Self {
        let layouts = requests.iter().filter_map(SignedRequest::get_layout);
        let keys = layouts.map(|layout| layout.request_key.unwrap_or(0).to_le_bytes());
        Self(Vec::from_iter(keys).into_flattened().into())
    }

    /// Returns `requests`, which are as their clients sent them, in the forms that these keys give.
    /// A request without a key stays sealed. Nothing checks that the keys are true.
    pub fn open_requests(&self, requests: &[SignedRequest]) -> Vec<SignedRequest> {
        let mut opened = requests.to_vec();
        let sealed = opened.iter_mut().filter(|request| request.seal_state().is_some());
        let keys = self.0.as_chunks().0.iter().map(|&key| Word::from_le_bytes(key));
        open_requests(&mut Vec::from_iter(sealed.zip(keys.map(|key| (key != 0).then_some(key)))));
        opened
    }
}

/// Replaces each request, which is in its sealed form, with its opened form under the given request
/// key. It becomes void if it has no key, or if its plaintext is invalid.
pub(super) fn open_requests(requests: &mut [(&mut SignedRequest, Option<Word>)]) {
    let (mut buffer, mut results) = (RequestBuffer::default(), Vec::new());
    for chunk in requests.chunks_mut(CHUNK_REQUEST_COUNT) {
        prefetch_requests(chunk.iter().map(|(request, _)| &**request));
        open_chunk(chunk, &mut buffer, &mut results);
        chunk.iter_mut().zip(results.drain(..)).for_each(|(entry, result)| *entry.0 = result);
    }
}

/// Returns the content of `plaintext`, or no bytes if its padding is malformed.
fn remove_padding(plaintext: &[u8]) -> &[u8] {
    match plaintext.iter().rposition(|&byte| byte != 0) {
        Some(index) if plaintext[index] == PADDING_MARKER => &plaintext[..index],
        _ => &[],
    }
}

fn open_chunk(
    requests: &[(&mut SignedRequest, Option<Word>)],
    buffer: &mut RequestBuffer,
    results: &mut Vec<SignedRequest>,
) {
    let layouts: Vec<(Layout, _)> = (requests.iter())
        .map(|(request, key)| (request.get_layout().expect("the request is sealed"), *key))
        .collect();
    let keyed = layouts.iter().filter_map(|(layout, key)| Some((layout, (*key)?)));
    let mut plaintexts = Vec::from_iter(keyed.clone().map(|(layout, _)| layout.text)).concat();
    let inputs = keyed.clone().map(|(layout, key)| (key, layout.commitment, layout.text.len()));
    apply_keystreams(inputs, &mut plaintexts);
    let mut remainder = &plaintexts[..];
    let contents = Vec::from_iter(keyed.map(|(layout, _)| {
        remove_padding(remainder.split_off(..layout.text.len()).expect("it was concatenated"))
    }));
    let mut contents = COMMITMENT_DOMAIN.hash_padded_slices(&contents).into_iter().zip(&contents);
    let mut bytes = Vec::new();
    for ((layout, key), (request, _)) in layouts.iter().zip(requests) {
        if buffer.is_full() {
            results.extend(buffer.take_requests());
        }
        if let Some(key) = *key
            && let Some((commitment, content)) = contents.next()
            && commitment.0 == *layout.commitment
        {
            layout.encode_opened(key, content, &mut bytes);
            if let Ok(opened) = UnhashedRequest::parse_bytes(&bytes, request.digest()) {
                buffer.push_request(&opened);
                continue;
            }
        }
        layout.encode_void(&mut bytes);
        let void = UnhashedRequest::parse_bytes(&bytes, request.digest());
        buffer.push_request(&void.expect("the sealed form was parsed"));
    }
    results.extend(buffer.take_requests());
}
