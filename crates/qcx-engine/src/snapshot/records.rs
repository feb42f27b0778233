//! The records of which snapshot formats consist, and their conversions from and to the state.
//!
//! A record that a release has written never changes: new data needs a type with the next version.
//! The state's own types are free to change. The exceptions are the values that records embed:
//! `NumberSet`, `ZoneState`, `RecentTags`, `ScanBudget`, `LatestProposal`, `GrantState`,
//! `FeeTierState`, `ProtectionState`, `Stop` and the protocol's types.

use crate::account::{Account, Settings};
use crate::book::{FeeRate, OrderKind, RestingOrder, Slot};
use crate::collections::NumberSet;
use crate::controls::{AccountControlState, LatestProposal, ShardControlState};
use crate::ledger::BalanceEntry;
use crate::market::Catalog;
use crate::metering::AccountScanBudget;
use crate::number_zones::ZoneState;
use crate::state::{ShardState, TransferChannel};
use crate::stops::{Stop, StopTable};
use crate::tags::RecentTags;
use crate::waiting::WaitingSlots;
use qcx_protocol::controls::Authorities;
use qcx_protocol::event::{ApiKey, Authorizer, Side};
use qcx_protocol::rules::{Listing, MarketStatus};
use qcx_protocol::{
    AccountId, AssetId, OrderNumber, PairId, PublicKey, RequestPart, Sequence, ShardId, Timestamp,
};
use serde::{Deserialize, Serialize};
use std::borrow::Cow::{self, Borrowed};
use std::collections::{BTreeMap, BTreeSet};
use triomphe::Arc;

#[derive(Serialize, Deserialize)]
pub(super) struct CatalogV1<'a> {
    added_assets: Cow<'a, BTreeMap<AssetId, String>>,
    listings: Cow<'a, [Listing]>,
}

impl<'a> CatalogV1<'a> {
    pub fn from_state(catalog: &'a Catalog) -> Self {
        Self {
            added_assets: Borrowed(&catalog.added_assets),
            listings: Borrowed(&catalog.listings),
        }
    }

    pub fn into_state(self) -> Arc<Catalog> {
        let (added_assets, listings) = (self.added_assets.into_owned(), self.listings.into_owned());
        Arc::new(Catalog { added_assets, listings })
    }
}

/// Lacks `ShardControlState::rules_proposals`.
#[derive(Serialize, Deserialize)]
pub(super) struct ControlsV1 {
    venue_status: MarketStatus,
    authorities: Option<Arc<Authorities>>,
    authority_change_count: u64,
    delisted_pairs: Arc<BTreeSet<PairId>>,
    status_proposal: LatestProposal,
    custodians_proposal: LatestProposal,
    administrators_proposal: LatestProposal,
}

impl ControlsV1 {
    pub fn from_state(controls: &ShardControlState) -> Self {
        Self {
            venue_status: controls.venue_status,
            authorities: controls.authorities.clone(),
            authority_change_count: controls.authority_change_count,
            delisted_pairs: controls.delisted_pairs.clone(),
            status_proposal: controls.status_proposal,
            custodians_proposal: controls.custodians_proposal,
            administrators_proposal: controls.administrators_proposal,
        }
    }

    pub fn into_state(self) -> ShardControlState {
        ShardControlState {
            venue_status: self.venue_status,
            authorities: self.authorities,
            authority_change_count: self.authority_change_count,
            delisted_pairs: self.delisted_pairs,
            status_proposal: self.status_proposal,
            custodians_proposal: self.custodians_proposal,
            administrators_proposal: self.administrators_proposal,
            ..ShardControlState::default()
        }
    }
}

/// The part of an account that rules version 1 uses.
#[derive(Serialize, Deserialize)]
pub(super) struct AccountV1<'a> {
    id: AccountId,
    owner_key: Option<PublicKey>,
    api_keys: Cow<'a, Option<Arc<Vec<ApiKey>>>>,
    feed_index: u64,
    order_numbers: Cow<'a, NumberSet>,
    retention_period_end: Timestamp,
    period_event_count: u32,
    dead_man_deadline: Option<Timestamp>,
    management_numbers: Cow<'a, NumberSet>,
    custodian_numbers: Cow<'a, NumberSet>,
    administrator_numbers: Cow<'a, NumberSet>,
}

impl<'a> AccountV1<'a> {
    pub fn from_state(account: &'a Account) -> Self {
        Self {
            id: account.id,
            owner_key: account.owner_key,
            api_keys: Borrowed(&account.api_keys),
            feed_index: account.feed_index,
            order_numbers: Borrowed(&account.order_numbers),
            retention_period_end: account.retention_period_end,
            period_event_count: account.period_event_count,
            dead_man_deadline: account.settings.dead_man_deadline,
            management_numbers: Borrowed(&account.settings.management_numbers),
            custodian_numbers: Borrowed(&account.settings.custodian_numbers),
            administrator_numbers: Borrowed(&account.settings.administrator_numbers),
        }
    }

    pub fn into_state(self) -> Account {
        Account {
            id: self.id,
            owner_key: self.owner_key,
            api_keys: self.api_keys.into_owned(),
            feed_index: self.feed_index,
            order_numbers: self.order_numbers.into_owned(),
            retention_period_end: self.retention_period_end,
            period_event_count: self.period_event_count,
            is_frozen: false,
            has_fee_tier: false,
            settings: Arc::new(Settings {
                dead_man_deadline: self.dead_man_deadline,
                management_numbers: self.management_numbers.into_owned(),
                custodian_numbers: self.custodian_numbers.into_owned(),
                administrator_numbers: self.administrator_numbers.into_owned(),
                ..Settings::default()
            }),
        }
    }
}

/// The part of an account that `AccountV1` lacks.
#[derive(Serialize, Deserialize)]
pub(super) struct AccountExtensionV1<'a> {
    number_zones: Cow<'a, BTreeMap<Authorizer, Box<ZoneState>>>,
    tags: Cow<'a, Option<Box<RecentTags>>>,
    scan_budget: AccountScanBudget,
    /// Whether the account is frozen, and the latest proposals of a freeze and of an owner key.
    controls: Option<(bool, LatestProposal, LatestProposal)>,
    bot_deadlines: Cow<'a, BTreeMap<u8, Timestamp>>,
}

impl<'a> AccountExtensionV1<'a> {
    pub fn from_state(Account { settings, .. }: &'a Account) -> Self {
        let controls = settings.controls.as_ref();
        Self {
            number_zones: Borrowed(&settings.number_zones),
            tags: Borrowed(&settings.tags),
            scan_budget: settings.scan_budget,
            controls: controls
                .map(|state| (state.is_frozen, state.freeze_proposal, state.owner_key_proposal)),
            bot_deadlines: Borrowed(&settings.bot_deadlines),
        }
    }

    pub fn extend_account(self, account: &mut Account) {
        account.is_frozen = self.controls.is_some_and(|(is_frozen, ..)| is_frozen);
        let settings = account.settings_mut();
        settings.number_zones = self.number_zones.into_owned();
        settings.tags = self.tags.into_owned();
        settings.scan_budget = self.scan_budget;
        settings.controls =
            self.controls.map(|(is_frozen, freeze_proposal, owner_key_proposal)| {
                Box::new(AccountControlState { is_frozen, freeze_proposal, owner_key_proposal })
            });
        settings.bot_deadlines = self.bot_deadlines.into_owned();
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct BalanceV1 {
    owner: Option<AccountId>,
    asset: AssetId,
    available: u128,
    reserved: u128,
}

impl BalanceV1 {
    pub fn from_state(&BalanceEntry { owner, asset, available, reserved }: &BalanceEntry) -> Self {
        Self { owner, asset, available, reserved }
    }

    pub fn into_state(self) -> BalanceEntry {
        let Self { owner, asset, available, reserved } = self;
        BalanceEntry { owner, asset, available, reserved }
    }
}

/// An order slot. `Bot` is `u8`, or `()` in a format that stores an order's bot elsewhere.
#[derive(Serialize, Deserialize)]
pub(super) enum SlotV1<Bot> {
    Vacant { next_vacant: u32 },
    Occupied(OrderV1, Bot),
}

#[derive(Serialize, Deserialize)]
pub(super) struct OrderV1 {
    number: OrderNumber,
    sequence: Sequence,
    price: u64,
    quantity: u64,
    expires_at: Timestamp,
    account: u32,
    funding_slot: u32,
    /// A rebate is negative, in two's complement.
    fee_ppm: u32,
    market: u16,
    side: Side,
}

impl<Bot> SlotV1<Bot> {
    #[inline]
    pub fn from_state(slot: &Slot, convert_bot: impl Fn(u8) -> Bot) -> Self {
        let order = match *slot {
            Slot::Vacant { next_vacant } => return Self::Vacant { next_vacant },
            Slot::Occupied(ref order) => order,
        };
        let record = OrderV1 {
            number: order.number,
            sequence: order.sequence,
            price: order.price,
            quantity: order.quantity,
            expires_at: order.expires_at,
            account: order.account,
            funding_slot: order.funding_slot,
            fee_ppm: order.fee_rate.to_signed().cast_unsigned(),
            market: order.market,
            side: order.side,
        };
        Self::Occupied(record, convert_bot(order.bot))
    }

    #[inline]
    pub fn into_state(self, convert_bot: impl Fn(Bot) -> u8) -> Slot {
        match self {
            Self::Vacant { next_vacant } => Slot::Vacant { next_vacant },
            Self::Occupied(record, bot) => Slot::Occupied(RestingOrder {
                number: record.number,
                sequence: record.sequence,
                price: record.price,
                quantity: record.quantity,
                expires_at: record.expires_at,
                account: record.account,
                funding_slot: record.funding_slot,
                fee_rate: FeeRate::from_signed(record.fee_ppm.cast_signed()),
                kind: OrderKind::Limit,
                market: record.market,
                side: record.side,
                bot: convert_bot(bot),
                links: Default::default(),
            }),
        }
    }
}

/// The stops with the sequence numbers of their orders, whose kinds follow from them.
#[derive(Serialize, Deserialize)]
pub(super) struct StopsV1<'a>(Vec<(Sequence, Cow<'a, Stop>)>);

impl<'a> StopsV1<'a> {
    pub fn from_state(stops: &'a StopTable) -> Self {
        Self(stops.iter_stops().map(|(sequence, stop)| (sequence, Borrowed(stop))).collect())
    }

    /// Validation finds a stop without an order.
    pub fn extend_state(self, state: &mut ShardState) {
        for (sequence, stop) in self.0 {
            if stop.slot < state.order_slots.len()
                && let Slot::Occupied(order) = &mut state.order_slots[stop.slot]
                && order.sequence == sequence
            {
                let is_bracket = stop.terms.take_profit_price.is_some();
                order.kind = if is_bracket { OrderKind::Bracket } else { OrderKind::Stop };
            }
            state.stops.insert_stop(sequence, *stop);
        }
    }
}

/// The number of sent transfers and the credited indexes, for each other shard.
#[derive(Serialize, Deserialize)]
pub(super) struct TransfersV1(BTreeMap<ShardId, (u64, NumberSet)>);

impl TransfersV1 {
    pub fn from_state(channels: &BTreeMap<ShardId, TransferChannel>) -> Self {
        let records = channels
            .iter()
            .map(|(&peer, channel)| (peer, (channel.sent_count, channel.credited_indexes.clone())));
        Self(records.collect())
    }

    pub fn into_state(self) -> Arc<BTreeMap<ShardId, TransferChannel>> {
        let channels = self.0.into_iter().map(|(peer, (sent_count, credited_indexes))| {
            (peer, TransferChannel { sent_count, credited_indexes })
        });
        Arc::new(channels.collect())
    }
}

/// The waiting requests with their deadlines, in the order of arrival. No element is `None`.
#[derive(Serialize, Deserialize)]
pub(super) struct WaitingV1(Vec<Option<(Timestamp, std::sync::Arc<RequestPart>)>>);

impl WaitingV1 {
    pub fn from_state(waiting: &WaitingSlots) -> Self {
        Self(waiting.iter_by_arrival().map(Some).collect())
    }

    pub fn into_state(self) -> WaitingSlots {
        WaitingSlots::from_arrivals(self.0.into_iter().flatten())
    }
}
