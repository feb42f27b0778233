//! Accepts a bounded number of TCP connections, with or without TLS.

use crate::anonymous_connections::{AnonymousConnections, Registration};
use crate::config::{GatewayConfig, TlsSection};
use crate::error::GatewayError;
use crate::metrics::METRICS;
use futures_util::FutureExt;
use futures_util::future::{MaybeDone, maybe_done};
use prometheus::IntGauge;
use qcx_config::ConfigError;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

const LISTEN_BACKLOG: u32 = 4096;
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A client that reads nothing for this long is disconnected.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Without this limit, a write waits until the client has read a third of a send buffer of several
/// megabytes, which takes a slow reader longer than `WRITE_TIMEOUT`.
const MAX_UNSENT_BYTES: u32 = 64 * 1024;
const MAX_CONNECTION_COUNT: u64 = 65_536;
const EVICTION_RETRY_INTERVAL: Duration = Duration::from_millis(100);

trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

pub struct Socket {
    stream: Box<dyn ByteStream>,
    pub registration: Arc<Registration>,
    eviction: MaybeDone<oneshot::Receiver<()>>,
    _permit: OwnedSemaphorePermit,
    connection_count: IntGauge,
}

impl Socket {
    /// Fails once the listener has evicted the connection.
    fn get_stream(&mut self, context: &mut Context) -> io::Result<Pin<&mut dyn ByteStream>> {
        let _ = self.eviction.poll_unpin(context);
        if let MaybeDone::Done(Ok(())) = self.eviction {
            return Err(describe_eviction());
        }
        Ok(Pin::new(&mut *self.stream))
    }
}

fn describe_eviction() -> io::Error {
    io::Error::other("the listener is full, and the connection has presented no token")
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.connection_count.dec();
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream(context)?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.get_stream(context)?.poll_write_vectored(context, slices)
    }

    /// Otherwise hyper copies a body, which releases its share of the client's output quota.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

pub fn load_tls_acceptor(section: &TlsSection) -> Result<TlsAcceptor, ConfigError> {
    let TlsSection { certificate_file, key_file } = section;
    let text = std::fs::read_to_string(certificate_file)
        .map_err(|cause| ConfigError::Read { path: certificate_file.clone(), cause })?;
    let certificates =
        CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes());
    let chain = (certificates
        .collect::<Result<Vec<_>, _>>()
        .ok()
        .filter(|chain| !chain.is_empty()))
    .ok_or_else(|| ConfigError::new_invalid(certificate_file, "expected PEM certificates"))?;
    let key = PrivateKeyDer::from_pem_slice(crate::config::read_secret_file(key_file)?.as_bytes())
        .map_err(|_| {
            ConfigError::new_invalid(key_file, "expected an unencrypted PEM private key")
        })?;
    let config =
        ServerConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|cause| {
                let path = certificate_file.display();
                ConfigError::new_invalid(
                    key_file,
                    format!("not usable as the key of {path}: {cause}"),
                )
            })?;
    Ok(Arc::new(config).into())
}

pub struct Listener {
    pub address: SocketAddr,
    /// The most connections that it holds.
    pub capacity: usize,
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    connection_permits: Arc<Semaphore>,
    connection_count: IntGauge,
}

/// Raises the open file limit to its hard limit, and returns the capacity of the HTTP listener and
/// of the FIX listener. The store must never lack a descriptor, so it has the same share. Each share
/// is a quarter, unless `public.max_connections` is more.
pub fn reserve_descriptors(config: &GatewayConfig) -> io::Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let public_count = config.public.as_ref().and_then(|public| public.max_connections);
    let (total_count, public_count) =
        (maximum.unwrap_or(u64::MAX), public_count.map_or(0, |count| count.get().into()));
    if public_count > total_count / 4 * 3 {
        return Err(io::Error::other(format!(
            "public.max_connections {public_count} exceeds three quarters of the hard limit of {total_count} open files"
        )));
    }
    Ok((total_count / 4).min((total_count - public_count) / 3).min(MAX_CONNECTION_COUNT) as usize)
}

impl Listener {
    /// `name` labels the listener's metrics.
    pub fn bind(
        name: &str,
        address: SocketAddr,
        tls: Option<TlsAcceptor>,
        capacity: usize,
    ) -> Result<Self, GatewayError> {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            // Accepted sockets inherit these options.
            socket.set_nodelay(true)?;
            socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
            socket.bind(address)?;
            socket.listen(LISTEN_BACKLOG)
        };
        let listener = listen().map_err(|cause| GatewayError::Listen { address, cause })?;
        let connection_permits = Arc::new(Semaphore::new(capacity));
        let connection_count = METRICS.connection_counts.with_label_values(&[name]);
        Ok(Self {
            address: listener.local_addr()?,
            capacity,
            listener,
            tls,
            connection_permits,
            connection_count,
        })
    }

    /// Runs `serve` in a task for each connection.
    pub async fn serve_connections<F: Future<Output = ()> + Send>(
        mut self,
        serve: impl FnOnce(PendingSocket, SocketAddr) -> F + Clone + Send + 'static,
    ) -> ! {
        let mut anonymous = AnonymousConnections::default();
        loop {
            // This method retries after errors such as an aborted connection.
            let (socket, address) = axum::serve::Listener::accept(&mut self.listener).await;
            let permit = loop {
                if self.connection_permits.available_permits() == 0 {
                    anonymous.evict_connection(Instant::now());
                }
                let permit = self.connection_permits.clone().acquire_owned();
                if let Ok(permit) = tokio::time::timeout(EVICTION_RETRY_INTERVAL, permit).await {
                    break permit.expect("the semaphore is never closed");
                }
            };
            let (registration, eviction) =
                anonymous.register_connection(address.ip(), Instant::now());
            let socket = PendingSocket {
                socket,
                address,
                tls: self.tls.clone(),
                registration: Arc::new(registration),
                eviction,
                permit,
                connection_count: self.connection_count.clone(),
            };
            let serve = serve.clone();
            tokio::spawn(async move { serve(socket, address).await });
        }
    }
}

/// An accepted connection from which nothing has been read. Dropping it closes it.
pub struct PendingSocket {
    socket: TcpStream,
    address: SocketAddr,
    tls: Option<TlsAcceptor>,
    pub registration: Arc<Registration>,
    eviction: oneshot::Receiver<()>,
    permit: OwnedSemaphorePermit,
    connection_count: IntGauge,
}

impl PendingSocket {
    /// Returns `None` if the listener has TLS and the handshake fails or exceeds `timeout`.
    pub async fn establish_connection(self, timeout: Duration) -> Option<Socket> {
        let Self { socket, address, tls, registration, eviction, permit, connection_count } = self;
        let mut eviction = maybe_done(eviction);
        let wait_for_eviction = async {
            (&mut eviction).await;
            matches!(eviction, MaybeDone::Done(Ok(())))
        };
        let result = tokio::select! {
            result = tokio::time::timeout(timeout, complete_handshake(tls, socket)) => result,
            true = wait_for_eviction => Ok(Err(describe_eviction())),
        };
        let stream = (result.unwrap_or_else(|elapsed| Err(elapsed.into())))
            .inspect_err(|error| tracing::info!(%address, %error, "a TLS handshake failed"))
            .ok()?;
        connection_count.inc();
        Some(Socket { stream, registration, eviction, _permit: permit, connection_count })
    }
}

async fn complete_handshake(
    tls: Option<TlsAcceptor>,
    socket: impl ByteStream + 'static,
) -> io::Result<Box<dyn ByteStream>> {
    let mut socket = Box::pin(TimeoutWriter::new(socket));
    socket.as_mut().set_timeout_pinned(Some(WRITE_TIMEOUT));
    Ok(match tls {
        Some(tls) => Box::new(tls.accept(socket).await?),
        None => Box::new(socket),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::{Instant, sleep, timeout};

    #[tokio::test]
    async fn write_progresses_after_the_client_reads_a_part_of_the_backlog() {
        let listener = Listener::bind("test", ([127, 0, 0, 1], 0).into(), None, 1).unwrap();
        let client = TcpSocket::new_v4().unwrap();
        client.set_recv_buffer_size(MAX_UNSENT_BYTES).unwrap();
        let mut client = client.connect(listener.address).await.unwrap();
        let (mut socket, _) = listener.listener.accept().await.unwrap();
        let (mut buffer, mut byte_count) = (vec![0; 4 * MAX_UNSENT_BYTES as usize], 0);
        socket.writable().await.unwrap();
        while let Ok(result) = timeout(Duration::from_millis(300), socket.write(&buffer)).await {
            byte_count += result.unwrap();
        }
        buffer.truncate(byte_count);
        client.read_exact(&mut buffer).await.unwrap();
        timeout(WRITE_TIMEOUT, socket.write_all(&[0])).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn write_times_out_only_without_progress() {
        let (socket, mut client) = tokio::io::duplex(1);
        let (mut socket, start) = (complete_handshake(None, socket).await.unwrap(), Instant::now());
        let read_slowly = async {
            for _ in 0..6 {
                sleep(WRITE_TIMEOUT / 2).await;
                client.read_u8().await.unwrap();
            }
        };
        let (result, ()) = tokio::join!(socket.write_all(&[0; 100]), read_slowly);
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!(start.elapsed(), 4 * WRITE_TIMEOUT);
    }
}
