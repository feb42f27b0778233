//! One peer's liveness and service budget.

use super::lag::LagTimer;
use super::probes::Probes;
use crate::ordering::Heartbeat;
use qcx_consensus::View;
use qcx_protocol::{Height, OPERATOR_COUNT, Timestamp};
use std::time::Duration;

const SILENCE_TIMEOUT: Duration = Duration::from_millis(700);
/// A suspected peer draws a complaint after this silence. Healthy machines stall for less.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(30);
/// After an invalid message, a peer's messages are dropped for this long.
const IGNORE_PERIOD: Duration = Duration::from_secs(1);
/// Bridges the moments in which a peer that keeps spending its relay quota has no deficit.
const OVER_QUOTA_COMPLAINT_PERIOD: Duration = Duration::from_millis(200);
/// A peer this many blocks behind is not fit to lead.
const MAX_HEIGHT_LAG: Height = 128;
/// Fetches are served at 250 MB/s for each peer, with this much burst and a minimum cost.
const SERVICE_NANOSECONDS_PER_BYTE: u64 = 4;
const SERVICE_BURST: Duration = Duration::from_millis(30);
const MIN_SERVICE_COST: Duration = Duration::from_micros(150);

#[derive(Default)]
pub struct Peer {
    pub probes: Probes,
    /// Of its latest heartbeat.
    pub silent_peers: [bool; OPERATOR_COUNT],
    pub(super) is_execution_lagging: bool,
    pub(super) has_spare_capacity: bool,
    /// Whether its latest heartbeat said that this replica's commits lag.
    pub(super) reports_own_lag: bool,
    /// How far its commits trail this replica's.
    pub commit_lag: LagTimer,
    height: Height,
    rejoin_view: Option<View>,
    /// When one of its views timed out, if it has been silent since.
    suspected_at: Option<Timestamp>,
    /// `None` after a disconnect.
    last_received_at: Option<Timestamp>,
    /// Whether its latest heartbeat showed it voting and caught up.
    is_current: bool,
    ignored_until: Timestamp,
    /// The time up to which its service budget is spent.
    served_until: Timestamp,
    is_over_quota: bool,
    /// The latest scan of the request fetcher that found it over its relay quota.
    over_quota_at: Option<Timestamp>,
}

impl Peer {
    pub fn height(&self) -> Height {
        self.height
    }

    /// While it rejoins, the view of the QC for which it waits.
    pub fn rejoin_view(&self) -> Option<View> {
        self.rejoin_view
    }

    pub fn is_reachable(&self, now: Timestamp) -> bool {
        self.last_received_at.is_some_and(|time| now < time + SILENCE_TIMEOUT)
    }

    pub fn is_ignored(&self, now: Timestamp) -> bool {
        now < self.ignored_until
    }

    pub fn is_suspected(&self) -> bool {
        self.suspected_at.is_some()
    }

    pub fn is_responsive(&self, now: Timestamp) -> bool {
        self.is_current && self.is_reachable(now) && !self.is_suspected()
    }

    pub(super) fn is_dead_or_lagging(&self, now: Timestamp) -> bool {
        !(self.is_current && self.is_reachable(now))
            || self.suspected_at.is_some_and(|time| time + SUSPICION_TIMEOUT <= now)
    }

    pub fn record_message(&mut self, now: Timestamp) {
        (self.last_received_at, self.suspected_at) = (Some(now), None);
    }

    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat, own_height: Height, now: Timestamp) {
        self.commit_lag.record_heights(heartbeat.height, own_height, now);
        self.is_execution_lagging = heartbeat.health.is_execution_lagging();
        self.has_spare_capacity = heartbeat.health.has_spare_capacity();
        self.reports_own_lag = heartbeat.health.is_recipient_lagging();
        self.silent_peers = heartbeat.health.list_silent_peers();
        (self.height, self.rejoin_view) = (heartbeat.height, heartbeat.rejoin_view);
        self.is_current =
            heartbeat.can_lead && heartbeat.height >= own_height.saturating_sub(MAX_HEIGHT_LAG);
    }

    pub fn record_disconnect(&mut self) {
        (self.last_received_at, self.is_current, self.reports_own_lag) = (None, false, false);
    }

    pub(super) fn ignore_messages(&mut self, now: Timestamp) {
        (self.ignored_until, self.last_received_at) = (now + IGNORE_PERIOD, None);
    }

    /// Suspects a leader that sent nothing in the second half of its view, until its next message.
    pub fn suspect_if_silent(&mut self, view_started_at: Timestamp, now: Timestamp) {
        if self.last_received_at <= Some(now - (now - view_started_at) / 2) {
            self.suspected_at.get_or_insert(now);
        }
    }

    pub fn is_over_quota(&self) -> bool {
        self.is_over_quota
    }

    pub fn set_over_quota(&mut self, is_over_quota: bool) {
        self.is_over_quota = is_over_quota;
    }

    pub fn extend_quota_complaint(&mut self, now: Timestamp) {
        self.over_quota_at = Some(now);
    }

    pub(super) fn was_recently_over_quota(&self, now: Timestamp) -> bool {
        self.is_over_quota
            || self.over_quota_at.is_some_and(|time| now < time + OVER_QUOTA_COMPLAINT_PERIOD)
    }

    pub fn was_served_since(&self, time: Timestamp) -> bool {
        self.served_until > time
    }

    pub fn has_service_budget(&self, now: Timestamp) -> bool {
        self.served_until <= now + SERVICE_BURST
    }

    pub fn charge_service(&mut self, byte_count: usize, now: Timestamp) {
        let cost = Duration::from_nanos(byte_count as u64 * SERVICE_NANOSECONDS_PER_BYTE);
        self.served_until = self.served_until.max(now) + cost.max(MIN_SERVICE_COST);
    }
}
