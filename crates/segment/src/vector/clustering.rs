//! Gathers points into cells, so that nearly every point is in the cell of its nearest centroid.
//!
//! Top-down k-means is fast, but an early split tears clusters apart for good. So it only makes
//! small *clumps*. Seeds are chosen among all clumps at once, which joins the torn pieces again,
//! and each point then chooses among the seeds that are nearest to its clump.

use itertools::Itertools;
use rayon::prelude::*;

use super::floats::median;
use super::points::{POINTS_A_TASK, Points, Scratch, cut_evenly};

/// No cell has more rows.
pub(super) const MAX_CELL_ROWS: usize = 256;
const CELL_ROWS: usize = 128;
/// Fewer seeds than cells are chosen, since crowded cells are split.
const ROWS_A_SEED: usize = 135;
const CLUMP_ROWS: usize = 16;
const MAX_CLUMP_ROWS: usize = 32;
/// Points form a run if each is much nearer to the next than to the one this many places away.
const RUN_LAG: u32 = 512;
const MIN_RUN_ROWS: usize = 8;
const CLUMPS_A_TASK: usize = POINTS_A_TASK / CLUMP_ROWS;
const SEEDING_ROUNDS: usize = 16;
/// A clump's chance to become a seed grows with this power of its squared distance from the seeds.
/// In many dimensions distances differ little, and a low power leaves clusters without a seed.
const SEEDING_POWER: f64 = 8.0;
/// The seeds that a clump's points choose among.
const CHOICES: usize = 16;
const PASSES: usize = 2;
/// The points that fit their cells worst choose among all cells, one in this many at a time.
const ONE_STRAY_IN: usize = 64;
const MAX_STRAY_ROUNDS: usize = 10;

/// The nearest seeds of a clump, nearest first, each after its squared distance.
type Choices = [(f32, u32); CHOICES];

/// The points of each cell, ascending. Near cells mostly come together.
pub(super) fn cells(points: &Points) -> Vec<Vec<u32>> {
    let all = (0..points.len() as u32).collect_vec();
    if all.len() <= MAX_CELL_ROWS {
        return vec![all];
    }
    let clumps = clumps(points, &all);
    let (seeds, choices) = seed(points, &clumps);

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

/// Small groups of near points. Frames of a video arrive in such groups, and need no splitting.
fn clumps(points: &Points, all: &[u32]) -> Vec<Vec<u32>> {
    let (mut clumps, mut loose) = (Vec::new(), Vec::new());
    let is_step = |&point: &u32, &next: &u32| {
        let distant =
            point.checked_sub(RUN_LAG).unwrap_or((point + RUN_LAG).min(all.len() as u32 - 1));
        let [step, leap] = [next, distant].map(|other| points.distance(point, points, other));
        step < leap / 4.0
    };
    for run in all.chunk_by(is_step) {
        if run.len() < MIN_RUN_ROWS {
            loose.extend(run);
        } else {
            clumps.extend(cut_evenly(run, MAX_CLUMP_ROWS));
        }
    }
    if !loose.is_empty() {
        clumps.extend(points.split(loose, CLUMP_ROWS, MAX_CLUMP_ROWS));
    }
    clumps
}

/// Chooses clumps as seeds, in rounds that favour those far from any seed so far.
fn seed(points: &Points, clumps: &[Vec<u32>]) -> (Vec<u32>, Vec<Choices>) {
    let (means, count) = (&points.means(clumps), points.len().div_ceil(ROWS_A_SEED));
    let variance = |(clump, members): (u32, &Vec<u32>)| {
        let squares: f32 = members.iter().map(|&point| points.squared_norm(point)).sum();
        squares / members.len() as f32 - means.squared_norm(clump)
    };
    let noise = median((0..).zip(clumps).step_by(clumps.len() / 256 + 1).map(variance).collect());
    let mut rng = fastrand::Rng::with_seed(0);
    let mut choices = vec![[(f32::INFINITY, 0); CHOICES]; clumps.len()];
    let mut seeds = Vec::new();
    for _ in 0..2 * SEEDING_ROUNDS {
        let wanted = count.div_ceil(SEEDING_ROUNDS).min(count - seeds.len());
        let (chosen, chosen_means) = draw(means, clumps, &choices, noise, wanted, &mut rng);
        if chosen.is_empty() {
            break;
        }
        let clumps = choices.par_iter_mut().enumerate().with_min_len(CLUMPS_A_TASK);
        clumps.for_each_init(Scratch::default, |scratch, (clump, choices)| {
            let distances = means.distances(clump as u32, &chosen_means, scratch);
            for (first, chunk) in (seeds.len() as u32..).step_by(16).zip(distances.chunks(16)) {
                let worst = choices[CHOICES - 1].0;
                // Most chunks hold no near seed, which a test without branches shows at once.
                if chunk.iter().fold(false, |any, &distance| any | (distance < worst)) {
                    (first..)
                        .zip(chunk)
                        .for_each(|(seed, &distance)| offer(choices, distance, seed));
                }
            }
        });
        seeds.extend(chosen);
    }
    (seeds, choices)
}

fn offer(choices: &mut Choices, distance: f32, seed: u32) {
    if distance < choices[CHOICES - 1].0 {
        let mut place = CHOICES - 1;
        while place > 0 && choices[place - 1].0 > distance {
            choices[place] = choices[place - 1];
            place -= 1;
        }
        choices[place] = (distance, seed);
    }
}

/// Draws at most `wanted` new seeds. `noise` is the variance of a typical clump.
fn draw(
    means: &Points,
    clumps: &[Vec<u32>],
    choices: &[Choices],
    noise: f32,
    wanted: usize,

    rng: &mut fastrand::Rng,
) -> (Vec<u32>, Points) {
    let gap = |clump: u32| choices[clump as usize][0].0;
    let ticket = |clump: u32| {
        let rows = clumps[clump as usize].len() as f64;
        // The mean of few points lies far from everything by chance alone.
        let gap = (gap(clump) - 1.5 * noise / rows as f32).max(gap(clump) / 20.0).min(f32::MAX);
        (rng.f64() / rows).ln() - SEEDING_POWER * f64::from(gap).ln()
    };
    let tickets = (0..clumps.len() as u32).map(ticket).zip(0..);
    let drawn = tickets.filter(|(ticket, _)| ticket.is_finite());
    let (mut chosen, mut chosen_means) = (Vec::new(), means.select(0..0));
    let mut scratch = Scratch::default();
    for (_, clump) in drawn.k_smallest_relaxed_by(4 * wanted, |a, b| a.0.total_cmp(&b.0)) {
        if chosen.len() == wanted {
            break;
        }
        // Two clumps of one cluster that has no seed yet are often drawn together.
        let is_covered = gap(clump).is_finite()
            && means.nearest(clump, &chosen_means, &mut scratch).1 < gap(clump) * 0.8;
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
    let mut totals = vec![(f32::MIN_POSITIVE, 0.0); centroids.len()];
    for place in places.iter() {
        let (squares, count) = &mut totals[place.cell as usize];
        (*squares, *count) = (*squares + place.squared_distance, *count + 1.0);
    }
    // A point may be far for its cell, or be in a cell of nothing but strays.
    let radii = totals.iter().map(|(squares, count)| (squares / count).sqrt()).collect_vec();
    let misfit = |place: &Place| place.squared_distance / radii[place.cell as usize];
    let (count, mut rest) = (places.len() / ONE_STRAY_IN, places);
    for _ in 0..MAX_STRAY_ROUNDS {
        rest.select_nth_unstable_by(count, |a, b| misfit(b).total_cmp(&misfit(a)));
        let strays = rest.split_off_mut(..count).unwrap_or_default();
        let before = strays.iter().map(|stray| stray.squared_distance).collect_vec();
        choose_among_all(points, centroids, strays);
        let is_much_nearer =
            |(stray, before): &(&Place, f32)| stray.squared_distance < 0.8 * before;
        if strays.iter().zip(before).filter(is_much_nearer).count() <= count / 10 {
            break;
        }
    }
}

fn choose_among_all(points: &Points, centroids: &Points, places: &mut [Place]) {
    const CENTROIDS_IN_CACHE: usize = 512;
    for first in (0..centroids.len()).step_by(CENTROIDS_IN_CACHE) {
        let end = centroids.len().min(first + CENTROIDS_IN_CACHE);
        let block = centroids.select(first as u32..end as u32);
        let places = places.par_iter_mut().with_min_len(CLUMPS_A_TASK);
        places.for_each_init(Scratch::default, |scratch, place| {
            let (index, squared_distance) = points.nearest(place.point, &block, scratch);
            if squared_distance < place.squared_distance {
                (place.cell, place.squared_distance) = ((first + index) as u32, squared_distance);
            }
        });
    }
}
