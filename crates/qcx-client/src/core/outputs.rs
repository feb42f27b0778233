//! The queue of outputs. A message for several nodes is one entry, and the driver encodes it once.

use super::pop_or_rewind;
use super::types::{ClientOutput, NodeIndex};
use qcx_protocol::OPERATOR_COUNT;
use qcx_protocol::message::ClientMessage;
use smallvec::SmallVec;
use std::collections::VecDeque;

pub(crate) enum QueuedOutput {
    /// The list is not empty.
    Send(SmallVec<[NodeIndex; OPERATOR_COUNT]>, ClientMessage),
    Reconnect(NodeIndex),
}

#[derive(Default)]
pub(super) struct OutputQueue(VecDeque<QueuedOutput>);

impl OutputQueue {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push_message(
        &mut self,
        nodes: impl IntoIterator<Item = NodeIndex>,
        message: ClientMessage,
    ) {
        let nodes = SmallVec::from_iter(nodes);
        if !nodes.is_empty() {
            self.0.push_back(QueuedOutput::Send(nodes, message));
        }
    }

    pub fn push_reconnect(&mut self, node: NodeIndex) {
        self.0.push_back(QueuedOutput::Reconnect(node));
    }

    pub fn remove_messages(&mut self, node: NodeIndex) {
        self.0.retain_mut(|output| {
            let QueuedOutput::Send(nodes, _) = output else { return true };
            nodes.retain(|recipient| *recipient != node);
            !nodes.is_empty()
        });
    }

    pub fn remove_reconnects(&mut self, node: NodeIndex) {
        self.0.retain(|output| !matches!(output, QueuedOutput::Reconnect(other) if *other == node));
    }

    pub fn pop_entry(&mut self) -> Option<QueuedOutput> {
        pop_or_rewind(&mut self.0)
    }

    /// Removes the first entry's output for its first node.
    pub fn pop_output(&mut self) -> Option<ClientOutput> {
        if let Some(QueuedOutput::Send(nodes, message)) = self.0.front_mut()
            && nodes.len() > 1
        {
            return Some(ClientOutput::Send(nodes.remove(0), message.clone()));
        }
        self.pop_entry().map(|entry| match entry {
            QueuedOutput::Send(nodes, message) => ClientOutput::Send(nodes[0], message),
            QueuedOutput::Reconnect(node) => ClientOutput::Reconnect(node),
        })
    }
}
