//! `qcx-lab fairness`.

use anyhow::{Result, ensure};
use qcx_adversary::*;
use qcx_protocol::OPERATOR_COUNT;
use qcx_replica::ordering::Defence;
use qcx_simulator::{SimulationConfig, Violation};
use rayon::prelude::*;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

type OperatorDelays = [Duration; OPERATOR_COUNT];

#[derive(clap::Args)]
pub struct Arguments {
    /// What operator 3 runs: `all`, or names from `node --help`
    #[arg(long, value_name = "NAME,...", default_value = "all")]
    adversary: StrategySet,
    /// Times from the trader's request to the colluding client's. Each is a run of its own
    #[arg(long = "gap-us", value_name = "US,...", default_value = "3000")]
    #[arg(value_delimiter = ',', value_parser = parse_microseconds)]
    gaps: Vec<Duration>,
    /// Pairs of requests in each run
    #[arg(long = "pairs", value_name = "N", default_value = "10000")]
    pair_count: NonZeroUsize,
    /// Pairs per simulated second
    #[arg(long, value_name = "N", default_value = "1000")]
    rate: NonZeroU32,
    /// Smallest one-way delay between operators
    #[arg(long = "delay-us", value_name = "US", default_value = "500")]
    #[arg(value_parser = parse_microseconds)]
    delay: Duration,
    /// Largest random addition to the delay of each message
    #[arg(long = "jitter-us", value_name = "US", default_value = "250")]
    #[arg(value_parser = parse_microseconds)]
    jitter: Duration,
    /// Largest difference between the operators' clocks
    #[arg(long = "clock-skew-us", value_name = "US", default_value = "0")]
    #[arg(value_parser = parse_microseconds)]
    clock_skew: Duration,
    /// The trader's one-way delay to each operator [default: --delay-us]
    #[arg(long = "trader-delays-us", value_name = "A,B,C,D", value_parser = parse_delays)]
    trader_delays: Option<OperatorDelays>,
    /// The colluding client's one-way delay to each operator [default: --delay-us]
    #[arg(long = "colluding-client-delays-us", alias = "accomplice-delays-us", value_name = "A,B,C,D", value_parser = parse_delays)]
    colluding_client_delays: Option<OperatorDelays>,
    /// A setting of [replica.ordering], such as min_view_timeout_ms=100. May be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// A defence to disable: leader-reputation, block-repair, log-quota or relay-quota
    #[arg(long = "disable", value_name = "DEFENCE", value_parser = parse_defence)]
    disabled_defence: Option<Defence>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Number of threads; 0 uses every core
    #[arg(long, default_value_t = 0)]
    jobs: usize,
}

fn parse_microseconds(text: &str) -> Result<Duration> {
    Ok(Duration::from_micros(text.parse::<u32>()?.into()))
}

fn parse_defence(text: &str) -> Result<Defence> {
    Ok(toml::Value::from(text).try_into()?)
}

fn parse_delays(text: &str) -> Result<OperatorDelays> {
    let delays = text.split(',').map(parse_microseconds).collect::<Result<Vec<_>>>()?;
    ensure!(delays.len() == OPERATOR_COUNT, "expected {OPERATOR_COUNT} delays");
    Ok(delays[..].try_into()?)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut config = SimulationConfig { is_sealed: false, ..SimulationConfig::new(arguments.seed) };
    (config.network.min_delay, config.network.max_jitter) = (arguments.delay, arguments.jitter);
    (config.max_clock_skew, config.checkpoint_interval) = (arguments.clock_skew, 1_000_000);
    config.replica.history = Default::default();
    config.replica.ordering = toml::from_str(&arguments.settings.join("\n"))?;
    config.replica.ordering.disabled_defence = arguments.disabled_defence;
    let runs = (arguments.adversary.0.iter())
        .flat_map(|&strategy| arguments.gaps.iter().map(move |&gap| (strategy, gap)));
    println!(
        "adversary,gap_us,pairs,overtakes,p50_ms,p99_ms,max_ms,adversary_excluded,honest_excluded"
    );
    let has_failed = |&(strategy, gap): &(Strategy, Duration)| {
        let result = print_measurement(&arguments, config.clone(), strategy, gap);
        result.inspect_err(|violation| eprintln!("{strategy}, gap {gap:?}: {violation}")).is_err()
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.jobs).build()?;
    let failure_count = pool.install(|| runs.par_bridge().filter(has_failed).count());
    ensure!(failure_count == 0, "{failure_count} runs violated an invariant");
    Ok(())
}

fn print_measurement(
    arguments: &Arguments,
    config: SimulationConfig,
    strategy: Strategy,
    gap: Duration,
) -> Result<(), Violation> {
    let mut experiment = Experiment::start(strategy, config)?;
    experiment.simulation.set_client_delays(TRADER_CLIENT, arguments.trader_delays);
    experiment.simulation.set_client_delays(RACING_CLIENT, arguments.colluding_client_delays);
    experiment.adversary.set_active(true);
    let (pair_count, pairs_per_second) = (arguments.pair_count.get(), arguments.rate.get().into());
    let Measurement { overtake_count, p50, p99, max, adversary_exclusion, honest_exclusion } =
        experiment.send_pairs(PairLoad { pair_count, pairs_per_second, gap })?;
    experiment.simulation.finish()?;
    let [p50, p99, max] = [p50, p99, max].map(|latency| latency.as_secs_f64() * 1000.0);
    println!(
        "{strategy},{},{pair_count},{overtake_count},{p50:.2},{p99:.2},{max:.2},\
         {adversary_exclusion:.3},{honest_exclusion:.3}",
        gap.as_micros()
    );
    Ok(())
}
