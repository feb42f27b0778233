//! Decides from the reads of one round what to do for the waiting orders of a shard. It makes no
//! call, and records its claims at once, so the rounds of different shards need no common lock.

use super::queue::{PricedOrder, Verdict};
use crate::client::snapshot::Debit;
use qcx_protocol::{AssetId, Sequence, ShardId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The escrow that orders claim in each shard. A repetition of an order claims nothing more.
#[derive(Default, Clone)]
pub(super) struct ClaimedAmounts<'a> {
    order_ids: BTreeSet<(ShardId, &'a str)>,
    amounts: BTreeMap<ShardId, u128>,
}

impl<'a> ClaimedAmounts<'a> {
    pub fn new(orders: &'a [Arc<PricedOrder>]) -> Self {
        let mut claimed = Self::default();
        orders.iter().for_each(|order| _ = claimed.add_order(order, u128::MAX));
        claimed
    }

    fn get_amount(&self, shard: ShardId) -> u128 {
        self.amounts.get(&shard).copied().unwrap_or(0)
    }

    fn add_order(&mut self, order: &'a PricedOrder, limit: u128) -> bool {
        self.add_amount(order, order.requirement.get_amount(), limit)
    }

    /// Fails, and changes nothing, if the amount of the order's shard would exceed `limit`.
    pub fn add_amount(&mut self, order: &'a PricedOrder, increase: u128, limit: u128) -> bool {
        let id = (order.shard, order.identity.get_id());
        let increase = if self.order_ids.contains(&id) { 0 } else { increase };
        let amount = self.get_amount(order.shard).saturating_add(increase);
        if amount <= limit {
            self.order_ids.insert(id);
            self.amounts.insert(order.shard, amount);
        }
        amount <= limit
    }
}

/// The asset in a shard other than the destination.
#[derive(Clone, Copy)]
pub(super) struct Source {
    pub shard: ShardId,
    pub asset: AssetId,
    pub available: u128,
    /// The shard's sequence number at the read.
    pub sequence: Sequence,
}

/// What one round has read about one asset. It can count a transfer twice, but omits none between
/// the shards that have answered.
#[derive(Default)]
pub(super) struct AssetFunds {
    /// In the destination.
    pub available: u128,
    pub sources: Vec<Source>,
    /// The uncredited debits to the destination.
    pub incoming_debits: Vec<Debit>,
    /// Those to any other shard.
    pub other_debits: Vec<Debit>,
    /// Whether every shard has answered, and permits the key to move what it has.
    pub is_complete: bool,
}

pub(super) enum Plan {
    /// Debit these amounts, and credit them and the incoming debits.
    Move(Vec<(Source, u128)>),
    /// The first order needs funds that are in transit, or that another shard's orders may not spend.
    Wait,
    /// The first order needs funds that `AssetFunds` may lack. Has the number of such orders.
    Incomplete(usize),
    /// The first order has its verdict, because the account cannot pay for it in full.
    Unpayable,
}

fn sum_amounts(amounts: impl Iterator<Item = u128>) -> u128 {
    amounts.fold(0, u128::saturating_add)
}

fn sum_debits(debits: &[Debit]) -> u128 {
    sum_amounts(debits.iter().map(|(_, debit)| debit.amount.0))
}

/// Moves what the orders of `batch` lack, as far as the account can pay for them in call order. The
/// sources depend only on `funds`, so the guards let one of two concurrent attempts pass.
pub(super) fn plan_funding(
    funds: &AssetFunds,
    mut claimants: Vec<Arc<PricedOrder>>,
    batch: &[Arc<PricedOrder>],
) -> Plan {
    let first_order = &batch[0];
    let PricedOrder { shard: destination, index, ref requirement, ref claims, .. } = **first_order;
    let mut claimed = ClaimedAmounts::new(&claimants);
    let mut sources = Vec::from_iter(funds.sources.iter().map(|&source| {
        (source, source.available.saturating_sub(claimed.get_amount(source.shard)))
    }));
    sources.sort_unstable_by_key(|&(source, free)| std::cmp::Reverse((free, source.shard)));
    let incoming_amount = sum_debits(&funds.incoming_debits);
    let expected_amount = funds.available.saturating_add(incoming_amount);
    let limit = expected_amount.saturating_add(sum_amounts(sources.iter().map(|source| source.1)));
    // Claimed funds count too, because their orders may not spend them.
    let other_funds = sum_amounts(
        (funds.sources.iter().map(|source| source.available))
            .chain([incoming_amount, sum_debits(&funds.other_debits)]),
    );
    let total = funds.available.saturating_add(other_funds);
    let is_within_total = claimed.clone().add_order(first_order, total);

    let unpaid_count = batch.iter().take_while(|order| !claimed.add_order(order, limit)).count();
    let target_amount = if unpaid_count == 0 {
        for order in batch {
            if claimed.add_order(order, limit) {
                claims.add_order(order);
            } else if order.requirement.is_divisible() {
                // A market buy that lacks funds takes all the rest, so its successors wait for it.
                break;
            }
        }
        claimed.get_amount(destination)
    } else if claimants.iter().any(|order| order.index > index) {
        // Those orders may be waiting for this one. Their guards protect them.
        let later_orders = claimants.extract_if(.., |order| order.index > index);
        later_orders.for_each(|order| claims.remove_order(order.index));
        return plan_funding(funds, claimants, batch);
    } else if !funds.is_complete {
        return Plan::Incomplete(unpaid_count);
    } else if requirement.is_divisible() && limit > funds.available {
        claims.add_order(first_order);
        limit
    } else if is_within_total || (requirement.is_divisible() && other_funds > 0) {
        claims.remove_order(index);
        return Plan::Wait;
    } else {
        if requirement.is_divisible() {
            first_order.claim_escrow(Some(0));
        }
        for order in batch[..unpaid_count].iter().take_while(|it| !it.requirement.is_divisible()) {
            order.set_verdict(Verdict::Guarded(order.requirement.create_guard(Some(other_funds))));
        }
        return Plan::Unpayable;
    };

    let mut shortfall = target_amount.saturating_sub(expected_amount);
    let moves = sources.into_iter().map_while(|(source, free_amount)| {
        let amount = free_amount.min(shortfall);
        shortfall -= amount;
        (amount > 0).then_some((source, amount))
    });
    Plan::Move(moves.collect())
}
