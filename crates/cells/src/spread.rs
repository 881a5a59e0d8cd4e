//! Draws a few matching cells from all depths of a stripe's ranking.
//!
//! A search learns from its best cells how rows lie about their keys. Those behind them may be of another kind.

use itertools::Itertools;
use lakepin_segment::vector::CellId;

use crate::lanes::probe::ones;
use crate::scan::ShardScan;

impl ShardScan<'_> {
    /// Its share of the [`spread_cells`](lakepin_nearest::Rule::spread_cells). Each doubling of the rank has as many,
    /// from about where a first scan ends.
    pub fn spread(&self) -> Vec<CellId> {
        let (rule, stripes) = (&self.search.inquiry.rule, self.stripe.tree.stripes as usize);
        let (count, groups) = (rule.spread_cells.div_ceil(stripes), self.ranking.sampled_groups());
        let scanned = rule.first_cells as f32 / (stripes * self.matching()) as f32;
        let first = scanned.max((groups.len() as f32).recip());
        if first >= 1.0 {
            return Vec::new();
        }
        let start =
            |draw: usize| groups.len() as f32 * first.powf(1.0 - draw as f32 / count as f32);
        let draw = |draw: usize| {
            let places = start(draw) as usize..(start(draw + 1).ceil() as usize).min(groups.len());
            groups[places].iter().find_map(|(_, group)| self.cell_of_group(*group, draw))
        };
        (0..count).filter_map(draw).unique().collect()
    }

    /// One of the matching cells of a `group`, chosen by the number of the `draw`.
    fn cell_of_group(&self, group: u32, draw: usize) -> Option<CellId> {
        let group = group + self.stripe.tree.groups.of_stripe(self.stripe.number).start;
        let mut cells = Vec::new();
        for (member, matches) in self.members() {
            let entries = member.shard.entries_of_group(group);
            let Some(words) = matches.words() else {
                cells.extend(entries.map(|entry| (member, entry)));
                continue;
            };
            let places = entries.start / 64..entries.end.div_ceil(64).min(words.len() as u32);
            for place in places {
                let near = ones(words[place as usize]).map(|bit| 64 * place + bit as u32);
                cells.extend(near.filter(|it| entries.contains(it)).map(|entry| (member, entry)));
            }
        }
        let middle = draw.wrapping_mul(0x9E37_79B9).checked_rem(cells.len())?;
        cells.rotate_left(middle);
        cells.into_iter().find_map(|(member, entry)| {
            let (segment, cell) = member.shard.cell_of(entry);
            Some(CellId { segment: member.indexes[segment as usize]?, cell })
        })
    }
}
