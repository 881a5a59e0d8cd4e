//! A whole segment: its parts over one numbering of rows.
//!
//! It is built as one object. The filter and text columns that it gains later lie in *supplements*,
//! each of which is stored like a segment that has only those columns, with the same numbering.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use bytes::Bytes;
use iceberg::spec::Schema;
use itertools::Either;
use lakepin_blocks::{Error, ObjectId, ObjectKind, ObjectRef, ObjectWriter, Reads};
use serde::{Deserialize, Serialize};

use crate::filter::{FilterBuilder, FilterPart, Predicate};
use crate::rows::narrowed;
use crate::text::{TextBuilder, TextPart, TextQuery, Texts};
use crate::vector::{VectorBuilder, VectorPart};
use crate::{BuildError, Columns, MAX_SEGMENT_ROWS, Numbering, RowSet};

/// An ordered key takes one byte a row, or up to this where streams are interleaved.
const KEY_BYTES_A_ROW: u64 = 4;

/// A mounted segment. It holds all that locates its blocks, and none of the blocks.
#[derive(Debug, Clone)]
pub struct Segment {
    id: ObjectId,
    parts_id: ObjectId,
    rows: u32,
    vectors: Arc<[(i32, VectorPart)]>,
    texts: Vec<(i32, Arc<TextPart>)>,
    filters: Vec<(i32, Arc<FilterPart>)>,
}

/// Each part comes with its column's field id.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SegmentHeader {
    rows: u32,
    vectors: Vec<(i32, VectorPart)>,
    pub texts: Vec<(i32, TextPart)>,
    filters: Vec<(i32, FilterPart)>,
    /// However many columns there are, their copies add at most a byte a row to a mount.
    #[serde(skip)]
    inlined_room_bytes: usize,
}

impl SegmentHeader {
    pub fn new(rows: u32, vectors: Vec<(i32, VectorPart)>) -> Self {
        Self { rows, vectors, inlined_room_bytes: rows as usize, ..Self::default() }
    }

    pub fn add_filter(&mut self, field: i32, part: FilterPart) {
        for mut part in part.into_parts() {
            part.inlined.fit_into(&mut self.inlined_room_bytes);
            self.filters.push((field, part));
        }
    }
}

impl ObjectKind for SegmentHeader {
    const NAME: &str = "segment";
    const FORMAT: u32 = 4;
}

impl Segment {
    /// Reads a segment's header, in one wave.
    pub fn open(reads: &Reads, object: ObjectRef) -> lakepin_blocks::Result<Self> {
        let mut header: SegmentHeader = reads.header(object)?;
        let texts_agree = header.texts.iter().all(|(_, part)| part.rows() == header.rows);
        if header.rows > MAX_SEGMENT_ROWS || !texts_agree {
            return Err(Error::Corrupt(format!("the segment {} miscounts its rows", object.id)));
        }
        header.texts.iter_mut().for_each(|(_, part)| part.object = object.id);
        header.filters.iter_mut().for_each(|(_, part)| part.inlined.home = Some(object.id));
        let filters = FilterPart::gathered(header.filters);
        Ok(Self {
            id: object.id,
            parts_id: object.id,
            rows: header.rows,
            vectors: header.vectors.into(),
            texts: header.texts.into_iter().map(|(field, part)| (field, part.into())).collect(),
            filters: filters.into_iter().map(|(field, part)| (field, part.into())).collect(),
        })
    }

    /// This segment with the parts of a `supplement`, in place of any that it has for their columns.
    /// It shares the parts of both.
    pub fn supplemented(&self, supplement: &Self) -> lakepin_blocks::Result<Self> {
        if supplement.rows != self.rows {
            return Err(Error::Corrupt(format!("{} does not fit its segment", supplement.id)));
        }
        Ok(Self {
            parts_id: Self::id_of_parts([self.parts_id, supplement.id]),
            vectors: self.vectors.clone(),
            texts: overridden(&self.texts, &supplement.texts),
            filters: overridden(&self.filters, &supplement.filters),
            ..*self
        })
    }

    /// The name of the object that it was built as.
    pub fn id(&self) -> ObjectId {
        self.id
    }

    /// Names it together with its supplements, for what is kept of several parts at once.
    pub fn parts_id(&self) -> ObjectId {
        self.parts_id
    }

    /// The [`Self::parts_id`] of the segment and the supplements that are these `objects`.
    pub fn id_of_parts(objects: impl IntoIterator<Item = ObjectId>) -> ObjectId {
        let joined = objects.into_iter().reduce(|parts, more| ObjectId::derived((parts, more)));
        joined.expect("a segment is an object")
    }

    /// How many rows it numbers, dead ones included.
    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// The field of each of its parts.
    pub fn fields(&self) -> impl Iterator<Item = i32> {
        let vectors = self.vectors.iter().map(|(field, _)| *field);
        let texts = self.texts.iter().map(|(field, _)| *field);
        vectors.chain(texts).chain(self.filters.iter().map(|(field, _)| *field))
    }

    /// The vector part for a field, if it has one.
    pub fn vector(&self, field: i32) -> Option<&VectorPart> {
        part_of(&self.vectors, field)
    }

    /// Its vector parts.
    pub fn vectors(&self) -> impl Iterator<Item = &VectorPart> {
        self.vectors.iter().map(|(_, part)| part)
    }

    /// Its text columns.
    pub fn texts(&self) -> Texts<'_> {
        Texts { parts: &self.texts }
    }

    /// Its filter parts, each with its field.
    pub fn filters(&self) -> impl Iterator<Item = (i32, &FilterPart)> {
        self.filters.iter().map(|(field, part)| (*field, &**part))
    }

    /// The filter part for a field, if it has one.
    pub fn filter(&self, field: i32) -> Option<&FilterPart> {
        part_of(&self.filters, field).map(|part| &**part)
    }

    /// The ranges of its own object in which a row is found by its key. Any column whose values all differ
    /// may be one, and the smallest count first.
    pub fn keys(&self) -> Vec<Range<u64>> {
        let own = self.filters().filter(|(_, part)| part.inlined.home == Some(self.id));
        let mut ranges: Vec<_> = own.filter_map(|(_, part)| part.unique_bins()).collect();
        ranges.sort_by_key(|range| range.end - range.start);
        let mut bytes = 0;
        ranges.retain(|range| {
            bytes += range.end - range.start;
            bytes <= KEY_BYTES_A_ROW * u64::from(self.rows)
        });
        ranges
    }

    /// The rows, dead ones included, that pass `filter`. Takes one wave at most.
    pub fn passing(&self, reads: &Reads, filter: &Predicate) -> lakepin_blocks::Result<RowSet> {
        filter.evaluate(reads, self.parts_id, self.rows, &|field| self.filter(field))
    }

    /// Those of a `few` rows, dead ones included, that pass `filter` and match `text`. Takes one
    /// wave, and its work does not grow with the segment.
    pub fn matches_among(
        &self,
        reads: &Reads,
        few: RowSet,
        filter: Option<&Predicate>,
        text: Option<&TextQuery>,
    ) -> lakepin_blocks::Result<RowSet> {
        let tests = filter.map(Either::Left).into_iter().chain(text.map(Either::Right));
        narrowed(few, tests, |test, few| match test {
            Either::Left(filter) => {
                filter.evaluate_among(reads, self.parts_id, self.rows(), few, &|id| self.filter(id))
            }
            Either::Right(text) => self.texts().matches_among(reads, text, few),
        })
    }
}

fn part_of<P>(parts: &[(i32, P)], field: i32) -> Option<&P> {
    parts.iter().find(|(id, _)| *id == field).map(|(_, part)| part)
}

fn overridden<P: Clone>(old: &[(i32, P)], new: &[(i32, P)]) -> Vec<(i32, P)> {
    old.iter().filter(|(field, _)| part_of(new, *field).is_none()).chain(new).cloned().collect()
}

/// A segment that is ready to be stored.
#[derive(Debug)]
pub struct BuiltSegment {
    /// Its name and header.
    pub object: ObjectRef,
    /// The object, but for what [`SegmentBuilder::take_start`] took out.
    pub bytes: Bytes,
    /// The numbers that its rows were given.
    pub numbering: Numbering,
}

/// Builds a segment from batches of rows. After an error it is of no further use.
pub struct SegmentBuilder {
    rows: u32,
    column_count: usize,
    /// Holds the finished cells of the first vector column.
    out: ObjectWriter,
    vectors: Vec<(PartInput, VectorBuilder)>,
    texts: Vec<(PartInput, TextBuilder)>,
    filters: Vec<(PartInput, FilterBuilder)>,
}

/// The column that a part is built from.
struct PartInput {
    field: i32,
    name: String,
    /// Its place in a batch.
    index: usize,
}

impl PartInput {
    fn blame(&self, error: BuildError) -> BuildError {
        match error {
            BuildError::Values(cause) => {
                BuildError::Values(format!("column {}: {cause}", self.name))
            }
            scratch @ BuildError::Scratch(_) => scratch,
        }
    }
}

impl SegmentBuilder {
    /// A builder with no rows, for `columns` as `schema` types them.
    pub fn new(columns: &Columns, schema: &Schema) -> Result<Self, BuildError> {
        let fields = columns.fields();
        let input = |field| {
            let absent =
                || BuildError::Values(format!("the schema has no column with field id {field}"));
            let kind = crate::filter::column_type(schema, field).ok_or_else(absent)?;
            let name = schema.name_by_field_id(field.abs()).unwrap_or_default().to_owned();
            let index = fields.iter().take_while(|&&other| other != field).count();
            Ok::<_, BuildError>((PartInput { field, name, index }, kind))
        };
        let (mut vectors, mut texts, mut filters) = (Vec::new(), Vec::new(), Vec::new());
        for column in &columns.vectors {
            vectors.push((input(column.field)?.0, VectorBuilder::new(column.metric)));
        }
        for column in &columns.texts {
            texts.push((input(column.field)?.0, TextBuilder::new(column.analyzer)));
        }
        for &field in &columns.filters {
            let (input, field_type) = input(field)?;
            filters.push(match crate::filter::is_elements(schema, field) {
                true => (input, FilterBuilder::of_elements(&field_type)),
                false => (input, FilterBuilder::new(&field_type)),
            });
        }
        Ok(Self {
            rows: 0,
            column_count: fields.len(),
            out: ObjectWriter::default(),
            vectors,
            texts,
            filters,
        })
    }

    /// Offers a [centre](VectorPart::centre) for its first vector column, before any row. Segments that take
    /// the same one can be [joined](crate::Join).
    pub fn offer_centre(&mut self, centre: &[f32]) {
        self.vectors.iter_mut().take(1).for_each(|(_, builder)| builder.offer_centre(centre));
    }

    /// How many rows it holds so far.
    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// An estimate of the memory that its text columns take, at the peak of [`Self::finish`].
    pub fn text_memory_bytes(&self) -> u64 {
        self.texts.iter().map(|(_, builder)| builder.memory_bytes()).sum()
    }

    /// The same for its filter columns, which are sorted one after another.
    pub fn filter_memory_bytes(&self) -> u64 {
        let builders = self.filters.iter().map(|(_, builder)| builder);
        let sorting_bytes = builders.clone().map(FilterBuilder::sorting_bytes).max();
        builders.map(FilterBuilder::held_bytes).sum::<u64>() + sorting_bytes.unwrap_or(0)
    }

    /// Adds the next rows, given as one array for each of [`Columns::fields`].
    pub fn push(&mut self, batch: &[ArrayRef]) -> Result<(), BuildError> {
        self.push_rows(batch.first().map_or(0, |array| array.len()), batch)
    }

    /// The same with the number of rows, for a table that may have dropped every indexed column.
    pub fn push_rows(&mut self, rows: usize, batch: &[ArrayRef]) -> Result<(), BuildError> {
        if batch.len() != self.column_count || batch.iter().any(|array| array.len() != rows) {
            let wanted = self.column_count;
            return Err(BuildError::Values(format!(
                "a batch needs columns of one length, {wanted} in all"
            )));
        }
        if rows > (MAX_SEGMENT_ROWS - self.rows) as usize {
            return Err(BuildError::Values(format!(
                "a segment holds at most {MAX_SEGMENT_ROWS} rows"
            )));
        }
        self.rows += rows as u32;
        for (input, builder) in &mut self.vectors {
            builder.push(&batch[input.index]).map_err(|error| input.blame(error))?;
        }
        for (input, builder) in &mut self.texts {
            builder.push(&batch[input.index]).map_err(|error| input.blame(error))?;
        }
        for (input, builder) in &mut self.filters {
            builder.push(&batch[input.index]).map_err(|error| input.blame(error))?;
        }
        if let Some((_, first)) = self.vectors.first_mut() {
            first.write_finished(&mut self.out);
        }
        Ok(())
    }

    /// Whether pushing so many more `rows` may cluster vectors. Only that uses rayon's threads.
    pub fn may_cluster(&self, rows: usize) -> bool {
        self.vectors.iter().any(|(_, builder)| builder.may_cluster(rows))
    }

    /// Takes out the next piece of the object, if at least so many `bytes` of it are ready.
    pub fn take_start(&mut self, bytes: usize) -> Option<Bytes> {
        self.out.take_start(bytes)
    }

    /// Lays out the segment as a new object.
    pub fn finish(mut self) -> Result<BuiltSegment, BuildError> {
        let (out, mut parts) = (&mut self.out, Vec::new());
        let mut vectors = self.vectors.drain(..);
        let numbering = match vectors.next() {
            None => Numbering::by_arrival(self.rows),
            Some((input, builder)) => {
                let (part, numbering) =
                    builder.finish_first(out).map_err(|error| input.blame(error))?;
                parts.push((input.field, part));
                numbering
            }
        };
        for (input, builder) in vectors {
            let part = builder.finish(&numbering, out).map_err(|error| input.blame(error))?;
            parts.push((input.field, part));
        }
        Ok(self.finish_after(parts, numbering))
    }

    /// Lays out a supplement for the segment that has this `numbering`. It has no vector columns.
    pub fn finish_numbered(self, numbering: Numbering) -> BuiltSegment {
        assert!(self.vectors.is_empty() && numbering.arrival_of.len() == self.rows as usize);
        self.finish_after(Vec::new(), numbering)
    }

    fn finish_after(self, vectors: Vec<(i32, VectorPart)>, numbering: Numbering) -> BuiltSegment {
        let mut out = self.out;
        let mut header = SegmentHeader::new(self.rows, vectors);
        // Filters lie next to the start of the text part, so that one request can span both.
        for (input, builder) in self.filters {
            header.add_filter(input.field, builder.finish(&numbering, &mut out));
        }
        for (input, builder) in self.texts {
            header.texts.push((input.field, builder.finish(&numbering, &mut out)));
        }
        let (object, bytes) = out.finish(&header);
        BuiltSegment { object, bytes, numbering }
    }
}
