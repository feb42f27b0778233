//! Sends a copy of each message on a request's path over the bulk lane, if the peers are distant.
//!
//! A lost packet stalls its TCP connection for more than a round trip. At peak and 0.1% loss, a
//! connection with a round trip of 30 ms is stalled a sixth of the time, but two rarely are at once.

use super::arrival_logs::ArrivalLogs;
use super::environment::Environment;
use super::peer_health::PeerHealth;
use std::time::Duration;

/// A segment commits within three round trips. After this many, the links may be congested.
const CONGESTED_ROUND_TRIP_COUNT: u32 = 6;

pub(super) fn should_hedge(env: &Environment, health: &PeerHealth, logs: &ArrivalLogs) -> bool {
    let round_trip = health.get_round_trip(env);
    round_trip >= Duration::from_micros(env.config.min_hedged_round_trip_us)
        && logs.get_uncommitted_age(env.now) < CONGESTED_ROUND_TRIP_COUNT * round_trip
}
