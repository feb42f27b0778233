//! A replica's shares of a block's partial keys, and the rule by which it decides each verdict.
//! journal/sealing-in-the-replica.md has the safety argument.
//!
//! Replica `i` knows the three partial keys other than key `i`. Its peers all know key `i`, and send
//! 2-of-3 Shamir shares of it over GF(4), under a mask that is particular to the block.

use super::cipher::*;
use super::format::{Layout, SeatWords};
use super::opening::{CHUNK_REQUEST_COUNT, open_requests, prefetch_requests};
use super::{MasterKeys, Seal, SealState};
use crate::*;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

const PEER_COUNT: usize = OPERATOR_COUNT - 1;
/// Replaces the share of a request that its sender finds ineligible.
const INELIGIBLE: Word = 0;

/// What one replica sends another for a block: 16 bytes for each sealed request, in execution order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockShares(pub Bytes);

/// All that eligibility depends on, besides a request's bytes. Honest replicas have equal values.
#[derive(Clone, Copy, Debug)]
pub struct BlockContext {
    pub group: GroupId,
    /// The block's digest, which covers its view.
    pub digest: Digest,
    /// The epoch of the block's QC.
    pub epoch: Epoch,
    /// The horizon after the block.
    pub time: Timestamp,
}

/// A block of `block_epoch` opens the requests of its own epoch and of the preceding one.
pub fn is_epoch_accepted(block_epoch: Epoch, request_epoch: Epoch) -> bool {
    block_epoch.checked_sub(request_epoch).is_some_and(|age| age <= 1)
}

impl BlockContext {
    /// Returns the epoch whose master keys `request` needs, or `None` if it is ineligible whatever
    /// its tags are. No request is decrypted that could not execute, because its sender will repeat it.
    pub fn find_key_epoch(&self, request: &SignedRequest) -> Option<Epoch> {
        self.find_seal_epoch(request, request.get_seal()?)
    }

    fn find_seal_epoch(&self, request: &SignedRequest, seal: Seal) -> Option<Epoch> {
        let is_eligible = seal.group == self.group
            && is_epoch_accepted(self.epoch, seal.epoch)
            && request.expires_at >= self.time;
        is_eligible.then_some(seal.epoch)
    }
}

/// What a peer has told this replica about a block.
#[derive(Clone, Copy, Default)]
pub struct PeerReport<'a> {
    pub shares: Option<&'a BlockShares>,
    /// The block's requests as the peer has served them. Only a request with a verdict counts.
    pub requests: &'a [SignedRequest],
}

impl PeerReport<'_> {
    /// Returns the peer's form of `request`, which is at `index` in the block, if it has a verdict.
    pub fn find_verdict(&self, index: usize, request: &SignedRequest) -> Option<&SignedRequest> {
        self.requests.get(index).filter(|claim| claim.has_seal_verdict() && *claim == request)
    }

    fn get_share(&self, share_index: usize) -> Option<Word> {
        self.shares?.0.as_chunks().0.get(share_index).copied().map(Word::from_le_bytes)
    }
}

#[derive(Clone, Copy)]
enum Verdict {
    Pending,
    Ineligible,
    RequestKey(Word),
}

/// One sealed request.
#[derive(Clone)]
struct Entry {
    /// In the block.
    index: usize,
    verdict: Verdict,
    /// The XOR of the three partial keys that this replica knows.
    known_sum: Word,
    body_hash: Digest,
    own_tag: Word,
    own_key_check: Option<Word>,
}

/// A sealed request that is eligible if its tags are right.
struct Member<'a> {
    /// Also the index of its entry.
    share_index: usize,
    request: &'a SignedRequest,
    layout: Layout<'a>,
}

/// One replica's progress in opening a block.
#[derive(Clone)]
pub struct BlockOpener {
    seat: OperatorId,
    entries: Vec<Entry>,
}

/// Multiplies 64 elements of GF(4), whose bits are in the two halves of `word`, by `ω^exponent`.
pub(super) fn multiply_by_omega(word: Word, exponent: usize) -> Word {
    let (high, low) = (word >> 64, word & Word::from(u64::MAX));
    match exponent % 3 {
        0 => word,
        1 => (high ^ low) << 64 | high,
        _ => low << 64 | (high ^ low),
    }
}

fn get_word(words: &SeatWords, seat: OperatorId) -> Word {
    Word::from_le_bytes(words[seat.index()])
}

impl BlockOpener {
    /// Returns the opener of the replica at `seat`, and its shares for each of `seat.peers()`.
    ///
    /// `requests` are the block's, in the form that their clients sent. `epoch_keys` must have each
    /// sealing epoch that `context.find_key_epoch` returns for them, and no epoch twice.
    pub fn new(
        seat: OperatorId,
        context: &BlockContext,
        epoch_keys: &[MasterKeys],
        requests: &[&SignedRequest],
    ) -> (Self, [BlockShares; PEER_COUNT]) {
        let mut opener = Self { seat, entries: Vec::with_capacity(requests.len()) };
        let mut shares = [(); PEER_COUNT].map(|()| Vec::with_capacity(requests.len()));
        let chunks = requests.chunks(CHUNK_REQUEST_COUNT);
        for (chunk, first_index) in chunks.zip((0..).step_by(CHUNK_REQUEST_COUNT)) {
            prefetch_requests(chunk.iter().copied());
            let mut members = Vec::from_iter(epoch_keys.iter().map(|_| Vec::new()));
            for (&request, index) in chunk.iter().zip(first_index..) {
                let Some(layout) = request.get_layout() else { continue };
                let epoch = context.find_seal_epoch(request, layout.seal);
                if let Some(index) = epoch_keys.iter().position(|it| Some(it.epoch()) == epoch) {
                    members[index].push(Member {
                        share_index: opener.entries.len(),
                        request,
                        layout,
                    });
                }
                opener.entries.push(Entry {
                    index,
                    verdict: Verdict::Ineligible,
                    known_sum: 0,
                    body_hash: Digest::ZERO,
                    own_tag: 0,
                    own_key_check: None,
                });
            }
            shares.iter_mut().for_each(|words| words.resize(opener.entries.len(), INELIGIBLE));
            for (master_keys, members) in epoch_keys.iter().zip(&members) {
                opener.check_tags(context, master_keys, members, &mut shares);
            }
        }
        let encode = |words: Vec<Word>| {
            let words = Vec::from_iter(words.into_iter().map(Word::to_le_bytes));
            BlockShares(words.into_flattened().into())
        };
        (opener, shares.map(encode))
    }

    /// Fills in the entries and `shares` of those `members` whose three checkable tags are right.
    fn check_tags(
        &mut self,
        context: &BlockContext,
        master_keys: &MasterKeys,
        members: &[Member<'_>],
        shares: &mut [Vec<Word>; PEER_COUNT],
    ) {
        let Some(&Member { share_index: first_share_index, .. }) = members.first() else { return };
        let layouts = Vec::from_iter(members.iter().map(|member| &member.layout));
        assert!(layouts.iter().all(|layout| layout.seal.state == SealState::Sealed));
        let bodies = members.iter().map(|Member { request, .. }| {
            &request.as_bytes()[..request.as_bytes().len() - size_of::<SeatWords>()]
        });
        let body_hashes = BODY_DOMAIN.hash_padded_slices(&Vec::from_iter(bodies));
        let checked = layouts.iter().enumerate();
        let checked =
            Vec::from_iter(checked.filter_map(|(index, it)| Some((index, it.key_checks?))));
        let mut is_eligible = vec![true; members.len()];
        let mut known_sums = vec![0; members.len()];
        for (peer, peer_shares) in self.seat.peers().into_iter().zip(&mut *shares) {
            let client_keys = members.iter().map(|member| &member.request.key);
            let subkeys = master_keys.derive_peer_subkeys(peer, client_keys);
            let commitments = layouts.iter().map(|layout| layout.commitment);
            let partial_keys = derive_partial_keys(subkeys.iter().zip(commitments));
            let tags = compute_tags(partial_keys.iter().copied().zip(body_hashes.iter().copied()));
            let key_checks =
                compute_tags(checked.iter().map(|&(index, _)| (partial_keys[index], Digest::ZERO)));
            for (&(index, expected), actual) in checked.iter().zip(key_checks) {
                is_eligible[index] &= actual == get_word(expected, peer);
            }
            let share_indexes = first_share_index..peer_shares.len();
            let masks =
                master_keys.derive_masks(peer, (context.group, &context.digest), share_indexes);
            let exponent = self.seat.index() - usize::from(self.seat > peer);
            for (index, &Member { share_index, .. }) in members.iter().enumerate() {
                is_eligible[index] &= tags[index] == get_word(layouts[index].tags, peer);
                known_sums[index] ^= partial_keys[index];
                peer_shares[share_index] = masks[share_index - first_share_index]
                    ^ multiply_by_omega(partial_keys[index], exponent);
            }
        }
        for (index, &Member { share_index, .. }) in members.iter().enumerate() {
            if !is_eligible[index] {
                shares.iter_mut().for_each(|peer_shares| peer_shares[share_index] = INELIGIBLE);
                continue;
            }
            let entry = &mut self.entries[share_index];
            *entry = Entry {
                index: entry.index,
                verdict: Verdict::Pending,
                known_sum: known_sums[index],
                body_hash: body_hashes[index],
                own_tag: get_word(layouts[index].tags, self.seat),
                own_key_check: layouts[index].key_checks.map(|checks| get_word(checks, self.seat)),
            };
        }
    }

    /// Applies the verdict rule to `reports`, which are in the order of `seat.peers()`. Returns whether
    /// every sealed request of `requests` has its verdict.
    ///
    /// Only the peers can check this replica's own tag, so two of them must report that it is right, or
    /// that it is wrong. A client could otherwise make it the tag of a false key, which one peer supplies.
    /// A right tag then identifies the true key.
    pub fn decide_verdicts(
        &mut self,
        requests: &[SignedRequest],
        reports: &[PeerReport<'_>; PEER_COUNT],
    ) -> bool {
        let find_share = |peer_index: usize, share_index| {
            reports[peer_index].get_share(share_index).filter(|&share| share != INELIGIBLE)
        };
        for (first, second) in [(0, 1), (0, 2), (1, 2)] {
            if reports[first].shares.is_some() && reports[second].shares.is_some() {
                self.try_partial_keys(|share_index, _| {
                    let sum = find_share(first, share_index)? ^ find_share(second, share_index)?;
                    Some(multiply_by_omega(sum, first + second))
                });
            }
        }
        let find_claim = |peer_index: usize, entry: &Entry| {
            reports[peer_index].find_verdict(entry.index, &requests[entry.index])
        };
        for source in (0..PEER_COUNT).filter(|&index| !reports[index].requests.is_empty()) {
            self.try_partial_keys(|share_index, entry| {
                let request_key = find_claim(source, entry)?.get_layout()?.request_key?;
                let is_confirmed = (0..PEER_COUNT).filter(|&other| other != source).any(|other| {
                    find_share(other, share_index).is_some()
                        || find_claim(other, entry).is_some_and(SignedRequest::is_readable)
                });
                is_confirmed.then_some(request_key ^ entry.known_sum)
            });
        }
        let mut is_complete = true;
        for (share_index, entry) in self.iter_pending_entries() {
            let objections = reports.iter().filter(|report| {
                let claim = report.find_verdict(entry.index, &requests[entry.index]);
                report.get_share(share_index) == Some(INELIGIBLE)
                    || claim.is_some_and(|claim| !claim.is_readable())
            });
            if objections.count() >= WEAK_QUORUM {
                entry.verdict = Verdict::Ineligible;
            } else {
                is_complete = false;
            }
        }
        is_complete
    }

    fn iter_pending_entries(&mut self) -> impl Iterator<Item = (usize, &mut Entry)> {
        let entries = self.entries.iter_mut().enumerate();
        entries.filter(|(_, entry)| matches!(entry.verdict, Verdict::Pending))
    }

    /// Decides each pending entry for which `find_candidate` returns this seat's true partial key.
    fn try_partial_keys(&mut self, find_candidate: impl Fn(usize, &Entry) -> Option<Word>) {
        let candidates: Vec<_> = (self.iter_pending_entries())
            .filter_map(|(share_index, entry)| Some((find_candidate(share_index, entry)?, entry)))
            .collect();
        let tags = compute_tags(candidates.iter().map(|(key, entry)| (*key, entry.body_hash)));
        let checked = candidates.iter().filter(|(_, entry)| entry.own_key_check.is_some());
        let mut key_checks = compute_tags(checked.map(|(key, _)| (*key, Digest::ZERO))).into_iter();
        for ((partial_key, entry), tag) in candidates.into_iter().zip(tags) {
            let key_check = entry.own_key_check.and_then(|_| key_checks.next());
            if tag == entry.own_tag && key_check == entry.own_key_check {
                entry.verdict = Verdict::RequestKey(entry.known_sum ^ partial_key);
            }
        }
    }

    /// Gives each sealed request its opened or void form. `decide_verdicts` must have returned true.
    pub fn open_requests(&self, requests: &mut [SignedRequest]) {
        let sealed = requests.iter_mut().filter(|request| request.seal_state().is_some());
        let keys = self.entries.iter().map(|entry| match entry.verdict {
            Verdict::Pending => panic!("request {} has no verdict", entry.index),
            Verdict::Ineligible => None,
            Verdict::RequestKey(key) => Some(key),
        });
        open_requests(&mut Vec::from_iter(sealed.zip(keys)));
    }
}
