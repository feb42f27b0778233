//! The simulator's random fault scenarios, with one operator replaced by an adversary.

use crate::collusion::{COLLUDING_CLIENT, ColludingClient};
use crate::{Adversary, Strategy};
use qcx_protocol::{OPERATOR_COUNT, OperatorId};
use qcx_simulator::{Scenario, SimulationConfig, Statistics, Violation};
use std::num::NonZeroU64;

const FLOOD_CHAIN_BYTES_PER_SECOND: NonZeroU64 = NonZeroU64::new(16 << 20).unwrap();

pub(crate) fn adjust_config(config: &mut SimulationConfig, strategy: Strategy) {
    config.client_count = config.client_count.max(COLLUDING_CLIENT + 1);
    if strategy == Strategy::WithholdOrderVotes {
        config.replica.ordering.min_compact_entry_count = 0;
    }
    if strategy == Strategy::Flood {
        // Serving old blocks takes no simulated time, but at the default limit most of the real time.
        config.replica.history.chain_bytes_per_second = FLOOD_CHAIN_BYTES_PER_SECOND;
    }
}

/// The adversary starts with the clients' first operation and never stops.
pub fn run_seed(strategy: Strategy, seed: u64) -> Result<Statistics, Violation> {
    let adversary = Adversary::new(strategy);
    let operator = OperatorId::ALL[seed as usize % OPERATOR_COUNT];
    let mut client = ColludingClient::new(&adversary, operator);
    let mut scenario = Scenario::generate(seed);
    adjust_config(&mut scenario.config, strategy);
    let result = scenario.run_with(Some(adversary.to_simulated(operator)), |simulation| {
        adversary.set_active(true);
        client.send_requests(simulation);
        simulation.start_random_operation();
    });
    let mut statistics = result.map_err(|violation| Violation {
        description: format!("--adversary {strategy}: {}", violation.description),
        ..violation
    })?;
    statistics.counters.extend(adversary.get_action_counts());
    Ok(statistics)
}
