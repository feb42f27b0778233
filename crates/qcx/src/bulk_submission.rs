//! Submits many approved events. Each shard proceeds alone, so an unavailable one delays no other.

use crate::describe::{describe_event, describe_origin, get_variant_name};
use crate::failure::{Failure, FailureKind};
use crate::report::Report;
use crate::session::Session;
use crate::submission::Submission;
use anyhow::{Context, Result};
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use qcx_client::{Execution, Wait};
use qcx_protocol::{AccountId, ShardId};
use serde_json::json;
use std::collections::BTreeMap;
use std::path::Path;

/// The most accounts with an event in flight, summed over the shards.
const MAX_PENDING_ACCOUNTS: usize = 2048;

/// The events of one account and shard execute in order, up to the first that fails. So nothing is
/// deposited in an account whose registration was rejected, and which may have another owner.
pub fn execute_submissions(
    session: &Session,
    submissions: &[Submission],
    receipt_directory: Option<&Path>,
) -> Result<Report> {
    if let Some(path) = receipt_directory {
        std::fs::create_dir_all(path)
            .with_context(|| format!("cannot create the --receipt directory {}", path.display()))?;
    }
    let mut shards: BTreeMap<ShardId, BTreeMap<AccountId, Vec<&Submission>>> = BTreeMap::new();
    for submission @ Submission { shard, account, .. } in submissions {
        shards.entry(*shard).or_default().entry(account.id()).or_default().push(submission);
    }
    session.connect_any_shard(&Vec::from_iter(shards.keys().copied()))?;
    let results = join_all(shards.values().map(|accounts| {
        stream::iter(accounts.values())
            .map(|sequence| execute_sequence(session, sequence, receipt_directory))
            .buffered(MAX_PENDING_ACCOUNTS.div_ceil(shards.len()))
            .concat()
    }));
    Ok(summarize_results(results.wait().into_iter().flatten().collect()))
}

async fn execute_sequence(
    session: &Session,
    sequence: &[&Submission],
    receipt_directory: Option<&Path>,
) -> Vec<Report> {
    let mut reports: Vec<Report> = Vec::new();
    for submission @ Submission { shard, account, event, .. } in sequence {
        let result = match reports.last().and_then(|report| report.failure) {
            Some(kind) => {
                Err(Failure::new(kind, "not sent, because the account's preceding event failed"))
            }
            None => submission.send_event().await,
        };
        let result = result.and_then(|execution| {
            receipt_directory
                .map(|path| write_receipt(path, submission, &execution))
                .transpose()?;
            Ok(submission.describe_result(session, &execution))
        });
        reports.push(result.unwrap_or_else(|Failure { kind, message, .. }| {
            let json = json!({"status": "failed", "error": {"kind": kind, "message": message}});
            describe_origin(account.id(), *shard)
                .merge(", ", describe_event(&session.get_formatter(*shard), event))
                .merge("\n  ", Report { text: message, json, failure: Some(kind) })
        }));
    }
    reports
}

fn write_receipt(
    directory: &Path,
    submission: &Submission,
    execution: &Execution,
) -> Result<(), Failure> {
    let Submission { shard, account, event, .. } = submission;
    let authorizer = get_variant_name(&event.action.authorizer());
    let path =
        directory.join(format!("{authorizer}-{}-{shard}-{}.json", account.id(), event.number));
    std::fs::write(&path, format!("{:#}\n", json!(execution.to_receipt()))).map_err(|error| {
        let cause = format!("the ID has executed, but cannot write {}: {error}", path.display());
        Failure::new(FailureKind::UnknownOutcome, cause)
    })
}

/// The text shows only the failures.
fn summarize_results(reports: Vec<Report>) -> Report {
    let failures = Vec::from_iter(reports.iter().filter(|report| report.failure.is_some()));
    let (event_count, applied_count) = (reports.len(), reports.len() - failures.len());
    let mut lines = Vec::from_iter(failures.iter().map(|report| report.text.clone()));
    lines.push(format!("Applied {applied_count} of {event_count} events"));
    let incomplete = [FailureKind::UnknownOutcome, FailureKind::Unavailable]
        .into_iter()
        .find(|&kind| failures.iter().any(|report| report.failure == Some(kind)));
    if incomplete.is_some() {
        let id = &reports[0].json["id"];
        lines.push(format!("Submit the file again, or repeat the command with --id {id}"));
    }
    let Report { mut json, failure, .. } = Report::join("results", reports);
    json["applied_count"] = json!(applied_count);
    Report { text: lines.join("\n"), json, failure: incomplete.or(failure) }
}
