//! Tags, without the engine's bound on their retention.

use super::ReferenceShard;
use qcx_protocol::outcome::{Record, SkipCause};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::tag::{EventTag, Tag};
use qcx_protocol::*;

impl ReferenceShard {
    pub(super) fn check_tag(
        &self,
        account: AccountId,
        tagged: &EventTag,
        absent_id: Option<&String>,
        can_be_tagged: bool,
    ) -> Result<(), SkipCause> {
        if self.rules_version == RulesVersion::V1 {
            return Err(SkipCause::UnsupportedTag);
        }
        let ids = self.tag_ids.get(&account).map_or(&[][..], Vec::as_slice);
        let unknown_ids = ids
            .get(tagged.known_tag_count as usize..)
            .filter(|_| can_be_tagged && tagged.tag.has_valid_size())
            .filter(|_| absent_id.is_none_or(|id| id.len() <= tag::MAX_TAG_ID_BYTES));
        let mut unknown_ids = unknown_ids.ok_or(SkipCause::InvalidTag)?.iter();
        if unknown_ids.any(|id| *id == tagged.tag.id || Some(id) == absent_id) {
            return Err(SkipCause::DuplicateTag);
        }
        Ok(())
    }

    pub(super) fn record_tag(
        &mut self,
        account: AccountId,
        number: OrderNumber,
        tag: &Tag,
    ) -> Record {
        let ids = self.tag_ids.entry(account).or_default();
        ids.push(tag.id.clone());
        Record::Tagged { number, event_tag: tag.clone(), tag_count: ids.len() as u64 }
    }
}
