//! Scores the rows of chosen cells: all matches by their signs, and the best of them by both layers.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use lakepin_blocks::{Reads, Result, all};

use super::codes::{self, Coarse};
use super::floats::quantise;
use super::frontier::Near;
use super::metric::dot;
use super::part::FINE_BLOCK_ROWS;
use super::query::{Pivot, Query, ROUNDING};
use super::search::Candidate;
use super::shortlist::Cuts;
use super::simd::{masked_sums, prefetch};
use super::spread::Spread;
use super::tune;

/// A cell's rows tell no more about the spread than this many rows of different cells.
const INDEPENDENT_ROWS: usize = 8;

/// A row that its signs did not rule out.
struct Survivor {
    estimate: f64,
    /// The most that its code's error may add to the inner product, for each length of the arm.
    doubt: f64,
    /// Its cell, among those being scanned, and its index there.
    cell: u32,
    index: u32,
}

/// A cell that is being scanned.
struct Open<'a> {
    near: &'a Near,
    layer: Arc<Vec<u8>>,
    /// What rounding may add to its rows' estimates, as well as their codes' errors.
    slack: f64,
}

pub(super) struct Scan<'a> {
    query: &'a Query<'a>,
    reads: &'a Reads,
    /// The rows that may be among the best so far.
    pub candidates: Vec<Candidate>,
    pub cuts: Cuts,
    pub spread: Spread,
    pub rows: u64,
    survivors: Vec<Survivor>,
    arm: Vec<f32>,
    arm_bytes: Vec<i8>,
    residual: Vec<f32>,
    picks: Vec<u32>,
    sums: Vec<i32>,
}

impl<'a> Scan<'a> {
    pub fn new(reads: &'a Reads, query: &'a Query<'a>) -> Self {
        Self {
            query,
            reads,
            candidates: Vec::new(),
            cuts: Cuts::of(std::iter::empty(), query.search.limit),
            spread: Spread::new(query.width),
            rows: 0,
            survivors: Vec::new(),
            arm: vec![0.0; query.width],
            arm_bytes: vec![0; query.width],
            residual: vec![0.0; query.width],
            picks: Vec::new(),
            sums: Vec::new(),
        }
    }

    pub fn scan<'b>(&mut self, cells: impl Iterator<Item = &'b Near>) -> Result<()> {
        let mut cells = all(cells.map(|near| {
            let target = &self.query.targets[near.target as usize];
            let layer = target.part.coarse_layer(self.reads, target.object, near.cell)?;
            Ok(Open { near, layer, slack: 0.0 })
        }))?;
        self.survivors.clear();
        for index in 0..cells.len() {
            if let Some(next) = cells.get(index + 1).filter(|next| next.near.matches > 32) {
                prefetch(&next.layer);
            }
            self.scan_signs(index as u32, &mut cells[index]);
        }
        self.refine_survivors(&cells)
    }

    fn scan_signs(&mut self, cell: u32, open: &mut Open) {
        let (query, pivot) = (self.query, open.near.pivot);
        let target = &query.targets[open.near.target as usize];
        let (places, rows) =
            (target.part.places(open.near.cell), target.part.coarse_rows(&open.layer));
        self.picks.clear();
        if open.near.matches as usize == places.len() {
            self.picks.extend(0..open.near.matches);
        } else {
            target
                .places
                .iter_range(places.clone())
                .for_each(|place| self.picks.push(place - places.start));
            self.picks.iter().take(32).for_each(|&pick| prefetch(rows.get(pick)));
        }
        query.arm(target, open.near.cell, &mut self.arm);
        let arm = quantise(&self.arm, &mut self.arm_bytes);
        self.sums.resize(self.picks.len(), 0);
        masked_sums(&self.arm_bytes, rows, &self.picks, &mut self.sums);
        self.spread.observe(arm, &self.sums, self.sums.len().min(INDEPENDENT_ROWS));
        self.rows += self.picks.len() as u64;

        let (width, step, cut) = (query.width as f64, f64::from(arm.step), self.cuts.overall);
        let outer = f64::from(target.part.header.cells[open.near.cell as usize].outer);
        // The arm's bytes are each up to half a step off, and a scale is at most the radius.
        let (deviations, rounded) = match query.search.exhaustive {
            true => (1.0, 0.51 * step * width * outer),
            false => (tune!("Z1", 2.5) / width.sqrt(), step * outer),
        };
        open.slack = query.leverage() * rounded;
        let reach = query.leverage() * query.exposed_length(pivot, cut) * deviations;
        let bar = self.bar(open, cut);
        for (&index, &sum) in self.picks.iter().zip(&self.sums) {
            let Coarse { radius, scale } = Coarse::of(rows.get(index));
            let (radius, scale) = (f64::from(radius), f64::from(scale));
            let estimate = query.score(pivot, radius, f64::from(2 * sum - arm.sum) * step * scale);
            let (gap, squared_error) = (estimate - bar, width * scale * scale - radius * radius);
            if gap * gap.abs() <= reach * reach * squared_error.abs() {
                let doubt = squared_error.abs().sqrt() * deviations;
                self.survivors.push(Survivor { estimate, doubt, cell, index });
            }
        }
    }

    /// The estimate that a row of a cell must reach, but for its code's error, to be within `cut`.
    fn bar(&self, open: &Open, cut: f64) -> f64 {
        let Near { target, cell, pivot, .. } = *open.near;
        if cut.is_infinite() {
            return cut;
        }
        let target = &self.query.targets[target as usize];
        open.slack
            + if self.query.search.exhaustive {
                self.query.widened(target, cell, pivot, cut)
            } else {
                cut
            }
    }

    /// Takes the survivors in growing steps, best first, so that the early ones rule out the rest.
    fn refine_survivors(&mut self, cells: &[Open]) -> Result<()> {
        let mut survivors = std::mem::take(&mut self.survivors);
        let (mut blocks, mut step) = (HashMap::default(), self.query.search.limit.max(8));
        while !survivors.is_empty() {
            let kept = survivors.len().saturating_sub(step);
            survivors.select_nth_unstable_by(kept, |a, b| b.estimate.total_cmp(&a.estimate));
            survivors[kept..].sort_unstable_by_key(|survivor| (survivor.cell, survivor.index));
            let before = self.candidates.len();
            for of_cell in survivors[kept..].chunk_by(|a, b| a.cell == b.cell) {
                self.refine(&cells[of_cell[0].cell as usize], of_cell, &mut blocks)?;
            }
            survivors.truncate(kept);
            if self.candidates.len() > before {
                self.cuts = Cuts::of(
                    self.candidates.iter().map(|row| (row.upper, row.group)),
                    self.query.search.limit,
                );
                self.candidates.retain(|row| row.lower <= self.cuts.for_group(row.group));
                let bars: Vec<_> =
                    cells.iter().map(|open| self.bar_and_reach(open, self.cuts.overall)).collect();
                survivors.retain(|survivor| survivor.is_within(bars[survivor.cell as usize]));
            }
            step *= 2;
        }
        self.survivors = survivors;
        Ok(())
    }

    fn bar_and_reach(&self, open: &Open, cut: f64) -> (f64, f64) {
        let bar = self.bar(open, cut);
        (bar, self.query.leverage() * self.query.exposed_length(open.near.pivot, bar))
    }

    /// Scores some `survivors` of one cell by both layers.
    fn refine(
        &mut self,
        open: &Open,
        survivors: &[Survivor],
        blocks: &mut HashMap<(u32, u32), Bytes>,
    ) -> Result<()> {
        let (query, cell) = (self.query, open.near.cell);
        let target = &query.targets[open.near.target as usize];
        let (part, pivot) = (target.part, query.exact_pivot(target, cell, &mut self.arm));
        for survivor in survivors {
            let place = part.places(cell).start + survivor.index;
            let group = query.group_at(target, place);
            let cut = self.cuts.for_group(group);
            if group.is_some() && !survivor.is_within(self.bar_and_reach(open, cut)) {
                continue;
            }
            let block = survivor.index / FINE_BLOCK_ROWS;
            let block = match blocks.entry((survivor.cell, block)) {
                Entry::Occupied(read) => read.into_mut(),
                Entry::Vacant(new) => {
                    new.insert(part.fine_block(self.reads, target.object, cell, block)?)
                }
            };
            let coarse = part.coarse_rows(&open.layer).get(survivor.index);
            let fine = part.fine_rows(block).get(survivor.index % FINE_BLOCK_ROWS);
            let error = codes::decode(coarse, fine, &mut self.residual).into();
            let radius = Coarse::of(coarse).radius.into();
            let estimate = query.score(pivot, radius, dot(&self.arm, &self.residual));
            let margin = self.margin(open.near, pivot, radius, error, estimate);
            let (lower, upper) = (estimate - margin, estimate + margin);
            if lower <= cut {
                let (scope, row) = (target.scope, target.order.number_at(place));
                self.candidates.push(Candidate { scope, row, estimate, lower, upper, group });
            }
        }
        Ok(())
    }

    /// How far a row's true score may lie from the `estimate` by a code that is `error` off.
    fn margin(&self, near: &Near, pivot: Pivot, radius: f64, error: f64, estimate: f64) -> f64 {
        let query = self.query;
        let worst = ((estimate.max(0.0) + error * error).sqrt() + error).powi(2);
        let coding = query.leverage() * query.exposed_length(pivot, worst) * error;
        let (drift, beyond) = query.drift(&query.targets[near.target as usize], near.cell, worst);
        let rounding = ROUNDING
            * radius
            * (query.leverage() * pivot.arm_length + if query.is_dot { 0.0 } else { radius });
        let leaning = match query.search.exhaustive {
            true => coding + drift,
            false => {
                (coding * coding + drift * drift).sqrt() * tune!("Z2", 1.3)
                    / (query.width as f64).sqrt()
            }
        };
        leaning + beyond + rounding
    }
}

impl Survivor {
    fn is_within(&self, (bar, reach): (f64, f64)) -> bool {
        self.estimate - reach * self.doubt <= bar
    }
}
