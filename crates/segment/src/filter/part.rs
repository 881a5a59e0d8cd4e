//! The index of one column in one segment, and the search for ranges of keys in it.

use std::hash::{Hash, Hasher};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Block, ObjectId, Reads, Result, all, go_on};
use serde::{Deserialize, Serialize};

use super::bin::{ParsedBin, for_each_posting};
use super::expression::{Expression, KeyTest};
use super::key::{Key, KeyRef};
use super::key_set::{KeySet, KeySetForm};
use super::predicate::Within;
use super::ranges::KeyRanges;
use super::slices::{Band, BitSlices};
use crate::inlined::Inlined;
use crate::{RowBits, RowSet};

const LABEL_KEYS: u32 = 64;
/// Fewer bands than this cost less to read than the slices do.
const SLICED_MIN_BANDS: usize = 6;

/// Locates the blocks of one column's index. They are adjacent, so that small ones are read as one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FilterPart {
    pub(super) rows: u32,
    /// A row may have any number of keys.
    pub(super) list: bool,
    /// How many distinct keys it has.
    pub(super) key_count: u32,
    pub(super) null_count: u32,
    /// Absent if no row is null, or all are.
    pub(super) nulls: Option<Block>,
    /// In the order of their keys.
    pub(super) bins: Vec<Bin>,
    /// Absent where reading the bins of a wide range costs little.
    pub(super) slices: Vec<Block>,
    pub(crate) inlined: Inlined,
    /// Those of a column of elements. A header lists them after it, under the same id.
    #[serde(skip)]
    pub(super) layers: Vec<FilterPart>,
}

/// Tells apart the parts of one segment. Those without a bin are null throughout, and so are alike.
impl Hash for FilterPart {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.inlined.home, self.bins.first().map(|bin| bin.block)).hash(state);
    }
}

/// One block of keys with their rows.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Bin {
    /// Holds all its keys, and overlaps no other bin's.
    pub span: Range<Key>,
    /// It has one key, the start of its span, and its block is a plain set of rows.
    pub alone: bool,
    /// Zero in a part without slices.
    pub band: Band,
    pub block: Block,
}

/// Neighbouring bins that a search needs.
pub(super) struct BinRange {
    pub bins: Range<usize>,
    /// All their keys match.
    pub whole: bool,
}

impl FilterPart {
    /// Whether every row is null, if the answer is the same for all rows.
    pub(super) fn is_null_throughout(&self) -> Option<bool> {
        self.nulls.is_none().then_some(self.null_count > 0)
    }

    /// Whether the column is a label, such as a model or a flag.
    pub(super) fn has_few_keys(&self) -> bool {
        self.key_count < LABEL_KEYS
    }

    /// Whether its keys are bytes, and not numbers.
    pub(super) fn has_texts(&self) -> bool {
        self.bins.first().is_some_and(|bin| matches!(bin.span.start, Key::Bytes(_)))
    }

    /// Where its bins lie, if no two rows have the same key.
    pub(crate) fn unique_bins(&self) -> Option<Range<u64>> {
        let range = self.bins.first()?.block.offset..self.bins.last()?.block.range().end;
        let is_unique = !self.list && self.key_count == self.rows.saturating_sub(self.null_count);
        (is_unique && !range.is_empty()).then_some(range)
    }

    /// The rows that are null.
    pub fn null_rows(&self, reads: &Reads, object: ObjectId) -> Result<RowSet> {
        match self.nulls {
            Some(block) => self.set(reads, object, block),
            None => Ok(RowSet::all(self.null_count.min(self.rows))),
        }
    }

    /// The rows of `among` in which `expression`, which is of this column, is null.
    pub(super) fn nulls_of(
        &self,
        reads: &Reads,
        object: ObjectId,
        expression: &Expression,
        among: &RowSet,
    ) -> Result<RowSet> {
        Ok(match expression.is_of_map() {
            true => among.and_not(&self.rows_among(reads, object, expression.domain().as_set())?),
            false => self.null_rows(reads, object)?.and(among),
        })
    }

    /// The bins that may hold any of `keys`.
    pub(super) fn stretches(&self, keys: KeySet) -> Vec<BinRange> {
        let mut seeker = match keys.0 {
            KeySetForm::Ranges(ranges) => return self.stretches_of_ranges(ranges),
            KeySetForm::List(list, _) => list.seeker(),
        };
        let holds_any = |bin: &Bin| {
            let first = seeker.first_from(bin.span.start.as_ref());
            first.is_some_and(|first| first < bin.span.end.as_ref())
        };
        let stretch = |index| BinRange { bins: index..index + 1, whole: false };
        self.bins.iter().positions(holds_any).map(stretch).collect()
    }

    /// It takes a step for each range or bin, whichever are fewer.
    fn stretches_of_ranges(&self, keys: &KeyRanges) -> Vec<BinRange> {
        let (mut stretches, mut start) = (Vec::<BinRange>::new(), 0);
        while let Some(bin) = self.bins.get(start) {
            let (inside, change) = keys.at(bin.span.start.as_ref());
            let alike = self.bins[start..]
                .partition_point(|bin| change.is_none_or(|change| bin.span.end <= *change));
            let (bins, whole) = (start..start + alike.max(1), alike > 0);
            start = bins.end;
            match stretches.last_mut() {
                _ if whole && !inside => {}
                Some(last) if last.whole == whole && last.bins.end == bins.start => {
                    last.bins.end = bins.end;
                }
                _ => stretches.push(BinRange { bins, whole }),
            }
        }
        stretches
    }

    /// Whether `stretches` hold every row that is not null.
    pub(super) fn is_all_but_nulls(&self, stretches: &[BinRange]) -> bool {
        matches!(stretches, [BinRange { bins, whole: true }] if bins.len() == self.bins.len())
            && !self.list
    }

    /// The rows that meet `within`, whose keys lie in `stretches`.
    pub(super) fn rows_within(
        &self,
        reads: &Reads,
        object: ObjectId,
        within: &Within,
        stretches: &[BinRange],
    ) -> Result<RowSet> {
        if let [stretch] = stretches
            && let [bin @ Bin { alone: true, .. }] = &self.bins[stretch.bins.clone()]
        {
            return self.set(reads, object, bin.block);
        }
        let rows =
            reads.memo((object, self, within), |reads, (object, part, Within { keys, .. })| {
                part.gather(reads, object, keys.as_set(), &part.stretches(keys.as_set()))
            });
        rows.map(Arc::unwrap_or_clone)
    }

    /// The rows that have any of `keys`. They are kept in memory.
    pub(super) fn rows_among(
        &self,
        reads: &Reads,
        object: ObjectId,
        keys: KeySet,
    ) -> Result<RowSet> {
        let rows = reads.memo((object, self, keys), |reads, (object, part, keys)| {
            part.gather(reads, object, keys, &part.stretches(keys))
        });
        rows.map(Arc::unwrap_or_clone)
    }

    /// The rows that meet `within` with a key that passes `test`.
    pub(super) fn rows_passing(
        &self,
        reads: &Reads,
        object: ObjectId,
        within: &Within,
        test: &KeyTest,
    ) -> Result<RowSet> {
        let rows =
            reads.memo((object, self, within, test), |reads, (object, part, within, test)| {
                let passes =
                    |key: KeyRef<'_>| Result::Ok(within.keys.at(key).0 && test.passes(key)?);
                let (stretches, mut bits) =
                    (part.stretches(within.keys.as_set()), RowBits::new(part.rows));
                all(stretches.into_iter().flat_map(|stretch| &part.bins[stretch.bins]).map(
                    |bin| {
                        go_on(bin.block.len as usize)?;
                        if !bin.alone {
                            let payload = part.inlined.bytes(reads, object, bin.block)?;
                            let entries = ParsedBin::parse(&payload, part.rows)?;
                            for (key, posting) in entries.iter() {
                                if passes(key)? {
                                    posting.add_to(&mut bits)?;
                                }
                            }
                        } else if passes(bin.span.start.as_ref())? {
                            bits.insert_set(&part.set(reads, object, bin.block)?);
                        }
                        Ok(())
                    },
                ))?;
                Ok(bits.finish())
            });
        rows.map(Arc::unwrap_or_clone)
    }

    /// The rows of the keys in `stretches` that are among `keys`.
    pub(super) fn gather(
        &self,
        reads: &Reads,
        object: ObjectId,
        keys: KeySet,
        stretches: &[BinRange],
    ) -> Result<RowSet> {
        if let [stretch] = stretches
            && let [bin @ Bin { alone: false, .. }] = &self.bins[stretch.bins.clone()]
        {
            let payload = self.inlined.bytes(reads, object, bin.block)?;
            let postings = ParsedBin::parse(&payload, self.rows)?.within(keys);
            // One key is not worth a bitmap of the whole segment.
            if postings.len() <= 1 {
                return postings.first().map_or(Ok(RowSet::empty()), |it| it.to_set(self.rows));
            }
            let mut bits = RowBits::new(self.rows);
            postings.iter().try_for_each(|posting| posting.add_to(&mut bits))?;
            return Ok(bits.finish());
        }
        let mut bits = RowBits::new(self.rows);
        all(stretches.iter().map(|stretch| {
            let bands = self.sliced_bands(stretch);
            let sliced = bands.clone().map_or(Ok(()), |bands| {
                bits.insert_all(&self.slices(reads, object)?.rows_in(bands, self.rows));
                Ok(())
            });
            let is_sliced = |bin: &Bin| bands.as_ref().is_some_and(|all| all.contains(&bin.band));
            let others = self.bins[stretch.bins.clone()].iter().filter(|bin| !is_sliced(bin));
            let keys = (!stretch.whole).then_some(keys);
            all(others.map(|bin| self.add_bin(reads, object, bin, keys, &mut bits)).chain([sliced]))
        }))?;
        Ok(bits.finish())
    }

    /// The bands that lie wholly in `stretch`, if the slices are the cheaper way to their rows.
    fn sliced_bands(&self, stretch: &BinRange) -> Option<RangeInclusive<Band>> {
        let Range { start, end } = stretch.bins;
        let before = self.bins[..start].last().map_or(0, |bin| bin.band);
        let last = match self.bins.get(end) {
            Some(after) => after.band.checked_sub(1)?,
            None => self.bins.last()?.band,
        };
        let bands = before.checked_add(1)?..=last;
        (stretch.whole && bands.len() >= SLICED_MIN_BANDS).then_some(bands)
    }

    /// Adds the rows of those keys of `bin` that are among `keys`, or of all.
    fn add_bin(
        &self,
        reads: &Reads,
        object: ObjectId,
        bin: &Bin,
        keys: Option<KeySet>,
        bits: &mut RowBits,
    ) -> Result<()> {
        if bin.alone {
            bits.insert_set(&self.set(reads, object, bin.block)?);
            return Ok(());
        }
        let payload = self.inlined.bytes(reads, object, bin.block)?;
        let Some(keys) = keys else {
            return for_each_posting(&payload, self.rows, |posting| posting.add_to(bits)).map(drop);
        };
        let postings = ParsedBin::parse(&payload, self.rows)?.within(keys);
        postings.iter().try_for_each(|posting| posting.add_to(bits))
    }

    pub(super) fn slices(&self, reads: &Reads, object: ObjectId) -> Result<BitSlices> {
        all(self.slices.iter().map(|&block| self.set(reads, object, block))).map(BitSlices)
    }

    /// The rows in a block that is a plain set.
    pub(super) fn set(&self, reads: &Reads, object: ObjectId, block: Block) -> Result<RowSet> {
        let decode = |bytes: &[u8]| RowSet::decode(bytes, self.rows);
        self.inlined.decoded(reads, object, block, decode).map(Arc::unwrap_or_clone)
    }
}
