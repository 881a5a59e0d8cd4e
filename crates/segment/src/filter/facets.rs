//! Counts rows, and their groups, by the value of an expression.

use std::ops::AddAssign;

use foldhash::HashSet;
use lakepin_blocks::{ObjectId, Reads, Result};
use serde::{Deserialize, Serialize};

use super::alike::Alike;
use super::bin::Posting;
use super::expression::Expression;
use super::key::Key;
use super::part::FilterPart;
use super::values::KeyColumn;
use crate::{RowBits, RowSet};

/// How many rows there are of some kind, and which groups they belong to.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Count {
    /// The number of rows.
    pub rows: u64,
    /// Empty unless groups are counted.
    pub groups: HashSet<u64>,
}

impl Count {
    /// That of `rows`, with their `groups` if those are counted.
    pub fn of(rows: &RowSet, groups: Option<&KeyColumn>) -> Self {
        let groups = groups.map(|column| column.groups_of(rows).collect());
        Self { rows: rows.len().into(), groups: groups.unwrap_or_default() }
    }
}

impl AddAssign for Count {
    fn add_assign(&mut self, more: Self) {
        self.rows += more.rows;
        self.groups.extend(more.groups);
    }
}

/// Each value with its count, by value and with null last.
type Facets = Vec<(Option<Key>, Count)>;

impl FilterPart {
    /// Counts the rows of `among` by each value that `expression`, which is of this column, has in
    /// any. A list counts once for each of its distinct elements. Takes one wave.
    pub fn facets(
        &self,
        reads: &Reads,
        object: ObjectId,
        among: &RowSet,
        expression: &Expression,
        groups: Option<&KeyColumn>,
    ) -> Result<Facets> {
        if among.is_empty() {
            return Ok(Facets::new());
        }
        let nulls = self.nulls_of(reads, object, expression, among);
        let (mut facets, mut bits) = (Facets::new(), None);
        self.for_each_alike(reads, object, expression, |key, alike| {
            let count = match alike {
                Alike::Posting(posting) => {
                    let bits = bits.get_or_insert_with(|| RowBits::of(among, self.rows));
                    self.count_posting(posting, bits, groups)?
                }
                Alike::Set(rows) if groups.is_some() => Count::of(&rows.and(among), groups),
                Alike::Set(rows) => Count { rows: rows.and_len(among).into(), ..Count::default() },
            };
            if count.rows > 0 {
                let value = Some(expression.value(key));
                match facets.last_mut() {
                    Some((last, sum)) if *last == value => *sum += count,
                    _ => facets.push((value, count)),
                }
            }
            Ok(true)
        })?;
        facets.sort_by(|a, b| a.0.cmp(&b.0));
        facets.dedup_by(|(value, count), (earlier, sum)| {
            let is_same = value == earlier;
            if is_same {
                *sum += std::mem::take(count);
            }
            is_same
        });
        let nulls = nulls?;
        facets.extend((!nulls.is_empty()).then(|| (None, Count::of(&nulls, groups))));
        Ok(facets)
    }

    fn count_posting(
        &self,
        posting: Posting<'_>,
        among: &RowBits,
        groups: Option<&KeyColumn>,
    ) -> Result<Count> {
        let mut count = Count { rows: posting.count_among(among)?.into(), ..Count::default() };
        if let Some(column) = groups.filter(|_| count.rows > 0) {
            posting.for_each(self.rows, |row| {
                count.groups.extend(among.contains(row).then(|| column.group(row)));
            })?;
        }
        Ok(count)
    }
}
