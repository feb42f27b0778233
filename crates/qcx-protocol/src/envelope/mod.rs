//! The optional fields of an event besides its number and its action.
//!
//! A `Record::Executed` has none of them, so the receipts that custodians and other shards verify
//! do not depend on how an event was sent.

mod binary;
mod text;

pub(crate) use binary::FIELD_INDEXES;

use crate::OrderNumber;
use crate::condition::Condition;
use crate::event::{Action, Event};
use crate::funds::FundsGuard;
use crate::stream::StreamPosition;
use crate::tag::EventTag;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::num::NonZeroU8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EnvelopeFields {
    /// Fields that a later rules version defines. A shard of this release skips such an event.
    pub extension: Option<Bytes>,
    /// Orders the event after its sender's earlier ones, also across requests.
    pub stream: Option<StreamPosition>,
    /// The event executes only if no tag after `EventTag::known_tag_count` has this ID. Together
    /// with the tags that the sender has read, that proves the ID unused at the event's sequence.
    pub absent_tag_id: Option<String>,
    /// The event is skipped if the account's funds differ from what its sender has read.
    pub guard: Option<FundsGuard>,
    /// The event executes only if the event that executed last in its request has this number. If
    /// none has, the last one that executed in its `stream` counts.
    pub predecessor: Option<OrderNumber>,
    /// The event executes only if the tag's ID is unused. The feed first gets a `Record::Tagged`.
    pub tag: Option<EventTag>,
    /// The program that sent the event, from 1 to 255 in an account that several share. A bot's
    /// dead-man switch cancels only that bot's orders. The feed first gets a `Record::Bot`.
    pub bot: Option<u8>,
    /// The approvers sign it with the action. If it does not hold, the action is rejected.
    pub condition: Option<Condition>,
}

/// `EnvelopeFields` that occupy one word and no allocation until a field is set.
#[derive(Clone, Default)]
pub struct Envelope(Option<Box<EnvelopeFields>>);

static NO_FIELDS: EnvelopeFields = EnvelopeFields {
    extension: None,
    stream: None,
    absent_tag_id: None,
    guard: None,
    predecessor: None,
    tag: None,
    bot: None,
    condition: None,
};

impl Envelope {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.as_ref().is_none_or(|fields| **fields == NO_FIELDS)
    }
}

impl std::ops::Deref for Envelope {
    type Target = EnvelopeFields;

    #[inline]
    fn deref(&self) -> &EnvelopeFields {
        self.0.as_deref().unwrap_or(&NO_FIELDS)
    }
}

impl std::ops::DerefMut for Envelope {
    fn deref_mut(&mut self) -> &mut EnvelopeFields {
        self.0.get_or_insert_default()
    }
}

impl PartialEq for Envelope {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        (self.0.is_none() && other.0.is_none()) || **self == **other
    }
}

impl Eq for Envelope {}

impl std::fmt::Debug for Envelope {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

/// An event that has no number yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instruction {
    pub action: Action,
    pub envelope: Envelope,
}

impl From<Action> for Instruction {
    #[inline]
    fn from(action: Action) -> Self {
        Self { action, envelope: Envelope::default() }
    }
}

impl From<Event> for Instruction {
    fn from(Event { action, envelope, .. }: Event) -> Self {
        Self { action, envelope }
    }
}

/// Defines the builders of the envelope's fields, which give `$output` for a `$input`.
macro_rules! define_builders {
    ($($input:ty => $output:ty),*) => {$(
        impl $input {
            #[must_use]
            pub fn with_predecessor(self, predecessor: OrderNumber) -> $output {
                let mut result = <$output>::from(self);
                result.envelope.predecessor = Some(predecessor);
                result
            }

            #[must_use]
            pub fn with_stream(self, position: StreamPosition) -> $output {
                let mut result = <$output>::from(self);
                result.envelope.stream = Some(position);
                result
            }

            #[must_use]
            pub fn with_absent_tag(self, id: String) -> $output {
                let mut result = <$output>::from(self);
                result.envelope.absent_tag_id = Some(id);
                result
            }

            #[must_use]
            pub fn with_guard(self, guard: FundsGuard) -> $output {
                let mut result = <$output>::from(self);
                result.envelope.guard = Some(guard);
                result
            }

            #[must_use]
            pub fn with_tag(self, tag: EventTag) -> $output {
                let mut result = <$output>::from(self);
                result.envelope.tag = Some(tag);
                result
            }

            /// Has no effect unless `Action::can_have_bot` holds and no bot is set.
            #[must_use]
            pub fn with_bot(self, bot: NonZeroU8) -> $output {
                let mut result = <$output>::from(self);
                if result.action.can_have_bot() {
                    result.envelope.bot.get_or_insert(bot.get());
                }
                result
            }

            #[must_use]
            pub fn with_condition(self, condition: Condition) -> $output {
                let mut result = <$output>::from(self);
                result.envelope.condition = Some(condition);
                result
            }
        }
    )*};
}

define_builders!(Action => Instruction, Instruction => Instruction, Event => Event);

impl Serialize for Event {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            text::serialize_event(self, serializer)
        } else {
            binary::serialize_event(self, serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Event {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        if source.is_human_readable() {
            text::deserialize_event(source)
        } else {
            binary::deserialize_event(source)
        }
    }
}
