//! Ed25519 under the ZIP-215 rules, so single and batch verification accept the same signatures.
//!
//! The signed bytes are `37 ‖ "qcx1" ‖ domain ‖ cluster_id ‖ message`, where 37 is the length of
//! the three fields that follow it.

use crate::Digest;
use crate::codec::{self, define_byte_array};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as ed25519;
use rand::CryptoRng;
use serde::Serialize;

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
    signing_key: ed25519::SigningKey,
    public_key: PublicKey,
}

fn convert_bytes<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(Copying(bytes)).expect("any bytes of the right length decode")
}

impl SecretKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let signing_key: ed25519::SigningKey = convert_bytes(seed);
        let public_key = signing_key.verifying_key().as_ref().try_into();
        Self { public_key: PublicKey(public_key.expect("public keys have 32 bytes")), signing_key }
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
        let signature = self.signing_key.sign(&domain.to_namespace(cluster_id), message);
        Signature(signature.as_ref().try_into().expect("signatures have 64 bytes"))
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey(public_key: {:?})", self.public_key)
    }
}

impl PublicKey {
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
        let (key, signature, message) = self.as_library_types();
        key.verify(&domain.to_namespace(cluster_id), message, &signature)
    }

    fn as_library_types(&self) -> (ed25519::VerifyingKey, ed25519::Signature, &[u8]) {
        (convert_bytes(&self.key.0), convert_bytes(&self.signature.0), self.message)
    }
}

/// Below this size, the fixed cost of batch verification exceeds its gain.
const MIN_BATCH_SIZE: usize = 4;

/// Returns whether every signature is valid. Signers must not be able to predict `rng`.
#[must_use]
pub fn verify_batch(
    domain: SignatureDomain,
    cluster_id: &Digest,
    items: &[SignedBytes<'_>],
    rng: &mut impl CryptoRng,
) -> bool {
    // Requests that share a signature arrive together.
    let items: Vec<_> = items.chunk_by(PartialEq::eq).map(|repeats| &repeats[0]).collect();
    if items.len() < MIN_BATCH_SIZE {
        return items.iter().all(|item| item.verify(domain, cluster_id));
    }
    let namespace = domain.to_namespace(cluster_id);
    let items: Vec<_> = items.into_iter().map(SignedBytes::as_library_types).collect();
    ed25519::VerifyingKey::verify_batch(
        rng,
        &items,
        |_, (public_key, signature, message)| BatchEntry {
            namespace: &namespace,
            message,
            public_key,
            signature,
        },
        &commonware_parallel::Sequential,
    )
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
