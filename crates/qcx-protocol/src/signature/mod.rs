//! Ed25519 under the ZIP-215 rules, so single and batch verification accept the same signatures.
//!
//! The signed bytes are `37 ‖ "qcx1" ‖ domain ‖ cluster_id ‖ message`, where 37 is the length of
//! the three fields that follow it.

mod key_cache;

use crate::Digest;
use crate::codec::{self, define_byte_array};
use crate::hash::HashDomain;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as ed25519;
use rand::CryptoRng;
use serde::Serialize;
use std::sync::Arc;
use std::time::Duration;
use zeroize::Zeroizing;

const DERIVATION_DOMAIN: HashDomain = HashDomain::new("qcx/1/derivation-key");

define_byte_array!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
define_byte_array!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// The kind of a signed message. A signature of one kind never verifies as another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum SignatureDomain {
    Request = 1,
    Approval = 2,
    Login = 3,
    Header = 4,
    ReadAnswer = 5,
    CommitteeChange = 6,
    Segment = 7,
    Proposal = 8,
    Vote = 9,
    Timeout = 10,
    Checkpoint = 11,
    SigningRound = 12,
    GroupReadiness = 13,
}

impl SignatureDomain {
    fn to_namespace(self, cluster_id: &Digest) -> [u8; 37] {
        let mut namespace = [self as u8; 37];
        namespace[..4].copy_from_slice(b"qcx1");
        namespace[5..].copy_from_slice(&cluster_id.0);
        namespace
    }
}

/// A value whose encoding is signed.
pub trait Statement: Serialize {
    const DOMAIN: SignatureDomain;
}

/// An Ed25519 private key, zeroized on drop.
#[derive(Clone)]
pub struct SecretKey {
    signing_key: SigningKey,
    public_key: PublicKey,
    /// A hash of the seed, and the key of `derive_secret`.
    derivation_key: Zeroizing<[u8; 32]>,
}

/// Signing is deterministic, so both libraries produce the same signatures.
#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "a process uses one variant, and prefetches it")]
enum SigningKey {
    Commonware(ed25519::SigningKey),
    /// Twice as fast as the portable code of the other.
    AwsLc(Arc<Ed25519KeyPair>),
}

impl SigningKey {
    fn create_aws_lc_key(seed: &[u8; 32]) -> Self {
        Self::AwsLc(Ed25519KeyPair::from_seed_unchecked(seed).expect("any seed is a key").into())
    }
}

fn convert_bytes<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(Copying(bytes)).expect("any bytes of the right length decode")
}

impl SecretKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let signing_key = match is_avx2_fastest() {
            true => SigningKey::create_aws_lc_key(seed),
            false => SigningKey::Commonware(convert_bytes(seed)),
        };
        Self::from_signing_key(signing_key, seed)
    }

    fn from_signing_key(signing_key: SigningKey, seed: &[u8; 32]) -> Self {
        let public_key = match &signing_key {
            SigningKey::Commonware(key) => key.verifying_key().as_ref().try_into(),
            SigningKey::AwsLc(key) => key.public_key().as_ref().try_into(),
        };
        let public_key = PublicKey(public_key.expect("public keys have 32 bytes"));
        let derivation_key = Zeroizing::new(DERIVATION_DOMAIN.hash_bytes(seed).0);
        Self { signing_key, public_key, derivation_key }
    }

    /// Returns a pseudorandom function of `input` that only the holder of this key can compute.
    pub fn derive_secret(&self, domain: &HashDomain, input: [u64; 4]) -> Digest {
        let input: [u8; 32] = zerocopy::transmute!(input.map(u64::to_le_bytes));
        domain.hash_bytes([*self.derivation_key, input].as_flattened())
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    pub fn sign<S: Statement>(&self, cluster_id: &Digest, statement: &S) -> Signature {
        self.sign_bytes(S::DOMAIN, cluster_id, &codec::encode(statement))
    }

    pub fn sign_bytes(
        &self,
        domain: SignatureDomain,
        cluster_id: &Digest,
        message: &[u8],
    ) -> Signature {
        let namespace = domain.to_namespace(cluster_id);
        let signature = match &self.signing_key {
            SigningKey::Commonware(key) => key.sign(&namespace, message).as_ref().try_into(),
            SigningKey::AwsLc(key) => {
                let signed_bytes = [&[namespace.len() as u8], &namespace[..], message].concat();
                key.sign(&signed_bytes).as_ref().try_into()
            }
        };
        Signature(signature.expect("signatures have 64 bytes"))
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey(public_key: {:?})", self.public_key)
    }
}

/// The y coordinates of the eight points of small order, and the unreduced forms of 0 and 1, as
/// their high and low 128 bits.
const SMALL_ORDER_COORDINATES: [(u128, u128); 7] = [
    (0, 0),
    (0, 1),
    (0x05fc536d880238b13933c6d305acdfd5, 0xf098eff289f4c345b027b2c28f95e826),
    (0x7a03ac9277fdc74ec6cc392cfa53202a, 0x0f67100d760b3cba4fd84d3d706a17c7),
    (u128::MAX >> 1, u128::MAX - 19),
    (u128::MAX >> 1, u128::MAX - 18),
    (u128::MAX >> 1, u128::MAX - 17),
];

impl PublicKey {
    /// Whether anyone can sign for this key under ZIP-215.
    pub fn has_small_order(&self) -> bool {
        let [low, high] = [0, 1].map(|index| u128::from_le_bytes(self.0.as_chunks().0[index]));
        SMALL_ORDER_COORDINATES.contains(&(high & (u128::MAX >> 1), low))
    }

    #[must_use]
    pub fn verify<S: Statement>(
        &self,
        cluster_id: &Digest,
        statement: &S,
        signature: &Signature,
    ) -> bool {
        SignedBytes { key: *self, message: &codec::encode(statement), signature: *signature }
            .verify(S::DOMAIN, cluster_id)
    }
}

/// One signature to verify.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedBytes<'a> {
    pub key: PublicKey,
    pub message: &'a [u8],
    pub signature: Signature,
}

impl SignedBytes<'_> {
    #[must_use]
    pub fn verify(&self, domain: SignatureDomain, cluster_id: &Digest) -> bool {
        let namespace = domain.to_namespace(cluster_id);
        if is_avx2_fastest() {
            key_cache::verify_with_keys(&[*self], |keys| self.verify_with(&keys[0], &namespace))
        } else {
            self.verify_with(&convert_bytes::<ed25519::VerifyingKey>(&self.key.0), &namespace)
        }
    }

    fn verify_with<K: BatchVerifier>(&self, key: &K, namespace: &[u8]) -> bool {
        self.parse_signature::<K>()
            .is_some_and(|signature| key.verify(namespace, self.message, &signature))
    }

    fn parse_signature<K: BatchVerifier>(&self) -> Option<K::Signature> {
        K::Signature::decode(Copying(&self.signature.0)).ok()
    }
}

/// A second ZIP-215 verifier. The first has AVX-512 IFMA, NEON and portable code, but no AVX2.
type Avx2Key = commonware_cryptography::ed25519::PublicKey;

fn is_avx2_fastest() -> bool {
    cfg_select! {
        target_arch = "x86_64" => is_x86_feature_detected!("avx2") && !is_x86_feature_detected!("avx512ifma"),
        _ => false,
    }
}

/// The time per signature of a batch with AVX-512 IFMA.
pub const MIN_VERIFICATION_TIME: Duration = Duration::from_micros(5);

/// Roughly the time per signature of a batch on this processor.
pub fn estimate_verification_time() -> Duration {
    let has_ifma = cfg_select! {
        target_arch = "x86_64" => is_x86_feature_detected!("avx512ifma"),
        _ => false,
    };
    MIN_VERIFICATION_TIME * if has_ifma { 1 } else { 4 }
}

/// Below this size, the fixed cost of batch verification exceeds its gain.
fn get_min_batch_size() -> usize {
    if is_avx2_fastest() { 2 } else { 5 }
}

/// Returns whether every signature is valid. Signers must not be able to predict `rng`.
#[must_use]
pub fn verify_batch(
    domain: SignatureDomain,
    cluster_id: &Digest,
    items: &[SignedBytes<'_>],
    rng: &mut impl CryptoRng,
) -> bool {
    if items.len() < get_min_batch_size() {
        return items.iter().all(|item| item.verify(domain, cluster_id));
    }
    let namespace = domain.to_namespace(cluster_id);
    if is_avx2_fastest() {
        key_cache::verify_with_keys(items, |keys| verify_batch_with(&namespace, items, keys, rng))
    } else {
        // This library decompresses the keys of a batch itself, eight at a time.
        let keys = items.iter().map(|item| convert_bytes::<ed25519::VerifyingKey>(&item.key.0));
        verify_batch_with(&namespace, items, &Vec::from_iter(keys), rng)
    }
}

/// `keys` has the parsed key of each item.
fn verify_batch_with<K: BatchVerifier>(
    namespace: &[u8],
    items: &[SignedBytes<'_>],
    keys: &[K],
    rng: &mut impl CryptoRng,
) -> bool {
    let signatures: Option<Vec<_>> = items.iter().map(SignedBytes::parse_signature::<K>).collect();
    signatures.is_some_and(|signatures| {
        K::verify_batch(
            rng,
            &signatures,
            |index, signature| BatchEntry {
                namespace,
                message: items[index].message,
                public_key: &keys[index],
                signature,
            },
            &commonware_parallel::Sequential,
        )
    })
}

/// Returns one verdict per item: one batch verification, then single ones if the batch fails.
pub fn verify_each(
    domain: SignatureDomain,
    cluster_id: &Digest,
    items: &[SignedBytes<'_>],
    rng: &mut impl CryptoRng,
) -> Vec<bool> {
    let is_batch_valid = verify_batch(domain, cluster_id, items, rng);
    items.iter().map(|item| is_batch_valid || item.verify(domain, cluster_id)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_libraries_produce_the_same_keys_and_signatures() {
        for byte in 0..=u8::MAX {
            let (seed, message) = ([byte; 32], vec![byte; 3 * usize::from(byte)]);
            let keys = [
                SigningKey::Commonware(convert_bytes(&seed)),
                SigningKey::create_aws_lc_key(&seed),
            ];
            let [expected, actual] = keys.map(|key| {
                let key = SecretKey::from_signing_key(key, &seed);
                (
                    key.public_key(),
                    key.sign_bytes(SignatureDomain::Request, &Digest(seed), &message),
                )
            });
            assert_eq!(actual, expected);
        }
    }
}
