//! Both ends of a loopback connection, driven by one poller.

use mio::Token;
use qcx_protocol::{PublicKey, SecretKey, Timestamp};
use qcx_transport::*;
use std::net::TcpListener;
use std::time::Duration;

const LIMITS: ConnectionLimits =
    ConnectionLimits { max_frame_bytes: 16 << 20, max_unsent_bytes: 32 << 20 };
const CLIENT: usize = 0;
const SERVER: usize = 1;
const UNKNOWN: usize = 2;

fn create_identity(index: usize) -> TlsIdentity {
    TlsIdentity::from_seed(&[index as u8; 32])
}

fn derive_key(index: usize) -> PublicKey {
    SecretKey::from_seed(&[index as u8; 32]).public_key()
}

struct Loopback {
    poller: Poller,
    clock: Clock,
    ends: [Connection; 2],
}

impl Loopback {
    fn new(connector: &TlsConnector, acceptor: &TlsAcceptor) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        enable_timestamps(&listener).unwrap();
        let client = Connection::connect(listener.local_addr().unwrap(), connector, LIMITS);
        let (socket, _) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let server = Connection::accept(mio::net::TcpStream::from_std(socket), acceptor, LIMITS);
        let (clock, mut ends) = (Clock::start(), [client.unwrap(), server.unwrap()]);
        let poller = Poller::new(clock).unwrap();
        for (index, end) in ends.iter_mut().enumerate() {
            end.register(poller.registry(), Token(index)).unwrap();
        }
        Self { poller, clock, ends }
    }

    fn new_anonymous() -> Self {
        let acceptor = TlsAcceptor::for_clients(&create_identity(SERVER));
        Self::new(&TlsConnector::new(derive_key(SERVER), None), &acceptor)
    }

    fn new_mutual(client: Option<usize>) -> Self {
        let connector = TlsConnector::new(derive_key(SERVER), client.map(create_identity).as_ref());
        let acceptor = TlsAcceptor::for_peers(&create_identity(SERVER), vec![derive_key(CLIENT)]);
        Self::new(&connector, &acceptor)
    }

    /// Returns the server's next frame, or the first error of either end.
    fn receive_frame(&mut self, read_bytes: usize) -> Result<Vec<u8>, TransportError> {
        let deadline = self.clock.now() + Duration::from_secs(60);
        loop {
            assert!(self.clock.now() < deadline, "the connection stalled");
            if let Some(frame) = self.ends[SERVER].next_frame()? {
                return Ok(frame.to_vec());
            }
            self.ends.iter_mut().try_for_each(Connection::flush)?;
            let is_readable = self.ends.iter().any(Connection::is_readable);
            self.poller.wait(Some(if is_readable { Timestamp::ZERO } else { deadline }))?;
            self.poller.events().for_each(|event| self.ends[event.token().0].handle_event(event));
            self.ends.iter_mut().try_for_each(|end| end.receive(read_bytes).map(drop))?;
        }
    }
}

#[test]
fn frames_queued_before_the_handshake_arrive_intact_at_any_read_size() {
    for (read_bytes, largest_size) in [(7, 40_000), (5_000, 1 << 20), (usize::MAX, 16 << 20)] {
        let mut loopback = Loopback::new_anonymous();
        let frames = [0, 1, 16_379, 16_380, 16_381, largest_size, 3]
            .map(|size| (0..size).map(|index| (index % 251) as u8).collect::<Vec<_>>());
        frames.iter().for_each(|frame| loopback.ends[CLIENT].queue_frame(frame).unwrap());
        for expected in frames {
            assert!(loopback.receive_frame(read_bytes).unwrap() == expected);
        }
        assert!(loopback.ends[CLIENT].is_flushed());
    }
}

#[test]
fn mutual_handshake_authenticates_both_keys() {
    let mut loopback = Loopback::new_mutual(Some(CLIENT));
    assert_eq!(loopback.ends[SERVER].get_remote_key(), None);
    loopback.ends[CLIENT].queue_message(&7_u8).unwrap();
    assert_eq!(loopback.receive_frame(usize::MAX).unwrap(), [7]);
    assert_eq!(loopback.ends[SERVER].get_remote_key(), Some(derive_key(CLIENT)));
    assert_eq!(loopback.ends[CLIENT].get_remote_key(), Some(derive_key(SERVER)));
}

#[test]
fn client_refuses_a_server_with_another_key() {
    let acceptor = TlsAcceptor::for_clients(&create_identity(UNKNOWN));
    let mut loopback = Loopback::new(&TlsConnector::new(derive_key(SERVER), None), &acceptor);
    loopback.ends[CLIENT].queue_frame(b"confidential").unwrap();
    assert!(matches!(loopback.receive_frame(usize::MAX), Err(TransportError::UnexpectedKey)));
}

#[test]
fn peer_acceptor_refuses_an_unknown_or_absent_key() {
    for (client, expected) in [(Some(UNKNOWN), "tls_key"), (None, "no certificates")] {
        let mut loopback = Loopback::new_mutual(client);
        loopback.ends[CLIENT].queue_frame(b"vote").unwrap();
        let error = loopback.receive_frame(usize::MAX).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert_eq!(loopback.ends[SERVER].next_frame().unwrap(), None);
    }
}

#[test]
fn oversized_frame_is_refused_before_its_payload_has_been_sent() {
    let (mut loopback, expected_size) = (Loopback::new_anonymous(), 100 << 20);
    loopback.ends[CLIENT].queue_frame(&vec![0; expected_size]).unwrap();
    let error = loopback.receive_frame(20_000).unwrap_err();
    assert!(matches!(error, TransportError::FrameTooLarge { size, .. } if size == expected_size));
    assert!(loopback.ends[CLIENT].unsent_bytes() > 0);
}

#[test]
fn write_buffer_exceeds_its_limit_by_at_most_one_frame() {
    let [mut client, _server] = Loopback::new_anonymous().ends;
    client.set_limits(ConnectionLimits { max_unsent_bytes: 1_000, ..LIMITS });
    let error = (0..100).find_map(|_| client.queue_frame(&[0; 296]).err()).unwrap();
    assert!(matches!(error, TransportError::WriteBufferFull { limit: 1_000 }));
    assert_eq!(client.unsent_bytes(), 1_200);
}

#[test]
fn last_frame_precedes_the_end_of_the_stream() {
    let mut loopback = Loopback::new_anonymous();
    loopback.ends[CLIENT].queue_frame(b"first").unwrap();
    loopback.receive_frame(usize::MAX).unwrap();
    loopback.ends[CLIENT].queue_frame(b"last").unwrap();
    loopback.ends[CLIENT].flush().unwrap();
    loopback.ends[CLIENT].shutdown_write().unwrap();
    assert_eq!(loopback.receive_frame(usize::MAX).unwrap(), b"last");
    assert!(matches!(loopback.receive_frame(usize::MAX), Err(TransportError::Closed)));
}

#[test]
fn dialer_backoff_doubles_up_to_its_cap_and_resets() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let connector = TlsConnector::new(derive_key(SERVER), None);
    let mut dialer = Dialer::new(listener.local_addr().unwrap().to_string(), connector, LIMITS);
    let measure_backoff = |dialer: &mut Dialer| {
        let now = dialer.next_attempt_at();
        assert!(dialer.poll_connect(now).unwrap().is_some());
        assert!(dialer.poll_connect(now).unwrap().is_none());
        (dialer.next_attempt_at() - now).as_millis()
    };
    let backoffs = [(); 7].map(|()| measure_backoff(&mut dialer));
    assert_eq!(backoffs, [10, 20, 40, 80, 160, 200, 200]);
    dialer.reset_backoff();
    assert_eq!(measure_backoff(&mut dialer), 10);
}

/// A lost timer expiration blocks this test.
#[test]
fn poller_reaches_deadlines_before_and_after_its_armed_timer() {
    let clock = Clock::start();
    let mut poller = Poller::new(clock).unwrap();
    for armed_us in [3_600_000_000, 100, 1, 300].repeat(50) {
        poller.waker().wake().unwrap();
        poller.wait(Some(clock.now() + Duration::from_micros(armed_us))).unwrap();
        let (deadline, mut wait_count) = (clock.now() + Duration::from_micros(200), 0);
        while clock.now() < deadline {
            poller.wait(Some(deadline)).unwrap();
            wait_count += 1;
        }
        assert!(wait_count <= 2, "the poller returned {wait_count} times");
        assert_eq!(poller.events().count(), 0);
    }
}

#[test]
fn records_that_are_read_late_have_an_age_and_arrive_intact() {
    let (mut loopback, delay) = (Loopback::new_anonymous(), Duration::from_millis(5));
    loopback.ends[CLIENT].queue_frame(b"first").unwrap();
    loopback.receive_frame(usize::MAX).unwrap();
    let Loopback { poller, clock, ends: [client, server] } = &mut loopback;
    let (deadline, mut max_age) = (clock.now() + Duration::from_secs(60), Duration::ZERO);
    // The kernel enables its timestamps asynchronously.
    while max_age < delay {
        let frames = [1, 20_000, 3].map(|size| vec![7; size]);
        for frame in &frames {
            client.queue_frame(frame).and_then(|()| client.flush()).unwrap();
        }
        std::thread::sleep(delay);
        let mut received = Vec::new();
        while received.len() < frames.len() {
            assert!(clock.now() < deadline, "max_age is {max_age:?}");
            poller.wait(Some(Timestamp::ZERO)).unwrap();
            let events = poller.events().filter(|event| event.token().0 == SERVER);
            events.for_each(|event| server.handle_event(event));
            if server.is_readable() {
                if let (_, Some(arrived_at)) = server.receive_record().unwrap() {
                    max_age = max_age.max(clock.now() - clock.convert_wall_time(arrived_at));
                }
                received.extend(server.next_frame().unwrap().map(<[u8]>::to_vec));
            }
        }
        assert!(received == frames);
    }
}

#[test]
fn late_reader_takes_one_record_per_call_and_misses_none_that_follows_its_peek() {
    let mut loopback = Loopback::new_anonymous();
    loopback.ends[CLIENT].queue_frame(b"first").unwrap();
    loopback.receive_frame(usize::MAX).unwrap();
    let Loopback { poller, clock, ends: [client, server] } = &mut loopback;
    let deadline = clock.now() + Duration::from_secs(60);
    let mut send_frame = |byte| client.queue_frame(&[byte]).and_then(|()| client.flush()).unwrap();
    (0..40).for_each(&mut send_frame);
    for expected in 0..=40 {
        // The last record and its event arrive while the two before it have only been peeked.
        if expected == 38 {
            send_frame(40);
        }
        let mut needs_event = expected == 38;
        while needs_event || !server.is_readable() {
            assert!(clock.now() < deadline, "record {expected} is not reported as readable");
            poller.wait(Some(deadline)).unwrap();
            for event in poller.events().filter(|event| event.token().0 == SERVER) {
                server.handle_event(event);
                needs_event = false;
            }
        }
        server.receive_record().unwrap();
        assert_eq!(server.next_frame().unwrap(), Some(&[expected][..]));
        assert_eq!(server.next_frame().unwrap(), None);
    }
}

#[test]
fn shared_frames_are_not_copied_and_keep_their_order_among_own_frames() {
    let mut loopback = Loopback::new_anonymous();
    let message = vec![9_u8; 1 << 20];
    let frame = SharedFrame::encode(&message).unwrap();
    let own_payloads = [None, Some([1]), Some([2]), None, None, Some([3])];
    for payload in own_payloads {
        match payload {
            Some(payload) => loopback.ends[CLIENT].queue_frame(&payload).unwrap(),
            None => loopback.ends[CLIENT].queue_shared_frame(frame.clone()).unwrap(),
        }
    }
    assert!(loopback.ends[CLIENT].unsent_bytes() > 3 << 20);
    assert!(loopback.ends[CLIENT].count_write_buffer_bytes() < 100);
    for payload in own_payloads {
        let expected = payload.map_or_else(|| qcx_protocol::codec::encode(&message), Vec::from);
        assert!(loopback.receive_frame(usize::MAX).unwrap() == expected);
    }
    assert!(!frame.is_shared());
}
