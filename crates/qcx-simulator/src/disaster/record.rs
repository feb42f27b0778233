//! Compares the clients' receipts with the history after a recovery.

use crate::checker::require;
use crate::{Check, Simulation, Violation};
use qcx_operations::recovery::Plan;
use qcx_protocol::event::Action;
use qcx_protocol::header::Header;
use qcx_protocol::outcome::{AccountUpdate, Leaf, Outcome, Record};
use qcx_protocol::receipt::Receipt;
use qcx_protocol::{AccountId, Sequence, ShardId, codec};
use qcx_replica::history::decode_batch;
use qcx_storage::HistoryStore;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

type Executions = BTreeMap<(ShardId, Sequence), (AccountId, Record)>;

/// The receipts of all clients, by the recoveries' promises about them.
#[derive(Default)]
pub(super) struct ReceiptRecord {
    /// The headers above the surviving height of a plan that said so.
    forfeited_headers: Vec<Header>,
}

fn list_executions(
    update: AccountUpdate,
) -> impl Iterator<Item = ((ShardId, Sequence), (AccountId, Record))> {
    update.records.into_iter().filter_map(move |record| match record {
        Record::Executed { sequence, .. } => {
            Some(((update.shard, sequence), (update.account, record)))
        }
        _ => None,
    })
}

impl Simulation {
    pub(super) fn list_receipts(&self) -> impl Iterator<Item = Receipt> {
        let records = self.clients.iter().flat_map(|client| &client.submissions);
        records.filter_map(|record| Some(record.result.as_ref()?.as_ref().ok()?.to_receipt()))
    }

    /// Reads the history of each group. Its nodes must have converged.
    fn read_executions(&self) -> Result<Executions, Violation> {
        let mut executions = Executions::new();
        for group in self.list_groups() {
            let node = self
                .nodes
                .iter()
                .find(|node| node.context.group == group)
                .expect("the group has nodes");
            let describe_error = |error: &dyn std::fmt::Display| Violation {
                check: Check::Durability,
                description: format!("the history of group {group} is unreadable: {error}"),
            };
            let store = HistoryStore::open_read_only(Arc::new(node.disk.copy_contents()))
                .map_err(|error| describe_error(&error))?;
            for height in 1..=store.get_last_height() {
                let record = store.read_record(height).map_err(|error| describe_error(&error))?;
                let batch = decode_batch(&record.unwrap_or_default())
                    .map_err(|error| describe_error(&error))?;
                for leaf in &batch.leaves {
                    let Ok(Leaf::Account(update)) = codec::decode(leaf) else { continue };
                    executions.extend(list_executions(update));
                }
            }
        }
        Ok(executions)
    }
}

impl ReceiptRecord {
    /// Records which of the clients' present receipts `plan` says may be lost.
    pub fn record_plan(&mut self, simulation: &Simulation, plan: &Plan) {
        let groups = simulation.list_groups().into_iter();
        let proposals = BTreeMap::from_iter(
            groups.filter_map(|group| Some((group, plan.propose_anchor(group)?))),
        );
        let headers = simulation.list_receipts().map(|receipt| receipt.certificate.header);
        self.forfeited_headers.extend(headers.filter(|header| {
            let proposal = &proposals[&header.group];
            proposal.may_lose_receipts && header.height > proposal.surviving_height
        }));
    }

    /// Each receipt is in history, or a plan gave it up and no other event has its sequence number.
    /// Each credit has its own debit.
    pub fn check_history(&self, simulation: &mut Simulation) -> Result<(), Violation> {
        let (executions, mut lost_count) = (simulation.read_executions()?, 0);
        for Receipt { update, certificate, .. } in simulation.list_receipts() {
            for (id, execution) in list_executions(update) {
                let (stored, header) = (executions.get(&id), certificate.header);
                require!(
                    stored.is_none_or(|stored| *stored == execution),
                    Agreement,
                    "{id:?} was {execution:?}, and is now {stored:?}"
                );
                require!(
                    stored.is_some() || self.forfeited_headers.contains(&header),
                    Durability,
                    "no plan reported the loss of {execution:?} in {header:?}"
                );
                lost_count += u64::from(stored.is_none());
            }
        }
        let mut credited_debits = BTreeSet::new();
        for (&(shard, _), (account, record)) in &executions {
            let Record::Executed { event, outcome: Outcome::Applied, .. } = record else {
                continue;
            };
            let (Action::TransferIn(proof) | Action::ApprovedTransferIn(proof)) = &event.action
            else {
                continue;
            };
            let id = (proof.source, proof.sequence);
            let transfer = Action::TransferOut {
                destination: shard,
                asset: proof.asset,
                amount: proof.amount,
            };
            let has_debit = matches!(
                executions.get(&id),
                Some((owner, Record::Executed { event, outcome: Outcome::TransferredOut { .. }, .. }))
                    if owner == account && event.action == transfer
            );
            require!(
                has_debit && credited_debits.insert(id),
                Conservation,
                "{proof:?} is credited without a debit"
            );
        }
        simulation.statistics.add_count("lost receipts", lost_count);
        simulation.statistics.add_count("credited transfers", credited_debits.len() as u64);
        Ok(())
    }
}
