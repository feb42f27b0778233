use crate::arguments::{AccountArguments, ShardArguments};
use crate::context::Context;
use crate::describe::format_time;
use crate::report::Report;
use crate::session::Session;
use crate::submission::SenderArguments;
use anyhow::{Context as _, Result};
use qcx_client::Account;
use qcx_protocol::event::Action;
use serde_json::json;

/// Cancel an account's orders in a shard unless the switch is armed again in time
#[derive(clap::Args)]
#[command(after_help = "Example:\n  qcx dead-man-switch arm 30s --pair BTC-USD --account 1")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Arm the switch, or restart its timer
    Arm {
        /// Consensus time until the orders are cancelled, such as 30s
        #[arg(value_name = "DURATION", value_parser = parse_milliseconds)]
        timeout_ms: u32,
        #[command(flatten)]
        shard: ShardArguments,
        #[command(flatten)]
        sender: SenderArguments,
    },
    /// Disarm the switch
    Disarm {
        #[command(flatten)]
        shard: ShardArguments,
        #[command(flatten)]
        sender: SenderArguments,
    },
    /// Show the deadline in each shard
    Status {
        #[command(flatten)]
        shard: ShardArguments,
        #[command(flatten)]
        account: AccountArguments,
    },
}

fn parse_milliseconds(text: &str) -> Result<u32> {
    let milliseconds = u32::try_from(humantime::parse_duration(text)?.as_millis()).ok();
    milliseconds.filter(|&value| value > 0).context("the range is 1ms to 49days")
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let (timeout_ms, shard, sender) = match arguments.command {
        Command::Arm { timeout_ms, shard, sender } => (Some(timeout_ms), shard, sender),
        Command::Disarm { shard, sender } => (None, shard, sender),
        Command::Status { shard, account } => {
            let rows = account.read_shards(session, &shard, Account::get_settings)?.into_iter().map(|(shard, settings)| {
                json!({"shard": shard, "deadline": settings.dead_man_deadline.map(format_time)})
            });
            return Ok(Report::from_rows("switches", &["shard", "deadline"], rows.collect()));
        }
    };
    let shard = shard.resolve_shard(session)?;
    sender.submit_action(session, shard, Action::SetDeadManSwitch { timeout_ms })
}
