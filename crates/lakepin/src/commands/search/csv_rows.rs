//! The rows of a CSV file, as people and their programs write it.

use anyhow::{Context, ensure};
use itertools::Itertools;

const DELIMITERS: [u8; 3] = *b",;\t";
const LONGEST_TITLE_LINES: usize = 5;

pub struct CsvRow {
    /// Where it starts, from 0.
    pub line: usize,
    pub cells: Vec<CsvCell>,
}

#[derive(Default)]
pub struct CsvCell {
    /// With all its white space, which may be part of a key.
    pub text: String,
    pub is_quoted: bool,
}

impl CsvCell {
    /// The column that it names in a header.
    pub fn name(&self) -> &str {
        if self.is_quoted { &self.text } else { self.text.trim() }
    }

    pub fn is_blank(&self) -> bool {
        !self.is_quoted && self.text.trim().is_empty()
    }
}

/// The rows that are not blank. Any title above a line that names the `keys` is left out. The
/// `delimiter` holds unless the file declares one or its first row has one.
pub fn read(text: &str, keys: &[String], delimiter: u8) -> anyhow::Result<Vec<CsvRow>> {
    let (declared, text) =
        declared_delimiter(text).map_or((None, text), |(it, rest)| (Some(it), rest));
    let title_lines = title_lines(&with_line_feeds(text), keys)?;
    let text = &text[line_starts(text).nth(title_lines).unwrap_or(text.len())..];
    let starts = line_starts(text).collect_vec();
    let first = text.trim_start().split(['\r', '\n']).next().unwrap_or_default();
    let mut ends_cell = delimiter_test();
    let delimiter =
        declared.or(first.chars().find(|c| ends_cell(*c)).map(|c| c as u8)).unwrap_or(delimiter);
    let mut reader = csv::ReaderBuilder::new();
    reader.delimiter(delimiter).has_headers(false).flexible(true);
    let mut rows = Vec::new();
    for record in reader.from_reader(text.as_bytes()).into_records() {
        let record = record?;
        let position = record.position().context("a row has no place")?;
        // A row's position lies before the blank lines that were passed over.
        let written = text[position.byte() as usize..].trim_start_matches(['\r', '\n']);
        let start = text.len() - written.len();
        let line = title_lines + starts.partition_point(|it| *it <= start) - 1;
        let cells = cells_of(&record, written).with_context(|| {
            format!("line {} opens a quote, and does not close it at the end of a cell", line + 1)
        })?;
        if !cells.iter().all(CsvCell::is_blank) {
            rows.push(CsvRow { line, cells });
        }
    }
    Ok(rows)
}

/// The delimiter that a first line such as Excel's `sep=;` names, and the text from that line's end on.
pub fn declared_delimiter(text: &str) -> Option<(u8, &str)> {
    let (line, rest) = text.split_at(text.find(['\r', '\n']).unwrap_or(text.len()));
    let (name, value) = line.trim_matches('"').split_once('=')?;
    // A spreadsheet that saves the line again fills it up with empty cells.
    let delimiter = value.bytes().all_equal_value().ok()?;
    (name.eq_ignore_ascii_case("sep") && !delimiter.is_ascii_alphanumeric())
        .then_some((delimiter, rest))
}

/// `text` with a line feed for each line end of any system.
pub fn with_line_feeds(text: &str) -> String {
    text.replace("\r\n", "\n").replace('\r', "\n")
}

/// Tells of each character of a line in turn whether it is a delimiter outside quotes.
fn delimiter_test() -> impl FnMut(char) -> bool {
    let (mut is_quoted, mut may_open) = (false, true);
    move |c| {
        let is_quote = c == '"' && (is_quoted || may_open);
        is_quoted ^= is_quote;
        let is_delimiter = !is_quoted && DELIMITERS.map(char::from).contains(&c);
        may_open = is_quote || is_delimiter;
        is_delimiter
    }
}

fn line_starts(text: &str) -> impl Iterator<Item = usize> {
    let ends = text.match_indices(['\r', '\n']).filter(|(at, _)| !text[*at..].starts_with("\r\n"));
    std::iter::once(0).chain(ends.map(|(at, _)| at + 1))
}

/// The cells of the `record` with which `written` starts. None if one spans lines and lacks its
/// closing quote, since the reader has then taken further rows for the rest of it.
fn cells_of(record: &csv::StringRecord, mut written: &str) -> Option<Vec<CsvCell>> {
    let cell = |text: &str| {
        let is_quoted = written.starts_with('"');
        let spelling =
            if is_quoted { format!("\"{}\"", text.replace('"', "\"\"")) } else { text.to_owned() };
        let is_sound = written.starts_with(&spelling) || !text.contains(['\r', '\n']);
        written = written.get(spelling.len() + 1..).unwrap_or_default();
        is_sound.then(|| CsvCell { text: text.to_owned(), is_quoted })
    };
    record.iter().map(cell).collect()
}

/// The lines above the one that names the `keys`. They must not be what could as well be rows.
fn title_lines(text: &str, keys: &[String]) -> anyhow::Result<usize> {
    fn cells(line: &str) -> impl Iterator<Item = &str> {
        line.split(delimiter_test()).map(|it| it.trim().trim_matches('"'))
    }
    let places_of_keys = |line| -> Option<Vec<usize>> {
        keys.iter().map(|key| cells(line).position(|it| it.eq_ignore_ascii_case(key))).collect()
    };
    let mut lines = text.lines().enumerate();
    let Some((header, places)) = lines.find_map(|(at, line)| Some((at, places_of_keys(line)?)))
    else {
        return Ok(0);
    };
    let is_id = |cell: &str| cell.contains(|c: char| c.is_ascii_digit()) && !cell.contains(' ');
    let is_row = |line: &&str| {
        places.iter().all(|&place| cells(line).nth(place).is_some_and(is_id))
            || cells(line).any(|cell| cell.starts_with(|c: char| c.is_ascii_digit()))
    };
    let is_filled = |line: &&str| cells(line).any(|cell| !cell.is_empty());
    let title = text.lines().take(header).filter(is_filled).collect_vec();
    ensure!(
        title.len() <= LONGEST_TITLE_LINES && !title.iter().any(is_row),
        "line {} names the columns, but rows stand above it: move it to the top, or remove it",
        header + 1
    );
    // A key of letters alone cannot be told from a title, so none is left out in silence.
    title.iter().for_each(|line| eprintln!("passed over as a title: {line:?}"));
    Ok(header)
}
