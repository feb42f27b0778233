//! The binary encoding of every message, record and signed statement: postcard 1.
//!
//! The encoder is deterministic. Hashes and signatures cover either the encoder's output or bytes
//! that are forwarded unchanged, so an alternative encoding of a value never verifies.

use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("malformed encoding: {0} trailing bytes")]
    TrailingBytes(usize),
    #[error("the decoded value needs more than {0} bytes of memory")]
    TooLarge(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HexError {
    #[error("expected {expected} hexadecimal digits; the text has {actual} bytes")]
    Length { expected: usize, actual: usize },
    #[error("expected {expected} hexadecimal digits; the character at index {index} is not one")]
    Character { expected: usize, index: usize },
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(192);
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(buffer))
        .expect("protocol types always encode into a Vec");
}

/// Unlike postcard's `io::Write` adapter, this stores a short varint without a call to `memcpy`.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            [first, second, third] => self.0.extend_from_slice(&[first, second, third]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// For the last field of a value whose binary encoding ends before that field if it is `None`.
pub fn deserialize_last_field<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    source: D,
) -> Result<Option<T>, D::Error> {
    let is_text = source.is_human_readable();
    Option::deserialize(source).or_else(|error| if is_text { Err(error) } else { Ok(None) })
}

/// Decodes one value that spans all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}

/// A cursor in encoded bytes.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        let (value, remainder) = postcard::take_from_bytes(self.0)?;
        self.0 = remainder;
        Ok(value)
    }

    #[inline]
    pub fn read_array<const SIZE: usize>(&mut self) -> Result<[u8; SIZE], DecodeError> {
        let (array, remainder) =
            self.0.split_first_chunk().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        self.0 = remainder;
        Ok(*array)
    }
}

/// Whether `bytes` start with a variant index that the enum `T` does not have in this release.
pub fn has_unknown_variant<T: DeserializeOwned>(bytes: &[u8]) -> bool {
    let variant_count = count_variants(|counter| T::deserialize(counter));
    Reader(bytes).read_value::<u32>().is_ok_and(|index| index >= variant_count)
}

/// `deserialize` is the derived function of an enum.
pub(crate) fn count_variants<T>(
    deserialize: impl FnOnce(VariantCounter<'_>) -> postcard::Result<T>,
) -> u32 {
    let mut variant_count = u32::MAX;
    _ = deserialize(VariantCounter(&mut variant_count));
    variant_count
}

/// Receives the list of variants that a derived `Deserialize` passes, and then fails.
pub(crate) struct VariantCounter<'a>(&'a mut u32);

impl<'de> Deserializer<'de> for VariantCounter<'_> {
    type Error = postcard::Error;

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> postcard::Result<V::Value> {
        *self.0 = variants.len() as u32;
        self.deserialize_any(visitor)
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> postcard::Result<V::Value> {
        Err(postcard::Error::WontImplement)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map struct identifier ignored_any
    }
}

/// Defines a fixed-size byte string: length-prefixed in postcard, hexadecimal in JSON and TOML.
macro_rules! define_byte_array {
    ($(#[$doc:meta])* $name:ident, $size:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
        #[derive(zerocopy::FromBytes, zerocopy::IntoBytes, zerocopy::Immutable)]
        #[repr(transparent)]
        pub struct $name(pub [u8; $size]);

        impl std::hash::Hash for $name {
            /// Integers take a hasher's inlined path, and byte slices do not.
            #[inline]
            fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
                for &chunk in self.0.as_chunks().0 {
                    state.write_u128(u128::from_le_bytes(chunk));
                }
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{self:.12}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::codec::HexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $size];
                hex::decode_to_slice(text, &mut bytes).map(|()| Self(bytes)).map_err(|cause| {
                    match cause {
                        hex::FromHexError::InvalidHexCharacter { index, .. } => {
                            Self::Err::Character { expected: 2 * $size, index }
                        }
                        _ => Self::Err::Length { expected: 2 * $size, actual: text.len() },
                    }
                })
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    serializer.serialize_bytes(&self.0)
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
                use serde::de::Error;
                if source.is_human_readable() {
                    String::deserialize(source)?.parse().map_err(Error::custom)
                } else {
                    <&[u8]>::deserialize(source)?.try_into().map(Self).map_err(Error::custom)
                }
            }
        }
    };
}
pub(crate) use define_byte_array;
