//! Measures how all stretches of a mounted shard lean towards the [centres](crate::centres) around their groups.

use itertools::Itertools;

use crate::centres::Centres;
use crate::codes::Layer;
use crate::marks::{Gauge, Lean};
use crate::tree::Tree;

/// Those of a shard of `tree`, whose groups have these `starts`.
pub fn of(
    tree: &Tree,
    mut gauge: Gauge,
    layers: [Layer; 2],
    first_group: u32,
    starts: &[u32],
) -> Vec<Lean> {
    let entries = starts.iter().tuple_windows().map(|(start, end)| *start..*end);
    let groups = (first_group..).zip(entries).filter(|it| !it.1.is_empty());
    for (region, groups) in &groups.chunk_by(|it| tree.groups.region_of(it.0)) {
        let centres = Centres::of_region(tree, region);
        for (group, entries) in groups {
            let anchor = tree.groups.anchor(group, &tree.space);
            gauge.aim_at(centres.around(&anchor.point, tree.habits.usual_offset));
            for entry in entries {
                gauge.measure(entry, || anchor.child(layers.map(|it| it.rows.get(entry))).point);
            }
        }
    }
    gauge.finish()
}
