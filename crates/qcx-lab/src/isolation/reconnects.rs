//! Idle clients of one node, which log in again with the SDK's backoff when the node restarts.
//!
//! A process may have only 20,000 open files on common hosts. So further clients replace
//! those that have logged in again, and the node never holds more than `CLIENT_COUNT` at once.

use crate::testbed::Testbed;
use crate::testbed::raw_client::LIMITS;
use anyhow::{Context, Result};
use qcx_cluster::Node;
use qcx_protocol::message::{ClientMessage, LoginStatement, NodeMessage};
use qcx_protocol::*;
use qcx_transport::{Clock, Connection, Dialer, Poller, TlsConnector};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

pub const CLIENT_COUNT: usize = 14_000;
const THREAD_COUNT: usize = 8;
const MAX_CONNECTS_PER_POLL: usize = 32;
const MAX_WAIT: Duration = Duration::from_millis(100);

struct Target {
    operator: OperatorId,
    address: String,
    connector: TlsConnector,
    cluster_id: Digest,
    /// Logins that the node has processed, over all connections so far.
    login_count: AtomicUsize,
    /// How many more clients connect after the restart, each in exchange for a logged-in one.
    replacement_count: AtomicUsize,
    is_stopped: AtomicBool,
}

pub struct ReconnectingClients {
    target: Arc<Target>,
    threads: Vec<JoinHandle<Result<()>>>,
    /// The clients that log in after the restart.
    total_count: usize,
    restarted_at: Option<Instant>,
    reconnect_time: Option<Duration>,
}

impl ReconnectingClients {
    pub fn start(testbed: &Testbed, operator: OperatorId, scale: u64) -> Result<Self> {
        let (genesis, mut nodes) = (&testbed.cluster.genesis, testbed.client_topology.nodes.iter());
        let node =
            nodes.find(|node| node.operator == operator).context("the operator has no node")?;
        let target = Arc::new(Target {
            operator,
            address: node.client_address.clone(),
            connector: TlsConnector::new(genesis.operators[operator.index()].tls_key, None),
            cluster_id: genesis.compute_cluster_id(),
            login_count: AtomicUsize::new(0),
            replacement_count: AtomicUsize::new(0),
            is_stopped: AtomicBool::new(false),
        });
        let threads = (std::iter::repeat_n(target.clone(), THREAD_COUNT))
            .map(|target| std::thread::spawn(move || run_clients(&target)));
        let total_count = CLIENT_COUNT * scale as usize;
        Ok(Self {
            threads: threads.collect(),
            target,
            total_count,
            restarted_at: None,
            reconnect_time: None,
        })
    }

    /// Restarts the node once every client has logged in, and notes when all have done so again.
    pub fn poll_progress(&mut self, testbed: &mut Testbed) -> Result<()> {
        match (self.restarted_at, self.target.login_count.load(Relaxed).checked_sub(CLIENT_COUNT)) {
            (None, Some(_)) => {
                testbed.control_operator(self.target.operator, Node::kill)?;
                self.target.replacement_count.store(self.total_count - CLIENT_COUNT, Relaxed);
                self.restarted_at = Some(Instant::now());
                testbed.control_operator(self.target.operator, Node::start)?;
            }
            (Some(restarted_at), Some(login_count)) if login_count >= self.total_count => {
                _ = self.reconnect_time.get_or_insert(restarted_at.elapsed())
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the seconds from the node's start to the last login, or infinity.
    pub fn finish(self) -> Result<f64> {
        self.target.is_stopped.store(true, Relaxed);
        for thread in self.threads {
            thread.join().expect("the clients do not panic")?;
        }
        Ok(self.reconnect_time.map_or(f64::INFINITY, |time| time.as_secs_f64()))
    }
}

fn run_clients(target: &Target) -> Result<()> {
    let (clock, client_count) = (Clock::start(), CLIENT_COUNT / THREAD_COUNT);
    let mut poller = Poller::new(clock)?;
    let mut clients = Vec::from_iter((0..client_count).map(|_| {
        let dialer = Dialer::new(target.address.clone(), target.connector.clone(), LIMITS);
        (SecretKey::from_seed(&rand::random()), dialer, None::<Connection>)
    }));
    let mut attempts =
        BinaryHeap::from_iter((0..client_count).map(|index| Reverse((Timestamp::ZERO, index))));
    while !target.is_stopped.load(Relaxed) {
        let now = clock.now();
        for _ in 0..MAX_CONNECTS_PER_POLL {
            let Some(&Reverse((_, index))) = attempts.peek().filter(|next| next.0.0 <= now) else {
                break;
            };
            attempts.pop();
            let (_, dialer, connection) = &mut clients[index];
            let opened = dialer.poll_connect(now)?.context("the node's address is not numeric")?;
            connection.insert(opened).register(poller.registry(), mio::Token(index))?;
        }
        poller.wait(Some(attempts.peek().map_or(now + MAX_WAIT, |next| next.0.0)))?;
        for event in poller.events() {
            let (key, dialer, slot) = &mut clients[event.token().0];
            let Some(connection) = slot else { continue };
            connection.handle_event(event);
            if !exchange_messages(target, key, connection).unwrap_or(false) {
                *slot = None;
                attempts.push(Reverse((dialer.next_attempt_at(), event.token().0)));
            }
        }
    }
    Ok(())
}

/// Returns whether the connection stays open. If not, `key` is that of the next client.
fn exchange_messages(
    target: &Target,
    key: &mut SecretKey,
    connection: &mut Connection,
) -> Result<bool> {
    let mut challenge = None;
    while connection.is_readable() {
        connection.receive(usize::MAX)?;
    }
    while let Some(frame) = connection.next_frame()? {
        match codec::decode(frame)? {
            NodeMessage::Welcome { challenge: received, .. } => challenge = Some(received),
            NodeMessage::Pong { .. } => {
                let decrement = |count: usize| count.checked_sub(1);
                let is_replaced =
                    target.replacement_count.try_update(Relaxed, Relaxed, decrement).is_ok();
                target.login_count.fetch_add(1, Relaxed);
                if is_replaced {
                    *key = SecretKey::from_seed(&rand::random());
                    return Ok(false);
                }
            }
            _ => {}
        }
    }
    if let Some(challenge) = challenge {
        let signature =
            key.sign(&target.cluster_id, &LoginStatement { operator: target.operator, challenge });
        connection.queue_message(&ClientMessage::Login { key: key.public_key(), signature })?;
        // A node answers the ping only after it has verified the login.
        connection.queue_message(&ClientMessage::Ping { call: 0 })?;
    }
    connection.flush()?;
    Ok(true)
}
