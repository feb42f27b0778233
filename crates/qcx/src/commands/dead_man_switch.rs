use crate::arguments::{AccountArguments, ShardArguments};
use crate::context::Context;
use crate::describe::format_time;
use crate::report::Report;
use crate::session::Session;
use crate::submission::{BotArguments, SenderArguments};
use anyhow::{Context as _, Result};
use qcx_client::Account;
use qcx_protocol::event::Action;
use serde_json::json;

/// Cancel an account's orders in a shard unless the switch is armed again in time
///
/// With --bot, it is that bot's own switch, and cancels only the orders placed with the same --bot.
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
        #[command(flatten)]
        bot: BotArguments,
    },
    /// Disarm the switch
    Disarm {
        #[command(flatten)]
        shard: ShardArguments,
        #[command(flatten)]
        sender: SenderArguments,
        #[command(flatten)]
        bot: BotArguments,
    },
    /// Show the account's deadline in each shard, and those of its bots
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
    let (timeout_ms, shard, sender, bot) = match arguments.command {
        Command::Arm { timeout_ms, shard, sender, bot } => (Some(timeout_ms), shard, sender, bot),
        Command::Disarm { shard, sender, bot } => (None, shard, sender, bot),
        Command::Status { shard, account } => return show_switches(session, &shard, &account),
    };
    let shard = shard.resolve_shard(session)?;
    sender.submit_action(session, shard, bot.assign_bot(Action::SetDeadManSwitch { timeout_ms }))
}

fn show_switches(
    session: &Session,
    shards: &ShardArguments,
    account: &AccountArguments,
) -> Result<Report> {
    let mut switches = Vec::new();
    for (shard, settings) in account.read_shards(session, shards, Account::get_settings)? {
        switches.push((shard, None, settings.dead_man_deadline));
    }
    for (shard, controls) in account.read_shards(session, shards, Account::get_controls)? {
        let armed = controls.bot_deadlines.into_iter();
        switches.extend(armed.map(|switch| (shard, Some(switch.bot), Some(switch.deadline))));
    }
    switches.sort_unstable();
    let rows = switches.into_iter().map(|(shard, bot, deadline)| {
        let deadline = deadline.map(format_time);
        json!({"shard": shard, "bot": bot, "deadline": deadline})
    });
    Ok(Report::from_rows("switches", &["shard", "deadline", "bot"], rows.collect()))
}
