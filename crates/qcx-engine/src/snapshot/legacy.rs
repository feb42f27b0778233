//! Snapshot formats 1 to 3, of the rules versions before 5. A shard under those rules still writes
//! them, because a replayed checkpoint must have the digest that its release computed.
//!
//! Format 2 is format 1 followed by an extension. Format 3 is a `Prefix` followed by a snapshot of
//! format 1 or 2, and is written only if the prefix differs from its default.

use super::SnapshotError;
use super::records::*;
use super::stream::{Reader, Writer};
use crate::account::iter_prefetched;
use crate::book::NO_BOT;
use crate::controls::LatestProposal;
use crate::metering::UnindexedScanBudget;
use crate::state::ShardState;
use qcx_protocol::Genesis;
use qcx_protocol::capability::Capability;
use qcx_protocol::codec::DecodeError;
use qcx_protocol::event::Side;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::{PairId, Sequence, ShardId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use triomphe::Arc;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Prefix {
    lost_sequences: Vec<RangeInclusive<Sequence>>,
    returned_debits: Arc<BTreeSet<(ShardId, Sequence)>>,
    rules_proposals: Arc<BTreeMap<PairId, LatestProposal>>,
    unindexed_scan_budget: UnindexedScanBudget,
    index_expiries: BTreeMap<(u16, Side), Sequence>,
}

pub(super) fn write_state(writer: &mut Writer, state: &ShardState) {
    let prefix = Prefix {
        lost_sequences: state.lost_sequences.clone(),
        returned_debits: state.returned_debits.clone(),
        rules_proposals: state.controls.rules_proposals.clone(),
        unindexed_scan_budget: state.scans.unindexed_budget,
        index_expiries: state.scans.index_expiries.clone(),
    };
    if prefix != Prefix::default() {
        writer.write_value((3u32, prefix));
    }
    let has_extension = state.rules_version.has_capability(Capability::ExtendedSnapshot);
    writer.write_value(if has_extension { 2u32 } else { 1 });
    write_base(writer, state);
    if has_extension {
        write_extension(writer, state);
    }
}

/// Reads what follows `format_version`.
pub(super) fn read_state(
    reader: &mut Reader,
    genesis: &Genesis,
    mut format_version: u32,
) -> Result<ShardState, SnapshotError> {
    let mut prefix = Prefix::default();
    if format_version == 3 {
        (prefix, format_version) = reader.read_value()?;
    }
    if !matches!(format_version, 1 | 2) {
        return Err(SnapshotError::UnsupportedVersion(format_version));
    }
    let mut state = read_base(reader)?;
    if format_version == 2 {
        read_extension(reader, genesis, &mut state)?;
    }
    state.protections.resize(state.catalog.listings.len(), Default::default());
    state.lost_sequences = prefix.lost_sequences;
    state.returned_debits = prefix.returned_debits;
    state.controls.rules_proposals = prefix.rules_proposals;
    state.scans.unindexed_budget = prefix.unindexed_scan_budget;
    state.scans.index_expiries = prefix.index_expiries;
    Ok(state)
}

fn write_base(writer: &mut Writer, state: &ShardState) {
    writer.write_value((state.shard, state.sequence, state.time, state.market_feed_index));
    writer.write_value(CatalogV1::from_state(&state.catalog));
    writer.write_table(iter_prefetched(&state.accounts).map(AccountV1::from_state));
    writer.write_table(state.balances.iter().map(BalanceV1::from_state));
    writer.write_table(state.order_slots.iter().map(|slot| SlotV1::from_state(slot, drop)));
    writer.write_value(state.first_vacant);
    writer.write_value(TransfersV1::from_state(&state.transfers));
    writer.write_value(WaitingV1::from_state(&state.waiting));
}

fn read_base(reader: &mut Reader) -> Result<ShardState, DecodeError> {
    let (shard, sequence, time, market_feed_index) = reader.read_value()?;
    Ok(ShardState {
        rules_version: RulesVersion::V1,
        shard,
        sequence,
        time,
        market_feed_index,
        catalog: CatalogV1::into_state(reader.read_value()?),
        accounts: reader.read_table(AccountV1::into_state)?,
        balances: reader.read_table(BalanceV1::into_state)?,
        order_slots: reader.read_table(|slot| SlotV1::into_state(slot, |()| NO_BOT))?,
        first_vacant: reader.read_value()?,
        transfers: TransfersV1::into_state(reader.read_value()?),
        waiting: WaitingV1::into_state(reader.read_value()?),
        ..ShardState::default()
    })
}

fn write_extension(writer: &mut Writer, state: &ShardState) {
    let has_moved = state.destination.is_some();
    writer.write_value((state.rules_version, state.scans.shard_budget, has_moved));
    writer.write_value(ControlsV1::from_state(&state.controls));
    writer.write_table(state.accounts.iter().map(AccountExtensionV1::from_state));
    let bots = (0u32..).zip(state.order_slots.iter()).filter_map(|(slot, contents)| {
        Some((slot, contents.as_order()?.bot)).filter(|&(_, bot)| bot != NO_BOT)
    });
    writer.write_value(Vec::from_iter(bots));
}

fn read_extension(
    reader: &mut Reader,
    genesis: &Genesis,
    state: &mut ShardState,
) -> Result<(), SnapshotError> {
    let has_moved: bool;
    (state.rules_version, state.scans.shard_budget, has_moved) = reader.read_value()?;
    let dedicated = genesis.define_dedicated_group(state.shard.to_dedicated_group());
    state.destination = dedicated.filter(|_| has_moved).map(triomphe::Arc::new);
    state.controls = ControlsV1::into_state(reader.read_value()?);
    if reader.read_value::<u32>()? != state.accounts.len() {
        return Err(SnapshotError::Inconsistent("every account has one extension"));
    }
    for index in 0..state.accounts.len() {
        reader.read_value::<AccountExtensionV1>()?.extend_account(&mut state.accounts[index]);
    }
    for (slot, bot) in reader.read_value::<Vec<(u32, u8)>>()? {
        if slot >= state.order_slots.len() || state.order_slots[slot].as_order().is_none() {
            return Err(SnapshotError::Inconsistent("a bot's order exists"));
        }
        state.order_slots[slot].as_order_mut().bot = bot;
    }
    Ok(())
}
