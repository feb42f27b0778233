//! What operators do: committee changes, and the recovery from two lost disks.

use crate::{NodeIndex, Simulation};
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::{CommitteeChain, OperatorId};
use std::time::Duration;

impl Simulation {
    /// Replaces the node's committee file. `chain` must keep the node's own keys.
    pub fn submit_committee_changes(&mut self, node: NodeIndex, chain: &CommitteeChain) {
        let node = &mut self.nodes[node];
        node.context.committees.apply_changes(chain.changes()).expect("the chain is verified");
        node.configured_committees = chain.clone();
    }

    /// Restarts the node of the seat that `append_test_change` changed last, with its new key.
    pub fn restart_with_new_key(&mut self, chain: &CommitteeChain, downtime: Duration) {
        let change = &chain.changes().last().expect("the chain has a change").change;
        self.stop_node(change.seat.index(), downtime);
        let node = &mut self.nodes[change.seat.index()];
        node.context.signing_key = derive_test_key("successor", change.epoch.into());
        node.configured_committees = chain.clone();
    }

    /// Makes the node's operator another one than before, which lacks the former sealing keys.
    pub fn erase_sealing_seeds(&mut self, node: NodeIndex) {
        self.nodes[node].stored_sealing_seeds.clear();
    }

    /// Restarts the node as after `qcx recover`.
    pub fn restart_without_peer(&mut self, node: NodeIndex, lost_peer: OperatorId) {
        self.checker.record_recovery(self.nodes[node].context.operator, lost_peer);
        self.stop_node(node, Duration::ZERO);
        self.nodes[node].lost_peer = Some(lost_peer);
    }

    /// Whether each of the two nodes accepts the other's key, as mutual TLS requires.
    pub(crate) fn can_authenticate(&self, first: NodeIndex, second: NodeIndex) -> bool {
        let contexts = [first, second].map(|node| &self.nodes[node].context);
        let [first_chain, second_chain] = contexts.map(|context| context.committees.get_chain());
        contexts.iter().map(|context| context.operator.index()).all(|seat| {
            first_chain.latest().operators[seat].tls_key
                == second_chain.latest().operators[seat].tls_key
        })
    }
}
