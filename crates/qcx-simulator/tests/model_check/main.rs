//! Exhaustive searches over the real safety rules and the real sequencer, with three honest
//! replicas and one that signs anything.

mod safety;
mod sequencer;

const HONEST_COUNT: usize = 3;
