mod follow;

use crate::context::Context;
use crate::describe::format_time;
use crate::report::{Report, create_progress_bar, format_table, print_notice};
use crate::stored_history::{RangeArguments, SourceArguments, StoredHistory};
use anyhow::{Context as _, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use qcx_export::{BalanceCoverage, ExportRequest, Format, GroupExport, Table};
use qcx_protocol::{GroupId, Timestamp};
use serde_json::{Value, json};
use std::path::PathBuf;

/// Write trades, order events, other operations and balances from certified history to files
///
/// It writes one file per table and group, and overwrites none. Balances are those at the end of the
/// range. It verifies every certificate and fails at a gap. The node may be running.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  qcx export --from 2030-01-30 --to 2030-01-31 --format parquet --output reports/2030-01-30
  qcx export balances --group 0 --to-height 5000 --output liabilities
  qcx export trades orders --follow --output stream")]
pub struct Arguments {
    /// The tables to write
    #[arg(value_name = "TABLE", default_values = Table::ALL.map(Table::name))]
    #[arg(value_parser = create_name_parser(Table::ALL, Table::name))]
    tables: Vec<Table>,
    /// The directory for the files; it is created if it is missing
    #[arg(long = "output", short, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// The file format
    #[arg(long, default_value = "csv", value_parser = create_name_parser(Format::ALL, Format::name))]
    format: Format,
    /// Keep writing the new events as further files, and resume where the directory's last run ended
    #[arg(long = "follow", conflicts_with = "end")]
    is_following: bool,
    /// The time between two files of a table and group
    #[arg(long, default_value = "5s", requires = "is_following", value_parser = humantime::parse_duration)]
    interval: std::time::Duration,
    /// Continue if a disaster recovery has lost batches before a shard's move, whose effects remain
    #[arg(long = "accept-lost-batches")]
    accepts_lost_batches: bool,
    #[command(flatten)]
    range: RangeArguments,
    #[command(flatten)]
    source: SourceArguments,
}

fn create_name_parser<T: Copy + Send + Sync + 'static, const COUNT: usize>(
    values: [T; COUNT],
    get_name: fn(T) -> &'static str,
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(values.map(get_name)).map(move |name| {
        values.into_iter().find(|&value| get_name(value) == name).expect("clap checked the name")
    })
}

impl Arguments {
    fn get_path(&self, table: Table, group: GroupId) -> PathBuf {
        self.output_directory.join(format!("{}-group-{group}.{}", table.name(), self.format.name()))
    }
}

pub fn run(context: &Context, mut arguments: Arguments) -> Result<Report> {
    arguments.tables.sort();
    arguments.tables.dedup();
    let stored = StoredHistory::open(context, &arguments.source)?;
    if arguments.is_following {
        return follow::follow_history(context, stored, arguments);
    }
    for &table in &arguments.tables {
        for path in stored.disks.keys().map(|&group| arguments.get_path(table, group)) {
            ensure!(!path.exists(), "{} exists; choose another --output", path.display());
        }
    }
    let directory = &arguments.output_directory;
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let exports = stored.disks.keys().map(|&group| {
        export_group(&stored, group, &arguments)
            .with_context(|| format!("the export of group {group} failed"))
    });
    // No file gets its name unless every group has succeeded.
    let (exports, groups): (Vec<_>, Vec<_>) = exports.collect::<Result<_>>()?;
    stored.check_waiting_groups(&arguments.range)?;
    let (mut files, mut coverages) = (Vec::new(), Vec::new());
    for (&group, export) in stored.disks.keys().zip(exports) {
        coverages.extend(export.coverage);
        for file in export.files {
            let path = arguments.get_path(file.table, group);
            let (table, row_count) = (file.table.name(), file.row_count);
            file.publish_file(&path)
                .with_context(|| format!("cannot create {}", path.display()))?;
            let path = path.to_string_lossy();
            files.push(
                json!({"path": path, "table": table, "group": group, "row_count": row_count}),
            );
        }
    }
    std::fs::File::open(directory)?.sync_all()?;
    let uncredited_count =
        count_uncredited_transfers(&coverages, stored.genesis.shard_groups.len());
    if let Some(count @ 1..) = uncredited_count {
        print_notice(format_args!(
            "warning: transfers that are debited but not credited: {count}; their amounts are in the table operations, and in no balance"
        ));
    }
    let text = [
        format_table(&["group", "first_height", "last_height", "last_time"], &groups),
        format_table(&["path", "row_count"], &files),
    ];
    let json =
        json!({"groups": groups, "files": files, "uncredited_transfer_count": uncredited_count});
    Ok(Report::new(text.join("\n\n"), json))
}

fn export_group(
    stored: &StoredHistory,
    group: GroupId,
    arguments: &Arguments,
) -> Result<(GroupExport, Value)> {
    let mut history = stored.open_group(group)?;
    let request = ExportRequest {
        tables: &arguments.tables,
        format: arguments.format,
        heights: stored.resolve_range(&mut history, &arguments.range)?,
        end_time: arguments.range.end_time.unwrap_or(Timestamp::MAX),
        accepts_lost_batches: arguments.accepts_lost_batches,
        output_directory: &arguments.output_directory,
    };
    let (first_height, last_height) = request.heights.clone().into_inner();
    let (header, bar) = (history.read_header(last_height)?, create_progress_bar(last_height));
    let export =
        qcx_export::export_group(&mut history, &request, |height| bar.set_position(height))?;
    let summary = json!({
        "group": group,
        "first_height": first_height,
        "last_height": last_height,
        "last_time": header.map(|header| format_time(header.time)),
        "header_digest": header.map(|header| header.compute_digest()),
        "balances": export.coverage,
    });
    Ok((export, summary))
}

/// Returns `None` unless `coverages` include every shard.
fn count_uncredited_transfers(coverages: &[BalanceCoverage], shard_count: usize) -> Option<i64> {
    let covered_count: usize = coverages.iter().map(|coverage| coverage.shards.len()).sum();
    let differences = coverages.iter().map(|coverage| {
        coverage.debited_transfer_count.cast_signed()
            - coverage.credited_transfer_count.cast_signed()
    });
    (covered_count == shard_count).then(|| differences.sum())
}
