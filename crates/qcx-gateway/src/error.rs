//! Errors that stop the gateway, and errors that its clients receive.

use crate::values::ReceiptId;
use qcx_client::{ClientError, InputError};
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::query::QueryError;
use serde::Serialize;
use std::net::SocketAddr;
use std::path::PathBuf;

/// A message can quote its request, and waits in memory until the client reads it.
const MAX_MESSAGE_BYTES: usize = 1024;

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(transparent)]
    Config(#[from] qcx_config::ConfigError),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: std::io::Error },
    #[error("cannot open the order store in {path}: {cause}")]
    OpenStore { path: PathBuf, cause: StoreError },
    #[error("the order store failed: {0}")]
    Store(#[from] StoreError),
    #[error(transparent)]
    Task(#[from] tokio::task::JoinError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Database(#[from] fjall::Error),
    #[error(transparent)]
    Log(#[from] qcx_storage::LogError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Decode(#[from] qcx_protocol::codec::DecodeError),
    #[error("it has an earlier format version")]
    Outdated,
    #[error("it has a later format version, or belongs to a venue with another genesis file")]
    WrongIdentity,
    #[error("it is damaged: {0}")]
    Damaged(String),
    #[error(
        "cannot import the client order IDs of qcx 0.1.0 ({0}); start that version's gateway once \
         to repair its store, or move the directory away once no client will repeat those requests"
    )]
    Import(Box<StoreError>),
    #[error("a referenced record is missing")]
    MissingRecord,
    #[error("an update of an account's feed was applied partly")]
    Poisoned,
    #[error("the gateway has pruned the updates of shard {} up to feed_index {}", .0.shard, .0.feed_index)]
    Pruned(ReceiptId),
    #[error(
        "a disaster recovery may have replaced the updates of shard {} from feed_index {} on; pass \
         a current receipt_id as `after`, or 0", .0.shard, .0.feed_index
    )]
    Recovered(ReceiptId),
}

impl StoreError {
    /// Whether the files are at fault, and not the machine or the configuration.
    pub fn is_damage(&self) -> bool {
        use std::io::ErrorKind::*;
        match self {
            Self::Database(
                fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)),
            ) => {
                error.raw_os_error().is_none()
                    || matches!(
                        error.kind(),
                        NotFound | AlreadyExists | InvalidInput | IsADirectory | NotADirectory
                    )
            }
            Self::Database(fjall::Error::Locked | fjall::Error::Poisoned) => false,
            Self::Database(_) | Self::Decode(_) | Self::Damaged(_) | Self::MissingRecord => true,
            _ => false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    Unauthenticated,
    Forbidden,
    NotFound,
    UnknownPair,
    UnknownOrder,
    ClientOrderIdConflict,
    /// The outcome or update is older than the retention period. Nothing was executed again.
    Expired,
    /// The answer needs history that the venue has pruned. The request may have executed.
    Pruned,
    /// The venue executed the request and certified its rejection.
    Rejected,
    Overloaded,
    /// The venue proved that the request did not execute.
    NotExecuted,
    /// No attempt with the request's `deadline`, or with an earlier one, ever executes.
    DeadlineExceeded,
    /// A read failed.
    Unavailable,
    /// The request may have executed.
    Unknown,
}

#[derive(Clone, Debug, Serialize)]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<RejectReason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt_id: Option<ReceiptId>,
    /// See `Completion::duplicate`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub duplicate: bool,
}

pub type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    /// Whether the gateway denies the attempt without a certified outcome. A later attempt with
    /// the same client order ID may then execute.
    pub fn is_refusal(&self) -> bool {
        self.receipt_id.is_none()
            && !matches!(self.code, ErrorCode::Unknown | ErrorCode::Pruned | ErrorCode::Rejected)
    }
}

impl ErrorCode {
    pub fn with_message(self, message: impl ToString) -> ApiError {
        let mut message = message.to_string();
        message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
        ApiError { code: self, message, reason: None, receipt_id: None, duplicate: false }
    }
}

/// For reads. `orders::submission` classifies the errors of submissions.
impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        let code = match error {
            _ if error.is_pruned() => ErrorCode::Pruned,
            ClientError::UnknownPair(_) => ErrorCode::UnknownPair,
            ClientError::TransferRejected { reason, .. } => return reason.into(),
            ClientError::UnknownAsset(_) => ErrorCode::InvalidRequest,
            ClientError::Query(QueryError::Unauthorized) => ErrorCode::Forbidden,
            ClientError::Input(InputError::UnknownShard(_)) => ErrorCode::NotFound,
            _ => ErrorCode::Unavailable,
        };
        code.with_message(error)
    }
}

impl From<RejectReason> for ApiError {
    fn from(reason: RejectReason) -> Self {
        Self { reason: Some(reason), ..ErrorCode::Rejected.with_message(reason) }
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Pruned(_) | StoreError::Recovered(_) => {
                ErrorCode::Expired.with_message(error)
            }
            _ => ErrorCode::Unknown.with_message(GatewayError::Store(error)),
        }
    }
}
