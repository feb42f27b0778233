//! An event that has its position in call order, but is sent only after a check.

use super::{Account, PendingEvent};
use crate::core::HoldState;
use crate::{ClientError, Execution, SubmissionId};
use futures_channel::oneshot;
use qcx_protocol::ShardId;
use qcx_protocol::event::Event;
use qcx_protocol::funds::FundsGuard;
use std::sync::{Arc, OnceLock};

/// Dropping it cancels the event, unless that is in flight.
pub(super) struct HeldEvent<'a> {
    account: &'a Account,
    shard: ShardId,
    event: Event,
    /// Set by the client's thread.
    id: Arc<OnceLock<SubmissionId>>,
    /// `None` without chaining, and after the final release.
    pending: Option<PendingEvent>,
}

impl<'a> HeldEvent<'a> {
    pub fn new(account: &'a Account, shard: ShardId, event: Event) -> Self {
        let id = Arc::new(OnceLock::new());
        let pending = account.options.is_chained.then(|| {
            let ((reply, pending), event, id) =
                (account.create_pending(event.number), event.clone(), id.clone());
            account.client.lock_numbers().record_submission(event.number);
            account.send_command(shard, move |worker, origin, options| {
                let (number, authorizer) = (event.number, event.action.authorizer());
                let result = worker.core_mut().submit_event(origin, event, options);
                if let Ok(submission) = result {
                    id.get_or_init(|| submission);
                    worker.core_mut().set_hold_state(
                        origin,
                        authorizer,
                        submission,
                        HoldState::Held,
                    );
                }
                worker.register_reply(result, number, reply);
            });
            pending
        });
        Self { account, shard, event, id, pending }
    }

    pub async fn send_event(mut self) -> Result<Execution, ClientError> {
        match self.pending.take() {
            Some(pending) => {
                self.set_state(HoldState::Released);
                pending.await
            }
            None => self.account.submit_event(self.shard, self.event.clone()).await,
        }
    }

    /// Returns `None` if the shard has skipped the event, which is then held again.
    pub async fn send_guarded_event(
        &mut self,
        guard: FundsGuard,
    ) -> Option<Result<Execution, ClientError>> {
        if self.pending.is_none() {
            let event = self.event.clone().with_guard(guard);
            let result = self.account.submit_event(self.shard, event).await;
            return (!result.as_ref().is_err_and(ClientError::is_guard_skip)).then_some(result);
        }
        let (sender, skip) = oneshot::channel();
        self.set_state(HoldState::Guarded(guard, sender));
        // The channel closes when the event leaves its pipeline.
        match skip.await {
            Ok(()) => None,
            Err(oneshot::Canceled) => Some(self.pending.take()?.await),
        }
    }

    fn set_state(&self, state: HoldState) {
        let (id, authorizer) = (self.id.clone(), self.event.action.authorizer());
        self.account.send_command(self.shard, move |worker, origin, _| {
            if let Some(&id) = id.get() {
                worker.core_mut().set_hold_state(origin, authorizer, id, state);
            }
        });
    }
}

impl Drop for HeldEvent<'_> {
    fn drop(&mut self) {
        if self.pending.is_some() {
            self.set_state(HoldState::Cancelled);
        }
    }
}
