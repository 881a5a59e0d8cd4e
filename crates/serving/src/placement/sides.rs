//! Divides a home into two *sides*, each of which holds one whole copy.
//!
//! A query keeps to one side, so it calls half of the nodes. Each side has half of every zone, and places
//! its copy by itself. So the work of a lost node or zone spreads evenly over the nodes that are left.

use itertools::Itertools;
use lakepin_cluster::Members;

/// Where a node stands. A part's owners are never both on the left, or both on the right.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Side {
    Left,
    /// The odd node of its zone, which gives half of itself to each side.
    Both,
    Right,
}

/// Each node's side, given the `zones` that keep owners apart. Two such zones are the sides themselves,
/// so no query crosses them.
///
/// Any other zone is cut at the median of its nodes' names. A node that comes or goes thus moves
/// at most one other, and that only by half.
pub(super) fn sides_of(members: &Members, zones: &[Option<u32>]) -> Vec<Side> {
    if let [Some(left), Some(_)] = zones.iter().unique().sorted().collect_vec()[..] {
        let side = |zone: &Option<u32>| if *zone == Some(*left) { Side::Left } else { Side::Right };
        return zones.iter().map(side).collect();
    }
    let mut sides = vec![Side::Both; zones.len()];
    for mut nodes in (0..zones.len()).into_group_map_by(|node| zones[*node]).into_values() {
        nodes.sort_unstable_by_key(|node| members.profile(*node).name);
        for (left, right) in nodes.iter().zip(nodes.iter().rev()).take(nodes.len() / 2) {
            (sides[*left], sides[*right]) = (Side::Left, Side::Right);
        }
    }
    sides
}
