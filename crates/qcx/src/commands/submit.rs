use crate::context::Context;
use crate::failure::mark_outcome_unknown;
use crate::proposal_file::ProposalFile;
use crate::report::Report;
use crate::session::Session;
use anyhow::Result;
use qcx_config::KeyFile;
use std::path::PathBuf;

/// Submit an approved proposal
///
/// Submitting it again returns the original outcome.
#[derive(clap::Args)]
pub struct Arguments {
    /// The proposal, or several copies of it that hold different approvals
    #[arg(value_name = "PROPOSAL", required = true)]
    proposal_paths: Vec<PathBuf>,
    /// The private key of any one of the custodians or administrators who may approve it
    #[arg(long = "key", value_name = "FILE")]
    key_path: PathBuf,
    /// Save the receipt, for `qcx verify`. For a proposal of several events, this is a directory
    #[arg(long = "receipt", value_name = "FILE")]
    receipt_path: Option<PathBuf>,
}

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let genesis = session.genesis();
    let mut proposal = ProposalFile::load(&arguments.proposal_paths[0], genesis)?;
    for path in &arguments.proposal_paths[1..] {
        proposal.merge_approvals(genesis, ProposalFile::load(path, genesis)?)?;
    }
    let key = KeyFile::load(&arguments.key_path)?.to_secret_key();
    let id = proposal.get_first().event.number;
    (proposal.resolve_authority(session, &key))
        .and_then(|()| proposal.submit(session, &key, arguments.receipt_path.as_deref()))
        .map_err(|mut error| {
            mark_outcome_unknown(&mut error, id);
            error
        })
}
