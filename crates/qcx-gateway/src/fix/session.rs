//! Connects one client's FIX session to order entry.
//!
//! Outcomes are reported from the account's feed. Reports wait there until the client is logged
//! on, because a Logon may reset the message store. The feed position is saved after the messages.

use super::message_store::MessageStore;
use super::reports::{self, Builder};
use super::requests::{Echo, Instruction, RequestType};
use super::{tags, to_engine_error};
use crate::GatewayError;
use crate::clients::{Principal, Protocol};
use crate::error::{ApiResult, ErrorCode};
use crate::gateway::Services;
use crate::orders::{Command, FeedUpdate, OrderReference, ReportStream, Request, Source};
use fixer::registry::lookup_admin_tx;
use fixer::session::session_id::SessionID;
use fixer::session::{AdminEnum, Connect, FixIn, QueueForSend};
use futures_util::FutureExt;
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot, watch};

pub const QUEUE_CAPACITY: usize = 1024;

/// A request whose answer does not come from the feed. The value is a count of cancelled orders.
type Reply = (Echo, ApiResult<u64>);

pub struct Session {
    pub id: Arc<SessionID>,
    pub is_logged_on: watch::Sender<bool>,
    pub store: MessageStore,
    services: Arc<Services>,
    principal: Arc<Principal>,
    replies: mpsc::UnboundedSender<Reply>,
}

impl Session {
    pub fn new(
        services: &Arc<Services>,
        principal: &Arc<Principal>,
        id: Arc<SessionID>,
    ) -> Result<(Arc<Self>, mpsc::UnboundedReceiver<Reply>), GatewayError> {
        let (replies, receiver) = mpsc::unbounded_channel();
        let (services, principal) = (services.clone(), principal.clone());
        let is_logged_on = watch::Sender::new(false);
        let store = MessageStore::open(services.orders.clone(), principal.clone())?;
        Ok((Arc::new(Self { id, is_logged_on, store, services, principal, replies }), receiver))
    }

    /// Sets the engine's inbound sequence number to the stored one. The engine has no method for
    /// that, so it receives a Logon and a SequenceReset on a connection without a socket.
    pub async fn restore_inbound_number(&self) -> Result<(), GatewayError> {
        let next_inbound = self.store.get_next_inbound();
        if next_inbound == 1 {
            return Ok(());
        }
        let messages = [
            Builder::new("A").add_field(tags::HEART_BT_INT, 3600),
            Builder::new("4").add_field(tags::NEW_SEQ_NO, next_inbound),
        ];
        let (inbound, mut outbound) = self.connect_engine().await?;
        for (sequence, Builder(mut message)) in (1..).zip(messages) {
            message.header.set_string(tags::BEGIN_STRING, &self.id.begin_string);
            message.header.set_string(tags::SENDER_COMP_ID, &self.id.target_comp_id);
            message.header.set_string(tags::TARGET_COMP_ID, &self.id.sender_comp_id);
            message.header.set_int(tags::MSG_SEQ_NUM, sequence);
            reports::set_sending_time(&mut message);
            let message = FixIn { bytes: message.build().into(), ..FixIn::default() };
            inbound.send(message).await.map_err(to_engine_error)?;
        }
        drop(inbound);
        while outbound.recv().await.is_some() {}
        Ok(())
    }

    /// Returns the inbound and outbound queues of a new connection. Fails if there is one already.
    pub async fn connect_engine(
        &self,
    ) -> Result<(mpsc::Sender<FixIn>, mpsc::Receiver<Vec<u8>>), GatewayError> {
        let (inbound, message_in) = mpsc::channel(QUEUE_CAPACITY);
        let (message_out, outbound) = mpsc::channel(QUEUE_CAPACITY);
        let (err, mut errors) = mpsc::unbounded_channel();
        self.send_command(AdminEnum::Connect(Connect { message_out, message_in, err }))?;
        errors.recv().await.transpose().map_err(to_engine_error)?;
        Ok((inbound, outbound))
    }

    fn queue_reply(&self, echo: Echo, result: ApiResult<u64>) {
        // This fails only while the gateway stops.
        let _ = self.replies.send((echo, result));
    }

    pub fn execute_instruction(self: &Arc<Self>, echo: Echo, instruction: Instruction) {
        let (session, orders) = (self.clone(), &self.services.orders);
        match instruction {
            Instruction::Submit(command) => {
                let request =
                    Request { client_order_id: Some(echo.client_order_id.clone()), command };
                orders.submit_request(&self.principal, Protocol::Fix, request, move |result| {
                    match result {
                        Ok(completion) if !completion.duplicate => {}
                        Err(error) if error.code == ErrorCode::Rejected && !error.duplicate => {}
                        _ => {
                            let count = result.map(|result| result.cancelled_count.unwrap_or(0));
                            session.queue_reply(echo, count);
                        }
                    }
                });
            }
            Instruction::CancelAllPairs => {
                tokio::spawn(
                    self.cancel_all_pairs().map(move |count| session.queue_reply(echo, count)),
                );
            }
            Instruction::ReportStatus if let Err(error) = self.principal.admit_read() => {
                self.queue_reply(echo, Err(error));
            }
            Instruction::ReportStatus => {
                tokio::spawn(async move {
                    let (account, reference) = (session.principal.account, echo.to_reference());
                    let result = session.services.orders.get_order(account, &reference).await;
                    session.queue_reply(echo, result.map(|_| 0));
                });
            }
        }
    }

    /// Submits one event for each pair before it returns, so they keep their order in the session.
    fn cancel_all_pairs(&self) -> impl Future<Output = ApiResult<u64>> + use<> {
        let (sender, mut results) = mpsc::unbounded_channel();
        let (orders, directory) = (&self.services.orders, self.services.sdk.get_directory());
        for pair in directory.iter_pairs() {
            let (sender, command) =
                (sender.clone(), Command::CancelAll { pair: pair.name.clone() });
            let request = Request { client_order_id: None, command };
            let is_registered = orders.is_registered(self.principal.account, pair.shard);
            let reply = move |result| drop(sender.send((is_registered, result)));
            orders.submit_request(&self.principal, Protocol::Fix, request, reply);
        }
        async move {
            let mut cancelled_count = 0;
            while let Some((is_registered, result)) = results.recv().await {
                match result {
                    Err(error) if error.code == ErrorCode::Forbidden && !is_registered => {}
                    _ => cancelled_count += result?.cancelled_count.unwrap_or(0),
                }
            }
            Ok(cancelled_count)
        }
    }

    pub async fn send_reports(
        self: Arc<Self>,
        mut stream: ReportStream,
        mut replies: mpsc::UnboundedReceiver<Reply>,
    ) -> Result<(), GatewayError> {
        loop {
            tokio::select! {
                update = stream.next_update() => self.send_update(&*update?).await?,
                Some(reply) = replies.recv() => self.send_reply(reply, &mut stream).await?,
            }
        }
    }

    async fn send_update(&self, update: &FeedUpdate) -> Result<(), GatewayError> {
        let orders = &self.services.orders;
        let source = Source { client: self.principal.name.clone(), protocol: Protocol::Fix };
        let mut messages = reports::translate_update(update, &source);
        if orders.is_from_earlier_run(self.principal.account, update.receipt_id) {
            for Builder(message) in &mut messages {
                message.header.set_bool(tags::POSS_RESEND, true);
            }
        }
        if !messages.is_empty() {
            let mut is_logged_on = self.is_logged_on.subscribe();
            is_logged_on.wait_for(|&value| value).await.map_err(to_engine_error)?;
        }
        self.send_messages(messages).await?;
        orders.save_fix_position(&self.principal, update.receipt_id);
        Ok(())
    }

    async fn send_reply(
        &self,
        (echo, result): Reply,
        stream: &mut ReportStream,
    ) -> Result<(), GatewayError> {
        let reference = match (echo.request_type, &result) {
            (RequestType::Replace, Ok(_)) => {
                OrderReference::ClientOrderId(echo.client_order_id.clone())
            }
            _ => echo.to_reference(),
        };
        let order = self.services.orders.get_known_order(self.principal.account, &reference);
        let result = match &order {
            // An order can be pruned before the outcome of its request.
            Err(error) if error.code == ErrorCode::Expired => result.and(Err(error.clone())),
            _ => result,
        };
        // The reports that led to the reply must precede it.
        let latest_indexes = stream.list_latest_indexes();
        while stream.last_indexes.iter().zip(&latest_indexes).any(|(last, latest)| last < latest) {
            self.send_update(&*stream.next_update().await?).await?;
        }
        self.send_messages([reports::create_reply(&echo, &result, order.as_ref().ok())]).await
    }

    fn send_command(&self, command: AdminEnum) -> Result<(), GatewayError> {
        let result = lookup_admin_tx(&self.id).and_then(|engine| engine.send(command).ok());
        result.ok_or_else(|| to_engine_error(format!("session {} has stopped", self.id)))
    }

    /// Returns once the messages are in the message store.
    pub async fn send_messages(
        &self,
        messages: impl IntoIterator<Item = Builder>,
    ) -> Result<(), GatewayError> {
        let mut results = Vec::new();
        for Builder(msg) in messages {
            let (result, receiver) = oneshot::channel();
            self.send_command(AdminEnum::QueueForSend(QueueForSend { msg, result }))?;
            results.push(receiver);
        }
        for result in results {
            result.await.map_err(to_engine_error)?.map_err(to_engine_error)?;
        }
        Ok(())
    }
}
