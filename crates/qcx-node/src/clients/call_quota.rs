//! Bounds one frontend's reads and lookups in the mailbox of a group's execution stage, where
//! blocks wait behind them.

use crate::peers::QuotaPermit;
use foldhash::HashMap;
use qcx_protocol::GroupId;
use qcx_replica::{AddressWeights, ConnectionId};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// One address gets at most half.
const MAX_QUEUED_CALLS: usize = 8192;
/// What a connection may queue even when its address has no room.
const GUARANTEED_CALLS: usize = 16;

#[derive(Default)]
struct GroupCalls {
    counts: HashMap<ConnectionId, Arc<AtomicUsize>>,
    /// Upper bounds of the sums of `counts`.
    weights: AddressWeights,
}

#[derive(Default)]
pub(super) struct CallQuota {
    groups: HashMap<GroupId, GroupCalls>,
}

impl CallQuota {
    /// Takes account of the permits that have been dropped.
    pub fn recount_calls(&mut self) {
        self.groups.retain(|_, GroupCalls { counts, weights }| {
            counts.retain(|_, count| count.load(Relaxed) > 0);
            *weights = AddressWeights::default();
            for (connection, count) in &*counts {
                weights.add_weight(connection.address_id, count.load(Relaxed));
            }
            !counts.is_empty()
        });
    }

    /// `None` means that the call must be refused.
    pub fn acquire_permit(
        &mut self,
        group: GroupId,
        connection: ConnectionId,
        weight: usize,
    ) -> Option<QuotaPermit> {
        let GroupCalls { counts, weights } = self.groups.entry(group).or_default();
        let count = counts.entry(connection).or_default();
        let has_room = weights.has_room(connection.address_id, weight, MAX_QUEUED_CALLS);
        (has_room || count.load(Relaxed) < GUARANTEED_CALLS).then(|| {
            weights.add_weight(connection.address_id, weight);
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
        let mut acquire_permits = |group, serial: u64| {
            let connection =
                ConnectionId { frontend_index: 0, serial, address_id: serial as u32 / 10 };
            quota.recount_calls();
            Vec::from_iter(
                (0..10_000).filter_map(|_| quota.acquire_permit(GroupId(group), connection, 1)),
            )
        };
        let permits = [
            acquire_permits(0, 0),
            acquire_permits(0, 1),
            acquire_permits(0, 10),
            acquire_permits(1, 0),
        ];
        assert_eq!(permits.map(|permits| permits.len()), [4096, 16, 2040, 4096]);
        assert_eq!(acquire_permits(0, 1).len(), 4096);
    }
}
