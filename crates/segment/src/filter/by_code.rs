//! Adds up groups row by row, for rows whose neighbours belong to other groups.
//!
//! A row's *code* has the ranks of its values as digits. The codes of a word of rows are worked out at
//! once, and each measure has a total for every code, whether or not any row has it.

use itertools::izip;
use multiversion::multiversion;

use super::by_row::{ValueRuns, Word, bits_of};
use super::measuring::{Gauge, MeasureSource};
use super::totals::Total;

/// The totals so far.
pub(super) struct ByCode<'a> {
    by: &'a [&'a ValueRuns],
    rows: Vec<u32>,
    /// One for each gauge.
    measured: Vec<CodeTotals>,
    /// Those of the words at hand.
    codes: Vec<Word<u32>>,
}

enum CodeTotals {
    AllRows,
    Counts(Vec<u32>),
    Totals(Vec<Total>),
}

impl<'a> ByCode<'a> {
    /// The most memory that it takes for so many `codes` and these `gauges`.
    pub fn bytes_for(codes: usize, gauges: &[Gauge]) -> usize {
        let totals = gauges.iter().map(|gauge| size_of::<Total>() + gauge.bytes_a_total());
        codes * (size_of::<u32>() + totals.sum::<usize>())
    }

    /// For a segment of so many `rows`. The `gauges` start from these `zeros`.
    pub fn new(by: &'a [&'a ValueRuns], gauges: &mut [Gauge], zeros: &[Total], rows: u32) -> Self {
        let codes = by.iter().map(|runs| runs.ranks()).product();
        let measured = izip!(gauges, zeros).map(|(gauge, zero)| {
            gauge.make_words(rows);
            match (&gauge.source, &gauge.among) {
                (MeasureSource::Rows, None) => CodeTotals::AllRows,
                (MeasureSource::Rows, Some(_)) => CodeTotals::Counts(vec![0; codes]),
                _ => CodeTotals::Totals(vec![zero.clone(); codes]),
            }
        });
        Self { by, rows: vec![0; codes], measured: measured.collect(), codes: Vec::new() }
    }

    /// Adds the rows of some `words`, each of which comes with its place.
    pub fn add(&mut self, words: &[(u32, u64)], gauges: &[Gauge]) {
        self.codes.resize(words.len(), [0; _]);
        write_codes(words, self.by, &mut self.codes);
        count(words, None, &self.codes, &mut self.rows);
        for (gauge, measured) in izip!(gauges, &mut self.measured) {
            let (among, codes) = (gauge.words.as_deref(), &self.codes);
            match measured {
                CodeTotals::AllRows => {}
                CodeTotals::Counts(counts) => count(words, among, codes, counts),
                CodeTotals::Totals(totals) => fold(&gauge.source, words, among, codes, totals),
            }
        }
    }

    /// The codes that any row has.
    pub fn found(&self) -> impl Iterator<Item = usize> {
        (0..self.rows.len()).filter(|&code| self.rows[code] > 0)
    }

    /// The ranks in a `code`, from the last to the first.
    pub fn ranks_backwards(&self, mut code: usize) -> impl Iterator<Item = u32> {
        self.by.iter().rev().map(move |runs| {
            let rank = code % runs.ranks();
            code /= runs.ranks();
            rank as u32
        })
    }

    /// Each gauge's total for a `code`.
    pub fn totals(&self, code: usize) -> impl Iterator<Item = Total> {
        self.measured.iter().map(move |measured| match measured {
            CodeTotals::AllRows => Total::Sum(Some(self.rows[code].into())),
            CodeTotals::Counts(counts) => Total::Sum(Some(counts[code].into())),
            CodeTotals::Totals(totals) => totals[code].clone(),
        })
    }
}

#[multiversion(targets("x86_64+avx512f+avx512bw+bmi1", "x86_64+avx2+bmi1"))]
fn write_codes(words: &[(u32, u64)], by: &[&ValueRuns], codes: &mut [Word<u32>]) {
    for (at, runs) in by.iter().enumerate() {
        // Nothing is left of the earlier words' codes.
        let base = if at == 0 { 0 } else { runs.ranks() as u32 };
        for (&(place, _), codes) in izip!(words, &mut *codes) {
            let ranks = runs.ranks_of_word(place);
            for (code, rank) in izip!(codes, &ranks) {
                *code = *code * base + rank;
            }
        }
    }
}

/// The rows of a word that are `among` those of a gauge.
#[inline(always)]
fn taken((place, word): (u32, u64), among: Option<&[u64]>) -> u64 {
    among.map_or(word, |among| word & among[place as usize])
}

#[multiversion(targets("x86_64+avx2+bmi1"))]
fn count(words: &[(u32, u64)], among: Option<&[u64]>, codes: &[Word<u32>], counts: &mut [u32]) {
    for (&word, codes) in izip!(words, codes) {
        for bit in bits_of(taken(word, among)) {
            counts[codes[bit as usize] as usize] += 1;
        }
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+popcnt"))]
fn fold(
    source: &MeasureSource,
    words: &[(u32, u64)],
    among: Option<&[u64]>,
    codes: &[Word<u32>],
    totals: &mut [Total],
) {
    let MeasureSource::Numbers(fold, numbers) = source else {
        return assert!(matches!(source, MeasureSource::Nothing), "bytes are measured in pieces");
    };
    let folder = numbers.folder(*fold);
    for (&word, codes) in izip!(words, codes) {
        folder.add_each(word.0, taken(word, among), codes, totals);
    }
}
