//! One framed TLS connection.

use crate::frame_buffer::FrameBuffer;
use crate::peeked_records::{PEEK_BYTES, PeekedRecords};
use crate::send_queue::{SendQueue, SharedFrame};
use crate::{TlsAcceptor, TlsConnector, TransportError};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use nix::sys::socket::{self, ControlMessageOwned, MsgFlags};
use nix::sys::time::TimeSpec;
use qcx_protocol::{PublicKey, Timestamp, codec};
use rustix::net::{AddressFamily, SocketFlags, SocketType, sockopt};
use serde::Serialize;
use std::cell::RefCell;
use std::io::{self, BufRead, ErrorKind, IoSlice, IoSliceMut, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// The most bytes that one system call transfers.
const IO_CHUNK_BYTES: usize = 256 * 1024;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
const KEEPALIVE_PROBE_COUNT: u32 = 3;

thread_local! {
    /// rustls reads 4 KiB per call, so it reads from this buffer instead of from the socket.
    static CIPHERTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; IO_CHUNK_BYTES]);
}

#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    /// The largest frame that the remote side may send.
    pub max_frame_bytes: usize,
    /// Queueing fails while this much is unsent. One frame may cross the limit.
    pub max_unsent_bytes: usize,
}

/// Makes the kernel timestamp the packets of the sockets that `listener` accepts, for
/// [`Connection::receive_record`]. Linux starts to timestamp asynchronously and stops when the last
/// socket with this option closes, so setting it on a connection would miss its first packets.
pub fn enable_timestamps(listener: &impl AsFd) -> io::Result<()> {
    Ok(socket::setsockopt(listener, socket::sockopt::ReceiveTimestampns, &true)?)
}

/// Dropping a connection closes and deregisters its socket.
pub struct Connection {
    socket: TcpStream,
    tls: Box<rustls::Connection>,
    limits: ConnectionLimits,
    inbound: FrameBuffer,
    peeked: PeekedRecords,
    outbound: SendQueue,
    /// An upper bound of the encrypted frames that `tls` holds.
    encrypted_size: usize,
    sent_bytes: usize,
    /// False only if `tls` has nothing to write. It saves an idle connection a cache miss.
    may_have_records: bool,
    is_readable: bool,
    is_writable: bool,
    is_read_closed: bool,
}

impl Connection {
    /// Starts to connect. Frames may be queued at once; they are sent after the handshake.
    pub fn connect(
        address: SocketAddr,
        connector: &TlsConnector,
        limits: ConnectionLimits,
    ) -> Result<Self, TransportError> {
        Self::connect_with(address, connector, limits, None)
    }

    /// `congestion_control` replaces the system's algorithm.
    pub(crate) fn connect_with(
        address: SocketAddr,
        connector: &TlsConnector,
        limits: ConnectionLimits,
        congestion_control: Option<&str>,
    ) -> Result<Self, TransportError> {
        let tls = rustls::ClientConnection::new(connector.0.clone(), address.ip().into())?;
        Self::new(open_socket(address, congestion_control)?, tls.into(), limits)
    }

    pub fn accept(
        socket: TcpStream,
        acceptor: &TlsAcceptor,
        limits: ConnectionLimits,
    ) -> Result<Self, TransportError> {
        Self::new(socket, rustls::ServerConnection::new(acceptor.0.clone())?.into(), limits)
    }

    fn new(
        socket: TcpStream,
        mut tls: rustls::Connection,
        limits: ConnectionLimits,
    ) -> Result<Self, TransportError> {
        configure_socket(&socket)?;
        tls.set_buffer_limit(Some(IO_CHUNK_BYTES));
        Ok(Self {
            socket,
            tls: Box::new(tls),
            limits,
            inbound: FrameBuffer::default(),
            peeked: PeekedRecords::default(),
            outbound: SendQueue::default(),
            encrypted_size: 0,
            sent_bytes: 0,
            may_have_records: true,
            is_readable: false,
            is_writable: false,
            is_read_closed: false,
        })
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Detaches the connection from `registry`, so that another poller can register it.
    pub fn deregister(mut self, registry: &Registry) -> io::Result<Self> {
        registry.deregister(&mut self.socket)?;
        // mio binds a `TcpStream` value to its first registry, so the descriptor gets a new one.
        Ok(Self { socket: TcpStream::from_std(self.socket.into()), ..self })
    }

    pub fn set_limits(&mut self, limits: ConnectionLimits) {
        self.limits = limits;
    }

    /// Whether the TLS handshake has completed.
    pub fn is_established(&self) -> bool {
        !self.tls.is_handshaking()
    }

    /// The authenticated key of the remote side. `None` during the handshake and for clients.
    pub fn get_remote_key(&self) -> Option<PublicKey> {
        let certificates = self.tls.peer_certificates().filter(|_| self.is_established())?;
        crate::tls::extract_key(certificates.first()?)
    }

    /// Whether `receive` may make progress without another event.
    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    /// The size of the queued frames that are not yet encrypted.
    pub fn unsent_bytes(&self) -> usize {
        self.outbound.byte_count()
    }

    /// The size of all frames that have been encrypted.
    pub fn sent_bytes(&self) -> usize {
        self.sent_bytes
    }

    /// The memory that this connection alone holds for writing. It excludes shared frames.
    pub fn count_write_buffer_bytes(&self) -> usize {
        self.outbound.own_capacity() + self.encrypted_size
    }

    pub fn shrink_write_buffer(&mut self) {
        self.outbound.shrink_to_fit();
    }

    /// Whether `flush` may make progress without another event.
    pub fn can_flush(&self) -> bool {
        self.is_writable && !self.is_flushed()
    }

    /// Whether the kernel has accepted every queued frame.
    pub fn is_flushed(&self) -> bool {
        self.unsent_bytes() == 0 && !(self.may_have_records && self.tls.wants_write())
    }

    /// Records readiness. The caller then calls `receive` and `flush`.
    pub fn handle_event(&mut self, event: &Event) {
        self.is_read_closed |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_read_closed;
        self.is_writable |= event.is_writable();
        self.peeked.clear();
    }

    /// Reads and decrypts up to `max_bytes`, and returns the number of bytes read. A call that
    /// read data never reports the end of the stream, so the last frames are not lost.
    pub fn receive(&mut self, max_bytes: usize) -> Result<usize, TransportError> {
        self.peeked.clear();
        CIPHERTEXT.with_borrow_mut(|ciphertext| {
            let mut total_size = 0;
            while self.is_readable && total_size < max_bytes {
                let buffer = &mut ciphertext[..IO_CHUNK_BYTES.min(max_bytes - total_size)];
                match self.socket.read(buffer) {
                    Ok(size @ 1..) => {
                        // A short read drains a stream socket (epoll(7)), which saves one call.
                        self.is_readable = size == buffer.len() || self.is_read_closed;
                        total_size += size;
                        self.decrypt_records(&buffer[..size])?;
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    _ if total_size > 0 => break,
                    Ok(_) => return Err(TransportError::Closed),
                    Err(error) => return Err(error.into()),
                }
            }
            Ok(total_size)
        })
    }

    /// Switches to the congestion control algorithm that a new socket would have.
    pub fn use_default_congestion_control(&self) -> io::Result<()> {
        let new_socket = rustix::net::socket_with(
            AddressFamily::INET,
            SocketType::STREAM,
            SocketFlags::CLOEXEC,
            None,
        )?;
        Ok(sockopt::set_tcp_congestion(&self.socket, &sockopt::tcp_congestion(new_socket)?)?)
    }

    /// Like `receive`, for one TLS record. Also returns the wall time at which the last byte that it
    /// read arrived, if that is known.
    pub fn receive_record(&mut self) -> Result<(usize, Option<Timestamp>), TransportError> {
        let Some(record_size) = self.peeked.pop_size(&self.socket) else {
            return Ok((self.receive(PEEK_BYTES)?, None));
        };
        CIPHERTEXT.with_borrow_mut(|ciphertext| {
            let mut slices = [IoSliceMut::new(&mut ciphertext[..record_size])];
            let (descriptor, mut control) = (self.socket.as_raw_fd(), nix::cmsg_space!(TimeSpec));
            let message = socket::recvmsg::<()>(
                descriptor,
                &mut slices,
                Some(&mut control),
                MsgFlags::empty(),
            )
            .map_err(io::Error::from)?;
            let arrived_at = match message.cmsgs().into_iter().flatten().next() {
                Some(ControlMessageOwned::ScmTimestampns(time)) => {
                    Some(Timestamp::ZERO + Duration::from(time))
                }
                _ => None,
            };
            let size = message.bytes;
            self.is_readable = self.peeked.has_more_data() || self.is_read_closed;
            self.decrypt_records(&ciphertext[..size])?;
            Ok((size, arrived_at))
        })
    }

    fn decrypt_records(&mut self, mut ciphertext: &[u8]) -> Result<(), TransportError> {
        self.may_have_records = true;
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(TransportError::Closed);
            }
            if let Err(error) = self.tls.process_new_packets() {
                // The alert tells the remote side the cause. The connection ends either way.
                let _ = self.tls.write_tls(&mut self.socket);
                return Err(error.into());
            }
            let mut reader = self.tls.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                let size = plaintext.len();
                self.inbound.append_bytes(plaintext);
                reader.consume(size);
            }
        }
        Ok(())
    }

    /// Returns the next complete frame that `receive` has buffered.
    pub fn next_frame(&mut self) -> Result<Option<&[u8]>, TransportError> {
        self.inbound.pop_frame(self.limits.max_frame_bytes)
    }

    /// Encodes `message` directly into the write buffer.
    pub fn queue_message<T: Serialize>(&mut self, message: &T) -> Result<(), TransportError> {
        self.check_write_limit()?;
        self.outbound.push_frame(|buffer| codec::encode_into(message, buffer))
    }

    /// Queues an encoded message. `payload` excludes the length prefix.
    pub fn queue_frame(&mut self, payload: &[u8]) -> Result<(), TransportError> {
        self.check_write_limit()?;
        self.outbound.push_frame(|buffer| buffer.extend_from_slice(payload))
    }

    pub fn queue_shared_frame(&mut self, frame: SharedFrame) -> Result<(), TransportError> {
        self.check_write_limit()?;
        self.outbound.push_shared_frame(frame);
        Ok(())
    }

    fn check_write_limit(&self) -> Result<(), TransportError> {
        let limit = self.limits.max_unsent_bytes;
        (self.unsent_bytes() < limit).then_some(()).ok_or(TransportError::WriteBufferFull { limit })
    }

    /// Writes handshake records and queued frames until the socket is full. Makes no system call
    /// if there is nothing to write.
    pub fn flush(&mut self) -> Result<(), TransportError> {
        self.flush_bytes(usize::MAX)
    }

    /// Like `flush`, and encrypts at most `max_bytes` of the queued frames.
    pub fn flush_bytes(&mut self, mut max_bytes: usize) -> Result<(), TransportError> {
        self.may_have_records |= self.unsent_bytes() > 0;
        while self.is_writable && self.may_have_records {
            if !self.tls.wants_write() {
                self.encrypted_size = 0;
                if self.unsent_bytes().min(max_bytes) == 0 || !self.is_established() {
                    self.may_have_records = false;
                    break;
                }
                let encrypt =
                    |bytes: &[u8]| self.tls.writer().write(&bytes[..bytes.len().min(max_bytes)]);
                self.encrypted_size = self.outbound.write_bytes(encrypt)?;
                max_bytes -= self.encrypted_size;
                self.sent_bytes += self.encrypted_size;
            }
            match self.tls.write_tls(&mut RecordWriter(&self.socket)) {
                Ok(0) => return Err(TransportError::Closed),
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Sends the end of the stream. Call it once `is_flushed`, and drop the connection later:
    /// closing a socket that has unread input resets it, which can discard the last frames.
    pub fn shutdown_write(&mut self) -> Result<(), TransportError> {
        self.tls.send_close_notify();
        self.may_have_records = true;
        self.flush()?;
        Ok(self.socket.shutdown(Shutdown::Write)?)
    }
}

/// Writes a single record with `send`, which skips the file layer that `writev` passes through.
struct RecordWriter<'a>(&'a TcpStream);

impl Write for RecordWriter<'_> {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        self.0.write(record)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        if let [record] = records { self.write(record) } else { self.0.write_vectored(records) }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Selects the algorithm before the handshake, at whose end BBR would enable pacing.
fn open_socket(address: SocketAddr, congestion_control: Option<&str>) -> io::Result<TcpStream> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = rustix::net::socket_with(family, SocketType::STREAM, flags, None)?;
    if let Some(algorithm) = congestion_control {
        sockopt::set_tcp_congestion(&socket, algorithm)?;
    }
    match rustix::net::connect(&socket, &address) {
        Ok(()) | Err(rustix::io::Errno::INPROGRESS) => Ok(TcpStream::from_std(socket.into())),
        Err(error) => Err(error.into()),
    }
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(socket, KEEPALIVE_PROBE_COUNT)?;
    socket.set_nodelay(true)
}
