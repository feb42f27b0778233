//! The output of a command, as text and as JSON.

use crate::failure::FailureKind;
use indicatif::{ProgressBar, ProgressFinish};
use serde_json::Value;
use std::io::{self, Write};
use std::process::ExitCode;

/// The default report prints nothing, for commands that stream their output.
#[derive(Default)]
pub struct Report {
    pub text: String,
    pub json: Value,
    pub failure: Option<FailureKind>,
}

impl Report {
    pub fn new(text: impl Into<String>, json: Value) -> Self {
        Self { text: text.into(), json, failure: None }
    }

    /// Returns `{name: rows}` as JSON, and the `columns` of the rows as a text table.
    pub fn from_rows(name: &str, columns: &[&str], rows: Vec<Value>) -> Self {
        let text = if rows.is_empty() {
            format!("No {}.", name.replace('_', " "))
        } else {
            format_table(columns, &rows)
        };
        Self::new(text, serde_json::json!({name: rows}))
    }

    /// Returns `{name: [...]}` as JSON, and the first failure.
    pub fn join(name: &str, reports: Vec<Self>) -> Self {
        let failure = reports.iter().find_map(|report| report.failure);
        let (texts, values): (Vec<_>, Vec<_>) =
            reports.into_iter().map(|report| (report.text, report.json)).unzip();
        Self { text: texts.join("\n"), json: serde_json::json!({name: values}), failure }
    }

    /// Appends the text of `other` after `separator`, and adds the members of its JSON object.
    #[must_use]
    pub fn merge(mut self, separator: &str, other: Self) -> Self {
        self.text = [self.text, other.text].join(separator);
        if let (Value::Object(members), Value::Object(other)) = (&mut self.json, other.json) {
            members.extend(other);
        }
        Self { failure: self.failure.or(other.failure), ..self }
    }

    pub fn print(&self, is_json: bool) -> io::Result<()> {
        match is_json {
            true if !self.json.is_null() => writeln!(io::stdout(), "{}", self.json),
            false if !self.text.is_empty() => writeln!(io::stdout(), "{}", self.text),
            _ => Ok(()),
        }
    }

    /// Prints a command's final report and returns its exit code.
    pub fn finish(self, is_json: bool) -> ExitCode {
        let mut failure = self.failure;
        if let Err(error) = self.print(is_json)
            && error.kind() != io::ErrorKind::BrokenPipe
        {
            print_notice(format_args!(
                "error: the command completed, but its output is lost: {error}"
            ));
            failure.get_or_insert(FailureKind::UnknownOutcome);
        }
        ExitCode::from(failure.map_or(0, |kind| kind as u8))
    }
}

/// Writes a line to standard error. Unlike `eprintln!`, it does not panic on a closed stream.
pub fn print_notice(text: impl std::fmt::Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

pub fn create_progress_bar(length: u64) -> ProgressBar {
    ProgressBar::new(length).with_finish(ProgressFinish::AndClear)
}

pub fn join_values(values: impl IntoIterator<Item = impl ToString>) -> String {
    values.into_iter().map(|value| value.to_string()).collect::<Vec<_>>().join(", ")
}

fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => "-".to_owned(),
        Value::Bool(value) => if *value { "yes" } else { "no" }.to_owned(),
        Value::String(text) => text.replace(char::is_control, " "),
        Value::Array(values) if values.is_empty() => "none".to_owned(),
        Value::Array(values) => join_values(values.iter().map(format_cell)),
        _ => value.to_string(),
    }
}

/// Formats the members `columns` of JSON objects. Numeric columns are right-aligned.
pub fn format_table(columns: &[&str], rows: &[Value]) -> String {
    let mut lines = vec![String::new(); rows.len() + 1];
    for column in columns {
        let mut cells = vec![column.replace('_', " ").to_uppercase()];
        cells.extend(rows.iter().map(|row| format_cell(&row[column])));
        let width = cells.iter().map(|cell| cell.chars().count()).max().unwrap_or(0);
        let is_numeric = cells[1..].concat().bytes().all(|byte| b"0123456789.-".contains(&byte));
        for (line, cell) in lines.iter_mut().zip(cells) {
            *line +=
                &if is_numeric { format!("{cell:>width$}  ") } else { format!("{cell:width$}  ") };
        }
    }
    lines.iter().map(|line| line.trim_end()).collect::<Vec<_>>().join("\n")
}
