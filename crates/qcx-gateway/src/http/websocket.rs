//! One WebSocket connection: requests, their responses, and subscriptions.

use super::bodies::*;
use super::extractors::*;
use super::framing::*;
use super::responder::{Responder, ResponseQueue};
use super::streams::{Subscriber, stream_outages};
use super::subscriptions::{Subscription, SubscriptionKey, SubscriptionParams};
use crate::clients::{Principal, Protocol, Reader};
use crate::error::{ApiResult, ErrorCode};
use crate::market_data::BookChannel;
use crate::orders::{OrderReference, Request};
use crate::services::Services;
use crate::shutdown::ShutdownSignal;
use crate::stalled_requests::StalledRequests;
use crate::switch_renewals::submit_websocket_request;
use axum::extract::{self, Extension};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use futures_util::stream::SplitStream;
use qcx_protocol::AccountId;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;

const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// With this many unanswered requests, not counting those of stalled shards, the gateway stops
/// reading from the connection.
const MAX_PENDING_REQUESTS: usize = 8192;
/// Applies instead of `MAX_PENDING_REQUESTS` while a connection has no token.
const MAX_ANONYMOUS_REQUESTS: usize = 16;
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Exceeds the number of requests that order entry keeps for an account.
const MAX_EXTRA_PERMITS: usize = 1 << 18;
const MAX_ID_BYTES: usize = 128;
const STREAM_QUEUE_CAPACITY: usize = 64;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Operation {
    Authenticate,
    Subscribe,
    Unsubscribe,
    PlaceOrder,
    ReplaceOrder,
    ReduceOrder,
    CancelOrder,
    CancelAllOrders,
    SetDeadManSwitch,
}

/// Decodes the ID of a call that is invalid otherwise.
#[derive(Deserialize)]
struct CallId {
    id: Option<Box<RawValue>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Call {
    id: Option<Box<RawValue>>,
    method: Option<Box<RawValue>>,
    /// The target of a replace, reduce or cancel.
    order: Option<String>,
    params: Option<Box<RawValue>>,
}

impl Call {
    fn decode_params<T: DeserializeOwned>(&self) -> ApiResult<T> {
        decode_json(self.params.as_deref().map_or("{}", RawValue::get).as_bytes())
    }

    fn decode_target(&self) -> ApiResult<OrderReference> {
        let order = self.order.as_deref();
        OrderReference::parse(order.ok_or_else(|| to_invalid_request("missing field `order`"))?)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Credentials {
    token: String,
}

/// What remains to be done for a valid call.
enum Step {
    Acknowledge,
    Submit(Arc<Principal>, Box<Request>),
    CancelAllPairs(Arc<Principal>, Option<Arc<str>>),
    /// The account is that of the connection's token, if it has one.
    Subscribe(Box<Subscriber>, SubscriptionKey, Subscription, ApiResult<AccountId>),
}

struct Stalls {
    requests: StalledRequests,
    /// Each request of a stalled shard allows the use of one of these.
    extra_permits: Arc<Semaphore>,
}

struct Connection {
    services: Arc<Services>,
    principal: watch::Sender<Option<Arc<Principal>>>,
    /// Set on the public listener, which accepts no token.
    public_reader: Option<Reader>,
    responses: ResponseQueue,
    stream_queue: mpsc::Sender<Delivery>,
    quota: ConnectionQuota,
    /// Created with the first request.
    stalls: Option<Box<Stalls>>,
    /// Dropping a `JoinSet` aborts the subscription's task.
    subscriptions: HashMap<SubscriptionKey, JoinSet<Option<()>>>,
}

pub async fn accept_connection(
    extract::State(services): SharedServices,
    Extension(quota): Extension<ConnectionQuota>,
    headers: HeaderMap,
    mut request: extract::Request,
) -> ApiResult<Response> {
    let public_reader = request.extensions().get::<Reader>().cloned();
    public_reader.iter().try_for_each(|reader| quota.admit_connection(&reader.quota))?;
    // Browsers cannot set the header, so they call `authenticate` instead.
    let has_header = public_reader.is_none() && headers.contains_key(header::AUTHORIZATION);
    let principal = has_header
        .then(|| quota.admit_client(authenticate_headers(&services, &headers)?))
        .transpose()?;
    let response = match accept_handshake(&request) {
        Ok(response) => response,
        Err(error) => {
            return Ok(
                ([(header::SEC_WEBSOCKET_VERSION, WEBSOCKET_VERSION)], error).into_response()
            );
        }
    };
    let (upgrade, mut shutdown) = (hyper::upgrade::on(&mut request), services.shutdown.subscribe());
    tokio::spawn(async move {
        let Ok(stream) = upgrade.await else { return };
        let (mut sink, mut source) = open_socket(stream, public_reader.is_some()).await.split();
        let (responses, response_receiver) = mpsc::unbounded_channel();
        let (stream_queue, stream_receiver) = mpsc::channel(STREAM_QUEUE_CAPACITY);
        let (principal, subscriptions) = (watch::Sender::new(principal), HashMap::new());
        let connection = Connection {
            services,
            principal,
            responses,
            stream_queue,
            quota,
            stalls: None,
            subscriptions,
            public_reader,
        };
        let writer = write_messages(&mut sink, response_receiver, stream_receiver);
        let cause = connection.serve_calls(&mut source, writer, &mut shutdown).await;
        close_socket(sink.reunite(source).expect("both halves are of one socket"), cause).await;
    });
    Ok(response)
}

impl Connection {
    /// Unless the client closes or loses its access, the answers to its calls precede the return.
    async fn serve_calls(
        self,
        source: &mut SplitStream<WebSocket>,
        writer: impl Future<Output = Option<()>>,
        shutdown: &mut ShutdownSignal,
    ) -> CloseCause {
        // The channel and the connection's permit last while the last answers are written.
        let (principal, _quota) = (self.principal.clone(), self.quota.clone());
        let is_public = self.public_reader.is_some();
        let mut end_of_access = std::pin::pin!(async {
            let mut authentication = principal.subscribe();
            let admission = async { authentication.wait_for(Option::is_some).await.ok()?.clone() };
            let Ok(Some(principal)) = timeout(AUTHENTICATION_TIMEOUT, admission).await else {
                return CloseCause::AuthenticationTimeout;
            };
            principal.wait_for_revocation().await;
            CloseCause::Revoked
        });
        let mut writer = std::pin::pin!(writer);
        let cause = tokio::select! {
            cause = self.read_messages(source) => match cause {
                // No message may follow the answer to a Close frame.
                CloseCause::ClientClosed => return cause,
                _ => cause,
            },
            () = shutdown.wait_for_shutdown() => CloseCause::Shutdown,
            _ = &mut writer => return CloseCause::ClientClosed,
            cause = &mut end_of_access, if !is_public => return cause,
        };
        tokio::select! {
            _ = writer => cause,
            () = shutdown.wait_for_answer_deadline() => cause,
            cause = end_of_access, if !is_public => cause,
        }
    }

    async fn read_messages(mut self, source: &mut SplitStream<WebSocket>) -> CloseCause {
        let permits = Arc::new(Semaphore::new(MAX_PENDING_REQUESTS));
        let withheld_count = (MAX_PENDING_REQUESTS - MAX_ANONYMOUS_REQUESTS) as u32;
        let mut withheld_permits = permits.try_acquire_many(withheld_count).ok();
        while !self.quota.is_exceeded() {
            withheld_permits.take_if(|_| self.principal.borrow().is_some());
            let permit = self.acquire_permit(&permits).await;
            let quota = self.principal.borrow().as_ref().map(|client| client.quota.clone());
            let responder = Responder { id: None, queue: self.responses.clone(), permit, quota };
            match source.next().await {
                Some(Ok(message @ (Message::Text(_) | Message::Binary(_)))) => {
                    self.handle_message(&message.into_data(), responder);
                }
                Some(Ok(_)) => {}
                Some(Err(error)) => {
                    responder.send_error(to_invalid_request(&error));
                    return CloseCause::from(&error);
                }
                None => return CloseCause::ClientClosed,
            }
        }
        CloseCause::TooManyConnections
    }

    async fn acquire_permit(&mut self, permits: &Arc<Semaphore>) -> OwnedSemaphorePermit {
        let mut permit = std::pin::pin!(permits.clone().acquire_owned());
        loop {
            if permits.available_permits() == 0
                && let Some(permit) = self.take_extra_permit()
            {
                return permit;
            }
            if let Ok(result) = timeout(STALL_CHECK_INTERVAL, &mut permit).await {
                return result.expect("the semaphore is never closed");
            }
        }
    }

    fn take_extra_permit(&mut self) -> Option<OwnedSemaphorePermit> {
        let Stalls { requests, extra_permits } = self.stalls.as_deref_mut()?;
        let account = self.principal.borrow().as_ref()?.account;
        let indexes = self.services.orders.list_feed_indexes(account);
        let used_count = MAX_EXTRA_PERMITS - extra_permits.available_permits();
        let is_allowed = used_count < requests.count_requests(indexes, Instant::now());
        is_allowed.then(|| extra_permits.clone().try_acquire_owned().ok())?
    }

    /// The request counts towards its shard until the result is dropped.
    fn register_request(&mut self, account: AccountId, request: &Request) -> Option<Arc<()>> {
        let shard_count = self.services.sdk.genesis().shard_groups.len();
        let stalls = self.stalls.get_or_insert_with(|| {
            let extra_permits = Arc::new(Semaphore::new(MAX_EXTRA_PERMITS));
            Box::new(Stalls { requests: StalledRequests::new(shard_count), extra_permits })
        });
        stalls.requests.register_request(&self.services.orders, account, request)
    }

    fn handle_message(&mut self, bytes: &[u8], mut responder: Responder) {
        let mut call = decode_json::<Call>(bytes);
        let id = match &mut call {
            Ok(call) => call.id.take(),
            Err(_) => decode_json::<CallId>(bytes).ok().and_then(|call| call.id),
        };
        if id.as_ref().is_some_and(|id| id.get().len() > MAX_ID_BYTES) {
            let message = format!("id exceeds {MAX_ID_BYTES} bytes");
            return responder.send_error(to_invalid_request(message));
        }
        responder.id = id;
        let step = call.and_then(|call| self.interpret_call(&call));
        match step {
            Ok(Step::Acknowledge) => responder.send_result(Ok(())),
            Ok(Step::Submit(principal, request)) => {
                let registration = self.register_request(principal.account, &request);
                let reply = |result| {
                    drop(registration);
                    responder.send_result(result);
                };
                submit_websocket_request(&self.services.orders, principal, *request, reply);
            }
            Ok(Step::CancelAllPairs(principal, id)) => {
                let result =
                    self.services.orders.execute_mass_cancel(principal, Protocol::WebSocket, id);
                tokio::spawn(async {
                    responder.send_result(
                        result.await.map(|cancelled_count| CancelledOrders { cancelled_count }),
                    );
                });
            }
            Ok(Step::Subscribe(subscriber, key, subscription, account)) => {
                self.start_subscription(*subscriber, key, subscription, account, responder);
            }
            Err(error) => responder.send_error(error),
        }
    }

    fn start_subscription(
        &mut self,
        subscriber: Subscriber,
        key: SubscriptionKey,
        subscription: Subscription,
        account: ApiResult<AccountId>,
        responder: Responder,
    ) {
        let mut task = JoinSet::new();
        match (subscription, account) {
            // A snapshot of all orders holds the book's lock for too long to offer it to anyone.
            (
                Subscription::Book(BookChannel::Orders, _)
                | Subscription::Account { .. }
                | Subscription::Balances,
                Err(error),
            ) => {
                return responder.send_error(error);
            }
            (Subscription::Book(channel, pair), _) => {
                task.spawn(subscriber.stream_book(channel, pair, responder.into()))
            }
            (Subscription::Sampled(topic), _) => {
                task.spawn(subscriber.stream_samples(topic, responder.into()))
            }
            (Subscription::Account { after, skip_pruned }, Ok(account)) => {
                task.spawn(subscriber.stream_account(account, after, skip_pruned, responder.into()))
            }
            (Subscription::Balances, Ok(account)) => {
                task.spawn(subscriber.stream_balances(account, responder.into()))
            }
            (Subscription::Status, account) => {
                responder.send_result(Ok(()));
                task.spawn(stream_outages(subscriber, account.ok()))
            }
        };
        // Failed subscriptions to unknown pairs would otherwise accumulate.
        if self.subscriptions.len() == self.subscriptions.capacity() {
            self.subscriptions.retain(|_, task| task.try_join_next().is_none());
            self.subscriptions.reserve(self.subscriptions.len());
        }
        self.subscriptions.insert(key, task);
    }

    fn admit_subscription(
        &mut self,
        call: &Call,
        principal: ApiResult<Arc<Principal>>,
    ) -> ApiResult<Step> {
        let reader = match &self.public_reader {
            Some(reader) => reader.clone(),
            None => Reader::from(&*principal.clone()?),
        };
        reader.quota.admit_request()?;
        let permit = reader.quota.admit_subscription()?;
        let (key, subscription) = self.decode_subscription(call)?;
        let subscriber =
            Subscriber::new(self.services.clone(), reader, self.stream_queue.clone(), permit);
        Ok(Step::Subscribe(
            subscriber.into(),
            key,
            subscription,
            principal.map(|client| client.account),
        ))
    }

    fn interpret_call(&mut self, call: &Call) -> ApiResult<Step> {
        let method =
            call.method.as_ref().ok_or_else(|| to_invalid_request("missing field `method`"))?;
        let principal = self.principal.borrow().clone().ok_or_else(|| {
            ErrorCode::Unauthenticated.with_message(match self.public_reader {
                Some(_) => {
                    "the public listener serves only market data, without the channel orders"
                }
                None => "call the method `authenticate` first",
            })
        });
        let request = match decode_json(method.get().as_bytes())? {
            Operation::Authenticate if principal.is_ok() => {
                return Err(to_invalid_request("the connection is already authenticated"));
            }
            Operation::Authenticate if self.public_reader.is_some() => {
                return principal.map(|_| Step::Acknowledge);
            }
            Operation::Authenticate => {
                let Credentials { token } = call.decode_params()?;
                let principal =
                    self.services.clients.borrow().authenticate_token(token.as_bytes())?;
                self.principal.send_replace(Some(self.quota.admit_client(principal)?));
                return Ok(Step::Acknowledge);
            }
            Operation::Subscribe => return self.admit_subscription(call, principal),
            Operation::Unsubscribe => {
                if self.public_reader.is_none() {
                    principal?;
                }
                self.subscriptions.remove(&self.decode_subscription(call)?.0);
                return Ok(Step::Acknowledge);
            }
            Operation::PlaceOrder | Operation::CancelAllOrders if call.order.is_some() => {
                return Err(to_invalid_request("this method has no target, so omit `order`"));
            }
            Operation::PlaceOrder => PlaceOrder::into_request(call.decode_params()?)?,
            Operation::ReplaceOrder => {
                ReplaceOrder::into_request(call.decode_params()?, call.decode_target()?)
            }
            Operation::ReduceOrder => {
                ReduceOrder::into_request(call.decode_params()?, call.decode_target()?)
            }
            Operation::CancelOrder => {
                CancelOrder::into_request(call.decode_params()?, call.decode_target()?)
            }
            Operation::CancelAllOrders => {
                match CancelAllOrders::into_cancellation(call.decode_params()?)? {
                    MassCancellation::OnePair(request) => *request,
                    MassCancellation::AllPairs(id) => {
                        return Ok(Step::CancelAllPairs(principal?, id));
                    }
                }
            }
            Operation::SetDeadManSwitch => SetDeadManSwitch::into_request(call.decode_params()?),
        };
        Ok(Step::Submit(principal?, Box::new(request)))
    }

    fn decode_subscription(&self, call: &Call) -> ApiResult<(SubscriptionKey, Subscription)> {
        call.decode_params::<SubscriptionParams>()?.into_subscription(self.services.sdk.genesis())
    }
}
