//! Local measurement of each leader's delay: the source of complaints and of the view timeout.
//!
//! A leader accumulates the time by which its views exceed the other leaders'. The sum decays, and
//! a complaint starts when it passes a budget. So one hiccup is free, while any pattern of stalls,
//! long or short, can take only a small fraction of the time. Safety never depends on this module.

use crate::View;
use qcx_protocol::{OPERATOR_COUNT, OperatorId, Timestamp};
use std::time::Duration;

const EXCESS_BUDGET: Duration = Duration::from_millis(75);
/// Applies after a complaint, for four times as long as the complaint lasted.
const PROBATION_BUDGET: Duration = Duration::from_millis(25);
const EXCESS_DECAY_TIME: Duration = Duration::from_secs(20);
/// The most that one view adds, so that a single stall never causes a first complaint.
const MAX_VIEW_EXCESS: Duration = Duration::from_millis(35);
/// A view that takes this many times the baseline is a stall. The nth consecutive one counts n times.
const STALL_FACTOR: u32 = 2;
const MAX_STALL_WEIGHT: u32 = 8;
/// A view without a QC also delays its predecessor's commit, however quickly it ends.
const FAILED_VIEW_EXCESS: Duration = Duration::from_millis(10);
const DELAY_TOLERANCE: Duration = Duration::from_micros(500);
const FIRST_COMPLAINT_PERIOD: Duration = Duration::from_secs(5);
const MAX_COMPLAINT_PERIOD: Duration = Duration::from_secs(320);
/// A leader's delay is a baseline for others only if it led one of this many recent views.
const BASELINE_VIEW_COUNT: View = 16;

/// The longest delay of a view that adds no excess, if the slowest other leader takes `baseline`.
pub fn compute_tolerated_delay(baseline: Duration) -> Duration {
    baseline * 3 / 2 + DELAY_TOLERANCE
}

#[derive(Clone, Copy, Debug, Default)]
struct LeaderRecord {
    delay: Option<Duration>,
    latest_delay: Duration,
    last_view: View,
    excess: Duration,
    consecutive_stall_count: u32,
    /// When it last gave cause for a complaint.
    last_violation_at: Timestamp,
    complaint_end: Timestamp,
    complaint_period: Duration,
}

#[derive(Debug, Default)]
pub struct Reputation {
    leaders: [LeaderRecord; OPERATOR_COUNT],
    decayed_at: Timestamp,
    latest_certified_delay: Option<Duration>,
}

impl Reputation {
    pub fn get_delay(&self, operator: OperatorId) -> Option<Duration> {
        self.leaders[operator.index()].delay
    }

    /// The delay of the latest view that ended with a QC.
    pub fn latest_certified_delay(&self) -> Option<Duration> {
        self.latest_certified_delay
    }

    /// The second largest smoothed delay, which one Byzantine replica cannot raise above an honest one.
    pub fn get_typical_delay(&self) -> Option<Duration> {
        let mut delays = self.leaders.map(|record| record.delay);
        delays.sort_unstable();
        delays[OPERATOR_COUNT - 2]
    }

    /// Records a finished view. `delay` is its duration plus the age of the proposed cut.
    pub fn record_view(
        &mut self,
        leader: OperatorId,
        view: View,
        delay: Duration,
        has_failed: bool,
        now: Timestamp,
    ) {
        self.decay_excess(now);
        if !has_failed {
            self.latest_certified_delay = Some(delay);
        }
        let others = leader.peers().map(|operator| self.leaders[operator.index()]);
        let recent = others.iter().filter(|other| other.last_view + BASELINE_VIEW_COUNT >= view);
        let baseline = recent.clone().filter_map(|other| other.delay).max();
        let record = &mut self.leaders[leader.index()];
        let is_stale = record.last_view + BASELINE_VIEW_COUNT < view;
        let previous = record.delay.filter(|_| !is_stale).or(baseline).unwrap_or(delay);
        record.delay = Some((previous * 7 + delay) / 8);
        (record.latest_delay, record.last_view) = (delay, view);
        let Some(baseline) = baseline else { return };
        // A slow network delays the other leaders' latest views too, before it raises their averages.
        // The second longest is at most that of an honest leader.
        let mut latest_delays = Vec::from_iter(recent.map(|other| other.latest_delay));
        latest_delays.sort_unstable();
        let baseline = baseline.max(latest_delays[latest_delays.len().saturating_sub(2)]);

        // An excess that is small against the baseline hardly moves the tail, so it counts less.
        let excess = delay.saturating_sub(compute_tolerated_delay(baseline));
        let weight = excess.div_duration_f64(baseline * 2 + DELAY_TOLERANCE).min(1.0);
        let penalty = if has_failed { FAILED_VIEW_EXCESS } else { Duration::ZERO };
        let view_excess = (excess.mul_f64(weight) + penalty).min(MAX_VIEW_EXCESS + baseline);
        let is_stall = delay > baseline * STALL_FACTOR;
        record.consecutive_stall_count =
            if is_stall { MAX_STALL_WEIGHT.min(record.consecutive_stall_count + 1) } else { 0 };
        record.excess += view_excess * record.consecutive_stall_count.max(1);
        let noise = others.iter().map(|other| other.excess).max().unwrap_or_default();
        let is_on_probation = now < record.complaint_end + record.complaint_period * 4;
        let budget = if is_on_probation { PROBATION_BUDGET } else { EXCESS_BUDGET }
            + baseline * 4
            + noise * 2;
        if record.excess > budget {
            record.excess = PROBATION_BUDGET / 2;
            self.start_complaint(leader, now);
        }
    }

    /// Forgets the delays of, and the complaint about, a seat's previous key.
    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.leaders[seat.index()] = LeaderRecord::default();
    }

    fn decay_excess(&mut self, now: Timestamp) {
        let elapsed = now - std::mem::replace(&mut self.decayed_at, now);
        let factor = EXCESS_DECAY_TIME.div_duration_f64(EXCESS_DECAY_TIME + elapsed);
        for record in &mut self.leaders {
            record.excess = record.excess.mul_f64(factor);
        }
    }

    /// Complains for a period that doubles on each repeat and resets after long good behaviour.
    pub fn start_complaint(&mut self, operator: OperatorId, now: Timestamp) {
        let record = &mut self.leaders[operator.index()];
        record.last_violation_at = now;
        if now < record.complaint_end {
            return;
        }
        if now - record.complaint_end > MAX_COMPLAINT_PERIOD {
            record.complaint_period = Duration::ZERO;
        }
        record.complaint_period =
            (record.complaint_period * 2).clamp(FIRST_COMPLAINT_PERIOD, MAX_COMPLAINT_PERIOD);
        record.complaint_end = now + record.complaint_period;
    }

    /// Of the peers of `own_operator` with a running complaint, the one with the latest violation.
    pub fn get_complaint(&self, own_operator: OperatorId, now: Timestamp) -> Option<OperatorId> {
        let get_record = |operator: &OperatorId| self.leaders[operator.index()];
        (own_operator.peers().into_iter().filter(|peer| get_record(peer).complaint_end > now))
            .max_by_key(|peer| get_record(peer).last_violation_at)
    }
}
