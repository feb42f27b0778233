//! Command-line options that several subcommands share.

use crate::generator::{Profile, ProfileName, generate_shards};
use anyhow::Result;
use clap::value_parser;
use qcx_protocol::ShardId;
use qcx_workload::Workload;
use qcx_workload::driver::{LoadOptions, Progress};
use serde::{Deserialize, Serialize};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "Workload")]
#[command(group = clap::ArgGroup::new("source").args(["workload", "profile"]).required(true))]
pub struct WorkloadOptions {
    /// A directory with markets.csv, deposits.csv and orders.csv
    #[arg(long, value_name = "DIR")]
    #[arg(conflicts_with_all = ["rate", "seconds", "accounts", "shards", "resting_orders"])]
    pub workload: Option<PathBuf>,
    /// A generated workload
    #[arg(long, value_name = "NAME")]
    pub profile: Option<ProfileName>,
    /// Mean events per second [default: the profile's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=10_000_000))]
    pub rate: Option<u64>,
    /// Length of the timed phase [default: the profile's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=86_400))]
    pub seconds: Option<u32>,
    /// Seed of the generator [default: random]
    #[arg(long, value_name = "N", default_value_t = rand::random::<u32>().into())]
    #[arg(hide_default_value = true)]
    pub seed: u64,
    /// Number of accounts [default: the profile's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(2..=10_000_000))]
    pub accounts: Option<u64>,
    /// Number of shards [default: the profile's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=4096))]
    pub shards: Option<u16>,
    /// Number of preloaded orders [default: the profile's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(..=100_000_000))]
    pub resting_orders: Option<u64>,
}

impl WorkloadOptions {
    const MAX_GENERATED_EVENTS: u64 = 500_000_000;

    pub fn create_profile(&self) -> Profile {
        let base = Profile::from(self.profile.unwrap_or(ProfileName::Small));
        let shard_count = self.shards.unwrap_or(base.shard_count);
        Profile {
            rate: self.rate.unwrap_or(base.rate),
            seconds: self.seconds.unwrap_or(base.seconds),
            account_count: self.accounts.unwrap_or(base.account_count),
            resting_order_count: self.resting_orders.unwrap_or(base.resting_order_count),
            shard_count,
            // Each shard needs a pair besides the two that the bursts profile reserves.
            pair_count: base.pair_count.max(u32::from(shard_count) + 2),
            ..base
        }
    }

    pub fn load_workload(&self) -> Result<Workload> {
        self.load_shards(|_| true)
    }

    /// The result can have other shards too.
    pub fn load_shards(&self, is_selected: impl Fn(ShardId) -> bool) -> Result<Workload> {
        if let Some(directory) = &self.workload {
            return Ok(Workload::read(directory)?);
        }
        let profile = self.create_profile();
        let (event_count, limit) =
            (profile.rate * u64::from(profile.seconds), Self::MAX_GENERATED_EVENTS);
        anyhow::ensure!(
            event_count <= limit,
            "--rate × --seconds is {event_count}; the limit is {limit}"
        );
        Ok(generate_shards(&profile, self.seed, is_selected))
    }
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Load generator")]
pub struct DriverOptions {
    /// Number of SDK clients, each with its own connections
    #[arg(long, value_name = "N", default_value_t = LoadOptions::default().client_count)]
    clients: NonZeroUsize,
    /// Give each account its own client and connections
    #[arg(long, conflicts_with = "clients")]
    client_per_account: bool,
    /// Log an account without resting orders in only when it sends its first timed event
    #[arg(long)]
    log_in_on_demand: bool,
    /// Make each client verify every header's signatures itself
    #[arg(long)]
    no_shared_cache: bool,
    /// Number of threads that run the clients [default: a quarter of the cores;
    /// for `bench`, up to half at high rates]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Shortest time between two sends of a thread. The wait counts towards the latency
    #[arg(long, value_name = "N")]
    #[arg(default_value_t = LoadOptions::default().send_interval.subsec_micros())]
    send_interval_us: u32,
    /// Largest number of events under one signature [default: the profile's]
    #[arg(long, value_name = "N")]
    max_events_per_signature: Option<usize>,
    /// Largest number of requests in flight per account and shard
    #[arg(long, value_name = "N", default_value_t = LoadOptions::default().max_requests_in_flight)]
    max_requests_in_flight: usize,
    /// Random reads and resubmissions per second, in addition to the workload
    #[arg(long, value_name = "N", default_value_t = 0)]
    probes_per_second: u32,
    /// Accounts per second that log in, deposit and read their balance during the run
    /// [default: the profile's]
    #[arg(long, value_name = "N")]
    new_accounts_per_second: Option<u32>,
}

impl DriverOptions {
    pub fn to_load_options(&self, workload: &WorkloadOptions) -> LoadOptions {
        LoadOptions {
            client_count: self.clients,
            has_client_per_account: self.client_per_account,
            logs_in_on_demand: self.log_in_on_demand,
            shares_verification_cache: !self.no_shared_cache,
            thread_count: self.threads.unwrap_or(LoadOptions::default().thread_count),
            send_interval: Duration::from_micros(self.send_interval_us.into()),
            max_events_per_request: (self.max_events_per_signature)
                .unwrap_or(workload.create_profile().max_events_per_request),
            max_requests_in_flight: self.max_requests_in_flight,
            probes_per_second: self.probes_per_second,
            new_accounts_per_second: (self.new_accounts_per_second)
                .unwrap_or(workload.create_profile().new_accounts_per_second),
            is_recording: true,
            ..LoadOptions::default()
        }
    }
}

pub fn print_finished_phase(progress: &Progress) {
    let Progress { phase, completed_count, total_count, elapsed, .. } = progress;
    if progress.is_phase_finished {
        eprintln!("{phase:?}: {completed_count} of {total_count} in {elapsed:.1?}");
    }
}
