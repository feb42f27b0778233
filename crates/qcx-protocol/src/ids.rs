//! Identifiers and integer units.

use serde::{Deserialize, Serialize};
use std::fmt;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// Number of operators, and of replicas of each shard.
pub const OPERATOR_COUNT: usize = 4;
/// Number of distinct operators whose signatures form a certificate.
pub const QUORUM: usize = 3;
/// Smallest number of operators that includes an honest one.
pub const WEAK_QUORUM: usize = 2;

macro_rules! define_integer {
    ($(#[$doc:meta] $name:ident($integer:ty);)*) => {$(
        #[$doc]
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
        #[serde(transparent)]
        #[repr(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    )*};
}

define_integer! {
    /// A set of pairs with its own books, escrow, order IDs and sequence numbers.
    ShardId(u16);
    /// A set of shards whose requests one consensus instance orders.
    GroupId(u16);
    /// A trading account.
    AccountId(u64);
    /// An asset. Genesis assets are numbered by their index in `Genesis::assets`.
    AssetId(u32);
    /// A trading pair, unique across shards.
    PairId(u32);
    /// The client-chosen part of an order ID `(account, shard, number)`.
    OrderNumber(u64);
    /// A price in ticks of its pair.
    Price(u64);
    /// A quantity in lots of its pair.
    Quantity(u64);
}

impl ShardId {
    /// The shard that has every account, and whose order decides who owns an account number.
    pub const REGISTRY: Self = Self(0);
}

/// Position of a committed block, and of its batch, in a group's chain. Genesis has height 0.
pub type Height = u64;
/// Position of an event in its shard's execution order, starting at 1, without gaps.
pub type Sequence = u64;
/// Number of committee changes since genesis.
pub type Epoch = u32;

/// One of the four operator seats. Always less than `OPERATOR_COUNT`, also when decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct OperatorId(u8);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("operator index {0} is not in the range 0..=3")]
pub struct InvalidOperatorId(pub u8);

impl OperatorId {
    pub const ALL: [Self; OPERATOR_COUNT] = [Self(0), Self(1), Self(2), Self(3)];

    pub const fn index(self) -> usize {
        self.0 as usize
    }

    /// The other three operators, in index order.
    pub fn peers(self) -> [Self; OPERATOR_COUNT - 1] {
        std::array::from_fn(|index| Self::ALL[index + usize::from(index >= self.index())])
    }
}

impl TryFrom<u8> for OperatorId {
    type Error = InvalidOperatorId;

    fn try_from(index: u8) -> Result<Self, Self::Error> {
        Self::ALL.get(usize::from(index)).copied().ok_or(InvalidOperatorId(index))
    }
}

impl From<OperatorId> for u8 {
    fn from(operator: OperatorId) -> Self {
        operator.0
    }
}

impl fmt::Display for OperatorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A disaster recovery raises each shard's sequence number by at least this, so that no trade or
/// withdrawal gets the ID of a lost one. Up to epoch 900, the numbers fit a JSON client's 53 bits.
pub const RECOVERY_SEQUENCE_STEP: Sequence = 10_000_000_000_000;

/// Returns a shard's sequence number after a disaster recovery in `epoch`. Two recoveries from one
/// backup have different epochs, and therefore different numbers.
pub fn compute_recovered_sequence(sequence: Sequence, epoch: Epoch) -> Sequence {
    (sequence + RECOVERY_SEQUENCE_STEP).max(u64::from(epoch) * RECOVERY_SEQUENCE_STEP)
}

/// Identifies the latest disaster recovery before `sequence`, or is 0 if there is none.
pub fn compute_recovery_epoch(sequence: Sequence) -> u64 {
    sequence / RECOVERY_SEQUENCE_STEP
}
