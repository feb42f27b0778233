//! All replicated state of a shard, its canonical encoding and the validation of decoded state.

use crate::Venue;
use crate::account::{Account, Accounts, serialize_accounts};
use crate::book::{NO_BOT, NO_SLOT, OrderSlot, RestingOrder, Slot};
use crate::collections::{NumberSet, PagedVec};
use crate::extension::{AccountExtension, ShardExtension, SnapshotPrefix};
use crate::ledger::BalanceEntry;
use crate::market::{Catalog, MarketIndex, Units};
use crate::parallel::{MIN_PARALLEL_SLOT_COUNT, run_pair};
use crate::state_root::RecordVec;
use crate::waiting::{WaitingSlots, get_predecessor};
use qcx_protocol::capability::Capability;
use qcx_protocol::codec::{self, DecodeError};
use qcx_protocol::query::Balance;
use qcx_protocol::rules::MAX_FEE_PPM;
use qcx_protocol::transfer::REFUND_INDEX_OFFSET;
use qcx_protocol::{AccountId, Amount, AssetId, RequestPart, Sequence, ShardId, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use triomphe::Arc;

const SNAPSHOT_FORMAT_VERSION: u32 = 4;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error(
        "shard snapshot format version {0} is not supported; expected 1 to {SNAPSHOT_FORMAT_VERSION}"
    )]
    UnsupportedVersion(u32),
    #[error("shard snapshot: {0}")]
    Decode(#[from] DecodeError),
    #[error("shard snapshot violates an invariant: {0}")]
    Inconsistent(&'static str),
}

/// The transfers between this shard and one other.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct TransferChannel {
    pub sent_count: u64,
    /// Its floor never rises, so a transfer can be credited at any age.
    pub credited_indexes: NumberSet,
}

/// Its serialized fields are snapshot format 1. New state belongs in `extension`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ShardState {
    pub shard: ShardId,
    pub sequence: Sequence,
    pub time: Timestamp,
    pub market_feed_index: u64,
    pub catalog: Arc<Catalog>,
    #[serde(serialize_with = "serialize_accounts")]
    pub accounts: Accounts,
    pub balances: RecordVec<BalanceEntry>,
    pub order_slots: RecordVec<Slot>,
    pub first_vacant: OrderSlot,
    pub transfers: Arc<BTreeMap<ShardId, TransferChannel>>,
    pub waiting: WaitingSlots,
    #[serde(skip)]
    pub extension: ShardExtension,
    /// Lets the encoder skip the search for such orders.
    #[serde(skip)]
    pub bot_order_count: usize,
}

/// A consistent, immutable view of a shard. It shares its pages with the engine, which copies each
/// page that it changes while the snapshot exists, so drop it once it is encoded.
#[derive(Clone)]
pub struct ShardSnapshot(pub(crate) ShardState);

impl std::fmt::Debug for ShardSnapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ShardSnapshot(shard: {}, sequence: {})", self.0.shard, self.0.sequence)
    }
}

impl ShardSnapshot {
    pub fn shard(&self) -> ShardId {
        self.0.shard
    }

    /// Returns the available and the reserved amount of every balance, including accrued fees.
    pub fn list_holdings(&self) -> impl Iterator<Item = (AssetId, Amount)> {
        self.0.balances.iter().flat_map(|entry| {
            [entry.available, entry.reserved].map(|amount| (entry.asset, Amount(amount)))
        })
    }

    /// Returns every balance with its account, or with `None` for the venue's accrued fees.
    pub fn iter_balances(&self) -> impl Iterator<Item = (Option<AccountId>, Balance)> {
        self.0.balances.iter().map(|&BalanceEntry { owner, asset, available, reserved }| {
            (owner, Balance { asset, available: Amount(available), reserved: Amount(reserved) })
        })
    }

    /// Returns how many transfers the shard has ever debited, and how many it has credited.
    pub fn count_transfers(&self) -> (u64, u64) {
        let channels = || self.0.transfers.values();
        let credits =
            channels().map(|channel| channel.credited_indexes.count_numbers(1..=u64::MAX));
        (channels().map(|channel| channel.sent_count).sum(), credits.sum())
    }

    /// Returns the indexes of the transfers and refunds that the shard has sent, with their destinations.
    pub fn iter_sent_indexes(&self) -> impl Iterator<Item = (ShardId, RangeInclusive<u64>)> {
        let transfers =
            self.0.transfers.iter().map(|(&peer, channel)| (peer, 1..=channel.sent_count));
        let refunds = self.0.extension.prefix.returned_debits.iter().map(|&(peer, sequence)| {
            (peer, REFUND_INDEX_OFFSET + sequence..=REFUND_INDEX_OFFSET + sequence)
        });
        transfers.filter(|(_, indexes)| !indexes.is_empty()).chain(refunds)
    }

    /// Returns the indexes of the transfers and refunds that the shard has credited, with their sources.
    pub fn iter_credited_indexes(&self) -> impl Iterator<Item = (ShardId, RangeInclusive<u64>)> {
        self.0.transfers.iter().flat_map(|(&peer, channel)| {
            channel.credited_indexes.iter_ranges().map(move |indexes| (peer, indexes))
        })
    }

    /// Returns the requests that wait for the event that their `after` names.
    pub fn iter_waiting_requests(&self) -> impl Iterator<Item = &RequestPart> {
        self.0.waiting.list_requests()
    }

    /// Replicas that executed the same batches return equal bytes, with or without a restore.
    pub fn encode(&self) -> Vec<u8> {
        let state = &self.0;
        let record_count = state.order_slots.len() as usize + state.balances.len() as usize;
        // Typical sizes. Growing the buffer would copy it about once more.
        let mut bytes = Vec::with_capacity(32 * record_count + 128 * state.accounts.len() as usize);
        if !state.extension.reserved_names.is_empty() {
            codec::encode_into(&(4u32, &state.extension.reserved_names), &mut bytes);
        }
        if state.extension.prefix != SnapshotPrefix::default() {
            codec::encode_into(&(3u32, &state.extension.prefix), &mut bytes);
        }
        if !state.extension.rules_version.has_capability(Capability::ExtendedSnapshot) {
            // A replayed checkpoint must have the digest that release 0.1.0 computed for it.
            codec::encode_into(&(1u32, state), &mut bytes);
        } else {
            let accounts: Vec<_> =
                state.accounts.iter().map(|account| &account.settings.extension).collect();
            let bots = (0..).zip(state.order_slots.iter()).filter_map(|(slot, contents)| {
                Some((slot, contents.as_order()?.bot)).filter(|&(_, bot)| bot != NO_BOT)
            });
            let bots: Vec<(OrderSlot, u8)> = bots.take(state.bot_order_count).collect();
            let fields = (2u32, state, &state.extension, accounts, bots);
            codec::encode_into(&fields, &mut bytes);
        }
        bytes
    }

    /// Decodes `bytes` and checks the invariants that the engine relies on. The caller must have
    /// authenticated `bytes`: a consistent state is not necessarily the committed one.
    pub fn decode(venue: &Venue, bytes: &[u8]) -> Result<Self, SnapshotError> {
        let (reserved_names, bytes) = take_section(4, bytes)?;
        let (prefix, bytes) = take_section(3, bytes)?;
        let (version, bytes) = postcard::take_from_bytes(bytes).map_err(DecodeError::from)?;
        let mut state: ShardState = match version {
            1 => codec::decode(bytes)?,
            2 => ShardState::decode_with_extensions(bytes)?,
            _ => return Err(SnapshotError::UnsupportedVersion(version)),
        };
        state.extension.prefix = prefix;
        state.extension.reserved_names = reserved_names;
        state.validate(venue).map_err(SnapshotError::Inconsistent)?;
        Ok(Self(state))
    }
}

/// Splits off the leading section of format `version`, or returns the default if `bytes` lack it.
fn take_section<T: DeserializeOwned + Default>(
    version: u32,
    bytes: &[u8],
) -> Result<(T, &[u8]), DecodeError> {
    match postcard::take_from_bytes::<u32>(bytes) {
        Ok((found, remainder)) if found == version => Ok(postcard::take_from_bytes(remainder)?),
        _ => Ok((T::default(), bytes)),
    }
}

type Validation<T = ()> = Result<T, &'static str>;

fn require(condition: bool, invariant: &'static str) -> Validation {
    condition.then_some(()).ok_or(invariant)
}

/// Returns `values` in sorted order if they are distinct.
fn require_unique<T: Ord>(
    values: impl Iterator<Item = T>,
    invariant: &'static str,
) -> Validation<Vec<T>> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    require(values.is_sorted_by(|left, right| left < right), invariant).map(|()| values)
}

impl ShardState {
    pub fn from_genesis(venue: &Venue, shard: ShardId) -> Self {
        Self {
            shard,
            sequence: 0,
            time: Timestamp::ZERO,
            market_feed_index: 0,
            catalog: Arc::new(Catalog::new(venue, shard)),
            accounts: Accounts::default(),
            balances: PagedVec::default(),
            order_slots: PagedVec::default(),
            first_vacant: NO_SLOT,
            transfers: Arc::default(),
            waiting: WaitingSlots::default(),
            bot_order_count: 0,
            extension: ShardExtension {
                rules_version: venue.genesis.get_initial_rules(),
                ..Default::default()
            },
        }
    }

    fn decode_with_extensions(bytes: &[u8]) -> Result<Self, SnapshotError> {
        let (state, extension, accounts, bots): (
            Self,
            _,
            Vec<AccountExtension>,
            Vec<(OrderSlot, u8)>,
        ) = codec::decode(bytes)?;
        let mut state = Self { extension, bot_order_count: bots.len(), ..state };
        if accounts.len() != state.accounts.len() as usize {
            return Err(SnapshotError::Inconsistent("every account has one extension"));
        }
        for (index, extension) in (0..).zip(accounts) {
            let account = &mut state.accounts[index];
            account.is_frozen = extension.controls.as_ref().is_some_and(|state| state.is_frozen);
            account.settings_mut().extension = extension;
        }
        for (slot, bot) in bots {
            if slot >= state.order_slots.len() || state.order_slots[slot].as_order().is_none() {
                return Err(SnapshotError::Inconsistent("a bot's order exists"));
            }
            state.order_slots[slot].as_order_mut().bot = bot;
        }
        Ok(state)
    }

    fn validate(&self, venue: &Venue) -> Validation {
        require(venue.genesis.get_group(self.shard).is_some(), "the shard is in the genesis")?;
        require(self.accounts.iter().all(Account::is_valid), "keys and numbers are ordered")?;
        let mut channels = self.transfers.values();
        require(
            channels.all(|channel| channel.credited_indexes.is_valid()),
            "transfer indexes are ordered",
        )?;
        let mut waiting = self.waiting.list_requests();
        require(
            waiting
                .all(|request| get_predecessor(request).is_some() && request.shard == self.shard),
            "a waiting request has a predecessor in this shard",
        )?;
        self.validate_pair(
            || {
                self.validate_pair(
                    || self.validate_orders(&self.validate_markets()?),
                    || self.validate_balances(venue).and_then(|()| self.validate_free_list()),
                )
            },
            || self.validate_order_keys(),
        )
    }

    fn validate_pair<A, B: Send>(
        &self,
        first: impl FnOnce() -> Validation<A>,
        second: impl FnOnce() -> Validation<B> + Send,
    ) -> Validation {
        let (first, second) =
            run_pair(self.order_slots.len() >= MIN_PARALLEL_SLOT_COUNT, first, second);
        first.and(second).map(drop)
    }

    fn list_orders(&self) -> impl Iterator<Item = &RestingOrder> {
        self.order_slots.iter().filter_map(Slot::as_order)
    }

    fn validate_order_keys(&self) -> Validation {
        let priorities = self.list_orders().map(|order| order.sequence);
        // One integer sorts faster than a pair.
        let ids = self
            .list_orders()
            .map(|order| u128::from(order.account) << 64 | u128::from(order.number.0));
        self.validate_pair(
            || require_unique(priorities, "order priorities are unique"),
            || require_unique(ids, "order IDs are unique"),
        )
    }

    fn validate_markets(&self) -> Validation<Vec<Units>> {
        let listings = &self.catalog.listings;
        require(
            listings.len() <= usize::from(MarketIndex::MAX) + 1,
            "there are at most 65,536 pairs",
        )?;
        require_unique(listings.iter().map(|listing| listing.market.pair), "pair IDs are unique")?;
        require(listings.iter().all(|listing| listing.rules.is_valid()), "rules are valid")?;
        listings
            .iter()
            .map(|listing| Units::new(&listing.market).ok_or("pairs are valid"))
            .collect()
    }

    fn validate_balances(&self, venue: &Venue) -> Validation {
        let ids = self.accounts.iter().map(|account| account.id);
        let ids = require_unique(ids, "account IDs are unique")?;
        let keys = self.balances.iter().map(|entry| (entry.owner, entry.asset));
        let keys = require_unique(keys, "an owner has one balance per asset")?;
        for (owner, asset) in keys {
            require(
                owner.is_none_or(|id| ids.binary_search(&id).is_ok()),
                "a balance's account exists",
            )?;
            require(self.catalog.has_asset(venue, asset), "a balance's asset is listed")?;
        }
        let mut supplies = BTreeMap::new();
        for entry in self.balances.iter() {
            let supply: &mut u128 = supplies.entry(entry.asset).or_default();
            let sum =
                supply.checked_add(entry.available).and_then(|sum| sum.checked_add(entry.reserved));
            *supply = sum.ok_or("an asset's supply fits 128 bits")?;
        }
        Ok(())
    }

    fn validate_orders(&self, units: &[Units]) -> Validation {
        const RESERVES_MATCH: &str = "reserved escrow equals the sum over the open orders";
        let mut reserves: Vec<_> = self.balances.iter().map(|entry| entry.reserved).collect();
        for order in self.list_orders() {
            let escrow = self.validate_order(order, units)?;
            let reserve = &mut reserves[order.funding_slot as usize];
            *reserve = reserve.checked_sub(escrow).ok_or(RESERVES_MATCH)?;
        }
        require(reserves.iter().all(|&reserve| reserve == 0), RESERVES_MATCH)
    }

    /// Returns the escrow that `order` reserves.
    fn validate_order(&self, order: &RestingOrder, units: &[Units]) -> Validation<u128> {
        let RestingOrder { side, price, quantity, fee_ppm, account, funding_slot, .. } = *order;
        let units = units.get(usize::from(order.market)).ok_or("an order's pair is listed")?;
        require(
            price > 0 && quantity > 0 && fee_ppm <= MAX_FEE_PPM && order.sequence <= self.sequence,
            "an order's price, quantity, fee and sequence are in range",
        )?;
        require(
            account < self.accounts.len()
                && funding_slot < self.balances.len()
                && self.balances[funding_slot].owner == Some(self.accounts[account].id)
                && self.balances[funding_slot].asset == units.get_funding_asset(side),
            "an order is funded by its account",
        )?;
        (units.compute_base(quantity).and(units.compute_notional(price, quantity)))
            .and(units.compute_escrow(side, price, quantity, fee_ppm))
            .ok_or("an order's amounts fit 128 bits")
    }

    fn validate_free_list(&self) -> Validation {
        const IS_COMPLETE: &str = "the free list holds each vacant slot once";
        let mut slot = self.first_vacant;
        for _ in self.order_slots.iter().filter(|slot| slot.as_order().is_none()) {
            require(slot < self.order_slots.len(), IS_COMPLETE)?;
            let Slot::Vacant { next_vacant } = self.order_slots[slot] else {
                return Err(IS_COMPLETE);
            };
            slot = next_vacant;
        }
        require(slot == NO_SLOT, IS_COMPLETE)
    }
}
