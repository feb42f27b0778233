//! The event loop of a group's ordering stage. It owns the consensus sockets, so a vote passes
//! through no queue between the network and the stage.

use crate::NodeError;
use crate::mailbox::Inbox;
use crate::peers::{Lane, LinkCommand, PeerLinks, Recipients};
use crate::router::{Delivery, Router};
use crate::shared::Shared;
use qcx_protocol::{Timestamp, codec};
use qcx_replica::ordering::OrderingInput;
use qcx_replica::{Effect, Outbox, PeerMessage, Stage};

pub(crate) enum OrderingCommand {
    Input(Delivery<OrderingInput>),
    Link(LinkCommand),
}

struct OrderingThread<'a> {
    shared: &'a Shared,
    group_index: usize,
    stage: Box<dyn Stage<Input = OrderingInput>>,
    inbox: Inbox<OrderingCommand>,
    links: PeerLinks<'a>,
    outbox: Outbox,
    payload: Vec<u8>,
    watermark: Timestamp,
    /// The largest `received_at` delivered to the stage.
    latest_received_at: Timestamp,
}

pub(crate) fn run_ordering_thread(
    shared: &Shared,
    group_index: usize,
    stage: Box<dyn Stage<Input = OrderingInput>>,
    inbox: Inbox<OrderingCommand>,
) -> Result<(), NodeError> {
    let mut thread = OrderingThread {
        links: PeerLinks::new(shared, group_index, Lane::Consensus, &inbox.poller)?,
        shared,
        group_index,
        stage,
        inbox,
        outbox: Outbox::new(),
        payload: Vec::new(),
        watermark: Timestamp::ZERO,
        latest_received_at: Timestamp::ZERO,
    };
    while !shared.lifecycle.is_stopped() {
        thread.drain_mailbox();
        let deadline = thread.stage.poll(shared.clock.now(), &mut thread.outbox);
        thread.dispatch_effects()?;
        thread.wait_for_input(deadline)?;
        thread.receive_peer_messages();
    }
    Ok(())
}

impl OrderingThread<'_> {
    fn dispatch_effects(&mut self) -> Result<(), NodeError> {
        let mut router = Router::new(self.shared, Lane::Bulk);
        for effect in self.outbox.drain(..) {
            let (group, recipients, message) = match effect {
                Effect::SendToPeer(group, peer, message) => (group, Recipients::One(peer), message),
                Effect::Broadcast(group, message) => (group, Recipients::All, message),
                effect => {
                    router.route_effect(effect)?;
                    continue;
                }
            };
            self.payload.clear();
            codec::encode_into(&message, &mut self.payload);
            if message.select_lane().select_for_size(self.payload.len()) == Lane::Consensus {
                self.links.queue_frame(recipients, &self.payload);
            } else {
                router.send_to_peers(group, recipients, std::mem::take(&mut self.payload));
            }
        }
        drop(router);
        self.links.flush();
        Ok(())
    }

    fn wait_for_input(&mut self, stage_deadline: Option<Timestamp>) -> Result<(), NodeError> {
        // The frontend that holds the watermark back may have nothing to deliver to this group.
        let stalled_watermark =
            (self.watermark < self.latest_received_at).then_some(self.watermark);
        let deadline = if self.shared.intake.watch_watermark(self.group_index, stalled_watermark) {
            Timestamp::ZERO
        } else {
            self.links.get_deadline().min(stage_deadline.unwrap_or(Timestamp::MAX))
        };
        Ok(self.inbox.wait(Some(deadline))?)
    }

    fn receive_peer_messages(&mut self) {
        let Self { shared, stage, outbox, links, .. } = self;
        let group = shared.groups[self.group_index].group;
        let mut router = Router::new(shared, Lane::Consensus);
        links.handle_events(&self.inbox.poller);
        links.receive_messages(|sender, message, charge, now| match message {
            PeerMessage::Ordering(message) => {
                stage.handle(OrderingInput::Peer(sender, message), now, outbox);
            }
            message => {
                if let Some(permit) = charge.acquire_permit() {
                    router.deliver_input(group, message.into_input(sender), Some(permit));
                }
            }
        });
        links.report_changes(|peer, is_connected| {
            stage.handle(
                OrderingInput::PeerLink { peer, is_connected },
                shared.clock.now(),
                outbox,
            );
        });
    }

    fn drain_mailbox(&mut self) {
        let clock = self.shared.clock;
        // The watermark covers only what was pushed before it was computed, so it precedes the drain.
        self.watermark = self.watermark.max(self.shared.intake.compute_watermark(clock.now()));
        for command in self.inbox.drain() {
            match command {
                OrderingCommand::Link(command) => self.links.handle_command(command),
                OrderingCommand::Input(Delivery { input, permit: _permit }) => {
                    if let OrderingInput::Admit(requests) = &input {
                        let times = requests.iter().map(|request| request.received_at);
                        self.latest_received_at = times.fold(self.latest_received_at, Ord::max);
                    }
                    self.stage.handle(input, clock.now(), &mut self.outbox);
                }
            }
        }
        let input = OrderingInput::IntakeWatermark(self.watermark);
        self.stage.handle(input, clock.now(), &mut self.outbox);
    }
}
