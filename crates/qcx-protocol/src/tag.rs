//! Idempotency keys in the replicated history.
//!
//! A sender checks a new tag against those that it has read from the account's feed, and states how
//! many that were. The shard checks it against the others, so it needs only the recent ones.

use crate::event::{Action, Event};
use serde::{Deserialize, Deserializer, Serialize};
use std::cell::Cell;

pub const MAX_TAG_ID_BYTES: usize = 64;
pub const MAX_TAG_METADATA_BYTES: usize = 384;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub id: String,
    /// Opaque to the shard.
    pub metadata: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaggedAction {
    pub tag: Tag,
    /// The sender has checked `tag.id` against this many of the account's first tags in the shard.
    pub known_tag_count: u64,
    #[serde(deserialize_with = "deserialize_untagged")]
    pub action: Action,
}

fn deserialize_untagged<'de, D: Deserializer<'de>>(source: D) -> Result<Action, D::Error> {
    deserialize_wrapped(source, Wrapper::Tag)
}

pub(crate) fn deserialize_dependent_action<'de, D: Deserializer<'de>>(
    source: D,
) -> Result<Box<Action>, D::Error> {
    deserialize_wrapped(source, Wrapper::Dependency).map(Box::new)
}

/// The actions that contain another, outermost first.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Wrapper {
    Dependency,
    Tag,
    Bot,
    Condition,
}

/// Refuses wrappers that repeat or are out of order, so that the decoding depth is bounded.
pub(crate) fn deserialize_wrapped<'de, D: Deserializer<'de>>(
    source: D,
    wrapper: Wrapper,
) -> Result<Action, D::Error> {
    thread_local! {
        /// Serde passes no context to a nested decoder.
        static ENCLOSING_WRAPPER: Cell<Option<Wrapper>> = const { Cell::new(None) };
    }
    if ENCLOSING_WRAPPER.get() >= Some(wrapper) {
        return Err(serde::de::Error::custom(
            "wrappers occur at most once, in the order dependent, tagged, bot, conditional",
        ));
    }
    let enclosing_wrapper = ENCLOSING_WRAPPER.replace(Some(wrapper));
    let action = Action::deserialize(source);
    ENCLOSING_WRAPPER.set(enclosing_wrapper);
    action
}

impl TaggedAction {
    pub fn is_valid(&self) -> bool {
        (1..=MAX_TAG_ID_BYTES).contains(&self.tag.id.len())
            && self.tag.metadata.len() <= MAX_TAG_METADATA_BYTES
            && (self.action.can_be_tagged() || self.action == Action::NoOperation)
    }
}

impl Action {
    /// Returns the action inside a `Dependent`, or any other action itself.
    #[inline]
    pub fn strip_dependency(&self) -> &Self {
        if let Self::Dependent { action, .. } = self { action } else { self }
    }

    /// Returns the action that executes, without its dependency, tag, bot and condition.
    #[inline]
    pub fn get_untagged(&self) -> &Self {
        let action = self.strip_dependency();
        match if let Self::Tagged(tagged) = action { &tagged.action } else { action } {
            Self::Bot { action, .. } | Self::Conditional { action, .. } => action,
            action => action,
        }
    }

    /// Returns the tag of an action that records only that tag.
    #[inline]
    pub fn get_standalone_tag(&self) -> Option<&TaggedAction> {
        match self.strip_dependency() {
            Self::Tagged(tagged) if matches!(tagged.action, Self::NoOperation) => Some(tagged),
            _ => None,
        }
    }

    pub fn can_be_tagged(&self) -> bool {
        matches!(
            self,
            Self::Place(_)
                | Self::BuyWithQuote { .. }
                | Self::Cancel { .. }
                | Self::Reduce { .. }
                | Self::Replace { .. }
                | Self::ConditionalReplace { .. }
                | Self::CancelAll { .. }
                | Self::SetDeadManSwitch { .. }
                | Self::Bot { .. }
                | Self::Withdraw { .. }
                | Self::TransferOut { .. }
        )
    }
}

impl Event {
    /// Whether `executed`, from a `Record::Executed`, is this event without its tag and its bot.
    pub fn executes_as(&self, executed: &Self) -> bool {
        self.number == executed.number
            && match self.action.get_untagged() {
                Action::ReturnTransfer(proof) => proof.to_transfer_back() == executed.action,
                action => *action == executed.action,
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::condition::Condition;
    use crate::{OrderNumber, PairId, Timestamp, codec};

    fn add_tag(action: Action) -> Action {
        let tag = Tag { id: "a".into(), metadata: String::new() };
        Action::Tagged(Box::new(TaggedAction { tag, known_tag_count: 0, action }))
    }

    #[test]
    fn nested_wrappers_do_not_decode() {
        let add_bot = |action| Action::Bot { bot: 1, action: Box::new(action) };
        let plain = Action::CancelAll { pair: PairId(0) };
        let add_dependency =
            |action| Action::Dependent { predecessor: OrderNumber(1), action: Box::new(action) };
        for action in [
            add_tag(plain.clone()),
            add_bot(plain.clone()),
            add_tag(add_bot(plain.clone())),
            add_dependency(plain.clone()),
            add_dependency(add_tag(add_bot(plain.clone()))),
            plain.with_condition(Condition::ProposedAt(Timestamp::ZERO)),
        ] {
            let bytes = codec::encode(&action);
            let (wrapper_bytes, action_bytes) = bytes.split_at(bytes.len() - 2);
            for depth in [2, 100_000] {
                let nested = [&wrapper_bytes.repeat(depth), action_bytes].concat();
                assert!(codec::decode::<Action>(&nested).is_err());
            }
            assert_eq!(codec::decode(&bytes), Ok(action));
        }
    }
}
