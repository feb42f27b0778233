//! Conditions that approvers sign together with an action, in an `Action::Conditional`.
//!
//! The feed gets the records of the inner action. A condition that does not hold rejects it.

use crate::event::Action;
use crate::tag::{Wrapper, deserialize_wrapped};
use crate::{PublicKey, Timestamp};
use serde::{Deserialize, Deserializer, Serialize};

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

impl Action {
    #[must_use]
    pub fn with_condition(self, condition: Condition) -> Self {
        Self::Conditional { condition: Box::new(condition), action: Box::new(self) }
    }
}

pub(crate) fn deserialize_conditional_action<'de, D: Deserializer<'de>>(
    source: D,
) -> Result<Box<Action>, D::Error> {
    deserialize_wrapped(source, Wrapper::Condition).map(Box::new)
}
