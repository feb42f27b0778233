//! Twins (Bano et al., OPODIS 2021): two unmodified nodes share one operator's key, which yields
//! equivocation, double votes and forgotten locks without any attack code.

use crate::scenario::catch_panic;
use crate::workload::choose_value;
use crate::*;
use qcx_client::OperatorSet;
use qcx_protocol::{OPERATOR_COUNT, OperatorId};
use qcx_replica::PeerMessage;
use qcx_replica::ordering::{Defence, OrderingMessage};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

const NODE_COUNT: usize = OPERATOR_COUNT + 1;
const ROUND_COUNT: usize = 12;
/// Ends a round in which no side can finish its views.
const ROUND_TIMEOUT: Duration = Duration::from_millis(450);

/// Each round splits the five nodes into two sides for a few views, and withholds the votes from
/// some nodes, so that only the others form the QC. A quarter of the seeds run the twins under the
/// faults of `run_seed` instead.
pub fn run_twins_seed(seed: u64) -> Result<Statistics, Violation> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(2);
    let operator = choose_value(&mut rng, &OperatorId::ALL);
    if rng.random_bool(0.25) {
        return Scenario::generate(seed).run(Some(Adversary::Twins(operator)));
    }
    let mut config = SimulationConfig::new(seed);
    config.is_sealed = crate::config::is_sealed_seed(seed);
    // Without reputation, the twins keep leading their views after they have equivocated.
    config.replica.ordering.disabled_defence =
        (!rng.random_bool(0.3)).then_some(Defence::LeaderReputation);
    if seed.is_multiple_of(2) {
        config.replica.ordering.min_optimistic_round_trip_us = 0;
    }
    catch_panic(|| {
        let mut simulation = Simulation::start(config, Some(Adversary::Twins(operator)))?;
        for _ in 0..ROUND_COUNT {
            let mut sides = [true, true, true, false, false];
            sides.shuffle(&mut rng);
            while sides[operator.index()] == sides[OPERATOR_COUNT] && rng.random_bool(0.9) {
                sides.shuffle(&mut rng);
            }
            let vote_probability = choose_value(&mut rng, &[1.0, 0.4]);
            let receives_votes = [(); NODE_COUNT].map(|()| rng.random_bool(vote_probability));
            let hears_both_sides = [(); NODE_COUNT].map(|()| rng.random_bool(0.1));
            tracing::info!(time = ?simulation.now(), ?sides, ?receives_votes, ?hears_both_sides);
            simulation.set_message_filter(move |sender, recipient, message| {
                let is_vote = matches!(message, PeerMessage::Ordering(OrderingMessage::Vote(_)));
                (sides[sender] == sides[recipient] || hears_both_sides[recipient])
                    && (receives_votes[recipient] || !is_vote)
            });
            for client in 0..2 {
                simulation.submit_order(client, OperatorSet::ALL);
            }
            let end_view = simulation.checker.get_highest_view() + rng.random_range(1..=3);
            simulation.run_until(ROUND_TIMEOUT, |simulation| {
                simulation.checker.get_highest_view() >= end_view
            })?;
            simulation.run_for(Duration::from_micros(rng.random_range(0..2000)))?;
        }
        simulation.heal_faults();
        simulation.check_liveness()?;
        simulation.finish()
    })
}
