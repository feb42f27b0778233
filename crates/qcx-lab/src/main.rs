//! Benchmarks, fault injection and checks for qcx.

mod commands;
mod export;
mod generator;
mod isolation;
mod options;
mod proxy;
mod report;
mod testbed;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> anyhow::Result<()> {
    let command = commands::Command::parse();
    // Each client has a socket per node, which exceeds the usual soft limit of 1,024.
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    command.run()
}
