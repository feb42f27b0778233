//! The current snapshot format, which a shard writes with `Capability::FlatSnapshot`.

use super::records::*;
use super::stream::{Reader, Writer};
use crate::account::iter_prefetched;
use crate::controls::ShardControlState;
use crate::metering::ScanState;
use crate::state::ShardState;
use qcx_protocol::capability::Capability;
use qcx_protocol::codec::DecodeError;
use std::convert::identity;

pub(super) const FORMAT_VERSION: u32 = 4;

pub(super) fn write_state(writer: &mut Writer, state: &ShardState) {
    writer.write_value(FORMAT_VERSION);
    writer.write_value(state.rules_version);
    writer.write_value(state.shard);
    writer.write_value(state.sequence);
    writer.write_value(&state.lost_sequences);
    writer.write_value(state.time);
    writer.write_value(state.market_feed_index);
    writer.write_value(&state.destination);
    writer.write_value(&state.controls.rules_proposals);
    writer.write_value(&state.controls.retention_heights);
    writer.write_value(ControlsV1::from_state(&state.controls));
    writer.write_value(state.scans.shard_budget);
    writer.write_value(state.scans.unindexed_budget);
    writer.write_value(&state.scans.index_expiries);
    writer.write_value(CatalogV1::from_state(&state.catalog));
    writer.write_value(&state.protections);
    writer.write_value(&state.reserved_names);
    let accounts = iter_prefetched(&state.accounts);
    writer.write_table(accounts.map(|account| {
        (
            AccountV1::from_state(account),
            AccountExtensionV1::from_state(account),
            &account.settings.grants,
            &account.settings.recent_transfers,
            account.settings.fee_tier,
        )
    }));
    writer.write_table(state.balances.iter().map(BalanceV1::from_state));
    writer.write_table(state.order_slots.iter().map(|slot| SlotV1::from_state(slot, identity)));
    writer.write_value(state.first_vacant);
    writer.write_value(TransfersV1::from_state(&state.transfers));
    writer.write_value(&state.returned_debits);
    writer.write_value(WaitingV1::from_state(&state.waiting));
    writer.write_value(&state.streams);
    writer.write_value(StopsV1::from_state(&state.stops));
    if state.rules_version.has_capability(Capability::LeafSalts) {
        writer.write_value(state.salt_secret);
    }
    if state.rules_version.has_capability(Capability::SeparateProtectionProposals) {
        state.protections.iter().for_each(|pair| writer.write_value(pair.band_proposals));
    }
    if state.rules_version.has_capability(Capability::CustodyFromState) {
        let accounts = iter_prefetched(&state.accounts);
        accounts.for_each(|account| writer.write_value(&account.settings.withdrawals));
    }
}

/// Reads what follows the format version. The fields are evaluated in the order of `write_state`.
pub(super) fn read_state(reader: &mut Reader) -> Result<ShardState, DecodeError> {
    let mut state = ShardState {
        rules_version: reader.read_value()?,
        shard: reader.read_value()?,
        sequence: reader.read_value()?,
        lost_sequences: reader.read_value()?,
        time: reader.read_value()?,
        market_feed_index: reader.read_value()?,
        salt_secret: Default::default(),
        destination: reader.read_value()?,
        controls: ShardControlState {
            rules_proposals: reader.read_value()?,
            retention_heights: reader.read_value()?,
            ..ControlsV1::into_state(reader.read_value()?)
        },
        scans: ScanState {
            shard_budget: reader.read_value()?,
            unindexed_budget: reader.read_value()?,
            index_expiries: reader.read_value()?,
        },
        catalog: CatalogV1::into_state(reader.read_value()?),
        protections: reader.read_value()?,
        reserved_names: reader.read_value()?,
        accounts: reader.read_table(
            |(record, extension, grants, transfers, tier): (
                AccountV1,
                AccountExtensionV1,
                _,
                _,
                _,
            )| {
                let mut account = record.into_state();
                extension.extend_account(&mut account);
                account.set_fee_tier(tier);
                let settings = account.settings_mut();
                (settings.grants, settings.recent_transfers) = (grants, transfers);
                account
            },
        )?,
        balances: reader.read_table(BalanceV1::into_state)?,
        order_slots: reader.read_table(|slot| SlotV1::into_state(slot, identity))?,
        first_vacant: reader.read_value()?,
        transfers: TransfersV1::into_state(reader.read_value()?),
        returned_debits: reader.read_value()?,
        waiting: WaitingV1::into_state(reader.read_value()?),
        streams: reader.read_value()?,
        stops: Default::default(),
    };
    StopsV1::extend_state(reader.read_value()?, &mut state);
    if state.rules_version.has_capability(Capability::LeafSalts) {
        state.salt_secret = reader.read_value()?;
    }
    let is_stored = state.rules_version.has_capability(Capability::SeparateProtectionProposals);
    for pair in &mut state.protections {
        pair.band_proposals = if is_stored { reader.read_value()? } else { [pair.proposal; 2] };
    }
    if state.rules_version.has_capability(Capability::CustodyFromState) {
        for index in 0..state.accounts.len() {
            state.accounts[index].settings_mut().withdrawals = reader.read_value()?;
        }
    }
    Ok(state)
}
