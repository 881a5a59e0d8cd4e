//! Scores the first of a stripe's [inward marks](crate::marks::InwardMarks), and sifts the others.

use lakepin_nearest::{Bearings, InwardCell, InwardReading, InwardReport, PROBED_POWER, Rule};

use crate::candidates::{Scorer, SiftedMarks};
use crate::matching::{CellSearch, Matches};
use crate::stripe::Stripe;

impl Stripe<'_> {
    /// What is read of them with its `bearings`. The matches among those grow as a first probe's marks would on a
    /// table of just the matches. A sifting that reads more than such a probe waits until the hits show that it is needed.
    pub(crate) fn first_reading(&self, bearings: &Bearings, rule: &Rule) -> InwardReading {
        let (Bearings { census, matching_share, .. }, stripes) =
            (bearings, self.tree.stripes as f32);
        let wanted = rule.scored_inward
            * (stripes * matching_share * census.total()).powf(PROBED_POWER)
            / stripes;
        let depth = (wanted / (matching_share * census.inward as f32)).min(1.0);
        let scenes = bearings.from_centres.iter().map(|it| it.direction.clone());
        let sifted = self.members.iter().filter_map(|it| it.shard.inward(self.tree));
        let sifted = sifted.map(|it| it.sifted as usize * scenes.len()).sum::<usize>() as f32;
        let is_brief = sifted * stripes
            <= rule.bulk_depth * rule.probed_marks * (stripes * census.total()).powf(PROBED_POWER);
        InwardReading { depth, scenes: scenes.filter(|_| is_brief).collect() }
    }

    /// The best cells of some `reading` that may hold a hit of a `search`, and so many at `most`.
    pub(crate) fn inward(
        &self,
        CellSearch { request, inquiry, .. }: &CellSearch,
        matches: &[Matches],
        reading: &InwardReading,
        most: usize,
    ) -> Option<InwardReport> {
        let (marking, depth) = (self.tree.marking()?, reading.depth);
        let (scorer, cut) =
            (Scorer::new(self.tree, marking, request), request.keys()(request.ceiling));
        let (mut cells, mut marks_read, mut has_unsifted) = (Vec::new(), 0, false);
        for (member, matches) in self.members.iter().zip(matches).filter(|it| it.1.count() > 0) {
            let Some(inward) = member.shard.inward(self.tree) else { continue };
            let all = inward.lists.count();
            let end = all.min((depth * all as f32).ceil() as u32);
            let (central, sifted) =
                (end.min(inward.central.count()), inward.sifted.saturating_sub(end));
            marks_read +=
                u64::from(end + central) + u64::from(sifted) * reading.scenes.len() as u64;
            has_unsifted |= sifted > 0 && reading.scenes.is_empty();
            let copies = [
                (&inward.lists, end, inward.pointing(end, &reading.scenes)),
                (&inward.central, central, Vec::new()),
            ];
            for (marks, end, pointing) in copies {
                let chosen = (0..end).chain(pointing).map(|it| (it, 0.0));
                let chosen = marks.by_shard(&chosen.collect()).remove(0);
                let matching = SiftedMarks::of(&chosen, matches, f32::INFINITY);
                scorer.sight((member, marks, &Default::default()), &matching, |number, it| {
                    let (cell, floor) = (it.cell, it.floor(inquiry.rule.inward_margin));
                    let depth = (number < end).then_some(number as f32 / all as f32);
                    cells.extend((floor <= cut).then_some(InwardCell { cell, floor, depth }));
                });
            }
        }
        let by_floor = |a: &InwardCell, b: &InwardCell| a.floor.total_cmp(&b.floor);
        let left_out =
            (cells.len() > most).then(|| cells.select_nth_unstable_by(most, by_floor).1.floor);
        cells.truncate(most);
        Some(InwardReport { cells, left_out, depth, has_unsifted, marks_read })
    }
}
