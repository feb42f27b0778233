//! Tags, without the engine's bound on their retention.

use super::ReferenceShard;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::{Record, SkipCause};
use qcx_protocol::query::OrderStatus;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::*;

impl ReferenceShard {
    /// Records the tag of `event`, if it has one and its number is unused. Returns the tag's record
    /// and the event to pass to `execute_event`.
    pub fn record_tag(
        &mut self,
        account: AccountId,
        event: &Event,
    ) -> Result<(Option<Record>, Event), SkipCause> {
        let Event { number, action: Action::Tagged(ref tagged) } = *event else {
            return Ok((None, event.clone()));
        };
        if self.get_order_status(account, event.action.authorizer(), number) != OrderStatus::Unused
        {
            return Err(SkipCause::Duplicate);
        }
        if self.rules_version == RulesVersion::V1 {
            return Err(SkipCause::UnsupportedTag);
        }
        let ids = self.tag_ids.entry(account).or_default();
        let unknown_ids = ids.get(tagged.known_tag_count as usize..).filter(|_| tagged.is_valid());
        if unknown_ids.ok_or(SkipCause::InvalidTag)?.contains(&tagged.tag.id) {
            return Err(SkipCause::DuplicateTag);
        }
        ids.push(tagged.tag.id.clone());
        let record =
            Record::Tagged { number, event_tag: tagged.tag.clone(), tag_count: ids.len() as u64 };
        Ok((Some(record), Event { number, action: tagged.action.clone() }))
    }
}
