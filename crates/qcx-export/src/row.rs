//! Typed rows, independent of the file format.

use qcx_protocol::trade::TradeId;
use qcx_protocol::{
    AccountId, Amount, GroupId, Height, OrderNumber, Sequence, ShardId, Timestamp, WideAmount,
};
use std::time::{Duration, UNIX_EPOCH};

/// The smallest amount that DECIMAL(38,18) cannot hold.
pub const DECIMAL_LIMIT: Amount = Amount(10u128.pow(38));

pub fn format_time(time: Timestamp) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_nanos(time.0)).to_string()
}

/// Returns the snake_case name under which an enum variant is serialized.
pub fn get_variant_name(value: &impl serde::Serialize) -> String {
    match serde_json::json!(value) {
        serde_json::Value::Object(members) => members.into_iter().map(|(name, _)| name).collect(),
        serde_json::Value::String(name) => name,
        _ => String::new(),
    }
}

#[derive(Clone, Copy)]
pub enum ColumnType {
    Integer,
    Time,
    Decimal,
    Text,
}

pub type Column = (&'static str, ColumnType);

#[derive(Clone, Copy)]
pub enum Value<'a> {
    Null,
    Integer(u64),
    Time(Timestamp),
    Decimal(Amount),
    /// A decimal above the range of `Amount`.
    WideDecimal(&'a WideAmount),
    Text(&'a str),
    TradeId(TradeId),
}

pub trait Cell {
    const TYPE: ColumnType;

    fn to_value(&self) -> Value<'_>;
}

macro_rules! implement_cells {
    ($($type:ty: $column_type:ident, |$cell:ident| $value:expr;)*) => {$(
        impl Cell for $type {
            const TYPE: ColumnType = ColumnType::$column_type;

            fn to_value(&self) -> Value<'_> {
                let $cell = self;
                $value
            }
        }
    )*};
}

implement_cells! {
    u64: Integer, |cell| Value::Integer(*cell);
    AccountId: Integer, |cell| Value::Integer(cell.0);
    OrderNumber: Integer, |cell| Value::Integer(cell.0);
    GroupId: Integer, |cell| Value::Integer(cell.0.into());
    ShardId: Integer, |cell| Value::Integer(cell.0.into());
    Timestamp: Time, |cell| Value::Time(*cell);
    Amount: Decimal, |cell| Value::Decimal(*cell);
    WideAmount: Decimal, |cell| cell.to_amount().map_or(Value::WideDecimal(cell), Value::Decimal);
    &str: Text, |cell| Value::Text(cell);
    String: Text, |cell| Value::Text(cell);
    TradeId: Text, |cell| Value::TradeId(*cell);
}

impl<T: Cell> Cell for Option<T> {
    const TYPE: ColumnType = T::TYPE;

    fn to_value(&self) -> Value<'_> {
        self.as_ref().map_or(Value::Null, T::to_value)
    }
}

pub trait Row {
    const COLUMNS: &'static [Column];

    fn iter_values(&self) -> impl Iterator<Item = Value<'_>>;
}

/// Defines a struct whose fields are the columns of a table.
macro_rules! define_row {
    ($(#[$attribute:meta])* $name:ident $(<$lifetime:lifetime>)? { $($field:ident: $type:ty,)* }) => {
        $(#[$attribute])*
        pub struct $name $(<$lifetime>)? {
            $(pub $field: $type,)*
        }

        impl $(<$lifetime>)? $crate::row::Row for $name $(<$lifetime>)? {
            const COLUMNS: &'static [$crate::row::Column] =
                &[$((stringify!($field), <$type as $crate::row::Cell>::TYPE)),*];

            fn iter_values(&self) -> impl Iterator<Item = $crate::row::Value<'_>> {
                [$($crate::row::Cell::to_value(&self.$field)),*].into_iter()
            }
        }
    };
}
pub(crate) use define_row;

/// The values that every row has. `header_time` is the last column of every table.
pub struct Origin {
    pub position: Position,
    pub header_time: Timestamp,
}

define_row! {
    /// The first columns of every table.
    Position {
        time: Timestamp,
        group_id: GroupId,
        height: Height,
        shard: ShardId,
        sequence: Sequence,
    }
}
