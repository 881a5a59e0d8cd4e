//! Splits the matching rows of one segment into groups, and measures each.
//!
//! Where the groups are few, each one's rows are an intersection of sets. Otherwise each word of rows
//! is cut where any value changes, which costs a step for each such piece however many groups there are.
//! Where those pieces would be single rows, the rows are added up [by their codes](super::by_code).

use std::sync::Arc;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexSet;
use itertools::{Either, Itertools, izip};
use lakepin_blocks::{ObjectId, Reads, Result, all, go_on, heap};
use multiversion::multiversion;

use super::alike::FEW_FROM_ONE_IN;
use super::by_code::ByCode;
use super::by_row::{ValueRuns, WORD_ROWS, first_run};
use super::by_value::{MOST_SETS, Sets};
use super::expression::Expression;
use super::inversion::Inversion;
use super::key::{Key, KeyRef};
use super::measuring::{Gauge, GroupedRows, MeasureSource};
use super::numbered::Numbered;
use super::part::FilterPart;
use super::totals::{Grouping, Measure, Total, Totals};
use crate::RowSet;

/// A piece costs as much as intersecting this many words.
const WORDS_A_PIECE: usize = 24;
/// A row that is added by its code costs this many, and a word of such rows as much as a piece.
const WORDS_A_ROW: usize = 3;
/// So many words are cut before their pieces are measured.
const WORDS_AT_ONCE: usize = 512;
/// The codes of so many words fit in the processor's first cache.
const CODED_WORDS_AT_ONCE: usize = 64;
/// Rows are added by their codes only if there are this many for each possible one.
const CODE_ROWS: u128 = 4;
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

impl FilterColumns<'_> {
    /// These `rows`, if they are so few that their values should be found without those of all others.
    pub(super) fn if_few(self, rows: &RowSet) -> Option<&RowSet> {
        (rows.len() <= self.rows / FEW_FROM_ONE_IN).then_some(rows)
    }
}

/// What grouping may take.
pub struct Room<'a> {
    /// It stops soon after it has more groups.
    pub most_groups: usize,
    /// Whether its groups may take so many bytes. It stops if not.
    pub covers: &'a mut dyn FnMut(usize) -> bool,
}

impl Grouping {
    /// Adds the rows `among` a segment's to `totals`, unless that outgrows its `room`. It adds nothing
    /// before its last wave.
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
        let held_bytes = totals.bytes();
        if !(room.covers)(held_bytes) {
            return Ok(());
        }
        let gauges = all(self.measures.iter().map(|it| it.gauge(columns, among)));
        let looked_up = izip!(self.by.len().., &self.lookups);
        let mut by_runs =
            looked_up.map(|(at, it)| Ok((at, columns.looked_up(it, among)?))).collect_vec();
        // Each value of a list makes a group, unless its rows have another list that is empty.
        let lists = parts.iter().filter(|(_, it, part)| part.list && !it.is_of_map()).count();
        let wanted = (among, if lists > 1 { usize::MAX } else { room.most_groups });
        let sets = all(parts.iter().map(|(_, it, part)| part.sets_of(reads, object, it, wanted)))?;
        let are_few = by_runs.is_empty() && are_few(&sets, among, rows, &self.measures);
        let mut by_sets = Vec::new();
        for (&(at, expression, part), sets) in parts.iter().zip(&sets) {
            match &**sets {
                Some(sets) if are_few || part.list && !expression.is_of_map() => {
                    by_sets.push((at, sets))
                }
                _ => by_runs.push(
                    part.runs_of(reads, object, expression, columns.if_few(among))
                        .map(|it| (at, it)),
                ),
            }
        }
        by_sets.sort_by_key(|(_, sets)| sets.values.len());
        let (by_runs, gauges) = (all(by_runs)?, gauges?);
        let by_runs = by_runs.iter().map(|(at, runs)| (*at, &**runs)).collect_vec();
        let mut ranked = vec![RankMeaning::OnlyNull; self.parts()];
        by_sets.iter().for_each(|&(at, sets)| ranked[at] = RankMeaning::Sets(sets));
        by_runs.iter().for_each(|&(at, runs)| ranked[at] = RankMeaning::Runs(runs));
        let (key, zeros, keys) = (vec![0; self.parts()], self.zeros(), Vec::new());
        let mut splitter = Splitter {
            rows,
            among,
            scans: (0..self.parts()).map(|_| Scans::default()).collect(),
            gauges,
            zeros,
            ranked,
            key,
            keys,
            groups: 0,
            room,
            held_bytes,
            key_bytes: 0,
            is_refused: false,
        };
        splitter.split(among, &by_sets, &by_runs)?;
        splitter.held_bytes += splitter.gauges.iter().map(Gauge::text_bytes).sum::<usize>();
        if splitter.is_covered() {
            heap::make_room(splitter.text_bytes())?;
            *totals += splitter.into_totals();
        }
        Ok(())
    }
}

/// Whether each expression has `sets`, and intersecting all their combinations costs less than runs do.
fn are_few(sets: &[Arc<Option<Sets>>], among: &RowSet, rows: u32, measures: &[Measure]) -> bool {
    let Some(sets) = sets.iter().map(|it| it.as_ref().as_ref()).collect::<Option<Vec<_>>>() else {
        return false;
    };
    let (matching, words) = (among.len() as usize, rows.div_ceil(WORD_ROWS) as usize);
    let groups = sets.iter().map(|it| it.values.len()).fold(1, usize::saturating_mul);
    let (in_pieces, by_code) = costs(among, rows, sets.iter().map(|it| it.runs));
    // To read its values, each group's set is cut into pieces too.
    let reads_values = measures.iter().any(|measure| !matches!(measure, Measure::Count(_)));
    let cost_a_word = if reads_values { WORDS_A_PIECE } else { 1 + measures.len() };
    groups.saturating_mul(words.min(matching) * cost_a_word) <= in_pieces.min(by_code)
}

/// What it costs to add up the rows `among` so many in pieces, and what by their codes, if each of their
/// values has so many `runs`.
fn costs(among: &RowSet, rows: u32, runs: impl Iterator<Item = usize>) -> (usize, usize) {
    let (matching, words) = (among.len() as usize, rows.div_ceil(WORD_ROWS) as usize);
    let pieces = matching.min(words + runs.map(|it| it.saturating_sub(words)).sum::<usize>());
    (WORDS_A_PIECE * pieces, WORDS_A_PIECE * words.min(matching) + WORDS_A_ROW * matching)
}

impl Measure {
    /// The values that it reads.
    pub(super) fn expression(&self) -> Option<&Expression> {
        match self {
            Self::Count(_) | Self::LookedUp(..) => None,
            Self::Numbers(_, of) | Self::Bytes { of, .. } | Self::Distinct(of) => Some(of),
        }
    }

    fn gauge(&self, columns: FilterColumns, among: &RowSet) -> Result<Gauge> {
        let FilterColumns { reads, object, rows, part_of } = columns;
        let few = columns.if_few(among);
        let of_values = |of: &Expression, source: &dyn Fn(&FilterPart) -> Result<MeasureSource>| {
            let Some(part) = part_of(of.field) else {
                return Ok(Gauge::new(None, MeasureSource::Nothing));
            };
            let (nulls, source) = (part.nulls_of(reads, object, of, among), source(part));
            let known = Some(nulls?).filter(|it| !it.is_empty()).map(|nulls| among.and_not(&nulls));
            Ok(Gauge::new(known, source?))
        };
        match self {
            Self::Count(predicate) => {
                let passing = predicate.evaluate(reads, object, rows, part_of)?;
                Ok(Gauge::new((passing.len() < rows).then_some(passing), MeasureSource::Rows))
            }
            Self::Numbers(fold, of) => of_values(of, &|part| {
                Ok(MeasureSource::Numbers(*fold, part.numbers_of(reads, object, of)?))
            }),
            Self::LookedUp(fold, lookup) => Ok(Gauge::new(
                None,
                MeasureSource::of_runs(*fold, columns.looked_up(lookup, among)?),
            )),
            Self::Distinct(of) => {
                let runs = part_of(of.field).map(|part| part.runs_of(reads, object, of, few));
                let source =
                    runs.transpose()?.map_or(MeasureSource::Nothing, MeasureSource::Distinct);
                Ok(Gauge::new(None, source))
            }
            &Self::Bytes { is_least, ref of } => of_values(of, &|part| {
                Ok(MeasureSource::Bytes { is_least, runs: part.runs_of(reads, object, of, few)? })
            }),
        }
    }
}

/// Values by which rows are split, with their place in a group's key.
type BySets<'a> = (usize, &'a Sets);
type ByRuns<'a> = (usize, &'a ValueRuns);

/// What the ranks in one part of a key stand for.
#[derive(Clone, Copy)]
enum RankMeaning<'a> {
    Sets(&'a Sets),
    Runs(&'a ValueRuns),
    OnlyNull,
}

impl<'a> RankMeaning<'a> {
    fn value(self, rank: u32) -> Option<KeyRef<'a>> {
        match self {
            Self::Sets(sets) => sets.values[rank as usize].0.as_ref().map(Key::as_ref),
            Self::Runs(runs) => runs.value(rank),
            Self::OnlyNull => None,
        }
    }
}

/// How the values in one part of a key have been gone through for small groups.
#[derive(Default)]
struct Scans {
    intersections: usize,
    /// Those of an inversion, once they are counted.
    entries: Option<usize>,
    inversion: Option<Inversion>,
}

struct Splitter<'a, 'r> {
    rows: u32,
    among: &'a RowSet,
    scans: Vec<Scans>,
    gauges: Vec<Gauge>,
    zeros: Vec<Total>,
    ranked: Vec<RankMeaning<'a>>,
    /// The ranks of the values that have been chosen so far.
    key: Vec<u32>,
    /// Those of one group after those of another.
    keys: Vec<u32>,
    groups: usize,
    room: Room<'r>,
    /// All but what is the same for each group.
    held_bytes: usize,
    /// Those of the texts in the groups' keys.
    key_bytes: usize,
    /// Whether it has once lacked memory, and so left rows out.
    is_refused: bool,
}

impl<'a> Splitter<'a, '_> {
    fn split(
        &mut self,
        rows: &RowSet,
        by_sets: &[BySets<'a>],
        by_runs: &[ByRuns<'a>],
    ) -> Result<()> {
        let only_counts =
            self.gauges.iter().all(|gauge| matches!(gauge.source, MeasureSource::Rows));
        match by_sets {
            _ if rows.is_empty() => Ok(()),
            [] => self.split_by_runs(rows, by_runs),
            [last] if only_counts && by_runs.is_empty() => self.count_by(rows, *last),
            [(at, sets), others @ ..] => {
                self.ranks_to_try(rows, (*at, sets))?.try_for_each(|rank| {
                    let (_, set) = &sets.values[rank as usize];
                    if !self.goes_on(rows)? {
                        return Ok(());
                    }
                    self.key[*at] = rank;
                    self.split(&rows.and(set), others, by_runs)
                })
            }
        }
    }

    /// The ranks of all values that `rows` have, and perhaps of others, ascending. Lists are inverted once
    /// small groups have cost as much as that does.
    fn ranks_to_try(
        &mut self,
        rows: &RowSet,
        (at, sets): BySets,
    ) -> Result<impl Iterator<Item = u32> + use<>> {
        let values = sets.values.len();
        let all = Ok(Either::Left(0..values as u32));
        if values <= MOST_SETS || values <= rows.len() as usize {
            return all;
        }
        let scans = &mut self.scans[at];
        let spent = scans.intersections;
        scans.intersections += values;
        let entries = match scans.entries {
            Some(entries) => entries,
            None if spent == 0 => return all,
            None => *scans.entries.insert(Inversion::entries(sets, self.among)?),
        };
        let entries_of_group = rows.len() as usize * entries.div_ceil(self.among.len() as usize);
        if spent < entries || values <= entries_of_group {
            return all;
        }
        if scans.inversion.is_none() {
            self.held_bytes += Inversion::BYTES_AN_ENTRY * entries;
            if !self.is_covered() {
                return Ok(Either::Left(0..0));
            }
        }
        let inversion = match &mut self.scans[at].inversion {
            Some(inversion) => inversion,
            none => none.insert(Inversion::new(sets, self.among, entries)?),
        };
        Ok(Either::Right(inversion.ranks_of(rows)?.into_iter()))
    }

    /// To count, it need not make each group's set.
    fn count_by(&mut self, rows: &RowSet, (at, sets): BySets<'a>) -> Result<()> {
        let passing = self.gauges.iter().map(|gauge| Some(rows.and(gauge.among.as_ref()?)));
        let passing = passing.collect_vec();
        for rank in self.ranks_to_try(rows, (at, sets))? {
            let (_, set) = &sets.values[rank as usize];
            let all @ 1.. = (if self.goes_on(rows)? { rows.and_len(set) } else { 0 }) else {
                continue;
            };
            self.key[at] = rank;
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
        let (in_pieces, by_code) = costs(rows, self.rows, runs.iter().map(|it| it.count()));
        let needs_pieces = self.gauges.iter().any(|it| {
            matches!(
                it.source,
                MeasureSource::Bytes { .. }
                    | MeasureSource::Distinct(_)
                    | MeasureSource::Runs { .. }
            )
        });
        let are_codes_few = codes <= MOST_DENSE_CODES.min(rows.len().into()) / CODE_ROWS;
        if by_code < in_pieces && are_codes_few && !needs_pieces {
            return self.split_by_codes(rows, by_runs, codes as usize);
        }
        let mut groups = GroupOfCode { dense: vec![0; dense_codes], sparse: HashMap::default() };
        let (mut unread, mut words) = (rows.words(), Vec::new());
        let (mut pieces, mut codes) = (Vec::new(), Vec::new());
        loop {
            words.clear();
            words.extend(unread.by_ref().take(WORDS_AT_ONCE));
            go_on(WORDS_AT_ONCE * WORDS_A_PIECE)?;
            if words.is_empty() || !self.has_room() {
                return Ok(());
            }
            cut(&words, &runs, &mut pieces, &mut codes);
            for (piece, &code) in izip!(&mut pieces, &codes) {
                let group = groups.entry(code);
                if *group == 0 {
                    for (at, runs) in by_runs {
                        self.key[*at] = runs.rank_at(piece.place, piece.bits.trailing_zeros());
                    }
                    *group = self.open_group();
                }
                piece.group = *group - 1;
            }
            if !self.is_covered() {
                return Ok(());
            }
            for (gauge, zero) in self.gauges.iter_mut().zip(&self.zeros) {
                gauge.totals.resize(self.groups, zero.clone());
                gauge.add(&pieces, self.rows);
            }
        }
    }

    /// The same row by row, if the values have so many combinations, or `codes`.
    fn split_by_codes(&mut self, rows: &RowSet, by_runs: &[ByRuns], codes: usize) -> Result<()> {
        let bytes = ByCode::bytes_for(codes, &self.gauges);
        self.held_bytes += bytes;
        if !self.has_room() {
            return Ok(());
        }
        let runs = by_runs.iter().map(|(_, runs)| *runs).collect_vec();
        let mut sums = ByCode::new(&runs, &mut self.gauges, &self.zeros, self.rows);
        let (mut unread, mut words) = (rows.words().filter(|it| it.1 != 0).peekable(), Vec::new());
        while unread.peek().is_some() {
            words.clear();
            words.extend(unread.by_ref().take(CODED_WORDS_AT_ONCE));
            go_on(CODED_WORDS_AT_ONCE * WORD_ROWS as usize)?;
            sums.add(&words, &self.gauges);
        }
        for code in sums.found() {
            if self.groups.is_multiple_of(WORDS_AT_ONCE) && !self.has_room() {
                break;
            }
            for ((at, _), rank) in izip!(by_runs.iter().rev(), sums.ranks_backwards(code)) {
                self.key[*at] = rank;
            }
            self.open_group();
            izip!(&mut self.gauges, sums.totals(code)).for_each(|(it, sum)| it.totals.push(sum));
        }
        self.held_bytes -= bytes;
        Ok(())
    }

    /// Begins the group of the chosen values, and gives its number from 1.
    fn open_group(&mut self) -> u32 {
        let values = izip!(&self.ranked, &self.key).filter_map(|(of, &rank)| of.value(rank));
        self.key_bytes += values.map(|key| key.bytes().len()).sum::<usize>();
        self.keys.extend(&self.key);
        self.groups += 1;
        self.groups as u32
    }

    /// Counts the work of an intersection with `rows`, and tells whether that should be done.
    fn goes_on(&mut self, rows: &RowSet) -> Result<bool> {
        go_on(rows.len().min(self.rows / WORD_ROWS) as usize).map(|()| self.has_room())
    }

    fn has_room(&mut self) -> bool {
        self.groups <= self.room.most_groups && self.is_covered()
    }

    fn is_covered(&mut self) -> bool {
        let bytes = self.bytes();
        self.is_refused |= !(self.room.covers)(bytes);
        !self.is_refused
    }

    /// What the earlier totals take, and what its groups will.
    fn bytes(&self) -> usize {
        // A group is in a list that grows, here or among the totals, and once more on its way there.
        let bytes_a_group = self.gauges.iter().map(Gauge::bytes_a_total).sum::<usize>()
            + 3 * Totals::bytes_of(self.key.len() + self.gauges.len()) / 2;
        let distinct_bytes = self.gauges.iter().map(|it| it.distinct.bytes()).sum::<usize>();
        self.held_bytes + self.key_bytes + distinct_bytes + bytes_a_group * self.groups
    }

    /// The length of the texts that [`Self::into_totals`] copies at most.
    fn text_bytes(&self) -> usize {
        let of_gauge = |it: &Gauge| it.text_bytes() + it.distinct.text_bytes;
        self.key_bytes + self.gauges.iter().map(of_gauge).sum::<usize>()
    }

    fn into_totals(self) -> Totals {
        let Self { gauges, ranked, mut keys, groups, .. } = self;
        let mut values = Vec::new();
        for (at, of) in ranked.iter().enumerate() {
            let mut used = IndexSet::<u32, RandomState>::default();
            for rank in keys.iter_mut().skip(at).step_by(ranked.len()) {
                *rank = used.insert_full(*rank).0 as u32;
            }
            let own = used.iter().map(|&rank| of.value(rank).map(KeyRef::owned));
            values.push(Numbered::of_distinct(used.len(), own.collect()));
        }
        let mut measured = gauges.into_iter().map(|it| it.into_totals().into_iter()).collect_vec();
        let mut totals = Vec::with_capacity(groups * measured.len());
        for _ in 0..groups {
            totals.extend(measured.iter_mut().filter_map(Iterator::next));
        }
        Totals::new(values, Numbered::of_distinct(groups, keys), totals)
    }
}

/// For each combination of ranks, its group's number from 1, or 0 while it has none.
struct GroupOfCode {
    /// For the first codes.
    dense: Vec<u32>,
    sparse: HashMap<u128, u32>,
}

impl GroupOfCode {
    #[inline(always)]
    fn entry(&mut self, code: u128) -> &mut u32 {
        match code < self.dense.len() as u128 {
            true => &mut self.dense[code as usize],
            false => self.sparse.entry(code).or_default(),
        }
    }
}

/// Cuts `words` into `pieces` that have no group yet, and writes the code of each one's ranks. Only the
/// cutting branches on the rows, so the look-ups have loops of their own, in which they overlap.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn cut(
    words: &[(u32, u64)],
    runs: &[&ValueRuns],
    pieces: &mut Vec<GroupedRows>,
    codes: &mut Vec<u128>,
) {
    pieces.clear();
    for &(place, word) in words {
        let (mut left, starts) = (word, runs.iter().fold(0, |all, runs| all | runs.starts(place)));
        while left != 0 {
            let bits = first_run(left, starts);
            pieces.push(GroupedRows { bits, place, group: 0 });
            left ^= bits;
        }
    }
    codes.clear();
    codes.resize(pieces.len(), 0);
    for runs in runs {
        let ranks = runs.ranks() as u128;
        for (code, piece) in izip!(&mut *codes, &*pieces) {
            let rank = runs.rank_at(piece.place, piece.bits.trailing_zeros());
            *code = *code * ranks + u128::from(rank);
        }
    }
}
