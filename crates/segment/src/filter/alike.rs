//! Goes through a column in sets of rows for which an expression has one value.

use std::ops::Range;

use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, all, go_on};

use super::bin::{ParsedBin, Posting};
use super::expression::Expression;
use super::key::{Key, KeyRef};
use super::part::{Bin, BinRange, FilterPart};
use crate::RowSet;

/// Rows that have one value. Others may have it too.
pub(super) enum Alike<'a> {
    Set(RowSet),
    Posting(Posting<'a>),
}

impl Alike<'_> {
    #[inline]
    pub fn for_each(self, rows: u32, visit: impl FnMut(u32)) -> Result<()> {
        match self {
            Self::Set(set) => set.iter().for_each(visit),
            Self::Posting(posting) => posting.for_each(rows, visit)?,
        }
        Ok(())
    }
}

impl FilterPart {
    /// Visits the rows in which `expression`, which is of this column, is not null, for as long as
    /// `visit` is true. Each set comes with a key that gives its value, in the order of those keys.
    /// Takes one wave.
    pub(super) fn for_each_alike(
        &self,
        reads: &Reads,
        object: ObjectId,
        expression: &Expression,
        mut visit: impl FnMut(KeyRef<'_>, Alike<'_>) -> Result<bool>,
    ) -> Result<()> {
        let (domain, is_of_map, mut goes_on) = (expression.domain(), expression.is_of_map(), true);
        let stretches = self.stretches(domain.as_set());
        all(self.runs(expression, &stretches).into_iter().map(|(value, bins)| {
            let first = &self.bins[bins.start];
            go_on(first.block.len as usize)?;
            if !goes_on {
                return Ok(());
            }
            if value.is_none() {
                let payload = self.inlined.bytes(reads, object, first.block)?;
                for (key, posting) in ParsedBin::parse(&payload, self.rows)?.iter() {
                    if !is_of_map || domain.at(key).0 {
                        goes_on &= visit(key, Alike::Posting(posting))?;
                    }
                }
                return Ok(());
            }
            let rows = match bins.len() {
                1 if first.alone => self.set(reads, object, first.block)?,
                _ => {
                    self.gather(reads, object, domain.as_set(), &[BinRange { bins, whole: true }])?
                }
            };
            goes_on = visit(first.span.start.as_ref(), Alike::Set(rows))?;
            Ok(())
        }))
        .map(drop)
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
}
