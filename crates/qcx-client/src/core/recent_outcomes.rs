//! The latest updates that completed a submission, in which a resubmitted number's outcome is sought
//! before the nodes' history. History gets an outcome several milliseconds after the client, and a
//! lookup costs a node more than an order. See journal/resubmissions.md.

use super::certificate::CertifiedUpdate;
use super::types::{EventId, KeyId, NumberSpace};
use qcx_protocol::Epoch;
use qcx_protocol::outcome::Record;
use qcx_protocol::prefetch::prefetch;
use std::collections::VecDeque;
use std::sync::Arc;

/// Bounds both the memory and the time of one search.
const MAX_RECORD_COUNT: usize = 1024;
const PREFETCH_DISTANCE: usize = 2;

#[derive(Default)]
pub(super) struct RecentOutcomes {
    /// A client that never resubmits keeps no update.
    is_enabled: bool,
    /// Oldest first, each with the key of the submission that it completed, and its `count_records`.
    updates: VecDeque<(NumberSpace, KeyId, usize, Arc<CertifiedUpdate>)>,
    record_count: usize,
}

/// A fill takes about as much memory as a record.
fn count_records(certified: &CertifiedUpdate) -> usize {
    certified.update.records.len() + certified.iter_trades().take(MAX_RECORD_COUNT).count()
}

impl RecentOutcomes {
    pub fn record_update(
        &mut self,
        space: NumberSpace,
        key: KeyId,
        certified: &Arc<CertifiedUpdate>,
    ) {
        let is_latest = |(.., latest): &(_, _, _, _)| Arc::ptr_eq(latest, certified);
        if !self.is_enabled
            || self.updates.back().is_some_and(is_latest)
            || certified.update.records.len() > MAX_RECORD_COUNT
        {
            return;
        }
        let record_count = count_records(certified);
        self.updates.push_back((space, key, record_count, certified.clone()));
        self.record_count += record_count;
        while let Some((.., oldest_count, _)) =
            self.updates.pop_front_if(|_| self.record_count > MAX_RECORD_COUNT)
        {
            self.record_count -= oldest_count;
            self.prefetch_oldest_updates();
        }
    }

    /// An update has left the cache by the time it is dropped. Each stage follows one pointer.
    fn prefetch_oldest_updates(&self) {
        if let (Some((.., nearer)), Some((.., farther))) =
            (self.updates.get(PREFETCH_DISTANCE), self.updates.get(2 * PREFETCH_DISTANCE))
        {
            prefetch::<CertifiedUpdate>(farther);
            nearer.update.records.first().into_iter().for_each(prefetch);
            nearer.proof.siblings.first().into_iter().for_each(prefetch);
        }
    }

    /// Returns the update and the index of the record in which `id` executed, if `key` has received it.
    /// `epoch` is that of the proof that the number is used: a disaster recovery starts a new epoch,
    /// and can replace an earlier outcome.
    pub fn find_outcome(
        &mut self,
        id: EventId,
        key: KeyId,
        epoch: Epoch,
    ) -> Option<(Arc<CertifiedUpdate>, usize)> {
        self.is_enabled = true;
        let is_outcome = |record: &Record| {
            matches!(record, Record::Executed { event, .. }
                if event.number == id.number && event.action.authorizer() == id.space.authorizer)
        };
        let mut updates = self.updates.iter().rev().filter(|(space, recipient, _, certified)| {
            (*space, *recipient) == (id.space, key) && certified.header().epoch == epoch
        });
        updates.find_map(|(.., certified)| {
            Some((certified.clone(), certified.update.records.iter().position(is_outcome)?))
        })
    }
}
