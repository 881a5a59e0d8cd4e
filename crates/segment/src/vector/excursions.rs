//! Finds the rows at which a sequence jumps away and soon comes back, such as frames in which
//! something shows for a moment. They may lie no further from their centroid than other rows do.

use itertools::Itertools;

use super::floats::median;
use super::points::Points;

/// A longer excursion moves its centroid, or sticks out of its cell.
const MOST_ROWS: usize = 8;
/// A jump covers at least this share of an ordinary row's squared radius.
const LEAST_JUMP: f32 = 0.5;
/// Its square is also this many times that of its cell's median step, or the rows are in no order.
const LEAST_STEPS: f32 = 2.5;
/// Only the furthest excursions count, one for this many rows. More would not be rare.
const ROWS_AN_EXCURSION: usize = 128;

/// The excursions in `cells`, whose points are in the order of their tour. None overlaps another.
pub(super) fn find<'a>(
    points: &Points,
    cells: impl Iterator<Item = &'a [u32]>,
    ordinary: f32,
) -> Vec<&'a [u32]> {
    let found = cells.flat_map(|rows| find_among(points, rows, ordinary));
    let most = points.len().div_ceil(ROWS_AN_EXCURSION);
    found.k_largest_by(most, |a, b| a.0.total_cmp(&b.0)).map(|(_, rows)| rows).collect()
}

/// Each comes after the square of its jump.
fn find_among<'a>(points: &Points, rows: &'a [u32], ordinary: f32) -> Vec<(f32, &'a [u32])> {
    points.prefetch(rows);
    let distance = |a: usize, b: usize| points.distance(rows[a], points, rows[b]);
    let steps = (1..rows.len()).map(|row| distance(row - 1, row)).collect_vec();
    if steps.is_empty() {
        return Vec::new();
    }
    let least_jump = (LEAST_JUMP * ordinary).max(LEAST_STEPS * median(steps.clone()));
    let (mut found, mut start) = (Vec::new(), 1);
    while start < rows.len() {
        let ends = start + 1..rows.len().min(start + 1 + MOST_ROWS);
        let mut jumps = ends.map(|end| (steps[start - 1].min(steps[end - 1]), start..end));
        let excursion = jumps.find(|(jump, places)| {
            *jump > least_jump && distance(start - 1, places.end) < jump / 2.0
        });
        start = excursion.as_ref().map_or(start, |(_, places)| places.end) + 1;
        found.extend(excursion.map(|(jump, places)| (jump, &rows[places])));
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Points in a plane, of which one coordinate creeps and the other is given.
    fn path(height: impl Fn(u32) -> f32) -> Points {
        let mut points = Points::with_capacity(64, 0);
        for row in 0..1280 {
            let mut values = [0.0; 64];
            (values[0], values[1]) = (row as f32 / 1000.0, height(row));
            points.push(&values, 1.0);
        }
        points
    }

    fn excursions(points: &Points) -> Vec<Vec<u32>> {
        let rows = (0..points.len() as u32).collect_vec();
        find(points, rows.chunks(256), 0.1).into_iter().map(<[u32]>::to_vec).sorted().collect()
    }

    #[test]
    fn only_a_short_jump_that_comes_back_is_an_excursion() {
        let points = path(|row| match row {
            100 | 200..205 | 300..320 | 1000.. => 1.0,
            400 => 0.1,
            _ => 0.0,
        });
        assert_eq!(excursions(&points), [vec![100], (200..205).collect()]);
    }

    #[test]
    fn of_many_jumps_only_the_furthest_count() {
        let found = excursions(&path(|row| if row == 701 { 3.0 } else { (row % 8 / 7) as f32 }));
        assert!(found.len() == 10 && found.contains(&vec![701]), "{found:?}");
    }

    #[test]
    fn two_streams_that_take_turns_make_no_excursions() {
        let found = excursions(&path(|row| if row == 701 { 3.0 } else { (row % 2) as f32 }));
        assert_eq!(found, [[701]]);
    }
}
