//! No certified block conflicts with an earlier committed one.
//!
//! The adversary leads every view and controls the network: it may show any replica any existing
//! certificate and any block. A statement depends only on certificates of lower views, so every
//! execution can be sorted by view, and the search advances one view at a time.
//!
//! An order vote only restricts its sender, so each search allows order votes for a single view.

use crate::HONEST_COUNT;
use qcx_consensus::*;
use qcx_protocol::{Digest, GroupId, OperatorId, QUORUM, Signature};
use std::collections::{BTreeMap, BTreeSet, HashSet};

const GROUP: GroupId = GroupId(0);
/// The adversary supplies the remaining share of every certificate.
const HONEST_SHARE_COUNT: usize = QUORUM - 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [SafetyState; HONEST_COUNT],
    /// The parent of each certified block.
    parents: BTreeMap<BlockId, BlockId>,
    /// For each view with a TC, the lowest `max_high_qc_view` that the adversary can assemble.
    timeouts: BTreeMap<View, View>,
    order_vote_view: View,
    order_vote_count: usize,
}

/// What one replica signed in the current view.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct ViewOutcome {
    safety: SafetyState,
    /// Blocks with their parents.
    votes: BTreeSet<(BlockId, BlockId)>,
    min_high_qc_view: Option<View>,
    has_order_vote: bool,
}

fn create_vote((block, parent): (BlockId, BlockId)) -> VoteStatement {
    VoteStatement { epoch: 0, group: GROUP, block, parent, excluded: None }
}

impl State {
    fn list_certified(&self) -> impl Iterator<Item = BlockId> {
        self.parents.keys().copied().chain([BlockId::GENESIS])
    }

    fn list_order_vote_targets(&self) -> impl Iterator<Item = BlockId> {
        self.list_certified().filter(|block| block.view == self.order_vote_view)
    }

    fn list_timeout_certificates(&self) -> impl Iterator<Item = Option<TimeoutCertificate>> {
        let certificates = self.timeouts.iter().map(|(&view, &high_qc_view)| {
            let create_share = |index: usize| TimeoutShare {
                epoch: 0,
                operator: OperatorId::ALL[index],
                high_qc_view: if index == 1 { high_qc_view } else { 0 },
                signature: Signature([0; 64]),
            };
            Some(TimeoutCertificate { view, shares: (0..QUORUM).map(create_share).collect() })
        });
        certificates.chain([None])
    }

    /// The results of each further vote or timeout that the safety rules permit.
    fn list_successors(&self, outcome: &ViewOutcome, view: View) -> Vec<ViewOutcome> {
        let mut successors = Vec::new();
        let mut safety = outcome.safety;
        if self.list_order_vote_targets().next().is_some()
            && safety.record_order_vote(self.order_vote_view).is_ok()
        {
            successors.push(ViewOutcome { safety, has_order_vote: true, ..outcome.clone() });
        }
        for tc in self.list_timeout_certificates() {
            for (index, parent) in (0..).zip(self.list_certified()) {
                for variant in 0..2 {
                    let block = BlockId { view, digest: Digest([2 * index + variant; 32]) };
                    let mut safety = outcome.safety;
                    if safety.record_vote(&create_vote((block, parent)), tc.as_ref()).is_ok() {
                        let votes =
                            outcome.votes.iter().copied().chain([(block, parent)]).collect();
                        successors.push(ViewOutcome { safety, votes, ..*outcome });
                    }
                }
                let timeout =
                    TimeoutStatement { epoch: 0, group: GROUP, view, high_qc_view: parent.view };
                let mut safety = outcome.safety;
                if safety.record_timeout(&timeout, tc.as_ref()).is_ok() {
                    let min_high_qc_view =
                        Some(parent.view.min(outcome.min_high_qc_view.unwrap_or(View::MAX)));
                    successors.push(ViewOutcome { safety, min_high_qc_view, ..outcome.clone() });
                }
            }
        }
        successors
    }

    fn list_outcomes(&self, safety: SafetyState, view: View) -> HashSet<ViewOutcome> {
        let mut outcomes = HashSet::new();
        let mut stack = vec![ViewOutcome { safety, ..ViewOutcome::default() }];
        while let Some(outcome) = stack.pop() {
            if outcomes.insert(outcome.clone()) {
                stack.extend(self.list_successors(&outcome, view));
            }
        }
        outcomes
    }

    fn apply_outcomes(&self, outcomes: [&ViewOutcome; HONEST_COUNT], view: View) -> Self {
        let mut next = Self { replicas: outcomes.map(|outcome| outcome.safety), ..self.clone() };
        // The replicas are interchangeable.
        next.replicas.sort_by_cached_key(qcx_protocol::codec::encode);
        next.order_vote_count += outcomes.iter().filter(|outcome| outcome.has_order_vote).count();
        let votes = || outcomes.iter().flat_map(|outcome| &outcome.votes).copied();
        next.parents
            .extend(votes().filter(|vote| {
                votes().filter(|other| other == vote).count() >= HONEST_SHARE_COUNT
            }));
        let mut reports: Vec<_> =
            outcomes.iter().filter_map(|outcome| outcome.min_high_qc_view).collect();
        reports.sort_unstable();
        next.timeouts.extend(reports.get(HONEST_SHARE_COUNT - 1).map(|&report| (view, report)));
        next
    }

    /// Returns the blocks that two-chains commit, and those that order votes commit.
    fn list_commits(&self) -> (Vec<BlockId>, Vec<BlockId>) {
        let votes = self.parents.iter().map(|(&block, &parent)| create_vote((block, parent)));
        let committed: Vec<_> = votes.filter_map(|vote| vote.get_committed_block()).collect();
        let ordered: Vec<_> = self
            .list_order_vote_targets()
            .filter(|_| self.order_vote_count >= HONEST_SHARE_COUNT)
            .collect();
        (committed, ordered)
    }

    /// Returns the number of blocks that two-chains commit.
    fn check_commits(&self) -> usize {
        let (committed, ordered) = self.list_commits();
        for committed in committed.iter().chain(&ordered) {
            for block in self.list_certified().filter(|block| block.view >= committed.view) {
                let mut ancestors = std::iter::successors(Some(&block), |id| self.parents.get(id));
                assert!(
                    ancestors.any(|id| id == committed),
                    "{block:?} conflicts with {committed:?} in {self:?}"
                );
            }
        }
        committed.len()
    }
}

fn search_states(view_count: View, order_vote_view: View) -> HashSet<State> {
    let mut states = HashSet::from([State { order_vote_view, ..State::default() }]);
    for view in 1..=view_count {
        for state in std::mem::take(&mut states) {
            let outcomes = state.replicas.map(|safety| state.list_outcomes(safety, view));
            for first in &outcomes[0] {
                for second in &outcomes[1] {
                    states.extend(
                        outcomes[2]
                            .iter()
                            .map(|third| state.apply_outcomes([first, second, third], view)),
                    );
                }
            }
        }
        assert_eq!(states.iter().map(State::check_commits).max(), Some(view as usize));
        println!("{} states after view {view}", states.len());
    }
    states
}

/// What a state leaves for a disaster recovery.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct History {
    /// The parent of each certified block.
    pub parents: BTreeMap<BlockId, BlockId>,
    pub committed: BTreeSet<BlockId>,
    /// Each honest replica's log holds a QC of at least this view.
    pub one_chain_views: [View; HONEST_COUNT],
}

/// Returns the histories of `view_count` views, with order votes for any one of them.
pub fn list_histories(view_count: View) -> BTreeSet<History> {
    let states = (1..=view_count).flat_map(|view| search_states(view_count, view));
    let histories = states.map(|state| {
        // A view has at most one certified block, so its number can stand for the digest.
        let rename_block =
            |&BlockId { view, .. }: &BlockId| BlockId { view, digest: Digest([view as u8; 32]) };
        let (committed, ordered) = state.list_commits();
        let parents =
            state.parents.iter().map(|(block, parent)| (rename_block(block), rename_block(parent)));
        History {
            parents: parents.collect(),
            committed: committed.iter().chain(&ordered).map(rename_block).collect(),
            one_chain_views: state.replicas.map(|safety| safety.one_chain_view()),
        }
    });
    histories.collect()
}

#[test]
fn four_views_never_conflict_with_a_commit() {
    search_states(4, 2);
}

#[test]
#[ignore = "takes several minutes and gigabytes; run it with --release"]
fn deeper_searches_never_conflict_with_a_commit() {
    search_states(4, 1);
    search_states(4, 3);
    search_states(5, 5);
}
