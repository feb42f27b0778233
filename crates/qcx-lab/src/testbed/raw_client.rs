//! A blocking connection to one node of the testbed, for messages that the SDK does not send.

use super::Testbed;
use anyhow::{Result, bail, ensure};
use qcx_protocol::message::{ClientMessage, LoginStatement, MAX_NODE_FRAME_BYTES, NodeMessage};
use qcx_protocol::topology::NodeAddress;
use qcx_protocol::{Digest, Genesis, SecretKey, codec};
use qcx_transport::{Clock, Connection, ConnectionLimits, Poller, TlsConnector};
use std::time::Duration;

pub const LIMITS: ConnectionLimits =
    ConnectionLimits { max_frame_bytes: MAX_NODE_FRAME_BYTES, max_unsent_bytes: usize::MAX };
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(30);
const PING_COUNT: u64 = 25;
/// A frontend delays a read that follows its previous one more closely.
const PING_INTERVAL: Duration = Duration::from_millis(2);

pub struct RawClient {
    pub connection: Connection,
    pub login_statement: LoginStatement,
    poller: Poller,
    clock: Clock,
}

impl RawClient {
    pub fn connect(genesis: &Genesis, node: &NodeAddress) -> Result<Self> {
        let (operator, clock) = (node.operator, Clock::start());
        let connector = TlsConnector::new(genesis.operators[operator.index()].tls_key, None);
        let mut connection = Connection::connect(node.client_address.parse()?, &connector, LIMITS)?;
        let poller = Poller::new(clock)?;
        connection.register(poller.registry(), mio::Token(0))?;
        let login_statement = LoginStatement { operator, challenge: Digest::ZERO };
        let mut client = Self { connection, login_statement, poller, clock };
        let NodeMessage::Welcome { challenge, .. } = client.receive_message()? else {
            bail!("the first message of operator {operator} is not a Welcome");
        };
        client.login_statement.challenge = challenge;
        Ok(client)
    }

    pub fn queue_login(&mut self, cluster_id: &Digest, key: &SecretKey) -> Result<()> {
        let signature = key.sign(cluster_id, &self.login_statement);
        let login = ClientMessage::Login { key: key.public_key(), signature };
        Ok(self.connection.queue_message(&login)?)
    }

    /// Also sends the queued messages.
    pub fn receive_message(&mut self) -> Result<NodeMessage> {
        let deadline = self.clock.now() + RECEIVE_TIMEOUT;
        loop {
            self.connection.flush()?;
            if let Some(frame) = self.connection.next_frame()? {
                return Ok(codec::decode(frame)?);
            }
            ensure!(self.clock.now() < deadline, "the node sent nothing for {RECEIVE_TIMEOUT:?}");
            if !self.connection.is_readable() {
                self.poller.wait(Some(deadline))?;
                self.poller.events().for_each(|event| self.connection.handle_event(event));
            }
            self.connection.receive(MAX_NODE_FRAME_BYTES)?;
        }
    }
}

impl Testbed {
    /// The median time in which a node answers a ping. Operators have the same links as clients.
    pub fn measure_round_trip(&self) -> Result<Duration> {
        let mut round_trips = Vec::new();
        for node in &self.client_topology.nodes {
            let mut client = RawClient::connect(&self.cluster.genesis, node)?;
            for call in 0..PING_COUNT {
                std::thread::sleep(PING_INTERVAL);
                let sent_at = client.clock.now();
                client.connection.queue_message(&ClientMessage::Ping { call })?;
                while !matches!(client.receive_message()?, NodeMessage::Pong { .. }) {}
                round_trips.push(client.clock.now() - sent_at);
            }
        }
        round_trips.sort_unstable();
        Ok(round_trips[round_trips.len() / 2])
    }
}
