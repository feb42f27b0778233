//! The event loop of all groups' log writers.

use crate::NodeError;
use crate::mailbox::Inbox;
use crate::peers::Lane;
use crate::router::Router;
use crate::shared::{GroupIndex, Shared};
use qcx_protocol::Timestamp;
use qcx_replica::wal_writer::WalInput;
use qcx_replica::{Outbox, Stage};

/// `writers` is in the order of `shared.groups`.
pub(crate) fn run_wal_thread(
    shared: &Shared,
    mut writers: Vec<Box<dyn Stage<Input = WalInput>>>,
    mut inbox: Inbox<(GroupIndex, WalInput)>,
) -> Result<(), NodeError> {
    let (mut outbox, thread) = (Outbox::new(), std::thread::current());
    shared.lifecycle.call_on_stop(move || thread.unpark());
    while !shared.lifecycle.is_stopped() {
        let now = shared.clock.now();
        for (group_index, input) in inbox.drain() {
            writers[group_index].handle(input, now, &mut outbox);
        }
        // The first writer with a record syncs the records of all. The writers share one log,
        // so only the latest of them has its end to mark.
        let deadline = writers.iter_mut().filter_map(|writer| writer.poll(now, &mut outbox)).max();
        let mut router = Router::new(shared, Lane::Consensus);
        outbox.drain(..).try_for_each(|effect| router.route_effect(effect))?;
        drop(router);
        inbox.wait_for_items(now, deadline.unwrap_or(Timestamp::MAX));
    }
    for writer in &mut writers {
        writer.poll(Timestamp::MAX, &mut outbox);
    }
    Ok(())
}
