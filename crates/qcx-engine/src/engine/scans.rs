//! Meters and limits the checks of an order against its book.

use super::ShardEngine;
use crate::book::{BookSide, IndexSettings, OrderSlot};
use crate::matching::{BookCheck, Scan, Taker};
use crate::metering::{INDEX_BUILD_WORK_PER_ORDER, INDEX_SEARCH_WORK, WorkUnits};
use qcx_protocol::Sequence;
use qcx_protocol::capability::Capability;
use qcx_protocol::outcome::RejectReason;

impl ShardEngine {
    /// Checks `taker`, which can spend `available`, as if the order in `target_slot` were cancelled.
    #[inline]
    pub(super) fn check_against_book(
        &mut self,
        taker: &Taker,
        target_slot: Option<OrderSlot>,
        available: u128,
    ) -> Result<(), RejectReason> {
        let (scan, is_exact) = (Scan::default(), self.has_capability(Capability::ExactFillOrKill));
        let check = self.create_check(taker, target_slot, available);
        let mut result = check.check_with_scan(&scan, || self.get_scan_limit(taker), is_exact);
        self.meter.add_work(scan.visit_count());
        if result == Err(RejectReason::ScanLimitExceeded)
            && self.has_capability(Capability::DepthIndex)
        {
            result = self.check_against_index(taker, target_slot, available);
        }
        result.inspect_err(|_| self.charge_rejected_scan(taker, scan.visit_count()))
    }

    #[inline]
    fn create_check<'a>(
        &'a self,
        taker: &'a Taker,
        target_slot: Option<OrderSlot>,
        available: u128,
    ) -> BookCheck<'a> {
        let target =
            target_slot.map(|slot| self.books.get_order(slot)).filter(|order| order.is_in_level());
        BookCheck { books: &self.books, taker, target, available }
    }

    fn get_scan_limit(&self, taker: &Taker) -> WorkUnits {
        if self.has_capability(Capability::DepthIndex) {
            return match self.get_index_expiry((taker.market, taker.order.side.opposite())) {
                Some(_) => INDEX_SEARCH_WORK,
                None => self.scans.unindexed_budget.get_balance(self.sequence),
            };
        }
        if !self.has_capability(Capability::ScanLimit) {
            return WorkUnits::MAX;
        }
        let account_budget = self.accounts[taker.account].settings.scan_budget;
        let shard_balance = self.scans.shard_budget.get_balance(self.sequence);
        account_budget.get_balance(self.sequence).min(shard_balance)
    }

    fn charge_rejected_scan(&mut self, taker: &Taker, work: WorkUnits) {
        if work == 0 {
            return;
        }
        self.meter.record_rejected_scan(self.accounts[taker.account].id, work);
        if self.has_capability(Capability::DepthIndex) {
            self.scans.unindexed_budget.spend_work(work, self.sequence);
        } else if self.has_capability(Capability::ScanLimit) {
            let settings = self.accounts[taker.account].settings_mut();
            settings.scan_budget.spend_work(work, self.sequence);
            self.scans.shard_budget.spend_work(work, self.sequence);
        }
    }

    fn get_index_expiry(&self, side: BookSide) -> Option<Sequence> {
        let expires_at = self.scans.index_expiries.get(&side);
        expires_at.copied().filter(|&expires_at| self.sequence <= expires_at)
    }

    /// Meters the build of an index first, so that the group's other shards do not wait for it.
    fn start_index(&mut self, (market, side): BookSide) -> Sequence {
        for _ in self.books.list_orders(market, side, None) {
            self.meter.add_work(INDEX_BUILD_WORK_PER_ORDER);
        }
        // With this lifetime, the builds of all sides together read about one order per event.
        let expires_at = self.sequence + u64::from(self.books.slots.len());
        self.scans.index_expiries.insert((market, side), expires_at);
        expires_at
    }

    #[cold]
    fn check_against_index(
        &mut self,
        taker: &Taker,
        target_slot: Option<OrderSlot>,
        available: u128,
    ) -> Result<(), RejectReason> {
        let side = (taker.market, taker.order.side.opposite());
        let expires_at = self.get_index_expiry(side).unwrap_or_else(|| self.start_index(side));
        self.meter.add_work(INDEX_SEARCH_WORK);
        let settings = IndexSettings { taker_fee_ppm: taker.fee_ppm, expires_at };
        self.books.ensure_depth_index(side, taker.units, settings);
        let check = self.create_check(taker, target_slot, available);
        check.check_with_index(self.books.get_depth_index(side))
    }
}
