//! What a follower and its sources exchange, besides history and checkpoint messages.

use super::VerifiedRecords;
use crate::{Effect, Outbox};
use bytes::Bytes;
use qcx_protocol::committee::CertifiedCommitteeChange;
use qcx_protocol::{Digest, Epoch, Height, OperatorId, PublicKey};
use serde::{Deserialize, Serialize};

/// The follower's TLS key.
pub type FollowerId = PublicKey;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FollowerMessage {
    /// Asks for `Progress`. `epoch` is the latest one that the follower knows.
    Probe { epoch: Epoch },
    /// `height` is that of the source's latest batch. The changes are those after the probe's epoch.
    Progress { height: Height, committee_changes: Vec<CertifiedCommitteeChange> },
    /// Asks for all batches from `first_height` on as `Batches`, and ends any earlier subscription.
    Subscribe { first_height: Height },
    /// Allows one more `Batches`. The follower needs no batch below `next_height`.
    Credit { next_height: Height },
    /// Consecutive records. An empty list ends the subscription: the source lacks `first_height`.
    Batches { first_height: Height, records: Vec<Bytes> },
    /// Asks a replica of an added group for `FinalStateDigest`. It is silent without the states.
    RequestFinalStateDigest,
    /// Of the snapshots from which the source's replica has started.
    FinalStateDigest(Digest),
    /// What remains of a `Progress` whose sender's key the follower does not know. No node sends it.
    CommitteeChanges(Vec<CertifiedCommitteeChange>),
}

#[derive(Debug)]
pub enum FollowerInput {
    Message(OperatorId, FollowerMessage),
    /// From this stage's job.
    Verified(VerifiedRecords),
}

/// Runs `serve`, and sends `follower` the messages that it addresses to a peer.
pub(crate) fn redirect_replies<T>(
    follower: FollowerId,
    outbox: &mut Outbox,
    serve: impl FnOnce(&mut Outbox) -> T,
) -> T {
    let mut effects = Outbox::new();
    let result = serve(&mut effects);
    outbox.extend(effects.into_iter().map(|effect| match effect {
        Effect::SendToPeer(group, _, message) => {
            Effect::SendToFollower(group, Box::new((follower, message)))
        }
        effect => effect,
    }));
    result
}
