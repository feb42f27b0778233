//! Allocates event numbers, and remembers which of them have not been submitted.

use qcx_protocol::OrderNumber;
use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

/// A forgotten number is treated like one that the caller chose.
const MAX_UNSUBMITTED_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct NumberAllocator {
    last_number: u64,
    unsubmitted: BTreeSet<OrderNumber>,
}

impl NumberAllocator {
    pub fn allocate_number(&mut self) -> OrderNumber {
        let time = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        self.last_number = self.last_number.max(time) + 1;
        if self.unsubmitted.len() == MAX_UNSUBMITTED_COUNT {
            self.unsubmitted.pop_first();
        }
        self.unsubmitted.insert(OrderNumber(self.last_number));
        OrderNumber(self.last_number)
    }

    pub fn is_unsubmitted(&self, number: OrderNumber) -> bool {
        self.unsubmitted.contains(&number)
    }

    /// Returns whether this is the first submission of a number from `allocate_number`.
    pub fn record_submission(&mut self, number: OrderNumber) -> bool {
        self.unsubmitted.remove(&number)
    }
}
