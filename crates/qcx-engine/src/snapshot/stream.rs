//! Writes and reads a snapshot one value at a time, so that no table is ever copied whole.

use crate::collections::PagedVec;
use qcx_protocol::codec::{self, DecodeError};
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAX_VARINT_SIZE: usize = 10;

pub(super) struct Writer(pub Vec<u8>);

impl Writer {
    pub fn write_value(&mut self, value: impl Serialize) {
        codec::encode_into(&value, &mut self.0);
    }

    /// Writes the same bytes as `write_value` would for `values`. Postcard's loop over the bytes of
    /// each value mispredicts its end, which is most of the time that a large table takes.
    #[inline]
    pub fn write_integers<const COUNT: usize>(&mut self, values: [u64; COUNT]) {
        let mut end = self.0.len();
        self.0.resize(end + COUNT * MAX_VARINT_SIZE, 0);
        for value in values {
            let size = (value | 1).ilog2() as usize / 7 + 1;
            // Three steps spread the low 56 bits to seven bits per byte.
            let low = (value & 0x0fff_ffff) | (value << 4 & 0x0fff_ffff_0000_0000);
            let low = (low & 0x3fff_0000_3fff) | (low << 2 & 0x3fff_0000_3fff_0000);
            let low = (low & 0x007f_007f_007f_007f) | (low << 1 & 0x7f00_7f00_7f00_7f00);
            let bytes = &mut self.0[end..][..MAX_VARINT_SIZE];
            bytes[..8].copy_from_slice(&(low | 0x8080_8080_8080_8080).to_le_bytes());
            (bytes[8], bytes[9]) = ((value >> 56) as u8 | 0x80, 1);
            bytes[size - 1] = (value >> (7 * (size - 1))) as u8;
            end += size;
        }
        self.0.truncate(end);
    }

    /// Writes the same bytes as `write_value` would for a `Vec` of `records`.
    pub fn write_table(&mut self, records: impl ExactSizeIterator<Item = impl Serialize>) {
        self.write_value(records.len());
        records.for_each(|record| self.write_value(record));
    }
}

pub(super) struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    #[inline]
    pub fn read_value<T: DeserializeOwned>(&mut self) -> Result<T, DecodeError> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0)?;
        Ok(value)
    }

    pub fn read_table<R: DeserializeOwned, T: Clone + Default, const PAGE_LEN: usize>(
        &mut self,
        convert: impl Fn(R) -> T,
    ) -> Result<PagedVec<T, PAGE_LEN>, DecodeError> {
        let mut table = PagedVec::default();
        for _ in 0..self.read_value::<u32>()? {
            table.push(convert(self.read_value()?));
        }
        Ok(table)
    }

    pub fn finish(self) -> Result<(), DecodeError> {
        if self.0.is_empty() { Ok(()) } else { Err(DecodeError::TrailingBytes(self.0.len())) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_of_every_size_have_their_postcard_encoding() {
        for shift in 0..u64::BITS {
            let values = [1 << shift, (1 << shift) - 1, u64::MAX, 0x9e37_79b9_7f4a_7c15 >> shift];
            let mut writer = Writer(vec![7]);
            writer.write_integers(values);
            assert_eq!(writer.0, codec::encode(&(7_u8, values)));
        }
    }
}
