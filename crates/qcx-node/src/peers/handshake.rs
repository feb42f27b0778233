//! Identifies an incoming peer connection and transfers it to the thread of its group and lane.

use super::{Lane, LinkCommand};
use crate::NodeError;
use crate::acceptor::{AcceptorSettings, HandshakeError, HandshakePolicy, run_acceptor};
use crate::identity::NodeIdentity;
use crate::mailbox::WakeList;
use crate::shared::{GroupHandle, Shared};
use mio::net::TcpListener;
use qcx_protocol::{Digest, Epoch, GroupId, OperatorId, codec};
use qcx_transport::{Connection, ConnectionLimits, TlsAcceptor};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

const PEER_PROTOCOL_VERSION: u32 = 2;
const MAX_HELLO_BYTES: usize = 256;

/// The sender is not named, because its TLS key identifies it.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Hello {
    protocol_version: u32,
    cluster_id: Digest,
    pub group: GroupId,
    pub lane: Lane,
}

impl Hello {
    pub fn new(shared: &Shared, group: GroupId, lane: Lane) -> Self {
        let cluster_id = shared.identity.cluster_id;
        Self { protocol_version: PEER_PROTOCOL_VERSION, cluster_id, group, lane }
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
        tls: create_tls_acceptor(&shared.identity),
        limits: ConnectionLimits { max_frame_bytes: MAX_HELLO_BYTES, max_unsent_bytes: 0 },
        handshake_timeout: Duration::from_millis(shared.config.network.peer_timeout_ms),
        max_handshake_count: get_max_peer_handshake_count(shared.groups.len()),
    };
    run_acceptor(shared, listener, settings, policy)
}

struct PeerPolicy<'a> {
    shared: &'a Shared,
    /// The epoch whose keys the TLS configuration accepts.
    tls_epoch: Epoch,
}

impl<'a> HandshakePolicy for PeerPolicy<'a> {
    type Destination = (&'a GroupHandle, Lane, OperatorId);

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
        let hello: Hello =
            codec::decode(frame).map_err(|error| refuse(format!("an invalid Hello: {error}")))?;
        if hello.protocol_version != PEER_PROTOCOL_VERSION {
            return Err(refuse(format!(
                "peer protocol version {}; expected {PEER_PROTOCOL_VERSION}. All four operators \
                 must run releases with the same peer protocol",
                hello.protocol_version
            )));
        }
        let expected = Hello::new(self.shared, hello.group, hello.lane);
        if hello != expected {
            return Err(refuse(format!("{hello:?}; expected {expected:?}")));
        }
        match self.shared.find_group(hello.group) {
            Some(handle) => Ok(Some((handle, hello.lane, peer))),
            None => Err(refuse(format!("{hello:?}, but this node does not host that group"))),
        }
    }

    fn update_tls(&mut self, tls: &mut TlsAcceptor) {
        let epoch = self.shared.identity.committees.get_epoch();
        if std::mem::replace(&mut self.tls_epoch, epoch) != epoch {
            *tls = create_tls_acceptor(&self.shared.identity);
        }
    }

    fn transfer_connection(&self, connection: Connection, (handle, lane, peer): Self::Destination) {
        let command = LinkCommand::Adopt(peer, connection);
        handle.send_link_command(lane, command, &mut WakeList::default());
    }
}
