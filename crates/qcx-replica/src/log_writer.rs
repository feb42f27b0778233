//! Makes the ordering stage's records durable, with one fsync for all that are queued.

#[derive(Debug)]
pub enum LogInput {}
