//! A contiguous byte queue of length-prefixed frames.

use crate::TransportError;

const PREFIX_BYTES: usize = 4;
/// An empty buffer with a larger capacity is deallocated.
const MAX_IDLE_CAPACITY: usize = 1024 * 1024;

#[derive(Default)]
pub(crate) struct FrameBuffer {
    bytes: Vec<u8>,
    consumed_size: usize,
}

impl FrameBuffer {
    pub fn as_slice(&self) -> &[u8] {
        &self.bytes[self.consumed_size..]
    }

    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    pub fn consume_bytes(&mut self, size: usize) {
        self.consumed_size += size;
        self.reclaim_space();
    }

    /// Moves no more bytes than were consumed, so the total cost is linear.
    fn reclaim_space(&mut self) {
        if self.consumed_size >= self.as_slice().len() {
            self.bytes.drain(..std::mem::take(&mut self.consumed_size));
            if self.bytes.is_empty() && self.bytes.capacity() > MAX_IDLE_CAPACITY {
                self.bytes = Vec::new();
            }
        }
    }

    pub fn push_frame(
        &mut self,
        append_payload: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), TransportError> {
        let start = self.bytes.len();
        self.append_bytes(&[0; PREFIX_BYTES]);
        append_payload(&mut self.bytes);
        let size = self.bytes.len() - start - PREFIX_BYTES;
        let Ok(prefix) = u32::try_from(size) else {
            self.bytes.truncate(start);
            return Err(TransportError::FrameTooLarge { size, limit: u32::MAX as usize });
        };
        self.bytes[start..][..PREFIX_BYTES].copy_from_slice(&prefix.to_le_bytes());
        Ok(())
    }

    /// Checks `limit` as soon as the prefix is present, and never allocates for a claimed size.
    pub fn pop_frame(&mut self, limit: usize) -> Result<Option<&[u8]>, TransportError> {
        if let Some((prefix, payload)) = self.as_slice().split_first_chunk() {
            let size = u32::from_le_bytes(*prefix) as usize;
            if size > limit {
                return Err(TransportError::FrameTooLarge { size, limit });
            }
            if size <= payload.len() {
                self.consumed_size += PREFIX_BYTES + size;
                return Ok(Some(&self.bytes[self.consumed_size - size..self.consumed_size]));
            }
        }
        self.reclaim_space();
        Ok(None)
    }
}
