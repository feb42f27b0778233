//! Confirms refusals. Another gateway may execute a request that this one cannot or did not
//! execute, so a request with a client order ID is refused only if the current feed lacks it.
//!
//! If the cause need not apply to another attempt, the refusal is first recorded in the request's
//! shard, as a tag with the same ID. The shard then skips the events that were built without that
//! record, and a gateway that has read it sends none for the attempts that it covers. The record of
//! a FIX refusal covers the whole ID, so it goes to the home shard unless the ID is claimed.
//!
//! A FIX rejection covers only identical requests, so a corrected one may have the same ID. It is
//! also kept in the store, because one for a missing permission has no record.

use super::command::{Command, Source};
use super::dispatch::Dispatcher;
use super::keys::Key;
use super::label::Label;
use super::queue::{Call, Queues, RefusedCall};
use super::report::Completion;
use super::state::{State, describe_unknown_outcome};
use super::submission::MAX_PENDING_COUNT;
use super::synchronization::ReadTarget;
use crate::clients::Protocol;
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use qcx_protocol::ShardId;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Instant;

/// Far below a connection's limit on unanswered calls, so that its cancellations are still read.
const MAX_OVERLOADED_COUNT: usize = 1024;
/// A FIX request beyond the limit gets no final report, so this is half of its connection's limit.
const MAX_FIX_OVERLOADED_COUNT: usize = 16_384;
/// This many waiting refusals are confirmed only at the interval of `expire_requests`.
const MIN_BACKLOG_COUNT: usize = 2048;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RefusalRecord {
    pub shard: ShardId,
    pub fingerprint: u64,
}

/// A FIX report names an ID and not an attempt, so its refusal covers every later use of that ID.
pub fn has_final_refusals(source: &Source) -> bool {
    source.protocol == Protocol::Fix
}

/// Whether another attempt of the same request can execute although this one is refused.
pub fn is_transient_refusal(code: ErrorCode) -> bool {
    use ErrorCode::{NotExecuted, Overloaded, Unauthenticated, UnknownOrder};
    matches!(code, Overloaded | NotExecuted | UnknownOrder | Unauthenticated)
}

/// Whether the cause lasts until a listing, a registration or a permission changes. A target's
/// pair, side and tick size never change.
fn is_rejection(command: &Command, code: ErrorCode) -> bool {
    matches!(code, ErrorCode::UnknownPair | ErrorCode::Forbidden)
        || (code == ErrorCode::InvalidRequest && command.get_target().is_none())
}

/// Whether the call's result is not reported itself, but as part of a mass cancel's.
fn is_mass_cancel_step(call: &Call) -> bool {
    matches!(call.request.command, Command::MassCancelPart { .. } | Command::MassCancelEnd { .. })
}

fn is_fix_request(call: &Call) -> bool {
    has_final_refusals(&call.source) && !is_mass_cancel_step(call)
}

/// A `read_only` client must not reserve the IDs of the account's other clients.
fn is_recorded_rejection(call: &Call, code: ErrorCode) -> bool {
    is_fix_request(call)
        && is_rejection(&call.request.command, code)
        && !call.principal.is_read_only
}

impl State {
    /// Makes `error` the answer to the repetitions of a FIX request, if it is a rejection.
    pub fn save_fix_rejection(
        &mut self,
        client: &str,
        id: &str,
        command: &Command,
        error: &ApiError,
    ) {
        if is_rejection(command, error.code)
            && self.check_no_fix_rejection(client, id, command).is_ok()
        {
            let key = Key::FixRejection(
                self.account,
                &format!("{id} {client}"),
                command.compute_fingerprint(),
            );
            self.store.insert(key, &(error.code == ErrorCode::UnknownPair, &error.message));
        }
    }

    pub fn check_no_fix_rejection(
        &mut self,
        client: &str,
        id: &str,
        command: &Command,
    ) -> ApiResult<()> {
        let key = Key::FixRejection(
            self.account,
            &format!("{id} {client}"),
            command.compute_fingerprint(),
        );
        let value: Option<(bool, String)> = self.store.get(key)?;
        let Some((is_unknown_pair, cause)) = value else { return Ok(()) };
        let code = if is_unknown_pair { ErrorCode::UnknownPair } else { ErrorCode::InvalidRequest };
        Err(code
            .with_message(format!("use a new ClOrdID, because the request was rejected: {cause}")))
    }

    pub fn apply_refusal(
        &mut self,
        label: &Label,
        source: &Source,
        record: RefusalRecord,
    ) -> Result<(), StoreError> {
        let id = &label.client_order_id;
        if has_final_refusals(source) {
            let create_key =
                if label.is_rejection() { Key::Rejections } else { Key::FinalRefusals };
            let key = create_key(self.account, id);
            let mut records: Vec<_> = self.store.get(key)?.unwrap_or_default();
            records.push(record);
            self.store.insert(key, &records);
        } else {
            let records = self.queues.recent_refusals.entry(id.clone()).or_default();
            records.push((Instant::now(), record));
        }
        Ok(())
    }

    pub fn list_final_refusals(&mut self, id: &str) -> Result<Vec<RefusalRecord>, StoreError> {
        Ok(self.store.get(Key::FinalRefusals(self.account, id))?.unwrap_or_default())
    }

    /// Returns the shards of the ID's final records, and of those applied since `min_time`.
    fn list_refusal_shards(
        &mut self,
        call: &Call,
        min_time: Option<Instant>,
    ) -> Result<Vec<ShardId>, StoreError> {
        let Some(id) = &call.request.client_order_id else { return Ok(Vec::new()) };
        let mut records = self.list_final_refusals(id)?;
        let rejections: Vec<RefusalRecord> =
            self.store.get(Key::Rejections(self.account, id))?.unwrap_or_default();
        let recent = self.queues.recent_refusals.get(id).into_iter().flatten();
        let recent = recent.filter(|(time, _)| min_time.is_some_and(|min_time| *time >= min_time));
        let others = recent.map(|(_, record)| record).chain(&rejections);
        records.extend(
            others.filter(|record| call.request.command.has_fingerprint(record.fingerprint)),
        );
        Ok(records.iter().map(|record| record.shard).collect())
    }

    /// Fails if a recorded refusal covers `call`. Hold the account's lock until its event is built.
    pub fn check_not_refused(&mut self, call: &Call) -> ApiResult<()> {
        if let Some(id) = call.request.client_order_id.as_ref().filter(|_| is_fix_request(call)) {
            self.check_no_fix_rejection(&call.source.client, id, &call.request.command)?;
        }
        if self.list_refusal_shards(call, Some(call.received_at))?.is_empty() {
            return Ok(());
        }
        let message = if self.list_refusal_shards(call, None)?.is_empty() {
            "a concurrent attempt of the request was refused; a repetition tries again"
        } else {
            "the request was refused over FIX and will never execute; use a new client order ID"
        };
        Err(ErrorCode::NotExecuted.with_message(message))
    }
}

impl Dispatcher<'_> {
    pub fn refuse_call(&mut self, call: Call, error: ApiError) {
        if call.request.client_order_id.is_none() || error.code == ErrorCode::Unknown {
            return self.finish_call(call, Err(error));
        }
        let Queues { refused, fix_refusal_count, .. } = &self.state.queues;
        let is_fix = has_final_refusals(&call.source);
        let count = if is_fix { *fix_refusal_count } else { refused.len() - fix_refusal_count };
        let max_count = match (error.code, is_fix) {
            // One mass cancel has a part for each pair, and reports either answer as unknown.
            (ErrorCode::Overloaded, true) if is_mass_cancel_step(&call) => MAX_OVERLOADED_COUNT,
            (ErrorCode::Overloaded | ErrorCode::UnknownOrder, true) => MAX_FIX_OVERLOADED_COUNT,
            (code, true) if is_recorded_rejection(&call, code) => MAX_FIX_OVERLOADED_COUNT,
            // The rate limit does not bound the calls that either code refuses.
            (ErrorCode::Overloaded | ErrorCode::Forbidden, false) => MAX_OVERLOADED_COUNT,
            _ => MAX_PENDING_COUNT,
        };
        if count >= max_count {
            return self.finish_call(call, Err(describe_unknown_outcome(error.message)));
        }
        self.state.queues.unregister_call(&call);
        self.confirm_refusal(RefusedCall { call, error, record: None });
    }

    /// Leaves a backlog to `expire_requests`. Reads follow each other without a pause, so a pass over
    /// the backlog after each of them would hold the account's lock nearly all the time.
    pub fn confirm_refusals_without_backlog(&mut self) {
        if self.state.queues.refused.len() < MIN_BACKLOG_COUNT {
            self.confirm_refusals();
        }
    }

    pub fn confirm_refusals(&mut self) {
        self.state.queues.fix_refusal_count = 0;
        for refused in std::mem::take(&mut self.state.queues.refused) {
            self.confirm_refusal(refused);
        }
    }

    fn confirm_refusal(&mut self, mut refused: RefusedCall) {
        if refused.call.reply.is_none() && !self.state.queues.has_late_reply(&refused.call) {
            return;
        }
        match self.poll_refusal(&mut refused) {
            Poll::Ready(result) => self.answer_call(refused.call, result),
            Poll::Pending => {
                self.state.queues.fix_refusal_count +=
                    usize::from(has_final_refusals(&refused.call.source));
                self.state.queues.refused.push(refused);
            }
        }
    }

    fn poll_refusal(&mut self, refused: &mut RefusedCall) -> Poll<ApiResult<Completion>> {
        let RefusedCall { call, error, .. } = &*refused;
        if let Some(result) = self.state.find_original_result(&call.request) {
            return Poll::Ready(result);
        }
        let id = call.request.client_order_id.as_ref();
        if id.is_some_and(|id| self.state.queues.find_active_id(id, u64::MAX).is_some()) {
            return Poll::Pending;
        }
        // The wait limits the records that a client above its rate limit causes.
        let is_overloaded = error.code == ErrorCode::Overloaded;
        let min_time = if is_overloaded { call.deadline } else { call.received_at };
        let to_unknown = |error: ApiError| describe_unknown_outcome(error.message);
        let shard = match self.state.find_command_shard(&self.entry.sdk, &call.request.command) {
            Some(shard) => shard,
            None => ready!(self.poll_id_shard(call)).map_err(to_unknown)?,
        };
        let fix_id = id.filter(|_| is_fix_request(call)).cloned();
        // A mass cancel reports such a refusal as unknown, because a repetition completes it.
        let needs_record = is_transient_refusal(error.code) && !is_mass_cancel_step(call);
        let attempts_record = needs_record || is_recorded_rejection(call, error.code);
        if self.entry.sdk.genesis().get_group(shard).is_some() {
            ready!(self.poll_read(ReadTarget::Feed(shard), min_time)).map_err(to_unknown)?;
            // A final record covers the ID's requests in all shards.
            let record_shard = if needs_record && fix_id.is_some() {
                Some(ready!(self.poll_id_shard(call)).map_err(to_unknown)?)
            } else {
                self.find_record_shard(shard, &fix_id)?
            };
            if attempts_record && let Some(shard) = record_shard {
                let result = ready!(self.poll_record(shard, refused));
                if needs_record {
                    result.map_err(to_unknown)?;
                }
            }
        }
        if let Some(id) = fix_id {
            let Call { source, request, .. } = &refused.call;
            self.state.save_fix_rejection(&source.client, &id, &request.command, &refused.error);
        }
        Poll::Ready(Err(refused.error.clone()))
    }

    /// Returns the only shard in which a request with the call's ID can execute or claim it next.
    fn poll_id_shard(&mut self, call: &Call) -> Poll<ApiResult<ShardId>> {
        let home_shard = ready!(self.poll_home_shard(call))?;
        let Some(id) = &call.request.client_order_id else { return Poll::Ready(Ok(home_shard)) };
        Poll::Ready(Ok(self.state.find_claim(id)?.unwrap_or(home_shard)))
    }

    /// If the account is not registered in `shard`, a later attempt there needs a claim first.
    fn find_record_shard(
        &mut self,
        shard: ShardId,
        fix_id: &Option<Arc<str>>,
    ) -> Result<Option<ShardId>, StoreError> {
        if self.entry.is_registered(self.state.account, shard) {
            return Ok(Some(shard));
        }
        let Some(id) = fix_id else { return Ok(None) };
        Ok(self.state.find_claim(id)?.or(self.state.home.map(|home| home.shard)))
    }

    /// Is ready once `shard` has a record that covers the other attempts. The caller has read the
    /// feed since the call arrived, so a record that is applied from now on follows that arrival.
    fn poll_record(&mut self, shard: ShardId, refused: &mut RefusedCall) -> Poll<ApiResult<()>> {
        let RefusedCall { call, error, record } = refused;
        let Some(id) = &call.request.client_order_id else { return Poll::Ready(Ok(())) };
        record.take_if(|record| record.shard != shard);
        let is_final = has_final_refusals(&call.source);
        let min_time = record.as_ref().filter(|_| !is_final).map(|record| record.requested_at);
        if self.state.list_refusal_shards(call, min_time)?.contains(&shard) {
            return Poll::Ready(Ok(()));
        }
        // No tag makes the shard skip an event of release 0.1.0.
        if self.state.is_import_pending(id)? {
            return Poll::Pending;
        }
        match record.as_ref().map(|record| record.failure.get()) {
            Some(None) => Poll::Pending,
            Some(Some(error)) if error.code != ErrorCode::Unavailable => {
                if is_final {
                    return Poll::Ready(Err(error.clone()));
                }
                // The shard accepts no record. The earlier attempts have expired by the deadline.
                self.poll_read(ReadTarget::Feed(shard), call.deadline)
            }
            _ => {
                let command = &call.request.command;
                let create_label = if is_rejection(command, error.code) {
                    Label::new_rejection
                } else {
                    Label::new_refusal
                };
                let label = create_label(id.clone(), call.source.clone(), command);
                *record = Some(self.queue_refusal_record(shard, label));
                Poll::Pending
            }
        }
    }
}
