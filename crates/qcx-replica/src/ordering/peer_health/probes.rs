//! Tells a lost reply from a slow one, and measures the round trip.
//!
//! A fetch that is repeated on a timer queues a duplicate behind the slow reply, until duplicates
//! fill the link. So a `Probe` follows each fetch, and its `ProbeReply` queues behind the fetch's
//! reply. A peer is asked for the same data again only after that has arrived.

use crate::ordering::OrderingMessage;
use crate::ordering::environment::Environment;
use crate::stage::Lane;
use qcx_protocol::{OperatorId, Timestamp};
use std::time::Duration;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// The estimate of the round trip grows by at most 1 ms in each second, so that queues hardly raise it.
const ROUND_TRIP_GROWTH_DIVISOR: u32 = 1000;

/// A sampling window ends with the reply to a probe that was sent this long after it began. So the
/// replies that one outage has delayed never fill a window.
const WINDOW_DURATION: Duration = Duration::from_secs(1);

/// The state of one peer, indexed by `Lane`.
#[derive(Default)]
pub struct Probes {
    fetched_at: [Option<Timestamp>; Lane::ALL.len()],
    answered_until: [Timestamp; Lane::ALL.len()],
    next_probe_at: Timestamp,
    round_trip: Option<Duration>,
    sampled_at: Timestamp,
    /// The shortest round trips in the previous and the current sampling window.
    window_minimums: [Duration; 2],
    window_started_at: Timestamp,
}

impl Probes {
    /// Records a fetch whose reply may arrive on `lane`. Probes continue until one follows `time`.
    pub fn record_fetch(&mut self, lane: Lane, time: Timestamp) {
        self.fetched_at[lane as usize] = self.fetched_at[lane as usize].max(Some(time));
    }

    /// Returns whether a fetch on the consensus lane may be sent, and then updates its `sent_at`.
    pub fn begin_fetch(&mut self, sent_at: &mut Option<Timestamp>, now: Timestamp) -> bool {
        let is_permitted = !self.is_in_flight(Lane::Consensus, *sent_at);
        if is_permitted {
            *sent_at = Some(now);
            self.record_fetch(Lane::Consensus, now);
        }
        is_permitted
    }

    pub(super) fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// Follows a slower network within seconds, unlike `round_trip`. One faster reply lowers it.
    pub(super) fn get_sustained_round_trip(&self) -> Duration {
        self.window_minimums[0].min(self.window_minimums[1])
    }

    pub fn record_reply(&mut self, lane: Lane, sent_at: Timestamp, now: Timestamp) {
        let sent_at = sent_at.min(now);
        if lane == Lane::Consensus {
            // An outage earns no growth, because the first replies after it wait behind its backlog.
            let elapsed = now - std::mem::replace(&mut self.sampled_at, now);
            let growth = elapsed.min(WINDOW_DURATION) / ROUND_TRIP_GROWTH_DIVISOR;
            let limit = self.round_trip.map_or(Duration::MAX, |round_trip| round_trip + growth);
            self.round_trip = Some(limit.min(now - sent_at));
            if sent_at >= self.window_started_at + WINDOW_DURATION {
                self.window_minimums = [self.window_minimums[1], Duration::MAX];
                self.window_started_at = now;
            }
            self.window_minimums[1] = self.window_minimums[1].min(now - sent_at);
        }
        self.answered_until[lane as usize] = sent_at.max(self.answered_until[lane as usize]);
    }

    /// Whether the reply to a fetch that was sent at `sent_at` may still arrive on `lane`.
    pub fn is_in_flight(&self, lane: Lane, sent_at: Option<Timestamp>) -> bool {
        sent_at >= Some(self.answered_until[lane as usize])
    }

    /// Probes each lane of `peer` on which a fetch is unanswered.
    pub(super) fn poll(&mut self, env: &mut Environment, peer: OperatorId) {
        let lanes = Lane::ALL
            .map(|lane| self.is_in_flight(lane, self.fetched_at[lane as usize]).then_some(lane));
        if lanes.iter().any(Option::is_some) && env.poll_deadline(self.next_probe_at) {
            self.next_probe_at = env.now + PROBE_INTERVAL;
            env.schedule_poll(self.next_probe_at);
            // The probe also covers the fetches of this `poll`.
            let sent_at = env.now + Duration::from_nanos(1);
            for lane in lanes.into_iter().flatten() {
                env.send_message(peer, OrderingMessage::Probe { lane, sent_at });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_after_an_outage_does_not_look_like_a_distant_peer() {
        let (mut probes, round_trip) = (Probes::default(), Duration::from_millis(2));
        probes.record_reply(Lane::Consensus, Timestamp::ZERO, Timestamp::ZERO + round_trip);
        let healed_at = Timestamp::ZERO + Duration::from_secs(600);
        probes.record_reply(Lane::Consensus, healed_at, healed_at + Duration::from_secs(1));
        assert_eq!(probes.round_trip(), Some(round_trip + Duration::from_millis(1)));
    }
}
