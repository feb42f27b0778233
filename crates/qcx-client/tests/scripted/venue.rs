//! Four scripted replicas of one real shard engine, connected to one client.

pub use qcx_client::*;
pub use qcx_protocol::{
    committee::*, event::*, header::*, merkle::*, message::*, outcome::*, query::*, request::*,
    testing::*, *,
};
pub use std::time::Duration;

use qcx_engine::{LeafBuffer, Recipients, ShardEngine};
use qcx_protocol::sealing::{self, Subkey};
use qcx_protocol::topology::{NodeAddress, Topology};
use std::collections::{BTreeSet, VecDeque};

pub const SHARD: ShardId = ShardId(0);
pub const PAIR: PairId = PairId(0);
pub const TRADER: AccountId = AccountId(1);
pub const COUNTERPARTY: AccountId = AccountId(2);
const STEP: Duration = Duration::from_millis(5);

pub fn create_order(number: u64, side: Side, price: u64, quantity: u64) -> Event {
    let (price, quantity) = (Some(Price(price)), Quantity(quantity));
    let (time_in_force, self_trade) = Default::default();
    let order = Order { pair: PAIR, side, price, quantity, time_in_force, self_trade };
    Event::new(OrderNumber(number), Action::Place(order))
}

pub fn create_buy(number: u64) -> Event {
    create_order(number, Side::Buy, 10, 1)
}

pub fn derive_account_key(account: AccountId) -> SecretKey {
    derive_test_key("account", account.0)
}

pub fn create_topology() -> Topology {
    let nodes = OperatorId::ALL.map(|operator| NodeAddress {
        operator,
        groups: vec![GroupId(0)],
        client_address: String::new(),
        peer_address: String::new(),
    });
    Topology::new(nodes.into())
}

/// A filter that replaces the answer to each lookup.
pub fn answer_pruned(message: NodeMessage) -> Option<NodeMessage> {
    Some(match message {
        NodeMessage::LookupReply { call, .. } => {
            NodeMessage::CallRefused { call, cause: RefusalCause::Pruned }
        }
        message => message,
    })
}

pub fn is_batch(message: &NodeMessage) -> bool {
    use NodeMessage::*;
    matches!(message, Batch(_) | CompactBatch { .. } | BatchSignature { .. })
}

fn derive_subkey(key: &PublicKey, epoch: Epoch, seat: OperatorId) -> Subkey {
    Subkey(hash::HashDomain::new("qcx/1/test").hash_value(&(key, epoch, seat)).0)
}

/// A request under a false subkey becomes void.
fn open_request(request: &SignedRequest) -> SignedRequest {
    let Some(seal) = request.get_seal() else { return request.clone() };
    let subkeys = OperatorId::ALL.map(|seat| derive_subkey(&request.key, seal.epoch, seat));
    sealing::testing::open_with_subkeys(request, &subkeys)
}

type MessageFilter = Box<dyn FnMut(NodeMessage) -> Option<NodeMessage>>;

#[derive(Default)]
pub struct Replica {
    pub is_unreachable: bool,
    /// Its messages stay queued.
    pub is_delayed: bool,
    pub refusal: Option<RefusalCause>,
    /// Exempts a request without an order from `refusal`, as a full disk does.
    pub refuses_only_orders: bool,
    /// Accepts requests and never orders them.
    pub is_censoring: bool,
    pub ignores_delivery_mode: bool,
    pub received_requests: Vec<RequestPart>,
    /// As the client sent them.
    pub received_originals: Vec<SignedRequest>,
    pub connection_count: usize,
    filter: Option<MessageFilter>,
    connection: Option<Connection>,
}

#[derive(Default)]
struct Connection {
    keys: BTreeSet<PublicKey>,
    is_subscribed: bool,
    delivery_mode: DeliveryMode,
    /// Since the last login or subscription.
    delivery_count: usize,
    reads: Vec<(CallId, Read)>,
    outbox: VecDeque<NodeMessage>,
    replies_in_transit: VecDeque<(Timestamp, NodeMessage)>,
}

impl Replica {
    /// Rewrites or drops each message to the client.
    pub fn set_filter(&mut self, filter: impl FnMut(NodeMessage) -> Option<NodeMessage> + 'static) {
        self.filter = Some(Box::new(filter));
    }

    pub fn prune_history(&mut self) {
        self.set_filter(answer_pruned);
    }

    pub fn count_logins(&self) -> usize {
        self.connection.as_ref().map_or(0, |connection| connection.keys.len())
    }

    pub fn withhold_batches(&mut self) {
        self.set_filter(|message| (!is_batch(&message)).then_some(message));
    }

    #[allow(dead_code, reason = "only one of the two test programs has followers")]
    pub fn is_subscribed(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.is_subscribed)
    }

    pub fn get_delivery_mode(&self) -> Option<DeliveryMode> {
        Some(self.connection.as_ref()?.delivery_mode)
    }
}

pub struct Venue {
    pub core: ClientCore,
    pub origin: Origin,
    /// A test of several chained requests in flight sets it.
    pub is_number_new: bool,
    pub events: Vec<ClientEvent>,
    pub replicas: [Replica; OPERATOR_COUNT],
    pub genesis: Genesis,
    pub committee: Committee,
    pub operator_keys: [SecretKey; OPERATOR_COUNT],
    pub committee_changes: Vec<CertifiedCommitteeChange>,
    pub engine: ShardEngine,
    /// The replicas' time. The client's clock is 1,000 s behind it.
    pub time: Timestamp,
    /// No batch commits.
    pub is_stalled: bool,
    pub admitted_requests: Vec<RequestPart>,
    /// The time from the client's sending of a request to its admission.
    pub request_latency: Duration,
    pub reply_latency: Duration,
    requests_in_transit: VecDeque<(Timestamp, RequestPart)>,
    pub history: Vec<(Leaf, ProvenLeaves)>,
    /// What the client has sent to followers.
    pub follower_inbox: Vec<ClientMessage>,
    ordered_digests: BTreeSet<Digest>,
    height: Height,
}

impl Venue {
    pub fn new() -> Self {
        Self::with_config(ClientConfig::default())
    }

    /// Both accounts are funded, which is update 1 of their feeds, and the client is connected.
    pub fn with_config(config: ClientConfig) -> Self {
        let mut venue = Self::with_sealing(config, crate::IS_SEALED);
        venue.select_key(derive_account_key(TRADER));
        venue
    }

    /// Makes `key` that of `origin`, and ready to send an order at once.
    pub fn select_key(&mut self, key: SecretKey) {
        self.origin.key = self.core.add_key(key);
        if crate::IS_SEALED {
            self.core.log_in(self.origin.key, SHARD).unwrap();
            self.run_milliseconds(20);
        }
    }

    pub fn with_sealing(config: ClientConfig, is_sealed: bool) -> Self {
        let genesis = create_test_genesis(1, 1);
        Self::with_genesis(config, if is_sealed { add_test_sealing_keys(genesis) } else { genesis })
    }

    /// Only `SHARD` executes requests.
    pub fn with_genesis(config: ClientConfig, genesis: Genesis) -> Self {
        let mut core = ClientCore::new(&genesis, &create_topology(), config).unwrap();
        let origin =
            Origin { shard: SHARD, account: TRADER, key: core.add_key(derive_account_key(TRADER)) };
        let mut venue = Self {
            core,
            origin,
            is_number_new: crate::IS_NUMBER_NEW,
            events: Vec::new(),
            replicas: Default::default(),
            committee: Committee::from_genesis(&genesis),
            operator_keys: [0, 1, 2, 3].map(|index| derive_test_key("operator", index)),
            committee_changes: Vec::new(),
            engine: ShardEngine::new(&qcx_engine::Venue::new(&genesis), SHARD),
            time: Timestamp::ZERO + Duration::from_secs(2000),
            is_stalled: false,
            admitted_requests: Vec::new(),
            request_latency: Duration::ZERO,
            reply_latency: Duration::ZERO,
            requests_in_transit: VecDeque::new(),
            history: Vec::new(),
            follower_inbox: Vec::new(),
            ordered_digests: BTreeSet::new(),
            height: 0,
            genesis,
        };
        venue.fund_account(TRADER);
        venue.fund_account(COUNTERPARTY);
        venue.run_milliseconds(20);
        venue
    }

    /// Admits the registration and the deposits, which become update 1 of the account's feed.
    pub fn fund_account(&mut self, account: AccountId) {
        let (key, amount) = (derive_account_key(account), Amount::from_integer(1 << 40));
        let actions = [
            Action::Register { owner_key: key.public_key() },
            Action::Deposit { asset: AssetId(0), amount },
            Action::Deposit { asset: AssetId(1), amount },
        ];
        let events =
            (1..).map(OrderNumber).zip(actions).map(|(number, action)| Event::new(number, action));
        let events: Vec<_> = events.collect();
        self.inject_request(account, &key, self.approve_events(account, &events), events);
    }

    pub fn get_client_time(&self) -> Timestamp {
        self.time - Duration::from_secs(1000)
    }

    pub fn approve_events(&self, account: AccountId, events: &[Event]) -> Vec<Approval> {
        let statement =
            ApprovalStatement { shard: SHARD, account, events, expires_at: Timestamp::MAX };
        let sign = |index| {
            statement.sign(&self.committee.cluster_id, &derive_test_key("custodian", index))
        };
        vec![sign(0), sign(1)]
    }

    /// Admits a request that does not come from the client.
    pub fn inject_request(
        &mut self,
        account: AccountId,
        key: &SecretKey,
        approvals: Vec<Approval>,
        events: Vec<Event>,
    ) {
        let expires_at = self.time + Duration::from_secs(9);
        let request = Request {
            shard: SHARD,
            account,
            key: key.public_key(),
            after: None,
            expires_at,
            events,
            approvals,
        };
        self.admitted_requests.push(
            SignedRequest::sign(request, &self.committee.cluster_id, key)
                .unwrap()
                .decode_part(0)
                .clone(),
        );
    }

    pub fn inject_event(&mut self, account: AccountId, event: Event) {
        self.inject_request(account, &derive_account_key(account), Vec::new(), vec![event]);
    }

    pub fn submit_event(&mut self, event: Event) -> SubmissionId {
        self.core
            .submit_event(
                self.origin,
                event,
                SubmitOptions { is_number_new: self.is_number_new, ..Default::default() },
            )
            .unwrap()
    }

    /// Submits a number that may be used.
    pub fn resubmit_event(&mut self, event: Event) -> SubmissionId {
        self.core.submit_event(self.origin, event, SubmitOptions::default()).unwrap()
    }

    pub fn submit_with_timeout(&mut self, event: Event, timeout_ms: u64) -> SubmissionId {
        let deadline = Some(self.get_client_time() + Duration::from_millis(timeout_ms));
        self.core
            .submit_event(
                self.origin,
                event,
                SubmitOptions { deadline, is_number_new: self.is_number_new, ..Default::default() },
            )
            .unwrap()
    }

    pub fn find_result(
        &self,
        submission: SubmissionId,
    ) -> Option<&Result<Execution, SubmissionFailure>> {
        let mut results = self.events.iter().filter_map(|event| match event {
            ClientEvent::Completed(id, result) if *id == submission => Some(result),
            _ => None,
        });
        let result = results.next();
        assert!(results.next().is_none(), "{submission:?} completed twice");
        result
    }

    /// Also verifies the execution's receipt.
    #[track_caller]
    pub fn get_execution(&self, submission: SubmissionId) -> &Execution {
        let execution = self.find_result(submission).unwrap().as_ref().unwrap();
        assert_eq!(execution.to_receipt().verify(&self.committee), Ok(()));
        execution
    }

    #[track_caller]
    pub fn get_failure(&self, submission: SubmissionId) -> SubmissionFailure {
        self.find_result(submission).unwrap().clone().unwrap_err()
    }

    pub fn list_faults(&self) -> Vec<(NodeIndex, NodeFault)> {
        let faults = self.events.iter().filter_map(|event| match event {
            ClientEvent::NodeFault(node, fault) => Some((*node, fault.clone())),
            _ => None,
        });
        faults.collect()
    }

    /// Asserts that the client delivered exactly the feed's history from `first_index`.
    #[track_caller]
    pub fn assert_feed_complete(&self, feed: FeedId, first_index: usize) {
        let is_in_feed = |leaf: &Leaf| match leaf {
            Leaf::Account(update) => {
                update.feed_index.is_some() && feed == FeedId::Account(SHARD, update.account)
            }
            Leaf::Market(_) => feed == FeedId::Market(SHARD),
        };
        let delivered = self.events.iter().filter_map(|event| match event {
            ClientEvent::AccountUpdate(certified) => Some(Leaf::Account(certified.update.clone())),
            ClientEvent::MarketUpdate(update, _) => Some(Leaf::Market((**update).clone())),
            _ => None,
        });
        let history = self.history.iter().map(|(leaf, _)| leaf.clone());
        let expected: Vec<_> = history.filter(is_in_feed).skip(first_index - 1).collect();
        assert!(!expected.is_empty());
        assert_eq!(delivered.filter(is_in_feed).collect::<Vec<_>>(), expected);
    }

    /// Gives `seat` new keys, and delivers the announcements. Only `main.rs` has tests that need it.
    #[allow(dead_code)]
    pub fn rotate_key(&mut self, seat: usize, has_sealing_key: bool) {
        let mut chain = CommitteeChain::from_genesis(&self.genesis);
        chain.apply_changes(&self.committee_changes).unwrap();
        append_test_change_with(&mut chain, OperatorId::ALL[seat], has_sealing_key);
        self.operator_keys[seat] = derive_test_key("successor", chain.epoch().into());
        self.committee_changes = chain.changes().to_vec();
        for node in 0..OPERATOR_COUNT {
            let message = NodeMessage::CommitteeChanged(self.committee_changes.clone());
            self.replicas[node].connection.as_mut().unwrap().outbox.push_back(message);
            self.deliver_messages(node);
        }
    }

    pub fn update_replicas(&mut self, update: impl FnMut(&mut Replica)) {
        self.replicas.iter_mut().for_each(update);
    }

    /// Each step of 5 ms flushes the client, commits one batch and delivers the replies.
    pub fn run_milliseconds(&mut self, duration_ms: u64) {
        for _ in 0..u128::from(duration_ms) / STEP.as_millis() {
            self.time = self.time + STEP;
            self.admit_arrived_requests();
            (0..OPERATOR_COUNT).for_each(|node| self.update_connection(node));
            if self.core.next_deadline() <= self.get_client_time() {
                self.flush_client();
            }
            if !self.is_stalled {
                self.commit_batch();
                (0..OPERATOR_COUNT).for_each(|node| self.answer_reads(node));
            }
            (0..OPERATOR_COUNT).for_each(|node| self.deliver_messages(node));
            self.events.extend(std::iter::from_fn(|| self.core.pop_event()));
        }
    }

    fn admit_arrived_requests(&mut self) {
        while let Some((_, request)) =
            self.requests_in_transit.pop_front_if(|(time, _)| *time <= self.time)
        {
            self.admitted_requests.push(request);
        }
    }

    pub fn flush_client(&mut self) {
        self.core.flush(self.get_client_time());
        while let Some(output) = self.core.pop_output() {
            match output {
                ClientOutput::Send(OPERATOR_COUNT.., message) => self.follower_inbox.push(message),
                ClientOutput::Reconnect(node @ OPERATOR_COUNT..) => self.core.on_disconnected(node),
                ClientOutput::Send(node, message) => self.handle_message(node, message),
                ClientOutput::Reconnect(node) => self.disconnect_node(node),
            }
        }
        assert!(self.core.next_deadline() > self.get_client_time(), "the driver would spin");
    }

    pub fn disconnect_node(&mut self, node: NodeIndex) {
        self.replicas[node].connection = None;
        self.core.on_disconnected(node);
    }

    fn update_connection(&mut self, node: NodeIndex) {
        let replica = &mut self.replicas[node];
        if replica.is_unreachable {
            self.disconnect_node(node);
        } else if replica.connection.is_none() {
            replica.connection_count += 1;
            replica.connection.get_or_insert_default().outbox.push_back(NodeMessage::Welcome {
                protocol_version: PROTOCOL_VERSION,
                cluster_id: self.committee.cluster_id,
                challenge: Digest([replica.connection_count as u8; 32]),
                time: self.time,
                committee_changes: self.committee_changes.clone(),
            });
        }
    }

    fn handle_message(&mut self, node: NodeIndex, message: ClientMessage) {
        let Some(mut connection) = self.replicas[node].connection.take() else { return };
        let replica = &mut self.replicas[node];
        match message {
            ClientMessage::CallSource { .. }
            | ClientMessage::RequestReadiness
            | ClientMessage::AnnounceMove(_)
            | ClientMessage::SubmitCopy { .. } => {
                panic!("a client sent CallSource")
            }
            ClientMessage::GetSubkeys { key } => {
                assert!(connection.keys.contains(&key));
                let epoch = self.committee_changes.len() as Epoch;
                let subkeys =
                    OperatorId::ALL[node].peers().map(|seat| derive_subkey(&key, epoch, seat));
                connection.outbox.push_back(NodeMessage::Subkeys {
                    key,
                    epoch,
                    subkeys: subkeys.into(),
                });
            }
            ClientMessage::Hello { .. } => {
                connection.outbox.push_back(NodeMessage::Versions(NodeVersions::OWN))
            }
            ClientMessage::Submit(request) => {
                assert!(connection.keys.contains(&request.key));
                let part = open_request(&request).decode_parts().next();
                replica.received_requests.extend(part.clone());
                replica.received_originals.push(request.clone());
                let mut events = part.iter().flat_map(|part| &part.events);
                let has_order = events.any(|event| matches!(event.action, Action::Place(_)));
                if let Some(cause) = replica.refusal
                    && (has_order || !replica.refuses_only_orders)
                {
                    connection
                        .outbox
                        .push_back(NodeMessage::Refused { request: request.digest(), cause });
                } else if let Some(request) = part
                    && !replica.is_censoring
                    && self.ordered_digests.insert(request.digest())
                {
                    self.requests_in_transit.push_back((self.time + self.request_latency, request));
                    self.admit_arrived_requests();
                }
            }
            ClientMessage::Login { key, signature } => {
                let challenge = Digest([replica.connection_count as u8; 32]);
                let statement = LoginStatement { operator: OperatorId::ALL[node], challenge };
                assert!(key.verify(&self.committee.cluster_id, &statement, &signature));
                assert!(connection.keys.insert(key), "the key logged in twice");
                connection.delivery_count = 0;
            }
            ClientMessage::SharedLogin { key, statement, signature } => {
                assert_eq!(
                    statement.challenges[node],
                    Digest([replica.connection_count as u8; 32])
                );
                assert!(key.verify(&self.committee.cluster_id, &*statement, &signature));
                assert!(connection.keys.insert(key), "the key logged in twice");
                connection.delivery_count = 0;
            }
            ClientMessage::Ping { call } => {
                connection.outbox.push_back(NodeMessage::Pong { call, time: self.time })
            }
            ClientMessage::Read { call, read } => connection.reads.push((call, read)),
            ClientMessage::Lookup { call, lookup } => {
                connection.outbox.push_back(self.search_history(call, &lookup))
            }
            ClientMessage::SubscribeMarket { is_enabled, .. } => {
                (connection.is_subscribed, connection.delivery_count) = (is_enabled, 0);
            }
            ClientMessage::SetDelivery(mode) => connection.delivery_mode = mode,
        }
        self.replicas[node].connection = Some(connection);
    }

    /// A reply holds at most three updates, so that long feeds need several lookups.
    pub fn search_history(&self, call: CallId, lookup: &Lookup) -> NodeMessage {
        let is_authorized = match lookup {
            Lookup::Outcome { account, key, authorizer, .. } => {
                self.engine.can_read_outcome(*account, key, *authorizer)
            }
            Lookup::AccountFeed { account, key, .. } => self.engine.can_read(*account, key),
            Lookup::MarketFeed { .. } | Lookup::Feeds(_) => true,
        };
        if !is_authorized {
            return NodeMessage::CallRefused { call, cause: RefusalCause::Unauthorized };
        }
        let matches = self.history.iter().filter(|(leaf, _)| match (lookup, leaf) {
            (&Lookup::Outcome { account, authorizer, number, .. }, Leaf::Account(update)) => {
                let is_outcome = |record: &Record| match record {
                    Record::Executed { event, .. } => {
                        (event.action.authorizer(), event.number) == (authorizer, number)
                    }
                    _ => false,
                };
                update.account == account && update.records.iter().any(is_outcome)
            }
            (&Lookup::AccountFeed { account, first_index, .. }, Leaf::Account(update)) => {
                update.account == account && update.feed_index >= Some(first_index)
            }
            (&Lookup::MarketFeed { first_index, .. }, Leaf::Market(update)) => {
                update.feed_index >= first_index
            }
            (Lookup::Feeds(ranges), leaf) => ranges.iter().any(|range| {
                let (account, index) = match leaf {
                    Leaf::Account(update) => (Some(update.account), update.feed_index.unwrap_or(0)),
                    Leaf::Market(update) => (None, update.feed_index),
                };
                range.reader.map(|reader| reader.account) == account
                    && range
                        .reader
                        .is_none_or(|reader| self.engine.can_read(reader.account, &reader.key))
                    && (range.first_index..=range.last_index).contains(&index)
            }),
            _ => false,
        });
        NodeMessage::LookupReply {
            call,
            batches: matches.take(3).map(|(_, batch)| batch.clone()).collect(),
        }
    }

    pub fn create_header(&self, outcomes_root: Digest) -> Header {
        Header {
            epoch: self.committee_changes.len() as Epoch,
            group: GroupId(0),
            height: self.height,
            parent: Digest::ZERO,
            block: Digest::ZERO,
            requests_digest: Digest::ZERO,
            time: self.time,
            outcomes_root,
            state_root: Digest::ZERO,
        }
    }

    pub fn sign_as_operator(
        &self,
        node: NodeIndex,
        statement: &impl signature::Statement,
    ) -> OperatorSignature {
        let signature = self.operator_keys[node].sign(&self.committee.cluster_id, statement);
        OperatorSignature { operator: OperatorId::ALL[node], signature }
    }

    /// Executes the admitted requests in reverse order, so that only `after` keeps them in order.
    fn commit_batch(&mut self) {
        for request in std::mem::take(&mut self.admitted_requests).iter().rev() {
            if request.expires_at >= self.time {
                self.engine.execute_request(request, self.time);
            }
        }
        let mut buffer = LeafBuffer::default();
        self.engine.finish_batch(self.time, &mut buffer);
        self.height += 1;
        if buffer.is_empty() {
            return;
        }
        let tree = MerkleTree::new(buffer.iter().map(|leaf| hash_leaf(leaf.bytes)));
        let header = self.create_header(tree.root());
        let signatures = [0, 1, 2, 3].map(|node| self.sign_as_operator(node, &header));
        let proven = (0..).zip(buffer.iter()).map(|(index, leaf)| {
            (
                leaf.recipients,
                ProvenLeaf { bytes: leaf.bytes.to_vec().into(), proof: tree.prove_leaf(index) },
            )
        });
        let proven: Vec<_> = proven.collect();
        for (_, leaf) in &proven {
            let header = SignedHeader { header, signatures: signatures[1..].to_vec() };
            let batch = ProvenLeaves { header, leaves: vec![leaf.clone()] };
            self.history.push((codec::decode(&leaf.bytes).unwrap(), batch));
        }
        for (replica, signature) in self.replicas.iter_mut().zip(signatures) {
            let Some(connection) = &mut replica.connection else { continue };
            let selected = proven.iter().filter(|(recipients, _)| match recipients {
                Recipients::Keys(keys) => keys.iter().any(|key| connection.keys.contains(key)),
                Recipients::MarketSubscribers => connection.is_subscribed,
            });
            let leaves: Vec<_> = selected.map(|(_, leaf)| leaf.clone()).collect();
            if leaves.is_empty() {
                continue;
            }
            connection.delivery_count += 1;
            if replica.ignores_delivery_mode {
                connection.delivery_mode = DeliveryMode::Paths;
            }
            connection.outbox.push_back(match connection.delivery_mode {
                DeliveryMode::Paths => {
                    let header = SignedHeader { header, signatures: vec![signature] };
                    NodeMessage::Batch(ProvenLeaves { header, leaves })
                }
                DeliveryMode::Signatures if connection.delivery_count > 8 => {
                    NodeMessage::BatchSignature {
                        group: header.group,
                        header_digest: header.compute_digest(),
                        signature: signature.signature,
                        leaf_count: leaves.len() as u32,
                    }
                }
                _ => {
                    let all_leaves =
                        Vec::from_iter(proven.iter().map(|(_, leaf)| leaf.bytes.clone()));
                    let indexes = leaves.iter().map(|leaf| leaf.proof.leaf_index);
                    let leaves =
                        multi_proof::encode_multi_proof(&tree, &all_leaves, indexes).into();
                    NodeMessage::CompactBatch { header, signature: signature.signature, leaves }
                }
            });
        }
    }

    fn answer_reads(&mut self, node: NodeIndex) {
        let Header { epoch, height, time, .. } = self.create_header(Digest::ZERO);
        let Some(connection) = &mut self.replicas[node].connection else { return };
        for (call, read) in connection.reads.extract_if(.., |(_, read)| read.min_time <= time) {
            let (sequence, result) =
                (self.engine.sequence(), self.engine.answer_query(&read.query));
            let answer = Box::new(ReadAnswer { epoch, read, height, time, sequence, result });
            let signature = self.operator_keys[node].sign(&self.committee.cluster_id, &*answer);
            connection.outbox.push_back(NodeMessage::ReadReply { call, answer, signature });
        }
    }

    fn deliver_messages(&mut self, node: NodeIndex) {
        let now = self.get_client_time();
        let Replica { connection: Some(connection), filter, is_delayed: false, .. } =
            &mut self.replicas[node]
        else {
            return;
        };
        let Connection { outbox, replies_in_transit, .. } = connection;
        replies_in_transit
            .extend(outbox.drain(..).map(|message| (now + self.reply_latency, message)));
        let arrived =
            std::iter::from_fn(|| Some(replies_in_transit.pop_front_if(|reply| reply.0 <= now)?.1));
        for message in arrived.filter_map(filter.get_or_insert(Box::new(Some))) {
            self.core.on_frame(now, node, &codec::encode(&message)).unwrap();
        }
    }
}
