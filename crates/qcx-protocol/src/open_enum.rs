//! Enums to which a later release can add variants without stopping an earlier reader.
//!
//! A variant that is added after its enum was first released has a length before its content. A
//! reader that does not know the variant keeps its index and its content, and encodes them again to
//! the same bytes. Hashes, signatures and Merkle proofs therefore hold in every release.

use crate::codec;
use crate::decode_limit::ChargedSlice;
use bytes::Bytes;
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};
use serde::ser::{self, Impossible};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::marker::PhantomData;

/// A variant that this release does not have, or whose content it cannot decode.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnrecognizedVariant {
    index: u32,
    content: Bytes,
}

/// `impl_open_enum!` implements this trait.
pub(crate) trait OpenEnum: Sized {
    /// The variants from this index on have a length, and each must have exactly one unnamed field.
    const FIRST_PREFIXED_INDEX: u32;
    /// The indexes that no variant has, in increasing order.
    const RESERVED_INDEXES: &[u32];

    fn from_unrecognized(variant: UnrecognizedVariant) -> Self;
    fn as_unrecognized(&self) -> Option<&UnrecognizedVariant>;
    /// The derived functions identify a variant by its position in the declaration.
    fn serialize_derived<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error>;
    fn deserialize_derived<'de, D: Deserializer<'de>>(source: D) -> Result<Self, D::Error>;

    #[inline]
    fn convert_position(position: u32) -> u32 {
        let reserved = Self::RESERVED_INDEXES.iter();
        reserved.fold(position, |index, &reserved| index + u32::from(reserved <= index))
    }

    #[inline]
    fn find_position(index: u32) -> Option<u32> {
        let skipped = Self::RESERVED_INDEXES.iter().filter(|&&reserved| reserved < index);
        (!Self::RESERVED_INDEXES.contains(&index)).then(|| index - skipped.count() as u32)
    }
}

/// Implements `Serialize` and `Deserialize` for an enum that derives them with
/// `#[serde(remote = "Self")]`, and whose last variant is `Unrecognized(UnrecognizedVariant)`.
macro_rules! impl_open_enum {
    ($name:ident, first_prefixed_index: $first:expr, reserved_indexes: $reserved:expr) => {
        impl $crate::open_enum::OpenEnum for $name {
            const FIRST_PREFIXED_INDEX: u32 = $first;
            const RESERVED_INDEXES: &[u32] = &$reserved;

            fn from_unrecognized(variant: $crate::open_enum::UnrecognizedVariant) -> Self {
                Self::Unrecognized(variant)
            }

            #[inline]
            fn as_unrecognized(&self) -> Option<&$crate::open_enum::UnrecognizedVariant> {
                if let Self::Unrecognized(variant) = self { Some(variant) } else { None }
            }

            #[inline]
            fn serialize_derived<S: serde::Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
                Self::serialize(self, sink)
            }

            #[inline]
            fn deserialize_derived<'de, D: serde::Deserializer<'de>>(
                source: D,
            ) -> Result<Self, D::Error> {
                Self::deserialize(source)
            }
        }

        impl serde::Serialize for $name {
            #[inline]
            fn serialize<S: serde::Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
                $crate::open_enum::serialize_variant(self, sink)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: serde::Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
                $crate::open_enum::deserialize_variant(source)
            }
        }
    };
}
pub(crate) use impl_open_enum;

#[inline]
pub(crate) fn serialize_variant<T: OpenEnum, S: Serializer>(
    value: &T,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match value.as_unrecognized() {
        _ if serializer.is_human_readable() => value.serialize_derived(serializer),
        Some(variant) => variant.serialize(serializer),
        None => value.serialize_derived(IndexWriter::<T, S>(serializer, PhantomData)),
    }
}

#[inline]
pub(crate) fn deserialize_variant<'de, T: OpenEnum, D: Deserializer<'de>>(
    source: D,
) -> Result<T, D::Error> {
    if !source.is_human_readable() {
        return source.deserialize_tuple(2, VariantVisitor(PhantomData));
    }
    let value = T::deserialize_derived(source)?;
    match value.as_unrecognized() {
        None => Ok(value),
        // Such a variant has no length, so its bytes could hide or invent other values of a receipt.
        Some(&UnrecognizedVariant { index, .. }) if index < T::FIRST_PREFIXED_INDEX => {
            Err(de::Error::custom(format_args!(
                "an unrecognized variant has index {index}; expected at least {}",
                T::FIRST_PREFIXED_INDEX
            )))
        }
        // An earlier release has written the text, so this one may know the variant.
        Some(variant) => Ok(decode_prefixed_variant(variant.clone())),
    }
}

struct VariantVisitor<T>(PhantomData<T>);

impl<'de, T: OpenEnum> Visitor<'de> for VariantVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a variant index and its content")
    }

    #[inline]
    fn visit_seq<A: de::SeqAccess<'de>>(self, mut elements: A) -> Result<T, A::Error> {
        let index = read_element(&mut elements, PhantomData)?;
        read_element(&mut elements, VariantSeed::new(index))
    }
}

#[inline]
pub(crate) fn read_element<'de, A: de::SeqAccess<'de>, Seed: DeserializeSeed<'de>>(
    elements: &mut A,
    seed: Seed,
) -> Result<Seed::Value, A::Error> {
    elements.next_element_seed(seed)?.ok_or_else(|| de::Error::custom("an element is missing"))
}

/// Decodes the binary content of the variant of `T` whose index has been read.
pub(crate) struct VariantSeed<T>(u32, PhantomData<T>);

impl<T> VariantSeed<T> {
    pub fn new(index: u32) -> Self {
        Self(index, PhantomData)
    }
}

impl<'de, T: OpenEnum> DeserializeSeed<'de> for VariantSeed<T> {
    type Value = T;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, source: D) -> Result<T, D::Error> {
        let index = self.0;
        if index >= T::FIRST_PREFIXED_INDEX {
            let content = Bytes::deserialize(source)?;
            return Ok(decode_prefixed_variant(UnrecognizedVariant { index, content }));
        }
        let position = T::find_position(index)
            .ok_or_else(|| de::Error::custom(format_args!("variant index {index} is reserved")))?;
        T::deserialize_derived(VariantReader { position, source })
    }
}

/// Content that does not encode back to the same bytes stays unrecognized. A release that knows the
/// variant and one that does not then always produce equal bytes from it.
fn decode_prefixed_variant<T: OpenEnum>(variant: UnrecognizedVariant) -> T {
    struct Encoded<'a, T>(&'a T);
    impl<T: OpenEnum> Serialize for Encoded<'_, T> {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serialize_variant(self.0, serializer)
        }
    }
    let decoded = T::find_position(variant.index).and_then(|position| {
        let source = &mut postcard::Deserializer::from_flavor(ChargedSlice::new(&variant.content));
        T::deserialize_derived(VariantReader { position, source }).ok()
    });
    (decoded.filter(|value| codec::encode(&Encoded(value)) == codec::encode(&variant)))
        .unwrap_or_else(|| T::from_unrecognized(variant))
}

/// Presents `source`, which holds only a variant's content, to a derived `Deserialize`.
struct VariantReader<D> {
    position: u32,
    source: D,
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for VariantReader<D> {
    type Error = D::Error;

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        visitor.visit_enum(self)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

impl<'de, D: Deserializer<'de>> de::EnumAccess<'de> for VariantReader<D> {
    type Error = D::Error;
    type Variant = Self;

    #[inline]
    fn variant_seed<Seed: DeserializeSeed<'de>>(
        self,
        seed: Seed,
    ) -> Result<(Seed::Value, Self), D::Error> {
        Ok((seed.deserialize(self.position.into_deserializer())?, self))
    }
}

impl<'de, D: Deserializer<'de>> de::VariantAccess<'de> for VariantReader<D> {
    type Error = D::Error;

    #[inline]
    fn unit_variant(self) -> Result<(), D::Error> {
        Ok(())
    }

    #[inline]
    fn newtype_variant_seed<Seed: DeserializeSeed<'de>>(
        self,
        seed: Seed,
    ) -> Result<Seed::Value, D::Error> {
        seed.deserialize(self.source)
    }

    #[inline]
    fn tuple_variant<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        self.source.deserialize_tuple(count, visitor)
    }

    #[inline]
    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        self.source.deserialize_tuple(fields.len(), visitor)
    }
}

/// Replaces the position that a derived `Serialize` passes with the index, and adds the length.
struct IndexWriter<T, S>(S, PhantomData<T>);

impl<T: OpenEnum, S: Serializer> IndexWriter<T, S> {
    #[inline]
    fn convert_unprefixed_position(position: u32) -> Result<u32, S::Error> {
        let index = T::convert_position(position);
        if index < T::FIRST_PREFIXED_INDEX { Ok(index) } else { Err(describe_shape_error()) }
    }
}

fn describe_shape_error<E: ser::Error>() -> E {
    E::custom("a variant from FIRST_PREFIXED_INDEX on must have exactly one unnamed field")
}

/// Defines the methods of `Serializer` that the derived code of an open enum does not call.
macro_rules! refuse_shapes {
    ($($method:ident$(<$value:ident>)?($($parameter:ty),*) -> $output:ident;)*) => {$(
        fn $method$(<$value: ?Sized + Serialize>)?(
            self,
            $(_: $parameter),*
        ) -> Result<Self::$output, S::Error> {
            Err(describe_shape_error())
        }
    )*};
}

impl<T: OpenEnum, S: Serializer> Serializer for IndexWriter<T, S> {
    type Ok = S::Ok;
    type Error = S::Error;
    type SerializeSeq = Impossible<S::Ok, S::Error>;
    type SerializeTuple = Self::SerializeSeq;
    type SerializeTupleStruct = Self::SerializeSeq;
    type SerializeTupleVariant = Self::SerializeSeq;
    type SerializeMap = Self::SerializeSeq;
    type SerializeStruct = Self::SerializeSeq;
    type SerializeStructVariant = S::SerializeStructVariant;

    #[inline]
    fn serialize_unit_variant(
        self,
        name: &'static str,
        position: u32,
        variant: &'static str,
    ) -> Result<S::Ok, S::Error> {
        self.0.serialize_unit_variant(name, Self::convert_unprefixed_position(position)?, variant)
    }

    #[inline]
    fn serialize_newtype_variant<V: ?Sized + Serialize>(
        self,
        name: &'static str,
        position: u32,
        variant: &'static str,
        value: &V,
    ) -> Result<S::Ok, S::Error> {
        let index = T::convert_position(position);
        if index < T::FIRST_PREFIXED_INDEX {
            self.0.serialize_newtype_variant(name, index, variant, value)
        } else {
            UnrecognizedVariant { index, content: codec::encode(value).into() }.serialize(self.0)
        }
    }

    #[inline]
    fn serialize_struct_variant(
        self,
        name: &'static str,
        position: u32,
        variant: &'static str,
        field_count: usize,
    ) -> Result<S::SerializeStructVariant, S::Error> {
        let index = Self::convert_unprefixed_position(position)?;
        self.0.serialize_struct_variant(name, index, variant, field_count)
    }

    refuse_shapes! {
        serialize_bool(bool) -> Ok;
        serialize_i8(i8) -> Ok;
        serialize_i16(i16) -> Ok;
        serialize_i32(i32) -> Ok;
        serialize_i64(i64) -> Ok;
        serialize_u8(u8) -> Ok;
        serialize_u16(u16) -> Ok;
        serialize_u32(u32) -> Ok;
        serialize_u64(u64) -> Ok;
        serialize_f32(f32) -> Ok;
        serialize_f64(f64) -> Ok;
        serialize_char(char) -> Ok;
        serialize_str(&str) -> Ok;
        serialize_bytes(&[u8]) -> Ok;
        serialize_none() -> Ok;
        serialize_some<V>(&V) -> Ok;
        serialize_unit() -> Ok;
        serialize_unit_struct(&'static str) -> Ok;
        serialize_newtype_struct<V>(&'static str, &V) -> Ok;
        serialize_seq(Option<usize>) -> SerializeSeq;
        serialize_tuple(usize) -> SerializeTuple;
        serialize_tuple_struct(&'static str, usize) -> SerializeTupleStruct;
        serialize_tuple_variant(&'static str, u32, &'static str, usize) -> SerializeTupleVariant;
        serialize_map(Option<usize>) -> SerializeMap;
        serialize_struct(&'static str, usize) -> SerializeStruct;
    }
}

/// Implements `Serialize` and `Deserialize` for an enum without content that derives them with
/// `#[serde(remote = "Self")]`, and whose last variant is `#[serde(skip)] Unrecognized(u32)`. That
/// variant holds an index, and its text is `"unrecognized_"` followed by the index.
macro_rules! impl_open_unit_enum {
    ($name:ident) => {
        impl serde::Serialize for $name {
            #[inline]
            fn serialize<S: serde::Serializer>(&self, sink: S) -> Result<S::Ok, S::Error> {
                match *self {
                    Self::Unrecognized(index) if sink.is_human_readable() => {
                        sink.collect_str(&format_args!("unrecognized_{index}"))
                    }
                    Self::Unrecognized(index) => sink.serialize_u32(index),
                    _ => Self::serialize(self, sink),
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: serde::Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
                use serde::de::IntoDeserializer;
                let index = if source.is_human_readable() {
                    let name = String::deserialize(source)?;
                    match name.strip_prefix("unrecognized_").map(str::parse) {
                        Some(Ok(index)) => index,
                        _ => return Self::deserialize(name.into_deserializer()),
                    }
                } else {
                    u32::deserialize(source)?
                };
                let known: Result<_, D::Error> = Self::deserialize(index.into_deserializer());
                Ok(known.unwrap_or(Self::Unrecognized(index)))
            }
        }
    };
}
pub(crate) use impl_open_unit_enum;

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    enum Earlier {
        First,
        Second { value: u8 },
        Unrecognized(UnrecognizedVariant),
    }
    impl_open_enum!(Earlier, first_prefixed_index: 3, reserved_indexes: [1]);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    enum Later {
        First,
        Second { value: u8 },
        Added(u64),
        Unrecognized(UnrecognizedVariant),
    }
    impl_open_enum!(Later, first_prefixed_index: 3, reserved_indexes: [1]);

    #[test]
    fn earlier_release_reads_around_an_added_variant_and_passes_it_on() {
        let values = vec![Later::Added(300), Later::Second { value: 7 }, Later::First];
        let bytes = codec::encode(&values);
        assert_eq!(bytes, [3, 3, 2, 0xac, 2, 2, 7, 0]);
        let earlier: Vec<Earlier> = codec::decode(&bytes).unwrap();
        assert_eq!(earlier[1..], [Earlier::Second { value: 7 }, Earlier::First]);
        assert_eq!(codec::encode(&earlier), bytes);
        assert_eq!(serde_json::from_value::<Vec<Later>>(json!(earlier)).unwrap(), values);
        assert_eq!(codec::decode(&bytes), Ok(values));
    }

    /// A skipped event is encoded into its record, so a difference would split the replicas.
    #[test]
    fn both_releases_accept_and_encode_any_content_alike() {
        let nested: &[u8] = &[4, 0];
        for content in [&[][..], &[5], &[0x85, 0], &[5, 5], &[0x80], nested] {
            for index in [3u32, 4, 5, u32::MAX] {
                let bytes = codec::encode(&(index, Bytes::copy_from_slice(content)));
                let later: Later = codec::decode(&bytes).unwrap();
                assert_eq!(later == Later::Added(5), (index, content) == (3, &[5]));
                assert_eq!(codec::encode(&later), bytes);
                assert_eq!(codec::encode(&codec::decode::<Earlier>(&bytes).unwrap()), bytes);
            }
        }
        assert!(codec::decode::<Later>(&[1]).is_err(), "index 1 is reserved");
    }
}
