//! Confirms that a bot's outcome is not that of a concurrent, otherwise equal event of another program.
//!
//! An outcome names no bot. If its leaf does not either, the preceding leaves of its batch decide.

use super::certificate::CertifiedUpdate;
use super::lookups::{LookupTarget, MissReports};
use super::pipeline::Submission;
use super::types::*;
use super::update_lookups::create_update_lookup;
use super::{ClientCore, UpdateId};
use qcx_protocol::{QUORUM, Timestamp};
use std::num::NonZeroU8;

pub(super) struct BotCheck {
    submission: SubmissionId,
    key: KeyId,
    bot: NonZeroU8,
    execution: Execution,
    timeout_at: Timestamp,
}

impl ClientCore {
    pub(super) fn complete_after_bot_check(
        &mut self,
        submission: &Submission,
        execution: Execution,
    ) {
        let Submission { id, key, options, .. } = *submission;
        // Another program knows a number only if the caller has chosen it.
        let needs_check = !options.is_number_new && !execution.is_resubmission;
        let Some(bot) = submission.event.get_bot().filter(|_| needs_check) else {
            return self.context.complete_submission(
                execution.update.update.shard,
                id,
                Ok(execution),
            );
        };
        let timeout_at =
            options.deadline.unwrap_or(Timestamp::MAX) + self.context.config.expiry_check_timeout;
        let (certified, record_count) = (execution.update.clone(), execution.record_index);
        let check = BotCheck { submission: id, key, bot, execution, timeout_at };
        self.search_bot_record(check, &certified, record_count);
    }

    pub(super) fn continue_bot_check(&mut self, id: UpdateId, certified: &CertifiedUpdate) {
        if let Some(check) = self.take_bot_check(id) {
            self.search_bot_record(check, certified, certified.update.records.len());
        }
    }

    /// Searches the first `record_count` records of `certified`, and then the previous update.
    fn search_bot_record(
        &mut self,
        mut check: BotCheck,
        certified: &CertifiedUpdate,
        record_count: usize,
    ) {
        let (shard, account) = (certified.update.shard, certified.update.account);
        let bot = find_bot(&certified.update.records[..record_count]);
        if bot.is_none()
            && let Some(index) = check.execution.find_previous_update(certified)
        {
            let id = (FeedId::Account(shard, account), index);
            let lookup = create_update_lookup(
                &self.context,
                Origin { shard, account, key: check.key },
                index,
            );
            self.lookups.start_lookup(&mut self.context, LookupTarget::Bot(id), Some(lookup));
            if let Some(displaced) = self.bot_checks.insert(id, check) {
                self.fail_bot_check(displaced);
            }
        } else {
            check.execution.is_resubmission = bot.flatten() != Some(check.bot);
            self.context.complete_submission(shard, check.submission, Ok(check.execution));
        }
    }

    /// A key that may not read the update has received the outcome only as the event's signer.
    pub(super) fn on_bot_update_missing(&mut self, id: UpdateId, reports: MissReports) {
        if (reports.is_pruned || reports.absent.len().max(reports.unauthorized.len()) >= QUORUM)
            && let Some(mut check) = self.take_bot_check(id)
        {
            // A pruned update is of an earlier batch, so the event had no bot.
            check.execution.is_resubmission = reports.is_pruned;
            self.context.complete_submission(id.0.shard(), check.submission, Ok(check.execution));
        }
    }

    pub(super) fn time_out_bot_checks(&mut self) {
        let overdue =
            self.bot_checks.extract_if(.., |_, check| check.timeout_at <= self.context.now);
        for (id, check) in Vec::from_iter(overdue) {
            self.lookups.cancel_lookup(LookupTarget::Bot(id));
            self.fail_bot_check(check);
        }
    }

    fn take_bot_check(&mut self, id: UpdateId) -> Option<BotCheck> {
        self.bot_checks.remove(&id).inspect(|_| self.lookups.cancel_lookup(LookupTarget::Bot(id)))
    }

    fn fail_bot_check(&mut self, check: BotCheck) {
        let (shard, failure) = (
            check.execution.update.update.shard,
            SubmissionFailure::Unknown { last_refusal: None },
        );
        self.context.complete_submission(shard, check.submission, Err(failure));
    }
}
