//! Traffic with moving prices and resubmissions, from a generator that matches its own orders.

mod book;
mod dormant;
mod order_flow;
mod scenario;
mod traders;

pub use scenario::Scenario;

use super::Profile;
use dormant::DormantAccounts;
use order_flow::OrderFlow;
use qcx_protocol::ShardId;
use qcx_workload::{Deposit, Listing, Row};
use rayon::prelude::*;

pub fn generate_traffic(
    profile: &Profile,
    scenario: Scenario,
    listing: &Listing,
    shards: &[ShardId],
    seed: u64,
) -> (Vec<Deposit>, Vec<Row>) {
    let slots = scenario.create_slots(profile, seed);
    let (dormant, profile) = &match scenario {
        Scenario::Dormant => DormantAccounts::split_profile(profile, seed),
        _ => (DormantAccounts::default(), profile.clone()),
    };
    let (deposits, shard_rows): (Vec<_>, Vec<_>) = shards
        .par_iter()
        .with_max_len(1)
        .map(|&shard| {
            let flow = OrderFlow::new(profile, scenario, listing, dormant, shard, seed);
            (flow.list_deposits(), flow.generate_rows(&slots))
        })
        .unzip();
    let mut rows = Vec::with_capacity(shard_rows.iter().map(Vec::len).sum());
    shard_rows.into_iter().for_each(|shard_rows| rows.extend(shard_rows));
    rows.par_sort_by_key(|row: &Row| row.time_us);
    (deposits.concat(), rows)
}
