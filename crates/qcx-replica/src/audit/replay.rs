//! Orders and executes verified batches again, and compares the results with the certified ones.

use super::conservation::Supplies;
use super::{AuditError, AuditReport, Violation};
use crate::execution::GroupState;
use crate::history::BatchError;
use crate::verification::VerifiedBlock;
use qcx_consensus::BlockId;
use qcx_engine::{ShardSnapshot, Venue};
use qcx_protocol::header::Header;
use qcx_protocol::outcome::{Leaf, Outcome, Record};
use qcx_protocol::{CommitteeChain, Genesis, GroupId, codec};
use qcx_sequencer::{RequestKey, Sequencer};
use std::sync::Arc;

/// Summing all balances is too slow for every batch.
const EVENTS_PER_CONSERVATION_CHECK: u64 = 1_000_000;

pub struct Replay {
    venue: Arc<Venue>,
    last_block: BlockId,
    sequencer: Sequencer,
    state: GroupState,
    supplies: Supplies,
    unchecked_event_count: u64,
    report: AuditReport,
}

impl Replay {
    pub fn new(genesis: &Genesis, group: GroupId, state: GroupState) -> Result<Self, Violation> {
        Ok(Self {
            venue: Venue::new(genesis),
            last_block: BlockId::GENESIS,
            sequencer: Sequencer::default(),
            supplies: Supplies::from_holdings(state.iter_engines())?,
            state,
            unchecked_event_count: 0,
            report: AuditReport { group, ..AuditReport::default() },
        })
    }

    pub fn replay_batches(
        &mut self,
        batches: Vec<(Header, VerifiedBlock)>,
        committees: &CommitteeChain,
    ) -> Result<(), AuditError> {
        batches.into_iter().try_for_each(|(header, block)| {
            let result = self.replay_batch(header, block, committees);
            result.map_err(|violation| violation.into_error(header.height))
        })
    }

    fn replay_batch(
        &mut self,
        certified: Header,
        verified: VerifiedBlock,
        committees: &CommitteeChain,
    ) -> Result<(), Violation> {
        let block = verified.certified().clone();
        if block.block.parent != std::mem::replace(&mut self.last_block, block.certificate.block())
        {
            return Err(Violation::BrokenChain);
        }
        let fair_order = block.block.apply_to_sequencer(&mut self.sequencer);
        if !block.requests.iter().map(RequestKey::from).eq(fair_order) {
            return Err(Violation::UnfairOrder);
        }
        let committees =
            committees.list_committees(certified.epoch).map_err(BatchError::HeaderCertificate)?;
        let executed = self.state.execute_block(verified, committees, self.sequencer.horizon());
        if executed.header != certified {
            let (certified, replayed) = (Box::new(certified), Box::new(executed.header));
            return Err(Violation::WrongHeader { certified, replayed });
        }
        executed.leaves.iter().try_for_each(|leaf| self.record_leaf(leaf))?;
        self.report.request_count += block.requests.len() as u64;
        self.report.event_count += executed.event_count;
        self.unchecked_event_count += executed.event_count;
        if self.unchecked_event_count >= EVENTS_PER_CONSERVATION_CHECK {
            self.unchecked_event_count = 0;
            self.check_conservation()?;
        }
        Ok(())
    }

    /// Omits a lagging shard, whose balances are ahead of its certified leaves.
    fn check_conservation(&self) -> Result<(), Violation> {
        let engines = self.state.iter_engines();
        self.supplies
            .check_balances(engines.filter_map(|engine| self.state.find_engine(engine.shard())))
    }

    fn record_leaf(&mut self, leaf: &[u8]) -> Result<(), Violation> {
        let Leaf::Account(update) = codec::decode(leaf).map_err(BatchError::from)? else {
            return Ok(());
        };
        let engine =
            self.state.find_latest_engine(update.shard).expect("an engine produced the leaf");
        for record in &update.records {
            let Record::Executed { event, outcome, .. } = record else { continue };
            match outcome {
                Outcome::Placed { fills, .. } => self.report.fill_count += fills.len() as u64,
                Outcome::Rejected(_) => {}
                _ => self.supplies.record_action(engine, &event.action)?,
            }
        }
        Ok(())
    }

    pub fn finish_audit(self) -> Result<AuditReport, Violation> {
        self.check_conservation()?;
        for engine in self.state.iter_engines() {
            // Decoding checks the engine's invariants, such as that escrow covers each open order.
            ShardSnapshot::decode(&self.venue, &engine.create_snapshot().encode())?;
        }
        Ok(AuditReport {
            height: self.state.height(),
            header_digest: self.state.header().map(Header::compute_digest),
            supplies: self.supplies.list_supplies(),
            ..self.report
        })
    }
}
