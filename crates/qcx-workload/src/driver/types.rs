//! The inputs and results of a load run.

use super::LatencySummary;
use qcx_client::{ClientConfig, InputError};
use qcx_protocol::committee::CertifiedCommitteeChange;
use qcx_protocol::request::MAX_EVENTS_PER_REQUEST;
use qcx_protocol::topology::Topology;
use qcx_protocol::*;
use qcx_reference::ClientLog;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

/// A running venue. The workload's pair and asset IDs must be those of `genesis`.
#[derive(Clone, Copy, Debug)]
pub struct LoadTarget<'a> {
    pub genesis: &'a Genesis,
    pub topology: &'a Topology,
    /// See `ClientConfig::committee_changes`.
    pub committee_changes: &'a [CertifiedCommitteeChange],
    /// A threshold of the custodians. They approve the registrations and deposits.
    pub custodian_keys: &'a [SecretKey],
}

#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// Ignores the send times and makes each shard execute its rows in file order, on one thread.
    pub is_ordered: bool,
    /// SDK clients. Each has its own connections to the nodes that its accounts use.
    pub client_count: NonZeroUsize,
    /// Gives each account its own client, and ignores `client_count`.
    pub has_client_per_account: bool,
    /// Whether the clients verify each header's signatures once between them.
    pub shares_verification_cache: bool,
    pub thread_count: NonZeroUsize,
    pub max_events_per_request: usize,
    /// Per account and shard.
    pub max_requests_in_flight: usize,
    /// A thread sends at most once per interval. The wait counts towards the latency.
    pub send_interval: Duration,
    /// A phase ends when no pending event or read has completed for this long.
    pub stall_timeout: Duration,
    /// Fills `LoadResult::log`, and ends the run with a verified read of every balance and book.
    pub is_recording: bool,
    /// Random reads and resubmissions per second during the timed phase.
    pub probes_per_second: u32,
    /// Accounts per second that log in, register, deposit and read their balance during the timed
    /// phase. They are in addition to those of the workload.
    pub new_accounts_per_second: u32,
    /// Replaces the clients after the preload, and logs an account without preload rows in only with
    /// its first timed row. Otherwise all accounts are logged in from the start.
    pub logs_in_on_demand: bool,
    pub share: Option<LoadShare>,
    /// The clients follow the changes of this file.
    pub topology_file: Option<PathBuf>,
    /// Once it is set, the timed phase omits its remaining rows.
    pub is_stop_requested: Arc<AtomicBool>,
}

impl Default for LoadOptions {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self {
            is_ordered: false,
            client_count: const { NonZeroUsize::new(64).unwrap() },
            has_client_per_account: false,
            shares_verification_cache: true,
            thread_count: NonZeroUsize::new(core_count.get() / 4).unwrap_or(NonZeroUsize::MIN),
            max_events_per_request: MAX_EVENTS_PER_REQUEST,
            max_requests_in_flight: ClientConfig::default().max_requests_in_flight,
            send_interval: Duration::from_millis(1),
            stall_timeout: Duration::from_secs(30),
            is_recording: false,
            probes_per_second: 0,
            new_accounts_per_second: 0,
            logs_in_on_demand: false,
            share: None,
            topology_file: None,
            is_stop_requested: Arc::default(),
        }
    }
}

/// One of several processes that send disjoint parts of the same workload.
#[derive(Clone, Copy, Debug)]
pub struct LoadShare {
    /// Less than `count`.
    pub index: usize,
    pub count: NonZeroUsize,
    /// The wall time at which all processes start the timed phase.
    pub start_at: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Connect,
    /// Registers the accounts and makes their deposits.
    Fund,
    Preload,
    /// Only with `LoadOptions::logs_in_on_demand`.
    Reconnect,
    Timed,
    /// Waits until the other processes of a `LoadShare` have finished.
    Settle,
    /// Reads all balances and books, and completes the accounts' feeds.
    Verify,
}

/// Reported at the start and end of each phase, and about every 20 ms in between.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub phase: Phase,
    pub completed_count: u64,
    pub total_count: u64,
    /// Time since the start of the phase.
    pub elapsed: Duration,
    pub is_phase_finished: bool,
}

/// The measurements of one timed row. Times count from its scheduled send time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EventSample {
    pub row_index: u32,
    /// Time until the row was passed to the SDK.
    pub send_lag_us: u32,
    /// Time until the verified receipt, or `INFINITE_LATENCY_US` without one.
    pub receipt_latency_us: u32,
    /// The part of `receipt_latency_us` after the SDK last sent the row.
    pub admitted_latency_us: u32,
    /// The height of the receipt's batch. It is 0 without a receipt, and for one from history.
    pub height: u32,
    /// At least two operators refused the row. The SDK retries it, so it may have a receipt too.
    pub is_refused: bool,
    /// Another row of the account in that shard was refused, so this one may have waited for it.
    pub is_chain_refused: bool,
    /// Refusals by single operators, over all attempts. It saturates.
    pub refusal_count: u8,
    pub is_rejected: bool,
    /// The receipt is that of an earlier submission of the order ID.
    pub is_resubmission: bool,
}

pub const INFINITE_LATENCY_US: u32 = u32::MAX;

impl EventSample {
    /// Returns the sample of a row that is not sent.
    pub fn new(row_index: u32) -> Self {
        Self {
            row_index,
            send_lag_us: INFINITE_LATENCY_US,
            receipt_latency_us: INFINITE_LATENCY_US,
            admitted_latency_us: INFINITE_LATENCY_US,
            height: 0,
            is_refused: false,
            is_chain_refused: false,
            refusal_count: 0,
            is_rejected: false,
            is_resubmission: false,
        }
    }

    pub fn is_certified(&self) -> bool {
        self.receipt_latency_us != INFINITE_LATENCY_US
    }

    /// A refused or unanswered event has infinite latency.
    pub fn get_latency_us(&self) -> u32 {
        if self.is_refused { INFINITE_LATENCY_US } else { self.receipt_latency_us }
    }

    /// Like `get_latency_us`, but from the time at which the SDK began to sign and send the row.
    pub fn get_latency_from_send_us(&self) -> u32 {
        if self.is_refused { INFINITE_LATENCY_US } else { self.admitted_latency_us }
    }
}

/// All figures are of the timed phase.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LoadResult {
    /// In no particular order.
    pub samples: Vec<EventSample>,
    /// The start of the schedule.
    pub started_at: Timestamp,
    /// From the start of the schedule to the last receipt.
    pub duration: Duration,
    pub client_count: u64,
    pub shares_verification_cache: bool,
    /// Includes the SDK's retries, as `signed_event_count` does.
    pub signature_count: u64,
    pub signed_event_count: u64,
    /// Refusals of a request by an operator, and of an event by the SDK's queue limit, by cause.
    pub refusal_counts: BTreeMap<String, u64>,
    /// Submissions and reads that failed, by cause.
    pub failure_counts: BTreeMap<String, u64>,
    /// Preload rows that were rejected or have no receipt.
    pub failed_preload_count: u64,
    /// Probe resubmissions that returned a receipt.
    pub resubmission_count: u64,
    /// For each of `LoadOptions::new_accounts_per_second`, the time from its scheduled login to its
    /// verified read, or `INFINITE_LATENCY_US`.
    pub onboarding_latencies_us: Vec<u32>,
    /// Also covers the reads after the timed phase.
    pub max_read_latencies: BTreeMap<ShardId, Duration>,
    pub thread_cpu_times: Vec<Duration>,
    /// Of the SDK's signing threads, which `thread_cpu_times` excludes.
    pub signer_cpu_time: Duration,
    /// The phase that `LoadOptions::stall_timeout` ended. No later phase ran.
    pub stalled_phase: Option<Phase>,
    /// Covers all phases.
    pub log: ClientLog,
}

impl LoadResult {
    /// Adds the result of another thread or process.
    pub fn merge(&mut self, other: Self) {
        self.samples.extend(other.samples);
        self.started_at = self.started_at.max(other.started_at);
        self.duration = self.duration.max(other.duration);
        self.client_count += other.client_count;
        self.shares_verification_cache |= other.shares_verification_cache;
        self.signature_count += other.signature_count;
        self.signed_event_count += other.signed_event_count;
        for (counts, other_counts) in [
            (&mut self.refusal_counts, other.refusal_counts),
            (&mut self.failure_counts, other.failure_counts),
        ] {
            for (cause, count) in other_counts {
                *counts.entry(cause).or_default() += count;
            }
        }
        for (shard, latency) in other.max_read_latencies {
            self.record_read_latency(shard, latency);
        }
        self.onboarding_latencies_us.extend(other.onboarding_latencies_us);
        self.failed_preload_count += other.failed_preload_count;
        self.resubmission_count += other.resubmission_count;
        self.thread_cpu_times.extend(other.thread_cpu_times);
        self.signer_cpu_time += other.signer_cpu_time;
        self.stalled_phase = self.stalled_phase.or(other.stalled_phase);
        self.log.merge(other.log);
    }

    pub(super) fn record_read_latency(&mut self, shard: ShardId, latency: Duration) {
        let max_latency = self.max_read_latencies.entry(shard).or_default();
        *max_latency = latency.max(*max_latency);
    }

    pub fn count_samples(&self, predicate: impl Fn(&EventSample) -> bool) -> u64 {
        self.samples.iter().filter(|sample| predicate(sample)).count() as u64
    }

    pub fn compute_events_per_second(&self) -> f64 {
        self.count_samples(EventSample::is_certified) as f64 / self.duration.as_secs_f64().max(1e-9)
    }

    pub fn summarize_latency(&self) -> LatencySummary {
        self.samples.iter().map(EventSample::get_latency_us).collect()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("{actual} custodian keys were given; the genesis requires {expected}")]
    TooFewCustodians { expected: u8, actual: usize },
    #[error("the workload has {0} rows; the limit is 4,294,967,295")]
    TooManyRows(usize),
    #[error("the {phase:?} phase made no progress for {timeout:?}; last error: {cause}")]
    Stalled { phase: Phase, timeout: Duration, cause: String },
    #[error("cannot set up account {account} in shard {shard}: {cause}")]
    Setup { account: AccountId, shard: ShardId, cause: String },
    #[error("the set-up ended {0:?} after start_at; choose a later start time")]
    LateStart(Duration),
    #[error(transparent)]
    Client(#[from] InputError),
    #[error(transparent)]
    Topology(#[from] qcx_config::ConfigError),
    #[error("load driver I/O failed: {0}")]
    Io(#[from] std::io::Error),
}
