//! What a Parquet file of hits records of its origin, so that it can be made again.

use std::fs::File;
use std::path::Path;

use anyhow::Context;
use lakepin_lake::TableName;
use lakepin_query::api::{
    AnswerBody, MineRequest, Mining, SearchRequest, Since, SnapshotChoice, SnapshotName,
    sides_to_repeat,
};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, ParquetMetaData};
use parquet::file::reader::ChunkReader;
use serde_json::to_string;

pub struct ExportRecord {
    /// Without a `limit`, it stands for all hits.
    pub query: SearchRequest,
    /// What `mine` made of its ranking, if that wrote the file. No `limit` is then the default one.
    pub mining: Option<Mining>,
    pub snapshot: Option<SnapshotName>,
    /// The size of its pages, if the hits depend on it.
    pub page_rows: Option<u64>,
    /// The tables whose snapshots in `query` the user chose. The others merely answered.
    pub chosen_sides: Vec<String>,
}

impl ExportRecord {
    /// `query` with all that its `first` page fixed, and without what has no say in its hits. A kept
    /// name stays, since it also keeps its index. A cursor names the snapshot itself.
    pub fn new(
        table: &TableName,
        query: &SearchRequest,
        page_rows: Option<u64>,
        first: &AnswerBody,
    ) -> Self {
        let kept = query.snapshot.clone().filter(|choice| matches!(choice, SnapshotChoice::Ref(_)));
        let answered = first.snapshot.as_ref().map(|snapshot| SnapshotChoice::Exact(snapshot.id));
        let query = SearchRequest {
            snapshot: kept.or(answered).filter(|_| query.cursor.is_none()),
            side_snapshots: sides_to_repeat(&first.other_sides(&table.to_string())),
            since: query.since.clone().map(|since| match &first.since {
                Some(earlier) if query.cursor.is_none() => {
                    Since { snapshot: SnapshotChoice::Exact(earlier.id), ..since }
                }
                _ => since,
            }),
            now: first.now,
            reading: first.reading.clone(),
            deadline_ms: None,
            max_staleness_ms: None,
            priority: None,
            explain: false,
            ..query.clone().without_counts()
        };
        let page_rows = page_rows.filter(|rows| *rows > 0 && is_approximate(&query));
        let (snapshot, chosen_sides) = (first.snapshot.clone(), Vec::new());
        Self { query, mining: None, snapshot, page_rows, chosen_sides }
    }

    /// As a file's metadata holds it.
    pub fn pairs(self) -> serde_json::Result<Vec<(String, String)>> {
        let Self { query: search, mining, snapshot, page_rows, chosen_sides } = self;
        let request = match mining {
            Some(mining) => ("mine", to_string(&MineRequest { search, mining })?),
            None => ("query", to_string(&search)?),
        };
        let mut pairs = vec![("snapshot", to_string(&snapshot)?), request];
        pairs.extend(page_rows.map(|rows| ("page_rows", rows.to_string())));
        if !chosen_sides.is_empty() {
            pairs.push(("chosen_sides", to_string(&chosen_sides)?));
        }
        Ok(pairs.into_iter().map(|(key, json)| (key.to_owned(), json)).collect())
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let file = footer_of(&File::open(path)?)?;
        let json = |key: &str| {
            let mut pairs = file.file_metadata().key_value_metadata().into_iter().flatten();
            let value = pairs.find(|pair| pair.key == key).and_then(|pair| pair.value.as_deref());
            value.context("it records no query")
        };
        let (query, mining) = match json("mine").ok().map(serde_json::from_str).transpose()? {
            Some(MineRequest { search, mining }) => (search, Some(mining)),
            None => (serde_json::from_str(json("query")?)?, None),
        };
        Ok(Self {
            query,
            mining,
            snapshot: serde_json::from_str(json("snapshot")?)?,
            page_rows: json("page_rows").ok().map(str::parse).transpose()?,
            chosen_sides: serde_json::from_str(json("chosen_sides").unwrap_or("[]"))?,
        })
    }

    /// Its query for another snapshot, without what only its own answer fixed.
    pub fn unfixed(&self) -> SearchRequest {
        let mut query = SearchRequest { reading: None, ..self.query.clone() };
        let is_chosen =
            |table: &str| self.chosen_sides.iter().any(|it| it.eq_ignore_ascii_case(table));
        query.side_snapshots.retain(|table, _| is_chosen(table));
        query
    }
}

/// Python writes a row group for each page, which may be more than the `parquet` crate reads by itself.
pub fn footer_of(file: &File) -> anyhow::Result<ParquetMetaData> {
    let size = file.metadata()?.len();
    let last = |len: usize| {
        let start = size.checked_sub(len as u64).context("it is not a whole Parquet file")?;
        anyhow::Ok(file.get_bytes(start, len)?)
    };
    let len = FooterTail::try_from(&last(FOOTER_SIZE)?[..])?.metadata_length();
    Ok(lakepin_pages::decode_footer(&last(len + FOOTER_SIZE)?[..len])?)
}

/// Whether its vector search may miss rows. Which ones depends on the segments, and on how deep
/// each page searches.
pub fn is_approximate(request: &SearchRequest) -> bool {
    request.vector.is_some() && !request.exact && !request.has_max_distance()
}
