//! The connections of the followers that `followers.toml` authorizes. They have their own thread,
//! and their messages reach only the code that serves history and checkpoints.

use super::QueueQuota;
use super::handshake::PeerVersions;
use super::link::{LinkError, decode_frame};
use crate::NodeError;
use crate::mailbox::Inbox;
use crate::monitoring::status::is_group_serving;
use crate::router::Router;
use crate::shared::Shared;
use mio::{Registry, Token};
use qcx_config::{AuthorizedFollower, ConfigError};
use qcx_protocol::{Committee, CommitteeChain, GroupId, PublicKey, Timestamp};
use qcx_replica::PeerMessage;
use qcx_replica::follower::{FollowerId, FollowerMessage};
use qcx_replica::stage::{Lane, MAX_PEER_FRAME_BYTES};
use qcx_transport::{Connection, ConnectionLimits};
use std::collections::BTreeSet;
use std::time::Duration;

const MAX_REQUEST_BYTES: usize = 1024;
const READ_BYTES: usize = 16 << 10;
/// Of one connection's requests that wait in mailboxes.
const MAX_QUEUED_BYTES: usize = 1 << 20;
/// Nothing waits for a follower, so this only frees the buffers of a dead one.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) enum FollowerCommand {
    /// An encoded `(GroupId, PeerMessage)`.
    Send(FollowerId, GroupId, Vec<u8>),
    /// An authenticated connection, for these groups in ascending order.
    Adopt(AuthorizedFollower, Vec<GroupId>, Box<Connection>),
    /// `Shared::authorized_followers` has changed.
    CheckAuthorization,
}

struct FollowerLink {
    follower: AuthorizedFollower,
    groups: Vec<GroupId>,
    token: Token,
    connection: Connection,
    quota: QueueQuota,
    expires_at: Timestamp,
    error: Option<LinkError>,
}

/// Whether `tls_key` was an operator's and is not one in the latest committee.
fn is_retired_key(chain: &CommitteeChain, tls_key: PublicKey) -> bool {
    let has_key =
        |committee: &Committee| committee.operators.iter().any(|seat| seat.tls_key == tls_key);
    let committees = chain.list_committees(chain.epoch()).expect("the latest epoch is known");
    committees.iter().any(has_key) && !has_key(chain.latest())
}

/// Reads `followers.toml` again. Without the file, no follower is authorized. A successor's entry
/// can outlast its seat, so a retired key is never authorized.
pub(crate) fn reload_followers(shared: &Shared) -> Result<(), ConfigError> {
    let mut followers = qcx_config::load_followers(&shared.config.genesis_file)?;
    let chain = shared.identity.committees.get_chain();
    followers.retain(|follower| !is_retired_key(&chain, follower.tls_key));
    if followers != shared.authorized_followers.load() {
        tracing::info!(follower_count = followers.len(), "the authorized followers changed");
        shared.authorized_followers.store(followers);
        shared.followers.push(FollowerCommand::CheckAuthorization, &mut Default::default());
    }
    Ok(())
}

pub(crate) fn run_follower_thread(
    shared: &Shared,
    mut inbox: Inbox<FollowerCommand>,
) -> Result<(), NodeError> {
    let (mut links, mut last_token) = (Vec::<FollowerLink>::new(), Token(0));
    let registry = inbox.poller.registry().try_clone()?;
    let dropped_count = shared.metrics.register_followers();
    while !shared.lifecycle.is_stopped() {
        let deadlines = links.iter().map(|link| {
            if link.connection.is_readable() { Timestamp::ZERO } else { link.expires_at }
        });
        inbox.wait(deadlines.min())?;
        for link in &mut links {
            let events = inbox.poller.events().filter(|event| event.token() == link.token);
            events.for_each(|event| link.connection.handle_event(event));
            link.run_step(|link| link.receive_requests(shared));
        }
        let previous = (links.len(), last_token);
        for command in inbox.drain() {
            match command {
                FollowerCommand::Send(follower, group, payload) => {
                    for link in links.iter_mut().filter(|link| link.carries(follower, &[group])) {
                        link.run_step(|link| Ok(link.connection.queue_frame(&payload)?));
                    }
                }
                FollowerCommand::Adopt(follower, groups, connection) => {
                    for link in
                        links.iter_mut().filter(|link| link.carries(follower.tls_key, &groups))
                    {
                        link.error = Some(LinkError::Replaced);
                    }
                    last_token.0 += 1;
                    let mut link = FollowerLink {
                        follower,
                        groups,
                        token: last_token,
                        connection: *connection,
                        quota: QueueQuota::new(MAX_QUEUED_BYTES, dropped_count.clone()),
                        expires_at: shared.clock.now() + SILENCE_TIMEOUT,
                        error: None,
                    };
                    link.run_step(|link| link.open_session(shared, &registry));
                    links.push(link);
                }
                FollowerCommand::CheckAuthorization => {
                    links.iter_mut().for_each(|link| link.run_step(|link| link.check_key(shared)));
                }
            }
        }
        links.retain_mut(|link| {
            link.run_step(|link| Ok(link.connection.flush()?));
            let Some(error) = &link.error else { return true };
            tracing::warn!(follower = link.follower.name, %error, "follower disconnected");
            false
        });
        if (links.len(), last_token) != previous {
            let names = BTreeSet::from_iter(links.iter().map(|link| link.follower.name.clone()));
            shared.connected_followers.store(names);
        }
    }
    Ok(())
}

impl FollowerLink {
    /// Does nothing after an error.
    fn run_step(&mut self, step: impl FnOnce(&mut Self) -> Result<(), LinkError>) {
        if self.error.is_none() {
            self.error = step(self).err();
        }
    }

    fn carries(&self, follower: FollowerId, groups: &[GroupId]) -> bool {
        self.follower.tls_key == follower && groups.iter().any(|group| self.groups.contains(group))
    }

    fn check_key(&self, shared: &Shared) -> Result<(), LinkError> {
        shared.find_follower(self.follower.tls_key).map(drop).ok_or(LinkError::Unauthorized)
    }

    fn open_session(&mut self, shared: &Shared, registry: &Registry) -> Result<(), LinkError> {
        self.check_key(shared)?;
        let queued_bytes = shared.config.network.max_peer_unsent_bytes;
        self.connection.set_limits(ConnectionLimits {
            max_frame_bytes: MAX_REQUEST_BYTES,
            max_unsent_bytes: queued_bytes.saturating_add(MAX_PEER_FRAME_BYTES),
        });
        (self.connection.register(registry, self.token))
            .map_err(qcx_transport::TransportError::from)?;
        tracing::info!(follower = self.follower.name, groups = ?self.groups, "follower connected");
        Ok(self.connection.queue_message(&(PeerVersions::OWN, &self.groups))?)
    }

    fn receive_requests(&mut self, shared: &Shared) -> Result<(), LinkError> {
        let now = shared.clock.now();
        if !self.connection.is_readable() || self.connection.receive(READ_BYTES)? == 0 {
            return if now < self.expires_at { Ok(()) } else { Err(LinkError::TimedOut) };
        }
        self.expires_at = now + SILENCE_TIMEOUT;
        let (mut router, mut has_heartbeat) = (Router::new(shared, Lane::Bulk), false);
        while let Some(frame) = self.connection.next_frame()? {
            has_heartbeat |= frame.is_empty();
            let Some(((group, message), _)) = decode_frame(frame)? else { continue };
            if !self.groups.contains(&group) {
                return Err(LinkError::UnexpectedGroup(group));
            }
            // The height of a replica that is cut off or behind would make the follower look current.
            let is_ignored =
                matches!(message, PeerMessage::Follower(FollowerMessage::Probe { .. }))
                    && !is_group_serving(shared, group);
            if !is_ignored && let Some(permit) = self.quota.create_charge(0).acquire_permit() {
                let input = message.into_follower_request(self.follower.tls_key);
                router.deliver_input(group, input, Some(permit));
            }
        }
        if has_heartbeat {
            self.connection.queue_frame(&[])?;
        }
        Ok(())
    }
}
