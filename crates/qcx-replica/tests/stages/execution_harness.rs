//! Drives the execution stages of four replicas, with a model of history and of the network.

use crate::fixture::*;
use qcx_consensus::BlockId;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::*;
use qcx_replica::checkpoints::CheckpointInput;
use qcx_replica::execution::*;
use qcx_replica::history::HistoryInput;
use qcx_replica::ordering::{CommittedBlock, OrderingSnapshot};
use qcx_replica::{Effect, Outbox, PeerMessage, ReplicaInput, Stage};
use qcx_sequencer::LogTip;
use std::ops::RangeInclusive;
use std::time::Duration;

pub struct TestReplica {
    pub stage: Execution,
    /// Whether messages to and from the peers are delivered.
    pub is_connected: bool,
    pub history: Vec<SignedHeader>,
    /// Every effect but peer messages and appends to history.
    pub effects: Outbox,
    pub sent_message_count: usize,
    deadline: Option<Timestamp>,
}

pub struct ExecutionHarness {
    pub venue: TestVenue,
    pub replicas: [TestReplica; OPERATOR_COUNT],
    now: Timestamp,
    /// Sender, recipient and message.
    in_flight: Vec<(usize, usize, ExecutionMessage)>,
}

pub const MAX_READS_PER_CONNECTION: usize = 100;

pub fn create_stage(venue: &TestVenue, index: usize) -> Execution {
    let config = ExecutionConfig {
        max_waiting_reads_per_connection: MAX_READS_PER_CONNECTION,
        ..ExecutionConfig::default()
    };
    Execution::new(venue.create_replica_context(index), config, None).unwrap()
}

pub fn create_checkpoint_block(height: Height, requests: Vec<SignedRequest>) -> CommittedBlock {
    let (block, cut) = (BlockId::GENESIS, [LogTip::EMPTY; OPERATOR_COUNT]);
    let snapshot = OrderingSnapshot { height, block, cut, ..Default::default() };
    CommittedBlock { snapshot: Some(Box::new(snapshot)), ..create_block(height, requests) }
}

impl ExecutionHarness {
    /// All replicas are ready and connected. Their group has the shards 0 and 2.
    pub fn new() -> Self {
        let venue = TestVenue::new(4, 2);
        let replicas = std::array::from_fn(|index| TestReplica {
            stage: create_stage(&venue, index),
            is_connected: true,
            history: Vec::new(),
            effects: Outbox::new(),
            sent_message_count: 0,
            deadline: None,
        });
        let mut harness = Self { venue, replicas, now: START_TIME, in_flight: Vec::new() };
        (0..OPERATOR_COUNT)
            .for_each(|index| harness.handle_input(index, ExecutionInput::SetReady(true)));
        harness
    }

    /// Restarts the replica from genesis with its history. It is not ready.
    pub fn restart_replica(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        (replica.stage, replica.sent_message_count) = (create_stage(&self.venue, index), 0);
        replica.effects.clear();
        if let Some(header) = replica.history.last().map(|signed| signed.header) {
            self.handle_input(index, ExecutionInput::Stored(header));
        }
    }

    /// Reports that the restarted replica's history could read its first `block_count` blocks.
    pub fn send_stored_headers(&mut self, index: usize, block_count: usize) {
        let headers = self.replicas[index].history[..block_count]
            .iter()
            .map(|signed| (signed.header.height, Vec::new()));
        self.handle_input(index, ExecutionInput::StoredVerdicts(headers.collect()));
    }

    pub fn handle_input(&mut self, index: usize, input: ExecutionInput) {
        let mut outbox = Outbox::new();
        self.replicas[index].stage.handle(input, self.now, &mut outbox);
        self.poll_replica(index, outbox);
    }

    pub fn execute_block(&mut self, indices: &[usize], block: &CommittedBlock) {
        indices
            .iter()
            .for_each(|&index| self.handle_input(index, ExecutionInput::Execute(block.clone())));
    }

    pub fn execute_empty_blocks(&mut self, indices: &[usize], heights: RangeInclusive<Height>) {
        heights.for_each(|height| self.execute_block(indices, &create_block(height, Vec::new())));
    }

    pub fn send_headers(&mut self, sender: usize, recipient: usize, headers: Vec<SignedHeader>) {
        let message = ExecutionMessage::Headers(headers);
        self.handle_input(recipient, ExecutionInput::Peer(OperatorId::ALL[sender], message));
    }

    pub fn sign_header(&self, header: Header, signers: &[usize]) -> SignedHeader {
        let contexts = signers.iter().map(|&index| self.venue.create_replica_context(index));
        let signatures = contexts.map(|context| OperatorSignature {
            operator: context.operator,
            signature: context.sign(&header),
        });
        SignedHeader { header, signatures: signatures.collect() }
    }

    /// Messages take 1 ms. A stage is polled only after an input or at its deadline.
    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now = self.now + Duration::from_millis(1);
            for (sender, recipient, message) in std::mem::take(&mut self.in_flight) {
                self.handle_input(
                    recipient,
                    ExecutionInput::Peer(OperatorId::ALL[sender], message),
                );
            }
            for index in 0..OPERATOR_COUNT {
                while self.replicas[index].deadline.is_some_and(|deadline| deadline <= self.now) {
                    self.poll_replica(index, Outbox::new());
                }
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && self.replicas.iter().all(|replica| replica.deadline.is_none())
    }

    fn poll_replica(&mut self, index: usize, mut outbox: Outbox) {
        self.replicas[index].deadline =
            poll_until_idle(&mut self.replicas[index].stage, self.now, &mut outbox, |input| {
                let ReplicaInput::Execution(input) = input else { panic!("{input:?}") };
                input
            });
        for effect in outbox {
            match effect {
                Effect::Broadcast(_, PeerMessage::Execution(message)) => {
                    for peer in OperatorId::ALL[index].peers() {
                        self.send_message(index, peer, message.clone());
                    }
                }
                Effect::SendToPeer(_, peer, PeerMessage::Execution(message)) => {
                    self.send_message(index, peer, message)
                }
                Effect::Deliver(_, ReplicaInput::History(HistoryInput::Append(batch))) => {
                    batch.certificate.verify_quorum(&self.venue.committee).unwrap();
                    self.replicas[index].history.push(batch.certificate);
                }
                Effect::Deliver(
                    _,
                    ReplicaInput::History(HistoryInput::ReadCertificates {
                        requester,
                        first_height,
                        last_height,
                    }),
                ) => {
                    let stored = (self.replicas[index].history.iter()).filter(|signed| {
                        (first_height..=last_height).contains(&signed.header.height)
                    });
                    self.send_message(
                        index,
                        requester,
                        ExecutionMessage::Headers(stored.cloned().collect()),
                    );
                }
                effect => self.replicas[index].effects.push(effect),
            }
        }
    }

    fn send_message(&mut self, sender: usize, recipient: OperatorId, message: ExecutionMessage) {
        self.replicas[sender].sent_message_count += 1;
        if self.replicas[sender].is_connected && self.replicas[recipient.index()].is_connected {
            self.in_flight.push((sender, recipient.index(), message));
        }
    }
}

impl TestReplica {
    pub fn list_stored_heights(&self) -> Vec<Height> {
        self.history.iter().map(|signed| signed.header.height).collect()
    }

    pub fn list_snapshots(&self) -> Vec<ExecutionSnapshot> {
        let snapshots = self.effects.iter().filter_map(|effect| match effect {
            Effect::Deliver(_, ReplicaInput::Checkpoint(CheckpointInput::Store(snapshot))) => {
                Some(snapshot.execution.clone())
            }
            _ => None,
        });
        snapshots.collect()
    }

    pub fn find_halt_message(&self) -> Option<&str> {
        self.effects.iter().find_map(|effect| match effect {
            Effect::Halt(message) => Some(message.as_str()),
            _ => None,
        })
    }
}
