//! Remembers the added groups of the node's earlier topologies.
//!
//! A vote names only its group's ID. If a second group took the ID of one that was abandoned, an old
//! directory of the first would supply valid QCs of another chain, and halt the second for good. So
//! no shard moves to an ID whose group has disappeared from the topology, or has changed in it.

use qcx_config::ConfigError;
use qcx_protocol::GroupId;
use qcx_protocol::shard_move::GroupDefinition;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;

/// In the data directory.
const RECORD_FILE: &str = "added-groups.toml";

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct GroupRecord {
    retired_groups: BTreeSet<GroupId>,
    /// Those of the latest topology.
    definitions: Vec<GroupDefinition>,
}

/// Durably records `definitions`, which are all of a topology, and returns the retired IDs.
pub(crate) fn record_added_groups(
    data_directory: &Path,
    definitions: Vec<GroupDefinition>,
) -> Result<BTreeSet<GroupId>, ConfigError> {
    let path = data_directory.join(RECORD_FILE);
    let previous: GroupRecord = match path.try_exists() {
        Ok(false) => GroupRecord::default(),
        _ => qcx_config::load_toml(&path)?,
    };
    let removed = previous.definitions.iter().filter(|earlier| !definitions.contains(earlier));
    let mut retired_groups = previous.retired_groups.clone();
    retired_groups.extend(removed.map(|definition| definition.group));
    for GroupDefinition { group, .. } in &definitions {
        if retired_groups.contains(group) {
            tracing::warn!(
                %group,
                "an earlier topology removed or changed this added group, so no shard can move to it; \
                 use a new ID. If no directory of it has been deleted or initialized again, you may \
                 delete {} and reload instead",
                path.display()
            );
        }
    }
    let record = GroupRecord { retired_groups, definitions };
    if record != previous {
        qcx_config::save_toml(&path, &record)?;
    }
    Ok(record.retired_groups)
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::ShardId;
    use qcx_protocol::shard_move::MovedShard;

    #[test]
    fn group_is_retired_exactly_if_a_later_topology_lacked_its_definition() {
        let group = GroupId(20_000);
        // Every sequence of four topologies, each without the group or with one of two definitions.
        for sequence in 0..81u16 {
            let directory = tempfile::tempdir().unwrap();
            let (mut previous_shard, mut is_retired) = (0, false);
            for shard in [1, 3, 9, 27].map(|divisor| sequence / divisor % 3) {
                is_retired |= previous_shard != 0 && shard != previous_shard;
                previous_shard = shard;
                let shards = vec![MovedShard { shard: ShardId(shard), source: GroupId(0) }];
                let definitions =
                    Vec::from_iter((shard != 0).then_some(GroupDefinition { group, shards }));
                let retired_groups = record_added_groups(directory.path(), definitions).unwrap();
                assert_eq!(retired_groups, BTreeSet::from_iter(is_retired.then_some(group)));
            }
        }
    }
}
