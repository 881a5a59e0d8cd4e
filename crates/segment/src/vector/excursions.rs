//! Finds the rows at which a sequence jumps away and soon comes back, such as frames in which
//! something shows for a moment. They may lie no further from their centroid than other rows do.

use std::ops::Range;

use itertools::Itertools;

use super::points::Points;

/// A longer excursion moves its centroid, or sticks out of its cell.
const MOST_ROWS: u32 = 8;
/// A jump covers at least this share of an ordinary row's squared radius.
const LEAST_JUMP: f32 = 0.5;
/// Only the furthest excursions count, one for this many rows. More would not be rare.
const ROWS_AN_EXCURSION: usize = 128;

/// The excursions among `points`, which are in their order of arrival. None overlaps another.
pub(super) fn find(points: &Points, ordinary: f32) -> Vec<Range<u32>> {
    let (distance, count) = (|a, b| points.distance(a, points, b), points.len() as u32);
    let steps = (1..count).map(|row| distance(row - 1, row)).collect_vec();
    let step_to = |row: u32| steps[row as usize - 1];
    let (mut found, mut start) = (Vec::new(), 1);
    while start < count {
        let ends = start + 1..count.min(start + 1 + MOST_ROWS);
        let mut jumps = ends.map(|end| (step_to(start).min(step_to(end)), start..end));
        let excursion = jumps.find(|(jump, rows)| {
            *jump > LEAST_JUMP * ordinary && distance(start - 1, rows.end) < jump / 2.0
        });
        start = excursion.as_ref().map_or(start, |(_, rows)| rows.end) + 1;
        found.extend(excursion);
    }
    let most = points.len().div_ceil(ROWS_AN_EXCURSION);
    found.into_iter().k_largest_by(most, |a, b| a.0.total_cmp(&b.0)).map(|(_, rows)| rows).collect()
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

    #[test]
    fn only_a_short_jump_that_comes_back_is_an_excursion() {
        let points = path(|row| match row {
            100 | 200..205 | 300..320 | 1000.. => 1.0,
            400 => 0.1,
            _ => 0.0,
        });
        let found = find(&points, 0.1).into_iter().sorted_by_key(|rows| rows.start);
        assert_eq!(found.collect_vec(), [100..101, 200..205]);
    }

    #[test]
    fn of_rows_that_jump_all_the_time_only_the_furthest_count() {
        let found = find(&path(|row| if row == 701 { 3.0 } else { (row % 2) as f32 }), 0.1);
        assert!(found.len() == 10 && found.contains(&(701..702)), "{found:?}");
    }
}
