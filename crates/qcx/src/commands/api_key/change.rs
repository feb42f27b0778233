//! Adds or revokes a key. A command has one ID, and its repetition changes no key.
//!
//! A grant is one event in the registry. The other shards copy it by entries, which carry the
//! registry's current keys, and so can be repeated at any time.

use super::ChangeArguments;
use crate::failure::{Failure, FailureKind};
use crate::json_file::PendingFile;
use crate::report::{Report, print_notice};
use crate::session::Session;
use crate::submission::{Submission, create_receipt_file, describe_receipt, submit_to_shards};
use anyhow::{Result, bail, ensure};
use futures_util::future::{join, join_all};
use qcx_client::{Account, ClientError, SubmissionFailure, Wait};
use qcx_protocol::event::{Action, ApiKey, Authorizer, Event, Scopes};
use qcx_protocol::outcome::{Outcome, RejectReason};
use qcx_protocol::query::QueryError;
use qcx_protocol::{OrderNumber, ShardId};

const REGISTRY: ShardId = ShardId::REGISTRY;

pub struct KeyChange<'a> {
    session: &'a Session,
    arguments: &'a ChangeArguments,
    account: Account,
    id: OrderNumber,
    /// `None` revokes the key.
    scopes: Option<Scopes>,
}

impl<'a> KeyChange<'a> {
    pub fn new(
        session: &'a Session,
        arguments: &'a ChangeArguments,
        scopes: Option<Scopes>,
    ) -> Result<Self> {
        let account = arguments.sender.account.open_account(session)?;
        let id = arguments.sender.event.id.unwrap_or_else(|| session.client.allocate_number());
        Ok(Self { session, arguments, account, id, scopes })
    }

    pub fn execute(&self) -> Result<Report> {
        let shards = self.arguments.shard.resolve_shards(self.session)?;
        let result = match (&shards[..], self.scopes) {
            (&[shard], _) => self.change_one_shard(shard),
            (_, Some(scopes)) => self.grant_key(&shards, scopes),
            (_, None) => self.change_each_shard(&shards),
        };
        let reports = result.map_err(|mut error| {
            if let Some(failure @ Failure { kind: FailureKind::UnknownOutcome, id: None, .. }) =
                error.downcast_mut()
            {
                failure.id = Some(self.id);
                failure.message += &format!("\nRepeat the command with --id {}", self.id);
            }
            error
        })?;
        if reports.is_empty() {
            let ChangeArguments { public_key, shard, sender } = self.arguments;
            sender.account.read_shards(self.session, shard, Account::get_settings)?;
            bail!("{public_key} is not an API key of account {}", self.account.id());
        }
        Ok(Report::join("results", reports))
    }

    fn create_submission(&self, shard: ShardId, id: OrderNumber, action: Action) -> Submission {
        let (account, event) = (self.account.clone(), Event::new(id, action));
        Submission { shard, account, event, approvals: Vec::new() }
    }

    fn create_local_action(&self) -> Action {
        let key = self.arguments.public_key;
        (self.scopes)
            .map_or(Action::RevokeKey { key }, |scopes| Action::SetKey(ApiKey { key, scopes }))
    }

    /// Returns `None` if `shard` lacks the account, and otherwise the key's scopes if it has the key.
    async fn read_scopes(
        &self,
        account: &Account,
        shard: ShardId,
    ) -> Result<Option<Option<Scopes>>, ClientError> {
        let api_keys = match account.get_settings(shard).await {
            Err(ClientError::Query(QueryError::Unauthorized)) => return Ok(None),
            result => result?.value.api_keys,
        };
        let api_key = api_keys.iter().find(|api_key| api_key.key == self.arguments.public_key);
        Ok(Some(api_key.map(|api_key| api_key.scopes)))
    }

    fn is_repetition(&self, shard: ShardId) -> Result<bool> {
        self.arguments.sender.is_repetition(self.session, shard, Authorizer::AccountManagement)
    }

    fn is_affected(&self, shard: ShardId) -> Result<bool> {
        let read = || self.read_scopes(&self.account, shard);
        let Some(scopes) = self.session.read_shard(shard, read)? else { return Ok(false) };
        Ok(self.scopes.or(scopes).is_some() || self.is_repetition(shard)?)
    }

    fn submit_local_action(&self, shard: ShardId, id: OrderNumber) -> Result<(Report, Outcome)> {
        let submission = self.create_submission(shard, id, self.create_local_action());
        let receipt_file = self.create_receipt_file()?;
        let execution = submission.wait_for_execution(self.session)?;
        let report = submission.report_execution(self.session, &execution, receipt_file)?.0;
        Ok((report, execution.outcome().clone()))
    }

    fn create_receipt_file(&self) -> Result<Option<PendingFile>> {
        self.arguments.sender.event.receipt_path.as_deref().map(create_receipt_file).transpose()
    }

    fn grant_key(&self, shards: &[ShardId], scopes: Scopes) -> Result<Vec<Report>> {
        let (session, key) = (self.session, self.arguments.public_key);
        if !self.is_affected(REGISTRY)? {
            return self.change_each_shard(shards);
        }
        let receipt_file = self.create_receipt_file()?;
        self.account.prepare_grant().wait();
        let action = Action::GrantKey(ApiKey { key, scopes });
        let submission = self.create_submission(REGISTRY, self.id, action);
        let execution = match self.account.submit_event(REGISTRY, submission.event.clone()).wait() {
            Err(ClientError::Submission { failure: SubmissionFailure::TagRefused(_), .. }) => {
                print_notice("Before rules version 5, the key is valid only in these shards");
                None
            }
            result => Some(result.map_err(|error| submission.convert_error(&error))?),
        };
        // An earlier run sent the local action before rules version 5, or with release 0.4.0.
        let Some(execution) =
            execution.filter(|it| it.event().action != self.create_local_action())
        else {
            drop(receipt_file);
            return self.change_each_shard(shards);
        };
        let mut reports = vec![submission.report_execution(session, &execution, receipt_file)?.0];
        if reports[0].failure.is_none() {
            for entry in self.account.distribute_grants().wait().map_err(describe_pending)? {
                reports.push(describe_receipt(session, &entry));
            }
        }
        Ok(reports)
    }

    /// The ID is used only after the shard has the key's current grant. Otherwise a later entry could
    /// undo the change, and a repetition could not prevent that.
    fn change_one_shard(&self, shard: ShardId) -> Result<Vec<Report>> {
        let (key, account) = (self.arguments.public_key, &self.account);
        let preparation = match self.is_repetition(shard)? {
            true => self.is_granted().wait(),
            false if self.session.list_shards().len() == 1 => Ok(false),
            false => account.prepare_local_change(shard, key, self.scopes).wait(),
        };
        let is_granted = match preparation {
            Ok(is_granted) => is_granted,
            Err(error @ ClientError::WidenedGrant(_)) => bail!(error),
            Err(error) => {
                if !self.scopes.is_some_and(|scopes| scopes.withdraw)
                    && !self.is_repetition(shard)?
                    && self.is_affected(shard)?
                {
                    let id = self.session.client.allocate_number();
                    self.submit_local_action(shard, id)
                        .map_err(|error| describe_pending(format!("{error:#}")))?;
                }
                let message =
                    format!("the change is not final without an entry from shard 0: {error}");
                bail!(describe_pending(message));
            }
        };
        let mut reports = Vec::new();
        if is_granted || self.is_affected(shard)? {
            let (mut report, outcome) = self.submit_local_action(shard, self.id)?;
            // An interrupted run has revoked the grant under another ID.
            if is_granted && outcome == Outcome::Rejected(RejectReason::UnknownKey) {
                report.failure.take_if(|kind| *kind == FailureKind::Rejected);
            }
            reports.push(report);
        }
        if shard == REGISTRY {
            self.update_entered_shards()?;
        }
        Ok(reports)
    }

    async fn is_granted(&self) -> Result<bool, ClientError> {
        let account = self.account.with_timeout(self.session.context.timeout / 3);
        let grants = account.get_grants(REGISTRY).await;
        Ok(grants
            .is_ok_and(|grants| grants.value.granted_keys.contains(&self.arguments.public_key)))
    }

    /// Whether the revocation `--id` has completed, or `--id` has executed in a shard in which the key
    /// has changed since. A shard that answers late shows nothing, because it must not delay a
    /// revocation in the others.
    fn is_superseded(&self, shards: &[ShardId]) -> bool {
        let account = &self.account.with_timeout(self.session.context.timeout / 3).start_timeout();
        let check_shard = async |shard| {
            let lookup = account.get_outcome(shard, Authorizer::AccountManagement, self.id);
            let execution = lookup.await.ok()??;
            let has_applied = execution.event().action == self.create_local_action()
                && *execution.outcome() == Outcome::Applied;
            Some(has_applied && self.read_scopes(account, shard).await.ok()?? != self.scopes)
        };
        let has_marker = async |shard| {
            let marker = self.create_completion_marker()?;
            let lookup = account.get_outcome(shard, Authorizer::AccountManagement, marker.number);
            Some(*lookup.await.ok()??.event() == marker)
        };
        let checks = shards.iter().map(async |&shard| {
            let (is_changed, is_complete) = join(check_shard(shard), has_marker(shard)).await;
            [is_changed, is_complete].contains(&Some(true))
        });
        self.arguments.sender.event.id.is_some() && join_all(checks).wait().contains(&true)
    }

    fn change_each_shard(&self, shards: &[ShardId]) -> Result<Vec<Report>> {
        let is_superseded = self.is_superseded(shards);
        let is_selected =
            |shard| if is_superseded { self.is_repetition(shard) } else { self.is_affected(shard) };
        if self.arguments.sender.event.receipt_path.is_some() {
            let counts = shards.iter().map(|&shard| is_selected(shard).map(usize::from));
            let count = counts.sum::<Result<usize>>()?;
            ensure!(
                count <= 1,
                "--receipt needs one shard, but the change applies to {count}; pass --pair or --shard"
            );
        }
        let reports = submit_to_shards(shards, |shard| {
            is_selected(shard)?.then(|| Ok(self.submit_local_action(shard, self.id)?.0)).transpose()
        });
        // A failure in one shard must not keep the change from the others.
        let entries = self.update_entered_shards();
        let reports = reports?;
        entries?;
        let is_complete = reports.iter().all(|report| report.failure.is_none());
        if is_complete && !reports.is_empty() && !is_superseded {
            self.record_completion(shards);
        }
        Ok(reports)
    }

    /// Returns the event that follows a revocation with `--id` once no shard accepts the key. It is the
    /// same revocation, which is rejected, under an ID of the high zone that `--id` determines.
    fn create_completion_marker(&self) -> Option<Event> {
        let id = self.arguments.sender.event.id.filter(|_| self.scopes.is_none())?;
        Some(Event::new(OrderNumber((id.0 ^ (1 << 62)) | (1 << 63)), self.create_local_action()))
    }

    /// Lets a repetition spare a later addition of the key in any shard. A failure is ignored, because
    /// the key is revoked.
    fn record_completion(&self, shards: &[ShardId]) {
        let Some(marker) = self.create_completion_marker() else { return };
        let account = &self.account.with_timeout(self.session.context.timeout / 3).start_timeout();
        let submissions = shards.iter().map(async |&shard| {
            if let Ok(Some(None)) = self.read_scopes(account, shard).await {
                _ = account.submit_event(shard, marker.clone()).await;
            }
        });
        join_all(submissions).wait();
    }

    fn update_entered_shards(&self) -> Result<()> {
        match self.account.update_entered_shards().wait() {
            Ok(()) | Err(ClientError::Query(QueryError::Unauthorized)) => Ok(()),
            Err(error) => bail!(describe_pending(error)),
        }
    }
}

fn describe_pending(cause: impl ToString) -> Failure {
    Failure::new(FailureKind::UnknownOutcome, cause)
}
