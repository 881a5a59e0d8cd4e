//! A mounted shard's wide entries, which every search tests for whether they surround its query.
//!
//! An entry is filed by its centroid. If its cell is wider than its way to its group, as a cell of unrelated
//! rows is, the cell's rows lie in other groups than the entry. A query near one of them would never come by.
//! A mixed cell counts as wide too, since it ranks no better than its neighbours for one of its own rows.
//!
//! Groups get tighter as a table grows, until its ordinary cells are wider than their ways to them. But a search
//! then opens many more groups around its query. So an ordinary cell that fits its region does not count as wide.

use itertools::Itertools;
use lakepin_segment::vector::kernels::dot;

use crate::codes::{First, Layer, Second, end_of};
use crate::tree::Tree;

/// The rows of an ordinary cell lie within so many times the length of the table's long residuals.
const ORDINARY_RADIUS: f32 = 1.5;

pub struct Wide {
    pub entry: u32,
    /// The shard's number for its group.
    pub group: u32,
    /// The greatest radius of its rows.
    pub radius: f32,
    /// Under dot, its centroid's distance from zero.
    pub length: f32,
    pub is_mixed: bool,
}

/// The wide entries of a shard of `tree`, in ascending order. Its groups have these `starts`.
pub fn entries(tree: &Tree, layers: [Layer; 2], first_group: u32, starts: &[u32]) -> Vec<Wide> {
    let (space, mut wide) = (&tree.space, Vec::new());
    let from_region = tree.habits.usual_offset + tree.groups.usual_offset(space);
    let ordinary = tree.marking().map_or(0.0, |it| ORDINARY_RADIUS * space.length(it.long));
    for (group, (&start, &end)) in (0..).zip(starts.iter().tuple_windows()) {
        let mut anchor = None;
        for entry in start..end {
            let codes = layers.map(|layer| layer.rows.get(entry));
            let (first, second): (First, Second) = (end_of(codes[0]), end_of(codes[1]));
            let [typical, radius] = second.radii(first.radius(), space.axis().is_some());
            let squared_offset = space.squared_offset(first.factor());
            let width = typical.powi(2).max(radius.powi(2) / 2.0);
            let is_found = width <= squared_offset.min(tree.habits.usual_offset)
                || radius <= ordinary && width <= from_region;
            if is_found && !second.is_mixed() {
                continue;
            }
            let length = space.axis().map_or(0.0, |_| {
                let of_group = || tree.groups.anchor(first_group + group, space);
                let centroid = anchor.get_or_insert_with(of_group).child(codes);
                centroid.length_from(-dot(&space.centre, &space.centre).sqrt() / space.unit)
            });
            wide.push(Wide { entry, group, radius, length, is_mixed: second.is_mixed() });
        }
    }
    wide.shrink_to_fit();
    wide
}
