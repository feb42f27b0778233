//! Divides a workload's accounts among processes, threads and clients.

use super::{LoadOptions, LoadShare, LoadTarget};
use crate::{Deposit, Workload};
use foldhash::HashMap;
use qcx_protocol::*;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

/// The part of a workload that one thread sends.
#[derive(Clone, Default)]
pub struct ThreadPlan {
    /// The number of clients that the preceding threads have.
    pub first_client: usize,
    pub client_count: usize,
    /// The sum of `client_count` over all threads.
    pub process_client_count: usize,
    /// Busiest first, so that a round-robin assignment puts the busiest on different clients.
    pub accounts: Vec<AccountPlan>,
    pub preload_rows: Vec<u32>,
    pub timed_rows: Vec<u32>,
}

#[derive(Clone, Default)]
pub struct AccountPlan {
    pub account: AccountId,
    /// Has an entry for each shard in which the account deposits or trades.
    pub deposits: BTreeMap<ShardId, Vec<Deposit>>,
    costs: BTreeMap<ShardId, u64>,
}

impl AccountPlan {
    fn sum_costs(&self) -> u64 {
        self.costs.values().sum()
    }

    /// Divides the shards among at most `part_count` plans of similar cost.
    fn split_by_shard(self, part_count: usize) -> Vec<Self> {
        if part_count < 2 {
            return vec![self];
        }
        let Self { account, deposits, costs } = self;
        let shard_plans = deposits.into_iter().map(|(shard, deposits)| Self {
            account,
            deposits: [(shard, deposits)].into(),
            costs: costs.get(&shard).map(|&count| (shard, count)).into_iter().collect(),
        });
        distribute_plans(shard_plans.collect(), part_count).concat()
    }
}

/// The relative CPU time of a load thread. The preload only breaks ties, because it is not timed.
const PRELOAD_ROW_COST: u64 = 1;
const TIMED_ROW_COST: u64 = 16;
const SIGNATURE_COST: u64 = 64;

fn list_accounts(
    workload: &Workload,
    shards: &HashMap<PairId, ShardId>,
    options: &LoadOptions,
) -> Vec<AccountPlan> {
    let mut costs = HashMap::<(AccountId, ShardId), u64>::default();
    // For each account, the send time and the event count of its latest request.
    let mut requests = HashMap::<AccountId, (Duration, usize)>::default();
    for row in &workload.rows {
        let cost = costs.entry((row.account, shards[&row.pair])).or_default();
        if row.is_preload() {
            *cost += PRELOAD_ROW_COST;
            continue;
        }
        let due_at = Duration::from_micros(row.time_us.unsigned_abs());
        let (send_at, event_count) = requests.entry(row.account).or_default();
        if due_at >= *send_at || *event_count == options.max_events_per_request {
            (*send_at, *event_count) = (due_at + options.send_interval, 0);
            *cost += SIGNATURE_COST;
        }
        *event_count += 1;
        *cost += TIMED_ROW_COST;
    }
    let mut accounts = BTreeMap::<AccountId, AccountPlan>::new();
    for ((account, shard), cost) in costs {
        let plan = accounts.entry(account).or_default();
        plan.deposits.entry(shard).or_default();
        plan.costs.insert(shard, cost);
    }
    for deposit in &workload.deposits {
        let plan = accounts.entry(deposit.account).or_default();
        plan.deposits.entry(deposit.shard).or_default().push(*deposit);
    }
    accounts.into_iter().map(|(account, plan)| AccountPlan { account, ..plan }).collect()
}

/// Returns one plan per account, from the busiest to the quietest.
fn merge_accounts(mut plans: Vec<AccountPlan>) -> Vec<AccountPlan> {
    plans.sort_by_key(|plan| plan.account);
    plans.dedup_by(|plan, retained| {
        let is_same_account = plan.account == retained.account;
        if is_same_account {
            retained.deposits.append(&mut plan.deposits);
            retained.costs.append(&mut plan.costs);
        }
        is_same_account
    });
    plans.sort_by_cached_key(|plan| Reverse(plan.sum_costs()));
    plans
}

/// Divides `accounts` into `part_count` parts of similar cost. Every client of an account receives
/// and verifies its results from all shards, so an account is split only into the number of mean
/// parts that its cost rounds to.
fn balance_accounts(accounts: Vec<AccountPlan>, part_count: usize) -> Vec<Vec<AccountPlan>> {
    let total_cost: u64 = accounts.iter().map(AccountPlan::sum_costs).sum();
    let mean_cost = (total_cost / part_count as u64).max(1);
    let plans = accounts.into_iter().flat_map(|plan| {
        let split_count = (plan.sum_costs() + mean_cost / 2) / mean_cost;
        plan.split_by_shard(split_count as usize)
    });
    distribute_plans(plans.collect(), part_count)
}

/// Adds each of `plans`, busiest first, to the least loaded of `part_count` parts.
fn distribute_plans(mut plans: Vec<AccountPlan>, part_count: usize) -> Vec<Vec<AccountPlan>> {
    plans.sort_by_cached_key(|plan| Reverse(plan.sum_costs()));
    let mut parts = vec![Vec::new(); part_count];
    let mut loads: BinaryHeap<_> = (0..part_count).map(|index| Reverse((0, index))).collect();
    for plan in plans {
        let mut least_loaded = loads.peek_mut().expect("part_count is positive");
        let Reverse((load, index)) = &mut *least_loaded;
        *load += plan.sum_costs() + 1;
        parts[*index].push(plan);
    }
    parts.into_iter().map(merge_accounts).collect()
}

/// If the share count is a multiple of the number of cells that `accounts` use, each share trades
/// in one cell. It then sends its packets to 4 nodes, whatever the size of the venue.
fn select_share(
    mut accounts: Vec<AccountPlan>,
    target: &LoadTarget,
    share: LoadShare,
) -> Vec<AccountPlan> {
    let (mut index, mut count) = (share.index, share.count.get());
    let shards = accounts.iter().flat_map(|plan| plan.deposits.keys());
    let groups = BTreeSet::from_iter(shards.filter_map(|&shard| target.genesis.get_group(shard)));
    let cells: Vec<_> = (target.topology.nodes.iter())
        .filter(|node| node.operator.index() == 0)
        .filter(|node| node.groups.iter().any(|group| groups.contains(group)))
        .collect();
    if count.is_multiple_of(cells.len()) {
        let find_cell = |shard: ShardId| {
            let group = target.genesis.get_group(shard)?;
            cells.iter().position(|node| node.groups.contains(&group))
        };
        let is_selected = |shard| find_cell(shard).unwrap_or(0) == index % cells.len();
        accounts.retain_mut(|plan| {
            plan.costs.retain(|&shard, _| is_selected(shard));
            plan.deposits.retain(|&shard, _| is_selected(shard));
            !plan.deposits.is_empty()
        });
        (index, count) = (index / cells.len(), count / cells.len());
    }
    balance_accounts(accounts, count).swap_remove(index)
}

pub fn plan_threads(
    workload: &Workload,
    shards: &HashMap<PairId, ShardId>,
    target: &LoadTarget,
    options: &LoadOptions,
) -> Vec<ThreadPlan> {
    let mut accounts = list_accounts(workload, shards, options);
    if let Some(share) = options.share {
        accounts = select_share(accounts, target, share);
    }
    let client_count = options.client_count.get();
    let thread_count = match options {
        LoadOptions { is_ordered: true, .. } => 1,
        LoadOptions { has_client_per_account: true, .. } => options.thread_count.get(),
        _ => options.thread_count.get().min(client_count),
    };
    let mut first_client = 0;
    let mut plans = Vec::new();
    let mut origin_threads = HashMap::default();
    for (thread, accounts) in balance_accounts(accounts, thread_count).into_iter().enumerate() {
        for plan in &accounts {
            origin_threads
                .extend(plan.deposits.keys().map(|&shard| ((plan.account, shard), thread)));
        }
        let client_count = if options.has_client_per_account {
            accounts.len().max(1)
        } else {
            client_count * (thread + 1) / thread_count - first_client
        };
        plans.push(ThreadPlan { first_client, client_count, accounts, ..ThreadPlan::default() });
        first_client += client_count;
    }
    plans.iter_mut().for_each(|plan| plan.process_client_count = first_client);
    for (row_index, row) in (0..).zip(&workload.rows) {
        match origin_threads.get(&(row.account, shards[&row.pair])) {
            Some(&thread) if row.is_preload() => plans[thread].preload_rows.push(row_index),
            Some(&thread) => plans[thread].timed_rows.push(row_index),
            None => {}
        }
    }
    plans
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_account_is_divided_among_the_fewest_parts() {
        let create_plan = |account, cost| AccountPlan {
            account: AccountId(account),
            deposits: (0..4).map(|shard| (ShardId(shard), Vec::new())).collect(),
            costs: (0..4).map(|shard| (ShardId(shard), cost)).collect(),
        };
        let accounts = vec![create_plan(1, 210), create_plan(2, 120), create_plan(3, 70)];
        let parts = balance_accounts(accounts, 4);
        let describe = |plan: &AccountPlan| (plan.account.0, plan.deposits.len(), plan.sum_costs());
        let parts: Vec<Vec<_>> =
            parts.iter().map(|part| part.iter().map(describe).collect()).collect();
        assert_eq!(parts, [[(2, 4, 480)], [(1, 2, 420)], [(1, 2, 420)], [(3, 4, 280)]]);
    }
}
