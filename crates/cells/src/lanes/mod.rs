//! The few operations on 16 codes or numbers at a time, of which a search's loops are made.
//!
//! A loop is written once, inside [`with_lanes`], and compiled for each kind of processor. Every
//! version gives exactly the same results, so nodes of different kinds agree.

#[cfg(target_arch = "x86_64")]
pub mod avx512;

use bytemuck::Pod;
use lakepin_segment::vector::kernels::{Rows, masked_sums};
use lakepin_segment::vectorised;

use crate::probe::{Probe, ones};

pub const LANES: usize = 16;

/// What a probe makes of 16 codes.
pub struct Read {
    /// Each one's signs, weighted as a score needs them and added up.
    pub sums: [f32; LANES],
    pub ends: Ends,
}

/// The last four words of 16 codes, word by word.
pub type Ends = [[u32; LANES]; 4];

/// A probe on one kind of processor.
pub trait Lanes: Copy {
    /// Reads some of the `codes`, wherever they lie.
    fn read(self, codes: Rows, picks: &[u32; LANES]) -> Read;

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
            probe => {
                let $lanes = $crate::lanes::Plain(probe);
                $crate::lanes::enter(
                    #[inline(always)]
                    || $body,
                )
            }
        }
    };
}
pub(crate) use with_lanes;

vectorised! {
    pub fn enter<T>(body: impl FnOnce() -> T) -> T {
        body()
    }
}

/// The version for any processor, on the kernel that segments use.
#[derive(Clone, Copy)]
pub struct Plain<'a>(pub &'a Probe);

impl Lanes for Plain<'_> {
    #[inline(always)]
    fn read(self, codes: Rows, picks: &[u32; LANES]) -> Read {
        let (mut read, mut sums) = (Read { sums: [0.0; LANES], ends: [[0; LANES]; 4] }, [0; LANES]);
        for pass in &self.0.passes {
            masked_sums(&pass.bytes, codes, picks, &mut sums);
            pass.add(sums, &mut read.sums);
        }
        for (lane, pick) in picks.iter().enumerate() {
            let end: [u32; 4] = crate::codes::end_of(codes.get(*pick));
            read.ends.iter_mut().zip(end).for_each(|(words, word)| words[lane] = word);
        }
        read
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
        for (width, end_bytes) in [64, 128, 192, 256, 768].into_iter().cartesian_product([8, 16]) {
            let query = (0..width).map(|_| rng.f32() - 0.5).collect_vec();
            let stride = width / 8 + end_bytes;
            let bytes = (0..50 * stride).map(|_| rng.u8(..)).collect_vec();
            let codes = Rows { bytes: &bytes, stride };
            let probes = [Probe::new(&query, None), Probe::with_rest(&query)];
            for (probe, _) in probes.iter().cartesian_product(0..100) {
                let picks: [u32; LANES] = std::array::from_fn(|_| rng.u32(..50));
                let word = rng.u64(..) & rng.choice([0, u64::MAX, 0x0101_0101_8000_0001]).unwrap();
                let [fast, plain] = [
                    with_lanes!(probe, |lanes| results(lanes, codes, picks, word)),
                    results(Plain(probe), codes, picks, word),
                ];
                assert_eq!(fast, plain);
            }
        }
    }

    #[inline(always)]
    fn results(lanes: impl Lanes, codes: Rows, picks: [u32; LANES], word: u64) -> Vec<u32> {
        let Read { sums, ends } = lanes.read(codes, &picks);
        let mask = lanes.at_most(sums, sums[3]);
        let kept = lanes.kept(picks, mask).into_iter().take(mask.count_ones() as usize);
        let mut places = lanes.places(word);
        let places =
            (0..4).flat_map(|_| lanes.next_places(&mut places)).take(word.count_ones() as usize);
        sums.map(f32::to_bits).into_iter().chain(ends.concat()).chain(kept).chain(places).collect()
    }
}
