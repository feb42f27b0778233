//! Answers a repetition whose outcome is past the retention period, from the venue's history.

use super::command::{Command, Request};
use super::entry::OrderEntry;
use super::label::{Label, Purpose};
use super::report::{Completion, iter_event_reports, summarize_reports};
use super::state::{State, describe_conflict, describe_unknown_outcome, mark_duplicate};
use super::tracker::Tracker;
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::values::{ReceiptId, Time};
use qcx_client::ClientError;
use qcx_protocol::AccountId;
use qcx_protocol::outcome::Record;
use std::sync::Arc;

/// Returns the update that has the outcome of `request`, if `error` says that the cache lacks it.
pub fn find_old_outcome(request: &Request, error: &ApiError) -> Option<ReceiptId> {
    // A mass cancel of all pairs keeps its own outcome.
    let is_step = matches!(
        request.command,
        Command::MassCancelStart { .. }
            | Command::MassCancelPart { .. }
            | Command::MassCancelEnd { .. }
    );
    error.receipt_id.filter(|_| error.code == ErrorCode::Expired && error.duplicate && !is_step)
}

impl OrderEntry {
    /// Returns `expiry` if the venue has pruned the outcome too, or if its event has no tag.
    pub(super) async fn fetch_old_outcome(
        self: Arc<Self>,
        account: AccountId,
        request: Request,
        receipt_id: ReceiptId,
        expiry: ApiError,
    ) -> ApiResult<Completion> {
        let id = request.client_order_id.as_deref().unwrap_or_default();
        let fetch_update = async |index| {
            let result = self.get_account(account).get_update(receipt_id.shard, index).await;
            result.map_err(|error| match error {
                ClientError::PrunedUpdate(_) => expiry.clone(),
                error => describe_unknown_outcome(error),
            })
        };
        let certified = fetch_update(receipt_id.feed_index).await?;
        let mut records = select_records(&certified.update.records, id);
        if records.is_none() && receipt_id.feed_index > 1 {
            // An update can end between a tag and its event.
            let previous = fetch_update(receipt_id.feed_index - 1).await?;
            let both = [&previous.update.records[..], &certified.update.records].concat();
            records = select_records(&both, id);
        }
        let (label, records) = records.ok_or_else(|| expiry.clone())?;
        if !label.fingerprint.is_some_and(|value| request.command.has_fingerprint(value)) {
            return Err(describe_conflict(id));
        }
        // Nothing commits this state.
        let (mut state, directory) =
            (State::open_committed(&self.database, account), self.sdk.get_directory());
        let (time, header_time) = (Time(certified.time()), Time(certified.header().time));
        let mut tracker = Tracker::new(&mut state, &directory, receipt_id, time, header_time);
        if let Some(fills) = tracker.list_fills_of_change(&records[1]) {
            let (order, cancelled_count) = (None, None);
            return Ok(Completion { order, fills, cancelled_count, receipt_id, duplicate: true });
        }
        tracker.apply_records(&records)?;
        let (_, reports) = iter_event_reports(&tracker.update).next().ok_or(expiry)?;
        mark_duplicate(summarize_reports(receipt_id, reports))
    }
}

/// Returns the label of the event that has the client order ID `id`, and that event's records: its
/// tag, its execution, and any cancellation of its remainder.
fn select_records(records: &[Record], id: &str) -> Option<(Label, Vec<Record>)> {
    let (tag_index, number, label) = records.iter().enumerate().find_map(|(index, record)| {
        let Record::Tagged { number, event_tag, .. } = record else { return None };
        let label = Label::from_tag(Some(event_tag).filter(|tag| tag.id == id)?)?;
        let is_standalone =
            matches!(label.purpose, Some(Purpose::Reservation { .. } | Purpose::Import(_)));
        (!is_standalone).then_some((index, *number, label))
    })?;
    let mut later = records[tag_index..].iter().skip_while(
        |record| !matches!(record, Record::Executed { event, .. } if event.number == number),
    );
    let mut selected = vec![records[tag_index].clone(), later.next()?.clone()];
    selected
        .extend(later.next().filter(|next| matches!(next, Record::RemainderCancelled(_))).cloned());
    Some((label, selected))
}
