//! Finds the *streams* among points: chains of near-duplicates, such as the frames of one video.
//!
//! The order of arrival hardly matters. Points that agree in a few of their signs meet in a hash
//! table, each keeps the likest that it has met, and those links join points, shortest first.

use itertools::Itertools;
use rayon::prelude::*;

use super::points::{POINTS_A_TASK, Points};
use super::simd::{negative_bits, vectorised};
use crate::radix::sort_by_word;
use crate::{prefetch, prefetch_line};

/// Longer links are left unused, so that a crowd of like streams does not become one.
const MAX_STREAM_ROWS: u32 = 1024;
/// A link is much shorter than the way to a point that arrived so many places away. With a point at
/// random instead, each class of a table that is sorted by class would pass for a stream. Of two
/// primes, one is no multiple of the number of streams that take turns.
const DISTANT_PLACES: [u32; 2] = [509, 521];
/// How many signs must agree in each table. Few find a stream again after a gap, and many keep it
/// apart from others that look alike.
const KEY_BITS: [u32; 12] = [12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 24];
/// The memory of the points that one has met is asked for so many points before its turn.
const POINTS_AHEAD: usize = 4;
const SIGN_WORDS: usize = 4;
const SCRAMBLE: u64 = 0x9E37_79B9_7F4A_7C15;

/// A point's first signs, with zeros where it has too few.
type FirstSigns = [u64; SIGN_WORDS];

/// The two likest points that a point has met. Each has its number of other signs in its upper half.
#[derive(Clone, Copy)]
struct Likest([u64; 2]);

impl Likest {
    const NONE: Self = Self([u64::MAX; 2]);

    #[inline(always)]
    fn offer(&mut self, unlike_signs: u32, point: u32) {
        let (met, [first, second]) = (u64::from(unlike_signs) << 32 | u64::from(point), self.0);
        let other = if met == first { second } else { first.max(met) };
        self.0 = [first.min(met), second.min(other)];
    }

    fn points(self) -> impl Iterator<Item = u32> {
        self.0.into_iter().filter(|&met| met != u64::MAX).map(|met| met as u32)
    }

    fn holds(self, point: u32) -> bool {
        self.0.iter().any(|&met| met as u32 == point)
    }
}

/// Each stream's points, ascending, by its first point. A point like no other is a stream of one.
pub(super) fn find(points: &Points) -> Vec<Vec<u32>> {
    let mut links = links(points);
    sort_by_word(&mut links, |link| link.0.to_bits());
    let mut forest = Forest::new(points.len());
    for (index, &(_, from, to)) in links.iter().enumerate() {
        links.get(index + 16).inspect(|link| forest.prefetch([link.1, link.2]));
        forest.join(from, to);
    }
    forest.into_trees()
}

/// Pairs of near-duplicates in ascending order, each after its squared distance.
fn links(points: &Points) -> Vec<(f32, u32, u32)> {
    let (all, (earlier, later)) = (0..points.len() as u32, meetings(points));
    let longest = |point: u32| {
        let distant =
            |places| point.checked_sub(places).unwrap_or((point + places).min(all.end - 1));
        let [one, other] =
            DISTANT_PLACES.map(|places| points.distance(point, points, distant(places)));
        one.max(other) / 4.0
    };
    let (longest, earlier) = (&all.clone().map(longest).collect_vec(), &earlier);
    let links_from = |some: &[u32]| {
        let mut links = Vec::with_capacity(4 * some.len());
        for &from in some {
            if let Some(coming) = earlier.get(from as usize + POINTS_AHEAD) {
                for to in coming.points().chain(later[from as usize + POINTS_AHEAD].points()) {
                    points.prefetch(&[to]);
                    prefetch_line(&longest[to as usize]);
                    prefetch_line(&earlier[to as usize]);
                }
            }
            let (own, first) = (earlier[from as usize], links.len());
            let mut offer = |to: u32| {
                let length = points.distance(from, points, to);
                if length < longest[from as usize].min(longest[to as usize]) {
                    links.push((length, from, to));
                }
            };
            own.points().for_each(&mut offer);
            from.checked_sub(1).filter(|&before| !own.holds(before)).map(&mut offer);
            let later = later[from as usize].points();
            later.filter(|&to| !earlier[to as usize].holds(from)).for_each(offer);
            links[first..].sort_unstable_by_key(|link| link.2);
        }
        links
    };
    all.collect_vec().par_chunks(POINTS_A_TASK).map(links_from).collect::<Vec<_>>().concat()
}

/// For each point the likest earlier ones, and the likest later ones. In each table, a point meets
/// the last one before it with the same key.
fn meetings(points: &Points) -> (Vec<Likest>, Vec<Likest>) {
    let signs = (0..points.len() as u32).map(|point| signs_of(points.get(point).0)).collect_vec();
    let words = SIGN_WORDS.min(points.get(0).0.len() / 64);
    let (mut earlier, mut later) =
        (vec![Likest::NONE; signs.len()], vec![Likest::NONE; signs.len()]);
    let (mut rng, mut table) = (fastrand::Rng::with_seed(0), Vec::new());
    let mut pairs = vec![(0, 0); signs.len()];
    for (word, bits) in (0..words).cycle().zip(KEY_BITS) {
        let mask: u64 =
            rng.choose_multiple(0..64, bits as usize).into_iter().map(|bit| 1 << bit).sum();
        table.clear();
        table.resize(signs.len().next_power_of_two().min(2 << bits).max(2), u32::MAX);
        let shift = u64::BITS - table.len().ilog2();
        // Every pair is written, and stepped past only if it is one, which needs no branch.
        let mut count = 0;
        for (point, own) in signs.iter().enumerate() {
            let slot = (own[word] & mask).wrapping_mul(SCRAMBLE) >> shift;
            let other = std::mem::replace(&mut table[slot as usize], point as u32);
            pairs[count] = (point as u32, other);
            count += usize::from(other != u32::MAX);
        }
        meet(&signs, &pairs[..count], &mut earlier, &mut later);
    }
    (earlier, later)
}

fn signs_of(bytes: &[i8]) -> FirstSigns {
    std::array::from_fn(|word| bytes.as_chunks().0.get(word).map_or(0, negative_bits))
}

vectorised! {
    fn meet(signs: &[FirstSigns], pairs: &[(u32, u32)], earlier: &mut [Likest], later: &mut [Likest]) {
        const AHEAD: usize = 12;
        for (index, &(point, other)) in pairs.iter().enumerate() {
            if let Some(&(_, coming)) = pairs.get(index + AHEAD) {
                prefetch(&signs[coming as usize]);
                prefetch(&later[coming as usize].0);
            }
            let words = signs[point as usize].iter().zip(&signs[other as usize]);
            let unlike_signs = words.map(|(a, b)| (a ^ b).count_ones()).fold(0, u32::wrapping_add);
            earlier[point as usize].offer(unlike_signs, other);
            later[other as usize].offer(unlike_signs, point);
        }
    }
}

/// Disjoint sets of points, each a tree whose root is its first point.
struct Forest {
    parents: Vec<u32>,
    /// The points of each root's tree.
    sizes: Vec<u32>,
}

impl Forest {
    fn new(points: usize) -> Self {
        Self { parents: (0..points as u32).collect(), sizes: vec![1; points] }
    }

    fn prefetch(&self, points: [u32; 2]) {
        points.into_iter().for_each(|point| prefetch_line(&self.parents[point as usize]));
    }

    fn root(&mut self, mut point: u32) -> u32 {
        while self.parents[point as usize] != point {
            let grandparent = self.parents[self.parents[point as usize] as usize];
            self.parents[point as usize] = grandparent;
            point = grandparent;
        }
        point
    }

    fn join(&mut self, a: u32, b: u32) {
        let (a, b) = (self.root(a), self.root(b));
        if a == b {
            return;
        }
        let size = self.sizes[a as usize] + self.sizes[b as usize];
        if size <= MAX_STREAM_ROWS {
            self.parents[a.max(b) as usize] = a.min(b);
            self.sizes[a.min(b) as usize] = size;
        }
    }

    fn into_trees(mut self) -> Vec<Vec<u32>> {
        let (mut trees, mut tree_of) = (Vec::<Vec<u32>>::new(), vec![0; self.parents.len()]);
        for point in 0..self.parents.len() as u32 {
            let root = self.root(point);
            if root == point {
                tree_of[root as usize] = trees.len();
                trees.push(Vec::with_capacity(self.sizes[root as usize] as usize));
            }
            trees[tree_of[root as usize]].push(point);
        }
        trees
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIDTH: usize = 128;
    const FRAMES: usize = 60;

    /// Each stream starts at a random place, and creeps on from there.
    fn walks(streams: usize, rng: &mut fastrand::Rng) -> Vec<[f32; WIDTH]> {
        let mut rows: Vec<[f32; WIDTH]> = Vec::new();
        for row in 0..streams * FRAMES {
            let (from, step) =
                if row % FRAMES == 0 { ([0.0; WIDTH], 1.0) } else { (rows[row - 1], 0.12) };
            rows.push(from.map(|value| value + step * (rng.f32() - 0.5)));
        }
        rows
    }

    #[test]
    fn streams_are_found_in_any_order_of_arrival() {
        let (mut rng, streams) = (fastrand::Rng::with_seed(1), 509);
        let rows = walks(streams, &mut rng);
        let in_order = (0..rows.len()).collect_vec();
        let in_turns = in_order.iter().copied().sorted_by_key(|row| row % FRAMES).collect_vec();
        let mut shuffled = in_order.clone();
        rng.shuffle(&mut shuffled);
        for order in [in_order, in_turns, shuffled] {
            let mut points = Points::with_capacity(WIDTH, rows.len());
            order.iter().for_each(|&row| points.push(&rows[row], 1.0));
            let found = find(&points);
            let stream_of = |point: &u32| order[*point as usize] / FRAMES;
            assert!(
                found.iter().all(|one| one.is_sorted() && one.iter().map(stream_of).all_equal())
            );
            assert!(found.concat().into_iter().sorted().eq(0..rows.len() as u32));
            assert!(found.len() < streams * 11 / 10, "{}", found.len());
        }
    }

    #[test]
    fn a_crowd_of_like_points_makes_several_streams() {
        let (mut rng, mut points) = (fastrand::Rng::with_seed(2), Points::with_capacity(WIDTH, 0));
        let starts = walks(4, &mut rng).into_iter().step_by(FRAMES).collect_vec();
        (0..12_000).for_each(|row| points.push(&starts[row % 4], 1.0));
        let longest = find(&points).iter().map(Vec::len).max();
        assert_eq!(longest, Some(MAX_STREAM_ROWS as usize));
    }
}
