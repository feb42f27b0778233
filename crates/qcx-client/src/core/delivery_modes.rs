//! Chooses the nodes that send their leaves. The others send only their signatures.
//!
//! Any three signers include one of two chosen operators, so a result waits for no particular node.
//! If that one is Byzantine, the result waits for the other, as it would for a withheld signature.

use super::sessions::Sessions;
use super::types::NodeIndex;
use qcx_protocol::message::{ClientMessage, DeliveryMode};
use qcx_protocol::{Digest, OPERATOR_COUNT, Timestamp};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long all nodes send their leaves after a reconnection, or after leaves were overdue.
const REDUNDANCY_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct DeliveryModes {
    /// This operator and the next one send their leaves. A challenge spreads the clients evenly.
    first_sender: Option<usize>,
    /// The mode of each node's latest session.
    modes: BTreeMap<NodeIndex, DeliveryMode>,
    redundant_until: Timestamp,
}

impl DeliveryModes {
    pub fn on_session_opened(&mut self, now: Timestamp, node: NodeIndex, challenge: Digest) {
        self.first_sender.get_or_insert(usize::from(challenge.0[0]) % OPERATOR_COUNT);
        // A node that has restarted delivers nothing until it has caught up.
        if self.modes.insert(node, DeliveryMode::default()).is_some() {
            self.request_all_leaves(now);
        }
    }

    pub fn request_all_leaves(&mut self, now: Timestamp) {
        self.redundant_until = now + REDUNDANCY_DURATION;
    }

    /// Sends each session whose mode has changed its new mode.
    pub fn update_modes(&mut self, now: Timestamp, sessions: &mut Sessions) {
        let Some(first_sender) = self.first_sender else { return };
        let senders = [first_sender, (first_sender + 1) % OPERATOR_COUNT];
        for (&node, mode) in &mut self.modes {
            let sends_leaves = senders.contains(&sessions.get_operator(node).index())
                || now < self.redundant_until
                || sessions.get_min_session_count(node) < OPERATOR_COUNT;
            let next = if sends_leaves { DeliveryMode::Compact } else { DeliveryMode::Signatures };
            if sessions.has_session(node) && std::mem::replace(mode, next) != next {
                let message = ClientMessage::SetDelivery(next);
                sessions.outputs.push_message([node], message);
            }
        }
    }
}
