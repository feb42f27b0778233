//! Divides a workload's accounts among processes, threads and clients.

use super::LoadOptions;
use crate::{Deposit, Workload};
use foldhash::HashMap;
use qcx_protocol::*;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

/// The part of a workload that one thread sends.
#[derive(Clone, Default)]
pub struct ThreadPlan {
    /// The number of clients that the preceding threads have.
    pub first_client: usize,
    pub client_count: usize,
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
    row_count: u64,
}

/// Lists the accounts from the busiest to the quietest.
fn list_accounts(workload: &Workload, shards: &HashMap<PairId, ShardId>) -> Vec<AccountPlan> {
    let mut row_counts = HashMap::<(AccountId, ShardId), u64>::default();
    for row in &workload.rows {
        *row_counts.entry((row.account, shards[&row.pair])).or_default() += 1;
    }
    let mut accounts = BTreeMap::<AccountId, AccountPlan>::new();
    for ((account, shard), row_count) in row_counts {
        let plan = accounts.entry(account).or_default();
        plan.deposits.entry(shard).or_default();
        plan.row_count += row_count;
    }
    for deposit in &workload.deposits {
        let plan = accounts.entry(deposit.account).or_default();
        plan.deposits.entry(deposit.shard).or_default().push(*deposit);
    }
    let mut accounts: Vec<_> =
        accounts.into_iter().map(|(account, plan)| AccountPlan { account, ..plan }).collect();
    accounts.sort_by_key(|plan| Reverse(plan.row_count));
    accounts
}

/// Adds each of `accounts`, in order, to the least loaded of `part_count` parts.
fn balance_accounts(accounts: Vec<AccountPlan>, part_count: usize) -> Vec<Vec<AccountPlan>> {
    let mut parts = vec![Vec::new(); part_count];
    let mut loads: BinaryHeap<_> = (0..part_count).map(|index| Reverse((0, index))).collect();
    for plan in accounts {
        let mut least_loaded = loads.peek_mut().expect("part_count is positive");
        let Reverse((load, index)) = &mut *least_loaded;
        *load += plan.row_count + 1;
        parts[*index].push(plan);
    }
    parts
}

pub fn plan_threads(
    workload: &Workload,
    shards: &HashMap<PairId, ShardId>,
    options: &LoadOptions,
) -> Vec<ThreadPlan> {
    let mut accounts = list_accounts(workload, shards);
    if let Some(share) = options.share {
        accounts = balance_accounts(accounts, share.count.get()).swap_remove(share.index);
    }
    let client_count = options.client_count.get();
    let thread_count =
        if options.is_ordered { 1 } else { options.thread_count.get().min(client_count) };
    let mut plans = Vec::new();
    let mut account_threads = HashMap::default();
    for (thread, accounts) in balance_accounts(accounts, thread_count).into_iter().enumerate() {
        account_threads.extend(accounts.iter().map(|plan| (plan.account, thread)));
        let first_client = client_count * thread / thread_count;
        let client_count = client_count * (thread + 1) / thread_count - first_client;
        plans.push(ThreadPlan { first_client, client_count, accounts, ..ThreadPlan::default() });
    }
    for (row_index, row) in (0..).zip(&workload.rows) {
        match account_threads.get(&row.account) {
            Some(&thread) if row.is_preload() => plans[thread].preload_rows.push(row_index),
            Some(&thread) => plans[thread].timed_rows.push(row_index),
            None => {}
        }
    }
    plans
}
