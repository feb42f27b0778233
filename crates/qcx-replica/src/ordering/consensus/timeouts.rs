//! The durations of the view timeout and the fetch timeout, which adapt to the leaders' delays.

use super::{Consensus, Environment, PeerHealth, ViewState};
use qcx_consensus::View;
use qcx_protocol::{OPERATOR_COUNT, Timestamp};
use std::time::Duration;

const INITIAL_TIMEOUT: Duration = Duration::from_millis(200);
/// Three views of this duration leave a quarter of the 2 s liveness bound; see
/// `docs/consensus.md`.
const MAX_TIMEOUT: Duration = Duration::from_millis(500);
/// Bounds `get_max_timeout`, whatever the measured round trip.
const MAX_SLOW_NETWORK_TIMEOUT: Duration = Duration::from_secs(4);
/// A fetch can carry megabytes, and a premature retry doubles them.
pub(super) const MIN_FETCH_TIMEOUT: Duration = Duration::from_millis(40);
/// In typical leader delays. A request takes about as many, so a stall at most doubles its latency.
const VIEW_TIMEOUT_FACTOR: u32 = 3;
const FETCH_TIMEOUT_FACTOR: u32 = 4;

/// Exceeds `MAX_TIMEOUT` only while the network is too slow for it. A view needs up to three one-way
/// delays: for the leader to enter it, for the proposal and for the votes.
fn get_max_timeout(health: &PeerHealth) -> Duration {
    (3 * health.get_sustained_round_trip() / 2).clamp(MAX_TIMEOUT, MAX_SLOW_NETWORK_TIMEOUT)
}

impl Consensus {
    /// The view timeout before backoff.
    pub fn get_base_timeout(&self, env: &Environment, health: &PeerHealth) -> Duration {
        let min_timeout = Duration::from_millis(env.config.min_view_timeout_ms);
        let network_timeout =
            (VIEW_TIMEOUT_FACTOR * self.network_delay).min(get_max_timeout(health));
        self.scale_typical_delay(health, VIEW_TIMEOUT_FACTOR).max(network_timeout).max(min_timeout)
    }

    /// The time from the own timeout to the TC depends on no leader, so it shows a slower network
    /// after one view, where the leaders' averages need many. It also gives a replica that timed out
    /// before its peers a timeout as long as theirs. Any faster view lowers the estimate.
    pub(super) fn update_network_delay(
        &mut self,
        health: &PeerHealth,
        finished: &ViewState,
        now: Timestamp,
    ) {
        if let (Some(_), Some(timed_out_at)) =
            (self.pacemaker.high_tc(), finished.first_timed_out_at)
        {
            // No peer's timeout explains a longer wait, so that was an outage.
            if now - timed_out_at < 2 * get_max_timeout(health) {
                self.network_delay = self.network_delay.max(now - timed_out_at);
            }
        } else if let Some(started_at) = finished.timer_started_at {
            self.network_delay = self.network_delay.min(now - started_at);
        }
    }

    pub(super) fn get_view_timeout(&self, env: &Environment, health: &PeerHealth) -> Duration {
        let base = self.get_base_timeout(env, health);
        (base * (1 << self.count_failed_views().min(8))).min(get_max_timeout(health)).max(base)
    }

    pub fn get_fetch_timeout(&self, health: &PeerHealth) -> Duration {
        self.scale_typical_delay(health, FETCH_TIMEOUT_FACTOR).max(MIN_FETCH_TIMEOUT)
    }

    fn scale_typical_delay(&self, health: &PeerHealth, factor: u32) -> Duration {
        let reputation = health.reputation();
        let adaptive =
            reputation.get_typical_delay().map_or(INITIAL_TIMEOUT, |delay| factor * delay);
        // An outage inflates the averages for many views, and a Byzantine leader would use the whole
        // timeout. So one fast view limits the timeout, until every leader has failed again.
        let latest_delay =
            reputation.latest_certified_delay().filter(|_| !self.has_rotation_failed());
        let max_timeout = get_max_timeout(health);
        let limit = latest_delay
            .map_or(max_timeout, |delay| (4 * delay).clamp(INITIAL_TIMEOUT, max_timeout));
        adaptive.min(limit)
    }

    /// Whether a view of every leader has failed since the highest QC.
    pub fn has_rotation_failed(&self) -> bool {
        self.count_failed_views() >= OPERATOR_COUNT as View
    }

    pub(super) fn count_failed_views(&self) -> View {
        self.pacemaker.view() - self.pacemaker.high_qc().view() - 1
    }
}
