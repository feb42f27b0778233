//! The workload's busiest account, which has earned the most deferral, sends invalid signatures.

use super::Testbed;
use super::raw_client::RawClient;
use anyhow::Result;
use qcx_adversary::{VICTIM_ACCOUNT, corrupt_signature};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::request::Request;
use qcx_protocol::topology::Topology;
use qcx_protocol::*;
use qcx_transport::Clock;
use std::thread::JoinHandle;
use std::time::Duration;

/// Far more than a frontend orders for one account before verification.
const BURST_REQUEST_COUNT: u64 = 1024;

struct SignatureFlood {
    genesis: Genesis,
    topology: Topology,
    key: SecretKey,
}

impl Testbed {
    /// The returned thread floods until it cannot reach a node.
    pub fn start_signature_flood(&self) -> Result<JoinHandle<Result<()>>> {
        let (genesis, topology) = (self.cluster.genesis.clone(), self.client_topology.clone());
        let key = self.derive_account_key(VICTIM_ACCOUNT)?;
        let flood = SignatureFlood { genesis, topology, key };
        Ok(std::thread::spawn(move || {
            loop {
                flood.send_burst()?
            }
        }))
    }
}

impl SignatureFlood {
    fn create_forgery(
        &self,
        cluster_id: &Digest,
        number: u64,
        expires_at: Timestamp,
    ) -> Result<ClientMessage> {
        let market = &self.genesis.markets[0];
        let action = Action::CancelAll { pair: market.pair };
        let request = Request {
            shard: market.shard,
            account: VICTIM_ACCOUNT,
            key: self.key.public_key(),
            after: None,
            expires_at,
            events: vec![Event::new(OrderNumber(number), action)],
            approvals: Vec::new(),
        };
        let request = SignedRequest::sign(request, cluster_id, &self.key)?;
        Ok(ClientMessage::Submit(corrupt_signature(&request)))
    }

    /// Logs in to every node, sends one burst, and waits until the nodes close the connections.
    fn send_burst(&self) -> Result<()> {
        let cluster_id = self.genesis.compute_cluster_id();
        let expires_at = Clock::start().now() + Duration::from_secs(3);
        let forgeries: Vec<_> = (0..BURST_REQUEST_COUNT)
            .map(|number| self.create_forgery(&cluster_id, number, expires_at))
            .collect::<Result<_>>()?;
        let mut clients = Vec::new();
        for node in &self.topology.nodes {
            let mut client = RawClient::connect(&self.genesis, node)?;
            client.queue_login(&cluster_id, &self.key)?;
            for message in &forgeries {
                client.connection.queue_message(message)?;
            }
            clients.push(client);
        }
        clients.retain_mut(|client| client.connection.flush().is_ok());
        for mut client in clients {
            while client.receive_message().is_ok() {}
        }
        Ok(())
    }
}
