//! Puts the rows of a cell in an order in which neighbours are alike, if they did not arrive in one.
//!
//! Stretches and excursions are found by walking along a cell's rows. For shuffled rows, the walk
//! follows the shortest tree that joins them. It takes the smaller branches first, so a few odd rows
//! are a detour from the frames that they resemble, just as if they had arrived among those.

use itertools::Itertools;

use super::points::{Points, Scratch};

/// Rows arrived in order if their mean step is within this share of that across a third of them, in squares.
const ORDERLY_STEP: f32 = 0.6;
/// Fewer rows than this show no order.
const FEWEST_ROWS: usize = 8;

/// The `rows` of one cell, which are ascending, in the order of the walk.
pub(super) fn tour(points: &Points, rows: Vec<u32>) -> Vec<u32> {
    let steps = |places: usize| {
        let pairs = rows.iter().zip(rows.iter().cycle().skip(places));
        pairs.map(|(&from, &to)| points.distance(from, points, to)).sum::<f32>()
    };
    if rows.len() < FEWEST_ROWS || steps(1) <= ORDERLY_STEP * steps(rows.len() / 3) {
        return rows;
    }
    let (members, mut scratch) = (points.select(rows.iter().copied()), Scratch::default());
    // A walk that began at an odd row would not come back from it.
    let (root, _) = points.means(&[&rows]).nearest(0, &members, &mut scratch);
    let links = shortest_tree(&members, root, &mut scratch);
    let (mut sizes, mut children) = (vec![1; rows.len()], vec![Vec::new(); rows.len()]);
    for &(parent, child) in links.iter().rev() {
        sizes[parent] += sizes[child];
        children[parent].push(child);
    }
    let (mut tour, mut due) = (Vec::with_capacity(rows.len()), vec![root]);
    while let Some(member) = due.pop() {
        tour.push(rows[member]);
        due.extend(children[member].iter().sorted_by_key(|&&child| sizes[child]).rev());
    }
    tour
}

/// Prim's tree, as pairs of a parent and a child. Every point is a child before it is a parent.
fn shortest_tree(points: &Points, root: usize, scratch: &mut Scratch) -> Vec<(usize, usize)> {
    let others = (0..points.len()).filter(|&point| point != root);
    let mut outside = others.map(|point| (f32::INFINITY, root, point)).collect_vec();
    let (mut links, mut latest) = (Vec::with_capacity(outside.len()), root);
    while !outside.is_empty() {
        let distances = points.distances(latest as u32, points, scratch);
        let mut nearest = (f32::INFINITY, 0);
        for (index, (gap, parent, point)) in outside.iter_mut().enumerate() {
            if distances[*point] < *gap {
                (*gap, *parent) = (distances[*point], latest);
            }
            if *gap < nearest.0 {
                nearest = (*gap, index);
            }
        }
        let (_, parent, child) = outside.swap_remove(nearest.1);
        links.push((parent, child));
        latest = child;
    }
    links
}

#[cfg(test)]
mod tests {
    use super::super::excursions;
    use super::*;

    const FRAMES: usize = 130;

    /// A random walk, whose `odd` frames are all moved aside in one way.
    fn walk(odd: &[usize], order: &[usize], rng: &mut fastrand::Rng) -> Points {
        let step = |from: &[f32; 64]| Some(from.map(|value| value + 0.1 * (rng.f32() - 0.5)));
        let mut frames = std::iter::successors(Some([0.0; 64]), step).take(FRAMES).collect_vec();
        odd.iter().for_each(|&frame| frames[frame][0] += 1.0);
        let mut points = Points::with_capacity(64, FRAMES);
        order.iter().for_each(|&frame| points.push(&frames[frame], 1.0));
        points
    }

    #[test]
    fn rows_in_order_stay_and_odd_rows_among_shuffled_ones_become_an_excursion() {
        let (mut rng, rows) = (fastrand::Rng::with_seed(1), (0..FRAMES as u32).collect_vec());
        for _ in 0..50 {
            let (first, mut order) = (rng.usize(10..110), (0..FRAMES).collect_vec());
            let odd = (first..first + rng.usize(1..5)).collect_vec();
            assert_eq!(tour(&walk(&odd, &order, &mut rng), rows.clone()), rows);

            rng.shuffle(&mut order);
            let points = walk(&odd, &order, &mut rng);
            let toured = tour(&points, rows.clone());
            assert!(toured.iter().sorted().eq(&rows));
            let found = excursions::find(&points, [&toured[..]].into_iter(), 0.5);
            let frames = |rows: &[u32]| rows.iter().map(|&row| order[row as usize]).collect_vec();
            assert!(found.iter().any(|rows| frames(rows).iter().sorted().eq(&odd)), "{odd:?}");
        }
    }
}
