//! Bounds the messages of one peer that wait in mailboxes. The excess is dropped, which the stages
//! tolerate; pausing the connection instead would delay the peer's votes behind a slow stage.

use prometheus::IntCounter;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// Covers the mailbox slot and allocations of a small message.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

pub(crate) struct QueueQuota {
    queued_bytes: Arc<AtomicUsize>,
    max_queued_bytes: usize,
    dropped_count: IntCounter,
}

/// What queueing one received message would cost.
pub(crate) struct QuotaCharge<'a> {
    quota: &'a QueueQuota,
    size: usize,
}

/// Returns its size to the quota when dropped.
pub(crate) struct QuotaPermit {
    queued_size: Arc<AtomicUsize>,
    size: usize,
}

impl QueueQuota {
    pub fn new(max_queued_bytes: usize, dropped_count: IntCounter) -> Self {
        Self { queued_bytes: Arc::default(), max_queued_bytes, dropped_count }
    }

    pub fn create_charge(&self, frame_size: usize) -> QuotaCharge<'_> {
        QuotaCharge { quota: self, size: frame_size + MESSAGE_OVERHEAD_BYTES }
    }
}

impl QuotaCharge<'_> {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn count_dropped_message(self) {
        self.quota.dropped_count.inc();
    }

    /// `None` means that the message must be dropped. One message may cross the limit.
    pub fn acquire_permit(self) -> Option<QuotaPermit> {
        let QueueQuota { queued_bytes, max_queued_bytes, dropped_count } = self.quota;
        if queued_bytes.load(Relaxed) >= *max_queued_bytes {
            dropped_count.inc();
            return None;
        }
        Some(QuotaPermit::new(queued_bytes, self.size))
    }
}

impl QuotaPermit {
    /// Adds `size` to `queued_size`.
    pub fn new(queued_size: &Arc<AtomicUsize>, size: usize) -> Self {
        queued_size.fetch_add(size, Relaxed);
        Self { queued_size: queued_size.clone(), size }
    }
}

impl Drop for QuotaPermit {
    fn drop(&mut self) {
        self.queued_size.fetch_sub(self.size, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_of_empty_messages_is_bounded_until_permits_are_dropped() {
        let dropped_count = IntCounter::new("dropped", "Dropped messages.").unwrap();
        let quota = QueueQuota::new(10 * MESSAGE_OVERHEAD_BYTES, dropped_count.clone());
        let permits: Vec<_> =
            (0..100).filter_map(|_| quota.create_charge(0).acquire_permit()).collect();
        assert_eq!((permits.len(), dropped_count.get()), (10, 90));
        drop(permits);
        assert!(quota.create_charge(1 << 30).acquire_permit().is_some());
    }
}
