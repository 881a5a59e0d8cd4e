//! Lets the points that fit their cells worst choose among all cells.
//!
//! Most of them are the stubs of streams that begin or end just beside a batch's edge. So a *party* of near
//! strays measures all centroids from one of them, and the others try only those that may be near enough.

use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;

use super::panel::PANEL_ROWS;
use super::points::{Points, Scratch, least};

/// A stray joins an earlier cell only if that leaves less than this share of its squared distance.
const MUCH_NEARER: f32 = 0.6;
/// The parties that fit their cells worst choose among all cells, one for so many points at a time.
const ONE_STRAY_IN: usize = 64;
const MAX_STRAY_ROUNDS: usize = 10;
/// A point follows another if their squared distance is under this share of that from its centroid.
const NEAR_LEADER: f32 = 0.3;
const MOST_FOLLOWERS: usize = 31;
/// Keeps the rounding of distances from ruling out a centroid.
const SLACK: f32 = 1.01;
const PARTIES_A_TASK: usize = 512;

#[derive(Debug, Clone, PartialEq)]
pub(super) struct CellPlace {
    pub point: u32,
    pub cell: u32,
    pub squared_distance: f32,
}

impl CellPlace {
    /// Takes a `cell` whose squared distance is under the `limit`, which the next one must then beat.
    fn offer(&mut self, cell: usize, squared_distance: f32, limit: &mut f32) {
        if squared_distance < *limit {
            (self.cell, self.squared_distance) = (cell as u32, squared_distance);
            *limit = squared_distance;
        }
    }
}

/// Moves the strays among `places`, whose clumps were often mixed. The first `own` cells are those of `places`.
pub(super) fn rehome(points: &Points, centroids: &Points, own: usize, places: &mut [CellPlace]) {
    let mut totals = vec![(f32::MIN_POSITIVE, 0.0); centroids.len()];
    for place in places.iter() {
        let (squares, count) = &mut totals[place.cell as usize];
        (*squares, *count) = (*squares + place.squared_distance, *count + 1.0);
    }
    // A point may be far for its cell, or be in a cell of nothing but strays.
    let radii = totals.iter().map(|(squares, count)| (squares / count).sqrt()).collect_vec();
    let misfit = |place: &CellPlace| place.squared_distance / radii[place.cell as usize];
    let mut parties = parties(points, places, misfit);
    let (count, mut rest) = (points.len() / ONE_STRAY_IN, &mut parties[..]);
    for _ in 0..MAX_STRAY_ROUNDS {
        if count < rest.len() {
            rest.select_nth_unstable_by(count, |a, b| b.misfit.total_cmp(&a.misfit));
        }
        let parties = rest.split_off_mut(..count.min(rest.len())).unwrap_or_default();
        let distances = |parties: &[Party]| {
            let places = parties.iter().flat_map(|party| &*party.places);
            places.map(|place| place.squared_distance).collect_vec()
        };
        let before = distances(parties);
        choose_among(points, centroids, 0..own, 1.0, parties);
        choose_among(points, centroids, own..centroids.len(), MUCH_NEARER, parties);
        let is_much_nearer = |(now, before): &(f32, f32)| *now < 0.8 * before;
        if distances(parties).into_iter().zip(before).filter(is_much_nearer).count() <= count / 10 {
            break;
        }
    }
}

/// Cuts `places` into parties. The points of one stream are neighbours there.
fn parties<'a>(
    points: &Points,
    mut places: &'a mut [CellPlace],
    misfit: impl Fn(&CellPlace) -> f32,
) -> Vec<Party<'a>> {
    let mut parties = Vec::new();
    while let [leader, others @ ..] = &*places {
        points.prefetch(others.get(MOST_FOLLOWERS).map(|coming| coming.point).as_slice());
        let gap = |other: &CellPlace| {
            let gap = points.distance(leader.point, points, other.point);
            (gap < NEAR_LEADER * other.squared_distance).then_some(gap)
        };
        let gaps = others.iter().take(MOST_FOLLOWERS).map_while(gap);
        let (followers, gap) = gaps.fold((0, 0.0), |(count, most), gap| (count + 1, gap.max(most)));
        let places = places.split_off_mut(..=followers).expect("they were counted");
        let misfit = places.iter().map(&misfit).fold(0.0, f32::max);
        parties.push(Party { places, radius: gap.sqrt(), misfit });
    }
    parties
}

/// Moves each point to the nearest of `cells`, if that leaves under a `share` of its squared distance.
/// Returns how many distances to centroids that took.
fn choose_among(
    points: &Points,
    centroids: &Points,
    cells: Range<usize>,
    share: f32,
    parties: &mut [Party],
) -> usize {
    let block = |first: usize| {
        let end = cells.end.min(first + PANEL_ROWS);
        (centroids.select(first as u32..end as u32).into_targets(), first)
    };
    let blocks = cells.clone().step_by(PANEL_ROWS).map(block).collect_vec();
    let choose = |parties: &mut [Party]| {
        let limits = |it: &Party| it.places.iter().map(|it| share * it.squared_distance).collect();
        let mut limits: Vec<Vec<f32>> = parties.iter().map(limits).collect();
        let (mut scratch, mut measured) = (Scratch::default(), 0);
        for (block, first) in &blocks {
            for (party, limits) in parties.iter_mut().zip(&mut limits) {
                measured += party.choose(points, (block, *first), limits, &mut scratch);
            }
        }
        measured
    };
    parties.par_chunks_mut(PARTIES_A_TASK).map(choose).sum()
}

struct Party<'a> {
    /// The leader comes first.
    places: &'a mut [CellPlace],
    /// How far the others lie from it at most.
    radius: f32,
    /// That of the one that fits its cell worst.
    misfit: f32,
}

impl Party<'_> {
    /// Moves each of them to the nearest of a `block` of centroids from the `first` cell on, if that is within
    /// its entry of `limits`. Returns how many distances that took.
    fn choose(
        &mut self,
        points: &Points,
        (block, first): (&Points, usize),
        limits: &mut [f32],
        scratch: &mut Scratch,
    ) -> usize {
        let distances = points.distances(self.places[0].point, block, scratch);
        let (nearest, squared_distance) = least(distances);
        self.places[0].offer(first + nearest, squared_distance, &mut limits[0]);
        let Some(limit) = limits[1..].iter().copied().reduce(f32::max) else { return block.len() };
        // By the triangle inequality, no centroid that is further from the leader is of use to any.
        let reach = SLACK * (self.radius + limit.sqrt()).powi(2);
        if squared_distance >= reach {
            return block.len();
        }
        let near = distances.iter().positions(|distance| *distance < reach).collect_vec();
        // Copying most of the block would cost more than it saves.
        let few = (near.len() < block.len() / 2)
            .then(|| block.select(near.iter().map(|index| *index as u32)));
        let tried = few.as_ref().unwrap_or(block);
        for (place, limit) in self.places.iter_mut().zip(limits).skip(1) {
            let (index, squared_distance) = points.nearest(place.point, tried, scratch);
            let index = if few.is_some() { near[index] } else { index };
            place.offer(first + index, squared_distance, limit);
        }
        block.len() + (self.places.len() - 1) * tried.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIDTH: usize = 64;
    const STUB_ROWS: usize = 8;

    /// Centroids, and the stubs of streams that are `spread` around some of them or around other places.
    fn scene(spread: f32, rng: &mut fastrand::Rng) -> (Points, Points) {
        let mut near = |from: [f32; WIDTH], step: f32| from.map(|it| it + step * (rng.f32() - 0.5));
        let places = (0..1500).map(|_| near([0.0; WIDTH], 1.0)).collect_vec();
        let [mut centroids, mut points] = [(); 2].map(|()| Points::with_capacity(WIDTH, 0));
        places[..1200].iter().for_each(|place| centroids.push(place, 1.0));
        for (stub, place) in places.iter().step_by(30).enumerate() {
            let middle = near(*place, (stub % 10) as f32 / 10.0);
            (0..STUB_ROWS).for_each(|_| points.push(&near(middle, spread), 1.0));
        }
        (centroids, points)
    }

    #[test]
    fn strays_choose_as_if_each_tried_every_cell_and_a_stub_costs_little_more_than_one_row() {
        for (seed, spread) in (0..10).cartesian_product([0.0, 0.1, 0.3, 0.6, 2.0]) {
            let mut rng = fastrand::Rng::with_seed(seed);
            let ((centroids, points), cells) = (scene(spread, &mut rng), rng.usize(1..99)..1200);
            let share = rng.choice([1.0, MUCH_NEARER]).unwrap();
            let most = rng.choice([3.0, 12.0]).unwrap();
            let place = |point| CellPlace {
                point,
                cell: 0,
                squared_distance: most * (1.0 - rng.f32() / 2.0),
            };
            let mut places = (0..points.len() as u32).map(place).collect_vec();
            let mut expected = places.clone();
            for place in &mut expected {
                let mut limit = share * place.squared_distance;
                for cell in cells.clone() {
                    let distance = points.distance(place.point, &centroids, cell as u32);
                    place.offer(cell, distance, &mut limit);
                }
            }
            let parties = &mut parties(&points, &mut places, |_| 0.0);
            let measured = choose_among(&points, &centroids, cells.clone(), share, parties);
            assert_eq!(places, expected);
            assert!(measured <= places.len() * cells.len());
            if spread <= 0.1 && most == 3.0 {
                assert!(measured < 2 * places.len() / STUB_ROWS * cells.len(), "{measured}");
            }
        }
    }
}
