//! Connection failures.

/// Every error ends its connection. After `FrameTooLarge`, a last frame can still be sent.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("the remote side closed the connection")]
    Closed,
    #[error("frame has {size} bytes; the limit is {limit}")]
    FrameTooLarge { size: usize, limit: usize },
    #[error("the remote side is not reading: unsent data reached the limit of {limit} bytes")]
    WriteBufferFull { limit: usize },
    #[error("the remote TLS key is not the expected operator's tls_key")]
    UnexpectedKey,
    #[error("TLS error: {0}")]
    Tls(rustls::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl From<rustls::Error> for TransportError {
    fn from(error: rustls::Error) -> Self {
        if error == crate::tls::KEY_MISMATCH { Self::UnexpectedKey } else { Self::Tls(error) }
    }
}
