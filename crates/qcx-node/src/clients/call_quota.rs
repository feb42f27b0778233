//! Bounds one frontend's reads and lookups in the mailbox of a group's execution stage, where
//! blocks wait behind them.

use crate::peers::QuotaPermit;
use foldhash::HashMap;
use qcx_protocol::GroupId;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const MAX_QUEUED_CALLS: usize = 4096;
/// What a connection may queue even when others have used up `MAX_QUEUED_CALLS`.
const GUARANTEED_CALLS: usize = 16;

#[derive(Default)]
struct GroupCalls {
    /// By `ConnectionId::serial`.
    counts: HashMap<u64, Arc<AtomicUsize>>,
    /// An upper bound of the sum of `counts`.
    total_count: usize,
}

#[derive(Default)]
pub(super) struct CallQuota {
    groups: HashMap<GroupId, GroupCalls>,
}

impl CallQuota {
    /// Takes account of the permits that have been dropped.
    pub fn recount_calls(&mut self) {
        self.groups.retain(|_, GroupCalls { counts, total_count }| {
            counts.retain(|_, count| count.load(Relaxed) > 0);
            *total_count = counts.values().map(|count| count.load(Relaxed)).sum();
            !counts.is_empty()
        });
    }

    /// `None` means that the call must be refused.
    pub fn acquire_permit(
        &mut self,
        group: GroupId,
        serial: u64,
        weight: usize,
    ) -> Option<QuotaPermit> {
        let GroupCalls { counts, total_count } = self.groups.entry(group).or_default();
        let count = counts.entry(serial).or_default();
        (*total_count < MAX_QUEUED_CALLS || count.load(Relaxed) < GUARANTEED_CALLS).then(|| {
            *total_count += weight;
            QuotaPermit::new(count, weight)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_quota_excludes_no_connection_or_group_and_recovers() {
        let mut quota = CallQuota::default();
        let mut acquire_permits = |group, serial| {
            quota.recount_calls();
            Vec::from_iter(
                (0..10_000).filter_map(|_| quota.acquire_permit(GroupId(group), serial, 1)),
            )
        };
        let permits = [acquire_permits(0, 0), acquire_permits(0, 1), acquire_permits(1, 0)];
        assert_eq!(permits.map(|permits| permits.len()), [4096, 16, 4096]);
        assert_eq!(acquire_permits(0, 1).len(), 4096);
    }
}
