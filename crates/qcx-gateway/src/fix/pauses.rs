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
    /// The start and the end of a pause in which the connection may have ended.
    pause: Option<(jiff::Timestamp, Instant)>,
}

impl PauseDetector {
    pub fn new(now: ClockReading) -> Self {
        Self { last_step: now, last_input_at: now.monotonic, pause: None }
    }

    /// Returns the start of the pause in which the connection may have ended. That end is an input.
    pub fn record_step(&mut self, now: ClockReading, has_input: bool) -> Option<jiff::Timestamp> {
        let previous = std::mem::replace(&mut self.last_step, now);
        if now.monotonic - previous.monotonic >= MIN_PAUSE_DURATION {
            let start = self.pause.map_or(previous.utc, |(start, _)| start);
            self.pause = Some((start, now.monotonic));
        }
        self.pause.take_if(|&mut (_, end)| {
            (!has_input && now.monotonic - end.max(self.last_input_at) >= MIN_IDLE_DURATION)
                || now.monotonic - end >= MAX_BACKLOG_DURATION
        });
        if has_input {
            self.last_input_at = now.monotonic;
        }
        self.pause.map(|(start, _)| start)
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
    }
}
