//! Tests of everything that verifies or decodes untrusted input.

mod amount;
mod decoders;
mod envelope;
mod fixture;
mod merkle;
mod receipt;
mod sealing_keys;
mod sealing_verdicts;
mod signature;
