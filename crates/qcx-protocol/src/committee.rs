//! The four operators of an epoch, and the quorum rule that every certificate shares.

pub use crate::operator::Operator;
use crate::signature::{SignatureDomain, Statement};
use crate::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorSignature {
    pub operator: OperatorId,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("certificate has {0} signers; {QUORUM} are required")]
    TooFewSigners(usize),
    #[error("operator {0} occurs more than once in the certificate")]
    RepeatedSigner(OperatorId),
    #[error("the signature of operator {0} is invalid")]
    InvalidSignature(OperatorId),
    #[error("statement has epoch {actual}; expected {expected}")]
    WrongEpoch { expected: Epoch, actual: Epoch },
    #[error("the new operator reuses a key of the current committee")]
    ReusedKey,
    #[error("key {0} has small order, so anyone can sign for it")]
    SmallOrderKey(PublicKey),
    #[error("the new operator has no sealing_key, but the seat has had one")]
    MissingSealingKey,
    #[error("the new operator's sealing_key is not valid for its signing_key")]
    InvalidSealingKey,
    #[error("the committee of epoch {0} is unknown")]
    UnknownEpoch(Epoch),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    pub cluster_id: Digest,
    pub epoch: Epoch,
    pub operators: [Operator; OPERATOR_COUNT],
}

/// Gives one seat to another operator, or to new keys of the same operator, from `epoch` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitteeChange {
    pub epoch: Epoch,
    pub seat: OperatorId,
    pub operator: Operator,
}

impl Statement for CommitteeChange {
    const DOMAIN: SignatureDomain = SignatureDomain::CommitteeChange;
}

/// A change signed by a quorum of the preceding committee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedCommitteeChange {
    pub change: CommitteeChange,
    pub signatures: Vec<OperatorSignature>,
}

/// Checks that `signers` are distinct and form a quorum.
pub fn check_quorum(signers: impl IntoIterator<Item = OperatorId>) -> Result<(), CertificateError> {
    let mut has_signed = [false; OPERATOR_COUNT];
    let mut signer_count = 0;
    for signer in signers {
        if std::mem::replace(&mut has_signed[signer.index()], true) {
            return Err(CertificateError::RepeatedSigner(signer));
        }
        signer_count += 1;
    }
    if signer_count < QUORUM { Err(CertificateError::TooFewSigners(signer_count)) } else { Ok(()) }
}

impl Committee {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let operators = genesis.operators.clone();
        Self { cluster_id: genesis.compute_cluster_id(), epoch: 0, operators }
    }

    pub fn verify_signature<S: Statement>(
        &self,
        operator: OperatorId,
        statement: &S,
        signature: &Signature,
    ) -> Result<(), CertificateError> {
        let key = &self.operators[operator.index()].signing_key;
        let is_valid = key.verify(&self.cluster_id, statement, signature);
        is_valid.then_some(()).ok_or(CertificateError::InvalidSignature(operator))
    }

    /// Checks that a quorum of distinct operators signed `statement` and no signature is invalid.
    pub fn verify_quorum<S: Statement>(
        &self,
        statement: &S,
        signatures: &[OperatorSignature],
    ) -> Result<(), CertificateError> {
        check_quorum(signatures.iter().map(|share| share.operator))?;
        signatures.iter().try_for_each(|share| {
            self.verify_signature(share.operator, statement, &share.signature)
        })
    }

    /// Whether one of `signatures`, a verified quorum of this committee, must be honest even if
    /// every key that is not in `current` has leaked.
    pub fn has_current_signers(&self, signatures: &[OperatorSignature], current: &Self) -> bool {
        let seats = signatures.iter().map(|share| share.operator.index());
        seats.filter(|&seat| self.operators[seat] == current.operators[seat]).count() >= WEAK_QUORUM
    }

    /// Checks all that a signer of `change` must check. The sealing key takes milliseconds, so
    /// `apply_change` relies on the two honest signers for it.
    pub fn check_proposed_keys(&self, change: &CommitteeChange) -> Result<(), CertificateError> {
        self.check_new_keys(change)?;
        let is_invalid = change.operator.has_invalid_sealing_key();
        if is_invalid { Err(CertificateError::InvalidSealingKey) } else { Ok(()) }
    }

    fn check_new_keys(&self, change: &CommitteeChange) -> Result<(), CertificateError> {
        let CommitteeChange { seat, operator, .. } = change;
        let mut keys =
            self.operators.iter().flat_map(|member| [member.signing_key, member.tls_key]);
        if keys.any(|key| key == operator.signing_key || key == operator.tls_key) {
            return Err(CertificateError::ReusedKey);
        }
        let mut new_keys = [operator.signing_key, operator.tls_key].into_iter();
        if let Some(key) = new_keys.find(PublicKey::has_small_order) {
            return Err(CertificateError::SmallOrderKey(key));
        }
        if self.operators[seat.index()].sealing_key.is_some() && operator.sealing_key.is_none() {
            return Err(CertificateError::MissingSealingKey);
        }
        Ok(())
    }

    /// Verifies `certified` and returns the committee of the next epoch.
    pub fn apply_change(
        &self,
        certified: &CertifiedCommitteeChange,
    ) -> Result<Self, CertificateError> {
        let CommitteeChange { epoch, seat, operator } = &certified.change;
        if *epoch != self.epoch + 1 {
            return Err(CertificateError::WrongEpoch { expected: self.epoch + 1, actual: *epoch });
        }
        self.check_new_keys(&certified.change)?;
        self.verify_quorum(&certified.change, &certified.signatures)?;
        let mut next = Self { epoch: *epoch, ..self.clone() };
        next.operators[seat.index()] = operator.clone();
        Ok(next)
    }
}

/// The verified committees from genesis to the latest known epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitteeChain {
    /// Indexed by epoch.
    committees: Vec<Committee>,
    changes: Vec<CertifiedCommitteeChange>,
}

impl CommitteeChain {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self { committees: vec![Committee::from_genesis(genesis)], changes: Vec::new() }
    }

    pub fn latest(&self) -> &Committee {
        &self.committees[self.changes.len()]
    }

    pub fn epoch(&self) -> Epoch {
        self.latest().epoch
    }

    /// The change at index `i` begins epoch `i + 1`.
    pub fn changes(&self) -> &[CertifiedCommitteeChange] {
        &self.changes
    }

    /// Whether a change after `epoch` retired the keys that `seat` had in that epoch.
    pub fn has_seat_changed(&self, seat: OperatorId, epoch: Epoch) -> bool {
        self.changes.iter().skip(epoch as usize).any(|later| later.change.seat == seat)
    }

    pub fn get_committee(&self, epoch: Epoch) -> Result<&Committee, CertificateError> {
        self.committees.get(epoch as usize).ok_or(CertificateError::UnknownEpoch(epoch))
    }

    /// Returns the committees of epochs 0 to `last_epoch`.
    pub fn list_committees(&self, last_epoch: Epoch) -> Result<&[Committee], CertificateError> {
        let committees = self.committees.get(..=last_epoch as usize);
        committees.ok_or(CertificateError::UnknownEpoch(last_epoch))
    }

    /// The oldest epoch from which each committee up to `epoch` shares three seats with that of
    /// `epoch`. Any quorum of those includes an honest signer, even if all retired keys have leaked.
    pub fn find_oldest_trusted_epoch(&self, epoch: Epoch) -> Epoch {
        let current = self.get_committee(epoch).unwrap_or(self.latest());
        let trusted = self.committees[..current.epoch as usize].iter().rev().take_while(|former| {
            let seats = former.operators.iter().zip(&current.operators);
            seats.filter(|(former, current)| former == current).count() >= QUORUM
        });
        trusted.last().unwrap_or(current).epoch
    }

    /// Verifies and appends `changes` up to the first invalid one. Known epochs are skipped.
    pub fn apply_changes(
        &mut self,
        changes: &[CertifiedCommitteeChange],
    ) -> Result<(), CertificateError> {
        for certified in changes {
            if certified.change.epoch > self.epoch() {
                self.committees.push(self.latest().apply_change(certified)?);
                self.changes.push(certified.clone());
            }
        }
        Ok(())
    }

    /// Returns the first committee from `min_epoch` on that `verify` accepts, or else the error
    /// for the latest committee. A certificate never combines the keys of two committees.
    pub fn find_signers(
        &self,
        min_epoch: Epoch,
        verify: impl Fn(&Committee) -> Result<(), CertificateError>,
    ) -> Result<&Committee, CertificateError> {
        let mut latest_error = CertificateError::UnknownEpoch(min_epoch);
        for committee in self.committees.iter().skip(min_epoch as usize) {
            match verify(committee) {
                Ok(()) => return Ok(committee),
                Err(error) => latest_error = error,
            }
        }
        Err(latest_error)
    }
}
