//! Holds committed blocks briefly while their requests' verdicts are on the way.
//!
//! Verifiers lag when CPU is short, which is the worst time to repeat their work. The wait is
//! proportional to the cost of that work, so a peer that withholds attestations gains little.

use crate::ordering::CommittedBlock;
use crate::verification::Attestations;
use qcx_protocol::Timestamp;
use std::collections::VecDeque;
use std::time::Duration;

const WAIT_PER_REQUEST: Duration = Duration::from_micros(10);
const MAX_WAIT: Duration = Duration::from_millis(20);
/// Neither a verdict nor an attestation wakes the stage. A shorter wait is skipped.
const POLL_INTERVAL: Duration = Duration::from_micros(250);
/// Fewer requests are faster to verify than the signatures of a header.
const MIN_REQUESTS_PER_CONFIRMATION: u32 = 4;

#[derive(Default)]
pub struct BlockQueue {
    pub attestations: Attestations,
    pub attested_count: u64,
    pub late_count: u64,
    /// With their times of arrival.
    blocks: VecDeque<(CommittedBlock, Timestamp)>,
}

impl BlockQueue {
    pub fn push_block(&mut self, block: CommittedBlock, now: Timestamp) {
        self.blocks.push_back((block, now));
    }

    pub fn has_overdue_block(&self, now: Timestamp) -> bool {
        self.blocks.front().is_some_and(|&(_, queued_at)| queued_at + MAX_WAIT <= now)
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = &CommittedBlock> {
        self.blocks.iter().map(|(block, _)| block)
    }

    pub fn take_blocks(&mut self, block_count: usize) -> Vec<CommittedBlock> {
        self.blocks.drain(..block_count).map(|(block, _)| block).collect()
    }

    /// Returns the next block unless it should wait longer than `now`. `confirm_signatures` tells
    /// whether a signed header shows that all of a block's requests are valid.
    pub fn pop_block(
        &mut self,
        now: Timestamp,
        confirm_signatures: impl FnOnce(&CommittedBlock) -> bool,
    ) -> Option<CommittedBlock> {
        let (block, queued_at) = self.blocks.front()?;
        let mut unverified_count = 0;
        for request in block.certified.requests.iter().filter(|request| request.verdict().is_none())
        {
            if self.attestations.is_attested(&request.digest()) {
                request.set_verdict(true);
                self.attested_count += 1;
            } else {
                unverified_count += 1;
            }
        }
        if unverified_count >= MIN_REQUESTS_PER_CONFIRMATION && confirm_signatures(block) {
            block.certified.requests.iter().for_each(|request| request.set_verdict(true));
            self.attested_count += u64::from(std::mem::take(&mut unverified_count));
        }
        let wait = MAX_WAIT.min(WAIT_PER_REQUEST * unverified_count);
        if *queued_at + wait - now >= POLL_INTERVAL {
            return None;
        }
        for request in &block.certified.requests {
            self.attestations.remove_digest(&request.digest());
        }
        self.late_count += u64::from(unverified_count);
        self.blocks.pop_front().map(|(block, _)| block)
    }

    pub fn get_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        (!self.blocks.is_empty()).then_some(now + POLL_INTERVAL)
    }
}
