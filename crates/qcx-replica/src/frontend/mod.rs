//! Serves client connections: logins, admission, signature verification and result delivery.
//! A node runs several frontends, and each serves all of the node's groups.

mod admission;
mod config;
mod deferral;
mod delivery;
mod entries;
mod interface;
mod overload;
mod peer_rules;
mod rate;
mod routes;
mod senders;
mod sessions;
mod shard_delays;
mod shedding;
mod stage;
mod verifier;

pub use config::FrontendConfig;
pub use interface::*;
pub use peer_rules::PeerRules;
pub use qcx_engine::KeyChange;
pub use qcx_protocol::rate_limit::RateLimit;
pub use stage::Frontend;
