//! Tests `ClientCore` against scripted replicas, honest and lying, in simulated time.

mod feeds;
mod liars;
mod markets;
mod random;
mod reads;
mod submissions;
mod venue;
