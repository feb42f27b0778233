//! The uses of each client order ID. A shard executes an ID at most once, so an ID has at most one
//! record for each shard.

use super::command::{Command, OrderReference, Request, check_client_order_id};
use super::keys::Key;
use super::label::is_part_id;
use super::report::{Completion, iter_event_reports, summarize_reports};
use super::state::*;
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
use crate::values::{OrderId, ReceiptId};
use qcx_client::MarketDirectory;
use qcx_protocol::event::Order;
use qcx_protocol::{OrderNumber, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct IdRecord {
    /// The shard whose feed has the ID.
    pub shard: ShardId,
    pub usage: IdUsage,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum IdUsage {
    Executed(StoredRequest),
    /// The request is older than the retention period.
    Pruned {
        order_id: Option<OrderId>,
        receipt_id: Option<ReceiptId>,
    },
    /// The ID belongs to a request in this other shard.
    ReservedFor(ShardId),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredRequest {
    pub fingerprint: u64,
    pub number: OrderNumber,
    /// The order that the request placed, cancelled or reduced.
    pub order_id: Option<OrderId>,
    pub receipt_id: ReceiptId,
}

impl IdRecord {
    pub fn get_order_id(&self) -> Option<OrderId> {
        match self.usage {
            IdUsage::Executed(StoredRequest { order_id, .. })
            | IdUsage::Pruned { order_id, .. } => order_id,
            IdUsage::ReservedFor(_) => None,
        }
    }

    pub fn get_receipt_id(&self) -> Option<ReceiptId> {
        match self.usage {
            IdUsage::Executed(request) => Some(request.receipt_id),
            IdUsage::Pruned { receipt_id, .. } => receipt_id,
            IdUsage::ReservedFor(_) => None,
        }
    }

    pub fn has_command(&self, command: &Command) -> bool {
        matches!(self.usage, IdUsage::Executed(request) if command.has_fingerprint(request.fingerprint))
    }

    pub fn is_reserved_for(&self, shard: ShardId) -> bool {
        matches!(self.usage, IdUsage::ReservedFor(other) if other == shard)
    }
}

impl State {
    pub fn list_id_records(&mut self, id: &str) -> Result<Vec<IdRecord>, StoreError> {
        Ok(self.store.get(Key::IdRecords(self.account, id))?.unwrap_or_default())
    }

    pub fn find_id_record(
        &mut self,
        id: &str,
        shard: ShardId,
    ) -> Result<Option<IdRecord>, StoreError> {
        Ok(self.list_id_records(id)?.into_iter().find(|record| record.shard == shard))
    }

    /// Replaces any record of `id` in `record.shard`.
    pub fn save_id_record(&mut self, id: &str, record: IdRecord) -> Result<(), StoreError> {
        let mut records = self.list_id_records(id)?;
        records.retain(|other| other.shard != record.shard);
        records.push(record);
        self.store.insert(Key::IdRecords(self.account, id), &records);
        Ok(())
    }

    /// Returns the final answer to `request` if the cache proves that it never executes again.
    pub fn find_original_result(
        &mut self,
        directory: &MarketDirectory,
        request: &Request,
    ) -> Option<ApiResult<Completion>> {
        self.recognize_repetition(directory, request).transpose()
    }

    fn recognize_repetition(
        &mut self,
        directory: &MarketDirectory,
        request: &Request,
    ) -> ApiResult<Option<Completion>> {
        let Some(id) = &request.client_order_id else { return Ok(None) };
        let records = self.list_id_records(id)?;
        if records.is_empty() {
            return self.check_mass_cancel_not_ended(request).map(|()| None);
        }
        let shard = self.find_request_shard(directory, request).ok().flatten();
        // Only `pair` tells apart two equal changes whose targets are in different shards.
        let is_scoped =
            request.command.get_target_client_order_id().is_some() && request.get_pair().is_some();
        let mut originals = records.iter().filter(|record| {
            record.has_command(&request.command) && (!is_scoped || Some(record.shard) == shard)
        });
        let record = match (originals.next(), originals.next()) {
            (Some(_), Some(_)) if request.get_pair().is_none() => {
                let cause = "equal requests have executed in several shards, so add its pair";
                return Err(describe_unknown_outcome(cause));
            }
            (Some(record), _) => Some(record),
            (None, _) => records.iter().find(|record| Some(record.shard) == shard),
        };
        match record {
            None => self.check_mass_cancel_not_ended(request).map(|()| None),
            Some(&IdRecord { usage: IdUsage::Pruned { receipt_id, .. }, .. }) => {
                Err(describe_expired_request(id, receipt_id))
            }
            Some(record @ IdRecord { usage: IdUsage::Executed(stored), .. })
                if record.has_command(&request.command) =>
            {
                mark_duplicate(self.load_outcome(id, stored)).map(Some)
            }
            Some(_) => Err(describe_conflict(id)),
        }
    }

    pub fn load_outcome(&mut self, id: &str, stored: &StoredRequest) -> ApiResult<Completion> {
        let update = match self.load_stored_update(stored.receipt_id) {
            Err(StoreError::Pruned(_)) => {
                return Err(describe_expired_request(id, Some(stored.receipt_id)));
            }
            result => result?,
        };
        let found = iter_event_reports(&update).find(|(id, _)| id.number == stored.number);
        summarize_reports(update.receipt_id, found.ok_or(StoreError::MissingRecord)?.1)
    }

    /// Fails if the cache shows that another shard has used `id` for a different request. A
    /// gateway that has not read that shard can still execute `command` in `shard`.
    pub fn check_other_shards(
        &mut self,
        id: &str,
        shard: ShardId,
        command: &Command,
    ) -> ApiResult<()> {
        let is_mass_cancel = matches!(command, Command::MassCancelStart { .. });
        let is_same_request = |record: &IdRecord| {
            record.is_reserved_for(shard)
                || (is_mass_cancel
                    && record.has_command(&Command::MassCancelStart { shard: record.shard }))
        };
        if is_part_id(id) || self.list_id_records(id)?.iter().all(is_same_request) {
            return Ok(());
        }
        Err(describe_conflict(id))
    }

    /// Returns `None` if the directory lacks the request's pair, or the cache lacks its target.
    pub fn find_request_shard(
        &mut self,
        directory: &MarketDirectory,
        request: &Request,
    ) -> ApiResult<Option<ShardId>> {
        match (request.command.get_shard(), request.get_pair(), request.command.get_target()) {
            (Some(shard), ..) => Ok(Some(shard)),
            (_, Some(name), _) => Ok(directory.find_pair(name).ok().map(|pair| pair.shard)),
            (_, _, Some(target)) => self.find_order_shard(target),
            _ => Ok(None),
        }
    }

    /// Fails if `reference` names an order in each of several shards.
    pub fn find_order_shard(&mut self, reference: &OrderReference) -> ApiResult<Option<ShardId>> {
        let id = match reference {
            OrderReference::OrderId(id) => return Ok(Some(id.shard)),
            OrderReference::ClientOrderId(id) => id,
        };
        check_client_order_id(id)?;
        let records = self.list_id_records(id)?;
        let mut order_ids = records.iter().filter_map(IdRecord::get_order_id);
        match (order_ids.next(), order_ids.next()) {
            (Some(_), Some(_)) => Err(ErrorCode::ClientOrderIdConflict
                .with_message(format!("several shards have an order client:{id}; pass its pair"))),
            (order_id, _) => Ok(order_id.map(|id| id.shard)),
        }
    }

    /// The client order ID of a cancellation names its target. Also returns the order's terms
    /// if it is a draft.
    pub fn resolve_reference(
        &mut self,
        reference: &OrderReference,
        shard: ShardId,
    ) -> ApiResult<(OrderId, Option<Order>)> {
        let id = match reference {
            OrderReference::OrderId(id) => return Ok((*id, None)),
            OrderReference::ClientOrderId(id) => id,
        };
        check_client_order_id(id)?;
        let order = match self.find_id_record(id, shard)? {
            Some(record) => record.get_order_id().map(|id| (id, None)),
            None => self.draft_ids.get(id).and_then(|id| self.drafts[id].order),
        };
        order.ok_or_else(|| describe_unknown_order(reference))
    }

    /// Fails with `Expired` if order `id`, which the store lacks, may have been pruned.
    pub fn check_not_pruned(&mut self, reference: &OrderReference, id: OrderId) -> ApiResult<()> {
        if let OrderReference::ClientOrderId(client_order_id) = reference {
            return self.check_request_not_pruned(client_order_id, id);
        }
        if self.store.get(Key::PrunedOrderNumber(self.account, id.shard))? < Some(id.number.0) {
            return Ok(());
        }
        Err(ErrorCode::Expired.with_message(format!(
            "order {id} is not open, and may have closed more than history_retention_s ago"
        )))
    }

    fn check_request_not_pruned(&mut self, client_order_id: &str, id: OrderId) -> ApiResult<()> {
        let usage = self.find_id_record(client_order_id, id.shard)?.map(|record| record.usage);
        let receipt_id = match usage {
            Some(IdUsage::Pruned { receipt_id, .. }) => receipt_id,
            Some(IdUsage::Executed(StoredRequest { receipt_id, .. }))
                if self.may_have_reported(receipt_id, id)? =>
            {
                Some(receipt_id)
            }
            _ => return Ok(()),
        };
        Err(ApiError { duplicate: false, ..describe_expired_request(client_order_id, receipt_id) })
    }

    fn may_have_reported(&mut self, update: ReceiptId, id: OrderId) -> Result<bool, StoreError> {
        match self.load_stored_update(update) {
            Err(StoreError::Pruned(_)) => Ok(true),
            update => Ok(update?
                .reports
                .iter()
                .flat_map(|report| &report.order)
                .any(|order| order.order_id == id)),
        }
    }
}
