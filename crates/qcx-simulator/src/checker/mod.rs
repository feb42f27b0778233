//! Checks the invariants against everything that the honest nodes' stages emit.

mod fair_order;
mod lag;
mod replay;
mod secrecy;
mod signing;

pub(crate) use replay::Replay;

use fair_order::FairOrder;
use qcx_consensus::{BlockId, View, VoteStatement};
use qcx_protocol::header::{Header, compute_requests_digest};
use qcx_protocol::message::NodeMessage;
use qcx_protocol::outcome::{AccountUpdate, Leaf, Record};
use qcx_protocol::query::ReadAnswer;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::signature::SignatureDomain;
use qcx_protocol::*;
use qcx_replica::checkpoints::{CheckpointInput, Snapshot};
use qcx_replica::execution::{CertifiedBatch, ExecutionInput, ExecutionMessage};
use qcx_replica::frontend::FrontendNotice;
use qcx_replica::history::HistoryInput;
use qcx_replica::ordering::{CommittedBlock, OrderingMessage};
use qcx_replica::stage::StageReport;
use qcx_replica::{Effect, PeerMessage, ReplicaInput};
use qcx_sequencer::RequestKey;
use qcx_storage::MemoryDisk;
use secrecy::Secrecy;
use signing::Signer;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

/// Separate from the product's `QUORUM`, so that the checks catch a wrong value there.
const QUORUM_SIZE: usize = 3;

/// `docs/testing.md` describes each check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    Agreement,
    CommitRule,
    Finality,
    FairOrder,
    Secrecy,
    Authenticity,
    Equivocation,
    SentBeforeDurable,
    Durability,
    UncommittedRead,
    ClientRecord,
    Matching,
    Authorization,
    Conservation,
    Liveness,
    Convergence,
    FalseAccusation,
    UnexpectedHalt,
    Panic,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check:?}: {description}")]
pub struct Violation {
    pub check: Check,
    pub description: String,
}

/// Returns a violation of `Check::$check` with a formatted description unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $check:ident, $($format:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::Violation { check: $crate::Check::$check, description: format!($($format)+) });
        }
    };
}
pub(crate) use require;

type SignedEvent = (ShardId, AccountId, Vec<u8>);

pub(crate) struct Checker {
    pub fair_order: FairOrder,
    secrecy: Secrecy,
    cluster_id: Digest,
    adversary: Option<OperatorId>,
    signers: [Signer; OPERATOR_COUNT],
    /// The honest voters of each block whose view directly follows its parent's, by parent.
    /// Order votes are under a pair of equal blocks.
    commit_voters: BTreeMap<(BlockId, BlockId), BTreeSet<OperatorId>>,
    /// The encoded events of the sequenced requests whose signatures are valid. Both groups share
    /// them, because a request that waits for its predecessor moves with its shard.
    signed_events: Rc<RefCell<BTreeSet<SignedEvent>>>,
    invalid_requests: BTreeSet<Digest>,
    /// The ID, time and requests digest of each committed block.
    blocks: BTreeMap<Height, (BlockId, Timestamp, Digest)>,
    headers: BTreeMap<Height, Header>,
    snapshot_hashes: BTreeMap<Height, u64>,
    /// The last sequence number of each batch that executed an event in the shard.
    sequences: BTreeMap<(ShardId, Height), Sequence>,
    /// The highest feed index for which a client holds a receipt.
    confirmed_indexes: BTreeMap<(ShardId, AccountId), u64>,
    /// The state that each read was answered from.
    answers: BTreeSet<(ShardId, Height, Sequence)>,
    violation: Option<Violation>,
}

fn require_agreement<T: PartialEq + Debug + Copy>(
    values: &mut BTreeMap<Height, T>,
    height: Height,
    value: T,
) -> Result<(), Violation> {
    let first = *values.entry(height).or_insert(value);
    require!(first == value, Agreement, "height {height} has {first:?} and {value:?}");
    Ok(())
}

impl Checker {
    pub fn new(cluster_id: Digest, adversary: Option<OperatorId>) -> Self {
        Self {
            cluster_id,
            adversary,
            fair_order: FairOrder::default(),
            secrecy: Default::default(),
            signers: Default::default(),
            commit_voters: BTreeMap::new(),
            signed_events: Rc::default(),
            invalid_requests: BTreeSet::new(),
            blocks: BTreeMap::new(),
            headers: BTreeMap::new(),
            snapshot_hashes: BTreeMap::new(),
            sequences: BTreeMap::new(),
            confirmed_indexes: BTreeMap::new(),
            answers: BTreeSet::new(),
            violation: None,
        }
    }

    pub fn create_for_added_group(&self) -> Self {
        Self {
            signed_events: self.signed_events.clone(),
            ..Self::new(self.cluster_id, self.adversary)
        }
    }

    pub fn is_honest(&self, operator: OperatorId) -> bool {
        self.adversary != Some(operator)
    }

    pub fn get_committed_height(&self) -> Height {
        self.blocks.last_key_value().map_or(0, |(&height, _)| height)
    }

    pub fn get_executed_height(&self) -> Height {
        self.headers.last_key_value().map_or(0, |(&height, _)| height)
    }

    /// The highest view in which an honest operator has voted or timed out.
    pub fn get_highest_view(&self) -> View {
        self.signers.iter().map(Signer::get_highest_view).max().unwrap_or(0)
    }

    pub fn list_pending_requests(&self) -> Vec<RequestKey> {
        let horizon =
            self.blocks.values().next_back().map_or(Timestamp::ZERO, |&(_, time, _)| time);
        self.fair_order.list_pending(horizon)
    }

    pub fn get_confirmed_index(&self, shard: ShardId, account: AccountId) -> u64 {
        self.confirmed_indexes.get(&(shard, account)).copied().unwrap_or(0)
    }

    pub fn report_violation(&mut self, check: Check, description: String) {
        self.violation.get_or_insert(Violation { check, description });
    }

    pub fn take_violation(&mut self) -> Result<(), Violation> {
        self.violation.take().map_or(Ok(()), Err)
    }

    pub fn record_stop(&mut self, operator: OperatorId) {
        self.fair_order.abandon_log(operator);
    }

    /// A rollback that no peer can detect counts as the one fault, so it may equivocate.
    pub fn record_rollback(&mut self, operator: OperatorId) {
        self.signers[operator.index()] = Signer::after_rollback();
        self.secrecy.forget_sender(operator);
    }

    /// After two lost disks, `operator` must adopt the survivors' highest lock. A lock above it has
    /// committed nothing: no survivor has cast that order vote, or voted for a child of that block.
    pub fn record_recovery(&mut self, operator: OperatorId, lost_peer: OperatorId) {
        let survivors = operator.peers().into_iter().filter(|&peer| peer != lost_peer);
        let view =
            survivors.map(|peer| self.signers[peer.index()].get_locked_view()).fold(0, Ord::max);
        self.signers[operator.index()].adopt_lock(view);
        self.secrecy.forget_sender(operator);
    }

    /// Forgets all votes and arrival logs, and the blocks above `surviving_height`.
    pub fn record_disaster(&mut self, surviving_height: Height) {
        (self.signers, self.fair_order) = Default::default();
        self.blocks.retain(|&height, _| height <= surviving_height);
        self.secrecy = Secrecy::from_chain(self.blocks.values().map(|&(block, ..)| block));
        self.headers.retain(|&height, _| height <= surviving_height);
        self.snapshot_hashes.retain(|&height, _| height <= surviving_height);
        self.sequences.retain(|&(_, height), _| height <= surviving_height);
    }

    pub fn observe_effect(&mut self, operator: OperatorId, disk: &MemoryDisk, effect: &Effect) {
        if self.is_honest(operator)
            && let Err(Violation { check, description }) = self.check_effect(operator, disk, effect)
        {
            self.report_violation(check, format!("operator {operator}: {description}"));
        }
    }

    pub fn record_confirmed_index(&mut self, update: &AccountUpdate) {
        let index = self.confirmed_indexes.entry((update.shard, update.account)).or_default();
        *index = update.feed_index.unwrap_or(0).max(*index);
    }

    pub fn observe_receipt(&mut self, receipt: &Receipt) {
        let Receipt { update, certificate, .. } = receipt;
        let signers: BTreeSet<_> =
            certificate.signatures.iter().map(|share| share.operator).collect();
        let leaf = codec::encode(&Leaf::Account(update.clone()));
        if signers.len() < QUORUM_SIZE
            || self.headers.get(&certificate.header.height) != Some(&certificate.header)
            || !receipt.proof.verify(&leaf, &certificate.header.outcomes_root)
        {
            self.report_violation(Check::Finality, format!("a client accepted {receipt:?}"));
        }
    }

    pub fn observe_answer(&mut self, answer: &ReadAnswer) {
        if let Err(Violation { check, description }) = self.check_answer(answer) {
            self.report_violation(check, description);
        }
    }

    fn check_effect(
        &mut self,
        operator: OperatorId,
        disk: &MemoryDisk,
        effect: &Effect,
    ) -> Result<(), Violation> {
        self.signers[operator.index()].check_effect(disk, effect)?;
        match effect {
            Effect::Broadcast(_, PeerMessage::Ordering(OrderingMessage::Segment(signed))) => {
                self.fair_order.record_segment(operator, &signed.segment)
            }
            Effect::Deliver(_, ReplicaInput::Execution(ExecutionInput::Execute(block))) => {
                self.check_commit(block)
            }
            Effect::Deliver(_, ReplicaInput::Checkpoint(CheckpointInput::Store(snapshot))) => {
                self.check_snapshot(snapshot)
            }
            Effect::NotifyFrontends(_, FrontendNotice::Batch(batch, _)) => {
                self.check_header(&batch.header)
            }
            Effect::Deliver(_, ReplicaInput::History(HistoryInput::Append(batch))) => {
                self.check_batch(batch)
            }
            Effect::Broadcast(_, PeerMessage::Execution(ExecutionMessage::Headers(headers)))
            | Effect::SendToPeer(
                _,
                _,
                PeerMessage::Execution(ExecutionMessage::Headers(headers)),
            ) => headers.iter().try_for_each(|signed| self.check_header(&signed.header)),
            Effect::SendToClient(_, NodeMessage::ReadReply { answer, .. }) => {
                self.check_answer(answer)
            }
            Effect::Broadcast(_, PeerMessage::Ordering(OrderingMessage::Vote(vote))) => {
                let VoteStatement { block, parent, .. } = vote.statement;
                if block.view == parent.view + 1 {
                    self.commit_voters.entry((parent, block)).or_default().insert(operator);
                }
                Ok(())
            }
            Effect::Broadcast(
                _,
                PeerMessage::Ordering(OrderingMessage::OrderVote { block, .. }),
            ) => {
                self.commit_voters.entry((*block, *block)).or_default().insert(operator);
                Ok(())
            }
            Effect::SendToPeer(_, _, PeerMessage::Ordering(OrderingMessage::Shares(block, _))) => {
                self.secrecy.record_shares(operator, *block)
            }
            Effect::Report(_, report) => self.check_report(report),
            _ => Ok(()),
        }
    }

    fn check_commit(&mut self, committed: &CommittedBlock) -> Result<(), Violation> {
        let CommittedBlock { height, time, certified, .. } = committed;
        if !self.blocks.contains_key(height) {
            let parent = self.blocks.get(&(height - 1)).map_or(BlockId::GENESIS, |block| block.0);
            require!(
                certified.block.parent == parent,
                Agreement,
                "height {height} does not extend {parent:?}"
            );
            self.check_commit_rule(certified.block.compute_id())?;
            self.secrecy.record_commit(certified.block.compute_id())?;
            for request in &certified.requests {
                let is_sealed = request.seal_state() == Some(sealing::SealState::Sealed);
                require!(!is_sealed, Agreement, "executes {request:?} without a verdict");
                if !request.as_signed_bytes().verify(SignatureDomain::Request, &self.cluster_id) {
                    self.invalid_requests.insert(request.digest());
                    continue;
                }
                for part in request.decode_parts() {
                    let events = part
                        .events
                        .iter()
                        .map(|event| codec::encode(&(event.number, &event.action)));
                    self.signed_events
                        .borrow_mut()
                        .extend(events.map(|event| (part.shard, part.account, event)));
                }
            }
            self.fair_order.record_commit(certified, *time);
        }
        let requests_digest = compute_requests_digest(
            certified
                .requests
                .iter()
                .map(|request| (request, !self.invalid_requests.contains(&request.digest()))),
        );
        let summary = (certified.block.compute_id(), *time, requests_digest);
        require_agreement(&mut self.blocks, *height, summary)
    }

    fn check_commit_rule(&self, id: BlockId) -> Result<(), Violation> {
        let required_count = QUORUM_SIZE - usize::from(self.adversary.is_some());
        let mut chains = self.commit_voters.range((id, BlockId::GENESIS)..);
        let has_quorum = chains.any(|(_, voters)| voters.len() >= required_count);
        require!(has_quorum, CommitRule, "executes {id:?} without order votes or a two-chain");
        Ok(())
    }

    fn check_snapshot(
        &mut self,
        Snapshot { ordering, execution }: &Snapshot,
    ) -> Result<(), Violation> {
        let mut hasher = DefaultHasher::new();
        ordering.encode().hash(&mut hasher);
        (0..execution.part_count())
            .for_each(|index| execution.encode_part(index).hash(&mut hasher));
        require_agreement(&mut self.snapshot_hashes, ordering.height, hasher.finish())
    }

    fn check_header(&mut self, header: &Header) -> Result<(), Violation> {
        let committed = self
            .blocks
            .get(&header.height)
            .map(|&(id, time, requests)| (id.digest, time, requests));
        let is_committed = committed == Some((header.block, header.time, header.requests_digest));
        require!(is_committed, Finality, "signed {header:?}, but committed {committed:?}");
        require_agreement(&mut self.headers, header.height, *header)
    }

    fn check_batch(&mut self, batch: &CertifiedBatch) -> Result<(), Violation> {
        let header = &batch.certificate.header;
        let outcomes = batch.derived.as_ref().map(|derived| &derived.outcomes);
        let is_indexable = outcomes == Some(&qcx_replica::history::list_outcomes(&batch.leaves));
        require!(is_indexable, Agreement, "the outcome locations differ from the leaves");
        for leaf in &batch.leaves {
            let Ok(Leaf::Account(update)) = codec::decode(leaf) else { continue };
            for record in update.records {
                if let Record::Executed { event, .. } = &record {
                    let is_signed = self.signed_events.borrow().contains(&(
                        update.shard,
                        update.account,
                        codec::encode(&event),
                    ));
                    require!(
                        is_signed,
                        Authenticity,
                        "executes {event:?} without a valid signature"
                    );
                }
                if let Some(sequence) = record.get_outcome().and(record.get_sequence()) {
                    let last = self.sequences.entry((update.shard, header.height)).or_default();
                    *last = sequence.max(*last);
                }
            }
        }
        self.check_header(header)
    }

    fn check_answer(&mut self, answer: &ReadAnswer) -> Result<(), Violation> {
        self.answers.insert((answer.read.shard, answer.height, answer.sequence));
        require!(answer.height <= self.get_committed_height(), UncommittedRead, "{answer:?}");
        Ok(())
    }

    pub fn get_last_sequence(&self, shard: ShardId) -> Sequence {
        self.sequences
            .range((shard, 0)..=(shard, Height::MAX))
            .next_back()
            .map_or(0, |(_, &sequence)| sequence)
    }

    /// Compares every answer with the certified history, which must be complete.
    pub fn check_answer_sequences(
        &self,
        initial_sequences: &BTreeMap<ShardId, Sequence>,
    ) -> Result<(), Violation> {
        for answer @ &(shard, height, sequence) in &self.answers {
            let mut batches = self.sequences.range((shard, 0)..=(shard, height));
            let initial_sequence = initial_sequences.get(&shard).copied().unwrap_or(0);
            let expected = batches.next_back().map_or(initial_sequence, |(_, &sequence)| sequence);
            require!(sequence == expected, UncommittedRead, "{answer:?}; expected {expected}");
        }
        Ok(())
    }

    fn check_report(&self, report: &StageReport) -> Result<(), Violation> {
        match report {
            StageReport::Execution(status) => {
                require!(!status.has_diverged, Agreement, "execution reports divergence");
            }
            StageReport::Ordering(status) => {
                for evidence in &status.evidence {
                    let is_faulty = !self.is_honest(evidence.operator)
                        || self.signers[evidence.operator.index()].was_rolled_back;
                    require!(is_faulty, FalseAccusation, "{evidence:?}");
                }
            }
            _ => {}
        }
        Ok(())
    }
}
