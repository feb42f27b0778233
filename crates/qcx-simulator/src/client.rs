//! Drives the SDK's `ClientCore`, and records what it sends and receives.

use crate::node::START_TIME;
use crate::scheduler::{Task, TaskId};
use crate::shard_move::create_topology;
use crate::{Check, GROUP, Simulation};
use qcx_client::*;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::query::{Query, ReadAnswer};
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::transfer::TransferProof;
use qcx_protocol::*;
use qcx_reference::SendInterval;
use rand::RngExt;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Submission {
    pub(crate) client: usize,
    pub(crate) index: usize,
}

#[derive(Clone, Debug)]
pub struct SubmissionRecord {
    pub shard: ShardId,
    pub event: Event,
    pub options: SubmitOptions,
    /// The signer is an API key, or the approvals expire.
    pub may_be_unauthorized: bool,
    pub submitted_at: Duration,
    pub completed_at: Option<Duration>,
    pub result: Option<Result<Execution, SubmissionFailure>>,
}

pub(crate) struct Client {
    pub core: ClientCore,
    pub account: AccountId,
    pub public_key: PublicKey,
    /// Indexed by `SubmissionId`.
    pub submissions: Vec<SubmissionRecord>,
    /// The start time of each unanswered read.
    pub pending_reads: BTreeMap<ReadId, Duration>,
    pub answers: BTreeMap<ReadId, ReadAnswer>,
    pub last_number: u64,
    /// By operator. Replaces the network's `min_delay` on this client's connections.
    pub delays: Option<[Duration; OPERATOR_COUNT]>,
    pub has_crashed: bool,
    /// The highest `expires_at` that the SDK has signed for each shard.
    pub max_expiries: BTreeMap<ShardId, Timestamp>,
    key: KeyId,
    flush_task: Option<TaskId>,
}

impl Client {
    pub fn get_origin(&self, shard: ShardId) -> Origin {
        Origin { shard, account: self.account, key: self.key }
    }
}

impl Simulation {
    /// Connects a client without any state, and returns its index.
    pub(crate) fn add_client(&mut self, account: AccountId) -> usize {
        self.add_client_with_key(account, derive_test_key("account", account.0))
    }

    /// Connects a client that signs for `account` with `secret_key`, and returns its index.
    pub fn add_client_with_key(&mut self, account: AccountId, secret_key: SecretKey) -> usize {
        // Every third client has the first topology, and learns of the added groups from the nodes.
        let is_outdated = self.clients.len() % 3 == 1;
        let topology = create_topology(if is_outdated { &[] } else { &self.config.added_groups });
        let config = ClientConfig { seed: self.rng.random(), ..ClientConfig::default() };
        let mut core =
            ClientCore::new(self.genesis(), &topology, config).expect("the topology is complete");
        let client = self.clients.len();
        self.clients.push(Client {
            account,
            public_key: secret_key.public_key(),
            key: core.add_key(secret_key),
            core,
            submissions: Vec::new(),
            pending_reads: BTreeMap::new(),
            answers: BTreeMap::new(),
            last_number: 0,
            delays: None,
            has_crashed: false,
            max_expiries: BTreeMap::new(),
            flush_task: None,
        });
        for operator in OperatorId::ALL {
            let has_twin = self.nodes.get(OPERATOR_COUNT).is_some_and(|twin| {
                (twin.context.group, twin.context.operator) == (GROUP, operator)
            });
            let node = if has_twin && client % 2 == 1 { OPERATOR_COUNT } else { operator.index() };
            self.open_connection(client, node);
        }
        (OPERATOR_COUNT..topology.nodes.len()).for_each(|node| self.open_connection(client, node));
        client
    }

    /// The clock of `SubmitOptions::deadline`.
    pub fn get_client_time(&self) -> Timestamp {
        START_TIME + self.now()
    }

    pub fn reserve_number(&mut self, client: usize) -> OrderNumber {
        self.clients[client].last_number += 1;
        OrderNumber(self.clients[client].last_number)
    }

    /// Submits `action` under the client's next event number.
    pub fn submit_action(
        &mut self,
        client: usize,
        shard: ShardId,
        action: Action,
        options: SubmitOptions,
    ) -> Submission {
        let number = self.reserve_number(client);
        let options = SubmitOptions { is_number_new: true, ..options };
        self.submit_event(client, shard, Event::new(number, action), options)
    }

    pub fn submit_event(
        &mut self,
        client: usize,
        shard: ShardId,
        event: Event,
        options: SubmitOptions,
    ) -> Submission {
        let origin = self.clients[client].get_origin(shard);
        self.clients[client]
            .core
            .submit_event(origin, event.clone(), options)
            .expect("the event is valid");
        self.record_submission(client, shard, event, options)
    }

    /// Like `submit_event`, for a client whose key may lack the scope. The checks accept a denial.
    pub fn submit_unauthorized_event(
        &mut self,
        client: usize,
        shard: ShardId,
        event: Event,
    ) -> Submission {
        let options = SubmitOptions { is_number_new: true, ..SubmitOptions::default() };
        let submission = self.submit_event(client, shard, event, options);
        self.clients[client].submissions[submission.index].may_be_unauthorized = true;
        submission
    }

    pub(crate) fn record_submission(
        &mut self,
        client: usize,
        shard: ShardId,
        event: Event,
        options: SubmitOptions,
    ) -> Submission {
        let submitted_at = self.now();
        tracing::debug!("client {client} submits {event:?} to shard {shard} with {options:?}");
        self.schedule_flush(client);
        let Client { account, submissions, .. } = &mut self.clients[client];
        let interval = SendInterval { started_at: START_TIME + submitted_at, completed_at: None };
        self.client_log.record_send(interval, shard, *account, &event);
        submissions.push(SubmissionRecord {
            shard,
            event,
            options,
            may_be_unauthorized: false,
            submitted_at,
            completed_at: None,
            result: None,
        });
        Submission { client, index: submissions.len() - 1 }
    }

    pub fn get_record(&self, submission: Submission) -> &SubmissionRecord {
        &self.clients[submission.client].submissions[submission.index]
    }

    pub fn get_client_statistics(&self, client: usize) -> ClientStatistics {
        self.clients[client].core.statistics()
    }

    /// The highest index in the feed of the client's account for which a receipt has arrived.
    pub fn get_confirmed_index(&self, client: usize, shard: ShardId) -> u64 {
        self.checker.get_confirmed_index(shard, self.clients[client].account)
    }

    pub fn start_read(&mut self, client: usize, shard: ShardId, query: Query) -> ReadId {
        self.schedule_flush(client);
        let (now, client) = (self.now(), &mut self.clients[client]);
        let id = client.core.start_read(shard, query, None).expect("the query is valid");
        client.pending_reads.insert(id, now);
        id
    }

    pub(crate) fn schedule_flush(&mut self, client: usize) {
        self.schedule_flush_at(client, self.now());
    }

    fn schedule_flush_at(&mut self, client: usize, time: Duration) {
        let task = self.scheduler.schedule_task(time, Task::FlushClient(client));
        if let Some(replaced) = self.clients[client].flush_task.replace(task) {
            self.scheduler.cancel_task(replaced);
        }
    }

    /// A sealed request can name any shard of its group instead of its own.
    fn list_possible_shards(&self, request: &qcx_protocol::SignedRequest) -> Vec<ShardId> {
        let named = Vec::from_iter(request.iter_part_summaries().map(|part| part.shard));
        if request.get_seal().is_none_or(|seal| seal.is_shard_declared) {
            return named;
        }
        let get_group = |shard| self.genesis().get_group(shard);
        let shards = (0..self.config.shard_count).map(ShardId);
        shards.filter(|&shard| get_group(shard) == get_group(named[0])).collect()
    }

    pub(crate) fn flush_client(&mut self, client: usize) {
        if self.clients[client].has_crashed {
            return;
        }
        let now = self.now();
        self.clients[client].core.flush(START_TIME + now);
        while let Some(output) = self.clients[client].core.pop_output() {
            tracing::debug!("client {client}: {output:?}");
            match output {
                ClientOutput::Send(node, message) => {
                    if let ClientMessage::Submit(request)
                    | ClientMessage::SubmitCopy { request, .. } = &message
                    {
                        let shards = self.list_possible_shards(request);
                        let max_expiries = &mut self.clients[client].max_expiries;
                        for shard in shards {
                            let max_expiry = max_expiries.entry(shard).or_default();
                            *max_expiry = request.expires_at.max(*max_expiry);
                        }
                    }
                    self.send_client_message(client, node, &message)
                }
                ClientOutput::Reconnect(node) => {
                    if let Some(connection) = self.find_connection(client, node) {
                        self.close_connection(connection, Duration::ZERO);
                    }
                }
            }
        }
        while let Some(event) = self.clients[client].core.pop_event() {
            tracing::debug!("client {client}: {event:?}");
            self.record_client_event(client, event);
        }
        let deadline = self.clients[client].core.next_deadline() - START_TIME;
        self.schedule_flush_at(client, deadline.max(now + self.config.max_stage_delay));
    }

    fn record_client_event(&mut self, index: usize, event: ClientEvent) {
        let (now, client) = (self.now(), &mut self.clients[index]);
        let mut record_update = |certified: &CertifiedUpdate| {
            let receipt = certified.to_receipt();
            self.checker.record_confirmed_index(&receipt.update);
            let added_checker = self.added_checkers.get_mut(&receipt.certificate.header.group);
            added_checker.unwrap_or(&mut self.checker).observe_receipt(&receipt);
            self.client_log.record_update(
                index as u32,
                START_TIME + now,
                &receipt.certificate.header,
                &receipt.update,
            );
        };
        match event {
            ClientEvent::Completed(id, result) => {
                if let Ok(execution) = &result {
                    record_update(execution.update());
                    self.statistics.add_count("resubmissions", execution.is_resubmission.into());
                }
                let record = &mut client.submissions[id.0 as usize];
                assert!(record.result.is_none(), "client {index} completed {id:?} twice");
                let transfer = (result.as_ref().ok())
                    .and_then(|execution| TransferProof::from_receipt(&execution.to_receipt()));
                (record.completed_at, record.result) = (Some(now), Some(result));
                if matches!(record.event.action, Action::MoveShards(_)) {
                    self.continue_shard_moves();
                }
                if let Some((destination, proof)) = transfer {
                    self.credit_transfer(index, destination, proof);
                }
            }
            ClientEvent::AccountUpdate(certified) => record_update(&certified),
            ClientEvent::ReadCompleted(id, result) => {
                let answer = *result.expect("a read without a deadline does not time out");
                let started_at = client.pending_reads.remove(&id).expect("a read completes once");
                let group = client.core.list_shard_groups()[usize::from(answer.read.shard.0)];
                let added_checker = self.added_checkers.get_mut(&group);
                added_checker.unwrap_or(&mut self.checker).observe_answer(&answer);
                self.client_log.record_read(
                    index as u32,
                    START_TIME + started_at,
                    START_TIME + now,
                    answer.clone(),
                );
                client.answers.insert(id, answer);
            }
            ClientEvent::NodeFault(node, fault)
                if self.checker.is_honest(OperatorId::ALL[node % OPERATOR_COUNT])
                    && !matches!(fault, NodeFault::Closed(_)) =>
            {
                self.checker.report_violation(
                    Check::FalseAccusation,
                    format!("client {index} reports node {node}: {fault}"),
                );
            }
            ClientEvent::FeedUnauthorized(feed) => {
                self.checker.report_violation(
                    Check::Durability,
                    format!("{feed:?} is no longer registered"),
                );
            }
            _ => {}
        }
    }
}
