//! What operators do: committee changes, and the recovery from lost disks.

use crate::{GROUP, NodeIndex, Simulation};
use qcx_consensus::QuorumCertificate;
use qcx_protocol::testing::{append_test_change, derive_test_key, sign_as_test_committee};
use qcx_protocol::{CommitteeChain, OperatorId, QUORUM};
use qcx_replica::disaster_recovery::{ChainTip, create_anchor_tc, create_anchor_timeout};
use qcx_storage::{Disk, MemoryDisk};
use std::sync::Arc;
use std::time::Duration;

/// No message of the lost chain is in transit after this time.
const DISASTER_DOWNTIME: Duration = Duration::from_secs(1);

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

    /// Restarts the node as after `qcx recover`.
    pub fn restart_without_peer(&mut self, node: NodeIndex, lost_peer: OperatorId) {
        self.checker.record_recovery(self.nodes[node].context.operator, lost_peer);
        self.stop_node(node, Duration::ZERO);
        self.nodes[node].lost_peer = Some(lost_peer);
    }

    /// Replaces the disk of node 0 by `backup` and erases the others. Three operators then run
    /// `qcx disaster-recovery`. Receipts can be lost, so the clients crash. Returns a new client
    /// of the first account.
    pub fn recover_from_backup(&mut self, backup: MemoryDisk) -> usize {
        (0..self.clients.len()).for_each(|client| self.crash_client(client));
        let (mut chain, seats) =
            (CommitteeChain::from_genesis(self.genesis()), &OperatorId::ALL[..QUORUM]);
        for &seat in seats {
            append_test_change(&mut chain, seat);
            self.restart_with_new_key(&chain, DISASTER_DOWNTIME);
        }
        self.stop_node(QUORUM, DISASTER_DOWNTIME);
        for node in &mut self.nodes {
            (node.disk, node.configured_committees) = (MemoryDisk::new(), chain.clone());
        }
        self.nodes[0].disk = backup.clone();
        let backup: Arc<dyn Disk> = Arc::new(backup);
        let tip = ChainTip::read(self.genesis(), GROUP, &backup).expect("the backup is intact");
        let statement = tip.create_anchor_statement(chain.epoch());
        let signatures = sign_as_test_committee(&chain, seats, &statement);
        let certificate = QuorumCertificate { statement, signatures };
        let timeouts = sign_as_test_committee(&chain, seats, &create_anchor_timeout(&statement));
        let tc = create_anchor_tc(&statement, &timeouts);
        for node in &self.nodes[..QUORUM] {
            tip.install_anchor(Arc::new(node.disk.clone()), certificate.clone(), tc.clone())
                .expect("the disk has no fault");
        }
        self.checker.record_disaster(tip.height);
        self.add_client(self.clients[0].account)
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
