//! Submits many approved events. Each shard proceeds alone, so an unavailable one delays no other.

use crate::describe::{describe_event, describe_origin, get_variant_name};
use crate::failure::{Failure, FailureKind};
use crate::registry::{RegistrationGate, fetch_registration};
use crate::report::Report;
use crate::session::Session;
use crate::submission::Submission;
use anyhow::{Context, Result};
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use qcx_client::{ClientError, Execution, Wait};
use qcx_protocol::event::Action;
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::{AccountId, ShardId};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// The most accounts with an event in flight, summed over the shards.
const MAX_PENDING_ACCOUNTS: usize = 2048;

/// The events of one account and shard execute in order, up to the first that fails.
/// The reports of `named_shards` need listings that the genesis lacks.
pub fn execute_submissions(
    session: &Session,
    submissions: &[Submission],
    prerequisites: &[Submission],
    named_shards: &BTreeSet<ShardId>,
    receipt_directory: Option<&Path>,
) -> Result<Report> {
    if let Some(path) = receipt_directory {
        std::fs::create_dir_all(path)
            .with_context(|| format!("cannot create the --receipt directory {}", path.display()))?;
    }
    let gate = &RegistrationGate::open(session, submissions, prerequisites);
    let mut shards: BTreeMap<ShardId, BTreeMap<AccountId, Vec<&Submission>>> = BTreeMap::new();
    for submission @ Submission { shard, account, .. } in submissions {
        shards.entry(*shard).or_default().entry(account.id()).or_default().push(submission);
    }
    let execute_shard = async |shard: &ShardId| {
        if named_shards.contains(shard) {
            // After a failure, the reports show IDs instead of names.
            _ = session.client.get_markets(*shard).await;
        }
        stream::iter(shards[shard].values())
            .map(|sequence| execute_sequence(session, sequence, gate, receipt_directory))
            .buffered(MAX_PENDING_ACCOUNTS.div_ceil(shards.len()))
            .concat()
            .await
    };
    let skip_shard = |shard: &ShardId, kind, cause: &str| {
        Vec::from_iter(shards[shard].values().flatten().map(|submission| {
            let failure = Failure::new(kind, format!("not sent, because {cause}"));
            describe_failure(session, submission, failure)
        }))
    };
    let mut results = BTreeMap::from_iter(
        join_all(shards.keys().map(async |shard| {
            let reports = match is_registering_replacement(session, &submissions[0], *shard).await {
                Ok(true) => return None,
                Ok(false) => execute_shard(shard).await,
                Err(error) => skip_shard(shard, FailureKind::UnknownOutcome, &error.to_string()),
            };
            Some((*shard, reports))
        }))
        .wait()
        .into_iter()
        .flatten(),
    );
    // The registry orders such a replacement against a concurrent registration, so it comes next.
    let remaining_shards = shards.keys().filter(|shard| !results.contains_key(shard));
    let stages: (Vec<_>, Vec<_>) = remaining_shards.partition(|&&shard| shard == ShardId::REGISTRY);
    for stage in <[Vec<&ShardId>; 2]>::from(stages) {
        let blocker = results.values().flatten().find_map(describe_blocker);
        let stage_results = join_all(stage.into_iter().map(async |shard| match blocker {
            Some((kind, cause)) => (*shard, skip_shard(shard, kind, cause)),
            None => (*shard, execute_shard(shard).await),
        }));
        results.extend(stage_results.wait());
    }
    let has_one_id =
        submissions.iter().all(|other| other.event.number == submissions[0].event.number);
    Ok(summarize_results(results.into_values().flatten().collect(), has_one_id))
}

/// Returns why `report` keeps a `SetOwnerKey` from registering its account in further shards.
fn describe_blocker(report: &Report) -> Option<(FailureKind, &'static str)> {
    match report.failure? {
        kind if report.json["reason"] == json!(RejectReason::Superseded) => {
            Some((kind, "the proposal is superseded in another shard"))
        }
        kind @ (FailureKind::Unavailable | FailureKind::UnknownOutcome) => {
            Some((kind, "the proposal may be superseded in a shard that did not answer"))
        }
        _ => None,
    }
}

/// Whether `submission` is a `SetOwnerKey` and `shard` lacks its account. Only a shard that has the
/// account can tell whether a later registration has superseded the event.
async fn is_registering_replacement(
    session: &Session,
    submission: &Submission,
    shard: ShardId,
) -> Result<bool, ClientError> {
    if !matches!(submission.event.action, Action::SetOwnerKey { .. }) {
        return Ok(false);
    }
    Ok(!fetch_registration(session, shard, submission.account.id()).await?)
}

fn describe_failure(session: &Session, submission: &Submission, failure: Failure) -> Report {
    let (Submission { shard, account, event, .. }, Failure { kind, message, .. }) =
        (submission, failure);
    let json = json!({"status": "failed", "error": {"kind": kind, "message": message}});
    describe_origin(account.id(), *shard)
        .merge(", ", describe_event(&session.get_formatter(*shard), event))
        .merge("\n  ", Report { text: message, json, failure: Some(kind) })
}

async fn execute_sequence(
    session: &Session,
    sequence: &[&Submission],
    gate: &RegistrationGate,
    receipt_directory: Option<&Path>,
) -> Vec<Report> {
    let mut reports = Vec::<Report>::new();
    for submission in sequence {
        let result = match reports.last().and_then(|report| report.failure) {
            Some(kind) => Err(Failure::new(
                kind,
                "not sent in this run, because the account's preceding event failed",
            )),
            None => send_checked_event(gate, submission).await,
        };
        let result = result.and_then(|execution| {
            let mut report = submission.describe_result(session, &execution);
            // The rejection keeps a second onboarding of the same rows from depositing again.
            if sequence.len() == 1 {
                gate.accept_existing_entry(submission, &execution, &mut report);
            }
            receipt_directory
                .map(|path| write_receipt(path, submission, &execution))
                .transpose()?;
            Ok(report)
        });
        reports
            .push(result.unwrap_or_else(|failure| describe_failure(session, submission, failure)));
    }
    reports
}

async fn send_checked_event(
    gate: &RegistrationGate,
    submission: &Submission,
) -> Result<Execution, Failure> {
    let result = match gate.get_result(submission) {
        Some(result) => result,
        None => {
            gate.check_submission(submission).await?;
            submission.send_event().await
        }
    };
    result.map_err(|failure| match failure {
        // Without the shard's proof, an earlier run may have executed the event.
        Failure { kind: FailureKind::Unavailable, id: None, .. } => {
            Failure { kind: FailureKind::UnknownOutcome, ..failure }
        }
        _ => failure,
    })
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
fn summarize_results(reports: Vec<Report>, has_one_id: bool) -> Report {
    let failures = Vec::from_iter(reports.iter().filter(|report| report.failure.is_some()));
    let is_repeated =
        |report: &&Report| report.failure.is_none() && report.json["is_resubmission"] == true;
    let resubmission_count = reports.iter().filter(is_repeated).count();
    let (event_count, applied_count) = (reports.len(), reports.len() - failures.len());
    let mut lines = Vec::from_iter(failures.iter().map(|report| report.text.clone()));
    lines.push(format!("Applied {} of {event_count} events", applied_count - resubmission_count));
    if resubmission_count > 0 {
        lines.push(format!(
            "{resubmission_count} had executed before under the same IDs, and changed nothing now. \
             To apply them again, propose them with unused IDs"
        ));
    }
    let incomplete_kinds = [FailureKind::UnknownOutcome, FailureKind::Unavailable];
    let incomplete = incomplete_kinds
        .into_iter()
        .find(|&kind| failures.iter().any(|report| report.failure == Some(kind)));
    if incomplete.is_some() {
        let alternative = format!(", or repeat the command with --id {}", reports[0].json["id"]);
        lines.push(format!("Submit the file again{}", if has_one_id { &alternative } else { "" }));
    }
    // A revocation succeeds with a rejection, which must not hide that a shard had used the ID.
    let conflict = failures
        .iter()
        .find_map(|report| report.failure.filter(|&kind| kind == FailureKind::IdConflict));
    let Report { mut json, failure, .. } = Report::join("results", reports);
    json["applied_count"] = json!(applied_count);
    json["resubmission_count"] = json!(resubmission_count);
    Report { text: lines.join("\n"), json, failure: incomplete.or(conflict).or(failure) }
}
