//! What a filter column tells of a whole segment, and what a predicate makes of that.
//!
//! An index over groups of rows, such as segments, knows only that *some* row of a group has a value.
//! That answers no `NOT`. So every `NOT` is pushed down into a [`Test`] that some row must pass.

use lakepin_blocks::{ObjectId, ObjectWriter, Reads, Result, all};
use serde::{Deserialize, Serialize};

use super::bin::{ParsedBin, Posting};
use super::key::Key;
use super::key_set::KeySet;
use super::part::FilterPart;
use super::predicate::{Condition, ElementTest, Join, Predicate, Quantifier};
use super::write::PartWriter;
use crate::{RowSet, Set};

/// A column has few keys if it has no more than this many...
const FEW_KEYS: u32 = 64;
/// ...or if each stands in this many rows on average.
const LISTED_ROWS_A_KEY: u32 = 64;

/// The bounds of one column in some rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Whether a row is null.
    pub has_nulls: bool,
    /// Whether a row is not. An empty list is not null, but has no key.
    pub has_values: bool,
    /// No key is below the first or above the second. Absent if there is no key.
    pub keys: Option<(Key, Key)>,
}

impl Extent {
    /// That of a column that is null in every row.
    pub const NULL: Self = Self { has_nulls: true, has_values: false, keys: None };
}

/// Something that one row may pass.
#[derive(Clone, Copy)]
pub enum Test<'a> {
    /// The field is null.
    Null(i32),
    /// It is not.
    NotNull(i32),
    /// Its value, or an element of its list, is among the keys.
    Within(i32, KeySet<'a>),
    /// It is null, or its value is among the keys. Any list passes.
    NullOrWithin(i32, KeySet<'a>),
}

impl Key<&[u8]> {
    /// A hash that is the same in every release, so that it can be stored.
    pub fn stable_hash(self) -> u64 {
        self.digest()
    }

    /// The same key, with bytes of its own.
    pub fn into_owned(self) -> Key {
        self.owned()
    }
}

impl Predicate {
    /// Those of the `groups` of rows in which a row may pass, given those in which a row `may_pass`
    /// each single test.
    pub fn may_hold<S: Set>(&self, groups: &S, may_pass: &dyn Fn(Test) -> Result<S>) -> Result<S> {
        self.0.may_be(true, groups, may_pass)
    }
}

impl Condition {
    fn may_be<S: Set>(
        &self,
        wanted: bool,
        groups: &S,
        may_pass: &dyn Fn(Test) -> Result<S>,
    ) -> Result<S> {
        match self {
            Self::Constant(value) if *value == wanted => Ok(groups.clone()),
            Self::Constant(_) => Ok(S::in_any(Vec::new())),
            Self::Null(field) if wanted => may_pass(Test::Null(*field)),
            Self::Null(field) => may_pass(Test::NotNull(*field)),
            Self::Within(within) | Self::Scanned(within, _) if wanted => {
                may_pass(Test::Within(within.field, within.keys.as_set()))
            }
            Self::Within(within) => {
                let others = within.keys.clone().complement();
                may_pass(Test::NullOrWithin(within.field, others.as_set()))
            }
            Self::Listed(field, list) if wanted => may_pass(Test::Within(*field, list.as_set()?)),
            Self::Elements(test) if wanted && test.needs_an_element()? => {
                test.condition.may_be(true, groups, &|of_element| match of_element {
                    Test::Within(id, keys) => {
                        may_pass(Test::Within(test.list.columns[&id].field, keys))
                    }
                    _ => Ok(groups.clone()),
                })
            }
            Self::Scanned(..) | Self::Listed(..) | Self::Elements(_) => Ok(groups.clone()),
            Self::Tuples(..) | Self::InSegments(_) => Ok(groups.clone()),
            Self::Not(condition) => condition.may_be(!wanted, groups, may_pass),
            Self::Joined(join, operands) => {
                let sets = all(operands.iter().map(|it| it.may_be(wanted, groups, may_pass)))?;
                let needs_all = (*join == Join::All) == wanted;
                Ok(if needs_all { S::in_all(sets) } else { S::in_any(sets) })
            }
        }
    }
}

impl ElementTest {
    /// Whether it fails unless some element passes.
    fn needs_an_element(&self) -> Result<bool> {
        match &self.quantifier {
            Quantifier::At(_) => Ok(true),
            Quantifier::Count(wanted) => Ok(!wanted.holds_for(Key::Number(0))?),
        }
    }
}

impl FilterPart {
    /// The bounds of its rows, from the header.
    pub fn extent(&self) -> Extent {
        let keys = self.bins.first().zip(self.bins.last());
        Extent {
            has_nulls: self.null_count > 0,
            has_values: self.null_count < self.rows,
            keys: keys.map(|(first, last)| (first.span.start.clone(), last_before(&last.span.end))),
        }
    }

    /// How many rows it covers.
    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// How many distinct keys it has.
    pub fn key_count(&self) -> u32 {
        self.key_count
    }

    /// How many bytes [`Self::for_each_key`] reads.
    pub fn key_bytes(&self) -> u64 {
        self.bins.iter().map(|bin| u64::from(bin.block.len)).sum()
    }

    /// Whether it has few enough keys for a directory to list them.
    pub fn has_listable_keys(&self) -> bool {
        self.key_count <= FEW_KEYS.max(self.rows / LISTED_ROWS_A_KEY)
    }

    /// Whether a row may have any number of keys.
    pub fn is_list(&self) -> bool {
        self.list
    }

    /// Visits each key in order, with its ascending rows. Takes one wave, before the first visit.
    pub fn for_each_key(
        &self,
        reads: &Reads,
        object: ObjectId,
        mut visit: impl FnMut(Key<&[u8]>, &[u32]),
    ) -> Result<()> {
        let payloads =
            all(self.bins.iter().map(|bin| self.inlined.bytes(reads, object, bin.block)))?;
        let mut rows = Vec::new();
        let mut visit = |key: Key<&[u8]>, posting: Posting| {
            rows.clear();
            posting.for_each(self.rows, |row| rows.push(row)).map(|()| visit(key, &rows))
        };
        for (bin, payload) in self.bins.iter().zip(&payloads) {
            if bin.alone {
                visit(bin.span.start.as_ref(), Posting::Encoded(payload))?;
            } else {
                let entries = ParsedBin::parse(payload, self.rows)?;
                entries.iter().try_for_each(|(key, posting)| visit(key, posting))?;
            }
        }
        Ok(())
    }

    /// Writes the index of a list column of `rows` rows from its ascending keys, each with its
    /// ascending rows.
    pub fn of_postings<'a>(
        rows: u32,
        postings: impl IntoIterator<Item = (&'a Key, &'a [u32])>,
        out: &'a mut ObjectWriter,
    ) -> Self {
        let mut writer = PartWriter::new(rows, true, &RowSet::empty(), out);
        postings.into_iter().for_each(|(key, rows)| writer.push(key.as_ref(), rows));
        writer.finish(std::iter::empty())
    }

    /// How many blocks may hold any of `keys`.
    pub fn blocks_with(&self, keys: KeySet) -> usize {
        self.stretches(keys).iter().map(|stretch| stretch.bins.len()).sum()
    }

    /// The rows that have any of `keys`, unless finding them would read more than `most_blocks`.
    pub fn rows_with(
        &self,
        reads: &Reads,
        object: ObjectId,
        keys: KeySet,
        most_blocks: usize,
    ) -> Result<Option<RowSet>> {
        if self.blocks_with(keys) > most_blocks {
            return Ok(None);
        }
        self.rows_among(reads, object, keys).map(Some)
    }
}

/// The greatest key below `end`, or `end` itself where no key is the greatest.
fn last_before(end: &Key) -> Key {
    match end {
        Key::Number(number) => Key::Number(number.saturating_sub(1)),
        Key::Bytes(bytes) => Key::Bytes(bytes.strip_suffix(&[0]).unwrap_or(bytes).into()),
    }
}
