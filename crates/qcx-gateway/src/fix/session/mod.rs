//! The acceptor's side of the FIX 4.4 session protocol, for one connection. It has no socket and
//! no clock.
//!
//! The inbound sequence number passes a message only if that message was processed or rejected,
//! or if the client skipped it with a SequenceReset. A message above a gap waits in a queue.

use super::builder::{Builder, Header, SessionId, format_time};
use super::delivery::{Repetition, confirm_messages};
use super::dictionary::{ROUTING_TAGS, find_body_fields, find_id_tag};
use super::framing::FIX_VERSION;
use super::message::Message;
use super::rejection::{Reason, Rejection, require_value};
use super::resend::Resend;
use super::session_store::{Origin, SessionStore, StoredMessage};
use super::tags::*;
use super::validation::validate_message;
use crate::error::StoreError;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

/// Further messages above a gap are dropped. The ResendRequest has no upper end, so it covers them.
pub const MAX_QUEUED_COUNT: usize = 1024;
const MAX_CLOCK_SKEW_S: u64 = 120;
const MAX_HEARTBEAT_INTERVAL_S: u64 = 3600;
const UNSUPPORTED_MESSAGE_TYPE: u8 = 3;
/// How long after an application message a TestRequest asks the client to confirm it.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct ClockReading {
    pub monotonic: Instant,
    pub utc: jiff::Timestamp,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Phase {
    AwaitingLogon,
    LoggedOn,
    /// The caller sends the remaining output and disconnects.
    Closed {
        cause: String,
    },
}

/// A ResendRequest that the client has not answered completely.
struct RequestedGap {
    /// The sequence number that follows the gap.
    end: u64,
    last_progress: Instant,
}

pub struct Session<'a, S> {
    pub store: &'a mut S,
    /// The caller updates this before each call.
    pub now: ClockReading,
    /// Whether an accepted Logon of the connection has asked for it.
    pub cancels_on_disconnect: bool,
    id: &'a SessionId,
    phase: Phase,
    /// By sequence number. `None` stands for a message that was processed on arrival.
    inbound_queue: BTreeMap<u64, Option<Message>>,
    requested_gap: Option<RequestedGap>,
    resend: Resend,
    /// The client's Logout is answered when `resend` ends.
    has_received_logout: bool,
    repetition: Repetition,
    confirmation_deadline: Option<Instant>,
    /// The answer to a TestRequest below this index confirms nothing, because the client had a gap.
    first_confirming_index: u64,
    /// The index of this connection's first message.
    first_own_index: u64,
    heartbeat_interval: Duration,
    last_receive_time: Instant,
    last_send_time: Instant,
    test_request_time: Option<Instant>,
    /// The rejections that the client has sent. Only powers of two are logged.
    rejection_count: u64,
    output: Vec<u8>,
}

impl<'a, S: SessionStore> Session<'a, S> {
    /// The first message passed to `receive_message` must be an authenticated Logon.
    pub fn new(id: &'a SessionId, store: &'a mut S, now: ClockReading) -> Self {
        Self {
            first_own_index: store.get_next_index(),
            store,
            now,
            cancels_on_disconnect: false,
            id,
            phase: Phase::AwaitingLogon,
            inbound_queue: BTreeMap::new(),
            requested_gap: None,
            resend: Resend::default(),
            has_received_logout: false,
            repetition: Repetition::default(),
            confirmation_deadline: None,
            first_confirming_index: 0,
            heartbeat_interval: Duration::ZERO,
            last_receive_time: now.monotonic,
            last_send_time: now.monotonic,
            test_request_time: None,
            rejection_count: 0,
            output: Vec::new(),
        }
    }

    pub fn get_phase(&self) -> &Phase {
        &self.phase
    }

    pub fn count_output_bytes(&self) -> usize {
        self.output.len()
    }

    pub fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.output)
    }

    /// Afterwards, call `poll_request` until it returns `None`.
    pub fn receive_message(&mut self, message: Message) {
        if matches!(self.phase, Phase::Closed { .. }) || self.has_received_logout {
            return;
        }
        self.reset_receive_timeout();
        if message.find_text(BEGIN_STRING) != Some(FIX_VERSION) {
            return self.send_logout(format!("BeginString(8) must be {FIX_VERSION}"));
        }
        let Some(sequence) = message.find_number(MSG_SEQ_NUM) else {
            let text = validate_message(&message).err().map(|rejection| rejection.text);
            return self.send_logout(text.unwrap_or("MsgSeqNum(34) is not a number".into()));
        };
        let expected = self.store.get_next_inbound();
        if let Err(rejection) = self.check_sender(&message) {
            // A message above a gap will be resent, so a Reject would not be final.
            if self.phase == Phase::LoggedOn && sequence <= expected {
                self.advance_inbound(expected.max(sequence + 1));
                self.reject_message(&message, &rejection);
            }
            return self.send_logout(rejection.text);
        }
        if let Err(rejection) = self.dispatch_message(message, sequence) {
            self.send_logout(rejection.text);
        }
    }

    /// A missing or malformed field is left to `validate_message`.
    fn check_sender(&self, message: &Message) -> Result<(), Rejection> {
        for (tag, id) in [(SENDER_COMP_ID, &self.id.client), (TARGET_COMP_ID, &self.id.gateway)] {
            if message.find_bytes(tag).is_some_and(|value| value != id.as_bytes()) {
                return Err(Reason::IncorrectCompId.with_text(format!("tag {tag} must be {id}")));
            }
        }
        let Some(time) = message.find_time(SENDING_TIME) else { return Ok(()) };
        let skew = time.duration_since(self.now.utc).unsigned_abs();
        let text = if skew > Duration::from_secs(MAX_CLOCK_SKEW_S) {
            let now = format_time(self.now.utc);
            format!("SendingTime(52) is not within {MAX_CLOCK_SKEW_S} s of {now} UTC")
        } else if message.has_flag(POSS_DUP_FLAG)
            && message.find_time(ORIG_SENDING_TIME) > Some(time)
        {
            "OrigSendingTime(122) is later than SendingTime(52)".into()
        } else {
            return Ok(());
        };
        Err(Reason::InaccurateSendingTime.with_text(text))
    }

    /// Processes the messages that do not wait for a gap, and queues the others. An error ends
    /// the connection.
    fn dispatch_message(&mut self, message: Message, sequence: u64) -> Result<(), Rejection> {
        let expected = self.store.get_next_inbound();
        let result = match message.get_type() {
            _ if self.phase == Phase::AwaitingLogon => {
                return self.accept_logon(&message, sequence);
            }
            SEQUENCE_RESET
                if matches!(message.iter_values(GAP_FILL_FLAG).next(), None | Some(b"N")) =>
            {
                validate_message(&message).and_then(|()| self.apply_sequence_reset(&message))
            }
            _ if sequence < expected && message.has_flag(POSS_DUP_FLAG) => {
                check_duplicate(&message)
            }
            LOGON if message.has_flag(RESET_SEQ_NUM_FLAG) => {
                return self.accept_logon(&message, sequence);
            }
            // If both sides have a gap, each must answer before its own gap is filled.
            RESEND_REQUEST if sequence != expected => {
                self.queue_message(sequence, None);
                validate_message(&message).and_then(|()| self.start_resend(&message))
            }
            _ if sequence < expected => return Err(reject_low_sequence(expected, sequence)),
            LOGOUT => {
                // A gap stays open, so that the next Logon requests the missing messages.
                self.advance_inbound(expected + u64::from(sequence == expected));
                self.has_received_logout = true;
                self.inbound_queue.clear();
                self.answer_logout();
                Ok(())
            }
            _ => {
                self.queue_message(sequence, Some(message));
                return Ok(());
            }
        };
        if let Err(rejection) = result {
            self.reject_message(&message, &rejection);
        }
        Ok(())
    }

    /// Within a resend, the client would count the Logout as the next missing message.
    fn answer_logout(&mut self) {
        if self.has_received_logout && !self.resend.is_active() {
            self.send_message(Builder::new(LOGOUT), Origin::Session);
            self.phase = Phase::Closed { cause: "the client logged out".into() };
        }
    }

    fn queue_message(&mut self, sequence: u64, message: Option<Message>) {
        self.inbound_queue.entry(sequence).or_insert(message);
        if self.inbound_queue.len() > MAX_QUEUED_COUNT {
            self.inbound_queue.pop_last();
        }
    }

    /// A refused Logon resets nothing and leaves its sequence number unused.
    fn accept_logon(&mut self, logon: &Message, sequence: u64) -> Result<(), Rejection> {
        validate_message(logon)?;
        let interval_s = require_value(HEART_BT_INT, logon.find_number(HEART_BT_INT))?;
        if !(1..=MAX_HEARTBEAT_INTERVAL_S).contains(&interval_s) {
            let cause = format!("is not from 1 to {MAX_HEARTBEAT_INTERVAL_S}");
            return Err(Reason::IncorrectValue.with_tag(HEART_BT_INT, cause));
        }
        let is_reset = logon.has_flag(RESET_SEQ_NUM_FLAG);
        let (next_inbound, next_outbound) = match is_reset {
            true => (1, 1),
            false => (self.store.get_next_inbound(), self.store.get_next_outbound()),
        };
        if sequence < next_inbound {
            return Err(reject_low_sequence(next_inbound, sequence));
        }
        // Otherwise the gateway would request the messages from before the reset.
        if is_reset && sequence != 1 {
            let cause = "must be 1 with ResetSeqNumFlag(141)";
            return Err(Reason::IncorrectValue.with_tag(MSG_SEQ_NUM, cause));
        }
        // The numbers of the two sides would meet by chance, with other messages behind them.
        if next_inbound == 1 && sequence != 1 {
            let cause = "continues a session that this gateway does not have; \
                         log on with ResetSeqNumFlag(141)=Y";
            return Err(Reason::IncorrectValue.with_tag(MSG_SEQ_NUM, cause));
        }
        let first_missing = logon.find_number(NEXT_EXPECTED_MSG_SEQ_NUM).unwrap_or(next_outbound);
        if !(1..=next_outbound).contains(&first_missing) {
            let cause = format!("is not from 1 to {next_outbound}");
            return Err(Reason::IncorrectValue.with_tag(NEXT_EXPECTED_MSG_SEQ_NUM, cause));
        }
        // The first Logon after an upgrade would otherwise repeat all retained messages.
        let is_upgraded = self.store.start_confirmations() && !is_reset;
        if is_reset {
            self.store.reset_numbers();
            (self.inbound_queue, self.requested_gap, self.resend) = Default::default();
        }
        if !is_upgraded {
            self.repetition = Repetition::start(self.store);
        }
        self.first_confirming_index = self.store.get_next_index();
        self.confirmation_deadline =
            (next_outbound > 1).then(|| self.now.monotonic + Duration::from_secs(interval_s));
        self.cancels_on_disconnect |= logon.has_flag(CANCEL_ON_DISCONNECT);
        (self.phase, self.heartbeat_interval) = (Phase::LoggedOn, Duration::from_secs(interval_s));
        self.advance_inbound(next_inbound + u64::from(sequence == next_inbound));
        self.queue_message(sequence, None);
        let answer = Builder::new(LOGON)
            .add_field(ENCRYPT_METHOD, 0)
            .add_field(HEART_BT_INT, interval_s)
            .add_optional(RESET_SEQ_NUM_FLAG, is_reset.then_some('Y'));
        self.send_message(answer, Origin::Session);
        if first_missing < next_outbound {
            self.add_resend_range(first_missing..next_outbound + 1);
        }
        Ok(())
    }

    /// Processes queued messages up to the next valid application message, and returns it.
    pub fn poll_request(&mut self) -> Option<Message> {
        while self.phase == Phase::LoggedOn {
            let (entry, expected) =
                (self.inbound_queue.first_entry()?, self.store.get_next_inbound());
            let sequence = *entry.key();
            if sequence > expected {
                self.request_resend();
                break;
            }
            let message = entry.remove();
            if sequence < expected {
                continue;
            }
            self.advance_inbound(sequence + 1);
            let Some(message) = message else { continue };
            match self.process_message(&message) {
                Ok(true) => return Some(message),
                Ok(false) => {}
                Err(rejection) => self.reject_message(&message, &rejection),
            }
        }
        None
    }

    /// Returns whether `message` is a request for the application.
    fn process_message(&mut self, message: &Message) -> Result<bool, Rejection> {
        let message_type = message.get_type();
        // Rejecting a rejection could start an endless exchange.
        if matches!(message_type, REJECT | BUSINESS_MESSAGE_REJECT) {
            let (sequence, text) = (message.find_number(REF_SEQ_NUM), message.find_text(TEXT));
            self.rejection_count += 1;
            if self.rejection_count.is_power_of_two() {
                let (client, count) = (&self.id.client, self.rejection_count);
                tracing::warn!(client, count, sequence, text, "a FIX client rejected a message");
            }
            return Ok(false);
        }
        validate_message(message)?;
        check_duplicate(message)?;
        match message_type {
            HEARTBEAT => {
                let id = message.find_text(TEST_REQ_ID).unwrap_or_default();
                confirm_messages(self.store, id, self.first_confirming_index);
            }
            TEST_REQUEST => {
                let id = require_value(TEST_REQ_ID, message.find_text(TEST_REQ_ID))?;
                self.send_message(
                    Builder::new(HEARTBEAT).add_field(TEST_REQ_ID, id),
                    Origin::Session,
                );
            }
            RESEND_REQUEST => self.start_resend(message)?,
            SEQUENCE_RESET => self.apply_sequence_reset(message)?,
            LOGON => return Err(Reason::Other.with_text("the session is already logged on")),
            _ if find_body_fields(message_type).is_some() => return Ok(true),
            _ => {
                let id = find_id_tag(message_type).and_then(|tag| message.find_text(tag));
                let answer = create_answer(BUSINESS_MESSAGE_REJECT, message)
                    .add_optional(BUSINESS_REJECT_REF_ID, id)
                    .add_field(BUSINESS_REJECT_REASON, UNSUPPORTED_MESSAGE_TYPE)
                    .add_field(TEXT, "MsgType(35) is not supported");
                self.send_message(answer, Origin::Reply);
            }
        }
        Ok(false)
    }

    fn advance_inbound(&mut self, next_inbound: u64) {
        self.store.set_next_inbound(next_inbound);
        self.requested_gap.take_if(|gap| next_inbound >= gap.end);
        if let Some(gap) = &mut self.requested_gap {
            gap.last_progress = self.now.monotonic;
        }
    }

    fn apply_sequence_reset(&mut self, message: &Message) -> Result<(), Rejection> {
        let sequence = require_value(NEW_SEQ_NO, message.find_number(NEW_SEQ_NO))?;
        let minimum = self.store.get_next_inbound();
        if sequence < minimum {
            return Err(
                Reason::IncorrectValue.with_text(format!("NewSeqNo(36) is below {minimum}"))
            );
        }
        self.advance_inbound(sequence);
        Ok(())
    }

    /// Requests the messages before the queued ones, unless that request is open. It waits for the
    /// end of a resend: QuickFIX does not queue a ResendRequest above its own gap, and would then
    /// wait for that number.
    fn request_resend(&mut self) {
        let Some((&end, _)) = self.inbound_queue.first_key_value() else { return };
        if self.requested_gap.is_some() || self.resend.is_active() {
            return;
        }
        self.requested_gap = Some(RequestedGap { end, last_progress: self.now.monotonic });
        let request = Builder::new(RESEND_REQUEST)
            .add_field(BEGIN_SEQ_NO, self.store.get_next_inbound())
            .add_field(END_SEQ_NO, 0);
        self.send_message(request, Origin::Session);
    }

    fn start_resend(&mut self, request: &Message) -> Result<(), Rejection> {
        let first = require_value(BEGIN_SEQ_NO, request.find_number(BEGIN_SEQ_NO))?;
        let end = match require_value(END_SEQ_NO, request.find_number(END_SEQ_NO))? {
            0 => u64::MAX,
            last if last >= first => last + 1,
            _ => return Err(Reason::IncorrectValue.with_tag(END_SEQ_NO, "is below BeginSeqNo(7)")),
        };
        self.add_resend_range(first.max(1)..end.min(self.store.get_next_outbound()));
        Ok(())
    }

    fn add_resend_range(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            let offset = self.store.get_index_offset();
            self.repetition.apply_resend(self.store, offset + range.start..offset + range.end);
        }
        self.resend.add_range(range);
        self.first_confirming_index = self.store.get_next_index();
        self.confirmation_deadline.get_or_insert(self.now.monotonic + self.heartbeat_interval);
    }

    /// Whether `continue_resend` has work to do. New reports must wait until it has none.
    pub fn is_resending(&self) -> bool {
        self.phase == Phase::LoggedOn
            && (self.resend.is_active() || self.repetition.get_next_index().is_some())
    }

    pub fn continue_resend(&mut self) -> Result<(), StoreError> {
        if !self.is_resending() {
            return Ok(());
        }
        if !self.resend.is_active() {
            return self.continue_repetition();
        }
        self.resend.encode_step(
            self.store,
            self.first_own_index,
            self.id,
            &format_time(self.now.utc),
            &mut self.output,
        )?;
        self.answer_logout();
        self.request_resend();
        Ok(())
    }

    fn continue_repetition(&mut self) -> Result<(), StoreError> {
        let messages = self.repetition.load_step(self.store)?;
        if messages.is_empty() {
            return Ok(());
        }
        for StoredMessage { message_type, body, .. } in messages {
            self.send_body(message_type, body, Origin::Repetition);
        }
        // Otherwise a client with short connections would get the same copies after every Logon.
        self.confirmation_deadline = Some(self.now.monotonic);
        if let Some(end) = self.repetition.get_next_index() {
            let id = format!("{}.{end}", self.store.get_next_index());
            self.send_message(
                Builder::new(TEST_REQUEST).add_field(TEST_REQ_ID, id),
                Origin::Session,
            );
        }
        Ok(())
    }

    /// Also call this while the connection is not being read.
    pub fn reset_receive_timeout(&mut self) {
        (self.last_receive_time, self.test_request_time) = (self.now.monotonic, None);
    }

    pub fn check_timeouts(&mut self) {
        if self.phase != Phase::LoggedOn || self.has_received_logout {
            return;
        }
        let (now, interval) = (self.now.monotonic, self.heartbeat_interval);
        match self.test_request_time {
            Some(time) if now - time >= interval => {
                self.phase = Phase::Closed { cause: "a TestRequest was not answered".into() };
                return;
            }
            // The additional fifth allows for the transmission time.
            None if now - self.last_receive_time >= interval + interval / 5 => {
                self.test_request_time = Some(now);
                let request = Builder::new(TEST_REQUEST).add_field(TEST_REQ_ID, "TEST");
                self.send_message(request, Origin::Session);
            }
            _ => {}
        }
        self.requested_gap.take_if(|gap| now - gap.last_progress >= interval * 2);
        self.request_resend();
        if !self.is_resending() && self.confirmation_deadline.take_if(|time| now >= *time).is_some()
        {
            let index = self.store.get_next_index();
            self.send_message(
                Builder::new(TEST_REQUEST).add_field(TEST_REQ_ID, index),
                Origin::Confirmation,
            );
        }
        if now - self.last_send_time >= interval {
            self.send_message(Builder::new(HEARTBEAT), Origin::Session);
        }
    }

    pub fn reject_message(&mut self, message: &Message, rejection: &Rejection) {
        let answer = create_answer(REJECT, message)
            .add_optional(REF_TAG_ID, rejection.tag)
            .add_field(SESSION_REJECT_REASON, rejection.reason as u8)
            .add_field(TEXT, &rejection.text);
        self.send_message(answer, Origin::Reply);
    }

    /// Within a resend, the client would count a Logout as the next missing message.
    pub fn close_session(&mut self, cause: String) {
        if self.resend.is_active() {
            self.phase = Phase::Closed { cause };
        } else {
            self.send_logout(cause);
        }
    }

    fn send_logout(&mut self, cause: String) {
        self.store.start_confirmations();
        self.send_message(Builder::new(LOGOUT).add_field(TEXT, &cause), Origin::Session);
        self.phase = Phase::Closed { cause };
    }

    pub fn send_message(&mut self, builder: Builder, origin: Origin) {
        self.send_body(builder.message_type.into(), builder.into_bytes().into(), origin);
    }

    fn send_body(&mut self, message_type: String, body: Bytes, origin: Origin) {
        if !matches!(origin, Origin::Session | Origin::Confirmation) {
            let deadline = self.now.monotonic + CONFIRMATION_DELAY;
            self.confirmation_deadline =
                Some(self.confirmation_deadline.unwrap_or(deadline).min(deadline));
        }
        let message = StoredMessage {
            message_type,
            sending_time: format_time(self.now.utc),
            is_possible_resend: matches!(
                origin,
                Origin::Feed { is_possible_resend: true } | Origin::Repetition
            ),
            body,
        };
        let header = Header {
            id: self.id,
            message_type: &message.message_type,
            sequence: self.store.append_message(&message, origin),
            sending_time: &message.sending_time,
            original_sending_time: None,
            is_possible_resend: message.is_possible_resend,
        };
        header.encode_message(&message.body, &mut self.output);
        self.last_send_time = self.now.monotonic;
    }
}

/// Clients' engines parse this text to correct their number.
fn reject_low_sequence(expected: u64, sequence: u64) -> Rejection {
    Reason::Other
        .with_text(format!("MsgSeqNum too low, expecting {expected} but received {sequence}"))
}

/// A gap fill replaces its original, so it needs no OrigSendingTime.
fn check_duplicate(message: &Message) -> Result<(), Rejection> {
    if message.has_flag(POSS_DUP_FLAG) && message.get_type() != SEQUENCE_RESET {
        require_value(ORIG_SENDING_TIME, message.find_bytes(ORIG_SENDING_TIME))?;
    }
    Ok(())
}

/// The routing fields come first, because they continue the header.
fn create_answer(message_type: &'static str, message: &Message) -> Builder {
    let builder = ROUTING_TAGS.iter().fold(Builder::new(message_type), |builder, &[from, to]| {
        builder.add_optional(from, message.find_text(to)).add_optional(to, message.find_text(from))
    });
    builder
        .add_optional(REF_SEQ_NUM, message.find_number(MSG_SEQ_NUM))
        .add_optional(REF_MSG_TYPE, message.find_text(MSG_TYPE))
}

#[cfg(test)]
mod tests;
