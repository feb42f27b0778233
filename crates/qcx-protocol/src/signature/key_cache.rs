//! The decompressed keys of the AVX2 verifier. Decompressing a key is a fifth of a verification.
//!
//! No thread waits for the cache: while a slot is locked, its key is decompressed again.

use super::{Avx2Key, PublicKey, SignedBytes};
use commonware_codec::{Copying, DecodeExt};
use std::sync::Mutex;

/// A slot takes 16 bytes, and 192 more once it holds a key. So the cache stays below 28 MB.
const SLOT_COUNT: usize = 1 << 17;

static SLOTS: [Mutex<Option<Box<Avx2Key>>>; SLOT_COUNT] = [const { Mutex::new(None) }; _];

/// A sender who searches for keys with equal slots causes only the work that there is without a cache.
fn get_slot(key: &PublicKey) -> &'static Mutex<Option<Box<Avx2Key>>> {
    &SLOTS[u32::from_le_bytes(key.0.as_chunks().0[0]) as usize % SLOT_COUNT]
}

fn load_key(key: &PublicKey) -> Option<Avx2Key> {
    let decompress_key = || Avx2Key::decode(Copying(&key.0)).ok();
    let Ok(mut slot) = get_slot(key).try_lock() else { return decompress_key() };
    if slot.as_deref().is_none_or(|cached| cached.as_ref() != key.0) {
        *slot = Some(Box::new(decompress_key()?));
    }
    slot.as_deref().cloned()
}

/// Calls `verify` with the key of each item. Returns false if a key is not a point of the curve.
pub fn verify_with_keys(
    items: &[SignedBytes<'_>],
    verify: impl FnOnce(&[Avx2Key]) -> bool,
) -> bool {
    let keys: Option<Vec<_>> = items.iter().map(|item| load_key(&item.key)).collect();
    keys.is_some_and(|keys| verify(&keys))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_share_a_slot_load_like_uncached_keys() {
        let keys = [0, 0, 1, 2, 0, 3, 4, 5, 6, 7, 7].map(|byte| {
            let mut key = PublicKey([9; 32]);
            key.0[20] = byte;
            key
        });
        let expected = keys.map(|key| Avx2Key::decode(Copying(&key.0)).ok());
        assert!(expected.contains(&None) && expected.iter().flatten().count() > 2);
        assert_eq!(keys.each_ref().map(load_key), expected);
        let _guard = get_slot(&keys[0]).lock().unwrap();
        assert_eq!(keys.each_ref().map(load_key), expected);
    }
}
