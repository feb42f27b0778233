//! Classifies the SDK's errors. The Python package raises its public exception for each kind.

use pyo3::exceptions::{PyException, PyValueError};
use pyo3::{PyErr, create_exception};
use qcx_client::{ClientError, InputError, SubmissionFailure};
use qcx_protocol::query::QueryError;

create_exception!(qcx._native, NativeError, PyException, "Its args are a kind and a message.");

pub fn convert_error(error: ClientError) -> PyErr {
    let kind = match &error {
        _ if error.is_pruned() => "pruned",
        _ if error.is_outcome_unknown() => "unknown",
        ClientError::Submission { failure: SubmissionFailure::BelowFloor, .. } => "below_floor",
        ClientError::Submission { failure: SubmissionFailure::Unauthorized, .. }
        | ClientError::MissingWithdrawScope(_)
        | ClientError::Query(QueryError::Unauthorized) => "unauthorized",
        // An earlier call with the same number may have executed.
        ClientError::Submission { .. } => "unknown",
        ClientError::ReadTimeout(_)
        | ClientError::PendingCommitteeChange(_)
        | ClientError::Input(InputError::TooManyPending(_)) => "unavailable",
        ClientError::Input(_)
        | ClientError::Genesis(_)
        | ClientError::UnknownPair(_)
        | ClientError::UnknownAsset(_) => {
            return PyValueError::new_err(error.to_string());
        }
        ClientError::PairReplaced(_) => "pair_replaced",
        ClientError::StaleFeedCursor { .. } => "stale_cursor",
        _ => "other",
    };
    NativeError::new_err((kind, describe_cause(&error)))
}

/// Omits what Python's `UnknownOutcomeError` adds: the number, and the advice to repeat the call.
fn describe_cause(error: &ClientError) -> String {
    match error {
        ClientError::Submission {
            failure: SubmissionFailure::Unknown { last_refusal }, ..
        } => {
            let refusal = last_refusal.map(|cause| format!(", last refusal: {cause}"));
            format!("no receipt within the timeout{}", refusal.unwrap_or_default())
        }
        ClientError::Submission { failure: SubmissionFailure::OutcomeInaccessible, .. } => {
            "only a key with the read scope can fetch it".to_owned()
        }
        ClientError::TransferIncomplete { cause, .. } => {
            // The credit's number is omitted, because a repetition with it would debit again.
            let cause = match &**cause {
                ClientError::Submission { failure, .. } => failure.to_string(),
                _ => "it was not submitted or has no result".to_owned(),
            };
            format!("the debit is final, but the credit is not: {cause}")
        }
        ClientError::FundingIncomplete { cause, .. } => {
            format!("the funding of the order is not confirmed: {}", describe_cause(cause))
        }
        _ => error.to_string(),
    }
}
