//! The prefix code of Zstandard's literals (RFC 8878, 4.2), decoded from any bit on.

use super::fse::{BackwardBits, FseTable};

const MAX_CODE_BITS: u32 = 11;
const MAX_WEIGHT_ACCURACY: u32 = 6;
/// The codes that are sure to lie within one read of 56 bits.
const CODES_A_READ: usize = 5;

pub struct Huffman {
    /// The bits of each byte's code, or 0 if it has none.
    lengths: [u8; 256],
    /// By the next [`MAX_CODE_BITS`] bits: the code's length, and above it the byte that it means.
    lookup: [u16; 1 << MAX_CODE_BITS],
}

impl Huffman {
    /// Splits a code's description off `input`.
    pub fn parse(input: &mut &[u8]) -> Option<Self> {
        let mut weights = weights(input)?;
        if weights.len() > 255 || weights.iter().any(|&weight| u32::from(weight) > MAX_CODE_BITS) {
            return None;
        }
        // The last weight is the one that completes a power of two.
        let total: u32 = weights.iter().map(|&weight| (1 << weight) >> 1).sum();
        let longest = total.checked_ilog2()? + 1;
        let rest: u32 = (1 << longest) - total;
        if longest > MAX_CODE_BITS || !rest.is_power_of_two() {
            return None;
        }
        weights.push(rest.ilog2() as u8 + 1);

        // Codes ascend by weight, and by byte within a weight.
        let entries = |weight: u8| ((1usize << weight) >> 1) << (MAX_CODE_BITS - longest);
        let mut starts = [0; MAX_CODE_BITS as usize + 2];
        weights.iter().for_each(|&weight| starts[usize::from(weight) + 1] += entries(weight));
        (1..starts.len()).for_each(|weight| starts[weight] += starts[weight - 1]);
        let mut code = Self { lengths: [0; _], lookup: [0; _] };
        for (byte, &weight) in weights.iter().enumerate().filter(|(_, weight)| **weight > 0) {
            let length = longest as u8 + 1 - weight;
            let start = &mut starts[usize::from(weight)];
            code.lengths[byte] = length;
            code.lookup[*start..][..entries(weight)].fill((byte as u16) << 8 | u16::from(length));
            *start += entries(weight);
        }
        Some(code)
    }

    /// The bits that `literals` take.
    pub fn coded_bits(&self, literals: &[u8]) -> u32 {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512vbmi") {
            // SAFETY: the processor has the feature that the function is compiled for.
            return unsafe { sum_of_lookups_avx512(&self.lengths, literals) };
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: as above.
            return unsafe { sum_of_lookups_avx2(&self.lengths, literals) };
        }
        sum_of_lookups(&self.lengths, literals)
    }
}

/// Literals that are yet to be decoded.
#[derive(Clone, Copy)]
pub struct Coded<'a> {
    pub code: &'a Huffman,
    pub stream: &'a [u8],
    /// The first code lies just before this bit.
    pub top: usize,
    pub count: usize,
}

/// Each code of a stream has to wait for the one before, so a few streams take turns.
pub fn decode_all(coded: &[Coded]) -> Vec<Vec<u8>> {
    let (fours, rest) = coded.as_chunks::<4>();
    let (twos, rest) = rest.as_chunks::<2>();
    let rest = twos.iter().flat_map(in_step).chain(rest.iter().flat_map(|it| in_step(&[*it])));
    fours.iter().flat_map(in_step).chain(rest).collect()
}

/// A short stream goes on beside the longest, and what that gives is cut off.
fn in_step<const N: usize>(coded: &[Coded; N]) -> [Vec<u8>; N] {
    let groups = coded.iter().map(|it| it.count.div_ceil(CODES_A_READ)).fold(0, usize::max);
    let mut bits = coded.map(|it| BackwardBits::from_bit(it.stream, it.top));
    let mut literals = coded.map(|_| vec![[0; CODES_A_READ]; groups]);
    let mut outs = literals.each_mut().map(|it| &mut it[..groups]);
    for group in 0..groups {
        for ((bits, out), Coded { code, .. }) in bits.iter_mut().zip(&mut outs).zip(coded) {
            let (mut window, mut used) = (bits.peek(56) << 8, 0);
            for literal in &mut out[group] {
                let entry = code.lookup[(window >> (64 - MAX_CODE_BITS)) as usize];
                *literal = (entry >> 8) as u8;
                window = window.wrapping_shl(entry.into());
                used += u32::from(entry & 0xff);
            }
            bits.skip(used);
        }
    }
    let mut literals = literals.map(Vec::into_flattened);
    literals.iter_mut().zip(coded).for_each(|(literals, it)| literals.truncate(it.count));
    literals
}

fn sum_of_lookups(table: &[u8; 256], bytes: &[u8]) -> u32 {
    bytes.iter().map(|&byte| u32::from(table[usize::from(byte)])).sum()
}

/// Holds the table in four registers. Every byte of every vector that is indexed comes through here.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vbmi")]
fn sum_of_lookups_avx512(table: &[u8; 256], bytes: &[u8]) -> u32 {
    use std::arch::x86_64::*;
    // SAFETY: it reads the 64 bytes of `chunk`, and needs no alignment.
    let load = |chunk: &[u8; 64]| unsafe { _mm512_loadu_si512(chunk.as_ptr().cast()) };
    let [a, b, c, d] = [0, 1, 2, 3].map(|quarter| load(&table.as_chunks().0[quarter]));
    let ((chunks, rest), mut sums) = (bytes.as_chunks(), _mm512_setzero_si512());
    for chunk in chunks {
        let chunk = load(chunk);
        let (low, high) =
            (_mm512_permutex2var_epi8(a, chunk, b), _mm512_permutex2var_epi8(c, chunk, d));
        let found = _mm512_mask_blend_epi8(_mm512_movepi8_mask(chunk), low, high);
        sums = _mm512_add_epi64(sums, _mm512_sad_epu8(found, _mm512_setzero_si512()));
    }
    _mm512_reduce_add_epi64(sums) as u32 + sum_of_lookups(table, rest)
}

/// No entry of `table` is above 15, so those of two bytes that differ in their top bit share one.
///
/// A shuffle looks up 16 entries, and gives zero for a negative index. So each of eight shuffles
/// takes the index less another 16, and holds what its entries change from those of the one before.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn sum_of_lookups_avx2(table: &[u8; 256], bytes: &[u8]) -> u32 {
    use std::arch::x86_64::*;
    // SAFETY: each reads the bytes of its array, and needs no alignment.
    let load = |chunk: &[u8; 32]| unsafe { _mm256_loadu_si256(chunk.as_ptr().cast()) };
    let twice = |part: usize| {
        let sixteen: &[u8; 16] = &table.as_chunks().0[part];
        // SAFETY: as above.
        _mm256_broadcastsi128_si256(unsafe { _mm_loadu_si128(sixteen.as_ptr().cast()) })
    };
    let zero = _mm256_setzero_si256();
    let (mut changes, mut before) = ([zero; 8], zero);
    for (part, change) in changes.iter_mut().enumerate() {
        let entries = _mm256_or_si256(twice(part), _mm256_slli_epi16::<4>(twice(part + 8)));
        (*change, before) = (_mm256_xor_si256(entries, before), entries);
    }
    let ((chunks, rest), mut sums) = (bytes.as_chunks(), zero);
    for chunk in chunks {
        let (mut index, mut both) = (_mm256_and_si256(load(chunk), _mm256_set1_epi8(127)), zero);
        for change in changes {
            both = _mm256_xor_si256(both, _mm256_shuffle_epi8(change, index));
            index = _mm256_sub_epi8(index, _mm256_set1_epi8(16));
        }
        let found = _mm256_blendv_epi8(both, _mm256_srli_epi16::<4>(both), load(chunk));
        let found = _mm256_and_si256(found, _mm256_set1_epi8(15));
        sums = _mm256_add_epi64(sums, _mm256_sad_epu8(found, zero));
    }
    let halves = _mm_add_epi64(_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums));
    (_mm_cvtsi128_si64(halves) + _mm_extract_epi64::<1>(halves)) as u32
        + sum_of_lookups(table, rest)
}

fn weights(input: &mut &[u8]) -> Option<Vec<u8>> {
    let header = usize::from(*input.split_off_first()?);
    if header >= 128 {
        let count = header - 127;
        let nibbles = input.split_off(..count.div_ceil(2))?.iter().flat_map(|b| [b >> 4, b & 15]);
        return Some(nibbles.take(count).collect());
    }
    let mut coded = input.split_off(..header)?;
    let table = FseTable::parse(&mut coded, MAX_WEIGHT_ACCURACY)?;
    let mut bits = BackwardBits::new(coded)?;
    // Two states take turns until the stream runs out, and then each gives one last weight.
    let (mut current, mut other) = (table.first(&mut bits), table.first(&mut bits));
    let mut weights = Vec::with_capacity(256);
    while !bits.is_overrun() && weights.len() < 256 {
        weights.push(current.symbol);
        (current, other) = (other, table.next(current, &mut bits));
    }
    weights.push(current.symbol);
    Some(weights)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coded_bits_are_the_sum_of_the_codes_lengths() {
        let mut random = fastrand::Rng::with_seed(1);
        let code = Huffman { lengths: [0; _].map(|_| random.u8(..12)), lookup: [0; _] };
        for len in (0..300).chain([8192]) {
            let literals: Vec<u8> = (0..len).map(|_| random.u8(..)).collect();
            let expected = sum_of_lookups(&code.lengths, &literals);
            assert_eq!(code.coded_bits(&literals), expected);
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") {
                // SAFETY: the processor has AVX2.
                assert_eq!(unsafe { sum_of_lookups_avx2(&code.lengths, &literals) }, expected);
            }
        }
    }
}
