//! Goes from rows to their values, for sorting and grouping.

use std::sync::Arc;

use itertools::{Either, Itertools};
use lakepin_blocks::{Error, ObjectId, Reads, Result, Weight, all, heap};

use super::alike::FEW_FROM_ONE_IN;
use super::bin::{ParsedBin, Posting, holds_any};
use super::key::{Key, KeyRef};
use super::part::{Bin, FilterPart};
use crate::{RowBits, RowSet};

/// How many bins a walk in order tries before it turns to the slices.
const FIRST_BINS: usize = 2;
/// Bins are few if they are no more than one in so many.
const FEW_BINS_FROM_ONE_IN: usize = 4;

/// The rows that have one key, or that are null.
type KeyTie = (Option<Key>, RowSet);

impl FilterPart {
    /// The first `at_least` rows of `among` in the order of their keys, with nulls last, in whole
    /// groups of equal keys. Starts at the key `from`, inclusive. Takes two waves at most.
    pub fn in_order(
        &self,
        reads: &Reads,
        object: ObjectId,
        among: &RowSet,
        descending: bool,
        from: Option<&Option<Key>>,
        at_least: usize,
    ) -> Result<Vec<KeyTie>> {
        self.in_order_while(reads, object, among, (descending, from), at_least, &|_, _| true)
    }

    /// The same, but it also ends with the first tie for which `goes_on` is false. That may be shown
    /// the first few ties twice.
    pub fn in_order_while(
        &self,
        reads: &Reads,
        object: ObjectId,
        among: &RowSet,
        (descending, from): (bool, Option<&Option<Key>>),
        at_least: usize,
        goes_on: &dyn Fn(&Key, &RowSet) -> bool,
    ) -> Result<Vec<KeyTie>> {
        if among.is_empty() || at_least == 0 {
            return Ok(Vec::new());
        }
        let walk = Walk { descending, from: from.and_then(Option::as_ref), at_least, goes_on };
        let bins = match from {
            Some(None) => &[],
            _ => walk.bins_ahead(&self.bins),
        };
        let nulls = self.null_rows(reads, object);
        let bins = walk.ordered(bins.iter()).collect_vec();
        let (mut ties, found) = self.walk_far(reads, object, among, bins, &walk)?;
        if found < at_least {
            let nulls = nulls?.and(among);
            ties.extend((!nulls.is_empty()).then_some((None, nulls)));
        }
        Ok(ties)
    }

    /// The rows of `among` whose keys are numbers, ascending and with those keys. Absent unless the column has many
    /// keys and the rows lie in few of its bins, as one episode's times do. To have all rows' keys at hand would
    /// then cost far more, in time or in memory.
    pub(super) fn numbers_of_few(
        &self,
        reads: &Reads,
        object: ObjectId,
        among: &RowSet,
    ) -> Result<Option<Vec<(u32, i128)>>> {
        let few = self.rows / FEW_FROM_ONE_IN;
        if self.slices.is_empty() || self.key_count <= few || among.len() > few {
            return Ok(None);
        }
        let bands = self.slices(reads, object)?.first_bands(among, false, 0, usize::MAX);
        let bins = self.bins.iter().filter(|bin| bands.contains(&bin.band)).collect_vec();
        if bins.len() > self.bins.len() / FEW_BINS_FROM_ONE_IN {
            return Ok(None);
        }
        let walk =
            Walk { descending: false, from: None, at_least: usize::MAX, goes_on: &|_, _| true };
        let mut numbers = Vec::new();
        for (key, rows) in self.walk(reads, object, among, &bins, &walk)?.0 {
            if let Some(Key::Number(number)) = key {
                numbers.extend(rows.iter().map(|row| (row, number)));
            }
        }
        numbers.sort_unstable();
        Ok(Some(numbers))
    }

    /// Like [`FilterPart::walk`]. If the first bins do not suffice, the slices rule out the bands
    /// without a row of `among`, which are most when it is small or follows this column.
    fn walk_far(
        &self,
        reads: &Reads,
        object: ObjectId,
        among: &RowSet,
        mut bins: Vec<&Bin>,
        walk: &Walk<'_>,
    ) -> Result<(Vec<KeyTie>, usize)> {
        if !self.slices.is_empty() && bins.len() > FIRST_BINS {
            let hint_slices = |_: &Error| {
                self.slices.iter().for_each(|&one| self.inlined.hint(reads, object, one))
            };
            let first = self.walk(reads, object, among, &bins[..FIRST_BINS], walk);
            let (ties, found) = first.inspect_err(hint_slices)?;
            if found >= walk.at_least {
                return Ok((ties, found));
            }
            let slices = self.slices(reads, object)?;
            let bands = slices.first_bands(among, walk.descending, bins[0].band, walk.at_least);
            bins.retain(|bin| bands.contains(&bin.band));
        }
        self.walk(reads, object, among, &bins, walk)
    }

    /// The ties in `bins` until there are enough rows, and how many rows they count for.
    fn walk(
        &self,
        reads: &Reads,
        object: ObjectId,
        among: &RowSet,
        bins: &[&Bin],
        walk: &Walk<'_>,
    ) -> Result<(Vec<KeyTie>, usize)> {
        let (mut ties, mut found, mut bits) = (Vec::new(), 0, None);
        let mut add = |key: KeyRef<'_>, rows: RowSet| {
            if !rows.is_empty() {
                let key = key.owned();
                found +=
                    if (walk.goes_on)(&key, &rows) { rows.len() as usize } else { walk.at_least };
                ties.push((Some(key), rows));
            }
            found >= walk.at_least
        };
        let mut add_bin = |bin: &Bin| {
            if bin.alone {
                let rows = self.set(reads, object, bin.block)?;
                return Ok(add(bin.span.start.as_ref(), rows.and(among)));
            }
            let payload = self.inlined.bytes(reads, object, bin.block)?;
            let bits = bits.get_or_insert_with(|| RowBits::of(among, self.rows));
            if !holds_any(&payload, self.rows, bits)? {
                return Ok(false);
            }
            for (key, posting) in walk.ordered(ParsedBin::parse(&payload, self.rows)?.iter()) {
                if walk.is_ahead(key) && posting.meets(bits)? {
                    let mut rows = Vec::new();
                    posting.for_each(self.rows, |row| rows.push(row))?;
                    rows.retain(|&row| bits.contains(row));
                    if add(key, RowSet::from_sorted(rows)) {
                        return Ok(true);
                    }
                }
            }
            Ok(false)
        };
        let hint_all =
            |_: &Error| bins.iter().for_each(|bin| self.inlined.hint(reads, object, bin.block));
        for bin in bins {
            if add_bin(bin).inspect_err(hint_all)? {
                break;
            }
        }
        Ok((ties, found))
    }

    /// Each row's group. Takes one wave, and is kept in memory.
    pub fn column(&self, reads: &Reads, object: ObjectId) -> Result<Arc<KeyColumn>> {
        reads.memo((object, self), |reads, (object, part)| {
            let (mut groups, mut ranks) =
                (vec![KeyColumn::NULL_GROUP], heap::filled(0, part.rows as usize)?);
            heap::reserve(&mut groups, part.key_count.min(part.rows) as usize)?;
            let mut add = |key: KeyRef<'_>, posting: Posting<'_>| {
                let rank = groups.len() as u32;
                groups.push(key.digest());
                posting.for_each(part.rows, |row| ranks[row as usize] = rank)
            };
            all(part.bins.iter().map(|bin| {
                let payload = part.inlined.bytes(reads, object, bin.block)?;
                if bin.alone {
                    return add(bin.span.start.as_ref(), Posting::Encoded(&payload));
                }
                let entries = ParsedBin::parse(&payload, part.rows)?;
                entries.iter().try_for_each(|(key, posting)| add(key, posting))
            }))?;
            let narrow = ranks.iter().map(|&rank| u16::try_from(rank)).try_collect();
            Ok(KeyColumn { groups, ranks: narrow.map_or(Either::Right(ranks), Either::Left) })
        })
    }
}

/// A walk through a column's keys in order.
struct Walk<'a> {
    descending: bool,
    from: Option<&'a Key>,
    at_least: usize,
    goes_on: &'a dyn Fn(&Key, &RowSet) -> bool,
}

impl Walk<'_> {
    fn ordered<I: DoubleEndedIterator>(
        &self,
        ascending: I,
    ) -> impl Iterator<Item = I::Item> + use<I> {
        if self.descending { Either::Left(ascending.rev()) } else { Either::Right(ascending) }
    }

    fn is_ahead(&self, key: KeyRef<'_>) -> bool {
        let from = self.from.map(Key::as_ref);
        from.is_none_or(|from| if self.descending { key <= from } else { key >= from })
    }

    fn bins_ahead<'b>(&self, bins: &'b [Bin]) -> &'b [Bin] {
        match self.from {
            None => bins,
            Some(from) if self.descending => {
                &bins[..bins.partition_point(|bin| bin.span.start <= *from)]
            }
            Some(from) => &bins[bins.partition_point(|bin| bin.span.end <= *from)..],
        }
    }
}

/// Tells which rows have equal keys, also across segments.
pub struct KeyColumn {
    /// That of null, then that of each key.
    groups: Vec<u64>,
    /// Each row's place in `groups`.
    ranks: Either<Vec<u16>, Vec<u32>>,
}

impl KeyColumn {
    /// What [`KeyColumn::group`] gives for null.
    pub const NULL_GROUP: u64 = 0;

    /// That of a field that a segment lacks.
    pub fn all_null() -> Self {
        Self { groups: vec![Self::NULL_GROUP], ranks: Either::Left(Vec::new()) }
    }

    /// A hash of the key of `row`.
    #[inline]
    pub fn group(&self, row: u32) -> u64 {
        self.groups[self.rank(row)]
    }

    /// Makes `groups` those of the rows from `first` on.
    #[inline(always)]
    pub(super) fn fill_groups(&self, first: u32, groups: &mut [u64]) {
        #[inline(always)]
        fn fill<R: Copy + Into<u32>>(ranks: Option<&[R]>, by_rank: &[u64], groups: &mut [u64]) {
            for (group, &rank) in groups.iter_mut().zip(ranks.unwrap_or_default()) {
                *group = by_rank[rank.into() as usize];
            }
        }
        groups.fill(Self::NULL_GROUP);
        match &self.ranks {
            Either::Left(ranks) => fill(ranks.get(first as usize..), &self.groups, groups),
            Either::Right(ranks) => fill(ranks.get(first as usize..), &self.groups, groups),
        }
    }

    /// The rows of `among` whose group is `wanted`.
    pub fn rows_of(&self, among: &RowSet, wanted: impl Fn(u64) -> bool) -> RowSet {
        let wanted = self.groups.iter().map(|group| wanted(*group)).collect_vec();
        RowSet::from_sorted(among.iter().filter(|row| wanted[self.rank(*row)]))
    }

    /// The distinct groups of `rows`.
    pub fn groups_of(&self, rows: &RowSet) -> impl Iterator<Item = u64> + use<> {
        let mut ranks = RowBits::new(self.groups.len() as u32);
        rows.iter().for_each(|row| ranks.insert(self.rank(row) as u32));
        ranks.finish().iter().map(|rank| self.groups[rank as usize]).collect_vec().into_iter()
    }

    /// How many ranks there are.
    pub fn ranks(&self) -> usize {
        self.groups.len()
    }

    /// Where the key of `row` stands among the column's keys, from 1. Null has rank 0.
    #[inline]
    pub fn rank(&self, row: u32) -> usize {
        let rank = match &self.ranks {
            Either::Left(ranks) => ranks.get(row as usize).map(|&rank| usize::from(rank)),
            Either::Right(ranks) => ranks.get(row as usize).map(|&rank| rank as usize),
        };
        rank.unwrap_or(0)
    }
}

impl Weight for KeyColumn {
    fn weight(&self) -> usize {
        self.groups.weight() + self.ranks.as_ref().either(Vec::weight, Vec::weight)
    }
}
