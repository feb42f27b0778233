//! The anchor: the empty block with which a new committee continues a group's chain.

use super::lost_moves::encode_lost_moves;
use super::{ChainTip, LostMoves, list_certificates, read_voting_log, read_wal_records};
use crate::ReplicaError;
use crate::ordering::CertifiedBlock;
use crate::wal_writer::{VotingState, WalRecord};
use qcx_consensus::{
    Block, BlockId, Certificates, QuorumCertificate, SafetyState, TimeoutCertificate, TimeoutShare,
    TimeoutStatement, View, VoteStatement, select_leader,
};
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::{Epoch, QUORUM, codec};
use qcx_sequencer::Segment;
use qcx_storage::wal::{SAVED_WAL_FILE_NAME, WAL_FILE_NAME};
use qcx_storage::{Disk, WriteAheadLog};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// More views than a chain has between two recoveries: 34 years at 1,000 views per second.
const RECOVERY_VIEW_STEP: View = 1 << 40;

/// The anchor skips a view, so its QC commits nothing. Replicas trust the former epoch's
/// certificates, which they need in order to reach `parent`, only until a later epoch commits.
fn compute_anchor_view(parent: &VoteStatement) -> View {
    parent.block.view.saturating_add(2)
}

fn create_anchor(parent: &VoteStatement, epoch: Epoch, lost_moves: &LostMoves) -> Block {
    let (view, segment) = (compute_anchor_view(parent), Arc::new(Segment::create_anchor(epoch)));
    let mut extensions = std::array::from_fn(|_| Vec::new());
    extensions[0] = encode_lost_moves(lost_moves, &segment);
    extensions.iter_mut().for_each(|segments| segments.push(segment.clone()));
    Block { view, author: select_leader(view, parent), parent: parent.block, extensions }
}

/// Returns what each operator signs with its key of `epoch` in order to continue from `parent`.
pub fn create_anchor_statement(
    parent: &VoteStatement,
    epoch: Epoch,
    lost_moves: &LostMoves,
) -> VoteStatement {
    let block = create_anchor(parent, epoch, lost_moves).compute_id();
    VoteStatement { epoch, block, parent: parent.block, ..*parent }
}

/// Whether `statement` is for the anchor with `lost_moves` on the block of `parent`. No honest replica
/// votes for such a block while it runs, so a QC for it shows that three operators have approved a plan.
pub fn is_anchor_statement(
    statement: &VoteStatement,
    parent: &VoteStatement,
    lost_moves: &LostMoves,
) -> bool {
    statement.parent == parent.block
        && statement.epoch > parent.epoch
        && *statement == create_anchor_statement(parent, statement.epoch, lost_moves)
}

/// Holds for every anchor, whatever its lost moves. It also holds for an ordinary block that follows
/// three committee changes and exactly one failed view.
pub fn may_be_anchor_statement(statement: &VoteStatement, parent: &VoteStatement) -> bool {
    statement.parent == parent.block
        && statement.epoch.saturating_sub(parent.epoch) >= QUORUM as Epoch
        && statement.block.view == compute_anchor_view(parent)
}

/// The timeout that each operator signs together with its vote for `anchor`. It ends every view of
/// the lost chain, so an operator that keeps its key never signs twice for one view.
pub fn create_anchor_timeout(anchor: &VoteStatement) -> TimeoutStatement {
    let VoteStatement { epoch, group, block, .. } = *anchor;
    let view = View::from(epoch).saturating_mul(RECOVERY_VIEW_STEP);
    TimeoutStatement { epoch, group, view, high_qc_view: block.view }
}

/// `signatures` are those of `create_anchor_timeout`. They are not verified.
pub fn create_anchor_tc(
    anchor: &VoteStatement,
    signatures: &[OperatorSignature],
) -> TimeoutCertificate {
    let TimeoutStatement { epoch, view, high_qc_view, .. } = create_anchor_timeout(anchor);
    let shares = signatures.iter().map(|&OperatorSignature { operator, signature }| TimeoutShare {
        operator,
        epoch,
        high_qc_view,
        signature,
    });
    TimeoutCertificate { view, shares: shares.collect() }
}

impl ChainTip {
    /// Returns what each operator signs with its key of `epoch` in order to continue from this tip.
    pub fn create_anchor_statement(&self, epoch: Epoch, lost_moves: &LostMoves) -> VoteStatement {
        create_anchor_statement(&self.certificate.statement, epoch, lost_moves)
    }

    /// Returns which blocks of `records` a log keeps with their QCs. A QC of an abandoned chain would
    /// commit a block that is no ancestor of this tip. Below the stored block, the tip names no
    /// ancestors, but a log that has reached that block's epoch holds no abandoned chain.
    fn select_kept_blocks(
        &self,
        records: &[WalRecord],
        added_blocks: &[Arc<CertifiedBlock>],
    ) -> impl Fn(BlockId) -> bool + use<> {
        // `added_blocks` link the stored block to its ancestors in `records`, which they omit.
        let blocks = records.iter().flat_map(|record| &record.blocks);
        let blocks = blocks.chain(added_blocks.iter().map(|certified| &certified.block));
        let parents = BTreeMap::from_iter(blocks.map(|block| (block.compute_id(), block.parent)));
        let VoteStatement { epoch, block: stored, .. } = self.stored_certificate.statement;
        let ancestors = std::iter::successors(Some(stored), |id| parents.get(id).copied());
        let path =
            BTreeSet::from_iter(ancestors.chain(self.log_blocks.iter().map(|qc| qc.block())));
        let is_current =
            records.iter().flat_map(list_certificates).any(|qc| qc.statement.epoch >= epoch);
        move |id| path.contains(&id) || (is_current && id.view < stored.view)
    }

    /// Writes the log of a replica that has voted for the anchor and for nothing after it. Does
    /// nothing if the disk has reached the anchor's epoch. `added_blocks` are verified ancestors of
    /// the anchor that the disk lacks.
    pub fn install_anchor(
        &self,
        disk: Arc<dyn Disk>,
        anchor_qc: QuorumCertificate,
        anchor_tc: TimeoutCertificate,
        lost_moves: &LostMoves,
        added_blocks: &[Arc<CertifiedBlock>],
    ) -> Result<(), ReplicaError> {
        let (records, epoch) = (read_wal_records(&*disk)?, anchor_qc.statement.epoch);
        if records.iter().flat_map(list_certificates).any(|qc| qc.statement.epoch >= epoch) {
            return Ok(());
        }
        let view = anchor_qc.view();
        let safety = SafetyState::after_rejoin(view);
        let voting = VotingState { safety, max_proposal_view: view, last_skipped_view: 0 };
        // Each participant gets the same one, so that all sign the headers for which a voter waits.
        let commit_qc =
            self.iter_path().filter(|qc| qc.statement.get_committed_block().is_some()).last();
        let commit_qc =
            commit_qc.cloned().unwrap_or(QuorumCertificate::genesis(anchor_qc.statement.group));
        let certificates = Certificates { high_qc: anchor_qc, commit_qc, high_tc: Some(anchor_tc) };
        let is_kept = self.select_kept_blocks(&records, added_blocks);
        let mut merged = WalRecord::new(Some(voting), certificates);
        let surviving = records.iter().flat_map(list_certificates).filter(|qc| is_kept(qc.block()));
        merged.parent_certificates = surviving.chain([&self.certificate]).cloned().collect();
        for record in records {
            merged
                .blocks
                .extend(record.blocks.into_iter().filter(|block| is_kept(block.compute_id())));
            merged.requests.extend(record.requests);
            merged.evidence = record.evidence;
        }
        for certified in added_blocks {
            merged.blocks.push(certified.block.clone());
            merged.parent_certificates.push(certified.certificate.clone());
            merged.requests.extend_from_slice(&certified.requests);
        }
        merged.blocks.push(Arc::new(create_anchor(&self.certificate.statement, epoch, lost_moves)));
        // An interrupted call leaves the former records under the second name.
        if !read_voting_log(&*disk, WAL_FILE_NAME)?.is_empty() {
            disk.rename_file(WAL_FILE_NAME, SAVED_WAL_FILE_NAME)?;
        }
        WriteAheadLog::reset(disk.clone())?.write_group(&[(0, &codec::encode(&merged))])?;
        Ok(disk.remove_file(SAVED_WAL_FILE_NAME)?)
    }
}
