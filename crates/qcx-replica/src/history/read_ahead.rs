//! Sends a peer that reads the chain sequentially its next replies before it requests them.
//!
//! With one reply per round trip, a replica may never gain on a busy group.

use qcx_protocol::Height;
use std::collections::VecDeque;
use std::ops::Range;

pub const MAX_UNREQUESTED_REPLY_COUNT: usize = 3;

#[derive(Default)]
pub struct ReadAhead {
    /// The first height of the request that has no reply yet.
    requested_height: Option<Height>,
    /// The end of the last reply, unless that reply reached the end of history.
    next_height: Option<Height>,
    is_sequential: bool,
    /// The first heights of the replies that were sent and not requested yet.
    unrequested_heights: VecDeque<Height>,
}

impl ReadAhead {
    /// A request for a reply that was sent ahead only acknowledges it. Its repetition is answered.
    pub fn record_request(&mut self, first_height: Height) {
        if self.unrequested_heights.contains(&first_height) {
            self.unrequested_heights.retain(|&height| height > first_height);
        } else {
            let is_sequential = self.next_height == Some(first_height);
            *self = Self { requested_height: Some(first_height), is_sequential, ..Self::default() };
        }
    }

    /// Returns the first height of the reply to send.
    pub fn get_due_height(&self) -> Option<Height> {
        let has_room = self.unrequested_heights.len() < MAX_UNREQUESTED_REPLY_COUNT;
        self.requested_height.or(self.next_height.filter(|_| self.is_sequential && has_room))
    }

    /// `is_full` is whether the size limit ended the reply.
    pub fn record_reply(&mut self, heights: Range<Height>, is_full: bool) {
        if self.requested_height.take().is_none() && !heights.is_empty() {
            self.unrequested_heights.push_back(heights.start);
        }
        self.next_height = is_full.then_some(heights.end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sequential_requests_keep_a_window_of_replies_in_flight() {
        let mut read_ahead = ReadAhead::default();
        let mut request_replies = |first_height| {
            read_ahead.record_request(first_height);
            Vec::from_iter(std::iter::from_fn(|| {
                let height = read_ahead.get_due_height()?;
                read_ahead.record_reply(height..height + 10, height < 60);
                Some(height)
            }))
        };
        assert_eq!(request_replies(0), [0]);
        assert_eq!(request_replies(10), [10, 20, 30, 40]);
        assert_eq!(request_replies(20), [50]);
        assert_eq!(request_replies(50), [60]);
        assert_eq!(request_replies(50), [50]);
    }
}
