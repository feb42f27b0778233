//! Probes every shard with a verified read, which also keeps the list of pairs current.

use crate::error::{ApiResult, GatewayError};
use crate::tasks::Tasks;
use crate::values::{Time, iter_shards};
use parking_lot::Mutex;
use qcx_client::Client;
use qcx_protocol::*;
use serde::Serialize;
use std::sync::Arc;
use std::time::{Duration, Instant};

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
    venue: String,
    cluster_id: Digest,
    epoch: Epoch,
    operators: [OperatorHealth; OPERATOR_COUNT],
    shards: Vec<ShardHealth>,
}

pub struct HealthMonitor {
    sdk: Client,
    shards: Mutex<Vec<ShardHealth>>,
}

impl HealthMonitor {
    pub fn start(sdk: &Client, tasks: &mut Tasks) -> Arc<Self> {
        let shards = (iter_shards(sdk).zip(&sdk.genesis().shard_groups))
            .map(|(shard, &group)| ShardHealth { shard, group, ..ShardHealth::default() });
        let monitor = Arc::new(Self {
            sdk: sdk.with_timeout(PROBE_TIMEOUT),
            shards: Mutex::new(shards.collect()),
        });
        for shard in iter_shards(sdk) {
            tasks.spawn(monitor.clone().probe_shard(shard));
        }
        monitor
    }

    async fn probe_shard(self: Arc<Self>, shard: ShardId) -> Result<(), GatewayError> {
        loop {
            let started_at = Instant::now();
            let result = self.sdk.get_markets(shard).await;
            {
                let health = &mut self.shards.lock()[usize::from(shard.0)];
                health.status = if result.is_ok() { Status::Healthy } else { Status::Unavailable };
                if let Ok(answer) = result {
                    (health.height, health.sequence) = (answer.height, answer.sequence);
                    health.time = Time(answer.time);
                    health.read_latency_us = started_at.elapsed().as_micros();
                }
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    pub async fn get_health(&self) -> ApiResult<Health> {
        let (status, topology) = (self.sdk.get_status().await?, self.sdk.get_topology().await?);
        let (committee, disconnected) = (status.committee, status.disconnected_nodes);
        let mut shards = self.shards.lock().clone();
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
            venue: self.sdk.genesis().name.clone(),
            cluster_id: committee.cluster_id,
            epoch: committee.epoch,
            operators,
            shards,
        })
    }
}
