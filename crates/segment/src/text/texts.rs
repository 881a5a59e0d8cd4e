//! The text columns of one segment: which rows match, and what they add to the statistics.

use std::sync::Arc;

use lakepin_blocks::{Reads, Result, all};

use super::part::TextReader;
use super::{Phrase, ScoredColumn, Statistics, TextCondition, TextPart, TextQuery};
use crate::{Mask, RowSet};

/// The text parts of one segment. A column that has no part is null in every row.
#[derive(Debug, Clone, Copy)]
pub struct Texts<'a> {
    /// Its parts, each with its column's field id.
    pub parts: &'a [(i32, Arc<TextPart>)],
}

impl<'a> Texts<'a> {
    /// The rows that match `query`, dead ones included. Takes one wave.
    pub fn matches(self, reads: &Reads, query: &TextQuery) -> Result<RowSet> {
        self.meeting(reads, query, query.condition(), None)
    }

    /// The same of the `few` rows alone. Once the terms are in memory, it costs no more in a large
    /// segment than in a small one.
    pub fn matches_among(self, reads: &Reads, query: &TextQuery, few: &RowSet) -> Result<RowSet> {
        self.meeting(reads, query, query.condition(), Some(few))
    }

    /// What the live rows add to the statistics of each of the query's columns. Takes one wave.
    pub fn statistics(
        self,
        reads: &Reads,
        query: &TextQuery,
        mask: Option<&Mask>,
    ) -> Result<Vec<Statistics>> {
        all(query.columns().iter().map(|ScoredColumn { field, terms }| {
            let reader = self.reader(reads, *field);
            reader.map_or(Ok(Statistics::default()), |reader| reader.statistics(terms, mask))
        }))
    }

    /// Puts what matching and ranking by `query` would miss into the next wave, should there be one.
    pub fn hint(self, reads: &Reads, query: &TextQuery) {
        // An error shows again when the value is needed.
        for phrase in query.condition().phrases(true) {
            _ = self.holding(reads, std::slice::from_ref(phrase), None);
        }
        for ScoredColumn { field, terms } in query.columns() {
            let Some(reader) = self.reader(reads, *field) else { continue };
            _ = reader.lengths();
            terms.iter().for_each(|term| _ = reader.repeats(term));
        }
    }

    pub(super) fn reader(self, reads: &'a Reads, field: i32) -> Option<TextReader<'a>> {
        let (_, part) = self.parts.iter().find(|(id, _)| *id == field)?;
        Some(TextReader { reads, object: part.object, part })
    }

    fn meeting(
        self,
        reads: &Reads,
        query: &TextQuery,
        condition: &TextCondition,
        few: Option<&RowSet>,
    ) -> Result<RowSet> {
        let parts = match condition {
            TextCondition::Has(phrases) => return self.holding(reads, phrases, few),
            TextCondition::Any(sides) => {
                let sides = all(sides.iter().map(|side| self.meeting(reads, query, side, few)))?;
                return Ok(RowSet::union(&sides));
            }
            TextCondition::Lacks(_) => std::slice::from_ref(condition),
            TextCondition::All(parts) => parts,
        };
        let (mut required, mut excluded) = (Vec::new(), Vec::new());
        for part in parts {
            match part {
                TextCondition::Lacks(phrases) => excluded.push(self.holding(reads, phrases, few)),
                _ => required.push(self.meeting(reads, query, part, few)),
            }
        }
        if required.is_empty() {
            required.push(self.with_text(reads, query, few));
        }
        let rows = RowSet::intersection(&all(required)?);
        Ok(all(excluded)?.iter().fold(rows, |rows, excluded| rows.and_not(excluded)))
    }

    /// The rows that hold any of `phrases`.
    fn holding(self, reads: &Reads, phrases: &[Phrase], few: Option<&RowSet>) -> Result<RowSet> {
        let in_column = |Phrase { field, terms }: &Phrase| match (self.reader(reads, *field), few) {
            (None, _) => Ok(RowSet::empty()),
            (Some(reader), None) => reader.phrase_rows(terms),
            (Some(reader), Some(few)) => reader.phrase_rows_among(terms, few),
        };
        match phrases {
            [phrase] => in_column(phrase),
            _ => Ok(RowSet::union(&all(phrases.iter().map(in_column))?)),
        }
    }

    /// The rows in which one of the query's columns is not null.
    fn with_text(self, reads: &Reads, query: &TextQuery, few: Option<&RowSet>) -> Result<RowSet> {
        let readers = query.columns().iter().filter_map(|column| self.reader(reads, column.field));
        Ok(RowSet::union(&all(readers.map(|reader| reader.not_null(few)))?))
    }
}
