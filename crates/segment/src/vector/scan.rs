//! Scores the rows of chosen cells: all matches by their signs, and the best of them by both layers.

use bytes::Bytes;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{Error, Reads, Result, all};

use super::candidate::{Candidate, Estimate, WIDE};
use super::codes::{self, Coarse};
use super::floats::product;
use super::glance::Glimpse;
use super::part::{FINE_BLOCK_ROWS, VectorPart};
use super::query::{SegmentsQuery, Visit};
use super::resident::Layer;
use super::rounds::{CellId, RoundFindings, ScoredSigns, Yield};
use super::shortlist::Cuts;
use super::signs::SignsScratch;

/// The cut is brought up to date after this many cells, or sooner.
const MAX_STEP_CELLS: usize = 64;
/// The first step ends at this many matches, and each later one at as many as came before it. Rows
/// are cheap to hold, while each that is refined too early costs a read.
const FIRST_STEP_ROWS: u32 = 192;
/// Cells are asked of the memory while fewer than this many of their matches wait to be scanned.
const ROWS_AHEAD: u32 = 64;
/// A cell's centroid is asked of it again so many cells ahead, since the signs have pushed it out of the cache.
const CENTROIDS_AHEAD: usize = 2;
const DISK_WAVE_BLOCKS: usize = 128;

/// Which rows are refined. [`ScanRound::Scan`](super::ScanRound::Scan) says what each means.
pub(super) struct Bars<'a> {
    pub bar: f64,
    pub again: &'a [CellId],
    pub earlier_bar: f64,
    pub glances: bool,
}

impl Bars<'_> {
    pub const NONE: Self =
        Self { bar: f64::INFINITY, again: &[], earlier_bar: f64::NEG_INFINITY, glances: false };
}

/// A row that its signs did not rule out.
#[derive(Clone, Copy)]
struct Survivor {
    floor: f64,
    /// Its cell, among those of the step, and its index there.
    cell: u32,
    index: u32,
    group: Option<u64>,
}

impl Survivor {
    /// Its cell, and the block of that which has its second layer.
    fn block(&self) -> (u32, u32) {
        (self.cell, self.index / FINE_BLOCK_ROWS)
    }
}

type FineBlocks = HashMap<(u32, u32), Bytes>;

/// A row that both layers did not rule out.
struct Contender {
    scope: usize,
    cell: CellId,
    row: u32,
    group: Option<u64>,
    estimate: Estimate,
}

/// Cells that take one wave at most. A scan that lacks a block ends, and is called again after the wave. It keeps
/// all that it has found, so it scans no cell's signs twice.
///
/// All scans of one pass must have the same segments, request and round.
#[derive(Default)]
pub struct Pass {
    /// Those that are not dealt with, in ascending order.
    pub(super) cells: Vec<CellId>,
    /// The rows of those that only lack their second layer, by cell.
    waiting: Vec<(CellId, Survivor)>,
    contenders: Vec<Contender>,
    glimpses: Vec<Glimpse>,
    yields: Vec<Yield>,
    scored: ScoredSigns,
}

impl Pass {
    /// That of some `cells`, which are in ascending order.
    pub fn of(cells: Vec<CellId>) -> Self {
        Self { cells, ..Self::default() }
    }

    /// Its cells that are still to be scanned.
    pub fn cells(&self) -> &[CellId] {
        &self.cells
    }
}

struct CellScan<'a> {
    query: &'a SegmentsQuery<'a>,
    reads: &'a Reads,
    signs: SignsScratch,
    pass: &'a mut Pass,
    cuts: Cuts,
    /// How many contenders those left.
    cut_contenders: usize,
    /// Rows whose floors lie above this are not refined.
    bar: f64,
    /// Nor are those of these cells whose floors lie within that.
    again: (&'a [CellId], f64),
    /// No row whose signs score above this is glimpsed.
    last_glimpse: f64,
    /// The rows that the last scan of the pass left waiting.
    resumed: Vec<(CellId, Survivor)>,
    /// The cells that may lack a block. Once there is one, the scan only works out what else the wave should bring.
    unfinished: Vec<CellId>,
    /// Those of the second layer, each after the least floor of its rows.
    unread: Vec<(f64, &'a Visit<'a>, u32)>,
    arm: Vec<f32>,
    residual: Vec<f32>,
}

/// Scans what is left of a `pass`, in one wave.
pub(super) fn scan(
    reads: &Reads,
    query: &SegmentsQuery,
    pass: &mut Pass,
    Bars { bar, again, earlier_bar, glances }: Bars,
) -> Result<RoundFindings> {
    let visits = query.visits(&pass.cells);
    pass.yields.reserve(visits.len());
    let mut scan = CellScan {
        query,
        reads,
        signs: SignsScratch::new(query.width),
        resumed: std::mem::take(&mut pass.waiting),
        pass,
        cuts: query.cuts(std::iter::empty()),
        cut_contenders: 0,
        bar: bar / query.published(1.0),
        again: (again, earlier_bar / query.published(1.0)),
        last_glimpse: if glances {
            query.request.ceiling / query.published(1.0)
        } else {
            f64::NEG_INFINITY
        },
        unfinished: Vec::new(),
        unread: Vec::new(),
        arm: vec![0.0; query.width],
        residual: vec![0.0; query.width],
    };
    scan.update_cuts();
    let visits = best_first(&visits);
    let (mut done, mut rest) = (0, &visits[..]);
    while !rest.is_empty() {
        let enough = done + u64::from(FIRST_STEP_ROWS).max(done);
        let cells = rest.iter().take(MAX_STEP_CELLS).take_while_inclusive(|visit| {
            done += u64::from(visit.matches);
            done < enough
        });
        let step;
        (step, rest) = rest.split_at(cells.count());
        scan.step(step)?;
    }
    scan.finish()
}

/// The most promising cells soon give a tight cut. The others stay in the order of the memory.
fn best_first<'a>(visits: &'a [Visit<'a>]) -> Vec<&'a Visit<'a>> {
    let hopes = visits.iter().map(|visit| visit.hope);
    let bar = hopes.k_smallest_relaxed_by(MAX_STEP_CELLS, f64::total_cmp).next_back();
    let is_best = |visit: &&Visit| Some(visit.hope) <= bar;
    let mut ordered = Vec::with_capacity(visits.len());
    ordered.extend(visits.iter().filter(is_best).sorted_by(|a, b| a.hope.total_cmp(&b.hope)));
    ordered.extend(visits.iter().filter(|visit| !is_best(visit)));
    ordered
}

/// Those of some `waiting` rows that are in a `cell`.
fn rows_of(waiting: &[(CellId, Survivor)], cell: CellId) -> &[(CellId, Survivor)] {
    let from = &waiting[waiting.partition_point(|(own, _)| *own < cell)..];
    &from[..from.partition_point(|(own, _)| *own == cell)]
}

impl<'a> CellScan<'a> {
    fn step(&mut self, visits: &[&'a Visit<'a>]) -> Result<()> {
        let (query, mut cells) = (self.query, Vec::with_capacity(visits.len()));
        visits.iter().for_each(|visit| visit.target.part.prefetch_facts(visit.cell));
        for &visit in visits {
            let cut = self.loosest_cut(visit);
            if visit.bound > cut.max(self.last_glimpse) {
                continue;
            }
            match visit.target.first_layer(self.reads, visit.cell) {
                Ok(layer) => cells.push((visit, layer, cut)),
                Err(Error::Pending) => {
                    self.pass.waiting.extend_from_slice(rows_of(&self.resumed, visit.id()));
                    self.ask_for(visit);
                }
                Err(error) => return Err(error),
            }
        }
        let mut survivors = Vec::new();
        let (mut ahead, mut rows_ahead) = (cells.iter(), 0);
        let mut centroids = cells.iter().map(|(it, ..)| it.target.part.prefetch(it.cell));
        centroids.by_ref().take(CENTROIDS_AHEAD).for_each(drop);
        for (at, (visit, layer, cut)) in cells.iter().enumerate() {
            centroids.next();
            while rows_ahead < visit.matches + ROWS_AHEAD
                && let Some((next, layer, _)) = ahead.next()
            {
                if !next.is_dense() {
                    next.prefetch(layer);
                }
                rows_ahead += next.matches;
            }
            rows_ahead -= visit.matches;
            if let resumed @ [_, ..] = rows_of(&self.resumed, visit.id()) {
                let rows = resumed.iter().map(|(_, row)| Survivor { cell: at as u32, ..*row });
                survivors.extend(rows.filter(|row| row.floor <= self.cuts.for_group(row.group)));
                continue;
            }
            self.pass.scored.rows += u64::from(visit.matches);
            let (cell, reach) = (visit.id(), cut.min(self.bar).max(self.last_glimpse));
            let done =
                self.again.0.binary_search(&cell).map_or(f64::NEG_INFINITY, |_| self.again.1);
            let next = cells.get(at + 1).filter(|it| it.0.is_dense()).map_or(&[][..], |it| &it.1);
            let ([best, floor], noise) =
                self.signs.scan(query, visit, [layer, next], reach, |index, score, floor| {
                    let group = query.group_at(visit.target, visit.first_place() + index);
                    if done < floor && floor <= self.cuts.for_group(group).min(self.bar) {
                        visit.target.part.prefetch_offset(visit.cell);
                        survivors.push(Survivor { floor, cell: at as u32, index, group });
                    }
                    if score <= self.last_glimpse {
                        let [score, margin] = [score, score - floor].map(|it| query.published(it));
                        self.pass.glimpses.push(Glimpse { cell, group, score, margin });
                    }
                });
            let [best, floor, bound, hope] =
                [best, floor, visit.bound, visit.hope].map(|it| query.published(it));
            self.pass.yields.push(Yield { cell, best, floor, bound, hope, noise });
        }
        let last = Glimpse::keep_best(&mut self.pass.glimpses, query.request.limit);
        self.last_glimpse = self.last_glimpse.min(last / query.published(1.0));
        if self.unfinished.is_empty() {
            match self.refine_survivors(&cells, &mut survivors) {
                Err(Error::Pending) => {}
                outcome => return outcome,
            }
        }
        survivors.sort_unstable_by_key(Survivor::block);
        for of_block in survivors.chunk_by(|a, b| a.block() == b.block()) {
            let (at, block) = of_block[0].block();
            let floor = of_block.iter().map(|row| row.floor).fold(f64::INFINITY, f64::min);
            self.unread.push((floor, cells[at as usize].0, block));
        }
        self.pass.waiting.extend(survivors.iter().map(|it| (cells[it.cell as usize].0.id(), *it)));
        let needed = survivors.iter().map(|survivor| survivor.cell).dedup();
        needed.for_each(|cell| self.ask_for(cells[cell as usize].0));
        Ok(())
    }

    /// The worst score with which a row of a cell could still count. While there are too few groups
    /// for an overall cut, a cell of known groups must beat what each has. That is only for a whole scan,
    /// since the yields of any other must not depend on which groups their holder has seen.
    fn loosest_cut(&self, visit: &Visit) -> f64 {
        let goes_by_group = self.query.is_whole && self.query.segments.group_of.is_some();
        if self.cuts.overall.is_finite() || !goes_by_group {
            return self.cuts.overall;
        }
        let places = visit.rows.iter().map(|index| visit.first_place() + index);
        let groups = places.map(|place| self.query.group_at(visit.target, place)).dedup();
        groups.map(|group| self.cuts.for_group(group)).fold(f64::NEG_INFINITY, f64::max)
    }

    /// Puts both layers of a cell in the next wave, with its rows' addresses.
    fn ask_for(&mut self, &Visit { target, cell, .. }: &Visit) {
        self.unfinished.push(target.cell_id(cell));
        self.reads.hint(target.object, target.part.whole_cell(cell));
        let will_need = |rows| (self.query.segments.will_need)(target.scope, rows);
        target.order.cover(&target.places, target.part.places(cell), will_need);
    }

    /// The disk's waves are short, but each takes two threads' turns. So one brings the best of
    /// the blocks that may be needed: enough for a first cut, and then, once there is one, far more.
    fn ask_disk(&mut self) {
        let limit = self.query.request.limit;
        let blocks = match self.cuts.overall.min(self.bar).is_finite() {
            true => limit.saturating_mul(4).max(DISK_WAVE_BLOCKS),
            false => limit,
        };
        self.unread.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let asked = self.unread.iter().filter(|(_, Visit { target, cell, .. }, block)| {
            self.reads.hint_disk(target.object, target.part.fine_place(*cell, *block))
        });
        asked.take(blocks).for_each(drop);
    }

    /// Takes the survivors in growing numbers, best first, so that the early ones rule out the rest.
    /// After an error, those that were not dealt with remain.
    fn refine_survivors(
        &mut self,
        cells: &[(&Visit, Layer, f64)],
        survivors: &mut Vec<Survivor>,
    ) -> Result<()> {
        let (mut blocks, mut count) = (FineBlocks::default(), self.query.request.limit);
        while !survivors.is_empty() {
            let kept = survivors.len().saturating_sub(count);
            survivors.select_nth_unstable_by(kept, |a, b| b.floor.total_cmp(&a.floor));
            survivors[kept..].sort_unstable_by_key(|survivor| (survivor.cell, survivor.index));
            let of_cells = survivors[kept..].chunk_by(|a, b| a.cell == b.cell);
            let of_cells = of_cells.map(|of_cell| (&cells[of_cell[0].cell as usize], of_cell));
            all(of_cells
                .clone()
                .map(|((visit, ..), rows)| self.read_fine(visit, rows, &mut blocks)))?;
            of_cells.for_each(|((visit, layer, _), rows)| self.refine(visit, layer, rows, &blocks));
            survivors.truncate(kept);
            // Any number of rows may tie, so the cuts are not made anew for each few more.
            if self.pass.contenders.len() > self.cut_contenders + self.cut_contenders / 16 {
                self.update_cuts();
                survivors.retain(|survivor| survivor.floor <= self.cuts.for_group(survivor.group));
            }
            count = count.saturating_mul(2);
        }
        self.pass.scored.blocks += blocks.len() as u64;
        Ok(())
    }

    /// Adds to `blocks` what they lack of the second layer of some ascending `survivors` of one cell.
    fn read_fine(
        &self,
        visit: &Visit,
        survivors: &[Survivor],
        blocks: &mut FineBlocks,
    ) -> Result<()> {
        let Visit { target, cell, .. } = visit;
        let wanted = survivors.iter().map(Survivor::block).dedup();
        let lacking = wanted.filter(|block| !blocks.contains_key(block)).collect_vec();
        let places =
            lacking.iter().map(|(_, block)| target.part.fine_place(*cell, *block)).collect_vec();
        let read = all(VectorPart::fine_blocks(self.reads, target.object, &places))?;
        blocks.extend(lacking.into_iter().zip(read));
        Ok(())
    }

    /// Scores some `survivors` of one cell by both layers.
    fn refine(
        &mut self,
        visit: &Visit,
        layer: &Layer,
        survivors: &[Survivor],
        blocks: &FineBlocks,
    ) {
        let (query, &Visit { target, cell, .. }) = (self.query, visit);
        let (part, pivot) = (target.part, query.exact_pivot(target, cell, &mut self.arm));
        for survivor @ &Survivor { floor, index, group, .. } in survivors {
            let block = &blocks[&survivor.block()];
            let coarse = part.coarse_rows(layer).get(index);
            let fine = part.fine_rows(block).get(index % FINE_BLOCK_ROWS);
            let error = codes::decode(coarse, fine, &mut self.residual).into();
            let radius = Coarse::of(coarse).radius;
            let likely = product(&self.arm, &self.residual, [pivot.arm_length as f32, radius]);
            let radius = radius.into();
            let score = pivot.score(query.is_dot, radius, likely);
            let estimate = Estimate { floor, ..query.estimate(visit, pivot, radius, error, score) };
            if estimate.bounds(WIDE).0 <= self.cuts.for_group(group) {
                let (scope, row) =
                    (target.scope, target.order.number_at(visit.first_place() + index));
                self.pass.contenders.push(Contender {
                    scope,
                    cell: visit.id(),
                    row,
                    group,
                    estimate,
                });
            }
        }
    }

    fn update_cuts(&mut self) {
        let uppers =
            self.pass.contenders.iter().map(|row| (row.estimate.bounds(WIDE).1, row.group));
        self.cuts = self.query.cuts(uppers);
        self.pass
            .contenders
            .retain(|row| row.estimate.bounds(WIDE).0 <= self.cuts.for_group(row.group));
        self.cut_contenders = self.pass.contenders.len();
    }

    fn finish(mut self) -> Result<RoundFindings> {
        self.update_cuts();
        self.ask_disk();
        let (query, contenders) = (self.query, &mut self.pass.contenders);
        contenders.sort_unstable_by_key(|row| (row.scope, row.row));
        let located = all(contenders.chunk_by(|a, b| a.scope == b.scope).map(|of_scope| {
            let rows = of_scope.iter().map(|row| row.row).collect_vec();
            (query.segments.addresses_of)(of_scope[0].scope, &rows)
        }));
        let addresses = match located {
            Ok(addresses) if self.unfinished.is_empty() => addresses,
            Ok(_) | Err(Error::Pending) => {
                self.unfinished.sort_unstable();
                self.pass.cells = self.unfinished;
                self.pass.waiting.sort_unstable_by_key(|(cell, _)| *cell);
                return Err(Error::Pending);
            }
            Err(error) => return Err(error),
        };
        let Pass { contenders, glimpses, yields, scored, .. } = std::mem::take(self.pass);
        let located = contenders.into_iter().zip(addresses.into_iter().flatten());
        let candidates = located.map(|(Contender { cell, row, group, estimate, .. }, address)| {
            let estimate = query.published_estimate(estimate);
            Candidate { cell, row, address, group, estimate, caution: WIDE }
        });
        let (candidates, scanned) = (candidates.collect(), yields.len() as u64);
        Ok(RoundFindings {
            candidates,
            yields,
            glimpses,
            scanned,
            scored,
            ..RoundFindings::default()
        })
    }
}
