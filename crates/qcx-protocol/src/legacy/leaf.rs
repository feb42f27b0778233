//! The encodings of leaves that have no `time`, which history before rules version 5 holds.
//!
//! `Leaf` hides them: it decodes every encoding, and selects one by whether the update has a `time`.

use crate::event::Side;
use crate::market_data::{BookChange, BookChangeKind, MarketUpdate};
use crate::outcome::{AccountUpdate, Leaf, Record};
use crate::trade::{ShardTradeId, TradeId};
use crate::*;
use serde::{Deserialize, Serialize, Serializer};
use std::borrow::Cow;

/// The `Leaf` of `schema.txt`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EncodedLeaf<'a> {
    UntimedAccount(UntimedAccountUpdate<'a>),
    UntimedMarket(UntimedMarketUpdate),
    Account(Cow<'a, AccountUpdate>),
    Market(Cow<'a, MarketUpdate>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct UntimedAccountUpdate<'a> {
    shard: ShardId,
    account: AccountId,
    feed_index: Option<u64>,
    records: Cow<'a, [Record]>,
}

/// Carries trade IDs as markers. A marker is an `Added` and a `Removed` change without a quantity,
/// whose `order_sequence` and `price` are the `sequence` and `fill_index` of the next trade. Each
/// further trade before the next marker has the next `fill_index`.
#[derive(Debug, Serialize, Deserialize)]
pub struct UntimedMarketUpdate {
    shard: ShardId,
    feed_index: u64,
    changes: Vec<BookChange>,
}

impl<'a> From<&'a AccountUpdate> for UntimedAccountUpdate<'a> {
    fn from(update: &'a AccountUpdate) -> Self {
        let &AccountUpdate { shard, account, feed_index, ref records, .. } = update;
        Self { shard, account, feed_index, records: records.into() }
    }
}

impl From<&MarketUpdate> for UntimedMarketUpdate {
    fn from(update: &MarketUpdate) -> Self {
        let mut changes = Vec::with_capacity(update.changes.len() + 2 * update.trade_ids.len());
        let mut implied_id = None;
        for (change, id) in update.iter_changes() {
            if let Some(id) = id
                && implied_id.replace(TradeId { fill_index: id.fill_index.wrapping_add(1), ..id })
                    != Some(id)
            {
                let create_marker = |kind| BookChange {
                    kind,
                    pair: change.pair,
                    order_sequence: id.sequence,
                    side: Side::Buy,
                    price: Price(id.fill_index.into()),
                    quantity: Quantity(0),
                };
                changes.extend([BookChangeKind::Added, BookChangeKind::Removed].map(create_marker));
            }
            changes.push(change);
        }
        Self { shard: update.shard, feed_index: update.feed_index, changes }
    }
}

impl From<UntimedMarketUpdate> for MarketUpdate {
    fn from(UntimedMarketUpdate { shard, feed_index, mut changes }: UntimedMarketUpdate) -> Self {
        let (mut trade_ids, mut next_id) = (Vec::new(), None);
        changes.retain(|change| {
            let is_marker = change.quantity.0 == 0;
            if is_marker {
                let fill_index = change.price.0 as u32;
                next_id = Some(ShardTradeId { sequence: change.order_sequence, fill_index });
            } else if let (BookChangeKind::Traded, Some(id)) = (change.kind, &mut next_id) {
                trade_ids.push(*id);
                id.fill_index = id.fill_index.wrapping_add(1);
            }
            !is_marker
        });
        Self { shard, feed_index, changes, trade_ids, statuses: Vec::new(), time: None }
    }
}

impl TryFrom<EncodedLeaf<'_>> for Leaf {
    type Error = &'static str;

    fn try_from(leaf: EncodedLeaf) -> Result<Self, Self::Error> {
        Ok(match leaf {
            EncodedLeaf::UntimedAccount(update) => {
                let UntimedAccountUpdate { shard, account, feed_index, records } = update;
                let records = records.into_owned();
                Self::Account(AccountUpdate { shard, account, feed_index, records, time: None })
            }
            EncodedLeaf::UntimedMarket(update) => Self::Market(update.into()),
            EncodedLeaf::Account(update) if update.time.is_some() => {
                Self::Account(update.into_owned())
            }
            EncodedLeaf::Market(update) if update.time.is_some() => {
                Self::Market(update.into_owned())
            }
            _ => return Err("a leaf without a time must have an untimed variant"),
        })
    }
}

impl Serialize for Leaf {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let leaf = match self {
            Self::Account(update) if update.time.is_some() => {
                EncodedLeaf::Account(Cow::Borrowed(update))
            }
            Self::Account(update) => EncodedLeaf::UntimedAccount(update.into()),
            Self::Market(update) if update.time.is_some() => {
                EncodedLeaf::Market(Cow::Borrowed(update))
            }
            Self::Market(update) => EncodedLeaf::UntimedMarket(update.into()),
        };
        leaf.serialize(serializer)
    }
}

/// Omits an absent `time` from JSON, so that the receipt of a withdrawal has one text in all releases.
pub(crate) fn serialize_receipt_update<S: Serializer>(
    update: &AccountUpdate,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if update.time.is_none() && serializer.is_human_readable() {
        UntimedAccountUpdate::from(update).serialize(serializer)
    } else {
        update.serialize(serializer)
    }
}
