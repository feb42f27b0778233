//! What the history stage receives.

use crate::ConnectionId;
use crate::execution::CertifiedBatch;
use qcx_protocol::message::{CallId, Lookup};
use qcx_protocol::{Height, OperatorId};
use serde::{Deserialize, Serialize};

#[derive(Debug)]
pub enum HistoryInput {
    /// From execution, in height order. Heights repeat after a restart and skip after an install.
    Append(Box<CertifiedBatch>),
    /// From execution, authorized. The answer covers at least the batches up to `executed_height`.
    Lookup {
        connection: ConnectionId,
        call: CallId,
        lookup: Lookup,
        executed_height: Height,
    },
    /// From ordering. The answer, a few MiB at most, is `OrderingMessage::Chain` to a peer or
    /// `OrderingInput::LocalChain` if `requester` is this replica.
    ReadChain {
        requester: OperatorId,
        first_height: Height,
    },
    /// From execution, for a peer. The answer is `ExecutionMessage::Headers` with consecutive
    /// certificates from `first_height`, up to `last_height` at most.
    ReadCertificates {
        requester: OperatorId,
        first_height: Height,
        last_height: Height,
    },
    Peer(OperatorId, HistoryMessage),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HistoryMessage {}
