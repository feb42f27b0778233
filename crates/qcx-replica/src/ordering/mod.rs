//! Turns admitted requests into committed blocks: arrival log, consensus and the fair merge.

mod interface;

pub use interface::*;
