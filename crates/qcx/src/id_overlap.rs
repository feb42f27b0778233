//! Keeps the ID ranges of two onboardings from overlapping.
//!
//! An account's events in a shard take consecutive IDs: the registration, then the deposits in
//! asset order. A record does not name its file, so an equal deposit of another file would look
//! like a repetition.

use crate::failure::{Failure, FailureKind};
use crate::submission::Submission;
use qcx_client::Execution;
use qcx_protocol::OrderNumber;
use qcx_protocol::event::{Action, Authorizer};
use qcx_protocol::outcome::Outcome;

const ADVICE: &str = "propose only the failed rows again, without --id";
/// Ends the message of an unknown outcome that no repetition resolves.
pub const BALANCE_ADVICE: &str =
    "Check the account's balances before you propose any of its deposits again";

/// Fails if `first`, a file's first event for its account and shard, could be the next event of
/// another onboarding. It also fails while the ID is unused, so that no repetition is ambiguous.
pub async fn check_range_start(first: &Submission) -> Result<(), Failure> {
    let id = first.event.number;
    let (&Action::Deposit { asset, .. }, Some(previous_id)) =
        (first.event.action.get_untagged(), id.0.checked_sub(1).map(OrderNumber))
    else {
        return Ok(());
    };
    let Some(previous) = fetch_execution(first, previous_id).await? else { return Ok(()) };
    let can_precede = match previous.event().action {
        Action::Register { .. } => true,
        Action::Deposit { asset: previous_asset, .. } => previous_asset < asset,
        _ => false,
    };
    if !can_precede || *previous.outcome() != Outcome::Applied {
        return Ok(());
    }
    let cause = format!("ID {id} may belong to the onboarding that used ID {previous_id}");
    match fetch_execution(first, id).await? {
        Some(own) if own.sequence() < previous.sequence() => Ok(()),
        // The shard returns the other event, which is reported as an ID conflict.
        Some(own) if own.event().action != *first.event.action.get_untagged() => Ok(()),
        // An earlier release may have executed this command.
        Some(_) => Err(Failure::new(
            FailureKind::UnknownOutcome,
            format!(
                "{cause}. An equal deposit has used it, for that onboarding or for this one. \
                 {BALANCE_ADVICE}"
            ),
        )),
        None => {
            Err(Failure::new(FailureKind::Error, format!("not sent, because {cause}; {ADVICE}")))
        }
    }
}

/// Fails if `execution` precedes `previous`, the file's event before it, as no run of the file can.
pub fn check_range_order(previous: &Execution, execution: &Execution) -> Result<(), Failure> {
    if execution.sequence() > previous.sequence() {
        return Ok(());
    }
    let id = execution.event().number;
    let message = format!("not executed, because another command had used ID {id}; {ADVICE}");
    Err(Failure::new(FailureKind::IdConflict, message))
}

async fn fetch_execution(
    Submission { shard, account, .. }: &Submission,
    id: OrderNumber,
) -> Result<Option<Execution>, Failure> {
    account.get_outcome(*shard, Authorizer::Custodians, id).await.map_err(|_| {
        let message = format!(
            "this run sent nothing, because shard {shard} did not answer the lookup of ID {id}, \
             or --key is not a current custodian's"
        );
        Failure::new(FailureKind::UnknownOutcome, message)
    })
}
