//! Keeps a WebSocket client's dead-man switch from firing while its renewals wait behind its orders.
//!
//! A renewal keeps its position, because the orders before it must not execute after the last time
//! that the switch fires. If it waits, a copy goes through the client's REST queue, which has no
//! orders. While a copy is in flight, every later call is copied too, so that both queues end with
//! the same setting. A call is answered once neither of its events can execute.

use crate::clients::{Principal, Protocol};
use crate::error::{ApiResult, ErrorCode};
use crate::orders::{Command, Completion, OrderEntry, Request, RequestOptions};
use parking_lot::Mutex;
use qcx_protocol::ShardId;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

/// A call is copied once it has waited for its `timeout_ms` divided by this value.
const COPY_DELAY_DIVISOR: u32 = 8;

pub type SwitchRenewals = Mutex<BTreeMap<ShardId, ShardRenewals>>;

#[derive(Debug, Default)]
pub struct ShardRenewals {
    /// The client's last call, unless it has been copied.
    uncopied_call: Weak<SwitchCall>,
    /// Each copy in flight holds a clone.
    copy_counter: Arc<()>,
}

/// Each of its events holds a reference, and dropping the last one sends the answer.
struct SwitchCall {
    orders: Arc<OrderEntry>,
    principal: Arc<Principal>,
    request: Request,
    received_at: Instant,
    state: Mutex<CallState>,
}

#[derive(Default)]
struct CallState {
    reply: Option<Box<dyn FnOnce(ApiResult<Completion>) + Send>>,
    results: Vec<ApiResult<Completion>>,
    copy_timer: JoinSet<()>,
}

/// Like `OrderEntry::submit_request`.
pub fn submit_websocket_request(
    orders: &Arc<OrderEntry>,
    principal: Arc<Principal>,
    request: Request,
    reply: impl FnOnce(ApiResult<Completion>) + Send + 'static,
) {
    let Command::SetDeadManSwitch { shard, timeout_ms } = request.command else {
        return orders.submit_request(&principal, Protocol::WebSocket, request, reply);
    };
    let mut shards = principal.switch_renewals.lock();
    let call = Arc::new(SwitchCall {
        orders: orders.clone(),
        principal: principal.clone(),
        request,
        received_at: Instant::now(),
        state: Mutex::new(CallState { reply: Some(Box::new(reply)), ..Default::default() }),
    });
    let original = call.clone();
    let record_result = move |result| original.state.lock().results.push(result);
    orders.submit_request(&principal, Protocol::WebSocket, call.request.clone(), record_result);
    if call.state.lock().results.iter().any(Result::is_err) {
        return;
    }
    let renewals = shards.entry(shard).or_default();
    renewals.uncopied_call = Arc::downgrade(&call);
    if Arc::strong_count(&renewals.copy_counter) > 1 {
        renewals.copy_last_call();
    } else if let Some(timeout_ms) = timeout_ms {
        let principal = principal.clone();
        call.state.lock().copy_timer.spawn(async move {
            tokio::time::sleep(Duration::from_millis(timeout_ms.into()) / COPY_DELAY_DIVISOR).await;
            principal.switch_renewals.lock().entry(shard).or_default().copy_last_call();
        });
    }
}

impl ShardRenewals {
    fn copy_last_call(&mut self) {
        let Some(call) = std::mem::take(&mut self.uncopied_call).upgrade() else { return };
        let (copy, counter) = (call.clone(), self.copy_counter.clone());
        let record_result = move |result| {
            copy.state.lock().results.push(result);
            drop(counter);
        };
        let options = RequestOptions {
            received_at: Some(call.received_at),
            admission: Some(Ok(())),
            ..Default::default()
        };
        let SwitchCall { orders, principal, request, .. } = &*call;
        orders.submit_with_options(
            principal,
            Protocol::Rest,
            request.clone(),
            options,
            record_result,
        );
    }
}

impl Drop for SwitchCall {
    fn drop(&mut self) {
        let CallState { reply, results, .. } = std::mem::take(self.state.get_mut());
        let result = results.into_iter().reduce(|first, last| match (first, last) {
            (Ok(_), Ok(last)) => Ok(last),
            (Err(first), Err(last)) if first.code == last.code => Err(last),
            // An earlier call may have executed after the only event of this one.
            _ => Err(ErrorCode::Unknown.with_message(
                "the call waited behind others, and may or may not be in effect; repeat it",
            )),
        });
        if let Some((reply, result)) = reply.zip(result) {
            reply(result);
        }
    }
}
