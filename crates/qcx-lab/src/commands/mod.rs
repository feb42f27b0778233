//! One module per subcommand.

mod bench;
mod chaos;
mod check;
mod fairness;
pub mod gateway;
mod load;
mod local_run;
mod markets;
mod node;
mod overtakes;
mod procedure;
mod races;
mod simulate;
mod soak;

/// The clients' record grows throughout a run.
const MAX_HEAP_RESERVE_BYTES: u64 = 768 << 20;

/// Benchmarks, fault injection and checks for qcx
#[derive(clap::Parser)]
#[command(version)]
pub enum Command {
    /// Start a local cluster, send a workload, check every answer and report the latency
    Bench(bench::Arguments),
    /// Run a local cluster under load and random faults, and check what its clients observe
    Chaos(chaos::Arguments),
    /// Run an operator procedure on a local cluster under load, and check what its clients observe
    Procedure(procedure::Arguments),
    /// Run a local cluster with an archive and retention, and print its memory, disk use and latency as CSV
    Soak(soak::Arguments),
    /// Print a workload's markets.csv with expected loads, for the genesis of a remote cluster
    Markets(markets::Arguments),
    /// Send one share of a workload to a running cluster and save the clients' record
    Load(load::Arguments),
    /// Merge and check the records of `load`, and report the latency
    Check(check::Arguments),
    /// Measure the latency and throughput of REST, WebSocket and FIX beside the SDK
    Gateway(gateway::Arguments),
    /// Run a Byzantine node in a test cluster
    Node(node::Arguments),
    /// Run seeded fault scenarios in the deterministic simulator
    Simulate(simulate::Arguments),
    /// Measure overtakes and latency under each adversary in the simulator, and print CSV
    Fairness(fairness::Arguments),
    /// Measure overtakes and latency under one adversary on a local cluster, and print CSV
    Overtakes(overtakes::Arguments),
    /// Count the races that an operator wins by answering each order as soon as it can read it
    Races(races::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Bench(arguments) => bench::run(arguments),
            Self::Chaos(arguments) => chaos::run(arguments),
            Self::Procedure(arguments) => procedure::run(arguments),
            Self::Soak(arguments) => soak::run(arguments),
            Self::Markets(arguments) => markets::run(arguments),
            Self::Load(arguments) => load::run(arguments),
            Self::Check(arguments) => check::run(arguments),
            Self::Gateway(arguments) => gateway::run(arguments),
            Self::Node(arguments) => node::run(arguments),
            Self::Simulate(arguments) => simulate::run(arguments),
            Self::Fairness(arguments) => fairness::run(arguments),
            Self::Overtakes(arguments) => overtakes::run(arguments),
            Self::Races(arguments) => races::run(arguments),
        }
    }
}
