//! The job that decodes and verifies consecutive records.

use crate::ReplicaContext;
use crate::execution::CertifiedBatch;
use crate::history::{BatchError, decode_batch, verify_partial_batch};
use bytes::Bytes;
use qcx_protocol::{Height, OperatorId};
use rayon::prelude::*;

/// Fewer records are faster to verify than to hand to another thread.
const MIN_RECORDS_PER_THREAD: usize = 8;

pub struct VerifiedRecords {
    /// `None` for the follower's own history.
    pub(super) source: Option<OperatorId>,
    pub(super) first_height: Height,
    pub(super) result: Result<Vec<CertifiedBatch>, BatchError>,
}

impl std::fmt::Debug for VerifiedRecords {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "records of {:?} from height {}", self.source, self.first_height)
    }
}

pub(super) fn verify_records(
    context: &ReplicaContext,
    source: Option<OperatorId>,
    first_height: Height,
    records: &[Bytes],
) -> VerifiedRecords {
    let committees = context.committees.get_chain();
    let records = records.par_iter().with_min_len(MIN_RECORDS_PER_THREAD).enumerate();
    let batches = records.map(|(index, record)| {
        let batch = decode_batch(record)?;
        verify_partial_batch(&batch, &committees, context.group, first_height + index as Height)?;
        // The leaves are not needed, because execution computes them again.
        Ok(CertifiedBatch { leaves: Vec::new(), ..batch })
    });
    VerifiedRecords { source, first_height, result: batches.collect() }
}
