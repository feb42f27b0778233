//! Submits one event and reports its certified outcome.

use crate::arguments::AccountArguments;
use crate::describe::{
    describe_certificate, describe_execution, describe_origin, get_variant_name,
};
use crate::failure::{Failure, FailureKind};
use crate::json_file::{PendingFile, read_json};
use crate::report::{Report, join_values, print_notice};
use crate::session::Session;
use anyhow::{Result, ensure};
use qcx_client::{Account, ClientError, Execution, Pair, SubmissionFailure, Wait};
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::outcome::Outcome;
use qcx_protocol::protection::ProtectionChange;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::request::Approval;
use qcx_protocol::rules::MarketRules;
use qcx_protocol::*;
use serde_json::json;
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

/// After this time the ID is printed, so that an interrupted command can be repeated safely.
const ID_NOTICE_DELAY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct EventArguments {
    /// The event's ID. It executes at most once, and repeating it returns the original outcome
    /// [default: the Unix time in microseconds]
    #[arg(long)]
    pub id: Option<OrderNumber>,

    /// Save the receipt, for `qcx verify`. For several approved events, this is a directory
    #[arg(long = "receipt", value_name = "FILE")]
    pub receipt_path: Option<PathBuf>,
}

impl EventArguments {
    pub fn create_event(&self, session: &Session, action: impl Into<Instruction>) -> Event {
        Event::new(self.id.unwrap_or_else(|| session.client.allocate_number()), action)
    }
}

#[derive(clap::Args)]
pub struct SenderArguments {
    #[command(flatten)]
    pub account: AccountArguments,
    #[command(flatten)]
    pub event: EventArguments,
    /// Set by the commands that offer --auto-fund.
    #[arg(skip)]
    pub is_auto_funded: bool,
}

impl SenderArguments {
    pub fn create_submission(
        &self,
        session: &Session,
        shard: ShardId,
        action: impl Into<Instruction>,
    ) -> Result<Submission> {
        Ok(Submission {
            shard,
            account: self.account.open_account(session)?,
            event: self.event.create_event(session, action),
            approvals: Vec::new(),
        })
    }

    pub fn submit_action(
        &self,
        session: &Session,
        shard: ShardId,
        action: impl Into<Instruction>,
    ) -> Result<Report> {
        let submission = self.create_submission(session, shard, action)?;
        Ok(submission.execute(session, self.event.receipt_path.as_deref())?.0)
    }

    /// Whether `--id` has executed. The checks of a new event do not apply to such a repetition.
    pub fn is_repetition(
        &self,
        session: &Session,
        shard: ShardId,
        authorizer: Authorizer,
    ) -> Result<bool> {
        let Some(id) = self.event.id else { return Ok(false) };
        let account = self.account.open_account(session)?;
        Ok(session.fetch_outcome(&account, shard, authorizer, id)?.is_some())
    }

    /// Submits the action for the pair's current listing. An earlier run of the command may have
    /// used another listing, so `create_action` is called again for each, with the executed action.
    pub fn submit_pair_action<T: Into<Instruction>>(
        &self,
        session: &Session,
        pair_name: &str,
        create_action: impl Fn(&Pair, Option<&Action>) -> Result<T>,
    ) -> Result<Report> {
        let market = session.resolve_market(pair_name)?;
        let directory = session.client.get_directory();
        let list_actions = |executed: Option<&Action>| -> Vec<_> {
            let listings = directory.iter_listings(&market);
            listings.filter_map(|listing| create_action(listing, executed).ok()).collect()
        };
        let action =
            create_action(&market, None).or_else(|error| match list_actions(None).pop() {
                Some(action)
                    if self.is_repetition(session, market.shard, Authorizer::Account)? =>
                {
                    Ok(action)
                }
                _ => Err(error),
            })?;
        let mut submission = self.create_submission(session, market.shard, action)?;
        let receipt_file =
            self.event.receipt_path.as_deref().map(create_receipt_file).transpose()?;
        let execution = match self.is_auto_funded {
            true => submission.execute_funded_order(session)?,
            false => submission.wait_for_execution(session)?,
        };
        let executed = &execution.event().action;
        let mut actions = list_actions(Some(executed)).into_iter().map(T::into);
        if let Some(action) = actions.find(|action| is_same_command(executed, &action.action)) {
            submission.event = Event::new(submission.event.number, action);
        }
        Ok(submission.report_execution(session, &execution, receipt_file)?.0)
    }
}

#[derive(clap::Args)]
pub struct BotArguments {
    /// Act as this bot of the account, 1 to 255. A bot's dead-man switch cancels only its own orders
    #[arg(long, value_name = "NUMBER", env = "QCX_BOT")]
    bot: Option<NonZeroU8>,
}

impl BotArguments {
    pub fn assign_bot(&self, action: Action) -> Instruction {
        match self.bot {
            Some(bot) => action.with_bot(bot),
            None => action.into(),
        }
    }
}

pub struct Submission {
    pub shard: ShardId,
    pub account: Account,
    pub event: Event,
    pub approvals: Vec<Approval>,
}

/// Ignores the fields that come from the venue's state or the clock, which differ when a command is
/// repeated.
fn is_same_command(executed: &Action, submitted: &Action) -> bool {
    use Action::*;
    let [executed, submitted] = [executed, submitted].map(|action| {
        let mut action = action.clone();
        match &mut action {
            SetRules { expected_rules, .. } => *expected_rules = None,
            SetProtection(change) => change.proposed_at = Timestamp::ZERO,
            SetFeeTier(change) => change.proposed_at = Timestamp::ZERO,
            SetVenueStatus { proposed_at, .. }
            | SetAdministrators { proposed_at, .. }
            | SetCustodians { proposed_at, .. }
            | SetFrozen { proposed_at, .. }
            | SetOwnerKey { proposed_at, .. } => *proposed_at = Timestamp::ZERO,
            _ => {}
        }
        action
    });
    executed == submitted
}

/// Whether one `set-rules`, `set-protection` or `set-tick-size` command gives both actions, at different times.
fn is_same_pair_change(
    session: &Session,
    shard: ShardId,
    executed: &Action,
    submitted: &Action,
) -> bool {
    use Action::{ChangeTickSize, SetProtection, SetRules};
    let is_same_name = |first: PairId, second: PairId| {
        let directory = session.client.get_directory();
        let get_name =
            |pair| directory.get_pair(shard, pair).map(|listing| listing.name.to_ascii_uppercase());
        first == second || get_name(first).is_some_and(|name| Some(name) == get_name(second))
    };
    match (executed, submitted) {
        (SetProtection(first), SetProtection(second)) => {
            let ProtectionChange { pair, proposed_at, .. } = **second;
            is_same_name(first.pair, pair)
                && ProtectionChange { pair, proposed_at, ..**first } == **second
        }
        (
            ChangeTickSize { successor, tick_size, .. },
            ChangeTickSize { pair, tick_size: submitted_size, .. },
        ) => tick_size == submitted_size && is_same_name(*successor, *pair),
        (
            SetRules { pair: first_pair, rules: first, expected_rules: Some(first_base) },
            SetRules { pair, rules: second, expected_rules: Some(second_base) },
        ) => {
            // One price has another number of ticks in each listing.
            let convert_band = |pair: PairId, rules: &MarketRules| {
                let tick_size = session.client.get_directory().get_pair(shard, pair)?.tick_size;
                let band = rules.price_band?;
                Some([band.min, band.max].map(|price| tick_size.0.checked_mul(price.0.into())))
            };
            let has_same_band = convert_band(*first_pair, first) == convert_band(*pair, second)
                || (first.price_band, second.price_band)
                    == (first_base.price_band, second_base.price_band);
            // A command copies the rules that it does not set.
            macro_rules! compare_fields {
                ($($field:ident),*) => {
                    $((first.$field == second.$field
                        || (first.$field, second.$field)
                            == (first_base.$field, second_base.$field)))&&*
                };
            }
            is_same_name(*first_pair, *pair)
                && has_same_band
                && compare_fields!(
                    status,
                    maker_fee_ppm,
                    taker_fee_ppm,
                    min_notional,
                    max_open_orders
                )
        }
        _ => false,
    }
}

impl Submission {
    /// A rejection or an ID conflict is the report's `failure`, not an error.
    pub fn execute(
        &self,
        session: &Session,
        receipt_path: Option<&Path>,
    ) -> Result<(Report, Receipt)> {
        let receipt_file = receipt_path.map(create_receipt_file).transpose()?;
        self.report_execution(session, &self.wait_for_execution(session)?, receipt_file)
    }

    fn execute_funded_order(&self, session: &Session) -> Result<Execution> {
        session.connect_shard(self.shard)?;
        let id = self.event.number;
        print_notice(format_args!("If this command is interrupted, repeat it with --id {id}"));
        let result = self.account.submit_funded_event(self.shard, self.event.clone()).wait();
        Ok(result.map_err(|error| self.add_repetition_advice(self.convert_error(&error)))?)
    }

    /// Returns `failure`, which keeps a new event from being sent. An executed one may be sent
    /// again, because the shard then only returns its original outcome.
    pub async fn refuse_unless_executed(&self, failure: Failure) -> Result<(), Failure> {
        let Self { shard, account, event, .. } = self;
        let (id, message) = (event.number, format!("this run sent nothing, because {failure}"));
        match account.get_outcome(*shard, event.action.authorizer(), id).await {
            Ok(Some(_)) => Ok(()),
            Ok(None) => Err(Failure::new(failure.kind, format!("not sent, because {failure}"))),
            Err(error) if error.is_pruned() => Err(describe_pruned_outcome(id)),
            Err(_) => Err(Failure {
                kind: FailureKind::UnknownOutcome,
                message: format!(
                    "{message}. Shard {shard} did not answer the lookup of ID {id}, or --key is \
                     not a current approver's"
                ),
                id: Some(id),
            }),
        }
    }

    pub fn report_execution(
        &self,
        session: &Session,
        execution: &Execution,
        receipt_file: Option<PendingFile>,
    ) -> Result<(Report, Receipt)> {
        let has_other_bot = (execution.is_resubmission || execution.sent_at.is_none())
            && self.account.get_bot(execution).wait().map_err(|error| {
                self.create_unknown_outcome(format!("cannot read the bot of the used ID: {error}"))
            })? != self.event.get_bot();
        let (mut report, receipt) =
            (self.describe_outcome(session, execution, has_other_bot), execution.to_receipt());
        if let Some(file) = receipt_file {
            let to_failure =
                |error| self.create_unknown_outcome(format!("the ID has executed, but {error:#}"));
            report = report.merge("\n", save_receipt(file, &receipt).map_err(to_failure)?);
        }
        Ok((report, receipt))
    }

    pub fn describe_result(&self, session: &Session, execution: &Execution) -> Report {
        self.describe_outcome(session, execution, false)
    }

    fn describe_outcome(
        &self,
        session: &Session,
        execution: &Execution,
        has_other_bot: bool,
    ) -> Report {
        let mut report = describe_receipt(session, execution);
        let (executed, submitted) = (&execution.event().action, &self.event.action);
        let is_conflict = has_other_bot
            || !(is_same_command(executed, submitted)
                || is_same_pair_change(session, self.shard, executed, submitted));
        report.json["is_resubmission"] = json!(execution.is_resubmission || is_conflict);
        report.json["is_id_conflict"] = json!(is_conflict);
        if is_conflict {
            report
                .text
                .insert_str(0, "Not executed: the ID belongs to a different, earlier event.\n");
            report.failure = Some(FailureKind::IdConflict);
        } else if execution.is_resubmission {
            report
                .text
                .insert_str(0, "The ID has executed before; this is its original outcome.\n");
        }
        if let Outcome::Rejected(_) = execution.outcome() {
            report.failure.get_or_insert(FailureKind::Rejected);
        }
        report
    }

    pub async fn send_event(&self) -> Result<Execution, Failure> {
        let Self { shard, account, event, approvals } = self;
        let result =
            account.submit_approved(*shard, vec![event.clone()], approvals.clone()).remove(0).await;
        // Once its approvers are replaced, an executed event is also denied to their keys.
        if let Err(ClientError::Submission {
            failure:
                SubmissionFailure::Unauthorized | SubmissionFailure::InsufficientApprovals { .. },
            ..
        }) = result
            && !approvals.is_empty()
            && let Err(error) =
                account.get_outcome(*shard, event.action.authorizer(), event.number).await
        {
            let message = format!(
                "the approvals are not valid now, and only a current approver's --key can tell whether they were used: {error}"
            );
            return Err(Failure::new(FailureKind::UnknownOutcome, message));
        }
        result.map_err(|error| self.convert_error(&error))
    }

    pub fn wait_for_execution(&self, session: &Session) -> Result<Execution> {
        session.connect_shard(self.shard)?;
        let (id, (_sender, completion)) = (self.event.number, mpsc::channel::<()>());
        std::thread::spawn(move || {
            if completion.recv_timeout(ID_NOTICE_DELAY) == Err(mpsc::RecvTimeoutError::Timeout) {
                print_notice(format_args!("Waiting for the receipt of ID {id}"));
            }
        });
        Ok(self.send_event().wait().map_err(|failure| self.add_repetition_advice(failure))?)
    }

    fn add_repetition_advice(&self, failure: Failure) -> Failure {
        match failure.kind {
            FailureKind::UnknownOutcome if failure.id.is_none() => {
                self.create_unknown_outcome(failure)
            }
            _ => failure,
        }
    }

    pub fn convert_error(&self, error: &ClientError) -> Failure {
        use SubmissionFailure::{Expired, NotSent, Unknown};
        let kind = match error {
            ClientError::Submission { failure: Unknown { last_refusal }, .. } => {
                let refusal = last_refusal
                    .map(|cause| format!(" (last refusal: {cause})"))
                    .unwrap_or_default();
                return Failure::new(
                    FailureKind::UnknownOutcome,
                    format!("the outcome is unknown: no receipt arrived in time{refusal}"),
                );
            }
            _ if error.is_pruned() => return describe_pruned_outcome(self.event.number),
            _ if error.is_outcome_unknown() => {
                return Failure::new(FailureKind::UnknownOutcome, error);
            }
            ClientError::Submission { failure: Expired { .. } | NotSent, .. } => {
                FailureKind::Unavailable
            }
            _ => FailureKind::Error,
        };
        let message = format!("account {}, shard {}, {error}", self.account.id(), self.shard);
        let is_proved = matches!(error, ClientError::Submission { failure: Expired { .. }, .. });
        Failure { kind, message, id: is_proved.then_some(self.event.number) }
    }

    fn create_unknown_outcome(&self, cause: impl std::fmt::Display) -> Failure {
        let id = self.event.number;
        let message = format!(
            "{cause}. Repeat the command with the same ID (--id {id}); it executes at most once"
        );
        Failure { kind: FailureKind::UnknownOutcome, message, id: Some(id) }
    }
}

fn describe_pruned_outcome(id: OrderNumber) -> Failure {
    let message = format!(
        "ID {id} never executes again, and the history with its outcome is pruned. A repetition \
         gets this answer too, until an operator brings that history back"
    );
    Failure { kind: FailureKind::UnknownOutcome, message, id: Some(id) }
}

pub fn describe_receipt(session: &Session, execution: &Execution) -> Report {
    let update = execution.update();
    let formatter = session.get_formatter(update.update.shard);
    let mut outcome = describe_execution(
        &formatter,
        execution.sequence(),
        execution.event(),
        execution.outcome(),
    );
    if let Some(cause) = execution.get_remainder_cause() {
        let cause = get_variant_name(&cause);
        outcome = outcome.merge(" ", Report::new(format!("({cause})"), json!({"cause": cause})));
    }
    describe_origin(update.update.account, update.update.shard)
        .merge(", ", outcome)
        .merge("\n", describe_certificate(session.genesis(), &execution.to_receipt()))
}

/// Only a receipt, which history can supply again, may be overwritten.
pub fn create_receipt_file(path: &Path) -> Result<PendingFile> {
    let is_replaceable = !path.exists() || path.is_file() && read_json::<Receipt>(path)?.is_ok();
    ensure!(is_replaceable, "--receipt {} exists and is not a receipt", path.display());
    PendingFile::create(path)
}

pub fn save_receipt(file: PendingFile, receipt: &Receipt) -> Result<Report> {
    let path = file.path.display().to_string();
    file.write_json(receipt)?;
    Ok(Report::new(format!("Receipt saved to {path}"), json!({"receipt_file": path})))
}

/// Calls `submit` for all shards concurrently, so that an unavailable shard delays no other. It
/// returns `None` to skip its shard. An error names the shards that have an outcome.
pub fn submit_to_shards(
    shards: &[ShardId],
    submit: impl Fn(ShardId) -> Result<Option<Report>> + Sync,
) -> Result<Vec<Report>> {
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = shards.iter().map(|shard| scope.spawn(|| submit(*shard))).collect();
        threads.into_iter().map(|thread| thread.join().expect("`submit` panicked")).collect()
    });
    let is_completed = |(_, result): &(_, &Result<_>)| matches!(result, Ok(Some(_)));
    let completed_shards =
        join_values(shards.iter().zip(&results).filter(is_completed).map(|(shard, _)| shard));
    // The first error is returned, and must not deny an event that may have executed elsewhere.
    results.sort_by_key(|result| {
        let failure = result.as_ref().err().and_then(|error| error.downcast_ref::<Failure>());
        failure.is_none_or(|failure| failure.kind != FailureKind::UnknownOutcome)
    });
    match results.into_iter().filter_map(Result::transpose).collect::<Result<_>>() {
        Err(mut error) if !completed_shards.is_empty() => {
            if let Some(failure @ Failure { kind: FailureKind::Unavailable, .. }) =
                error.downcast_mut()
            {
                failure.kind = FailureKind::UnknownOutcome;
            }
            Err(error.context(format!("completed only in shards {completed_shards}")))
        }
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_outcome_in_any_shard_decides_the_exit_code() {
        for first_kind in [FailureKind::Unavailable, FailureKind::Error] {
            let kinds = [first_kind, FailureKind::UnknownOutcome];
            let result = submit_to_shards(&[ShardId(0), ShardId(1)], |shard| {
                Err(Failure::new(kinds[usize::from(shard.0)], "").into())
            });
            assert_eq!(result.err().unwrap().downcast::<Failure>().unwrap().kind, kinds[1]);
        }
    }
}
