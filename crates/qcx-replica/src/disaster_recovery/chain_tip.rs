//! The end of the chain on one disk, as its operator reports it to the others.

use super::{FinalStateSummary, LostMoves};
use qcx_consensus::{BlockId, QuorumCertificate, View, VoteStatement};
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::{Epoch, GroupId, Height, ShardId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Orders certified blocks. Within one chain, a block extends every committed block of a lower rank.
pub type Rank = (Epoch, View);

pub fn compute_rank(certificate: &QuorumCertificate) -> Rank {
    (certificate.statement.epoch, certificate.view())
}

/// The highest certified block that a disk holds together with its requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainTip {
    pub height: Height,
    pub certificate: QuorumCertificate,
    /// The last header in history. The blocks above it are in the write-ahead log.
    pub last_header: Option<SignedHeader>,
    /// The QC of that header's block.
    pub stored_certificate: QuorumCertificate,
    /// The QCs of the log's blocks. The lost chain can have other blocks at their heights.
    pub log_blocks: Vec<QuorumCertificate>,
    /// The next QCs above the tip, whose blocks the disk cannot execute. They can prove a commit.
    pub later_certificates: Vec<QuorumCertificate>,
    /// The rank of the highest QC in the log with which the replica would resume voting. A backup, an
    /// empty disk and the disk of a rejoining replica have no such log.
    pub live_log_rank: Option<Rank>,
    /// Of an added group that has its final states: for each source group, a height that covers the moves.
    pub source_heights: BTreeMap<GroupId, Height>,
    /// Of an added group that has stored a batch.
    pub final_states: Option<FinalStateSummary>,
    /// The lost moves of each anchor in the log that has any. Its QC is recognizable only with them.
    pub anchor_moves: BTreeSet<LostMoves>,
    /// The shards whose move out of this group `last_header` covers, with their destinations.
    pub moved_shards: BTreeMap<ShardId, GroupId>,
    /// The height and epoch of each intact checkpoint.
    pub checkpoints: BTreeSet<(Height, Epoch)>,
    /// The highest height below `last_header` that history and the archive are known to lack, or 0.
    pub last_missing_height: Height,
    /// The administrators have released the batches below this height.
    pub retention_height: Height,
}

impl ChainTip {
    /// Returns the tip of an empty disk.
    pub fn genesis(group: GroupId) -> Self {
        Self {
            height: 0,
            certificate: QuorumCertificate::genesis(group),
            last_header: None,
            stored_certificate: QuorumCertificate::genesis(group),
            log_blocks: Vec::new(),
            later_certificates: Vec::new(),
            live_log_rank: None,
            source_heights: BTreeMap::new(),
            final_states: None,
            anchor_moves: BTreeSet::new(),
            moved_shards: BTreeMap::new(),
            checkpoints: BTreeSet::new(),
            last_missing_height: 0,
            retention_height: 1,
        }
    }

    /// Returns the height of `last_header`.
    pub fn get_stored_height(&self) -> Height {
        self.last_header.as_ref().map_or(0, |signed| signed.header.height)
    }

    pub fn get_rank(&self) -> Rank {
        compute_rank(&self.certificate)
    }

    pub fn get_time(&self) -> Timestamp {
        self.last_header.as_ref().map_or(Timestamp::ZERO, |signed| signed.header.time)
    }

    /// Returns the QCs from the stored height to the tip.
    pub fn iter_path(&self) -> impl Iterator<Item = &QuorumCertificate> + Clone {
        std::iter::once(&self.stored_certificate).chain(&self.log_blocks)
    }

    /// Returns the QC at `height`, unless that is below the stored height or above the tip.
    pub fn get_certificate(&self, height: Height) -> Option<&QuorumCertificate> {
        self.iter_path().nth(usize::try_from(height.checked_sub(self.get_stored_height())?).ok()?)
    }

    /// Returns the tip that has only the first `block_count` of `log_blocks`.
    pub fn truncate_log(&self, block_count: usize) -> Self {
        let mut tip = self.clone();
        tip.log_blocks.truncate(block_count);
        tip.height = tip.get_stored_height() + tip.log_blocks.len() as Height;
        tip.certificate = tip.log_blocks.last().unwrap_or(&tip.stored_certificate).clone();
        tip
    }

    /// Whether `log_blocks` lead from `last_header` to `certificate` at `height`, which no QC
    /// covers. The caller verifies the signatures.
    pub fn is_height_proven(&self) -> bool {
        let VoteStatement { epoch, group, block, .. } = self.stored_certificate.statement;
        let has_stored_header = match &self.last_header {
            Some(SignedHeader { header, .. }) => {
                (header.epoch, header.group, header.block) == (epoch, group, block.digest)
            }
            None => block == BlockId::GENESIS,
        };
        let mut links = self.iter_path().zip(&self.log_blocks);
        has_stored_header
            && links.all(|(parent, child)| {
                child.statement.parent == parent.block() && child.block() != BlockId::GENESIS
            })
            && self.iter_path().last() == Some(&self.certificate)
            && self.height.checked_sub(self.log_blocks.len() as Height)
                == Some(self.get_stored_height())
    }

    /// Whether this chain has the block of `header`. Below the stored height it compares no digest.
    pub fn includes_header(&self, header: &Header) -> bool {
        header.height < self.get_stored_height()
            || self.get_certificate(header.height).is_some_and(|certificate| {
                (certificate.statement.epoch, certificate.block().digest)
                    == (header.epoch, header.block)
            })
    }

    /// Whether this chain has the last block of `other`. Below the stored height it compares no digest.
    pub fn includes_tip(&self, other: &Self) -> bool {
        other.height < self.get_stored_height()
            || self
                .get_certificate(other.height)
                .is_some_and(|certificate| certificate.statement == other.certificate.statement)
    }
}
