//! Keeps an account number from getting another owner in another shard, which no shard can detect,
//! and a number that has two owners from getting a deposit that names neither. It also compares
//! the owner key of a repeated deposit, which the deposit's record omits.

use crate::failure::{Failure, FailureKind};
use crate::id_overlap::BALANCE_ADVICE;
use crate::session::Session;
use crate::submission::Submission;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use qcx_client::{Client, ClientError, Execution, Wait};
use qcx_protocol::condition::Condition;
use qcx_protocol::event::{Action, Authorizer};
use qcx_protocol::outcome::Outcome;
use qcx_protocol::query::{Query, QueryResult};
use qcx_protocol::{AccountId, Amount, PublicKey, ShardId};
use std::collections::{BTreeMap, BTreeSet};

const ACCOUNTS_PER_READ: usize = 1024;
const MAX_PENDING_READS: usize = 16;
/// The shards of an onboarding proceed independently, so its deposits wait for another shard only
/// `--timeout` divided by this. Unlike a single deposit, its rows cannot name a registered owner.
const DEPOSIT_TIMEOUT_DIVISOR: u32 = 20;

type OwnerKeys = BTreeMap<AccountId, PublicKey>;
type ShardOwners = BTreeMap<ShardId, anyhow::Result<OwnerKeys>>;

/// The owners, in every shard, of the accounts that some submissions register or fund.
pub struct OwnerCheck {
    registered: ShardOwners,
    funded: ShardOwners,
    /// Whether a deposit without an owner key needs the answers of all shards.
    needs_all_shards: bool,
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
        let needs_all_shards = submissions.len() == 1;
        let deposit_timeout =
            session.context.timeout / if needs_all_shards { 1 } else { DEPOSIT_TIMEOUT_DIVISOR };
        Self {
            needs_all_shards,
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

    /// Fails for a new deposit without an owner key if its recipient is ambiguous.
    async fn check_deposit(&self, submission: &Submission) -> Result<(), Failure> {
        let Submission { shard, account, event, .. } = submission;
        let Some((kind, cause)) = self.find_ambiguity(submission) else { return Ok(()) };
        match account.get_outcome(*shard, Authorizer::Custodians, event.number).await {
            Ok(Some(_)) => Ok(()),
            Ok(None) => {
                Err(Failure::new(kind, format!("the deposit was not sent, because {cause}")))
            }
            Err(_) => Err(Failure {
                kind: FailureKind::UnknownOutcome,
                message: format!(
                    "this run sent nothing, because shard {shard} did not answer the lookup of ID \
                     {}, or --key is not a current approver's",
                    event.number
                ),
                id: Some(event.number),
            }),
        }
    }

    fn find_ambiguity(&self, submission: &Submission) -> Option<(FailureKind, String)> {
        if !is_deposit_without_owner(submission) {
            return None;
        }
        let (shard, account) = (submission.shard, submission.account.id());
        let get_owner = |shard| self.funded.get(shard)?.as_ref().ok()?.get(&account);
        let mut owners = self.funded.keys().filter_map(|shard| Some((shard, get_owner(shard)?)));
        if let Some(owner) = get_owner(&shard)
            && let Some((other_shard, other)) = owners.find(|&(_, other)| other != owner)
        {
            let cause = format!(
                "account {account} has the owner key {owner} in shard {shard} and {other} in shard \
                 {other_shard}; name the recipient with `qcx deposit --owner-key`, or run `qcx \
                 account set-owner-key`"
            );
            return Some((FailureKind::Error, cause));
        }
        let mut errors =
            self.funded.iter().filter_map(|(shard, owners)| Some((shard, owners.as_ref().err()?)));
        let (unread_shard, error) = errors.next().filter(|_| self.needs_all_shards)?;
        let cause = format!(
            "the owner of account {account} in shard {unread_shard} cannot be read: {error:#}. \
             `qcx deposit --owner-key PUBLIC_KEY --id {}` needs only shard {shard}",
            submission.event.number
        );
        Some((FailureKind::Unavailable, cause))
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

/// Fails if `execution` is an equal, earlier deposit, and `submission` names a key other than the
/// current owner's. Custodians cannot read the feed, so they cannot tell who owned the account then.
/// The current owner has received the balances of all earlier ones.
pub async fn check_repeated_deposit(
    Submission { shard, account, event, .. }: &Submission,
    execution: &Execution,
) -> Result<(), Failure> {
    let Action::Conditional { condition, action } = &event.action else { return Ok(()) };
    let Condition::OwnerKey(named_key) = **condition else { return Ok(()) };
    if !(execution.is_resubmission || execution.sent_at.is_none())
        || execution.event().action != **action
        || *execution.outcome() != Outcome::Applied
    {
        return Ok(());
    }
    let cause = match account.get_controls(*shard).await {
        Ok(controls) if controls.value.owner_key == Some(named_key) => return Ok(()),
        Ok(_) => format!(
            "{named_key} is not the account's owner key now, and the shard does not record whether \
             it was then. {BALANCE_ADVICE}"
        ),
        Err(error) => {
            format!("the account's owner key cannot be read: {error}. Repeat the command")
        }
    };
    let id = event.number;
    let (sequence, height) =
        (execution.sequence(), execution.to_receipt().certificate.header.height);
    let message = format!(
        "an equal deposit has executed under ID {id}, certified as sequence {sequence} of shard \
         {shard} at height {height}, but {cause}"
    );
    Err(Failure { kind: FailureKind::UnknownOutcome, message, id: Some(id) })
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
