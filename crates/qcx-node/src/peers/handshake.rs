//! Identifies an incoming peer connection and transfers it to the thread of its channel and lane.

use super::{Lane, LinkCommand};
use crate::NodeError;
use crate::acceptor::{AcceptorSettings, HandshakeError, HandshakePolicy, run_acceptor};
use crate::identity::NodeIdentity;
use crate::mailbox::WakeList;
use crate::shared::{ChannelHandle, Shared};
use mio::net::TcpListener;
use qcx_protocol::{Digest, Epoch, GroupId, OperatorId, codec};
use qcx_transport::{Connection, ConnectionLimits, TlsAcceptor};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

const PEER_PROTOCOL_VERSION: u32 = 5;
const MAX_HELLO_BYTES: usize = 32 * 1024;

/// The sender is not named, because its TLS key identifies it.
#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    protocol_version: u32,
    cluster_id: Digest,
    /// All of one channel.
    groups: Vec<GroupId>,
    lane: Lane,
}

impl Hello {
    pub fn new(shared: &Shared, groups: Vec<GroupId>, lane: Lane) -> Self {
        let cluster_id = shared.identity.cluster_id;
        Self { protocol_version: PEER_PROTOCOL_VERSION, cluster_id, groups, lane }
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
        let describe_error = |error| refuse(format!("an invalid Hello: {error}"));
        // Only the first byte has the same meaning in every version.
        let version: u32 =
            codec::decode(frame.get(..1).unwrap_or_default()).map_err(describe_error)?;
        if version != PEER_PROTOCOL_VERSION {
            return Err(refuse(format!(
                "peer protocol version {version}; expected {PEER_PROTOCOL_VERSION}. All four \
                 operators must run releases with the same peer protocol"
            )));
        }
        let Hello { cluster_id, groups: offered, lane, .. } =
            codec::decode(frame).map_err(describe_error)?;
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
