//! The columns that every table has: the reference table's labels and words, and a few more.

use std::sync::{Arc, LazyLock};

use arrow::array::{
    ArrayRef, BooleanArray, FixedSizeListArray, Float32Array, Int64Array, StringArray,
    TimestampMicrosecondArray,
};
use arrow::datatypes::{DataType, Field};
use iceberg::spec::{ListType, NestedField, PrimitiveType, Schema, Type};
use itertools::Itertools;
use lakepin_sandbox::world::{EPISODE_FRAMES, Episode, World, captured_at_micros, site_name};
use lakepin_segment::vector::Metric;
use lakepin_segment::{Columns, TextColumn, VectorColumn};

use crate::query::Distinct;
use crate::table::CorpusTable;

pub const VECTOR: i32 = 1;
const NOTES: i32 = 2;
/// They follow the vector, and all but the first are filter columns.
const SCALARS: [(&str, PrimitiveType); 13] = [
    ("notes", PrimitiveType::String),
    ("frame_id", PrimitiveType::Long),
    ("episode_id", PrimitiveType::Long),
    ("captured_at", PrimitiveType::Timestamp),
    ("model", PrimitiveType::String),
    ("reviewed", PrimitiveType::Boolean),
    ("outcome", PrimitiveType::String),
    ("site", PrimitiveType::String),
    ("robot_id", PrimitiveType::Long),
    ("frame", PrimitiveType::Long),
    ("parity", PrimitiveType::Long),
    ("percent", PrimitiveType::Long),
    ("class", PrimitiveType::Long),
];

pub static SCHEMA: LazyLock<Schema> = LazyLock::new(|| {
    let element = NestedField::list_element(100, PrimitiveType::Float.into(), true);
    let vector = ("embedding", Type::List(ListType::new(element.into())));
    let columns = [vector].into_iter().chain(SCALARS.map(|(name, kind)| (name, kind.into())));
    let fields = (VECTOR..).zip(columns).map(|(id, it)| NestedField::optional(id, it.0, it.1));
    Schema::builder().with_fields(fields.map(Arc::new)).build().expect("a valid schema")
});

pub fn columns(metric: Metric) -> Columns {
    Columns {
        vectors: vec![VectorColumn { field: VECTOR, metric }],
        texts: vec![TextColumn { field: NOTES, analyzer: Default::default() }],
        filters: (NOTES + 1..NOTES + SCALARS.len() as i32).collect(),
    }
}

impl Distinct {
    pub fn field(self) -> i32 {
        let name = match self {
            Self::Episode => "episode_id",
            Self::Model => "model",
            Self::Class => "class",
        };
        SCHEMA.field_id_by_name(name).expect("the schema has it")
    }
}

/// The episode of this `number`.
pub fn episode_of(world: &World, number: usize) -> Episode {
    world.episode_of(number as u64 * EPISODE_FRAMES + EPISODE_FRAMES / 2)
}

struct LabelledFrame<'a> {
    row: usize,
    episode: &'a Episode,
    /// The frame of the reference table whose labels and words it has.
    id: u64,
}

/// One array for each of the [`columns`].
pub fn batch(table: &CorpusTable, rows: &[usize]) -> Vec<ArrayRef> {
    let runs = table.runs(rows).map(|(number, rows)| (episode_of(&table.world, number), rows));
    let runs = runs.collect_vec();
    let mut frames = Vec::with_capacity(rows.len());
    for (episode, rows) in &runs {
        let first = table.rows_of(episode.number as usize).start;
        let frame =
            |&row| LabelledFrame { row, episode, id: episode.frames.start + (row - first) as u64 };
        frames.extend(rows.iter().map(frame));
    }
    let numbers = |of: &dyn Fn(&LabelledFrame) -> usize| {
        Arc::new(Int64Array::from_iter_values(frames.iter().map(|it| of(it) as i64)))
    };
    let texts = |of: &dyn Fn(&LabelledFrame) -> Option<String>| {
        Arc::new(frames.iter().map(of).collect::<StringArray>())
    };
    let notes = |frame: &LabelledFrame| {
        let mut notes = String::new();
        frame.episode.notes(frame.id, 0, &mut notes);
        Some(notes)
    };
    let times = rows.iter().map(|row| captured_at_micros(*row as u64));
    let reviewed = frames.iter().map(|it| it.episode.is_reviewed(it.id, 0));
    let element = Arc::new(Field::new("element", DataType::Float32, false));
    let vectors = Arc::new(Float32Array::from(table.vectors(rows)));
    vec![
        Arc::new(FixedSizeListArray::new(element, table.size.dimensions as i32, vectors, None)),
        texts(&notes),
        numbers(&|it| it.row),
        numbers(&|it| it.episode.number as usize),
        Arc::new(TimestampMicrosecondArray::from_iter_values(times)),
        texts(&|it| Some(it.episode.model.into())),
        Arc::new(reviewed.collect::<BooleanArray>()),
        texts(&|it| it.episode.outcome.map(String::from)),
        texts(&|it| Some(site_name(it.episode.site))),
        numbers(&|it| it.episode.robot as usize),
        numbers(&|it| (it.id - it.episode.frames.start) as usize),
        numbers(&|it| it.row % 2),
        numbers(&|it| table.size.seed.of("percent", it.row).below(100)),
        numbers(&|it| (table.class)(it.episode.number as usize)),
    ]
}
