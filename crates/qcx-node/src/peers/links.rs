//! The links of one channel and lane, as one event loop drives them.

use super::Lane;
use super::link::{Link, LinkError, MessageHandler};
use crate::shared::{GroupHandle, Shared};
use mio::{Registry, Token};
use qcx_protocol::topology::Topology;
use qcx_protocol::{Epoch, GroupId, OperatorId, Timestamp};
use qcx_transport::{Connection, Poller};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// After a time slice on one peer's frames, the thread serves the other peers and its stages.
const MIN_TIME_SLICE: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Recipients {
    One(OperatorId),
    All,
}

pub(crate) enum LinkCommand {
    /// An encoded `(GroupId, PeerMessage)`, and the `deadline` of `Link::queue_frame`.
    Send(GroupId, Recipients, Vec<u8>, Option<Timestamp>),
    /// An authenticated incoming connection, for these groups of the channel, in ascending order.
    Adopt(OperatorId, Vec<GroupId>, Connection),
    SetTopology(Arc<Topology>),
}

pub(crate) struct PeerLinks<'a> {
    shared: &'a Shared,
    groups: &'a [GroupId],
    lane: Lane,
    /// At most one open link carries each pair of a group and a peer.
    links: Vec<Link<'a>>,
    registry: Registry,
    last_token: Token,
    /// The links use the keys of this epoch or a later one.
    epoch: Epoch,
}

impl<'a> PeerLinks<'a> {
    pub fn new(
        shared: &'a Shared,
        channel_index: usize,
        lane: Lane,
        poller: &Poller,
    ) -> std::io::Result<Self> {
        Ok(Self {
            shared,
            groups: &shared.channels[channel_index].groups,
            lane,
            links: Vec::new(),
            registry: poller.registry().try_clone()?,
            last_token: Token(0),
            epoch: 0,
        })
    }

    pub fn handle_command(&mut self, command: LinkCommand) {
        match command {
            LinkCommand::Send(group, recipients, payload, deadline) => {
                self.queue_frame(group, recipients, &payload, deadline)
            }
            LinkCommand::Adopt(peer, groups, connection) => {
                self.adopt_connection(peer, groups, connection)
            }
            LinkCommand::SetTopology(topology) => self.set_topology(&topology),
        }
    }

    fn create_link(&mut self, peer: OperatorId, groups: Vec<GroupId>) -> Link<'a> {
        self.last_token.0 += 1;
        Link::new(self.shared, self.lane, peer, groups, self.last_token)
    }

    /// Ignores a connection whose key was retired after its handshake.
    fn adopt_connection(&mut self, peer: OperatorId, groups: Vec<GroupId>, connection: Connection) {
        let mut link = self.create_link(peer, groups);
        if link.try_adopt_connection(connection, &self.registry) {
            // The peer has evidently given up its other connections for these groups.
            for other in self.links.iter_mut().filter(|other| other.peer == peer) {
                if other.groups.iter().any(|group| link.groups.contains(group)) {
                    other.shut_down(LinkError::Replaced);
                }
            }
            self.links.push(link);
        }
    }

    /// Keeps the links whose address and groups are unchanged.
    fn set_topology(&mut self, topology: &Topology) {
        let identity = &self.shared.identity;
        let is_dialed = |peer: &OperatorId| match identity.follower {
            Some(_) => self.lane == Lane::Bulk,
            None => identity.operator < *peer,
        };
        let mut destinations = BTreeMap::<_, Vec<_>>::new();
        for &group in self.groups {
            let peers = identity.list_peers().into_iter().filter(is_dialed);
            for node in peers.filter_map(|peer| topology.find_node(group, peer)) {
                destinations
                    .entry((node.operator, node.peer_address.clone()))
                    .or_default()
                    .push(group);
            }
        }
        for link in &mut self.links {
            let Some(address) = link.get_dialed_address() else { continue };
            let destination = (link.peer, address.to_owned());
            if destinations.get(&destination) == Some(&link.groups) {
                destinations.remove(&destination);
            } else {
                link.shut_down(LinkError::TopologyChanged);
            }
        }
        for ((peer, address), groups) in destinations {
            let mut link = self.create_link(peer, groups);
            link.start_dialing(address);
            self.links.push(link);
        }
    }

    /// Applies the events of the last wait and runs the timers.
    pub fn handle_events(&mut self, poller: &Poller) {
        let (now, epoch) = (self.shared.clock.now(), self.shared.identity.committees.get_epoch());
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.links.iter_mut().for_each(Link::update_tls_key);
        }
        for link in &mut self.links {
            poller.events().for_each(|event| link.handle_event(event));
            link.run_timers(now, &self.registry);
        }
    }

    /// Gives each peer one time slice.
    pub fn receive_messages(
        &mut self,
        time_slice: Duration,
        mut handle_message: impl MessageHandler,
    ) {
        for link in &mut self.links {
            link.receive_messages(
                time_slice.max(MIN_TIME_SLICE),
                |handle, sender, message, charge, now| {
                    // The connection of a retired key stays open until the next `handle_events`.
                    if !self.shared.identity.committees.has_seat_changed(sender, self.epoch) {
                        handle_message(handle, sender, message, charge, now);
                    }
                },
            );
        }
    }

    /// Passes each group and peer whose connection opened or closed, and whether it opened.
    pub fn report_changes(
        &mut self,
        mut handle_change: impl FnMut(&GroupHandle, OperatorId, bool),
    ) {
        self.links.retain_mut(|link| {
            for (handle, is_connected) in link.changes.drain(..) {
                handle_change(handle, link.peer, is_connected);
            }
            !link.is_shut_down()
        });
    }

    pub fn queue_frame(
        &mut self,
        group: GroupId,
        recipients: Recipients,
        payload: &[u8],
        deadline: Option<Timestamp>,
    ) {
        for link in &mut self.links {
            if recipients == Recipients::All || recipients == Recipients::One(link.peer) {
                link.queue_frame(group, payload, deadline);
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
