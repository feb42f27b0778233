//! One peer's chain replies that came ahead of their requests, and so are not verified yet.

use crate::history::read_ahead::MAX_UNREQUESTED_REPLY_COUNT;
use crate::ordering::CertifiedBlock;
use qcx_protocol::{Height, SignedRequest};
use std::collections::BTreeMap;
use std::sync::Arc;

/// About three times a reply under a heavy load. A larger one is sent again upon request.
const MAX_REPLY_MEMORY_BYTES: usize = 16 << 20;
/// For the allocations of each block, segment and request.
const OVERHEAD_BYTES: usize = 128;

/// By first height.
#[derive(Default)]
pub(super) struct EarlyReplies(BTreeMap<Height, Vec<Arc<CertifiedBlock>>>);

fn estimate_memory(certified: &Arc<CertifiedBlock>) -> usize {
    let CertifiedBlock { block, certificate, requests } = &**certified;
    let segment_sizes = block.segments().map(|segment| segment.count_record_bytes());
    let request_sizes = requests.iter().map(SignedRequest::memory_size);
    let sizes = [
        size_of::<CertifiedBlock>(),
        size_of_val(&**block),
        size_of_val(&certificate.signatures[..]),
    ];
    sizes
        .into_iter()
        .chain(segment_sizes)
        .chain(request_sizes)
        .map(|size| size + OVERHEAD_BYTES)
        .sum()
}

impl EarlyReplies {
    /// Also drops the replies below `cursor`, which is 0 unless a catch-up is in progress.
    pub fn insert_reply(
        &mut self,
        cursor: Height,
        first_height: Height,
        blocks: &[Arc<CertifiedBlock>],
    ) {
        self.0.retain(|&height, _| height >= cursor);
        if cursor > 0
            && !blocks.is_empty()
            && self.0.len() < MAX_UNREQUESTED_REPLY_COUNT
            && blocks.iter().map(estimate_memory).sum::<usize>() <= MAX_REPLY_MEMORY_BYTES
        {
            self.0.insert(first_height, blocks.to_vec());
        }
    }

    pub fn take_reply(&mut self, first_height: Height) -> Option<Vec<Arc<CertifiedBlock>>> {
        self.0.remove(&first_height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_consensus::{Block, BlockId, Certificates};
    use qcx_protocol::{Digest, GroupId, OperatorId, Timestamp};
    use qcx_sequencer::{Entry, RequestKey, Segment};

    fn is_reply_retained(block_count: usize, segment_count: usize, entry_count: usize) -> bool {
        let key = RequestKey { digest: Digest::ZERO, expires_at: Timestamp::ZERO };
        let entries = vec![Entry { key, timestamp: Timestamp::ZERO }; entry_count];
        let segment = Arc::new(Segment::new(0, entries, Timestamp::ZERO, None));
        let extensions = std::array::from_fn(|_| vec![segment.clone(); segment_count]);
        let block =
            Block { view: 1, author: OperatorId::ALL[0], parent: BlockId::GENESIS, extensions };
        let certificate = Certificates::genesis(GroupId(0)).high_qc;
        let certified =
            Arc::new(CertifiedBlock { block: block.into(), certificate, requests: Vec::new() });
        let mut replies = EarlyReplies::default();
        replies.insert_reply(1, 2, &vec![certified; block_count]);
        replies.take_reply(2).is_some()
    }

    #[test]
    fn an_oversized_reply_is_not_retained() {
        assert!(is_reply_retained(1024, 1, 4) && is_reply_retained(1, 4, 4096));
        assert!(!is_reply_retained(100_000, 0, 0));
        assert!(!is_reply_retained(1, 100_000, 0));
        assert!(!is_reply_retained(1, 1, 100_000));
    }
}
