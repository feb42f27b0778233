use crate::context::Context;
use crate::describe::format_time;
use crate::report::{Report, create_progress_bar, format_table, print_notice};
use crate::stored_history::{RangeArguments, SourceArguments, StoredHistory};
use anyhow::{Context as _, Result};
use qcx_protocol::GroupId;
use qcx_replica::audit::{Audit, AuditError, AuditReport, CertifiedHistory};
use serde_json::json;
use std::time::{Duration, Instant};

const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_GROUP_COUNT: usize = 8;

/// Replay stored history and check every signature, result, the fair order and conservation
///
/// The audit changes no file, so the node may be running. It fails at the first violation or gap.
/// With a start, it begins at the newest certified checkpoint before that start.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  qcx audit --config node.toml
  qcx audit --from 2030-01-30 --to 2030-01-31
  qcx audit --from-checkpoint --follow")]
pub struct Arguments {
    #[command(flatten)]
    source: SourceArguments,
    #[command(flatten)]
    range: RangeArguments,
    /// Start at the newest certified checkpoint
    #[arg(long = "from-checkpoint", group = "start")]
    is_from_checkpoint: bool,
    /// Keep auditing the batches that the node stores, and print each group's progress
    #[arg(long = "follow", conflicts_with = "end")]
    is_following: bool,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let stored = StoredHistory::open(context, &arguments.source)?;
    if arguments.is_following {
        return follow_groups(context, stored, &arguments);
    }
    let mut rows = Vec::new();
    for &group in stored.disks.keys() {
        let audit = (stored.open_group(group))
            .and_then(|mut history| {
                audit_group(&stored, &mut history, &arguments, arguments.is_from_checkpoint)
            })
            .with_context(|| describe_failure(group))?;
        rows.push(describe_progress(&audit).json);
    }
    stored.check_waiting_groups(&arguments.range)?;
    let columns = ["group", "start_height", "height", "request_count", "event_count", "fill_count"];
    let table = format_table(&columns, &rows);
    Ok(Report::new(format!("{table}\nThe audit found no violation."), json!({"groups": rows})))
}

fn describe_failure(group: GroupId) -> String {
    format!("the audit of group {group} failed")
}

/// A group that starts later is audited from its beginning.
fn follow_groups(
    context: &Context,
    mut stored: StoredHistory,
    arguments: &Arguments,
) -> Result<Report> {
    let (genesis, mut is_from_checkpoint) = (stored.genesis.clone(), arguments.is_from_checkpoint);
    let mut followed = Vec::<(CertifiedHistory, Audit)>::new();
    loop {
        let start = Instant::now();
        for &group in stored.disks.keys() {
            if followed.iter().all(|(history, _)| history.group() != group) {
                let mut history = stored.open_group_with(&genesis, group)?;
                let audit = audit_group(&stored, &mut history, arguments, is_from_checkpoint)
                    .with_context(|| describe_failure(group))?;
                describe_progress(&audit).print(context.is_json)?;
                followed.push((history, audit));
            }
        }
        is_from_checkpoint = false;
        audit_followed_groups(context, &mut followed)?;
        std::thread::sleep(FOLLOW_INTERVAL.saturating_sub(start.elapsed()));
        stored = stored.reopen_if_changed(context)?.unwrap_or(stored);
    }
}

fn audit_group(
    stored: &StoredHistory,
    history: &mut CertifiedHistory,
    arguments: &Arguments,
    is_from_checkpoint: bool,
) -> Result<Audit> {
    let group = history.group();
    let (first_height, last_height) = stored.resolve_range(history, &arguments.range)?.into_inner();
    let max_height = match (is_from_checkpoint, arguments.range.has_start()) {
        (true, _) => last_height,
        (false, true) => first_height - 1,
        (false, false) => {
            let height = history.find_first_replay_height()?.min(last_height);
            if height > first_height {
                history.process_batches(first_height..=height, |_| Ok::<_, AuditError>(()), Ok)?;
                print_notice(format_args!(
                    "warning: the heights {first_height} to {height} of group {group} have valid certificates, but are not replayed, because this node has no state from before them"
                ));
            }
            height
        }
    };
    let mut audit = Audit::start(history, max_height)?;
    let bar = create_progress_bar(last_height);
    audit.replay_until(history, last_height, |height| bar.set_position(height))?;
    audit.check_state()?;
    Ok(audit)
}

fn audit_followed_groups(
    context: &Context,
    groups: &mut [(CertifiedHistory, Audit)],
) -> Result<()> {
    let groups_per_thread = groups.len().div_ceil(MAX_CONCURRENT_GROUP_COUNT).max(1);
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(groups.chunks_mut(groups_per_thread).map(|groups| {
            scope.spawn(|| {
                groups
                    .iter_mut()
                    .try_for_each(|(history, audit)| audit_new_batches(context, history, audit))
            })
        }));
        threads.into_iter().try_for_each(|thread| thread.join().expect("an audit thread panicked"))
    })
}

fn audit_new_batches(
    context: &Context,
    history: &mut CertifiedHistory,
    audit: &mut Audit,
) -> Result<()> {
    let (group, previous_height) = (history.group(), audit.state().height());
    match history
        .refresh_batches()
        .and_then(|()| audit.replay_until(history, history.last_height(), |_| {}))
    {
        // A node that has installed a peer's checkpoint fetches the earlier batches afterwards.
        Err(error @ AuditError::MissingBatch(_)) => {
            print_notice(format_args!("warning: the audit of group {group} waits: {error}"));
        }
        result => result.with_context(|| describe_failure(group))?,
    }
    if audit.state().height() > previous_height {
        describe_progress(audit).print(context.is_json)?;
    }
    Ok(())
}

fn describe_progress(audit: &Audit) -> Report {
    let (report, time) = (audit.create_report(), format_time(audit.state().time()));
    let AuditReport { group, start_height, height, event_count, .. } = report;
    let text = format!(
        "Group {group}: no violation in {event_count} events after height {start_height}, up to height {height}"
    );
    Report::new(text, json!(report)).merge(" at ", Report::new(&time, json!({"time": time})))
}
