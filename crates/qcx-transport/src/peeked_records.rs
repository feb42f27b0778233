//! The sizes of the TLS records that wait in a socket. A late reader takes each record with a call of
//! its own, for its timestamp, and one peek serves all of those calls.

use mio::net::TcpStream;
use std::collections::VecDeque;

pub(crate) const PEEK_BYTES: usize = 4096;
/// Its last two bytes are the size of the record's payload.
const RECORD_HEADER_BYTES: usize = 5;
/// Bounds the memory of a connection that sends empty records.
const MAX_RECORD_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct PeekedRecords {
    sizes: VecDeque<usize>,
    /// Whether the socket may hold bytes after the records of `sizes`.
    has_unlisted_data: bool,
}

impl PeekedRecords {
    /// Must be called after any other read, and after each event, which a stale peek would hide.
    pub fn clear(&mut self) {
        self.sizes.clear();
    }

    /// Returns the size of the next record, which the caller then reads, if its header has arrived.
    pub fn pop_size(&mut self, socket: &TcpStream) -> Option<usize> {
        if self.sizes.is_empty() {
            let mut buffer = [0; PEEK_BYTES];
            let peeked_size = socket.peek(&mut buffer).ok()?;
            let mut remaining = &buffer[..peeked_size];
            while self.sizes.len() < MAX_RECORD_COUNT
                && let Some(&[.., high, low]) = remaining.first_chunk::<RECORD_HEADER_BYTES>()
            {
                let size = RECORD_HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
                self.sizes.push_back(size);
                remaining = remaining.get(size..).unwrap_or_default();
            }
            self.has_unlisted_data = !remaining.is_empty() || peeked_size == PEEK_BYTES;
        }
        self.sizes.pop_front()
    }

    /// Whether a further read may succeed without another event.
    pub fn has_more_data(&self) -> bool {
        self.has_unlisted_data || !self.sizes.is_empty()
    }
}
