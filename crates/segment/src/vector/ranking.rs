//! Finds the most promising cells among those that hold a match.
//!
//! A cell's *key* is the best score that it may be hoped to hold, as a length, so that single
//! precision holds it for any table. The signs of all centroids give each key a floor. Only the cells
//! with the lowest floors have their centroids compared, and neither a key nor a kin key lies below its floor.
//!
//! Most is hoped of wide cells, which can push all others off a ranking. So the cells whose *plain keys* are least are
//! named too, and are found in the same way.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::AddAssign;

use itertools::{Either, Itertools};
use lakepin_blocks::{Reads, Result};
use serde::{Deserialize, Serialize};

use super::VectorPart;
use super::codes::coarse_bytes;
use super::entries::{self, Lifts};
use super::floats::quantise;
use super::part::Cell;
use super::query::{Pivot, RankableScope, SegmentsQuery};
use super::rotation::Rotation;
use super::rounds::CellId;
use super::signs::WIDE_SIGN_DEVIATIONS;
use super::simd::{FlatRows, masked_sums, vectorised};
use super::surrounding::{Move, Surrounding};
use crate::prefetch;

/// A ranking names one cell by its plain key for so many that it names by their keys.
const KEYS_A_PLAIN: usize = 4;
/// Cells are scored this many at a time, in room that stays in the processor's cache.
const CHUNK: usize = 256;
/// Taking up a cell costs as much as scanning this many rows.
const CELL_OVERHEAD_ROWS: u64 = 96;
const SAMPLED_FLOORS: usize = 2048;

/// What a search of some matches may take.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Effort {
    /// No more cells hold a match.
    pub cells: u64,
    /// The cost of scanning all matches, in bytes of signs.
    pub scan_bytes: u64,
    /// That of looking at their cells' entries, or at the matches where that is less.
    pub entry_bytes: u64,
}

impl Effort {
    /// That of all rows of `part`.
    pub fn of_all(part: &VectorPart) -> Self {
        Self::of(part, part.rankable_rows(), part.cells())
    }

    fn of(part: &VectorPart, matches: u32, cells: usize) -> Self {
        let cells = cells as u64;
        let rows = u64::from(matches) + CELL_OVERHEAD_ROWS * cells;
        let scan_bytes = rows * coarse_bytes(part.width) as u64;
        let entry_bytes = match part.header.entries.iter().map(|block| u64::from(block.len)).sum() {
            0 => scan_bytes,
            all => scan_bytes.min(u64::saturating_mul(all, cells) / part.cells() as u64),
        };
        Self { cells, scan_bytes, entry_bytes }
    }

    /// That of a `share` of the matches.
    pub fn times(self, share: f64) -> Self {
        let [cells, scan_bytes, entry_bytes] = [self.cells, self.scan_bytes, self.entry_bytes]
            .map(|whole| (whole as f64 * share).ceil() as u64);
        Self { cells, scan_bytes, entry_bytes }
    }
}

impl AddAssign for Effort {
    fn add_assign(&mut self, more: Self) {
        self.cells += more.cells;
        self.scan_bytes += more.scan_bytes;
        self.entry_bytes += more.entry_bytes;
    }
}

/// The cells of one target that may hold a match.
pub(super) struct MatchingCells<'a> {
    target: &'a RankableScope<'a>,
    /// Absent if so many do that it is cheaper to find out later.
    cells: Option<Vec<u32>>,
    /// About how many matches those hold.
    matches: u32,
    /// Present if the cells are ranked by their entries.
    lifts: Option<Lifts>,
}

impl<'a> MatchingCells<'a> {
    pub fn of(target: &'a RankableScope<'a>) -> Self {
        const SAMPLED_CELLS: usize = 32;
        let RankableScope { part, places, .. } = target;
        let sampled = (0..part.cells() as u32).step_by(part.cells().div_ceil(SAMPLED_CELLS));
        let is_dense = places.len() >= part.rankable_rows() / 2
            || places.len() as usize >= part.cells() / 2
                && part.cells() > 4 * SAMPLED_CELLS
                && sampled.filter(|&cell| target.has_match(cell)).count() >= SAMPLED_CELLS / 2;
        let cells = (!is_dense).then(|| part.partition.touched_by(places));
        Self { target, cells, matches: places.len(), lifts: None }
    }

    /// Drops the `scanned` cells, which are in ascending order, and those in which even a residual that points
    /// straight at the query would not reach the request's ceiling.
    pub fn keep_possible(&mut self, query: &SegmentsQuery, scanned: &[CellId]) {
        let scorer = Scorer { hoped_cosine: 1.0, ..Scorer::new(query) };
        let floors = scorer.floors(query, std::slice::from_ref(self)).of_keys;
        let ceiling = query.ceiling_key();
        let mut scanned = scanned.iter().map(|id| id.cell).peekable();
        let cells = floors.iter().enumerate().filter_map(|(at, floor)| {
            let cell = self.cells.as_ref().map_or(at as u32, |cells| cells[at]);
            (f64::from(*floor) <= ceiling).then_some(cell)
        });
        let cells = cells.filter(|&cell| {
            while scanned.next_if(|it| *it < cell).is_some() {}
            scanned.peek() != Some(&cell) && (self.cells.is_some() || self.target.has_match(cell))
        });
        let cells = cells.collect_vec();
        self.matches = (self.matches as usize * cells.len() / floors.len().max(1)) as u32;
        self.cells = Some(cells);
    }

    /// Has the cells ranked by their entries, which takes a wave.
    pub fn by_entries(self, reads: &Reads, query: &SegmentsQuery) -> Result<Self> {
        let all = || (0..self.target.part.cells() as u32).collect();
        let cells: Cow<[u32]> = self.cells.as_deref().map_or_else(all, Cow::Borrowed);
        let lifts = Some(entries::lifts(reads, self.target, query.is_dot, &cells)?);
        Ok(Self { lifts, ..self })
    }

    /// How many stretches were scored for them.
    pub fn stretches(&self) -> u64 {
        self.lifts.as_ref().map_or(0, |it| it.scored)
    }

    /// The best score that is hoped of the one `at` some place, which has this `pivot`.
    #[inline]
    fn hope(&self, query: &SegmentsQuery, at: usize, stored: &Cell, pivot: Pivot) -> f64 {
        let Some(Lifts { gains, radii, .. }) = &self.lifts else {
            return query.hope(pivot, [stored.inner, stored.outer]);
        };
        let unit = f64::from(self.target.part.typical_length);
        let unit = unit * if query.is_dot { query.length } else { unit };
        query.hope(pivot, [0.0, radii[at]]) - f64::from(gains[at]) * unit
    }

    /// Those whose hopes reach the request's ceiling.
    pub fn hopeful(&self, query: &SegmentsQuery) -> impl Iterator<Item = CellId> {
        let (target, ceiling) = (self.target, query.ceiling_key());
        let is_hopeful = move |(at, CellId { cell, .. }): &(usize, CellId)| {
            let stored = &target.part.facts[*cell as usize].stored;
            query.key(self.hope(query, *at, stored, query.pivot(target, *cell))) <= ceiling
        };
        self.cells().enumerate().filter(is_hopeful).map(|(_, cell)| cell)
    }

    pub fn effort(&self) -> Effort {
        Effort::of(self.target.part, self.matches, self.len() as usize)
    }

    fn len(&self) -> u64 {
        self.cells.as_ref().map_or(self.target.part.cells(), Vec::len) as u64
    }

    /// Those that do hold a match.
    pub fn cells(&self) -> impl Iterator<Item = CellId> {
        match &self.cells {
            Some(cells) => Either::Left(cells.iter().map(|&cell| self.target.cell_id(cell))),
            None => Either::Right(self.target.matching_cells()),
        }
    }
}

/// A cell's key, the cell, and its *plain key*: that of a row which does not lean to the query at all.
pub type KeyedCell = (f64, CellId, f32);

/// The order of a ranking.
#[inline]
pub fn by_key(a: &KeyedCell, b: &KeyedCell) -> Ordering {
    a.0.total_cmp(&b.0).then(a.1.cmp(&b.1))
}

/// The cells that a search should consider.
#[derive(Default)]
pub(super) struct BestCells {
    /// Those with the least keys or plain keys.
    pub ranked: Vec<KeyedCell>,
    /// Those that lie so near the query that their centroids' rounding hides how near, as happens when
    /// one dimension dwarfs the others. They have no key, and must be scanned.
    pub blurred: Vec<CellId>,
    /// Those that surround the query, and whose kin keys are no worse than the last key.
    pub surrounding: Vec<Surrounding>,
}

/// The least that the cells have which a ranking leaves out.
#[derive(Debug, Clone, Copy)]
pub struct Ends {
    /// Their key.
    pub key: f64,
    /// Their plain key.
    pub plain: f32,
}

impl Ends {
    const OPEN: Self = Self { key: f64::INFINITY, plain: f32::INFINITY };
}

/// Keeps the `count` of some `cells` that have the least keys, and after them the few others that have the least plain
/// keys. Doing so first to parts of the cells changes nothing. There are no ends unless the cells are so many.
pub fn keep_best(cells: &mut Vec<KeyedCell>, count: usize) -> Option<Ends> {
    let last = count.checked_sub(1).filter(|last| *last < cells.len())?;
    let by_plain = |a: &KeyedCell, b: &KeyedCell| a.2.total_cmp(&b.2).then(a.1.cmp(&b.1));
    let plainest = *cells.select_nth_unstable_by(last / KEYS_A_PLAIN, by_plain).1;
    let key = cells.select_nth_unstable_by(last, by_key).1.0;
    cells.extract_if(count.., |cell| by_plain(cell, &plainest).is_gt()).for_each(drop);
    Some(Ends { key, plain: plainest.2 })
}

/// Ranks `count` cells.
pub(super) fn best_cells(
    query: &SegmentsQuery,
    listed: &[MatchingCells],
    count: usize,
) -> BestCells {
    let floors = Scorer::new(query).floors(query, listed);
    let (mut best, mut ends) = (BestCells::default(), Ends::OPEN);
    let mut add = |indexes: &[u32]| {
        add_keys(query, listed, &floors, indexes, ends, &mut best);
        ends = keep_best(&mut best.ranked, count).unwrap_or(Ends::OPEN);
        ends
    };
    let mut plain = f32::INFINITY;
    let reached = ascend(&floors.of_keys, 2 * count, f64::INFINITY, |indexes| {
        let ends = add(&indexes);
        plain = ends.plain;
        ends.key
    });
    ascend(&floors.of_plains, 2 * count, plain.into(), |mut indexes| {
        indexes.retain(|index| floors.of_keys[*index as usize] > reached);
        add(&indexes).plain.into()
    });
    best.surrounding.retain(|(key, _)| *key <= ends.key);
    best
}

/// Hands the indexes of the least `floors` to `take`: about so many `first`, and then ever more. That returns the
/// new `end` of the floors that matter. Returns the bound of those that were handed over.
fn ascend(
    floors: &[f32],
    first: usize,
    mut end: f64,
    mut take: impl FnMut(Vec<u32>) -> f64,
) -> f32 {
    let stride = floors.len() / SAMPLED_FLOORS + 1;
    let mut sample = floors.iter().step_by(stride).copied().collect_vec();
    let (mut reached, mut wanted) = (f32::NEG_INFINITY, first.max(1));
    while f64::from(reached) < end {
        let next = match wanted / stride {
            rank if rank < sample.len() => *sample.select_nth_unstable_by(rank, f32::total_cmp).1,
            _ => f32::INFINITY,
        };
        let next = next.min((end as f32).next_up());
        end = take(indexes_between(floors, reached, next, wanted.min(floors.len())));
        (reached, wanted) = (next, wanted.saturating_mul(2));
    }
    reached
}

/// Adds those of the cells at `indexes` among the `floors` that hold a match to `best`, whose ranking has
/// these `ends` so far.
fn add_keys(
    query: &SegmentsQuery,
    listed: &[MatchingCells],
    floors: &Floors,
    mut indexes: &[u32],
    ends: Ends,
    best: &mut BestCells,
) {
    let mut first = 0;
    let mut cells = Vec::with_capacity(indexes.len());
    best.ranked.reserve(indexes.len());
    for listed in listed {
        let end = first + listed.len() as u32;
        let own;
        (own, indexes) = indexes.split_at(indexes.partition_point(|&index| index < end));
        for &index in own {
            let cell = match &listed.cells {
                Some(cells) => cells[(index - first) as usize],
                None if listed.target.has_match(index - first) => index - first,
                None => continue,
            };
            cells.push((listed, (index - first) as usize, cell, index as usize));
        }
        first = end;
    }
    const AHEAD: usize = 8;
    for (index, &(listed, at, cell, own)) in cells.iter().enumerate() {
        let (MatchingCells { target, lifts, .. }, floor) = (listed, floors.of_keys[own]);
        cells.get(index + AHEAD).inspect(|(listed, _, cell, _)| listed.target.part.prefetch(*cell));
        let (pivot, stored) = (query.pivot(target, cell), &target.part.facts[cell as usize].stored);
        if !query.is_dot && pivot.arm_length < stored.blur(query.width) {
            best.blurred.push(target.cell_id(cell));
            continue;
        }
        // A closer look ends with all cells whose stretches may hide a hit, so it needs no kin keys.
        let kin_key = lifts.is_none().then(|| query.kin_key(target, cell, pivot));
        if let Some(kin_key) = kin_key.filter(|key| *key < f64::INFINITY) {
            best.surrounding.push((kin_key.max(floor.into()), target.cell_id(cell)));
        }
        let key = query.key(listed.hope(query, at, stored, pivot)).max(floor.into());
        let plain = query.key(pivot.score(query.is_dot, stored.typical.into(), 0.0));
        let plain = (plain as f32).max(floors.of_plains[own]);
        if key <= ends.key || plain <= ends.plain {
            best.ranked.push((key, target.cell_id(cell), plain));
        }
    }
}

vectorised! {
    /// The indexes of those of `floors` that lie `above` one bound and `within` the other. About so
    /// many are `likely`.
    pub fn indexes_between(floors: &[f32], above: f32, within: f32, likely: usize) -> Vec<u32> {
        let is_between = |floor: f32| (floor > above) & (floor <= within);
        let (chunks, rest) = floors.as_chunks::<32>();
        let mut indexes = Vec::with_capacity(likely);
        for (index, chunk) in chunks.iter().enumerate() {
            let mut hits = 0u32;
            for (lane, &floor) in chunk.iter().enumerate() {
                hits |= u32::from(is_between(floor)) << lane;
            }
            while hits != 0 {
                indexes.push(index as u32 * 32 + hits.trailing_zeros());
                hits &= hits - 1;
            }
        }
        let rest = (chunks.len() as u32 * 32..).zip(rest);
        indexes.extend(rest.filter(|(_, floor)| is_between(**floor)).map(|(index, _)| index));
        indexes
    }
}

/// The floors of some cells.
struct Floors {
    of_keys: Vec<f32>,
    of_plains: Vec<f32>,
}

/// Computes floors. They take a centroid to be nearer than it seems by the wide margin of its signs' error. All of that
/// error acts on a far query, and alike on many such queries.
struct Scorer {
    is_dot: bool,
    hoped_cosine: f32,
    bytes: Vec<i8>,
    picks: [u32; CHUNK],
    sums: [i32; CHUNK],
    gathered: [[f32; CHUNK]; 6],
}

/// What the floors of one target share. Lengths are measured in a typical `unit`.
#[derive(Clone, Copy)]
struct FloorFactors {
    is_dot: bool,
    hoped_cosine: f32,
    width: f32,
    doubt: f32,
    unit: f32,
    base: f32,
    arm_length: f32,
    arm_step: f32,
    arm_sum: i32,
    of_gain: f32,
    moved: Move,
}

impl Scorer {
    fn new(query: &SegmentsQuery) -> Self {
        let (is_dot, bytes) = (query.is_dot, vec![0; query.width]);
        let hoped_cosine = query.hoped_cosine as f32;
        Self { is_dot, hoped_cosine, bytes, picks: [0; _], sums: [0; _], gathered: [[0.0; _]; _] }
    }

    fn terms(&mut self, query: &SegmentsQuery, target: &RankableScope) -> FloorFactors {
        let mut turned = target.arm.clone();
        Rotation::new(query.width).turn(&mut turned);
        let (arm, typical) = (quantise(&turned, &mut self.bytes), target.part.typical_length);
        let unit =
            (if self.is_dot { typical } else { typical + target.arm_length as f32 }).max(1e-35);
        let arm_unit = if self.is_dot { target.arm_length.max(1e-300) } else { unit.into() };
        FloorFactors {
            is_dot: self.is_dot,
            hoped_cosine: self.hoped_cosine,
            width: query.width as f32,
            doubt: (WIDE_SIGN_DEVIATIONS / (query.width as f64).sqrt()) as f32,
            unit,
            base: (target.base / arm_unit / f64::from(unit)) as f32,
            arm_length: (target.arm_length / arm_unit) as f32,
            arm_step: (f64::from(arm.step) / arm_unit) as f32,
            arm_sum: arm.sum,
            of_gain: (typical / unit).powi(2),
            moved: query.moved(target, unit.into()),
        }
    }

    fn floors(mut self, query: &SegmentsQuery, listed: &[MatchingCells]) -> Floors {
        let cells = listed.iter().map(MatchingCells::len).sum::<u64>() as usize;
        let [of_keys, of_plains] = [(); 2].map(|()| Vec::with_capacity(cells));
        let mut floors = Floors { of_keys, of_plains };
        listed.iter().for_each(|listed| self.score(query, listed, &mut floors));
        floors
    }

    fn score(&mut self, query: &SegmentsQuery, listed: &MatchingCells, floors: &mut Floors) {
        let (terms, sketch) = (self.terms(query, listed.target), &listed.target.part.sketch);
        let signs = FlatRows { bytes: &sketch.signs, stride: self.bytes.len() / 8 };
        let columns = [
            &sketch.lengths,
            &sketch.scales,
            &sketch.outer_radii,
            &sketch.norms,
            &sketch.overlaps,
            &sketch.typical_radii,
        ];
        let total = listed.len() as usize;
        for first in (0..total).step_by(CHUNK) {
            let chunk = first..total.min(first + CHUNK);
            let (picks, columns) = if let Some(cells) = &listed.cells {
                cells[chunk.clone()].iter().for_each(|&cell| prefetch(signs.get(cell)));
                for (gathered, column) in self.gathered.iter_mut().zip(columns) {
                    let pairs = gathered.iter_mut().zip(&cells[chunk.clone()]);
                    pairs.for_each(|(gathered, &cell)| *gathered = column[cell as usize]);
                }
                (&cells[chunk.clone()], self.gathered.each_ref().map(|column| &column[..]))
            } else {
                let pairs = self.picks.iter_mut().zip(chunk.clone());
                pairs.for_each(|(pick, cell)| *pick = cell as u32);
                (&self.picks[..chunk.len()], columns.map(|column| &column[chunk.clone()]))
            };
            let [lengths, scales, radii, norms, overlaps, typicals] = columns;
            let columns = match &listed.lifts {
                None => [lengths, scales, radii, &[0.0; CHUNK], norms, overlaps, typicals],
                Some(Lifts { gains, radii, .. }) => [
                    lengths,
                    scales,
                    &radii[chunk.clone()],
                    &gains[chunk],
                    norms,
                    &[0.0; CHUNK],
                    typicals,
                ],
            };
            let (sums, start) = (&mut self.sums[..picks.len()], floors.of_keys.len());
            masked_sums(&self.bytes, signs, picks, sums);
            let [of_keys, of_plains] = [&mut floors.of_keys, &mut floors.of_plains].map(|floors| {
                floors.resize(start + picks.len(), 0.0);
                &mut floors[start..]
            });
            write_floors(terms, sums, columns, of_keys, of_plains);
        }
    }
}

vectorised! {
    fn write_floors(terms: FloorFactors, sums: &[i32], columns: [&[f32]; 7], of_keys: &mut [f32], of_plains: &mut [f32]) {
        let FloorFactors { is_dot, hoped_cosine, width, doubt, unit, base, arm_length, arm_step, arm_sum, of_gain, moved } = terms;
        let ([lengths, scales, radii, gains, norms, overlaps, typicals], per_unit) = (columns, 1.0 / unit);
        for (of_key, of_plain, &sum, length, scale, radius, gain, norm, &overlap, typical) in itertools::izip!(of_keys, of_plains, sums, lengths, scales, radii, gains, norms, overlaps, typicals) {
            let moved = moved.and(overlap);
            let (length, radius) = (length * per_unit, radius * per_unit);
            let signed_sum = sum.wrapping_mul(2).wrapping_sub(arm_sum) as f32;
            // A centroid that lies at the centre on many axes has signs that err far more than usual.
            let scale = scale * per_unit;
            let error = (width * scale * scale - length * length).abs().sqrt();
            let product = signed_sum * arm_step * scale + doubt * arm_length * error;
            let (key, kin, plain) = if is_dot {
                let along = product - base + base.abs() * 1e-6;
                (-along - hoped_cosine * radius - gain, moved.kin_key_of_direction(along, norm * per_unit, radius), -along)
            } else {
                let squared = base * (1.0 - 1e-6) + length * length - 2.0 * product;
                let pull = hoped_cosine * squared.abs().sqrt();
                let kin = moved.kin_key(squared, radius);
                let radius = if radius < pull { radius } else { pull };
                let hope = squared + radius * (radius - 2.0 * pull) - gain * of_gain;
                let plain = squared + (typical * per_unit).powi(2);
                (hope.abs().sqrt().copysign(hope), kin, plain.abs().sqrt().copysign(plain))
            };
            let (key, plain) = (unit * if kin < key { kin } else { key }, unit * plain);
            // A cell whose floor is not a finite number comes first, and gets a closer look.
            *of_key = if key.abs() < f32::MAX { key } else { f32::MIN };
            *of_plain = if plain.abs() < f32::MAX { plain } else { f32::MIN };
        }
    }
}
