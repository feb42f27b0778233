//! Idempotency keys in the replicated history.
//!
//! A sender checks a new tag against those that it has read from the account's feed, and states how
//! many that were. The shard checks it against the others, so it needs only the recent ones.

use crate::event::{Action, Event};
use serde::{Deserialize, Serialize};

pub const MAX_TAG_ID_BYTES: usize = 64;
pub const MAX_TAG_METADATA_BYTES: usize = 384;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub id: String,
    /// Opaque to the shard.
    pub metadata: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventTag {
    pub tag: Tag,
    /// The sender has checked `tag.id` against this many of the account's first tags in the shard.
    pub known_tag_count: u64,
}

impl Tag {
    pub fn has_valid_size(&self) -> bool {
        (1..=MAX_TAG_ID_BYTES).contains(&self.id.len())
            && self.metadata.len() <= MAX_TAG_METADATA_BYTES
    }
}

impl Event {
    /// Returns the tag of an event that records only that tag.
    #[inline]
    pub fn get_standalone_tag(&self) -> Option<&EventTag> {
        let fields = &self.envelope;
        fields.tag.as_ref().filter(|_| {
            matches!(self.action, Action::NoOperation)
                && fields.bot.is_none()
                && fields.condition.is_none()
        })
    }

    /// Whether the event may have a tag and a predecessor. One with a bot may, because an invalid
    /// bot has its own `SkipCause`.
    pub fn can_be_tagged(&self) -> bool {
        self.envelope.bot.is_some()
            || self.get_standalone_tag().is_some()
            || (self.envelope.condition.is_none() && self.action.can_be_tagged())
    }
}
