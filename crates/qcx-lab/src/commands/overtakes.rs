//! `qcx-lab overtakes`: the pairs of `qcx-lab fairness`, sent to real processes.
//!
//! The trader sends A. The colluding client, on connections of its own, starts to sign B once the
//! gap has passed since A's last socket write. So a late load generator only widens a gap.

use crate::testbed::{ClusterOptions, Testbed};
use anyhow::{Result, ensure};
use foldhash::HashMap;
use qcx_adversary::{BYZANTINE_OPERATOR, RACING_CLIENT, Strategy, TRADER_CLIENT};
use qcx_client::*;
use qcx_cluster::AuthorityRole;
use qcx_protocol::event::Side;
use qcx_protocol::genesis::Market;
use qcx_protocol::topology::Topology;
use qcx_protocol::*;
use qcx_workload::driver::{LatencySummary, LoadOptions, to_latency_us};
use qcx_workload::{AccountKeys, Deposit, Listing, Row, RowAction, Workload};
use std::collections::BTreeSet;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

const SHARD: ShardId = ShardId(0);
const PAIR: PairId = PairId(0);
/// In the order of their `CoreIndex`, which is also their account.
const CLIENTS: [CoreIndex; 2] = [RACING_CLIENT, TRADER_CLIENT];
/// Opens the connections and adapts the timers before the adversary starts.
const WARM_UP_SECONDS: usize = 1;
const FAIRNESS_WINDOW: Duration = Duration::from_millis(2);
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// What operator 3 runs; see `node --help`
    #[arg(long, value_name = "NAME", default_value = "honest", hide_possible_values = true)]
    adversary: Strategy,
    /// Times from the trader's request to the colluding client's. The pairs alternate between them
    /// [default: 2000 plus the measured round trip]
    #[arg(long = "gap-us", value_name = "US,...", value_delimiter = ',')]
    gaps_us: Vec<u32>,
    /// Pairs of requests for each gap
    #[arg(long = "pairs", value_name = "N", default_value = "10000")]
    pair_count: NonZeroUsize,
    /// Mean pairs per second
    #[arg(long, value_name = "N", default_value = "1000")]
    rate: NonZeroU32,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Clone, Copy, Default)]
struct RequestRecord {
    sent_at: Timestamp,
    completed_at: Timestamp,
    sequence: Sequence,
}

/// Indexed by client.
type PairRecord = [RequestRecord; 2];

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { adversary, mut gaps_us, pair_count, rate, cluster } = arguments;
    let workload = create_funding_workload();
    let mut testbed = Testbed::create(&cluster, &workload.listing, |_| false)?;
    testbed.install_adversary(BYZANTINE_OPERATOR, &adversary.to_string())?;
    testbed.run_workload(&workload, &LoadOptions::default(), |_, _| Ok(()))?;
    if gaps_us.is_empty() {
        gaps_us.push((FAIRNESS_WINDOW + testbed.measure_round_trip()?).as_micros().try_into()?);
    }
    let mut sender = PairSender::connect(&testbed, [&testbed.client_topology; 2], rate)?;
    sender.warm_up()?;
    testbed.trigger_adversary()?;
    let pairs = sender.send_pairs(&gaps_us, gaps_us.len() * pair_count.get())?;

    println!("adversary,gap_us,pairs,overtakes,p50_ms,p99_ms,max_ms");
    for (gap_index, gap_us) in gaps_us.iter().enumerate() {
        let pairs = pairs.iter().skip(gap_index).step_by(gaps_us.len());
        let is_overtaken =
            |pair: &&PairRecord| pair[RACING_CLIENT].sequence < pair[TRADER_CLIENT].sequence;
        let overtake_count = pairs.clone().filter(is_overtaken).count();
        let LatencySummary { p50, p99, max, .. } = pairs
            .flatten()
            .map(|record| to_latency_us(record.completed_at - record.sent_at))
            .collect();
        println!("{adversary},{gap_us},{pair_count},{overtake_count},{p50:.2},{p99:.2},{max:.2}");
    }
    let failures = testbed.list_exited_nodes(None)?;
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

pub(super) fn create_funding_workload() -> Workload {
    let market = Market {
        pair: PAIR,
        name: "A-B".to_owned(),
        shard: SHARD,
        base: AssetId(0),
        quote: AssetId(1),
        tick_size: Amount::ONE,
        lot_size: Amount::ONE,
    };
    let amount = Amount(1_000_000_000 * Amount::ONE.0);
    let deposits = CLIENTS.map(|client| {
        let account = AccountId(client as u64);
        [market.base, market.quote].map(|asset| Deposit { account, shard: SHARD, asset, amount })
    });
    let assets = vec!["A".to_owned(), "B".to_owned()];
    let listing =
        Listing { assets, markets: vec![market], expected_loads: vec![1], bands: Vec::new() };
    Workload { listing, deposits: deposits.concat(), rows: Vec::new() }
}

pub(super) struct PairSender {
    pub driver: Driver,
    /// Indexed by client.
    origins: Vec<Origin>,
    pairs_per_second: f64,
    pub last_number: OrderNumber,
}

impl PairSender {
    /// `topologies` is indexed by client.
    pub fn connect(
        testbed: &Testbed,
        topologies: [&Topology; 2],
        rate: NonZeroU32,
    ) -> Result<Self> {
        let genesis = &testbed.cluster.genesis;
        let custodian_keys = testbed.cluster.load_authority_keys(AuthorityRole::Custodian)?;
        let keys = AccountKeys::new(&genesis.compute_cluster_id(), &custodian_keys[0]);
        let (mut driver, mut origins) = (Driver::new()?, Vec::new());
        for account in CLIENTS.map(|client| AccountId(client as u64)) {
            let config = ClientConfig { seed: account.0, ..ClientConfig::default() };
            let mut core = ClientCore::new(genesis, topologies[account.0 as usize], config)?;
            let key = core.add_key(SecretKey::from_seed(&keys.derive_seed(account)));
            core.log_in(key, SHARD)?;
            origins.push(Origin { shard: SHARD, account, key });
            driver.add_core(core);
        }
        let pairs_per_second = rate.get().into();
        Ok(Self { driver, origins, pairs_per_second, last_number: OrderNumber(0) })
    }

    pub fn warm_up(&mut self) -> Result<()> {
        self.send_pairs(&[0], WARM_UP_SECONDS * self.pairs_per_second as usize).map(drop)
    }

    /// Starts the pairs at random times, and waits for all their receipts.
    fn send_pairs(&mut self, gaps_us: &[u32], pair_count: usize) -> Result<Vec<PairRecord>> {
        let duration = Duration::from_secs_f64(pair_count as f64 / self.pairs_per_second);
        let mut schedule: BTreeSet<_> = (0..pair_count)
            .map(|pair_index| (duration.mul_f64(rand::random()), pair_index, TRADER_CLIENT))
            .collect();
        let mut pairs = vec![PairRecord::default(); pair_count];
        let mut pending = HashMap::default();
        let started_at = self.driver.now();
        let mut progressed_at = started_at;
        while !schedule.is_empty() || !pending.is_empty() {
            let now = self.driver.now();
            ensure!(now - progressed_at < STALL_TIMEOUT, "no receipt for {STALL_TIMEOUT:?}");
            let timeout = schedule.first().map_or(STALL_TIMEOUT, |next| started_at + next.0 - now);
            let mut events = Vec::new();
            if timeout.is_zero()
                && let Some((_, pair_index, client)) = schedule.pop_first()
            {
                pending.insert((client, self.submit_request(client, false)?), pair_index);
                pairs[pair_index][client].sent_at = now;
                self.driver.poll(timeout, |client, event| events.push((client, event)))?;
                if client == TRADER_CLIENT {
                    let gap = Duration::from_micros(gaps_us[pair_index % gaps_us.len()].into());
                    let send_time = self.driver.now() - started_at + gap;
                    schedule.insert((send_time, pair_index, RACING_CLIENT));
                }
            } else {
                self.driver.poll(timeout, |client, event| events.push((client, event)))?;
            }
            for (client, event) in events {
                if let ClientEvent::Completed(id, result) = event
                    && let Some(pair_index) = pending.remove(&(client, id))
                {
                    progressed_at = self.driver.now();
                    let record = &mut pairs[pair_index][client];
                    (record.sequence, record.completed_at) = (result?.sequence(), progressed_at);
                }
            }
        }
        Ok(pairs)
    }

    /// The trader's orders cross the colluding client's.
    pub fn submit_request(&mut self, client: CoreIndex, is_chained: bool) -> Result<SubmissionId> {
        self.last_number.0 += 1;
        let origin = self.origins[client];
        let action = if rand::random_bool(0.7) { RowAction::Place } else { RowAction::CancelAll };
        let row = Row {
            side: if client == TRADER_CLIENT { Side::Buy } else { Side::Sell },
            price: Price(1),
            quantity: Quantity(1),
            ..Row::new(0, origin.account, PAIR, action, self.last_number)
        };
        let options = SubmitOptions { is_chained, is_number_new: true, ..SubmitOptions::default() };
        Ok(self.driver.core_mut(client).submit_event(origin, row.to_event(), options)?)
    }
}
