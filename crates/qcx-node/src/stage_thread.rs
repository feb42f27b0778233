//! The event loop of a stage that owns no socket: log, history or checkpoints.

use crate::NodeError;
use crate::mailbox::Inbox;
use crate::peers::Lane;
use crate::router::{Delivery, Router};
use crate::scheduling::Priority;
use crate::shared::Shared;
use qcx_replica::{Outbox, Stage};
use std::sync::Arc;

/// `lane` carries the stage's peer messages.
pub(crate) fn spawn_stage_thread<T: Send + 'static>(
    shared: &Arc<Shared>,
    mut stage: Box<dyn Stage<Input = T>>,
    mut inbox: Inbox<Delivery<T>>,
    lane: Lane,
    priority: Priority,
) -> Result<(), NodeError> {
    let (lifecycle, shared) = (&shared.lifecycle, shared.clone());
    lifecycle.spawn_thread(inbox.get_thread_name(), priority, move || {
        let mut outbox = Outbox::new();
        let dispatch_effects = |outbox: &mut Outbox| {
            let mut router = Router::new(&shared, lane);
            outbox.drain(..).try_for_each(|effect| router.route_effect(effect))
        };
        while !shared.lifecycle.is_stopped() {
            let deadline = stage.poll(shared.clock.now(), &mut outbox);
            dispatch_effects(&mut outbox)?;
            inbox.wait(deadline)?;
            for Delivery { input, permit: _permit } in inbox.drain() {
                stage.handle(input, shared.clock.now(), &mut outbox);
                // The reply to one input must not wait for the handling of the next.
                dispatch_effects(&mut outbox)?;
            }
        }
        Ok(())
    })
}
