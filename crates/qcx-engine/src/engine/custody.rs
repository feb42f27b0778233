//! Deposits, withdrawals, transfers between shards and the collection of fees.

use super::{ActionResult, ShardEngine, reject_if};
use crate::account::AccountIndex;
use crate::market::is_valid_text;
use crate::metering::SIGNATURE_WORK;
use crate::state::TransferChannel;
use qcx_protocol::capability::Capability;
use qcx_protocol::custody::compute_withdrawal_digest;
use qcx_protocol::event::{Event, MIN_CLOCK_NUMBER};
use qcx_protocol::funds::{RecentDebit, TransferId};
use qcx_protocol::header::SignedHeader;
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::request::Request;
use qcx_protocol::transfer::{REFUND_INDEX_OFFSET, TransferProof};
use qcx_protocol::{
    AccountId, Amount, AssetId, Committee, Epoch, OrderNumber, ShardId, compute_recovery_epoch,
};
use triomphe::Arc;

impl ShardEngine {
    /// Finds a listed asset by name, ignoring ASCII case.
    pub fn find_asset(&self, name: &str) -> Option<AssetId> {
        let mut assets = self.markets.catalog().list_assets(&self.venue);
        assets.find(|(_, listed)| listed.eq_ignore_ascii_case(name)).map(|(asset, _)| asset)
    }

    fn check_recipient(
        &self,
        index: AccountIndex,
        asset: AssetId,
    ) -> Result<AccountId, RejectReason> {
        reject_if(
            !self.markets.catalog().has_asset(&self.venue, asset),
            RejectReason::UnknownAsset,
        )?;
        reject_if(self.accounts[index].owner_key.is_none(), RejectReason::UnknownAccount)?;
        Ok(self.accounts[index].id)
    }

    fn check_credit(
        &self,
        index: AccountIndex,
        asset: AssetId,
        amount: Amount,
    ) -> Result<AccountId, RejectReason> {
        reject_if(amount == Amount::ZERO, RejectReason::InvalidQuantity)?;
        reject_if(!self.ledger.can_deposit(asset, amount.0), RejectReason::Overflow)?;
        self.check_recipient(index, asset)
    }

    fn check_debit(
        &self,
        index: AccountIndex,
        asset: AssetId,
        amount: Amount,
    ) -> Result<AccountId, RejectReason> {
        let account = self.accounts[index].id;
        reject_if(amount == Amount::ZERO, RejectReason::InvalidQuantity)?;
        let available = self.ledger.get_available(Some(account), asset);
        reject_if(amount.0 > available, RejectReason::InsufficientEscrow)?;
        Ok(account)
    }

    pub(super) fn deposit_escrow(
        &mut self,
        index: AccountIndex,
        asset: AssetId,
        amount: Amount,
    ) -> ActionResult {
        let account = self.check_credit(index, asset, amount)?;
        self.ledger.deposit(account, asset, amount.0);
        Ok(Outcome::Applied)
    }

    pub(super) fn reverse_deposit(
        &mut self,
        index: AccountIndex,
        asset: AssetId,
        amount: Amount,
    ) -> ActionResult {
        let account = self.check_debit(index, asset, amount)?;
        self.ledger.withdraw(account, asset, amount.0);
        Ok(Outcome::Applied)
    }

    pub(super) fn withdraw_escrow(
        &mut self,
        index: AccountIndex,
        number: OrderNumber,
        asset: AssetId,
        amount: Amount,
        address: &str,
    ) -> ActionResult {
        reject_if(self.accounts[index].is_frozen, RejectReason::AccountFrozen)?;
        let account = self.check_debit(index, asset, amount)?;
        reject_if(!is_valid_text(address), RejectReason::InvalidAddress)?;
        self.ledger.withdraw(account, asset, amount.0);
        let digest = compute_withdrawal_digest(self.sequence, number, asset, amount, address);
        self.record_withdrawal(index, digest);
        Ok(Outcome::Applied)
    }

    fn get_channel_mut(&mut self, peer: ShardId) -> &mut TransferChannel {
        Arc::make_mut(&mut self.transfers).entry(peer).or_default()
    }

    pub(super) fn check_destination(&self, destination: ShardId) -> Result<(), RejectReason> {
        let is_unknown = self.venue.genesis.get_group(destination).is_none();
        reject_if(is_unknown || destination == self.shard, RejectReason::InvalidDestination)
    }

    pub(super) fn send_transfer(
        &mut self,
        index: AccountIndex,
        number: OrderNumber,
        destination: ShardId,
        asset: AssetId,
        amount: Amount,
    ) -> ActionResult {
        reject_if(self.accounts[index].is_frozen, RejectReason::AccountFrozen)?;
        let account = self.check_debit(index, asset, amount)?;
        self.check_destination(destination)?;
        let listed = self.markets.catalog().list_assets(&self.venue).find(|&(id, _)| id == asset);
        let asset_name = listed.ok_or(RejectReason::UnknownAsset)?.1.clone();
        self.ledger.withdraw(account, asset, amount.0);
        let channel = self.get_channel_mut(destination);
        channel.sent_count += 1;
        let (transfer_index, sequence) = (channel.sent_count, self.sequence);
        let debit = RecentDebit { number, sequence, destination, transfer_index, asset, amount };
        self.record_debit(index, debit);
        Ok(Outcome::TransferredOut { transfer_index, asset_name })
    }

    /// A rejection leaves the transfer uncredited, so its proof works under a new event number.
    pub(super) fn credit_transfer(
        &mut self,
        index: AccountIndex,
        proof: &TransferProof,
        is_approved: bool,
    ) -> ActionResult {
        let asset = self.find_asset(&proof.asset_name).ok_or(RejectReason::UnknownAsset)?;
        let account = match self.has_capability(Capability::CreditedBeforeOverflow) {
            true => self.check_recipient(index, asset)?,
            false => self.check_credit(index, asset, proof.amount)?,
        };
        let is_confirmed = is_approved
            && proof.is_from_state()
            && self.has_capability(Capability::CustodyFromState);
        let (is_valid, is_current) = if is_confirmed {
            (self.check_destination(proof.source).is_ok(), false)
        } else {
            self.verify_transfer_proof(account, proof)?
        };
        // A disaster recovery can lose a debit and keep its return.
        let lacks_debit = (proof.transfer_index.checked_sub(REFUND_INDEX_OFFSET))
            .is_some_and(|debit_sequence| !self.has_sequence(debit_sequence));
        reject_if(!is_valid || lacks_debit, RejectReason::InvalidTransferProof)?;
        reject_if(self.is_credited(proof.get_id()), RejectReason::TransferAlreadyCredited)?;
        let is_returned = self.returned_debits.contains(&(proof.source, proof.sequence));
        reject_if(is_returned, RejectReason::TransferReturned)?;
        reject_if(!is_current && !is_approved, RejectReason::RetiredTransferSigners)?;
        self.check_credit(index, asset, proof.amount)?;
        self.ledger.deposit(account, asset, proof.amount.0);
        self.get_channel_mut(proof.source).credited_indexes.insert(proof.transfer_index);
        self.record_credit(index, asset, proof);
        Ok(Outcome::Applied)
    }

    /// Returns whether `proof` is valid, and whether its signers are current.
    fn verify_transfer_proof(
        &mut self,
        account: AccountId,
        proof: &TransferProof,
    ) -> Result<(bool, bool), RejectReason> {
        let signers = self.find_signers(proof.source, &proof.certificate, proof.signer_epoch)?;
        let is_valid = proof.verify(account, self.shard, signers);
        let is_current = self.has_current_signers(&proof.certificate, signers);
        self.meter.add_work(proof.certificate.signatures.len() as u64 * SIGNATURE_WORK);
        Ok((is_valid, is_current))
    }

    pub(super) fn credit_approved_transfer(
        &mut self,
        index: AccountIndex,
        proof: &TransferProof,
        recovery_epoch: u64,
    ) -> ActionResult {
        reject_if(
            recovery_epoch != compute_recovery_epoch(self.sequence),
            RejectReason::Superseded,
        )?;
        self.credit_transfer(index, proof, true)
    }

    /// Returns the committee of `signer_epoch`, if `certificate` is from the group of `source`.
    pub(super) fn find_signers(
        &self,
        source: ShardId,
        certificate: &SignedHeader,
        signer_epoch: Epoch,
    ) -> Result<&Committee, RejectReason> {
        let is_wrong_group = !self.venue.genesis.can_host_shard(certificate.header.group, source);
        reject_if(is_wrong_group, RejectReason::InvalidTransferProof)?;
        self.committees.get(signer_epoch as usize).ok_or(RejectReason::FutureTransferEpoch)
    }

    pub(super) fn has_current_signers(
        &self,
        certificate: &SignedHeader,
        signers: &Committee,
    ) -> bool {
        (self.committees.last())
            .is_some_and(|current| signers.has_current_signers(&certificate.signatures, current))
    }

    pub(super) fn is_credited(&self, TransferId { source, transfer_index }: TransferId) -> bool {
        let channel = self.transfers.get(&source);
        channel.is_some_and(|channel| channel.credited_indexes.contains(transfer_index))
    }

    /// An unregistered account has no key here, and a return can only restore its own escrow. Any
    /// holder of the proof can then sign, so it must not use the low numbers of withdrawals.
    pub(super) fn may_return_transfer(
        &self,
        request: &Request,
        event: &Event,
        proof: &TransferProof,
    ) -> bool {
        let account = self.find_account(request.account).map(|index| &self.accounts[index]);
        let may_sign = match account.filter(|account| account.owner_key.is_some()) {
            Some(account) => account.may_cross_shards(&request.key, event),
            None => {
                event.number.0 >= MIN_CLOCK_NUMBER
                    || !self.has_capability(Capability::ReturnNumberZone)
            }
        };
        may_sign
            && !proof.is_refund()
            && self.find_signers(proof.source, &proof.certificate, proof.signer_epoch).is_ok_and(
                |signers| {
                    proof.verify(request.account, self.shard, signers)
                        && self.has_current_signers(&proof.certificate, signers)
                },
            )
    }

    /// `may_return_transfer` has verified `proof`. It succeeds again for a returned transfer,
    /// because an unregistered sender cannot look up a receipt that it has lost.
    pub(super) fn return_transfer(&mut self, proof: &TransferProof) -> ActionResult {
        reject_if(self.is_credited(proof.get_id()), RejectReason::TransferAlreadyCredited)?;
        let transfer_index = REFUND_INDEX_OFFSET.checked_add(proof.sequence);
        let transfer_index = transfer_index.ok_or(RejectReason::InvalidTransferProof)?;
        Arc::make_mut(&mut self.returned_debits).insert((proof.source, proof.sequence));
        Ok(Outcome::TransferredOut { transfer_index, asset_name: proof.asset_name.clone() })
    }

    pub(super) fn collect_fees(&mut self, index: AccountIndex, asset: AssetId) -> ActionResult {
        let account = self.check_recipient(index, asset)?;
        let amount = self.ledger.get_available(None, asset);
        if let Some(fee_slot) = self.ledger.find_slot(None, asset) {
            self.ledger.transfer(fee_slot, Some(account), amount);
        }
        Ok(Outcome::FeesCollected { amount: Amount(amount) })
    }
}
