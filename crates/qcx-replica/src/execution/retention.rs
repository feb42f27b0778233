//! The retention heights that the administrators have approved.

use qcx_protocol::event::HistoryPrefix;
use qcx_protocol::{GroupId, Height};
use std::collections::BTreeMap;

/// For this group, and for the source groups whose frozen shards can execute no approval.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ApprovedHeights(BTreeMap<GroupId, Height>);

impl ApprovedHeights {
    pub fn raise_heights(&mut self, prefixes: impl IntoIterator<Item = HistoryPrefix>) {
        for HistoryPrefix { group, end_height } in prefixes {
            let height = self.0.entry(group).or_default();
            *height = end_height.max(*height);
        }
    }

    /// Returns 0 without an approval.
    pub fn get_height(&self, group: GroupId) -> Height {
        self.0.get(&group).copied().unwrap_or(0)
    }

    /// Iterates over the prefixes of `group` and of the groups that can be its sources.
    pub fn iter_prefixes(&self, group: GroupId) -> impl Iterator<Item = HistoryPrefix> + Clone {
        self.0.range(..=group).map(|(&group, &end_height)| HistoryPrefix { group, end_height })
    }
}
