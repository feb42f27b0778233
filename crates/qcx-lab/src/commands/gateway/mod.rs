//! Sends the same events through each interface of a gateway process, and through the SDK.

mod connections;
pub mod fixture;
mod load;

use anyhow::{Result, bail, ensure};
use connections::{Interface, open_connection};
use fixture::Fixture;
use load::{Load, LoadSummary};
use qcx_protocol::AccountId;
use std::num::{NonZeroU8, NonZeroU32};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

/// Events per second that a separate SDK client sends during each run, as the reference.
const PROBE_RATE: NonZeroU32 = NonZeroU32::new(500).unwrap();

#[derive(clap::Args)]
pub struct Arguments {
    /// Events per second; 0 keeps 2,048 events in flight to find the highest throughput
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    /// Measured duration of each run, after a warm-up of 1 s
    #[arg(long, default_value = "5")]
    seconds: NonZeroU8,
    /// Runs of each interface, in alternation
    #[arg(long = "rounds", default_value = "3")]
    round_count: NonZeroU8,
    /// Accounts, each with its own WebSocket connection or FIX session
    #[arg(long = "accounts", default_value = "8")]
    account_count: NonZeroU8,
    #[arg(long, value_delimiter = ',', default_value = "sdk,rest,websocket,fix")]
    interfaces: Vec<Interface>,
    /// Use the running nodes of this `qcx cluster up` directory, which may be on other machines
    /// [default: a temporary local cluster]
    #[arg(long = "cluster", value_name = "DIRECTORY")]
    cluster_directory: Option<PathBuf>,
    /// A setting of gateway.toml, such as thread_count=2; may be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<toml::Table>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    runtime.block_on(async {
        tokio::select! {
            result = run_rounds(&arguments) => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    })
}

async fn run_rounds(arguments: &Arguments) -> Result<()> {
    let account_count = u64::from(arguments.account_count.get());
    // New accounts have no history for the gateway to read.
    let first_id = UNIX_EPOCH.elapsed()?.as_micros() as u64;
    let accounts: Vec<_> = (first_id..=first_id + 2 * account_count).map(AccountId).collect();
    let (probe_accounts, load_accounts) = accounts.split_at(1);
    // The gateway follows the feeds of its accounts, so the SDK uses others.
    let (sdk_accounts, gateway_accounts) = load_accounts.split_at(account_count as usize);
    let fixture = Fixture::start(
        arguments.cluster_directory.as_deref(),
        &accounts,
        gateway_accounts,
        &arguments.overrides,
    )
    .await?;
    let duration = Duration::from_secs(arguments.seconds.get().into());
    println!("interface  events/s  p50 ms  p99 ms  probe p50  probe p99  gateway CPU µs/event");
    for _ in 0..arguments.round_count.get() {
        for &interface in &arguments.interfaces {
            let accounts =
                if interface == Interface::Sdk { sdk_accounts } else { gateway_accounts };
            let (sequence, cpu_time) = (fixture.read_sequence().await?, fixture.read_cpu_time()?);
            let (load, probe) = tokio::try_join!(
                send_load(&fixture, interface, accounts, NonZeroU32::new(arguments.rate), duration),
                send_load(&fixture, Interface::Sdk, probe_accounts, Some(PROBE_RATE), duration),
            )?;
            let cpu_us =
                (fixture.read_cpu_time()? - cpu_time).as_micros() as u64 / load.event_count;
            let executed_count = fixture.read_sequence().await? - sequence;
            let sent_count = load.event_count + probe.event_count;
            ensure!(
                executed_count == sent_count,
                "{executed_count} of {sent_count} events executed"
            );
            println!(
                "{:9} {:9.0} {:7.2} {:7.2} {:10.2} {:10.2} {cpu_us:21}",
                format!("{interface:?}").to_lowercase(),
                load.events_per_second,
                load.latency.p50,
                load.latency.p99,
                probe.latency.p50,
                probe.latency.p99,
            );
        }
    }
    Ok(())
}

async fn send_load(
    fixture: &Fixture,
    interface: Interface,
    accounts: &[AccountId],
    rate: Option<NonZeroU32>,
    duration: Duration,
) -> Result<LoadSummary> {
    let mut load = Load::new(rate, duration);
    let mut connections = tokio::task::JoinSet::new();
    let sdk = fixture.connect_sdk()?;
    for &account in accounts {
        connections
            .spawn(open_connection(fixture, &sdk, interface, account, load.add_queue()).await?);
    }
    tokio::select! {
        summary = load.send_events() => summary,
        Some(result) = connections.join_next() => result?.and_then(|()| bail!("a connection closed")),
    }
}
