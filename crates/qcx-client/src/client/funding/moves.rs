//! Executes the moves of one round. Every permission is checked before the first debit.

use super::plan::Source;
use crate::{Account, ClientError, SubmissionFailure, Transfer};
use futures_util::future::{join, join_all};
use qcx_protocol::event::Action;
use qcx_protocol::funds::FundsGuard;
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::{Amount, OrderNumber, ShardId};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MoveResult {
    /// The move is complete, or nothing was debited because the read of its source is outdated.
    Ended,
    /// No key could move funds from this source, as if the account is frozen there or has another owner.
    Refused(ShardId),
    /// This key may not move funds from this source.
    Forbidden(ShardId),
    /// The shard rejects the order, and the funds could not leave it.
    FrozenDestination,
}

fn create_transfer(destination: ShardId, (source, amount): (Source, u128)) -> Transfer {
    let Source { shard: source, asset, .. } = source;
    Transfer { number: OrderNumber(0), source, destination, asset, amount: Amount(amount) }
}

impl Account {
    /// Returns the obstacles to `moves`.
    pub(super) async fn check_moves(
        &self,
        destination: ShardId,
        moves: &[(Source, u128)],
    ) -> Result<Vec<MoveResult>, ClientError> {
        let checks =
            moves.iter().map(|&entry| self.check_move(create_transfer(destination, entry)));
        let (checks, controls) = join(join_all(checks), self.get_controls(destination)).await;
        if controls?.value.is_frozen {
            return Ok(vec![MoveResult::FrozenDestination]);
        }
        checks.into_iter().filter_map(Result::transpose).collect()
    }

    async fn check_move(&self, transfer: Transfer) -> Result<Option<MoveResult>, ClientError> {
        let source = transfer.source;
        let scope = self.read_with_entry(source, || self.check_transfer_scope(source));
        match join(self.check_destination(&transfer), scope).await {
            (Err(ClientError::DifferentOwner(_)), _) => Ok(Some(MoveResult::Refused(source))),
            (Ok(()), Err(error)) if error.is_denial() => Ok(Some(MoveResult::Forbidden(source))),
            (destination, scope) => destination.and(scope).map(|_| None),
        }
    }

    pub(super) async fn execute_move(
        &self,
        destination: ShardId,
        (Source { shard: source, asset, sequence, .. }, amount): (Source, u128),
    ) -> Result<MoveResult, ClientError> {
        let action = Action::TransferOut { destination, asset, amount: Amount(amount) }
            .with_guard(FundsGuard::Debit { sequence });
        match self.without_chaining().submit_action(source, action).await {
            Ok(debit) => match debit.outcome() {
                Outcome::Rejected(RejectReason::InsufficientEscrow) => Ok(MoveResult::Ended),
                Outcome::Rejected(_) => Ok(MoveResult::Refused(source)),
                _ => self.credit_transfer(&debit.to_receipt()).await.map(|_| MoveResult::Ended),
            },
            Err(ClientError::Submission { failure: SubmissionFailure::Unauthorized, .. }) => {
                Ok(MoveResult::Forbidden(source))
            }
            Err(ClientError::NumberConflict(_)) => Ok(MoveResult::Ended),
            Err(error) if error.is_guard_skip() => Ok(MoveResult::Ended),
            Err(error) => Err(error),
        }
    }
}
