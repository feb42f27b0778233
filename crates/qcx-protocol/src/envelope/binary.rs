//! The binary form of an event: its number, each field that is set, and its action.
//!
//! A field starts with an index that no action has, so an event without fields needs no byte for
//! them. The fields have a fixed order, and each occurs at most once.

use super::Envelope;
use crate::event::Event;
use crate::open_enum::{VariantSeed, read_element};
use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::marker::PhantomData;

const TAG_INDEX: u32 = 20;
const BOT_INDEX: u32 = 31;
const PREDECESSOR_INDEX: u32 = 32;
const CONDITION_INDEX: u32 = 33;
const EXTENSION_INDEX: u32 = 37;
const STREAM_INDEX: u32 = 38;
const ABSENT_TAG_INDEX: u32 = 39;
const GUARD_INDEX: u32 = 40;
pub(crate) const FIELD_INDEXES: [u32; 8] = [
    TAG_INDEX,
    BOT_INDEX,
    PREDECESSOR_INDEX,
    CONDITION_INDEX,
    EXTENSION_INDEX,
    STREAM_INDEX,
    ABSENT_TAG_INDEX,
    GUARD_INDEX,
];
/// The number, and an index and a value for each field and for the action. It is not encoded.
const MAX_ELEMENT_COUNT: usize = 1 + 2 * (FIELD_INDEXES.len() + 1);

#[inline]
pub(super) fn serialize_event<S: Serializer>(event: &Event, sink: S) -> Result<S::Ok, S::Error> {
    let mut elements = sink.serialize_tuple(MAX_ELEMENT_COUNT)?;
    elements.serialize_element(&event.number)?;
    if let Some(fields) = &event.envelope.0 {
        write_field(&mut elements, EXTENSION_INDEX, &fields.extension)?;
        write_field(&mut elements, STREAM_INDEX, &fields.stream)?;
        write_field(&mut elements, ABSENT_TAG_INDEX, &fields.absent_tag_id)?;
        write_field(&mut elements, GUARD_INDEX, &fields.guard)?;
        write_field(&mut elements, PREDECESSOR_INDEX, &fields.predecessor)?;
        write_field(&mut elements, TAG_INDEX, &fields.tag)?;
        write_field(&mut elements, BOT_INDEX, &fields.bot)?;
        write_field(&mut elements, CONDITION_INDEX, &fields.condition)?;
    }
    elements.serialize_element(&event.action)?;
    elements.end()
}

fn write_field<S: SerializeTuple>(
    elements: &mut S,
    index: u32,
    field: &Option<impl Serialize>,
) -> Result<(), S::Error> {
    field.iter().try_for_each(|value| elements.serialize_element(&(index, value)))
}

#[inline]
pub(super) fn deserialize_event<'de, D: Deserializer<'de>>(source: D) -> Result<Event, D::Error> {
    source.deserialize_tuple(MAX_ELEMENT_COUNT, EventVisitor)
}

struct EventVisitor;

impl<'de> Visitor<'de> for EventVisitor {
    type Value = Event;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an event")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Event, A::Error> {
        let elements = &mut elements;
        let number = read_element(elements, PhantomData)?;
        let mut index = read_element(elements, PhantomData)?;
        let mut envelope = Envelope::default();
        if FIELD_INDEXES.contains(&index) {
            let fields = &mut *envelope;
            fields.extension = read_field(elements, &mut index, EXTENSION_INDEX)?;
            fields.stream = read_field(elements, &mut index, STREAM_INDEX)?;
            fields.absent_tag_id = read_field(elements, &mut index, ABSENT_TAG_INDEX)?;
            fields.guard = read_field(elements, &mut index, GUARD_INDEX)?;
            fields.predecessor = read_field(elements, &mut index, PREDECESSOR_INDEX)?;
            fields.tag = read_field(elements, &mut index, TAG_INDEX)?;
            fields.bot = read_field(elements, &mut index, BOT_INDEX)?;
            fields.condition = read_field(elements, &mut index, CONDITION_INDEX)?;
        }
        let action = read_element(elements, VariantSeed::new(index))?;
        Ok(Event { number, action, envelope })
    }
}

/// If `index` is `field_index`, reads the field's value, and then the next index into `index`.
fn read_field<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(
    elements: &mut A,
    index: &mut u32,
    field_index: u32,
) -> Result<Option<T>, A::Error> {
    if *index != field_index {
        return Ok(None);
    }
    let value = read_element(elements, PhantomData)?;
    *index = read_element(elements, PhantomData)?;
    Ok(Some(value))
}
