//! What one round of approvals covers: one event, in one or several shards.

use crate::decimals::ShardFormatter;
use crate::json_file::{PendingFile, read_json};
use crate::proposal::Proposal;
use crate::report::{Report, join_values};
use crate::session::Session;
use crate::submission::{EventArguments, submit_to_shards};
use anyhow::{Context, Result, ensure};
use qcx_cluster::{AuthorityRole, list_authority_key_paths};
use qcx_config::KeyFile;
use qcx_protocol::event::{Action, Authorizer};
use qcx_protocol::*;
use serde::de::IgnoredAny;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

/// Proposals that differ only in their shard. One is stored as an object, and several as an array.
pub struct ProposalFile {
    proposals: Vec<Proposal>,
}

impl ProposalFile {
    /// Reads the file and verifies its approvals.
    pub fn load(path: &Path, genesis: &Genesis) -> Result<Self> {
        let describe_error = || format!("{} is not a valid proposal", path.display());
        let proposals = if read_json::<Vec<IgnoredAny>>(path)?.is_ok() {
            read_json(path)?
        } else {
            read_json(path)?.map(|proposal| vec![proposal])
        };
        let mut file = Self { proposals: proposals.with_context(describe_error)? };
        file.validate(genesis).with_context(describe_error)?;
        Ok(file)
    }

    fn validate(&mut self, genesis: &Genesis) -> Result<()> {
        let (first, others) = self.proposals.split_first().context("the array is empty")?;
        // An approver reviews only the first proposal, and other actions depend on their shard.
        let is_activation = matches!(first.event.action, Action::ActivateRules { .. });
        ensure!(
            others.iter().all(|other| is_activation && first.has_same_event_and_expiry(other)),
            "an array must hold the same activate_rules event for each shard"
        );
        self.proposals.iter_mut().try_for_each(|proposal| proposal.validate(genesis))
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

    fn list_shards(&self) -> Vec<ShardId> {
        self.proposals.iter().map(|proposal| proposal.shard).collect()
    }

    pub fn sign(&mut self, genesis: &Genesis, key: &SecretKey) -> Result<()> {
        self.proposals.iter_mut().try_for_each(|proposal| proposal.sign(genesis, key))
    }

    /// Adds the approvals of another copy of the same file.
    pub fn merge_approvals(&mut self, genesis: &Genesis, other: Self) -> Result<()> {
        ensure!(
            self.proposals.len() == other.proposals.len(),
            "the files cover different shards; pass copies of one proposal"
        );
        let mut pairs = self.proposals.iter_mut().zip(other.proposals);
        pairs.try_for_each(|(proposal, copy)| proposal.merge_approvals(genesis, copy))
    }

    pub fn describe(&self, genesis: &Genesis, formatter: &ShardFormatter) -> Result<Report> {
        let (report, shards) = (self.get_first().describe(genesis, formatter)?, self.list_shards());
        if shards.len() == 1 {
            return Ok(report);
        }
        let text = format!("The file holds this event for shards {}", join_values(shards.clone()));
        Ok(report.merge("\n", Report::new(text, json!({"shards": shards}))))
    }

    pub fn submit(
        mut self,
        session: &Session,
        key: SecretKey,
        receipt_path: Option<&Path>,
    ) -> Result<Report> {
        if self.proposals.len() == 1 {
            return self.proposals.remove(0).submit(session, key, receipt_path);
        }
        ensure!(receipt_path.is_none(), "--receipt needs a proposal for one shard");
        let (shards, mut proposals) = (self.list_shards(), self.proposals.into_iter());
        submit_to_shards(shards, |_| {
            proposals.next().expect("each shard has a proposal").submit(session, key.clone(), None)
        })
    }
}

#[derive(clap::Args)]
pub struct ProposalArguments {
    /// Write a proposal for `qcx approve` and `qcx submit`. Without this option, the keys of a
    /// local cluster approve the event and it is submitted at once
    #[arg(long = "propose", value_name = "FILE", conflicts_with = "receipt_path")]
    pub proposal_path: Option<PathBuf>,
    /// Time until the proposal and its approvals expire, such as 2h or 7d
    #[arg(long = "valid-for", value_name = "DURATION", default_value = "1d")]
    #[arg(value_parser = humantime::parse_duration)]
    pub lifetime: Duration,
    #[command(flatten)]
    pub event: EventArguments,
}

impl ProposalArguments {
    pub fn propose_action(
        &self,
        session: &Session,
        shard: ShardId,
        account: AccountId,
        action: Action,
    ) -> Result<Report> {
        self.propose_in_shards(session, &[shard], account, action)
    }

    pub fn propose_in_shards(
        &self,
        session: &Session,
        shards: &[ShardId],
        account: AccountId,
        action: Action,
    ) -> Result<Report> {
        let role = match action.authorizer() {
            Authorizer::Custodians => AuthorityRole::Custodian,
            _ => AuthorityRole::Administrator,
        };
        let event = self.event.create_event(session, action);
        let expires_at = Timestamp::ZERO + UNIX_EPOCH.elapsed()? + self.lifetime;
        let proposals = (shards.iter()).map(|&shard| {
            Proposal::new(session.genesis(), shard, account, event.clone(), expires_at)
        });
        let mut proposal = ProposalFile { proposals: proposals.collect() };
        if let Some(path) = &self.proposal_path {
            ensure!(!path.exists(), "--propose {} already exists", path.display());
            proposal.save(path)?;
            let path = path.display().to_string();
            let saved = Report::new(
                format!("Next: qcx approve {path} --key FILE"),
                json!({"proposal_file": path}),
            );
            return Ok(proposal
                .describe(session.genesis(), &session.get_formatter(shards[0]))?
                .merge("\n", saved));
        }
        ensure!(
            session.context.is_local_cluster(),
            "{} is not a local cluster, so the event needs approvals; pass --propose FILE",
            session.context.cluster_directory.display()
        );
        let threshold = proposal.get_first().get_authority(session.genesis())?.1.threshold;
        let key_paths = list_authority_key_paths(&session.context.cluster_directory, role);
        for path in key_paths.iter().take(threshold.into()) {
            proposal.sign(session.genesis(), &KeyFile::load(path)?.to_secret_key())?;
        }
        proposal.submit(
            session,
            KeyFile::load(&key_paths[0])?.to_secret_key(),
            self.event.receipt_path.as_deref(),
        )
    }
}
