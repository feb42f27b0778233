//! Measures in time how far one height trails another. A count of blocks says nothing about it,
//! because a loaded group commits few and large ones.

use qcx_protocol::{Height, Timestamp};
use std::time::Duration;

/// With more, a quorum that needs the replica would miss the bound of 2 s on an order's wait.
const MAX_LAG: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LagTimer {
    /// The leading height at `started_at`.
    target_height: Height,
    started_at: Timestamp,
    is_lagging: bool,
}

impl LagTimer {
    /// Whether the latest target took, or has taken so far, over `MAX_LAG`.
    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    pub fn record_heights(&mut self, height: Height, leading_height: Height, now: Timestamp) {
        let is_late = height < leading_height && now > self.started_at + MAX_LAG;
        if height >= self.target_height {
            *self = Self { target_height: leading_height, started_at: now, is_lagging: is_late };
        } else {
            self.is_lagging |= is_late;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_depends_on_time_and_not_on_the_block_rate() {
        for blocks_per_second in [5, 50, 5000] {
            for (lag_ms, expected) in [(0, false), (600, false), (1400, true), (15_000, true)] {
                let mut timer = LagTimer::default();
                for time_ms in (0..60_000_u64).step_by(200) {
                    // The lag ends after 40 s.
                    let lag_ms = if time_ms < 40_000 { lag_ms } else { 0 };
                    let [height, leading_height] = [time_ms.saturating_sub(lag_ms), time_ms]
                        .map(|time_ms| time_ms * blocks_per_second / 1000);
                    let now = Timestamp::ZERO + Duration::from_millis(time_ms);
                    timer.record_heights(height, leading_height, now);
                    if time_ms >= 2000 {
                        assert_eq!(timer.is_lagging(), expected && lag_ms > 0, "at {time_ms} ms");
                    }
                }
            }
        }
    }
}
