//! Executes committed blocks, signs and certifies their headers, and answers reads.

mod interface;

pub use interface::*;
