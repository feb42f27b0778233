//! Disaster recoveries lose only the receipts that they report, reuse no ID and create no money.
//!
//! Each search starts from every state of `safety`. The faulty operator votes for anything, and writes
//! the plans: it proposes any certified block, with none or all of the existing proofs. Any honest
//! operators then apply the plan, and the others abandon it. If two have applied it, the chain may run.
//!
//! A disk with more blocks or a higher QC only restricts its vote, so an honest operator's disk is the
//! emptiest one that it can have. `check_own_proofs` covers the disks that have blocks.

use crate::HONEST_COUNT;
use crate::safety::{History, list_histories};
use qcx_consensus::{BlockId, QuorumCertificate, View, VoteStatement};
use qcx_operations::recovery::*;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::testing::create_test_header;
use qcx_protocol::{Digest, Epoch, GroupId, Height, QUORUM};
use qcx_replica::disaster_recovery::{ChainTip, LostMoves, Rank, create_anchor_statement};
use std::collections::{BTreeSet, HashSet};

/// A change to the real rules, which some search must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutation {
    BackupIsLiveLog,
    LostGroupNeedsNoProof,
    HighQcIsIgnored,
    OwnProofIsIgnored,
    EveryAnchorProves,
    EarlierAnchorHidesItsLoss,
    AbandonedChainCounts,
    CreditIsUnchecked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Status {
    Certified,
    /// Clients may hold its receipts.
    Executed,
    /// A plan that ran has reported its loss.
    Forfeited,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Block {
    statement: VoteStatement,
    /// The indexes of its ancestors and itself, without the genesis.
    path: Vec<usize>,
    /// The epoch of the last anchor in `path`. With the height, it determines the block's IDs.
    recovery_epoch: Epoch,
    status: Status,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Group {
    /// The first one is the genesis.
    blocks: Vec<Block>,
}

/// What an honest operator has of one group.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    /// The lowest that its live log can have.
    high_qc_rank: Rank,
    recoveries: Recoveries,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    groups: Vec<Group>,
    /// By operator and group.
    replicas: [Vec<Replica>; HONEST_COUNT],
    epoch: Epoch,
    /// The block of group 0 with a debit, and the block of group 1 with its credit.
    transfer: Option<(usize, usize)>,
}

/// A proposal with three votes.
#[derive(Clone, Debug)]
struct Anchor {
    parent_index: usize,
    proposal: AnchorProposal,
}

struct Search {
    mutation: Option<Mutation>,
    plan_count: u64,
}

/// The anchors of every second plan freeze a shard.
fn create_lost_moves(epoch: Epoch) -> LostMoves {
    LostMoves::from_iter((epoch % 2 == 1).then_some((qcx_protocol::ShardId(1), GroupId(20_000))))
}

fn create_certificate(block: &Block) -> QuorumCertificate {
    QuorumCertificate { statement: block.statement, signatures: Vec::new() }
}

fn create_header(Block { statement, path, .. }: &Block) -> Header {
    Header {
        block: statement.block.digest,
        ..create_test_header(statement.epoch, 0, path.len() as Height)
    }
}

impl Group {
    fn new(history: &History) -> Self {
        let statement = QuorumCertificate::genesis(GroupId(0)).statement;
        let genesis =
            Block { statement, path: Vec::new(), recovery_epoch: 0, status: Status::Executed };
        let mut group = Self { blocks: vec![genesis] };
        for (&block, &parent) in &history.parents {
            let parent_index =
                group.blocks.iter().position(|other| other.statement.block == parent);
            let index = group
                .append_block(parent_index.unwrap(), VoteStatement { block, parent, ..statement });
            if history.committed.contains(&block) {
                group.execute_path(index);
            }
        }
        group
    }

    fn append_block(&mut self, parent_index: usize, statement: VoteStatement) -> usize {
        let (parent, index) = (&self.blocks[parent_index], self.blocks.len());
        let path = [&parent.path[..], &[index]].concat();
        self.blocks.push(Block {
            statement,
            path,
            recovery_epoch: statement.epoch,
            status: Status::Certified,
        });
        index
    }

    fn execute_path(&mut self, index: usize) {
        self.blocks[index]
            .path
            .clone()
            .into_iter()
            .for_each(|index| self.blocks[index].status = Status::Executed);
    }

    fn is_ancestor(&self, index: usize, descendant_index: usize) -> bool {
        index == 0 || self.blocks[descendant_index].path.contains(&index)
    }

    /// Returns a disk that ends at the block `index`. It stores the executed blocks, or has all in its log.
    fn create_tip(&self, index: usize, has_history: bool) -> ChainTip {
        let mut tip = ChainTip::genesis(GroupId(0));
        for block in self.blocks[index].path.iter().map(|&index| &self.blocks[index]) {
            (tip.height, tip.certificate) = (tip.height + 1, create_certificate(block));
            if has_history && block.status != Status::Certified {
                tip.last_header =
                    Some(SignedHeader { header: create_header(block), signatures: Vec::new() });
                tip.stored_certificate = tip.certificate.clone();
            } else {
                tip.log_blocks.push(tip.certificate.clone());
                tip.anchor_moves.insert(create_lost_moves(block.statement.epoch));
            }
        }
        tip
    }

    /// Requires that the chain could run from `anchor`.
    fn check_anchor(&self, Anchor { parent_index, proposal }: &Anchor) -> Result<(), &'static str> {
        for (index, block) in self.blocks.iter().enumerate() {
            let is_kept = self.is_ancestor(index, *parent_index);
            let is_reported = proposal.may_lose_receipts
                && block.path.len() as Height > proposal.surviving_height;
            let mut kept_blocks =
                self.blocks[*parent_index].path.iter().map(|&index| &self.blocks[index]);
            let has_same_ids = |kept: &Block| {
                (kept.recovery_epoch, kept.path.len()) == (block.recovery_epoch, block.path.len())
            };
            match block.status {
                Status::Certified => {}
                _ if !is_kept && kept_blocks.any(has_same_ids) => return Err("an ID is reused"),
                Status::Executed if !is_kept && !is_reported => {
                    return Err("a loss is not reported");
                }
                Status::Forfeited if is_kept => return Err("a lost receipt returns"),
                _ => {}
            }
        }
        Ok(())
    }
}

impl Search {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn may_vote(&self, is_group_lost: bool, mut own: DiskSummary, mut parent: Candidate) -> bool {
        match self.mutation {
            Some(Mutation::BackupIsLiveLog) => {
                own.live_log_rank = own.live_log_rank.or(Some(own.proven_rank))
            }
            Some(Mutation::LostGroupNeedsNoProof) => parent.is_proven = true,
            Some(Mutation::HighQcIsIgnored) => {
                own.live_log_rank = own.live_log_rank.and(Some((0, 0)))
            }
            Some(Mutation::OwnProofIsIgnored) => own.proven_rank = (0, 0),
            _ => {}
        }
        may_vote_for_anchor(is_group_lost, &own, &parent)
    }

    /// Returns each proposal that some plan can have, and whether its group is lost.
    fn list_proposals(&self, group: &Group, epoch: Epoch) -> Vec<(bool, AnchorProposal)> {
        let epoch = if self.has_mutation(Mutation::EveryAnchorProves) { 0 } else { epoch };
        let executed = group.blocks.iter().filter(|block| block.status != Status::Certified);
        let headers = Vec::from_iter(executed.map(create_header));
        let mut proposals = Vec::new();
        for index in 0..group.blocks.len() {
            for (has_history, has_proofs) in
                [(false, false), (false, true), (true, false), (true, true)]
            {
                let mut tip = group.create_tip(index, has_history);
                tip.later_certificates
                    .extend(group.blocks.iter().filter(|_| has_proofs).map(create_certificate));
                let headers = if has_proofs { &headers[..] } else { &[] };
                let [mut highest, proven] = [false, true]
                    .map(|is_lost| propose_anchor(is_lost, &[&tip], headers, epoch).unwrap());
                if self.has_mutation(Mutation::EarlierAnchorHidesItsLoss) {
                    highest.may_lose_receipts = false;
                }
                let unproven = AnchorProposal { may_lose_receipts: true, ..highest.clone() };
                proposals.extend([(false, highest), (true, proven), (true, unproven)]);
            }
        }
        proposals
    }

    fn list_anchors(&self, state: &State, group_index: usize) -> Vec<Anchor> {
        let (group, mut anchors, mut keys) =
            (&state.groups[group_index], Vec::new(), BTreeSet::new());
        for (is_lost, proposal) in self.list_proposals(group, state.epoch) {
            let voters =
                state.replicas.iter().map(|replicas| &replicas[group_index]).filter(|replica| {
                    let is_abandoned =
                        proposal.find_abandoning_epoch(&replica.recoveries, state.epoch).is_some();
                    (!is_abandoned || self.has_mutation(Mutation::AbandonedChainCounts))
                        && [Some(replica.high_qc_rank), None].into_iter().any(|live_log_rank| {
                            self.may_vote(
                                is_lost,
                                DiskSummary { proven_rank: (0, 0), live_log_rank },
                                proposal.candidate,
                            )
                        })
                });
            let AnchorProposal { ref parent, surviving_height, may_lose_receipts, .. } = proposal;
            let parent_index = group
                .blocks
                .iter()
                .position(|block| block.statement == parent.certificate.statement)
                .unwrap();
            // Only the check of credits reads the stored height.
            let stored_height =
                state.transfer.filter(|_| group_index == 0).map(|_| parent.get_stored_height());
            if voters.count() >= QUORUM - 1
                && keys.insert((parent_index, surviving_height, may_lose_receipts, stored_height))
            {
                anchors.push(Anchor { parent_index, proposal });
            }
        }
        anchors
    }

    /// Returns each combination of anchors that the approvers accept, after checking it.
    fn list_plans(&mut self, state: &State) -> Result<Vec<Vec<Anchor>>, &'static str> {
        let mut plans = vec![Vec::new()];
        for (index, group) in state.groups.iter().enumerate() {
            let anchors = self.list_anchors(state, index);
            anchors.iter().try_for_each(|anchor| group.check_anchor(anchor))?;
            let extend_plan = |plan: &Vec<Anchor>| {
                Vec::from_iter(
                    anchors.iter().map(|anchor| [plan, std::slice::from_ref(anchor)].concat()),
                )
            };
            plans = plans.iter().flat_map(extend_plan).collect();
        }
        if let Some((debit_index, credit_index)) = state.transfer {
            let header = create_header(&state.groups[0].blocks[debit_index]);
            let has_credit =
                |plan: &[Anchor]| state.groups[1].is_ancestor(credit_index, plan[1].parent_index);
            plans.retain(|plan| {
                !has_credit(plan)
                    || plan[0].proposal.parent.includes_header(&header)
                    || self.has_mutation(Mutation::CreditIsUnchecked)
            });
            if plans.iter().any(|plan| {
                has_credit(plan) && !state.groups[0].is_ancestor(debit_index, plan[0].parent_index)
            }) {
                return Err("a credit survives without its debit");
            }
        }
        self.plan_count += plans.len() as u64;
        Ok(plans)
    }

    /// An operator whose disk stores a block votes for no parent without it.
    fn check_own_proofs(&self, group: &Group) -> Result<(), &'static str> {
        let proposals = self.list_proposals(group, 0);
        for index in
            (0..group.blocks.len()).filter(|&index| group.blocks[index].status == Status::Executed)
        {
            let (tip, header) =
                (group.create_tip(index, false), create_header(&group.blocks[index]));
            let (own, _) = summarize_disk(&tip, &[header], 0);
            let omits_block = |(is_lost, proposal): &(bool, AnchorProposal)| {
                self.may_vote(*is_lost, own, proposal.candidate)
                    && !proposal.parent.includes_tip(&tip)
            };
            if proposals.iter().any(omits_block) {
                return Err("a voter's own block is lost");
            }
        }
        Ok(())
    }

    /// Checks every sequence of `plan_count` plans.
    fn explore_plans(
        &mut self,
        mut states: HashSet<State>,
        plan_count: usize,
    ) -> Result<(), &'static str> {
        for remaining_count in (0..plan_count).rev() {
            for state in std::mem::take(&mut states) {
                let plans = self.list_plans(&state).inspect_err(|_| println!("{state:?}"))?;
                let plans = plans.iter().filter(|_| remaining_count > 0);
                states.extend(plans.flat_map(|plan| state.list_successors(plan)));
            }
        }
        println!("{} plans", self.plan_count);
        Ok(())
    }
}

impl State {
    fn new(histories: &[&History], transfer: Option<(usize, usize)>) -> Self {
        let replicas = std::array::from_fn(|operator| {
            let create_replica = |history: &&History| Replica {
                high_qc_rank: (0, history.one_chain_views[operator]),
                recoveries: Recoveries::new(),
            };
            histories.iter().map(create_replica).collect()
        });
        Self {
            groups: histories.iter().map(|history| Group::new(history)).collect(),
            replicas,
            epoch: 0,
            transfer,
        }
    }

    /// Each bit of a mask stands for one honest operator.
    fn list_successors(&self, plan: &[Anchor]) -> Vec<Self> {
        let mut successors = Vec::new();
        for applied_mask in 0..1u32 << HONEST_COUNT {
            let running_masks = [0, 0b011, 0b101, 0b110].into_iter();
            for running_mask in running_masks.filter(|mask| mask & applied_mask == *mask) {
                let mut next = Self { epoch: self.epoch + QUORUM as Epoch, ..self.clone() };
                for (index, anchor) in plan.iter().enumerate() {
                    next.apply_anchor(index, anchor, applied_mask, running_mask);
                }
                // The operators are interchangeable.
                next.replicas.sort();
                successors.push(next);
            }
        }
        successors
    }

    /// A chain that runs commits one further block by order votes.
    fn apply_anchor(
        &mut self,
        group_index: usize,
        anchor: &Anchor,
        applied_mask: u32,
        running_mask: u32,
    ) {
        let (group, epoch) = (&mut self.groups[group_index], self.epoch);
        let statement = create_anchor_statement(
            &group.blocks[anchor.parent_index].statement,
            epoch,
            &create_lost_moves(epoch),
        );
        let anchor_index = group.append_block(anchor.parent_index, statement);
        let block =
            BlockId { view: View::from(epoch) << 40, digest: Digest([0x80 + epoch as u8; 32]) };
        if running_mask != 0 {
            let index = group.append_block(
                anchor_index,
                VoteStatement { block, parent: statement.block, ..statement },
            );
            for other in
                group.blocks.iter_mut().skip(1).filter(|other| other.status == Status::Executed)
            {
                other.status = Status::Forfeited;
            }
            group.execute_path(index);
        }
        for (operator, replicas) in self.replicas.iter_mut().enumerate() {
            if applied_mask >> operator & 1 == 1 {
                let view = if running_mask >> operator & 1 == 1 {
                    block.view
                } else {
                    statement.block.view
                };
                replicas[group_index].high_qc_rank = (epoch, view);
                replicas[group_index]
                    .recoveries
                    .insert(epoch.into(), anchor.proposal.surviving_height + 1);
            }
        }
    }
}

fn search_one_group(
    mutation: Option<Mutation>,
    view_count: View,
    plan_count: usize,
) -> Result<(), &'static str> {
    let mut search = Search { mutation, plan_count: 0 };
    let histories = list_histories(view_count);
    histories.iter().try_for_each(|history| search.check_own_proofs(&Group::new(history)))?;
    search.explore_plans(
        histories.iter().map(|history| State::new(&[history], None)).collect(),
        plan_count,
    )
}

/// The debit has a receipt. Its credit is in any certified block.
fn search_two_groups(
    mutation: Option<Mutation>,
    view_count: View,
    plan_count: usize,
) -> Result<(), &'static str> {
    let (histories, mut states) = (list_histories(view_count), HashSet::new());
    for source in &histories {
        let blocks = Group::new(source).blocks;
        for debit_index in
            (1..blocks.len()).filter(|&index| blocks[index].status == Status::Executed)
        {
            for destination in &histories {
                let transfers =
                    (1..=destination.parents.len()).map(|credit_index| (debit_index, credit_index));
                states.extend(
                    transfers.map(|transfer| State::new(&[source, destination], Some(transfer))),
                );
            }
        }
    }
    Search { mutation, plan_count: 0 }.explore_plans(states, plan_count)
}

#[test]
fn two_plans_after_three_views_keep_their_promises() {
    assert_eq!(search_one_group(None, 3, 2), Ok(()));
}

#[test]
fn three_plans_after_two_views_keep_their_promises() {
    assert_eq!(search_one_group(None, 2, 3), Ok(()));
}

#[test]
fn two_plans_of_two_groups_keep_no_credit_without_its_debit() {
    assert_eq!(search_two_groups(None, 2, 2), Ok(()));
}

#[test]
fn each_mutation_breaks_a_promise() {
    use Mutation::*;
    for (mutation, plan_count, expected) in [
        (BackupIsLiveLog, 1, &["a loss is not reported", "an ID is reused"][..]),
        (LostGroupNeedsNoProof, 1, &["an ID is reused"]),
        (HighQcIsIgnored, 1, &["a loss is not reported", "an ID is reused"]),
        (OwnProofIsIgnored, 1, &["a voter's own block is lost"]),
        (EarlierAnchorHidesItsLoss, 2, &["a loss is not reported"]),
        (AbandonedChainCounts, 2, &["a lost receipt returns", "a loss is not reported"]),
        (EveryAnchorProves, 3, &["an ID is reused"]),
    ] {
        // An executed block with an uncommitted sibling needs three views.
        let view_count = if mutation == LostGroupNeedsNoProof { 3 } else { 2 };
        let result = search_one_group(Some(mutation), view_count, plan_count);
        assert!(result.is_err_and(|cause| expected.contains(&cause)), "{mutation:?}: {result:?}");
    }
    assert_eq!(
        search_two_groups(Some(CreditIsUnchecked), 2, 1),
        Err("a credit survives without its debit")
    );
}

#[test]
#[ignore = "takes minutes; run it with --release"]
fn three_plans_after_three_views_keep_their_promises() {
    assert_eq!(search_one_group(None, 3, 3), Ok(()));
}
