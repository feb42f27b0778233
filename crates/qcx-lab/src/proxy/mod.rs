//! A TCP proxy that adds delay, loss and partitions to a link. It needs no privileges.

mod pipe;

pub use pipe::LinkConditions;

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Token, Waker};
use pipe::Pipe;
use qcx_protocol::Timestamp;
use qcx_transport::{Clock, Poller};
use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

pub const THREAD_NAME: &str = "proxy";
/// The streams of connection `i`, starting at 1, have the tokens `2 × i` and `2 × i + 1`.
const LISTENER_TOKEN: Token = Token(0);

struct Control {
    is_blocked: AtomicBool,
    is_stopped: AtomicBool,
    waker: Arc<Waker>,
}

/// Forwards the connections to `address` on its own thread until it is dropped.
pub struct Proxy {
    pub address: SocketAddr,
    control: Arc<Control>,
}

impl Proxy {
    pub fn start(destination: SocketAddr, conditions: LinkConditions) -> io::Result<Self> {
        let mut listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = listener.local_addr()?;
        let clock = Clock::start();
        let poller = Poller::new(clock)?;
        poller.registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        let control = Arc::new(Control {
            is_blocked: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
            waker: poller.waker(),
        });
        let connections = BTreeMap::new();
        let relay =
            Relay { clock, poller, listener, destination, conditions, connections, next_id: 1 };
        let relay_control = control.clone();
        std::thread::Builder::new().name(THREAD_NAME.to_owned()).spawn(move || {
            if let Err(error) = relay.run_loop(&relay_control) {
                eprintln!("the proxy to {destination} failed: {error}");
            }
        })?;
        Ok(Self { address, control })
    }

    /// While blocked, connections stay open and deliver nothing, as in a network partition.
    pub fn set_blocked(&self, is_blocked: bool) -> io::Result<()> {
        self.control.is_blocked.store(is_blocked, Ordering::SeqCst);
        self.control.waker.wake()
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.control.is_stopped.store(true, Ordering::SeqCst);
        // Without the wake-up, the thread ends with the process.
        let _ = self.control.waker.wake();
    }
}

/// `pipes[i]` carries the bytes that are read from `streams[i]`.
struct Connection {
    streams: [TcpStream; 2],
    pipes: [Pipe; 2],
}

impl Connection {
    /// Returns whether the connection is still open.
    fn transfer_bytes(
        &mut self,
        buffer: &mut [u8],
        conditions: &LinkConditions,
        now: Timestamp,
    ) -> bool {
        self.pipes.iter_mut().enumerate().all(|(index, pipe)| {
            let result = pipe.write_due_bytes(&self.streams[1 - index], now);
            pipe.read_source(&self.streams[index], buffer, conditions, now);
            result.is_ok() && !pipe.is_finished()
        })
    }
}

struct Relay {
    clock: Clock,
    poller: Poller,
    listener: TcpListener,
    destination: SocketAddr,
    conditions: LinkConditions,
    connections: BTreeMap<usize, Connection>,
    next_id: usize,
}

impl Relay {
    fn run_loop(mut self, control: &Control) -> io::Result<()> {
        let mut buffer = vec![0; 256 * 1024];
        let mut deadline = None;
        while !control.is_stopped.load(Ordering::SeqCst) {
            self.poller.wait(deadline.take())?;
            let mut is_listener_readable = false;
            for event in self.poller.events().filter(|event| event.is_readable()) {
                is_listener_readable |= event.token() == LISTENER_TOKEN;
                let Token(token) = event.token();
                if let Some(connection) = self.connections.get_mut(&(token / 2)) {
                    connection.pipes[token % 2].is_source_readable = true;
                }
            }
            if is_listener_readable {
                self.accept_connections()?;
            }
            if !control.is_blocked.load(Ordering::SeqCst) {
                self.connections.retain(|_, connection| {
                    connection.transfer_bytes(&mut buffer, &self.conditions, self.clock.now())
                });
                let pipes = self.connections.values().flat_map(|connection| &connection.pipes);
                deadline = pipes.filter_map(Pipe::get_deadline).min();
            }
        }
        Ok(())
    }

    fn accept_connections(&mut self) -> io::Result<()> {
        while let Ok((incoming, _)) = self.listener.accept() {
            // Closing `incoming` tells the source that the destination is down.
            let Ok(outgoing) = TcpStream::connect(self.destination) else { continue };
            let mut streams = [incoming, outgoing];
            for (index, stream) in streams.iter_mut().enumerate() {
                stream.set_nodelay(true)?;
                let token = Token(2 * self.next_id + index);
                let interest = Interest::READABLE | Interest::WRITABLE;
                self.poller.registry().register(stream, token, interest)?;
            }
            self.connections
                .insert(self.next_id, Connection { streams, pipes: Default::default() });
            self.next_id += 1;
        }
        Ok(())
    }
}
