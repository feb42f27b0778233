//! The venue's status, a pair's rules, the replacement of authorities, and frozen accounts.

use super::{ActionResult, ShardEngine, reject_if};
use crate::KeyChange;
use crate::account::AccountIndex;
use crate::market::MarketIndex;
use qcx_protocol::controls::Authorities;
use qcx_protocol::event::Authorizer;
use qcx_protocol::genesis::Authority;
use qcx_protocol::outcome::{Outcome, RejectReason, RemovalCause};
use qcx_protocol::rules::{MarketRules, MarketStatus};
use qcx_protocol::{PairId, Timestamp};

impl ShardEngine {
    /// The keys whose approvals the next event needs.
    pub fn authorities(&self) -> &Authorities {
        self.controls.authorities.as_deref().unwrap_or(&self.venue.genesis_authorities)
    }

    pub(super) fn describe_authorities(&self) -> KeyChange {
        KeyChange::Authorities { shard: self.shard, authorities: self.authorities().clone().into() }
    }

    pub(super) fn set_authority(
        &mut self,
        authorizer: Authorizer,
        authority: &Authority,
        proposed_at: Timestamp,
    ) -> ActionResult {
        let mut authorities = self.authorities().clone();
        let controls = &mut self.controls;
        let (replaced, latest) = match authorizer {
            Authorizer::Custodians => {
                (&mut authorities.custodians, &mut controls.custodians_proposal)
            }
            _ => (&mut authorities.administrators, &mut controls.administrators_proposal),
        };
        latest.check_order(proposed_at)?;
        reject_if(!authority.is_valid(), RejectReason::InvalidAuthority)?;
        latest.record_change(proposed_at, self.time);
        replaced.clone_from(authority);
        controls.authorities = Some(authorities.into());
        controls.authority_change_count += 1;
        self.output.key_changes.push(self.describe_authorities());
        Ok(Outcome::Applied)
    }

    pub(super) fn set_venue_status(
        &mut self,
        status: MarketStatus,
        proposed_at: Timestamp,
    ) -> ActionResult {
        let controls = &mut self.controls;
        if status < controls.venue_status {
            controls.status_proposal.check_order(proposed_at)?;
        }
        controls.status_proposal.record_change(proposed_at, self.time);
        let previous = std::mem::replace(&mut controls.venue_status, status);
        for market in self.markets.list_indexes() {
            if self.markets.get_rules(market).status.max(previous) != self.get_status(market) {
                self.publish_status(market);
            }
        }
        Ok(Outcome::Applied)
    }

    /// Without `proposed_at`, a change with `expected_rules` counts as older than all that have one.
    pub(super) fn set_pair_rules(
        &mut self,
        pair: PairId,
        rules: &MarketRules,
        expected_rules: Option<&MarketRules>,
        proposed_at: Option<Timestamp>,
    ) -> ActionResult {
        let market = self.find_listed_market(pair)?;
        let current = *self.markets.get_rules(market);
        let is_restriction =
            *rules == MarketRules { status: rules.status.max(current.status), ..current };
        if let Some(latest) = self.controls.rules_proposals.get(&pair).filter(|_| !is_restriction)
            && let Some(proposed_at) = proposed_at.or(expected_rules.map(|_| Timestamp::ZERO))
        {
            reject_if(
                expected_rules.is_some_and(|old| *old != current),
                RejectReason::RulesChanged,
            )?;
            latest.check_order(proposed_at)?;
        }
        self.replace_rules(market, rules, expected_rules)?;
        if let Some(proposed_at) = proposed_at {
            let proposals = &mut self.controls.rules_proposals;
            let latest = triomphe::Arc::make_mut(proposals).entry(pair).or_default();
            latest.record_change(proposed_at, self.time);
        }
        Ok(Outcome::Applied)
    }

    pub(super) fn replace_rules(
        &mut self,
        market: MarketIndex,
        rules: &MarketRules,
        expected_rules: Option<&MarketRules>,
    ) -> Result<(), RejectReason> {
        let previous_status = self.get_status(market);
        self.markets.set_rules(market, rules, expected_rules)?;
        if self.get_status(market) != previous_status {
            self.publish_status(market);
        }
        Ok(())
    }

    /// It also applies to an unregistered account, so that a pending registration cannot evade it.
    pub(super) fn set_account_frozen(
        &mut self,
        index: AccountIndex,
        is_frozen: bool,
        proposed_at: Timestamp,
    ) -> ActionResult {
        let account = &mut self.accounts[index];
        let controls = account.settings_mut().controls.get_or_insert_default();
        if !is_frozen {
            controls.freeze_proposal.check_order(proposed_at)?;
        }
        controls.freeze_proposal.record_change(proposed_at, self.time);
        controls.is_frozen = is_frozen;
        account.is_frozen = is_frozen;
        if is_frozen {
            self.remove_account_orders(index, RemovalCause::AccountFrozen);
        }
        Ok(Outcome::Applied)
    }
}
