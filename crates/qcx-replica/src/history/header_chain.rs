//! Authenticates old batches by following `Header::parent` down from a header that this replica
//! trusts. Their certificates prove nothing once two of their committee's seats have changed.

use qcx_protocol::header::Header;
use qcx_protocol::{Digest, Height};
use std::collections::BTreeMap;

/// Far from the target, one digest of this many is kept. The others are fetched again when needed.
const RETAINED_DIGEST_INTERVAL: Height = 256;

#[derive(Default)]
pub struct HeaderChain {
    digests: BTreeMap<Height, Digest>,
    /// The height whose digest is needed, or 0.
    pub target_height: Height,
}

impl HeaderChain {
    /// The lowest height from `target_height` on whose digest is known.
    pub fn find_nearest_height(&self) -> Option<Height> {
        self.digests.range(self.target_height..).next().map(|(&height, _)| height)
    }

    pub fn get_digest(&self, height: Height) -> Option<Digest> {
        self.digests.get(&height).copied()
    }

    pub fn insert_digest(&mut self, height: Height, digest: Digest) {
        self.digests.insert(height, digest);
    }

    pub fn remove_digest(&mut self, height: Height) {
        self.digests.remove(&height);
    }

    /// Follows untrusted `headers`, in descending order, towards `target_height`. Returns whether
    /// that made progress.
    pub fn follow_parents(&mut self, headers: &[Header]) -> bool {
        let Some(start_height) = self.find_nearest_height() else { return false };
        let (mut height, mut digest) = (start_height, self.digests[&start_height]);
        for header in headers {
            if height == self.target_height || header.compute_digest() != digest {
                break;
            }
            if height >= self.target_height + RETAINED_DIGEST_INTERVAL
                && !height.is_multiple_of(RETAINED_DIGEST_INTERVAL)
            {
                self.digests.remove(&height);
            }
            (height, digest) = (height - 1, header.parent);
            self.digests.insert(height, digest);
        }
        height < start_height
    }
}
