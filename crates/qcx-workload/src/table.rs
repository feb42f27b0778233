//! CSV tables with columns found by header name, as editors and spreadsheets save them.

use csv::{ByteRecord, ReaderBuilder};
use qcx_protocol::amount::{Amount, AmountError};
use std::cell::Cell;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must end within this many bytes from the start of the file.
const HEADER_SEARCH_BYTES: u64 = 64 * 1024;
const MAX_VALUE_BYTES: usize = 80;

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("cannot read {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{path}: {cause}")]
    InvalidHeader { path: PathBuf, cause: String },
    #[error("{path}, line {line}: {cause}")]
    InvalidRow { path: PathBuf, line: u64, cause: String },
    #[error("{path} has no data row; at least one market is required")]
    NoMarkets { path: PathBuf },
    #[error("pair {pair} of the workload {cause}")]
    MarketMismatch { pair: String, cause: &'static str },
}

/// Calls `parse_row` with the fields of `columns` for each non-empty row below the header.
/// The header must hold the first `required_count` columns; other absent columns are empty.
pub fn read_table<const N: usize>(
    path: &Path,
    columns: [&'static str; N],
    required_count: usize,
    mut parse_row: impl FnMut([Field<'_>; N]) -> Result<(), String>,
) -> Result<(), WorkloadError> {
    let to_io_error = |cause| WorkloadError::Io { path: path.to_owned(), cause };
    let text = encoding_rs_io::DecodeReaderBytes::new(File::open(path).map_err(to_io_error)?);
    let mut input = LineFeedReader { text, previous_byte: 0 };
    let mut prefix = Vec::new();
    input.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut prefix).map_err(to_io_error)?;
    let header = Header::find(&prefix, &columns, required_count)
        .map_err(|cause| WorkloadError::InvalidHeader { path: path.to_owned(), cause })?;
    let field_indices = columns.map(|column| header.names.iter().position(|name| name == column));

    let mut reader = create_reader(prefix.chain(input).chain(&b"\n"[..]), header.separator);
    let mut record = ByteRecord::new();
    let decimal_mark = Cell::new(None);
    while reader.read_byte_record(&mut record).map_err(|error| to_io_error(error.into()))? {
        let position = reader.position();
        if position.record() <= header.record_count || record.iter().all(is_blank) {
            continue;
        }
        let result = check_record(&record, &header, required_count).and_then(|()| {
            parse_row(std::array::from_fn(|index| {
                let bytes = field_indices[index].and_then(|field_index| record.get(field_index));
                let bytes = bytes.unwrap_or_default().trim_ascii();
                let next_index = field_indices[index].map(|field_index| field_index + 1);
                let may_be_split = header.separator == b','
                    && (record.len() > header.names.len() || !field_indices.contains(&next_index));
                let continuation =
                    next_index.filter(|_| may_be_split).and_then(|next| record.get(next));
                Field {
                    column: columns[index],
                    bytes,
                    continuation: continuation.unwrap_or_default(),
                    has_surplus_fields: record.len() > header.names.len(),
                    separator: header.separator,
                    decimal_mark: &decimal_mark,
                }
            }))
        });
        if let Err(cause) = result {
            let line = get_last_line(&reader);
            return Err(WorkloadError::InvalidRow { path: path.to_owned(), line, cause });
        }
    }
    Ok(())
}

/// Converts CR and CRLF to LF, the only line ending that the CSV parser counts.
struct LineFeedReader<R> {
    text: R,
    previous_byte: u8,
}

impl<R: Read> Read for LineFeedReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let (read_count, mut kept_count) = (self.text.read(buffer)?, 0);
            for index in 0..read_count {
                let byte = buffer[index];
                if [std::mem::replace(&mut self.previous_byte, byte), byte] != *b"\r\n" {
                    buffer[kept_count] = if byte == b'\r' { b'\n' } else { byte };
                    kept_count += 1;
                }
            }
            if kept_count > 0 || read_count == 0 {
                return Ok(kept_count);
            }
        }
    }
}

/// Returns the line whose LF ended the latest record.
fn get_last_line<R: Read>(reader: &csv::Reader<R>) -> u64 {
    reader.position().line() - 1
}

fn create_reader<R: Read>(input: R, separator: u8) -> csv::Reader<R> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).flexible(true).buffer_capacity(1 << 18);
    builder.from_reader(input)
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.trim_ascii().is_empty()
}

fn check_record(record: &ByteRecord, header: &Header, required_count: usize) -> Result<(), String> {
    // An unclosed quote in an ignored column hides the rows up to the next quote or the file's end.
    for field in record.iter().filter(|field| field.contains(&b'\n')) {
        let value_count = field.split(|&byte| byte == header.separator).count();
        if value_count >= required_count || field.ends_with(b"\n") {
            let start = String::from_utf8_lossy(&field[..field.len().min(MAX_VALUE_BYTES)]);
            return Err(format!("the quote before {start:?} is not closed on its line"));
        }
    }
    let column_count = header.names.len();
    if record.len() > column_count && !record.iter().skip(column_count).all(is_blank) {
        return Err(format!(
            "the row has {} fields but the header has {column_count}; quote values that contain \
             the separator",
            record.len()
        ));
    }
    Ok(())
}

/// Whether a mark between `left` and `right` may be a thousands separator.
fn may_be_grouped(left: &[u8], right: &[u8]) -> bool {
    (1..=3).contains(&left.len())
        && left[0] != b'0'
        && right.len() == 3
        && left.iter().chain(right).all(u8::is_ascii_digit)
}

/// Fails if a row of `title`, the text above the header, has enough values to be a data row.
fn check_title(title: &[u8], required_count: usize) -> Result<(), String> {
    let mut record = ByteRecord::new();
    for mut reader in SEPARATORS.map(|separator| create_reader(title, separator)) {
        while let Ok(true) = reader.read_byte_record(&mut record) {
            let value_count = record.iter().filter(|field| !is_blank(field)).count();
            if value_count >= required_count {
                let line = get_last_line(&reader);
                return Err(format!(
                    "line {line} has {value_count} values but is above the header; remove it, or \
                     move it below the header"
                ));
            }
        }
    }
    Ok(())
}

#[derive(Default)]
struct Header {
    separator: u8,
    /// Number of records up to and including the header.
    record_count: u64,
    names: Vec<String>,
}

impl Header {
    /// Finds the first record that names the most `columns`, under any separator.
    fn find(prefix: &[u8], columns: &[&str], required_count: usize) -> Result<Self, String> {
        let (mut header, mut best_match_count) = (Self::default(), 0);
        let mut title_length = 0;
        for separator in SEPARATORS {
            let records = create_reader(prefix, separator).into_byte_records().flatten();
            for (record, record_count) in records.zip(1..) {
                let names: Vec<_> = record.iter().map(|name| match_column(name, columns)).collect();
                let match_count = names.iter().filter(|name| columns.contains(&&name[..])).count();
                if match_count > best_match_count {
                    title_length = record.position().map_or(0, csv::Position::byte) as usize;
                    (header, best_match_count) =
                        (Self { separator, record_count, names }, match_count);
                }
            }
        }
        while header.names.pop_if(|name| name.is_empty()).is_some() {}
        for (index, column) in columns.iter().enumerate() {
            match header.names.iter().filter(|name| name == column).count() {
                0 if index < required_count => {
                    let expected = columns[..required_count].join(",");
                    return Err(format!(
                        "the header has no column {column:?}; expected {expected}"
                    ));
                }
                0 => header.check_no_misspelling(column, columns)?,
                2.. => return Err(format!("the header has the column {column:?} more than once")),
                _ => {}
            }
        }
        check_title(&prefix[..title_length], required_count)?;
        Ok(header)
    }

    /// Fails if an extra column may mean the absent `column`, whose default would replace its values.
    fn check_no_misspelling(&self, column: &str, columns: &[&str]) -> Result<(), String> {
        let mut extra_names = self.names.iter().filter(|name| !columns.contains(&&name[..]));
        extra_names.find(|name| resembles_column(name, column)).map_or(Ok(()), |name| {
            Err(format!(
                "the header has {name:?} but no column {column:?}; correct the name, or add an \
                 empty column {column:?} to ignore it"
            ))
        })
    }
}

/// Whether `name` has the first word of `column` or a typing error of it, in any letter case.
fn resembles_column(name: &str, column: &str) -> bool {
    let normalize = |text: &str| -> String {
        text.chars().filter(char::is_ascii_alphanumeric).map(|c| c.to_ascii_lowercase()).collect()
    };
    let (name, first_word) = (normalize(name), column.split('_').next().unwrap_or(column));
    let column = normalize(column);
    name.contains(first_word) || strsim::osa_distance(&name, &column) <= column.len() / 4
}

/// Returns the element of `columns` that `name` spells, or `name` itself.
fn match_column(name: &[u8], columns: &[&str]) -> String {
    let name = String::from_utf8_lossy(name);
    let column = columns.iter().find(|column| matches_keyword(name.trim().as_bytes(), column));
    column.map_or(name.trim(), |column| column).to_owned()
}

/// Compares `text` with a snake_case `keyword`, ignoring letter case and word separators.
fn matches_keyword(text: &[u8], keyword: &str) -> bool {
    let is_significant = |byte: &u8| !b" _-".contains(byte);
    (text.iter().map(u8::to_ascii_lowercase).filter(is_significant))
        .eq(keyword.bytes().filter(is_significant))
}

/// Also accepts a negative exponent, as programs write small tick and lot sizes (1e-05). A positive
/// exponent is an error, because spreadsheets drop digits when they write large numbers that way.
fn parse_decimal(text: &str) -> Result<Amount, AmountError> {
    text.parse().or_else(|error| {
        let parts =
            text.split_once("e-").or(text.split_once("E-")).and_then(|(mantissa, exponent)| {
                Some((
                    mantissa.parse::<Amount>().ok()?.0,
                    10u128.checked_pow(exponent.parse().ok()?)?,
                ))
            });
        let (mantissa, divisor) = parts.ok_or(error)?;
        (mantissa.is_multiple_of(divisor).then(|| Amount(mantissa / divisor)))
            .ok_or_else(|| AmountError::TooPrecise(text.to_owned()))
    })
}

/// One trimmed value. Its errors name the column, the value and the cause.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    column: &'static str,
    pub bytes: &'a [u8],
    /// The next field, if an unquoted comma may have split it from this one.
    continuation: &'a [u8],
    has_surplus_fields: bool,
    separator: u8,
    /// The decimal mark that earlier values of the file use.
    decimal_mark: &'a Cell<Option<u8>>,
}

impl<'a> Field<'a> {
    pub fn is_empty(self) -> bool {
        self.bytes.is_empty()
    }

    #[cold]
    pub fn describe_error(self, cause: impl Display) -> String {
        let value = &self.bytes[..self.bytes.len().min(MAX_VALUE_BYTES)];
        format!("{} {:?}: {cause}", self.column, String::from_utf8_lossy(value))
    }

    pub fn require_text(self) -> Result<&'a str, String> {
        if self.is_empty() {
            return Err(format!("{} is empty; this row requires a value", self.column));
        }
        if self.bytes.len() > MAX_VALUE_BYTES {
            return Err(self.describe_error(format_args!("exceeds {MAX_VALUE_BYTES} bytes")));
        }
        str::from_utf8(self.bytes).map_err(|_| self.describe_error("the value is not UTF-8"))
    }

    pub fn parse_unsigned(self) -> Result<u64, String> {
        let text = self.require_text()?;
        // Data frames write an integer column with empty cells as floats, exact below 2^53.
        let parse_float = || text.strip_suffix(".0")?.parse().ok().filter(|&value| value < 1 << 53);
        (text.parse().ok().or_else(parse_float)).ok_or_else(|| {
            self.describe_error("expected an unsigned 64-bit integer, in digits only")
        })
    }

    pub fn parse_keyword<T: Copy>(self, keywords: &[(&str, T)]) -> Result<T, String> {
        let exact_match = keywords.iter().find(|(keyword, _)| keyword.as_bytes() == self.bytes);
        let found = exact_match
            .or_else(|| keywords.iter().find(|(keyword, _)| matches_keyword(self.bytes, keyword)));
        found.map(|&(_, value)| value).ok_or_else(|| {
            let names: Vec<_> = keywords.iter().map(|&(keyword, _)| keyword).collect();
            self.describe_error(format_args!("expected one of {}", names.join(", ")))
        })
    }

    /// Like `parse_amount_or_zero`, for a positive decimal.
    pub fn parse_amount(self) -> Result<Amount, String> {
        let amount = self.parse_amount_or_zero()?;
        (amount.0 > 0).then_some(amount).ok_or_else(|| self.describe_error("must be positive"))
    }

    /// Parses a decimal without a sign, with an unambiguous decimal point or comma.
    pub fn parse_amount_or_zero(self) -> Result<Amount, String> {
        let text = self.require_text()?;
        let mark = text.bytes().find(|byte| b".,".contains(byte));
        self.check_thousands_separator(text, mark)?;
        let parsed = if mark == Some(b',') {
            parse_decimal(&text.replace(',', "."))
        } else {
            parse_decimal(text)
        };
        let amount = parsed.map_err(|error| {
            if text.to_ascii_lowercase().contains("e+") {
                self.describe_error("spreadsheets round numbers with an exponent; write all digits")
            } else {
                self.describe_error(error)
            }
        })?;
        if mark.is_some() && self.decimal_mark.replace(mark).is_some_and(|old| Some(old) != mark) {
            return Err(self.describe_error(
                "the file has both points and commas in numbers; remove thousands separators",
            ));
        }
        Ok(amount)
    }

    fn check_thousands_separator(self, text: &str, mark: Option<u8>) -> Result<(), String> {
        let Some((integer, fraction)) = text.split_once(['.', ',']) else {
            let next = self.continuation.trim_ascii_end().split(|&byte| byte == b'.').next();
            let next = next.unwrap_or_default();
            let is_numeric = !next.is_empty() && next.iter().all(u8::is_ascii_digit);
            if may_be_grouped(self.bytes, next) || self.has_surplus_fields && is_numeric {
                return Err(self.describe_error(format_args!(
                    "the comma after it may be a decimal or thousands separator; write one number, such as {text}.0"
                )));
            }
            return Ok(());
        };
        // Locales that group digits with a point do not separate fields with a comma.
        let is_decimal_mark =
            self.decimal_mark.get() == mark || (mark, self.separator) == (Some(b'.'), b',');
        if !is_decimal_mark && may_be_grouped(integer.as_bytes(), fraction.as_bytes())
            || fraction.contains(['.', ','])
        {
            return Err(self.describe_error(
                "the value may have a thousands separator; remove it, or append a 0 to the decimals",
            ));
        }
        Ok(())
    }

    /// Parses a positive decimal and divides it by `step`, which `step_name` names in errors.
    pub fn parse_steps(self, step: Amount, step_name: &str) -> Result<u64, String> {
        (self.parse_amount()?.count_steps(step))
            .map_err(|error| self.describe_error(format_args!("{error} ({step_name})")))
    }
}
