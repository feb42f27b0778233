//! The merge of a block that may never commit. It copies only the buckets of pending requests that the
//! block changes, and no tombstone. A commit adopts it, so no block is merged twice.

use super::Sequencer;
use crate::tombstones::Tombstones;
use crate::{RequestKey, Segment};
use qcx_protocol::{OperatorId, Timestamp};
use std::sync::OnceLock;

#[derive(Debug)]
pub struct Preview {
    /// The state after the block, without any tombstone.
    state: Sequencer,
    keys: Vec<RequestKey>,
    /// Those of `keys`. Only the preview of a descendant needs them.
    tombstones: OnceLock<Tombstones>,
}

impl Preview {
    /// The requests that the block sequences, in execution order.
    pub fn keys(&self) -> &[RequestKey] {
        &self.keys
    }

    pub fn horizon(&self) -> Timestamp {
        self.state.horizon
    }

    fn get_tombstones(&self) -> &Tombstones {
        self.tombstones.get_or_init(|| {
            let mut tombstones = Tombstones::default();
            tombstones.record_block(&self.keys, self.state.horizon);
            tombstones
        })
    }
}

impl Sequencer {
    /// Merges a block's `segments`. `ancestors` are the previews of the uncommitted blocks before it,
    /// oldest first. With `discards_pending`, it also runs `discard_pending_requests`.
    pub fn create_preview<'a>(
        &self,
        ancestors: &[&Preview],
        segments: impl Iterator<Item = (OperatorId, &'a Segment)>,
        discards_pending: bool,
    ) -> Preview {
        let parent = ancestors.last().map_or(self, |preview| &preview.state);
        let (pending, tombstones) = (parent.pending.clone(), Tombstones::default());
        let mut state = Self { pending, tombstones, ..*parent };
        let previewed = ancestors.iter().map(|preview| preview.get_tombstones());
        let tombstones = Vec::from_iter(std::iter::once(&self.tombstones).chain(previewed));
        segments.for_each(|(author, item)| state.apply_segment_with(author, item, &tombstones));
        if discards_pending {
            state.discard_pending_requests();
        }
        Preview { keys: state.take_due_requests(), state, tombstones: OnceLock::new() }
    }

    /// Commits the block of `preview`, whose parent must be the last committed one. Returns the
    /// sequenced requests in execution order.
    pub fn adopt_preview(&mut self, Preview { state, keys, .. }: Preview) -> Vec<RequestKey> {
        *self = Self { tombstones: std::mem::take(&mut self.tombstones), ..state };
        self.tombstones.record_block(&keys, self.horizon);
        keys
    }
}
