//! The values that cross the boundary.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use qcx_client::{CertifiedUpdate, Execution};
use qcx_protocol::topology::{AddedGroup, FollowerAddress, NodeAddress, Topology};
use qcx_protocol::trade::TradeId;
use qcx_protocol::{GroupId, OperatorId, PublicKey, codec};
use serde::de::DeserializeOwned;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

/// The operator, the groups and the client address of a node.
pub type Node = (usize, Vec<u16>, String);
/// The groups, the client address and the TLS key of a follower.
pub type Follower = (Vec<u16>, String, [u8; 32]);
/// The version, the nodes, each added group with its shards, and the followers.
pub type TopologyValue = (u64, Vec<Node>, Vec<(u16, Vec<u16>)>, Vec<Follower>);
/// An update, and the index of an execution among its records.
pub type ExecutionLocation = (Update, usize);

/// One result of an operation. Python receives the content of the variant.
#[derive(IntoPyObject)]
pub enum Output {
    Encoded(Vec<u8>),
    /// The flag is set if an automatic number belongs to another event, or the number to another bot.
    Execution((ExecutionLocation, bool)),
    /// Like `Execution`, unless the number has not executed.
    Lookup((Option<(ExecutionLocation, bool)>,)),
    Transfer((ExecutionLocation, Option<ExecutionLocation>)),
    /// The feed index, the update's time, the header's time and the encoded changes.
    MarketUpdate((u64, u64, u64, Vec<u8>)),
    Shard(u16),
    Entered(bool),
    /// Each asset's name, and its available, reserved, in-transit and total amounts as decimals.
    Totals(Vec<(String, Vec<String>)>),
    ConnectionFailures(Vec<String>),
    /// A feed is open, and this is the index of its next update.
    FeedOpened(u64),
}

/// A certified update. Executions that share it have equal handles, so Python decodes it once.
#[pyclass(frozen, eq, hash, module = "qcx._native")]
pub struct Update(Arc<CertifiedUpdate>);

#[pymethods]
impl Update {
    fn encode_receipt(&self) -> Vec<u8> {
        codec::encode(&self.0.to_receipt())
    }
}

impl PartialEq for Update {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Hash for Update {
    fn hash<H: Hasher>(&self, state: &mut H) {
        Arc::as_ptr(&self.0).hash(state);
    }
}

pub fn locate_execution(execution: Execution) -> ExecutionLocation {
    (Update(execution.update().clone()), execution.record_index())
}

pub fn decode_argument<T: DeserializeOwned>(bytes: &[u8]) -> PyResult<T> {
    codec::decode(bytes).map_err(|error| PyValueError::new_err(error.to_string()))
}

pub fn build_topology(
    (version, nodes, added_groups, followers): TopologyValue,
) -> PyResult<Topology> {
    let nodes = nodes.into_iter().map(|(index, groups, client_address)| {
        let operator = *OperatorId::ALL.get(index).ok_or_else(|| {
            PyValueError::new_err(format!("topology has operator {index}, expected 0 to 3"))
        })?;
        let groups = groups.into_iter().map(GroupId).collect();
        Ok(NodeAddress { operator, groups, client_address, peer_address: String::new() })
    });
    let followers = followers.into_iter().map(|(groups, client_address, tls_key)| {
        let groups = groups.into_iter().map(GroupId).collect();
        FollowerAddress { groups, client_address, tls_key: PublicKey(tls_key) }
    });
    let added_groups = added_groups.into_iter().map(|(group, shards)| AddedGroup {
        group: GroupId(group),
        shards: shards.into_iter().map(qcx_protocol::ShardId).collect(),
    });
    let (nodes, added_groups) = (nodes.collect::<PyResult<_>>()?, added_groups.collect());
    Ok(Topology { version, nodes, added_groups, followers: followers.collect() })
}

#[pyfunction]
pub fn format_trade_id(shard: u16, sequence: u64, fill_index: u32) -> String {
    TradeId { shard: qcx_protocol::ShardId(shard), sequence, fill_index }.to_string()
}
