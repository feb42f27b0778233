//! `qcx export --follow`: writes each interval's events as one more file per table and group.

use super::Arguments;
use crate::context::Context;
use crate::report::{Report, print_notice};
use crate::stored_history::StoredHistory;
use anyhow::{Context as _, Result, ensure};
use qcx_archive::{Recoveries, find_abandoned_height};
use qcx_export::{ExportError, ExportRequest, Table};
use qcx_protocol::header::Header;
use qcx_protocol::{Digest, Epoch, Genesis, GroupId, Height, Timestamp};
use qcx_replica::audit::{Audit, AuditError, CertifiedHistory};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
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
    /// Of that header. It shows the abandonment of a batch that the node does not have.
    #[serde(skip)]
    header_epoch: Option<Epoch>,
}

/// `Position::header_epoch` by height, for the saved position and the next one. It has its own file,
/// because release 0.4.0 must read the position after a rollback, and refuses an unknown key.
type HeaderEpochs = BTreeMap<String, Epoch>;
const EPOCHS_EXTENSION: &str = "epochs.toml";

impl Position {
    fn load(path: &Path) -> Result<Self> {
        let (mut position, epochs_path): (Self, _) =
            (qcx_config::load_toml(path)?, path.with_extension(EPOCHS_EXTENSION));
        if epochs_path.try_exists()? {
            let epochs: HeaderEpochs = qcx_config::load_toml(&epochs_path)?;
            position.header_epoch = epochs.get(&position.last_height.to_string()).copied();
        }
        Ok(position)
    }

    fn get_epoch_entry(&self) -> Option<(String, Epoch)> {
        self.header_epoch.map(|epoch| (self.last_height.to_string(), epoch))
    }

    fn set_last_header(&mut self, header: Option<Header>) {
        self.header_digest = header.map(|header| header.compute_digest());
        self.header_epoch = header.map(|header| header.epoch);
    }

    fn describe_abandonment(&self, path: &Path) -> String {
        format!(
            "the batch at height {} differs from the one that {} names, as after a disaster \
             recovery; discard the rows above the surviving height, and choose another --output",
            self.last_height,
            path.display()
        )
    }
}

struct FollowedGroup<'a> {
    history: CertifiedHistory<'a>,
    /// Supplies the listings.
    audit: Audit,
    position: Position,
    position_path: PathBuf,
    /// Those that `position` was checked against.
    recoveries: Recoveries,
}

pub fn follow_history(
    context: &Context,
    mut stored: StoredHistory,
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
    let (genesis, mut groups) = (stored.genesis.clone(), BTreeMap::<_, FollowedGroup>::new());
    loop {
        let (start, mut is_behind) = (Instant::now(), false);
        for &group in stored.disks.keys() {
            let recoveries = groups.get(&group).map(|followed| &followed.recoveries);
            if recoveries != Some(&stored.get_recoveries(group)) {
                let followed = FollowedGroup::open(&stored, &genesis, group, &arguments)
                    .with_context(|| describe_failure(group))?;
                groups.remove(&group);
                groups.extend(followed.map(|followed| (group, followed)));
            }
        }
        for (&group, followed) in &mut groups {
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
        stored = stored.reopen_if_changed(context)?.unwrap_or(stored);
    }
}

fn is_missing_batch(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ExportError::History(AuditError::MissingBatch(_))))
        || matches!(error.downcast_ref(), Some(AuditError::MissingBatch(_)))
}

/// Returns `None` for height 0 and for a pruned batch. The export fails later if it needs that.
fn read_kept_header(
    history: &mut CertifiedHistory,
    height: Height,
) -> Result<Option<Header>, AuditError> {
    match history.read_header(height) {
        Err(AuditError::PrunedBatch { .. }) => Ok(None),
        header => header,
    }
}

impl<'a> FollowedGroup<'a> {
    /// Returns `None` while the group has no position, and no batch has reached `--from`.
    fn open(
        stored: &StoredHistory,
        genesis: &'a Genesis,
        group: GroupId,
        arguments: &Arguments,
    ) -> Result<Option<Self>> {
        let mut history = stored.open_group_with(genesis, group)?;
        let position_path = arguments.output_directory.join(format!("position-group-{group}.toml"));
        let names = arguments.tables.iter().map(|table| table.name());
        let outputs = Vec::from_iter(names.chain([arguments.format.name()]).map(String::from));
        let position = if position_path.try_exists()? {
            Position::load(&position_path)?
        } else {
            let heights = stored.resolve_range(&mut history, &arguments.range)?;
            if heights.is_empty() && arguments.range.start_time.is_some() {
                return Ok(None);
            }
            let (first_height, last_height) = (*heights.start(), heights.start() - 1);
            let (outputs, header_digest, header_epoch) = (outputs.clone(), None, None);
            let mut position =
                Position { outputs, first_height, last_height, header_digest, header_epoch };
            position.set_last_header(read_kept_header(&mut history, last_height)?);
            position
        };
        let (path, height) = (position_path.display(), position.last_height);
        ensure!(position.outputs == outputs, "{path} is for {}", position.outputs.join(", "));
        let (header, recoveries) =
            (read_kept_header(&mut history, height), stored.get_recoveries(group));
        let is_current = match header {
            Ok(Some(header)) => {
                position.header_digest.is_none_or(|it| it == header.compute_digest())
            }
            _ => (position.header_epoch)
                .and_then(|epoch| find_abandoned_height(&recoveries, epoch.into()))
                .is_none_or(|abandoned_height| height < abandoned_height),
        };
        ensure!(is_current, position.describe_abandonment(&position_path));
        header?;
        let max_height = history.last_height();
        let audit = Audit::start(&mut history, max_height)?;
        Ok(Some(Self { history, audit, position, position_path, recoveries }))
    }

    fn export_next_range(&mut self, context: &Context, arguments: &Arguments) -> Result<()> {
        let Self { history, audit, position, position_path, .. } = self;
        history.refresh_batches()?;
        if position.first_height > position.last_height {
            let height = history.last_height().min(position.last_height + MAX_HEIGHTS_PER_FILE);
            if height <= position.last_height {
                return Ok(());
            }
            // The new position must not hide that the old one is in another chain.
            let parent = history.read_header(position.first_height)?.map(|header| header.parent);
            ensure!(
                position.header_digest.is_none_or(|digest| parent == Some(digest)),
                position.describe_abandonment(position_path)
            );
            let header = history.read_header(height)?;
            audit.replay_until(history, height, |_| {})?;
            let mut epochs = HeaderEpochs::from_iter(position.get_epoch_entry());
            position.set_last_header(header);
            position.last_height = height;
            epochs.extend(position.get_epoch_entry());
            qcx_config::save_toml(&position_path.with_extension(EPOCHS_EXTENSION), &epochs)?;
            qcx_config::save_toml(position_path, position)?;
        }
        let Position { first_height, last_height, .. } = *position;
        audit.replay_until(history, last_height, |_| {})?;
        let request = ExportRequest {
            tables: &arguments.tables,
            format: arguments.format,
            heights: first_height..=last_height,
            end_time: Timestamp::MAX,
            accepts_lost_batches: arguments.accepts_lost_batches,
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
