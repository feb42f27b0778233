//! Events that a threshold of custodians or administrators approves, one key at a time.

use crate::decimals::ShardFormatter;
use crate::describe::{describe_event, describe_origin};
use crate::report::Report;
use crate::session::Session;
use crate::submission::Submission;
use anyhow::{Result, bail, ensure};
use qcx_protocol::event::{Authorizer, Event};
use qcx_protocol::genesis::Authority;
use qcx_protocol::request::{Approval, ApprovalStatement};
use qcx_protocol::*;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::path::Path;
use std::time::UNIX_EPOCH;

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
    pub fn new(
        genesis: &Genesis,
        shard: ShardId,
        account: AccountId,
        event: Event,
        expires_at: Timestamp,
    ) -> Self {
        let (format_version, cluster_id) = (PROPOSAL_FORMAT_VERSION, genesis.compute_cluster_id());
        Self {
            format_version,
            cluster_id,
            shard,
            account,
            event,
            expires_at,
            approvals: Vec::new(),
        }
    }

    pub fn validate(&mut self, genesis: &Genesis) -> Result<()> {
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

    pub fn get_authority<'a>(&self, genesis: &'a Genesis) -> Result<(&'static str, &'a Authority)> {
        match self.event.action.authorizer() {
            Authorizer::Custodians => Ok(("custodians", &genesis.custodians)),
            Authorizer::Administrators => Ok(("administrators", &genesis.administrators)),
            _ => bail!("the event needs the account's key, not approvals"),
        }
    }

    pub fn has_same_event_and_expiry(&self, other: &Self) -> bool {
        (self.account, &self.event, self.expires_at)
            == (other.account, &other.event, other.expires_at)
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
