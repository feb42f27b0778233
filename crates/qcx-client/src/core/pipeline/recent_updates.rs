//! The latest updates of a pipeline that stayed busy. They hold the outcome of a number that was
//! resubmitted while in flight, which the nodes' history gets only several milliseconds later.

use crate::core::certificate::CertifiedUpdate;
use crate::core::types::EventId;
use qcx_protocol::outcome::Record;
use std::collections::VecDeque;
use std::sync::Arc;

const MAX_UPDATE_COUNT: usize = 8;
/// Keeps the cost of many duplicates linear in their number.
const MAX_SEARCHED_RECORDS: usize = 1024;

#[derive(Default)]
pub(in crate::core) struct RecentUpdates(VecDeque<Arc<CertifiedUpdate>>);

impl RecentUpdates {
    pub fn record_update(&mut self, certified: &Arc<CertifiedUpdate>) {
        if self.0.front().is_none_or(|latest| !Arc::ptr_eq(latest, certified)) {
            self.0.truncate(MAX_UPDATE_COUNT - 1);
            self.0.push_front(certified.clone());
        }
    }

    /// Returns the update and the index of the record in which `id` executed.
    pub fn find_outcome(&self, id: EventId) -> Option<(Arc<CertifiedUpdate>, usize)> {
        let records = self.0.iter().flat_map(|certified| {
            certified.update.records.iter().enumerate().rev().map(move |entry| (certified, entry))
        });
        records.take(MAX_SEARCHED_RECORDS).find_map(|(certified, (index, record))| {
            let Record::Executed { event, .. } = record else { return None };
            (event.number == id.number && event.action.authorizer() == id.space.authorizer)
                .then(|| (certified.clone(), index))
        })
    }
}
