//! Non-blocking framed TLS 1.3 connections, and the primitives of an event loop that drives them.
//!
//! A frame is a 4-byte little-endian length and that many bytes. Each side is identified by the
//! Ed25519 key of a self-signed certificate; names, dates and issuers are ignored.
//!
//! One iteration of an event loop:
//! 1. [`Poller::wait`], and [`Connection::handle_event`] for each event.
//! 2. [`Connection::receive`], and [`Connection::next_frame`] until it returns `None`.
//! 3. [`Connection::queue_message`] for each message, and one [`Connection::flush`].
//!
//! Readiness is edge-triggered: the loop must not sleep while [`Connection::is_readable`] is true
//! for a connection that it intends to read.

mod clock;
mod connection;
mod dialer;
mod error;
mod frame_buffer;
mod pacer;
mod peeked_records;
mod poller;
mod send_queue;
mod tls;

pub use clock::Clock;
pub use connection::{Connection, ConnectionLimits, enable_timestamps};
pub use dialer::Dialer;
pub use error::TransportError;
pub use pacer::ReadPacer;
pub use poller::{Poller, has_pending_events};
pub use send_queue::SharedFrame;
pub use tls::{TlsAcceptor, TlsConnector, TlsIdentity};
