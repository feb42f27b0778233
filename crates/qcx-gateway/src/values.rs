//! Values that clients see as strings, because JSON numbers lose precision above 2^53.

use qcx_client::Client;
use qcx_protocol::{Amount, OrderNumber, ShardId, Timestamp};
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

macro_rules! define_shard_scoped_id {
    ($(#[$doc:meta])* $name:ident, $field:ident: $type:ty) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
        pub struct $name {
            pub shard: ShardId,
            pub $field: $type,
        }

        impl $name {
            pub fn parse(text: &str) -> Option<Self> {
                let (shard, $field) = text.split_once('-')?;
                Some(Self { shard: shard.parse().ok()?, $field: $field.parse().ok()? })
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}-{}", self.shard, self.$field)
            }
        }

        serialize_as_text!($name, shard, $field);
    };
}

define_shard_scoped_id!(
    /// An event of an account, and the order that it placed.
    OrderId, number: OrderNumber
);
define_shard_scoped_id!(
    /// An update of an account's feed.
    ReceiptId, feed_index: u64
);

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

/// Converts ticks or lots to a decimal.
pub fn scale_step(step: Amount, count: impl Into<u128>) -> Amount {
    Amount(step.0.saturating_mul(count.into()))
}

/// Returns the JSON name of an enum variant without fields.
pub fn format_variant(value: impl Serialize) -> String {
    serde_json::json!(value).as_str().unwrap_or_default().to_owned()
}

pub fn add_amounts(left: Amount, right: Amount) -> Amount {
    Amount(left.0.saturating_add(right.0))
}

pub fn iter_shards(sdk: &Client) -> impl Iterator<Item = ShardId> + use<> {
    (0..sdk.genesis().shard_groups.len() as u16).map(ShardId)
}
