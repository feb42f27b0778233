//! A view of a shard's replicated state, and its canonical encoding.

mod format_4;
mod legacy;
mod records;
mod stream;
mod validation;

use crate::Venue;
use crate::ledger::BalanceEntry;
use crate::state::ShardState;
use format_4::FORMAT_VERSION;
use qcx_protocol::capability::Capability;
use qcx_protocol::codec::DecodeError;
use qcx_protocol::query::Balance;
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::shard_move::GroupDefinition;
use qcx_protocol::transfer::REFUND_INDEX_OFFSET;
use qcx_protocol::{AccountId, Amount, AssetId, RequestPart, ShardId};
use std::ops::RangeInclusive;
use stream::{Reader, Writer};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("shard snapshot format version {0} is not supported; expected 1 to {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    /// Every format from 4 on has the rules version directly after its own.
    #[error("the shard has rules version {0}, which this release lacks; install one that has it")]
    MissingRules(RulesNumber),
    #[error("shard snapshot: {0}")]
    Decode(#[from] DecodeError),
    #[error("shard snapshot violates an invariant: {0}")]
    Inconsistent(&'static str),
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
    /// The height below which the administrators have released the history of `group`, or 0.
    pub fn get_retention_height(&self, group: qcx_protocol::GroupId) -> qcx_protocol::Height {
        self.0.controls.retention_heights.get(&group).copied().unwrap_or(0)
    }

    pub fn shard(&self) -> ShardId {
        self.0.shard
    }

    /// Returns `None` while the authorities are those of the genesis.
    pub fn get_changed_authorities(&self) -> Option<&qcx_protocol::controls::Authorities> {
        self.0.controls.authorities.as_deref()
    }

    /// The group of the shard's latest move.
    pub fn get_destination(&self) -> Option<&GroupDefinition> {
        self.0.destination.as_deref()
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
        let refunds = self.0.returned_debits.iter().map(|&(peer, sequence)| {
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
        let capacity = 32 * record_count + 128 * state.accounts.len() as usize;
        let mut writer = Writer(Vec::with_capacity(capacity));
        if state.rules_version.has_capability(Capability::FlatSnapshot) {
            format_4::write_state(&mut writer, state);
        } else {
            legacy::write_state(&mut writer, state);
        }
        writer.0
    }

    /// Decodes `bytes` and checks the invariants that the engine relies on. The caller must have
    /// authenticated `bytes`: a consistent state is not necessarily the committed one.
    pub fn decode(venue: &Venue, bytes: &[u8]) -> Result<Self, SnapshotError> {
        let mut reader = Reader(bytes);
        let format_version = reader.read_value()?;
        if format_version >= FORMAT_VERSION
            && let Ok(number) = Reader(reader.0).read_value::<RulesNumber>()
            && number > RulesVersion::LATEST.into()
        {
            return Err(SnapshotError::MissingRules(number));
        }
        let state = match format_version {
            FORMAT_VERSION => format_4::read_state(&mut reader)?,
            _ => legacy::read_state(&mut reader, &venue.genesis, format_version)?,
        };
        reader.finish()?;
        let is_flat = state.rules_version.has_capability(Capability::FlatSnapshot);
        if is_flat != (format_version == FORMAT_VERSION) {
            return Err(SnapshotError::Inconsistent("the rules version determines the format"));
        }
        state.validate(venue).map_err(SnapshotError::Inconsistent)?;
        Ok(Self(state))
    }
}
