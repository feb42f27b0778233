//! Buffers rows by column, and encodes the columns of each Parquet row group in parallel.

use crate::ExportError;
use crate::row::{Column, ColumnType, DECIMAL_LIMIT, Value};
use bytes::Bytes;
use parquet::basic::Compression;
use parquet::column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer};
use parquet::data_type::{ByteArray, FixedLenByteArray};
use parquet::errors::Result;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::ColumnDescPtr;
use rayon::prelude::*;
use std::fs::File;

const ROWS_PER_GROUP: usize = 1 << 20;
const ROWS_PER_WRITE: usize = 4096;

/// The values of one column.
struct ColumnBuffer {
    column: Column,
    /// For each row: 0 for null, and 1 for a value.
    definition_levels: Vec<i16>,
    /// For each value: the integer, or its length in `bytes`.
    integers: Vec<i64>,
    bytes: Vec<u8>,
}

impl ColumnBuffer {
    fn new(column: Column) -> Self {
        Self { column, definition_levels: Vec::new(), integers: Vec::new(), bytes: Vec::new() }
    }

    fn push_bytes(&mut self, bytes: &[u8]) {
        self.integers.push(bytes.len() as i64);
        self.bytes.extend(bytes);
    }

    fn push_value(&mut self, value: Value) -> Result<(), ExportError> {
        self.definition_levels.push(i16::from(!matches!(value, Value::Null)));
        match value {
            Value::Null => {}
            Value::Integer(integer) => self.integers.push(integer.cast_signed()),
            Value::Time(time) => self.integers.push((time.0 / 1000).cast_signed()),
            Value::Decimal(amount) if matches!(self.column.1, ColumnType::Text) => {
                self.push_bytes(amount.to_string().as_bytes())
            }
            Value::WideDecimal(amount) if matches!(self.column.1, ColumnType::Text) => {
                self.push_bytes(amount.to_string().as_bytes())
            }
            Value::Decimal(amount) if amount < DECIMAL_LIMIT => {
                self.push_bytes(&amount.0.to_be_bytes())
            }
            Value::Decimal(_) | Value::WideDecimal(_) => {
                return Err(ExportError::DecimalOverflow { column: self.column.0 });
            }
            Value::Text(text) => self.push_bytes(text.as_bytes()),
            Value::TradeId(id) => self.push_bytes(id.to_string().as_bytes()),
        }
        Ok(())
    }

    /// Returns the pages of a column chunk, and empties the buffer.
    fn encode_chunk(
        &mut self,
        column: ColumnDescPtr,
        properties: WriterPropertiesPtr,
    ) -> Result<(Bytes, ColumnCloseResult)> {
        let Self { definition_levels, integers, bytes, .. } =
            std::mem::replace(self, Self::new(self.column));
        let (mut integers, mut bytes) = (&integers[..], Bytes::from(bytes));
        let mut pages = TrackedWrite::new(Vec::new());
        let mut writer =
            get_column_writer(column, properties, Box::new(SerializedPageWriter::new(&mut pages)));
        for levels in definition_levels.chunks(ROWS_PER_WRITE) {
            let values;
            (values, integers) =
                integers.split_at(levels.iter().filter(|&&level| level == 1).count());
            let arrays = values.iter().map(|&size| ByteArray::from(bytes.split_to(size as usize)));
            match &mut writer {
                ColumnWriter::Int64ColumnWriter(writer) => {
                    writer.write_batch(values, Some(levels), None)
                }
                ColumnWriter::ByteArrayColumnWriter(writer) => {
                    writer.write_batch(&Vec::from_iter(arrays), Some(levels), None)
                }
                ColumnWriter::FixedLenByteArrayColumnWriter(writer) => writer.write_batch(
                    &Vec::from_iter(arrays.map(FixedLenByteArray::from)),
                    Some(levels),
                    None,
                ),
                _ => unreachable!("declare_column uses no other physical type"),
            }?;
        }
        let result = writer.close()?;
        Ok((pages.into_inner()?.into(), result))
    }
}

pub struct ParquetRows(Vec<ColumnBuffer>);

impl ParquetRows {
    pub fn new(columns: impl Iterator<Item = Column>) -> Self {
        Self(columns.map(ColumnBuffer::new).collect())
    }

    pub fn push_row<'a>(
        &mut self,
        values: impl Iterator<Item = Value<'a>>,
    ) -> Result<(), ExportError> {
        self.0.iter_mut().zip(values).try_for_each(|(column, value)| column.push_value(value))
    }

    fn row_count(&self) -> usize {
        self.0[0].definition_levels.len()
    }
}

fn declare_column((name, column_type): Column) -> String {
    let (physical_type, logical_type) = match column_type {
        ColumnType::Integer => ("INT64", "INTEGER(64,false)"),
        ColumnType::Time => ("INT64", "TIMESTAMP(MICROS,true)"),
        // DuckDB reads a decimal of any higher precision as a floating-point number.
        ColumnType::Decimal => ("FIXED_LEN_BYTE_ARRAY(16)", "DECIMAL(38,18)"),
        ColumnType::Text => ("BYTE_ARRAY", "STRING"),
    };
    format!("OPTIONAL {physical_type} {name} ({logical_type});")
}

pub struct ParquetWriter {
    file: SerializedFileWriter<File>,
    pending: ParquetRows,
}

impl ParquetWriter {
    pub fn new(file: File, columns: impl Iterator<Item = Column> + Clone) -> Result<Self> {
        let fields = String::from_iter(columns.clone().map(declare_column));
        let schema = parse_message_type(&format!("message qcx {{ {fields} }}"))?;
        // Page indexes would stay in memory until the file is complete.
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(true);
        let file = SerializedFileWriter::new(file, schema.into(), properties.build().into())?;
        Ok(Self { file, pending: ParquetRows::new(columns) })
    }

    pub fn write_rows(&mut self, rows: ParquetRows) -> Result<()> {
        for (pending, column) in self.pending.0.iter_mut().zip(rows.0) {
            pending.definition_levels.extend(column.definition_levels);
            pending.integers.extend(column.integers);
            pending.bytes.extend(column.bytes);
        }
        if self.pending.row_count() >= ROWS_PER_GROUP { self.write_row_group() } else { Ok(()) }
    }

    fn write_row_group(&mut self) -> Result<()> {
        let (columns, properties) = (self.file.schema_descr().columns(), self.file.properties());
        let chunks = (self.pending.0.par_iter_mut().zip(columns).with_max_len(1))
            .map(|(buffer, column)| buffer.encode_chunk(column.clone(), properties.clone()))
            .collect::<Result<Vec<_>>>()?;
        let mut row_group = self.file.next_row_group()?;
        chunks
            .into_iter()
            .try_for_each(|(pages, result)| row_group.append_column(&pages, result))?;
        row_group.close().map(drop)
    }

    pub fn finish_file(mut self) -> Result<File> {
        if self.pending.row_count() > 0 {
            self.write_row_group()?;
        }
        self.file.into_inner()
    }
}
