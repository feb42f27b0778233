//! The three links of one group and lane, as one event loop drives them.

use super::Lane;
use super::handshake::Hello;
use super::link::{Link, MessageHandler};
use super::quota::QuotaCharge;
use crate::shared::Shared;
use mio::Registry;
use qcx_protocol::topology::Topology;
use qcx_protocol::{Epoch, OPERATOR_COUNT, OperatorId, Timestamp};
use qcx_replica::SharedCommittees;
use qcx_transport::{Clock, Connection, Poller};
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Recipients {
    One(OperatorId),
    All,
}

pub(crate) enum LinkCommand {
    /// An encoded `PeerMessage`.
    Send(Recipients, Vec<u8>),
    /// An authenticated incoming connection.
    Adopt(OperatorId, Connection),
    SetTopology(Arc<Topology>),
}

pub(crate) struct PeerLinks<'a> {
    links: [Link<'a>; OPERATOR_COUNT - 1],
    registry: Registry,
    clock: Clock,
    committees: &'a SharedCommittees,
    /// The links use the keys of this epoch or a later one.
    epoch: Epoch,
}

impl<'a> PeerLinks<'a> {
    pub fn new(
        shared: &'a Shared,
        group_index: usize,
        lane: Lane,
        poller: &Poller,
    ) -> std::io::Result<Self> {
        let (handle, peers) = (&shared.groups[group_index], shared.identity.operator.peers());
        let links = std::array::from_fn(|index| {
            let metrics = &handle.lane_metrics[lane as usize][index];
            Link::new(shared, Hello::new(shared, handle.group, lane), peers[index], metrics)
        });
        Ok(Self {
            links,
            registry: poller.registry().try_clone()?,
            clock: shared.clock,
            committees: &shared.identity.committees,
            epoch: 0,
        })
    }

    pub fn handle_command(&mut self, command: LinkCommand) {
        match command {
            LinkCommand::Send(recipients, payload) => self.queue_frame(recipients, &payload),
            LinkCommand::Adopt(peer, connection) => {
                if let Some(link) = self.links.iter_mut().find(|link| link.peer == peer) {
                    link.adopt_connection(connection, &self.registry);
                }
            }
            LinkCommand::SetTopology(topology) => {
                self.links.iter_mut().for_each(|link| link.set_topology(&topology));
            }
        }
    }

    /// Applies the events of the last wait and runs the timers. Call it before `handle_command`,
    /// so that no event of a replaced connection reaches its successor.
    pub fn handle_events(&mut self, poller: &Poller) {
        let (now, epoch) = (self.clock.now(), self.committees.get_epoch());
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.links.iter_mut().for_each(Link::update_tls_key);
        }
        for link in &mut self.links {
            poller.events().for_each(|event| link.handle_event(event));
            link.run_timers(now, &self.registry);
        }
    }

    /// Gives each peer one time slice.
    pub fn receive_messages(&mut self, mut handle_message: impl MessageHandler) {
        for link in &mut self.links {
            link.receive_messages(&mut |sender, message, charge: QuotaCharge, now| {
                // The connection of a retired key stays open until the next `handle_events`.
                if !self.committees.has_seat_changed(sender, self.epoch) {
                    handle_message(sender, message, charge, now);
                }
            });
        }
    }

    /// Passes each peer whose connection opened or closed, and whether it is now connected.
    pub fn report_changes(&mut self, mut handle_change: impl FnMut(OperatorId, bool)) {
        for link in &mut self.links {
            if let Some(is_connected) = link.take_change() {
                handle_change(link.peer, is_connected);
            }
        }
    }

    pub fn queue_frame(&mut self, recipients: Recipients, payload: &[u8]) {
        for link in &mut self.links {
            if recipients == Recipients::All || recipients == Recipients::One(link.peer) {
                link.queue_frame(payload);
            }
        }
    }

    pub fn flush(&mut self) {
        self.links.iter_mut().for_each(Link::flush);
    }

    pub fn get_deadline(&self) -> Timestamp {
        self.links.iter().map(Link::get_deadline).fold(Timestamp::MAX, Ord::min)
    }
}
