//! Builds a certified chain without running consensus.

use qcx_consensus::{Block, BlockId, QuorumCertificate, VoteStatement};
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::event::{Action, Event, Order, Side};
use qcx_protocol::header::SignedHeader;
use qcx_protocol::request::{ApprovalStatement, Request};
use qcx_protocol::signature::Statement;
use qcx_protocol::testing::{create_test_genesis, derive_test_key};
use qcx_protocol::*;
use qcx_replica::ReplicaContext;
use qcx_replica::checkpoints::Snapshot;
use qcx_replica::execution::{CertifiedBatch, GroupState};
use qcx_replica::history::encode_batch;
use qcx_replica::ordering::{CertifiedBlock, OrderingSnapshot};
use qcx_replica::verification::VerifiedBlock;
use qcx_sequencer::{Entry, Segment};
use qcx_storage::{Disk, HistoryStore, MemoryDisk};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

pub const GROUP: GroupId = GroupId(0);
pub const SHARD: ShardId = ShardId(0);
pub const DEPOSIT: Amount = Amount(Amount::ONE.0 << 50);

pub static CONTEXTS: LazyLock<[ReplicaContext; OPERATOR_COUNT]> = LazyLock::new(|| {
    let genesis = Arc::new(create_test_genesis(1, 1));
    OperatorId::ALL.map(|operator| {
        let signing_key = derive_test_key("operator", operator.index() as u64);
        ReplicaContext::new(genesis.clone(), GROUP, operator, signing_key)
    })
});

pub fn sign_by_quorum(statement: &impl Statement) -> Vec<OperatorSignature> {
    let sign = |context: &ReplicaContext| OperatorSignature {
        operator: context.operator,
        signature: context.sign(statement),
    };
    CONTEXTS[..QUORUM].iter().map(sign).collect()
}

pub fn create_order(number: u64, side: Side) -> Event {
    let order = Order {
        pair: PairId(0),
        side,
        price: Some(Price(100)),
        quantity: Quantity(1),
        time_in_force: Default::default(),
        self_trade: Default::default(),
    };
    Event::new(OrderNumber(number), Action::Place(order))
}

pub struct Chain {
    pub batches: Vec<CertifiedBatch>,
    /// The requests of the next block that its header declares invalid.
    pub invalid_indexes: Vec<u32>,
    state: GroupState,
    last_block: BlockId,
}

impl Chain {
    /// Height 1 funds accounts 1 and 2. At each later height they trade, with it as order number.
    pub fn new(height: Height) -> Self {
        let state = GroupState::new(&CONTEXTS[0].genesis, GROUP);
        let mut chain = Self {
            batches: Vec::new(),
            invalid_indexes: Vec::new(),
            state,
            last_block: BlockId::GENESIS,
        };
        chain.append_block(vec![chain.create_funding(1), chain.create_funding(2)]);
        (2..=height).for_each(|_| chain.append_block(chain.create_trade()));
        chain
    }

    pub fn create_trade(&self) -> Vec<SignedRequest> {
        let number = self.state.height() + 1;
        let sides = [(1, Side::Buy), (2, Side::Sell)];
        sides
            .map(|(account, side)| self.sign_request(account, vec![create_order(number, side)]))
            .into()
    }

    fn create_funding(&self, account: u64) -> SignedRequest {
        let actions = [
            Action::Register { owner_key: derive_test_key("account", account).public_key() },
            Action::Deposit { asset: AssetId(0), amount: DEPOSIT },
            Action::Deposit { asset: AssetId(1), amount: DEPOSIT },
        ];
        let events =
            (1..).zip(actions).map(|(number, action)| Event::new(OrderNumber(number), action));
        self.sign_request(account, events.collect())
    }

    pub fn sign_request(&self, account: u64, events: Vec<Event>) -> SignedRequest {
        let (key, account) = (derive_test_key("account", account), AccountId(account));
        let cluster_id = &CONTEXTS[0].cluster_id;
        let statement = ApprovalStatement {
            shard: SHARD,
            account,
            events: &events,
            expires_at: Timestamp::MAX,
        };
        let approval_count = if matches!(events[0].action, Action::Place(_)) { 0 } else { 2 };
        let is_listing = matches!(events[0].action, Action::ListPair { .. });
        let role = if is_listing { "administrator" } else { "custodian" };
        let approvals = (0..approval_count)
            .map(|index| statement.sign(cluster_id, &derive_test_key(role, index)))
            .collect();
        let expires_at = self.state.time() + Duration::from_secs(2);
        let request = Request {
            shard: SHARD,
            account,
            key: key.public_key(),
            after: None,
            expires_at,
            events,
            approvals,
        };
        SignedRequest::sign(request, cluster_id, &key).unwrap()
    }

    pub fn append_block(&mut self, requests: Vec<SignedRequest>) {
        self.append_block_with_arrivals(&requests.clone(), requests);
    }

    /// Every log holds `arrivals` in order, and the block executes `requests`.
    pub fn append_block_with_arrivals(
        &mut self,
        arrivals: &[SignedRequest],
        requests: Vec<SignedRequest>,
    ) {
        let time = self.state.time() + Duration::from_millis(1);
        let entries = (arrivals.iter().zip(self.state.time().0 + 1..))
            .map(|(request, time)| Entry { key: request.into(), timestamp: Timestamp(time) });
        let segment = Arc::new(Segment::new(0, entries.collect(), time, None));
        let (parent, extensions) =
            (self.last_block, std::array::from_fn(|_| vec![segment.clone()]));
        let block = Arc::new(Block {
            view: parent.view + 1,
            author: OperatorId::ALL[0],
            parent,
            extensions,
        });
        self.last_block = block.compute_id();
        let statement = VoteStatement {
            epoch: 0,
            group: GROUP,
            block: self.last_block,
            parent,
            excluded: None,
        };
        let certificate = QuorumCertificate { statement, signatures: sign_by_quorum(&statement) };
        let block = Arc::new(CertifiedBlock { block, certificate, requests });
        let executed = self.state.execute_block(
            VerifiedBlock::from_verdicts(block.clone(), self.invalid_indexes.clone()),
            CONTEXTS[0].committees.get_chain().list_committees(0).unwrap(),
            time,
        );
        let certificate =
            SignedHeader { header: executed.header, signatures: sign_by_quorum(&executed.header) };
        self.batches.push(CertifiedBatch {
            derived: None,
            certificate,
            block,
            leaves: executed.leaves,
            invalid_indexes: std::mem::take(&mut self.invalid_indexes),
        });
    }

    pub fn write_history(&self) -> Arc<dyn Disk> {
        self.write_history_to(MemoryDisk::new())
    }

    pub fn write_history_to(&self, disk: MemoryDisk) -> Arc<dyn Disk> {
        let disk = Arc::new(disk);
        let mut store = HistoryStore::open(disk.clone(), 10_000).unwrap();
        for batch in &self.batches {
            store.append_record(batch.certificate.header.height, &encode_batch(batch)).unwrap();
        }
        store.sync_data().unwrap();
        disk
    }

    pub fn create_snapshot(&self) -> Box<Snapshot> {
        let ordering = OrderingSnapshot {
            height: self.state.height(),
            block: self.last_block,
            ..Default::default()
        };
        Box::new(Snapshot { ordering, execution: self.state.create_snapshot() })
    }
}
