//! Adds up one measure over the groups of a segment, a word of rows at a time.

use std::sync::Arc;

use multiversion::multiversion;

use super::by_row::{ValueRuns, bits_of};
use super::distinct::DistinctRanks;
use super::float_sum::FloatSum;
use super::key::{Key, KeyRef, float_of_rank};
use super::numbers::Numbers;
use super::totals::{Fold, Total};
use crate::RowSet;

/// The numbers of a piece are asked of the memory so many pieces before they are added.
const PIECES_AHEAD: usize = 16;

/// Some rows of one word, all in one group.
#[derive(Clone, Copy)]
pub(super) struct GroupedRows {
    pub bits: u64,
    pub place: u32,
    pub group: u32,
}

/// One measure of one segment.
pub(super) struct Gauge {
    /// The only rows that it takes, unless it takes all that match.
    pub among: Option<RowSet>,
    /// The same as words, once they are needed.
    pub words: Option<Vec<u64>>,
    pub source: MeasureSource,
    /// By group. A text stands here as its rank.
    pub totals: Vec<Total>,
    /// In place of those, for distinct values.
    pub distinct: DistinctRanks,
}

pub(super) enum MeasureSource {
    Rows,
    Numbers(Fold, Arc<Numbers>),
    Bytes {
        is_least: bool,
        runs: Arc<ValueRuns>,
    },
    Distinct(Arc<ValueRuns>),
    /// Numbers that were looked up.
    Runs {
        runs: Arc<ValueRuns>,
        bytes_a_total: usize,
    },
    /// A column that the segment lacks.
    Nothing,
}

impl MeasureSource {
    pub fn of_runs(fold: Fold, runs: Arc<ValueRuns>) -> Self {
        let floats = (0..runs.ranks() as u32).filter_map(|rank| match runs.value(rank)? {
            Key::Number(number) => Some(float_of_rank(number)),
            Key::Bytes(_) => None,
        });
        let bytes_a_total =
            if fold == Fold::SumOfFloats { FloatSum::most_bytes(floats) } else { 0 };
        Self::Runs { runs, bytes_a_total }
    }
}

impl Gauge {
    pub fn new(among: Option<RowSet>, source: MeasureSource) -> Self {
        Self { among, words: None, source, totals: Vec::new(), distinct: DistinctRanks::default() }
    }

    /// Adds `pieces` of a segment of so many `rows`.
    pub fn add(&mut self, pieces: &[GroupedRows], rows: u32) {
        if let MeasureSource::Distinct(runs) = &self.source {
            return pieces
                .iter()
                .for_each(|it| self.distinct.add(runs, it.group, (it.place, it.bits)));
        }
        self.make_words(rows);
        add_pieces(&self.source, pieces, self.words.as_deref(), &mut self.totals);
    }

    /// The most memory that one of its totals takes beside its own size.
    pub fn bytes_a_total(&self) -> usize {
        match &self.source {
            MeasureSource::Numbers(Fold::SumOfFloats, numbers) => numbers.float_sum_bytes(),
            MeasureSource::Runs { bytes_a_total, .. } => *bytes_a_total,
            MeasureSource::Distinct(_) => size_of::<super::distinct::Distinct>(),
            _ => 0,
        }
    }

    /// The length of the texts that [`Self::into_totals`] copies.
    pub fn text_bytes(&self) -> usize {
        let MeasureSource::Bytes { runs, .. } = &self.source else { return 0 };
        self.totals.iter().filter_map(|total| text_of(total, runs)).map(|it| it.bytes().len()).sum()
    }

    pub fn into_totals(mut self) -> Vec<Total> {
        if let MeasureSource::Distinct(runs) = &self.source {
            for (group, value) in self.distinct.into_values(runs) {
                if let Total::Distinct(values) = &mut self.totals[group] {
                    values.add(value);
                }
            }
        }
        if let MeasureSource::Bytes { is_least, runs } = &self.source {
            for total in &mut self.totals {
                let text = text_of(total, runs).map(KeyRef::owned);
                *total = if *is_least { Total::Least(text) } else { Total::Greatest(text) };
            }
        }
        self.totals
    }

    pub fn make_words(&mut self, rows: u32) {
        if self.words.is_none() {
            self.words = self.among.as_ref().map(|among| among.to_words(rows));
        }
    }
}

/// The value whose rank a `total` holds.
fn text_of<'a>(total: &Total, runs: &'a ValueRuns) -> Option<KeyRef<'a>> {
    match total {
        Total::Least(Some(Key::Number(rank))) | Total::Greatest(Some(Key::Number(rank))) => {
            runs.value(*rank as u32)
        }
        _ => None,
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+popcnt"))]
fn add_pieces(
    source: &MeasureSource,
    pieces: &[GroupedRows],
    among: Option<&[u64]>,
    totals: &mut [Total],
) {
    let taken =
        |it: &GroupedRows| among.map_or(it.bits, |among| it.bits & among[it.place as usize]);
    match source {
        MeasureSource::Rows => {
            for piece in pieces {
                if let Total::Sum(Some(count)) = &mut totals[piece.group as usize] {
                    *count += i128::from(taken(piece).count_ones());
                }
            }
        }
        MeasureSource::Numbers(fold, numbers) => {
            let folder = numbers.folder(*fold);
            for (at, piece) in pieces.iter().enumerate() {
                if let Some(later) = pieces.get(at + PIECES_AHEAD) {
                    folder.prefetch(later.place, later.bits);
                }
                folder.add(piece.place, taken(piece), &mut totals[piece.group as usize]);
            }
        }
        MeasureSource::Bytes { is_least, runs } => {
            let value =
                |rank: Option<u32>| rank.filter(|it| *it > 0).map(|it| Key::Number(it.into()));
            for piece in pieces {
                let ranks = bits_of(taken(piece)).map(|bit| runs.rank_at(piece.place, bit));
                totals[piece.group as usize] += match is_least {
                    true => Total::Least(value(ranks.min())),
                    false => Total::Greatest(value(ranks.max())),
                };
            }
        }
        MeasureSource::Runs { runs, .. } => {
            for piece in pieces {
                for (rank, rows) in runs.runs_in(piece.place, taken(piece)) {
                    if let Some(value) = runs.value(rank) {
                        totals[piece.group as usize].add_equal_rows(value.owned(), rows.into());
                    }
                }
            }
        }
        MeasureSource::Distinct(_) | MeasureSource::Nothing => {}
    }
}
