//! What a run answers from its postings.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Error, Reads, Result, all};
use lakepin_segment::text::{ScoredColumn, Statistics, Term, TextQuery};

use super::{ColumnPostings, LiveRows, ScoredRow, TextWindow, Ties};
use crate::Run;

/// The run's number for a segment, and its statistics for each column.
type OfSegment = (usize, Vec<Statistics>);

impl Run {
    /// Finds the `wanted` rows of those `segments` that are given, by the run's numbers for them. All
    /// are live and match the query, but for the order of a phrase's words. There is no answer if the
    /// segments would find it sooner.
    pub fn search(
        &self,
        reads: &Reads,
        segments: &[Option<&LiveRows>],
        wanted: TextWindow,
    ) -> Result<Option<Ties>> {
        let [column] = wanted.query.columns() else { return Ok(None) };
        match self.postings_of(reads, column.field)? {
            Some(postings) => postings.reader(reads).search(segments, wanted),
            None => Ok(Some(Ties::default())),
        }
    }

    /// The rows in the `ties` of such a search, in order. It is a step of its own, so that its waves
    /// do not repeat the search.
    pub fn locate(
        &self,
        reads: &Reads,
        segments: &[Option<&LiveRows>],
        wanted: TextWindow,
        ties: &Ties,
    ) -> Result<Vec<ScoredRow>> {
        match self.postings_of(reads, wanted.query.columns()[0].field)? {
            Some(postings) => postings.reader(reads).locate(segments, wanted, ties),
            None => Ok(Vec::new()),
        }
    }

    /// What the live rows of each of those `segments` add to the statistics of the query's columns.
    /// There is no answer for a prefix, whose words' counts do not add up.
    pub fn statistics(
        &self,
        reads: &Reads,
        segments: &[Option<&LiveRows>],
        query: &TextQuery,
    ) -> Result<Option<Vec<OfSegment>>> {
        let mut terms = query.columns().iter().flat_map(|column| &column.terms);
        if terms.any(|term| matches!(term, Term::Prefix { .. })) {
            return Ok(None);
        }
        let columns = all(query.columns().iter().map(|it| self.of_column(reads, segments, it)))?;
        let of_segment =
            |at| (at, columns.iter().map(|it: &Vec<_>| Statistics::clone(&it[at])).collect());
        Ok(Some(segments.iter().positions(Option::is_some).map(of_segment).collect()))
    }

    /// By the run's number for each segment.
    fn of_column(
        &self,
        reads: &Reads,
        segments: &[Option<&LiveRows>],
        ScoredColumn { field, terms: words }: &ScoredColumn,
    ) -> Result<Vec<Statistics>> {
        let (Some((body, terms)), Some(postings)) =
            (self.terms(*field), self.postings_of(reads, *field)?)
        else {
            return Ok(vec![Statistics::default(); self.segments.len()]);
        };
        let reader = postings.reader(reads);
        let masks =
            segments.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?.mask.as_deref()?)));
        let masks = masks.collect_vec();
        let as_built = |&[rows, tokens]: &[u64; 2]| Statistics {
            rows,
            tokens,
            rows_with: vec![0; words.len()],
        };
        let mut live = terms.totals.iter().map(as_built).collect_vec();
        for &(at, mask) in &masks {
            let [rows, tokens] = reader.dead(at, mask)?.totals;
            live[at].rows = live[at].rows.saturating_sub(rows);
            live[at].tokens = live[at].tokens.saturating_sub(tokens);
        }
        for (index, term) in words.iter().enumerate() {
            for (at, rows, _) in terms.postings(reads, body, term)?.iter() {
                live[at as usize].rows_with[index] = rows.into();
            }
            let (Term::Word(word), false) = (term, masks.is_empty()) else { continue };
            for (&(at, _), dead) in masks.iter().zip(reader.dead_with(word, &masks)?) {
                let rows = &mut live[at].rows_with[index];
                *rows = rows.saturating_sub(dead.into());
            }
        }
        Ok(live)
    }

    /// None if the column is null throughout.
    fn postings_of(&self, reads: &Reads, field: i32) -> Result<Option<Arc<ColumnPostings>>> {
        let postings = self
            .head(field)
            .map(|(body, head)| ColumnPostings::open(reads, body, *head))
            .transpose()?;
        if postings.as_ref().is_some_and(|it| it.segments() != self.segments.len()) {
            return Err(Error::corrupt("a run's postings miscount its segments"));
        }
        Ok(postings)
    }
}
