//! One direction of a proxied TCP connection.

use qcx_protocol::Timestamp;
use rand::RngExt;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::time::Duration;

/// The payload of a TCP segment at an MTU of 1,500 bytes.
const SEGMENT_BYTES: usize = 1448;
/// Acts as the receive window: the proxy stops reading from a sender that is this far ahead.
const MAX_QUEUED_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkConditions {
    pub round_trip: Duration,
    /// The probability that a segment is lost, in each direction.
    pub loss_probability: f64,
}

impl LinkConditions {
    /// Returns the one-way delay of `byte_count` bytes that follow `idle_time` without traffic.
    ///
    /// A loss costs TCP's detection time (RFC 8985): a round trip and the reordering window of a
    /// quarter more on a busy connection, and the probe timeout of two round trips on a quiet one.
    fn sample_delay(&self, byte_count: usize, idle_time: Duration) -> Duration {
        let segment_count = byte_count.div_ceil(SEGMENT_BYTES) as i32;
        let delivery_probability = (1.0 - self.loss_probability).powi(segment_count);
        let stall = if rand::rng().random_bool(delivery_probability) {
            Duration::ZERO
        } else {
            (self.round_trip * 5 / 4 + idle_time).min(self.round_trip * 2)
        };
        self.round_trip / 2 + stall
    }
}

#[derive(Default)]
pub struct Pipe {
    bytes: VecDeque<u8>,
    /// The delivery time and length of each read that is still in transit. Delivery is in order.
    in_transit: VecDeque<(Timestamp, usize)>,
    /// The length of the prefix of `bytes` that is due at the receiver.
    due_byte_count: usize,
    last_read_at: Option<Timestamp>,
    is_source_closed: bool,
    pub is_source_readable: bool,
}

impl Pipe {
    pub fn read_source(
        &mut self,
        mut source: impl Read,
        buffer: &mut [u8],
        conditions: &LinkConditions,
        now: Timestamp,
    ) {
        while self.is_source_readable && self.bytes.len() < MAX_QUEUED_BYTES {
            match source.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.is_source_readable = false;
                }
                Ok(0) | Err(_) => (self.is_source_closed, self.is_source_readable) = (true, false),
                Ok(byte_count) => {
                    let idle_time = now - self.last_read_at.replace(now).unwrap_or(now);
                    let delay = conditions.sample_delay(byte_count, idle_time);
                    self.in_transit.push_back((now + delay, byte_count));
                    self.bytes.extend(&buffer[..byte_count]);
                }
            }
        }
    }

    pub fn write_due_bytes(
        &mut self,
        mut destination: impl Write,
        now: Timestamp,
    ) -> io::Result<()> {
        while let Some((_, length)) = self.in_transit.pop_front_if(|(due_at, _)| *due_at <= now) {
            self.due_byte_count += length;
        }
        while self.due_byte_count > 0 {
            let (front, _) = self.bytes.as_slices();
            match destination.write(&front[..front.len().min(self.due_byte_count)]) {
                Ok(byte_count) => {
                    self.bytes.drain(..byte_count);
                    self.due_byte_count -= byte_count;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.in_transit.front().map(|(due_at, _)| *due_at)
    }

    pub fn is_finished(&self) -> bool {
        self.is_source_closed && self.bytes.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_stalls_later_bytes_and_preserves_order() {
        let round_trip = Duration::from_millis(40);
        let start = Timestamp::ZERO;
        let mut pipe = Pipe::default();
        for (bytes, loss_probability) in [(b"a", 0.0), (b"b", 1.0), (b"c", 0.0)] {
            pipe.is_source_readable = true;
            let conditions = LinkConditions { round_trip, loss_probability };
            pipe.read_source(&bytes[..], &mut [0; 8], &conditions, start);
        }
        let mut output = Vec::new();
        for (elapsed_ms, expected) in [(19, ""), (20, "a"), (69, "a"), (70, "abc")] {
            pipe.write_due_bytes(&mut output, start + Duration::from_millis(elapsed_ms)).unwrap();
            assert_eq!(output, expected.as_bytes());
        }
        assert!(pipe.is_finished());
    }
}
