//! Assignment of shards to groups.

use qcx_protocol::GroupId;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The number of consensus groups of a new venue, unless it has fewer shards.
pub const DEFAULT_GROUP_COUNT: u16 = 1;

/// Returns `Genesis::shard_groups`: each shard, busiest first, joins the least loaded group.
/// `group_count` is limited to the range from 1 to the shard count, so no group is empty.
pub fn balance_shards(shard_loads: &[u64], group_count: u16) -> Vec<GroupId> {
    let mut shards: Vec<_> = (0..shard_loads.len()).collect();
    shards.sort_by_key(|&shard| Reverse(shard_loads[shard]));
    let mut groups: BinaryHeap<_> =
        (0..group_count.max(1)).map(|group| Reverse((0u128, 0usize, GroupId(group)))).collect();
    let mut shard_groups = vec![GroupId(0); shard_loads.len()];
    for shard in shards {
        let mut least_loaded = groups.peek_mut().expect("there is at least one group");
        let Reverse((load, shard_count, group)) = &mut *least_loaded;
        *load += u128::from(shard_loads[shard]);
        *shard_count += 1;
        shard_groups[shard] = *group;
    }
    shard_groups
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_shard_gets_its_own_group() {
        assert_eq!(balance_shards(&[10, 90, 30, 20], 2), [1, 0, 1, 1].map(GroupId));
    }

    #[test]
    fn groups_have_no_gaps_with_idle_or_few_shards() {
        assert_eq!(balance_shards(&[0, 0, 0, 0], 2), [0, 1, 0, 1].map(GroupId));
        assert_eq!(balance_shards(&[0, 5], 64), [1, 0].map(GroupId));
    }
}
