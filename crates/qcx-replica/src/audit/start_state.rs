//! The state from which a replay starts: a checkpoint that a certified header proves, or height 0.

use super::{AuditError, CertifiedHistory, Violation};
use crate::checkpoints::{Snapshot, read_checkpoint};
use crate::execution::GroupState;
use crate::ordering::OrderingSnapshot;
use crate::shard_move::restore_stored_engines;
use qcx_protocol::Height;
use qcx_storage::checkpoint::CheckpointReader;
use qcx_storage::is_data_loss;
use qcx_storage::names::FileName;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

impl CertifiedHistory<'_> {
    /// Returns the last height below the retention height from which a replay is still possible, or
    /// else the first one from there on.
    pub fn find_first_replay_height(&mut self) -> Result<Height, AuditError> {
        let mut min_height = self.retention_height();
        if min_height == 1 {
            return Ok(0);
        }
        let earlier_height =
            self.find_checkpoint(0..=min_height - 1)?.map_or(0, |(height, _)| height);
        let earlier_heights = earlier_height.max(1)..min_height;
        match self.read_batch(earlier_heights.start) {
            Ok(_) if self.store.stored_heights().gaps(&earlier_heights).next().is_some() => {}
            Err(AuditError::PrunedBatch { .. }) => {}
            result => return result.map(|_| earlier_height),
        }
        let retained =
            FileName::list_files(&*self.disk)?.into_iter().filter_map(|name| match name {
                FileName::RetainedCheckpoint { height, .. } => Some(height),
                _ => None,
            });
        let heights = BTreeSet::from_iter(retained.chain(self.recent_checkpoints.keys().copied()));
        for &height in heights.range(min_height..) {
            if self.find_checkpoint(height..=height)?.is_some() {
                min_height = height;
                break;
            }
        }
        Ok(min_height)
    }

    /// Returns the newest state at or below `max_height` that needs no replay.
    pub(super) fn load_state(
        &mut self,
        max_height: Height,
    ) -> Result<(OrderingSnapshot, GroupState), AuditError> {
        let Some((height, Snapshot { ordering, execution })) =
            self.find_checkpoint(0..=max_height)?
        else {
            return Ok((OrderingSnapshot::default(), self.load_initial_state()?));
        };
        let batch = self.read_batch(height)?;
        if execution.header != batch.certificate.header
            || ordering.block != batch.block.certificate.block()
        {
            return Err(Violation::UncertifiedCheckpoint.into_error(height));
        }
        // It computes the state root again, and compares it with the header's.
        let state = GroupState::restore(self.genesis, execution);
        Ok((ordering, state.map_err(|error| Violation::from(error).into_error(height))?))
    }

    /// Skips a damaged checkpoint, and one whose header does not cover every shard's state.
    fn find_checkpoint(
        &self,
        heights: RangeInclusive<Height>,
    ) -> std::io::Result<Option<(Height, Snapshot)>> {
        let mut retained_files = BTreeMap::new();
        for name in FileName::list_files(&*self.disk)? {
            if let FileName::RetainedCheckpoint { height, record_count } = name {
                retained_files.insert(height, Some((name, record_count)));
            }
        }
        retained_files.extend(self.recent_checkpoints.keys().map(|&height| (height, None)));
        for (&height, retained_file) in retained_files.range(heights).rev() {
            let result = match retained_file {
                Some((name, record_count)) => {
                    CheckpointReader::open(&*self.disk, &name.to_string(), 0..*record_count)
                        .and_then(|file| read_checkpoint(self.genesis, &file))
                }
                None => read_checkpoint(self.genesis, &self.recent_checkpoints[&height]),
            };
            match result {
                Err(error) if is_data_loss(&error) => {
                    tracing::warn!(height, %error, "skipping a damaged checkpoint");
                }
                Ok(snapshot) if snapshot.execution.has_lagging_shard() => {}
                result => return Ok(Some((height, result?))),
            }
        }
        Ok(None)
    }

    fn load_initial_state(&self) -> Result<GroupState, AuditError> {
        let (genesis, group) = (self.genesis, self.group);
        if !group.is_added() {
            return Ok(GroupState::new(genesis, group));
        }
        let engines = restore_stored_engines(&*self.disk, genesis, &self.committees, group)?;
        Ok(GroupState::from_hashed_engines(genesis, group, engines))
    }
}
