//! Bounds the memory that decoding one untrusted frame allocates.
//!
//! Byte strings do not expand. Any other value consumes a tag, length or integer byte, and those
//! bytes are charged. So the bound needs no annotation on the message types.

use crate::codec::DecodeError;
use postcard::de_flavors::{Flavor, Slice};
use serde::Deserialize;
use std::cell::Cell;

/// The largest expansion: one length byte becomes an empty `Bytes`.
const MEMORY_PER_SCALAR_BYTE: usize = 32;

thread_local! {
    /// Set during `decode_with_limit`. Serde passes no context to a nested decoder.
    static REMAINING_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Like `codec::decode`, if the value needs less than `max_bytes` besides its byte strings. Also
/// returns that estimated size.
pub fn decode_with_limit<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    max_bytes: usize,
) -> Result<(T, usize), DecodeError> {
    let mut deserializer = postcard::Deserializer::from_flavor(ChargedSlice::new(bytes));
    REMAINING_BYTES.set(Some(max_bytes));
    let result = T::deserialize(&mut deserializer);
    let Some(remaining_bytes @ 1..) = REMAINING_BYTES.take() else {
        return Err(DecodeError::TooLarge(max_bytes));
    };
    match (result?, deserializer.finalize()?) {
        (value, []) => Ok((value, max_bytes - remaining_bytes)),
        (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
    }
}

/// Returns false if a limit applies and `byte_count` exhausts it.
#[inline]
pub(crate) fn charge_memory(byte_count: usize) -> bool {
    REMAINING_BYTES.set(REMAINING_BYTES.get().map(|bytes| bytes.saturating_sub(byte_count)));
    REMAINING_BYTES.get() != Some(0)
}

pub(crate) struct ChargedSlice<'a>(Slice<'a>);

impl<'a> ChargedSlice<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(Slice::new(bytes))
    }
}

impl<'a> Flavor<'a> for ChargedSlice<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        if !charge_memory(MEMORY_PER_SCALAR_BYTE) {
            return Err(postcard::Error::SerdeDeCustom);
        }
        self.0.pop()
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, byte_count: usize) -> postcard::Result<&'a [u8]> {
        self.0.try_take_n(byte_count)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.0.finalize()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event::{Action, Event};
    use crate::request::Request;
    use crate::*;

    #[test]
    fn part_tables_of_signed_requests_count_towards_the_limit() {
        let key = SecretKey::from_seed(&[1; 32]);
        let event = Event::new(OrderNumber(0), Action::CancelAll { pair: PairId(0) });
        let parts = Vec::from_iter((0..128).map(|shard| Request {
            shard: ShardId(shard),
            account: AccountId(0),
            key: key.public_key(),
            after: None,
            expires_at: Timestamp::ZERO,
            events: vec![event.clone()],
            approvals: Vec::new(),
        }));
        let requests = vec![SignedRequest::sign_parts(parts, &Digest::ZERO, &key).unwrap(); 20];
        let (frame, table_bytes) = (codec::encode(&requests), 2560 * size_of::<PartSummary>());
        let decode_frame = |max_bytes| decode_with_limit::<Vec<SignedRequest>>(&frame, max_bytes);
        assert_eq!(decode_frame(2 * table_bytes).unwrap().0, requests);
        assert_eq!(decode_frame(table_bytes), Err(DecodeError::TooLarge(table_bytes)));
        assert_eq!(codec::decode(&frame), Ok(requests));
    }
}
