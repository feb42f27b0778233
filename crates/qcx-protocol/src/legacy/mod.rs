//! Readers of the formats of earlier releases, which stored data still has.

mod leaf;
pub(crate) mod request;

pub use leaf::*;
