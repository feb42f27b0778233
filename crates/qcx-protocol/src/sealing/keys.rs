//! The operators' sealing keys on BLS12-381, and the master keys that three of them agree on without
//! a message (Joux's key agreement). With the scalars `x`, `y` and `z` of the seats other than `j`,
//! master key `j` is a hash of `e(G1, G2)^(x·y·z)`.

use crate::codec::define_byte_array;
use crate::committee::Operator;
use crate::hash::HashDomain;
use crate::*;
use blst::{BLST_ERROR, MultiPoint, blst_fp12, min_pk, min_sig};

const SCALAR_DOMAIN: HashDomain = HashDomain::new("qcx/1/sealing-scalar");
const MASTER_KEY_DOMAIN: HashDomain = HashDomain::new("qcx/1/master-key");
const POSSESSION_SUITE: &[u8] = b"QCX1_BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_";
const G1_BYTES: usize = 48;
const G2_BYTES: usize = 96;
const SCALAR_BITS: usize = 255;

type G1Point = min_pk::PublicKey;
type G2Point = min_sig::PublicKey;

define_byte_array!(
    /// For an operator's scalar `a`: `a·G1`, `a·G2`, and a BLS signature of the operator's signing
    /// key, which proves possession of `a`. All three are compressed points.
    SealingPublicKey,
    192
);

define_byte_array!(
    /// `a·b·G1` for the scalars of two seats. It yields the master keys of the other two seats, so
    /// it is a secret from those.
    PairKey,
    48
);

define_byte_array!(
    /// The secret that one master key yields for one client key.
    Subkey,
    32
);

/// The three master keys that one seat knows in one epoch.
#[derive(Clone, PartialEq, Eq)]
pub struct MasterKeys {
    epoch: Epoch,
    seat: OperatorId,
    /// By the seat that lacks the key.
    keys: [Option<[u8; 32]>; OPERATOR_COUNT],
}

/// It derives from the operator's signing key, so it has no file of its own.
pub struct SealingSecretKey {
    scalar: min_sig::SecretKey,
    signing_key: PublicKey,
}

impl SecretKey {
    pub fn derive_sealing_key(&self) -> SealingSecretKey {
        SealingSecretKey::from_seed(&self.derive_sealing_seed(), self.public_key())
    }

    /// The seed does not reveal the signing key.
    pub fn derive_sealing_seed(&self) -> [u8; 32] {
        self.derive_secret(&SCALAR_DOMAIN, [0; 4]).0
    }
}

impl SealingSecretKey {
    pub fn from_seed(seed: &[u8; 32], signing_key: PublicKey) -> Self {
        let scalar = min_sig::SecretKey::key_gen(seed, &[]).expect("the seed has 32 bytes");
        Self { scalar, signing_key }
    }

    pub fn public_key(&self) -> SealingPublicKey {
        let g1_point = convert_to_g1(&self.scalar.to_bytes());
        let proof = self.scalar.sign(&self.signing_key.0, POSSESSION_SUITE, &[]);
        let points =
            [&g1_point.compress()[..], &self.scalar.sk_to_pk().compress(), &proof.compress()];
        SealingPublicKey(points.concat().try_into().expect("the three points have 192 bytes"))
    }

    /// Returns `None` if `other` is malformed.
    pub fn compute_pair_key(&self, other: &SealingPublicKey) -> Option<PairKey> {
        let mut little_endian = self.scalar.to_bytes();
        little_endian.reverse();
        // For a single point, this is blst's constant-time multiplication.
        let product = [other.decode_g1_point()?].mult(&little_endian, SCALAR_BITS);
        Some(PairKey(product.to_public_key().compress()))
    }
}

/// Multiplies the generator by a big-endian `scalar` in the range of secret keys.
fn convert_to_g1(scalar: &[u8; 32]) -> G1Point {
    min_pk::SecretKey::from_bytes(scalar).expect("the scalar is in range").sk_to_pk()
}

fn get_generators() -> (G1Point, G2Point) {
    let mut one = [0; 32];
    one[31] = 1;
    (convert_to_g1(&one), min_sig::SecretKey::from_bytes(&one).expect("1 is in range").sk_to_pk())
}

fn compute_pairing(g1_point: &G1Point, g2_point: &G2Point) -> blst_fp12 {
    blst_fp12::miller_loop(g2_point.into(), g1_point.into()).final_exp()
}

impl SealingPublicKey {
    fn decode_g1_point(&self) -> Option<G1Point> {
        G1Point::key_validate(&self.0[..G1_BYTES]).ok()
    }

    fn decode_g2_point(&self) -> Option<G2Point> {
        G2Point::key_validate(&self.0[G1_BYTES..][..G2_BYTES]).ok()
    }

    /// Whether both points are in their subgroups and have one nonzero scalar, which the holder of
    /// `signing_key` knows. It takes a few milliseconds.
    pub fn is_valid(&self, signing_key: &PublicKey) -> bool {
        let proof = min_sig::Signature::sig_validate(&self.0[G1_BYTES + G2_BYTES..], true);
        let (Some(g1_point), Some(g2_point), Ok(proof)) =
            (self.decode_g1_point(), self.decode_g2_point(), proof)
        else {
            return false;
        };
        let (g1_generator, g2_generator) = get_generators();
        compute_pairing(&g1_point, &g2_generator) == compute_pairing(&g1_generator, &g2_point)
            && proof.verify(false, &signing_key.0, POSSESSION_SUITE, &[], &g2_point, false)
                == BLST_ERROR::BLST_SUCCESS
    }
}

impl Operator {
    /// Whether the operator has a sealing key that is not valid.
    pub fn has_invalid_sealing_key(&self) -> bool {
        self.sealing_key.is_some_and(|key| !key.is_valid(&self.signing_key))
    }
}

impl Committee {
    /// Whether clients seal their orders in this epoch. No later epoch can end that.
    pub fn is_sealing(&self) -> bool {
        self.operators.iter().all(|operator| operator.sealing_key.is_some())
    }

    fn get_sealing_key(&self, seat: OperatorId) -> Option<&SealingPublicKey> {
        self.operators[seat.index()].sealing_key.as_ref()
    }

    /// Whether `key` is the pair key of the two seats.
    pub fn verify_pair_key(&self, first: OperatorId, second: OperatorId, key: &PairKey) -> bool {
        let compare_pairings = || {
            let first_point = self.get_sealing_key(first)?.decode_g1_point()?;
            let second_point = self.get_sealing_key(second)?.decode_g2_point()?;
            let actual = compute_pairing(&G1Point::key_validate(&key.0).ok()?, &get_generators().1);
            Some(actual == compute_pairing(&first_point, &second_point))
        };
        compare_pairings() == Some(true)
    }
}

impl MasterKeys {
    /// `key` is the signing key of `seat`. Returns `None` unless `committee` seals. It takes a few
    /// milliseconds.
    pub fn derive(committee: &Committee, seat: OperatorId, key: &SecretKey) -> Option<Self> {
        let sealing_key = committee.is_sealing().then(|| key.derive_sealing_key())?;
        let compute_pair_key =
            |peer| Some((peer, sealing_key.compute_pair_key(committee.get_sealing_key(peer)?)?));
        let [first, second, _] = seat.peers();
        Self::from_pair_keys(committee, seat, [compute_pair_key(first)?, compute_pair_key(second)?])
    }

    /// Derives the keys of `seat` from its pair keys with two different peers, so a successor needs no
    /// retired key. A pair key from a peer must have passed `Committee::verify_pair_key`.
    pub fn from_pair_keys(
        committee: &Committee,
        seat: OperatorId,
        pair_keys: [(OperatorId, PairKey); 2],
    ) -> Option<Self> {
        let mut keys = [None; OPERATOR_COUNT];
        for missing in seat.peers() {
            let (partner, pair_key) = pair_keys.iter().find(|(peer, _)| *peer != missing)?;
            let third =
                missing.peers().into_iter().find(|peer| ![seat, *partner].contains(peer))?;
            let third_point = committee.get_sealing_key(third)?.decode_g2_point()?;
            let secret = compute_pairing(&G1Point::key_validate(&pair_key.0).ok()?, &third_point);
            let input = (committee.cluster_id, committee.epoch, missing, &secret.to_bendian()[..]);
            keys[missing.index()] = Some(MASTER_KEY_DOMAIN.hash_value(&input).0);
        }
        committee.is_sealing().then_some(Self { epoch: committee.epoch, seat, keys })
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn seat(&self) -> OperatorId {
        self.seat
    }

    /// Returns the master key that the seat `missing` lacks, which must be a peer.
    pub fn get_key(&self, missing: OperatorId) -> &[u8; 32] {
        self.keys[missing.index()].as_ref().expect("a seat lacks only its own master key")
    }
}
