//! Values as cells of CSV, for the command and the web page alike. Text is quoted and null is an empty
//! cell, so that readers can tell the two apart.

use std::io::{self, Write};

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Fields, Schema};
use arrow::error::ArrowError;
use base64::prelude::{BASE64_STANDARD, Engine};
use lakepin_pages::UUID_EXTENSION;
use serde_json::ser::Formatter;

use super::JsonRows;

/// What makes a spreadsheet evaluate a cell, quoted or not.
const FORMULA_STARTS: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];

/// What becomes of text that starts as a formula does. No spelling suits both kinds of reader.
#[derive(Clone, Copy, PartialEq)]
pub enum CsvText {
    /// It gains a leading `'`, so that a spreadsheet keeps it as text.
    Guarded,
    /// It stays as it is.
    Raw,
}

/// The cells of each row of a batch.
pub struct CsvRows<'a> {
    values: JsonRows<'a>,
    fields: &'a Fields,
    text: CsvText,
}

impl Iterator for CsvRows<'_> {
    type Item = Vec<String>;

    fn next(&mut self) -> Option<Vec<String>> {
        let values = self.values.next_values()?.zip(self.fields);
        Some(values.map(|(json, field)| self.text.cell(json, field)).collect())
    }
}

/// Writes the next row's cells in the place of each raw value.
impl Formatter for CsvRows<'_> {
    fn write_raw_fragment<W: Write + ?Sized>(&mut self, out: &mut W, raw: &str) -> io::Result<()> {
        let Some(cells) = self.next() else { return out.write_all(raw.as_bytes()) };
        lakepin_blocks::go_on(cells.iter().map(String::len).sum()).map_err(io::Error::other)?;
        Ok(serde_json::to_writer(out, &cells)?)
    }
}

impl CsvText {
    /// The cells that name the columns.
    pub fn header(self, schema: &Schema) -> Vec<String> {
        schema.fields().iter().map(|field| self.text(field.name())).collect()
    }

    /// The cells below them.
    pub fn rows(self, batch: &RecordBatch) -> Result<CsvRows<'_>, ArrowError> {
        Ok(CsvRows {
            values: JsonRows::new(batch)?,
            fields: batch.schema_ref().fields(),
            text: self,
        })
    }

    fn cell(self, json: String, field: &Field) -> String {
        if json == "null" {
            return String::new();
        }
        let string = json.starts_with('"').then(|| serde_json::from_str(&json).ok()).flatten();
        let value = string.unwrap_or(json);
        match field.data_type() {
            kind if kind.is_primitive() || *kind == DataType::Boolean => value,
            _ if is_binary(field) => self.binary(&value),
            _ => self.text(&value),
        }
    }

    /// The cell for the bytes that JSON has in `base64`.
    pub fn binary(self, base64: &str) -> String {
        self.text(&escaped(&BASE64_STANDARD.decode(base64).unwrap_or_default()))
    }

    /// The cell for a text.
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
