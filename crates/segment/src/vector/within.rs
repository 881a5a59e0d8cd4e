//! Every row that may lie within a distance of any of some queries, in one pass over the cells.
//!
//! In an exhaustive sweep nothing is a guess: a cell is passed over only if its radius rules it out, and a
//! row only if the worst error of its code does.

use itertools::{Itertools, izip};
use lakepin_blocks::{Error, Reads, Result, all};
use serde::{Deserialize, Serialize};

use super::candidate::WIDE;
use super::codes::{self, Coarse};
use super::floats::product;
use super::part::FINE_BLOCK_ROWS;
use super::query::{SegmentsQuery, Visit};
use super::signs::SignsScratch;
use super::{Approximate, CellId, Metric, Request, ScanRound, Segments, VectorPart, VectorScope};

/// The queries' views of so many cells are held at once.
const CELLS_AT_ONCE: usize = 128;

/// Asks for all rows that may score `ceiling` or less for any of its queries.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Sweep {
    /// Rankable vectors of one length. A row's score is the least of those that they give it.
    pub queries: Vec<Vec<f32>>,
    /// The metric that the parts were built for.
    pub metric: Metric,
    /// Rows that score above this are left out.
    pub ceiling: f64,
    /// Whether the rows' bounds must hold for certain, and not only nearly always.
    pub exhaustive: bool,
}

/// A row that a [`Sweep`] has found.
#[derive(Debug, Clone, Copy)]
pub struct Swept {
    /// Its segment's index in the version.
    pub segment: u32,
    /// Its number there.
    pub row: u32,
    /// Its least and greatest score. The least does not depend on the ceiling.
    pub bounds: (f64, f64),
}

/// Room to sweep one cell after another in.
struct Sweeper<'a> {
    reads: &'a Reads,
    queries: &'a [SegmentsQuery<'a>],
    /// The ceiling, as the cells see it.
    cut: f64,
    signs: SignsScratch,
    /// The rows that their signs do not rule out: the query, the index in the cell, and the floor.
    survivors: Vec<(usize, u32, f64)>,
    arm: Vec<f32>,
    residuals: Vec<f32>,
}

impl Sweep {
    fn request(&self, query: &[f32]) -> Request {
        let Self { metric, ceiling, exhaustive, .. } = *self;
        let query = Approximate { values: query.to_vec(), error: 0.0 };
        Request { query, from_examples: None, metric, limit: usize::MAX, ceiling, exhaustive }
    }
}

impl Segments<'_> {
    /// Those cells that hold a match and that it `takes`, cut into passes.
    pub fn sweep_passes(
        &self,
        reads: &Reads,
        sweep: &Sweep,
        takes: impl Fn(&CellId) -> bool,
    ) -> Result<Vec<Vec<CellId>>> {
        let Some(query) = sweep.queries.first() else { return Ok(Vec::new()) };
        let passes = self.begin(reads, &sweep.request(query), &ScanRound::ScanAll)?.1;
        let cells = passes.into_iter().flat_map(|pass| pass.cells).filter(takes).collect_vec();
        Ok(self.passes(&cells))
    }

    /// What a `sweep` finds in the `cells` of one pass, in the order of their segments. Takes one wave.
    pub fn sweep(&self, reads: &Reads, sweep: &Sweep, cells: &[CellId]) -> Result<Vec<Swept>> {
        let requests = sweep.queries.iter().map(|query| sweep.request(query)).collect_vec();
        let found = all(self.scopes.iter().enumerate().map(|(index, scope)| {
            let cells = CellId::of_segment(cells, scope.segment);
            if cells.is_empty() {
                return Ok(Vec::new());
            }
            // Each query may have to put the rows in the order of the cells, so it sees only those of the pass.
            let rows = &scope.rows.and(&scope.part.rows_of(reads, scope.object, cells)?);
            let (scopes, will_need) =
                (&[VectorScope { rows, ..*scope }], &|_, it| (self.will_need)(index, it));
            let alone = Segments { scopes, will_need, ..*self };
            let mut queries =
                all(requests.iter().map(|it| SegmentsQuery::new(reads, it, &alone, 0..1)))?;
            queries.iter_mut().for_each(|query| query.has_wide_margin = true);
            Sweeper::new(reads, &queries).sweep(cells)
        }))?;
        Ok(found.concat())
    }
}

impl<'a> Sweeper<'a> {
    fn new(reads: &'a Reads, queries: &'a [SegmentsQuery<'a>]) -> Self {
        let (first, width) = (&queries[0], queries[0].width);
        let cut = first.request.ceiling / first.published(1.0);
        let (survivors, arm, residuals) = (Vec::new(), vec![0.0; width], Vec::new());
        Self { reads, queries, cut, signs: SignsScratch::new(width), survivors, arm, residuals }
    }

    fn sweep(&mut self, cells: &[CellId]) -> Result<Vec<Swept>> {
        let mut found = Vec::new();
        all(cells.chunks(CELLS_AT_ONCE).map(|cells| {
            let views = self.queries.iter().map(|query| query.visits(cells)).collect_vec();
            all((0..views[0].len()).map(|at| {
                let visits = views.iter().map(|visits| &visits[at]).collect_vec();
                self.sweep_cell(&visits, &mut found).inspect_err(|error| {
                    if matches!(error, Error::Pending) {
                        self.ask_for(visits[0]);
                    }
                })
            }))
        }))?;
        Ok(found)
    }

    /// Puts both layers of a cell in the next wave, with its rows' addresses.
    fn ask_for(&self, &Visit { target, cell, .. }: &Visit) {
        self.reads.hint(target.object, target.part.whole_cell(cell));
        let will_need = |rows| (self.queries[0].segments.will_need)(target.scope, rows);
        target.order.cover(&target.places, target.part.places(cell), will_need);
    }

    /// Adds the rows of one cell to `found`, given each query's visit of it.
    fn sweep_cell(&mut self, visits: &[&Visit], found: &mut Vec<Swept>) -> Result<()> {
        let Self { reads, queries, cut, ref mut signs, ref mut survivors, .. } = *self;
        if visits.iter().all(|visit| visit.bound > cut) {
            return Ok(());
        }
        let layer = visits[0].target.first_layer(reads, visits[0].cell)?;
        survivors.clear();
        let possible = izip!(0.., queries, visits).filter(|it| it.2.bound <= cut);
        for (at, query, visit) in possible.sorted_unstable_by(|a, b| a.2.hope.total_cmp(&b.2.hope))
        {
            signs.scan(query, visit, [&layer, &[]], cut, |index, _, floor| {
                survivors.extend((floor <= cut).then_some((at, index, floor)));
            });
        }
        if survivors.is_empty() {
            return Ok(());
        }
        let errors = self.decode(visits[0], &layer)?;
        let mut bounds = vec![(f64::INFINITY, f64::INFINITY); errors.len()];
        let (Visit { target, cell, .. }, width) = (visits[0], self.arm.len());
        for of_query in self.survivors.chunk_by(|a, b| a.0 == b.0) {
            let (query, visit) = (&queries[of_query[0].0], visits[of_query[0].0]);
            let pivot = query.exact_pivot(visit.target, *cell, &mut self.arm);
            for &(_, index, floor) in of_query {
                // The likeliest query came first, and mostly leaves the others no say in the bounds.
                if floor >= bounds[index as usize].1 {
                    continue;
                }
                let (at, coarse) = (index as usize, target.part.coarse_rows(&layer).get(index));
                let (residual, radius) =
                    (&self.residuals[at * width..][..width], Coarse::of(coarse).radius);
                let likely = product(&self.arm, residual, [pivot.arm_length as f32, radius]);
                let score = pivot.score(query.is_dot, radius.into(), likely);
                let error = errors[at].unwrap_or_default().into();
                let (lower, upper) =
                    query.estimate(visit, pivot, radius.into(), error, score).bounds(WIDE);
                bounds[at] =
                    (bounds[at].0.min(lower.max(floor)), bounds[at].1.min(upper.max(floor)));
            }
        }
        let within = izip!(visits[0].first_place().., bounds, errors);
        let within = within.filter(|(_, (lower, _), error)| error.is_some() && *lower <= cut);
        found.extend(within.map(|(place, (lower, upper), _)| Swept {
            segment: target.segment,
            row: target.order.number_at(place),
            bounds: (queries[0].published(lower), queries[0].published(upper)),
        }));
        Ok(())
    }

    /// Writes the residual of each row that survives, once for all queries, and gives its code's error.
    fn decode(&mut self, visit: &Visit, layer: &[u8]) -> Result<Vec<Option<f32>>> {
        let (part, width) = (visit.target.part, self.arm.len());
        let mut errors = vec![None; part.places(visit.cell).len()];
        self.survivors.iter().for_each(|&(_, index, _)| errors[index as usize] = Some(0.0));
        self.residuals.resize(self.residuals.len().max(errors.len() * width), 0.0);
        let blocks = errors.chunks(FINE_BLOCK_ROWS as usize);
        let blocks = blocks.positions(|rows| rows.iter().any(Option::is_some)).collect_vec();
        let places = blocks.iter().map(|&it| part.fine_place(visit.cell, it as u32)).collect_vec();
        let read = all(VectorPart::fine_blocks(self.reads, visit.target.object, &places))?;
        for (block, fine) in blocks.into_iter().zip(read) {
            let first = block * FINE_BLOCK_ROWS as usize;
            let rows = izip!(
                0..FINE_BLOCK_ROWS,
                &mut errors[first..],
                self.residuals[first * width..].chunks_mut(width)
            );
            for (offset, error, residual) in rows.filter(|(_, error, _)| error.is_some()) {
                let coarse = part.coarse_rows(layer).get(first as u32 + offset);
                *error = Some(codes::decode(coarse, part.fine_rows(&fine).get(offset), residual));
            }
        }
        Ok(errors)
    }
}
