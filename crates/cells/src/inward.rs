//! Scores the first of a stripe's [inward marks](crate::marks::ShardMarks::inward).

use lakepin_nearest::{Bearings, InwardCell, InwardReport, PROBED_POWER, Rule};

use crate::candidates::{Scorer, SiftedMarks};
use crate::matching::{CellSearch, Matches};
use crate::stripe::Stripe;

impl Stripe<'_> {
    /// The share of them that is read with its `bearings`. The matches among those grow as a first
    /// probe's marks would on a table of just the matches.
    pub(crate) fn first_depth(&self, bearings: &Bearings, rule: &Rule) -> f32 {
        let (Bearings { census, matching_share, .. }, stripes) =
            (bearings, self.tree.stripes as f32);
        let wanted = rule.scored_inward
            * (stripes * matching_share * census.total()).powf(PROBED_POWER)
            / stripes;
        (wanted / (matching_share * census.inward as f32)).min(1.0)
    }

    /// The best cells of those up to some `depth` that may hold a hit of a `search`, and so many at `most`.
    /// Under dot, a row gains nothing by lying nearer to the centre.
    pub(crate) fn inward(
        &self,
        CellSearch { request, inquiry, .. }: &CellSearch,
        matches: &[Matches],
        depth: f32,
        most: usize,
    ) -> Option<InwardReport> {
        let marking = self.tree.marking().filter(|_| self.tree.space.axis().is_none())?;
        let (scorer, cut) =
            (Scorer::new(self.tree, marking, request), request.keys()(request.ceiling));
        let (mut cells, mut marks_read) = (Vec::new(), 0);
        for (member, matches) in self.members.iter().zip(matches).filter(|it| it.1.count() > 0) {
            let Some(marks) = member.shard.marks().map(|it| &it.inward) else { continue };
            let all = marks.count() as f32;
            let first = (0..marks.count().min((depth * all).ceil() as u32)).map(|it| (it, 0.0));
            let first = marks.by_shard(&first.collect()).remove(0);
            marks_read += first.len() as u64;
            let sifted = SiftedMarks::of(&first, matches, f32::INFINITY);
            scorer.sight((member, marks, &Default::default()), &sifted, |number, it| {
                let (floor, depth) = (it.floor(inquiry.rule.inward_margin), number as f32 / all);
                cells.extend((floor <= cut).then_some(InwardCell { cell: it.cell, floor, depth }));
            });
        }
        let by_floor = |a: &InwardCell, b: &InwardCell| a.floor.total_cmp(&b.floor);
        let left_out =
            (cells.len() > most).then(|| cells.select_nth_unstable_by(most, by_floor).1.floor);
        cells.truncate(most);
        Some(InwardReport { cells, left_out, depth, marks_read })
    }
}
