//! The commands that apply to every shard: halts and the replacement of approvers.

use super::VENUE_ACCOUNT;
use crate::arguments::ShardArguments;
use crate::commands::venue::format_authorities;
use crate::describe::get_variant_name;
use crate::proposal_arguments::ProposalArguments;
use crate::report::{Report, join_values};
use crate::session::Session;
use anyhow::{Result, ensure};
use qcx_protocol::controls::{Authorities, ShardControls};
use qcx_protocol::event::Action;
use qcx_protocol::genesis::Authority;
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::rules::MarketStatus;
use qcx_protocol::{PublicKey, ShardId, Timestamp};
use serde_json::json;
use std::collections::BTreeMap;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Halt trading in every pair. Orders stay in the books, and funds can still move
    ///
    /// A proposal can be approved in advance, with a long --valid-for. It works once.
    Halt {
        /// Still accept cancellations
        #[arg(long = "cancel-only")]
        is_cancel_only: bool,
        #[command(flatten)]
        scope: ScopeArguments,
    },
    /// End a halt of the venue that was proposed earlier. Each pair returns to its own status
    Resume(ScopeArguments),
    /// Show the venue's status, and its current custodians and administrators
    Status(ShardArguments),
    /// Replace the administrators' keys, with the approval of the current and the new ones
    SetAdministrators(AuthorityArguments),
    /// Replace the custodians' keys, with the approval of the current and the new ones
    SetCustodians(AuthorityArguments),
}

#[derive(clap::Args)]
pub struct ScopeArguments {
    /// Change only this shard [default: every shard]
    #[arg(long)]
    shard: Option<ShardId>,
    #[command(flatten)]
    proposal: ProposalArguments,
}

#[derive(clap::Args)]
pub struct AuthorityArguments {
    /// All public keys after the change, including those that stay, separated by commas
    #[arg(value_name = "PUBLIC_KEY", value_delimiter = ',', required = true)]
    keys: Vec<PublicKey>,
    /// How many of them must approve an event
    #[arg(long, value_name = "COUNT")]
    threshold: u8,
    #[command(flatten)]
    scope: ScopeArguments,
}

impl AuthorityArguments {
    fn create_authority(&self) -> Result<Box<Authority>> {
        let authority = Authority { threshold: self.threshold, keys: self.keys.clone() };
        ensure!(authority.is_valid(), RejectReason::InvalidAuthority);
        Ok(Box::new(authority))
    }
}

pub fn run(session: &Session, command: Command) -> Result<Report> {
    let proposed_at = Timestamp::ZERO;
    let (action, ScopeArguments { shard, proposal }) = match command {
        Command::Status(shards) => return show_status(session, &shards.resolve_shards(session)?),
        Command::Halt { is_cancel_only, scope } => {
            let status =
                if is_cancel_only { MarketStatus::CancelOnly } else { MarketStatus::Halted };
            (Action::SetVenueStatus { status, proposed_at }, scope)
        }
        Command::Resume(scope) => {
            (Action::SetVenueStatus { status: MarketStatus::Open, proposed_at }, scope)
        }
        Command::SetAdministrators(arguments) => {
            let authority = arguments.create_authority()?;
            (Action::SetAdministrators { authority, proposed_at }, arguments.scope)
        }
        Command::SetCustodians(arguments) => {
            let authority = arguments.create_authority()?;
            (Action::SetCustodians { authority, proposed_at }, arguments.scope)
        }
    };
    let shards = ShardArguments { pair: None, shard }.resolve_shards(session)?;
    proposal.propose_in_shards(session, &shards, VENUE_ACCOUNT, action)
}

/// The text has one section for all shards that agree.
fn show_status(session: &Session, shards: &[ShardId]) -> Result<Report> {
    let (mut rows, mut shards_by_text) = (Vec::new(), BTreeMap::<String, Vec<ShardId>>::new());
    for (&shard, controls) in shards.iter().zip(session.fetch_controls(shards)?) {
        let ShardControls {
            venue_status,
            authorities: Authorities { custodians, administrators },
            ..
        } = controls;
        let mut text = format!("Status: {}", get_variant_name(&venue_status));
        text += &format_authorities(&custodians, &administrators);
        shards_by_text.entry(text).or_default().push(shard);
        rows.push(json!({
            "shard": shard,
            "status": venue_status,
            "custodians": custodians,
            "administrators": administrators,
        }));
    }
    let sections = shards_by_text
        .iter()
        .map(|(text, shards)| format!("Shards: {}\n{text}", join_values(shards)));
    Ok(Report::new(Vec::from_iter(sections).join("\n\n"), json!({"shards": rows})))
}
