//! A resting order and the slot that stores it.

use super::LevelKey;
use crate::account::AccountIndex;
use crate::ledger::BalanceSlot;
use crate::market::{MarketIndex, Units};
use crate::state_root::{MerkleRecord, RecordBytes};
use qcx_protocol::event::Side;
use qcx_protocol::{OrderNumber, Sequence, Timestamp};

/// A position in `Books::slots`.
pub(crate) type OrderSlot = u32;
/// Terminates the free list and the queue of a price level.
pub(crate) const NO_SLOT: OrderSlot = u32::MAX;
/// The bot of an event that names none. Its dead-man switch covers all orders of the account.
pub(crate) const NO_BOT: u8 = 0;

#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct RestingOrder {
    pub number: OrderNumber,
    /// Time priority: the sequence number of the event that placed the order.
    pub sequence: Sequence,
    pub price: u64,
    pub quantity: u64,
    /// `Timestamp::ZERO` if the order does not expire.
    pub expires_at: Timestamp,
    pub account: AccountIndex,
    /// The balance that holds the order's reserved escrow.
    pub funding_slot: BalanceSlot,
    /// The rate that it pays as a maker.
    pub fee_rate: FeeRate,
    pub kind: OrderKind,
    pub market: MarketIndex,
    pub side: Side,
    pub bot: u8,
    pub links: QueueLinks,
}

/// Signed parts per million in three bytes, so that an order fits one cache line. A rebate is
/// negative.
#[derive(Clone, Copy, Default)]
pub(crate) struct FeeRate([u8; 3]);

impl FeeRate {
    /// Saturates far beyond the valid rates.
    #[inline]
    pub fn from_signed(rate_ppm: i32) -> Self {
        let [bytes @ .., _] = rate_ppm.clamp(-(1 << 23), (1 << 23) - 1).to_le_bytes();
        Self(bytes)
    }

    #[inline]
    pub fn to_signed(self) -> i32 {
        let [low, middle, high] = self.0;
        i32::from_le_bytes([0, low, middle, high]) >> 8
    }

    #[inline]
    pub fn get_fee_ppm(self) -> u32 {
        self.to_signed().max(0).cast_unsigned()
    }

    #[inline]
    pub fn get_rebate_ppm(self) -> u32 {
        self.to_signed().min(0).unsigned_abs()
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum OrderKind {
    #[default]
    Limit,
    /// It has a `Stop`, and is in no price level.
    Stop,
    /// It has a `Stop`, and rests at its take-profit price.
    Bracket,
}

/// An order's neighbours in its price level. They follow from `RestingOrder::sequence`, so they
/// are neither hashed nor encoded.
#[derive(Clone, Copy, Default)]
pub(crate) struct QueueLinks {
    pub(super) previous: OrderSlot,
    pub(super) next: OrderSlot,
}

impl RestingOrder {
    pub fn list_neighbours(&self) -> [OrderSlot; 2] {
        [self.links.previous, self.links.next]
    }

    #[inline]
    pub fn is_in_level(&self) -> bool {
        self.kind != OrderKind::Stop
    }

    pub fn level_key(&self) -> LevelKey {
        LevelKey::new(self.market, self.side, self.price)
    }

    /// The escrow that a limit order reserves when `open_quantity` lots of it are open.
    pub fn compute_reserve(&self, units: &Units, open_quantity: u64) -> u128 {
        let fee_ppm = self.fee_rate.get_fee_ppm();
        let escrow = units.compute_escrow(self.side, self.price, open_quantity, fee_ppm);
        escrow.expect("the escrow of a resting order fits 128 bits")
    }
}

#[cfg(test)]
impl RestingOrder {
    /// Returns an order of one lot in market 0, whose number is `sequence`.
    pub(super) fn new_test_ask(sequence: Sequence, price: u64) -> Self {
        Self {
            number: OrderNumber(sequence),
            sequence,
            price,
            quantity: 1,
            expires_at: Timestamp::ZERO,
            account: 0,
            funding_slot: 0,
            fee_rate: FeeRate::default(),
            kind: OrderKind::Limit,
            market: 0,
            side: Side::Sell,
            bot: NO_BOT,
            links: QueueLinks::default(),
        }
    }
}

/// The free list is replicated state, because an order's slot is its position in the Merkle tree.
#[derive(Clone, Copy)]
pub(crate) enum Slot {
    Vacant { next_vacant: OrderSlot },
    Occupied(RestingOrder),
}

const _: () = assert!(size_of::<Slot>() == 64);

impl Default for Slot {
    fn default() -> Self {
        Self::Vacant { next_vacant: NO_SLOT }
    }
}

impl Slot {
    pub fn as_order(&self) -> Option<&RestingOrder> {
        if let Self::Occupied(order) = self { Some(order) } else { None }
    }

    pub fn as_order_mut(&mut self) -> &mut RestingOrder {
        let Self::Occupied(order) = self else { panic!("an indexed order slot is vacant") };
        order
    }
}

impl MerkleRecord for Slot {
    /// `funding_slot` commits to the account ID through the balance tree, and `market` to the pair
    /// through the catalog. A vacant slot is all zeros, which no order is.
    fn write_record(&self, bytes: &mut RecordBytes) {
        let Self::Occupied(order) = self else { return };
        bytes[..8].copy_from_slice(&order.number.0.to_le_bytes());
        bytes[8..16].copy_from_slice(&order.sequence.to_le_bytes());
        bytes[16..24].copy_from_slice(&order.price.to_le_bytes());
        bytes[24..32].copy_from_slice(&order.quantity.to_le_bytes());
        bytes[32..40].copy_from_slice(&order.expires_at.0.to_le_bytes());
        bytes[40..44].copy_from_slice(&order.funding_slot.to_le_bytes());
        bytes[44..48].copy_from_slice(&order.fee_rate.to_signed().to_le_bytes());
        bytes[48..50].copy_from_slice(&order.market.to_le_bytes());
        bytes[50] = order.side as u8;
        bytes[51] = order.bot;
        bytes[52] = order.kind as u8;
    }
}
