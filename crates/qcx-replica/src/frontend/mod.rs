//! Serves client connections: logins, admission, signature verification and result delivery.
//! A node runs several frontends, and each serves all of the node's groups.

mod interface;

pub use interface::*;
