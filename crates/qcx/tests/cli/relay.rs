//! Records what a node receives from its clients, by terminating TLS with its operator's key.

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Token};
use qcx_config::KeyFile;
use qcx_protocol::codec;
use qcx_protocol::message::{ClientMessage, MAX_NODE_FRAME_BYTES};
use qcx_transport::*;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

const LIMITS: ConnectionLimits =
    ConnectionLimits { max_frame_bytes: MAX_NODE_FRAME_BYTES, max_unsent_bytes: usize::MAX };

pub struct Relay {
    pub address: SocketAddr,
    waker: Arc<mio::Waker>,
    /// Dropping it ends the accepting.
    stop_sender: std::sync::mpsc::Sender<()>,
    thread: JoinHandle<Vec<JoinHandle<Vec<ClientMessage>>>>,
}

impl Relay {
    pub fn start(node_address: SocketAddr, tls_key: &KeyFile) -> Self {
        let mut listener = TcpListener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let mut poller = Poller::new(Clock::start()).unwrap();
        poller.registry().register(&mut listener, Token(0), Interest::READABLE).unwrap();
        let (address, waker) = (listener.local_addr().unwrap(), poller.waker());
        let identity = TlsIdentity::from_seed(tls_key.seed());
        let (stop_sender, stop_receiver) = std::sync::mpsc::channel();
        let thread = thread::spawn(move || {
            let mut threads = Vec::new();
            while stop_receiver.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                match listener.accept() {
                    Ok((socket, _)) => {
                        let acceptor = TlsAcceptor::for_clients(&identity);
                        let relay = move || relay_connection(socket, &acceptor, node_address);
                        threads.push(thread::spawn(relay));
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {
                        poller.wait(None).unwrap()
                    }
                    Err(_) => {}
                }
            }
            threads
        });
        Self { address, waker, stop_sender, thread }
    }

    /// Waits until the clients have closed their connections, and returns the messages of each.
    pub fn collect_messages(self) -> Vec<Vec<ClientMessage>> {
        drop(self.stop_sender);
        self.waker.wake().unwrap();
        self.thread.join().unwrap().into_iter().map(|thread| thread.join().unwrap()).collect()
    }
}

fn relay_connection(
    socket: TcpStream,
    acceptor: &TlsAcceptor,
    node_address: SocketAddr,
) -> Vec<ClientMessage> {
    let mut messages = Vec::new();
    let relay_frames = || -> Result<(), TransportError> {
        let mut poller = Poller::new(Clock::start())?;
        let mut connections = [
            Connection::accept(socket, acceptor, LIMITS)?,
            Connection::connect(node_address, &TlsConnector::with_deferred_key_check(), LIMITS)?,
        ];
        for (index, connection) in connections.iter_mut().enumerate() {
            connection.register(poller.registry(), Token(index))?;
        }
        loop {
            if !connections.iter().any(Connection::is_readable) {
                poller.wait(None)?;
                poller.events().for_each(|event| connections[event.token().0].handle_event(event));
            }
            let [client, node] = &mut connections;
            client.receive(usize::MAX)?;
            while let Some(frame) = client.next_frame()? {
                messages.push(codec::decode(frame).unwrap());
                node.queue_frame(frame)?;
            }
            node.receive(usize::MAX)?;
            while let Some(frame) = node.next_frame()? {
                client.queue_frame(frame)?;
            }
            node.flush()?;
            // A client that has exited can still have unread messages.
            _ = client.flush();
        }
    };
    _ = relay_frames();
    messages
}
