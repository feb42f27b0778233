//! Tests `ClientCore` against scripted replicas, honest and lying, in simulated time.

mod connections;
mod delivery_modes;
mod feeds;
mod liars;
mod markets;
mod overload;
mod parts;
mod random;
mod reads;
mod recovery;
mod submissions;
mod venue;
