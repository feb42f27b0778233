//! Runs the scripted tests with the default `SubmitOptions`, for numbers that may be used, in a
//! venue that does not seal.

const IS_NUMBER_NEW: bool = false;
const IS_SEALED: bool = false;

mod byzantine;
mod call_order;
mod connections;
mod delivery_modes;
mod feeds;
mod group_isolation;
mod guards;
mod markets;
mod overload;
mod parts;
mod random;
mod reads;
mod recovery;
mod submissions;
mod venue;
