//! The rows of each value of an expression, for grouping by few values or by a list.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, Weight, go_on};

use super::alike::{Alike, Sought};
use super::by_row::{SMALL_BYTES, run_starts};
use super::expression::Expression;
use super::key::Key;
use super::part::FilterPart;
use crate::RowSet;

/// A row has one value of an expression that has more, and so a set for each would cost too much.
pub(super) const MOST_SETS: usize = 64;
/// About what a set takes with its value while it is made, and what each of its rows does.
const BYTES_A_SET: usize = 256;
const BYTES_A_ROW: usize = 4;

/// The rows of each value, null included.
pub(super) struct Sets {
    pub values: Vec<(Option<Key>, RowSet)>,
    /// How many [`ValueRuns`](super::by_row::ValueRuns) they would make.
    pub runs: usize,
}

/// The rows of each value as they are found.
#[derive(Default)]
struct Found {
    by_value: BTreeMap<Key, (Vec<RowSet>, Vec<u32>)>,
    bytes: usize,
}

impl FilterPart {
    /// Absent if `expression` has many values, unless the column is a list. Those of a list may
    /// lack the rows that are not `among` these, and all but the first `most_groups` and one.
    pub(super) fn sets_of(
        &self,
        reads: &Reads,
        object: ObjectId,
        expression: &Expression,
        (among, most_groups): (&RowSet, usize),
    ) -> Result<Arc<Option<Sets>>> {
        let kept = |most| self.kept_sets(reads, object, expression, most);
        if !self.list || expression.is_of_map() {
            return kept((MOST_SETS, usize::MAX));
        }
        let mut sets = kept((SMALL_BYTES / BYTES_A_SET, SMALL_BYTES))?;
        if sets.is_none() && !self.are_few(among) {
            sets = kept((most_groups, usize::MAX))?;
        }
        if sets.is_some() {
            return Ok(sets);
        }
        let (sought, nulls) = (self.sought(among), self.nulls_of(reads, object, expression, among));
        let found = self.find_sets(reads, object, (expression, &sought), (most_groups, usize::MAX));
        Ok(Some(found?.into_sets(nulls?)?).into())
    }

    /// Those of all rows, unless they have more than the `most` values or bytes. They are kept in memory.
    fn kept_sets(
        &self,
        reads: &Reads,
        object: ObjectId,
        expression: &Expression,
        most: (usize, usize),
    ) -> Result<Arc<Option<Sets>>> {
        reads.memo((object, self, expression, most), |reads, (object, part, expression, most)| {
            if expression.functions.is_empty() && part.key_count as usize > most.0 {
                return Ok(None);
            }
            let nulls = part.nulls_of(reads, object, expression, &RowSet::all(part.rows));
            let found = part.find_sets(reads, object, (expression, &Sought::All), most)?;
            let nulls = nulls?;
            found.is_within(most).then(|| found.into_sets(nulls)).transpose()
        })
    }

    /// It stops soon after it has more than the `most` values or bytes.
    fn find_sets(
        &self,
        reads: &Reads,
        object: ObjectId,
        (expression, sought): (&Expression, &Sought),
        most: (usize, usize),
    ) -> Result<Found> {
        let mut found = Found::default();
        self.for_each_alike(reads, object, (expression, sought), |key, alike| {
            let (sets, rows) = found.by_value.entry(expression.value(key)).or_insert_with(|| {
                found.bytes += BYTES_A_SET + key.bytes().len();
                Default::default()
            });
            let rows_before = rows.len();
            match alike {
                Alike::Set(set) => sets.push(set),
                some => some.for_each(self.rows, |row| rows.push(row))?,
            }
            found.bytes += BYTES_A_ROW * (rows.len() - rows_before);
            Ok(found.is_within(most))
        })?;
        Ok(found)
    }
}

impl Found {
    fn is_within(&self, (most_values, most_bytes): (usize, usize)) -> bool {
        self.by_value.len() <= most_values && self.bytes <= most_bytes
    }

    fn into_sets(self, nulls: RowSet) -> Result<Sets> {
        let set_of = |(value, (mut sets, rows)): (Key, (Vec<RowSet>, Vec<u32>))| {
            go_on(BYTES_A_SET + rows.len())?;
            sets.extend((!rows.is_empty()).then(|| RowSet::from_iter(rows)));
            Result::Ok((Some(value), RowSet::union(&sets)))
        };
        let mut values: Vec<_> = self.by_value.into_iter().map(set_of).try_collect()?;
        values.extend((!nulls.is_empty()).then_some((None, nulls)));
        values.shrink_to_fit();
        let words = values.iter().flat_map(|(_, rows)| rows.words());
        let runs = words.map(|(_, word)| run_starts(word).count_ones() as usize).sum();
        Ok(Sets { values, runs })
    }
}

impl Weight for Sets {
    fn weight(&self) -> usize {
        let of = |(value, rows): &(Option<Key>, RowSet)| {
            value.as_ref().map_or(0, Key::text_len) + rows.weight()
        };
        size_of_val(&self.values[..]) + self.values.iter().map(of).sum::<usize>()
    }
}
