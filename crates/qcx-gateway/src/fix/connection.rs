//! One client's task, which moves messages between its socket, its `Session` and its `Application`.

use super::application::Application;
use super::builder::SessionId;
use super::disconnect::Canceller;
use super::framing::Decoder;
use super::message::Message;
use super::message_store::MessageStore;
use super::pauses::PauseDetector;
use super::requests::decode_request;
use super::session::{ClockReading, Phase, Session};
use super::tags::{LOGON, SENDING_TIME};
use crate::clients::Principal;
use crate::error::{GatewayError, StoreError};
use crate::listener::Socket;
use crate::orders::OrderEntry;
use crate::services::Services;
use crate::shutdown::ShutdownSignal;
use futures_util::FutureExt;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufWriter, ReadHalf, WriteHalf};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{MissedTickBehavior, timeout};

const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Covers the difference between the gateway's clock and the consensus time of an order.
const EVENT_ROTATION_INTERVAL: Duration = Duration::from_secs(1);
const READ_BUFFER_BYTES: usize = 16 * 1024;
const OUTPUT_QUEUE_CAPACITY: usize = 64;
const OUTPUT_BATCH_BYTES: usize = 16 * 1024;
/// The connection is not read while this much output waits for the full queue.
const MAX_UNQUEUED_BYTES: usize = 1 << 20;

/// An authenticated connection.
pub struct Connection {
    pub socket: Socket,
    /// Holds the input that follows `logon`.
    pub decoder: Decoder,
    pub logon: Message,
    pub principal: Arc<Principal>,
    /// Excludes other connections of the client.
    pub permit: OwnedSemaphorePermit,
    pub shutdown: ShutdownSignal,
}

/// Encoded messages, and the log record that must be durable before they are sent.
type Output = (Vec<u8>, u64);

enum Event {
    Input,
    Reports,
    ResendStep,
    Tick,
    Shutdown,
}

fn read_clock() -> ClockReading {
    ClockReading { monotonic: Instant::now(), utc: jiff::Timestamp::now() }
}

/// Returns false once the connection is closed.
pub async fn read_input(socket: &mut (impl AsyncRead + Unpin), decoder: &mut Decoder) -> bool {
    decoder.buffer.reserve(READ_BUFFER_BYTES);
    socket.read_buf(&mut decoder.buffer).await.is_ok_and(|size| size > 0)
}

pub async fn serve_client(
    id: SessionId,
    services: Arc<Services>,
    mut connections: mpsc::Receiver<Connection>,
) -> Result<(), GatewayError> {
    let (mut clients, mut next_connection) = (services.clients.subscribe(), None::<Connection>);
    let mut application = None;
    loop {
        let principal = clients.borrow_and_update().find_principal(&id.client);
        let is_current = |connection: &Connection| {
            principal.as_ref().is_some_and(|current| Arc::ptr_eq(current, &connection.principal))
        };
        let connection = next_connection.filter(is_current);
        next_connection = match principal {
            Some(principal) => {
                let canceller = Canceller::open(services.clone(), principal.clone())?;
                let successor = Application::new(&services, principal, application.take())?;
                let application = application.insert(successor);
                serve_principal(&id, application, canceller, connection, &mut connections).await?
            }
            None => tokio::select! {
                connection = connections.recv() => connection,
                _ = clients.changed() => None,
            },
        };
    }
}

/// Returns once the principal is revoked, or with a connection that has another principal.
async fn serve_principal(
    id: &SessionId,
    application: &mut Application,
    mut canceller: Canceller,
    mut next_connection: Option<Connection>,
    connections: &mut mpsc::Receiver<Connection>,
) -> Result<Option<Connection>, StoreError> {
    let principal = application.principal.clone();
    let mut store = MessageStore::open(application.orders.clone(), principal.clone())?;
    loop {
        if let Some(connection) = next_connection {
            if !Arc::ptr_eq(&connection.principal, &principal) {
                return Ok(Some(connection));
            }
            serve_connection(id, &mut store, application, &mut canceller, connection).await?;
        }
        // The feed position advances without a connection too, so that updates can be pruned.
        next_connection = tokio::select! {
            Some(connection) = connections.recv() => Some(connection),
            Err(error) = application.wait_for_messages() => return Err(error),
            () = principal.wait_for_revocation() => return Ok(None),
        };
    }
}

async fn serve_connection(
    id: &SessionId,
    store: &mut MessageStore,
    application: &mut Application,
    canceller: &mut Canceller,
    Connection { socket, decoder, logon, permit, mut shutdown, .. }: Connection,
) -> Result<(), StoreError> {
    let (mut reader, writer) = tokio::io::split(socket);
    let (output, receiver) = mpsc::channel(OUTPUT_QUEUE_CAPACITY);
    let writer = tokio::spawn(write_output(writer, receiver, application.orders.clone()));
    application.start_connection();
    let session = Session::new(id, store, read_clock());
    let pauses = PauseDetector::new(read_clock());
    let mut driver = Driver { session, application, decoder, output, garbled_count: 0, pauses };
    tracing::info!(client = id.client, "a FIX client connected");
    driver.process_message(logon)?;
    if matches!(driver.session.get_phase(), Phase::LoggedOn) {
        canceller.stop_cancellation().await;
    }
    let cause = driver.run_session(&mut reader, &mut shutdown).await?;
    let Driver { mut session, output, mut pauses, .. } = driver;
    let last_output = (session.take_output(), session.store.flush_changes());
    if session.cancels_on_disconnect {
        canceller.start_cancellation(pauses.record_step(read_clock(), true));
    }
    tracing::info!(client = id.client, cause, "a FIX client disconnected");
    drop(permit);
    tokio::spawn(async move {
        if !last_output.0.is_empty() {
            // This fails only if a write has failed.
            let _ = output.send(last_output).await;
        }
        drop(output);
        // Closing a socket with unread input would reset it and could discard the Logout.
        if let Ok(Ok(())) = writer.await {
            let mut sink = tokio::io::sink();
            let _ = timeout(CLOSE_TIMEOUT, tokio::io::copy(&mut reader, &mut sink)).await;
        }
        drop(shutdown);
    });
    Ok(())
}

struct Driver<'a> {
    session: Session<'a, MessageStore>,
    application: &'a mut Application,
    decoder: Decoder,
    output: mpsc::Sender<Output>,
    /// How often the decoder has skipped input. Only powers of two are logged.
    garbled_count: u64,
    pauses: PauseDetector,
}

impl Driver<'_> {
    /// Returns why the connection ended.
    async fn run_session(
        &mut self,
        reader: &mut ReadHalf<Socket>,
        shutdown: &mut ShutdownSignal,
    ) -> Result<String, StoreError> {
        let mut ticks = tokio::time::interval(TIMEOUT_CHECK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let principal = self.application.principal.clone();
        let mut revocation = std::pin::pin!(principal.wait_for_revocation());
        let mut shutdown = std::pin::pin!(shutdown.wait_for_shutdown());
        // Messages that arrived with the Logon precede the reports that are waiting.
        let mut has_input = self.process_input().await?;
        let mut rotated_at = Instant::now();
        loop {
            let is_flushed = self.flush_output();
            if let Phase::Closed { cause } = self.session.get_phase() {
                return Ok(cause.clone());
            }
            // Input continues while the output waits, because it shows whether the client is alive.
            let is_reading = self.has_output_capacity() && self.application.has_capacity();
            let is_resending = self.session.is_resending();
            let event = tokio::select! {
                () = std::future::ready(()), if is_reading && has_input => Event::Input,
                is_open = read_input(reader, &mut self.decoder), if is_reading && !has_input => {
                    if !is_open {
                        return Ok("the client closed the connection".into());
                    }
                    Event::Input
                }
                result = self.application.wait_for_messages(), if is_flushed && !is_resending => {
                    result.map(|()| Event::Reports)?
                }
                () = tokio::task::yield_now(), if is_flushed && is_resending => Event::ResendStep,
                Ok(_) = self.output.reserve(), if !is_flushed => Event::Tick,
                _ = ticks.tick() => Event::Tick,
                () = &mut revocation => Event::Tick,
                () = &mut shutdown => Event::Shutdown,
                () = self.output.closed() => return Ok("a write failed or timed out".into()),
            };
            // `select!` can choose another ready branch after a revocation.
            if principal.check_not_revoked().is_err() {
                return Ok("the client was removed or changed".into());
            }
            self.session.now = read_clock();
            if self.pauses.record_step(self.session.now, matches!(event, Event::Input)).is_none()
                && rotated_at.elapsed() >= EVENT_ROTATION_INTERVAL
            {
                self.application.orders.rotate_fix_events(&principal);
                rotated_at = Instant::now();
            }
            if !is_reading {
                self.session.reset_receive_timeout();
            }
            match event {
                Event::Input => has_input = self.process_input().await?,
                Event::Reports => self.deliver_messages()?,
                Event::ResendStep => self.session.continue_resend()?,
                Event::Tick => self.session.check_timeouts(),
                Event::Shutdown => self.session.close_session("the gateway is stopping".into()),
            }
        }
    }

    /// Puts the messages that are ready into one `Output`. A reply waits for a commit, so one
    /// `Output` per reply would limit the replies per commit to the queue's capacity.
    fn deliver_messages(&mut self) -> Result<(), StoreError> {
        loop {
            let send = |message, origin| self.session.send_message(message, origin);
            self.application.deliver_messages(send);
            if self.session.count_output_bytes() >= OUTPUT_BATCH_BYTES {
                return Ok(());
            }
            let Some(result) = self.application.wait_for_messages().now_or_never() else {
                return Ok(());
            };
            result?;
        }
    }

    fn has_output_capacity(&self) -> bool {
        self.session.count_output_bytes() < MAX_UNQUEUED_BYTES
    }

    /// Returns whether the decoder may have further messages.
    async fn process_input(&mut self) -> Result<bool, StoreError> {
        while self.has_output_capacity() {
            match self.decoder.decode_message() {
                Ok(Some(message)) => self.process_message(message)?,
                Ok(None) => return Ok(false),
                Err(error) => {
                    self.garbled_count += 1;
                    if self.garbled_count.is_power_of_two() {
                        let (client, count) =
                            (&*self.application.principal.name, self.garbled_count);
                        tracing::warn!(client, count, %error, "skipped FIX input");
                    }
                }
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(true)
    }

    fn process_message(&mut self, message: Message) -> Result<(), StoreError> {
        let was_resending = self.session.is_resending();
        if self.session.cancels_on_disconnect || message.get_type() == LOGON {
            message
                .find_time(SENDING_TIME)
                .into_iter()
                .for_each(|it| self.pauses.record_message(it));
        }
        self.session.receive_message(message);
        while let Some(request) = self.session.poll_request() {
            match decode_request(&request, self.application.principal.account, self.session.now.utc)
            {
                Ok((echo, instruction)) => self.application.execute_instruction(echo, instruction),
                Err(rejection) => self.session.reject_message(&request, &rejection),
            }
        }
        // A short resend thereby precedes the answers to later messages.
        if self.session.is_resending() && !was_resending {
            self.session.continue_resend()?;
        }
        Ok(())
    }

    /// Returns false if output remains because the queue is full or closed.
    fn flush_output(&mut self) -> bool {
        let wal_sequence = self.session.store.flush_changes();
        self.session.count_output_bytes() == 0
            || (self.output.try_reserve())
                .map(|slot| slot.send((self.session.take_output(), wal_sequence)))
                .is_ok()
    }
}

async fn write_output(
    socket: WriteHalf<Socket>,
    mut queue: mpsc::Receiver<Output>,
    orders: Arc<OrderEntry>,
) -> io::Result<()> {
    let (mut socket, mut outputs) = (BufWriter::new(socket), Vec::new());
    while queue.recv_many(&mut outputs, OUTPUT_QUEUE_CAPACITY).await > 0 {
        for (bytes, wal_sequence) in outputs.drain(..) {
            orders.wait_until_logged(wal_sequence).await;
            socket.write_all(&bytes).await?;
        }
        socket.flush().await?;
    }
    timeout(CLOSE_TIMEOUT, socket.shutdown()).await?
}
