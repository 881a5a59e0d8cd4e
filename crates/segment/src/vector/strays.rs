//! Lets the points that fit their cells worst choose among all cells.
//!
//! Most of them are the stubs of streams that begin or end just beside a batch's edge. So a *party* of near
//! strays measures all centroids from one of them, and the others try only those that may be near enough.

use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;

use super::points::{Points, Scratch, least};

/// A stray joins an earlier cell only if that leaves less than this share of its squared distance.
const MUCH_NEARER: f32 = 0.6;
/// The points that fit their cells worst choose among all cells, one in this many at a time.
const ONE_STRAY_IN: usize = 64;
const MAX_STRAY_ROUNDS: usize = 10;
/// A stray follows another if their squared distance is under this share of what a new cell must beat.
const NEAR_LEADER: f32 = 0.5;
/// Keeps the rounding of distances from ruling out a centroid.
const SLACK: f32 = 1.01;
const CENTROIDS_IN_CACHE: usize = 512;
const PARTIES_A_TASK: usize = 512;

#[derive(Debug, Clone, PartialEq)]
pub(super) struct CellPlace {
    pub point: u32,
    pub cell: u32,
    pub squared_distance: f32,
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
    let mut numbered = places.iter_mut().enumerate().collect_vec();
    let (count, mut rest) = (points.len() / ONE_STRAY_IN, &mut numbered[..]);
    for _ in 0..MAX_STRAY_ROUNDS {
        if count < rest.len() {
            rest.select_nth_unstable_by(count, |a, b| misfit(b.1).total_cmp(&misfit(a.1)));
        }
        let strays = rest.split_off_mut(..count.min(rest.len())).unwrap_or_default();
        // In their old order, the points of one stream are neighbours again.
        strays.sort_unstable_by_key(|(number, _)| *number);
        let strays = &mut strays.iter_mut().map(|(_, place)| &mut **place).collect_vec()[..];
        let before = strays.iter().map(|stray| stray.squared_distance).collect_vec();
        choose_among(points, centroids, 0..own, 1.0, strays);
        choose_among(points, centroids, own..centroids.len(), MUCH_NEARER, strays);
        let is_much_nearer =
            |(stray, before): &(&&mut CellPlace, f32)| stray.squared_distance < 0.8 * before;
        if strays.iter().zip(before).filter(is_much_nearer).count() <= count / 10 {
            break;
        }
    }
}

/// Moves each point to the nearest of `cells`, if that leaves under a `share` of its squared distance.
/// Returns how many distances to centroids that took.
fn choose_among(
    points: &Points,
    centroids: &Points,
    cells: Range<usize>,
    share: f32,
    places: &mut [&mut CellPlace],
) -> usize {
    let mut parties: Vec<Party> = Vec::new();
    for place in places {
        let stray = Stray { limit: share * place.squared_distance, place };
        let gap =
            parties.last().map(|it| points.distance(it.leader.point(), points, stray.point()));
        match parties.last_mut().zip(gap).filter(|(_, gap)| *gap < NEAR_LEADER * stray.limit) {
            Some((party, gap)) => party.followers.push((gap.sqrt(), stray)),
            None => parties.push(Party { leader: stray, followers: Vec::new() }),
        }
    }
    let measure = |first: usize| {
        let end = cells.end.min(first + CENTROIDS_IN_CACHE);
        let block = centroids.select(first as u32..end as u32);
        let choose = |scratch: &mut _, it: &mut Party| it.choose(points, &block, first, scratch);
        let parties = parties.par_iter_mut().with_min_len(PARTIES_A_TASK);
        parties.map_init(Scratch::default, choose).sum::<usize>()
    };
    cells.clone().step_by(CENTROIDS_IN_CACHE).map(measure).sum()
}

struct Stray<'a> {
    place: &'a mut CellPlace,
    /// The squared distance that a new cell must beat.
    limit: f32,
}

impl Stray<'_> {
    fn point(&self) -> u32 {
        self.place.point
    }

    fn offer(&mut self, cell: usize, squared_distance: f32) {
        if squared_distance < self.limit {
            (self.place.cell, self.place.squared_distance) = (cell as u32, squared_distance);
            self.limit = squared_distance;
        }
    }
}

struct Party<'a> {
    leader: Stray<'a>,
    /// Each after its distance from the leader.
    followers: Vec<(f32, Stray<'a>)>,
}

impl Party<'_> {
    /// Offers each of them the nearest of a `block` of centroids, from the `first` cell on. Returns how many
    /// distances that took.
    fn choose(
        &mut self,
        points: &Points,
        block: &Points,
        first: usize,
        scratch: &mut Scratch,
    ) -> usize {
        let distances = points.distances(self.leader.point(), block, scratch);
        let (nearest, squared_distance) = least(distances);
        self.leader.offer(first + nearest, squared_distance);
        // By the triangle inequality, no centroid that is further from the leader is of use to any.
        let reaches = self.followers.iter().map(|(gap, stray)| gap + stray.limit.sqrt());
        let reach = SLACK * reaches.fold(0.0, f32::max).powi(2);
        if squared_distance >= reach {
            return block.len();
        }
        let near = distances.iter().positions(|distance| *distance < reach).collect_vec();
        // Copying most of the block would cost more than it saves.
        let few = (near.len() < block.len() / 2)
            .then(|| block.select(near.iter().map(|index| *index as u32)));
        let tried = few.as_ref().unwrap_or(block);
        for (_, stray) in &mut self.followers {
            let (index, squared_distance) = points.nearest(stray.point(), tried, scratch);
            stray.offer(first + if few.is_some() { near[index] } else { index }, squared_distance);
        }
        block.len() + self.followers.len() * tried.len()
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
                let mut stray = Stray { limit: share * place.squared_distance, place };
                for cell in cells.clone() {
                    stray.offer(cell, points.distance(stray.point(), &centroids, cell as u32));
                }
            }
            let strays = &mut places.iter_mut().collect_vec();
            let measured = choose_among(&points, &centroids, cells.clone(), share, strays);
            assert_eq!(places, expected);
            assert!(measured <= places.len() * cells.len());
            if spread <= 0.1 && most == 3.0 {
                assert!(measured < 2 * places.len() / STUB_ROWS * cells.len(), "{measured}");
            }
        }
    }
}
