//! Random numbers that follow from a name.

use std::sync::LazyLock;

use itertools::izip;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::math::unit;

const POOL_OFFSETS: usize = 1 << 13;
const LONGEST_DRAW: usize = 1024;

/// Standard normal values, and signs.
static POOLS: LazyLock<[Vec<f32>; 2]> = LazyLock::new(|| {
    let (mut rng, places) = (Seed(1).of("pools", 0), 0..POOL_OFFSETS + LONGEST_DRAW);
    let normals = places.clone().map(|_| rng.normal()).collect();
    [normals, places.map(|_| 1f32.copysign(rng.share() - 0.5)).collect()]
});

/// The source of any number of independent generators.
#[derive(Clone, Copy)]
pub struct Seed(pub u64);

impl Seed {
    /// It is the same whenever it is asked for by the same name.
    pub fn of(self, name: &str, number: usize) -> Rng {
        let of_name = xxh3_64_with_seed(name.as_bytes(), self.0);
        Rng(fastrand::Rng::with_seed(xxh3_64_with_seed(&(number as u64).to_le_bytes(), of_name)))
    }
}

pub struct Rng(fastrand::Rng);

impl Rng {
    /// Zero if `end` is, as the count of some things is in a tiny table.
    pub fn below(&mut self, end: usize) -> usize {
        self.0.usize(..end.max(1))
    }

    pub fn share(&mut self) -> f32 {
        self.0.f32()
    }

    pub fn exponential(&mut self) -> f32 {
        -(1.0 - self.share()).ln()
    }

    pub fn normal(&mut self) -> f32 {
        (2.0 * self.exponential()).sqrt() * (std::f32::consts::TAU * self.share()).cos()
    }

    /// A rank from 1 up, by Zipf's law.
    pub fn rank(&mut self, end: usize) -> usize {
        (end as f32).powf(self.share()) as usize
    }

    pub fn pick<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.below(items.len())]
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        self.0.shuffle(items);
    }

    /// Adds normal values. They are a slice of a pool with fresh signs, so no two draws correlate.
    pub fn add_normals(&mut self, out: &mut [f32], deviation: f32) {
        let [normals, signs] = &*POOLS;
        for out in out.chunks_mut(LONGEST_DRAW) {
            let [a, b, c] = [normals, signs, signs].map(|pool| &pool[self.below(POOL_OFFSETS)..]);
            izip!(out, a, b, c).for_each(|(value, a, b, c)| *value += deviation * a * b * c);
        }
    }

    pub fn normals(&mut self, count: usize, deviation: f32) -> Vec<f32> {
        let mut values = vec![0.0; count];
        self.add_normals(&mut values, deviation);
        values
    }

    pub fn direction(&mut self, dimensions: usize) -> Vec<f32> {
        unit(self.normals(dimensions, 1.0))
    }
}
