//! Conditions that approvers sign together with an action, in the event's envelope.

use crate::event::Action;
use crate::{PublicKey, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// For a `Deposit`: the account has this owner key.
    OwnerKey(PublicKey),
    /// Gives a `Register` or a `SetRules` the `proposed_at` that `crate::controls` explains.
    ProposedAt(Timestamp),
    /// For an `ApprovedTransferIn`: `compute_recovery_epoch` of the shard has this value. Without
    /// the condition it must be 0, because a recovery can lose the debit that the custodians saw.
    RecoveryEpoch(u64),
    /// For a `SetOwnerKey`: the approvers state that some shard had the account at `proposed_at`.
    /// From `RulesVersion::V4`, only such an event replaces a key that was registered without a time.
    ExistingAccount,
}

impl Condition {
    pub fn applies_to(self, action: &Action) -> bool {
        match self {
            Self::OwnerKey(_) => matches!(action, Action::Deposit { .. }),
            Self::RecoveryEpoch(_) => matches!(action, Action::ApprovedTransferIn(_)),
            Self::ExistingAccount => matches!(action, Action::SetOwnerKey { .. }),
            Self::ProposedAt(_) => {
                matches!(action, Action::Register { .. } | Action::SetRules { .. })
            }
        }
    }
}
