//! Events that a threshold of custodians or administrators approves, one key at a time.

use crate::decimals::ShardFormatter;
use crate::describe::{describe_event, describe_origin};
use crate::json_file::{PendingFile, read_json};
use crate::report::Report;
use crate::session::Session;
use crate::submission::{EventArguments, Submission};
use anyhow::{Context, Result, bail, ensure};
use qcx_cluster::{AuthorityRole, list_authority_key_paths};
use qcx_config::KeyFile;
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::genesis::Authority;
use qcx_protocol::request::{Approval, ApprovalStatement};
use qcx_protocol::*;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

const PROPOSAL_FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    format_version: u32,
    cluster_id: Digest,
    pub shard: ShardId,
    pub account: AccountId,
    pub event: Event,
    expires_at: Timestamp,
    approvals: Vec<Approval>,
}

impl Proposal {
    /// Reads a proposal and verifies its approvals.
    pub fn load(path: &Path, genesis: &Genesis) -> Result<Self> {
        let describe_error = || format!("{} is not a valid proposal", path.display());
        let mut proposal: Self = read_json(path)?.with_context(describe_error)?;
        proposal.validate(genesis).with_context(describe_error)?;
        Ok(proposal)
    }

    fn validate(&mut self, genesis: &Genesis) -> Result<()> {
        let (version, cluster_id) = (self.format_version, genesis.compute_cluster_id());
        ensure!(
            version == PROPOSAL_FORMAT_VERSION,
            "format_version is {version}; expected {PROPOSAL_FORMAT_VERSION}"
        );
        ensure!(
            self.cluster_id == cluster_id,
            "cluster_id is {}, but the genesis file has {cluster_id}",
            self.cluster_id
        );
        self.get_authority(genesis)?;
        let approvals = std::mem::take(&mut self.approvals);
        approvals.into_iter().try_for_each(|approval| self.add_approval(genesis, approval))
    }

    fn get_authority<'a>(&self, genesis: &'a Genesis) -> Result<(&'static str, &'a Authority)> {
        match self.event.action.authorizer() {
            Authorizer::Custodians => Ok(("custodians", &genesis.custodians)),
            Authorizer::Administrators => Ok(("administrators", &genesis.administrators)),
            _ => bail!("the event needs the account's key, not approvals"),
        }
    }

    fn to_statement(&self) -> ApprovalStatement<'_> {
        ApprovalStatement {
            shard: self.shard,
            account: self.account,
            events: std::slice::from_ref(&self.event),
            expires_at: self.expires_at,
        }
    }

    fn add_approval(&mut self, genesis: &Genesis, approval: Approval) -> Result<()> {
        let ((name, authority), key) = (self.get_authority(genesis)?, approval.key);
        ensure!(authority.keys.contains(&key), "key {key} is not one of the venue's {name}");
        ensure!(
            approval.expires_at == self.expires_at
                && key.verify(&self.cluster_id, &self.to_statement(), &approval.signature),
            "the approval by key {key} does not match the event; the file was changed after signing"
        );
        self.approvals.retain(|existing| existing.key != key);
        self.approvals.push(approval);
        Ok(())
    }

    fn format_expiry(&self) -> String {
        humantime::format_rfc3339_seconds(UNIX_EPOCH + (self.expires_at - Timestamp::ZERO))
            .to_string()
    }

    pub fn sign(&mut self, genesis: &Genesis, key: &SecretKey) -> Result<()> {
        ensure!(
            Timestamp::ZERO + UNIX_EPOCH.elapsed()? < self.expires_at,
            "the proposal expired at {}; propose it again with --id {} and a sufficient --valid-for",
            self.format_expiry(),
            self.event.number
        );
        self.add_approval(genesis, self.to_statement().sign(&self.cluster_id, key))
    }

    /// Adds the approvals of another copy of the same proposal.
    pub fn merge_approvals(&mut self, genesis: &Genesis, other: Self) -> Result<()> {
        let is_same =
            (self.shard, self.account, &self.event) == (other.shard, other.account, &other.event);
        ensure!(is_same, "the files propose different events; submit them one at a time");
        ensure!(
            self.expires_at == other.expires_at,
            "the files differ in expires_at; pass copies of one proposal"
        );
        other.approvals.into_iter().try_for_each(|approval| self.add_approval(genesis, approval))
    }

    pub fn describe(&self, genesis: &Genesis, formatter: &ShardFormatter) -> Result<Report> {
        let ((name, authority), count) = (self.get_authority(genesis)?, self.approvals.len());
        let expiry = self.format_expiry();
        let approvals = Report::new(
            format!(
                "Expires at {expiry}\nApprovals by {name}: {count} of {} required",
                authority.threshold
            ),
            json!({
                "authority": name,
                "approval_count": count,
                "threshold": authority.threshold,
                "expires_at": expiry,
            }),
        );
        let event = describe_event(formatter, &self.event);
        Ok(describe_origin(self.account, self.shard).merge(", ", event).merge("\n", approvals))
    }

    /// `key` must belong to the authority, so that it can read the outcome of a resubmission.
    pub fn submit(
        self,
        session: &Session,
        key: SecretKey,
        receipt_path: Option<&Path>,
    ) -> Result<Report> {
        let (name, authority) = self.get_authority(session.genesis())?;
        let Self { shard, account, event, approvals, .. } = self;
        ensure!(
            approvals.len() >= authority.threshold.into(),
            "the proposal has {} of the {} required approvals by {name}; add them with `qcx approve`",
            approvals.len(),
            authority.threshold
        );
        ensure!(
            authority.keys.contains(&key.public_key()),
            "key {} is not one of the venue's {name}",
            key.public_key()
        );
        let account = session.client.open_account(account, key);
        Ok(Submission { shard, account, event, approvals }.execute(session, receipt_path)?.0)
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
        let role = match action.authorizer() {
            Authorizer::Custodians => AuthorityRole::Custodian,
            _ => AuthorityRole::Administrator,
        };
        let mut proposal = Proposal {
            format_version: PROPOSAL_FORMAT_VERSION,
            cluster_id: session.genesis().compute_cluster_id(),
            shard,
            account,
            event: self.event.create_event(session, action),
            expires_at: Timestamp::ZERO + UNIX_EPOCH.elapsed()? + self.lifetime,
            approvals: Vec::new(),
        };
        if let Some(path) = &self.proposal_path {
            ensure!(!path.exists(), "--propose {} already exists", path.display());
            PendingFile::create(path)?.write_json(&proposal)?;
            let path = path.display().to_string();
            let saved = Report::new(
                format!("Next: qcx approve {path} --key FILE"),
                json!({"proposal_file": path}),
            );
            return Ok(proposal
                .describe(session.genesis(), &session.get_formatter(shard))?
                .merge("\n", saved));
        }
        ensure!(
            session.context.is_local_cluster(),
            "{} is not a local cluster, so the event needs approvals; pass --propose FILE",
            session.context.cluster_directory.display()
        );
        let threshold = proposal.get_authority(session.genesis())?.1.threshold;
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
