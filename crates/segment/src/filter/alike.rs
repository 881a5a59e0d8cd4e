//! Goes through a column in sets of rows for which an expression has one value.

use std::ops::Range;

use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, all, go_on};

use super::bin::{ParsedBin, Posting, holds_any};
use super::expression::Expression;
use super::key::{Key, KeyRef};
use super::part::{Bin, BinRange, FilterPart};
use super::slices::Band;
use crate::{RowBits, RowSet};

/// Rows or keys are few if they are no more than one for so many of a segment's rows.
pub(super) const FEW_FROM_ONE_IN: u32 = 16;
/// The slices tell where rows lie if that may save reading so many bytes, and so many for each row.
const SLICED_FROM_BYTES: u64 = 1 << 20;
const SLICED_FROM_BYTES_A_ROW: u64 = 64;

/// The rows whose values are wanted.
pub(super) enum Sought<'a> {
    All,
    Among(&'a RowSet, RowBits),
}

/// Rows that have one value. Others may have it too.
pub(super) enum Alike<'a> {
    Set(RowSet),
    Posting(Posting<'a>),
    /// Those of a posting that are sought.
    Some(Posting<'a>, &'a RowBits),
}

impl Alike<'_> {
    #[inline]
    pub fn for_each(self, rows: u32, mut visit: impl FnMut(u32)) -> Result<()> {
        match self {
            Self::Set(set) => set.iter().for_each(visit),
            Self::Posting(posting) => posting.for_each(rows, visit)?,
            Self::Some(posting, sought) => posting.for_each(rows, |row| {
                if sought.contains(row) {
                    visit(row);
                }
            })?,
        }
        Ok(())
    }
}

impl FilterPart {
    /// Whether these `rows` are so few that their values should be found without those of all others.
    pub(super) fn are_few(&self, rows: &RowSet) -> bool {
        rows.len() <= self.rows / FEW_FROM_ONE_IN
    }

    /// Just the rows `among` these.
    pub(super) fn sought<'a>(&self, among: &'a RowSet) -> Sought<'a> {
        Sought::Among(among, RowBits::of(among, self.rows))
    }

    /// Visits the `sought` rows in which `expression`, which is of this column, is not null, for as long as
    /// `visit` is true. Each set comes with a key that gives its value, in the order of those keys.
    /// Takes one wave, and one more for few rows of a large column.
    pub(super) fn for_each_alike(
        &self,
        reads: &Reads,
        object: ObjectId,
        (expression, sought): (&Expression, &Sought),
        mut visit: impl FnMut(KeyRef<'_>, Alike<'_>) -> Result<bool>,
    ) -> Result<()> {
        let (domain, is_of_map, mut goes_on) = (expression.domain(), expression.is_of_map(), true);
        let (stretches, bands) =
            (self.stretches(domain.as_set()), self.bands_of(reads, object, sought)?);
        all(self.runs(expression, &stretches).into_iter().map(|(value, bins)| {
            let is_sought = |bin: &Bin| bands.as_ref().is_none_or(|it| it.contains(&bin.band));
            if !goes_on || !self.bins[bins.clone()].iter().any(is_sought) {
                return Ok(());
            }
            let first = &self.bins[bins.start];
            go_on(first.block.len as usize)?;
            if value.is_none() {
                let payload = self.inlined.bytes(reads, object, first.block)?;
                if let Sought::Among(_, bits) = sought
                    && !holds_any(&payload, self.rows, bits)?
                {
                    return Ok(());
                }
                for (key, posting) in ParsedBin::parse(&payload, self.rows)?.iter() {
                    let alike = match sought {
                        _ if is_of_map && !domain.at(key).0 => continue,
                        Sought::All => Alike::Posting(posting),
                        Sought::Among(_, bits) if posting.meets(bits)? => {
                            Alike::Some(posting, bits)
                        }
                        Sought::Among(..) => continue,
                    };
                    goes_on &= visit(key, alike)?;
                }
                return Ok(());
            }
            let mut rows = match bins.len() {
                1 if first.alone => self.set(reads, object, first.block)?,
                _ => {
                    self.gather(reads, object, domain.as_set(), &[BinRange { bins, whole: true }])?
                }
            };
            if let Sought::Among(among, _) = sought {
                rows = rows.and(among);
            }
            goes_on = rows.is_empty() || visit(first.span.start.as_ref(), Alike::Set(rows))?;
            Ok(())
        }))
        .map(drop)
    }

    /// Whether asking the slices where the rows `among` these lie costs little beside reading all bins.
    pub(super) fn is_worth_slicing(&self, among: &RowSet) -> bool {
        let least_bytes = SLICED_FROM_BYTES.max(SLICED_FROM_BYTES_A_ROW * u64::from(among.len()));
        !self.slices.is_empty() && self.are_few(among) && self.key_bytes() >= least_bytes
    }

    /// The only bands that hold `sought` rows, if it pays to find them.
    fn bands_of(
        &self,
        reads: &Reads,
        object: ObjectId,
        sought: &Sought,
    ) -> Result<Option<Vec<Band>>> {
        Ok(match sought {
            Sought::Among(among, _) if self.is_worth_slicing(among) => {
                Some(self.slices(reads, object)?.first_bands(among, false, 0, usize::MAX))
            }
            _ => None,
        })
    }

    /// The bins of `stretches` in runs whose keys all give one value, as those of one day do. A bin
    /// whose keys may differ in value is a run of its own, without a value.
    fn runs(
        &self,
        expression: &Expression,
        stretches: &[BinRange],
    ) -> Vec<(Option<Key>, Range<usize>)> {
        let keeps_order = expression.keeps_order();
        let only_value = |bin: &Bin| {
            let first = || expression.value(bin.span.start.as_ref());
            match bin.span.end {
                _ if bin.alone => Some(first()),
                Key::Number(end) if keeps_order => Some(first())
                    .filter(|it| *it == expression.value(Key::Number(end.saturating_sub(1)))),
                _ => None,
            }
        };
        let bins = stretches.iter().flat_map(|stretch| stretch.bins.clone());
        let runs = bins.map(|index| (only_value(&self.bins[index]), index..index + 1));
        runs.coalesce(|run, next| match run.0.is_some() && run.0 == next.0 {
            true => Ok((run.0, run.1.start..next.1.end)),
            false => Err((run, next)),
        })
        .collect()
    }
}
