//! Hits as CSV. Text is quoted and null is an empty cell, so that readers can tell the two apart.

use std::io::Write;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use base64::prelude::{BASE64_STANDARD, Engine};
use itertools::Itertools;
use lakepin_pages::UUID_EXTENSION;
use lakepin_query::api::JsonRows;

use super::output::cells;

/// What makes a spreadsheet evaluate a cell, quoted or not.
const FORMULA_STARTS: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];

/// What becomes of text that starts as a formula does. No spelling suits both kinds of reader.
#[derive(Clone, Copy, PartialEq)]
pub enum CsvText {
    /// It gains a leading `'`, so that a spreadsheet keeps it as text.
    Guarded,
    Raw,
}

impl CsvText {
    pub fn write_header(self, schema: &Schema, out: &mut impl Write) -> std::io::Result<()> {
        writeln!(out, "{}", schema.fields().iter().map(|field| self.text(field.name())).join(","))
    }

    pub fn write_rows(self, batch: &RecordBatch, out: &mut impl Write) -> anyhow::Result<()> {
        let mut rows = JsonRows::new(batch)?;
        while let Some(row) = rows.next_row() {
            let values = cells(row)?.into_values().zip(batch.schema_ref().fields());
            let mut line = values.map(|(value, field)| match (value, field.data_type()) {
                (None, _) => String::new(),
                (Some(value), kind) if kind.is_primitive() || *kind == DataType::Boolean => value,
                (Some(value), _) if is_binary(field) => self.binary(&value),
                (Some(value), _) => self.text(&value),
            });
            writeln!(out, "{}", line.join(","))?;
        }
        Ok(())
    }

    /// The cell for the bytes that JSON has in `base64`.
    pub fn binary(self, base64: &str) -> String {
        self.text(&escaped(&BASE64_STANDARD.decode(base64).unwrap_or_default()))
    }

    pub fn text(self, text: &str) -> String {
        let needs_guard = self == Self::Guarded && text.starts_with(FORMULA_STARTS);
        format!("\"{}{}\"", if needs_guard { "'" } else { "" }, text.replace('"', "\"\""))
    }
}

fn is_binary(field: &Field) -> bool {
    use DataType::{Binary, BinaryView, FixedSizeBinary, LargeBinary};
    matches!(field.data_type(), Binary | LargeBinary | BinaryView | FixedSizeBinary(_))
        && field.extension_type_name() != Some(UUID_EXTENSION)
}

/// As a filter or DuckDB reads a binary value from text. Base64 would be read as other bytes.
fn escaped(bytes: &[u8]) -> String {
    let mut text = String::new();
    for &byte in bytes {
        match byte.is_ascii_graphic() && !br#"\'","#.contains(&byte) {
            true => text.push(byte.into()),
            false => text += &format!("\\x{byte:02X}"),
        }
    }
    text
}

/// The text that `cell` stands for, if it looks as though it had been [guarded](CsvText::Guarded).
pub fn unguarded(cell: &str) -> Option<&str> {
    cell.strip_prefix('\'').filter(|text| text.starts_with(FORMULA_STARTS))
}
