//! Finds an intact group's parent if its live logs name a block that no single disk can execute.
//!
//! Two honest voters have stored each certified block with the requests that it names, so the logs of
//! three operators hold all of them together. The merged tip has no holder. Each voter therefore
//! verifies its blocks, and stores them when it applies the plan.

use super::Recovery;
use super::checks::StoredChains;
use super::plan::EncodedBlocks;
use qcx_protocol::{OperatorId, codec};
use qcx_replica::disaster_recovery::{ChainTip, LogTail};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// For all groups and operators together.
const MAX_TAIL_BYTES: usize = 96 << 20;

/// Anyone can alter these. Like a faulty operator's tip, they can only propose a certified parent.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MergedLogs {
    /// Each is an encoded `LogTail`.
    tails: BTreeMap<OperatorId, EncodedBlocks>,
    pub(super) tip: Option<ChainTip>,
}

impl Recovery<'_> {
    /// In each group that needs it, adds this node's log to the plan, and advances `chains` with all logs.
    pub(super) fn merge_logs(&mut self, chains: &mut StoredChains) {
        for (&group, chain) in chains {
            if !self.plan.needs_merged_logs(group) {
                continue;
            }
            let tails = self.plan.merged_logs.values().flat_map(|logs| logs.tails.values());
            let used_bytes: usize = tails.map(|tail| tail.0.len()).sum();
            let (own_tail, seat) = (chain.export_log_tail(), self.node.get_operator());
            let (bytes, logs) =
                (codec::encode(&own_tail), self.plan.merged_logs.entry(group).or_default());
            let replaced_bytes = logs.tails.remove(&seat).map_or(0, |tail| tail.0.len());
            let tails = logs.tails.values().filter_map(|tail| codec::decode(&tail.0).ok());
            let tails = tails.map(|mut tail: LogTail| {
                tail.certificates.retain(|qc| qc.verify(&self.chain, group).is_ok());
                tail
            });
            chain.merge_log_tails(tails.chain([own_tail]));
            if used_bytes - replaced_bytes + bytes.len() <= MAX_TAIL_BYTES {
                logs.tails.insert(seat, EncodedBlocks(bytes));
            }
            let get_key = |tip: &ChainTip| (tip.get_rank(), tip.get_stored_height());
            if logs.tip.as_ref().map(get_key) < Some(get_key(&chain.tip)) {
                logs.tip = Some(chain.tip.clone());
            }
        }
    }
}
