//! Tells the frontends how loaded the replica is, and the node what to show in its status.

use super::arrival_logs::ArrivalLogs;
use super::chain_sync::ChainSync;
use super::committed_chain::CommittedChain;
use super::consensus::Consensus;
use super::environment::Environment;
use super::memory_limit::MemoryLimit;
use super::peer_health::PeerHealth;
use super::recovery::Recovery;
use super::request_fetcher::RequestFetcher;
use super::request_store::RequestStore;
use super::{AdmittedRequest, OperatorStatus, OrderingStatus};
use crate::Effect;
use crate::frontend::{FrontendNotice, OrderingLoad};
use crate::stage::StageReport;
use qcx_consensus::count_complaints;
use qcx_protocol::message::RefusalCause;
use qcx_protocol::{Digest, Height, OperatorId, Timestamp};
use std::time::Duration;

const LOAD_INTERVAL: Duration = Duration::from_millis(5);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// Stops admission. The frontends shed load well before it is reached.
const MAX_BACKLOG_EVENTS: u64 = 1_000_000;
/// After an outage, clients send their queues at once, and no batch has shown the drain rate yet.
/// The backlog limits therefore start low, and double each interval once blocks commit.
const INITIAL_LIMIT_HALVING_COUNT: u32 = 4;
const LIMIT_DOUBLING_INTERVAL: Duration = Duration::from_millis(300);
/// A replica that refuses requests during a catch-up must fetch them before it can vote. One that is
/// further behind than this will skip to a checkpoint instead.
const MAX_ADMISSION_LAG: Duration = Duration::from_secs(30);
/// A backlog whose latest certified block is older than this is a queue.
const MAX_CERTIFICATION_DELAY: Duration = Duration::from_millis(500);
/// A replica has no spare capacity for this long after it has shed load.
const SHEDDING_PERIOD: Duration = Duration::from_secs(1);

fn has_queue(chain: &CommittedChain, store: &RequestStore, log_time: Timestamp) -> bool {
    count_backlog_events(chain, store) > 0
        && log_time > chain.get_certified_time() + MAX_CERTIFICATION_DELAY
}

fn count_backlog_events(chain: &CommittedChain, store: &RequestStore) -> u64 {
    store.event_count() + chain.count_uncertified_events()
}

/// Whether the replica pools new requests. It also does while it catches up from its peers, so
/// that it fetches only the blocks that it missed. One link may be too slow for all the later ones.
pub(super) fn is_accepting(
    log_time: Timestamp,
    chain: &CommittedChain,
    store: &RequestStore,
    consensus: &Consensus,
    sync: &ChainSync,
    memory: &MemoryLimit,
) -> bool {
    (consensus.is_voting() || (sync.has_replayed_history() && consensus.get_view_lag() > 0))
        && (!consensus.is_lagging() || log_time <= chain.sequencer().horizon() + MAX_ADMISSION_LAG)
        && !store.is_restoring()
        && !is_full(chain, store, memory)
}

pub(super) fn is_full(chain: &CommittedChain, store: &RequestStore, memory: &MemoryLimit) -> bool {
    store.is_full()
        || memory.is_suspended()
        || count_backlog_events(chain, store) >= MAX_BACKLOG_EVENTS
}

/// Returns `requests` to the frontends, which have admitted them.
pub(super) fn refuse_requests(
    env: &mut Environment,
    cause: RefusalCause,
    requests: &[AdmittedRequest],
) {
    if requests.is_empty() {
        return;
    }
    let dropped = requests.iter().map(|admitted| (admitted.request.digest(), admitted.received_at));
    report_dropped_requests(env, dropped.collect());
    let requests = (requests.iter())
        .filter_map(|admitted| Some((admitted.connection?, admitted.request.digest())))
        .collect();
    env.push_effect(Effect::NotifyFrontends(env.group, FrontendNotice::Refused(cause, requests)));
}

pub(super) fn report_dropped_requests(env: &mut Environment, requests: Vec<(Digest, Timestamp)>) {
    if !requests.is_empty() {
        env.push_effect(Effect::NotifyFrontends(
            env.group,
            FrontendNotice::Dropped(requests.into()),
        ));
    }
}

#[derive(Default)]
pub(super) struct Reporter {
    has_admitted: bool,
    shedding_ends_at: Timestamp,
    /// The committed height at which the replica began to vote.
    start_height: Height,
    /// When a block above `start_height` first committed.
    resumed_at: Option<Timestamp>,
    /// The latest result of `update_delayed_count`, and its height.
    delayed_count: (u64, Height),
    load: OrderingLoad,
    load_sent_at: Timestamp,
    status: Option<OrderingStatus>,
    status_sent_at: Timestamp,
}

impl Reporter {
    /// A frontend that has passed on requests gets a report even if the load is unchanged.
    pub fn record_admission(&mut self) {
        self.has_admitted = true;
    }

    pub fn record_shedding(&mut self, now: Timestamp) {
        self.shedding_ends_at = now + SHEDDING_PERIOD;
    }

    /// Whether the replica admits every request, and certifies them without a queue.
    pub fn has_spare_capacity(
        &self,
        env: &Environment,
        chain: &CommittedChain,
        store: &RequestStore,
    ) -> bool {
        self.load.is_accepting
            && env.now >= self.shedding_ends_at
            && !has_queue(chain, store, env.now + self.load.clock_offset)
    }

    pub fn record_voting_start(&mut self, height: Height) {
        self.start_height = height;
    }

    fn update_limit_halving_count(&mut self, height: Height, now: Timestamp) -> u32 {
        if self.start_height == 0 {
            return 0;
        }
        if height == self.start_height {
            return INITIAL_LIMIT_HALVING_COUNT;
        }
        let elapsed = now - *self.resumed_at.get_or_insert(now);
        let doubling_count = elapsed.div_duration_f64(LIMIT_DOUBLING_INTERVAL) as u32;
        INITIAL_LIMIT_HALVING_COUNT.saturating_sub(doubling_count)
    }

    fn update_delayed_count(&mut self, chain: &CommittedChain, store: &RequestStore) -> u64 {
        let (event_count, height) = &mut self.delayed_count;
        if std::mem::replace(height, chain.get_root_height()) != chain.get_root_height() {
            let keys = chain.sequencer().iter_delayed_keys();
            let requests = keys.filter_map(|key| store.get_request(key));
            *event_count = requests.map(|request| request.event_count() as u64).sum();
        }
        *event_count
    }

    #[expect(clippy::too_many_arguments, reason = "the load covers most components")]
    pub fn poll_load(
        &mut self,
        env: &mut Environment,
        health: &PeerHealth,
        chain: &CommittedChain,
        store: &RequestStore,
        logs: &ArrivalLogs,
        memory: &MemoryLimit,
        is_accepting: bool,
    ) {
        let load = OrderingLoad {
            is_accepting,
            backlog_event_count: count_backlog_events(chain, store),
            admitted_event_count: store.admitted_event_count() + chain.count_admitted_events(),
            is_only_replica_behind: has_queue(chain, store, env.now + logs.clock_offset())
                && health.has_spare_capacity_above(env, chain.certified_height()),
            memory_use_per_mille: (1000.0 * memory.get_used_share(store)) as u16,
            delayed_event_count: self.update_delayed_count(chain, store),
            round_trip: health.get_sustained_round_trip(),
            limit_halving_count: self.update_limit_halving_count(chain.height(), env.now),
            clock_offset: logs.clock_offset(),
            is_clock_synchronized: logs.clock().is_synchronized(),
            horizon: chain.sequencer().horizon(),
        };
        let has_changed = load != self.load || self.has_admitted;
        let is_routine = is_accepting == self.load.is_accepting;
        let interval = env.pacing.interval().filter(|_| is_routine).unwrap_or_default();
        if has_changed && env.poll_deadline(self.load_sent_at + interval.max(LOAD_INTERVAL)) {
            (self.load, self.load_sent_at, self.has_admitted) = (load, env.now, false);
            env.push_effect(Effect::NotifyFrontends(env.group, FrontendNotice::Load(load)));
        }
    }

    #[expect(clippy::too_many_arguments, reason = "the status covers every component")]
    pub fn poll_status(
        &mut self,
        env: &mut Environment,
        health: &PeerHealth,
        chain: &CommittedChain,
        store: &RequestStore,
        logs: &ArrivalLogs,
        consensus: &Consensus,
        fetcher: &RequestFetcher,
        recovery: &Recovery,
    ) {
        if env.now < self.status_sent_at + STATUS_INTERVAL {
            return;
        }
        self.status_sent_at = env.now;
        let operators = OperatorId::ALL.map(|operator| {
            let (is_responsive, committed_height) = if operator == env.operator {
                (consensus.is_voting(), chain.height())
            } else {
                (health[operator].is_responsive(env.now), health[operator].height())
            };
            let leader_delay = health.reputation().get_delay(operator).unwrap_or_default();
            let has_complete_history = if operator == env.operator {
                recovery.has_complete_history() && !consensus.safety().is_rejoining()
            } else {
                consensus.safety().has_complete_history(operator)
            };
            OperatorStatus {
                is_responsive,
                is_lagging: health.is_lagging(env, operator),
                has_complete_history,
                silent_peers: health[operator].silent_peers,
                committed_height,
                leader_delay_us: leader_delay.as_micros() as u64,
                complaint_count: count_complaints(consensus.tree().root_cut(), operator) as u8,
            }
        });
        let status = OrderingStatus {
            is_voting: consensus.is_voting() && !consensus.is_lagging(),
            is_following: false,
            view: consensus.pacemaker().view(),
            epoch: consensus.get_committed_epoch(),
            committed_height: chain.height(),
            view_timeout_count: consensus.view_timeout_count(),
            base_timeout_us: consensus.get_base_timeout(env, health).as_micros() as u64,
            pending_request_count: store.request_count() as u64,
            relayed_request_count: fetcher.relayed_count(),
            excluded: consensus.pacemaker().high_qc().statement.excluded,
            operators,
            clock: logs.clock().get_status(),
            evidence: health.evidence().to_vec(),
        };
        if self.status.replace(status.clone()).as_ref() != Some(&status) {
            env.push_effect(Effect::Report(env.group, StageReport::Ordering(Box::new(status))));
        }
    }
}
