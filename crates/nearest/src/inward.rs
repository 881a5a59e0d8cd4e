//! Finds the rows that lean towards a centre, as blurred or dim frames do, and those that glimpse another scene.
//!
//! They are nearer to all queries around it than their cells are. No probe finds them, since each cell has its own way to the
//! centre. But which marks go furthest that way is the same for all queries. So the stripes keep those *inward*
//! marks in that order, and score the first few with their bearings. A search reads on while the later ones tell.
//!
//! A glimpse makes a hit only for its own scene, so the first marks tell nothing of it. Where more marks lean than
//! chance explains, a search has all of those sifted for its scene, once its hits lie so far that one may be a glimpse.

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_segment::vector::CellId;

use crate::calls::{InwardCell, InwardReading, InwardReport};
use crate::leads::Leads;
use crate::probes::Direction;
use crate::rule::{GROWTH, Rule};
use crate::trail::Standing;

/// Below this share of the marks, those that were read are too few for their hits alone to tell of the others.
const FEW_READ: f32 = 1.0 / 32.0;

/// What the inward marks call for.
pub(crate) enum InwardNeed {
    Nothing,
    /// This share of them is to be read.
    Depth(f32),
    /// More rows lean so than the stripes keep marks of.
    Look,
}

/// What a search has learnt from the inward marks.
#[derive(Default)]
pub(crate) struct InwardTrail {
    leads: Leads,
    /// The depth of each named cell's first mark.
    depths: HashMap<CellId, f32>,
    /// The share that all stripes have read.
    depth: f32,
    left_out: Option<f64>,
    /// Whether some that lean beyond chance are yet to be sifted, once the stripes have told.
    has_unsifted: Option<bool>,
    /// How many cells the sifting has named.
    sifted_out: usize,
    /// How many cells it has handed out.
    led: usize,
}

impl InwardTrail {
    /// Takes in each stripe's report, which goes at least as deep as its last.
    pub fn add(&mut self, reports: &[InwardReport]) {
        self.depth = reports.iter().map(|it| it.depth).fold(1.0, f32::min);
        self.left_out = reports.iter().filter_map(|it| it.left_out).reduce(f64::min);
        *self.has_unsifted.get_or_insert(true) &= reports.iter().any(|it| it.has_unsifted);
        let cells = reports.iter().flat_map(|it| &it.cells);
        self.leads.extend(cells.clone().map(|it| (it.floor, it.cell)));
        for &InwardCell { cell, depth, .. } in cells {
            let Some(depth) = depth else {
                self.sifted_out += 1;
                continue;
            };
            self.depths.entry(cell).and_modify(|it| *it = it.min(depth)).or_insert(depth);
        }
    }

    /// The next reading, if it has a greater `depth` to reach or some `scenes` to sift for. It sifts again only for
    /// what was left out.
    pub fn reading(&self, depth: Option<f32>, mut scenes: Vec<Direction>) -> Option<InwardReading> {
        let is_again = depth.is_some() && self.left_out.is_some();
        scenes.retain(|_| self.has_unsifted == Some(true) || is_again);
        let depth = depth.or((!scenes.is_empty()).then_some(self.depth))?;
        Some(InwardReading { depth, scenes })
    }

    /// Hands out the best cells that `are_due` and may beat the `cut`: so many `first`, and more with each step.
    pub fn leads(
        &mut self,
        cut: f64,
        first: usize,
        are_due: impl Fn(&CellId) -> bool,
    ) -> Vec<CellId> {
        self.leads.retain(are_due);
        let cells = self.leads.take(self.leads.due(cut).min(first.max(GROWTH * self.led)));
        self.led += cells.len();
        cells
    }

    /// The cells that it has yet to hand out, each after its floor.
    pub fn cells(&self) -> &[(f64, CellId)] {
        self.leads.all()
    }

    /// About how many cells they would lead to at some greater `depth`.
    pub fn leads_at(&self, depth: f32, cut: f64) -> usize {
        let scored = self.depths.len() as f32 / (self.depths.len() + self.sifted_out) as f32;
        let times = 1.0 + scored * (depth / self.depth - 1.0);
        ((self.led + self.leads.due(cut)) as f32 * times) as usize
    }

    /// The marks are read several times as deep as any lies that *tells*: its cell held a hit, and would not have
    /// been scanned for its place. While few are read, as they are of a large table's at first, a near miss tells too.
    pub fn need(&self, standing: &Standing, rule: &Rule) -> InwardNeed {
        let &Standing { cut, frontier, ranking, scans } = standing;
        if self.depths.is_empty() && self.sifted_out == 0 {
            return InwardNeed::Nothing;
        }
        let near = if self.depth < FEW_READ { cut.midpoint(frontier).max(cut) } else { cut };
        let next = ranking.key_at(0).unwrap_or(f64::INFINITY);
        let tells = |&(cell, key, best): &(CellId, f64, f64)| {
            best <= near && (key > next || !ranking.has(&cell))
        };
        let telling = scans.leaning(cut).filter(tells);
        let telling = telling.filter_map(|(cell, ..)| Some((cell, *self.depths.get(&cell)?)));
        let late = telling.filter(|(_, depth)| GROWTH as f32 * depth > self.depth).collect_vec();
        let deepest = late.iter().map(|(_, depth)| *depth).reduce(f32::max);
        let has_left_out = self.left_out.is_some_and(|floor| floor <= cut);
        match deepest {
            Some(depth) if self.depth < 1.0 => {
                InwardNeed::Depth(((GROWTH * GROWTH) as f32 * depth).min(1.0))
            }
            _ if has_left_out => InwardNeed::Depth(self.depth),
            _ => {
                let hits = scans.hit_cells();
                let late_hits = late.iter().filter(|(cell, _)| hits.contains(cell)).count();
                if late_hits as f64 > rule.late_winners {
                    InwardNeed::Look
                } else {
                    InwardNeed::Nothing
                }
            }
        }
    }
}
