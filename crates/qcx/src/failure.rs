//! Exit codes and error output.

use qcx_protocol::OrderNumber;
use serde::Serialize;
use std::io::Write;
use std::process::ExitCode;

/// The discriminant is the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    Error = 1,
    Usage = 2,
    /// The certified outcome is a rejection.
    Rejected = 3,
    /// The event may have executed.
    UnknownOutcome = 4,
    InvalidReceipt = 5,
    /// The event did not execute and never will, or a read has no answer.
    Unavailable = 6,
    /// The ID belongs to an earlier event with other content.
    IdConflict = 7,
}

/// An error with an exit code other than 1.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    pub kind: FailureKind,
    pub message: String,
    /// The `--id` with which a repeated command obtains the outcome.
    pub id: Option<OrderNumber>,
}

impl Failure {
    pub fn new(kind: FailureKind, message: impl ToString) -> Self {
        Self { kind, message: message.to_string(), id: None }
    }
}

/// An unavailable shard says nothing about an earlier run with the same `--id`. Only a failure that
/// names the ID has the shard's proof that it is unused.
pub fn mark_outcome_unknown(error: &mut anyhow::Error, id: OrderNumber) {
    if let Some(failure @ Failure { kind: FailureKind::Unavailable, id: None, .. }) =
        error.downcast_mut()
    {
        (failure.kind, failure.id) = (FailureKind::UnknownOutcome, Some(id));
        failure.message += &format!(
            "\nThis run sent nothing, but an earlier one with --id {id} may have executed"
        );
    }
}

/// Prints a JSON error to standard output, or a text error to standard error.
pub fn print_error(error: &anyhow::Error, is_json: bool) -> ExitCode {
    let failure = error.downcast_ref::<Failure>();
    let kind = failure.map_or(FailureKind::Error, |failure| failure.kind);
    let message = format!("{error:#}");
    // If the stream is closed, the exit code still reports the error.
    let _ = if is_json {
        let id = failure.and_then(|failure| failure.id);
        let json = serde_json::json!({"error": {"kind": kind, "message": message, "id": id}});
        writeln!(std::io::stdout(), "{json}")
    } else {
        writeln!(std::io::stderr(), "error: {message}")
    };
    ExitCode::from(kind as u8)
}
