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

    /// Returns the next block unless it should wait longer than `now`.
    pub fn pop_block(&mut self, now: Timestamp) -> Option<CommittedBlock> {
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
