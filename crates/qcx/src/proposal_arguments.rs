//! The options of every command that needs approvals.

use crate::failure::{Failure, FailureKind};
use crate::listing_names::ListingNames;
use crate::proposal::{
    PROPOSAL_FORMAT_VERSION, Proposal, get_genesis_authority, get_proposal_time_mut, is_restriction,
};
use crate::proposal_file::ProposalFile;
use crate::registry::get_registered_key;
use crate::report::{Report, print_notice};
use crate::session::Session;
use crate::submission::EventArguments;
use anyhow::{Context, Result, ensure};
use futures_util::future::select_ok;
use qcx_client::{MarketDirectory, Wait};
use qcx_cluster::{AuthorityRole, list_authority_key_paths};
use qcx_config::KeyFile;
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::genesis::Authority;
use qcx_protocol::rules::MarketStatus;
use qcx_protocol::*;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

pub type ProposedAction = (ShardId, AccountId, Instruction);

pub fn get_current_time() -> Timestamp {
    Timestamp::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Returns the `proposed_at` for an `action` that may be proposed while no shard answers.
fn choose_offline_time(
    action: &Action,
    local_time: Timestamp,
    expires_at: Timestamp,
) -> Option<Timestamp> {
    match action {
        // With `expires_at`, these would win over a later key replacement or a later full halt.
        Action::Register { .. }
        | Action::SetVenueStatus { status: MarketStatus::CancelOnly, .. } => Some(local_time),
        // The shard limits it to the time of execution.
        _ => is_restriction(action).then_some(expires_at),
    }
}

/// `time` is consensus time. A wrong local clock would reorder the venue's decisions.
fn set_proposal_time(
    mut action: Instruction,
    time: Option<Timestamp>,
    local_time: Timestamp,
    expires_at: Timestamp,
) -> Result<Instruction> {
    let time = time.or_else(|| choose_offline_time(&action.action, local_time, expires_at));
    if let Some(proposed_at) = get_proposal_time_mut(&mut action.action, &mut action.envelope) {
        *proposed_at = time.ok_or_else(|| {
            Failure::new(
                FailureKind::Unavailable,
                "the proposal needs the consensus time, and no shard answered",
            )
        })?;
    }
    Ok(action)
}

fn get_authority_role(authorizer: Authorizer) -> AuthorityRole {
    match authorizer {
        Authorizer::Custodians => AuthorityRole::Custodian,
        _ => AuthorityRole::Administrator,
    }
}

/// Returns the events that order `actions` against conflicting proposals for other shards.
fn list_prerequisites(genesis: &Genesis, actions: &[ProposedAction]) -> Vec<ProposedAction> {
    if let [(shard, account, action)] = actions
        && let Action::ListPair { market, .. } = &action.action
    {
        let name_shard = genesis.get_name_shard(&market.name);
        return Vec::from_iter(
            (name_shard != *shard).then(|| (name_shard, *account, action.clone())),
        );
    }
    let registrations =
        actions.iter().filter(|(.., action)| get_registered_key(&action.action).is_some());
    let in_registry = registrations.clone().filter(|&&(shard, ..)| shard == ShardId::REGISTRY);
    let mut entered_accounts = BTreeSet::from_iter(in_registry.map(|&(_, account, _)| account));
    let missing = registrations.filter(|&&(_, account, _)| entered_accounts.insert(account));
    missing.map(|(_, account, action)| (ShardId::REGISTRY, *account, action.clone())).collect()
}

#[derive(clap::Args)]
pub struct ProposalArguments {
    /// Write a proposal for `qcx approve` and `qcx submit`. Without this option, the keys of a
    /// local cluster approve the event and it is submitted at once
    #[arg(long = "propose", value_name = "FILE", conflicts_with = "receipt_path")]
    pub proposal_path: Option<PathBuf>,
    /// Time until the proposal and its approvals expire, such as 2h or 7d
    #[arg(long = "valid-for", value_name = "DURATION", default_value = "1d")]
    #[arg(value_parser = humantime::parse_duration)]
    pub lifetime: Duration,
    #[command(flatten)]
    pub event: EventArguments,
}

impl ProposalArguments {
    pub fn propose_action(
        &self,
        session: &Session,
        shard: ShardId,
        account: AccountId,
        action: impl Into<Instruction>,
    ) -> Result<Report> {
        self.propose_in_shards(session, &[shard], account, action)
    }

    pub fn propose_in_shards(
        &self,
        session: &Session,
        shards: &[ShardId],
        account: AccountId,
        action: impl Into<Instruction>,
    ) -> Result<Report> {
        let action = action.into();
        self.propose_actions(
            session,
            shards.iter().map(|&shard| (shard, account, action.clone())).collect(),
        )
    }

    /// `actions` is not empty and has one authorizer. This sets the `proposed_at` of each.
    pub fn propose_actions(
        &self,
        session: &Session,
        actions: Vec<ProposedAction>,
    ) -> Result<Report> {
        self.check_destination(session)?;
        self.write_or_submit(session, self.create_file(session, actions)?)
    }

    /// Proposes the events of `file` again, with the same IDs and a new expiry.
    pub fn renew_file(&self, session: &Session, mut file: ProposalFile) -> Result<Report> {
        self.check_destination(session)?;
        let actions = Vec::from_iter(
            file.proposals
                .iter()
                .map(|proposal| (proposal.shard, proposal.account, proposal.event.clone().into())),
        );
        let (authority, time) = self.fetch_venue_state(session, &actions)?;
        let expires_at = get_current_time() + self.lifetime;
        for proposal in &mut file.proposals {
            proposal.approvals.clear();
            proposal.expires_at = expires_at;
            proposal.authority.clone_from(&authority);
            proposal.is_authority_unknown = authority.is_none() && time.is_none();
        }
        self.write_or_submit(session, file)
    }

    /// Fails if the proposal can be neither written nor approved with local keys.
    pub fn check_destination(&self, session: &Session) -> Result<()> {
        match &self.proposal_path {
            Some(path) => ensure!(!path.exists(), "--propose {} already exists", path.display()),
            None => ensure!(
                session.context.is_local_cluster(),
                "{} is not a local cluster, so the event needs approvals; pass --propose FILE",
                session.context.cluster_directory.display()
            ),
        }
        Ok(())
    }

    fn write_or_submit(&self, session: &Session, file: ProposalFile) -> Result<Report> {
        let Some(path) = &self.proposal_path else { return self.submit_locally(session, file) };
        let description = file.describe(session.genesis())?;
        file.save(path)?;
        let path = path.display().to_string();
        let text = format!("Next: qcx approve {path} --key FILE");
        Ok(description.merge("\n", Report::new(text, json!({"proposal_file": path}))))
    }

    /// Returns the executed action of `--id`, if the command submits with a local cluster's keys.
    pub fn fetch_executed_action(
        &self,
        session: &Session,
        authorizer: Authorizer,
        shard: ShardId,
        account: AccountId,
    ) -> Result<Option<Action>> {
        let (Some(id), None) = (self.event.id, &self.proposal_path) else { return Ok(None) };
        let directory = &session.context.cluster_directory;
        let paths = list_authority_key_paths(directory, get_authority_role(authorizer));
        for path in paths.into_iter().filter(|path| path.exists()) {
            let account =
                session.client.open_account(account, KeyFile::load(&path)?.to_secret_key());
            if let Some(execution) = session.fetch_outcome(&account, shard, authorizer, id)? {
                return Ok(Some(execution.event().action.clone()));
            }
        }
        Ok(None)
    }

    /// Returns the approvers, unless they are those of the genesis, and the consensus time. Writing
    /// a file proceeds without both if the cluster does not answer.
    fn fetch_venue_state(
        &self,
        session: &Session,
        actions: &[ProposedAction],
    ) -> Result<(Option<Authority>, Option<Timestamp>)> {
        let authorizer = actions[0].2.action.authorizer();
        let (name, original) = get_genesis_authority(session.genesis(), authorizer);
        let shards = Vec::from_iter(BTreeSet::from_iter(actions.iter().map(|action| action.0)));
        match session.fetch_authority(&shards, authorizer) {
            Err(error) if self.proposal_path.is_some() => {
                print_notice(format_args!("warning: cannot read the current {name}: {error:#}"));
                Ok((None, None))
            }
            result => {
                let authority = Some(result?).filter(|current| current != original);
                let reads =
                    shards.iter().map(|&shard| Box::pin(session.client.get_controls(shard)));
                Ok((authority, select_ok(reads).wait().ok().map(|(controls, _)| controls.time)))
            }
        }
    }

    /// The events of one account and shard get consecutive IDs. Those come only from the clock, as
    /// does a prerequisite's, so that no event takes an ID that a later command may choose.
    fn create_file(&self, session: &Session, actions: Vec<ProposedAction>) -> Result<ProposalFile> {
        let (authority, time) = self.fetch_venue_state(session, &actions)?;
        let clock_id = session.client.allocate_number();
        let local_time = get_current_time();
        let expires_at = local_time + self.lifetime;
        let genesis_directory = MarketDirectory::from_genesis(session.genesis());
        let (directory, mut unused_ids) = (session.client.get_directory(), BTreeMap::new());
        let (prerequisites, action_count) =
            (list_prerequisites(session.genesis(), &actions), actions.len());
        let actions = actions.into_iter().chain(prerequisites).enumerate();
        let proposals = actions.map(|(index, (shard, account, action))| {
            let action = set_proposal_time(action, time, local_time, expires_at)?;
            let is_prerequisite = index >= action_count;
            let unused = match self.event.id {
                Some(id) if !is_prerequisite => id.0..=id.0,
                _ => clock_id.0..=u64::MAX,
            };
            let number = unused_ids.entry((shard, account)).or_insert(unused).next();
            let number = OrderNumber(number.with_context(|| {
                format!(
                    "--id names one ID, but account {account} has several events in shard {shard}; \
                     omit --id, and repeat the proposal with `qcx submit FILE`"
                )
            })?);
            Ok(Proposal {
                format_version: PROPOSAL_FORMAT_VERSION,
                cluster_id: session.client.cluster_id(),
                shard,
                account,
                names: ListingNames::from_action(
                    &genesis_directory,
                    &directory,
                    shard,
                    &action.action,
                ),
                is_prerequisite,
                _is_range_start: false,
                event: Event::new(number, action),
                expires_at,
                approvals: Vec::new(),
                authority: authority.clone(),
                is_authority_unknown: authority.is_none() && time.is_none(),
            })
        });
        Ok(ProposalFile { proposals: proposals.collect::<Result<_>>()? })
    }

    fn submit_locally(&self, session: &Session, mut file: ProposalFile) -> Result<Report> {
        let role = get_authority_role(file.get_first().event.action.authorizer());
        let genesis = session.genesis();
        for path in list_authority_key_paths(&session.context.cluster_directory, role) {
            let key = KeyFile::load(&path)?.to_secret_key();
            if file.get_first().check_signer(genesis, key.public_key()).is_ok() {
                file.sign(genesis, &key)?;
            }
            if file.get_first().check_thresholds(genesis).is_ok() {
                let saved_file = save_unrepeatable_file(session, &file, &path)?;
                let report = file.submit(session, &key, self.event.receipt_path.as_deref())?;
                return Ok(saved_file
                    .into_iter()
                    .fold(report, |report, file| report.merge("\n", file)));
            }
        }
        anyhow::bail!("the local cluster's keys do not suffice; pass --propose FILE")
    }
}

/// Saves a locally approved `file` that has several IDs, because no `--id` can repeat it.
fn save_unrepeatable_file(
    session: &Session,
    file: &ProposalFile,
    key_path: &Path,
) -> Result<Option<Report>> {
    let id = file.get_first().event.number;
    if file.proposals.iter().all(|other| other.is_prerequisite || other.event.number == id) {
        return Ok(None);
    }
    let path = session.context.cluster_directory.join(format!("proposal-{id}.json"));
    file.save(&path)?;
    let (path, key_path) = (path.display().to_string(), key_path.display());
    print_notice(format_args!(
        "If this command is interrupted, run: qcx submit {path} --key {key_path}"
    ));
    Ok(Some(Report::new(format!("Proposal saved to {path}"), json!({"proposal_file": path}))))
}
