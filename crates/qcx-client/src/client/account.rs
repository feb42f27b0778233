//! The events and reads of one account.

use super::worker::{Reply, Worker};
use super::{Client, Verified, extract_result};
use crate::core::find_bot;
use crate::{
    CertifiedUpdate, ClientError, Execution, OperatorSet, Origin, Pair, SubmissionFailure,
    SubmitOptions,
};
use futures_channel::oneshot;
use qcx_protocol::controls::AccountControls;
use qcx_protocol::envelope::Instruction;
use qcx_protocol::event::{Action, Authorizer, Event, Order};
use qcx_protocol::fees::FeeRates;
use qcx_protocol::query::*;
use qcx_protocol::request::{Approval, ApprovalStatement};
use qcx_protocol::stop::{DetailedOrder, StopOrder, StopPlacement};
use qcx_protocol::*;
use std::num::NonZeroU8;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

/// An event that is on its way. Dropping this future does not cancel the event.
#[must_use = "the event's outcome is unknown until this future completes"]
pub struct PendingEvent {
    number: OrderNumber,
    is_number_automatic: bool,
    receiver: oneshot::Receiver<Result<Execution, ClientError>>,
    /// What to send again if another event has used the automatic number.
    cancellation: Option<Box<(Account, ShardId, Instruction)>>,
    /// Keeps the background thread running.
    _client: Client,
}

impl PendingEvent {
    /// The event's number. A cancellation may target it before this future completes.
    pub fn number(&self) -> OrderNumber {
        self.number
    }
}

impl Future for PendingEvent {
    type Output = Result<Execution, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Poll::Ready(match ready!(Pin::new(&mut self.receiver).poll(context)) {
            Ok(Ok(execution)) if self.is_number_automatic && execution.is_resubmission => {
                let Some(cancellation) = self.cancellation.take() else {
                    return Poll::Ready(Err(ClientError::NumberConflict(self.number)));
                };
                let (account, shard, instruction) = *cancellation;
                *self = account.submit_action(shard, instruction);
                return self.poll(context);
            }
            Ok(result) => result,
            Err(oneshot::Canceled) => Err(ClientError::Stopped),
        })
    }
}

/// An account and a key that acts for it. Cloning is cheap.
///
/// Events are sent when the method is called, not when its future is polled. Those with the same
/// shard and authorizer execute in call order.
#[derive(Clone)]
pub struct Account {
    pub(super) client: Client,
    id: AccountId,
    pub(super) key: Arc<SecretKey>,
    pub(super) options: SubmitOptions,
    pub(super) bot: Option<NonZeroU8>,
}

impl Account {
    pub(super) fn new(client: Client, id: AccountId, key: SecretKey) -> Self {
        // Reads name their key by its public part, so the core must already hold it.
        let worker_key = key.clone();
        client.shared.worker.send_command(|worker| {
            worker.core_mut().add_key(worker_key);
        });
        Self {
            client,
            id,
            key: Arc::new(key),
            bot: None,
            options: SubmitOptions { can_overtake: true, ..SubmitOptions::default() },
        }
    }

    pub fn id(&self) -> AccountId {
        self.id
    }

    /// See `Client::with_timeout`.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { client: self.client.with_timeout(timeout), ..self.clone() }
    }

    /// See `Client::with_deadline`.
    #[must_use]
    pub fn with_deadline(&self, deadline: Instant) -> Self {
        Self { client: self.client.with_deadline(deadline), ..self.clone() }
    }

    /// Returns a handle whose calls share one timeout, which starts now.
    #[must_use]
    pub fn start_timeout(&self) -> Self {
        Self { client: self.client.start_timeout(), ..self.clone() }
    }

    /// See `Client::with_concealed_reads`.
    pub(super) fn with_concealed_reads(&self) -> Self {
        Self { client: self.client.with_concealed_reads(), ..self.clone() }
    }

    /// Returns a handle whose calls end `timeout` from now, or at this handle's deadline.
    pub(super) fn limit_timeout(&self, timeout: Duration) -> Self {
        let deadline =
            self.client.get_deadline().min(self.client.shared.worker.clock.now() + timeout);
        Self { client: Client { deadline: Some(deadline), ..self.client.clone() }, ..self.clone() }
    }

    /// See `SubmitOptions::is_chained`.
    #[must_use]
    pub fn without_chaining(&self) -> Self {
        Self { options: SubmitOptions { is_chained: false, ..self.options }, ..self.clone() }
    }

    /// Returns a handle for numbers that nobody has submitted before; see
    /// `SubmitOptions::is_number_new`. Those from `Client::allocate_number` do not need it.
    #[must_use]
    pub fn with_new_numbers(&self) -> Self {
        Self { options: SubmitOptions { is_number_new: true, ..self.options }, ..self.clone() }
    }

    /// See `SubmitOptions::recipients`.
    #[must_use]
    pub fn with_recipients(&self, recipients: OperatorSet) -> Self {
        Self { options: SubmitOptions { recipients, ..self.options }, ..self.clone() }
    }

    /// Returns a handle whose orders belong to `bot`, and whose dead-man switch cancels only those.
    /// Give each program that shares the account another number.
    #[must_use]
    pub fn with_bot(&self, bot: NonZeroU8) -> Self {
        Self { bot: Some(bot), ..self.clone() }
    }

    pub(super) fn send_command(
        &self,
        shard: ShardId,
        command: impl FnOnce(&mut Worker, Origin, SubmitOptions) + Send + 'static,
    ) {
        let (account, key) = (self.id, self.key.clone());
        let options = SubmitOptions { deadline: Some(self.client.get_deadline()), ..self.options };
        self.client.shared.worker.send_command(move |worker| {
            let key = worker.core_mut().add_key(SecretKey::clone(&key));
            command(worker, Origin { shard, account, key }, options);
        });
    }

    pub(super) fn create_pending(&self, number: OrderNumber) -> (Reply<Execution>, PendingEvent) {
        let (reply, receiver) = oneshot::channel();
        (
            reply,
            PendingEvent {
                number,
                is_number_automatic: false,
                cancellation: None,
                receiver,
                _client: self.client.clone(),
            },
        )
    }

    /// Submits an event under the caller's number. If the number has executed before, at any age
    /// and with any content, the result is the original outcome.
    pub fn submit_event(&self, shard: ShardId, event: Event) -> PendingEvent {
        let (command, pending) = self.create_submission(event);
        self.send_command(shard, command);
        pending
    }

    /// Like `submit_event` for each of `events`, which are queued together with one deadline.
    pub fn submit_events(&self, shard: ShardId, events: Vec<Event>) -> Vec<PendingEvent> {
        let (commands, pending): (Vec<_>, _) =
            events.into_iter().map(|event| self.create_submission(event)).unzip();
        self.send_command(shard, |worker, origin, options| {
            commands.into_iter().for_each(|command| command(worker, origin, options));
        });
        pending
    }

    fn create_submission(
        &self,
        mut event: Event,
    ) -> (impl FnOnce(&mut Worker, Origin, SubmitOptions) + use<>, PendingEvent) {
        if let Some(bot) = self.bot {
            event = event.with_bot(bot);
        }
        let (reply, pending) = self.create_pending(event.number);
        let is_number_new = self.client.lock_numbers().record_submission(event.number);
        let command = move |worker: &mut Worker, origin, mut options: SubmitOptions| {
            options.is_number_new |= is_number_new;
            worker.submit_event(origin, event, options, reply)
        };
        (command, pending)
    }

    /// Submits an action under a number from `Client::allocate_number`. If another event has used
    /// that number, an `Action::Cancel` gets a new one, and any other action fails.
    pub fn submit_action(&self, shard: ShardId, action: impl Into<Instruction>) -> PendingEvent {
        let instruction = action.into();
        // A later execution of any other action could concern the calls that have passed it.
        let cancellation = matches!(instruction.action, Action::Cancel { .. })
            .then(|| Box::new((self.start_timeout(), shard, instruction.clone())));
        let event = Event::new(self.client.allocate_number(), instruction);
        PendingEvent { is_number_automatic: true, cancellation, ..self.submit_event(shard, event) }
    }

    /// Signs one custodian's or administrator's approval of `events` for this account.
    pub fn sign_approval(
        &self,
        shard: ShardId,
        events: &[Event],
        expires_at: Timestamp,
        approver: &SecretKey,
    ) -> Approval {
        ApprovalStatement { shard, account: self.id, events, expires_at }
            .sign(&self.client.cluster_id(), approver)
    }

    /// Submits custodian or administrator events as one request. Any key may sign it, but only a
    /// key of the account or of the authority can obtain the outcome of a resubmission.
    pub fn submit_approved(
        &self,
        shard: ShardId,
        events: Vec<Event>,
        approvals: Vec<Approval>,
    ) -> Vec<PendingEvent> {
        let (replies, pending) =
            events.iter().map(|event| self.create_pending(event.number)).unzip();
        self.send_command(shard, |worker, origin, options| {
            worker.submit_approved(origin, events, approvals, options, replies);
        });
        pending
    }

    /// `order` comes from `pair.create_limit_order` or `pair.create_market_order`.
    pub fn place_order(&self, pair: &Pair, order: Order) -> PendingEvent {
        self.submit_action(pair.shard, Action::Place(order))
    }

    /// Places a stop order or a bracket. The account's feed has its `Record::Triggered`.
    pub fn place_stop_order(&self, pair: &Pair, stop_order: StopOrder) -> PendingEvent {
        let placement = StopPlacement { stop_order, target: None };
        self.submit_action(pair.shard, Action::PlaceStop(placement.into()))
    }

    /// Buys at market the whole lots that `amount` of the quote asset pays for, fees included.
    pub fn buy_with_quote(&self, pair: &Pair, amount: Amount) -> PendingEvent {
        let self_trade = Default::default();
        self.submit_action(pair.shard, Action::BuyWithQuote { pair: pair.pair, amount, self_trade })
    }

    pub fn cancel_order(&self, pair: &Pair, target: OrderNumber) -> PendingEvent {
        self.submit_action(pair.shard, Action::Cancel { pair: pair.pair, target })
    }

    /// Lowers the order's open quantity by `quantity` and keeps its priority.
    pub fn reduce_order(
        &self,
        pair: &Pair,
        target: OrderNumber,
        quantity: Quantity,
    ) -> PendingEvent {
        self.submit_action(pair.shard, Action::Reduce { pair: pair.pair, target, quantity })
    }

    pub fn replace_order(&self, pair: &Pair, target: OrderNumber, order: Order) -> PendingEvent {
        self.submit_action(pair.shard, Action::Replace { target, order })
    }

    /// A replace that is rejected with `TargetChanged` unless `target` has `open_quantity` open.
    pub fn replace_unchanged_order(
        &self,
        pair: &Pair,
        target: OrderNumber,
        open_quantity: Quantity,
        order: Order,
    ) -> PendingEvent {
        self.submit_action(pair.shard, Action::ConditionalReplace { target, order, open_quantity })
    }

    pub fn cancel_all_orders(&self, pair: &Pair) -> PendingEvent {
        self.submit_action(pair.shard, Action::CancelAll { pair: pair.pair })
    }

    /// Debits escrow. Give the receipt to the custodians. Store `number` before the call, so that
    /// a repetition after a crash returns the same receipt instead of withdrawing again.
    pub fn withdraw_funds(
        &self,
        number: OrderNumber,
        shard: ShardId,
        asset: AssetId,
        amount: Amount,
        address: String,
    ) -> PendingEvent {
        self.submit_event(shard, Event::new(number, Action::Withdraw { asset, amount, address }))
    }

    /// Cancels the account's orders in the shard after `timeout_ms`, unless it is called again
    /// before. `None` disarms the switch. After `with_bot`, it is that bot's own switch.
    pub fn set_dead_man_switch(&self, shard: ShardId, timeout_ms: Option<u32>) -> PendingEvent {
        self.submit_action(shard, Action::SetDeadManSwitch { timeout_ms })
    }

    pub(super) async fn read_state(
        &self,
        shard: ShardId,
        query: AccountQuery,
    ) -> Result<Verified<QueryResult>, ClientError> {
        let query = Query::Account { account: self.id, key: self.key.public_key(), query };
        self.client.read_state(shard, query).await
    }

    /// Reads the balances, the feed index and the number of open orders.
    pub async fn get_summary(
        &self,
        shard: ShardId,
    ) -> Result<Verified<AccountSummary>, ClientError> {
        extract_result!(self.read_state(shard, AccountQuery::Summary).await?, Summary)
    }

    /// Reads the keys and the dead-man switch.
    pub async fn get_settings(
        &self,
        shard: ShardId,
    ) -> Result<Verified<AccountSettings>, ClientError> {
        extract_result!(self.read_state(shard, AccountQuery::Settings).await?, Settings)
    }

    /// Reads whether the account is frozen, and its bots' switches. A custodian's key may call it.
    pub async fn get_controls(
        &self,
        shard: ShardId,
    ) -> Result<Verified<AccountControls>, ClientError> {
        extract_result!(self.read_state(shard, AccountQuery::Controls).await?, AccountControls)
    }

    /// `MarketRules::apply_tier` gives the account's rates in a pair. An administrator's key may call it.
    pub async fn get_fee_tier(
        &self,
        shard: ShardId,
    ) -> Result<Verified<Option<FeeRates>>, ClientError> {
        extract_result!(self.read_state(shard, AccountQuery::FeeTier).await?, FeeTier)
    }

    /// Reads the status of a trading event. Withdrawals, transfers and key changes have their own
    /// numbers; see `get_event_status`.
    pub async fn get_order_status(
        &self,
        shard: ShardId,
        number: OrderNumber,
    ) -> Result<Verified<OrderStatus>, ClientError> {
        self.get_event_status(shard, Authorizer::Account, number).await
    }

    /// Reads the status of a number. It is `BelowFloor` only if history shows that it never executed.
    pub async fn get_event_status(
        &self,
        shard: ShardId,
        authorizer: Authorizer,
        number: OrderNumber,
    ) -> Result<Verified<OrderStatus>, ClientError> {
        let (account, query) =
            (self.start_timeout(), AccountQuery::OrderStatus { authorizer, number });
        let mut status = extract_result!(account.read_state(shard, query).await?, OrderStatus)?;
        if status.value == OrderStatus::BelowFloor {
            match account.get_outcome(shard, authorizer, number).await {
                Ok(Some(_)) => status.value = OrderStatus::Closed,
                Ok(None) => {}
                Err(ClientError::Submission {
                    failure: SubmissionFailure::Unknown { last_refusal },
                    ..
                }) => {
                    return Err(crate::ReadTimeout { last_refusal, ..Default::default() }.into());
                }
                Err(error) => return Err(error),
            }
        }
        Ok(status)
    }

    /// Obtains the certified outcome of a number, or `None` if it has not executed. Submits nothing.
    pub async fn get_outcome(
        &self,
        shard: ShardId,
        authorizer: Authorizer,
        number: OrderNumber,
    ) -> Result<Option<Execution>, ClientError> {
        let (reply, pending) = self.create_pending(number);
        self.send_command(shard, move |worker, origin, options| {
            let deadline = options.deadline.unwrap_or(Timestamp::MAX);
            let result = worker.core_mut().look_up_outcome(origin, authorizer, number, deadline);
            worker.register_reply(result, number, reply);
        });
        match pending.await {
            Err(ClientError::Submission {
                failure: SubmissionFailure::Expired { .. } | SubmissionFailure::BelowFloor,
                ..
            }) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Obtains the bot of an event of this account, which `Execution::event` omits. If that needs
    /// the account's previous update, the key must have the read scope.
    pub async fn get_bot(&self, execution: &Execution) -> Result<Option<NonZeroU8>, ClientError> {
        if !execution.event().action.can_have_bot() {
            return Ok(None);
        }
        let account = self.start_timeout();
        let (mut certified, mut bot) = (execution.update().clone(), execution.find_bot());
        while bot.is_none()
            && let Some(index) = execution.find_previous_update(&certified)
        {
            certified = match account.get_update(certified.update.shard, index).await {
                // A node keeps whole batches, so the update is of an earlier one than the event.
                Err(ClientError::PrunedUpdate(_)) => break,
                result => result?,
            };
            bot = find_bot(&certified.update.records);
        }
        Ok(bot.flatten())
    }

    /// Makes the account's subscriptions in `shard` search history for updates that they have missed.
    pub fn synchronize_feed(&self, shard: ShardId) {
        let feed = crate::FeedId::Account(shard, self.id);
        self.client
            .shared
            .worker
            .send_command(move |worker| worker.core_mut().synchronize_feed(feed));
    }

    /// Fetches update `index` of the account's feed from history, or fails with `ReadTimeout`.
    pub async fn get_update(
        &self,
        shard: ShardId,
        index: u64,
    ) -> Result<Arc<CertifiedUpdate>, ClientError> {
        let (reply, receiver) = oneshot::channel();
        self.send_command(shard, move |worker, origin, options| {
            let deadline = options.deadline.unwrap_or(Timestamp::MAX);
            worker.look_up_update(origin, index, deadline, reply);
        });
        receiver.await.unwrap_or(Err(ClientError::Stopped))
    }

    /// Reads all open orders in number order. Each page of 10,000 is a separate read; the height,
    /// time and sequence number are those of the last page.
    pub async fn list_open_orders(
        &self,
        shard: ShardId,
    ) -> Result<Verified<Vec<OpenOrder>>, ClientError> {
        let orders = self.list_detailed_orders(shard).await?;
        let value = orders.value.iter().map(|detailed| detailed.order).collect();
        let Verified { height, time, sequence, .. } = orders;
        Ok(Verified { value, height, time, sequence })
    }

    /// Like `list_open_orders`, with the terms of the stop orders that have not been triggered.
    pub async fn list_detailed_orders(
        &self,
        shard: ShardId,
    ) -> Result<Verified<Vec<DetailedOrder>>, ClientError> {
        let (mut orders, mut first) = (Vec::new(), OrderNumber(0));
        loop {
            let query = AccountQuery::DetailedOrders { first, max_count: MAX_QUERY_ROWS };
            let page = extract_result!(self.read_state(shard, query).await?, DetailedOrders)?;
            orders.extend_from_slice(&page.value);
            let last_order = page.value.get(MAX_QUERY_ROWS as usize - 1);
            match last_order.and_then(|last| last.order.number.0.checked_add(1)) {
                Some(next) => first = OrderNumber(next),
                None => return Ok(Verified { value: orders, ..page }),
            }
        }
    }

    /// Reads order `number`. The result is `None` unless it is open.
    pub async fn find_open_order(
        &self,
        shard: ShardId,
        number: OrderNumber,
    ) -> Result<Verified<Option<DetailedOrder>>, ClientError> {
        let query = AccountQuery::DetailedOrders { first: number, max_count: 1 };
        let page = extract_result!(self.read_state(shard, query).await?, DetailedOrders)?;
        let value = page.value.first().copied().filter(|first| first.order.number == number);
        let Verified { height, time, sequence, .. } = page;
        Ok(Verified { value, height, time, sequence })
    }
}

#[cfg(test)]
mod tests {
    use super::super::worker::tests::create_offline_venue;
    use super::*;
    use qcx_protocol::testing::derive_test_key;
    use std::sync::mpsc::channel;

    #[test]
    fn time_in_the_queue_of_the_worker_does_not_extend_a_deadline() {
        let ((genesis, topology), timeout) = (create_offline_venue(), Duration::from_secs(60));
        let client = Client::new(&genesis, &topology, Default::default()).unwrap();
        let account = client.open_account(AccountId(1), derive_test_key("api", 0));
        let ((resume_sender, resume_receiver), (sender, deadlines)) = (channel(), channel());
        client.shared.worker.send_command(move |_| resume_receiver.recv().unwrap());
        for handle in [
            account.with_timeout(timeout),
            account.with_timeout(timeout).start_timeout(),
            account.with_deadline(Instant::now() + timeout),
            account.with_deadline(Instant::now() + timeout).start_timeout(),
        ] {
            let sender = sender.clone();
            handle.send_command(ShardId(0), move |_, _, options| {
                sender.send(options.deadline.unwrap()).unwrap();
            });
        }
        let max_deadline = client.shared.worker.clock.now() + timeout;
        drop(sender);
        resume_sender.send(()).unwrap();
        assert_eq!(deadlines.iter().filter(|&deadline| deadline <= max_deadline).count(), 4);
    }
}
