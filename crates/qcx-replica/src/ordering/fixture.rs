//! Builds components of operator 0, and valid messages of its peers, for the components' tests.

use super::arrival_logs::ArrivalLogs;
use super::committed_chain::CommittedChain;
use super::consensus::{Consensus, Dependencies};
use super::environment::Environment;
use super::peer_health::PeerHealth;
use super::request_store::RequestStore;
use super::safety_rules::SafetyRules;
use super::*;
use crate::wal_writer::{SyncedSequence, VotingState, WalInput, WalRecord, WalWriter};
use crate::{Effect, Outbox, PeerMessage, ReplicaContext, ReplicaInput, Stage};
use qcx_consensus::*;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::request::Request;
use qcx_protocol::testing::{create_test_genesis, derive_test_key, sign_as_test_committee};
use qcx_protocol::*;
use qcx_sequencer::{Entry, LogTip, RequestKey, Segment, SignedSegment, TipStatement};
use qcx_storage::{MemoryDisk, WriteAheadLog};
use std::sync::Arc;
use std::time::Duration;

pub const GROUP: GroupId = GroupId(0);
pub const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000_000);
pub const SECOND: Duration = Duration::from_secs(1);
pub const PEERS: [OperatorId; 3] = [OperatorId::ALL[1], OperatorId::ALL[2], OperatorId::ALL[3]];

pub fn create_context(operator: OperatorId) -> ReplicaContext {
    let key = derive_test_key("operator", operator.index() as u64);
    ReplicaContext::new(create_test_genesis(1, 1).into(), GROUP, operator, key)
}

pub fn create_request(number: u64, lifetime: Duration) -> SignedRequest {
    let (key, action) = (derive_test_key("account", 0), Action::CancelAll { pair: PairId(0) });
    let request = Request {
        shard: ShardId(0),
        account: AccountId(0),
        key: key.public_key(),
        after: None,
        expires_at: START_TIME + lifetime,
        events: vec![Event::new(OrderNumber(number), action)],
        approvals: Vec::new(),
    };
    SignedRequest::sign(request, &Digest::ZERO, &key).unwrap()
}

/// Has the most events, and several kilobytes.
pub fn create_large_request(account: u64, number_offset: u64) -> SignedRequest {
    let mut request = Request::clone(&create_request(0, SECOND).decode_part(0));
    let action = Action::Cancel { pair: PairId(0), target: OrderNumber(u64::MAX) };
    let numbers = (u64::MAX / 2 + number_offset..).take(request::MAX_EVENTS_PER_REQUEST);
    request.events = numbers.map(|it| Event::new(OrderNumber(it), action.clone())).collect();
    request.account = AccountId(account as _);
    SignedRequest::sign(request, &Digest::ZERO, &derive_test_key("account", 0)).unwrap()
}

/// The first segment of `author`'s log. Its timestamps and its watermark are `START_TIME`.
pub fn create_segment(author: OperatorId, keys: &[RequestKey]) -> SignedSegment {
    let entries = keys.iter().map(|&key| Entry { key, timestamp: START_TIME }).collect();
    let segment = Arc::new(Segment::new(0, entries, START_TIME, None));
    let statement = TipStatement { group: GROUP, tip: LogTip::EMPTY.append_segment(&segment) };
    SignedSegment {
        request_sizes: Vec::new(),
        parent: LogTip::EMPTY,
        segment,
        signature: create_context(author).sign(&statement),
    }
}

/// Operator 1's proposal for view 1, in which the log of each of `authors` holds `keys`.
pub fn create_proposal(authors: &[OperatorId], keys: &[RequestKey]) -> Proposal {
    let (author, extensions) = (PEERS[0], Default::default());
    let mut block = Block { view: 1, author, parent: BlockId::GENESIS, extensions };
    let mut tip_signatures = [None; OPERATOR_COUNT];
    for &author in authors {
        let SignedSegment { segment, signature, .. } = create_segment(author, keys);
        block.extensions[author.index()].push(segment);
        tip_signatures[author.index()] = Some(signature);
    }
    let signature =
        create_context(author).sign(&ProposalStatement { group: GROUP, block: block.compute_id() });
    let parent_qc = QuorumCertificate::genesis(GROUP);
    Proposal { block: block.into(), signature, tip_signatures, parent_qc, tc: None }
}

pub fn certify_block(block: &Block) -> QuorumCertificate {
    let (block, parent) = (block.compute_id(), block.parent);
    let statement = VoteStatement { epoch: 0, group: GROUP, block, parent, excluded: None };
    let committees = create_context(PEERS[0]).committees.get_chain();
    QuorumCertificate {
        statement,
        signatures: sign_as_test_committee(&committees, &PEERS, &statement),
    }
}

/// A heartbeat of a voting peer that answers a replica with nonce 0.
pub fn create_heartbeat() -> Heartbeat {
    Heartbeat {
        certificates: Certificates::genesis(GROUP),
        epoch: 0,
        committee_changes: Vec::new(),
        can_lead: true,
        health: HealthFlags::new(true, Default::default()),
        height: 0,
        log_clock: START_TIME,
        wall_clock: WallClockReport { time: START_TIME, is_log_clock_synchronized: true },
        log_tip: LogTip::EMPTY,
        nonce: 1,
        recipient_nonce: Some(0),
        recipient_statements: LatestStatements::default(),
        rejoin_view: None,
    }
}

pub struct TestWal(WalWriter);

impl TestWal {
    /// Holds record 0, like the log of a new venue.
    pub fn new() -> Self {
        let disk = Arc::new(MemoryDisk::default());
        let log = WriteAheadLog::reset(disk.clone()).unwrap();
        let mut wal = Self(WalWriter::new(&create_context(OperatorId::ALL[0]), log, disk, 0));
        wal.sync_record(WalInput::Append { sequence: 0, record: create_first_record().into() });
        wal
    }

    pub fn sync_record(&mut self, input: WalInput) -> SyncedSequence {
        let mut outbox = Outbox::new();
        self.0.handle(input, START_TIME, &mut outbox);
        self.0.poll(START_TIME, &mut outbox);
        match outbox.pop() {
            Some(Effect::Deliver(
                _,
                ReplicaInput::Ordering(OrderingInput::Durable { sequence }),
            )) => sequence,
            effect => panic!("{effect:?}"),
        }
    }
}

pub fn create_first_record() -> WalRecord {
    WalRecord::new(Some(VotingState::default()), Certificates::genesis(GROUP))
}

/// A replica of a new venue that votes, and whose peers are responsive.
pub struct Components {
    pub env: Environment,
    pub health: PeerHealth,
    pub chain: CommittedChain,
    pub store: RequestStore,
    pub logs: ArrivalLogs,
}

impl Components {
    pub fn start() -> (Self, Consensus) {
        let (context, snapshot) = (create_context(OperatorId::ALL[0]), OrderingSnapshot::default());
        let env = Environment::new(&context, OrderingConfig::default());
        let safety = SafetyRules::new(context, 0, None);
        let logs = ArrivalLogs::new(safety.create_tip_signer(), 1, env.operator, snapshot.cut);
        let mut consensus = Consensus::new(&env, safety, snapshot.block, snapshot.cut);
        let (health, chain, store) = Default::default();
        let mut components = Self { env, health, chain, store, logs };
        components.set_time(START_TIME);
        components.store.restore_requests(0, &[]);
        consensus.restore_record(&components.env, 0, &create_first_record());
        for peer in PEERS {
            components.health[peer].record_message(START_TIME);
            components.health[peer].record_heartbeat(&create_heartbeat(), 0, START_TIME);
            assert!(!consensus.record_restart_answer(&components.env, peer, &create_heartbeat()));
        }
        consensus.try_resume_voting(&mut components.borrow_dependencies(), true).unwrap();
        (components, consensus)
    }

    pub fn borrow_dependencies(&mut self) -> Dependencies<'_> {
        let Self { env, health, chain, store, logs } = self;
        Dependencies { env, health, store, logs, sequencer: chain.sequencer() }
    }

    pub fn set_time(&mut self, time: Timestamp) {
        self.env.begin_poll(time);
        self.env.intake_watermark = time;
    }
}

pub fn take_effects(env: &mut Environment) -> Outbox {
    let mut outbox = Outbox::new();
    env.flush_effects(&mut outbox);
    outbox
}

/// The sent messages with their recipients. A broadcast has none.
pub fn take_messages(env: &mut Environment) -> Vec<(Option<OperatorId>, OrderingMessage)> {
    let messages = take_effects(env).into_iter().filter_map(|effect| match effect {
        Effect::SendToPeer(_, peer, PeerMessage::Ordering(message)) => Some((Some(peer), message)),
        Effect::Broadcast(_, PeerMessage::Ordering(message)) => Some((None, message)),
        _ => None,
    });
    messages.collect()
}
