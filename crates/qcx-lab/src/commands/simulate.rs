//! `qcx-lab simulate`.

use anyhow::Result;
use qcx_adversary::StrategySet;
use qcx_simulator::{Statistics, command};

#[derive(clap::Args)]
#[group(skip)]
pub struct Arguments {
    #[command(flatten)]
    simulator: command::Arguments,
    /// Run each seed with each of these Byzantine operators: `all`, or names from `node --help`
    #[arg(long, value_name = "NAME,...", conflicts_with_all = ["twins", "move_shard", "latest_rules"])]
    adversary: Option<StrategySet>,
}

pub fn run(Arguments { simulator, adversary }: Arguments) -> Result<()> {
    let Some(StrategySet(strategies)) = adversary else { return command::run(simulator) };
    command::run_with(simulator, |seed| {
        let mut totals = Statistics::default();
        for &strategy in &strategies {
            let statistics = qcx_adversary::run_seed(strategy, seed)?;
            totals.recovery_time = totals.recovery_time.max(statistics.recovery_time);
            for (name, count) in statistics.counters {
                totals.add_count(name, count);
            }
        }
        Ok(totals)
    })
}
