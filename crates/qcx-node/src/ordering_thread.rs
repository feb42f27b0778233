//! The event loop of a channel's ordering stages. It owns the consensus sockets, so a vote passes
//! through no queue between the network and its stage, and all groups share each socket write.

use crate::NodeError;
use crate::mailbox::Inbox;
use crate::peers::{Lane, LinkCommand, PeerLinks, Recipients};
use crate::router::{Delivery, Router};
use crate::shared::{GroupHandle, Shared};
use qcx_protocol::{Timestamp, codec};
use qcx_replica::ordering::OrderingInput;
use qcx_replica::verification::SharedBatch;
use qcx_replica::{ClockOffset, Effect, Outbox, PeerMessage, Stage};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A group is active for this long after it has received a request.
const ACTIVITY_WINDOW: Duration = Duration::from_millis(20);
/// The output of one stage waits at most this long for the stages that are polled after it.
const MAX_OUTPUT_DELAY: Duration = Duration::from_micros(250);

/// The stages are told of a larger step of the wall clock.
const MAX_WALL_CLOCK_LAG: Duration = Duration::from_millis(1);

pub(crate) type OrderingStage = Box<dyn Stage<Input = OrderingInput>>;

pub(crate) enum OrderingCommand {
    /// For the stage with this `GroupHandle::index_in_channel`.
    Input(usize, Delivery<OrderingInput>),
    Link(LinkCommand),
}

impl OrderingCommand {
    fn is_sync(&self) -> bool {
        matches!(self, Self::Input(_, Delivery { input: OrderingInput::Durable { .. }, .. }))
    }
}

struct ScheduledStage {
    stage: OrderingStage,
    deadline: Timestamp,
    /// The last values delivered to the stage.
    watermark: Timestamp,
    active_group_count: usize,
    /// The largest `received_at` delivered to the stage.
    latest_received_at: Timestamp,
}

struct OrderingThread<'a> {
    shared: &'a Shared,
    channel_index: usize,
    stages: Vec<ScheduledStage>,
    inbox: Inbox<OrderingCommand>,
    /// An empty buffer for the mailbox's items.
    commands: Vec<OrderingCommand>,
    links: PeerLinks<'a>,
    outbox: Outbox,
    /// Is passed on at the end of each `poll_stages`.
    shared_batch: SharedBatch,
    payload: Vec<u8>,
    watermark: Timestamp,
    /// The latest `OrderingInput::WallClockOffset`.
    wall_clock_offset: ClockOffset,
}

pub(crate) fn run_ordering_thread(
    shared: &Shared,
    channel_index: usize,
    stages: Vec<OrderingStage>,
    inbox: Inbox<OrderingCommand>,
) -> Result<(), NodeError> {
    let mut thread = OrderingThread {
        links: PeerLinks::new(shared, channel_index, Lane::Consensus, &inbox.poller)?,
        shared,
        channel_index,
        stages: stages.into_iter().map(ScheduledStage::new).collect(),
        inbox,
        commands: Vec::new(),
        outbox: Outbox::new(),
        shared_batch: SharedBatch::default(),
        payload: Vec::new(),
        watermark: Timestamp::ZERO,
        wall_clock_offset: ClockOffset::ZERO,
    };
    while !shared.lifecycle.is_stopped() {
        thread.follow_wall_clock();
        let started_at = shared.clock.now();
        thread.drain_mailbox()?;
        let drain_duration = shared.clock.now() - started_at;
        thread.poll_stages()?;
        thread.wait_for_input()?;
        // Each peer logs as many requests as this replica, so its votes would otherwise fall behind.
        thread.receive_peer_messages(drain_duration);
    }
    Ok(())
}

impl ScheduledStage {
    fn new(stage: OrderingStage) -> Self {
        let (deadline, watermark, active_group_count, latest_received_at) = Default::default();
        Self { stage, deadline, watermark, active_group_count, latest_received_at }
    }

    fn handle_input(&mut self, input: OrderingInput, now: Timestamp, outbox: &mut Outbox) {
        self.stage.handle(input, now, outbox);
        self.deadline = Timestamp::ZERO;
    }

    /// A paced stage gets the watermark with its next round.
    fn needs_watermark(&self) -> bool {
        self.active_group_count <= 1 && self.watermark < self.latest_received_at
    }
}

impl OrderingThread<'_> {
    /// Time synchronization steps the wall clock after a virtual machine's pause or a start with a
    /// wrong time. The log clocks must follow once the peers confirm it, or expired orders would
    /// trade. Timers do not follow, so a step closes no connection.
    fn follow_wall_clock(&mut self) {
        let (clock, known_offset) = (self.shared.clock, self.wall_clock_offset);
        let measure_step = || {
            let (wall_time, now) = clock.read_with_wall_time();
            let offset = ClockOffset::between(wall_time, now);
            ((offset - known_offset).get_magnitude() > MAX_WALL_CLOCK_LAG).then_some(offset)
        };
        // A preemption between the two readings looks like a backward step, but does not repeat.
        let Some(offset) = measure_step().and_then(|_| measure_step()) else { return };
        tracing::warn!(step_ms = (offset - known_offset).as_millis(), "the wall clock has stepped");
        self.wall_clock_offset = offset;
        for stage in &mut self.stages {
            stage.handle_input(
                OrderingInput::WallClockOffset(offset),
                clock.now(),
                &mut self.outbox,
            );
        }
    }

    /// The statements that a sync has released leave first. The peers' quorums wait for them, and they
    /// may complete this replica's own, whose QC or commit takes much longer than a socket write.
    fn drain_mailbox(&mut self) -> Result<(), NodeError> {
        let clock = self.shared.clock;
        // The watermark covers only what was pushed before it was computed, so it precedes the drain.
        self.watermark = self.watermark.max(self.shared.intake.compute_watermark(clock.now()));
        let mut commands = std::mem::take(&mut self.commands);
        self.inbox.mailbox.take_items(&mut commands);
        if commands.iter().any(OrderingCommand::is_sync) {
            let is_urgent = |command: &mut OrderingCommand| {
                command.is_sync() || matches!(command, OrderingCommand::Link(_))
            };
            commands.extract_if(.., is_urgent).for_each(|command| self.handle_command(command));
            let mut router = Router::new(self.shared, Lane::Bulk);
            self.dispatch_effects(&mut router)?;
            self.links.flush();
        }
        commands.drain(..).for_each(|command| self.handle_command(command));
        self.commands = commands;
        Ok(())
    }

    fn handle_command(&mut self, command: OrderingCommand) {
        match command {
            OrderingCommand::Link(command) => self.links.handle_command(command),
            OrderingCommand::Input(index, Delivery { input, permit: _permit }) => {
                let stage = &mut self.stages[index];
                if let OrderingInput::Admit(requests) = &input {
                    let times = requests.iter().map(|request| request.received_at);
                    stage.latest_received_at = times.fold(stage.latest_received_at, Ord::max);
                }
                stage.handle_input(input, self.shared.clock.now(), &mut self.outbox);
            }
        }
    }

    /// Publishes this channel's count, and returns that of the node.
    fn count_active_groups(&self, now: Timestamp) -> usize {
        let stages = self.stages.iter();
        let count = stages.filter(|stage| stage.latest_received_at + ACTIVITY_WINDOW > now).count();
        self.shared.channels[self.channel_index].active_group_count.store(count, Relaxed);
        self.shared.count_active_groups()
    }

    fn poll_stages(&mut self) -> Result<(), NodeError> {
        let started_at = self.shared.clock.now();
        let active_group_count = self.count_active_groups(started_at);
        let (mut now, mut flushed_at) = (started_at, started_at);
        let mut router = Router::new(self.shared, Lane::Bulk);
        for index in 0..self.stages.len() {
            let (stage, outbox) = (&mut self.stages[index], &mut self.outbox);
            // A timer that expired during this loop waits until the sockets have been read.
            if stage.deadline > started_at
                && !(stage.needs_watermark() && stage.watermark < self.watermark)
            {
                continue;
            }
            if stage.active_group_count != active_group_count {
                stage.handle_input(
                    OrderingInput::ActiveGroupCount(active_group_count),
                    now,
                    outbox,
                );
            }
            (stage.watermark, stage.active_group_count) = (self.watermark, active_group_count);
            stage.handle_input(OrderingInput::IntakeWatermark(self.watermark), now, outbox);
            stage.deadline = stage.stage.poll(now, outbox).unwrap_or(Timestamp::MAX);
            self.dispatch_effects(&mut router)?;
            now = self.shared.clock.now();
            if now > flushed_at + MAX_OUTPUT_DELAY {
                (router, flushed_at) = (Router::new(self.shared, Lane::Bulk), now);
                self.links.flush();
            }
        }
        self.shared_batch.take_effect().map_or(Ok(()), |effect| router.route_effect(effect))?;
        // Dropping `router` wakes other threads, which no peer waits for.
        self.links.flush();
        Ok(())
    }

    fn dispatch_effects(&mut self, router: &mut Router) -> Result<(), NodeError> {
        for effect in self.outbox.drain(..) {
            let (group, recipients, message) = match effect {
                Effect::SendToPeer(group, peer, message) => (group, Recipients::One(peer), message),
                Effect::Broadcast(group, message) => (group, Recipients::All, message),
                effect if self.stages.len() > 1 => {
                    let effect = self.shared_batch.filter_effect(effect);
                    effect.map_or(Ok(()), |effect| router.route_effect(effect))?;
                    continue;
                }
                effect => {
                    router.route_effect(effect)?;
                    continue;
                }
            };
            self.payload.clear();
            codec::encode_into(&(group, &message), &mut self.payload);
            if message.select_lane().select_for_size(self.payload.len()) == Lane::Consensus {
                self.links.queue_frame(group, recipients, &self.payload, None);
            } else {
                router.send_to_peers(
                    group,
                    Lane::Bulk,
                    recipients,
                    std::mem::take(&mut self.payload),
                    None,
                );
            }
        }
        Ok(())
    }

    fn wait_for_input(&mut self) -> Result<(), NodeError> {
        // The frontend that holds the watermark back may have nothing to deliver to this thread.
        let stalled_watermark =
            self.stages.iter().any(ScheduledStage::needs_watermark).then_some(self.watermark);
        let deadline = if self.shared.intake.watch_watermark(self.channel_index, stalled_watermark)
        {
            Timestamp::ZERO
        } else {
            self.stages.iter().map(|stage| stage.deadline).fold(self.links.get_deadline(), Ord::min)
        };
        Ok(self.inbox.wait(Some(deadline))?)
    }

    fn receive_peer_messages(&mut self, time_slice: Duration) {
        let Self { shared, stages, outbox, links, .. } = self;
        let mut router = Router::new(shared, Lane::Consensus);
        let mut handle_input = |handle: &GroupHandle, input, now| {
            stages[handle.index_in_channel].handle_input(input, now, outbox);
        };
        links.handle_events(&self.inbox.poller);
        links.receive_messages(time_slice, |handle, sender, message, charge, now| match message {
            PeerMessage::Ordering(message) => {
                handle_input(handle, OrderingInput::Peer(sender, message), now);
            }
            message => {
                if let Some(permit) = charge.acquire_permit() {
                    router.deliver_input(handle.group, message.into_input(sender), Some(permit));
                }
            }
        });
        links.report_changes(|handle, peer, is_connected| {
            handle_input(
                handle,
                OrderingInput::PeerLink { peer, is_connected },
                shared.clock.now(),
            );
        });
    }
}
