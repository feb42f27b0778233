//! A plain matcher for one shard. Authorization is the caller's concern: every event that reaches
//! [`ReferenceShard::execute_event`] is taken to be authorized.

mod authorization;
mod book;
mod controls;
mod entries;
mod fees;
mod guards;
mod ledger;
mod listing;
mod placement;
mod protection;
mod queries;
mod requests;
mod stops;
mod tags;
mod timers;
mod venue;

pub(crate) use ledger::is_nonzero;

use book::{Book, OrderId, RestingOrder};
use controls::{Controls, Setting};
use entries::EntryHistory;
use foldhash::HashMap;
use ledger::Ledger;
use listing::Listing;
use protection::RecentPrices;
use qcx_protocol::condition::Condition;
use qcx_protocol::custody::compute_withdrawal_digest;
use qcx_protocol::event::{Action, Authorizer, Event, Order};
use qcx_protocol::fees::FeeRates;
use qcx_protocol::funds::RecentDebit;
use qcx_protocol::genesis::Market;
use qcx_protocol::outcome::{Outcome, Record, RejectReason, RemovalCause};
use qcx_protocol::query::OpenOrder;
use qcx_protocol::rules::{MarketRules, MarketStatus, RulesVersion};
use qcx_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use venue::{AccountKeys, require_that};

/// The result of one event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Execution {
    pub sequence: Sequence,
    pub outcome: Outcome,
    /// The `MakerFill`, `Rebate` and `OrderRemoved` records that the event caused, in execution order.
    pub notifications: Vec<(AccountId, Record)>,
    /// The records that follow the event's own, including those of the stops that it triggered.
    pub later_records: Vec<(AccountId, Record)>,
}

#[derive(Clone, Debug)]
pub struct ReferenceShard {
    shard: ShardId,
    rules_version: RulesVersion,
    initial_rules: RulesVersion,
    /// The group to which the shard last moved, or that of the genesis.
    group: GroupId,
    shard_groups: Vec<GroupId>,
    /// From genesis to the current block.
    committees: Vec<Committee>,
    controls: Controls,
    assets: BTreeMap<AssetId, String>,
    /// The genesis markets of all shards, then the markets listed in this shard.
    markets: Vec<Market>,
    /// Each upper-case pair name that this shard has reserved, with the shard that may list it.
    reserved_names: BTreeMap<String, ShardId>,
    listings: HashMap<PairId, Listing>,
    /// The band of a pair that is listed after genesis.
    default_band_ppm: u32,
    recent_prices: HashMap<PairId, RecentPrices>,
    /// Those of the current event and of the stops that it has triggered.
    traded_prices: BTreeSet<(PairId, Price)>,
    book: Book,
    ledger: Ledger,
    accounts: HashMap<AccountId, AccountKeys>,
    entry_histories: HashMap<AccountId, EntryHistory>,
    fee_tiers: HashMap<AccountId, FeeRates>,
    /// Unbounded, unlike the engine's window, so the reference has no deduplication floor.
    used_numbers: HashMap<(AccountId, Authorizer), BTreeSet<OrderNumber>>,
    tag_ids: HashMap<AccountId, Vec<String>>,
    /// The index and the last executed number of each stream. Unlike the engine, it evicts none.
    streams: HashMap<(AccountId, Authorizer, u64), (u64, Option<OrderNumber>)>,
    sent_transfer_counts: HashMap<ShardId, u64>,
    received_transfers: BTreeSet<(ShardId, u64)>,
    /// The source and sequence number of each debit that this shard has returned.
    returned_debits: BTreeSet<(ShardId, Sequence)>,
    /// The sequence numbers that disaster recoveries have skipped.
    lost_sequences: Vec<RangeInclusive<Sequence>>,
    /// By account and bot. The switch without a bot covers the whole account.
    dead_man_deadlines: BTreeMap<(AccountId, Option<u8>), Timestamp>,
    /// The bot of each executed event that names one.
    bots: HashMap<OrderId, u8>,
    /// The balance of each used scan budget, after the event with this sequence number.
    /// `None` is the key of the shard's budget.
    scan_balances: HashMap<Option<AccountId>, (u64, Sequence)>,
    time: Timestamp,
    sequence: Sequence,
    notifications: Vec<(AccountId, Record)>,
    /// The record that follows the outcome of the order that is executing.
    annotation: Option<(AccountId, Record)>,
}

impl ReferenceShard {
    pub fn new(genesis: &Genesis, shard: ShardId) -> Self {
        let listings =
            (genesis.markets.iter()).filter(|market| market.shard == shard).filter_map(|market| {
                let protection = genesis.get_initial_protection(market.pair);
                Some((market.pair, Listing::new(market, MarketRules::default(), protection)?))
            });
        Self {
            shard,
            rules_version: genesis.get_initial_rules(),
            initial_rules: genesis.get_initial_rules(),
            group: genesis.shard_groups[usize::from(shard.0)],
            shard_groups: genesis.shard_groups.clone(),
            committees: vec![Committee::from_genesis(genesis)],
            controls: Controls::new(genesis),
            assets: (0..).map(AssetId).zip(genesis.assets.iter().cloned()).collect(),
            markets: genesis.markets.clone(),
            reserved_names: BTreeMap::new(),
            listings: listings.collect(),
            default_band_ppm: genesis.dynamic_bands.as_ref().map_or(0, |bands| bands.default_ppm),
            recent_prices: HashMap::default(),
            traded_prices: BTreeSet::new(),
            book: Book::default(),
            ledger: Ledger::default(),
            accounts: HashMap::default(),
            entry_histories: HashMap::default(),
            fee_tiers: HashMap::default(),
            used_numbers: HashMap::default(),
            tag_ids: HashMap::default(),
            streams: HashMap::default(),
            sent_transfer_counts: HashMap::default(),
            received_transfers: BTreeSet::new(),
            returned_debits: BTreeSet::new(),
            lost_sequences: Vec::new(),
            dead_man_deadlines: BTreeMap::new(),
            bots: HashMap::default(),
            scan_balances: HashMap::default(),
            time: Timestamp::ZERO,
            sequence: 0,
            notifications: Vec::new(),
            annotation: None,
        }
    }

    /// Sets the committees from genesis to the one that orders the following events.
    pub fn set_committees(&mut self, committees: &[Committee]) {
        committees.clone_into(&mut self.committees);
    }

    /// Applies the anchor block of a disaster recovery, after `set_committees` for that block.
    pub fn skip_lost_sequences(&mut self) {
        let last_lost = (self.committees.len() as u64 - 1) * qcx_protocol::RECOVERY_SEQUENCE_STEP;
        if self.rules_version >= RulesVersion::V4
            && self.lost_sequences.iter().any(|range| {
                *range.end() >= last_lost
                    && range.end().is_multiple_of(qcx_protocol::RECOVERY_SEQUENCE_STEP)
            })
        {
            return;
        }
        let first_lost = self.sequence + 1;
        self.sequence =
            compute_recovered_sequence(self.sequence, self.committees.len() as Epoch - 1);
        self.lost_sequences.push(first_lost..=self.sequence);
    }

    /// Assigns the event `number`, which has not executed yet, to `bot`.
    pub fn assign_bot(&mut self, account: AccountId, number: OrderNumber, bot: u8) {
        self.bots.insert((account, number), bot);
    }

    /// Executes `event` at the time of the last `advance_time`. Returns `None`, and changes nothing,
    /// if its number is already used.
    pub fn execute_event(&mut self, account: AccountId, event: &Event) -> Option<Execution> {
        let used_numbers = self.used_numbers.entry((account, event.action.authorizer()));
        if !used_numbers.or_default().insert(event.number) {
            return None;
        }
        self.sequence += 1;
        let outcome = self.apply_action(account, event).unwrap_or_else(Outcome::Rejected);
        let notifications = std::mem::take(&mut self.notifications);
        let (sequence, mut later_records) = (self.sequence, Vec::from_iter(self.annotation.take()));
        later_records.extend(self.execute_stops());
        Some(Execution { sequence, outcome, notifications, later_records })
    }

    fn apply_action(&mut self, account: AccountId, event: &Event) -> Result<Outcome, RejectReason> {
        let id = (account, event.number);
        match event.action {
            Action::Place(order) => return self.place_order(id, order, None, None),
            Action::BuyWithQuote { pair, amount, self_trade } => {
                require_that(
                    self.rules_version >= RulesVersion::V2,
                    RejectReason::UnsupportedAction,
                )?;
                let order = Order::new_market_buy(pair, Quantity(u64::MAX), self_trade);
                return self.place_order(id, order, None, Some(amount.0));
            }
            Action::Replace { target, order } => {
                return self.place_order(id, order, Some(target), None);
            }
            Action::ConditionalReplace { target, order, open_quantity } => {
                self.find_listing(order.pair)?;
                if self.find_target(account, order.pair, target)?.open_quantity != open_quantity {
                    return Err(RejectReason::TargetChanged);
                }
                return self.place_order(id, order, Some(target), None);
            }
            Action::PlaceStop(ref placement) => {
                require_that(
                    self.rules_version >= RulesVersion::V5,
                    RejectReason::UnsupportedAction,
                )?;
                return self.place_stop(id, placement);
            }
            Action::Cancel { pair, target } => {
                return self.reduce_target(account, pair, target, Quantity(u64::MAX));
            }
            Action::Reduce { pair, target, quantity } => {
                return self.reduce_target(account, pair, target, quantity);
            }
            #[cfg(feature = "next-rules")]
            Action::Echo(value) => return Ok(Outcome::Echoed(value)),
            Action::CancelAll { pair } => return self.cancel_orders(account, pair),
            Action::TransferOut { destination, asset, amount } => {
                let transfer_index = self.send_transfer(account, asset, amount, destination)?;
                let (number, sequence) = (event.number, self.sequence);
                let debit =
                    RecentDebit { number, sequence, destination, transfer_index, asset, amount };
                self.record_debit(account, debit);
                let asset_name = self.assets[&asset].clone();
                return Ok(Outcome::TransferredOut { transfer_index, asset_name });
            }
            ref action if let Some(condition) = event.envelope.condition => {
                self.apply_conditional_action(account, condition, action)?
            }
            // The engine skips these, so a record of their execution is a violation.
            Action::NoOperation | Action::Unrecognized(_) => {
                return Err(RejectReason::UnsupportedAction);
            }
            Action::ReturnTransfer(ref proof) => {
                let transfer_index = self.return_transfer(proof)?;
                let asset_name = proof.asset_name.clone();
                return Ok(Outcome::TransferredOut { transfer_index, asset_name });
            }
            // This record omits the proof on which its outcome depends.
            Action::TransferBack { .. } => return Err(RejectReason::UnsupportedAction),
            Action::CollectFees { asset } => {
                return Ok(Outcome::FeesCollected { amount: self.collect_fees(account, asset)? });
            }
            Action::Register { owner_key } => self.register_account(account, owner_key)?,
            Action::Deposit { asset, amount } => self.deposit_funds(account, asset, amount)?,
            Action::Withdraw { asset, amount, ref address } => {
                self.withdraw_funds(account, asset, amount, address)?;
                let (sequence, number) = (self.sequence, event.number);
                let digest = compute_withdrawal_digest(sequence, number, asset, amount, address);
                self.record_withdrawal(account, digest);
            }
            Action::TransferIn(ref proof) => self.receive_transfer(account, proof, WEAK_QUORUM)?,
            Action::ApprovedTransferIn(ref proof) => {
                self.receive_approved_transfer(account, proof, 0)?
            }
            Action::SetKey(api_key) => self.set_key(account, api_key)?,
            Action::RevokeKey { key } => self.revoke_key(account, key)?,
            Action::GrantKey(api_key) => self.grant_key(account, api_key)?,
            Action::AuthorizeEntry(destination) => {
                let keys = self.authorize_entry(account, destination)?;
                return Ok(Outcome::EntryAuthorized(keys.into()));
            }
            Action::EnterShard(ref proof) => self.enter_shard(account, proof)?,
            Action::SetDeadManSwitch { timeout_ms } => {
                self.set_dead_man_switch((account, self.bots.get(&id).copied()), timeout_ms)
            }
            Action::ActivateRules { version } => {
                require_that(
                    version > self.rules_version.into(),
                    RejectReason::RulesAlreadyActive,
                )?;
                let max_version = self.rules_version.to_number().max(5) + 1;
                require_that(version.0 <= max_version, RejectReason::UnsupportedAction)?;
                if self.rules_version < RulesVersion::V5 && version.0 >= 6 {
                    self.assume_owner_replacements();
                }
                // A later release applies a version that this one lacks. The matcher then goes on
                // with its latest rules, so the checker reports any result that the version changes.
                self.rules_version =
                    RulesVersion::from_number(version.0).unwrap_or(RulesVersion::LATEST);
            }
            Action::PruneHistory(_) => {}
            Action::MoveShard => {
                let is_movable = (RulesVersion::V2..RulesVersion::V5).contains(&self.rules_version);
                require_that(is_movable && !self.group.is_added(), RejectReason::ShardNotMovable)?;
                self.group = self.shard.to_dedicated_group();
            }
            Action::MoveShards(ref plan) => self.move_by_plan(plan)?,
            Action::ListAsset { asset, ref name } => self.add_asset(asset, name)?,
            Action::ListPair { ref market, ref rules } => self.add_pair(market, **rules, None)?,
            Action::SetRules { pair, ref rules, ref expected_rules } => {
                self.set_rules(pair, **rules, expected_rules.as_deref(), None)?
            }
            _ if self.rules_version == RulesVersion::V1 => {
                return Err(RejectReason::UnsupportedAction);
            }
            Action::SetVenueStatus { status, proposed_at } => {
                self.set_venue_status(status, proposed_at)?
            }
            Action::SettleDebits(range) => self.settle_debits(account, range),
            Action::SetFeeTier(change) => self.set_fee_tier(account, change)?,
            Action::SetProtection(ref change) => self.set_protection(change)?,
            Action::DelistPair { pair } => self.delist_pair(pair)?,
            Action::ChangeTickSize { pair, successor, tick_size } => {
                self.change_tick_size(pair, successor, tick_size)?
            }
            Action::SetAdministrators { ref authority, proposed_at } => {
                self.accept_authority(Authorizer::Administrators, authority, proposed_at)?;
                self.controls.authorities.administrators.clone_from(authority);
            }
            Action::SetCustodians { ref authority, proposed_at } => {
                self.accept_authority(Authorizer::Custodians, authority, proposed_at)?;
                self.controls.authorities.custodians.clone_from(authority);
            }
            Action::SetFrozen { is_frozen, proposed_at } => {
                self.set_frozen(account, is_frozen, proposed_at)?
            }
            Action::SetOwnerKey { owner_key, proposed_at } => {
                self.set_owner_key(account, owner_key, proposed_at, false)?
            }
            Action::ReverseDeposit { asset, amount } => {
                self.check_debit(account, asset, amount)?;
                self.ledger.debit(account, asset, amount.0);
            }
        }
        Ok(Outcome::Applied)
    }

    fn apply_conditional_action(
        &mut self,
        account: AccountId,
        condition: Condition,
        action: &Action,
    ) -> Result<(), RejectReason> {
        let has_controls = self.rules_version >= RulesVersion::V2;
        match (condition, action) {
            (Condition::OwnerKey(key), &Action::Deposit { asset, amount }) => {
                let is_owner = self.accounts.get(&account).is_none_or(|keys| keys.owner_key == key);
                let reason = if self.rules_version < RulesVersion::V5 {
                    RejectReason::AlreadyRegistered
                } else {
                    RejectReason::WrongOwner
                };
                require_that(is_owner, reason)?;
                self.deposit_funds(account, asset, amount)
            }
            (Condition::ProposedAt(time), &Action::Register { owner_key })
                if self.has_entered_as(account, owner_key, time) =>
            {
                Ok(())
            }
            (Condition::ProposedAt(time), &Action::Register { owner_key }) => {
                self.register_account(account, owner_key)?;
                if has_controls {
                    self.record_change(Setting::OwnerKey(account), time);
                }
                Ok(())
            }
            (Condition::ProposedAt(time), Action::SetRules { pair, rules, expected_rules }) => {
                self.set_rules(*pair, **rules, expected_rules.as_deref(), Some(time))
            }
            (Condition::RecoveryEpoch(epoch), Action::ApprovedTransferIn(proof)) => {
                self.receive_approved_transfer(account, proof, epoch)
            }
            (Condition::ExistingAccount, &Action::SetOwnerKey { owner_key, proposed_at })
                if has_controls =>
            {
                self.set_owner_key(account, owner_key, proposed_at, true)
            }
            _ => Err(RejectReason::UnsupportedAction),
        }
    }

    /// Returns the listing of a pair that is not halted, with the venue's status applied.
    fn find_listing(&self, pair: PairId) -> Result<Listing, RejectReason> {
        let listing = self.apply_venue_status(self.find_current_listing(pair)?);
        require_that(listing.rules.status != MarketStatus::Halted, RejectReason::MarketHalted)?;
        Ok(listing)
    }

    fn find_target(
        &self,
        account: AccountId,
        pair: PairId,
        target: OrderNumber,
    ) -> Result<OpenOrder, RejectReason> {
        self.find_listing(pair)?;
        let order = self.book.get_order((account, target));
        order.filter(|order| order.pair == pair).ok_or(RejectReason::UnknownTarget)
    }

    fn reduce_target(
        &mut self,
        account: AccountId,
        pair: PairId,
        target: OrderNumber,
        quantity: Quantity,
    ) -> Result<Outcome, RejectReason> {
        let order = self.find_target(account, pair, target)?;
        require_that(quantity.0 > 0, RejectReason::InvalidQuantity)?;
        let cancelled_quantity = quantity.min(order.open_quantity);
        let order = self.remove_quantity((account, target), cancelled_quantity).order;
        Ok(Outcome::Reduced { cancelled_quantity, open_quantity: order.open_quantity })
    }

    fn cancel_orders(&mut self, account: AccountId, pair: PairId) -> Result<Outcome, RejectReason> {
        self.find_listing(pair)?;
        let orders = self.book.list_orders_in_pair(account, pair);
        for order in &orders {
            self.remove_quantity((account, order.number), order.open_quantity);
        }
        Ok(Outcome::CancelledAll { order_count: orders.len() as u64 })
    }

    /// Returns the escrow that `resting` reserves while its open quantity is `quantity`.
    fn compute_reserve(&self, resting: &RestingOrder, quantity: Quantity) -> u128 {
        let OpenOrder { pair, side, price, .. } = resting.order;
        let (price, fee_ppm) = (resting.trigger)
            .map_or((price, resting.rates.maker_fee_ppm), |trigger| {
                (trigger.reserved_price, trigger.reserved_fee_ppm)
            });
        (self.listings[&pair].compute_cost(side, price, quantity, fee_ppm))
            .expect("validation rejects an order whose cost overflows")
    }

    fn insert_order(&mut self, account: AccountId, resting: RestingOrder) {
        let OpenOrder { pair, side, open_quantity, .. } = resting.order;
        let reserve = self.compute_reserve(&resting, open_quantity);
        self.ledger.reserve(account, self.listings[&pair].get_escrow_asset(side), reserve);
        self.book.insert_order(account, resting);
    }

    /// Removes `quantity` from an open order, releases its escrow, and returns the order's new value.
    fn remove_quantity(&mut self, id: OrderId, quantity: Quantity) -> RestingOrder {
        let resting = self.book.reduce_order(id, quantity);
        let OpenOrder { pair, side, open_quantity, .. } = resting.order;
        let amount = self.compute_reserve(&resting, Quantity(open_quantity.0 + quantity.0))
            - self.compute_reserve(&resting, open_quantity);
        self.ledger.release(id.0, self.listings[&pair].get_escrow_asset(side), amount);
        resting
    }

    /// Cancels an open order on the shard's initiative and notifies `account`.
    fn remove_order(&mut self, account: AccountId, order: OpenOrder, cause: RemovalCause) {
        let OpenOrder { number, pair, open_quantity: quantity, .. } = order;
        self.remove_quantity((account, number), quantity);
        let sequence = self.sequence;
        let record = Record::OrderRemoved { sequence, pair, order: number, quantity, cause };
        self.notifications.push((account, record));
    }
}
