//! Drives a session with bytes and a simulated clock.

use super::*;
use crate::fix::framing::{Decoder, MAX_BODY_LENGTH, compute_checksum};
use crate::fix::message::{DATA_FIELDS, parse_time};
use crate::fix::resend::MAX_LOOKUPS_PER_STEP;
use std::cell::Cell;

const NOW: &str = "20270101-12:00:00";
const DUPLICATE: &str = "43=Y|122=20270101-11:00:00";

#[derive(Default)]
struct MemoryStore {
    last_inbound: u64,
    messages: Vec<Option<StoredMessage>>,
    index_offset: u64,
    confirmed_count: u64,
    pruned_sequence: u64,
    lookup_count: Cell<u64>,
}

impl SessionStore for MemoryStore {
    fn get_next_inbound(&self) -> u64 {
        self.last_inbound + 1
    }

    fn set_next_inbound(&mut self, sequence: u64) {
        self.last_inbound = sequence - 1;
    }

    fn get_next_outbound(&self) -> u64 {
        self.messages.len() as u64 + 1 - self.index_offset
    }

    fn get_index_offset(&self) -> u64 {
        self.index_offset
    }

    fn get_first_unconfirmed(&self) -> u64 {
        self.confirmed_count + 1
    }

    fn set_first_unconfirmed(&mut self, index: u64) {
        self.confirmed_count = index - 1;
    }

    fn start_confirmations(&mut self) -> bool {
        false
    }

    fn reset_numbers(&mut self) {
        (self.last_inbound, self.index_offset) = (0, self.messages.len() as u64);
    }

    fn append_message(&mut self, message: &StoredMessage, origin: Origin) -> u64 {
        self.messages
            .push(matches!(origin, Origin::Reply | Origin::Feed { .. }).then(|| message.clone()));
        self.get_next_outbound() - 1
    }

    fn get_pruned_index(&self) -> Result<u64, StoreError> {
        Ok(self.pruned_sequence)
    }

    fn load_message(&self, index: u64) -> Result<Option<StoredMessage>, StoreError> {
        self.lookup_count.update(|count| count + 1);
        Ok(self.messages[index as usize - 1].clone())
    }
}

fn encode_body(body: &str) -> Vec<u8> {
    let text = format!("8=FIX.4.4|9={}|{body}|", body.len() + 1).replace('|', "\x01");
    format!("{text}10={:03}\x01", compute_checksum(text.as_bytes())).into_bytes()
}

/// `fields` starts with MsgType.
fn encode_message(fields: &str) -> Vec<u8> {
    encode_body(&fields.replacen('|', &format!("|49=C|56=G|52={NOW}|"), 1))
}

/// A session whose application answers each request with an ExecutionReport.
struct Fixture {
    session: Session<'static, MemoryStore>,
    decoder: Decoder,
}

impl Fixture {
    fn connect(store: MemoryStore) -> Self {
        let id = Box::leak(Box::new(SessionId { gateway: "G".into(), client: "C".into() }));
        let now =
            ClockReading { monotonic: Instant::now(), utc: parse_time(NOW.as_bytes()).unwrap() };
        Self {
            session: Session::new(id, Box::leak(Box::new(store)), now),
            decoder: Decoder::default(),
        }
    }

    fn log_on() -> Self {
        let mut fixture = Self::connect(MemoryStore::default());
        fixture.assert_exchange("35=A|34=1|98=0|108=10", &["35=A|34=1|108=10"]);
        fixture
    }

    fn reconnect_client(&mut self) {
        assert!(matches!(self.session.get_phase(), Phase::Closed { .. }));
        *self = Self::connect(std::mem::take(self.session.store));
    }

    fn receive_bytes(&mut self, bytes: &[u8]) {
        self.decoder.buffer.extend_from_slice(bytes);
        while let Some(result) = self.decoder.decode_message().transpose() {
            let Ok(message) = result else { continue };
            self.session.receive_message(message);
            while let Some(request) = self.session.poll_request() {
                let report =
                    Builder::new("8").add_optional(CL_ORD_ID, request.find_text(CL_ORD_ID));
                self.session.send_message(report, Origin::Reply);
            }
            self.session.continue_resend().unwrap();
        }
    }

    fn take_answers(&mut self) -> Vec<Message> {
        let mut decoder = Decoder::default();
        decoder.buffer.extend(self.session.take_output());
        std::iter::from_fn(|| decoder.decode_message().unwrap()).collect()
    }

    #[track_caller]
    fn assert_answers(&mut self, expected: &[&str]) {
        let output = String::from_utf8_lossy(&self.session.output).replace('\x01', "|");
        let answers = self.take_answers();
        assert_eq!(answers.len(), expected.len(), "expected {expected:?}, got {output}");
        for (answer, fields) in answers.iter().zip(expected) {
            for (tag, value) in fields.split('|').map(|field| field.split_once('=').unwrap()) {
                assert_eq!(
                    answer.find_text(tag.parse().unwrap()),
                    Some(value),
                    "{fields} in {output}"
                );
            }
        }
    }

    #[track_caller]
    fn assert_exchange(&mut self, fields: &str, expected: &[&str]) {
        self.receive_bytes(&encode_message(fields));
        self.assert_answers(expected);
    }

    #[track_caller]
    fn assert_after_delay(&mut self, delay_s: u64, expected: &[&str]) {
        self.session.now.monotonic += Duration::from_secs(delay_s);
        self.session.check_timeouts();
        self.assert_answers(expected);
    }
}

#[test]
fn no_message_above_a_gap_closes_the_gap() {
    for fields in [
        "35=5|34=3",
        "35=2|34=3|7=1|16=0",
        "35=A|34=3|108=10",
        "35=4|34=3|123=Y|36=9",
        "35=4|34=3|123=|36=9",
        "35=D|34=3|58=",
        "35=3|34=3|45=1",
        "35=*|34=3",
        "35=D|34=3|43=Y|122=20280101-00:00:00",
    ] {
        let mut fixture = Fixture::log_on();
        fixture.receive_bytes(&[encode_message(fields), encode_message("35=5|34=4")].concat());
        fixture.reconnect_client();
        fixture.assert_exchange("35=A|34=5|108=10", &["35=A", "35=2|7=2|16=0"]);
    }
}

#[test]
fn queued_requests_execute_once_and_in_order() {
    let mut fixture = Fixture::log_on();
    fixture.assert_exchange("35=D|34=4|11=b", &["35=2|7=2|16=0"]);
    fixture.assert_exchange("35=D|34=6|11=d", &[]);
    fixture.assert_exchange(&format!("35=D|34=2|{DUPLICATE}|11=a"), &["11=a"]);
    fixture.assert_exchange("35=4|34=3|43=Y|123=Y|36=4", &["11=b", "35=2|7=5"]);
    fixture.assert_exchange(&format!("35=D|34=4|{DUPLICATE}|11=b"), &[]);
    fixture.assert_exchange(&format!("35=D|34=5|{DUPLICATE}|11=c"), &["11=c", "11=d"]);
    fixture.assert_exchange(
        "35=D|34=6|11=d",
        &["35=5|58=MsgSeqNum too low, expecting 7 but received 6"],
    );
}

#[test]
fn full_queue_loses_no_request() {
    let (mut fixture, end) = (Fixture::log_on(), 10 * MAX_QUEUED_COUNT as u64);
    for sequence in 3..end {
        fixture.receive_bytes(&encode_message(&format!("35=D|34={sequence}|11={sequence}")));
    }
    fixture.assert_answers(&["35=2|7=2"]);
    assert_eq!(fixture.session.inbound_queue.len(), MAX_QUEUED_COUNT);
    for sequence in 2..end {
        fixture.receive_bytes(&encode_message(&format!(
            "35=D|34={sequence}|{DUPLICATE}|11={sequence}"
        )));
    }
    assert!(
        fixture
            .take_answers()
            .iter()
            .map(|answer| answer.find_number(CL_ORD_ID).unwrap())
            .eq(2..end)
    );
}

#[test]
fn invalid_message_is_rejected_and_uses_its_number() {
    let oversized = format!("35=D|34=2|58={}", "x".repeat(10 * MAX_BODY_LENGTH));
    for (fields, expected) in [
        ("35=D|34=2|58=", "35=3|371=58|373=4"),
        ("35=D|34=2|58=a|b", "35=3|371=58|373=17"),
        ("35=D|34=2|-1=a", "35=3|371=-1|373=0"),
        ("35=0|34=2|55=a", "35=3|371=55|373=2"),
        ("35=D|34=2|38=1|038=2", "35=3|371=38|373=13"),
        ("35=D|34=2|38=1e3", "35=3|371=38|373=6"),
        ("35=D|11=a|34=2", "35=3|371=34|373=14"),
        ("35=D|34=2|126=20270230-00:00:00", "35=3|371=126|373=6"),
        ("35=D|34=2|126=2027111-00:00:00", "35=3|371=126|373=6"),
        ("35=D|34=2|453=2|448=a", "35=3|371=453|373=16"),
        ("35=D|34=2|355=x|59=3", "35=3|371=354|373=1"),
        ("35=D|34=2|354=3|355=x|59=3", "35=3|371=354|373=5"),
        ("35=D|34=2|354=999999999999999999|355=x", "35=3|371=354|373=5"),
        ("35=D|34=2|43=Y", "35=3|371=122|373=1"),
        ("35=D|34=2|115=a|116=", "35=3|128=a|371=116"),
        ("35=2|34=2|7=5|16=4", "35=3|371=16|373=5"),
        ("35=4|34=2|123=Y|36=2", "35=3|373=5"),
        ("35=1|34=2", "35=3|371=112|373=1"),
        ("35=A|34=2|108=10", "35=3|373=99"),
        ("35=*|34=2", "35=3|373=11"),
        ("35=V|34=2|262=a", "35=j|372=V|380=3"),
        (&oversized, "35=3|371=9|373=5"),
    ] {
        let mut fixture = Fixture::log_on();
        for chunk in encode_message(fields).chunks(7) {
            fixture.receive_bytes(chunk);
            assert!(fixture.decoder.buffer.len() < 2 * MAX_BODY_LENGTH);
        }
        fixture.assert_answers(&[&format!("45=2|{expected}")]);
        fixture.assert_exchange("35=2|34=3|7=2|16=0", &[&format!("43=Y|{expected}")]);
    }
}

#[test]
fn data_field_may_contain_any_bytes() {
    for (length_tag, tag) in DATA_FIELDS {
        let text = format!("{length_tag}=6\x01{tag}=x\x0159=3\x0111=a\x01");
        let message = Message::parse(text.as_bytes());
        assert_eq!(message.find_text(tag), Some("x\x0159=3"));
        assert!(message.iter_fields().map(|field| field.0).eq([length_tag, tag, CL_ORD_ID]));
    }
    let inner = String::from_utf8(encode_message("35=D|34=3|11=inner")).unwrap();
    let fields = format!("35=D|34=2|354={}|355={inner}|11=outer", inner.len());
    Fixture::log_on().assert_exchange(&fields, &["11=outer"]);
}

#[test]
fn corrupt_message_never_executes_and_is_requested_again() {
    let original = encode_message("35=D|34=2|11=a|38=1");
    for index in "8=FIX.4.4|".len()..original.len() {
        for byte in [1, b'0', b'9', b'=', 0xff].into_iter().filter(|&byte| byte != original[index])
        {
            let (mut fixture, mut bytes) = (Fixture::log_on(), original.clone());
            bytes[index] = byte;
            fixture.receive_bytes(&[bytes, encode_message("35=0|34=3")].concat());
            fixture.assert_exchange("35=0|34=4", &["35=2|7=2|16=0"]);
            fixture.assert_exchange(&format!("35=D|34=2|{DUPLICATE}|11=a"), &["11=a"]);
        }
    }
}

#[test]
fn refused_logon_names_its_cause_and_resets_nothing() {
    let stale = encode_body("35=A|34=1|49=C|56=G|52=20270101-11:57:59|108=10|141=Y");
    for (logon, expected) in [
        (stale, "SendingTime(52)"),
        (encode_message("35=A|34=1|108=0|141=Y"), "tag 108"),
        (encode_message("35=A|34=3|108=10|141=Y"), "tag 34"),
        (encode_message("35=A|34=3|108=10|98=1"), "tag 98"),
        (encode_message("35=A|34=3|108=10|464=Y"), "tag 464"),
        (encode_message("35=A|34=3|108=10|789=4"), "tag 789"),
        (encode_message("35=A|34=2|108=10"), "expecting 3"),
    ] {
        let mut fixture = Fixture::log_on();
        fixture.assert_exchange("35=5|34=2", &["35=5|34=2"]);
        fixture.reconnect_client();
        fixture.receive_bytes(&logon);
        assert!(
            fixture.take_answers()[0].find_text(TEXT).unwrap().contains(expected),
            "{expected}"
        );
        fixture.reconnect_client();
        fixture.assert_exchange("35=A|34=3|108=10", &["35=A|34=4"]);
    }
}

#[test]
fn wrong_sender_or_time_ends_the_connection() {
    for (header, expected) in [
        (format!("49=X|56=G|52={NOW}"), "373=9"),
        (format!("49=C|56=X|52={NOW}"), "373=9"),
        ("49=C|56=G|52=20270101-12:02:01".into(), "373=10"),
    ] {
        let mut fixture = Fixture::log_on();
        fixture.receive_bytes(&encode_body(&format!("35=D|34=2|{header}")));
        fixture.assert_exchange("35=D|34=3", &[expected, "35=5"]);
        assert_eq!(fixture.session.store.get_next_inbound(), 3);
    }
}

#[test]
fn sequence_reset_only_raises_the_number_and_logon_restarts_it() {
    let mut fixture = Fixture::log_on();
    fixture.assert_exchange("35=4|34=0|36=50", &[]);
    fixture.assert_exchange("35=4|34=50|36=49", &["35=3|373=5"]);
    fixture.assert_exchange("35=D|34=50|11=a", &["11=a"]);
    fixture.assert_exchange("35=A|34=1|108=10|141=Y", &["35=A|34=1|141=Y", "34=2|97=Y|11=a"]);
    fixture.assert_exchange("35=D|34=2|11=b", &["34=3|11=b"]);
}

#[test]
fn logon_can_request_the_missed_messages() {
    let mut fixture = Fixture::log_on();
    fixture.assert_exchange("35=D|34=2|11=a", &["34=2|11=a"]);
    fixture.assert_exchange("35=5|34=3", &["35=5"]);
    fixture.reconnect_client();
    let expected = ["35=A|34=4", "34=2|43=Y|11=a", "35=4|34=3|36=5"];
    fixture.assert_exchange("35=A|34=4|108=10|789=2", &expected);
}

#[test]
fn long_resend_runs_in_bounded_steps_and_blocks_no_request() {
    let mut fixture = Fixture::log_on();
    fixture.session.store.messages.resize(100_000, None);
    fixture.session.store.pruned_sequence = 90_000;
    fixture.assert_exchange("35=D|34=2|11=a", &["34=100001"]);
    fixture.assert_exchange("35=2|34=3|7=1|16=999999999999999999", &[]);
    assert_eq!(fixture.session.store.lookup_count.get(), MAX_LOOKUPS_PER_STEP);
    fixture.assert_exchange("35=F|34=4|11=b", &["34=100002|11=b"]);
    while fixture.session.is_resending() {
        fixture.session.continue_resend().unwrap();
    }
    fixture.assert_answers(&["35=4|34=1|36=100001|123=Y", "34=100001|43=Y|11=a"]);
    assert_eq!(fixture.session.store.lookup_count.get(), 10_001);
}

#[test]
fn silence_causes_a_heartbeat_a_test_request_and_a_disconnection() {
    let mut fixture = Fixture::log_on();
    fixture.assert_after_delay(9, &[]);
    fixture.assert_after_delay(1, &["35=0"]);
    fixture.assert_after_delay(2, &["35=1"]);
    fixture.assert_exchange("35=0|34=2|112=TEST", &[]);
    fixture.assert_after_delay(12, &["35=1"]);
    fixture.assert_after_delay(10, &[]);
    fixture.reconnect_client();
}

#[test]
fn unanswered_resend_request_is_repeated() {
    let mut fixture = Fixture::log_on();
    fixture.assert_exchange("35=0|34=3", &["35=2|7=2"]);
    fixture.assert_after_delay(10, &["35=0"]);
    fixture.assert_exchange("35=0|34=4", &[]);
    fixture.assert_after_delay(10, &["35=2|7=2"]);
}

const RESET: &str = "35=A|34=1|108=10|141=Y";

#[test]
fn reset_repeats_only_the_unconfirmed_messages() {
    let mut fixture = Fixture::log_on();
    fixture.assert_exchange("35=D|34=2|11=a", &["34=2|11=a"]);
    fixture.assert_after_delay(1, &["35=1|112=3"]);
    fixture.assert_exchange("35=D|34=3|11=b", &["34=4|11=b"]);
    fixture.assert_exchange("35=0|34=4|112=3", &[]);
    for _ in 0..3 {
        fixture = Fixture::connect(std::mem::take(fixture.session.store));
        fixture.assert_exchange(RESET, &["35=A|34=1", "34=2|97=Y|11=b"]);
    }
    fixture.assert_after_delay(1, &["35=1|112=11"]);
    fixture.assert_exchange("35=0|34=2|112=11", &[]);
    fixture.assert_exchange(RESET, &["35=A|34=1"]);
}

#[test]
fn answer_from_above_a_gap_confirms_nothing() {
    let mut fixture = Fixture::log_on();
    fixture.assert_exchange("35=D|34=2|11=a", &["34=2|11=a"]);
    fixture.assert_after_delay(1, &["35=1|112=3"]);
    fixture.assert_exchange("35=2|34=3|7=2|16=2", &["34=2|43=Y"]);
    fixture.assert_exchange("35=0|34=4|112=3", &[]);
    fixture.assert_exchange("35=0|34=5|112=99", &[]);
    fixture.assert_exchange(RESET, &["35=A", "97=Y|11=a"]);
}

#[test]
fn interrupted_repetition_keeps_the_order_and_does_not_grow() {
    let (mut fixture, end) = (Fixture::log_on(), 3 * MAX_LOOKUPS_PER_STEP);
    for sequence in 2..end {
        fixture.receive_bytes(&encode_message(&format!("35=D|34={sequence}|11={sequence}")));
    }
    for _ in 0..3 {
        fixture = Fixture::connect(std::mem::take(fixture.session.store));
        fixture.receive_bytes(&encode_message(RESET));
        assert!(fixture.session.is_resending());
    }
    while fixture.session.is_resending() {
        fixture.session.continue_resend().unwrap();
    }
    let answers = fixture.take_answers();
    assert!(answers.iter().filter_map(|answer| answer.find_number(CL_ORD_ID)).eq(2..end));
}

#[test]
fn refusal_that_may_hide_a_message_causes_its_repetition() {
    let mut fixture = Fixture::log_on();
    fixture.assert_exchange("35=D|34=2|11=a", &["34=2|11=a"]);
    fixture = Fixture::connect(std::mem::take(fixture.session.store));
    fixture.assert_exchange("35=A|34=3|108=0", &["35=5|34=3"]);
    fixture.reconnect_client();
    fixture.assert_exchange("35=A|34=3|108=10", &["35=A|34=4", "34=5|97=Y|11=a"]);
}

#[test]
fn logout_is_answered_after_the_resend() {
    let (mut fixture, end) = (Fixture::log_on(), 4 * MAX_LOOKUPS_PER_STEP);
    for sequence in 2..end {
        fixture.receive_bytes(&encode_message(&format!("35=D|34={sequence}|11={sequence}")));
    }
    fixture.take_answers();
    fixture.receive_bytes(&encode_message(&format!("35=2|34={end}|7=2|16=0")));
    fixture.receive_bytes(&encode_message(&format!("35=5|34={}", end + 1)));
    while fixture.session.is_resending() {
        fixture.session.continue_resend().unwrap();
    }
    let answers = fixture.take_answers();
    assert!(answers.iter().map(|answer| answer.find_number(MSG_SEQ_NUM).unwrap()).eq(2..=end));
    assert_eq!(answers.last().unwrap().get_type(), LOGOUT);
}

/// Returns a session that has sent a part of a resend, and the number of its next inbound message.
fn start_long_resend() -> (Fixture, u64) {
    let (mut fixture, end) = (Fixture::log_on(), 8 * MAX_LOOKUPS_PER_STEP);
    for sequence in 2..end {
        fixture.receive_bytes(&encode_message(&format!("35=D|34={sequence}|11={sequence}")));
    }
    fixture.receive_bytes(&encode_message(&format!("35=2|34={end}|7=2|16=0")));
    fixture.take_answers();
    (fixture, end + 1)
}

#[track_caller]
fn assert_request_follows_resend(mut fixture: Fixture, first_missing: u64) {
    assert!(fixture.session.is_resending());
    while fixture.session.is_resending() {
        fixture.session.continue_resend().unwrap();
    }
    fixture.session.check_timeouts();
    let answers = fixture.take_answers();
    let index = answers.iter().position(|answer| answer.get_type() == RESEND_REQUEST).unwrap();
    assert_eq!(answers[index].find_number(BEGIN_SEQ_NO), Some(first_missing));
    assert!(!answers[index..].iter().any(|answer| answer.has_flag(POSS_DUP_FLAG)));
}

#[test]
fn resend_request_follows_the_resend() {
    let (mut fixture, next) = start_long_resend();
    fixture.receive_bytes(&encode_message(&format!("35=0|34={}", next + 1)));
    assert_request_follows_resend(fixture, next);
}

#[test]
fn repeated_resend_request_follows_the_resend() {
    let (mut fixture, next) = start_long_resend();
    while fixture.session.is_resending() {
        fixture.session.continue_resend().unwrap();
    }
    fixture.receive_bytes(&encode_message(&format!("35=0|34={}", next + 1)));
    fixture.take_answers();
    fixture.session.now.monotonic += Duration::from_secs(20);
    fixture.receive_bytes(&encode_message(&format!("35=2|34={}|7=2|16=0", next + 2)));
    fixture.session.check_timeouts();
    assert_request_follows_resend(fixture, next);
}

#[test]
fn unknown_session_cannot_be_resumed() {
    let mut fixture = Fixture::connect(MemoryStore::default());
    for sequence in 7..10 {
        fixture.assert_exchange(&format!("35=A|34={sequence}|108=10"), &["35=5"]);
        fixture.reconnect_client();
    }
    fixture.assert_exchange(RESET, &["35=A|34=1"]);
}

#[test]
fn every_logon_repeats_the_unconfirmed_messages() {
    for last_message in ["35=5|34=3", "35=5|34=9", "35=0|34=3"] {
        let mut fixture = Fixture::log_on();
        fixture.assert_exchange("35=D|34=2|11=a", &["34=2|11=a"]);
        fixture.receive_bytes(&encode_message(last_message));
        let sequence = fixture.session.store.get_next_inbound();
        fixture = Fixture::connect(std::mem::take(fixture.session.store));
        fixture.assert_exchange(&format!("35=A|34={sequence}|108=10"), &["35=A", "97=Y|11=a"]);
        let index = fixture.session.store.get_next_index();
        fixture.assert_after_delay(0, &[&format!("35=1|112={index}")]);
        fixture.assert_exchange(&format!("35=0|34={}|112={index}", sequence + 1), &[]);
        fixture = Fixture::connect(std::mem::take(fixture.session.store));
        fixture.assert_exchange(&format!("35=A|34={}|108=10", sequence + 2), &["35=A"]);
    }
}

#[test]
fn copy_that_a_gap_fill_replaces_is_sent_again() {
    let mut fixture = Fixture::log_on();
    fixture.assert_exchange("35=D|34=2|11=a", &["34=2|11=a"]);
    fixture.assert_exchange("35=D|34=3|11=b", &["34=3|11=b"]);
    fixture = Fixture::connect(std::mem::take(fixture.session.store));
    fixture.assert_exchange("35=A|34=4|108=10", &["35=A", "97=Y|11=a", "97=Y|11=b"]);
    let expected = ["34=3|43=Y|11=b", "35=4|34=4|36=7"];
    fixture.assert_exchange("35=2|34=5|7=3|16=0", &expected);
    fixture.assert_exchange("35=0|34=6", &["34=7|97=Y|11=a"]);
}

#[test]
fn short_connections_complete_a_long_repetition() {
    let (mut fixture, end) = (Fixture::log_on(), 3 * MAX_LOOKUPS_PER_STEP);
    for sequence in 2..end {
        fixture.receive_bytes(&encode_message(&format!("35=D|34={sequence}|11={sequence}")));
    }
    let mut answers = Vec::new();
    for _ in 0..3 {
        fixture = Fixture::connect(std::mem::take(fixture.session.store));
        fixture.receive_bytes(&encode_message(RESET));
        answers.extend(fixture.take_answers());
        let id = answers.last().unwrap().find_text(TEST_REQ_ID).unwrap();
        fixture.receive_bytes(&encode_message(&format!("35=0|34=2|112={id}")));
    }
    assert!(answers.iter().filter_map(|answer| answer.find_number(CL_ORD_ID)).eq(2..end));
}

/// A Logon has no session ID. The client reset its numbers on another gateway, and gave number 2 to
/// an order that it could not send. Its Logons then equal those of a client that never left, so only
/// the reset that the manual requires makes the gateway expect that number.
#[test]
fn only_a_reset_discards_the_numbers_of_an_old_session() {
    let mut fixture = Fixture::log_on();
    fixture.assert_exchange("35=4|34=2|36=5", &[]);
    let mut log_on = |fields, expected| {
        fixture = Fixture::connect(std::mem::take(fixture.session.store));
        fixture.assert_exchange(fields, expected);
    };
    log_on("35=A|34=3|108=10", &["35=5"]);
    log_on("35=A|34=4|108=10", &["35=5"]);
    log_on("35=A|34=5|108=10", &["35=A"]);
    log_on("35=A|34=1|108=10|141=Y", &["35=A|34=1"]);
    fixture.assert_exchange("35=D|34=2|11=a", &["35=8|11=a"]);
}
