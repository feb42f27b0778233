//! Tests of the frontend and execution stages through their inputs and effects.

mod admission;
mod certification;
mod compaction;
mod execution;
mod execution_harness;
mod fixture;
mod frontend;
mod frontend_harness;
mod lag;
mod overload;
mod proof_privacy;
mod sealed_intake;
mod verification;
mod verification_counts;
mod versions;
