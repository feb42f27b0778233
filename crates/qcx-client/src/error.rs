//! The errors of `Client`.

use crate::{InputError, ReadTimeout, SubmissionFailure};
use qcx_protocol::amount::AmountError;
use qcx_protocol::genesis::GenesisError;
use qcx_protocol::outcome::{RejectReason, SkipCause};
use qcx_protocol::query::QueryError;
use qcx_protocol::{OrderNumber, ShardId};
use std::collections::BTreeMap;

fn describe_pending(causes: &BTreeMap<ShardId, String>) -> String {
    Vec::from_iter(causes.iter().map(|(shard, cause)| format!("shard {shard} ({cause})")))
        .join(", ")
}

/// A rejected order is not an error: it is a certified `Outcome::Rejected`.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("event {number}: {failure}")]
    Submission { number: OrderNumber, failure: SubmissionFailure },
    #[error("number {0} was already used by another event of this account; nothing was executed")]
    NumberConflict(OrderNumber),
    #[error(transparent)]
    ReadTimeout(#[from] ReadTimeout),
    /// Two operators signed this error.
    #[error(transparent)]
    Query(#[from] QueryError),
    #[error("two operators signed an answer of the wrong type")]
    UnexpectedAnswer,
    #[error("pair {0:?} is not listed")]
    UnknownPair(String),
    #[error("pair {0:?} has a new listing; subscribe to it again")]
    PairReplaced(String),
    #[error("asset {0:?} is not listed")]
    UnknownAsset(String),
    #[error("invalid {field}: {cause}")]
    InvalidDecimal { field: &'static str, cause: AmountError },
    #[error("shard {shard} rejected the transfer: {reason}")]
    TransferRejected { shard: ShardId, reason: RejectReason },
    #[error(
        "the source shard debited transfer {number}, but the credit is not confirmed ({cause}); \
         repeat the transfer with the same number to complete it"
    )]
    TransferIncomplete { number: OrderNumber, cause: Box<ClientError> },
    #[error("the destination has returned the transfer, but the refund is not confirmed ({0})")]
    RefundIncomplete(Box<ClientError>),
    #[error(
        "this call did not send order {number}, because its funding is not confirmed ({cause}); \
         repeat it with the same number"
    )]
    FundingIncomplete { number: OrderNumber, cause: Box<ClientError> },
    #[error("the shards that answer cannot pay for the order, and shard {0} does not answer")]
    UnreadFunds(ShardId),
    #[error("the nodes of shard {0} have not applied the latest change of the operators' keys")]
    PendingCommitteeChange(ShardId),
    #[error("a later call in its shard, such as its cancellation, could not wait for the funding")]
    FundingAborted,
    #[error("funds have moved for the order, but the key may not move the rest ({0})")]
    PartialFunding(Box<ClientError>),
    #[error(
        "the key is a trading grant, so the withdraw scope in shard {0} would reach the funds of all \
         shards; use another key for that shard"
    )]
    WidenedGrant(ShardId),
    #[error("shard {shard} rejected the change of the account's keys: {reason}")]
    KeysRejected { shard: ShardId, reason: RejectReason },
    /// Has the cause for each shard.
    #[error("the change of the keys is pending in {}; repeat it", describe_pending(.0))]
    KeyChangePending(BTreeMap<ShardId, String>),
    #[error(
        "the key is no trading grant and lacks the withdraw scope in shard {0}, so it could not credit the transfer"
    )]
    MissingWithdrawScope(ShardId),
    #[error("the account has another owner key in shard {0}, so the transfer was not sent")]
    DifferentOwner(ShardId),
    #[error("the receipt is not that of a successful TransferOut of this account")]
    InvalidTransferReceipt,
    #[error("market update {0} is inconsistent with the local book")]
    InconsistentBook(u64),
    #[error("feed update {0} has a record that this release cannot decode; upgrade the client")]
    UnsupportedUpdate(u64),
    #[error(
        "feed update {0} is pruned; continue from the current state, or ask an operator to bring it back"
    )]
    PrunedUpdate(u64),
    #[error(
        "a disaster recovery may have replaced updates before feed index {next_index}; resynchronize \
         from index 1 or from the current state. An index that was obtained after that recovery \
         needs the recovery epoch {recovery_epoch}"
    )]
    StaleFeedCursor { next_index: u64, recovery_epoch: u64 },
    #[error("fewer than 3 operators are reachable: {}", .0.join("; "))]
    Unreachable(Vec<String>),
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("cannot start the client's thread: {0}")]
    Startup(std::io::Error),
    #[error("the client has stopped; the outcomes of its pending events are unknown")]
    Stopped,
}

impl ClientError {
    /// Whether the answer is below the retention height. A repetition does not help, and executes nothing.
    pub fn is_pruned(&self) -> bool {
        matches!(
            self,
            Self::PrunedUpdate(_) | Self::Submission { failure: SubmissionFailure::Pruned, .. }
        )
    }

    /// Whether the shard has skipped the event because of its `FundsGuard`.
    pub fn is_guard_skip(&self) -> bool {
        use SubmissionFailure::TagRefused;
        matches!(self, Self::Submission { failure: TagRefused(SkipCause::FundsChanged), .. })
    }

    /// Whether the event may have executed. If so, resubmit it under the same number.
    pub fn is_outcome_unknown(&self) -> bool {
        use SubmissionFailure::{InsufficientApprovals, OutcomeInaccessible, Pruned, Unknown};
        matches!(
            self,
            Self::Stopped
                | Self::TransferIncomplete { .. }
                | Self::RefundIncomplete(_)
                | Self::FundingIncomplete { .. }
                | Self::KeyChangePending(_)
                | Self::Submission {
                    failure: Unknown { .. }
                        | Pruned
                        | OutcomeInaccessible
                        | InsufficientApprovals { .. },
                    ..
                }
        )
    }
}
