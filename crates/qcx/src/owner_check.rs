//! Keeps an account number from getting another owner in another shard, which no shard can detect.

use crate::failure::{Failure, FailureKind};
use crate::session::Session;
use crate::submission::Submission;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use qcx_client::{ClientError, Wait};
use qcx_protocol::event::Action;
use qcx_protocol::query::{Query, QueryResult};
use qcx_protocol::{AccountId, PublicKey, ShardId};
use std::collections::{BTreeMap, BTreeSet};

const ACCOUNTS_PER_READ: usize = 1024;
const MAX_PENDING_READS: usize = 16;

type OwnerKeys = BTreeMap<AccountId, PublicKey>;

/// The owners, in every shard, of the accounts that some submissions register.
pub struct OwnerCheck(BTreeMap<ShardId, anyhow::Result<OwnerKeys>>);

fn get_registered_key(submission: &Submission) -> Option<PublicKey> {
    match *submission.event.action.get_untagged() {
        Action::Register { owner_key } => Some(owner_key),
        _ => None,
    }
}

impl OwnerCheck {
    /// `key` is that of the custodian who sends `submissions`.
    pub fn fetch(session: &Session, key: PublicKey, submissions: &[Submission]) -> Self {
        let registrations = submissions.iter().filter(|entry| get_registered_key(entry).is_some());
        let accounts = BTreeSet::from_iter(registrations.map(|entry| entry.account.id()));
        let (accounts, shards) = (Vec::from_iter(accounts), session.list_shards());
        let reads = shards.iter().map(|&shard| {
            stream::iter(accounts.chunks(ACCOUNTS_PER_READ))
                .map(move |accounts| fetch_owner_keys(session, shard, key, accounts))
                .buffered(MAX_PENDING_READS.div_ceil(shards.len()))
                .try_concat()
        });
        Self(shards.iter().copied().zip(join_all(reads).wait()).collect())
    }

    /// Fails for a registration unless every other shard lacks the account or has the same owner.
    pub fn check_submission(&self, submission: &Submission) -> Result<(), Failure> {
        let Some(owner_key) = get_registered_key(submission) else { return Ok(()) };
        let account = submission.account.id();
        let is_unregistered = match self.0.get(&submission.shard) {
            // The shard rejects the event, or returns its original outcome.
            Some(Ok(owners)) if owners.contains_key(&account) => return Ok(()),
            result => matches!(result, Some(Ok(_))),
        };
        for (shard, owners) in self.0.iter().filter(|entry| *entry.0 != submission.shard) {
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
    session: &Session,
    shard: ShardId,
    key: PublicKey,
    accounts: &[AccountId],
) -> anyhow::Result<OwnerKeys> {
    let query = Query::OwnerKeys { key, accounts: accounts.to_vec() };
    let QueryResult::OwnerKeys(keys) = session.client.read_state(shard, query).await?.value else {
        anyhow::bail!("the answer is not a list of owner keys");
    };
    Ok(accounts.iter().zip(keys).filter_map(|(&account, key)| Some((account, key?))).collect())
}
