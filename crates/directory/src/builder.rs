//! Builds a run from segments and from other runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use iceberg::spec::{Schema, Type};
use itertools::Itertools;
use lakepin_blocks::{Error, ObjectId, ObjectRef, ObjectWriter, Reads, Result, all};
use lakepin_segment::Segment;
use lakepin_segment::text::TextOutline;

use crate::column::{ColumnBuilder, ColumnSummary};
use crate::postings::{PostingsBuilder, SegmentPostings};
use crate::run::{Run, RunBody};
use crate::terms::TermsBuilder;

/// What a run records of one segment.
pub struct SegmentSummary {
    segment: ObjectId,
    texts: Vec<TextOutline>,
    columns: Vec<(i32, ColumnSummary)>,
    postings: SegmentPostings,
}

impl SegmentSummary {
    /// An estimate of the memory that the filter columns of `segment` add to the building of a run.
    pub fn filter_memory_bytes(segment: &Segment, schema: &Schema) -> u64 {
        let of_column = |(field, part)| ColumnSummary::memory_bytes(part, kind_of(schema, field));
        segment.filters().map(of_column).sum()
    }

    /// Reads what it needs of `segment`, in one wave. `schema` types the segment's columns.
    pub fn of(reads: &Reads, segment: &Segment, schema: &Schema) -> Result<Self> {
        let texts = SegmentPostings::with_outlines(reads, segment);
        let columns = all(segment.filters().map(|(field, part)| {
            Ok((field, ColumnSummary::of(reads, segment, part, kind_of(schema, field))?))
        }));
        let ((postings, texts), columns) = (texts?, columns?);
        Ok(Self { segment: segment.id(), texts, columns, postings })
    }
}

fn kind_of(schema: &Schema, field: i32) -> Option<&Type> {
    schema.field_by_id(field).map(|field| &*field.field_type)
}

/// Builds a run. It numbers segments in the order in which they are added.
#[derive(Default)]
pub struct RunBuilder {
    /// None for one that was skipped.
    segments: Vec<Option<ObjectId>>,
    texts: BTreeMap<i32, TermsBuilder>,
    columns: BTreeMap<i32, ColumnBuilder>,
    postings: PostingsBuilder,
}

/// A run that is ready to be stored.
#[derive(Debug)]
pub struct BuiltRun {
    /// The object that [`Run::open`] reads.
    pub outline: (ObjectRef, Bytes),
    /// Its new body.
    pub body: (ObjectRef, Bytes),
    /// What the outline says.
    pub run: Run,
}

impl RunBuilder {
    /// Adds one segment.
    pub fn add_segment(&mut self, summary: SegmentSummary) {
        let number = self.number(Some(summary.segment));
        self.postings.add_segment(number, summary.postings);
        for text in summary.texts {
            self.texts.entry(text.field).or_default().add_segment(number, text);
        }
        for (field, column) in summary.columns {
            self.columns.entry(field).or_default().add_segment(number, column);
        }
    }

    /// Gives the next number to a segment that is gone.
    pub fn skip_segment(&mut self) {
        let number = self.number(None);
        self.postings.add_run(Reads::of_objects([]).into(), Vec::new(), vec![Some(number)]);
    }

    /// An estimate of its peak memory, if it was given only single segments.
    pub fn memory_bytes(&self) -> u64 {
        let texts = self.texts.values().map(TermsBuilder::memory_bytes);
        let columns = self.columns.values().map(|column| column.memory_bytes);
        texts.chain(columns).sum::<u64>() + self.postings.memory_bytes()
    }

    /// Adds the segments of `run` that are `wanted`. Its whole bodies must be at hand in `reads`.
    pub fn add_run(
        &mut self,
        reads: &Arc<Reads>,
        run: &Run,
        wanted: impl Fn(ObjectId) -> bool,
    ) -> Result<()> {
        let numbers: Vec<_> =
            run.segments.iter().map(|&id| wanted(id).then(|| self.number(Some(id)))).collect();
        let mut heads = Vec::new();
        for RunBody { object, texts, columns, postings, .. } in &run.bodies {
            for (field, terms) in texts {
                self.texts.entry(*field).or_default().add_run(reads, object.id, terms, &numbers)?;
            }
            for (field, column) in columns {
                let builder = self.columns.entry(*field).or_default();
                builder.add_run(reads, object.id, column, &numbers)?;
            }
            heads.extend(postings.iter().map(|(field, head)| (*field, *object, *head)));
        }
        self.postings.add_run(reads.clone(), heads, numbers);
        Ok(())
    }

    fn number(&mut self, segment: Option<ObjectId>) -> u32 {
        self.segments.push(segment);
        self.segments.len() as u32 - 1
    }

    /// Lays out the run as two new objects.
    pub fn finish(self) -> Result<BuiltRun> {
        let segments = self.segments.iter().map(|id| id.unwrap_or_else(ObjectId::random)).collect();
        self.finish_beside(Run { segments, bodies: Vec::new() })
    }

    /// Lays out a further body for `run`, and a new outline. It must have been given a supplement of
    /// each of the run's segments in turn, or have skipped that segment.
    pub fn finish_beside(mut self, mut run: Run) -> Result<BuiltRun> {
        if run.segments.len() != self.segments.len() {
            return Err(Error::corrupt("a run has other segments than its version says"));
        }
        // The run knows nothing of a skipped segment's new columns, so it must never cover that again.
        let skipped = self.segments.iter().positions(Option::is_none);
        skipped.for_each(|number| run.segments[number] = ObjectId::random());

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
        let body = out.finish(&());

        let new = RunBody { object: body.0, lists, texts, columns, postings };
        run.bodies.iter_mut().for_each(|old| old.yield_to(&new));
        let later = run.bodies.len().min(1)..;
        run.bodies
            .extract_if(later, |it| it.texts.is_empty() && it.columns.is_empty())
            .for_each(drop);
        run.bodies.push(new);
        Ok(BuiltRun { outline: ObjectWriter::default().finish(&run), body, run })
    }
}
