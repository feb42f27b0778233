//! Serves one follower: new batches as they are appended, and old ones as to a peer.

use super::peer_server::PeerServer;
use super::store::BatchStore;
use super::stream_server::StreamServer;
use super::{HistoryConfig, HistoryMessage};
use crate::follower::FollowerMessage;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext};
use qcx_protocol::{Epoch, Height, Timestamp};

/// The follower has the slot of this replica's own operator in `backfill`, and in the effects.
pub struct FollowerServer {
    context: ReplicaContext,
    backfill: PeerServer,
    subscription: StreamServer,
    /// The latest epoch that the follower is known to have.
    known_epoch: Epoch,
    is_probed: bool,
}

impl FollowerServer {
    pub fn new(context: ReplicaContext, config: &HistoryConfig) -> Self {
        Self {
            backfill: PeerServer::new(context.group, config),
            subscription: StreamServer::new(config.chain_bytes_per_second),
            known_epoch: 0,
            is_probed: false,
            context,
        }
    }

    /// Ignores all but requests, so a follower changes nothing in this replica.
    pub fn handle_message(&mut self, message: PeerMessage) {
        match message {
            PeerMessage::History(message) => {
                self.backfill.push_request(self.context.operator, &message);
            }
            PeerMessage::Follower(FollowerMessage::Probe { epoch }) => {
                (self.known_epoch, self.is_probed) = (epoch, true);
            }
            PeerMessage::Follower(FollowerMessage::Subscribe { first_height }) => {
                self.subscription.open_stream(first_height..Height::MAX);
            }
            PeerMessage::Follower(FollowerMessage::Credit { next_height }) => {
                self.subscription.skip_to_height(next_height);
                self.subscription.add_credit(Height::MAX);
            }
            _ => {}
        }
    }

    /// `height` is that of the latest batch. Returns when to call it again.
    pub fn serve_requests(
        &mut self,
        store: &mut BatchStore,
        height: Height,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Option<Timestamp> {
        let ReplicaContext { group, operator, ref committees, .. } = self.context;
        let mut send_message = |message| {
            outbox.push(Effect::SendToPeer(group, operator, PeerMessage::Follower(message)));
        };
        // A new committee precedes its first batch.
        let chain = committees.get_chain();
        if std::mem::take(&mut self.is_probed) || self.known_epoch < chain.epoch() {
            let known_count = std::mem::replace(&mut self.known_epoch, chain.epoch()) as usize;
            let committee_changes = chain.changes().iter().skip(known_count).cloned().collect();
            send_message(FollowerMessage::Progress { height, committee_changes });
        }
        if self.subscription.get_next_height() <= height
            && let Some(HistoryMessage::StreamBatches { first_height, records }) =
                self.subscription.read_response(store, now)
        {
            send_message(FollowerMessage::Batches { first_height, records });
        }
        let has_unsent_batch = self.subscription.get_next_height() <= height;
        let deadline = self.subscription.get_deadline().filter(|_| has_unsent_batch);
        deadline.into_iter().chain(self.backfill.serve_requests(store, now, outbox)).min()
    }
}
