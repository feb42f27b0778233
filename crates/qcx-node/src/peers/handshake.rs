//! Identifies an incoming peer connection and transfers it to the thread of its channel and lane.

use super::{Lane, LinkCommand};
use crate::NodeError;
use crate::acceptor::{AcceptorSettings, HandshakeError, HandshakePolicy, run_acceptor};
use crate::identity::NodeIdentity;
use crate::mailbox::WakeList;
use crate::shared::{ChannelHandle, Shared};
use mio::net::TcpListener;
use qcx_protocol::rules::{RulesNumber, RulesVersion};
use qcx_protocol::{Digest, Epoch, GroupId, OperatorId};
use qcx_transport::{Connection, ConnectionLimits, TlsAcceptor};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

/// A release keeps the previous release's version in this range, so that operators can upgrade one
/// at a time. A new kind of message needs no new version if a peer may ignore it.
const PEER_PROTOCOL_VERSIONS: RangeInclusive<u32> = 6..=6;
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

    pub fn log_peer(self, peer: OperatorId, lane: Lane) {
        let Self { latest_protocol_version, latest_rules_version, .. } = self;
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
    lane: Lane,
}

impl Hello {
    pub fn new(shared: &Shared, groups: Vec<GroupId>, lane: Lane) -> Self {
        Self { cluster_id: shared.identity.cluster_id, groups, lane }
    }
}

/// Three peers may open both lanes of every group at once.
pub(crate) fn get_max_peer_handshake_count(group_count: usize) -> usize {
    128 + 6 * group_count
}

fn create_tls_acceptor(identity: &NodeIdentity) -> TlsAcceptor {
    let peer_keys = identity.operator.peers().map(|peer| identity.get_tls_key(peer));
    TlsAcceptor::for_peers(&identity.tls, peer_keys.into())
}

pub(crate) fn run_peer_acceptor(shared: &Shared, listener: TcpListener) -> Result<(), NodeError> {
    let policy = PeerPolicy { shared, tls_epoch: shared.identity.committees.get_epoch() };
    let settings = AcceptorSettings {
        listener_name: "peer",
        failure_count: shared.metrics.register_listener("peer"),
        tls: create_tls_acceptor(&shared.identity),
        limits: ConnectionLimits { max_frame_bytes: MAX_HELLO_BYTES, max_unsent_bytes: 0 },
        handshake_timeout: Duration::from_millis(shared.config.network.peer_timeout_ms),
        permits: Default::default(),
        reserved_handshake_count: get_max_peer_handshake_count(shared.groups.len()),
    };
    run_acceptor(shared, listener, settings, policy)
}

struct PeerPolicy<'a> {
    shared: &'a Shared,
    /// The epoch whose keys the TLS configuration accepts.
    tls_epoch: Epoch,
}

impl<'a> HandshakePolicy for PeerPolicy<'a> {
    type Destination = (&'a ChannelHandle, Lane, OperatorId, Vec<GroupId>);

    fn select_destination(
        &mut self,
        connection: &mut Connection,
        _: SocketAddr,
    ) -> Result<Option<Self::Destination>, HandshakeError> {
        let (identity, key) = (&self.shared.identity, connection.get_remote_key());
        let mut peers = identity.operator.peers().into_iter();
        let peer = peers
            .find(|&peer| peer < identity.operator && Some(identity.get_tls_key(peer)) == key)
            .ok_or_else(|| HandshakeError::Refused("the lower operator must connect".into()))?;
        let refuse = |cause| HandshakeError::Refused(format!("operator {peer} sent {cause}"));
        let Some(frame) = connection.next_frame()? else { return Ok(None) };
        let (versions, Hello { cluster_id, groups: offered, lane }) =
            PeerVersions::decode_first_frame(frame).map_err(|error| refuse(error.to_string()))?;
        if cluster_id != identity.cluster_id {
            return Err(refuse(format!(
                "cluster ID {cluster_id}; expected {}",
                identity.cluster_id
            )));
        }
        let Some(handle) = offered.iter().find_map(|&group| self.shared.find_group(group)) else {
            return Err(refuse("only groups that this node does not host".into()));
        };
        versions.log_peer(peer, lane);
        let channel = &self.shared.channels[handle.channel_index];
        let groups = channel.groups.iter().copied().filter(|group| offered.contains(group));
        Ok(Some((channel, lane, peer, groups.collect())))
    }

    fn update_tls(&mut self, tls: &mut TlsAcceptor) {
        let epoch = self.shared.identity.committees.get_epoch();
        if std::mem::replace(&mut self.tls_epoch, epoch) != epoch {
            *tls = create_tls_acceptor(&self.shared.identity);
        }
    }

    fn transfer_connection(
        &self,
        connection: Connection,
        (channel, lane, peer, groups): Self::Destination,
    ) {
        let command = LinkCommand::Adopt(peer, groups, connection);
        channel.send_link_command(lane, command, &mut WakeList::default());
    }
}
