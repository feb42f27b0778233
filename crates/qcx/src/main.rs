//! The `qcx` command. `docs/cli.md` is its quick start.

mod arguments;
mod bulk_submission;
mod commands;
mod context;
mod decimals;
mod describe;
mod diagnosis;
mod failure;
mod json_file;
mod listing_names;
mod move_notice;
mod name_reservation;
mod proposal;
mod proposal_arguments;
mod proposal_file;
mod registry;
mod report;
mod rules_activation;
mod session;
mod stored_history;
mod submission;

use clap::{ArgMatches, Args, CommandFactory, Parser};
use failure::{Failure, FailureKind};
use qcx_protocol::OrderNumber;
use std::process::ExitCode;
use submission::EventArguments;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const AFTER_HELP: &str = "\
Quick start:
  qcx cluster up
  qcx deposit 2 BTC --account 1
  qcx deposit 100000 USD --pair BTC-USD --account 2
  qcx order sell 0.5 BTC-USD --price 64000 --account 1
  qcx order buy 0.2 BTC-USD --market --account 2 --receipt fill.json
  qcx verify fill.json
  qcx cluster down

Exit codes:
  0 success                  4 outcome unknown: repeat with the same --id
  1 error                    5 receipt invalid
  2 invalid command line     6 cluster unavailable: not executed
  3 rejected by the venue    7 --id was used for a different event";

/// A sharded exchange matching engine whose fills are certified by 3 of 4 independent operators
#[derive(Parser)]
#[command(name = "qcx", version, after_help = AFTER_HELP, max_term_width = 100)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    context: context::Context,
}

fn main() -> ExitCode {
    let CommandLine { command, context } = match CommandLine::try_parse() {
        Ok(command_line) => command_line,
        Err(error) if error.use_stderr() && std::env::args_os().any(|word| word == "--json") => {
            let failure = Failure::new(FailureKind::Usage, error.to_string());
            return failure::print_error(&failure.into(), true);
        }
        Err(error) => error.exit(),
    };
    match command.run(&context) {
        Ok(report) => report.finish(context.is_json),
        Err(mut error) => {
            if let Some(id) = find_event_id(&CommandLine::command().get_matches()) {
                failure::mark_outcome_unknown(&mut error, id);
            }
            failure::print_error(&error, context.is_json)
        }
    }
}

/// Returns the `--id` of a command that has `EventArguments`.
fn find_event_id(matches: &ArgMatches) -> Option<OrderNumber> {
    match matches.subcommand() {
        Some((_, matches)) => find_event_id(matches),
        None => {
            matches
                .try_contains_id(EventArguments::group_id()?.as_str())
                .ok()
                .filter(|&has| has)?;
            matches.get_one("id").copied()
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn argument_definitions_are_consistent() {
        <super::CommandLine as clap::CommandFactory>::command().debug_assert();
    }
}
