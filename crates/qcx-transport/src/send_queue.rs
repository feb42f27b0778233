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

struct QueuedFrame {
    frame: SharedFrame,
    sent_size: usize,
    /// The value of `SendQueue::own_sent_size` at which this frame is next.
    position: usize,
}

#[derive(Default)]
pub(crate) struct SendQueue {
    pub own_frames: FrameBuffer,
    own_sent_size: usize,
    shared_frames: VecDeque<QueuedFrame>,
    shared_unsent_size: usize,
}

impl SendQueue {
    pub fn byte_count(&self) -> usize {
        self.own_frames.as_slice().len() + self.shared_unsent_size
    }

    pub fn push_shared_frame(&mut self, frame: SharedFrame) {
        self.shared_unsent_size += frame.byte_count();
        let position = self.own_sent_size + self.own_frames.as_slice().len();
        self.shared_frames.push_back(QueuedFrame { frame, sent_size: 0, position });
    }

    /// Passes the next contiguous bytes to `write`, and removes as many as it returns.
    pub fn write_bytes(
        &mut self,
        write: impl FnOnce(&[u8]) -> std::io::Result<usize>,
    ) -> std::io::Result<usize> {
        let mut own_bytes = self.own_frames.as_slice();
        if let Some(queued) = self.shared_frames.front_mut() {
            own_bytes = &own_bytes[..queued.position - self.own_sent_size];
            if own_bytes.is_empty() {
                let size = write(&queued.frame.0[queued.sent_size..])?;
                queued.sent_size += size;
                self.shared_unsent_size -= size;
                self.shared_frames
                    .pop_front_if(|queued| queued.sent_size == queued.frame.byte_count());
                return Ok(size);
            }
        }
        let size = write(own_bytes)?;
        self.own_frames.consume_bytes(size);
        self.own_sent_size += size;
        Ok(size)
    }
}
