//! The block timelines of all nodes, combined into one timeline per group.

use qcx_cluster::{Cluster, fetch_endpoint};
use qcx_node::BlockTimes;
use qcx_protocol::{GroupId, Height, QUORUM, Timestamp};

/// The times of a block's steps, in the order of `BlockTimes`. `None` marks a skipped step.
pub type StepTimes = [Option<Timestamp>; 6];

pub type QuorumTimelines = foldhash::HashMap<(GroupId, Height), StepTimes>;

/// A node that does not answer adds nothing.
pub fn fetch_timelines(cluster: &Cluster) -> QuorumTimelines {
    let mut blocks = foldhash::HashMap::<_, Vec<BlockTimes>>::default();
    for node in &cluster.nodes {
        let address = node.info.status_address.to_string();
        node.info.groups.iter().try_for_each(|&group| {
            let mut first_height = 0;
            loop {
                let text = fetch_endpoint(&address, &format!("/timeline/{group}/{first_height}"));
                let page: Vec<BlockTimes> = serde_json::from_str(&text.ok()?).ok()?;
                for &block in &page {
                    blocks.entry((group, block.height)).or_default().push(block);
                }
                // A group that still commits would never return an empty page.
                match page[..] {
                    [_, .., last] => first_height = last.height + 1,
                    _ => return Some(()),
                }
            }
        });
    }
    let complete = blocks.into_iter().filter(|(_, replicas)| replicas.len() >= QUORUM);
    complete.map(|(key, replicas)| (key, combine_replicas(&replicas))).collect()
}

/// A receipt needs three replicas, so the third fastest one determines each step.
fn combine_replicas(replicas: &[BlockTimes]) -> StepTimes {
    let select_time = |get_time: fn(&BlockTimes) -> Timestamp, rank: usize| {
        let mut times = Vec::from_iter(replicas.iter().map(get_time));
        times.retain(|&time| time != Timestamp::ZERO);
        times.sort_unstable();
        times.get(rank - 1).copied()
    };
    [
        select_time(|block| block.consensus_time, 1),
        select_time(|block| block.proposed_at, 1),
        select_time(|block| block.voted_at, QUORUM),
        select_time(|block| block.order_voted_at, QUORUM),
        select_time(|block| block.committed_at, QUORUM),
        select_time(|block| block.executed_at, QUORUM),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn third_fastest_replica_determines_each_step() {
        let replicas = [(0, 40, 0), (7, 10, 50), (0, 30, 0), (0, 20, 60)].map(|times| BlockTimes {
            consensus_time: Timestamp(5),
            proposed_at: Timestamp(times.0),
            voted_at: Timestamp(times.1),
            order_voted_at: Timestamp(times.2),
            ..BlockTimes::default()
        });
        let expected = [Some(5), Some(7), Some(30), None, None, None];
        assert_eq!(combine_replicas(&replicas), expected.map(|time| time.map(Timestamp)));
    }
}
