//! Gives each account number one owner. `ShardId::REGISTRY` orders all registrations of a number,
//! and another shard gets a registration only for the owner key that the registry has.

use crate::failure::{Failure, FailureKind};
use crate::report::Report;
use crate::session::Session;
use crate::submission::Submission;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use qcx_client::{ClientError, Execution, Wait};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::{AccountId, Amount, PublicKey, ShardId};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};

const MAX_PENDING_REGISTRATIONS: usize = 2048;

type ShardOwners = Result<BTreeMap<AccountId, PublicKey>, ClientError>;

/// The owner keys of some accounts, as far as their shards have answered.
pub struct OwnerKeys {
    shards: BTreeMap<ShardId, ShardOwners>,
}

impl OwnerKeys {
    /// Reads each of `targets` in its shard and in the registry. An account that the registry lacks
    /// is read in all shards, because an earlier release or `qcx load` may have registered it.
    pub fn fetch(session: &Session, targets: &[(ShardId, AccountId)]) -> Self {
        let accounts = BTreeSet::from_iter(targets.iter().map(|&(_, account)| account));
        let registry = fetch_shard_owners(session, ShardId::REGISTRY, accounts.clone()).wait();
        let is_missing =
            |account: &AccountId| registry.as_ref().is_ok_and(|keys| !keys.contains_key(account));
        let missing_accounts = Vec::from_iter(accounts.into_iter().filter(is_missing));
        let shards = session.list_shards().into_iter().filter(|&shard| shard != ShardId::REGISTRY);
        let reads = shards.map(async |shard| {
            let named = targets.iter().filter(|target| target.0 == shard).map(|target| target.1);
            let accounts = named.chain(missing_accounts.iter().copied()).collect();
            (shard, fetch_shard_owners(session, shard, accounts).await)
        });
        let mut shards = BTreeMap::from_iter(join_all(reads).wait());
        shards.insert(ShardId::REGISTRY, registry);
        Self { shards }
    }

    fn get_key(&self, shard: ShardId, account: AccountId) -> Result<Option<PublicKey>, Failure> {
        match &self.shards[&shard] {
            Ok(keys) => Ok(keys.get(&account).copied()),
            Err(error) => Err(Failure::new(
                FailureKind::Unavailable,
                format!("the owner of account {account} in shard {shard} cannot be read: {error}"),
            )),
        }
    }

    /// Returns the owner key of `account` and a shard that has it, or `None` for an unused number.
    /// It fails if two shards have different keys. `target` is the shard of the caller's event.
    fn find_owner(
        &self,
        target: ShardId,
        account: AccountId,
    ) -> Result<Option<(ShardId, PublicKey)>, Failure> {
        let mut owners = Vec::new();
        if let Some(key) = self.get_key(ShardId::REGISTRY, account)? {
            owners.push((ShardId::REGISTRY, key));
            // The event names the key, so `target` enforces it even if it has not answered.
            owners.extend(self.get_key(target, account).ok().flatten().map(|key| (target, key)));
        } else {
            for &shard in self.shards.keys() {
                owners.extend(self.get_key(shard, account)?.map(|key| (shard, key)));
            }
        }
        let Some(&(shard, key)) = owners.first() else { return Ok(None) };
        match owners.iter().find(|&&(_, other_key)| other_key != key) {
            None => Ok(Some((shard, key))),
            Some((other_shard, other_key)) => Err(Failure::new(
                FailureKind::Error,
                format!(
                    "account {account} has the owner key {key} in shard {shard} and {other_key} in \
                     shard {other_shard}; `qcx account set-owner-key` gives it one owner"
                ),
            )),
        }
    }

    /// Returns the owner key for a deposit in `shard` whose proposer has named none.
    pub fn find_recipient(&self, shard: ShardId, account: AccountId) -> Result<PublicKey, Failure> {
        let owner = self.find_owner(shard, account)?.map(|(_, key)| key);
        owner.ok_or_else(|| {
            Failure::new(FailureKind::Error, format!("account {account} is not registered"))
        })
    }

    /// Fails unless `account` is unused, or has only `owner_key`.
    fn check_owner(&self, account: AccountId, owner_key: PublicKey) -> Result<(), Failure> {
        match self.find_owner(ShardId::REGISTRY, account)? {
            Some((shard, key)) if key != owner_key => Err(Failure::new(
                FailureKind::Error,
                format!("account {account} has the owner key {key} in shard {shard}"),
            )),
            _ => Ok(()),
        }
    }
}

async fn fetch_shard_owners(
    session: &Session,
    shard: ShardId,
    accounts: BTreeSet<AccountId>,
) -> ShardOwners {
    let accounts = Vec::from_iter(accounts);
    let keys = session.client.get_owner_keys(shard, &accounts).await?;
    Ok(accounts.into_iter().zip(keys).filter_map(|(account, key)| Some((account, key?))).collect())
}

/// Returns whether `shard` has `account`.
pub async fn fetch_registration(
    session: &Session,
    shard: ShardId,
    account: AccountId,
) -> Result<bool, ClientError> {
    Ok(session.client.get_registrations(shard, &[account]).await? == [true])
}

pub fn get_registered_key(action: &Action) -> Option<PublicKey> {
    match *action {
        Action::Register { owner_key } => Some(owner_key),
        _ => None,
    }
}

/// Only a proposal file of an earlier release has such a deposit. One of 0 only revokes its ID.
fn is_deposit_without_owner(event: &Event) -> bool {
    event.envelope.condition.is_none()
        && matches!(event.action, Action::Deposit { amount, .. } if amount != Amount::ZERO)
}

/// Decides which events of a proposal may be sent, once the registry has ordered its accounts.
pub struct RegistrationGate {
    owners: OwnerKeys,
    /// The results of the registry's events that had to precede those of other shards.
    registry_results: BTreeMap<AccountId, Result<Execution, Failure>>,
}

impl RegistrationGate {
    /// Sends the registry's event for each new account that `submissions` register in another
    /// shard. That event is one of `submissions` or of `prerequisites`.
    pub fn open(
        session: &Session,
        submissions: &[Submission],
        prerequisites: &[Submission],
    ) -> Self {
        let is_registration =
            |entry: &&Submission| get_registered_key(&entry.event.action).is_some();
        let checked = (submissions.iter())
            .filter(|entry| is_registration(entry) || is_deposit_without_owner(&entry.event));
        let targets = Vec::from_iter(checked.map(|entry| (entry.shard, entry.account.id())));
        let mut owners = OwnerKeys::fetch(session, &targets);
        let dependent_accounts = BTreeSet::from_iter(
            (submissions.iter().filter(is_registration))
                .filter(|entry| entry.shard != ShardId::REGISTRY)
                .map(|entry| entry.account.id()),
        );
        let entries = submissions.iter().chain(prerequisites).filter(|entry| {
            let account = entry.account.id();
            entry.shard == ShardId::REGISTRY
                && dependent_accounts.contains(&account)
                && matches!(owners.get_key(ShardId::REGISTRY, account), Ok(None))
                && get_registered_key(&entry.event.action)
                    .is_some_and(|key| owners.check_owner(account, key).is_ok())
        });
        let registry_results: BTreeMap<_, _> = stream::iter(entries)
            .map(async |entry| (entry.account.id(), entry.send_event().await))
            .buffer_unordered(MAX_PENDING_REGISTRATIONS)
            .collect()
            .wait();
        // An outcome does not say who won a race, or whether the key was replaced since.
        if !registry_results.is_empty() {
            let accounts = targets.iter().map(|&(_, account)| account).collect();
            let registry = fetch_shard_owners(session, ShardId::REGISTRY, accounts).wait();
            owners.shards.insert(ShardId::REGISTRY, registry);
        }
        Self { owners, registry_results }
    }

    /// Returns the result of `submission` if `open` has sent it.
    pub fn get_result(&self, submission: &Submission) -> Option<Result<Execution, Failure>> {
        get_registered_key(&submission.event.action)?;
        let result = self.registry_results.get(&submission.account.id());
        result.filter(|_| submission.shard == ShardId::REGISTRY).cloned()
    }

    pub async fn check_submission(&self, submission: &Submission) -> Result<(), Failure> {
        let Submission { shard, account, event, .. } = submission;
        let result = match get_registered_key(&event.action) {
            Some(owner_key) => self.check_registration(*shard, account.id(), owner_key),
            None if is_deposit_without_owner(event) => {
                self.owners.find_recipient(*shard, account.id()).map(drop)
            }
            None => Ok(()),
        };
        match result {
            Ok(()) => Ok(()),
            Err(failure) => submission.refuse_unless_executed(failure).await,
        }
    }

    fn check_registration(
        &self,
        shard: ShardId,
        account: AccountId,
        owner_key: PublicKey,
    ) -> Result<(), Failure> {
        // The shard then rejects the event, or returns its original outcome.
        if let Ok(Some(_)) = self.owners.get_key(shard, account) {
            return Ok(());
        }
        self.owners.check_owner(account, owner_key)?;
        if shard == ShardId::REGISTRY || self.owners.get_key(ShardId::REGISTRY, account)?.is_some()
        {
            return Ok(());
        }
        let (kind, cause) = match self.registry_results.get(&account) {
            Some(Err(Failure { kind: FailureKind::Error, message, .. })) => {
                (FailureKind::Error, message.as_str())
            }
            Some(Err(failure)) => (FailureKind::Unavailable, failure.message.as_str()),
            _ => (FailureKind::Error, "the proposal cannot register it there; propose it again"),
        };
        let registry = ShardId::REGISTRY;
        Err(Failure::new(kind, format!("shard {registry} lacks account {account}: {cause}")))
    }

    /// Makes `report` a success if the registry rejected a registration for the key that it has.
    /// A registration in any other shard has entered it there, which its sender need not know.
    pub fn accept_existing_entry(
        &self,
        submission: &Submission,
        execution: &Execution,
        report: &mut Report,
    ) {
        let owner_key = self.owners.get_key(ShardId::REGISTRY, submission.account.id());
        if submission.shard == ShardId::REGISTRY
            && report.failure == Some(FailureKind::Rejected)
            && *execution.outcome() == Outcome::Rejected(RejectReason::AlreadyRegistered)
            && let Ok(key @ Some(_)) = owner_key
            && key == get_registered_key(&submission.event.action)
        {
            report.failure = None;
            report.text += "\nThe account is already registered with this owner key";
            report.json["status"] = json!("already_registered");
        }
    }
}
