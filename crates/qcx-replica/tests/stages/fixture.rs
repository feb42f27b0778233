//! A test venue that signs requests and builds committed blocks without consensus.

use qcx_consensus::{Block, BlockId, QuorumCertificate};
use qcx_protocol::event::{Action, Event, Order, Side};
use qcx_protocol::message::{ClientMessage, LoginStatement};
use qcx_protocol::request::{ApprovalStatement, Request};
use qcx_protocol::testing::{create_test_genesis, derive_test_key};
use qcx_protocol::*;
use qcx_replica::execution::{ExecutedBatch, GroupState};
use qcx_replica::frontend::FrontendContext;
use qcx_replica::ordering::{CertifiedBlock, CommittedBlock};
use qcx_replica::verification::VerifiedBlock;
use qcx_replica::{Effect, Outbox, ReplicaContext, ReplicaInput, Stage};
use std::sync::Arc;
use std::time::Duration;

pub const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000_000);
pub const GROUP: GroupId = GroupId(0);

pub struct TestVenue {
    pub genesis: Arc<Genesis>,
    pub committee: Committee,
}

impl TestVenue {
    pub fn new(shard_count: u16, group_count: u16) -> Self {
        let genesis = Arc::new(create_test_genesis(shard_count, group_count));
        Self { committee: Committee::from_genesis(&genesis), genesis }
    }

    pub fn create_replica_context(&self, operator_index: usize) -> ReplicaContext {
        let signing_key = derive_test_key("operator", operator_index as u64);
        ReplicaContext::new(
            self.genesis.clone(),
            GROUP,
            OperatorId::ALL[operator_index],
            signing_key,
        )
    }

    /// The context of operator 0's node, which hosts every group.
    pub fn create_frontend_context(&self) -> FrontendContext {
        FrontendContext {
            follower: None,
            genesis: self.genesis.clone(),
            cluster_id: self.committee.cluster_id,
            operator: OperatorId::ALL[0],
            groups: self.genesis.list_groups(),
            definitions: Vec::new(),
            committees: self.create_replica_context(0).committees,
            peer_rules: Default::default(),
        }
    }

    pub fn sign_login(&self, key: &SecretKey, challenge: Digest) -> ClientMessage {
        let statement = LoginStatement { operator: OperatorId::ALL[0], challenge };
        let signature = key.sign(&self.committee.cluster_id, &statement);
        ClientMessage::Login { key: key.public_key(), signature }
    }

    pub fn sign_request(&self, request: Request, key: &SecretKey) -> SignedRequest {
        let request = Request { key: key.public_key(), ..request };
        SignedRequest::sign(request, &self.committee.cluster_id, key).unwrap()
    }

    /// Returns an approved request that registers `account` in `shard` and funds both its assets.
    pub fn sign_registration(&self, shard: u16, account: u64) -> SignedRequest {
        let key = derive_account_key(account);
        let amount = Amount::from_integer(1_000_000_000_000);
        let actions = [
            Action::Register { owner_key: key.public_key() },
            Action::Deposit { asset: AssetId(0), amount },
            Action::Deposit { asset: AssetId(u32::from(shard) + 1), amount },
        ];
        self.sign_approved_request(create_request(shard, account, 1, actions), "custodian", &key)
    }

    /// `role` is "custodian" or "administrator".
    pub fn sign_approved_request(
        &self,
        mut request: Request,
        role: &str,
        key: &SecretKey,
    ) -> SignedRequest {
        let Request { shard, account, ref events, .. } = request;
        let statement = ApprovalStatement { shard, account, events, expires_at: Timestamp::MAX };
        let approvers = (0..2).map(|index| derive_test_key(role, index));
        request.approvals =
            approvers.map(|key| statement.sign(&self.committee.cluster_id, &key)).collect();
        self.sign_request(request, key)
    }
}

pub fn derive_account_key(account: u64) -> SecretKey {
    derive_test_key("account", account)
}

/// Events are numbered from `first_number`. `TestVenue::sign_request` sets the key.
pub fn create_request(
    shard: u16,
    account: u64,
    first_number: u64,
    actions: impl IntoIterator<Item = Action>,
) -> Request {
    let create_event = |(number, action)| Event::new(OrderNumber(number), action);
    Request {
        shard: ShardId(shard),
        account: AccountId(account),
        key: PublicKey([0; 32]),
        after: None,
        expires_at: START_TIME + Duration::from_secs(5),
        events: (first_number..).zip(actions).map(create_event).collect(),
        approvals: Vec::new(),
    }
}

/// A limit order for one lot of the pair of `shard`.
pub fn create_order(shard: u16, side: Side, price: u64) -> Order {
    Order {
        pair: PairId(shard.into()),
        side,
        price: Some(Price(price)),
        quantity: Quantity(1),
        time_in_force: Default::default(),
        self_trade: Default::default(),
    }
}

/// Consensus time advances by 1 ms for each height.
pub fn compute_block_time(height: Height) -> Timestamp {
    START_TIME + Duration::from_millis(height)
}

pub fn create_block(height: Height, requests: Vec<SignedRequest>) -> CommittedBlock {
    let block = Arc::new(Block {
        view: height,
        author: OperatorId::ALL[0],
        parent: BlockId::GENESIS,
        extensions: Default::default(),
    });
    let certificate = QuorumCertificate::genesis(GROUP);
    let certified = Arc::new(CertifiedBlock { block, certificate, requests });
    CommittedBlock { height, time: compute_block_time(height), certified, snapshot: None }
}

pub fn execute_block(
    venue: &TestVenue,
    state: &mut GroupState,
    block: &CommittedBlock,
) -> ExecutedBatch {
    let verified = VerifiedBlock::verify(&venue.committee.cluster_id, block.certified.clone());
    let batch = state.execute_block(verified, std::slice::from_ref(&venue.committee), block.time);
    assert_eq!(batch.outcomes, qcx_replica::history::list_outcomes(&batch.leaves));
    batch
}

/// Polls `stage` and runs its jobs until it has nothing more to do at `now`.
pub fn poll_until_idle<S: Stage>(
    stage: &mut S,
    now: Timestamp,
    outbox: &mut Outbox,
    unwrap_input: impl Fn(ReplicaInput) -> S::Input,
) -> Option<Timestamp> {
    loop {
        let deadline = stage.poll(now, outbox);
        let jobs =
            Vec::from_iter(outbox.extract_if(.., |effect| matches!(effect, Effect::Spawn(..))));
        if jobs.is_empty() && deadline != Some(now) {
            return deadline;
        }
        for effect in jobs {
            let Effect::Spawn(_, job) = effect else { unreachable!() };
            let last = job.run(|input| stage.handle(unwrap_input(input), now, outbox));
            stage.handle(unwrap_input(last), now, outbox);
        }
    }
}
