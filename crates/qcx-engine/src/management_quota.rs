//! Limits the results of one account's events of `Authorizer::AccountManagement` in one batch.
//!
//! Such an event can have 3 bytes. It has a leaf of its own, which every reading key receives, and
//! the outcome of an `Action::AuthorizeEntry` lists every grant.

use crate::account::AccountIndex;
use std::collections::BTreeMap;

/// An event costs 1, plus 1 for each API key of its account.
pub const MAX_MANAGEMENT_COST: u64 = 8192;

/// An account, and whether its owner key has signed. The API keys share a second quota, so that
/// none of them can delay its own revocation.
pub(crate) type QuotaHolder = (AccountIndex, bool);

/// It is empty between batches, so no snapshot has it.
#[derive(Default)]
pub(crate) struct ManagementQuotas(BTreeMap<QuotaHolder, u64>);

impl ManagementQuotas {
    /// It stays true until the end of the batch, so no event overtakes a skipped one.
    pub fn is_exhausted(&self, holder: QuotaHolder) -> bool {
        self.0.get(&holder).is_some_and(|&cost| cost >= MAX_MANAGEMENT_COST)
    }

    pub fn add_cost(&mut self, holder: QuotaHolder, cost: u64) {
        *self.0.entry(holder).or_default() += cost;
    }
}
