//! Connections between nodes: one per peer node, channel and lane. The operator with the lower index
//! connects. Each side first sends its versions, followed by a `Hello` or by the accepted groups.
//! Every later frame is a `(GroupId, PeerMessage)` or, if empty, a heartbeat.

mod bulk_thread;
mod followers;
mod handshake;
mod link;
mod links;
mod quota;

pub(crate) use bulk_thread::run_bulk_thread;
pub(crate) use followers::{FollowerCommand, reload_followers, run_follower_thread};
pub(crate) use handshake::{get_max_peer_handshake_count, run_peer_acceptor};
pub(crate) use links::{LinkCommand, PeerLinks, Recipients};
pub(crate) use qcx_replica::stage::Lane;
pub(crate) use quota::{QueueQuota, QuotaPermit};
