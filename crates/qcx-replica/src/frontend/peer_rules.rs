//! The latest rules version of each peer's release, as its last handshake stated it.

use parking_lot::Mutex;
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::{GroupId, OperatorId, QUORUM};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Clones share their content. A report outlasts its connection, so a restart delays no activation.
#[derive(Clone, Debug, Default)]
pub struct PeerRules(Arc<Mutex<BTreeMap<(GroupId, OperatorId), RulesNumber>>>);

impl PeerRules {
    pub fn record_report(&self, groups: &[GroupId], peer: OperatorId, latest: RulesNumber) {
        self.0.lock().extend(groups.iter().map(|&group| ((group, peer), latest)));
    }

    /// Whether this node and enough of its peers for a quorum of `group` can execute `version`.
    pub(super) fn has_quorum(&self, group: GroupId, version: RulesNumber) -> bool {
        let reports = self.0.lock();
        let peers =
            reports.iter().filter(|&(&(other, _), &latest)| other == group && latest >= version);
        version <= RulesVersion::LATEST.into() && 1 + peers.count() >= QUORUM
    }
}
