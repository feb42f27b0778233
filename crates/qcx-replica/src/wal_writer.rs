//! Makes the ordering stage's records durable, with one fsync for all that are queued.

use crate::committees::store_new_changes;
use crate::ordering::OrderingInput;
use crate::{Effect, Outbox, ReplicaContext, ReplicaInput, SharedCommittees, Stage};
use qcx_consensus::{Block, Certificates, Evidence, QuorumCertificate, SafetyState, View};
use qcx_protocol::{Epoch, GroupId, SignedRequest, Timestamp, codec};
use qcx_storage::Disk;
use qcx_storage::wal::RecordLog;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// Exceeds the usual size of a record without its requests and log entries.
const FIXED_RECORD_BYTES: usize = 4096;
/// The log's end is marked after this long without a record. Under load, the next record proves what
/// the marker would, and a marker's fsync would delay it.
const END_MARKER_DELAY: Duration = Duration::from_millis(10);

/// The latest record's `voting`, `certificates` and `evidence` replace those of earlier records.
#[derive(Debug, Serialize, Deserialize)]
pub struct WalRecord {
    /// `None` while the replica may have forgotten a vote.
    pub voting: Option<VotingState>,
    pub certificates: Certificates,
    pub evidence: Vec<Evidence>,
    pub blocks: Vec<Arc<Block>>,
    /// The QCs of the parents of `blocks`.
    pub parent_certificates: Vec<QuorumCertificate>,
    pub requests: Vec<SignedRequest>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct VotingState {
    pub safety: SafetyState,
    /// The replica may have proposed in any view up to this one. Reserving views ahead keeps the
    /// fsync out of a proposal's path.
    pub max_proposal_view: View,
    /// After `qcx recover`, the replica casts no vote up to this view.
    pub last_skipped_view: View,
}

impl WalRecord {
    pub fn new(voting: Option<VotingState>, certificates: Certificates) -> Self {
        let (evidence, blocks, parent_certificates, requests) = Default::default();
        Self { voting, certificates, evidence, blocks, parent_certificates, requests }
    }

    /// Reading every request's size in one loop also overlaps their cache misses.
    fn estimate_size(&self) -> usize {
        let request_sizes =
            self.requests.iter().map(|request| request.as_bytes().len() + size_of::<u32>());
        let segments = self.blocks.iter().flat_map(|block| block.segments());
        let entry_sizes = segments.map(|segment| segment.count_record_bytes());
        request_sizes.chain(entry_sizes).sum::<usize>() + FIXED_RECORD_BYTES
    }
}

#[derive(Debug)]
pub enum WalInput {
    Append { sequence: u64, record: Box<WalRecord> },
    DiscardBefore { sequence: u64 },
}

/// Proves that the records up to a sequence number are synced. Only `WalWriter` creates one.
#[derive(Clone, Copy, Debug)]
pub struct SyncedSequence(u64);

impl SyncedSequence {
    pub fn get(self) -> u64 {
        self.0
    }
}

pub struct WalWriter {
    group: GroupId,
    log: Box<dyn RecordLog>,
    disk: Arc<dyn Disk>,
    committees: SharedCommittees,
    stored_epoch: Epoch,
    /// Of the latest record, until it is synced.
    queued_sequence: Option<u64>,
    end_marker_time: Option<Timestamp>,
    has_halted: bool,
}

impl WalWriter {
    pub fn new(
        context: &ReplicaContext,
        log: impl RecordLog + 'static,
        disk: Arc<dyn Disk>,
        stored_epoch: Epoch,
    ) -> Self {
        let (group, committees) = (context.group, context.committees.clone());
        Self {
            group,
            log: Box::new(log),
            disk,
            committees,
            stored_epoch,
            queued_sequence: None,
            end_marker_time: None,
            has_halted: false,
        }
    }

    /// An epoch is durable before any statement that names it, so a restart never lowers it.
    fn store_committee_changes(&mut self) -> std::io::Result<()> {
        store_new_changes(&*self.disk, "committee.tmp", &self.committees, &mut self.stored_epoch)
    }

    fn halt_node(&mut self, error: impl std::error::Error, outbox: &mut Outbox) {
        (self.has_halted, self.queued_sequence, self.end_marker_time) = (true, None, None);
        outbox.push(Effect::Halt(format!("write-ahead log of group {}: {error}", self.group)));
    }
}

impl Stage for WalWriter {
    type Input = WalInput;

    fn handle(&mut self, input: WalInput, _: Timestamp, outbox: &mut Outbox) {
        match input {
            _ if self.has_halted => {}
            WalInput::Append { sequence, record } => {
                if let Err(error) = self.store_committee_changes() {
                    return self.halt_node(error, outbox);
                }
                let mut bytes = Vec::with_capacity(record.estimate_size());
                codec::encode_into(&record, &mut bytes);
                self.log.queue_record(sequence, bytes);
                self.queued_sequence = Some(sequence);
            }
            WalInput::DiscardBefore { sequence } => self.log.discard_records(sequence),
        }
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> Option<Timestamp> {
        let result = if let Some(sequence) = self.queued_sequence.take().map(SyncedSequence) {
            self.end_marker_time = Some(now + END_MARKER_DELAY);
            self.log.sync_records().map(|()| {
                let input = ReplicaInput::Ordering(OrderingInput::Durable { sequence });
                outbox.push(Effect::Deliver(self.group, input));
            })
        } else if self.end_marker_time.take_if(|time| *time <= now).is_some() {
            self.log.mark_end()
        } else {
            Ok(())
        };
        if let Err(error) = result {
            self.halt_node(error, outbox);
        }
        self.end_marker_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ordering::{START_TIME, create_context};
    use qcx_protocol::OperatorId;
    use qcx_storage::{MemoryDisk, WriteAheadLog};

    #[test]
    fn record_is_confirmed_after_one_fsync_and_only_an_idle_log_is_marked() {
        let (context, disk) = (create_context(OperatorId::ALL[0]), Arc::new(MemoryDisk::new()));
        let log = WriteAheadLog::reset(disk.clone()).unwrap();
        let mut writer = WalWriter::new(&context, log, disk.clone(), 0);
        let (start_count, mut now, mut outbox) = (disk.get_sync_count(), START_TIME, Vec::new());
        for sequence in 1..=3 {
            now = now + END_MARKER_DELAY / 2;
            assert_eq!(writer.poll(now, &mut outbox).is_some(), sequence > 1);
            let record = Box::new(WalRecord::new(None, Certificates::genesis(context.group)));
            writer.handle(WalInput::Append { sequence, record }, now, &mut outbox);
            assert_eq!(writer.poll(now, &mut outbox), Some(now + END_MARKER_DELAY));
            assert_eq!(outbox.len() as u64, sequence);
            assert_eq!(disk.get_sync_count(), start_count + sequence);
        }
        assert_eq!(writer.poll(now + END_MARKER_DELAY, &mut outbox), None);
        assert_eq!(disk.get_sync_count(), start_count + 4);
    }
}
