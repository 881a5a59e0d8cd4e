//! A run's index of one filter column.
//!
//! Every segment has its bounds. They suffice for a column that follows the order of arrival. Beyond
//! them, a segment with few values lists them, and one with many has their hashes.

use std::collections::BTreeMap;

use iceberg::spec::{PrimitiveType, Type};
use lakepin_blocks::{Error, ObjectId, ObjectWriter, Reads, Result};
use lakepin_segment::filter::{Extent, FilterPart, Key, KeySet, Test};
use lakepin_segment::{RowSet, Segment};
use serde::{Deserialize, Serialize};

use crate::Effort;
use crate::hashes::{Hashed, Hashes};

/// The most blocks of values, or hashes, that one test reads. Beyond that, the bounds must do.
const MOST_BLOCKS: usize = 128;
/// What a builder holds for a key: as it comes, in a list that grows, and in the new run.
const HASHED_KEY_BYTES: u64 = 24;
const LISTED_KEY_BYTES: u64 = 128;

/// The column's share of a run's outline.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ColumnOutline {
    /// Whether a row may have any number of keys.
    is_list: bool,
    pub segments: Vec<(Extent, Detail)>,
    /// A list column whose rows are the segments.
    values: FilterPart,
    hashes: Hashes,
}

/// What a run knows of a segment's keys beyond their bounds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Detail {
    None,
    Listed,
    Hashed,
}

impl Detail {
    /// The table may have dropped the column, which then has no `kind`.
    fn of(part: &FilterPart, kind: Option<&Type>) -> Self {
        let keys = part.key_count();
        let bounds_suffice = match part.extent().keys {
            // Most numbers between such bounds are there.
            Some((Key::Number(least), Key::Number(most))) => {
                most.abs_diff(least) < 2 * u128::from(keys)
            }
            _ => keys <= 1,
        };
        match kind {
            None => Self::None,
            _ if bounds_suffice => Self::None,
            _ if part.has_listable_keys() => Self::Listed,
            Some(kind) if is_measurement(kind) => Self::None,
            _ => Self::Hashed,
        }
    }
}

impl ColumnOutline {
    /// The segments in which a row may pass `test`. Takes one wave at most.
    pub fn may_pass(
        &self,
        reads: &Reads,
        body: ObjectId,
        test: Test,
        effort: Effort,
    ) -> Result<RowSet> {
        Ok(match test {
            Test::Null(_) => self.having(|extent| extent.has_nulls),
            Test::NotNull(_) => self.having(|extent| extent.has_values),
            Test::Within(_, keys) => self.may_hold(reads, body, keys, effort)?,
            Test::NullOrWithin(..) if self.is_list => self.having(|_| true),
            Test::NullOrWithin(_, keys) => {
                self.may_hold(reads, body, keys, effort)?.or(&self.having(|it| it.has_nulls))
            }
        })
    }

    fn having(&self, test: impl Fn(&Extent) -> bool) -> RowSet {
        let passing = (0..).zip(&self.segments).filter(|(_, (extent, _))| test(extent));
        RowSet::from_sorted(passing.map(|(segment, _)| segment))
    }

    fn may_hold(
        &self,
        reads: &Reads,
        body: ObjectId,
        keys: KeySet,
        effort: Effort,
    ) -> Result<RowSet> {
        let bounded =
            self.having(|extent| extent.keys.as_ref().is_some_and(|it| keys.overlaps(it)));
        let detail_of = |segment: u32| self.segments[segment as usize].1;
        // To rule out one segment, a read costs as much as asking it does.
        let is_worthwhile = |detail, needed| {
            effort >= needed
                && bounded.iter().filter(|it| detail_of(*it) == detail).nth(1).is_some()
        };
        let listed = match is_worthwhile(Detail::Listed, Effort::Everything) {
            true => self.values.rows_with(reads, body, keys, MOST_BLOCKS),
            false => Ok(None),
        };
        let hashes = is_worthwhile(Detail::Hashed, Effort::Keys).then(|| keys.hashes(MOST_BLOCKS));
        let hashed = hashes.flatten().map(|hashes| self.hashes.segments_with(reads, body, &hashes));
        let (listed, hashed) = (listed?, hashed.transpose()?);
        if listed.is_none() && hashed.is_none() {
            return Ok(bounded);
        }
        Ok(RowSet::from_sorted(bounded.iter().filter(|&segment| {
            let holders = match detail_of(segment) {
                Detail::None => &None,
                Detail::Listed => &listed,
                Detail::Hashed => &hashed,
            };
            holders.as_ref().is_none_or(|holders| holders.contains(segment))
        })))
    }
}

/// What a run records of one column of one segment.
pub(crate) struct ColumnSummary {
    is_list: bool,
    extent: Extent,
    detail: Detail,
    values: Vec<Key>,
    hashes: Vec<u64>,
    memory_bytes: u64,
}

impl ColumnSummary {
    /// An estimate of the memory that `part` adds to the building of a run.
    pub fn memory_bytes(part: &FilterPart, kind: Option<&Type>) -> u64 {
        let bytes_a_key = match Detail::of(part, kind) {
            Detail::None => return 0,
            Detail::Listed => LISTED_KEY_BYTES,
            Detail::Hashed => HASHED_KEY_BYTES,
        };
        part.key_bytes() + bytes_a_key * u64::from(part.key_count())
    }

    /// Takes one wave at most.
    pub fn of(
        reads: &Reads,
        segment: &Segment,
        part: &FilterPart,
        kind: Option<&Type>,
    ) -> Result<Self> {
        let (extent, mut values, mut hashes) = (part.extent(), Vec::new(), Vec::new());
        let detail = Detail::of(part, kind);
        if detail != Detail::None {
            part.for_each_key(reads, segment.id(), |key, _| match detail {
                Detail::Listed => values.push(key.into_owned()),
                _ => hashes.push(key.stable_hash()),
            })?;
        }
        let memory_bytes = Self::memory_bytes(part, kind);
        Ok(Self { is_list: part.is_list(), extent, detail, values, hashes, memory_bytes })
    }
}

/// Whether queries ask for ranges of such values, and hardly ever for a single one.
fn is_measurement(kind: &Type) -> bool {
    use PrimitiveType::{Double, Float, Time, Timestamp, TimestampNs, Timestamptz, TimestamptzNs};
    let Some(kind) = kind.as_primitive_type() else { return false };
    matches!(kind, Float | Double | Time | Timestamp | Timestamptz | TimestampNs | TimestamptzNs)
}

/// Takes segments in ascending order of their numbers.
#[derive(Default)]
pub(crate) struct ColumnBuilder {
    is_list: bool,
    segments: Vec<(Extent, Detail)>,
    values: BTreeMap<Key, Vec<u32>>,
    hashes: Vec<Hashed>,
    /// An estimate of what the segments that were added alone take.
    pub memory_bytes: u64,
}

impl ColumnBuilder {
    pub fn add_segment(&mut self, segment: u32, column: ColumnSummary) {
        self.is_list |= column.is_list;
        self.memory_bytes += column.memory_bytes;
        self.add_bounds(segment, (column.extent, column.detail));
        column.values.into_iter().for_each(|key| self.values.entry(key).or_default().push(segment));
        self.hashes.extend(column.hashes.into_iter().map(|hash| Hashed::new(hash, segment)));
    }

    /// Adds those segments of another run that have new `numbers`.
    pub fn add_run(
        &mut self,
        reads: &Reads,
        body: ObjectId,
        column: &ColumnOutline,
        numbers: &[Option<u32>],
    ) -> Result<()> {
        if column.values.rows() as usize != numbers.len() {
            return Err(Error::corrupt("a run's values miscount its segments"));
        }
        self.is_list |= column.is_list;
        for (number, bounds) in numbers.iter().zip(&column.segments) {
            number.inspect(|&segment| self.add_bounds(segment, bounds.clone()));
        }
        let renumbered = |old: u32| numbers.get(old as usize).copied().flatten();
        column.values.for_each_key(reads, body, |key, segments| {
            let holders = self.values.entry(key.into_owned()).or_default();
            holders.extend(segments.iter().copied().filter_map(renumbered));
        })?;
        column.hashes.for_each(reads, body, |key| {
            self.hashes.extend(renumbered(key.segment()).map(|segment| key.in_segment(segment)));
        })
    }

    fn add_bounds(&mut self, segment: u32, bounds: (Extent, Detail)) {
        self.fill_to(segment);
        self.segments.push(bounds);
    }

    /// A segment that lacks the column is null in every row.
    fn fill_to(&mut self, segments: u32) {
        self.segments.resize(segments as usize, (Extent::NULL, Detail::None));
    }

    pub fn write_hashes(&mut self, segments: u32, out: &mut ObjectWriter) -> Hashes {
        Hashes::write(std::mem::take(&mut self.hashes), segments, out)
    }

    pub fn finish(
        mut self,
        segments: u32,
        hashes: Hashes,
        out: &mut ObjectWriter,
    ) -> ColumnOutline {
        self.fill_to(segments);
        let held = self.values.iter().filter(|(_, holders)| !holders.is_empty());
        let values = FilterPart::of_postings(segments, held.map(|(key, it)| (key, &it[..])), out);
        ColumnOutline { is_list: self.is_list, segments: self.segments, values, hashes }
    }
}
