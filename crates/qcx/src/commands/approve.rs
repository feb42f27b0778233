use super::credit_transfer::{confirm_debit, create_credit};
use crate::context::Context;
use crate::proposal::{Proposal, get_proposal_time_mut, is_restriction};
use crate::proposal_arguments::get_current_time;
use crate::proposal_file::ProposalFile;
use crate::report::{Report, print_notice};
use crate::session::Session;
use anyhow::{Result, ensure};
use qcx_config::KeyFile;
use qcx_protocol::event::Action;
use std::path::PathBuf;
use std::time::Duration;

/// How far consensus time may be ahead of the approver's clock.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(2);

/// Review and sign a proposal as one custodian or administrator, offline
///
/// Needs only <cluster>/genesis.toml. The signature is added to the file. An approval expires with
/// the proposal, or once another event has used its ID. The event executes at most once. Only a
/// proposal of `qcx credit-transfer` needs the cluster, to confirm the debit.
#[derive(clap::Args)]
pub struct Arguments {
    /// A file written with --propose
    #[arg(value_name = "PROPOSAL")]
    proposal_path: PathBuf,
    /// The approver's private key. Without it, the proposal is only shown
    #[arg(long = "key", value_name = "FILE")]
    key_path: Option<PathBuf>,
    /// Sign without asking for confirmation
    #[arg(long = "yes", short = 'y', requires = "key_path")]
    is_confirmed: bool,
}

/// An approval that exists before its `proposed_at` could undo the decisions that are made until then.
fn wait_for_proposal_time(file: &ProposalFile) -> Result<()> {
    let events = file.proposals.iter().map(|proposal| proposal.event.clone());
    let times = (events.filter(|event| !is_restriction(&event.action))).filter_map(|mut event| {
        get_proposal_time_mut(&mut event.action, &mut event.envelope).copied()
    });
    let lead = times.max().unwrap_or_default() - get_current_time();
    ensure!(
        lead <= MAX_CLOCK_LEAD,
        "proposed_at is {} s ahead of this machine's clock; correct the clock, or propose it again",
        lead.as_secs()
    );
    std::thread::sleep(lead);
    Ok(())
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let genesis = context.load_genesis()?;
    let mut proposal = ProposalFile::load(&arguments.proposal_path, &genesis)?;
    let description = proposal.describe(&genesis)?;
    let Some(key_path) = arguments.key_path else { return Ok(description) };
    let key = KeyFile::load(&key_path)?.to_secret_key();
    wait_for_proposal_time(&proposal)?;
    proposal.sign(&genesis, &key)?;
    for Proposal { shard, account, event, .. } in &proposal.proposals {
        let Action::ApprovedTransferIn(proof) = &event.action else { continue };
        let session = Session::open(context)?;
        ensure!(
            create_credit(&session, *shard, proof.clone())? == event.clone().into(),
            "the proposal is not for the latest disaster recovery of shard {shard}; propose it again"
        );
        confirm_debit(&session, *shard, *account, proof, &key)?;
    }
    if !arguments.is_confirmed {
        print_notice(format_args!("{}\nApprove? [y/N]", description.text));
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        let is_confirmed = matches!(&*answer.trim().to_ascii_lowercase(), "y" | "yes");
        ensure!(is_confirmed, "not approved; answer y, or pass --yes");
    }
    proposal.save(&arguments.proposal_path)?;
    proposal.describe(&genesis)
}
