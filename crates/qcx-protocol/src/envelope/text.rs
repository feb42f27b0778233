//! The text form of an event, in which each field is an object around the rest of the event.
//!
//! A reader that does not know a field then fails. It would ignore a sibling of `action`, and an
//! approver could sign an action without its condition.

use super::Instruction;
use crate::OrderNumber;
use crate::condition::Condition;
use crate::event::{Action, Event};
use crate::funds::FundsGuard;
use crate::stream::StreamPosition;
use crate::tag::{EventTag, Tag};
use bytes::Bytes;
use serde::de::value::EnumAccessDeserializer;
use serde::de::{self, DeserializeSeed, EnumAccess, IntoDeserializer, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
#[serde(rename = "Event")]
struct EventText {
    number: OrderNumber,
    action: Level,
}

/// The variants are in the order of their nesting, and `FIELD_NAMES` lists them.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Field {
    Extended { extension: Bytes, action: Level },
    Streamed { position: StreamPosition, action: Level },
    UnlessTagged { id: String, action: Level },
    Guarded { guard: FundsGuard, action: Level },
    Dependent { predecessor: OrderNumber, action: Level },
    Tagged { tag: Tag, known_tag_count: u64, action: Level },
    Bot { bot: u8, action: Level },
    Conditional { condition: Condition, action: Level },
}

const FIELD_NAMES: [&str; 8] = [
    "extended",
    "streamed",
    "unless_tagged",
    "guarded",
    "dependent",
    "tagged",
    "bot",
    "conditional",
];

#[derive(Serialize)]
#[serde(untagged)]
enum Level {
    Field(Box<Field>),
    Action(Action),
}

impl Level {
    fn add_field<T>(self, value: Option<T>, create_field: impl FnOnce(T, Self) -> Field) -> Self {
        match value {
            Some(value) => Self::Field(Box::new(create_field(value, self))),
            None => self,
        }
    }

    /// Returns `None` if a field precedes index `min_index` of `FIELD_NAMES`, or is out of order.
    fn into_instruction(self, min_index: usize) -> Option<Instruction> {
        let field = match self {
            Self::Action(action) => return Some(action.into()),
            Self::Field(field) => *field,
        };
        let read_inner = |index: usize, inner: Self| {
            inner.into_instruction(index + 1).filter(|_| index >= min_index)
        };
        Some(match field {
            Field::Extended { extension, action } => {
                let mut instruction = read_inner(0, action)?;
                instruction.envelope.extension = Some(extension);
                instruction
            }
            Field::Streamed { position, action } => read_inner(1, action)?.with_stream(position),
            Field::UnlessTagged { id, action } => read_inner(2, action)?.with_absent_tag(id),
            Field::Guarded { guard, action } => read_inner(3, action)?.with_guard(guard),
            Field::Dependent { predecessor, action } => {
                read_inner(4, action)?.with_predecessor(predecessor)
            }
            Field::Tagged { tag, known_tag_count, action } => {
                read_inner(5, action)?.with_tag(EventTag { tag, known_tag_count })
            }
            Field::Bot { bot, action } => {
                let mut instruction = read_inner(6, action)?;
                instruction.envelope.bot = Some(bot);
                instruction
            }
            Field::Conditional { condition, action } => {
                read_inner(7, action)?.with_condition(condition)
            }
        })
    }
}

pub(super) fn serialize_event<S: Serializer>(event: &Event, sink: S) -> Result<S::Ok, S::Error> {
    let fields = (*event.envelope).clone();
    let action = Level::Action(event.action.clone())
        .add_field(fields.condition, |condition, action| Field::Conditional { condition, action })
        .add_field(fields.bot, |bot, action| Field::Bot { bot, action })
        .add_field(fields.tag, |EventTag { tag, known_tag_count }, action| Field::Tagged {
            tag,
            known_tag_count,
            action,
        })
        .add_field(fields.predecessor, |predecessor, action| Field::Dependent {
            predecessor,
            action,
        })
        .add_field(fields.guard, |guard, action| Field::Guarded { guard, action })
        .add_field(fields.absent_tag_id, |id, action| Field::UnlessTagged { id, action })
        .add_field(fields.stream, |position, action| Field::Streamed { position, action })
        .add_field(fields.extension, |extension, action| Field::Extended { extension, action });
    EventText { number: event.number, action }.serialize(sink)
}

pub(super) fn deserialize_event<'de, D: Deserializer<'de>>(source: D) -> Result<Event, D::Error> {
    let EventText { number, action } = EventText::deserialize(source)?;
    let instruction = action.into_instruction(0).ok_or_else(|| {
        let names = FIELD_NAMES.join(", ");
        de::Error::custom(format_args!("an event has at most one each of {names}, in this order"))
    })?;
    Ok(Event::new(number, instruction))
}

/// `#[serde(untagged)]` would replace every error in an action with one that names no cause.
impl<'de> Deserialize<'de> for Level {
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        source.deserialize_enum("Action", &FIELD_NAMES, LevelVisitor)
    }
}

struct LevelVisitor;

impl<'de> Visitor<'de> for LevelVisitor {
    type Value = Level;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an action")
    }

    fn visit_enum<A: EnumAccess<'de>>(self, access: A) -> Result<Level, A::Error> {
        let (name, content) = access.variant::<String>()?;
        let source = EnumAccessDeserializer::new(NamedVariant(&name, content));
        if FIELD_NAMES.contains(&name.as_str()) {
            Deserialize::deserialize(source).map(Level::Field)
        } else {
            Deserialize::deserialize(source).map(Level::Action)
        }
    }
}

/// A variant whose name has been read.
struct NamedVariant<'a, V>(&'a str, V);

impl<'de, V: de::VariantAccess<'de>> EnumAccess<'de> for NamedVariant<'_, V> {
    type Error = V::Error;
    type Variant = V;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, V), V::Error> {
        Ok((seed.deserialize(self.0.into_deserializer())?, self.1))
    }
}
