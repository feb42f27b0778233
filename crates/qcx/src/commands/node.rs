use crate::context::Context;
use crate::report::Report;
use anyhow::{Result, ensure};
use std::path::PathBuf;

/// Run one operator's node until SIGTERM or SIGINT
///
/// QCX_LOG sets the log filter, such as "debug".
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE", default_value = "node.toml")]
    config_path: PathBuf,
}

pub fn run(_: &Context, arguments: Arguments) -> Result<Report> {
    // The TLS and HTTP libraries panic at such a time. Linux cannot step the clock to it later.
    ensure!(std::time::UNIX_EPOCH.elapsed().is_ok(), "the wall clock is before 1970; correct it");
    qcx_node::run(qcx_node::load_config(&arguments.config_path)?)?;
    Ok(Report::default())
}
