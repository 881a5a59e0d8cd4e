//! The few operations on 16 codes or numbers at a time, of which a search's loops are made.
//!
//! A loop is written once, inside [`with_lanes`], and compiled for each kind of processor. Every
//! version gives exactly the same results, so nodes of different kinds agree.

#[cfg(target_arch = "x86_64")]
pub mod avx2;
#[cfg(target_arch = "x86_64")]
pub mod avx512;
pub mod probe;
#[cfg(target_arch = "x86_64")]
mod tables;

use bytemuck::Pod;
use lakepin_segment::vector::kernels::{FlatRows, masked_sums};

pub use crate::codes::{Ends, LANES};
use crate::codes::{Layer, end_of};
use crate::lanes::probe::{CodeProbe, ones};

/// The numbers of some codes.
pub type Sixteen = [u32; LANES];

/// What a probe makes of 16 codes.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct LaneScores {
    /// Each one's signs, weighted as a score needs them and added up.
    pub sums: [f32; LANES],
    pub ends: Ends,
}

/// A probe on one kind of processor.
pub trait Lanes: Copy {
    /// Reads the `picks` of some `codes`, wherever they lie, and asks the memory for as many `later` ones.
    fn read(self, codes: Layer, picks: &[Sixteen], later: &[Sixteen], reads: &mut [LaneScores]);

    /// A bit for each of `values` that is at most `bound`.
    fn at_most(self, values: [f32; LANES], bound: f32) -> u16;

    /// Those of `values` whose bits are set in `mask`, and then anything.
    fn kept<T: Pod>(self, values: [T; LANES], mask: u16) -> [T; LANES];

    /// The places of the set bits of a word.
    type Places;

    fn places(self, word: u64) -> Self::Places;

    /// Takes out the first 16 of them. After the last comes any number below 64.
    fn next_places(self, places: &mut Self::Places) -> [u32; LANES];
}

/// Evaluates `$body` with `$lanes` for `$probe`, as code for this processor. What it calls with them
/// must be inlined, or it is compiled for any processor.
macro_rules! with_lanes {
    ($probe:expr, |$lanes:ident| $body:expr) => {
        match $probe {
            #[cfg(target_arch = "x86_64")]
            probe if let Some($lanes) = $crate::lanes::avx512::Wide::of(probe) => $lanes.enter(
                #[inline(always)]
                || $body,
            ),
            #[cfg(target_arch = "x86_64")]
            probe if let Some($lanes) = $crate::lanes::avx2::Narrow::of(probe) => $lanes.enter(
                #[inline(always)]
                || $body,
            ),
            probe => {
                let $lanes = $crate::lanes::Plain(probe);
                $body
            }
        }
    };
}
pub(crate) use with_lanes;

/// The version for any processor.
#[derive(Clone, Copy)]
pub struct Plain<'a>(pub &'a CodeProbe);

impl Lanes for Plain<'_> {
    #[inline(always)]
    fn read(self, codes: Layer, picks: &[Sixteen], later: &[Sixteen], reads: &mut [LaneScores]) {
        for (index, (picks, read)) in picks.iter().zip(reads).enumerate() {
            later.get(index).into_iter().for_each(|later| fetch(codes.rows, later));
            read.sums = [0.0; LANES];
            for pass in &self.0.passes {
                let mut sums = [0; LANES];
                masked_sums(&pass.bytes[..codes.signs], codes.rows, picks, &mut sums);
                pass.add(codes.signs, sums, &mut read.sums);
            }
            for (lane, pick) in picks.iter().enumerate() {
                let end: [u32; 4] = end_of(codes.rows.get(*pick));
                read.ends.iter_mut().zip(end).for_each(|(words, word)| words[lane] = word);
            }
        }
    }

    #[inline(always)]
    fn at_most(self, values: [f32; LANES], bound: f32) -> u16 {
        (0..LANES).fold(0, |mask, lane| mask | u16::from(values[lane] <= bound) << lane)
    }

    #[inline(always)]
    fn kept<T: Pod>(self, values: [T; LANES], mask: u16) -> [T; LANES] {
        let mut kept = values;
        kept.iter_mut().zip(ones(mask.into())).for_each(|(kept, lane)| *kept = values[lane]);
        kept
    }

    type Places = u64;

    #[inline(always)]
    fn places(self, word: u64) -> u64 {
        word
    }

    #[inline(always)]
    fn next_places(self, word: &mut u64) -> [u32; LANES] {
        let mut places = [0; LANES];
        for (place, bit) in places.iter_mut().zip(ones(*word)) {
            (*place, *word) = (bit as u32, *word & (*word - 1));
        }
        places
    }
}

/// Starts to bring a line into the processor's second cache, which can wait for three times as many as the first.
#[inline(always)]
pub fn ask_for<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch reads nothing, and every x86-64 processor has it.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Starts to bring some codes into the processor's cache, line by line if they follow one another.
#[inline(always)]
pub fn fetch(FlatRows { bytes, stride }: FlatRows, picks: &Sixteen) {
    let start = |pick: u32| bytes.as_ptr().wrapping_add((pick as usize).wrapping_mul(stride));
    if picks[LANES - 1].wrapping_sub(picks[0]) == LANES as u32 - 1 {
        for line in 0..LANES * stride / 64 + 1 {
            ask_for(start(picks[0]).wrapping_add(64 * line));
        }
        return;
    }
    for &pick in picks {
        ask_for(start(pick));
        ask_for(start(pick).wrapping_add(stride - 1));
    }
    for line in 1..stride.div_ceil(64) {
        for &pick in picks {
            ask_for(start(pick).wrapping_add(64 * line));
        }
    }
}

/// Appends the first `count` of `values`, without a branch that depends on it.
#[inline(always)]
pub fn append<T: Copy>(list: &mut Vec<T>, values: [T; LANES], count: usize) {
    let end = list.len() + count;
    list.extend_from_slice(&values);
    list.truncate(end);
}

/// The value of each lane.
#[inline(always)]
pub fn each<T: Copy + Default>(of_lane: impl Fn(usize) -> T) -> [T; LANES] {
    let mut values = [T::default(); LANES];
    for (lane, value) in values.iter_mut().enumerate() {
        *value = of_lane(lane);
    }
    values
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn every_version_equals_the_plain_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        let shapes = [64, 128, 192, 256, 768].into_iter().cartesian_product([8, 16]);
        for (width, end_bytes) in shapes.cycle().take(150) {
            // Equal values and set bits make the greatest sums.
            let (spread, least) = *rng.choice(&[(1.0, 0), (1.0, 0), (0.0, 0), (0.0, 255)]).unwrap();
            let middle = if spread > 0.0 || rng.bool() { 0.5 } else { -0.5 };
            let query = (0..width).map(|_| spread * rng.f32() - middle).collect_vec();
            let signs = if end_bytes == 8 { width.min(256) } else { width };
            let stride = signs / 8 + end_bytes;
            let bytes = (0..50 * stride).map(|_| rng.u8(least..)).collect_vec();
            let codes = Layer { rows: FlatRows { bytes: &bytes, stride }, signs };
            let probes = [CodeProbe::new(&query, None), CodeProbe::with_rest(&query)];
            for (probe, _) in probes.iter().cartesian_product(0..10) {
                let picks: [u32; LANES] = std::array::from_fn(|_| rng.u32(..50));
                let word = rng.u64(..) & rng.choice([0, u64::MAX, 0x0101_0101_8000_0001]).unwrap();
                let [fast, plain] = [
                    with_lanes!(probe, |lanes| results(lanes, codes, picks, word)),
                    results(Plain(probe), codes, picks, word),
                ];
                assert_eq!(fast, plain);
                #[cfg(target_arch = "x86_64")]
                if let Some(lanes) = avx2::Narrow::of(probe) {
                    assert_eq!(lanes.enter(|| results(lanes, codes, picks, word)), plain);
                }
            }
        }
    }

    #[inline(always)]
    fn results(lanes: impl Lanes, codes: Layer, picks: [u32; LANES], word: u64) -> Vec<u32> {
        let mut reads = [LaneScores { sums: [1.0; LANES], ends: [[2; LANES]; 4] }; 2];
        lanes.read(codes, &[[0; LANES], picks], &[picks], &mut reads);
        let LaneScores { sums, ends } = reads[1];
        let mask = lanes.at_most(sums, sums[3]);
        let kept = lanes.kept(picks, mask).into_iter().take(mask.count_ones() as usize);
        let mut places = lanes.places(word);
        let places =
            (0..4).flat_map(|_| lanes.next_places(&mut places)).take(word.count_ones() as usize);
        sums.map(f32::to_bits).into_iter().chain(ends.concat()).chain(kept).chain(places).collect()
    }
}
