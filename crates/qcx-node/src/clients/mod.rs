//! Client connections, from the handshake to the frontend stage.

mod addresses;
mod call_quota;
mod frontend_thread;
mod handshake;
mod read_schedule;
mod request_batch;
mod table;

pub(crate) use frontend_thread::{FrontendCommand, run_frontend_thread};
pub(crate) use handshake::{ClientCapacity, run_client_acceptor};
