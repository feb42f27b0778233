//! The clock of this replica's arrival log.
//!
//! Consensus time never goes back, so a log clock follows its own wall clock only as far as two
//! peers' wall clocks confirm it. `journal/wall-clock.md` has the argument.

use crate::ClockOffset;
use qcx_protocol::{GroupId, OPERATOR_COUNT, OperatorId, QUORUM, Timestamp};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How far a confirmed wall clock can be ahead of the third highest. It includes the network delay.
const MAX_CONFIRMED_LEAD: Duration = Duration::from_secs(5);
/// A peer's wall clock confirms others for this long after its heartbeat, because it may have been
/// corrected since. The status keeps it, so that a stopped node does not shift the median.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// How long a starting replica whose wall clock two peers do not confirm waits for the third.
const THIRD_PEER_TIMEOUT: Duration = Duration::from_millis(500);
/// After that timeout, it takes the median of three clocks unless the lowest is further behind.
const MAX_MEDIAN_LEAD: Duration = Duration::from_secs(120);
/// If that median is unconfirmed, it takes a running peer's log clock after this longer timeout.
const LOG_CLOCK_ADOPTION_TIMEOUT: Duration = Duration::from_millis(1500);
/// A wall clock that is this far from the group's is reported as wrong.
pub const MAX_CLOCK_SKEW_MS: i64 = 1000;
/// Reported differences are rounded towards zero to this, so that jitter causes no status report.
const REPORT_RESOLUTION_MS: i64 = 100;

/// What a heartbeat says about its sender's wall clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WallClockReport {
    pub time: Timestamp,
    /// Until this is set, the sender's log clock is provisional, and can still go back.
    pub is_log_clock_synchronized: bool,
}

/// Each difference is from the *group's wall clock*: the median of the known wall clocks, or the
/// lower of the two in the middle. It is `None` until two peers have reported theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStatus {
    /// Whether the log clock has been set since the start. The replica does not vote until then.
    pub is_synchronized: bool,
    /// By operator: how far its wall clock is ahead. A peer's value is lower by the network delay.
    pub skews_ms: [Option<i64>; OPERATOR_COUNT],
    /// How far the log clock is ahead.
    pub log_clock_lead_ms: Option<i64>,
}

impl ClockStatus {
    /// Returns the skew of `operator`'s wall clock if it reaches `MAX_CLOCK_SKEW_MS`.
    pub fn find_excessive_skew(&self, operator: OperatorId) -> Option<i64> {
        self.skews_ms[operator.index()].filter(|skew| skew.abs() >= MAX_CLOCK_SKEW_MS)
    }
}

type Offsets = [Option<ClockOffset>; OPERATOR_COUNT];

/// Returns the offset at `rank` in descending order, where the highest has rank 1.
fn select_by_rank(mut offsets: Offsets, rank: usize) -> Option<ClockOffset> {
    offsets.sort_unstable();
    offsets[OPERATOR_COUNT - rank]
}

/// All offsets are from the local clock, which steps of the wall clock do not move.
pub struct LogClock {
    operator: OperatorId,
    /// The highest offset that any rule has required.
    floor: Option<ClockOffset>,
    is_synchronized: bool,
    /// By peer: its log clock, if that is synchronized.
    log_offsets: Offsets,
    /// By operator, including this one.
    wall_offsets: Offsets,
    reported_at: [Timestamp; OPERATOR_COUNT],
    /// When two peers first failed to confirm the wall clock of this starting replica.
    unconfirmed_since: Option<Timestamp>,
    /// Set if the replica has started from one peer's log clock. Up to this offset, it follows any single
    /// peer, so that a false log clock cannot keep two honest ones apart.
    adoption_limit: Option<ClockOffset>,
    has_logged_skew: bool,
}

impl LogClock {
    pub fn new(operator: OperatorId) -> Self {
        let mut wall_offsets = Offsets::default();
        wall_offsets[operator.index()] = Some(ClockOffset::ZERO);
        Self {
            operator,
            floor: None,
            is_synchronized: false,
            log_offsets: Offsets::default(),
            wall_offsets,
            reported_at: Default::default(),
            unconfirmed_since: None,
            adoption_limit: None,
            has_logged_skew: false,
        }
    }

    pub fn is_synchronized(&self) -> bool {
        self.is_synchronized
    }

    /// The log clock minus the local clock. Once the clock is synchronized, it never decreases.
    pub fn offset(&self) -> ClockOffset {
        let provisional_offset = (!self.is_synchronized).then(|| self.get_wall_offset());
        self.floor.max(provisional_offset).unwrap_or_default()
    }

    fn get_wall_offset(&self) -> ClockOffset {
        self.wall_offsets[self.operator.index()].unwrap_or_default()
    }

    pub fn create_report(&self, now: Timestamp) -> WallClockReport {
        let time = now + self.get_wall_offset();
        WallClockReport { time, is_log_clock_synchronized: self.is_synchronized }
    }

    /// Moves forward to the second highest peer clock, which one Byzantine replica cannot set.
    pub fn record_peer_clock(&mut self, peer: OperatorId, clock: Timestamp, now: Timestamp) {
        self.log_offsets[peer.index()] = Some(ClockOffset::between(clock, now));
        self.floor = self.floor.max(select_by_rank(self.log_offsets, 2));
        self.floor = self.floor.max(self.log_offsets[peer.index()].min(self.adoption_limit));
    }

    pub fn record_heartbeat(
        &mut self,
        peer: OperatorId,
        log_clock: Timestamp,
        report: WallClockReport,
        now: Timestamp,
    ) {
        self.log_offsets[peer.index()] = None;
        if report.is_log_clock_synchronized {
            self.record_peer_clock(peer, log_clock, now);
        }
        self.record_wall_clock(peer, ClockOffset::between(report.time, now), now);
    }

    pub fn record_wall_clock(&mut self, operator: OperatorId, offset: ClockOffset, now: Timestamp) {
        self.wall_offsets[operator.index()] = Some(offset);
        self.reported_at[operator.index()] = now;
        let recent_offsets: Offsets = std::array::from_fn(|index| {
            let is_recent = now <= self.reported_at[index] + REPORT_LIFETIME;
            self.wall_offsets[index].filter(|_| is_recent || index == self.operator.index())
        });
        if !self.is_synchronized {
            let initial_offset = self.select_initial_offset(recent_offsets, now);
            self.is_synchronized = initial_offset.is_some();
            self.floor = self.floor.max(initial_offset);
        }
        self.floor = self.floor.max(self.confirm_wall_offset(recent_offsets));
    }

    /// Returns this replica's wall offset if two other `offsets` are not far below it.
    fn confirm_wall_offset(&self, offsets: Offsets) -> Option<ClockOffset> {
        let (wall_offset, third) = (self.get_wall_offset(), select_by_rank(offsets, QUORUM)?);
        (wall_offset - third <= MAX_CONFIRMED_LEAD.into()).then_some(wall_offset)
    }

    /// Returns `None` while either of two distant times could be the right one.
    fn select_initial_offset(
        &mut self,
        wall_offsets: Offsets,
        now: Timestamp,
    ) -> Option<ClockOffset> {
        if let Some(wall_offset) = self.confirm_wall_offset(wall_offsets) {
            return Some(wall_offset);
        }
        // A running peer's log clock has been confirmed, whatever its wall clock says by now. It may
        // already have a lead, so no further one is measured from it.
        let offsets: Offsets =
            std::array::from_fn(|index| self.log_offsets[index].or(wall_offsets[index]));
        let (second, third) = (select_by_rank(offsets, 2)?, select_by_rank(offsets, QUORUM)?);
        if self.get_wall_offset() <= third {
            return Some(self.get_wall_offset());
        }
        if offsets.iter().all(Option::is_some) {
            return Some(third);
        }
        let is_near_median = |offset: ClockOffset| second - offset <= MAX_MEDIAN_LEAD.into();
        let log_offset = select_by_rank(self.log_offsets, 1);
        let is_lead_bounded = Some(second) <= log_offset
            || select_by_rank(wall_offsets, QUORUM).is_some_and(is_near_median);
        let duration = now - *self.unconfirmed_since.get_or_insert(now);
        if duration >= THIRD_PEER_TIMEOUT && is_near_median(third) && is_lead_bounded {
            return Some(second);
        }
        // This adds no lead. A false log clock delays this one until a third peer confirms the wall clock.
        let adopted_offset = log_offset.filter(|&offset| {
            duration >= LOG_CLOCK_ADOPTION_TIMEOUT
                && !is_lead_bounded
                && second - offset <= MAX_CONFIRMED_LEAD.into()
        });
        self.adoption_limit = adopted_offset.and(Some(second));
        adopted_offset
    }

    /// After a restart with an earlier wall clock, new timestamps must exceed the sequenced ones.
    pub fn advance_to_horizon(&mut self, horizon: Timestamp, now: Timestamp) {
        self.floor = self.floor.max(Some(ClockOffset::between(horizon, now)));
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        if seat != self.operator {
            (self.log_offsets[seat.index()], self.wall_offsets[seat.index()]) = (None, None);
        }
    }

    pub fn get_status(&self) -> ClockStatus {
        let known_count = self.wall_offsets.iter().flatten().count();
        let group_offset = select_by_rank(self.wall_offsets, known_count / 2 + 1)
            .filter(|_| known_count >= QUORUM);
        let measure_lead = |offset: Option<ClockOffset>| {
            let lead_ms = (offset? - group_offset?).as_millis();
            Some(lead_ms - lead_ms % REPORT_RESOLUTION_MS)
        };
        ClockStatus {
            is_synchronized: self.is_synchronized,
            skews_ms: self.wall_offsets.map(measure_lead),
            log_clock_lead_ms: measure_lead(self.is_synchronized.then(|| self.offset())),
        }
    }

    /// Logs when this replica's wall clock becomes wrong, and when it is right again.
    pub fn log_skew(&mut self, group: GroupId) {
        let skew_ms = self.get_status().find_excessive_skew(self.operator);
        match (std::mem::replace(&mut self.has_logged_skew, skew_ms.is_some()), skew_ms) {
            (false, Some(skew_ms)) => {
                tracing::warn!(%group, skew_ms, "the wall clock is far from the peers' clocks");
            }
            (true, None) => tracing::info!(%group, "the wall clock agrees with the peers' clocks"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ordering::fixture::{PEERS, SECOND, START_TIME};

    /// Returns the offset after `reports`, each a peer's index, log clock and wall clock.
    fn synchronize_clock(reports: &[(usize, Option<Timestamp>, Timestamp)]) -> Option<ClockOffset> {
        synchronize_wrong_clock(Duration::ZERO, reports)
    }

    fn synchronize_wrong_clock(
        lead: Duration,
        reports: &[(usize, Option<Timestamp>, Timestamp)],
    ) -> Option<ClockOffset> {
        let clock = record_reports(lead, reports, SECOND);
        clock.is_synchronized().then(|| clock.offset())
    }

    /// Each of `reports` arrives at the start, and again after `duration`.
    fn record_reports(
        lead: Duration,
        reports: &[(usize, Option<Timestamp>, Timestamp)],
        duration: Duration,
    ) -> LogClock {
        let mut clock = LogClock::new(OperatorId::ALL[0]);
        clock.record_wall_clock(OperatorId::ALL[0], lead.into(), START_TIME);
        for elapsed in [Duration::ZERO, duration] {
            for &(index, log_clock, time) in reports {
                let is_log_clock_synchronized = log_clock.is_some();
                let report = WallClockReport { time: time + elapsed, is_log_clock_synchronized };
                let log_clock = log_clock.unwrap_or(time) + elapsed;
                clock.record_heartbeat(PEERS[index], log_clock, report, START_TIME + elapsed);
            }
        }
        clock
    }

    #[test]
    fn one_lying_peer_neither_moves_nor_blocks_a_right_clock() {
        let distances = [1, 4, 6, 100, 200, 86_400].map(|seconds| seconds * SECOND);
        let lies = distances.into_iter().flat_map(|lead| [START_TIME - lead, START_TIME + lead]);
        let lies = Vec::from_iter(lies.chain([Timestamp::ZERO, Timestamp::MAX]));
        for &wall_clock in &lies {
            for log_clock in lies.iter().copied().map(Some).chain([None]) {
                for honest_log_clock in [None, Some(START_TIME)] {
                    let [first, second] = [1, 2].map(|index| (index, honest_log_clock, START_TIME));
                    let reports = [(0, log_clock, wall_clock), first, second];
                    assert_eq!(synchronize_clock(&reports), Some(ClockOffset::ZERO));
                    let offset = synchronize_clock(&reports[..2]);
                    assert!(offset.is_none_or(|offset| offset == ClockOffset::ZERO), "{reports:?}");
                }
            }
        }
    }

    #[test]
    fn two_starting_replicas_adopt_the_log_clock_of_a_peer_whose_wall_clock_is_behind() {
        for lead in [1, 5, 6, 100, 600].map(|seconds| seconds * SECOND) {
            let reports =
                [(0, Some(START_TIME), START_TIME - 600 * SECOND), (1, None, START_TIME + lead)];
            let mut clock = record_reports(lead, &reports, 2 * SECOND);
            let expected = (lead <= MAX_CONFIRMED_LEAD).then_some(ClockOffset::ZERO);
            assert_eq!(clock.is_synchronized().then(|| clock.offset()), expected, "{lead:?}");

            // That peer may have given the other starting replica a later time.
            if expected.is_some() {
                let now = START_TIME + 2 * SECOND;
                clock.record_peer_clock(PEERS[1], now + lead / 2, now);
                assert_eq!(clock.offset(), (lead / 2).into());
                clock.record_peer_clock(PEERS[1], now + 2 * lead, now);
                assert_eq!(clock.offset(), lead.into());
            }
        }
    }

    #[test]
    fn third_peer_corrects_an_adopted_false_log_clock() {
        for lead in [1, 5].map(|seconds| seconds * SECOND) {
            let reports =
                [(0, Some(START_TIME), START_TIME - 600 * SECOND), (1, None, START_TIME + lead)];
            let mut clock = record_reports(lead, &reports, 2 * SECOND);
            assert_eq!(clock.offset(), ClockOffset::ZERO);
            clock.record_wall_clock(PEERS[2], lead.into(), START_TIME + 2 * SECOND);
            assert_eq!(clock.offset(), lead.into());
        }
    }

    /// Peer 0 lies, peer 1 starts too, and peer 2 is unreachable.
    #[test]
    #[should_panic(expected = "the log clock is behind two right wall clocks")]
    fn liar_beside_an_unreachable_node_holds_back_a_starting_log_clock() {
        let lead = MAX_CONFIRMED_LEAD;
        let reports =
            [(0, Some(START_TIME), START_TIME - 600 * SECOND), (1, None, START_TIME + lead)];
        let clock = record_reports(lead, &reports, 2 * SECOND);
        assert!(clock.is_synchronized());
        assert!(clock.offset() >= lead.into(), "the log clock is behind two right wall clocks");
    }

    /// This replica's wall clock and that of peer 0 are wrong. The running peers' log clocks have any
    /// lead from earlier starts, and peer 0 runs or starts too.
    #[test]
    fn start_with_two_wrong_wall_clocks_adds_no_lead_to_the_log_clocks() {
        let leads = [0, 1, 4, 5, 8, 12, 100, 120, 124, 200, 240, 86_400].map(|it| it * SECOND);
        let pairs = leads.into_iter().flat_map(|first| leads.map(|second| (first, second)));
        for ((own_lead, peer_lead), log_lead) in pairs.flat_map(|it| leads.map(|lead| (it, lead))) {
            let log_clock = Some(START_TIME + log_lead);
            for peer_log_clock in [log_clock, None] {
                let [first, second] = [1, 2].map(|index| (index, log_clock, START_TIME));
                let reports = [(0, peer_log_clock, START_TIME + peer_lead), first, second];
                let offset = synchronize_wrong_clock(own_lead, &reports).unwrap();
                assert!(
                    offset <= log_lead.max(MAX_CONFIRMED_LEAD).into(),
                    "{own_lead:?} {reports:?}"
                );
                let offset = synchronize_wrong_clock(own_lead, &reports[..2]);
                assert!(offset.is_some() || peer_log_clock.is_none(), "{own_lead:?} {reports:?}");
                let limit = log_lead.max(MAX_MEDIAN_LEAD).into();
                assert!(offset <= Some(limit), "{own_lead:?} {reports:?}");
                let clock = record_reports(own_lead, &reports[..2], 2 * SECOND);
                let is_bounded = !clock.is_synchronized() || clock.offset() <= limit;
                assert!(is_bounded, "{own_lead:?} {reports:?}");
            }
        }
    }
}
