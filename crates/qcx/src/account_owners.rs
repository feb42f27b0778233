//! Keeps an account number from getting two owners. A shard knows only its own registrations, so
//! the submitter reads all shards first.

use crate::failure::{Failure, FailureKind};
use crate::session::Session;
use crate::submission::Submission;
use anyhow::{Context, Result, ensure};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use qcx_client::{Account, ClientError};
use qcx_protocol::event::Action;
use qcx_protocol::message::FeedReader;
use qcx_protocol::{AccountId, PublicKey, ShardId};
use std::collections::BTreeMap;

/// The most reads in flight, summed over the shards.
const MAX_PENDING_READS: usize = 256;

/// The owner keys, by shard, of the accounts that some submissions register.
#[derive(Default)]
pub struct AccountOwners(BTreeMap<AccountId, BTreeMap<ShardId, PublicKey>>);

impl AccountOwners {
    /// `key` is the one with which the submissions' accounts were opened.
    pub fn fetch(session: &Session, submissions: &[Submission], key: PublicKey) -> Result<Self> {
        let accounts: BTreeMap<_, _> = (submissions.iter())
            .filter(|submission| matches!(submission.event.action, Action::Register { .. }))
            .map(|Submission { account, .. }| (account.id(), account))
            .collect();
        let (mut owners, shards) = (Self::default(), session.list_shards());
        if accounts.is_empty() {
            return Ok(owners);
        }
        let purpose = "cannot check that the account number has no other owner";
        let controls = session.fetch_controls(&shards).context(purpose)?;
        for (shard, controls) in shards.iter().zip(controls) {
            ensure!(
                controls.authorities.custodians.keys.contains(&key),
                "{purpose}: key {key} is not a current custodian of shard {shard}"
            );
        }
        let read = |shard| read_owner_keys(session, shard, &accounts, key);
        for (&shard, rows) in
            shards.iter().zip(session.read_shards(&shards, read).context(purpose)?)
        {
            for (account, owner_key) in rows {
                owners.0.entry(account).or_default().extend(owner_key.map(|key| (shard, key)));
            }
        }
        Ok(owners)
    }

    /// Refuses a registration that its shard would apply although the account has another owner.
    pub fn check_submission(&self, submission: &Submission) -> Result<(), Failure> {
        let account = submission.account.id();
        if let Action::Register { owner_key } = submission.event.action
            && let Some(owners) = self.0.get(&account)
            && !owners.contains_key(&submission.shard)
            && let Some((shard, key)) = owners.iter().find(|&(_, &key)| key != owner_key)
        {
            let message = format!(
                "the registration was not sent, because account {account} has the owner key {key} in shard {shard}"
            );
            return Err(Failure::new(FailureKind::Error, message));
        }
        Ok(())
    }
}

/// Most numbers are unused, so batched reads first select the accounts that the shard knows.
async fn read_owner_keys(
    session: &Session,
    shard: ShardId,
    accounts: &BTreeMap<AccountId, &Account>,
    key: PublicKey,
) -> Result<Vec<(AccountId, Option<PublicKey>)>, ClientError> {
    let readers = Vec::from_iter(accounts.keys().map(|&account| FeedReader { account, key }));
    let indexes = session.client.get_feed_indexes(shard, &readers).await?;
    stream::iter(accounts.values().zip(indexes).filter(|&(_, index)| index > 0))
        .map(async |(account, _)| {
            Ok((account.id(), account.get_controls(shard).await?.value.owner_key))
        })
        .buffered(MAX_PENDING_READS.div_ceil(session.genesis().shard_groups.len()))
        .try_collect()
        .await
}
