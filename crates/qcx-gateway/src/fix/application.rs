//! Connects one client's FIX session to order entry.
//!
//! Outcomes are reported from the account's feed. Reports wait there until the client is logged
//! on, because a Logon may reset the message store. The feed position is saved after the messages.

use super::builder::Builder;
use super::refusals::create_repetition_request;
use super::reports;
use super::requests::{Echo, Instruction, RequestType};
use super::session_store::Origin;
use super::tags::{ACCOUNT, EXECUTION_REPORT, ORDER_CANCEL_REJECT};
use super::unanswered_orders::UnansweredOrders;
use crate::clients::{Principal, Protocol};
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use crate::orders::{
    Command, Completion, FeedUpdate, OrderEntry, OrderReference, OrderState, ReportStream, Request,
    RequestOptions, Source,
};
use crate::services::Services;
use crate::stalled_requests::StalledRequests;
use crate::values::{ReceiptId, iter_shards};
use parking_lot::Mutex;
use qcx_client::Client;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// The connection is not read while this many of its requests are unanswered, except for those in
/// stalled shards, whose number order entry limits.
const MAX_UNANSWERED_COUNT: usize = 32_768;
/// The session sends and stores this many reports of an update before it waits for its socket.
const MAX_REPORTS_PER_DELIVERY: usize = 64;
const INDEX_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A request whose answer does not come from the feed. The value is a count of cancelled orders.
type Reply = (Echo, ApiResult<u64>);

pub struct Application {
    pub orders: Arc<OrderEntry>,
    pub principal: Arc<Principal>,
    sdk: Client,
    stream: ReportStream,
    /// Each unanswered request holds a clone. A Pending one holds only a weak sender, because it
    /// waits for as long as its shard stalls. Order entry limits the number of those.
    reply_sender: mpsc::UnboundedSender<Reply>,
    replies: mpsc::UnboundedReceiver<Reply>,
    /// The next reply, its message, and by shard the index of the last update that must precede it.
    next_reply: Option<(Reply, Builder, Vec<u64>)>,
    connection_number: u64,
    stalled_requests: StalledRequests,
    unanswered_orders: UnansweredOrders,
    untranslated_update: Option<Arc<FeedUpdate>>,
    /// The next update that has messages for this client, and those that have not been sent.
    next_reports: Option<(ReceiptId, std::vec::IntoIter<Builder>)>,
    /// By shard, the venue's feed index after the connection began. No other gateway, and no
    /// earlier run of this one, can have reported a later update to the client.
    logon_indexes: Vec<Arc<OnceLock<u64>>>,
    logon_index_reads: JoinSet<()>,
}

impl Application {
    /// Takes over the unanswered requests of `predecessor`, the client before its settings changed.
    pub fn new(
        Services { sdk, orders, .. }: &Services,
        principal: Arc<Principal>,
        predecessor: Option<Self>,
    ) -> Result<Self, StoreError> {
        let stream = orders.resume_fix_reports(&principal)?;
        let connection_number = predecessor.as_ref().map_or(0, |other| other.connection_number);
        let ((reply_sender, replies), next_reply) = match predecessor {
            Some(other) if other.principal.account == principal.account => {
                ((other.reply_sender, other.replies), other.next_reply)
            }
            _ => (mpsc::unbounded_channel(), None),
        };
        Ok(Self {
            orders: orders.clone(),
            principal,
            sdk: sdk.clone(),
            stream,
            reply_sender,
            replies,
            next_reply,
            connection_number,
            stalled_requests: StalledRequests::new(sdk.genesis().shard_groups.len()),
            unanswered_orders: UnansweredOrders::default(),
            untranslated_update: None,
            next_reports: None,
            logon_indexes: Vec::new(),
            logon_index_reads: JoinSet::new(),
        })
    }

    pub fn has_capacity(&mut self) -> bool {
        let count = self.replies.sender_strong_count() + self.replies.len();
        count <= MAX_UNANSWERED_COUNT || {
            let indexes = self.stream.list_latest_indexes();
            count
                <= MAX_UNANSWERED_COUNT
                    + self.stalled_requests.count_requests(indexes, Instant::now())
        }
    }

    pub fn start_connection(&mut self) {
        self.connection_number += 1;
        // Another gateway may have reported a later state of the order since the message was built.
        if let Some((reply, ..)) = self.next_reply.take() {
            self.prepare_reply(reply);
        }
        let account = self.principal.account;
        (self.logon_indexes, self.logon_index_reads) = Default::default();
        for shard in iter_shards(&self.sdk) {
            let (orders, index) = (self.orders.clone(), Arc::new(OnceLock::new()));
            self.logon_indexes.push(index.clone());
            self.logon_index_reads.spawn(async move {
                loop {
                    if let Ok(summary) = orders.get_summary(account, shard).await {
                        index.get_or_init(|| summary.map_or(0, |summary| summary.feed_index));
                        return;
                    }
                    tokio::time::sleep(INDEX_RETRY_INTERVAL).await;
                }
            });
        }
    }

    pub fn execute_instruction(&mut self, mut echo: Echo, instruction: Instruction) {
        echo.connection_number = self.connection_number;
        let sender = self.reply_sender.clone();
        // Sending fails only while the gateway stops.
        let queue_reply = move |echo, result| drop(sender.send((echo, result)));
        if let Err(error) = self.check_target(&echo, echo.symbol.as_deref()) {
            return queue_reply(echo, Err(error));
        }
        match instruction {
            Instruction::Submit(command) => self.submit_command(echo, command),
            Instruction::CancelAllPairs => {
                let (principal, id) = (self.principal.clone(), echo.client_order_id.clone());
                let is_retransmission = echo.is_retransmission;
                let reply = move |count| queue_reply(echo.clone(), count);
                self.orders.cancel_all_pairs(
                    principal,
                    Protocol::Fix,
                    id,
                    is_retransmission,
                    reply,
                );
            }
            Instruction::ReportStatus if let Err(error) = self.principal.quota.admit_request() => {
                queue_reply(echo, Err(error));
            }
            Instruction::ReportStatus => {
                let (orders, account) = (self.orders.clone(), self.principal.account);
                tokio::spawn(async move {
                    let result = orders
                        .get_order(account, &echo.to_reference(), echo.symbol.as_deref())
                        .await;
                    queue_reply(echo, result.map(|_| 0));
                });
            }
        }
    }

    fn submit_command(&mut self, mut echo: Echo, command: Command) {
        let shared_command = echo.command.insert(Arc::new(command.clone()));
        if matches!(echo.request_type, RequestType::NewOrder | RequestType::Replace) {
            self.unanswered_orders.add_order(&echo.client_order_id, shared_command);
        }
        let request = Request {
            is_auto_funded: echo.is_auto_funded,
            is_retransmission: echo.is_retransmission,
            ..Request::new(Some(echo.client_order_id.clone()), command)
        };
        let registration =
            self.stalled_requests.register_request(&self.orders, self.principal.account, &request);
        let (target_order_id, sender) =
            (echo.order_id, Mutex::new(Some(self.reply_sender.downgrade())));
        let queue_reply = Arc::new(move |mut result: ApiResult<Completion>, is_last: bool| {
            // A Pending report promises a final one, so the client must repeat the request instead.
            if let Err(error @ ApiError { code: ErrorCode::Unknown, .. }) = &mut result
                && is_last
            {
                error.code = ErrorCode::Unavailable;
            }
            let is_in_feed = match &result {
                Ok(completion) => !completion.duplicate,
                Err(error) => error.code == ErrorCode::Rejected && !error.duplicate,
            };
            let mut sender = sender.lock();
            if !is_in_feed && let Some(sender) = sender.as_ref().and_then(|weak| weak.upgrade()) {
                let count = result.map(|result| result.cancelled_count.unwrap_or(0));
                drop(sender.send((echo.clone(), count)));
            }
            // The timeout comes from another thread, and must not follow the final result.
            sender.take_if(|_| is_last);
        });
        let queue_late_reply = Arc::new(queue_reply.clone());
        let late_reply = Arc::downgrade(&queue_late_reply);
        let options = RequestOptions {
            target_order_id,
            late_reply: Some(Box::new(move |result| queue_late_reply(result, true))),
            ..Default::default()
        };
        let strong_sender = self.reply_sender.clone();
        let reply = move |result| {
            // Order entry drops `late_reply` if no further result follows.
            queue_reply(result, late_reply.strong_count() == 0);
            drop((strong_sender, registration));
        };
        self.orders.submit_with_options(&self.principal, Protocol::Fix, request, options, reply);
    }

    /// Fails if the request incorrectly describes its target, which is searched in the shard of
    /// `pair`, or else in all shards. Order entry reports a missing target.
    fn check_target(&self, echo: &Echo, pair: Option<&str>) -> ApiResult<()> {
        if matches!(echo.request_type, RequestType::NewOrder | RequestType::MassCancel) {
            return Ok(());
        }
        let account = self.principal.account;
        let Ok((id, order)) = self.orders.find_target(account, &echo.to_reference(), pair) else {
            return Ok(());
        };
        let directory = self.sdk.get_directory();
        let names = echo.symbol.as_ref().zip(directory.get_pair(id.shard, order.pair));
        let field = if !names.is_some_and(|(symbol, pair)| pair.name.eq_ignore_ascii_case(symbol)) {
            "Symbol(55)"
        } else if echo.side != Some(order.side) {
            "Side(54)"
        } else if echo.order_id.is_some_and(|order_id| order_id != id) {
            "OrderID(37)"
        } else {
            return Ok(());
        };
        Err(ErrorCode::InvalidRequest.with_message(format!("{field} does not match order {id}")))
    }

    /// Returns once `deliver_messages` has something to send. Dropping the future loses nothing.
    pub async fn wait_for_messages(&mut self) -> Result<(), StoreError> {
        while self.next_reports.is_none() && !self.is_reply_due() {
            if let Some(update) = &self.untranslated_update {
                let update = self.orders.complete_labels(self.principal.account, update).await?;
                self.untranslated_update = None;
                self.prepare_reports(&update);
                continue;
            }
            tokio::select! {
                update = self.stream.next_update() => self.untranslated_update = Some(update?),
                Some(reply) = self.replies.recv(), if self.next_reply.is_none() => {
                    self.prepare_reply(reply);
                }
            }
        }
        Ok(())
    }

    pub fn deliver_messages(&mut self, mut send: impl FnMut(Builder, Origin)) {
        let account = self.principal.account;
        let mut send = |message: Builder, origin| {
            let has_account =
                matches!(message.message_type, EXECUTION_REPORT | ORDER_CANCEL_REJECT);
            send(message.add_optional(ACCOUNT, has_account.then_some(account)), origin);
        };
        if let Some((id, mut messages)) = self.next_reports.take() {
            let logon_index = self.logon_indexes[usize::from(id.shard.0)].get();
            let is_possible_resend = logon_index.is_none_or(|&index| id.feed_index <= index);
            for message in messages.by_ref().take(MAX_REPORTS_PER_DELIVERY) {
                send(message, Origin::Feed { is_possible_resend });
            }
            if messages.len() > 0 {
                self.next_reports = Some((id, messages));
                return;
            }
            self.orders.save_fix_position(&self.principal, id);
        }
        if self.is_reply_due()
            && let Some((_, message, _)) = self.next_reply.take()
        {
            send(message, Origin::Reply);
        }
    }

    fn is_reply_due(&self) -> bool {
        self.untranslated_update.is_none()
            && self.next_reply.as_ref().is_some_and(|(_, _, indexes)| {
                self.stream
                    .last_indexes
                    .iter()
                    .zip(indexes)
                    .all(|(last, required)| last >= required)
            })
    }

    fn prepare_reports(&mut self, update: &FeedUpdate) {
        let source = Source { client: self.principal.name.clone(), protocol: Protocol::Fix };
        let source = (!self.principal.is_drop_copy).then_some(&source);
        let messages = update.run_job(|| reports::translate_update(update, source));
        if messages.is_empty() {
            self.orders.save_fix_position(&self.principal, update.receipt_id);
        } else {
            self.next_reports = Some((update.receipt_id, messages.into_iter()));
        }
    }

    fn prepare_reply(&mut self, (mut echo, result): Reply) {
        echo.sequence.take_if(|_| echo.connection_number != self.connection_number);
        let mut indexes = self.stream.list_latest_indexes();
        let (latest_result, is_refusal) = self.update_result(&echo, result.clone());
        let (order, latest_result) = self.find_order(&echo, latest_result);
        // While other shards caught up, later reports of the order would overtake its state.
        if let Ok(OrderState { receipt_id: ReceiptId { shard, feed_index, .. }, .. }) = order {
            let index = feed_index.max(indexes[usize::from(shard.0)]);
            indexes.fill(0);
            indexes[usize::from(shard.0)] = index;
        }
        let message = match &latest_result {
            Err(error) if is_refusal && echo.sequence.is_none() => {
                let request_type = echo.request_type.get_message_type();
                create_repetition_request(request_type, &echo.client_order_id, &error.message)
            }
            Err(error) if is_refusal && echo.is_retransmission => {
                reports::refuse_retransmission(&echo, error)
            }
            _ => {
                let target_command = (echo.request_type != RequestType::NewOrder)
                    .then(|| self.unanswered_orders.find_command(echo.get_target_id()));
                let command = target_command.flatten().or(echo.command.clone());
                let order = match order {
                    Ok(order) if self.principal.is_drop_copy => {
                        Ok(reports::omit_prior_fills(order))
                    }
                    order => order,
                };
                reports::create_reply(&echo, &latest_result, &order, command.as_deref())
            }
        };
        self.next_reply = Some(((echo, result), message, indexes));
    }

    /// Since `result`, the feed may have shown a use of the ClOrdID. Also returns whether the result
    /// is a refusal, which a later attempt can contradict.
    fn update_result(&self, echo: &Echo, result: ApiResult<u64>) -> (ApiResult<u64>, bool) {
        let Err(error) = &result else { return (result, false) };
        let is_refusal = error.is_refusal() && echo.request_type != RequestType::Status;
        let outcome = echo.command.as_ref().and_then(|command| {
            self.orders.find_outcome(self.principal.account, &echo.client_order_id, command)
        });
        match outcome {
            // `result` comes from the venue's history, which the cache no longer has.
            Some(Err(ApiError { code: ErrorCode::Expired, .. }))
                if error.code == ErrorCode::ClientOrderIdConflict =>
            {
                (result, false)
            }
            Some(Err(error)) if is_refusal || error.code == ErrorCode::ClientOrderIdConflict => {
                (Err(error), false)
            }
            Some(Ok(completion)) if is_refusal => {
                (Ok(completion.cancelled_count.unwrap_or(0)), false)
            }
            _ => (result, is_refusal),
        }
    }

    /// Returns the order that the answer describes, and the result that agrees with its state.
    fn find_order(
        &self,
        echo: &Echo,
        result: ApiResult<u64>,
    ) -> (ApiResult<OrderState>, ApiResult<u64>) {
        use ErrorCode::*;
        let (account, pair) = (self.principal.account, echo.symbol.as_deref());
        let get_target = |pair| self.orders.get_known_order(account, &echo.to_reference(), pair);
        let get_own_order = || {
            let reference = OrderReference::ClientOrderId(echo.client_order_id.clone());
            self.orders.get_known_order(account, &reference, pair)
        };
        let (order, result) = match (echo.request_type, result.as_ref().map_err(|error| error.code))
        {
            (RequestType::Replace, Ok(_)) => (get_own_order(), result),
            // The replace has executed since its timeout, so its target is no longer the order.
            (RequestType::Replace, Err(Unknown)) if let Ok(order) = get_own_order() => {
                (Ok(order), Ok(0))
            }
            // The order may have been unknown when the request arrived.
            (RequestType::Status, Ok(_)) => {
                (get_target(pair), self.check_target(echo, pair).and(result))
            }
            // OrdStatus Rejected would deny an order that has another Symbol.
            (_, Err(UnknownOrder | UnknownPair))
                if let Err(mismatch) = self.check_target(echo, None) =>
            {
                (get_target(None), Err(mismatch))
            }
            _ => (get_target(pair), result),
        };
        match &order {
            // An order can be pruned before the outcome of its request.
            Err(error) if error.code == Expired => {
                let result = result.and(Err(ApiError { duplicate: true, ..error.clone() }));
                (order, result)
            }
            _ => (order, result),
        }
    }
}
