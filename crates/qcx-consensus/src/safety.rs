//! The voting, timeout and commit rules of two-chain HotStuff.
//!
//! These are pure, so that a model check can explore them. A replica applies them only through the
//! ordering stage's `SafetyRules`, which makes the changed state durable before it signs.
//!
//! Why it is safe: if B commits, two honest replicas voted for its child or sent an order vote for
//! it, and so have `one_chain_view >= B.view`. Every TC that can justify a sibling of that child or
//! a later block contains one of them, reporting at least `B.view`. So every later certified block
//! extends B.

use crate::{BlockId, TimeoutCertificate, TimeoutStatement, View, VoteStatement};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SafetyState {
    /// The highest view in which this replica voted or timed out.
    last_voted_view: View,
    /// The highest QC that it extended by a vote or confirmed by an order vote.
    one_chain_view: View,
    last_timeout_view: View,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SafetyError {
    #[error("view {view} is closed: last_voted_view is {last_voted_view}")]
    ViewClosed { view: View, last_voted_view: View },
    #[error("view {view} is skipped: last_skipped_view is {last_skipped_view}")]
    ViewSkipped { view: View, last_skipped_view: View },
    #[error("neither the QC of view {qc_view} nor a TC justifies view {view}")]
    Unjustified { view: View, qc_view: View },
    #[error("high_qc_view {high_qc_view} is below one_chain_view {one_chain_view}")]
    StaleQc { high_qc_view: View, one_chain_view: View },
}

fn is_successor(view: View, previous: View) -> bool {
    previous.checked_add(1) == Some(view)
}

impl SafetyState {
    /// The state of a replica that may have signed anything up to `qc_view`, and holds that QC.
    pub fn after_rejoin(qc_view: View) -> Self {
        Self { last_voted_view: qc_view, one_chain_view: qc_view, last_timeout_view: qc_view }
    }

    pub fn last_voted_view(&self) -> View {
        self.last_voted_view
    }

    pub fn one_chain_view(&self) -> View {
        self.one_chain_view
    }

    /// Permits an order vote for a certified block, if the replica has timed out neither in the
    /// block's view nor in a later one. A repeated one is refused because it is useless.
    pub fn record_order_vote(&mut self, view: View) -> Result<(), SafetyError> {
        if view <= self.last_timeout_view || view <= self.one_chain_view {
            return Err(SafetyError::ViewClosed { view, last_voted_view: self.last_voted_view });
        }
        self.one_chain_view = view;
        Ok(())
    }

    /// Permits a vote for a block whose parent is certified, if:
    /// 1. the replica has neither voted nor timed out in this view or a later one, and
    /// 2. the parent is of the preceding view, or a TC of that view reports no higher QC.
    pub fn record_vote(
        &mut self,
        vote: &VoteStatement,
        tc: Option<&TimeoutCertificate>,
    ) -> Result<(), SafetyError> {
        let (view, qc_view) = (vote.block.view, vote.parent.view);
        if view <= self.last_voted_view {
            return Err(SafetyError::ViewClosed { view, last_voted_view: self.last_voted_view });
        }
        let follows_tc = tc.is_some_and(|tc| {
            is_successor(view, tc.view) && qc_view >= tc.max_high_qc_view() && qc_view < view
        });
        if !is_successor(view, qc_view) && !follows_tc {
            return Err(SafetyError::Unjustified { view, qc_view });
        }
        self.last_voted_view = view;
        self.one_chain_view = self.one_chain_view.max(qc_view);
        Ok(())
    }

    /// Permits a timeout, if:
    /// 1. it reports a QC at least as high as the parent of every block voted for,
    /// 2. that QC or `tc` is of the preceding view, and
    /// 3. the replica has not acted in a later view.
    pub fn record_timeout(
        &mut self,
        timeout: &TimeoutStatement,
        tc: Option<&TimeoutCertificate>,
    ) -> Result<(), SafetyError> {
        let TimeoutStatement { view, high_qc_view, .. } = *timeout;
        if high_qc_view < self.one_chain_view {
            return Err(SafetyError::StaleQc { high_qc_view, one_chain_view: self.one_chain_view });
        }
        let follows_tc = tc.is_some_and(|tc| is_successor(view, tc.view) && high_qc_view < view);
        if !is_successor(view, high_qc_view) && !follows_tc {
            return Err(SafetyError::Unjustified { view, qc_view: high_qc_view });
        }
        if view < self.last_voted_view {
            return Err(SafetyError::ViewClosed { view, last_voted_view: self.last_voted_view });
        }
        (self.last_voted_view, self.last_timeout_view) = (view, view);
        Ok(())
    }
}

impl VoteStatement {
    /// The commit rule: a QC commits its block's parent if their views are consecutive.
    pub fn get_committed_block(&self) -> Option<BlockId> {
        is_successor(self.block.view, self.parent.view).then_some(self.parent)
    }
}
