//! Encodes rows as CSV.

use crate::row::{Value, format_time};
use std::io::{self, Write};

/// A spreadsheet evaluates a cell that starts with one of these. The apostrophe that prevents it
/// is listed too, so that removing one leading apostrophe always restores the text.
const ESCAPED_PREFIXES: [char; 9] = ['=', '+', '-', '@', '\t', '\r', '\n', '"', '\''];
/// A spreadsheet whose separator is not the comma ignores our quoting, and starts a cell after these.
const CELL_SEPARATORS: [char; 4] = [';', '\t', '\r', '\n'];

pub struct CsvRows {
    writer: csv::Writer<Vec<u8>>,
    field: Vec<u8>,
}

impl Default for CsvRows {
    fn default() -> Self {
        let writer = csv::WriterBuilder::new().buffer_capacity(1024).from_writer(Vec::new());
        Self { writer, field: Vec::new() }
    }
}

impl CsvRows {
    pub fn push_row<'a>(&mut self, values: impl Iterator<Item = Value<'a>>) -> io::Result<()> {
        let Self { writer, field } = self;
        for value in values {
            field.clear();
            match value {
                Value::Null => {}
                Value::Integer(integer) => write!(field, "{integer}")?,
                Value::Time(time) => field.extend(format_time(time).as_bytes()),
                Value::Decimal(amount) => write!(field, "{amount}")?,
                Value::WideDecimal(amount) => write!(field, "{amount}")?,
                Value::Text(text) => {
                    for part in text.split_inclusive(CELL_SEPARATORS) {
                        field.extend(part.starts_with(ESCAPED_PREFIXES).then_some(b'\''));
                        field.extend(part.as_bytes());
                    }
                }
                Value::TradeId(id) => write!(field, "{id}")?,
            }
            writer.write_field(&field)?;
        }
        Ok(writer.write_record(None::<&[u8]>)?)
    }

    pub fn into_bytes(self) -> io::Result<Vec<u8>> {
        self.writer.into_inner().map_err(csv::IntoInnerError::into_error)
    }
}
