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
pub(crate) struct OutputQueue(VecDeque<QueuedOutput>);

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

    pub fn pop_entry(&mut self) -> Option<QueuedOutput> {
        pop_or_rewind(&mut self.0)
    }

    /// Like `pop_entry`, but stops at a reconnection, which only the core's owner can carry out.
    pub fn pop_message(
        &mut self,
    ) -> Option<(SmallVec<[NodeIndex; OPERATOR_COUNT]>, ClientMessage)> {
        match self.0.pop_front_if(|output| matches!(output, QueuedOutput::Send(..)))? {
            QueuedOutput::Send(nodes, message) => Some((nodes, message)),
            QueuedOutput::Reconnect(_) => None,
        }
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
