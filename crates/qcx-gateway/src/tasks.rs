//! The gateway's long-running tasks.

use crate::error::GatewayError;
use tokio::task::JoinSet;

/// The gateway stops when one of these tasks ends.
pub type Tasks = JoinSet<Result<(), GatewayError>>;
