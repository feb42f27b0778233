//! `qcx-lab simulate`.

use crate::{LIVENESS_LIMIT, Scenario, Statistics, Violation, run_seed, run_twins_seed};
use rayon::prelude::*;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Instant;
use tracing::Level;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Run this seed.
    #[arg(long, required_unless_present = "seeds", conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Run the seeds from A up to, but excluding, B.
    #[arg(long, value_name = "A..B", value_parser = parse_range)]
    seeds: Option<Range<u64>>,
    /// Number of threads; 0 uses every core.
    #[arg(long, default_value_t = 0)]
    jobs: usize,
    /// Run Twins scenarios, in which two nodes share one operator's key.
    #[arg(long)]
    twins: bool,
    /// Run scenarios in which shards move to added groups.
    #[arg(long, conflicts_with = "twins")]
    move_shard: bool,
    /// Run scenarios in which the operators recover from lost disks.
    #[arg(long, conflicts_with_all = ["twins", "move_shard"])]
    disaster: bool,
    /// Start every seed with the latest rules. Otherwise one in nine activates them under load.
    #[arg(long, conflicts_with = "twins")]
    latest_rules: bool,
    /// Start no further seed after this many have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// Print faults and log lines (info), also every effect (debug), or also every input (trace).
    #[arg(long, value_name = "LEVEL", conflicts_with = "seeds")]
    #[arg(num_args = 0..=1, default_missing_value = "info")]
    trace: Option<Level>,
}

fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let range =
        text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or("expected A..B with integers A < B")
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let simulate: fn(u64) -> Result<Statistics, Violation> = match arguments {
        Arguments { twins: true, .. } => run_twins_seed,
        Arguments { disaster: true, .. } => crate::run_disaster_seed,
        Arguments { move_shard: true, .. } => |seed| Scenario::generate_shard_move(seed).run(None),
        Arguments { latest_rules: true, .. } => |seed| Scenario::generate(seed).run(None),
        _ => run_seed,
    };
    run_with(arguments, simulate)
}

/// Calls `simulate` for each seed, and prints the failures, the slow recoveries and the summed statistics.
pub fn run_with(
    arguments: Arguments,
    simulate: impl Fn(u64) -> Result<Statistics, Violation> + Sync,
) -> anyhow::Result<()> {
    if let Some(level) = arguments.trace {
        tracing_subscriber::fmt()
            .with_max_level(level)
            .without_time()
            .with_target(false)
            .with_ansi(false)
            .init();
    }
    let (started_at, totals) = (Instant::now(), Mutex::new(Statistics::default()));
    let run_one = |seed| {
        let result = simulate(seed);
        let mut totals = totals.lock().expect("no thread panics while it holds the totals");
        totals.add_count("seeds", 1);
        totals.add_count("seeds failed", result.is_err().into());
        match result {
            Ok(Statistics { counters, recovery_time, .. }) => {
                counters.into_iter().for_each(|(name, count)| totals.add_count(name, count));
                if recovery_time > LIVENESS_LIMIT / 2 {
                    println!("slow recovery: {} ms in seed {seed}", recovery_time.as_millis());
                }
            }
            Err(violation) => println!("seed {seed}: {violation}"),
        }
        totals.get_count("seeds failed") < arguments.max_failures
    };
    let seeds = arguments.seeds.into_iter().flatten().chain(arguments.seed);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.jobs).build()?;
    pool.install(|| seeds.par_bridge().all(run_one));
    let totals = totals.into_inner()?;
    for (name, count) in &totals.counters {
        println!("{count:>12} {name}");
    }
    println!("{:>12.1} seconds elapsed", started_at.elapsed().as_secs_f64());
    let failed_count = totals.get_count("seeds failed");
    anyhow::ensure!(
        failed_count == 0,
        "{failed_count} seeds failed; replay one with --seed N --trace"
    );
    Ok(())
}
