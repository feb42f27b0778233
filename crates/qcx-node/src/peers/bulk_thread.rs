//! The event loop of a channel's bulk lane.

use super::{Lane, LinkCommand, PeerLinks};
use crate::NodeError;
use crate::mailbox::Inbox;
use crate::router::Router;
use crate::shared::Shared;

pub(crate) fn run_bulk_thread(
    shared: &Shared,
    channel_index: usize,
    mut inbox: Inbox<LinkCommand>,
) -> Result<(), NodeError> {
    let mut links = PeerLinks::new(shared, channel_index, Lane::Bulk, &inbox.poller)?;
    while !shared.lifecycle.is_stopped() {
        inbox.wait(Some(links.get_deadline()))?;
        links.handle_events(&inbox.poller);
        let mut router = Router::new(shared, Lane::Bulk);
        links.receive_messages(std::time::Duration::ZERO, |handle, sender, message, charge, _| {
            // In the ordering thread's queue, a clock sample could outlast its sender's key.
            if !message.has_clock_sample()
                && let Some(permit) = charge.acquire_permit()
            {
                router.deliver_input(handle.group, message.into_input(sender), Some(permit));
            }
        });
        drop(router);
        inbox.drain().for_each(|command| links.handle_command(command));
        links.flush();
        // Bulk transfers recover by their own timeouts.
        links.report_changes(|_, _, _| {});
    }
    Ok(())
}
