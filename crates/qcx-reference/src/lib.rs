//! The test oracle of qcx. It is written from the matching rules and the wire types, and shares no
//! code with the engine.
//!
//! [`ReferenceShard`] is a plain matcher. [`ClientLog`] records what clients sent and received, and
//! [`check_log`] checks that record against every invariant that a client can observe.

pub mod checker;
pub mod log;
pub mod matcher;

pub use checker::{CheckOptions, CheckReport, Violation, ViolationKind, check_log};
pub use log::{ClientLog, SendInterval};
pub use matcher::{Execution, ReferenceShard};
