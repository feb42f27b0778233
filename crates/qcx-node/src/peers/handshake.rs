//! Identifies an incoming peer connection and transfers it to the thread of its channel and lane.

use super::{FollowerCommand, Lane, LinkCommand};
use crate::NodeError;
use crate::acceptor::{AcceptorSettings, HandshakeError, HandshakePolicy, run_acceptor};
use crate::mailbox::WakeList;
use crate::shared::{ChannelHandle, Shared};
use mio::net::TcpListener;
use qcx_config::AuthorizedFollower;
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::{Digest, GroupId, OperatorId, PublicKey};
use qcx_transport::{Connection, ConnectionLimits, TlsAcceptor};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

/// A release keeps the previous release's version in this range, so that operators can upgrade one
/// at a time. A new kind of message needs no new version if a peer may ignore it.
const PEER_PROTOCOL_VERSIONS: RangeInclusive<u32> = 6..=7;
const MAX_HELLO_BYTES: usize = 32 * 1024;

/// The start of the first frame in each direction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PeerVersions {
    /// The only field that releases up to 0.3.0 send with the same meaning.
    latest_protocol_version: u32,
    min_protocol_version: u32,
    latest_rules_version: RulesNumber,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum FirstFrameError {
    #[error("an invalid first frame: {0}")]
    Malformed(#[from] postcard::Error),
    #[error(
        "the peer protocol versions {0:?}, none of which is in {PEER_PROTOCOL_VERSIONS:?}. The \
         operator with the earlier release must upgrade"
    )]
    Incompatible(RangeInclusive<u32>),
}

impl PeerVersions {
    pub const OWN: Self = Self {
        latest_protocol_version: *PEER_PROTOCOL_VERSIONS.end(),
        min_protocol_version: *PEER_PROTOCOL_VERSIONS.start(),
        latest_rules_version: RulesNumber(RulesVersion::LATEST.to_number()),
    };

    pub fn record_peer(self, shared: &Shared, groups: &[GroupId], peer: OperatorId, lane: Lane) {
        let Self { latest_protocol_version, latest_rules_version, .. } = self;
        shared.identity.peer_rules.record_report(groups, peer, latest_rules_version);
        let (lane, peer) = (lane.name(), peer.index());
        tracing::info!(lane, peer, latest_protocol_version, %latest_rules_version, "peer versions");
    }

    /// Checks the versions, and decodes the `T` after them. A later release may append fields.
    pub fn decode_first_frame<T: DeserializeOwned>(
        frame: &[u8],
    ) -> Result<(Self, T), FirstFrameError> {
        let (latest, _) = postcard::take_from_bytes(frame)?;
        if latest < Self::OWN.min_protocol_version {
            return Err(FirstFrameError::Incompatible(latest..=latest));
        }
        let (versions, content): (Self, _) = postcard::take_from_bytes(frame)?;
        if versions.min_protocol_version > Self::OWN.latest_protocol_version {
            return Err(FirstFrameError::Incompatible(versions.min_protocol_version..=latest));
        }
        Ok((versions, postcard::take_from_bytes(content)?.0))
    }
}

/// The sender is not named, because its TLS key identifies it.
#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    cluster_id: Digest,
    /// All of one channel.
    groups: Vec<GroupId>,
    purpose: Purpose,
}

/// A successor's key can be a follower's and a peer's at once, so the sender states which it is.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Purpose {
    Consensus,
    Bulk,
    Following,
}

impl Hello {
    pub fn new(shared: &Shared, groups: Vec<GroupId>, lane: Lane) -> Self {
        let purpose = match (&shared.identity.follower, lane) {
            (Some(_), _) => Purpose::Following,
            (None, Lane::Consensus) => Purpose::Consensus,
            (None, Lane::Bulk) => Purpose::Bulk,
        };
        Self { cluster_id: shared.identity.cluster_id, groups, purpose }
    }
}

/// Three peers may open both lanes of every group at once.
pub(crate) fn get_max_peer_handshake_count(group_count: usize) -> usize {
    128 + 6 * group_count
}

fn list_accepted_keys(shared: &Shared) -> Vec<PublicKey> {
    let identity = &shared.identity;
    let peer_keys = identity.operator.peers().map(|peer| identity.get_tls_key(peer));
    let followers = shared.authorized_followers.load().into_iter();
    followers.map(|follower| follower.tls_key).chain(peer_keys).collect()
}

pub(crate) fn run_peer_acceptor(shared: &Shared, listener: TcpListener) -> Result<(), NodeError> {
    let policy = PeerPolicy { shared, accepted_keys: list_accepted_keys(shared) };
    let settings = AcceptorSettings {
        listener_name: "peer",
        failure_count: shared.metrics.register_listener("peer"),
        tls: TlsAcceptor::for_peers(&shared.identity.tls, policy.accepted_keys.clone()),
        limits: ConnectionLimits { max_frame_bytes: MAX_HELLO_BYTES, max_unsent_bytes: 0 },
        handshake_timeout: Duration::from_millis(shared.config.network.peer_timeout_ms),
        permits: Default::default(),
        reserved_handshake_count: get_max_peer_handshake_count(shared.groups.len()),
    };
    run_acceptor(shared, listener, settings, policy)
}

struct PeerPolicy<'a> {
    shared: &'a Shared,
    /// Those of the TLS configuration.
    accepted_keys: Vec<PublicKey>,
}

enum Remote {
    Peer(OperatorId, Lane),
    Follower(AuthorizedFollower),
}

impl PeerPolicy<'_> {
    fn identify_remote(&self, key: Option<PublicKey>, purpose: Purpose) -> Result<Remote, &str> {
        let identity = &self.shared.identity;
        let lane = match purpose {
            Purpose::Consensus => Lane::Consensus,
            Purpose::Bulk => Lane::Bulk,
            Purpose::Following => {
                let follower = key.and_then(|key| self.shared.find_follower(key));
                return follower.map(Remote::Follower).ok_or(
                    "followers.toml does not list the key, or a committee change retired it",
                );
            }
        };
        let mut peers = identity.operator.peers().into_iter();
        let peer =
            peers.find(|&peer| peer < identity.operator && Some(identity.get_tls_key(peer)) == key);
        peer.map(|peer| Remote::Peer(peer, lane)).ok_or("the lower operator must connect")
    }
}

impl<'a> HandshakePolicy for PeerPolicy<'a> {
    type Destination = (&'a ChannelHandle, Remote, Vec<GroupId>);

    fn select_destination(
        &mut self,
        connection: &mut Connection,
        _: SocketAddr,
    ) -> Result<Option<Self::Destination>, HandshakeError> {
        let (identity, key) = (&self.shared.identity, connection.get_remote_key());
        let mut peers = identity.operator.peers().into_iter();
        let sender = (peers.find(|&peer| Some(identity.get_tls_key(peer)) == key))
            .map_or("a follower".to_owned(), |peer| format!("operator {peer}"));
        let refuse = |cause| HandshakeError::Refused(format!("{sender} sent {cause}"));
        let Some(frame) = connection.next_frame()? else { return Ok(None) };
        let (versions, Hello { cluster_id, groups: offered, purpose }) =
            PeerVersions::decode_first_frame(frame).map_err(|error| refuse(error.to_string()))?;
        let remote = (self.identify_remote(key, purpose))
            .map_err(|cause| HandshakeError::Refused(cause.into()))?;
        if cluster_id != identity.cluster_id {
            return Err(refuse(format!(
                "cluster ID {cluster_id}; expected {}",
                identity.cluster_id
            )));
        }
        let Some(handle) = offered.iter().find_map(|&group| self.shared.find_group(group)) else {
            return Err(refuse("only groups that this node does not host".into()));
        };
        let channel = &self.shared.channels[handle.channel_index];
        let groups = channel.groups.iter().copied().filter(|group| offered.contains(group));
        let groups = Vec::from_iter(groups);
        if let Remote::Peer(peer, lane) = remote {
            versions.record_peer(self.shared, &groups, peer, lane);
        }
        Ok(Some((channel, remote, groups)))
    }

    fn update_tls(&mut self, tls: &mut TlsAcceptor) {
        let keys = list_accepted_keys(self.shared);
        if keys != self.accepted_keys {
            *tls = TlsAcceptor::for_peers(&self.shared.identity.tls, keys.clone());
            self.accepted_keys = keys;
        }
    }

    fn transfer_connection(
        &self,
        connection: Connection,
        (channel, remote, groups): Self::Destination,
    ) {
        let wake_list = &mut WakeList::default();
        match remote {
            Remote::Peer(peer, lane) => {
                let command = LinkCommand::Adopt(peer, groups, connection);
                channel.send_link_command(lane, command, wake_list);
            }
            Remote::Follower(follower) => {
                let command = FollowerCommand::Adopt(follower, groups, connection.into());
                self.shared.followers.push(command, wake_list);
            }
        }
    }
}
