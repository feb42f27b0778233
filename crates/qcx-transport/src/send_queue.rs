//! The unsent frames of a connection: its own, and those that it shares with other connections.

use crate::TransportError;
use crate::frame_buffer::FrameBuffer;
use qcx_protocol::codec;
use serde::Serialize;
use std::collections::VecDeque;
use std::sync::Arc;

/// An encoded frame that any number of connections can queue without a copy.
#[derive(Clone)]
pub struct SharedFrame(Arc<[u8]>);

impl SharedFrame {
    pub fn encode(message: &impl Serialize) -> Result<Self, TransportError> {
        let mut buffer = FrameBuffer::default();
        buffer.push_frame(|bytes| codec::encode_into(message, bytes))?;
        Ok(Self(buffer.as_slice().into()))
    }

    pub fn byte_count(&self) -> usize {
        self.0.len()
    }

    /// Whether a connection, or another clone, still holds the frame.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

/// A buffer of this size gets no more frames, so growing or shrinking never copies a long backlog.
const MAX_BUFFER_BYTES: usize = 256 << 10;

enum Chunk {
    Own(FrameBuffer),
    Shared { frame: SharedFrame, sent_size: usize },
}

#[derive(Default)]
pub(crate) struct SendQueue {
    /// They precede `tail`, and none is empty.
    chunks: VecDeque<Chunk>,
    chunk_unsent_size: usize,
    own_chunk_capacity: usize,
    tail: FrameBuffer,
}

impl SendQueue {
    pub fn byte_count(&self) -> usize {
        self.tail.as_slice().len() + self.chunk_unsent_size
    }

    /// The memory of the buffers, without shared frames.
    pub fn own_capacity(&self) -> usize {
        self.tail.capacity() + self.own_chunk_capacity
    }

    pub fn shrink_to_fit(&mut self) {
        self.tail.shrink_to_fit();
    }

    fn seal_tail(&mut self) {
        if !self.tail.as_slice().is_empty() {
            self.tail.shrink_to_fit();
            self.chunk_unsent_size += self.tail.as_slice().len();
            self.own_chunk_capacity += self.tail.capacity();
            self.chunks.push_back(Chunk::Own(std::mem::take(&mut self.tail)));
        }
    }

    pub fn push_frame(
        &mut self,
        append_payload: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), TransportError> {
        if self.tail.as_slice().len() >= MAX_BUFFER_BYTES {
            self.seal_tail();
        }
        self.tail.push_frame(append_payload)
    }

    pub fn push_shared_frame(&mut self, frame: SharedFrame) {
        self.seal_tail();
        self.chunk_unsent_size += frame.byte_count();
        self.chunks.push_back(Chunk::Shared { frame, sent_size: 0 });
    }

    /// Passes the next contiguous bytes to `write`, and removes as many as it returns.
    pub fn write_bytes(
        &mut self,
        write: impl FnOnce(&[u8]) -> std::io::Result<usize>,
    ) -> std::io::Result<usize> {
        let size;
        let is_sent = match self.chunks.front_mut() {
            None => {
                return write(self.tail.as_slice()).inspect(|&size| self.tail.consume_bytes(size));
            }
            Some(Chunk::Own(buffer)) => {
                size = write(buffer.as_slice())?;
                let is_sent = size == buffer.as_slice().len();
                if is_sent {
                    self.own_chunk_capacity -= buffer.capacity();
                }
                buffer.consume_bytes(size);
                is_sent
            }
            Some(Chunk::Shared { frame, sent_size }) => {
                size = write(&frame.0[*sent_size..])?;
                *sent_size += size;
                *sent_size == frame.byte_count()
            }
        };
        self.chunk_unsent_size -= size;
        self.chunks.pop_front_if(|_| is_sent);
        Ok(size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_backlog_is_never_reallocated_and_keeps_its_order() {
        let (mut queue, mut expected) = (SendQueue::default(), FrameBuffer::default());
        for byte in 0..100_u8 {
            let append_payload = |buffer: &mut Vec<u8>| buffer.extend([byte; 100_000]);
            queue.shrink_to_fit();
            let capacity = queue.own_capacity();
            queue.push_frame(append_payload).unwrap();
            assert!(queue.own_capacity() < capacity + MAX_BUFFER_BYTES);
            expected.push_frame(append_payload).unwrap();
            if byte % 40 == 0 {
                queue.push_shared_frame(SharedFrame::encode(&byte).unwrap());
                expected.push_frame(|buffer| buffer.push(byte)).unwrap();
            }
        }
        let mut actual = Vec::new();
        while queue.byte_count() > 0 {
            let write =
                |bytes: &[u8]| std::io::Write::write(&mut actual, &bytes[..bytes.len().min(7000)]);
            queue.write_bytes(write).unwrap();
        }
        assert!(actual == expected.as_slice());
        assert_eq!(queue.own_chunk_capacity, 0);
    }
}
