//! A run, as it is stored and mounted.
//!
//! It has two objects. The *outline* is small and is mounted by every node. It holds the bounds of
//! each column in each segment, and locates the blocks of the *body*, which its owners keep on disk.

use std::ops::Range;

use lakepin_blocks::{Block, Error, ObjectId, ObjectKind, ObjectRef, Reads, Result};
use lakepin_segment::filter::{Predicate, Test};
use lakepin_segment::text::{Term, TextQuery};
use lakepin_segment::{RowSet, Segment};
use serde::{Deserialize, Serialize};

use crate::column::Column;
use crate::terms::Terms;

/// A mounted run. It numbers its segments from zero.
#[derive(Debug, Serialize, Deserialize)]
pub struct Run {
    pub(crate) body: ObjectRef,
    /// The blocks of the body that list terms and values.
    pub(crate) lists: Range<u64>,
    pub(crate) segments: Vec<ObjectId>,
    /// Each part comes with its column's field id. A column without one is null throughout.
    pub(crate) texts: Vec<(i32, Terms)>,
    pub(crate) columns: Vec<(i32, Column)>,
    /// The head of each text column's postings of rows.
    pub(crate) postings: Vec<(i32, Block)>,
}

impl ObjectKind for Run {
    const NAME: &str = "run";
    const FORMAT: u32 = 5;

    /// Format 4 stores the postings as an option, which it always fills.
    fn from_earlier(_format: u32, header: &[u8]) -> Result<Self> {
        let (body, lists, segments, texts, columns, postings) = lakepin_blocks::from_bytes(header)?;
        let postings = Option::ok_or(postings, Error::corrupt("a run lacks its postings"))?;
        Ok(Self { body, lists, segments, texts, columns, postings })
    }
}

/// How much of a run a search may read. More rules out more segments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effort {
    /// Only the outline, so it never waits.
    Bounds,
    /// Also the hashes of single keys.
    Keys,
    /// Also the lists of values and of terms.
    Everything,
}

impl Run {
    /// Reads a run's `outline`, in one wave.
    pub fn open(reads: &Reads, outline: ObjectRef) -> Result<Self> {
        let run: Self = reads.header(outline)?;
        let texts = run.texts.iter().map(|(_, terms)| terms.totals.len());
        let columns = run.columns.iter().map(|(_, column)| column.segments.len());
        if texts.chain(columns).any(|segments| segments != run.segments.len()) {
            return Err(Error::Corrupt(format!("the run {} miscounts its segments", outline.id)));
        }
        Ok(run)
    }

    /// The object that holds its blocks.
    pub fn body(&self) -> ObjectRef {
        self.body
    }

    /// The part of the body that lists terms and values. Most queries need some of it before they can
    /// read anything else, and it takes a byte a row or much less.
    pub fn lists(&self) -> Range<u64> {
        self.lists.clone()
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
                (Some(column), _) => column.may_pass(reads, self.body.id, test, effort),
                (None, Test::Null(_) | Test::NullOrWithin(..)) => Ok(all.clone()),
                (None, _) => Ok(RowSet::empty()),
            }
        };
        let may_hold = |field, term: &Term| match self.terms(field) {
            Some(terms) => Ok(terms.postings(reads, self.body.id, term)?.segments().clone()),
            None => Ok(RowSet::empty()),
        };
        let filtered = filter.map(|filter| filter.may_hold(&all, &may_pass));
        let text = text.filter(|_| effort == Effort::Everything);
        let worded = text.map(|text| text.may_match(&all, &may_hold));
        let sets = lakepin_blocks::all(filtered.into_iter().chain(worded))?;
        Ok(sets.iter().fold(all.clone(), |both, set| both.and(set)))
    }

    /// Whether its outline has the same bounds and totals for the segment of this `number` as the
    /// header of `segment` has.
    pub fn agrees_with(&self, number: usize, segment: &Segment) -> bool {
        let texts = segment.texts().parts.iter().all(|(field, part)| {
            self.terms(*field).is_some_and(|terms| terms.totals[number] == part.totals())
        });
        let columns = segment.filters().all(|(field, part)| {
            self.column(field).is_some_and(|column| column.segments[number].0 == part.extent())
        });
        texts && columns
    }

    pub(crate) fn terms(&self, field: i32) -> Option<&Terms> {
        self.texts.iter().find(|(id, _)| *id == field).map(|(_, terms)| terms)
    }

    pub(crate) fn column(&self, field: i32) -> Option<&Column> {
        self.columns.iter().find(|(id, _)| *id == field).map(|(_, column)| column)
    }
}
