//! Values that clients see as strings, because JSON numbers lose precision above 2^53.

use qcx_client::Client;
use qcx_protocol::outcome::{AccountUpdate, Record};
use qcx_protocol::{OrderNumber, ShardId, Timestamp, compute_recovery_epoch};
use serde::{Deserialize, Serialize, Serializer};
use std::fmt;

/// Implements `Serialize` as text for JSON. `Deserialize` reads only the store's binary form.
macro_rules! serialize_as_text {
    ($name:ty, $($field:tt),+) => {
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    ($(self.$field,)+).serialize(serializer)
                }
            }
        }
    };
}

/// An event of an account, and the order that it placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct OrderId {
    pub shard: ShardId,
    pub number: OrderNumber,
}

impl OrderId {
    pub fn parse(text: &str) -> Option<Self> {
        let (shard, number) = text.split_once('-')?;
        Some(Self { shard: shard.parse().ok()?, number: number.parse().ok()? })
    }
}

impl fmt::Display for OrderId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.shard, self.number)
    }
}

serialize_as_text!(OrderId, shard, number);

/// An update of an account's feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(from = "StoredReceiptId")]
pub struct ReceiptId {
    pub shard: ShardId,
    pub feed_index: u64,
    /// Differs after each disaster recovery, which reuses the feed indexes that it has lost.
    pub recovery_epoch: u64,
}

/// The epoch is in the bits above the shard, so epoch 0 has the encoding of earlier releases.
#[derive(Serialize, Deserialize)]
struct StoredReceiptId {
    epoch_and_shard: u64,
    feed_index: u64,
}

impl ReceiptId {
    /// The epoch is 0. The store's keys and `OrderEntry::get_receipt` ignore it.
    pub fn new(shard: ShardId, feed_index: u64) -> Self {
        Self { shard, feed_index, recovery_epoch: 0 }
    }

    /// Returns `None` if `update` is not part of the feed, or has no sequence number.
    pub fn from_update(update: &AccountUpdate) -> Option<Self> {
        let sequence = update.records.iter().rev().find_map(Record::get_sequence)?;
        let recovery_epoch = compute_recovery_epoch(sequence);
        Some(Self { shard: update.shard, feed_index: update.feed_index?, recovery_epoch })
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (text, epoch) = text.split_once("-R").unwrap_or((text, "0"));
        let (shard, feed_index) = text.split_once('-')?;
        let id = Self::new(shard.parse().ok()?, feed_index.parse().ok()?);
        Some(Self { recovery_epoch: epoch.parse().ok()?, ..id })
    }
}

impl fmt::Display for ReceiptId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.shard, self.feed_index)?;
        match self.recovery_epoch {
            0 => Ok(()),
            epoch => write!(formatter, "-R{epoch}"),
        }
    }
}

impl Serialize for ReceiptId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_str(self);
        }
        let epoch_and_shard = self.recovery_epoch << u16::BITS | u64::from(self.shard.0);
        StoredReceiptId { epoch_and_shard, feed_index: self.feed_index }.serialize(serializer)
    }
}

impl From<StoredReceiptId> for ReceiptId {
    fn from(StoredReceiptId { epoch_and_shard, feed_index }: StoredReceiptId) -> Self {
        let shard = ShardId(epoch_and_shard as u16);
        Self { shard, feed_index, recovery_epoch: epoch_and_shard >> u16::BITS }
    }
}

/// The last update that a subscriber has of one shard's account feed.
#[derive(Clone, Deserialize)]
#[serde(untagged, expecting = "expected a feed_index or a receipt_id")]
pub enum FeedCursor {
    FeedIndex(u64),
    ReceiptId(String),
}

impl FeedCursor {
    /// A subscription that starts in an unread shard gets its start time instead of a receipt ID.
    pub fn parse_time(&self) -> Option<jiff::Timestamp> {
        let Self::ReceiptId(text) = self else { return None };
        text.parse().ok()
    }
}

/// Consensus time, in RFC 3339 form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Time(pub Timestamp);

serialize_as_text!(Time, 0);

impl Time {
    pub fn from_utc(time: jiff::Timestamp) -> Option<Self> {
        Some(Self(Timestamp(time.as_nanosecond().try_into().ok()?)))
    }

    pub fn to_utc(self) -> jiff::Timestamp {
        jiff::Timestamp::from_nanosecond(self.0.0.into()).expect("2^64 ns is before the year 9999")
    }
}

impl fmt::Display for Time {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.6}", self.to_utc())
    }
}

pub fn encode_json(value: &impl Serialize) -> String {
    const TYPICAL_RESPONSE_BYTES: usize = 1024;
    let mut bytes = Vec::with_capacity(TYPICAL_RESPONSE_BYTES);
    serde_json::to_writer(&mut bytes, value).expect("responses have only string keys");
    String::from_utf8(bytes).expect("JSON is UTF-8")
}

/// Returns the JSON name of an enum variant without fields.
pub fn format_variant(value: impl Serialize) -> String {
    serde_json::json!(value).as_str().unwrap_or_default().to_owned()
}

pub fn iter_shards(sdk: &Client) -> impl Iterator<Item = ShardId> + use<> {
    (0..sdk.genesis().shard_groups.len() as u16).map(ShardId)
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::codec;

    #[test]
    fn receipt_id_keeps_its_stored_form_and_its_epoch() {
        let id = ReceiptId::parse("65535-17").unwrap();
        assert_eq!(codec::encode(&id), codec::encode(&(ShardId(65535), 17u64)));
        let bytes = codec::encode(&ReceiptId::parse("65535-17-R3").unwrap());
        assert_eq!(codec::decode::<ReceiptId>(&bytes).unwrap().to_string(), "65535-17-R3");
    }
}
