//! Buffers rows and writes table files, in either format.

use crate::csv_format::CsvRows;
use crate::parquet_format::{ParquetRows, ParquetWriter};
use crate::row::{Column, ColumnType, Origin, Position, Row, Value};
use crate::{ExportError, Table};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use tempfile::TempPath;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Csv,
    Parquet,
}

impl Format {
    pub const ALL: [Self; 2] = [Self::Csv, Self::Parquet];

    /// Also the file name extension.
    pub fn name(self) -> &'static str {
        ["csv", "parquet"][self as usize]
    }
}

pub struct Encoding {
    pub format: Format,
    /// The columns of amounts that are written as text.
    pub text_columns: Vec<&'static str>,
}

impl Encoding {
    fn iter_columns(&self, table: Table) -> impl Iterator<Item = Column> + Clone {
        let columns = Position::COLUMNS.iter().chain(table.columns());
        columns.chain(&[("header_time", ColumnType::Time)]).map(|&(name, column_type)| {
            (name, if self.text_columns.contains(&name) { ColumnType::Text } else { column_type })
        })
    }
}

enum EncodedRows {
    Csv(Box<CsvRows>),
    Parquet(ParquetRows),
}

/// Consecutive rows, which any thread can encode.
pub struct RowBuffer {
    rows: EncodedRows,
    row_count: u64,
}

impl RowBuffer {
    pub fn new(table: Table, encoding: &Encoding) -> Self {
        let rows = match encoding.format {
            Format::Csv => EncodedRows::Csv(Box::default()),
            Format::Parquet => EncodedRows::Parquet(ParquetRows::new(encoding.iter_columns(table))),
        };
        Self { rows, row_count: 0 }
    }

    pub fn push_row(&mut self, origin: &Origin, row: &impl Row) -> Result<(), ExportError> {
        self.row_count += 1;
        let values = origin.position.iter_values().chain(row.iter_values());
        let values = values.chain([Value::Time(origin.header_time)]);
        match &mut self.rows {
            EncodedRows::Csv(rows) => Ok(rows.push_row(values)?),
            EncodedRows::Parquet(rows) => rows.push_row(values),
        }
    }
}

enum FileWriter {
    Csv(BufWriter<File>),
    Parquet(Box<ParquetWriter>),
}

pub struct TableWriter {
    writer: FileWriter,
    file: TableFile,
}

/// A complete table under a temporary name, readable only by its owner.
pub struct TableFile {
    pub table: Table,
    pub row_count: u64,
    path: TempPath,
}

impl TableFile {
    /// Fails if `path` exists.
    pub fn publish_file(self, path: &Path) -> io::Result<()> {
        Ok(self.path.persist_noclobber(path)?)
    }
}

impl TableWriter {
    pub fn create(
        directory: &Path,
        table: Table,
        encoding: &Encoding,
    ) -> Result<Self, ExportError> {
        let (mut file, path) = tempfile::NamedTempFile::new_in(directory)?.into_parts();
        let writer = match encoding.format {
            Format::Csv => {
                let mut header = CsvRows::default();
                header.push_row(encoding.iter_columns(table).map(|(name, _)| Value::Text(name)))?;
                file.write_all(&header.into_bytes()?)?;
                FileWriter::Csv(BufWriter::new(file))
            }
            Format::Parquet => FileWriter::Parquet(Box::new(ParquetWriter::new(
                file,
                encoding.iter_columns(table),
            )?)),
        };
        Ok(Self { writer, file: TableFile { table, row_count: 0, path } })
    }

    pub fn write_rows(&mut self, buffer: RowBuffer) -> Result<(), ExportError> {
        self.file.row_count += buffer.row_count;
        match (&mut self.writer, buffer.rows) {
            (FileWriter::Csv(file), EncodedRows::Csv(rows)) => {
                file.write_all(&rows.into_bytes()?)?
            }
            (FileWriter::Parquet(writer), EncodedRows::Parquet(rows)) => writer.write_rows(rows)?,
            _ => unreachable!("an export has one format"),
        }
        Ok(())
    }

    pub fn finish_file(self) -> Result<TableFile, ExportError> {
        let file = match self.writer {
            FileWriter::Csv(file) => file.into_inner().map_err(io::Error::from)?,
            FileWriter::Parquet(writer) => writer.finish_file()?,
        };
        file.sync_all()?;
        Ok(self.file)
    }
}
