//! Writes and restores write-ahead log records, and sends the statements that they cover.

use super::{Consensus, ConsensusEvent, Dependencies, Environment};
use crate::ReplicaInput;
use crate::ordering::safety_rules::{RecordHeader, Resumption};
use crate::ordering::{Heartbeat, OrderingMessage};
use crate::wal_writer::{SyncedSequence, WalRecord};
use qcx_consensus::{BlockId, Pacemaker};
use qcx_protocol::{OperatorId, Timestamp};
use qcx_sequencer::Sequencer;

impl Consensus {
    pub fn restore_record(&mut self, env: &Environment, sequence: u64, record: &WalRecord) {
        for block in &record.blocks {
            self.tree.insert_block(block.compute_id(), block.clone()).wal_sequence = Some(sequence);
        }
        let highest = [&record.certificates.high_qc, &record.certificates.commit_qc];
        for qc in record.parent_certificates.iter().chain(highest) {
            self.tree.insert_certificate(qc.clone());
        }
        self.pacemaker = Pacemaker::new(env.group, env.operator, record.certificates.clone());
        self.safety.restore_state(sequence, record.voting);
    }

    /// The highest clock floor that committing the write-ahead log's blocks can give `sequencer`.
    pub fn compute_written_clock_floor(&self, sequencer: &Sequencer) -> Timestamp {
        let leaves = self.tree.list_written_leaves().into_iter();
        let floors = leaves.map(|leaf| {
            let (mut sequencer, path) = (sequencer.clone(), self.tree.find_path(leaf));
            for stored in path.into_iter().flatten().filter_map(|id| self.tree.get_block(id)) {
                stored.block.apply_to_sequencer(&mut sequencer);
            }
            sequencer.get_clock_floor()
        });
        floors.max().unwrap_or_default()
    }

    /// Writes the voting state and the unwritten requests.
    pub fn write_state(&mut self, dependencies: &mut Dependencies) {
        let header = self.safety.begin_record(self.pacemaker.view());
        self.write_record(dependencies, header, self.tree.root());
    }

    /// Writes the blocks of `path`, which starts after the root, unless the log holds them all.
    pub fn write_blocks(&mut self, dependencies: &mut Dependencies, path: &[BlockId]) {
        let is_unwritten = |id: &&BlockId| {
            self.tree.get_block(**id).is_some_and(|stored| stored.wal_sequence.is_none())
        };
        if let Some(&last_block) = path.iter().rfind(is_unwritten) {
            let header = self.safety.begin_record(self.pacemaker.view());
            self.write_record(dependencies, header, last_block);
        }
    }

    /// Writes `header`, the unwritten requests and the unwritten blocks up to `last_block`.
    pub(super) fn write_record(
        &mut self,
        Dependencies { env, health, store, .. }: &mut Dependencies,
        header: RecordHeader,
        last_block: BlockId,
    ) {
        let mut record = WalRecord::new(None, self.pacemaker.certificates().clone());
        record.evidence = health.copy_evidence_for_record();
        record.requests = store.take_unwritten_requests(header.sequence());
        for id in self.tree.find_path(last_block).unwrap_or_default() {
            if let Some(block) = self.tree.assign_wal_sequence(id, header.sequence()) {
                record.parent_certificates.extend(self.tree.get_certificate(block.parent).cloned());
                record.blocks.push(block);
            }
        }
        env.deliver_input(ReplicaInput::Wal(header.into_input(record)));
    }

    pub fn send_durable_statements(
        &mut self,
        Dependencies { env, health, logs, .. }: &mut Dependencies,
        synced: SyncedSequence,
    ) {
        while let Some(message) = self.safety.sign_durable_statement(synced) {
            if let OrderingMessage::OrderVote { block, .. } = message {
                self.events.push_back(ConsensusEvent::OrderVoteSent(block));
            } else {
                logs.flush_own_log(env, health);
            }
            self.publish_statement(env, health, message);
        }
    }

    /// Returns whether `heartbeat` proves that this replica's write-ahead log was rolled back. The
    /// caller must then call `write_state`, so that the replica also rejoins after a restart.
    #[must_use]
    pub fn record_restart_answer(
        &mut self,
        env: &Environment,
        sender: OperatorId,
        heartbeat: &Heartbeat,
    ) -> bool {
        self.safety.record_answer(env.committees().latest(), sender, heartbeat)
    }

    pub fn poll_resumption_safety(&mut self, env: &Environment) -> bool {
        self.safety.poll_resumption_safety(&self.pacemaker, env.committees().epoch())
    }

    pub fn try_resume_voting(
        &mut self,
        dependencies: &mut Dependencies,
        is_caught_up: bool,
    ) -> Option<Resumption> {
        let epoch = dependencies.env.committees().epoch();
        let resumption = self.safety.try_resume_voting(&self.pacemaker, epoch, is_caught_up)?;
        if resumption == Resumption::Rejoined {
            let header = self.safety.begin_record(self.pacemaker.view());
            self.write_record(dependencies, header, self.pacemaker.high_qc().block());
        }
        self.enter_current_view(dependencies.env, dependencies.health);
        Some(resumption)
    }
}
