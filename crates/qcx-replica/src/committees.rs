//! The committee changes that a node knows. See journal/committee-changes.md.

use crate::keyring::Keyring;
use qcx_protocol::committee::{CertificateError, CertifiedCommitteeChange};
use qcx_protocol::{CommitteeChain, Epoch, OperatorId, PublicKey, codec};
use qcx_storage::Disk;
use qcx_storage::committee::{read_committee_file, write_committee_file};
use std::io;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

/// Clones share one chain. A change proves itself, so any stage may add it for all the others.
///
/// The chain ends before a change that retires this node's keys. So the node is always a member of
/// its latest committee, and every signature that it makes is valid for the epoch that it names.
#[derive(Clone, Debug)]
pub struct SharedCommittees {
    operator: Option<OperatorId>,
    state: Arc<RwLock<State>>,
    keyring: Arc<Keyring>,
}

#[derive(Debug)]
struct State {
    chain: Arc<CommitteeChain>,
    is_retired: bool,
}

impl SharedCommittees {
    /// The node holds the keys of seat `operator` in the latest committee of `chain`. A follower has none.
    pub fn new(chain: CommitteeChain, operator: impl Into<Option<OperatorId>>) -> Self {
        let state = State { chain: Arc::new(chain), is_retired: false };
        let operator = operator.into();
        Self { operator, state: Arc::new(RwLock::new(state)), keyring: Arc::default() }
    }

    /// This node's secrets of the committees that seal.
    pub(crate) fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// Lets the node open the requests of the epochs in which its operator had `signing_key`.
    pub fn add_retired_sealing_seed(&self, signing_key: PublicKey, seed: [u8; 32]) {
        self.keyring.add_retired_seed(signing_key, seed);
    }

    fn read_state(&self) -> RwLockReadGuard<'_, State> {
        self.state.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_chain(&self) -> Arc<CommitteeChain> {
        self.read_state().chain.clone()
    }

    pub fn get_epoch(&self) -> Epoch {
        self.read_state().chain.epoch()
    }

    /// Whether the epoch after `get_epoch` gives this node's seat to other keys.
    pub fn is_retired(&self) -> bool {
        self.read_state().is_retired
    }

    pub fn has_seat_changed(&self, seat: OperatorId, epoch: Epoch) -> bool {
        self.read_state().chain.has_seat_changed(seat, epoch)
    }

    /// Gives a stopped replica's `disk` the changes that it lacks.
    pub fn store_changes(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut stored_epoch = read_stored_changes(disk)?.len() as Epoch;
        store_new_changes(disk, "restore-committee.tmp", self, &mut stored_epoch)
    }

    /// Verifies and appends `changes` up to the first invalid one. Known epochs are skipped.
    pub fn apply_changes(
        &self,
        changes: &[CertifiedCommitteeChange],
    ) -> Result<(), CertificateError> {
        for certified in changes {
            if certified.change.epoch <= self.get_epoch() || self.is_retired() {
                continue;
            }
            let mut chain = CommitteeChain::clone(&self.get_chain());
            chain.apply_changes(std::slice::from_ref(certified))?;
            let mut state = self.state.write().unwrap_or_else(PoisonError::into_inner);
            if chain.epoch() <= state.chain.epoch() {
                continue;
            }
            if Some(certified.change.seat) == self.operator {
                state.is_retired = true;
            } else {
                state.chain = Arc::new(chain);
            }
        }
        Ok(())
    }
}

/// Stores the changes of `committees` if they exceed `stored_epoch`, and updates that value.
pub(crate) fn store_new_changes(
    disk: &dyn Disk,
    temporary_name: &str,
    committees: &SharedCommittees,
    stored_epoch: &mut Epoch,
) -> io::Result<()> {
    if committees.get_epoch() > *stored_epoch {
        let chain = committees.get_chain();
        write_committee_file(
            disk,
            temporary_name,
            chain.epoch().into(),
            &codec::encode(&chain.changes()),
        )?;
        *stored_epoch = chain.epoch();
    }
    Ok(())
}

/// Returns the unverified changes that are stored on `disk`.
pub(crate) fn read_stored_changes(disk: &dyn Disk) -> io::Result<Vec<CertifiedCommitteeChange>> {
    let Some(bytes) = read_committee_file(disk)? else { return Ok(Vec::new()) };
    codec::decode(&bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
