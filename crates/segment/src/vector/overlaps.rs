//! Finds the cells that mix so many streams that their centroids hardly differ from their neighbours'.
//!
//! A cell's *neighbours* are the full cells just before and after it, since near cells mostly come together.

use std::f32::consts::FRAC_1_SQRT_2;

use itertools::Itertools;

use super::clustering::CELL_ROWS;
use super::floats::{add_bytes, distance_to_bytes};
use super::part::VectorHeader;

/// Cells that each mix five streams lie about so far apart, in their median radii.
const OVERLAPPING_GAP: f32 = FRAC_1_SQRT_2;

/// How little a cell's centroid says of its rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Overlap {
    None,
    /// It overlaps one neighbour, as the two halves of a stream may.
    OneSided,
    /// It overlaps both, or its median radius holds the centroid of a neighbour that does.
    Mixed,
}

/// That of each cell of `header`, whose centroids have this `width`.
pub(super) fn of_cells(header: &VectorHeader, width: usize) -> Vec<Overlap> {
    let cells = &header.cells;
    let full = cells.iter().positions(|cell| usize::from(cell.rows) >= CELL_ROWS / 2).collect_vec();
    let bytes_of = |cell: usize| &header.centroids[cell * width..][..width];
    let mut centroid = vec![0.0; width];
    let gaps_of = |cell: usize| {
        centroid.fill(0.0);
        add_bytes(&mut centroid, bytes_of(cell), cells[cell].step);
        let unit = cells[cell].outer.max(cells[cell].step).max(1e-35);
        let (before, rest) = full.split_at(full.partition_point(|&other| other < cell));
        [before.last(), rest.iter().find(|&&other| other > cell)].map(|other| {
            let &other = other?;
            let gap = distance_to_bytes(&centroid, bytes_of(other), cells[other].step, unit);
            Some((other, gap as f32 / cells[cell].typical))
        })
    };
    let gaps = (0..cells.len()).map(gaps_of).collect_vec();
    let neighbours = |cell: usize| gaps[cell].into_iter().flatten();
    let overlapped = |cell| neighbours(cell).filter(|(_, gap)| *gap < OVERLAPPING_GAP).count();
    let overlap = |cell| match overlapped(cell) {
        2 => Overlap::Mixed,
        _ if neighbours(cell).any(|(other, gap)| gap < 1.0 && overlapped(other) == 2) => {
            Overlap::Mixed
        }
        1 => Overlap::OneSided,
        _ => Overlap::None,
    };
    (0..cells.len()).map(overlap).collect()
}
