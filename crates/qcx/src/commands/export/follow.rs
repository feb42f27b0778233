//! `qcx export --follow`: writes each interval's events as one more file per table and group.

use super::Arguments;
use crate::context::Context;
use crate::report::{Report, print_notice};
use crate::stored_history::StoredHistory;
use anyhow::{Context as _, Result, ensure};
use qcx_export::{ExportError, ExportRequest, Table};
use qcx_protocol::{Digest, Height, Timestamp};
use qcx_replica::audit::{Audit, AuditError, CertifiedHistory};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::fs::File;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Instant;

/// Bounds a file of a catch-up to a few minutes of a busy group.
const MAX_HEIGHTS_PER_FILE: Height = 50_000;

/// Saved before a range's files are published, so that a run after a crash repeats exactly that
/// range, with the same names and rows.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Position {
    /// The tables and the format.
    outputs: Vec<String>,
    /// Equals `last_height + 1` once the files of the range are published.
    first_height: Height,
    last_height: Height,
    /// Of the header at `last_height`, which a disaster recovery may abandon.
    header_digest: Option<Digest>,
}

struct FollowedGroup<'a> {
    history: CertifiedHistory<'a>,
    /// Supplies the listings.
    audit: Audit,
    position: Position,
    position_path: PathBuf,
}

pub fn follow_history(
    context: &Context,
    stored: &StoredHistory,
    mut arguments: Arguments,
) -> Result<Report> {
    ensure!(
        arguments.tables == Table::ALL || !arguments.tables.contains(&Table::Balances),
        "--follow writes events, so it cannot write the table balances"
    );
    arguments.tables.retain(|&table| table != Table::Balances);
    let path = &arguments.output_directory;
    std::fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
    let directory = File::open(path)?;
    (directory.try_lock())
        .with_context(|| format!("another export writes to {}", path.display()))?;
    let describe_failure = |group| format!("the export of group {group} failed");
    let groups = stored.disks.keys().map(|&group| {
        FollowedGroup::open(stored, stored.open_group(group)?, &arguments)
            .with_context(|| describe_failure(group))
    });
    let mut groups = groups.collect::<Result<Vec<_>>>()?;
    loop {
        let (start, mut is_behind) = (Instant::now(), false);
        for followed in &mut groups {
            let group = followed.history.group();
            match followed.export_next_range(context, &arguments) {
                Ok(()) => {
                    is_behind |= followed.position.last_height < followed.history.last_height()
                }
                // A node that has installed a peer's checkpoint fetches the earlier batches afterwards.
                Err(error) if is_missing_batch(&error) => {
                    print_notice(format_args!(
                        "warning: the export of group {group} waits: {error}"
                    ));
                }
                Err(error) => return Err(error.context(describe_failure(group))),
            }
        }
        if !is_behind {
            std::thread::sleep(arguments.interval.saturating_sub(start.elapsed()));
        }
    }
}

fn is_missing_batch(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ExportError::History(AuditError::MissingBatch(_))))
        || matches!(error.downcast_ref(), Some(AuditError::MissingBatch(_)))
}

fn read_digest(history: &mut CertifiedHistory, height: Height) -> Result<Option<Digest>> {
    match history.read_header(height) {
        // No recovery abandons a pruned batch, and the export fails later if it needs one.
        Err(AuditError::PrunedBatch { .. }) => Ok(None),
        header => Ok(header?.map(|header| header.compute_digest())),
    }
}

impl<'a> FollowedGroup<'a> {
    fn open(
        stored: &StoredHistory,
        mut history: CertifiedHistory<'a>,
        arguments: &Arguments,
    ) -> Result<Self> {
        let name = format!("position-group-{}.toml", history.group());
        let position_path = arguments.output_directory.join(name);
        let names = arguments.tables.iter().map(|table| table.name());
        let outputs = Vec::from_iter(names.chain([arguments.format.name()]).map(String::from));
        let position = if position_path.try_exists()? {
            qcx_config::load_toml(&position_path)?
        } else {
            let first_height = *stored.resolve_range(&mut history, &arguments.range)?.start();
            let (outputs, last_height) = (outputs.clone(), first_height - 1);
            let header_digest = read_digest(&mut history, last_height)?;
            Position { outputs, first_height, last_height, header_digest }
        };
        let (path, height) = (position_path.display(), position.last_height);
        ensure!(position.outputs == outputs, "{path} is for {}", position.outputs.join(", "));
        ensure!(
            read_digest(&mut history, height)?
                .zip(position.header_digest)
                .is_none_or(|(actual, expected)| actual == expected),
            "the batch at height {height} differs from the one that {path} names, as after a \
             disaster recovery; discard the rows above the surviving height, and choose another --output"
        );
        let max_height = history.last_height();
        let audit = Audit::start(&mut history, max_height)?;
        Ok(Self { history, audit, position, position_path })
    }

    fn export_next_range(&mut self, context: &Context, arguments: &Arguments) -> Result<()> {
        let Self { history, audit, position, position_path } = self;
        history.refresh_batches()?;
        if position.first_height > position.last_height {
            let height = history.last_height().min(position.last_height + MAX_HEIGHTS_PER_FILE);
            if height <= position.last_height {
                return Ok(());
            }
            position.header_digest = read_digest(history, height)?;
            position.last_height = height;
            qcx_config::save_toml(position_path, position)?;
        }
        let Position { first_height, last_height, .. } = *position;
        audit.replay_until(history, last_height, |_| {})?;
        let request = ExportRequest {
            tables: &arguments.tables,
            format: arguments.format,
            heights: first_height..=last_height,
            end_time: Timestamp::MAX,
            output_directory: &arguments.output_directory,
        };
        let export = qcx_export::export_with_state(history, audit, &request, |_| {})?;
        let (group, extension) = (history.group(), arguments.format.name());
        for file in export.files.into_iter().filter(|file| file.row_count > 0) {
            let (table, row_count) = (file.table.name(), file.row_count);
            let name =
                format!("{table}-group-{group}-{first_height:014}-{last_height:014}.{extension}");
            let path = arguments.output_directory.join(name);
            match file.publish_file(&path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                result => result.with_context(|| format!("cannot create {}", path.display()))?,
            }
            let path = path.to_string_lossy();
            let json =
                json!({"path": path, "table": table, "group": group, "row_count": row_count});
            Report::new(path, json).print(context.is_json)?;
        }
        File::open(&arguments.output_directory)?.sync_all()?;
        position.first_height = last_height + 1;
        Ok(qcx_config::save_toml(position_path, position)?)
    }
}
