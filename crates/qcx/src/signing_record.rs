//! Keeps the operators from certifying two committee changes for one epoch.
//!
//! A key records each change before it signs it, and signs no conflicting one. If the operators have
//! signed different changes, they begin a *round* for one target. Each reports what it has signed,
//! and promises to sign nothing else before a later round. A certified change has two honest
//! signers, so a change that fewer than two report can never be certified.
//! See journal/bugs/byzantine-rotation-blocks-replacement.md.

use crate::report::{Report, join_values};
use anyhow::{Context as _, Result, ensure};
use qcx_config::KeyFile;
use qcx_protocol::committee::CommitteeChange;
use qcx_protocol::signature::{SignatureDomain, Statement};
use qcx_protocol::{Committee, OPERATOR_COUNT, OperatorId, SecretKey, Signature, WEAK_QUORUM};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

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

    pub fn extend_report(&self, report: Report) -> Report {
        if self.is_empty() {
            return report;
        }
        let seats = Vec::from_iter(self.reports.keys());
        let text = format!("Seats that ran `supersede`: {}", join_values(&seats));
        report.merge("\n", Report::new(text, json!({"superseding_seats": seats})))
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
                self.reports.get(&seat).with_context(|| {
                    format!(
                        "operator {seat} has not run `supersede` on this file. If it is the one faulty \
                         operator, pass --faulty-operator {seat}"
                    )
                })?;
            let statement = RoundStatement { number: self.number, target, signed_changes };
            (committee.verify_signature(seat, &statement, signature))
                .with_context(|| format!("operator {seat} must run `supersede` again"))?;
            reports.push(signed_changes);
        }
        for change in reports.iter().copied().flatten().filter(|change| !target.contains(change)) {
            ensure!(
                reports.iter().filter(|signed| signed.contains(change)).count() < WEAK_QUORUM,
                "two operators have signed {}, so it may be certified. Complete that change, or \
                 abandon its recovery plan, before this one. If the other two have signed this one, \
                 and the operators trust both, pass --faulty-operator with a signer of that change",
                describe_change(change)
            );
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

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SigningRecord {
    /// The latest round that the key has joined, or 0.
    round_number: u64,
    round_target: Vec<CommitteeChange>,
    signed_changes: Vec<CommitteeChange>,
}

/// An operator's signing key with its record. Only one process at a time holds it.
pub struct Signer {
    pub seat: OperatorId,
    key: SecretKey,
    committee: Committee,
    record: SigningRecord,
    record_path: PathBuf,
    _lock: File,
}

impl Signer {
    /// The changes to sign must begin with the epoch after that of `committee`.
    pub fn open(key_path: &Path, committee: &Committee) -> Result<Self> {
        let key = KeyFile::load(key_path)?.to_secret_key();
        let seat = (OperatorId::ALL.into_iter())
            .find(|seat| committee.operators[seat.index()].signing_key == key.public_key())
            .with_context(|| {
                format!(
                    "{} is no operator's signing key in epoch {}",
                    key_path.display(),
                    committee.epoch
                )
            })?;
        let lock = File::open(key_path)?;
        lock.lock()?;
        let record_path = key_path.with_extension("changes.toml");
        let mut record = SigningRecord::default();
        if record_path.try_exists()? {
            record = qcx_config::load_toml(&record_path)?;
        }
        // Releases before 0.3.0 wrote one file per epoch.
        for epoch in (committee.epoch + 1..).take(OPERATOR_COUNT) {
            let path = key_path.with_extension(format!("epoch-{epoch}.toml"));
            if path.try_exists()? {
                record.add_change(&qcx_config::load_toml(&path)?);
            }
        }
        Ok(Self { seat, key, committee: committee.clone(), record, record_path, _lock: lock })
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
        let max_number = UNIX_EPOCH.elapsed()?.as_secs();
        ensure!(
            round.number <= max_number,
            "round.number is {}; the limit is {max_number}",
            round.number
        );
        let record = &mut self.record;
        if round.number <= record.round_number && !record.has_joined_round(round, target) {
            *round = SigningRound { number: record.round_number + 1, reports: BTreeMap::new() };
        }
        (record.round_number, record.round_target) = (round.number, target.to_vec());
        qcx_config::save_toml(&self.record_path, record)?;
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
        ensure!(
            faulty_operator != Some(self.seat),
            "--faulty-operator names this key's own seat {}",
            self.seat
        );
        if !changes.iter().all(|change| self.record.signed_changes.contains(change)) {
            self.check_conflicts(changes, round, faulty_operator)?;
            changes.iter().for_each(|change| self.record.add_change(change));
            qcx_config::save_toml(&self.record_path, &self.record)?;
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
        let remedy = "To replace it, all operators run `supersede` on this file";
        for signed in self.list_undecided_changes() {
            ensure!(
                changes.contains(&signed),
                "this key has signed {}. Complete that change, or abandon its recovery plan. {remedy}",
                describe_change(&signed)
            );
        }
        ensure!(
            self.record.round_target.iter().all(|change| change.epoch <= self.committee.epoch),
            "this key last ran `supersede` on another file. {remedy}"
        );
        Ok(())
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
