//! Sends the same events through each interface of a gateway process, and through the SDK.

mod cancellation;
mod connections;
pub mod fixture;
mod load;
mod race;
mod subscribers;
mod venue;

use anyhow::{Context, Result, bail, ensure};
use connections::{Interface, open_connection};
use fixture::Fixture;
use load::{Load, LoadSummary, Schedule, WARM_UP_DURATION};
use qcx_protocol::AccountId;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::num::{NonZeroU8, NonZeroU16, NonZeroU32};
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};
use subscribers::SubscriberOptions;
use venue::Venue;

/// Events per second that a separate SDK client sends during each run, as the reference.
const PROBE_RATE: NonZeroU32 = NonZeroU32::new(500).unwrap();

#[derive(clap::Args)]
pub struct Arguments {
    /// Events per second; 0 keeps --in-flight events in flight to find the highest throughput
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    /// The most events that await their answer
    #[arg(long = "in-flight", value_name = "N", default_value = "8192")]
    max_in_flight_count: NonZeroU16,
    /// Measured duration of each run, after a warm-up of 1 s
    #[arg(long, default_value = "5")]
    seconds: NonZeroU8,
    /// Runs of each interface, in alternation
    #[arg(long = "rounds", default_value = "3")]
    round_count: NonZeroU8,
    /// Accounts, each with its own WebSocket connection or FIX session
    #[arg(long = "accounts", default_value = "8")]
    account_count: NonZeroU16,
    /// Shards, with one pair each, over which the events are spread evenly
    #[arg(long = "shards", default_value = "1")]
    shard_count: NonZeroU8,
    /// Round-trip time added between the nodes, and from them to the gateway and the SDK
    #[arg(long, default_value_t = 0, conflicts_with = "cluster_directory")]
    rtt_ms: u16,
    /// Instead of latency, count how often an SDK taker hits a quote that the maker began to
    /// replace this many milliseconds earlier
    #[arg(long = "race-ms", value_delimiter = ',', conflicts_with = "subscriber_count")]
    taker_delays_ms: Vec<u16>,
    /// Instead of latency, let the first account place this many orders and cancel them at once, and
    /// show the longest wait of the other accounts in the next --seconds
    #[arg(long = "cancel-all", value_name = "N", conflicts_with_all = ["subscriber_count", "taker_delays_ms"])]
    cancelled_order_count: Option<NonZeroU32>,
    #[arg(long, value_delimiter = ',', default_value = "sdk,rest,websocket,fix")]
    interfaces: Vec<Interface>,
    /// Use the running nodes of this `qcx cluster up` directory, which may be on other machines
    /// [default: a temporary local cluster]
    #[arg(long = "cluster", value_name = "DIRECTORY")]
    cluster_directory: Option<PathBuf>,
    /// A setting of gateway.toml, such as thread_count=2; may be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<toml::Table>,
    #[command(flatten)]
    subscribers: SubscriberOptions,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let thread_count = if arguments.subscribers.subscriber_count.is_some() { 8 } else { 4 };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()?;
    runtime.block_on(async {
        tokio::select! {
            result = run_benchmark(&arguments) => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    })
}

async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let benchmark = Benchmark::start(arguments).await?;
    if arguments.subscribers.subscriber_count.is_some() {
        benchmark.measure_subscribers().await
    } else if let Some(order_count) = arguments.cancelled_order_count {
        benchmark.measure_cancellations(order_count.get()).await
    } else if arguments.taker_delays_ms.is_empty() {
        benchmark.measure_interfaces().await
    } else {
        benchmark.measure_races().await
    }
}

struct Benchmark<'a> {
    arguments: &'a Arguments,
    probe_account: AccountId,
    /// The gateway follows the feeds of its accounts, so the SDK uses others.
    sdk_accounts: Vec<AccountId>,
    gateway_accounts: Vec<AccountId>,
    fixture: Fixture,
    venue: Venue,
}

impl<'a> Benchmark<'a> {
    async fn start(arguments: &'a Arguments) -> Result<Self> {
        let shard_count = arguments.shard_count.get().into();
        let venue = match &arguments.cluster_directory {
            Some(directory) => Venue::open(directory, shard_count)?,
            None => Venue::start(shard_count, Duration::from_millis(arguments.rtt_ms.into()))?,
        };
        let account_count = usize::from(arguments.account_count.get());
        // New accounts have no history for the gateway to read.
        let first_id = UNIX_EPOCH.elapsed()?.as_micros() as u64;
        let mut accounts: Vec<_> =
            (first_id..).take(2 * account_count + 1).map(AccountId).collect();
        venue.create_accounts(&accounts).await?;
        let (gateway_accounts, sdk_accounts) =
            (accounts.split_off(account_count + 1), accounts.split_off(1));
        // One connection can exceed the default rate limit of its client.
        let mut overrides = vec![toml::toml!(clients.max_requests_per_second = 10_000_000)];
        if let Some(count) = arguments.subscribers.subscriber_count {
            overrides.push(toml::toml! {
                [public]
                listen_address = "127.0.0.1:0"
                max_connections = (count.get())
            });
        }
        overrides.extend_from_slice(&arguments.overrides);
        let fixture = Fixture::start(&venue.directory, &gateway_accounts, &overrides).await?;
        let probe_account = accounts[0];
        Ok(Self { arguments, probe_account, sdk_accounts, gateway_accounts, fixture, venue })
    }

    fn get_duration(&self) -> Duration {
        Duration::from_secs(self.arguments.seconds.get().into())
    }

    fn get_accounts(&self, interface: Interface) -> &[AccountId] {
        match interface {
            Interface::Sdk | Interface::Python => &self.sdk_accounts,
            _ => &self.gateway_accounts,
        }
    }

    fn iter_runs(&self) -> impl Iterator<Item = (Interface, String)> {
        let Arguments { interfaces, round_count, .. } = self.arguments;
        let runs = (0..round_count.get()).flat_map(move |_| interfaces);
        runs.map(|&interface| (interface, format!("{interface:?}").to_lowercase()))
    }

    async fn measure_interfaces(&self) -> Result<()> {
        let Self { venue, fixture, .. } = self;
        let (rate, probe_accounts) = (NonZeroU32::new(self.arguments.rate), [self.probe_account]);
        println!("interface  events/s  p50 ms  p99 ms  probe p50  probe p99  gateway CPU µs/event");
        for (interface, name) in self.iter_runs() {
            let (initial_count, cpu_time) =
                (venue.count_executed_events().await?, fixture.read_cpu_time()?);
            let (load, probe) = tokio::try_join!(
                self.send_load(interface, self.get_accounts(interface), rate),
                self.send_load(Interface::Sdk, &probe_accounts, Some(PROBE_RATE)),
            )?;
            let cpu_us =
                (fixture.read_cpu_time()? - cpu_time).as_micros() as u64 / load.event_count;
            let executed_count = venue.count_executed_events().await? - initial_count;
            let sent_count = load.event_count + probe.event_count;
            ensure!(
                executed_count == sent_count,
                "{executed_count} of {sent_count} events executed"
            );
            println!(
                "{name:9} {:9.0} {:7.2} {:7.2} {:10.2} {:10.2} {cpu_us:21}",
                load.events_per_second,
                load.latency.p50,
                load.latency.p99,
                probe.latency.p50,
                probe.latency.p99,
            );
        }
        Ok(())
    }

    async fn measure_races(&self) -> Result<()> {
        let sdk = self.venue.connect_sdk()?;
        let taker = self.venue.open_account(&sdk, self.probe_account)?;
        println!("maker      taker delay ms  stale fills of {}", race::RACE_COUNT);
        for (interface, name) in self.iter_runs() {
            for &delay_ms in &self.arguments.taker_delays_ms {
                let (taker, pairs) = (taker.clone(), self.venue.pairs.clone());
                let delay = Duration::from_millis(delay_ms.into());
                let run_races =
                    move |maker: &Load| race::count_stale_fills(maker, &taker, &pairs, delay);
                let makers = &self.get_accounts(interface)[..1];
                let stale_fill_count = self.drive_connections(interface, makers, run_races).await?;
                println!("{name:9} {delay_ms:15} {stale_fill_count:18}");
            }
        }
        Ok(())
    }

    async fn measure_subscribers(&self) -> Result<()> {
        let Self { venue, fixture, arguments, .. } = self;
        let address = fixture.addresses.public_address.context("no public listener is open")?;
        let (rate, duration) = (NonZeroU32::new(arguments.rate), self.get_duration());
        println!("messages/s  age p50 ms  age p99 ms  replaced at p50  at p99  gateway cores");
        for _ in 0..arguments.round_count.get() {
            let sockets =
                subscribers::connect_subscribers(address, &venue.pairs, &arguments.subscribers)
                    .await?;
            let (started_at, cpu_time) = (Instant::now(), fixture.read_cpu_time()?);
            let window = started_at + WARM_UP_DURATION..started_at + WARM_UP_DURATION + duration;
            let measure_cores = async {
                tokio::time::sleep_until(window.end.into()).await;
                Ok((fixture.read_cpu_time()? - cpu_time).div_duration_f64(started_at.elapsed()))
            };
            let (_, ages, core_count) = tokio::try_join!(
                self.send_load(Interface::Sdk, &self.sdk_accounts, rate),
                subscribers::measure_ages(sockets, window.clone()),
                measure_cores,
            )?;
            println!(
                "{:10.0} {:11.1} {:11.1} {:16.1} {:7.1} {core_count:14.2}",
                ages.message_count as f64 / duration.as_secs_f64(),
                ages.on_arrival.p50,
                ages.on_arrival.p99,
                ages.on_replacement.p50,
                ages.on_replacement.p99,
            );
        }
        Ok(())
    }

    async fn send_load(
        &self,
        interface: Interface,
        accounts: &[AccountId],
        rate: Option<NonZeroU32>,
    ) -> Result<LoadSummary> {
        let schedule = Schedule {
            rate,
            max_in_flight_count: self.arguments.max_in_flight_count.get().into(),
            duration: self.get_duration(),
            pair_count: self.venue.pairs.len(),
        };
        self.drive_connections(interface, accounts, |load| load.run_schedule(schedule)).await
    }

    /// Opens a connection for each account, and runs `send_events` on a thread of its own.
    async fn drive_connections<T: Send + 'static>(
        &self,
        interface: Interface,
        accounts: &[AccountId],
        send_events: impl FnOnce(&Load) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (mut load, mut connections) = (Load::new(), tokio::task::JoinSet::new());
        let Self { venue, fixture, .. } = self;
        let sdk = venue.connect_sdk()?;
        for &account in accounts {
            let queue = load.add_queue();
            connections
                .spawn(open_connection(venue, fixture, &sdk, interface, account, queue).await?);
        }
        // The task returns `load`, so that the connections stay open until its result is known.
        let sender = tokio::task::spawn_blocking(move || (send_events(&load), load));
        tokio::select! {
            result = sender => result?.0,
            Some(result) = connections.join_next() => result?.and_then(|()| bail!("a connection closed")),
        }
    }
}
