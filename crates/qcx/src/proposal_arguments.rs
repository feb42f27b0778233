//! The options of every command that needs approvals.

use crate::failure::{Failure, FailureKind};
use crate::listing_names::ListingNames;
use crate::proposal::{
    PROPOSAL_FORMAT_VERSION, Proposal, get_genesis_authority, get_proposal_time_mut, is_restriction,
};
use crate::proposal_file::ProposalFile;
use crate::report::{Report, print_notice};
use crate::session::Session;
use crate::submission::EventArguments;
use anyhow::{Context, Result, ensure};
use futures_util::future::select_ok;
use qcx_client::{MarketDirectory, Wait};
use qcx_cluster::{AuthorityRole, list_authority_key_paths};
use qcx_config::KeyFile;
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::genesis::Authority;
use qcx_protocol::rules::MarketStatus;
use qcx_protocol::*;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

pub type ProposedAction = (ShardId, AccountId, Action);

pub fn get_current_time() -> Timestamp {
    Timestamp::ZERO + UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Returns the `proposed_at` for an `action` that may be proposed while no shard answers.
fn choose_offline_time(
    action: &Action,
    local_time: Timestamp,
    expires_at: Timestamp,
) -> Option<Timestamp> {
    match action.get_untagged() {
        // With `expires_at`, these would win over a later key replacement or a later full halt.
        Action::Register { .. }
        | Action::SetVenueStatus { status: MarketStatus::CancelOnly, .. } => Some(local_time),
        // The shard limits it to the time of execution.
        _ => is_restriction(action).then_some(expires_at),
    }
}

/// `time` is consensus time. A wrong local clock would reorder the venue's decisions.
fn set_proposal_time(
    mut action: Action,
    time: Option<Timestamp>,
    local_time: Timestamp,
    expires_at: Timestamp,
) -> Result<Action> {
    let time = time.or_else(|| choose_offline_time(&action, local_time, expires_at));
    if let Some(proposed_at) = get_proposal_time_mut(&mut action) {
        *proposed_at = time.ok_or_else(|| {
            Failure::new(
                FailureKind::Unavailable,
                "the proposal needs the consensus time, and no shard answered",
            )
        })?;
    }
    Ok(action)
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
    #[arg(skip)]
    pub is_onboarding: bool,
}

impl ProposalArguments {
    pub fn propose_action(
        &self,
        session: &Session,
        shard: ShardId,
        account: AccountId,
        action: Action,
    ) -> Result<Report> {
        self.propose_in_shards(session, &[shard], account, action)
    }

    pub fn propose_in_shards(
        &self,
        session: &Session,
        shards: &[ShardId],
        account: AccountId,
        action: Action,
    ) -> Result<Report> {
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
        let Some(path) = &self.proposal_path else {
            ensure!(
                session.context.is_local_cluster(),
                "{} is not a local cluster, so the event needs approvals; pass --propose FILE",
                session.context.cluster_directory.display()
            );
            return self.submit_locally(session, self.create_file(session, actions)?);
        };
        ensure!(!path.exists(), "--propose {} already exists", path.display());
        let file = self.create_file(session, actions)?;
        let description = file.describe(session.genesis())?;
        file.save(path)?;
        let path = path.display().to_string();
        let text = format!("Next: qcx approve {path} --key FILE");
        Ok(description.merge("\n", Report::new(text, json!({"proposal_file": path}))))
    }

    /// Returns the executed action of `--id`, if the command submits with a local cluster's keys.
    pub fn fetch_administrator_action(
        &self,
        session: &Session,
        shard: ShardId,
        account: AccountId,
    ) -> Result<Option<Action>> {
        let (Some(id), None) = (self.event.id, &self.proposal_path) else { return Ok(None) };
        let directory = &session.context.cluster_directory;
        let paths = list_authority_key_paths(directory, AuthorityRole::Administrator);
        for path in paths.into_iter().filter(|path| path.exists()) {
            let account =
                session.client.open_account(account, KeyFile::load(&path)?.to_secret_key());
            if let Some(execution) =
                session.fetch_outcome(&account, shard, Authorizer::Administrators, id)?
            {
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
        let authorizer = actions[0].2.authorizer();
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

    /// The events of one account and shard get consecutive IDs.
    fn create_file(&self, session: &Session, actions: Vec<ProposedAction>) -> Result<ProposalFile> {
        let (authority, time) = self.fetch_venue_state(session, &actions)?;
        let first_id = self.event.id.unwrap_or_else(|| session.client.allocate_number());
        let local_time = get_current_time();
        let expires_at = local_time + self.lifetime;
        let genesis_directory = MarketDirectory::from_genesis(session.genesis());
        let (directory, mut unused_ids) = (session.client.get_directory(), BTreeMap::new());
        let proposals = actions.into_iter().map(|(shard, account, action)| {
            let action = set_proposal_time(action, time, local_time, expires_at)?;
            let ids = unused_ids.entry((shard, account)).or_insert(first_id.0..=u64::MAX);
            let number = OrderNumber(ids.next().context("--id is too high for consecutive IDs")?);
            Ok(Proposal {
                format_version: PROPOSAL_FORMAT_VERSION,
                cluster_id: session.client.cluster_id(),
                shard,
                account,
                names: ListingNames::from_action(&genesis_directory, &directory, shard, &action),
                is_range_start: self.is_onboarding
                    && number == first_id
                    && matches!(action, Action::Deposit { .. }),
                event: Event { number, action },
                expires_at,
                approvals: Vec::new(),
                authority: authority.clone(),
                is_authority_unknown: authority.is_none() && time.is_none(),
            })
        });
        Ok(ProposalFile { proposals: proposals.collect::<Result<_>>()? })
    }

    fn submit_locally(&self, session: &Session, mut file: ProposalFile) -> Result<Report> {
        let role = match file.get_first().event.action.authorizer() {
            Authorizer::Custodians => AuthorityRole::Custodian,
            _ => AuthorityRole::Administrator,
        };
        let genesis = session.genesis();
        for path in list_authority_key_paths(&session.context.cluster_directory, role) {
            let key = KeyFile::load(&path)?.to_secret_key();
            if file.get_first().check_signer(genesis, key.public_key()).is_ok() {
                file.sign(genesis, &key)?;
            }
            if file.get_first().check_thresholds(genesis).is_ok() {
                return file.submit(session, &key, self.event.receipt_path.as_deref());
            }
        }
        anyhow::bail!("the local cluster's keys do not suffice; pass --propose FILE")
    }
}
