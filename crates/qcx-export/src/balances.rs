//! The table `balances`: the state that one header certifies.

use crate::output::{Encoding, RowBuffer, TableWriter};
use crate::row::{Origin, Position, define_row};
use crate::{ExportError, ExportRequest, Table, find_lost_moves_at_end, replay_history};
use qcx_client::MarketDirectory;
use qcx_engine::ShardEngine;
use qcx_protocol::query::Balance;
use qcx_protocol::{AccountId, Amount, ShardId};
use qcx_replica::audit::{Audit, CertifiedHistory};
use serde::Serialize;

define_row! {
    BalanceRow {
        account: Option<AccountId>,
        asset: String,
        available: Amount,
        reserved: Amount,
        total: Amount,
    }
}

/// What the balances of one group cover.
#[derive(Clone, Debug, Default, Serialize)]
pub struct BalanceCoverage {
    pub shards: Vec<ShardId>,
    /// Summed over all shards of the venue, it exceeds `credited_transfer_count` by the number of
    /// transfers whose amounts are in no balance.
    pub debited_transfer_count: u64,
    pub credited_transfer_count: u64,
}

/// `audit` is at the end of `request.heights`.
pub fn write_balances(
    history: &mut CertifiedHistory,
    audit: &Audit,
    request: &ExportRequest,
    markets: &MarketDirectory,
    encoding: &Encoding,
    writer: &mut TableWriter,
) -> Result<BalanceCoverage, ExportError> {
    let (state, group_id, mut coverage) =
        (audit.state(), history.group(), BalanceCoverage::default());
    // A shard that moves before `end_time` is frozen in its source group. Otherwise its time in its
    // next group, which starts at that of the move, is not before `end_time`.
    let is_hosted = |engine: &&ShardEngine| !engine.is_frozen() && engine.time() < request.end_time;
    // Before the anchor of a lost move, this group has an outdated state of a shard that may be elsewhere.
    let lost_moves = find_lost_moves_at_end(history, request)?;
    for mut engine in
        state.iter_engines().filter(is_hosted).filter(|it| !lost_moves.contains_key(&it.shard()))
    {
        let shard = engine.shard();
        // A lagging shard has executed events that only a later header covers.
        let earlier_height =
            state.find_published_height(shard).filter(|&height| height < state.height());
        let earlier =
            earlier_height.map(|height| replay_history(history, height, |_| {})).transpose()?;
        if let Some(earlier) = &earlier {
            engine = earlier.state().find_latest_engine(shard).expect("a group keeps its shards");
        }
        let (time, height, sequence) =
            (state.time().max(engine.time()), state.height(), engine.sequence());
        let position = Position { time, group_id, height, shard, sequence };
        let origin = Origin { position, header_time: state.time() };
        let snapshot = engine.create_snapshot();
        let mut balances = Vec::from_iter(snapshot.iter_balances());
        balances.sort_unstable_by_key(|(account, balance)| (*account, balance.asset));
        let mut rows = RowBuffer::new(Table::Balances, encoding);
        for (account, Balance { asset, available, reserved }) in balances {
            let (asset, total) =
                (markets.format_asset(shard, asset), Amount(available.0 + reserved.0));
            if total > Amount::ZERO {
                rows.push_row(&origin, &BalanceRow { account, asset, available, reserved, total })?;
            }
        }
        writer.write_rows(rows)?;
        let (debited_count, credited_count) = snapshot.count_transfers();
        coverage.shards.push(shard);
        coverage.debited_transfer_count += debited_count;
        coverage.credited_transfer_count += credited_count;
    }
    Ok(coverage)
}
