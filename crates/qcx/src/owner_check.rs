//! Keeps an account number from getting another owner in another shard, which no shard can detect,
//! and a number that has two owners from getting a deposit that names neither.

use crate::failure::{Failure, FailureKind};
use crate::session::Session;
use crate::submission::Submission;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use qcx_client::{Client, ClientError, Wait};
use qcx_protocol::event::{Action, Authorizer};
use qcx_protocol::query::{Query, QueryResult};
use qcx_protocol::{AccountId, Amount, PublicKey, ShardId};
use std::collections::{BTreeMap, BTreeSet};

const ACCOUNTS_PER_READ: usize = 1024;
const MAX_PENDING_READS: usize = 16;
/// A deposit needs no other shard, so it waits for one only `--timeout` divided by this.
const DEPOSIT_TIMEOUT_DIVISOR: u32 = 20;

type OwnerKeys = BTreeMap<AccountId, PublicKey>;
type ShardOwners = BTreeMap<ShardId, anyhow::Result<OwnerKeys>>;

/// The owners, in every shard, of the accounts that some submissions register or fund.
pub struct OwnerCheck {
    registered: ShardOwners,
    funded: ShardOwners,
}

fn get_registered_key(submission: &Submission) -> Option<PublicKey> {
    match *submission.event.action.get_untagged() {
        Action::Register { owner_key } => Some(owner_key),
        _ => None,
    }
}

/// A deposit of 0 only revokes the approvals of its ID.
fn is_deposit_without_owner(submission: &Submission) -> bool {
    matches!(submission.event.action, Action::Deposit { amount, .. } if amount != Amount::ZERO)
}

impl OwnerCheck {
    /// `key` is that of the custodian who sends `submissions`.
    pub fn fetch(session: &Session, key: PublicKey, submissions: &[Submission]) -> Self {
        let fetch_owners = |client: &Client, is_selected: fn(&Submission) -> bool| {
            let selected = submissions.iter().filter(|entry| is_selected(entry));
            let accounts = BTreeSet::from_iter(selected.map(|entry| entry.account.id()));
            let (accounts, shards) = (Vec::from_iter(accounts), session.list_shards());
            let reads = shards.iter().map(|&shard| {
                stream::iter(accounts.chunks(ACCOUNTS_PER_READ))
                    .map(move |accounts| fetch_owner_keys(client, shard, key, accounts))
                    .buffered(MAX_PENDING_READS.div_ceil(shards.len()))
                    .try_concat()
            });
            shards.iter().copied().zip(join_all(reads).wait()).collect()
        };
        let deposit_timeout = session.context.timeout / DEPOSIT_TIMEOUT_DIVISOR;
        Self {
            funded: fetch_owners(
                &session.client.with_timeout(deposit_timeout),
                is_deposit_without_owner,
            ),
            registered: fetch_owners(&session.client, |entry| get_registered_key(entry).is_some()),
        }
    }

    pub async fn check_submission(&self, submission: &Submission) -> Result<(), Failure> {
        self.check_registration(submission)?;
        self.check_deposit(submission).await
    }

    /// Fails for a new deposit without an owner key if another shard answered with another owner.
    async fn check_deposit(&self, submission: &Submission) -> Result<(), Failure> {
        let Submission { shard, account, event, .. } = submission;
        let get_owner = |shard| self.funded.get(shard)?.as_ref().ok()?.get(&account.id());
        let Some(owner) = get_owner(shard).filter(|_| is_deposit_without_owner(submission)) else {
            return Ok(());
        };
        let mut owners = self.funded.keys().filter_map(|shard| Some((shard, get_owner(shard)?)));
        let Some((other_shard, other)) = owners.find(|&(_, other)| other != owner) else {
            return Ok(());
        };
        let kind = match account.get_outcome(*shard, Authorizer::Custodians, event.number).await {
            Ok(Some(_)) => return Ok(()),
            Ok(None) => FailureKind::Error,
            Err(_) => FailureKind::UnknownOutcome,
        };
        let message = format!(
            "the deposit was not sent, because account {} has the owner key {owner} in shard \
             {shard} and {other} in shard {other_shard}; name the recipient with `qcx deposit \
             --owner-key`, or run `qcx account set-owner-key`",
            account.id()
        );
        Err(Failure::new(kind, message))
    }

    /// Fails for a registration unless every other shard lacks the account or has the same owner.
    fn check_registration(&self, submission: &Submission) -> Result<(), Failure> {
        let Some(owner_key) = get_registered_key(submission) else { return Ok(()) };
        let account = submission.account.id();
        let is_unregistered = match self.registered.get(&submission.shard) {
            // The shard rejects the event, or returns its original outcome.
            Some(Ok(owners)) if owners.contains_key(&account) => return Ok(()),
            result => matches!(result, Some(Ok(_))),
        };
        for (shard, owners) in self.registered.iter().filter(|entry| *entry.0 != submission.shard) {
            let (kind, cause) = match owners.as_ref().map(|owners| owners.get(&account)) {
                Ok(Some(&other)) if other != owner_key => {
                    (FailureKind::Error, format!("it has the owner key {other} in shard {shard}"))
                }
                Ok(_) => continue,
                Err(error) => (
                    FailureKind::Unavailable,
                    format!("its owner in shard {shard} cannot be read: {error:#}"),
                ),
            };
            return Err(Failure::new(
                if is_unregistered { kind } else { FailureKind::UnknownOutcome },
                format!("the registration of account {account} was not sent, because {cause}"),
            ));
        }
        Ok(())
    }
}

/// Returns whether `shard` has `account`. This needs no key.
pub async fn fetch_registration(
    session: &Session,
    shard: ShardId,
    account: AccountId,
) -> Result<bool, ClientError> {
    let answer = session.client.read_state(shard, Query::Registrations(vec![account])).await?;
    Ok(answer.value == QueryResult::Registrations(vec![true]))
}

async fn fetch_owner_keys(
    client: &Client,
    shard: ShardId,
    key: PublicKey,
    accounts: &[AccountId],
) -> anyhow::Result<OwnerKeys> {
    let query = Query::OwnerKeys { key, accounts: accounts.to_vec() };
    let QueryResult::OwnerKeys(keys) = client.read_state(shard, query).await?.value else {
        anyhow::bail!("the answer is not a list of owner keys");
    };
    Ok(accounts.iter().zip(keys).filter_map(|(&account, key)| Some((account, key?))).collect())
}
