//! The event loop of a channel's bulk lane.

use super::{Lane, LinkCommand, PeerLinks};
use crate::NodeError;
use crate::mailbox::Inbox;
use crate::router::Router;
use crate::shared::Shared;
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage;
use std::sync::Arc;

pub(crate) fn run_bulk_thread(
    shared: &Shared,
    channel_index: usize,
    mut inbox: Inbox<LinkCommand>,
) -> Result<(), NodeError> {
    let mut links = PeerLinks::new(shared, channel_index, Lane::Bulk, &inbox.poller)?;
    // The requests of a block have no count limit, so this thread holds the last reference to each
    // block of a large reply. It frees them when the ordering stage has released them.
    let mut retained_blocks = Vec::new();
    while !shared.lifecycle.is_stopped() {
        inbox.wait(Some(links.get_deadline()))?;
        links.handle_events(&inbox.poller);
        let mut router = Router::new(shared, Lane::Bulk);
        links.receive_messages(std::time::Duration::ZERO, |handle, sender, message, charge, _| {
            let is_large = charge.size() > Lane::Consensus.max_frame_bytes();
            if is_large && !message.is_within_limits(sender) {
                return charge.count_dropped_message();
            }
            // In the ordering thread's queue, a clock sample could outlast its sender's key.
            if !message.has_clock_sample()
                && let Some(permit) = charge.acquire_permit()
            {
                if is_large
                    && let PeerMessage::Ordering(OrderingMessage::Chain { blocks, .. }) = &message
                {
                    retained_blocks.extend_from_slice(blocks);
                }
                router.deliver_input(handle.group, message.into_input(sender), Some(permit));
            }
        });
        drop(router);
        inbox.drain().for_each(|command| links.handle_command(command));
        links.flush();
        retained_blocks.retain(|block| Arc::strong_count(block) > 1);
        // Bulk transfers recover by their own timeouts.
        links.report_changes(|_, _, _| {});
    }
    Ok(())
}
