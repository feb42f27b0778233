//! Collects a checkpoint's state from the shards, some of which may reach its height later.

use super::ExecutionSnapshot;
use super::lane::{LaggingShard, Lane};
use super::shard_output::ShardOutput;
use qcx_engine::ShardSnapshot;
use qcx_protocol::ShardId;
use qcx_protocol::header::Header;
use std::collections::BTreeMap;

pub struct PartialSnapshot {
    header: Header,
    shard_count: usize,
    shards: BTreeMap<ShardId, ShardSnapshot>,
    lagging_shards: BTreeMap<ShardId, LaggingShard>,
}

impl PartialSnapshot {
    /// `lanes` have published their outputs for `header`.
    pub fn new(header: Header, lanes: &[Lane]) -> Self {
        let lagging_shards =
            lanes.iter().filter_map(|lane| lane.describe_lag(header.height)).collect();
        Self { header, shard_count: lanes.len(), shards: BTreeMap::new(), lagging_shards }
    }

    /// Takes what it needs from an output that its own header or a later one, `header`, covers.
    pub fn add_output(&mut self, header: &Header, shard: ShardId, output: &mut ShardOutput) {
        if output.summary.height == self.header.height {
            self.shards.extend(output.snapshot.take().map(|snapshot| (shard, *snapshot)));
        }
        if output.summary.height <= self.header.height && header.height > self.header.height {
            let lagging = self.lagging_shards.get_mut(&shard).expect("a late output lagged");
            lagging.push_output(output);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.shards.len() == self.shard_count
    }

    pub fn into_snapshot(self) -> ExecutionSnapshot {
        let Self { header, shards, lagging_shards, .. } = self;
        let shards = shards.into_values().collect();
        ExecutionSnapshot { height: header.height, header, shards, lagging_shards }
    }
}
