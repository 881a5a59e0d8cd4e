//! Counts rows, and their groups, by the value of an expression.

use std::ops::AddAssign;

use foldhash::HashSet;
use lakepin_blocks::{ObjectId, Reads, Result, heap};
use serde::{Deserialize, Serialize};

use super::alike::{Alike, Sought};
use super::bin::Posting;
use super::expression::Expression;
use super::key::Key;
use super::part::FilterPart;
use super::values::KeyColumn;
use crate::{RowBits, RowSet};

/// A group is in a list, and then in a set that has room to grow.
const BYTES_A_GROUP: usize = 4 * size_of::<u64>();
/// The counts of a function's keys are merged by their values once there are this many, and then whenever they have doubled.
const FIRST_MERGE: usize = 4096;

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
    pub fn of(rows: &RowSet, groups: Option<&KeyColumn>) -> Result<Self> {
        let Some(column) = groups else {
            return Ok(Self { rows: rows.len().into(), ..Self::default() });
        };
        heap::make_room(BYTES_A_GROUP * column.ranks().min(rows.len() as usize))?;
        Ok(Self { rows: rows.len().into(), groups: column.groups_of(rows).collect() })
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
    /// any. A list counts once for each of its distinct elements. It stops once it has more than the `most` values.
    /// Takes one wave, and one more for few rows of a large column.
    pub fn facets(
        &self,
        reads: &Reads,
        object: ObjectId,
        among: &RowSet,
        (expression, most): (&Expression, usize),
        groups: Option<&KeyColumn>,
    ) -> Result<Facets> {
        if among.is_empty() {
            return Ok(Facets::new());
        }
        let nulls = self.nulls_of(reads, object, expression, among);
        let (mut facets, mut bits) = (Facets::new(), None);
        let sought = if self.is_worth_slicing(among) { self.sought(among) } else { Sought::All };
        let (keeps_order, mut merge_at) = (expression.keeps_order(), FIRST_MERGE);
        self.for_each_alike(reads, object, (expression, &sought), |key, alike| {
            let count = match alike {
                Alike::Posting(posting) => {
                    let bits = bits.get_or_insert_with(|| RowBits::of(among, self.rows));
                    self.count_posting(posting, bits, groups)?
                }
                Alike::Some(posting, bits) => self.count_posting(posting, bits, groups)?,
                Alike::Set(rows) if groups.is_some() => Count::of(&rows.and(among), groups)?,
                Alike::Set(rows) => Count { rows: rows.and_len(among).into(), ..Count::default() },
            };
            if count.rows > 0 {
                let value = Some(expression.value(key));
                match facets.last_mut() {
                    Some((last, sum)) if *last == value => *sum += count,
                    _ => facets.push((value, count)),
                }
            }
            if !keeps_order {
                if facets.len() < merge_at {
                    return Ok(true);
                }
                merge(&mut facets);
                merge_at = merge_at.max(2 * facets.len());
            }
            Ok(facets.len() <= most)
        })?;
        merge(&mut facets);
        facets.truncate(most.saturating_add(1));
        let nulls = nulls?;
        facets.extend((!nulls.is_empty()).then_some((None, Count::of(&nulls, groups)?)));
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

/// Sorts `facets`, and adds up those of one value.
fn merge(facets: &mut Facets) {
    facets.sort_by(|a, b| a.0.cmp(&b.0));
    facets.dedup_by(|(value, count), (earlier, sum)| {
        let is_same = value == earlier;
        if is_same {
            *sum += std::mem::take(count);
        }
        is_same
    });
}
