//! Gathers points into cells. A stream of near-duplicates has cells of its own, and nearly every
//! other point is in the cell of its nearest centroid.
//!
//! For those, top-down k-means is fast, but an early split tears clusters apart for good. So it only
//! makes small *clumps*. Seeds are chosen among all clumps at once, which joins the torn pieces
//! again, and each point then chooses among the seeds that are nearest to its clump.

use itertools::{Chunk, Itertools};
use rayon::prelude::*;

use super::floats::median;
use super::points::{POINTS_A_TASK, Points, Scratch};
use super::strays::{self, CellPlace};
use super::streams;

/// No cell has more rows.
pub(super) const MAX_CELL_ROWS: usize = 256;
pub(super) const CELL_ROWS: usize = 128;
/// Fewer seeds than cells are chosen, since crowded cells are split.
const ROWS_A_SEED: usize = 135;
const CLUMP_ROWS: usize = 16;
const MAX_CLUMP_ROWS: usize = 32;
/// A shorter stream shares its cell.
const MIN_STREAM_ROWS: usize = 16;
/// A longer stream is split. The ends of a whole episode lie so far from its centroid that searches
/// miss them.
const MAX_STREAM_CELL_ROWS: usize = 160;
/// At most this many short streams are clustered together, since each costs more the more there are.
const MAX_SHORT_STREAMS: usize = 1 << 20;
/// A shorter stream shares its clump too.
const MIN_CLUMP_ROWS: usize = 8;
const CLUMPS_A_TASK: usize = POINTS_A_TASK / CLUMP_ROWS;
const SEEDING_ROUNDS: usize = 16;
/// A clump's chance to become a seed grows with this power of its squared distance from the seeds.
/// In many dimensions distances differ little, and a low power leaves clusters without a seed.
const SEEDING_POWER: f64 = 8.0;
/// The seeds that a clump's points choose among.
const CHOICES: usize = 16;
const PASSES: usize = 2;

/// The nearest seeds of a clump, nearest first, each after its squared distance.
type Choices = [(f32, u32); CHOICES];

/// The points of each cell, ascending. Near cells mostly come together.
pub(super) fn cells(points: &Points) -> Vec<Vec<u32>> {
    if points.len() <= MAX_CELL_ROWS {
        return vec![(0..points.len() as u32).collect()];
    }
    let split = |mut cell: Vec<u32>| {
        cell.sort_unstable();
        points.split(cell, CELL_ROWS, MAX_CELL_ROWS)
    };
    let (long, short): (Vec<_>, Vec<_>) =
        streams::find(points).into_iter().partition(|stream| stream.len() >= MIN_STREAM_ROWS);
    let stretches = |stream| points.split(stream, CELL_ROWS, MAX_STREAM_CELL_ROWS);
    let cells = long.into_iter().flat_map(stretches).collect();
    let batches = short.into_iter().chunks(MAX_SHORT_STREAMS);
    let add = |cells, short: Chunk<_>| with_clumps(points, cells, &clumps(points, short.collect()));
    let cells = batches.into_iter().fold(cells, add);
    cells.into_iter().filter(|cell| !cell.is_empty()).flat_map(split).collect()
}

/// Small groups of near points, made of short `streams`.
fn clumps(points: &Points, streams: Vec<Vec<u32>>) -> Vec<Vec<u32>> {
    let (mut clumps, loose): (Vec<_>, Vec<_>) =
        streams.into_iter().partition(|stream| stream.len() >= MIN_CLUMP_ROWS);
    if !loose.is_empty() {
        clumps.extend(points.split(loose.concat(), CLUMP_ROWS, MAX_CLUMP_ROWS));
    }
    clumps
}

/// The `earlier` cells, and then new ones for `clumps`. A stray may join any of them.
fn with_clumps(points: &Points, earlier: Vec<Vec<u32>>, clumps: &[Vec<u32>]) -> Vec<Vec<u32>> {
    let (seeds, choices) = seed(points, clumps);
    let mut cells = vec![Vec::new(); seeds.len()];
    for (clump, choices) in clumps.iter().zip(&choices) {
        cells[choices[0].1 as usize].extend(clump);
    }
    cells.extend(earlier);
    for pass in 1..=PASSES {
        let centroids = points.means(if pass == PASSES { &cells } else { &cells[..seeds.len()] });
        let mut places = choose(points, clumps, &choices, &centroids);
        if pass == PASSES {
            strays::rehome(points, &centroids, seeds.len(), &mut places);
        }
        cells[..seeds.len()].iter_mut().for_each(Vec::clear);
        places.iter().for_each(|place| cells[place.cell as usize].push(place.point));
    }
    let earlier = cells.split_off(seeds.len());
    let in_order = seeds.into_iter().zip(cells).sorted_unstable_by_key(|(clump, _)| *clump);
    earlier.into_iter().chain(in_order.map(|(_, cell)| cell)).collect()
}

/// Chooses clumps as seeds, in rounds that favour those far from any seed so far.
fn seed(points: &Points, clumps: &[Vec<u32>]) -> (Vec<u32>, Vec<Choices>) {
    let rows: usize = clumps.iter().map(Vec::len).sum();
    let (means, count) = (&points.means(clumps), rows.div_ceil(ROWS_A_SEED));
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
        let chosen_means = chosen_means.into_targets();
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

/// Places each point in the nearest of its clump's choices.
fn choose(
    points: &Points,
    clumps: &[Vec<u32>],
    choices: &[Choices],
    centroids: &Points,
) -> Vec<CellPlace> {
    let place_all = |(clumps, choices): (&[Vec<u32>], &[Choices])| {
        let (members, mut scratch) = (clumps.concat(), Scratch::default());
        let (mut places, mut members) =
            (Vec::with_capacity(members.len()), points.prefetching(&members));
        for (clump, choices) in clumps.iter().zip(choices) {
            let near = centroids.select(choices.iter().map(|&(_, seed)| seed));
            places.extend(members.by_ref().take(clump.len()).map(|point| {
                let (choice, squared_distance) = points.nearest(point, &near, &mut scratch);
                CellPlace { point, cell: choices[choice].1, squared_distance }
            }));
        }
        places
    };
    let tasks = clumps.par_chunks(CLUMPS_A_TASK).zip(choices.par_chunks(CLUMPS_A_TASK));
    tasks.flat_map_iter(place_all).collect()
}
