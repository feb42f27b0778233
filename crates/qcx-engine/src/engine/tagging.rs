//! Checks and records the tag of an event.

use super::ShardEngine;
use crate::account::AccountIndex;
use crate::output::Routing;
use crate::tags::RecentTags;
use qcx_protocol::OrderNumber;
use qcx_protocol::capability::Capability;
use qcx_protocol::event::Event;
use qcx_protocol::outcome::{Record, SkipCause};
use qcx_protocol::tag::EventTag;

impl ShardEngine {
    pub(super) fn find_tag_skip_cause(
        &self,
        account: Option<AccountIndex>,
        event: &Event,
    ) -> Option<SkipCause> {
        let absent_id = event.envelope.absent_tag_id.as_deref();
        let Some(tagged) = &event.envelope.tag else {
            return absent_id.map(|_| SkipCause::InvalidTag);
        };
        if !self.has_capability(Capability::Tags) {
            return Some(SkipCause::UnsupportedTag);
        }
        if !event.can_be_tagged() {
            return Some(SkipCause::InvalidTag);
        }
        match account.and_then(|index| self.accounts[index].settings.tags.as_ref()) {
            Some(tags) => tags.find_skip_cause(tagged, absent_id),
            None => RecentTags::default().find_skip_cause(tagged, absent_id),
        }
    }

    pub(super) fn record_tag(
        &mut self,
        account: AccountIndex,
        number: OrderNumber,
        tagged: &EventTag,
    ) {
        let tags = self.accounts[account].settings_mut().tags.get_or_insert_default();
        let tag_count = tags.insert_tag(tagged, self.time);
        let record = Record::Tagged { number, event_tag: tagged.tag.clone(), tag_count };
        self.output.push_record(Routing::to_readers(account), record);
    }
}
