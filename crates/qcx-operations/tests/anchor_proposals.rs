//! The anchor's parent for given tips, and who votes for it. No signature is verified here.

use qcx_consensus::{BlockId, QuorumCertificate, View, VoteStatement};
use qcx_operations::recovery::*;
use qcx_protocol::header::Header;
use qcx_protocol::testing::create_test_header;
use qcx_protocol::{Digest, Epoch, GroupId, Height, ShardId};
use qcx_replica::disaster_recovery::{ChainTip, LostMoves};

fn append_block(tip: &mut ChainTip, statement: VoteStatement) {
    tip.certificate = QuorumCertificate { statement, signatures: Vec::new() };
    tip.log_blocks.push(tip.certificate.clone());
    tip.height += 1;
    tip.live_log_rank = Some(tip.get_rank());
}

/// Returns a live disk whose log has one block for each of `views`.
fn create_tip(views: &[View]) -> ChainTip {
    let mut tip = ChainTip { live_log_rank: Some((0, 0)), ..ChainTip::genesis(GroupId(0)) };
    for &view in views {
        let previous = tip.certificate.statement;
        let block = BlockId { view, digest: Digest([view as u8; 32]) };
        append_block(&mut tip, VoteStatement { block, parent: previous.block, ..previous });
    }
    tip
}

fn apply_plan(mut tip: ChainTip, epoch: Epoch) -> ChainTip {
    let statement = tip.create_anchor_statement(epoch, &LostMoves::new());
    append_block(&mut tip, statement);
    tip
}

fn create_receipt_header(view: View, epoch: Epoch) -> Header {
    Header { block: Digest([view as u8; 32]), ..create_test_header(epoch, 0, 0) }
}

fn find_proven_height(tips: &[&ChainTip], headers: &[Header], latest_epoch: Epoch) -> Height {
    let proposal = propose_anchor(true, tips, headers, latest_epoch).unwrap();
    assert!(proposal.candidate.is_proven && proposal.may_lose_receipts);
    proposal.parent.height
}

fn may_vote(is_group_lost: bool, tip: &ChainTip, proposal: &AnchorProposal) -> bool {
    may_vote_for_anchor(is_group_lost, &summarize_disk(tip, &[], 0).0, &proposal.candidate)
}

#[test]
fn log_block_is_committed_only_by_a_descendant_in_the_view_after_its_parents() {
    for (views, expected) in
        [(&[][..], 0), (&[1], 0), (&[1, 2], 1), (&[1, 3], 0), (&[2, 4, 5], 2), (&[1, 2, 4], 1)]
    {
        assert_eq!(find_proven_height(&[&create_tip(views)], &[], 0), expected, "{views:?}");
    }
}

#[test]
fn certificate_on_a_disk_that_cannot_execute_its_block_proves_a_commit() {
    let later_certificates = create_tip(&[1, 3, 5, 6]).log_blocks.split_off(2);
    let lagging = ChainTip { later_certificates, ..create_tip(&[]) };
    assert_eq!(find_proven_height(&[&create_tip(&[1, 3])], &[], 0), 0);
    assert_eq!(find_proven_height(&[&create_tip(&[1, 3]), &lagging], &[], 0), 2);
}

#[test]
fn receipt_proves_only_the_block_of_its_digest_and_epoch() {
    let tip = create_tip(&[1, 3, 5]);
    for (view, epoch, expected) in [(5, 0, 3), (3, 0, 2), (4, 0, 0), (5, 1, 0)] {
        let headers = [create_receipt_header(view, epoch)];
        assert_eq!(find_proven_height(&[&tip], &headers, 1), expected, "view {view}");
    }
}

#[test]
fn approver_refuses_a_parent_below_the_block_of_its_own_receipt() {
    let tip = create_tip(&[1, 2]);
    let proposal = propose_anchor(true, &[&tip], &[], 0).unwrap();
    assert!(may_vote(true, &tip, &proposal));
    let (own, _) = summarize_disk(&tip, &[create_receipt_header(2, 0)], 0);
    assert!(!may_vote_for_anchor(true, &own, &proposal.candidate));
}

#[test]
fn old_backups_do_not_let_an_uncommitted_block_execute() {
    let highest = create_tip(&[1, 2, 4]);
    for views in [&[][..], &[1], &[1, 2], &[1, 2, 4]] {
        let backup = ChainTip { live_log_rank: None, ..create_tip(views) };
        let tips = [&highest, &backup, &backup, &backup];
        assert_eq!(find_proven_height(&tips, &[], 0), 1, "{views:?}");
        assert!(!may_vote(false, &backup, &propose_anchor(false, &tips, &[], 0).unwrap()));
    }
}

#[test]
fn live_logs_above_every_tip_keep_no_uncommitted_block() {
    let highest = create_tip(&[1, 4]);
    let lagging = ChainTip { live_log_rank: Some((0, 9)), ..create_tip(&[]) };
    let tips = [&highest, &lagging, &lagging, &lagging];
    let proposal = propose_anchor(false, &tips, &[], 0).unwrap();
    assert!(may_vote(false, &highest, &proposal));
    assert!(!may_vote(false, &lagging, &proposal) && !may_vote(true, &lagging, &proposal));
    assert_eq!(find_proven_height(&tips, &[], 0), 0);
}

#[test]
fn second_plan_keeps_the_block_that_a_half_applied_one_kept() {
    let applied = apply_plan(create_tip(&[1, 3]), 4);
    let copy = ChainTip { live_log_rank: None, ..applied.clone() };
    assert_eq!(find_proven_height(&[&applied, &applied, &copy, &copy], &[], 4), 2);
}

#[test]
fn anchor_proves_nothing_once_another_plan_may_have_followed_it() {
    let applied = apply_plan(create_tip(&[1, 3]), 4);
    assert_eq!(find_proven_height(&[&applied], &[], 6), 2);
    assert_eq!(find_proven_height(&[&applied], &[], 7), 0);
}

#[test]
fn intact_group_repeats_the_loss_of_a_plan_that_never_ran() {
    let tip = create_tip(&[1, 3]);
    let proposal = propose_anchor(false, &[&tip], &[], 0).unwrap();
    assert_eq!((proposal.surviving_height, proposal.may_lose_receipts), (2, false));
    let proposal = propose_anchor(false, &[&apply_plan(tip, 4)], &[], 4).unwrap();
    assert_eq!(proposal.parent.height, 3);
    assert_eq!((proposal.surviving_height, proposal.may_lose_receipts), (2, true));
}

#[test]
fn omitted_lost_moves_of_an_anchor_hide_no_loss_and_false_ones_prove_nothing() {
    let [lost_moves, false_moves] = [1, 2].map(|shard| [(ShardId(shard), GroupId(20_000))].into());
    for (reported_moves, proven_height) in [(&lost_moves, 2), (&false_moves, 0)] {
        let mut tip = create_tip(&[1, 3]);
        let statement = tip.create_anchor_statement(4, &lost_moves);
        append_block(&mut tip, statement);
        tip.anchor_moves.insert(LostMoves::clone(reported_moves));
        assert_eq!(find_proven_height(&[&tip], &[], 4), proven_height);
        let proposal = propose_anchor(false, &[&tip], &[], 4).unwrap();
        assert_eq!((proposal.surviving_height, proposal.may_lose_receipts), (2, true));
    }
}
