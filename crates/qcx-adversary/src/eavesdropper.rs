//! Reads each order at the earliest moment that the operator's keys and messages allow. It follows no
//! rule of the protocol: it waits for no commit, and tries every share against every request.

use crate::{FALSE_SUBKEY, select_victim};
use qcx_consensus::BlockId;
use qcx_protocol::sealing::testing::{Interception, combine_shares};
use qcx_protocol::sealing::{BlockShares, MasterKeys};
use qcx_protocol::{AccountId, Epoch, OperatorId, OrderNumber, SignedRequest, Timestamp};
use qcx_replica::ordering::{HedgedMessage, OrderingInput, OrderingMessage};
use qcx_replica::{Outbox, ReplicaContext, Stage};
use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::Sender;

/// Each share is also combined with this many earlier ones of any block and request.
const RECENT_SHARE_COUNT: usize = 8;
const MAX_BLOCK_COUNT: usize = 64;
const MAX_INTERCEPTION_COUNT: usize = 1024;

/// An event that the operator has read.
#[derive(Clone, Copy, Debug)]
pub struct Decryption {
    pub account: AccountId,
    pub number: OrderNumber,
    /// The block whose shares opened it. `None` if it was not sealed.
    pub block: Option<BlockId>,
}

/// A share, with its sender's index among this operator's peers.
type Share = (usize, u128);

pub(crate) struct Eavesdropper {
    stage: Box<dyn Stage<Input = OrderingInput>>,
    replica: ReplicaContext,
    decryptions: Sender<Decryption>,
    master_keys: BTreeMap<Epoch, Option<MasterKeys>>,
    interceptions: VecDeque<Interception>,
    block_shares: BTreeMap<BlockId, [Vec<u128>; 3]>,
    recent_shares: VecDeque<Share>,
}

impl Eavesdropper {
    pub fn new(
        stage: Box<dyn Stage<Input = OrderingInput>>,
        replica: ReplicaContext,
        decryptions: Sender<Decryption>,
    ) -> Self {
        let (master_keys, interceptions, block_shares, recent_shares) = Default::default();
        Self {
            stage,
            replica,
            decryptions,
            master_keys,
            interceptions,
            block_shares,
            recent_shares,
        }
    }

    fn report_events(&self, request: &SignedRequest, block: Option<BlockId>) {
        for part in request.decode_parts() {
            for event in &part.events {
                // The receiver ends with its experiment, before the node.
                _ = self.decryptions.send(Decryption {
                    account: part.account,
                    number: event.number,
                    block,
                });
            }
        }
    }

    fn record_request(&mut self, request: &SignedRequest, block: Option<BlockId>) {
        if request.is_readable() {
            return self.report_events(request, block.filter(|_| request.seal_state().is_some()));
        }
        if self.interceptions.len() == MAX_INTERCEPTION_COUNT {
            self.interceptions.pop_front();
        }
        self.interceptions.push_back(Interception::new(request.clone(), self.replica.operator));
    }

    fn list_guesses(
        &mut self,
        sender: OperatorId,
        block: BlockId,
        shares: &BlockShares,
    ) -> Vec<u128> {
        let sender_index = sender.index() - usize::from(sender > self.replica.operator);
        if self.block_shares.len() > MAX_BLOCK_COUNT {
            self.block_shares.pop_first();
        }
        let received = self.block_shares.entry(block).or_default();
        received[sender_index] =
            shares.0.as_chunks().0.iter().copied().map(u128::from_le_bytes).collect();
        let mut guesses = Vec::new();
        for (position, &word) in received[sender_index].iter().enumerate().filter(|it| *it.1 != 0) {
            let partners = (received.iter().enumerate())
                .flat_map(|(index, words)| {
                    [(index, 0), (index, *words.get(position).unwrap_or(&0))]
                })
                .chain(self.recent_shares.iter().copied())
                .filter(|&(index, _)| index != sender_index);
            guesses.extend(partners.map(|partner| combine_shares([(sender_index, word), partner])));
            guesses.push(word);
        }
        let words = received[sender_index].iter().filter(|&&word| word != 0);
        self.recent_shares.extend(words.map(|&word| (sender_index, word)));
        self.recent_shares.drain(..self.recent_shares.len().saturating_sub(RECENT_SHARE_COUNT));
        guesses
    }

    fn try_shares(&mut self, sender: OperatorId, block: BlockId, shares: &BlockShares) {
        let guesses = self.list_guesses(sender, block, shares);
        for interception in std::mem::take(&mut self.interceptions) {
            match interception.find_partial_key(&guesses) {
                Some(partial_key) => self.open_request(&interception, partial_key, block),
                None => self.interceptions.push_back(interception),
            }
        }
    }

    /// Also tries the false subkey that the operator may have given the client.
    fn open_request(&mut self, interception: &Interception, partial_key: u128, block: BlockId) {
        let ReplicaContext { committees, operator, signing_key, .. } = &self.replica;
        let epoch = interception.request.get_seal().map_or(0, |seal| seal.epoch);
        let Some(master_keys) = self.master_keys.entry(epoch).or_insert_with(|| {
            MasterKeys::derive(
                committees.get_chain().get_committee(epoch).ok()?,
                *operator,
                signing_key,
            )
        }) else {
            return;
        };
        let mut subkeys = master_keys.derive_subkeys(&interception.request.key);
        self.report_events(&interception.open_request(partial_key, &subkeys), Some(block));
        let victim = select_victim(*operator);
        subkeys[victim.index() - usize::from(victim > *operator)] = FALSE_SUBKEY;
        self.report_events(&interception.open_request(partial_key, &subkeys), Some(block));
    }

    fn observe_input(&mut self, input: &OrderingInput) {
        use OrderingMessage::{Chain, Hedged, Requests, Shares};
        match input {
            OrderingInput::Admit(admitted) => {
                admitted.iter().for_each(|entry| self.record_request(&entry.request, None));
            }
            OrderingInput::Peer(_, Requests(requests)) => {
                requests.iter().for_each(|request| self.record_request(request, None));
            }
            OrderingInput::Peer(_, Chain { blocks, .. }) => {
                for block in blocks {
                    let id = Some(block.certificate.block());
                    let readable = block.requests.iter().filter(|request| request.is_readable());
                    readable.for_each(|request| self.record_request(request, id));
                }
            }
            OrderingInput::Peer(
                sender,
                Shares(block, shares) | Hedged(_, HedgedMessage::Shares(block, shares)),
            ) => self.try_shares(*sender, *block, shares),
            _ => {}
        }
    }
}

impl Stage for Eavesdropper {
    type Input = OrderingInput;

    fn handle(&mut self, input: OrderingInput, now: Timestamp, outbox: &mut Outbox) {
        self.observe_input(&input);
        self.stage.handle(input, now, outbox);
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        self.stage.poll(now, outbox)
    }
}
