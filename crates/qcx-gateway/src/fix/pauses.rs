//! Notices that the gateway has not run. A connection whose end it reads directly after such a pause
//! may have ended at any time in it.

use super::session::ClockReading;
use std::time::{Duration, Instant};

/// A session takes a step at least ten times as often.
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(1);
/// A connection that is open and has no input for this long has outlasted the pause.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(300);
/// So has one that is still open this long after the pause.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(2);

pub struct PauseDetector {
    last_step: ClockReading,
    last_input_at: Instant,
    /// The last time at which the connection was open, and the end of the pause that followed.
    pause: Option<(jiff::Timestamp, ClockReading)>,
    /// The least difference between a message's arrival and its SendingTime.
    client_clock_lag: Option<jiff::SignedDuration>,
}

impl PauseDetector {
    pub fn new(now: ClockReading) -> Self {
        Self { last_step: now, last_input_at: now.monotonic, pause: None, client_clock_lag: None }
    }

    /// Returns the start of the pause in which the connection may have ended. That end is an input.
    pub fn record_step(&mut self, now: ClockReading, has_input: bool) -> Option<jiff::Timestamp> {
        let previous = std::mem::replace(&mut self.last_step, now);
        if now.monotonic - previous.monotonic >= MIN_PAUSE_DURATION {
            let start = self.pause.map_or(previous.utc, |(start, _)| start);
            self.pause = Some((start, now));
        }
        self.pause.take_if(|&mut (_, ClockReading { monotonic: end, .. })| {
            (!has_input && now.monotonic - end.max(self.last_input_at) >= MIN_IDLE_DURATION)
                || now.monotonic - end >= MAX_BACKLOG_DURATION
        });
        if has_input {
            self.last_input_at = now.monotonic;
        }
        self.pause.map(|(start, _)| start)
    }

    /// A message of the current step shows that the connection was open at its `sending_time`.
    pub fn record_message(&mut self, sending_time: jiff::Timestamp) {
        let lag = self.last_step.utc.duration_since(sending_time);
        let min_lag = self.client_clock_lag.map_or(lag, |min_lag| min_lag.min(lag));
        self.client_clock_lag = Some(min_lag);
        if let Some((start, end)) = &mut self.pause {
            *start = sending_time.checked_add(min_lag).map_or(*start, |time| time.max(*start));
            if *start >= end.utc {
                self.pause = None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_counts_until_the_connection_has_outlasted_it() {
        let (monotonic, utc) = (Instant::now(), jiff::Timestamp::UNIX_EPOCH);
        let read_clock = |time_ms| {
            let offset = Duration::from_millis(time_ms);
            ClockReading { monotonic: monotonic + offset, utc: utc + offset }
        };
        for (has_input, last_paused_ms) in [(false, 5200), (true, 6900)] {
            let mut detector = PauseDetector::new(read_clock(0));
            assert_eq!(detector.record_step(read_clock(100), has_input), None);
            for time_ms in (5000..8000).step_by(100) {
                let expected = (time_ms <= last_paused_ms).then_some(read_clock(100).utc);
                assert_eq!(detector.record_step(read_clock(time_ms), has_input), expected);
            }
        }
        let (mut detector, skew) = (PauseDetector::new(read_clock(0)), Duration::from_secs(60));
        detector.record_message(utc - skew);
        detector.record_step(read_clock(5000), true);
        for (sending_ms, expected) in [(3000, Some(read_clock(3000).utc)), (5001, None)] {
            detector.record_step(read_clock(5010), true);
            detector.record_message(read_clock(sending_ms).utc - skew);
            assert_eq!(detector.record_step(read_clock(5010), true), expected);
        }
    }
}
