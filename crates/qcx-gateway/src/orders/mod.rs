//! Order entry for all protocols.
//!
//! 1. `admission` turns a request into an event that carries the client order ID as a tag. A shard
//!    executes a tag at most once, whichever gateway sends it.
//! 2. `submission` sends the event, and confirms every refusal against the account's feed.
//! 3. `feed` receives the account's certified updates, and `tracker` turns them into reports.
//!    Every answer comes from those reports, so none precedes its receipt.
//!
//! The store caches what `tracker` derives. Only the state of FIX sessions exists nowhere else.

mod accounts;
mod admission;
mod cache;
mod changes;
mod command;
mod database;
mod discovery;
mod entry;
mod feed;
mod history;
mod keys;
mod label;
mod mass_cancel;
mod migration;
mod pruning;
mod publication;
mod reads;
mod receipts;
mod report;
mod startup;
mod state;
mod store;
mod submission;
mod tracker;
mod writer;

pub use command::*;
pub use entry::OrderEntry;
pub use feed::ReportStream;
pub use history::{HistoryPosition, HistoryQuery};
pub use keys::{HistoryKind, Key};
pub use receipts::Receipts;
pub use report::*;
