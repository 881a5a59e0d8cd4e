//! Pages of hits as a table, JSON, JSON Lines, CSV or Parquet.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use arrow::array::{Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use bytes::Bytes;
use clap::ValueEnum;
use indexmap::IndexMap;
use itertools::Itertools;
use lakepin_lake::TableName;
use lakepin_query::api::{AnswerBody, CsvText, Hit, SearchRequest};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::{RawValue, to_raw_value};

use super::groups::GroupRows;
use super::places::{Destination, Places};
use super::record::ExportRecord;
use super::repeat::{Chosen, Comparison};
use crate::exit;
use crate::http::ARROW_STREAM;

const FOREIGN_ANSWER: &str = "the answer is not lakepin's";
/// The score, the file and the position end a hit, under names that give way to the table's.
const ADDED_COLUMNS: usize = 3;
const OTHER_COLUMNS: &str =
    "the queries select different columns, which one file of this format cannot hold";
/// It gets more underscores where a table has a column of that name.
const QUERY_COLUMN: &str = "_query";
const MAX_CELL_CHARS: usize = 200;
/// Bounds the memory that an export takes.
const MAX_ROW_GROUP_BYTES: usize = 128 << 20;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Format {
    Table,
    /// Each page's whole answer, as the HTTP route gives it
    Json,
    /// One hit a line
    #[value(alias = "ndjson")]
    Jsonl,
    /// For spreadsheets: text that they would run as a formula gains a leading '
    Csv,
    /// For programs: all text is as it is in the table
    RawCsv,
    Parquet,
}

impl Format {
    fn csv(self) -> Option<CsvText> {
        match self {
            Self::Csv => Some(CsvText::Guarded),
            Self::RawCsv => Some(CsvText::Raw),
            _ => None,
        }
    }
}

type Sink = Box<dyn Write + Send>;

pub struct Output {
    format: Format,
    sink: BufWriter<Sink>,
    /// Absent for standard output.
    destination: Option<Destination>,
    /// Those of the first page, where all pages must have the same.
    columns: Option<SchemaRef>,
    query: Option<(TableName, SearchRequest)>,
    page_rows: Option<u64>,
    /// As in an [`ExportRecord`].
    chosen_sides: Vec<String>,
    repeat: Option<Comparison>,
    chosen: Option<Chosen>,
    /// It writes to memory, from which each page moves on to `sink`.
    parquet: Option<ArrowWriter<Vec<u8>>>,
}

impl Output {
    pub fn create(
        format: Option<Format>,
        path: Option<PathBuf>,
        retries: u32,
        places: Places,
    ) -> anyhow::Result<Self> {
        let extension = path.as_deref().and_then(Path::extension).map(OsStr::to_string_lossy);
        let format = match (format, extension) {
            (Some(format), _) => format,
            (None, Some(extension)) => Format::from_str(&extension, true)
                .map_err(|_| exit::usage(format!("give a --format for a .{extension} file")))?,
            (None, None) => Format::Table,
        };
        let Some(path) = path else {
            let is_fit = format != Format::Parquet || !io::stdout().is_terminal();
            ensure!(is_fit, exit::usage("Parquet needs --output or a pipe"));
            return Ok(Self::standard(format));
        };
        let (file, destination) = Destination::open(&path, retries, places)?;
        let sink = BufWriter::new(Box::new(file) as Sink);
        Ok(Self { sink, destination: Some(destination), ..Self::standard(format) })
    }

    pub fn standard(format: Format) -> Self {
        Self {
            format,
            sink: BufWriter::new(Box::new(io::stdout())),
            destination: None,
            columns: None,
            query: None,
            page_rows: None,
            chosen_sides: Vec::new(),
            repeat: None,
            chosen: None,
            parquet: None,
        }
    }

    pub fn is_terminal(&self) -> bool {
        self.destination.as_ref().is_none_or(Destination::is_direct) && io::stdout().is_terminal()
    }

    /// Whether it records its query, for a repeat.
    pub fn is_repeatable(&self) -> bool {
        self.format == Format::Parquet
    }

    /// Whether it holds all of each answer, and not only its rows.
    pub fn has_whole_answers(&self) -> bool {
        self.format == Format::Json
    }

    /// What to ask the node for.
    pub fn media_type(&self) -> &'static str {
        let needs_types = self.format == Format::Parquet || self.format.csv().is_some();
        if needs_types { ARROW_STREAM } else { "application/json" }
    }

    /// An answer's `next_cursor`, which takes far less to find than its hits take to write.
    pub fn next_cursor(&self, body: &[u8]) -> anyhow::Result<Option<String>> {
        #[derive(serde::Deserialize)]
        struct Onward {
            next_cursor: Option<String>,
        }
        if self.media_type() == ARROW_STREAM {
            let about = StreamReader::try_new(body, None)?.schema().metadata.clone();
            return Ok(from_metadata::<Onward>(about)?.next_cursor);
        }
        Ok(serde_json::from_slice::<Onward>(body).context(FOREIGN_ANSWER)?.next_cursor)
    }

    /// Makes a Parquet file record `query`, which stands for all hits if it has no `limit`,
    /// and the size of its pages.
    pub fn record(
        &mut self,
        table: TableName,
        query: SearchRequest,
        page_rows: Option<u64>,
        chosen_sides: Vec<String>,
    ) {
        self.chosen_sides = chosen_sides;
        (self.query, self.page_rows) = (Some((table, query)), page_rows);
    }

    /// Makes it fail unless its rows pass this `comparison`.
    pub fn expect_rows(&mut self, comparison: Comparison) {
        self.repeat = Some(comparison);
    }

    /// Makes it leave out all hits but the `chosen`.
    pub fn write_only(&mut self, chosen: Chosen) {
        self.chosen = Some(chosen);
    }

    /// Writes an answer's hits, with the number of their `query` in a batch. Returns how many there
    /// are, and the answer without them.
    pub fn write_page(
        &mut self,
        body: Bytes,
        query: Option<usize>,
    ) -> anyhow::Result<(u64, AnswerBody)> {
        if self.media_type() == ARROW_STREAM {
            let (mut hits, answer) = read_arrow(&body, query)?;
            if let Some(chosen) = &self.chosen {
                hits = chosen.among(&hits)?;
            }
            if let Some(comparison) = &mut self.repeat {
                comparison.add_all(&hits)?;
            }
            let is_first = self.columns.is_none();
            let columns = self.columns.get_or_insert_with(|| hits.schema());
            ensure!(*columns == hits.schema(), exit::usage(OTHER_COLUMNS));
            match self.format.csv() {
                Some(csv) if is_first => {
                    write_csv(
                        [csv.header(columns)].into_iter().chain(csv.rows(&hits)?),
                        &mut self.sink,
                    )?;
                }
                Some(csv) => write_csv(csv.rows(&hits)?, &mut self.sink)?,
                None => self.write_parquet(&hits, &answer)?,
            }
            return Ok((hits.num_rows() as u64, answer));
        }
        let answer = serde_json::from_slice(&body).context(FOREIGN_ANSWER)?;
        let mut answer = AnswerBody { index: query, ..answer };
        if let Some(chosen) = &self.chosen {
            answer.hits.retain(|hit| chosen.holds(&hit.file, hit.position));
        }
        if let Some(comparison) = &mut self.repeat {
            for hit in &answer.hits {
                comparison.add(&hit.file, hit.position, hit.score)?;
            }
        }
        match self.format {
            Format::Table => {
                query.map(|query| writeln!(self.sink, "query {query}")).transpose()?;
                self.sink.write_all(as_table(&answer.hits)?.as_bytes())?;
            }
            Format::Jsonl => {
                for hit in &answer.hits {
                    write_line(&QueryHit { query, hit }, &mut self.sink)?;
                }
            }
            _ => write_line(&answer, &mut self.sink)?,
        }
        Ok((std::mem::take(&mut answer.hits).len() as u64, answer))
    }

    /// The same for a reader that waits. An answer without hits writes nothing but a CSV's header.
    pub fn write_news(&mut self, body: Bytes) -> anyhow::Result<(u64, AnswerBody)> {
        if let Some((csv, header)) = self.format.csv().zip(self.columns.as_ref()) {
            // The header cannot change, so a column that the table has gained is left out.
            let (hits, answer) = read_arrow(&body, None)?;
            let own = |schema: &Schema| schema.fields().len().saturating_sub(ADDED_COLUMNS);
            let schema = hits.schema();
            let places = header.fields()[..own(header)].iter().map(|field| {
                let lost = format!("the table has lost the CSV's column `{}`", field.name());
                let place = schema.index_of(field.name()).ok().filter(|it| *it < own(&schema));
                place.context(exit::usage(lost))
            });
            let places = places.chain((own(&schema)..schema.fields().len()).map(Ok));
            let hits = hits.project(&places.collect::<anyhow::Result<Vec<_>>>()?)?;
            write_csv(csv.rows(&hits)?, &mut self.sink)?;
            self.sink.flush()?;
            return Ok((hits.num_rows() as u64, answer));
        }
        if self.media_type() != ARROW_STREAM {
            let answer: AnswerBody = serde_json::from_slice(&body).context(FOREIGN_ANSWER)?;
            if answer.hits.is_empty() {
                return Ok((0, answer));
            }
        }
        let written = self.write_page(body, None)?;
        self.sink.flush()?;
        Ok(written)
    }

    /// Writes the `groups` of an `answer` in place of its hits.
    pub fn write_groups(&mut self, groups: &GroupRows, answer: &AnswerBody) -> anyhow::Result<()> {
        match self.format {
            Format::Table => {
                let mut table = crate::commands::plain_table();
                table.set_header(groups.names.iter().map(|name| printable(name)));
                table.add_rows(groups.texts().map(|row| row.map(shown)));
                writeln!(self.sink, "{}", table.trim_fmt())?;
            }
            Format::Json | Format::Jsonl => {
                groups.objects().try_for_each(|group| write_line(&group, &mut self.sink))?;
            }
            Format::Csv => groups.write_csv(CsvText::Guarded, &mut self.sink)?,
            Format::RawCsv => groups.write_csv(CsvText::Raw, &mut self.sink)?,
            Format::Parquet => self.write_parquet(&groups.to_arrow()?, answer)?,
        }
        Ok(())
    }

    /// The same for the queries of a batch, each with its number and its answer. Gives the number of groups.
    pub fn write_groups_of_all<'a>(
        &mut self,
        answers: impl Iterator<Item = (usize, &'a SearchRequest, &'a AnswerBody)>,
    ) -> anyhow::Result<usize> {
        let numbered = |(query, request, answer)| (to_raw_value(&query), request, answer);
        let answers = answers.map(numbered).collect_vec();
        let mut all = Vec::new();
        for (query, request, answer) in &answers {
            let query = query.as_deref().expect("a number is JSON");
            all.push(GroupRows::new(request, answer)?.of_query(QUERY_COLUMN.to_owned(), query));
        }
        let tables = all.into_iter().coalesce(GroupRows::joined).collect_vec();
        ensure!(tables.len() <= 1 || self.media_type() != ARROW_STREAM, exit::usage(OTHER_COLUMNS));
        tables.iter().try_for_each(|groups| self.write_groups(groups, answers[0].2))?;
        Ok(tables.iter().map(GroupRows::count).sum())
    }

    fn write_parquet(&mut self, hits: &RecordBatch, answer: &AnswerBody) -> anyhow::Result<()> {
        let writer = match &mut self.parquet {
            Some(writer) => writer,
            None => {
                let about = match &self.query {
                    Some((table, query)) => {
                        let record = ExportRecord::new(table, query, self.page_rows, answer);
                        ExportRecord { chosen_sides: self.chosen_sides.clone(), ..record }
                            .pairs()?
                    }
                    None => vec![("snapshot".into(), serde_json::to_string(&answer.snapshot)?)],
                };
                self.parquet.insert(parquet_writer(Vec::new(), &hits.schema(), about)?)
            }
        };
        writer.write(hits)?;
        Ok(self.sink.write_all(&std::mem::take(writer.inner_mut()))?)
    }

    pub fn finish(mut self) -> anyhow::Result<()> {
        self.repeat.take().map_or(Ok(()), Comparison::check)?;
        if self.format == Format::Parquet && self.parquet.is_none() {
            // No query of a batch was answered.
            let schema = Schema::new(vec![Field::new(QUERY_COLUMN, DataType::Int64, true)]);
            self.write_parquet(&RecordBatch::new_empty(schema.into()), &AnswerBody::default())?;
        }
        if let Some(writer) = self.parquet {
            self.sink.write_all(&writer.into_inner()?)?;
        }
        self.sink.flush()?;
        self.destination.map_or(Ok(()), Destination::publish)
    }
}

/// Writes a file that records some things `about` itself.
pub fn parquet_writer<W: Write + Send>(
    sink: W,
    schema: &Schema,
    about: Vec<(String, String)>,
) -> anyhow::Result<ArrowWriter<W>> {
    // Arrow's readers show the schema's metadata, and other readers the file's.
    let schema = schema.clone().with_metadata(about.iter().cloned().collect());
    let pairs = about.into_iter().map(|(key, value)| KeyValue::new(key, value));
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_max_row_group_bytes(Some(MAX_ROW_GROUP_BYTES))
        .set_key_value_metadata(Some(pairs.collect()));
    Ok(ArrowWriter::try_new(sink, schema.into(), Some(properties.build()))?)
}

/// An Arrow answer's hits, with the number of their `query` if there is one, and the rest of it.
fn read_arrow(body: &[u8], query: Option<usize>) -> anyhow::Result<(RecordBatch, AnswerBody)> {
    let hits = StreamReader::try_new(body, None)?.next().context(FOREIGN_ANSWER)??;
    let (schema, mut columns, rows) = hits.into_parts();
    let mut fields = schema.fields().to_vec();
    if let Some(query) = query {
        let mut name = QUERY_COLUMN.to_owned();
        while schema.field_with_name(&name).is_ok() {
            name.insert(0, '_');
        }
        fields.push(Field::new(name, DataType::Int64, true).into());
        columns.push(Arc::new(Int64Array::from_value(query as i64, rows)));
    }
    let hits = RecordBatch::try_new(Schema::new(fields).into(), columns)?;
    Ok((hits, from_metadata(schema.metadata.clone())?))
}

/// An Arrow answer's schema holds the answer's other fields, each as JSON.
pub fn from_metadata<T: DeserializeOwned>(
    mut about: HashMap<String, String>,
) -> serde_json::Result<T> {
    about.insert("hits".into(), "[]".into());
    // They stay text, since a tree of values would round a sum beyond 64 bits.
    let fields = about.into_iter().map(|(name, json)| Ok((name, RawValue::from_string(json)?)));
    let fields: HashMap<_, _> = fields.collect::<serde_json::Result<_>>()?;
    serde_json::from_str(&serde_json::to_string(&fields)?)
}

/// A row's values by column: strings bare, null as `None`, and the rest as JSON, digit for digit.
fn cells(row: &[u8]) -> serde_json::Result<IndexMap<String, Option<String>>> {
    let row: IndexMap<String, &RawValue> = serde_json::from_slice(row)?;
    let text = |json: &str| match json.starts_with(['"', 'n']) {
        true => serde_json::from_str(json),
        false => Ok(Some(json.to_owned())),
    };
    row.into_iter().map(|(name, value)| Ok((name, text(value.get())?))).collect()
}

#[derive(Serialize)]
struct QueryHit<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    query: Option<usize>,
    #[serde(flatten)]
    hit: &'a Hit,
}

fn write_line(value: &impl Serialize, out: &mut impl Write) -> io::Result<()> {
    serde_json::to_writer(&mut *out, value)?;
    writeln!(out)
}

fn write_csv(mut lines: impl Iterator<Item = Vec<String>>, out: &mut impl Write) -> io::Result<()> {
    lines.try_for_each(|cells| writeln!(out, "{}", cells.join(",")))
}

fn as_table(hits: &[Hit]) -> anyhow::Result<String> {
    let Some(first) = hits.first() else { return Ok(String::new()) };
    let mut table = crate::commands::plain_table();
    let names = cells(first.row.get().as_bytes())?.into_keys();
    let about = first
        .score
        .map(|_| "score")
        .into_iter()
        .chain(first.clip.iter().flat_map(|_| ["start", "end"]));
    table.set_header(about.map(str::to_owned).chain(names.map(|name| printable(&name))));
    for hit in hits {
        let score = hit.score.map(|score| format!("{score:.4}"));
        let bounds = hit.clip.iter().flat_map(|clip| [&clip.start, &clip.end]);
        let bounds = bounds.map(|it| it.as_str().map_or_else(|| it.to_string(), printable));
        let values = cells(hit.row.get().as_bytes())?.into_values().map(shown);
        table.add_row(score.into_iter().chain(bounds).chain(values));
    }
    Ok(table.trim_fmt() + "\n")
}

fn shown(value: Option<String>) -> String {
    printable(value.as_deref().unwrap_or("NULL"))
}

/// Short, and without control characters, through which a row's text could drive the terminal.
fn printable(text: &str) -> String {
    let mut chars = text.chars().map(|c| if c.is_control() { ' ' } else { c });
    let shown: String = chars.by_ref().take(MAX_CELL_CHARS).collect();
    if chars.next().is_some() { shown + "…" } else { shown }
}
