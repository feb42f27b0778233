//! Fetches single updates of account feeds from history.

use super::context::Context;
use super::lookups::{LookupTarget, MissReports};
use super::{CertifiedUpdate, ClientCore, FeedId, InputError, Origin};
use qcx_protocol::Timestamp;
use qcx_protocol::message::{FeedRange, FeedReader, Lookup};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A feed and an index in it.
pub(crate) type UpdateId = (FeedId, u64);
type UpdateResult = (UpdateId, Result<Arc<CertifiedUpdate>, UpdateFailure>);

#[derive(Clone, Copy)]
pub(crate) enum UpdateFailure {
    Timeout,
    Pruned,
}

#[derive(Default)]
pub(super) struct UpdateLookups {
    deadlines: BTreeMap<UpdateId, Timestamp>,
    results: Vec<UpdateResult>,
}

pub(super) fn create_update_lookup(context: &Context, origin: Origin, index: u64) -> Lookup {
    let Origin { shard, account, key } = origin;
    let reader = Some(FeedReader { account, key: context.sessions.get_key(key).public_key() });
    Lookup::Feeds(vec![FeedRange { shard, reader, first_index: index, last_index: index }])
}

impl ClientCore {
    /// Concurrent lookups of one update have one result, by the earliest of their deadlines.
    pub(crate) fn look_up_update(
        &mut self,
        origin @ Origin { shard, account, key }: Origin,
        index: u64,
        deadline: Timestamp,
    ) -> Result<UpdateId, InputError> {
        self.log_in(key, shard)?;
        let id = (FeedId::Account(shard, account), index);
        let earliest = self.update_lookups.deadlines.entry(id).or_insert_with(|| {
            let lookup = Some(create_update_lookup(&self.context, origin, index));
            self.lookups.start_lookup(&mut self.context, LookupTarget::Update(id), lookup);
            deadline
        });
        *earliest = deadline.min(*earliest);
        Ok(id)
    }

    pub(crate) fn has_update_results(&self) -> bool {
        !self.update_lookups.results.is_empty()
    }

    pub(crate) fn take_update_results(&mut self) -> Vec<UpdateResult> {
        std::mem::take(&mut self.update_lookups.results)
    }

    pub(super) fn complete_update_lookup(&mut self, id: UpdateId, update: &Arc<CertifiedUpdate>) {
        self.end_update_lookup(id, Ok(update));
    }

    pub(super) fn on_update_missing(&mut self, id: UpdateId, reports: MissReports) {
        if reports.is_pruned {
            self.end_update_lookup(id, Err(UpdateFailure::Pruned));
        }
    }

    fn end_update_lookup(
        &mut self,
        id: UpdateId,
        result: Result<&Arc<CertifiedUpdate>, UpdateFailure>,
    ) {
        if self.update_lookups.deadlines.remove(&id).is_some() {
            self.lookups.cancel_lookup(LookupTarget::Update(id));
            self.update_lookups.results.push((id, result.cloned()));
        }
    }

    pub(super) fn time_out_update_lookups(&mut self) {
        let UpdateLookups { deadlines, results } = &mut self.update_lookups;
        for (id, _) in deadlines.extract_if(.., |_, deadline| *deadline <= self.context.now) {
            self.lookups.cancel_lookup(LookupTarget::Update(id));
            results.push((id, Err(UpdateFailure::Timeout)));
        }
    }
}
