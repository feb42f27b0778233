//! Measures, from the clients' side of a simulation, what an adversary does to latency and order.
//!
//! The trader (account 1) sends request A. After a gap, the colluding client (account 0) sends
//! request B. Pairs start at random times and overlap.

use crate::collusion::ColludingClient;
use crate::scenario::adjust_config;
use crate::{Adversary, Decryption, Strategy};
use qcx_client::{OperatorSet, SubmitOptions};
use qcx_protocol::event::Action;
use qcx_protocol::{OperatorId, PairId, ShardId};
use qcx_simulator::{LIVENESS_LIMIT, Simulation, SimulationConfig, Submission, Violation};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::mpsc::Receiver;
use std::time::Duration;

pub const BYZANTINE_OPERATOR: OperatorId = OperatorId::ALL[3];
pub const RACING_CLIENT: usize = 0;
pub const TRADER_CLIENT: usize = 1;

pub struct Experiment {
    pub simulation: Simulation,
    pub adversary: Adversary,
    /// Every event that the adversary could read, since the last race.
    pub decryptions: Receiver<Decryption>,
    colluding_client: ColludingClient,
    pub(crate) rng: ChaCha8Rng,
}

#[derive(Clone, Copy, Debug)]
pub struct PairLoad {
    pub pair_count: usize,
    pub pairs_per_second: f64,
    pub gap: Duration,
}

#[derive(Clone, Debug, Default)]
pub struct Measurement {
    /// Pairs in which B executed before A.
    pub overtake_count: usize,
    /// From the send to the verified receipt, of A and B.
    pub p50: Duration,
    pub p99: Duration,
    pub max: Duration,
    /// The fraction of requests sent while an honest replica reported the adversary as excluded.
    pub adversary_exclusion: f64,
    /// The same for an honest operator.
    pub honest_exclusion: f64,
}

impl Experiment {
    /// Starts a cluster and loads it until its timers have adapted. The adversary is inactive.
    pub fn start(strategy: Strategy, mut config: SimulationConfig) -> Result<Self, Violation> {
        adjust_config(&mut config, strategy);
        let view_duration = 2 * config.network.min_delay + config.max_sync_delay;
        let mut adversary = Adversary::new(strategy);
        let mut experiment = Self {
            decryptions: adversary.start_eavesdropping(),
            rng: ChaCha8Rng::seed_from_u64(config.seed),
            simulation: Simulation::start(
                config,
                Some(adversary.to_simulated(BYZANTINE_OPERATOR)),
            )?,
            colluding_client: ColludingClient::new(&adversary, BYZANTINE_OPERATOR),
            adversary,
        };
        let pairs_per_second = view_duration.as_secs_f64().recip().min(1000.0);
        experiment.send_pairs(PairLoad {
            pair_count: 200,
            pairs_per_second,
            gap: Duration::ZERO,
        })?;
        Ok(experiment)
    }

    /// Sends the pairs and waits for all their receipts. `load.pair_count` must be positive.
    pub fn send_pairs(&mut self, load: PairLoad) -> Result<Measurement, Violation> {
        let duration = Duration::from_secs_f64(load.pair_count as f64 / load.pairs_per_second);
        let mut schedule = Vec::new();
        for _ in 0..load.pair_count {
            let time = self.simulation.now() + duration.mul_f64(self.rng.random());
            schedule.extend([(time, TRADER_CLIENT), (time + load.gap, RACING_CLIENT)]);
        }
        schedule.sort_unstable();
        let request_weight = (schedule.len() as f64).recip();
        let (mut measurement, mut submissions) = (Measurement::default(), [Vec::new(), Vec::new()]);
        for (time, client) in schedule {
            self.simulation.run_for(time - self.simulation.now())?;
            submissions[client].push(self.submit_request(client));
            for excluded in self.list_excluded() {
                if excluded == BYZANTINE_OPERATOR {
                    measurement.adversary_exclusion += request_weight;
                } else {
                    measurement.honest_exclusion += request_weight;
                }
            }
        }
        let mut latencies = Vec::new();
        let mut wait_for_sequence = |submission| {
            let sequence = self.simulation.wait_for_receipt(submission, LIVENESS_LIMIT)?.sequence();
            let record = self.simulation.get_record(submission);
            latencies.extend(record.completed_at.map(|time| time - record.submitted_at));
            Ok(sequence)
        };
        for (&first, &second) in submissions[TRADER_CLIENT].iter().zip(&submissions[RACING_CLIENT])
        {
            let is_overtaken = wait_for_sequence(second)? < wait_for_sequence(first)?;
            measurement.overtake_count += usize::from(is_overtaken);
        }
        latencies.sort_unstable();
        [measurement.p50, measurement.p99, measurement.max] =
            [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
        Ok(measurement)
    }

    fn submit_request(&mut self, client: usize) -> Submission {
        if client == TRADER_CLIENT {
            self.colluding_client.send_requests(&mut self.simulation);
        }
        if self.rng.random_bool(0.7) {
            return self.simulation.submit_order(client, OperatorSet::ALL);
        }
        let options = SubmitOptions { is_chained: false, ..SubmitOptions::default() };
        let action = Action::CancelAll { pair: PairId(0) };
        self.simulation.submit_action(client, ShardId(0), action, options)
    }

    fn list_excluded(&self) -> impl Iterator<Item = OperatorId> + use<> {
        let reports = (BYZANTINE_OPERATOR.peers())
            .map(|peer| self.simulation.get_status(peer.index())?.ordering.excluded);
        OperatorId::ALL.into_iter().filter(move |&operator| reports.contains(&Some(operator)))
    }
}
