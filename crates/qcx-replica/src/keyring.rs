//! The master keys of a node's seat, by epoch. They cost milliseconds, so all stages of all groups
//! share them. Nothing here is stored: a start derives or fetches them again.
//!
//! Two of the seat's pair keys give its master keys. The seat's holder in that epoch computes them. A
//! successor gets them from the other seats, and verifies them against the public keys. A disaster recovery
//! retires three or four keys at once, so each operator keeps the sealing seed of its own.

use parking_lot::Mutex;
use qcx_protocol::sealing::{MasterKeys, PairKey, SealingSecretKey};
use qcx_protocol::{Committee, Epoch, OPERATOR_COUNT, OperatorId, PublicKey, SecretKey};
use std::collections::BTreeMap;

#[derive(Default)]
struct EpochKeys {
    /// Of this seat with each other one.
    pair_keys: [Option<PairKey>; OPERATOR_COUNT],
    master_keys: Option<MasterKeys>,
}

impl EpochKeys {
    fn derive_master_keys(&mut self, committee: &Committee, seat: OperatorId) {
        let peers = seat.peers().into_iter();
        let mut pair_keys = peers.filter_map(|peer| Some((peer, self.pair_keys[peer.index()]?)));
        if let (None, Some(first), Some(second)) =
            (&self.master_keys, pair_keys.next(), pair_keys.next())
        {
            self.master_keys = MasterKeys::from_pair_keys(committee, seat, [first, second]);
        }
    }
}

#[derive(Default)]
pub(crate) struct Keyring {
    epochs: Mutex<BTreeMap<Epoch, EpochKeys>>,
    /// The sealing seeds of this operator's former signing keys.
    retired_seeds: Mutex<BTreeMap<PublicKey, [u8; 32]>>,
}

impl std::fmt::Debug for Keyring {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Keyring")
    }
}

impl Keyring {
    pub fn add_retired_seed(&self, signing_key: PublicKey, seed: [u8; 32]) {
        self.retired_seeds.lock().insert(signing_key, seed);
    }

    /// Derives the keys of `committee`, once, if it seals and `signing_key` or a retired one has `seat`.
    pub fn derive_keys(&self, committee: &Committee, seat: OperatorId, signing_key: &SecretKey) {
        let holder = committee.operators[seat.index()].signing_key;
        let seed = match holder == signing_key.public_key() {
            true => Some(signing_key.derive_sealing_seed()),
            false => self.retired_seeds.lock().get(&holder).copied(),
        };
        let Some(seed) = seed.filter(|_| committee.is_sealing()) else { return };
        self.epochs.lock().entry(committee.epoch).or_insert_with(|| {
            let (sealing_key, mut keys) =
                (SealingSecretKey::from_seed(&seed, holder), EpochKeys::default());
            for peer in seat.peers() {
                let public_key = committee.operators[peer.index()].sealing_key.as_ref();
                keys.pair_keys[peer.index()] =
                    public_key.and_then(|key| sealing_key.compute_pair_key(key));
            }
            keys.derive_master_keys(committee, seat);
            keys
        });
    }

    /// Keeps `key` if it is the pair key of `seat` and `peer` in `committee`, and returns whether it is.
    pub fn insert_pair_key(
        &self,
        committee: &Committee,
        (seat, peer): (OperatorId, OperatorId),
        key: PairKey,
    ) -> bool {
        let is_valid = committee.verify_pair_key(seat, peer, &key);
        if is_valid {
            let mut epochs = self.epochs.lock();
            let keys = epochs.entry(committee.epoch).or_default();
            keys.pair_keys[peer.index()] = Some(key);
            keys.derive_master_keys(committee, seat);
        }
        is_valid
    }

    pub fn get_pair_key(&self, epoch: Epoch, peer: OperatorId) -> Option<PairKey> {
        self.epochs.lock().get(&epoch)?.pair_keys[peer.index()]
    }

    pub fn get_master_keys(&self, epoch: Epoch) -> Option<MasterKeys> {
        self.epochs.lock().get(&epoch)?.master_keys.clone()
    }

    pub fn get_latest_master_keys(&self) -> Option<MasterKeys> {
        self.epochs.lock().last_key_value()?.1.master_keys.clone()
    }
}
