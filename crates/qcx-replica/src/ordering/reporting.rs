//! Tells the frontends how loaded the replica is, and the node what to show in its status.

use super::{OperatorStatus, Ordering, OrderingStatus};
use crate::Effect;
use crate::frontend::{FrontendNotice, OrderingLoad};
use crate::stage::StageReport;
use qcx_consensus::{View, count_complaints};
use qcx_protocol::{Height, OperatorId, Timestamp};
use std::time::Duration;

const LOAD_INTERVAL: Duration = Duration::from_millis(5);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// A hard memory bound. The frontends shed load well before it is reached.
const MAX_BACKLOG_EVENTS: u64 = 500_000;
/// Memory holds each event until history has stored it. Beyond this many, a share of them counts as
/// backlog, so that a slow history causes fair shedding instead of a refusal of every sender.
const UNARCHIVED_EVENT_ALLOWANCE: u64 = 500_000;
const UNARCHIVED_EVENTS_PER_BACKLOG_EVENT: u64 = 4;
/// After an outage, clients send their queues at once, and no batch has shown the drain rate yet.
/// The backlog limits therefore start low, and double each interval once blocks commit.
const INITIAL_LIMIT_HALVING_COUNT: u32 = 3;
const LIMIT_DOUBLING_INTERVAL: Duration = Duration::from_millis(300);
/// A replica that refuses requests during a short catch-up must fetch them before it can vote.
const MAX_ADMISSION_VIEW_LAG: View = 512;

#[derive(Default)]
pub(super) struct Reporting {
    pub has_admitted: bool,
    pub view_timeout_count: u64,
    /// The committed height at which the replica began to vote.
    pub start_height: Height,
    /// When a block above `start_height` first committed.
    resumed_at: Option<Timestamp>,
    load: OrderingLoad,
    load_sent_at: Timestamp,
    status: Option<OrderingStatus>,
    status_sent_at: Timestamp,
}

fn compute_history_backlog(unarchived_event_count: u64) -> u64 {
    unarchived_event_count.saturating_sub(UNARCHIVED_EVENT_ALLOWANCE)
        / UNARCHIVED_EVENTS_PER_BACKLOG_EVENT
}

impl Ordering {
    fn count_backlog_events(&self) -> u64 {
        let unarchived_count = self.chain.count_events_above(self.chain.archived_height);
        self.pool.event_count()
            + self.chain.count_events_above(self.chain.certified_height)
            + compute_history_backlog(unarchived_count)
    }

    pub(super) fn is_accepting(&self) -> bool {
        self.is_voting()
            && self.get_view_lag() <= MAX_ADMISSION_VIEW_LAG
            && !self.pool.is_full()
            && self.count_backlog_events() < MAX_BACKLOG_EVENTS
    }

    fn update_limit_halving_count(&mut self) -> u32 {
        let Reporting { start_height, resumed_at, .. } = &mut self.reporting;
        if *start_height == 0 {
            return 0;
        }
        if self.chain.height == *start_height {
            return INITIAL_LIMIT_HALVING_COUNT;
        }
        let elapsed = self.now - *resumed_at.get_or_insert(self.now);
        let doubling_count = elapsed.div_duration_f64(LIMIT_DOUBLING_INTERVAL) as u32;
        INITIAL_LIMIT_HALVING_COUNT.saturating_sub(doubling_count)
    }

    pub(super) fn poll_reports(&mut self) {
        let group = self.context.group;
        let load = OrderingLoad {
            is_accepting: self.is_accepting(),
            backlog_event_count: self.count_backlog_events(),
            limit_halving_count: self.update_limit_halving_count(),
            clock_offset: self.arrival.clock_offset,
            horizon: self.chain.sequencer.horizon(),
        };
        let has_changed = load != self.reporting.load || self.reporting.has_admitted;
        if has_changed && self.check_deadline(self.reporting.load_sent_at + LOAD_INTERVAL) {
            let reporting = &mut self.reporting;
            (reporting.load, reporting.load_sent_at, reporting.has_admitted) =
                (load, self.now, false);
            self.effects.push(Effect::NotifyFrontends(group, FrontendNotice::Load(load)));
        }
        if self.now >= self.reporting.status_sent_at + STATUS_INTERVAL {
            self.reporting.status_sent_at = self.now;
            let status = self.get_status();
            if self.reporting.status.replace(status.clone()).as_ref() != Some(&status) {
                self.effects.push(Effect::Report(group, StageReport::Ordering(Box::new(status))));
            }
        }
    }

    fn get_status(&self) -> OrderingStatus {
        let operators = OperatorId::ALL.map(|operator| {
            let (peer, is_self) =
                (&self.peers[operator.index()], operator == self.context.operator);
            OperatorStatus {
                is_responsive: if is_self {
                    self.is_voting()
                } else {
                    peer.is_responsive(self.now)
                },
                committed_height: if is_self { self.chain.height } else { peer.height },
                leader_delay_us: self.reputation.get_delay(operator).unwrap_or_default().as_micros()
                    as u64,
                complaint_count: count_complaints(self.tree.root_cut(), operator) as u8,
            }
        });
        OrderingStatus {
            is_voting: self.is_voting() && !self.is_lagging(),
            view: self.pacemaker.view(),
            epoch: self.get_committed_epoch(),
            committed_height: self.chain.height,
            view_timeout_count: self.reporting.view_timeout_count,
            base_timeout_us: self.get_base_timeout().as_micros() as u64,
            pending_request_count: self.pool.request_count() as u64,
            relayed_request_count: self.relay.relayed_count,
            excluded: self.pacemaker.high_qc().statement.excluded,
            operators,
            evidence: self.evidence.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frontend::FrontendConfig;

    #[test]
    fn lagging_history_causes_shedding_before_it_reaches_the_memory_bound() {
        let config = FrontendConfig::default();
        assert_eq!(compute_history_backlog(500_000), 0);
        let shedding_range = config.shedding_backlog_events..config.max_backlog_events;
        assert!(shedding_range.contains(&compute_history_backlog(2_000_000)));
        assert!(compute_history_backlog(2_500_000) >= MAX_BACKLOG_EVENTS);
    }
}
