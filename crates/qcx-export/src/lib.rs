//! Converts a group's certified history to tables, as CSV or Parquet. `docs/reports.md` specifies them.

mod balances;
mod batch;
mod csv_format;
mod operations;
mod orders;
mod output;
mod parquet_format;
mod row;
mod trades;

pub use balances::BalanceCoverage;
pub use output::{Format, TableFile};
pub use row::{format_time, get_variant_name};

use batch::DecodedBatch;
use output::{Encoding, RowBuffer, TableWriter};
use qcx_client::MarketDirectory;
use qcx_protocol::query::{Query, QueryResult};
use qcx_protocol::{Height, PairId, ShardId, Timestamp};
use qcx_replica::audit::{Audit, AuditError, CertifiedHistory};
use qcx_replica::disaster_recovery::{LostMoves, decode_lost_moves};
use qcx_replica::execution::CertifiedBatch;
use row::{Column, Row};
use std::ops::RangeInclusive;
use std::path::Path;

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error(transparent)]
    History(#[from] AuditError),
    #[error("a certified leaf does not decode: {0}")]
    Decode(#[from] qcx_protocol::codec::DecodeError),
    #[error("shard {0} has a record of a later release, which the report would omit; upgrade qcx")]
    LaterRelease(ShardId),
    #[error(
        "a certified fill in pair #{pair} of shard {shard} lacks its other side or its listing"
    )]
    IncompleteTrade { shard: ShardId, pair: PairId },
    #[error(
        "a disaster recovery has lost the last batches of shard {shard} before its move, which \
         preceded height {height}. Their trades, withdrawals and transfers remain in effect, but \
         are in no table. Pass --accept-lost-batches to export without them"
    )]
    LostBatches { shard: ShardId, height: Height },
    #[error("a value of {column} exceeds Parquet's DECIMAL(38,18)")]
    DecimalOverflow { column: &'static str },
    #[error(transparent)]
    Parquet(#[from] parquet::errors::ParquetError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    Trades,
    Orders,
    Operations,
    Balances,
}

impl Table {
    pub const ALL: [Self; 4] = [Self::Trades, Self::Orders, Self::Operations, Self::Balances];

    pub fn name(self) -> &'static str {
        ["trades", "orders", "operations", "balances"][self as usize]
    }

    fn columns(self) -> &'static [Column] {
        match self {
            Self::Trades => trades::TradeRow::COLUMNS,
            Self::Orders => orders::OrderRow::COLUMNS,
            Self::Operations => operations::OperationRow::COLUMNS,
            Self::Balances => balances::BalanceRow::COLUMNS,
        }
    }
}

pub struct ExportRequest<'a> {
    pub tables: &'a [Table],
    pub format: Format,
    /// The batches whose events are exported. Balances are those at its end, even if it is empty.
    pub heights: RangeInclusive<Height>,
    /// The time that determined the end of `heights`, or `Timestamp::MAX`.
    pub end_time: Timestamp,
    /// Whether the event tables may omit the batches that were lost with a shard's move.
    pub accepts_lost_batches: bool,
    pub output_directory: &'a Path,
}

pub struct GroupExport {
    /// They are deleted unless the caller publishes them.
    pub files: Vec<TableFile>,
    /// `None` without `Table::Balances`.
    pub coverage: Option<BalanceCoverage>,
}

/// Writes one temporary file per table. `report_progress` receives each height that is processed.
pub fn export_group(
    history: &mut CertifiedHistory,
    request: &ExportRequest,
    mut report_progress: impl FnMut(Height),
) -> Result<GroupExport, ExportError> {
    let latest = replay_history(history, history.last_height(), |_| {})?;
    export_with_state(history, &latest, request, &mut report_progress)
}

/// Like `export_group`. `latest` has replayed at least the requested heights.
pub fn export_with_state(
    history: &mut CertifiedHistory,
    latest: &Audit,
    request: &ExportRequest,
    mut report_progress: impl FnMut(Height),
) -> Result<GroupExport, ExportError> {
    let mut encoding = Encoding { format: request.format, text_columns: Vec::new() };
    loop {
        // A Parquet file has one schema, so a change of a column's type restarts the export.
        match write_tables(history, latest, request, &encoding, &mut report_progress) {
            Err(ExportError::DecimalOverflow { column }) => encoding.text_columns.push(column),
            result => return result,
        }
    }
}

fn write_tables(
    history: &mut CertifiedHistory,
    latest: &Audit,
    request: &ExportRequest,
    encoding: &Encoding,
    mut report_progress: impl FnMut(Height),
) -> Result<GroupExport, ExportError> {
    let create_writer = |table| TableWriter::create(request.output_directory, table, encoding);
    let markets = collect_markets(history, latest);
    let (mut files, mut coverage) = (Vec::new(), None);
    let end_height = *request.heights.end();
    if request.tables.contains(&Table::Balances) {
        let earlier = (latest.state().height() != end_height)
            .then(|| replay_history(history, end_height, &mut report_progress))
            .transpose()?;
        let mut writer = create_writer(Table::Balances)?;
        coverage = Some(balances::write_balances(
            history,
            earlier.as_ref().unwrap_or(latest),
            request,
            &markets,
            encoding,
            &mut writer,
        )?);
        files.push(writer.finish_file()?);
    }
    let tables =
        Vec::from_iter(request.tables.iter().copied().filter(|&table| table != Table::Balances));
    let mut writers = tables.iter().copied().map(create_writer).collect::<Result<Vec<_>, _>>()?;
    let check_lost_moves = |height, moves: LostMoves| match moves.into_keys().next() {
        Some(shard) if !request.accepts_lost_batches => {
            Err(ExportError::LostBatches { shard, height })
        }
        _ => Ok(()),
    };
    let convert_batch = |batch: CertifiedBatch| {
        check_lost_moves(batch.certificate.header.height, decode_lost_moves(&batch.block.block))?;
        let batch = DecodedBatch::decode(batch, &markets)?;
        let buffers = tables.iter().map(|&table| encode_events(&batch, table, encoding));
        Ok::<_, ExportError>((batch.header.height, buffers.collect::<Result<Vec<_>, _>>()?))
    };
    if !tables.is_empty() {
        check_lost_moves(end_height + 1, find_lost_moves_at_end(history, request)?)?;
        history.process_batches(request.heights.clone(), convert_batch, |(height, buffers)| {
            report_progress(height);
            writers.iter_mut().zip(buffers).try_for_each(|(writer, rows)| writer.write_rows(rows))
        })?;
    }
    for writer in writers {
        files.push(writer.finish_file()?);
    }
    Ok(GroupExport { files, coverage })
}

/// Returns the moves that are lost between the last exported batch and `request.end_time`, or later
/// but before the next batch.
fn find_lost_moves_at_end(
    history: &mut CertifiedHistory,
    request: &ExportRequest,
) -> Result<LostMoves, ExportError> {
    let (next_height, mut lost_moves) = (request.heights.end() + 1, LostMoves::new());
    // Only an export by time combines groups, and it needs the next batch anyway.
    if request.end_time < Timestamp::MAX {
        history.process_batches(
            next_height..=next_height.min(history.last_height()),
            |batch| Ok::<_, ExportError>(decode_lost_moves(&batch.block.block)),
            |moves| {
                lost_moves = moves;
                Ok(())
            },
        )?;
    }
    Ok(lost_moves)
}

fn encode_events(
    batch: &DecodedBatch,
    table: Table,
    encoding: &Encoding,
) -> Result<RowBuffer, ExportError> {
    let mut rows = RowBuffer::new(table, encoding);
    match table {
        Table::Trades => trades::append_rows(batch, &mut rows)?,
        Table::Orders => orders::append_rows(batch, &mut rows)?,
        Table::Operations => operations::append_rows(batch, &mut rows)?,
        Table::Balances => {}
    }
    Ok(rows)
}

fn replay_history(
    history: &mut CertifiedHistory,
    height: Height,
    report_progress: impl FnMut(Height),
) -> Result<Audit, AuditError> {
    let mut audit = Audit::start(history, height)?;
    audit.replay_until(history, height, report_progress).map(|()| audit)
}

/// An ID never changes its name or units, so the latest listings describe every earlier event.
fn collect_markets(history: &CertifiedHistory, latest: &Audit) -> MarketDirectory {
    let mut directory = MarketDirectory::from_genesis(history.genesis());
    for engine in latest.state().iter_engines() {
        if let Ok(QueryResult::Markets(markets)) = engine.answer_query(&Query::Markets) {
            directory.add_listings(engine.shard(), &markets);
        }
    }
    directory
}
