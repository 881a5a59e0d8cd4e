//! Splits the matching rows of one segment into groups, and measures each.
//!
//! Where the groups are few, each one's rows are an intersection of sets. Otherwise each word of rows
//! is cut where any value changes, which costs a step for each such piece however many groups there are.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, all, go_on};
use multiversion::multiversion;

use super::by_row::{Runs, Sets, WORD_ROWS};
use super::expression::Expression;
use super::key::{Key, KeyRef};
use super::measuring::{Gauge, Piece, Source};
use super::part::FilterPart;
use super::totals::{Grouping, Measure, Total, Totals};
use crate::RowSet;

/// A piece costs as much as intersecting this many words.
const WORDS_A_PIECE: usize = 24;
/// So many words are cut before their pieces are measured.
const WORDS_AT_ONCE: usize = 512;
/// Up to this many combinations of ranks are looked up in an array.
const MOST_DENSE_CODES: u128 = 1 << 20;

/// A segment's filter columns.
#[derive(Clone, Copy)]
pub struct FilterColumns<'a> {
    /// Gives their blocks.
    pub reads: &'a Reads,
    /// The segment's [`parts_id`](crate::Segment::parts_id).
    pub object: ObjectId,
    /// Its number of rows.
    pub rows: u32,
    /// A field without a part is null in every row.
    pub part_of: &'a dyn Fn(i32) -> Option<&'a FilterPart>,
}

/// What grouping may take.
pub struct Room<'a> {
    /// It stops soon after it has more groups.
    pub most_groups: usize,
    /// Whether it may hold so many bytes. It stops if not.
    pub covers: &'a mut dyn FnMut(usize) -> bool,
}

impl Grouping {
    /// Adds the rows `among` a segment's to `totals`, unless that outgrows its `room`. Takes two waves
    /// at most, and adds nothing before the last.
    pub fn add_rows(
        &self,
        columns: FilterColumns,
        among: &RowSet,
        totals: &mut Totals,
        room: Room,
    ) -> Result<()> {
        let FilterColumns { reads, object, rows, part_of } = columns;
        let parts = self.by.iter().enumerate();
        let parts = parts.filter_map(|(at, it)| Some((at, it, part_of(it.field)?))).collect_vec();
        let values =
            self.measures.iter().filter_map(|it| Some(it.bytes_for(part_of(it.field()?)?)));
        let mut held_bytes = totals.bytes() + values.sum::<usize>();
        if !(room.covers)(held_bytes) {
            return Ok(());
        }
        let gauges = all(self.measures.iter().map(|it| it.gauge(columns, among)));
        let sets = all(parts.iter().map(|(_, it, part)| part.sets_of(reads, object, it)))?;
        let are_few = are_few(&sets, among, rows, self.measures.len());
        let (mut by_sets, mut by_runs) = (Vec::new(), Vec::new());
        for (&(at, expression, part), sets) in parts.iter().zip(&sets) {
            match &**sets {
                Some(sets) if are_few || part.list && !expression.is_of_map() => {
                    by_sets.push((at, sets))
                }
                _ => {
                    held_bytes += part.bytes_for_runs();
                    if !(room.covers)(held_bytes) {
                        return Ok(());
                    }
                    by_runs.push(part.runs_of(reads, object, expression).map(|runs| (at, runs)));
                }
            }
        }
        by_sets.sort_by_key(|(_, sets)| sets.values.len());
        let (by_runs, gauges) = (all(by_runs)?, gauges?);
        let by_runs = by_runs.iter().map(|(at, runs)| (*at, &**runs)).collect_vec();
        let (key, zeros, keys) = (vec![None; self.by.len()], self.zeros(), Vec::new());
        let mut splitter = Splitter { rows, gauges, zeros, key, keys, groups: 0, room, held_bytes };
        splitter.split(among, &by_sets, &by_runs)?;
        let Splitter { gauges, keys, groups, .. } = splitter;
        let mut measured = gauges.into_iter().map(|it| it.totals.into_iter()).collect_vec();
        for group in 0..groups {
            let key = &keys[group * self.by.len()..][..self.by.len()];
            totals.add(key, measured.iter_mut().filter_map(Iterator::next));
        }
        Ok(())
    }
}

/// Whether each expression has `sets`, and intersecting all their combinations costs less than runs do.
fn are_few(sets: &[Arc<Option<Sets>>], among: &RowSet, rows: u32, measures: usize) -> bool {
    let Some(sets) = sets.iter().map(|it| it.as_ref().as_ref()).collect::<Option<Vec<_>>>() else {
        return false;
    };
    let (matching, words) = (among.len() as usize, rows.div_ceil(WORD_ROWS) as usize);
    let groups = sets.iter().map(|it| it.values.len()).fold(1, usize::saturating_mul);
    let pieces =
        matching.min(words + sets.iter().map(|it| it.runs.saturating_sub(words)).sum::<usize>());
    groups.saturating_mul(words.min(matching) * (1 + measures)) <= WORDS_A_PIECE * pieces
}

impl Measure {
    /// The column whose values it reads.
    fn field(&self) -> Option<i32> {
        match self {
            Self::Count(_) => None,
            Self::Numbers(_, of) | Self::Bytes { of, .. } => Some(of.field),
        }
    }

    /// The memory of the values of that column's `part`.
    fn bytes_for(&self, part: &FilterPart) -> usize {
        match self {
            Self::Numbers(..) => size_of::<i64>() * part.rows as usize,
            _ => part.bytes_for_runs(),
        }
    }

    fn gauge(&self, columns: FilterColumns, among: &RowSet) -> Result<Gauge> {
        let FilterColumns { reads, object, rows, part_of } = columns;
        let of_values = |of: &Expression, source: &dyn Fn(&FilterPart) -> Result<Source>| {
            let Some(part) = part_of(of.field) else {
                return Ok(Gauge::new(None, Source::Nothing));
            };
            let (nulls, source) = (part.nulls_of(reads, object, of, among), source(part));
            let known = Some(nulls?).filter(|it| !it.is_empty()).map(|nulls| among.and_not(&nulls));
            Ok(Gauge::new(known, source?))
        };
        match self {
            Self::Count(predicate) => {
                let passing = predicate.evaluate(reads, object, rows, part_of)?;
                Ok(Gauge::new((passing.len() < rows).then_some(passing), Source::Rows))
            }
            Self::Numbers(fold, of) => of_values(of, &|part| {
                Ok(Source::Numbers(*fold, part.numbers_of(reads, object, of)?))
            }),
            &Self::Bytes { is_least, ref of } => of_values(of, &|part| {
                Ok(Source::Bytes { is_least, runs: part.runs_of(reads, object, of)? })
            }),
        }
    }
}

/// Values by which rows are split, with their place in a group's key.
type BySets<'a> = (usize, &'a Sets);
type ByRuns<'a> = (usize, &'a Runs);

struct Splitter<'a, 'r> {
    rows: u32,
    gauges: Vec<Gauge>,
    zeros: Vec<Total>,
    /// The values that have been chosen so far.
    key: Vec<Option<KeyRef<'a>>>,
    /// Those of one group after those of another.
    keys: Vec<Option<KeyRef<'a>>>,
    groups: usize,
    room: Room<'r>,
    /// Beside the groups.
    held_bytes: usize,
}

impl<'a> Splitter<'a, '_> {
    fn split(
        &mut self,
        rows: &RowSet,
        by_sets: &[BySets<'a>],
        by_runs: &[ByRuns<'a>],
    ) -> Result<()> {
        let only_counts = self.gauges.iter().all(|gauge| matches!(gauge.source, Source::Rows));
        match by_sets {
            _ if rows.is_empty() => Ok(()),
            [] => self.split_by_runs(rows, by_runs),
            [last] if only_counts && by_runs.is_empty() => self.count_by(rows, *last),
            [(at, sets), others @ ..] => sets.values.iter().try_for_each(|(value, set)| {
                if !self.goes_on(rows)? {
                    return Ok(());
                }
                self.key[*at] = value.as_ref().map(Key::as_ref);
                self.split(&rows.and(set), others, by_runs)
            }),
        }
    }

    /// To count, it need not make each group's set.
    fn count_by(&mut self, rows: &RowSet, (at, sets): BySets<'a>) -> Result<()> {
        let passing = self.gauges.iter().map(|gauge| Some(rows.and(gauge.among.as_ref()?)));
        let passing = passing.collect_vec();
        for (value, set) in &sets.values {
            let all @ 1.. = (if self.goes_on(rows)? { rows.and_len(set) } else { 0 }) else {
                continue;
            };
            self.key[at] = value.as_ref().map(Key::as_ref);
            self.open_group();
            for (gauge, passing) in self.gauges.iter_mut().zip(&passing) {
                let count = passing.as_ref().map_or(all, |passing| passing.and_len(set));
                gauge.totals.push(Total::Sum(Some(count.into())));
            }
        }
        Ok(())
    }

    fn split_by_runs(&mut self, rows: &RowSet, by_runs: &[ByRuns<'a>]) -> Result<()> {
        let runs = by_runs.iter().map(|(_, runs)| *runs).collect_vec();
        let codes: u128 = runs.iter().map(|runs| runs.ranks() as u128).product();
        let dense_codes = codes.min(MOST_DENSE_CODES).min(rows.len().into()) as usize;
        let mut groups = GroupOfCode { dense: vec![0; dense_codes], sparse: HashMap::default() };
        let (mut unread, mut words, mut pieces) = (rows.words(), Vec::new(), Vec::new());
        loop {
            words.clear();
            words.extend(unread.by_ref().take(WORDS_AT_ONCE));
            go_on(WORDS_AT_ONCE * WORDS_A_PIECE)?;
            if words.is_empty() || !self.has_room() {
                return Ok(());
            }
            pieces.clear();
            cut(&words, &runs, &mut groups, &mut pieces, &mut |place, bit| {
                for (at, runs) in by_runs {
                    self.key[*at] = runs.value(runs.rank_at(place, bit));
                }
                self.open_group()
            });
            for (gauge, zero) in self.gauges.iter_mut().zip(&self.zeros) {
                gauge.totals.resize(self.groups, zero.clone());
                gauge.add(&pieces, self.rows);
            }
        }
    }

    /// Begins the group of the chosen values, and gives its number from 1.
    fn open_group(&mut self) -> u32 {
        self.keys.extend(&self.key);
        self.groups += 1;
        self.groups as u32
    }

    /// Counts the work of an intersection with `rows`, and tells whether that should be done.
    fn goes_on(&mut self, rows: &RowSet) -> Result<bool> {
        go_on(rows.len().min(self.rows / WORD_ROWS) as usize).map(|()| self.has_room())
    }

    fn has_room(&mut self) -> bool {
        let texts = self.key.iter().flatten().map(|key| key.bytes().len()).sum::<usize>();
        // A group is in memory here, and then among the totals.
        let bytes_a_group = texts + 2 * Totals::bytes_of(self.key.len() + self.gauges.len());
        self.groups <= self.room.most_groups
            && (self.room.covers)(self.held_bytes + bytes_a_group * self.groups)
    }
}

/// For each combination of ranks, its group's number from 1, or 0 while it has none.
struct GroupOfCode {
    /// For the first codes.
    dense: Vec<u32>,
    sparse: HashMap<u128, u32>,
}

/// Cuts `words` into `pieces`. `open` numbers a new group, given the place and the bit of a row of it.
#[multiversion(targets("x86_64+avx2+bmi1+popcnt"))]
fn cut(
    words: &[(u32, u64)],
    runs: &[&Runs],
    groups: &mut GroupOfCode,
    pieces: &mut Vec<Piece>,
    open: &mut dyn FnMut(u32, u32) -> u32,
) {
    for &(place, word) in words {
        let (mut left, starts) = (word, runs.iter().fold(0, |all, runs| all | runs.starts(place)));
        while left != 0 {
            let (bit, mut code) = (left.trailing_zeros(), 0);
            for runs in runs {
                code = code * runs.ranks() as u128 + u128::from(runs.rank_at(place, bit));
            }
            let group = match code < groups.dense.len() as u128 {
                true => &mut groups.dense[code as usize],
                false => groups.sparse.entry(code).or_default(),
            };
            if *group == 0 {
                *group = open(place, bit);
            }
            let later_starts = starts & (!1 << bit);
            let bits = left & !later_starts & later_starts.wrapping_sub(1);
            pieces.push(Piece { bits, place, group: *group - 1 });
            left ^= bits;
        }
    }
}
