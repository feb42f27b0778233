//! Drives one frontend.

use crate::fixture::*;
use qcx_protocol::event::{Action, Side};
use qcx_protocol::message::{ClientMessage, NodeMessage, RefusalCause};
use qcx_protocol::*;
use qcx_replica::frontend::*;
use qcx_replica::ordering::OrderingInput;
use qcx_replica::{ConnectionId, Effect, Outbox, ReplicaInput, Stage};
use std::collections::HashMap;

pub type Verdict = Result<(), RefusalCause>;

/// The venue has shards 0 and 2 in group 0, and shards 1 and 3 in group 1.
pub struct FrontendHarness {
    pub venue: TestVenue,
    pub frontend: Frontend,
    pub now: Timestamp,
    outbox: Outbox,
    next_serial: u64,
    next_number: u64,
}

impl FrontendHarness {
    pub fn new(config: FrontendConfig) -> Self {
        let venue = TestVenue::new(4, 2);
        let frontend = Frontend::new(venue.create_frontend_context(), config, [1; 32]);
        let outbox = Outbox::new();
        let mut harness =
            Self { venue, frontend, now: START_TIME, outbox, next_serial: 0, next_number: 0 };
        harness.set_backlog(0, 0);
        harness.set_backlog(1, 0);
        harness
    }

    pub fn handle_input(&mut self, input: FrontendInput) {
        self.frontend.handle(input, self.now, &mut self.outbox);
    }

    pub fn send_message(&mut self, connection: ConnectionId, message: ClientMessage) {
        self.handle_input(FrontendInput::Message(connection, message));
    }

    pub fn send_notice(&mut self, group: u16, notice: FrontendNotice) {
        self.handle_input(FrontendInput::Notice(GroupId(group), notice));
    }

    pub fn set_backlog(&mut self, group: u16, backlog_event_count: u64) {
        let load = OrderingLoad { is_accepting: true, backlog_event_count, ..Default::default() };
        self.send_notice(group, FrontendNotice::Load(load));
    }

    /// Returns the effects since the previous call, without status reports.
    pub fn poll_effects(&mut self) -> Outbox {
        self.frontend.poll(self.now, &mut self.outbox);
        self.outbox.drain(..).filter(|effect| !matches!(effect, Effect::Report(..))).collect()
    }

    /// Returns the connection and its login challenge.
    pub fn open_connection(&mut self) -> (ConnectionId, Digest) {
        self.next_serial += 1;
        let connection = ConnectionId { frontend_index: 0, serial: self.next_serial };
        self.handle_input(FrontendInput::Connected(connection));
        match self.outbox.pop() {
            Some(Effect::SendToClient(_, NodeMessage::Welcome { challenge, .. })) => {
                (connection, challenge)
            }
            other => panic!("expected Welcome, got {other:?}"),
        }
    }

    /// Opens a connection and queues a login for the key of each account.
    pub fn log_in_accounts(&mut self, accounts: impl IntoIterator<Item = u64>) -> ConnectionId {
        let (connection, challenge) = self.open_connection();
        for account in accounts {
            self.send_message(
                connection,
                self.venue.sign_login(&derive_account_key(account), challenge),
            );
        }
        connection
    }

    /// Adds or removes the account's key in one shard of each group.
    pub fn change_account_key(&mut self, account: u64, is_added: bool) {
        let key = derive_account_key(account).public_key();
        for group in 0..2 {
            let changes =
                [KeyChange::Account { account: AccountId(account), key, is_added }].into();
            self.send_notice(group, FrontendNotice::Keys { changes, is_complete: false });
        }
    }

    pub fn connect_registered_account(&mut self, account: u64) -> ConnectionId {
        self.change_account_key(account, true);
        self.log_in_accounts([account])
    }

    /// Returns a request that differs from all earlier ones.
    pub fn sign_actions(
        &mut self,
        shard: u16,
        account: u64,
        actions: Vec<Action>,
    ) -> SignedRequest {
        let mut request = create_request(shard, account, self.next_number, actions);
        request.expires_at = request.expires_at + (self.now - START_TIME);
        self.next_number += request.events.len() as u64;
        self.venue.sign_request(request, &derive_account_key(account))
    }

    /// Returns `request_count` requests of one order each, for shard 0.
    pub fn sign_orders(&mut self, account: u64, request_count: usize) -> Vec<SignedRequest> {
        (0..request_count).map(|_| self.sign_actions(0, account, vec![create_place()])).collect()
    }

    pub fn queue_requests(&mut self, connection: ConnectionId, requests: &[SignedRequest]) {
        for request in requests {
            self.send_message(connection, ClientMessage::Submit(request.clone()));
        }
    }

    pub fn submit_requests(
        &mut self,
        connection: ConnectionId,
        requests: &[SignedRequest],
    ) -> Vec<Verdict> {
        self.queue_requests(connection, requests);
        let verdicts = collect_verdicts(&self.poll_effects());
        requests.iter().map(|request| verdicts[&request.digest()]).collect()
    }

    pub fn submit_action(
        &mut self,
        connection: ConnectionId,
        shard: u16,
        account: u64,
        action: Action,
    ) -> Verdict {
        let request = self.sign_actions(shard, account, vec![action]);
        self.submit_requests(connection, &[request])[0]
    }

    /// Submits `request_count` orders and returns how many are admitted.
    pub fn submit_orders(
        &mut self,
        connection: ConnectionId,
        account: u64,
        request_count: usize,
    ) -> usize {
        let requests = self.sign_orders(account, request_count);
        self.submit_requests(connection, &requests).into_iter().flatten().count()
    }
}

pub fn collect_verdicts(effects: &[Effect]) -> HashMap<Digest, Verdict> {
    let mut verdicts = HashMap::new();
    for effect in effects {
        match effect {
            Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Admit(requests))) => {
                verdicts
                    .extend(requests.iter().map(|admitted| (admitted.request.digest(), Ok(()))));
            }
            Effect::SendToClient(_, NodeMessage::Refused { request, cause }) => {
                verdicts.insert(*request, Err(*cause));
            }
            _ => {}
        }
    }
    verdicts
}

pub fn create_place() -> Action {
    Action::Place(create_order(0, Side::Buy, 100))
}

pub fn create_cancel() -> Action {
    Action::Cancel { pair: PairId(0), target: OrderNumber(1) }
}

pub fn corrupt_signature(request: &SignedRequest) -> SignedRequest {
    let mut bytes = request.as_bytes().to_vec();
    bytes[40] ^= 1;
    SignedRequest::from_bytes(&bytes).unwrap()
}
