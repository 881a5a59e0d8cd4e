//! An experiment: a level above the cells, so that a search scores only the cells of the nearest
//! groups. `LAKEPIN_DIRECTORY_SHARE` is the share of the cells that it scores. Not for dot.

use std::sync::LazyLock;

use itertools::Itertools;

use super::floats::{add_bytes, distance_to_bytes};
use super::part::Header;
use super::points::Points;
use super::query::Query;

const GROUP_CELLS: usize = 16;
const PASSES: usize = 3;

pub(super) static SHARE: LazyLock<Option<f64>> =
    LazyLock::new(|| std::env::var("LAKEPIN_DIRECTORY_SHARE").ok()?.parse().ok());

/// Groups of a segment's cells, with their means.
pub(super) struct Directory {
    groups: Vec<Vec<u32>>,
    means: Points,
}

impl std::fmt::Debug for Directory {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} groups", self.groups.len())
    }
}

impl Directory {
    pub fn new(header: &Header, width: usize) -> Self {
        let mut points = Points::with_capacity(width, header.cells.len());
        for (cell, bytes) in header.cells.iter().zip(header.centroids.chunks(width)) {
            let mut centroid = vec![0.0; width];
            add_bytes(&mut centroid, bytes, cell.step);
            points.push(&centroid, 1.0);
        }
        let all = 0..points.len() as u32;
        let mut groups = points.split(all.clone().collect(), GROUP_CELLS, 2 * GROUP_CELLS);
        for _ in 0..PASSES {
            let (means, mut scratch) = (points.means(&groups), Default::default());
            groups.iter_mut().for_each(Vec::clear);
            all.clone()
                .for_each(|cell| groups[points.nearest(cell, &means, &mut scratch).0].push(cell));
            groups.retain(|group| !group.is_empty());
        }
        Self { means: points.means(&groups), groups }
    }
}

/// For each target, the cells with a match in the nearest groups: `share` of as many as there are
/// cells. Matches are looked for only there.
pub(super) fn cells(query: &Query, share: f64) -> Vec<Option<Vec<u32>>> {
    let mut groups = Vec::new();
    for (index, target) in query.targets.iter().enumerate() {
        let Some(directory) = &target.part.directory else { continue };
        for (group, cells) in (0..).zip(&directory.groups) {
            let (mean, step) = directory.means.get(group);
            groups.push((distance_to_bytes(&target.arm, mean, step, 1.0), index, cells));
        }
    }
    let total: usize = query.targets.iter().map(|target| target.part.cells()).sum();
    let (mut chosen, mut left) = (vec![Vec::new(); query.targets.len()], share * total as f64);
    for (_, index, cells) in groups.into_iter().sorted_unstable_by(|a, b| a.0.total_cmp(&b.0)) {
        if left <= 0.0 {
            break;
        }
        for &cell in cells.iter().filter(|&&cell| query.targets[index].matches_in(cell) > 0) {
            chosen[index].push(cell);
            left -= 1.0;
        }
    }
    chosen.into_iter().map(|cells| Some(cells.into_iter().sorted_unstable().collect())).collect()
}
