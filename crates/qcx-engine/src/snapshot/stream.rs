//! Writes and reads a snapshot one value at a time, so that no table is ever copied whole.

use crate::collections::PagedVec;
use qcx_protocol::codec::{self, DecodeError};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) struct Writer(pub Vec<u8>);

impl Writer {
    pub fn write_value(&mut self, value: impl Serialize) {
        codec::encode_into(&value, &mut self.0);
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
