//! Sends a listing only to the shard to which its name belongs. See `qcx_protocol::pair_name`.

use crate::failure::{Failure, FailureKind};
use crate::session::Session;
use crate::submission::Submission;
use anyhow::{Result, bail, ensure};
use qcx_client::Wait;
use qcx_protocol::ShardId;
use qcx_protocol::event::Action;
use qcx_protocol::outcome::{Outcome, RejectReason};

/// Fails if `name` belongs to a shard other than `shard`.
pub fn check_assigned_shard(
    name: &str,
    assigned_shard: Option<ShardId>,
    shard: ShardId,
) -> Result<()> {
    let assigned_shard = assigned_shard.unwrap_or(shard);
    ensure!(
        assigned_shard == shard,
        "shard {assigned_shard} already lists {name}, or has reserved that name"
    );
    Ok(())
}

/// Succeeds if `submission` is no listing, or may be sent. If its name is unused and has another
/// name shard, this first sends `reservation` there.
pub fn reserve_pair_name(
    session: &Session,
    submission: &Submission,
    reservation: Option<&Submission>,
) -> Result<()> {
    let Action::ListPair { market, .. } = &submission.event.action else { return Ok(()) };
    let (name, name_shard) = (&market.name, session.genesis().get_name_shard(&market.name));
    let mut assigned_shard = session.fetch_assigned_shard(name)?;
    if assigned_shard.is_none() && submission.shard != name_shard {
        let Some(reservation) = reservation else {
            bail!("the file does not reserve {name} in shard {name_shard}; propose it again");
        };
        let execution = reservation.send_event().wait().map_err(|failure| {
            let is_definite = failure.kind == FailureKind::Error;
            let kind = if is_definite { FailureKind::Error } else { FailureKind::Unavailable };
            Failure::new(kind, format!("{name} is not reserved in shard {name_shard}: {failure}"))
        })?;
        ensure!(
            *execution.outcome() != Outcome::Rejected(RejectReason::InvalidListing),
            "shard {name_shard} cannot reserve {name} for another shard before rules version 5; \
             propose it again after `qcx admin activate-rules`, or without --shard"
        );
        assigned_shard = session.fetch_assigned_shard(name)?;
        ensure!(
            assigned_shard.is_some(),
            "shard {name_shard} has not reserved {name}; propose it again"
        );
    }
    check_assigned_shard(name, assigned_shard, market.shard)
}
