//! Tells the event loop which operations to poll, through a socket that it watches.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Wake, Waker};

/// Identifies an operation of one client.
pub type Token = u64;

/// The socket holds one byte exactly while `tokens` is not empty. So no read or write blocks, and
/// any number of results wakes the event loop once.
pub struct ReadyQueue {
    tokens: Mutex<Vec<Token>>,
    reader: UnixStream,
    writer: UnixStream,
}

struct TokenWaker {
    queue: Arc<ReadyQueue>,
    token: Token,
}

impl ReadyQueue {
    pub fn new() -> io::Result<Arc<Self>> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Arc::new(Self { tokens: Mutex::default(), reader, writer }))
    }

    pub fn get_descriptor(&self) -> RawFd {
        self.reader.as_raw_fd()
    }

    pub fn create_waker(self: &Arc<Self>, token: Token) -> Waker {
        Arc::new(TokenWaker { queue: self.clone(), token }).into()
    }

    pub fn take_tokens(&self) -> io::Result<Vec<Token>> {
        let mut tokens = self.tokens.lock().unwrap_or_else(PoisonError::into_inner);
        if !tokens.is_empty() {
            (&self.reader).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut tokens))
    }
}

impl Wake for TokenWaker {
    fn wake(self: Arc<Self>) {
        let mut tokens = self.queue.tokens.lock().unwrap_or_else(PoisonError::into_inner);
        if tokens.is_empty() {
            (&self.queue.writer).write_all(&[0]).expect("the socket is empty and its peer is open");
        }
        tokens.push(self.token);
    }
}
