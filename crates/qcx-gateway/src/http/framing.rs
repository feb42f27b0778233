//! The WebSocket protocol of RFC 6455: the opening handshake, the output and the closing handshake.

use super::extractors::{MAX_REQUEST_BYTES, to_invalid_request};
use crate::error::ApiResult;
use crate::quota::{Output, QuotaPermit};
use axum::body::Bytes;
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use futures_util::SinkExt;
use futures_util::stream::SplitSink;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{Instant, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{self, Message};

pub const WEBSOCKET_VERSION: &str = "13";
const PING_INTERVAL: Duration = Duration::from_secs(20);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// A larger message counts towards its client's output limit until it is flushed.
const MAX_UNFLUSHED_BYTES: usize = 64 * 1024;
/// Limits the unread pongs. Messages need tungstenite's `write_buffer_size` and one fragment.
const MAX_WRITE_BUFFER_BYTES: usize = 256 * 1024;
/// tungstenite zeroes its read buffer each time that the connection's task wakes.
const READ_BUFFER_BYTES: usize = 16 * 1024;
const PUBLIC_READ_BUFFER_BYTES: usize = 512;
/// The base64 form of 16 bytes has this many characters before its padding.
const KEY_CHARACTER_COUNT: usize = 22;

pub type WebSocket = WebSocketStream<TokioIo<Upgraded>>;

/// JSON messages of one subscription. The permits are released when they have been written.
pub struct Delivery {
    pub texts: Vec<Bytes>,
    pub _output_permit: Option<QuotaPermit>,
    pub _slot_permit: Option<OwnedSemaphorePermit>,
}

impl From<Output> for Delivery {
    fn from(Output { text, permit }: Output) -> Self {
        Self { texts: vec![text.into()], _output_permit: Some(permit), _slot_permit: None }
    }
}

/// Why a connection ends.
#[derive(Clone, Copy)]
pub enum CloseCause {
    /// The client has sent a Close frame, or the transport has failed.
    ClientClosed,
    ProtocolError,
    InvalidText,
    OversizedMessage,
    AuthenticationTimeout,
    Revoked,
    TooManyConnections,
    Shutdown,
}

impl From<&tungstenite::Error> for CloseCause {
    fn from(error: &tungstenite::Error) -> Self {
        match error {
            tungstenite::Error::Capacity(_) => Self::OversizedMessage,
            tungstenite::Error::Utf8(_) => Self::InvalidText,
            tungstenite::Error::Protocol(_) => Self::ProtocolError,
            _ => Self::ClientClosed,
        }
    }
}

impl From<CloseCause> for CloseFrame {
    fn from(cause: CloseCause) -> Self {
        let (code, reason) = match cause {
            CloseCause::ClientClosed => (CloseCode::Normal, ""),
            CloseCause::ProtocolError => (CloseCode::Protocol, "a frame violates RFC 6455"),
            CloseCause::InvalidText => (CloseCode::Invalid, "a text message is not UTF-8"),
            CloseCause::OversizedMessage => (CloseCode::Size, "a message exceeds the size limit"),
            CloseCause::AuthenticationTimeout => (CloseCode::Policy, "no valid token arrived"),
            CloseCause::Revoked => (CloseCode::Policy, "the client was removed or changed"),
            CloseCause::TooManyConnections => {
                (CloseCode::Again, "the token has too many connections")
            }
            CloseCause::Shutdown => (CloseCode::Away, "the gateway is stopping"),
        };
        Self { code, reason: reason.into() }
    }
}

/// Whether any of the lists in the headers `name` has `expected`.
fn has_token(headers: &HeaderMap, name: HeaderName, expected: &str) -> bool {
    let mut tokens = headers
        .get_all(name)
        .into_iter()
        .flat_map(|list| list.as_bytes().split(|&byte| byte == b','));
    tokens.any(|token| token.trim_ascii().eq_ignore_ascii_case(expected.as_bytes()))
}

fn get_only_value(headers: &HeaderMap, name: HeaderName) -> ApiResult<&[u8]> {
    match Vec::from_iter(headers.get_all(&name))[..] {
        [value] => Ok(value.as_bytes()),
        _ => Err(to_invalid_request(format!("the header {name} is required exactly once"))),
    }
}

/// Checks section 4.2.1, and returns the response that accepts the opening handshake. tungstenite's
/// own check refuses valid lists of options and protocols, and accepts any key.
pub fn accept_handshake(request: &Request) -> ApiResult<Response> {
    let headers = request.headers();
    if request.method() != Method::GET || request.version() < Version::HTTP_11 {
        return Err(to_invalid_request("a WebSocket handshake is a GET request of HTTP/1.1"));
    }
    if !has_token(headers, header::CONNECTION, "upgrade")
        || !has_token(headers, header::UPGRADE, "websocket")
    {
        return Err(to_invalid_request(
            "the headers `Connection: Upgrade` and `Upgrade: websocket` are required",
        ));
    }
    get_only_value(headers, header::HOST)?;
    if get_only_value(headers, header::SEC_WEBSOCKET_VERSION)? != WEBSOCKET_VERSION.as_bytes() {
        return Err(to_invalid_request(format!(
            "Sec-WebSocket-Version is not {WEBSOCKET_VERSION}"
        )));
    }
    let key = get_only_value(headers, header::SEC_WEBSOCKET_KEY)?;
    let characters = key.strip_suffix(b"==").unwrap_or_default();
    let is_base64 = |byte: &u8| byte.is_ascii_alphanumeric() || b"+/".contains(byte);
    if characters.len() != KEY_CHARACTER_COUNT || !characters.iter().all(is_base64) {
        return Err(to_invalid_request("Sec-WebSocket-Key is not the base64 form of 16 bytes"));
    }
    let accept_key = derive_accept_key(key);
    let headers = [
        (header::CONNECTION, "Upgrade"),
        (header::UPGRADE, "websocket"),
        (header::SEC_WEBSOCKET_ACCEPT, &accept_key),
    ];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers).into_response())
}

pub async fn open_socket(stream: Upgraded, is_public: bool) -> WebSocket {
    let buffer_size = if is_public { PUBLIC_READ_BUFFER_BYTES } else { READ_BUFFER_BYTES };
    let config = (WebSocketConfig::default().read_buffer_size(buffer_size))
        .max_write_buffer_size(MAX_WRITE_BUFFER_BYTES)
        .max_frame_size(Some(MAX_REQUEST_BYTES))
        .max_message_size(Some(MAX_REQUEST_BYTES));
    WebSocket::from_raw_socket(TokioIo::new(stream), Role::Server, Some(config)).await
}

pub async fn close_socket(mut socket: WebSocket, cause: CloseCause) {
    let close = async {
        // After the client's Close frame, tungstenite refuses this one and has queued an answer.
        let _ = socket.close(Some(cause.into())).await;
        let _ = socket.flush().await;
        let stream = socket.get_mut();
        stream.shutdown().await?;
        // Closing a socket with unread input would reset it and could discard the Close frame.
        tokio::io::copy(stream, &mut tokio::io::sink()).await
    };
    let _ = timeout(CLOSE_TIMEOUT, close).await;
}

/// The socket's write buffer never shrinks, so a large message is flushed in fragments.
async fn feed_text(
    sink: &mut SplitSink<WebSocket, Message>,
    mut text: Bytes,
) -> tungstenite::Result<()> {
    let (mut kind, is_fragmented) = (Data::Text, text.len() > MAX_UNFLUSHED_BYTES);
    while !text.is_empty() {
        let fragment = text.split_to(text.len().min(MAX_UNFLUSHED_BYTES));
        let opcode = OpCode::Data(std::mem::replace(&mut kind, Data::Continue));
        sink.feed(Message::Frame(Frame::message(fragment, opcode, text.is_empty()))).await?;
        if is_fragmented {
            sink.flush().await?;
        }
    }
    Ok(())
}

/// Ends when the connection fails, or when the reader has ended and every response is written.
pub async fn write_messages(
    sink: &mut SplitSink<WebSocket, Message>,
    mut responses: mpsc::UnboundedReceiver<(Output, Option<OwnedSemaphorePermit>)>,
    mut stream_queue: mpsc::Receiver<Delivery>,
) -> Option<()> {
    let mut pings = tokio::time::interval_at(Instant::now() + PING_INTERVAL, PING_INTERVAL);
    loop {
        let _permits = tokio::select! {
            biased;
            response = responses.recv() => {
                let (Output { text, permit }, bytes) = response?;
                feed_text(sink, text.into()).await.ok()?;
                (Some(permit), bytes)
            }
            Some(Delivery { texts, _output_permit, _slot_permit }) = stream_queue.recv() => {
                for text in texts {
                    feed_text(sink, text).await.ok()?;
                }
                (_output_permit, _slot_permit)
            }
            _ = pings.tick() => {
                sink.feed(Message::Ping(Bytes::new())).await.ok()?;
                (None, None)
            }
        };
        if responses.is_empty() && stream_queue.is_empty() {
            sink.flush().await.ok()?;
        }
    }
}
