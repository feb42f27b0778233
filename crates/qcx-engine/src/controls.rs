//! The replicated state behind `qcx_protocol::controls`.

use qcx_protocol::controls::Authorities;
use qcx_protocol::fees::FeeRates;
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::rules::MarketStatus;
use qcx_protocol::{PairId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use triomphe::Arc;

/// The latest `proposed_at` of the executed changes of one setting.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LatestProposal(Timestamp);

impl LatestProposal {
    pub fn is_unset(self) -> bool {
        self == Self::default()
    }

    pub fn get_time(self) -> Timestamp {
        self.0
    }

    pub fn check_order(self, proposed_at: Timestamp) -> Result<(), RejectReason> {
        (proposed_at >= self.0).then_some(()).ok_or(RejectReason::Superseded)
    }

    /// Limits `proposed_at` to consensus time, so that a wrong clock cannot block later changes.
    pub fn record_change(&mut self, proposed_at: Timestamp, time: Timestamp) {
        self.0 = self.0.max(proposed_at.min(time));
    }
}

#[derive(Clone, Default)]
pub(crate) struct ShardControlState {
    pub venue_status: MarketStatus,
    /// `None` while both are those of the genesis.
    pub authorities: Option<Arc<Authorities>>,
    /// A verdict on approvals holds only while this is unchanged.
    pub authority_change_count: u64,
    pub delisted_pairs: Arc<BTreeSet<PairId>>,
    pub status_proposal: LatestProposal,
    pub custodians_proposal: LatestProposal,
    pub administrators_proposal: LatestProposal,
    pub rules_proposals: Arc<BTreeMap<PairId, LatestProposal>>,
    /// The highest `Action::PruneHistory` for each group.
    pub retention_heights: Arc<BTreeMap<qcx_protocol::GroupId, qcx_protocol::Height>>,
}

#[derive(Clone, Default)]
pub(crate) struct AccountControlState {
    pub is_frozen: bool,
    pub freeze_proposal: LatestProposal,
    pub owner_key_proposal: LatestProposal,
}

/// Snapshots embed it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct FeeTierState {
    pub tier: Option<FeeRates>,
    pub proposal: LatestProposal,
}
