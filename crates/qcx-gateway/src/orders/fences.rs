//! Ends the attempts of a refused request on all gateways.
//!
//! A fence is a standalone tag with the refused request's ID, and binds nothing. The shard skips
//! each event with that ID that was built before its sender read the fence, and a gateway that
//! reads the fence ends its calls with that ID. No earlier attempt can therefore execute after it.
//!
//! A request without a shard gets a fence in each shard of the account. An attempt in a shard that
//! the account enters later reads those fences first, in `poll_entry_read`.

use super::command::Command;
use super::dispatch::Dispatcher;
use super::environment::PendingResult;
use super::keys::Key;
use super::label::{Label, Purpose};
use super::queue::Call;
use super::state::State;
use super::synchronization::ReadTarget;
use crate::clients::Protocol;
use crate::error::{ApiResult, ErrorCode};
use futures_util::FutureExt;
use qcx_client::{ClientError, InputError, SubmissionFailure};
use qcx_protocol::ShardId;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::SkipCause::{DuplicateTag, StaleTagCount, UnsupportedTag};
use std::sync::{Arc, OnceLock};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

/// Short, so that a refusal at the request timeout learns in time that the nodes refuse its fence.
const FIRST_LIFETIME: Duration = Duration::from_secs(1);
const RETRY_LIFETIME: Duration = Duration::from_secs(3);
/// The nodes admit a fence like an order, so a recent refusal of an order counts as its own.
const MAX_ORDER_REFUSAL_AGE: Duration = Duration::from_secs(4);
/// Limits the fences of an account that are ahead of its cancellations in the SDK.
const MAX_IN_FLIGHT_COUNT: usize = 8192;
/// A FIX answer has no time limit, so its fence leaves room for those of the other protocols.
const MAX_FIX_IN_FLIGHT_COUNT: usize = 2048;

/// It is set when the cache has the fence. The SDK's result cannot tell that, because it is also a
/// success if another program has used the event's number.
pub type FenceReceipt = Arc<OnceLock<()>>;

enum Stage {
    /// It is sent after a read of the feed that starts at this time or later.
    Unsent(Instant),
    Sent(FenceReceipt, PendingResult),
    /// The update with this index has the fence, or another event with its number.
    Ended(FenceReceipt, u64),
    /// The cache has had the fence since this time.
    Recorded(Instant),
    /// The shard accepts no fence from this gateway.
    Failed,
    /// The shard's rules have no tags, and therefore no streams, so no attempt needs a notice.
    Unsupported,
}

pub struct Fence {
    shard: ShardId,
    /// Every later update follows the arrival of the refused call.
    read_index: u64,
    stage: Stage,
    has_expired: bool,
    was_refused: bool,
}

pub enum FenceStatus {
    Pending,
    Recorded,
    /// The nodes have refused a fence, or the account is not in the shard. That can still change.
    Refused,
}

impl Call {
    /// Whether the call's fence also ends the retransmissions that arrive later. A FIX report does
    /// not name its attempt, so the client may take it for the answer to those.
    pub fn is_refusal_remembered(&self) -> bool {
        self.source.protocol == Protocol::Fix
            && !self.request.is_retransmission
            && !matches!(self.request.command, Command::MassCancelStart { .. })
    }
}

impl State {
    pub fn apply_fence(&mut self, label: &Label) {
        self.queues.apply_fence(&label.client_order_id, label.fingerprint);
        if label.source.is_some() {
            self.store.insert(Key::RefusedFixId(self.account, &label.client_order_id), &());
        }
    }

    /// Whether `call` is a FIX retransmission of an ID of which an attempt was refused.
    pub fn is_refused_retransmission(&mut self, call: &Call) -> ApiResult<bool> {
        match &call.request.client_order_id {
            Some(id) if call.request.is_retransmission => {
                Ok(self.store.get::<()>(Key::RefusedFixId(self.account, id))?.is_some())
            }
            _ => Ok(false),
        }
    }

    /// Fails if a fence has ended `call`.
    pub fn check_not_fenced(&mut self, call: &Call) -> ApiResult<()> {
        if self.is_refused_retransmission(call)? {
            return Err(ErrorCode::InvalidRequest.with_message(
                "an earlier attempt was refused; for a new one, send the request without \
                 PossDupFlag(43) and PossResend(97)",
            ));
        }
        if self.queues.is_fenced(call) {
            let message = "another gateway has refused an attempt of the request";
            return Err(ErrorCode::NotExecuted.with_message(message));
        }
        Ok(())
    }
}

impl Dispatcher<'_> {
    /// Advances the fence of `call` in `shard`, or else those in each shard that has the account.
    /// The caller has read those feeds since the call arrived.
    pub fn advance_fences(
        &mut self,
        call: &Call,
        shard: Option<ShardId>,
        fences: &mut Vec<Fence>,
    ) -> ApiResult<FenceStatus> {
        let environment = self.environment;
        let shard_count = environment.get_genesis().shard_groups.len() as u16;
        for shard in shard.map_or(0..shard_count, |shard| shard.0..shard.0 + 1).map(ShardId) {
            let read_index = environment.get_feed(shard).get_index();
            if read_index > 0 && !fences.iter().any(|fence| fence.shard == shard) {
                let stage = Stage::Unsent(call.received_at);
                let refused_at = self.state.queues.order_refusal_times.get(&shard);
                let was_refused = refused_at
                    .is_some_and(|&time| environment.read_clock() < time + MAX_ORDER_REFUSAL_AGE);
                fences.push(Fence { shard, read_index, stage, has_expired: false, was_refused });
            }
        }
        let (mut is_recorded, mut is_refused, mut last_time) = (true, fences.is_empty(), None);
        for fence in fences {
            self.advance_fence(call, fence)?;
            match fence.stage {
                Stage::Recorded(time) => last_time = last_time.max(Some(time)),
                _ => (is_recorded, is_refused) = (false, is_refused || fence.was_refused),
            }
        }
        let Some(last_time) = last_time.filter(|_| is_recorded) else {
            return Ok(if is_refused { FenceStatus::Refused } else { FenceStatus::Pending });
        };
        // This read finds each shard that the account has entered before the fences.
        if shard.is_none() && self.poll_refusal_read(ReadTarget::AllFeeds, last_time)?.is_pending()
        {
            return Ok(FenceStatus::Pending);
        }
        Ok(FenceStatus::Recorded)
    }

    /// Returns whether each shard that has not recorded its fence has an expiry notice instead.
    pub fn advance_notices(&mut self, fences: &[Fence]) -> ApiResult<bool> {
        let mut are_recorded = true;
        for fence in fences
            .iter()
            .filter(|fence| !matches!(fence.stage, Stage::Recorded(_) | Stage::Unsupported))
        {
            are_recorded &= self.advance_notice(fence.shard, fence.read_index)?;
        }
        Ok(are_recorded)
    }

    /// Until the cache has `fence`, it keeps a read running, whose end makes the caller poll again.
    fn advance_fence(&mut self, call: &Call, fence: &mut Fence) -> ApiResult<()> {
        let (now, target) = (self.environment.read_clock(), ReadTarget::Feed(fence.shard));
        let is_fix = call.source.protocol == Protocol::Fix;
        let max_count = if is_fix { MAX_FIX_IN_FLIGHT_COUNT } else { MAX_IN_FLIGHT_COUNT };
        // With the first `min_time`, the caller's read suffices.
        if let Stage::Unsent(min_time) = fence.stage
            && (min_time == call.received_at
                || self.poll_refusal_read(target, min_time)?.is_ready())
            && self.state.queues.own_fences.len() < max_count
        {
            let lifetime = if fence.has_expired { RETRY_LIFETIME } else { FIRST_LIFETIME };
            fence.stage = self.send_fence(call, fence.shard, now + lifetime)?;
        }
        if let Stage::Sent(receipt, _) | Stage::Ended(receipt, _) = &fence.stage
            && receipt.get().is_some()
        {
            fence.stage = Stage::Recorded(now);
        }
        if let Stage::Sent(receipt, pending) = &mut fence.stage
            && let Some(result) = pending.now_or_never()
        {
            let receipt = receipt.clone();
            fence.stage = match result {
                Ok(index) => Stage::Ended(receipt, index),
                Err(error) => fence.handle_failure(&error, now),
            };
        }
        match fence.stage {
            Stage::Recorded(_) | Stage::Failed | Stage::Unsupported => return Ok(()),
            Stage::Ended(_, index)
                if self.environment.get_feed(fence.shard).get_index() >= index =>
            {
                fence.stage = Stage::Unsent(call.received_at);
            }
            _ => {}
        }
        let _ = self.poll_read(target, now);
        Ok(())
    }

    fn send_fence(&mut self, call: &Call, shard: ShardId, deadline: Instant) -> ApiResult<Stage> {
        let Some(id) = call.request.client_order_id.clone() else { return Ok(Stage::Failed) };
        let number = self.environment.allocate_number();
        let (nonce, receipt) = self.state.queues.register_fence(number);
        let label = Label {
            source: call.is_refusal_remembered().then(|| call.source.clone()),
            fingerprint: Some(nonce),
            ..Label::from_id(id, Some(Purpose::Reservation { shard: None }))
        };
        let event = Event::new(number, self.state.add_tag(shard, label, Action::NoOperation)?);
        let mut results = self.environment.submit_events(shard, vec![event], deadline, false);
        Ok(results.pop().map_or(Stage::Failed, |pending| Stage::Sent(receipt, pending)))
    }

    /// Is ready once `call` knows of the fences that a gateway sent before the account entered
    /// `shard`. Only a request that names no shard can have those.
    pub fn poll_entry_read(&mut self, shard: ShardId, call: &Call) -> Poll<ApiResult<()>> {
        let (request, now) = (&call.request, self.environment.read_clock());
        if let Some((last_serial, time)) = self.state.queues.shard_entries.get_mut(&shard)
            && call.serial <= *last_serial
            && request.get_pair().is_none()
            && request.command.get_target_client_order_id().is_some()
        {
            let min_time = *time.get_or_insert(now);
            ready!(self.poll_refusal_read(ReadTarget::AllFeeds, min_time))?;
        }
        Poll::Ready(Ok(()))
    }
}

impl Fence {
    fn handle_failure(&mut self, error: &ClientError, now: Instant) -> Stage {
        use SubmissionFailure::*;
        match error {
            ClientError::Submission {
                failure: TagRefused(DuplicateTag | StaleTagCount), ..
            } => {}
            ClientError::Submission { failure: Expired { last_refusal, .. }, .. } => {
                self.has_expired = true;
                self.was_refused |= last_refusal.is_some();
            }
            ClientError::Submission { failure: Unknown { .. } | NotSent, .. }
            | ClientError::Input(InputError::TooManyPending(_)) => self.has_expired = true,
            ClientError::Submission { failure: TagRefused(UnsupportedTag), .. } => {
                self.was_refused = true;
                return Stage::Unsupported;
            }
            _ => {
                self.was_refused = true;
                return Stage::Failed;
            }
        }
        Stage::Unsent(now)
    }
}
