//! Arrival logs, and the deterministic merge that turns four committed logs into one fair order.

mod segment;

pub use segment::{Cut, Entry, LogTip, RequestKey, Segment, TipStatement};
