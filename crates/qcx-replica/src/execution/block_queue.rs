//! Holds committed blocks until each of their requests has a verdict.
//!
//! Verifiers lag when CPU is short, which is the worst time to repeat their work. The wait is
//! proportional to the cost of that work, so a peer that withholds attestations gains little.

use crate::ordering::CommittedBlock;
use crate::verification::{VerdictTable, Verdicts, VerifiedBlock};
use qcx_protocol::{Digest, Height, SignedRequest, Timestamp};
use std::collections::VecDeque;
use std::time::Duration;

/// A request without a verdict waits this many times as long as its verification would take.
const WAIT_FACTOR: u32 = 2;
const MAX_WAIT: Duration = Duration::from_millis(20);
/// A shorter wait is skipped, because its wake-up would cost more than the verification.
const MIN_WAIT: Duration = Duration::from_micros(250);
/// Fewer requests are faster to verify than the signatures of a header.
const MIN_REQUESTS_PER_CONFIRMATION: usize = 4;
/// Later blocks keep waiting, because their verdicts may arrive before their turn.
const MAX_VERIFYING_BLOCKS: usize = 4;

struct WaitingBlock {
    block: CommittedBlock,
    queued_at: Timestamp,
    /// One pass collects them, which overlaps the cache misses of the requests.
    digests: Vec<Digest>,
    unknown_indexes: Vec<u32>,
    invalid_indexes: Vec<u32>,
    /// Whether this replica is verifying the requests at `unknown_indexes`.
    is_verifying: bool,
}

#[derive(Default)]
pub struct BlockQueue {
    pub verdicts: VerdictTable,
    pub attested_count: u64,
    pub late_count: u64,
    wait_per_request: Duration,
    blocks: VecDeque<WaitingBlock>,
    /// When the first block that `resolve_verdicts` left waiting becomes overdue.
    deadline: Option<Timestamp>,
}

impl BlockQueue {
    /// `verification_time` is that of one signature.
    pub fn new(verification_time: Duration) -> Self {
        Self { wait_per_request: verification_time * WAIT_FACTOR, ..Self::default() }
    }

    /// `stored_invalid_indexes` are the verdicts of a block that local history holds.
    pub fn push_block(
        &mut self,
        block: CommittedBlock,
        stored_invalid_indexes: Option<Vec<u32>>,
        now: Timestamp,
    ) {
        let unknown_count =
            if stored_invalid_indexes.is_some() { 0 } else { block.certified.requests.len() };
        self.blocks.push_back(WaitingBlock {
            digests: block.certified.requests.iter().map(SignedRequest::digest).collect(),
            block,
            queued_at: now,
            unknown_indexes: (0..unknown_count as u32).collect(),
            invalid_indexes: stored_invalid_indexes.unwrap_or_default(),
            is_verifying: false,
        });
    }

    pub fn clear(&mut self) {
        self.blocks.clear();
    }

    /// Applies the known verdicts to the first blocks, and returns the requests that have waited
    /// long enough at `now`, by height. The caller verifies those for `apply_late_verdicts`.
    /// `confirm_signatures` tells whether a signed header shows that all of a block's requests are
    /// valid.
    pub fn resolve_verdicts(
        &mut self,
        now: Timestamp,
        mut confirm_signatures: impl FnMut(&CommittedBlock) -> bool,
    ) -> Vec<(Height, Vec<SignedRequest>)> {
        let mut overdue = Vec::new();
        self.deadline = None;
        let unresolved = self.blocks.iter_mut().filter(|block| !block.unknown_indexes.is_empty());
        let mut verifying_count = 0;
        for waiting in unresolved {
            if verifying_count == MAX_VERIFYING_BLOCKS {
                break;
            }
            if waiting.is_verifying {
                verifying_count += 1;
                continue;
            }
            let WaitingBlock { block, digests, unknown_indexes, invalid_indexes, .. } = waiting;
            let requests = &block.certified.requests;
            unknown_indexes.retain(|&index| {
                let verdict = self.verdicts.find_verdict(&digests[index as usize]);
                self.attested_count += u64::from(verdict.is_some_and(|known| known.is_attested));
                invalid_indexes.extend(verdict.filter(|known| !known.is_valid).map(|_| index));
                verdict.is_none()
            });
            let unknown_count = unknown_indexes.len();
            if unknown_count == 0 {
                continue;
            }
            if unknown_count >= MIN_REQUESTS_PER_CONFIRMATION && confirm_signatures(block) {
                self.attested_count += unknown_count as u64;
                unknown_indexes.clear();
                continue;
            }
            let wait = MAX_WAIT.min(self.wait_per_request * unknown_count as u32);
            if waiting.queued_at + wait - now >= MIN_WAIT {
                self.deadline = Some(waiting.queued_at + wait);
                break;
            }
            waiting.is_verifying = true;
            verifying_count += 1;
            self.late_count += unknown_count as u64;
            let unknown = unknown_indexes.iter().map(|&index| requests[index as usize].clone());
            overdue.push((block.height, unknown.collect()));
        }
        overdue
    }

    pub fn apply_late_verdicts(&mut self, height: Height, verdicts: &Verdicts) {
        let mut blocks = self.blocks.iter_mut();
        let Some(waiting) = blocks.find(|waiting| waiting.block.height == height) else { return };
        let verdicts = foldhash::HashMap::from_iter(verdicts.iter());
        waiting.unknown_indexes.retain(|&index| {
            let verdict = verdicts.get(&waiting.digests[index as usize]);
            waiting.invalid_indexes.extend((verdict == Some(&false)).then_some(index));
            verdict.is_none()
        });
    }

    /// Returns the next block if all of its verdicts are known.
    pub fn pop_block(&mut self) -> Option<(CommittedBlock, VerifiedBlock)> {
        let WaitingBlock { block, digests, invalid_indexes, .. } =
            self.blocks.pop_front_if(|waiting| waiting.unknown_indexes.is_empty())?;
        digests.iter().for_each(|digest| self.verdicts.remove_digest(digest));
        let verified = VerifiedBlock::from_verdicts(block.certified.clone(), invalid_indexes);
        Some((block, verified))
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadline
    }
}
