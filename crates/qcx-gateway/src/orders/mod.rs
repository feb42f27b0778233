//! Order entry for all protocols.
//!
//! 1. `submission` queues a request, and `dispatch` finds its shard. `admission` turns it into an
//!    event that carries the client order ID as a tag. A shard executes a tag at most once,
//!    whichever gateway sends it. `reservation` extends that to all shards for funds.
//! 2. `batches` sends the events in order, and `results` takes back those that the shard skips.
//!    `refusals` confirms every refusal against the feed.
//! 3. `feed` receives the account's certified updates, and `tracker` turns them into reports.
//!    Every answer comes from those reports, so none precedes its receipt.
//!
//! The store caches what `tracker` derives. Only the state of FIX sessions exists nowhere else.

mod accounts;
mod admission;
mod batches;
mod cache;
mod changes;
mod command;
mod cutoffs;
mod database;
mod discovery;
mod dispatch;
mod end_copies;
mod entry;
mod environment;
mod epochs;
mod expiry_notices;
mod feed;
mod fences;
mod funding;
mod gaps;
mod history;
mod ids;
mod keys;
mod label;
mod large_updates;
mod legacy;
mod mass_cancel;
mod old_outcomes;
mod preparation;
mod pruning;
mod queue;
mod reads;
mod receipts;
mod refusals;
mod report;
mod reservation;
mod reset;
mod results;
#[cfg(test)]
mod simulation;
mod startup;
mod state;
mod store;
mod submission;
mod synchronization;
mod tracker;
mod transit;
mod writer;

pub use admission::check_order_pair;
pub use command::*;
pub use cutoffs::{Cutoff, EarlierOrders};
pub use entry::OrderEntry;
pub use feed::ReportStream;
pub use history::{HistoryPosition, HistoryQuery, SortOrder};
pub use keys::{HistoryKind, Key};
pub use receipts::Receipts;
pub use report::*;
pub use reset::reset_store;
pub use submission::{RequestOptions, check_permissions};
