//! Builds a run from segments and from other runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use iceberg::spec::{Schema, Type};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, ObjectWriter, Reads, Result, all};
use lakepin_segment::Segment;
use lakepin_segment::text::TextOutline;

use crate::column::{ColumnBuilder, ColumnSummary};
use crate::postings::{PostingsBuilder, SegmentPostings};
use crate::run::Run;
use crate::terms::TermsBuilder;

/// What a run records of one segment.
pub struct Summary {
    segment: ObjectId,
    texts: Vec<TextOutline>,
    columns: Vec<(i32, ColumnSummary)>,
    postings: SegmentPostings,
}

impl Summary {
    /// An estimate of the memory that the filter columns of `segment` add to the building of a run.
    pub fn filter_memory_bytes(segment: &Segment, schema: &Schema) -> u64 {
        let of_column = |(field, part)| ColumnSummary::memory_bytes(part, kind_of(schema, field));
        segment.filters().map(of_column).sum()
    }

    /// Reads what it needs of `segment`, in one wave. `schema` types the segment's columns.
    pub fn of(reads: &Reads, segment: &Segment, schema: &Schema) -> Result<Self> {
        let texts = segment.texts().outlines(reads);
        let columns = all(segment.filters().map(|(field, part)| {
            Ok((field, ColumnSummary::of(reads, segment, part, kind_of(schema, field))?))
        }));
        let (texts, columns) = (texts?, columns?);
        Ok(Self {
            segment: segment.id(),
            texts,
            columns,
            postings: SegmentPostings::of(reads, segment)?,
        })
    }
}

fn kind_of(schema: &Schema, field: i32) -> Option<&Type> {
    schema.field_by_id(field).map(|field| &*field.field_type)
}

/// Builds a run. It numbers segments in the order in which they are added.
#[derive(Default)]
pub struct RunBuilder {
    segments: Vec<ObjectId>,
    texts: BTreeMap<i32, TermsBuilder>,
    columns: BTreeMap<i32, ColumnBuilder>,
    postings: PostingsBuilder,
}

/// A run that is ready to be stored.
#[derive(Debug)]
pub struct BuiltRun {
    /// The object that [`Run::open`] reads.
    pub outline: (ObjectRef, Bytes),
    /// The object that holds its blocks.
    pub body: (ObjectRef, Bytes),
    /// The segments that it covers.
    pub segments: Vec<ObjectId>,
    /// How much of the body holds the postings of rows.
    pub posting_bytes: u64,
}

impl RunBuilder {
    /// Adds one segment.
    pub fn add_segment(&mut self, summary: Summary) {
        let number = self.number(summary.segment);
        self.postings.add_segment(number, summary.postings);
        for text in summary.texts {
            self.texts.entry(text.field).or_default().add_segment(number, text);
        }
        for (field, column) in summary.columns {
            self.columns.entry(field).or_default().add_segment(number, column);
        }
    }

    /// Adds the segments of `run` that are `wanted`. Its whole body must be at hand in `reads`.
    pub fn add_run(
        &mut self,
        reads: &Arc<Reads>,
        run: &Run,
        wanted: impl Fn(ObjectId) -> bool,
    ) -> Result<()> {
        let numbers: Vec<_> =
            run.segments.iter().map(|&id| wanted(id).then(|| self.number(id))).collect();
        for (field, terms) in &run.texts {
            self.texts.entry(*field).or_default().add_run(reads, run.body.id, terms, &numbers)?;
        }
        for (field, column) in &run.columns {
            let builder = self.columns.entry(*field).or_default();
            builder.add_run(reads, run.body.id, column, &numbers)?;
        }
        self.postings.add_run(reads.clone(), run.body, run.postings.clone(), numbers);
        Ok(())
    }

    fn number(&mut self, segment: ObjectId) -> u32 {
        self.segments.push(segment);
        self.segments.len() as u32 - 1
    }

    /// Lays out the run as two new objects.
    pub fn finish(mut self) -> Result<BuiltRun> {
        let (mut out, count) = (ObjectWriter::default(), self.segments.len() as u32);
        let hashes =
            self.columns.values_mut().map(|it| it.write_hashes(count, &mut out)).collect_vec();
        let lists_start = out.position();
        let texts = self.texts.into_iter().map(|(field, it)| (field, it.finish(count, &mut out)));
        let texts = texts.collect();
        let columns = self.columns.into_iter().zip(hashes);
        let columns =
            columns.map(|((field, it), hashes)| (field, it.finish(count, hashes, &mut out)));
        let (columns, lists) = (columns.collect(), lists_start..out.position());
        let postings = self.postings.finish(count, &mut out)?;
        let (posting_bytes, segments) = (out.position() - lists.end, self.segments);
        let body = out.finish(&());
        let run = Run { body: body.0, lists, segments, texts, columns, postings };
        let outline = ObjectWriter::default().finish(&run);
        Ok(BuiltRun { outline, body, segments: run.segments, posting_bytes })
    }
}
