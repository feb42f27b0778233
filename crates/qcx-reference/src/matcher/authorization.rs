//! Which requests may carry an action.

use super::ReferenceShard;
use qcx_protocol::WEAK_QUORUM;
use qcx_protocol::event::{Action, Authorizer, Event, MIN_CLOCK_NUMBER};
use qcx_protocol::genesis::Authority;
use qcx_protocol::request::{ApprovalStatement, Request};
use qcx_protocol::rules::RulesVersion;

impl ReferenceShard {
    /// Whether the key or the approvals of `request` authorize `event` now. The request's own
    /// signature is taken to be valid.
    pub fn is_authorized(&self, request: &Request, event: &Event) -> bool {
        let keys = self.accounts.get(&request.account);
        let is_owner = keys.is_some_and(|keys| keys.owner_key == request.key);
        let scopes =
            keys.and_then(|keys| keys.api_keys.get(&request.key).copied()).unwrap_or_default();
        let is_granted = keys.is_some_and(|keys| keys.grants.contains_key(&request.key));
        let has_high_number = event.number.0 >= MIN_CLOCK_NUMBER;
        let may_enter =
            is_owner || (is_granted && (scopes.withdraw || (scopes.trade && has_high_number)));
        let may_transfer = may_enter || scopes.withdraw;
        let (action, fields) = (&event.action, &event.envelope);
        let has_no_other_field =
            (&fields.predecessor, &fields.tag, fields.bot) == (&None, &None, None);
        match action {
            _ if event.get_standalone_tag().is_some() => {
                return is_owner || scopes.trade || scopes.withdraw;
            }
            _ if !has_no_other_field => {}
            _ if fields.condition.is_some_and(|condition| !condition.applies_to(action)) => {
                return false;
            }
            _ if fields.guard.is_some() => {}
            Action::TransferBack { .. } | Action::NoOperation => return false,
            Action::ReturnTransfer(proof) => {
                let signer_count = self.verify_proof(request.account, proof).unwrap_or(0);
                let is_number_allowed = has_high_number || self.rules_version < RulesVersion::V6;
                let may_sign = (keys.is_none() && is_number_allowed) || may_transfer;
                return may_sign && !proof.is_refund() && signer_count >= WEAK_QUORUM;
            }
            Action::EnterShard(proof)
                if self.rules_version >= RulesVersion::V6
                    && self.may_precede_replacement(request.account, proof) =>
            {
                return is_owner;
            }
            Action::EnterShard(proof) => {
                let is_valid = self.compute_entered_keys(request.account, proof).is_ok();
                return may_enter
                    || (has_high_number && is_valid && proof.keys.has_signer(&request.key));
            }
            _ => {}
        }
        match (event.get_authorizer(), action) {
            (Authorizer::Custodians, _) => {
                self.is_approved(&self.controls.authorities.custodians, request)
            }
            (Authorizer::Administrators, _) => {
                self.is_approved(&self.controls.authorities.administrators, request)
            }
            (Authorizer::AccountManagement, Action::Withdraw { .. }) => {
                let grant = keys.and_then(|keys| keys.grants.get(&request.key));
                let is_limited = self.rules_version >= RulesVersion::V6
                    && grant.is_some_and(|(granted, _)| granted.trade && !granted.withdraw);
                is_owner || (scopes.withdraw && !is_limited)
            }
            (Authorizer::AccountManagement, Action::SettleDebits(_)) => may_transfer,
            (Authorizer::AccountManagement, Action::TransferOut { .. } | Action::TransferIn(_)) => {
                may_transfer
            }
            (Authorizer::AccountManagement, Action::AuthorizeEntry(_)) => may_enter,
            (Authorizer::AccountManagement, _) => is_owner,
            (Authorizer::Account, _) => is_owner || scopes.trade,
        }
    }

    /// Whether `request` is too old to execute now.
    pub fn is_expired(&self, request: &Request) -> bool {
        self.rules_version != RulesVersion::V1 && self.time > request.expires_at
    }

    fn is_approved(&self, authority: &Authority, request: &Request) -> bool {
        let Request { shard, account, ref events, .. } = *request;
        let approvers = authority.keys.iter().filter(|&key| {
            request.approvals.iter().any(|approval| {
                let statement =
                    ApprovalStatement { shard, account, events, expires_at: approval.expires_at };
                approval.key == *key
                    && approval.expires_at >= self.time
                    && key.verify(&self.committees[0].cluster_id, &statement, &approval.signature)
            })
        });
        approvers.count() >= authority.threshold.into()
    }
}
