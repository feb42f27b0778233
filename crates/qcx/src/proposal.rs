//! An event that a threshold of custodians or administrators approves, one key at a time.

use crate::listing_names::ListingNames;
use crate::report::Report;
use anyhow::{Result, ensure};
use qcx_protocol::condition::Condition;
use qcx_protocol::envelope::Envelope;
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::genesis::Authority;
use qcx_protocol::request::{Approval, ApprovalStatement};
use qcx_protocol::rules::{MarketStatus, RulesVersion};
use qcx_protocol::*;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::time::UNIX_EPOCH;

pub const PROPOSAL_FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub format_version: u32,
    pub cluster_id: Digest,
    pub shard: ShardId,
    pub account: AccountId,
    pub event: Event,
    pub expires_at: Timestamp,
    pub approvals: Vec<Approval>,
    /// The approvers, if they are no longer those of the genesis. It only lets an offline command
    /// count approvals: the shard checks them against its own state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<Authority>,
    /// No shard answered the proposer, so any key may sign, and `qcx submit` reads the approvers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_authority_unknown: bool,
    /// The event only prepares the file's other events in the shard that orders their races.
    /// `qcx submit` sends it first if it is still needed, and does not report it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_prerequisite: bool,
    /// The files of release 0.3.0 have this field.
    #[serde(default, rename = "is_range_start", skip_serializing)]
    pub _is_range_start: bool,
    #[serde(default, skip_serializing_if = "ListingNames::is_empty")]
    pub names: ListingNames,
}

/// Returns the name and the genesis keys of the authority behind `authorizer`.
pub fn get_genesis_authority(
    genesis: &Genesis,
    authorizer: Authorizer,
) -> (&'static str, &Authority) {
    match authorizer {
        Authorizer::Custodians => ("custodians", &genesis.custodians),
        _ => ("administrators", &genesis.administrators),
    }
}

pub fn get_proposal_time_mut<'a>(
    action: &'a mut Action,
    envelope: &'a mut Envelope,
) -> Option<&'a mut Timestamp> {
    match action {
        Action::SetVenueStatus { proposed_at, .. }
        | Action::SetAdministrators { proposed_at, .. }
        | Action::SetCustodians { proposed_at, .. }
        | Action::SetFrozen { proposed_at, .. }
        | Action::SetOwnerKey { proposed_at, .. } => Some(proposed_at),
        Action::SetFeeTier(change) => Some(&mut change.proposed_at),
        Action::SetProtection(change) => Some(&mut change.proposed_at),
        _ => match &mut envelope.condition {
            Some(Condition::ProposedAt(proposed_at)) => Some(proposed_at),
            _ => None,
        },
    }
}

/// Whether `action` executes whatever its `proposed_at` is.
pub fn is_restriction(action: &Action) -> bool {
    matches!(
        action,
        Action::SetVenueStatus { status: MarketStatus::Halted, .. }
            | Action::SetFrozen { is_frozen: true, .. }
    )
}

impl Proposal {
    pub fn validate(&mut self, genesis: &Genesis, cluster_id: Digest) -> Result<()> {
        let version = self.format_version;
        ensure!(
            version == PROPOSAL_FORMAT_VERSION,
            "format_version is {version}; expected {PROPOSAL_FORMAT_VERSION}"
        );
        ensure!(
            self.cluster_id == cluster_id,
            "cluster_id is {}, but the genesis file has {cluster_id}",
            self.cluster_id
        );
        ensure!(
            matches!(
                self.event.action.authorizer(),
                Authorizer::Custodians | Authorizer::Administrators
            ),
            "the event needs the account's key, not approvals"
        );
        ensure!(
            self.event.is_supported(RulesVersion::LATEST),
            "the event needs a later release of this program"
        );
        self.names.check_names()?;
        for approval @ Approval { key, .. } in std::mem::take(&mut self.approvals) {
            self.add_approval(genesis, approval)?;
            ensure!(
                approval.expires_at == self.expires_at
                    && key.verify(&self.cluster_id, &self.to_statement(), &approval.signature),
                "the approval by key {key} does not match the event; the file was changed after signing"
            );
        }
        Ok(())
    }

    pub fn get_authority<'a>(&'a self, genesis: &'a Genesis) -> (&'static str, &'a Authority) {
        let (name, authority) = get_genesis_authority(genesis, self.event.action.authorizer());
        (name, self.authority.as_ref().unwrap_or(authority))
    }

    /// The authority that the event installs. A threshold of it must also sign, because nobody
    /// could replace mistyped keys afterwards.
    pub fn get_successors(&self) -> Option<&Authority> {
        match &self.event.action {
            Action::SetCustodians { authority, .. }
            | Action::SetAdministrators { authority, .. } => Some(authority),
            _ => None,
        }
    }

    pub fn check_signer(&self, genesis: &Genesis, key: PublicKey) -> Result<()> {
        let (name, authority) = self.get_authority(genesis);
        let mut authorities = self.get_successors().into_iter().chain([authority]);
        ensure!(
            self.is_authority_unknown || authorities.any(|authority| authority.keys.contains(&key)),
            "key {key} is not one of the venue's {name}"
        );
        Ok(())
    }

    pub fn list_approvals(&self, authority: &Authority) -> Vec<Approval> {
        let approvals = self.approvals.iter().copied();
        approvals.filter(|approval| authority.keys.contains(&approval.key)).collect()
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
        self.check_signer(genesis, approval.key)?;
        self.approvals.retain(|existing| existing.key != approval.key);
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

    /// Adds the approvals of another validated copy of the same proposal.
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

    pub fn describe_approvals(&self, genesis: &Genesis) -> Report {
        let ((name, authority), expiry) = (self.get_authority(genesis), self.format_expiry());
        if self.is_authority_unknown {
            let count = self.approvals.len();
            return Report::new(
                format!(
                    "Expires at {expiry}\nApprovals: {count}; `qcx submit` checks them against the current {name}"
                ),
                json!({"authority": name, "approval_count": count, "threshold": null, "expires_at": expiry}),
            );
        }
        let (count, threshold) = (self.list_approvals(authority).len(), authority.threshold);
        let report = Report::new(
            format!("Expires at {expiry}\nApprovals by {name}: {count} of {threshold} required"),
            json!({
                "authority": name,
                "approval_count": count,
                "threshold": threshold,
                "expires_at": expiry,
            }),
        );
        let Some(successors) = self.get_successors() else { return report };
        let (count, threshold) = (self.list_approvals(successors).len(), successors.threshold);
        let text = format!("Approvals by the new keys: {count} of {threshold} required");
        report.merge("\n", Report::new(text, json!({"new_key_approval_count": count})))
    }

    pub fn check_thresholds(&self, genesis: &Genesis) -> Result<()> {
        let successors = self.get_successors().map(|authority| ("the new keys", authority));
        for (name, authority) in [self.get_authority(genesis)].into_iter().chain(successors) {
            let (count, threshold) = (self.list_approvals(authority).len(), authority.threshold);
            ensure!(
                count >= threshold.into(),
                "the proposal has {count} of the {threshold} required approvals by {name}; add them with `qcx approve`"
            );
        }
        Ok(())
    }
}
