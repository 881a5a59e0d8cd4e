//! Counts rows, and their groups, by the value of an expression.

use std::ops::{AddAssign, Range};

use foldhash::HashSet;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, all};
use serde::{Deserialize, Serialize};

use super::bin::{Entries, Posting};
use super::expression::Expression;
use super::key::Key;
use super::part::{Bin, FilterPart, Stretch};
use super::ranges::KeyRanges;
use super::values::Column;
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
    pub fn of(rows: &RowSet, groups: Option<&Column>) -> Self {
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
        groups: Option<&Column>,
    ) -> Result<Facets> {
        if among.is_empty() {
            return Ok(Facets::new());
        }
        let domain = expression.domain();
        let stretches = self.stretches(&domain);
        let nulls = match expression.is_of_map() {
            true => {
                self.gather(reads, object, &domain, &stretches).map(|rows| among.and_not(&rows))
            }
            false => self.null_rows(reads, object).map(|rows| rows.and(among)),
        };
        let (mut facets, mut bits) = (Facets::new(), None);
        let mut add = |value: Key, count: Count| match facets.last_mut() {
            _ if count.rows == 0 => {}
            Some((Some(last), sum)) if *last == value => *sum += count,
            _ => facets.push((Some(value), count)),
        };
        all(self.runs(expression, &stretches).into_iter().map(|(value, bins)| {
            let Some(value) = value else {
                let payload = self.inlined.bytes(reads, object, self.bins[bins.start].block)?;
                let bits = bits.get_or_insert_with(|| RowBits::of(among, self.rows));
                for (key, posting) in Entries::parse(&payload, self.rows)?.iter() {
                    let count = self.count_posting(posting, bits, groups)?;
                    if count.rows > 0 && domain.at(key).0 {
                        add(expression.value(key), count);
                    }
                }
                return Ok(());
            };
            let rows = match &self.bins[bins.clone()] {
                [bin @ Bin { alone: true, .. }] => self.set(reads, object, bin.block)?,
                _ => self.gather(reads, object, &domain, &[Stretch { bins, whole: true }])?,
            };
            add(
                value,
                match groups {
                    None => Count { rows: rows.and_len(among).into(), ..Count::default() },
                    Some(_) => Count::of(&rows.and(among), groups),
                },
            );
            Ok(())
        }))?;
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

    /// The bins of `stretches` in runs whose keys all give one value, as those of one day do. A bin
    /// whose keys may differ in value is a run of its own, without a value.
    fn runs(
        &self,
        expression: &Expression,
        stretches: &[Stretch],
    ) -> Vec<(Option<Key>, Range<usize>)> {
        let keeps_order = expression.preimage(&KeyRanges::all()).is_some();
        let only_value = |bin: &Bin| {
            let first = expression.value(bin.span.start.as_ref());
            let is_only = match bin.span.end {
                _ if bin.alone => true,
                Key::Number(end) if keeps_order => {
                    expression.value(Key::Number(end.saturating_sub(1))) == first
                }
                _ => false,
            };
            is_only.then_some(first)
        };
        let bins = stretches.iter().flat_map(|stretch| stretch.bins.clone());
        let runs = bins.map(|index| (only_value(&self.bins[index]), index..index + 1));
        runs.coalesce(|run, next| match run.0.is_some() && run.0 == next.0 {
            true => Ok((run.0, run.1.start..next.1.end)),
            false => Err((run, next)),
        })
        .collect()
    }

    fn count_posting(
        &self,
        posting: Posting<'_>,
        among: &RowBits,
        groups: Option<&Column>,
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
