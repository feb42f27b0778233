//! The keys of the order store.

use crate::values::{OrderId, ReceiptId, Time};
use qcx_protocol::{AccountId, OrderNumber, Sequence, ShardId, Timestamp};

/// A flush or compaction briefly blocks the reads of its keyspace. The keyspaces that requests
/// read are therefore kept apart from the larger history.
pub const KEYSPACE_NAMES: [&str; 3] = ["requests", "orders", "history"];
pub const OPEN_ORDER_TAG: u8 = 0x10;
pub const UNPUBLISHED_ID_TAG: u8 = 0x13;

/// A list that a client can page through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryKind {
    ClosedOrders,
    Fills,
    Deposits,
    Withdrawals,
    Transfers,
}

impl HistoryKind {
    pub const ALL: [Self; 5] =
        [Self::ClosedOrders, Self::Fills, Self::Deposits, Self::Withdrawals, Self::Transfers];

    pub fn is_prunable(self) -> bool {
        matches!(self, Self::ClosedOrders | Self::Fills)
    }
}

/// Each variant names the type of its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Key<'a> {
    /// `Vec<IdRecord>`, by client order ID.
    IdRecords(AccountId, &'a str),
    /// `MassCancelOutcome`, by the tag ID of the mass cancel's end.
    MassCancelOutcome(AccountId, &'a str),
    /// The number of mass cancels of all pairs that a client has named.
    MassCancelCount(AccountId),
    /// The client order ID of one of the latest of those, by its index in a ring buffer.
    RecentMassCancel(AccountId, u64),
    /// `()`: a gateway may have reported a FIX request with this client order ID as refused.
    RefusedFixId(AccountId, &'a str),
    /// `()`: this cache has read each of the account's feeds to its end once.
    HasEarlierIds(AccountId),
    /// `()`: the destination has returned the transfer with this source shard and debit sequence.
    ReturnedTransfer(AccountId, ShardId, Sequence),
    /// `()`: a FIX request has named this order of another protocol.
    FixTarget(AccountId, OrderId),
    /// The same ID.
    OpenOrder(AccountId, OrderId),
    /// The format version and the cluster ID.
    Identity,
    /// The `tag_count` of the last tag applied.
    TagCount(AccountId, ShardId),
    /// The `Label` of an imported client order ID that the venue's history lacks.
    UnpublishedId(AccountId, &'a str),
    /// `EventLabel`.
    EventLabel(AccountId, OrderId),
    /// The imported client order ID and source of an order, whose updates can outlive it.
    ImportedOrder(AccountId, OrderId),
    /// `OrderState`.
    Order(AccountId, OrderId),
    /// The index of the last update applied.
    FeedIndex(AccountId, ShardId),
    /// The last `ShardFeed::start_index` that was ahead of an applied update.
    CatchUpIndex(AccountId, ShardId),
    /// `Vec<(u64, Epochs)>`: each feed index at which the epochs change.
    EpochChanges(AccountId, ShardId),
    /// The index of the last update pruned.
    PrunedFeedIndex(AccountId, ShardId),
    /// The index of the last update reported to a client's FIX session.
    FixFeedIndex(AccountId, &'a str, ShardId),
    /// The sequence numbers of a client's FIX session.
    FixSession(AccountId, &'a str),
    /// The index of the first FIX message that the client has not confirmed, and the end of the
    /// messages from there that must be sent again: `(u64, Option<u64>)`.
    FixDelivery(AccountId, &'a str),
    /// `Cutoff`: a client's cancel on disconnect that has not ended.
    FixCutoff(AccountId, &'a str),
    /// The index of the client's last FIX message pruned.
    PrunedFixIndex(AccountId, &'a str),
    /// The highest number of a pruned order.
    PrunedOrderNumber(AccountId, ShardId),
    /// `FeedUpdate`.
    Update(AccountId, ReceiptId),
    /// `CancelledPart`, by its update and its index there.
    CancelledPart(AccountId, ReceiptId, u32),
    /// A FIX message to a client, by an index that a sequence reset does not lower.
    FixMessage(AccountId, &'a str, u64),
    /// `IndexEntry`: an update that has rows of the list.
    HistoryIndex(AccountId, HistoryKind, Time, ReceiptId),
    /// The latest `Time` of a pruned `HistoryIndex`.
    PrunedHistoryTime(AccountId, HistoryKind),
}

/// The high four bits of a key's first byte index `KEYSPACE_NAMES`.
pub fn get_keyspace_index(encoded_key: &[u8]) -> usize {
    usize::from(encoded_key[0] >> 4)
}

/// The first byte of the keys of a keyspace's batch markers.
pub fn get_marker_tag(keyspace_index: usize) -> u8 {
    (keyspace_index as u8) << 4 | 0x0f
}

pub fn encode_account_prefix(tag: u8, account: AccountId) -> Vec<u8> {
    [&[tag][..], &account.0.to_be_bytes()].concat()
}

pub fn encode_marker_key(keyspace_index: usize, batch_number: u64) -> Vec<u8> {
    [&[get_marker_tag(keyspace_index)][..], &batch_number.to_be_bytes()].concat()
}

/// Which feeds a record derives from.
pub enum KeyScope<'a> {
    /// It stays true if any feed is read again.
    Venue,
    Shard(ShardId),
    /// Those that have a record of this tag ID.
    TagId(AccountId, &'a str),
    /// Each `IdRecord` names its own.
    IdRecords,
}

/// Returns `None` for a record that depends on all feeds, or on a FIX session.
pub fn find_key_scope(bytes: &[u8]) -> Option<KeyScope<'_>> {
    let (&tag, rest) = bytes.split_first()?;
    let (account, rest) = rest.split_first_chunk()?;
    let (shard, rest) = rest.split_first_chunk()?;
    let suffix = rest.get(size_of::<u64>()..)?;
    Some(match tag {
        0x00 => KeyScope::IdRecords,
        0x01 => {
            KeyScope::TagId(AccountId(u64::from_be_bytes(*account)), str::from_utf8(suffix).ok()?)
        }
        0x0e | 0x11 | 0x1c => KeyScope::Venue,
        0x05 | 0x06 | 0x0b | OPEN_ORDER_TAG | 0x12 | 0x14..=0x17 | 0x1b | 0x1d | 0x20 | 0x23 => {
            KeyScope::Shard(ShardId(u16::from_be_bytes(*shard)))
        }
        0x22 => KeyScope::Shard(ShardId(u16::from_be_bytes(*suffix.first_chunk()?))),
        _ => return None,
    })
}

impl<'a> Key<'a> {
    /// Integers are big-endian, so that consecutive IDs are adjacent in the tree. A new variant also
    /// needs its scope in `find_key_scope`.
    pub fn encode_into(self, buffer: &mut Vec<u8>) {
        let (no_account, no_shard) = Default::default();
        let (tag, account, shard, number, text) = match self {
            Self::IdRecords(account, id) => (0x00, account, no_shard, 0, id),
            Self::MassCancelOutcome(account, id) => (0x01, account, no_shard, 0, id),
            Self::HasEarlierIds(account) => (0x02, account, no_shard, 0, ""),
            Self::EpochChanges(account, shard) => (0x05, account, shard, 0, ""),
            Self::ImportedOrder(account, id) => (0x06, account, id.shard, id.number.0, ""),
            Self::ReturnedTransfer(account, shard, debit) => (0x0a, account, shard, debit, ""),
            Self::CatchUpIndex(account, shard) => (0x0b, account, shard, 0, ""),
            Self::FixCutoff(account, client) => (0x0d, account, no_shard, 0, client),
            Self::RefusedFixId(account, id) => (0x0e, account, no_shard, 0, id),
            Self::FixTarget(account, id) => (0x1d, account, id.shard, id.number.0, ""),
            Self::OpenOrder(account, id) => (OPEN_ORDER_TAG, account, id.shard, id.number.0, ""),
            Self::Identity => (0x11, no_account, no_shard, 0, ""),
            Self::TagCount(account, shard) => (0x12, account, shard, 0, ""),
            Self::UnpublishedId(account, id) => (UNPUBLISHED_ID_TAG, account, no_shard, 0, id),
            Self::EventLabel(account, id) => (0x14, account, id.shard, id.number.0, ""),
            Self::Order(account, id) => (0x15, account, id.shard, id.number.0, ""),
            Self::FeedIndex(account, shard) => (0x16, account, shard, 0, ""),
            Self::PrunedFeedIndex(account, shard) => (0x17, account, shard, 0, ""),
            Self::FixFeedIndex(account, client, shard) => (0x18, account, shard, 0, client),
            Self::FixSession(account, client) => (0x19, account, no_shard, 0, client),
            Self::FixDelivery(account, client) => (0x1e, account, no_shard, 0, client),
            Self::PrunedFixIndex(account, client) => (0x1a, account, no_shard, 0, client),
            Self::PrunedOrderNumber(account, shard) => (0x1b, account, shard, 0, ""),
            Self::Update(account, id) => (0x20, account, id.shard, id.feed_index, ""),
            Self::FixMessage(account, client, index) => (0x21, account, no_shard, index, client),
            Self::HistoryIndex(account, kind, time, _) => {
                (0x22, account, ShardId(kind as u16), time.0.0, "")
            }
            Self::CancelledPart(account, id, _) => (0x23, account, id.shard, id.feed_index, ""),
            Self::MassCancelCount(account) => (0x24, account, no_shard, 0, ""),
            Self::RecentMassCancel(account, index) => (0x25, account, no_shard, index, ""),
            Self::PrunedHistoryTime(account, kind) => (0x1c, account, no_shard, kind as u64, ""),
        };
        buffer.push(tag);
        buffer.extend(account.0.to_be_bytes());
        buffer.extend(shard.0.to_be_bytes());
        buffer.extend(number.to_be_bytes());
        buffer.extend(text.as_bytes());
        if let Self::HistoryIndex(.., id) = self {
            buffer.extend(id.shard.0.to_be_bytes());
            buffer.extend(id.feed_index.to_be_bytes());
        } else if let Self::CancelledPart(.., index) = self {
            buffer.extend(index.to_be_bytes());
        }
    }

    /// Decodes the variants that are subject to pruning.
    pub fn decode_prunable(bytes: &'a [u8]) -> Option<(AccountId, Self)> {
        let (tag, bytes) = bytes.split_first()?;
        let (account, bytes) = bytes.split_first_chunk()?;
        let (shard, bytes) = bytes.split_first_chunk()?;
        let (number, suffix) = bytes.split_first_chunk()?;
        let account = AccountId(u64::from_be_bytes(*account));
        let shard = ShardId(u16::from_be_bytes(*shard));
        let (number, text) = (u64::from_be_bytes(*number), str::from_utf8(suffix).ok());
        let key = match tag {
            0x00 => Self::IdRecords(account, text?),
            0x15 => Self::Order(account, OrderId { shard, number: OrderNumber(number) }),
            0x20 => Self::Update(account, ReceiptId::new(shard, number)),
            0x21 => Self::FixMessage(account, text?, number),
            0x22 => {
                let kind =
                    HistoryKind::ALL.get(usize::from(shard.0)).filter(|kind| kind.is_prunable())?;
                let id = ReceiptId::new(
                    ShardId(u16::from_be_bytes(*suffix.first_chunk()?)),
                    u64::from_be_bytes(*suffix.last_chunk()?),
                );
                Self::HistoryIndex(account, *kind, Time(Timestamp(number)), id)
            }
            0x23 => {
                let index = u32::from_be_bytes(*suffix.first_chunk()?);
                Self::CancelledPart(account, ReceiptId::new(shard, number), index)
            }
            _ => return None,
        };
        Some((account, key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_prunable_keys_are_decoded() {
        let (account, shard) = (AccountId(7), ShardId(3));
        let order_id = OrderId { shard, number: OrderNumber(9) };
        let (time, receipt_id) = (Time(Timestamp(1 << 60)), ReceiptId::new(shard, 255));
        for (key, is_prunable) in [
            (Key::IdRecords(account, "a"), true),
            (Key::Order(account, order_id), true),
            (Key::Update(account, receipt_id), true),
            (Key::CancelledPart(account, receipt_id, 256), true),
            (Key::HistoryIndex(account, HistoryKind::Fills, time, receipt_id), true),
            (Key::HistoryIndex(account, HistoryKind::Deposits, time, receipt_id), false),
            (Key::FixMessage(account, "desk", 4), true),
            (Key::OpenOrder(account, order_id), false),
        ] {
            let mut bytes = Vec::new();
            key.encode_into(&mut bytes);
            assert_eq!(Key::decode_prunable(&bytes), is_prunable.then_some((account, key)));
        }
    }
}
