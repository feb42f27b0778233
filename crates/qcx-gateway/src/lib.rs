//! REST, WebSocket and FIX 4.4 access to a venue, and its web console. `docs/gateway.md` is the
//! manual.
//!
//! The gateway holds account keys and reports only what the SDK has verified. All three protocols
//! share `orders::OrderEntry`.

mod anonymous_connections;
mod clients;
mod config;
mod error;
mod fix;
mod gateway;
mod health;
mod http;
mod listener;
mod listings;
mod market_data;
mod metrics;
mod orders;
mod quota;
mod rate_limiter;
mod reload;
mod services;
mod shared_read;
mod shutdown;
mod stalled_requests;
mod switch_renewals;
mod tasks;
mod values;

pub use config::{
    ClientSection, FixSection, GatewayConfig, PublicSection, TlsSection, create_token_file,
    read_token_file,
};
pub use error::GatewayError;
pub use gateway::Gateway;
pub use orders::reset_store;
