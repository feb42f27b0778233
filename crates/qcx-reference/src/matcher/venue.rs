//! Funds, keys and listings.

use super::ReferenceShard;
use super::listing::Listing;
use qcx_protocol::event::{ApiKey, MAX_API_KEYS, MAX_TEXT_BYTES, Scopes};
use qcx_protocol::genesis::Market;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::outcome::RejectReason::{self, *};
use qcx_protocol::protection::Protection;
use qcx_protocol::rules::MarketRules;
use qcx_protocol::shard_move::{MovePlan, MovedShard, ReadinessCertificate};
use qcx_protocol::transfer::{REFUND_INDEX_OFFSET, TransferProof};
use qcx_protocol::*;
use std::collections::BTreeMap;

#[derive(Clone, Debug)]
pub struct AccountKeys {
    pub owner_key: PublicKey,
    pub api_keys: BTreeMap<PublicKey, Scopes>,
    /// The members of `api_keys` that are grants.
    pub grants: BTreeMap<PublicKey, (Scopes, Sequence)>,
}

impl AccountKeys {
    pub fn new(owner_key: PublicKey) -> Self {
        Self { owner_key, api_keys: BTreeMap::new(), grants: BTreeMap::new() }
    }
}

pub fn require_that(condition: bool, reason: RejectReason) -> Result<(), RejectReason> {
    if condition { Ok(()) } else { Err(reason) }
}

fn is_valid_text(text: &str) -> bool {
    (1..=MAX_TEXT_BYTES).contains(&text.len()) && !text.contains(char::is_control)
}

impl ReferenceShard {
    fn check_asset_and_account(
        &self,
        account: AccountId,
        asset: AssetId,
    ) -> Result<(), RejectReason> {
        require_that(self.assets.contains_key(&asset), UnknownAsset)?;
        require_that(self.is_registered(account), UnknownAccount)
    }

    fn check_credit(
        &self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), RejectReason> {
        require_that(amount.0 > 0, InvalidQuantity)?;
        require_that(self.ledger.can_credit(asset, amount.0), Overflow)?;
        self.check_asset_and_account(account, asset)
    }

    pub(super) fn check_debit(
        &self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), RejectReason> {
        require_that(amount.0 > 0, InvalidQuantity)?;
        require_that(amount.0 <= self.ledger.get_available(account, asset), InsufficientEscrow)
    }

    pub(super) fn register_account(
        &mut self,
        account: AccountId,
        owner_key: PublicKey,
    ) -> Result<(), RejectReason> {
        require_that(!self.is_registered(account), AlreadyRegistered)?;
        require_that(!owner_key.has_small_order(), InvalidKey)?;
        self.accounts.insert(account, AccountKeys::new(owner_key));
        Ok(())
    }

    pub(super) fn deposit_funds(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), RejectReason> {
        self.check_credit(account, asset, amount)?;
        self.ledger.credit(account, asset, amount.0);
        Ok(())
    }

    pub(super) fn withdraw_funds(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
        address: &str,
    ) -> Result<(), RejectReason> {
        self.check_not_frozen(account)?;
        self.check_debit(account, asset, amount)?;
        require_that(is_valid_text(address), InvalidAddress)?;
        self.ledger.debit(account, asset, amount.0);
        Ok(())
    }

    /// Returns the transfer's index.
    pub(super) fn send_transfer(
        &mut self,
        account: AccountId,
        asset: AssetId,
        amount: Amount,
        destination: ShardId,
    ) -> Result<u64, RejectReason> {
        self.check_not_frozen(account)?;
        self.check_debit(account, asset, amount)?;
        let is_listed = usize::from(destination.0) < self.shard_groups.len();
        require_that(is_listed && destination != self.shard, InvalidDestination)?;
        self.ledger.debit(account, asset, amount.0);
        let transfer_count = self.sent_transfer_counts.entry(destination).or_default();
        *transfer_count += 1;
        Ok(*transfer_count)
    }

    pub(super) fn receive_transfer(
        &mut self,
        account: AccountId,
        proof: &TransferProof,
        min_current_signers: usize,
    ) -> Result<(), RejectReason> {
        let listed =
            self.assets.iter().find(|(_, name)| name.eq_ignore_ascii_case(&proof.asset_name));
        let asset = *listed.ok_or(UnknownAsset)?.0;
        let amount_result = self.check_credit(account, asset, proof.amount);
        if self.rules_version < rules::RulesVersion::V6 {
            amount_result?;
        }
        self.check_asset_and_account(account, asset)?;
        let needs_no_proof = min_current_signers == 0
            && proof.is_from_state()
            && self.rules_version >= rules::RulesVersion::V6;
        let current_signer_count = if needs_no_proof {
            let is_known = usize::from(proof.source.0) < self.shard_groups.len();
            require_that(is_known && proof.source != self.shard, InvalidTransferProof)?;
            0
        } else {
            self.verify_proof(account, proof)?
        };
        if proof.is_refund() {
            let debit = proof.transfer_index - REFUND_INDEX_OFFSET;
            let is_lost = self.lost_sequences.iter().any(|range| range.contains(&debit));
            require_that(debit < self.sequence && !is_lost, InvalidTransferProof)?;
        }
        self.check_not_credited(proof)?;
        require_that(
            !self.returned_debits.contains(&(proof.source, proof.sequence)),
            TransferReturned,
        )?;
        require_that(current_signer_count >= min_current_signers, RetiredTransferSigners)?;
        amount_result?;
        self.received_transfers.insert((proof.source, proof.transfer_index));
        self.ledger.credit(account, asset, proof.amount.0);
        self.record_credit(account, asset, proof);
        Ok(())
    }

    pub(super) fn receive_approved_transfer(
        &mut self,
        account: AccountId,
        proof: &TransferProof,
        recovery_epoch: u64,
    ) -> Result<(), RejectReason> {
        require_that(self.sequence / RECOVERY_SEQUENCE_STEP == recovery_epoch, Superseded)?;
        self.receive_transfer(account, proof, 0)
    }

    /// Returns the number of the proof's signers that are in the current committee.
    pub(super) fn verify_proof(
        &self,
        account: AccountId,
        proof: &TransferProof,
    ) -> Result<usize, RejectReason> {
        let signers = self.find_signers(proof.source, &proof.certificate, proof.signer_epoch)?;
        require_that(proof.verify(account, self.shard, signers), InvalidTransferProof)?;
        Ok(self.count_current_signers(&proof.certificate, signers))
    }

    pub(super) fn move_by_plan(&mut self, plan: &MovePlan) -> Result<(), RejectReason> {
        let moved = MovedShard { shard: self.shard, source: self.group };
        let mut groups = plan.groups.iter();
        let ready = groups.find(|ready| ready.definition.shards.contains(&moved));
        let ReadinessCertificate { definition, signer_epoch, signatures } =
            ready.ok_or(RejectReason::ShardNotMovable)?;
        let is_certified = (self.committees.get(*signer_epoch as usize))
            .is_some_and(|signers| signers.verify_quorum(definition, signatures).is_ok());
        let is_later =
            definition.group > self.group && is_added_group_of_shard(definition.group, self.shard);
        require_that(is_certified && is_later, RejectReason::ShardNotMovable)?;
        self.group = definition.group;
        Ok(())
    }

    pub(super) fn find_signers(
        &self,
        source: ShardId,
        certificate: &SignedHeader,
        epoch: Epoch,
    ) -> Result<&Committee, RejectReason> {
        let first_group =
            self.shard_groups.get(usize::from(source.0)).ok_or(InvalidTransferProof)?;
        let group = certificate.header.group;
        let is_possible = group == *first_group || is_added_group_of_shard(group, source);
        require_that(is_possible, InvalidTransferProof)?;
        self.committees.get(epoch as usize).ok_or(FutureTransferEpoch)
    }

    pub(super) fn count_current_signers(
        &self,
        certificate: &SignedHeader,
        signers: &Committee,
    ) -> usize {
        let current = &self.committees[self.committees.len() - 1].operators;
        (certificate.signatures.iter())
            .filter(|share| current.contains(&signers.operators[share.operator.index()]))
            .count()
    }

    fn check_not_credited(&self, proof: &TransferProof) -> Result<(), RejectReason> {
        let id = (proof.source, proof.transfer_index);
        require_that(!self.received_transfers.contains(&id), TransferAlreadyCredited)
    }

    /// Returns the refund's index. `is_authorized` verifies `proof`.
    pub(super) fn return_transfer(&mut self, proof: &TransferProof) -> Result<u64, RejectReason> {
        self.check_not_credited(proof)?;
        self.returned_debits.insert((proof.source, proof.sequence));
        Ok(REFUND_INDEX_OFFSET + proof.sequence)
    }

    pub(super) fn collect_fees(
        &mut self,
        account: AccountId,
        asset: AssetId,
    ) -> Result<Amount, RejectReason> {
        self.check_asset_and_account(account, asset)?;
        Ok(Amount(self.ledger.collect_fees(account, asset)))
    }

    pub(super) fn set_key(
        &mut self,
        account: AccountId,
        api_key: ApiKey,
    ) -> Result<(), RejectReason> {
        let ApiKey { key, scopes } = api_key;
        let AccountKeys { owner_key, api_keys, grants } =
            self.accounts.get_mut(&account).ok_or(UnknownAccount)?;
        require_that(key != *owner_key && scopes != Scopes::default(), InvalidKey)?;
        require_that(!key.has_small_order(), InvalidKey)?;
        require_that(api_keys.contains_key(&key) || api_keys.len() < MAX_API_KEYS, TooManyKeys)?;
        api_keys.insert(key, scopes);
        if self.shard.0 == 0
            && let Some((granted, _)) = grants.get_mut(&key)
        {
            granted.read &= scopes.read;
            granted.trade &= scopes.trade;
            granted.withdraw &= scopes.withdraw;
            grants.retain(|_, grant| grant.0 != Scopes::default());
        }
        Ok(())
    }

    pub(super) fn revoke_key(
        &mut self,
        account: AccountId,
        key: PublicKey,
    ) -> Result<(), RejectReason> {
        let keys = self.accounts.get_mut(&account).ok_or(UnknownAccount)?;
        require_that(key != keys.owner_key, InvalidKey)?;
        keys.grants.remove(&key);
        require_that(keys.api_keys.remove(&key).is_some(), UnknownKey)
    }

    pub(super) fn add_asset(&mut self, asset: AssetId, name: &str) -> Result<(), RejectReason> {
        let is_listed = self
            .assets
            .iter()
            .any(|(id, listed)| *id == asset || listed.eq_ignore_ascii_case(name));
        require_that(!is_listed, AlreadyListed)?;
        require_that(is_valid_text(name), InvalidListing)?;
        self.assets.insert(asset, name.to_owned());
        Ok(())
    }

    pub(super) fn add_pair(
        &mut self,
        market: &Market,
        rules: MarketRules,
        predecessor: Option<PairId>,
    ) -> Result<(), RejectReason> {
        let name = market.name.to_ascii_uppercase();
        let namesake = self.markets.iter().find(|listed| listed.name.eq_ignore_ascii_case(&name));
        let shard_count = self.shard_groups.len();
        let is_name_shard = pair_name::compute_name_shard(&name, shard_count) == self.shard;
        if self.rules_version >= rules::RulesVersion::V5
            && market.shard != self.shard
            && is_name_shard
        {
            let holder = *self.reserved_names.get(&name).unwrap_or(&market.shard);
            require_that(namesake.is_none() && holder == market.shard, AlreadyListed)?;
            require_that(
                is_valid_text(&name) && usize::from(holder.0) < shard_count,
                InvalidListing,
            )?;
            self.reserved_names.insert(name, holder);
            return Ok(());
        }
        require_that(!self.reserved_names.contains_key(&name), AlreadyListed)?;
        let is_listed = (self.markets.iter()).any(|listed| {
            let is_retired = Some(listed.pair) == predecessor
                || self.controls.delisted_pairs.contains(&listed.pair);
            listed.pair == market.pair
                || (!is_retired && listed.name.eq_ignore_ascii_case(&market.name))
        });
        require_that(!is_listed, AlreadyListed)?;
        let is_valid = is_valid_text(&market.name)
            && market.shard == self.shard
            && market.base != market.quote
            && [market.base, market.quote].iter().all(|asset| self.assets.contains_key(asset));
        let default = Protection { band_ppm: self.default_band_ppm, ..Protection::default() };
        let protection = predecessor.map_or(default, |pair| self.listings[&pair].protection);
        let listing =
            Listing::new(market, rules, protection).filter(|_| is_valid).ok_or(InvalidListing)?;
        require_that(rules.is_valid(), InvalidRules)?;
        self.markets.push(market.clone());
        self.listings.insert(market.pair, listing);
        Ok(())
    }
}

fn is_added_group_of_shard(group: GroupId, shard: ShardId) -> bool {
    u32::from(group.0) == 10_000 + u32::from(shard.0) || (20_000..21_000).contains(&group.0)
}
