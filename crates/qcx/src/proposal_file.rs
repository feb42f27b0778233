//! What one round of approvals covers: one event for several shards, or an onboarding.

use crate::bulk_submission::execute_submissions;
use crate::decimals::ShardFormatter;
use crate::describe::{describe_event, describe_origin};
use crate::failure::{Failure, FailureKind};
use crate::json_file::{PendingFile, read_text_bytes};
use crate::name_reservation::reserve_pair_name;
use crate::proposal::Proposal;
use crate::registry::RegistrationGate;
use crate::report::{Report, join_values};
use crate::rules_activation::check_activation;
use crate::session::Session;
use crate::submission::{Submission, create_receipt_file};
use anyhow::{Context, Result, ensure};
use qcx_client::{MarketDirectory, Wait};
use qcx_protocol::event::Action;
use qcx_protocol::genesis::Authority;
use qcx_protocol::*;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

/// Covers 150,000 events that each have the keys and the approvals of 64 custodians.
const MAX_PROPOSAL_BYTES: u64 = 9 << 29;

pub struct ProposalFile {
    /// Not empty. The file is an object for one proposal, and an array for several.
    pub proposals: Vec<Proposal>,
}

impl ProposalFile {
    /// Reads the file and verifies its approvals.
    pub fn load(path: &Path, genesis: &Genesis) -> Result<Self> {
        let describe_error = || format!("{} is not a valid proposal", path.display());
        let bytes = read_text_bytes(path, MAX_PROPOSAL_BYTES)?;
        let is_array = bytes.trim_ascii_start().starts_with(b"[");
        let proposals = if is_array {
            serde_json::from_slice(&bytes)
        } else {
            serde_json::from_slice(&bytes).map(|proposal| vec![proposal])
        };
        let mut file = Self { proposals: proposals.with_context(describe_error)? };
        file.validate(genesis).with_context(describe_error)?;
        Ok(file)
    }

    fn validate(&mut self, genesis: &Genesis) -> Result<()> {
        let first = self.proposals.first().context("the array is empty")?;
        ensure!(!first.is_prerequisite, "the first event must not have is_prerequisite");
        // An approver sees these only once.
        let get_terms =
            |proposal: &Proposal| (proposal.event.action.authorizer(), proposal.expires_at);
        ensure!(
            self.proposals.iter().all(|other| get_terms(other) == get_terms(first)),
            "all events must have the same authority and expires_at"
        );
        // Otherwise one event could hide among thousands, and the totals would not show it.
        let is_repeated = |other: &Proposal| {
            (other.account, &other.event.action, &other.event.envelope)
                == (first.account, &first.event.action, &first.event.envelope)
        };
        let is_onboarding = |other: &Proposal| {
            matches!(other.event.action, Action::Register { .. } | Action::Deposit { .. })
        };
        ensure!(
            self.proposals.iter().all(is_repeated) || self.proposals.iter().all(is_onboarding),
            "an array must hold the same event for each shard, or only registrations and deposits"
        );
        let cluster_id = genesis.compute_cluster_id();
        self.proposals.iter_mut().try_for_each(|proposal| proposal.validate(genesis, cluster_id))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        match &self.proposals[..] {
            [proposal] => PendingFile::create(path)?.write_json(proposal),
            proposals => PendingFile::create(path)?.write_json(&proposals),
        }
    }

    pub fn get_first(&self) -> &Proposal {
        &self.proposals[0]
    }

    pub fn list_shards(&self) -> Vec<ShardId> {
        Vec::from_iter(BTreeSet::from_iter(self.proposals.iter().map(|proposal| proposal.shard)))
    }

    pub fn sign(&mut self, genesis: &Genesis, key: &SecretKey) -> Result<()> {
        self.proposals.iter_mut().try_for_each(|proposal| proposal.sign(genesis, key))
    }

    /// Adds the approvals of another copy of the same file.
    pub fn merge_approvals(&mut self, genesis: &Genesis, other: Self) -> Result<()> {
        ensure!(
            self.proposals.len() == other.proposals.len(),
            "the files hold different events; pass copies of one proposal"
        );
        let mut pairs = self.proposals.iter_mut().zip(other.proposals);
        pairs.try_for_each(|(proposal, copy)| proposal.merge_approvals(genesis, copy))
    }

    /// Shows every event. One that is repeated in consecutive proposals is shown once.
    pub fn describe(&self, genesis: &Genesis) -> Result<Report> {
        let directory = Arc::new(MarketDirectory::from_genesis(genesis));
        let (mut reports, mut deposit_totals) = (Vec::new(), BTreeMap::<String, Amount>::new());
        let is_repeated = |left: &Proposal, right: &Proposal| {
            (left.account, &left.event) == (right.account, &right.event)
                && left.shard < right.shard
                && left.names.is_empty()
        };
        for proposals in self.proposals.chunk_by(is_repeated) {
            let Proposal { shard, account, ref event, ref names, .. } = proposals[0];
            let mut formatter = ShardFormatter::new(directory.clone(), shard);
            formatter.names = names.clone();
            let origin = match &Vec::from_iter(proposals.iter().map(|proposal| proposal.shard))[..]
            {
                [_] => describe_origin(account, shard),
                shards => Report::new(
                    format!("Account {account}, shards {}", join_values(shards)),
                    json!({"account": account, "shards": shards}),
                ),
            };
            reports.push(origin.merge(", ", describe_event(&formatter, event)));
            if let Action::Deposit { asset, amount } = event.action {
                let Amount(total) =
                    deposit_totals.entry(formatter.format_asset(asset)).or_default();
                let sum = proposals.iter().try_fold(*total, |sum, _| sum.checked_add(amount.0));
                *total = sum.context("the deposits of one asset sum to more than 128 bits")?;
            }
        }
        let events = if self.proposals.len() == 1 {
            reports.remove(0)
        } else {
            Report::join("events", reports).merge("\n", self.describe_totals(&deposit_totals))
        };
        Ok(events.merge("\n", self.get_first().describe_approvals(genesis)))
    }

    fn describe_totals(&self, deposit_totals: &BTreeMap<String, Amount>) -> Report {
        let (event_count, shards) = (self.proposals.len(), self.list_shards());
        let account_count =
            BTreeSet::from_iter(self.proposals.iter().map(|proposal| proposal.account)).len();
        let mut text =
            format!("Events: {event_count}, accounts: {account_count}, shards: {}", shards.len());
        text.extend(
            deposit_totals
                .iter()
                .map(|(asset, total)| format!("\nTotal deposits: {total} {asset}")),
        );
        let json = json!({
            "event_count": event_count,
            "account_count": account_count,
            "shards": shards,
            "deposit_totals": deposit_totals,
        });
        Report::new(text, json)
    }

    /// Reads the approvers if no shard answered the proposer. If they have not approved the file,
    /// `key` reads whether it executed under their predecessors.
    pub fn resolve_authority(&mut self, session: &Session, key: &SecretKey) -> Result<()> {
        if !self.get_first().is_authority_unknown {
            return Ok(());
        }
        let authorizer = self.get_first().event.action.authorizer();
        let mut authority = session.fetch_authority(&self.list_shards(), authorizer)?;
        self.set_authority(&authority);
        let Err(error) = self.get_first().check_thresholds(session.genesis()) else {
            return Ok(());
        };
        if !authority.keys.contains(&key.public_key()) {
            let message = format!(
                "{error}. Only a current approver's --key can tell whether it has already executed"
            );
            return Err(Failure::new(FailureKind::UnknownOutcome, message).into());
        }
        if self.has_used_id(session, key)? {
            // The shards return the original outcomes, and check the approvals of any other event.
            authority.keys.extend(self.get_first().approvals.iter().map(|approval| approval.key));
            authority.threshold = 0;
            self.set_authority(&authority);
        }
        Ok(())
    }

    fn set_authority(&mut self, authority: &Authority) {
        for proposal in &mut self.proposals {
            (proposal.authority, proposal.is_authority_unknown) = (Some(authority.clone()), false);
        }
    }

    fn has_used_id(&self, session: &Session, key: &SecretKey) -> Result<bool> {
        for Proposal { shard, account, event, .. } in &self.proposals {
            let account = session.client.open_account(*account, key.clone());
            let authorizer = event.action.authorizer();
            if session.fetch_outcome(&account, *shard, authorizer, event.number)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `key` must belong to the authority, so that it can read the outcome of a resubmission.
    pub fn submit(
        &self,
        session: &Session,
        key: &SecretKey,
        receipt_path: Option<&Path>,
    ) -> Result<Report> {
        let (genesis, first) = (session.genesis(), self.get_first());
        self.proposals.iter().try_for_each(|proposal| proposal.check_thresholds(genesis))?;
        if let Err(error) = first.check_signer(genesis, key.public_key()) {
            let current =
                session.fetch_authority(&self.list_shards(), first.event.action.authorizer())?;
            ensure!(current.keys.contains(&key.public_key()), error);
        }
        let named = self.proposals.iter().filter(|proposal| !proposal.names.is_empty());
        let named_shards = BTreeSet::from_iter(named.map(|proposal| proposal.shard));
        let list_submissions = |is_prerequisite| {
            let proposals = self.proposals.iter();
            let selected = proposals.filter(|proposal| proposal.is_prerequisite == is_prerequisite);
            Vec::from_iter(selected.map(|proposal| Submission {
                shard: proposal.shard,
                account: session.client.open_account(proposal.account, key.clone()),
                event: proposal.event.clone(),
                approvals: proposal.list_approvals(proposal.get_authority(genesis).1),
            }))
        };
        let (submissions, mut prerequisites) = (list_submissions(false), list_submissions(true));
        session.connect_any_shard(&self.list_shards())?;
        check_activation(session, &submissions)?;
        // A revocation of the only event also ends the need for its prerequisite.
        if let ([Submission { shard, account, event, .. }], [_]) =
            (&submissions[..], &prerequisites[..])
            && session
                .fetch_outcome(account, *shard, event.action.authorizer(), event.number)?
                .is_some()
        {
            prerequisites.clear();
        }
        for submission in &submissions {
            reserve_pair_name(session, submission, prerequisites.first()).or_else(|error| {
                let failure = error
                    .downcast()
                    .unwrap_or_else(|error| Failure::new(FailureKind::Error, format!("{error:#}")));
                submission.refuse_unless_executed(failure).wait()
            })?;
        }
        crate::move_notice::announce_moves(session, &first.event.action, key)?;
        let is_directory = |path: &Path| path.is_dir() || path.to_string_lossy().ends_with('/');
        match &submissions[..] {
            [submission] if !receipt_path.is_some_and(is_directory) => {
                let receipt_file = receipt_path.map(create_receipt_file).transpose()?;
                session.fetch_listings(&Vec::from_iter(named_shards))?;
                let gate = RegistrationGate::open(session, &submissions, &prerequisites);
                gate.check_submission(submission).wait()?;
                let execution = submission.wait_for_execution(session)?;
                let mut report = submission.report_execution(session, &execution, receipt_file)?.0;
                gate.accept_existing_entry(submission, &execution, &mut report);
                Ok(report)
            }
            _ => execute_submissions(
                session,
                &submissions,
                &prerequisites,
                &named_shards,
                receipt_path,
            ),
        }
    }
}
