//! Exchanges decryption shares, and opens the sealed requests of each committed block before execution
//! sees it. journal/sealing-in-the-replica.md has the safety argument.
//!
//! Secrecy depends on one rule: a block's shares leave only with this replica's order vote for that
//! very block, or once the block is committed.

mod key_handover;
mod reports;
mod verdict_proof;

pub use verdict_proof::VerdictProof;

use super::committed_chain::CommittedChain;
use super::environment::Environment;
use super::message::PeerError;
use super::peer_health::PeerHealth;
use super::request_store::RequestStore;
use super::{CertifiedBlock, OrderingMessage};
use crate::ReplicaContext;
use crate::execution::MAX_HEADERS_PER_MESSAGE;
use key_handover::{KeyHandover, is_sealing};
use qcx_consensus::{BlockId, BlockTree, QuorumCertificate, View};
use qcx_protocol::coverage::RarePath;
use qcx_protocol::sealing::{BlockContext, BlockOpener, BlockShares, PairKey, RequestKeys};
use qcx_protocol::{Epoch, Height, OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use reports::Reports;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// How many blocks above the root can have their shares computed.
const MAX_LOOKAHEAD_BLOCK_COUNT: usize = 16;
/// Exceeds that by the blocks of failed views.
const MAX_PREPARED_BLOCK_COUNT: usize = 2 * MAX_LOOKAHEAD_BLOCK_COUNT;
/// Exceeds the sealed requests of a reply to `FetchChain`.
const MAX_SERVED_KEY_COUNT: usize = 8192;
/// Reading a request's key costs about as much as sending this many bytes.
const SERVICE_BYTES_PER_KEY: usize = 64;

/// In the order of the peers. Each is empty if the block has no sealed request.
type PeerShares = [BlockShares; OPERATOR_COUNT - 1];

struct PreparedBlock {
    opener: BlockOpener,
    shares: PeerShares,
    is_released: bool,
    /// Whether no peer has reported anything since the verdict rule last found the block incomplete.
    is_waiting: bool,
}

pub(super) struct Unsealer {
    keys: KeyHandover,
    reports: Reports,
    prepared: BTreeMap<BlockId, PreparedBlock>,
    /// The block of an order vote whose record is being synced.
    upcoming_block: Option<BlockId>,
    /// Of the last block that needs no more reports.
    delivered_view: View,
}

fn create_context(env: &Environment, qc: &QuorumCertificate, time: Timestamp) -> BlockContext {
    BlockContext { group: env.group, digest: qc.block().digest, epoch: qc.statement.epoch, time }
}

impl Unsealer {
    pub fn new(context: &ReplicaContext, env: &Environment) -> Self {
        let (reports, prepared, upcoming_block, delivered_view) = Default::default();
        let mut keys = KeyHandover::new(context);
        keys.prepare_current_keys(env);
        Self { keys, reports, prepared, upcoming_block, delivered_view }
    }

    /// `env` must have the change that retires the key of `seat`.
    pub fn reset_seat(&mut self, env: &Environment, seat: OperatorId) {
        self.reports.reset_seat(seat);
        self.keys.prepare_current_keys(env);
    }

    /// Makes `poll` compute the shares of `block` while its order vote is being synced.
    pub fn expect_order_vote(&mut self, block: BlockId) {
        self.upcoming_block = Some(block);
    }

    pub fn poll(
        &mut self,
        env: &mut Environment,
        chain: &mut CommittedChain,
        store: &RequestStore,
        tree: &BlockTree,
    ) {
        if let Some(block) = self.upcoming_block.take() {
            self.prepare_from_pool(env, chain, store, tree, block);
        }
        self.keys.poll(env);
    }

    /// Sends the shares of `blocks`, each of which is committed or has this replica's durable order vote.
    /// A block with a missing request gets them from `try_open_block`.
    pub fn send_shares(
        &mut self,
        env: &mut Environment,
        chain: &mut CommittedChain,
        store: &RequestStore,
        tree: &BlockTree,
        blocks: impl Iterator<Item = BlockId>,
    ) {
        for block in blocks.take(MAX_LOOKAHEAD_BLOCK_COUNT) {
            self.prepare_from_pool(env, chain, store, tree, block);
            self.release_shares(env, block);
        }
    }

    /// Also merges a block without sealed requests, which takes that work out of its commit.
    fn prepare_from_pool(
        &mut self,
        env: &Environment,
        chain: &mut CommittedChain,
        store: &RequestStore,
        tree: &BlockTree,
        block: BlockId,
    ) {
        if !self.prepared.contains_key(&block)
            && let Some(qc) = tree.get_certificate(block)
            && let Some(path) = tree.find_path(block)
            && path.len() <= MAX_LOOKAHEAD_BLOCK_COUNT
            && let Some(preview) = chain.preview_blocks(tree, &path)
            && env.committees().latest().is_sealing()
            && let Some(requests) =
                preview.keys().iter().map(|key| store.get_request(key)).collect::<Option<Vec<_>>>()
        {
            self.prepare_block(env, block, &create_context(env, qc, preview.horizon()), &requests);
        }
    }

    /// Returns `None` if it lacks master keys.
    fn create_opener(
        &mut self,
        env: &Environment,
        context: &BlockContext,
        requests: &[&SignedRequest],
    ) -> Option<(BlockOpener, PeerShares)> {
        let mut epochs = BTreeSet::new();
        epochs.extend(requests.iter().filter_map(|request| context.find_key_epoch(request)));
        let epochs = epochs.into_iter().filter(|&epoch| is_sealing(env, epoch));
        let epoch_keys = Vec::from_iter(epochs.map(|epoch| self.keys.find_master_keys(env, epoch)));
        let epoch_keys = epoch_keys.into_iter().collect::<Option<Vec<_>>>()?;
        Some(BlockOpener::new(env.operator, context, &epoch_keys, requests))
    }

    fn prepare_block(
        &mut self,
        env: &Environment,
        block: BlockId,
        context: &BlockContext,
        requests: &[&SignedRequest],
    ) {
        let Some((opener, shares)) = self.create_opener(env, context, requests) else { return };
        if self.prepared.len() == MAX_PREPARED_BLOCK_COUNT {
            self.prepared.pop_first();
        }
        let prepared = PreparedBlock { opener, shares, is_released: false, is_waiting: false };
        self.prepared.insert(block, prepared);
    }

    fn release_shares(&mut self, env: &mut Environment, block: BlockId) {
        if let Some(prepared) = self.prepared.get_mut(&block)
            && !std::mem::replace(&mut prepared.is_released, true)
            && !prepared.shares[0].0.is_empty()
        {
            for (peer, shares) in env.operator.peers().into_iter().zip(&prepared.shares) {
                env.send_hedged_message(peer, OrderingMessage::Shares(block, shares.clone()));
            }
        }
    }

    /// Answers with the request keys of the delivered blocks that memory holds, and repeats the released
    /// shares of the next ones.
    pub fn serve_verdicts(
        &mut self,
        env: &mut Environment,
        health: &mut PeerHealth,
        chain: &CommittedChain,
        (peer, first_height): (OperatorId, Height),
    ) {
        if !health[peer].has_service_budget(env.now) {
            return;
        }
        let Some(blocks) = chain.list_blocks_above(first_height.saturating_sub(1)) else {
            return env.send_message(peer, OrderingMessage::VerdictsInHistory(first_height));
        };
        let mut request_count = 0;
        let blocks = blocks.take(MAX_HEADERS_PER_MESSAGE).take_while(|certified| {
            let has_room = request_count < MAX_SERVED_KEY_COUNT;
            request_count += certified.requests.len();
            has_room
        });
        if let Some(message) = OrderingMessage::create_request_keys(blocks) {
            env.send_message(peer, message);
        }
        let mut byte_count = request_count * SERVICE_BYTES_PER_KEY;
        let peer_index = peer.index() - usize::from(peer > env.operator);
        // A void form counts as an objection. If the tags are right and the plaintext is not, the third
        // replica may have sent shares instead, and then only a second share decides.
        if let Some((CertifiedBlock { certificate, requests, .. }, time)) =
            chain.find_recent_block(first_height)
            && !requests.iter().all(SignedRequest::is_readable)
        {
            let originals =
                Vec::from_iter(requests.iter().cloned().map(SignedRequest::into_original));
            let context = create_context(env, certificate, time);
            byte_count += originals.iter().map(|request| request.as_bytes().len()).sum::<usize>();
            if let Some((_, shares)) =
                self.create_opener(env, &context, &Vec::from_iter(&originals))
            {
                env.send_message(
                    peer,
                    OrderingMessage::Shares(certificate.block(), shares[peer_index].clone()),
                );
            }
        }
        let released = self.prepared.iter().filter(|(_, prepared)| prepared.is_released);
        for (&block, prepared) in released.filter(|_| request_count < MAX_SERVED_KEY_COUNT) {
            let shares = &prepared.shares[peer_index];
            if !shares.0.is_empty() {
                byte_count += shares.0.len();
                env.send_message(peer, OrderingMessage::Shares(block, shares.clone()));
            }
        }
        health[peer].charge_service(byte_count, env.now);
    }

    pub fn receive_request_keys(&mut self, peer: OperatorId, lists: Vec<(BlockId, RequestKeys)>) {
        for (block, keys) in lists {
            if block.view > self.delivered_view
                && self.reports.insert_request_keys(peer, block, keys)
            {
                self.resume_block(block);
            }
        }
    }

    pub fn receive_shares(&mut self, peer: OperatorId, block: BlockId, shares: BlockShares) {
        if block.view > self.delivered_view && self.reports.insert_shares(peer, block, shares) {
            self.resume_block(block);
        }
    }

    /// Records the verdicts in `blocks`, whose QCs are verified. `sender` is this replica for its history.
    pub fn record_blocks(&mut self, sender: OperatorId, blocks: &[Arc<CertifiedBlock>]) {
        for certified in blocks {
            if certified.block.view > self.delivered_view {
                self.reports.insert_block(sender, certified);
                self.resume_block(certified.certificate.block());
            }
        }
    }

    pub fn receive_proof(&mut self, peer: OperatorId, proof: VerdictProof) {
        self.reports.insert_proof(peer, proof);
    }

    fn resume_block(&mut self, block: BlockId) {
        if let Some(prepared) = self.prepared.get_mut(&block) {
            prepared.is_waiting = false;
        }
    }

    pub fn serve_pair_key(&self, env: &mut Environment, peer: OperatorId, epoch: Epoch) {
        self.keys.serve_pair_key(env, peer, epoch);
    }

    pub fn receive_pair_key(
        &self,
        env: &Environment,
        peer: OperatorId,
        key: (Epoch, PairKey),
    ) -> Result<(), PeerError> {
        self.keys.receive_pair_key(env, peer, key)
    }

    /// Returns whether it has given each sealed one of `requests` its verdict. They are those of the
    /// committed block of `qc` at `height`, in any form, and `time` is the horizon after that block.
    pub fn try_open_block(
        &mut self,
        env: &mut Environment,
        height: Height,
        (qc, time): (&QuorumCertificate, Timestamp),
        requests: &mut Vec<SignedRequest>,
    ) -> bool {
        let block = qc.block();
        if self.prepared.get(&block).is_some_and(|prepared| prepared.is_waiting) {
            return false;
        }
        let is_open = requests.iter().all(|request| request.seal_state().is_none())
            || self.adopt_verdicts(env, (height, block), requests)
            || {
                for request in requests.iter_mut().filter(|request| request.has_seal_verdict()) {
                    *request = request.clone().into_original();
                }
                (self.reports.apply_request_keys(block, requests)
                    && self.adopt_verdicts(env, (height, block), requests))
                    || self.try_decrypt(env, block, &create_context(env, qc, time), requests)
            };
        if is_open {
            self.forget_blocks(block.view);
        }
        is_open
    }

    /// Takes verdicts that an honest replica is known to have reached. This needs no master key.
    fn adopt_verdicts(
        &self,
        env: &Environment,
        (height, block): (Height, BlockId),
        requests: &mut Vec<SignedRequest>,
    ) -> bool {
        let proven = self.reports.find_proven_requests(env.committees(), (height, block));
        RarePath::BlockOpenedWithHeader.record_if(proven.is_some());
        proven.map(|proven| proven.clone_into(requests)).is_some()
            || self.reports.adopt_verdicts(env.operator, block, requests)
    }

    /// `requests` are as their clients sent them.
    fn try_decrypt(
        &mut self,
        env: &mut Environment,
        block: BlockId,
        context: &BlockContext,
        requests: &mut [SignedRequest],
    ) -> bool {
        if !self.prepared.contains_key(&block) {
            self.prepare_block(env, block, context, &Vec::from_iter(&*requests));
        }
        self.release_shares(env, block);
        let Some(prepared) = self.prepared.get_mut(&block) else { return false };
        let reports = env.operator.peers().map(|peer| self.reports.get_report(peer, block));
        let is_decided = prepared.opener.decide_verdicts(requests, &reports);
        prepared.is_waiting = !is_decided;
        if is_decided {
            prepared.opener.open_requests(requests);
            let has_served_key = reports.iter().any(|report| !report.requests.is_empty());
            RarePath::BlockOpenedWithServedKeys.record_if(has_served_key);
        }
        is_decided
    }

    /// Drops all that concerns the blocks up to `view`, which execution has or no longer needs.
    pub fn forget_blocks(&mut self, view: View) {
        self.delivered_view = view;
        self.reports.remove_up_to_view(view);
        self.prepared.retain(|block, _| block.view > view);
    }
}
