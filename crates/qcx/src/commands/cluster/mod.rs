pub mod status;
pub mod up;

use crate::context::Context;
use crate::report::Report;
use anyhow::Result;
use serde_json::json;

/// Start, inspect or stop a cluster of node processes on this machine
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Up(up::Arguments),
    Status(status::Arguments),
    /// Stop all nodes. The directory keeps the data for the next `qcx cluster up`
    Down,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    match arguments.command {
        Command::Up(arguments) => up::run(context, arguments),
        Command::Status(arguments) => status::run(context, arguments),
        Command::Down => {
            context.open_local_cluster()?.stop()?;
            let directory = context.cluster_directory.display().to_string();
            let text = format!("Stopped the cluster. Its keys and data remain in {directory}");
            Ok(Report::new(text, json!({"directory": directory})))
        }
    }
}
