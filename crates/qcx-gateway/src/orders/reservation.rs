//! Makes the ID of a withdrawal or a transfer unique in the whole venue.
//!
//! Shard 0 orders all uses of such an ID. A debit there uses it directly. A debit in another shard
//! is submitted only once shard 0 has a standalone tag that reserves the ID for that shard.

use super::command::{Request, check_client_order_id};
use super::entry::OrderEntry;
use super::keys::Key;
use super::label::{Label, Purpose};
use super::report::Completion;
use super::results::{describe_denial, describe_unauthorized_key, get_feed_index};
use super::state::{State, describe_conflict, describe_unknown_outcome};
use super::submission::{RequestOptions, check_permissions};
use crate::clients::{Principal, Protocol};
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use qcx_protocol::event::{Action, Authorizer, Event};
use qcx_protocol::{AccountId, ShardId};
use std::sync::Arc;
use std::time::Instant;

impl Request {
    /// Returns the ID and the source shard of a withdrawal or a transfer.
    fn get_debit(&self) -> Option<(&str, ShardId)> {
        let is_debit = self.command.get_authorizer() == Authorizer::AccountManagement;
        self.client_order_id.as_deref().zip(self.command.get_shard()).filter(|_| is_debit)
    }
}

impl State {
    /// Whether `request` is a debit whose ID shard 0 has given to another request.
    pub fn is_reservation_impossible(&mut self, request: &Request) -> Result<bool, StoreError> {
        let Some((id, shard)) = request.get_debit() else { return Ok(false) };
        let record = self.find_id_record(id, ShardId::REGISTRY)?;
        Ok(record.is_some_and(|record| !record.is_reserved_for(shard)))
    }

    /// Fails if `id` belongs to anything but a reservation for `shard`.
    fn has_reservation(&mut self, id: &str, shard: ShardId) -> ApiResult<bool> {
        let records = self.list_id_records(id)?;
        if records.iter().all(|record| record.is_reserved_for(shard)) {
            return Ok(!records.is_empty());
        }
        Err(describe_conflict(id))
    }
}

/// Ends a registration whose request is dropped before it becomes a call.
struct Arrival<'a> {
    entry: &'a OrderEntry,
    account: AccountId,
    id: Arc<str>,
    serial: u64,
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        let queues = &mut self.entry.lock_state(self.account).queues;
        queues.unregister_arrival(self.id.clone(), self.serial, None);
    }
}

fn describe_registry_denial(account: AccountId, error: ApiError) -> ApiError {
    if error.code != ErrorCode::Forbidden {
        return error;
    }
    ErrorCode::Forbidden.with_message(format!(
        "a withdrawal or transfer reserves its ID in shard 0; register account \
         {account} there with `qcx register OWNER_KEY --shard 0`, and give the gateway's key \
         the read and withdraw scopes there with `qcx api-key add`"
    ))
}

impl OrderEntry {
    /// Executes the withdrawal or transfer `request` if `check` succeeds. All steps share one timeout.
    pub async fn execute_debit(
        self: &Arc<Self>,
        principal: &Arc<Principal>,
        request: Request,
        check: impl Future<Output = ApiResult<()>>,
    ) -> ApiResult<Completion> {
        request.client_order_id.as_deref().map_or(Ok(()), check_client_order_id)?;
        let (account, received_at) = (principal.account, Instant::now());
        let deadline = received_at + self.timeout;
        let arrival = request.client_order_id.clone().map(|id| {
            let shard = request.command.get_shard();
            let serial = self.lock_state(account).queues.register_arrival(id.clone(), shard);
            Arrival { entry: self, account, id, serial }
        });
        let prepare = async {
            check_permissions(principal, &request)?;
            let directory = self.sdk.get_directory();
            // A repetition gets its outcome from the submission, whatever its admission is.
            if self.lock_state(account).find_original_result(&directory, &request).is_some() {
                return Err(describe_unknown_outcome("the ID is used"));
            }
            principal.admit_command(false)?;
            check.await?;
            self.reserve_id(account, &request, deadline).await
        };
        let admission = match tokio::time::timeout_at(deadline.into(), prepare).await {
            Ok(Ok(())) => Ok(()),
            Ok(Err(error)) if error.code != ErrorCode::Unavailable => Err(error),
            _ => Err(ErrorCode::NotExecuted.with_message("a shard did not answer in time")),
        };
        let (received_at, admission) = (Some(received_at), Some(admission));
        let arrival_serial = arrival.as_ref().map(|arrival| arrival.serial);
        let options =
            RequestOptions { received_at, admission, arrival_serial, ..Default::default() };
        self.execute_request(principal, Protocol::Rest, request, options).await
    }

    /// Returns once the debit `request` may be submitted.
    async fn reserve_id(
        &self,
        account: AccountId,
        request: &Request,
        deadline: Instant,
    ) -> ApiResult<()> {
        let Some((id, shard)) = request.get_debit() else { return Ok(()) };
        // A request that cannot execute leaves its ID free for any shard.
        let directory = self.sdk.get_directory();
        self.lock_state(account).create_action(self.sdk.genesis(), &directory, shard, request)?;
        self.read_earlier_ids(account).await?;
        if !self.is_registered(account, shard) {
            let summary = self.synchronize_shard(account, shard).await?;
            summary.ok_or_else(|| describe_unauthorized_key(account, shard))?;
        }
        while shard != ShardId::REGISTRY && !self.lock_state(account).has_reservation(id, shard)? {
            let attempt = self.send_reservation(account, id, shard, deadline).await;
            attempt.map_err(|error| describe_registry_denial(account, error))?;
        }
        Ok(())
    }

    /// Returns once the cache has the attempt's result. Another use of `id` may have preceded it.
    async fn send_reservation(
        &self,
        account: AccountId,
        id: &str,
        shard: ShardId,
        deadline: Instant,
    ) -> ApiResult<()> {
        let sender = self.create_sender(account, deadline).without_chaining();
        // A key that may not read shard 0 must fail before it reserves `id`.
        sender.get_summary(ShardId::REGISTRY).await?;
        let action = {
            let mut state = self.lock_state(account);
            if state.has_reservation(id, shard)? {
                return Ok(());
            }
            let purpose = Purpose::Reservation { shard: Some(shard) };
            let label = Label::from_id(id.into(), Some(purpose));
            state.add_tag(ShardId::REGISTRY, label, Action::NoOperation)?
        };
        let event = Event::new(self.sdk.allocate_number(), action);
        let result = get_feed_index(sender.submit_event(ShardId::REGISTRY, event).await);
        self.synchronize_shard(account, ShardId::REGISTRY).await?;
        let error = result.as_ref().err();
        error
            .and_then(|error| describe_denial(account, ShardId::REGISTRY, error))
            .map_or(Ok(()), Err)
    }

    /// Reads all of the account's feeds once for each cache. Shard 0 lacks the IDs that earlier
    /// releases used in other shards, and those whose reservation a disaster recovery has lost.
    pub(super) async fn read_earlier_ids(&self, account: AccountId) -> ApiResult<()> {
        let key = Key::HasEarlierIds(account);
        if self.read_record::<()>(account, key)?.is_none() {
            self.read_all_feeds(account).await.map_err(|error| match error.code {
                ErrorCode::Forbidden => ErrorCode::Forbidden.with_message(format!(
                    "to check the ID of a withdrawal or transfer, the gateway's key needs the read \
                     scope in every shard in which account {account} is registered"
                )),
                _ => error,
            })?;
            self.write_record(account, key, &());
        }
        Ok(())
    }
}
