//! Gathers points into cells, so that nearly every point is in the cell of its nearest centroid.
//!
//! Top-down k-means is fast, but an early split tears clusters apart for good. So it only makes
//! small *clumps*. Seeds are chosen among all clumps at once, which joins the torn pieces again,
//! and each point then chooses among the seeds that are nearest to its clump.

use itertools::Itertools;
use rayon::prelude::*;

use super::points::{POINTS_A_TASK, Points, Scratch};

/// No cell has more rows.
pub(super) const MAX_CELL_ROWS: usize = 256;
const CELL_ROWS: usize = 128;
/// Fewer seeds than cells are chosen, since crowded cells are split.
const ROWS_A_SEED: usize = 150;
const CLUMP_ROWS: usize = 16;
const MAX_CLUMP_ROWS: usize = 32;
const CLUMPS_A_TASK: usize = POINTS_A_TASK / CLUMP_ROWS;
const SEEDING_ROUNDS: usize = 16;
/// The seeds that a clump's points choose among.
const CHOICES: usize = 16;
const PASSES: usize = 2;
/// One point in this many, those that fit their cells worst, chooses among all cells.
const ONE_STRAY_IN: usize = 40;

/// The nearest seeds of a clump, nearest first, each after its squared distance.
type Choices = [(f32, u32); CHOICES];

/// The points of each cell, ascending. Near cells mostly come together.
pub(super) fn cells(points: &Points) -> Vec<Vec<u32>> {
    let all = (0..points.len() as u32).collect_vec();
    if all.len() <= MAX_CELL_ROWS {
        return vec![all];
    }
    let clumps = points.split(all, CLUMP_ROWS, MAX_CLUMP_ROWS);
    let (seeds, choices) =
        seed(&points.means(&clumps), &clumps, points.len().div_ceil(ROWS_A_SEED));

    let mut cells = vec![Vec::new(); seeds.len()];
    for (clump, choices) in clumps.iter().zip(&choices) {
        cells[choices[0].1 as usize].extend(clump);
    }
    for pass in 1..=PASSES {
        let centroids = points.means(&cells);
        let mut places = choose(points, &clumps, &choices, &centroids);
        if pass == PASSES {
            rehome_strays(points, &centroids, &mut places);
        }
        cells.iter_mut().for_each(Vec::clear);
        places.iter().for_each(|place| cells[place.cell as usize].push(place.point));
    }

    let in_order = seeds.into_iter().zip(cells).sorted_unstable_by_key(|(clump, _)| *clump);
    let occupied = in_order.map(|(_, cell)| cell).filter(|cell| !cell.is_empty());
    let split = |mut cell: Vec<u32>| {
        cell.sort_unstable();
        points.split(cell, CELL_ROWS, MAX_CELL_ROWS)
    };
    occupied.flat_map(split).collect()
}

/// Chooses about `count` clumps as seeds, in rounds that favour those far from any seed so far.
fn seed(means: &Points, clumps: &[Vec<u32>], count: usize) -> (Vec<u32>, Vec<Choices>) {
    let mut rng = fastrand::Rng::with_seed(0);
    let mut choices = vec![[(f32::INFINITY, 0); CHOICES]; clumps.len()];
    let mut seeds = Vec::new();
    for _ in 0..4 * SEEDING_ROUNDS {
        let wanted = count.div_ceil(SEEDING_ROUNDS).min(count - seeds.len());
        let (chosen, chosen_means) = draw(means, clumps, &choices, wanted, &mut rng);
        if chosen.is_empty() {
            break;
        }
        let clumps = choices.par_iter_mut().enumerate().with_min_len(CLUMPS_A_TASK);
        clumps.for_each_init(Scratch::default, |scratch, (clump, choices)| {
            let distances = means.distances(clump as u32, &chosen_means, scratch);
            for (seed, &distance) in (seeds.len() as u32..).zip(distances) {
                if distance < choices[CHOICES - 1].0 {
                    let place = choices.partition_point(|&(nearer, _)| nearer <= distance);
                    choices.copy_within(place..CHOICES - 1, place + 1);
                    choices[place] = (distance, seed);
                }
            }
        });
        seeds.extend(chosen);
    }
    (seeds, choices)
}

/// Draws at most `wanted` new seeds. A clump's chance grows with the fourth power of its distance.
fn draw(
    means: &Points,
    clumps: &[Vec<u32>],
    choices: &[Choices],
    wanted: usize,
    rng: &mut fastrand::Rng,
) -> (Vec<u32>, Points) {
    let gap = |clump: u32| choices[clump as usize][0].0;
    let weight = |clump: u32| {
        clumps[clump as usize].len() as f64 * f64::from(gap(clump).min(f32::MAX)).powi(2)
    };
    let tickets = (0..clumps.len() as u32).map(|clump| (rng.f64() / weight(clump), clump));
    let drawn = tickets.filter(|(ticket, _)| ticket.is_finite());
    let (mut chosen, mut chosen_means) = (Vec::new(), means.select(0..0));
    let mut scratch = Scratch::default();
    for (_, clump) in drawn.k_smallest_by(wanted, |a, b| a.0.total_cmp(&b.0)) {
        // Two clumps of one cluster that has no seed yet are often drawn together.
        let is_covered = gap(clump).is_finite()
            && means.nearest(clump, &chosen_means, &mut scratch).1 < gap(clump) / 2.0;
        if !is_covered {
            chosen.push(clump);
            chosen_means.push_from(means, clump);
        }
    }
    (chosen, chosen_means)
}

struct Place {
    point: u32,
    cell: u32,
    squared_distance: f32,
}

/// Places each point in the nearest of its clump's choices.
fn choose(
    points: &Points,
    clumps: &[Vec<u32>],
    choices: &[Choices],
    centroids: &Points,
) -> Vec<Place> {
    let place_all = |(clumps, choices): (&[Vec<u32>], &[Choices])| {
        let (members, mut scratch) = (clumps.concat(), Scratch::default());
        let (mut places, mut members) =
            (Vec::with_capacity(members.len()), points.prefetching(&members));
        for (clump, choices) in clumps.iter().zip(choices) {
            let near = centroids.select(choices.iter().map(|&(_, seed)| seed));
            places.extend(members.by_ref().take(clump.len()).map(|point| {
                let (choice, squared_distance) = points.nearest(point, &near, &mut scratch);
                Place { point, cell: choices[choice].1, squared_distance }
            }));
        }
        places
    };
    let tasks = clumps.par_chunks(CLUMPS_A_TASK).zip(choices.par_chunks(CLUMPS_A_TASK));
    tasks.flat_map_iter(place_all).collect()
}

/// Lets the points that fit worst choose among all cells. Their clumps were often mixed.
fn rehome_strays(points: &Points, centroids: &Points, places: &mut [Place]) {
    const CENTROIDS_IN_CACHE: usize = 512;
    let mut totals = vec![(f32::MIN_POSITIVE, 0.0); centroids.len()];
    for place in places.iter() {
        let (squares, count) = &mut totals[place.cell as usize];
        (*squares, *count) = (*squares + place.squared_distance, *count + 1.0);
    }
    // A point may be far for its cell, or be in a cell of nothing but strays.
    let radii = totals.iter().map(|(squares, count)| (squares / count).sqrt()).collect_vec();
    let misfit = |place: &Place| place.squared_distance / radii[place.cell as usize];
    let count = places.len() / ONE_STRAY_IN;
    let (strays, ..) = places.select_nth_unstable_by(count, |a, b| misfit(b).total_cmp(&misfit(a)));
    for first in (0..centroids.len()).step_by(CENTROIDS_IN_CACHE) {
        let end = centroids.len().min(first + CENTROIDS_IN_CACHE);
        let block = centroids.select(first as u32..end as u32);
        let strays = strays.par_iter_mut().with_min_len(CLUMPS_A_TASK);
        strays.for_each_init(Scratch::default, |scratch, stray| {
            let (index, squared_distance) = points.nearest(stray.point, &block, scratch);
            if squared_distance < stray.squared_distance {
                (stray.cell, stray.squared_distance) = ((first + index) as u32, squared_distance);
            }
        });
    }
}
