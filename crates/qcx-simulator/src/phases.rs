//! The checks that follow the faults: liveness, convergence, durability and the client record.

use crate::checker::{Replay, require};
use crate::*;
use qcx_client::{Execution, FeedId, SubmissionFailure};
use qcx_protocol::coverage::RarePath;
use qcx_protocol::event::Action;
use qcx_protocol::outcome::{Outcome, SkipCause};
use qcx_protocol::query::{AccountQuery, Query, QueryResult};
use qcx_protocol::{GroupId, Height, OperatorId, ShardId};
use qcx_reference::checker::ExecutedEvent;
use qcx_reference::log::get_event_id;
use qcx_reference::{CheckOptions, check_log};
use qcx_replica::history::decode_batch;
use qcx_storage::HistoryStore;
use rand::seq::SliceRandom;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// On a stable network, an order that reached two honest replicas commits within this time.
pub const LIVENESS_LIMIT: Duration = Duration::from_secs(2);
/// Limits the waits for which no time is promised. It covers several of the SDK's retries.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(20);

impl Simulation {
    /// Whether the event needs later rules than the genesis has, and preceded the receipt of their
    /// activation. Rules version 1 rejects the actions of version 2 instead of skipping them.
    fn may_be_unsupported(&self, record: &SubmissionRecord) -> bool {
        let min_rules = record.event.action.get_min_rules_version().map(|rules| rules.to_number());
        let is_earlier_activation = |other: &SubmissionRecord| {
            matches!(other.event.action, Action::ActivateRules { .. })
                && other.shard == record.shard
                && matches!(&other.result, Some(Ok(it)) if *it.outcome() == Outcome::Applied)
                && other.completed_at.is_some_and(|time| time < record.submitted_at)
        };
        min_rules > Some(self.config.genesis_format_version.max(2))
            && !self
                .clients
                .iter()
                .flat_map(|client| &client.submissions)
                .any(is_earlier_activation)
    }

    fn list_running_honest_nodes(&self, group: GroupId) -> Vec<NodeIndex> {
        let nodes = (0..self.nodes.len()).filter(|&node| {
            self.nodes[node].process.is_some() && self.nodes[node].context.group == group
        });
        nodes.filter(|&node| self.checker.is_honest(self.nodes[node].context.operator)).collect()
    }

    fn describe_nodes(&self) -> String {
        let describe_node = |node| match self.get_status(node) {
            None => format!("\n  node {node}: stopped"),
            Some(NodeStatus { ordering, execution, history, .. }) => format!(
                "\n  node {node}: is_voting {}, view {}, committed {}, certified {}, archived {}, missing_batch_count {}",
                ordering.is_voting,
                ordering.view,
                ordering.committed_height,
                execution.certified_height,
                history.stored_height,
                history.missing_batch_count,
            ),
        };
        format!(
            " at {:?}{}",
            self.now(),
            (0..self.nodes.len()).map(describe_node).collect::<String>()
        )
    }

    /// Requires a receipt for `submission` within `timeout`.
    pub fn wait_for_receipt(
        &mut self,
        submission: Submission,
        timeout: Duration,
    ) -> Result<Execution, Violation> {
        self.run_until(timeout, |simulation| simulation.get_record(submission).result.is_some())?;
        let record = self.get_record(submission);
        record.result.clone().and_then(Result::ok).ok_or_else(|| Violation {
            check: Check::Liveness,
            description: format!(
                "no receipt within {timeout:?} for {record:?}{}",
                self.describe_nodes()
            ),
        })
    }

    /// Sends an order to two honest replicas. Within `LIVENESS_LIMIT`, the client must hold its
    /// receipt, and every request that two honest logs hold now must be sequenced or expired.
    pub fn check_liveness(&mut self) -> Result<(), Violation> {
        let deadline = self.now() + LIVENESS_LIMIT;
        let mut backlog = self.checker.list_pending_requests();
        let mut nodes = self.list_running_honest_nodes(GROUP);
        nodes.shuffle(&mut self.rng);
        let probe =
            self.submit_order(0, nodes.iter().take(2).map(|&node| OperatorId::ALL[node]).collect());
        self.wait_for_receipt(probe, LIVENESS_LIMIT)?;
        let is_drained = self.run_until(deadline - self.now(), |simulation| {
            let pending = simulation.checker.list_pending_requests();
            backlog.retain(|key| pending.contains(key));
            backlog.is_empty()
        })?;
        require!(is_drained, Liveness, "{backlog:?} is not sequenced{}", self.describe_nodes());
        self.statistics.recovery_time = self.now() + LIVENESS_LIMIT - deadline;
        Ok(())
    }

    /// The denial of a retried event is final only when all its requests have expired, which takes
    /// long after shard time has stepped back. Returns zero if any other call is pending.
    fn compute_denial_timeout(&self) -> Duration {
        let mut timeout = Duration::ZERO;
        for (index, client) in
            self.clients.iter().enumerate().filter(|(_, client)| !client.has_crashed)
        {
            let pending: Vec<_> =
                client.submissions.iter().filter(|record| record.result.is_none()).collect();
            if !client.pending_reads.is_empty()
                || !pending
                    .iter()
                    .all(|record| record.may_be_unauthorized || self.may_be_unsupported(record))
            {
                return Duration::ZERO;
            }
            // Each group has its own clock, so an expiry is compared only with its shard's time.
            for record in pending {
                let expiry = client.max_expiries.get(&record.shard).copied().unwrap_or_default();
                let time = self.estimate_shard_time(index, record.shard);
                timeout = timeout.max(expiry + LIVENESS_LIMIT - time);
            }
        }
        timeout
    }

    /// Requires every submission and read to complete.
    pub fn wait_for_clients(&mut self) -> Result<(), Violation> {
        let is_idle = |simulation: &Self| {
            let mut clients = simulation.clients.iter().filter(|client| !client.has_crashed);
            clients.all(|client| {
                client.core.count_pending_submissions() + client.pending_reads.len() == 0
            })
        };
        if !self.run_until(COMPLETION_TIMEOUT, is_idle)? {
            self.run_until(self.compute_denial_timeout(), is_idle)?;
        }
        for (index, client) in self.clients.iter().enumerate() {
            let submission = client.submissions.iter().find(|record| record.result.is_none());
            let reads = &client.pending_reads;
            let is_idle = client.has_crashed || (submission.is_none() && reads.is_empty());
            require!(
                is_idle,
                Liveness,
                "client {index} waits for {submission:?} and {reads:?}{}",
                self.describe_nodes()
            );
        }
        Ok(())
    }

    /// Requires every running honest node to vote, and to hold the certified history of all blocks
    /// that are committed now.
    pub fn wait_for_convergence(&mut self) -> Result<(), Violation> {
        self.list_groups().into_iter().try_for_each(|group| self.wait_for_group_convergence(group))
    }

    fn wait_for_group_convergence(&mut self, group: GroupId) -> Result<(), Violation> {
        let (height, nodes) = (
            self.get_checker_mut(group).get_committed_height(),
            self.list_running_honest_nodes(group),
        );
        let is_current = |NodeStatus { ordering, execution, history, .. }: &NodeStatus| {
            ordering.is_voting
                && execution.certified_height.min(history.stored_height) >= height
                && history.missing_batch_count == 0
        };
        let has_converged = self.run_until(COMPLETION_TIMEOUT, |simulation| {
            nodes.iter().all(|&node| simulation.get_status(node).is_some_and(is_current))
        })?;
        require!(
            has_converged,
            Convergence,
            "a node lacks height {height}{}",
            self.describe_nodes()
        );
        Ok(())
    }

    /// Ends the run with the checks of the whole record. The network must be stable.
    pub fn finish(mut self) -> Result<Statistics, Violation> {
        self.wait_for_clients()?;
        self.audit_accounts()?;
        let groups = self.list_groups().into_iter();
        let heights = BTreeMap::from_iter(
            groups.map(|group| (group, self.get_checker_mut(group).get_committed_height())),
        );
        self.wait_for_convergence()?;
        let mut blocks = self.execution_order.clone();
        blocks.retain(|(group, height)| *height <= heights[group]);
        let max_shard_lag = self.replay_history(&blocks)?;
        let mut last_sequences = BTreeMap::new();
        for group in self.list_groups() {
            self.get_checker_mut(group).check_answer_sequences(&last_sequences)?;
            for shard in (0..self.config.shard_count).map(ShardId) {
                let last = last_sequences.entry(shard).or_default();
                *last = self.get_checker_mut(group).get_last_sequence(shard).max(*last);
            }
            for faulty in OperatorId::ALL {
                if faulty.peers().into_iter().all(|operator| self.checker.is_honest(operator)) {
                    let count = self.get_checker_mut(group).fair_order.check_order(faulty)?;
                    self.statistics.add_count("fair-order checks", count);
                }
            }
        }
        let options =
            CheckOptions { collect_events: true, max_shard_lag, ..CheckOptions::default() };
        let report = check_log(self.genesis(), &self.client_log, &options);
        require!(report.violations.is_empty(), ClientRecord, "{}", report.violations[0]);
        self.check_failures(&report.events)?;
        self.statistics.add_count("events", report.event_count);
        self.statistics.add_count("fills", report.fill_count);
        self.statistics.add_count("reads", report.read_count);
        self.statistics.add_count("blocks", self.checker.get_committed_height());
        self.statistics.add_count("simulated milliseconds", self.now().as_millis() as u64);
        for &path in RarePath::ALL {
            let is_reached = self.get_path_count(path) > 0;
            self.statistics.add_count(path.get_counter_name(), is_reached.into());
        }
        Ok(self.statistics)
    }

    /// Replays the batches of `blocks` from the honest nodes' disks. Returns the longest shard lag.
    fn replay_history(&mut self, blocks: &[(GroupId, Height)]) -> Result<Duration, Violation> {
        let nodes = self.list_running_honest_nodes(GROUP);
        let open_store = |&node: &NodeIndex| {
            HistoryStore::open_read_only(Arc::new(self.get_disk(node).copy_contents())).ok()
        };
        let open_stores = |group| {
            (
                group,
                Vec::from_iter(self.list_running_honest_nodes(group).iter().filter_map(open_store)),
            )
        };
        let mut stores = BTreeMap::from_iter(self.list_groups().into_iter().map(open_stores));
        let context = &self.nodes[nodes[0]].context;
        let (mut replay, chain) =
            (Replay::new(&context.genesis, &mut self.statistics), context.committees.get_chain());
        for &(group, height) in blocks {
            // A node finds a corrupt record only when it reads it.
            let batch = (stores.entry(group).or_default().iter_mut())
                .find_map(|store| decode_batch(&store.read_record(height).ok()??).ok());
            let batch = batch.ok_or_else(|| Violation {
                check: Check::Durability,
                description: format!("no honest node has the batch at height {height}"),
            })?;
            let committees = chain.list_committees(batch.certificate.header.epoch);
            replay.check_batch(&batch, committees.expect("the node has converged"))?;
        }
        replay.check_transfers_completed()?;
        Ok(replay.max_lag)
    }

    /// New clients read each account and its whole feed, which must cover every earlier receipt.
    fn audit_accounts(&mut self) -> Result<(), Violation> {
        let auditors: Vec<_> = (0..self.config.client_count)
            .map(|client| self.add_client(self.clients[client].account))
            .collect();
        let mut reads = Vec::new();
        for (client, shard) in self.list_feeds() {
            let (account, key) = (self.clients[client].account, self.clients[client].public_key);
            let query = Query::Account { account, key, query: AccountQuery::Summary };
            let confirmed = self.get_confirmed_index(client, shard);
            let read = self.start_read(auditors[client], shard, query);
            reads.push((auditors[client], shard, read, confirmed));
        }
        self.wait_for_clients()?;
        for (auditor, shard, read, confirmed) in reads {
            let answer = &self.clients[auditor].answers[&read];
            let feed_index = match &answer.result {
                Ok(QueryResult::Summary(summary)) => summary.feed_index,
                _ => 0,
            };
            require!(
                feed_index >= confirmed,
                Durability,
                "feed_index {confirmed} has a receipt, but {answer:?}"
            );
            self.fetch_feed(auditor, shard, feed_index)?;
        }
        Ok(())
    }

    fn fetch_feed(
        &mut self,
        client: usize,
        shard: ShardId,
        last_index: u64,
    ) -> Result<(), Violation> {
        self.subscribe_feed(client, shard);
        let feed = FeedId::Account(shard, self.clients[client].account);
        let is_complete = self.run_until(COMPLETION_TIMEOUT, |simulation| {
            simulation.clients[client].core.get_next_feed_index(feed) > Some(last_index)
        })?;
        require!(
            is_complete,
            Durability,
            "history lacks {feed:?} up to {last_index}{}",
            self.describe_nodes()
        );
        Ok(())
    }

    /// An event that the SDK reported as expired, unauthorized or not sent executes only if it is
    /// submitted again.
    fn check_failures(&mut self, events: &[ExecutedEvent]) -> Result<(), Violation> {
        let mut may_execute = BTreeMap::new();
        for client in &self.clients {
            for record in &client.submissions {
                let failure = record.result.as_ref().and_then(|result| result.as_ref().err());
                let is_expired = matches!(
                    failure,
                    Some(SubmissionFailure::Expired { .. } | SubmissionFailure::NotSent)
                );
                let is_timeout =
                    is_expired || matches!(failure, Some(SubmissionFailure::Unknown { .. }));
                let is_unauthorized = matches!(
                    failure,
                    Some(
                        SubmissionFailure::Unauthorized
                            | SubmissionFailure::InsufficientApprovals { .. }
                    )
                );
                let is_denied =
                    is_unauthorized || failure == Some(&SubmissionFailure::OutcomeInaccessible);
                // After a retry, the SDK cannot exclude that a copy executed under later rules.
                let is_unsupported = self.may_be_unsupported(record)
                    && (is_timeout
                        || failure
                            == Some(&SubmissionFailure::TagRefused(SkipCause::UnsupportedEvent)));
                let is_expected = failure.is_none()
                    || is_unsupported
                    || (is_denied && record.may_be_unauthorized)
                    || (is_timeout && record.options.deadline.is_some());
                require!(is_expected, ClientRecord, "unexpected failure of {record:?}");
                self.statistics.add_count("expired submissions", is_expired.into());
                let id = (record.shard, get_event_id(client.account, &record.event));
                *may_execute.entry(id).or_insert(false) |= !is_expired && !is_unauthorized;
            }
        }
        for executed in events {
            let id = (executed.shard, get_event_id(executed.account, &executed.event));
            require!(
                may_execute.get(&id) != Some(&false),
                ClientRecord,
                "{executed:?} was reported as not executed"
            );
        }
        Ok(())
    }
}
