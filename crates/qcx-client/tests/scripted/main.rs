//! Tests `ClientCore` against scripted replicas, honest and Byzantine, in simulated time.

const IS_NUMBER_NEW: bool = true;
const IS_SEALED: bool = true;

mod byzantine;
mod call_order;
mod connections;
mod delivery_modes;
mod feeds;
mod followers;
mod group_isolation;
mod guards;
mod markets;
mod overload;
mod parts;
mod random;
mod reads;
mod recovery;
mod sealing;
mod submissions;
mod topology;
mod venue;
