//! Keeps the operators from certifying two committee changes for one epoch.
//!
//! A key records each change before it signs it, and signs no conflicting one. If the operators have
//! signed different changes, they begin a *round* for one target. Each reports what it has signed,
//! and promises to sign nothing else before a later round. A certified change has two honest
//! signers, so a change that fewer than two report can never be certified.
//! See journal/bugs/byzantine-rotation-blocks-replacement.md.

use qcx_config::{ConfigError, KeyFile};
use qcx_protocol::committee::CommitteeChange;
use qcx_protocol::signature::{SignatureDomain, Statement};
use qcx_protocol::{
    Committee, Epoch, OPERATOR_COUNT, OperatorId, SecretKey, Signature, WEAK_QUORUM,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

const SUPERSEDE_REMEDY: &str = "To replace it, all operators run `supersede` on this file";

#[derive(Debug, thiserror::Error)]
pub enum SigningError {
    #[error("the key is no operator's signing key in epoch {0}")]
    UnknownKey(Epoch),
    #[error("{path} is no operator's signing key in epoch {epoch}")]
    UnknownKeyFile { path: PathBuf, epoch: Epoch },
    #[error(
        "operator {0} has not run `supersede` on this file. If it is the one faulty operator, pass \
         --faulty-operator {0}"
    )]
    MissingReport(OperatorId),
    #[error("the report of operator {0} is invalid, so it must run `supersede` again")]
    InvalidReport(OperatorId),
    #[error(
        "two operators have signed {}, so it may be certified. Complete that change, or abandon its \
         recovery plan, before this one. If the other two have signed this one, and the operators trust \
         both, pass --faulty-operator with a signer of that change",
        describe_change(.0)
    )]
    CertifiableChange(Box<CommitteeChange>),
    #[error(
        "this key has signed {}. Complete that change, or abandon its recovery plan. {SUPERSEDE_REMEDY}",
        describe_change(.0)
    )]
    ConflictingChange(Box<CommitteeChange>),
    #[error("this key last ran `supersede` on another file. {SUPERSEDE_REMEDY}")]
    OtherRound,
    #[error("round.number is {number}; the limit is {max_number}")]
    RoundNumber { number: u64, max_number: u64 },
    #[error("--faulty-operator names this key's own seat {0}")]
    OwnSeat(OperatorId),
    #[error(transparent)]
    Config(#[from] ConfigError),
}

type Result<T> = std::result::Result<T, SigningError>;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SigningRound {
    number: u64,
    reports: BTreeMap<OperatorId, SignerReport>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignerReport {
    signed_changes: Vec<CommitteeChange>,
    signature: Signature,
}

#[derive(Serialize)]
struct RoundStatement<'a> {
    number: u64,
    target: &'a [CommitteeChange],
    signed_changes: &'a [CommitteeChange],
}

impl Statement for RoundStatement<'_> {
    const DOMAIN: SignatureDomain = SignatureDomain::SigningRound;
}

impl SigningRound {
    pub fn is_empty(&self) -> bool {
        self.reports.is_empty()
    }

    /// Returns the operators that have joined the round.
    pub fn list_seats(&self) -> Vec<OperatorId> {
        self.reports.keys().copied().collect()
    }

    /// Fails if a change outside `target` is certified, or can still be.
    fn check_reports(
        &self,
        committee: &Committee,
        target: &[CommitteeChange],
        faulty_operator: Option<OperatorId>,
    ) -> Result<()> {
        let mut reports = Vec::new();
        for seat in OperatorId::ALL.into_iter().filter(|&seat| Some(seat) != faulty_operator) {
            let SignerReport { signed_changes, signature } =
                self.reports.get(&seat).ok_or(SigningError::MissingReport(seat))?;
            let statement = RoundStatement { number: self.number, target, signed_changes };
            (committee.verify_signature(seat, &statement, signature))
                .map_err(|_| SigningError::InvalidReport(seat))?;
            reports.push(signed_changes);
        }
        for change in reports.iter().copied().flatten().filter(|change| !target.contains(change)) {
            if reports.iter().filter(|signed| signed.contains(change)).count() >= WEAK_QUORUM {
                return Err(SigningError::CertifiableChange(change.clone().into()));
            }
        }
        Ok(())
    }
}

fn describe_change(CommitteeChange { epoch, seat, operator }: &CommitteeChange) -> String {
    format!(
        "a different change for epoch {epoch} (seat {seat}, signing key {})",
        operator.signing_key
    )
}

/// What one key has signed and promised. It must survive every crash and restore.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SigningRecord {
    /// The latest round that the key has joined, or 0.
    round_number: u64,
    round_target: Vec<CommitteeChange>,
    signed_changes: Vec<CommitteeChange>,
}

type SaveRecord = Box<dyn Fn(&SigningRecord) -> std::result::Result<(), ConfigError>>;

/// An operator's signing key with its record.
pub struct Signer {
    pub seat: OperatorId,
    key: SecretKey,
    committee: Committee,
    record: SigningRecord,
    save_record: SaveRecord,
    _lock: Option<File>,
}

impl Signer {
    /// The changes to sign must begin with the epoch after that of `committee`. `save_record` must
    /// return only once the record is durable.
    pub fn new(
        key: SecretKey,
        committee: &Committee,
        record: SigningRecord,
        save_record: SaveRecord,
    ) -> Result<Self> {
        let seat = (OperatorId::ALL.into_iter())
            .find(|seat| committee.operators[seat.index()].signing_key == key.public_key())
            .ok_or(SigningError::UnknownKey(committee.epoch))?;
        Ok(Self { seat, key, committee: committee.clone(), record, save_record, _lock: None })
    }

    /// Like `new`, with the record beside the key file. Only one process at a time holds the result.
    pub fn open(key_path: &Path, committee: &Committee) -> Result<Self> {
        let key = KeyFile::load(key_path)?.to_secret_key();
        let lock = File::open(key_path).and_then(|file| file.lock().map(|()| file));
        let lock = lock.map_err(|cause| ConfigError::Read { path: key_path.into(), cause })?;
        let record_path = key_path.with_extension("changes.toml");
        let mut record: SigningRecord = load_if_present(&record_path)?.unwrap_or_default();
        // Releases before 0.3.0 wrote one file per epoch.
        for epoch in (committee.epoch + 1..).take(OPERATOR_COUNT) {
            if let Some(change) =
                load_if_present(&key_path.with_extension(format!("epoch-{epoch}.toml")))?
            {
                record.add_change(&change);
            }
        }
        let save_record = Box::new(move |record: &_| qcx_config::save_toml(&record_path, record));
        let signer = Self::new(key, committee, record, save_record).map_err(|_| {
            SigningError::UnknownKeyFile { path: key_path.into(), epoch: committee.epoch }
        })?;
        Ok(Self { _lock: Some(lock), ..signer })
    }

    fn list_undecided_changes(&self) -> Vec<CommitteeChange> {
        let changes = self.record.signed_changes.iter();
        changes.filter(|change| change.epoch > self.committee.epoch).cloned().collect()
    }

    /// Adds this key's report to `round`. If the key has joined a later round, or that round for
    /// another target, it begins a new one, which the other operators must join again.
    pub fn join_round(
        &mut self,
        target: &[CommitteeChange],
        round: &mut SigningRound,
    ) -> Result<()> {
        // The bound grows, so a faulty operator cannot exhaust the numbers.
        let max_number = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        if round.number > max_number {
            return Err(SigningError::RoundNumber { number: round.number, max_number });
        }
        let record = &mut self.record;
        if round.number <= record.round_number && !record.has_joined_round(round, target) {
            *round = SigningRound { number: record.round_number + 1, reports: BTreeMap::new() };
        }
        (record.round_number, record.round_target) = (round.number, target.to_vec());
        (self.save_record)(record)?;
        let signed_changes = self.list_undecided_changes();
        let statement =
            RoundStatement { number: round.number, target, signed_changes: &signed_changes };
        let signature = self.key.sign(&self.committee.cluster_id, &statement);
        round.reports.insert(self.seat, SignerReport { signed_changes, signature });
        Ok(())
    }

    /// Records `changes` durably, and returns one signature for each.
    pub fn sign_changes(
        &mut self,
        changes: &[CommitteeChange],
        round: &SigningRound,
        faulty_operator: Option<OperatorId>,
    ) -> Result<Vec<Signature>> {
        if faulty_operator == Some(self.seat) {
            return Err(SigningError::OwnSeat(self.seat));
        }
        if !changes.iter().all(|change| self.record.signed_changes.contains(change)) {
            self.check_conflicts(changes, round, faulty_operator)?;
            changes.iter().for_each(|change| self.record.add_change(change));
            (self.save_record)(&self.record)?;
        }
        Ok(changes.iter().map(|change| self.key.sign(&self.committee.cluster_id, change)).collect())
    }

    fn check_conflicts(
        &self,
        changes: &[CommitteeChange],
        round: &SigningRound,
        faulty_operator: Option<OperatorId>,
    ) -> Result<()> {
        if self.record.has_joined_round(round, changes) {
            return round.check_reports(&self.committee, changes, faulty_operator);
        }
        let mut undecided = self.list_undecided_changes().into_iter();
        if let Some(signed) = undecided.find(|signed| !changes.contains(signed)) {
            return Err(SigningError::ConflictingChange(signed.into()));
        }
        if self.record.round_target.iter().any(|change| change.epoch > self.committee.epoch) {
            return Err(SigningError::OtherRound);
        }
        Ok(())
    }
}

fn load_if_present<T: serde::de::DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    match qcx_config::load_toml(path) {
        Err(ConfigError::Read { cause, .. }) if cause.kind() == std::io::ErrorKind::NotFound => {
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}

impl SigningRecord {
    fn has_joined_round(&self, round: &SigningRound, target: &[CommitteeChange]) -> bool {
        self.round_number == round.number && self.round_target == target
    }

    fn add_change(&mut self, change: &CommitteeChange) {
        if !self.signed_changes.contains(change) {
            self.signed_changes.push(change.clone());
        }
    }
}
