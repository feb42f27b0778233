//! Collects the leaves of a batch that exceeds one message.
//!
//! Each group of leaves proves itself against the certified header. So any peer can send the next
//! ones, and no peer can make this replica hold more than the batch's true size.

use super::BatchError;
use super::record::{VerifiedGroup, verify_group};
use super::store::MAX_READ_BYTES;
use crate::execution::CertifiedBatch;
use bytes::Bytes;
use qcx_protocol::{Height, OPERATOR_COUNT};

pub struct LeafCopy {
    /// Verified, with a prefix of its leaves.
    batch: CertifiedBatch,
    /// By peer: whether it has sent the batch without its leaves. Release 0.4.0 never does, and
    /// ignores a `HistoryMessage::LeafRequest`.
    pub is_source: [bool; OPERATOR_COUNT],
}

impl LeafCopy {
    pub fn new(batch: CertifiedBatch) -> Self {
        Self { batch, is_source: Default::default() }
    }

    pub fn get_height(&self) -> Height {
        self.batch.certificate.header.height
    }

    pub fn get_next_leaf_index(&self) -> u32 {
        self.batch.leaves.len() as u32
    }

    /// Returns the batch once it is complete. After an error, the groups before it are kept.
    pub fn append_groups(
        &mut self,
        groups: &[Bytes],
    ) -> Result<Option<CertifiedBatch>, BatchError> {
        for group in groups {
            let VerifiedGroup { first_leaf_index, leaves, is_last } =
                verify_group(group, &self.batch.certificate.header.outcomes_root)?;
            // A faulty peer can have ended its response within one of this peer's groups.
            let known_count = (self.batch.leaves.len().checked_sub(first_leaf_index))
                .filter(|&count| count < leaves.len())
                .ok_or(BatchError::Mismatch("leaf index"))?;
            self.batch.leaves.extend(leaves.into_iter().skip(known_count));
            if is_last {
                let leaves = std::mem::take(&mut self.batch.leaves);
                return Ok(Some(CertifiedBatch { leaves, ..self.batch.clone() }));
            }
        }
        let is_full = groups.iter().map(Bytes::len).sum::<usize>() >= MAX_READ_BYTES;
        is_full.then_some(None).ok_or(BatchError::Mismatch("number of leaves"))
    }
}
