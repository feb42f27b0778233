//! The procedures that operators run while their nodes are stopped. The command line and the
//! simulator both call this library.

pub mod recovery;
pub mod signing_record;
