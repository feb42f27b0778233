//! Refuses a build without overflow checks, in which a wrapped balance could reach a receipt.
//!
//! A published package lacks the workspace's profile. Stable Rust has no `cfg(overflow_checks)`,
//! but Cargo compiles this script with the same setting as the package.

use std::hint::black_box;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    std::panic::set_hook(Box::new(|_| {}));
    if std::panic::catch_unwind(|| black_box(u8::MAX) + 1).is_ok() {
        println!(
            "cargo::error=qcx-engine needs overflow checks. Set overflow-checks = true in the \
             Cargo profile, or CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS=true in the environment."
        );
    }
}
