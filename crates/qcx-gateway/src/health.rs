//! Probes every shard with a verified read, which also keeps the list of pairs current.
//!
//! An ordinary read makes an idle group commit blocks, which its nodes store forever. A probe is
//! therefore passive, unless a caller needs listings that are no older than its request.

use crate::error::{ApiResult, GatewayError};
use crate::listings::{ListedMarket, read_listings};
use crate::metrics::METRICS;
use crate::tasks::Tasks;
use crate::values::{Time, iter_shards};
use parking_lot::Mutex;
use qcx_client::Client;
use qcx_protocol::*;
use serde::Serialize;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::watch;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Healthy,
    Degraded,
    #[default]
    Unavailable,
}

#[derive(Clone, Default, Serialize)]
struct ShardHealth {
    shard: ShardId,
    group: GroupId,
    status: Status,
    connected_operators: Vec<OperatorId>,
    /// This and the following fields are from the last successful probe.
    height: Height,
    sequence: Sequence,
    time: Time,
    read_latency_us: u128,
}

#[derive(Serialize)]
struct OperatorHealth {
    operator: OperatorId,
    name: String,
    signing_key: PublicKey,
    status: Status,
    node_count: usize,
    /// One for each node that is not connected.
    errors: Vec<String>,
}

#[derive(Serialize)]
pub struct Health {
    /// The worst status of a shard.
    status: Status,
    /// The gateway's clock, with which it compares a request's `deadline`.
    time: jiff::Timestamp,
    venue: String,
    cluster_id: Digest,
    epoch: Epoch,
    operators: [OperatorHealth; OPERATOR_COUNT],
    shards: Vec<ShardHealth>,
}

impl Health {
    pub fn update_metrics(&self) {
        for ShardHealth { shard, status, connected_operators, .. } in &self.shards {
            let (labels, is_available) = ([shard.to_string()], *status != Status::Unavailable);
            METRICS.shard_availability.with_label_values(&labels).set(is_available.into());
            let operator_count = connected_operators.len() as i64;
            METRICS.connected_operator_counts.with_label_values(&labels).set(operator_count);
        }
    }
}

pub struct Probe {
    health: ShardHealth,
    /// `None` unless the last probe has succeeded.
    pub listings: Option<Vec<ListedMarket>>,
    has_ended: bool,
    /// When the last successful probe that was not passive started.
    listings_read_at: Option<Instant>,
}

pub struct HealthMonitor {
    sdk: Client,
    probes: Vec<watch::Sender<Probe>>,
    /// The shards whose last probe has failed.
    pub unavailable_shards: watch::Sender<BTreeSet<ShardId>>,
    /// Probes are passive once `Probe::listings_read_at` is after this time.
    min_read_time: Mutex<Option<Instant>>,
}

impl HealthMonitor {
    pub fn start(sdk: &Client, tasks: &mut Tasks) -> Arc<Self> {
        let shards = (iter_shards(sdk).zip(&sdk.genesis().shard_groups))
            .map(|(shard, &group)| ShardHealth { shard, group, ..ShardHealth::default() });
        let monitor = Arc::new(Self {
            sdk: sdk.with_timeout(PROBE_TIMEOUT),
            probes: shards
                .map(|health| {
                    watch::Sender::new(Probe {
                        health,
                        listings: None,
                        has_ended: false,
                        listings_read_at: None,
                    })
                })
                .collect(),
            unavailable_shards: Default::default(),
            min_read_time: Mutex::default(),
        });
        for shard in iter_shards(sdk) {
            tasks.spawn(monitor.clone().probe_shard(shard));
        }
        monitor
    }

    pub fn get_probe(&self, shard: ShardId) -> &watch::Sender<Probe> {
        &self.probes[usize::from(shard.0)]
    }

    /// Makes each shard's next probe read its current listings, and returns the time of the request.
    pub fn request_current_listings(&self) -> Instant {
        *self.min_read_time.lock().insert(Instant::now())
    }

    /// Yields the shards that have answered no probe that started after `min_time`, or none at all.
    pub fn iter_unread_shards(&self, min_time: Option<Instant>) -> impl Iterator<Item = ShardId> {
        iter_shards(&self.sdk)
            .filter(move |&shard| self.get_probe(shard).borrow().listings_read_at <= min_time)
    }

    /// Returns the shards that have never answered, once the first probes have ended.
    pub async fn list_unread_shards(&self) -> Vec<ShardId> {
        for probe in &self.probes {
            // The sender is in `self`, so the channel cannot close.
            let _ = probe.subscribe().wait_for(|probe| probe.has_ended).await;
        }
        self.iter_unread_shards(None).collect()
    }

    async fn probe_shard(self: Arc<Self>, shard: ShardId) -> Result<(), GatewayError> {
        let passive_sdk = self.sdk.with_passive_reads();
        loop {
            let started_at = Instant::now();
            // Only a commit proves that an outage has ended.
            let is_passive = self.get_probe(shard).borrow().listings_read_at
                > *self.min_read_time.lock()
                && !self.unavailable_shards.borrow().contains(&shard);
            let result =
                read_listings(if is_passive { &passive_sdk } else { &self.sdk }, shard).await;
            self.unavailable_shards.send_if_modified(|shards| match result {
                Ok(_) => shards.remove(&shard),
                Err(_) => shards.insert(shard),
            });
            self.get_probe(shard).send_modify(
                |Probe { health, listings, has_ended, listings_read_at }| {
                    *has_ended = true;
                    (health.status, *listings) = (Status::Unavailable, None);
                    if let Ok(answer) = result {
                        (health.status, *listings) = (Status::Healthy, Some(answer.value));
                        (health.height, health.sequence) = (answer.height, answer.sequence);
                        if !is_passive {
                            *listings_read_at = Some(started_at);
                        }
                        health.time = Time(answer.time);
                        health.read_latency_us = started_at.elapsed().as_micros();
                    }
                },
            );
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    pub async fn get_health(&self) -> ApiResult<Health> {
        let (status, topology) = (self.sdk.get_status().await?, self.sdk.get_topology().await?);
        let (committee, disconnected) = (status.committee, status.disconnected_nodes);
        let mut shards: Vec<_> =
            self.probes.iter().map(|probe| probe.borrow().health.clone()).collect();
        for (shard, group) in shards.iter_mut().zip(status.shard_groups) {
            shard.group = group;
            let is_connected = |&operator: &OperatorId| {
                let node = topology.find_node(shard.group, operator);
                node.is_some_and(|node| disconnected.iter().all(|(other, _)| other != node))
            };
            shard.connected_operators = OperatorId::ALL.into_iter().filter(is_connected).collect();
            shard.status = shard.status.max(match shard.connected_operators.len() {
                OPERATOR_COUNT => Status::Healthy,
                QUORUM => Status::Degraded,
                _ => Status::Unavailable,
            });
        }
        let operators = OperatorId::ALL.map(|operator| {
            let errors: Vec<_> = (disconnected.iter())
                .filter(|(node, _)| node.operator == operator)
                .map(|(node, cause)| format!("{}: {cause}", node.client_address))
                .collect();
            let nodes = topology.nodes.iter();
            let node_count = nodes.filter(|node| node.operator == operator).count();
            let status = match errors.len() {
                error_count if error_count == node_count => Status::Unavailable,
                0 => Status::Healthy,
                _ => Status::Degraded,
            };
            let member = &committee.operators[operator.index()];
            let (name, signing_key) = (member.name.clone(), member.signing_key);
            OperatorHealth { operator, name, signing_key, status, node_count, errors }
        });
        Ok(Health {
            status: shards.iter().map(|shard| shard.status).max().unwrap_or_default(),
            time: jiff::Timestamp::now(),
            venue: self.sdk.genesis().name.clone(),
            cluster_id: committee.cluster_id,
            epoch: committee.epoch,
            operators,
            shards,
        })
    }
}
