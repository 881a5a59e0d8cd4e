//! A run, as it is stored and mounted.
//!
//! The *outline* is small and is mounted by every node. It holds the bounds of each column in each
//! segment, and locates the blocks of the *body*, which its owners keep on disk. The columns that an
//! alter adds get a further body, and a new outline names both.

use std::ops::Range;

use lakepin_blocks::{Block, Error, ObjectId, ObjectKind, ObjectRef, Reads, Result};
use lakepin_segment::filter::{Predicate, Test};
use lakepin_segment::text::{Term, TextQuery};
use lakepin_segment::{Columns, RowSet, Segment};
use serde::{Deserialize, Serialize};

use crate::column::ColumnOutline;
use crate::effort::Effort;
use crate::terms::RunTerms;

/// A mounted run. It numbers its segments from zero.
#[derive(Debug, Serialize, Deserialize)]
pub struct Run {
    pub(crate) segments: Vec<ObjectId>,
    /// The first stays for as long as the run does. A column that is in none is null throughout.
    pub(crate) bodies: Vec<RunBody>,
}

/// Locates the blocks of one object. Each part comes with its column's field id.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RunBody {
    pub object: ObjectRef,
    /// The blocks that list terms and values. The postings of rows follow them.
    pub lists: Range<u64>,
    pub texts: Vec<(i32, RunTerms)>,
    pub columns: Vec<(i32, ColumnOutline)>,
    /// The head of each text column's postings of rows.
    pub postings: Vec<(i32, Block)>,
}

impl ObjectKind for Run {
    const NAME: &str = "run";
    const FORMAT: u32 = 5;

    /// Format 4 has one body. It stores the postings as an option, which it always fills.
    fn from_earlier(_format: u32, header: &[u8]) -> Result<Self> {
        let (object, lists, segments, texts, columns, postings) =
            lakepin_blocks::from_bytes(header)?;
        let postings = Option::ok_or(postings, Error::corrupt("a run lacks its postings"))?;
        Ok(Self { segments, bodies: vec![RunBody { object, lists, texts, columns, postings }] })
    }
}

impl RunBody {
    /// Forgets the columns that a `later` body has.
    pub fn yield_to(&mut self, later: &Self) {
        self.texts.retain(|(field, _)| part_of(&later.texts, *field).is_none());
        self.postings.retain(|(field, _)| part_of(&later.texts, *field).is_none());
        self.columns.retain(|(field, _)| part_of(&later.columns, *field).is_none());
    }
}

fn part_of<T>(parts: &[(i32, T)], field: i32) -> Option<&T> {
    parts.iter().find(|(id, _)| *id == field).map(|(_, part)| part)
}

impl Run {
    /// Reads a run's `outline`, in one wave.
    pub fn open(reads: &Reads, outline: ObjectRef) -> Result<Self> {
        let run: Self = reads.header(outline)?;
        let counts = run.bodies.iter().flat_map(|body| {
            let texts = body.texts.iter().map(|(_, terms)| terms.totals.len());
            texts.chain(body.columns.iter().map(|(_, column)| column.segments.len()))
        });
        if run.bodies.is_empty() || counts.into_iter().any(|count| count != run.segments.len()) {
            return Err(Error::Corrupt(format!("the run {} miscounts its segments", outline.id)));
        }
        Ok(run)
    }

    /// The object that holds the blocks of the columns that it was built with.
    pub fn body(&self) -> ObjectRef {
        self.bodies[0].object
    }

    /// That object, and then those of the columns that it has gained since.
    pub fn bodies(&self) -> impl Iterator<Item = ObjectRef> {
        self.bodies.iter().map(|body| body.object)
    }

    /// The part of each body that lists terms and values. Most queries need some of it before they can
    /// read anything else, and it takes a byte a row or much less.
    pub fn lists(&self) -> impl Iterator<Item = (ObjectId, Range<u64>)> {
        self.bodies.iter().map(|body| (body.object.id, body.lists.clone()))
    }

    /// The ranges of a `body` that locate its postings of rows.
    pub fn heads(&self, body: ObjectId) -> Vec<Range<u64>> {
        let bodies = self.bodies.iter().filter(|it| it.object.id == body);
        bodies.flat_map(|it| &it.postings).map(|(_, head)| head.range()).collect()
    }

    /// How much of its bodies holds the postings of rows.
    pub fn posting_bytes(&self) -> u64 {
        self.bodies.iter().map(|body| body.object.header.offset - body.lists.end).sum()
    }

    /// The segments that it covers, by number.
    pub fn segments(&self) -> &[ObjectId] {
        &self.segments
    }

    /// The segments in which a row may pass `filter` and match `text`. Takes one wave at most.
    pub fn may_match(
        &self,
        reads: &Reads,
        filter: Option<&Predicate>,
        text: Option<&TextQuery>,
        effort: Effort,
    ) -> Result<RowSet> {
        let all = RowSet::all(self.segments.len() as u32);
        let may_pass = |test: Test| {
            let (Test::Null(field)
            | Test::NotNull(field)
            | Test::Within(field, _)
            | Test::NullOrWithin(field, _)) = test;
            match (self.column(field), test) {
                (Some((body, column)), _) => column.may_pass(reads, body, test, effort),
                (None, Test::Null(_) | Test::NullOrWithin(..)) => Ok(all.clone()),
                (None, _) => Ok(RowSet::empty()),
            }
        };
        let may_hold = |field, term: &Term| match self.terms(field) {
            Some((body, terms)) => Ok(terms.postings(reads, body, term)?.segments().clone()),
            None => Ok(RowSet::empty()),
        };
        let filtered = filter.map(|filter| filter.may_hold(&all, &may_pass));
        let text = text.filter(|_| effort == Effort::Everything);
        let worded = text.map(|text| text.may_match(&all, &may_hold));
        let sets = lakepin_blocks::all(filtered.into_iter().chain(worded))?;
        Ok(sets.iter().fold(all.clone(), |both, set| both.and(set)))
    }

    /// Whether its outline has the same bounds and totals of these `columns` for the segment of this
    /// `number` as the headers of `segment` have.
    pub fn agrees_with(&self, number: usize, segment: &Segment, columns: &Columns) -> bool {
        let is_searched = |field| columns.texts.iter().any(|column| column.field == field);
        let mut texts = segment.texts().parts.iter().filter(|(field, _)| is_searched(*field));
        let mut filters = segment.filters().filter(|(field, _)| columns.filters.contains(field));
        texts.all(|(field, part)| {
            self.terms(*field).is_some_and(|(_, terms)| terms.totals[number] == part.totals())
        }) && filters.all(|(field, part)| {
            self.column(field).is_some_and(|(_, it)| it.segments[number].0 == part.extent())
        })
    }

    /// The terms of a text column, after the body that holds them.
    pub(crate) fn terms(&self, field: i32) -> Option<(ObjectId, &RunTerms)> {
        self.find(|body| part_of(&body.texts, field))
    }

    /// The same for the head of its postings.
    pub(crate) fn head(&self, field: i32) -> Option<(ObjectId, &Block)> {
        self.find(|body| part_of(&body.postings, field))
    }

    /// The same for a filter column.
    pub(crate) fn column(&self, field: i32) -> Option<(ObjectId, &ColumnOutline)> {
        self.find(|body| part_of(&body.columns, field))
    }

    fn find<T>(&self, part: impl Fn(&RunBody) -> Option<&T>) -> Option<(ObjectId, &T)> {
        self.bodies.iter().find_map(|body| Some((body.object.id, part(body)?)))
    }
}
