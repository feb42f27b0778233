//! Exhaustive searches over the real safety rules, recovery rules and sequencer, with three honest
//! replicas and one that signs anything.

mod anchors;
mod safety;
mod sequencer;
mod verdicts;

const HONEST_COUNT: usize = 3;
