//! What a full scan finds for one query, gathered batch by batch.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::Case;
use super::rows::TableRows;
use crate::mix::{LIMIT, MixQuery};

/// A row's file and position. Ties are ranked in this order.
pub type FilePosition = (Arc<str>, u64);

/// All that a row's score depends on, apart from the snapshot's statistics.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Basis {
    /// The bits of a distance, and the row's episode if only the nearest row of each counts.
    Distance(u64, Option<i64>),
    /// The length of the notes, and how often each scored word occurs in them.
    Words { length: usize, frequencies: Vec<usize> },
}

impl Basis {
    /// What no two hits may share.
    pub fn group(&self) -> Option<i64> {
        match self {
            Self::Distance(_, episode) => *episode,
            Self::Words { .. } => None,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TrueRow {
    pub address: FilePosition,
    pub frame_id: i64,
    pub basis: Basis,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Truth {
    /// The rows that may be among the best.
    contenders: Vec<TrueRow>,
    /// How many the last pruning left.
    kept: usize,
    /// Those of the service's hits that are live and match, with their fields.
    hits: Vec<(FilePosition, Basis, Value)>,
    /// BM25's statistics.
    live_rows: usize,
    live_tokens: usize,
    rows_with_word: HashMap<usize, usize>,
}

impl Truth {
    /// Scans the rows that start at `start`. None beyond the `farthest` distance is a contender.
    pub fn of_batch(
        case: &Case,
        rows: &mut TableRows,
        start: &FilePosition,
        live: &BooleanBuffer,
        farthest: f64,
    ) -> Self {
        let mut truth = Self::default();
        let matching = &rows.matching(&case.query) & live;
        let words = case.query.scored_words();
        if !words.is_empty() {
            truth.live_rows = live.count_set_bits();
            truth.live_tokens = live.set_indices().map(|row| rows.tokens[row].len()).sum();
            let rows_with = |word| (&rows.holding(&[word]) & live).count_set_bits();
            truth.rows_with_word = words.iter().copied().map(rows_with).enumerate().collect();
        }
        let target = case.query.vector.as_ref().map(|target| &target.values[..]);
        let basis = |row: usize| match target {
            Some(target) => {
                let episode = case.query.is_one_an_episode.then(|| rows.episode_id(row));
                Basis::Distance(rows.distance(target, row).to_bits(), episode)
            }
            None => {
                let tokens = &rows.tokens[row];
                let frequency = |word| tokens.iter().filter(|token| *token == word).count();
                let length = if words.is_empty() { 0 } else { tokens.len() };
                Basis::Words { length, frequencies: words.iter().map(frequency).collect() }
            }
        };
        let address = |row: usize| (start.0.clone(), start.1 + row as u64);
        let near = match target {
            Some(target) => rows.near(target, &matching, farthest),
            None => matching.set_indices().collect(),
        };
        let mut found: Vec<_> = near.into_iter().map(|row| (basis(row), row)).collect();
        keep_contenders(&mut found, |(basis, _)| basis);
        let describe =
            |(basis, row)| TrueRow { address: address(row), frame_id: rows.frame_id(row), basis };
        truth.contenders = found.into_iter().map(describe).collect();
        for hit in case.hits.iter().filter(|hit| *hit.file == *start.0) {
            let row = hit.position.wrapping_sub(start.1) as usize;
            if row < matching.len() && matching.value(row) {
                truth.hits.push((address(row), basis(row), rows.fields(row)));
            }
        }
        truth
    }

    /// A distance within which enough rows have been found already.
    pub fn farthest(&self) -> f64 {
        let distance = |row: &TrueRow| match row.basis {
            Basis::Distance(bits, None) => f64::from_bits(bits),
            _ => f64::INFINITY,
        };
        let enough = self.contenders.get(..LIMIT);
        enough.map_or(f64::INFINITY, |rows| rows.iter().map(distance).fold(f64::MIN, f64::max))
    }

    pub fn merge(&mut self, other: Self) {
        self.hits.extend(other.hits);
        self.live_rows += other.live_rows;
        self.live_tokens += other.live_tokens;
        for (word, rows) in other.rows_with_word {
            *self.rows_with_word.entry(word).or_default() += rows;
        }
        self.contenders.extend(other.contenders);
        // Pruning at each doubling keeps the cost in proportion.
        if self.contenders.len() > 2 * self.kept {
            self.contenders.sort_by(|a, b| a.address.cmp(&b.address));
            keep_contenders(&mut self.contenders, |row| &row.basis);
            self.kept = self.contenders.len();
        }
    }

    /// The row of one of the service's hits, if it is live and matches.
    pub fn hit(&self, address: &FilePosition) -> Option<(&Basis, &Value)> {
        let (_, basis, fields) = self.hits.iter().find(|hit| hit.0 == *address)?;
        Some((basis, fields))
    }

    /// The distance, or BM25, which is 0 for a query without words.
    pub fn score(&self, basis: &Basis) -> f64 {
        let (length, frequencies) = match basis {
            Basis::Distance(bits, _) => return f64::from_bits(*bits),
            Basis::Words { length, frequencies } => (*length as f64, frequencies),
        };
        let rows = self.live_rows as f64;
        let saturation = 1.2 * (0.25 + 0.75 * length / (self.live_tokens as f64 / rows));
        let term = |(word, frequency): (usize, &usize)| {
            let (rows_with, frequency) = (self.rows_with_word[&word] as f64, *frequency as f64);
            let rarity = (1.0 + (rows - rows_with + 0.5) / (rows_with + 0.5)).ln();
            rarity * frequency * 2.2 / (frequency + saturation)
        };
        frequencies.iter().enumerate().map(term).sum()
    }

    /// The right answer.
    pub fn best(&self, query: &MixQuery) -> Vec<&TrueRow> {
        let sign = if query.vector.is_some() { 1.0 } else { -1.0 };
        let rank = |row: &TrueRow| sign * self.score(&row.basis);
        let mut best = Vec::from_iter(&self.contenders);
        best.sort_by(|a, b| rank(a).total_cmp(&rank(b)).then_with(|| a.address.cmp(&b.address)));
        keep_first_of_groups(&mut best, |row| &row.basis);
        best.truncate(LIMIT);
        best
    }
}

fn keep_first_of_groups<T>(rows: &mut Vec<T>, basis: fn(&T) -> &Basis) {
    let mut seen = HashSet::default();
    rows.retain(|row| basis(row).group().is_none_or(|group| seen.insert(group)));
}

/// Of rows in address order, keeps the nearest. BM25 is not known before the scan ends, so
/// without a vector it keeps the first rows of each basis.
fn keep_contenders<T>(rows: &mut Vec<T>, basis: fn(&T) -> &Basis) {
    let distance = |row: &T| match basis(row) {
        Basis::Distance(bits, _) => Some(f64::from_bits(*bits)),
        Basis::Words { .. } => None,
    };
    if rows.len() <= LIMIT {
        return;
    }
    if distance(&rows[0]).is_some() {
        let nearer =
            |a: &T, b: &T| distance(a).partial_cmp(&distance(b)).expect("finite distances");
        if basis(&rows[0]).group().is_some() {
            rows.sort_by(nearer);
            keep_first_of_groups(rows, basis);
        } else {
            rows.select_nth_unstable_by(LIMIT, nearer);
        }
        return rows.truncate(LIMIT);
    }
    let mut kept: HashMap<Basis, usize> = HashMap::default();
    rows.retain(|row| {
        let count = kept.entry(basis(row).clone()).or_default();
        *count += 1;
        *count <= LIMIT
    });
}
