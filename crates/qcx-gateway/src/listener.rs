//! Accepts TCP connections, with or without TLS.

use crate::{GatewayError, TlsSection};
use qcx_config::ConfigError;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

const LISTEN_BACKLOG: u32 = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

pub type Socket = Box<dyn ByteStream>;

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
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    /// Handshakes run concurrently, so that a silent client does not block the others.
    handshakes: JoinSet<Option<(Socket, SocketAddr)>>,
}

impl Listener {
    pub fn bind(address: SocketAddr, tls: Option<TlsAcceptor>) -> Result<Self, GatewayError> {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            // Accepted sockets inherit this option.
            socket.set_nodelay(true)?;
            socket.bind(address)?;
            socket.listen(LISTEN_BACKLOG)
        };
        let listener = listen().map_err(|cause| GatewayError::Listen { address, cause })?;
        Ok(Self { listener, tls, handshakes: JoinSet::new() })
    }
}

async fn complete_handshake(
    tls: TlsAcceptor,
    socket: TcpStream,
    address: SocketAddr,
) -> Option<(Socket, SocketAddr)> {
    let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await;
    let socket = (result.unwrap_or_else(|elapsed| Err(elapsed.into())))
        .inspect_err(|error| tracing::info!(%address, %error, "a TLS handshake failed"));
    Some((Box::new(socket.ok()?), address))
}

impl axum::serve::Listener for Listener {
    type Io = Socket;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Socket, SocketAddr) {
        loop {
            // The trait's method retries after errors such as a lack of file descriptors.
            let accept = axum::serve::Listener::accept(&mut self.listener);
            tokio::select! {
                (socket, address) = accept => match self.tls.clone() {
                    Some(tls) => drop(self.handshakes.spawn(complete_handshake(tls, socket, address))),
                    None => return (Box::new(socket), address),
                },
                Some(result) = self.handshakes.join_next() => if let Ok(Some(connection)) = result {
                    return connection;
                },
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
