//! The two kinds of object that tell which definition a snapshot had.

use iceberg::spec::Schema;
use lakepin_blocks::{Error, ObjectId, ObjectRef, Result, from_bytes, to_bytes};
use serde::{Deserialize, Serialize};

use crate::old::{Analyzer, Columns, Definition, OldVersion, OldWords, TextColumn};

/// A snapshot's id, its parent's, and its sequence number.
type OldLineage = (i64, Option<i64>, i64);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LogChunk {
    pub entries: Vec<OldVersion>,
    links: Vec<OldLineage>,
    reigns: Vec<(i64, i64, i64)>,
    side_links: Vec<OldLineage>,
}

/// The `header` of a chunk of the log in format 5, without the versions that hold work of formats 1 to 3.
/// The log of a migrated index goes on naming its old chunks.
pub fn migrate_log_chunk(format: u32, header: &[u8]) -> Result<Vec<u8>> {
    let LogChunk { mut entries, links, reigns, side_links } = LogChunk::parse(format, header)?;
    entries.retain(|entry| entry.is_trusted);
    let without_sequels: Vec<_> = reigns.into_iter().map(|reign| (reign, None::<i64>)).collect();
    Ok(to_bytes(&(entries, links, without_sequels, side_links)))
}

impl LogChunk {
    /// Parses a `header` of formats 1 to 4.
    pub fn parse(format: u32, header: &[u8]) -> Result<Self> {
        if format >= 4 {
            return from_bytes(header);
        }
        let (entries, links): (Vec<(_, _, _, ObjectRef)>, _) = from_bytes(header)?;
        let entry = |(snapshot_id, schema_id, definition, root)| OldVersion {
            snapshot_id,
            schema_id,
            definition,
            root,
            columns: None,
            is_trusted: false,
        };
        Ok(Self { entries: entries.into_iter().map(entry).collect(), links, ..Self::default() })
    }
}

/// The fields with which a root begins in every format. Its columns follow.
#[derive(Deserialize)]
struct RootStart {
    definition: ObjectId,
    _snapshot: Option<(i64, i64, i64)>,
    _ancestors: Vec<i64>,
    schema: String,
    snapshot_schema: String,
    _last_column_id: i32,
    _name_mapping: String,
}

/// The definition that a root was built with. What its `header` does not tell is as in the `later` one.
pub(crate) fn definition_of_root(
    format: u32,
    header: &[u8],
    later: &Definition,
) -> Result<Definition> {
    let (start, columns): (RootStart, Columns) = match format {
        1 => from_bytes(header).map(|(start, columns)| (start, with_words(columns)))?,
        _ => from_bytes(header)?,
    };
    let parse = |json| serde_json::from_str::<Schema>(json).map_err(Error::corrupt);
    let schemas = [parse(&start.schema)?, parse(&start.snapshot_schema)?];
    let fields = (columns.vectors.iter().map(|column| column.field))
        .chain(columns.texts.iter().map(|column| column.field))
        .chain(columns.filters.iter().copied());
    let named =
        |field| Some((field, schemas.iter().find_map(|it| it.name_by_field_id(field))?.to_owned()));
    let names = fields.filter_map(named).chain(later.names.clone()).collect();
    Ok(Definition { id: start.definition, columns, names, ..later.clone() })
}

/// An analyzer of format 1 says only whether it stems.
fn with_words(Columns { vectors, texts, filters }: Columns<bool>) -> Columns {
    let text = |TextColumn { field, analyzer: stem }| TextColumn {
        field,
        analyzer: Analyzer { stem, words: OldWords::Format1 },
    };
    Columns { vectors, texts: texts.into_iter().map(text).collect(), filters }
}
