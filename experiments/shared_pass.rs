//! Times one linear pass over the signs of a table's stretches, which several queries share.
//! It lost: see journal/closer-look.md. It needs AVX-512 with VBMI.
//!
//! ```sh
//! rustc --edition 2024 -O -C target-cpu=native experiments/shared_pass.rs -o /tmp/shared_pass
//! /tmp/shared_pass 110000000
//! ```
//!
//! The layout is the kindest one for such a pass: the signs of 64 stretches are transposed, so that
//! one table lookup scores four dimensions of all of them. It leaves out each stretch's own factors.

use std::arch::x86_64::*;
use std::mem::transmute;
use std::time::Instant;

const DIMENSIONS: usize = 256;
const LANES: usize = 64;
/// The queries take turns on so many blocks, which stay in the processor's cache meanwhile.
const BLOCKS_A_TURN: usize = 8;
/// The greatest entry of a table. Four of them add up within a byte.
const MOST: u8 = 63;

/// For each byte of the signs, that byte of each stretch.
type Block = [[u8; LANES]; DIMENSIONS / 8];
/// For each four dimensions, what each pattern of their signs scores. It is repeated to fill a register.
type Tables = [[u8; LANES]; DIMENSIONS / 4];

fn random(state: &mut u64) -> u64 {
    *state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
    *state ^ *state >> 32
}

fn best_plain(blocks: &[Block], tables: &Tables) -> u16 {
    let score = |block: &Block, lane: usize| {
        let nibbles = block.iter().flat_map(|bytes| [bytes[lane] & 15, bytes[lane] >> 4]);
        nibbles.zip(tables).map(|(signs, table)| u16::from(table[signs as usize])).sum()
    };
    let scores = blocks.iter().flat_map(|block| (0..LANES).map(move |lane| score(block, lane)));
    scores.max().unwrap_or(0)
}

fn best(blocks: &[Block], tables: &Tables) -> u16 {
    // SAFETY: the program is compiled for a processor that has these instructions.
    unsafe {
        let mut best = _mm512_setzero_si512();
        for block in blocks {
            let (mut both, mut odd) = (_mm512_setzero_si512(), _mm512_setzero_si512());
            for (bytes, tables) in block.chunks_exact(2).zip(tables.chunks_exact(4)) {
                let mut sum = _mm512_setzero_si512();
                for (bytes, tables) in bytes.iter().zip(tables.chunks_exact(2)) {
                    let low: __m512i = transmute(*bytes);
                    for (signs, table) in [(low, tables[0]), (_mm512_srli_epi16::<4>(low), tables[1])] {
                        sum = _mm512_add_epi8(sum, _mm512_permutexvar_epi8(signs, transmute(table)));
                    }
                }
                both = _mm512_add_epi16(both, sum);
                odd = _mm512_add_epi16(odd, _mm512_srli_epi16::<8>(sum));
            }
            let even = _mm512_sub_epi16(both, _mm512_slli_epi16::<8>(odd));
            best = _mm512_max_epu16(best, _mm512_max_epu16(even, odd));
        }
        transmute::<__m512i, [u16; 32]>(best).into_iter().fold(0, u16::max)
    }
}

fn main() {
    let stretches: usize = std::env::args().nth(1).and_then(|it| it.parse().ok()).expect("a count");
    let mut state = 1;
    let mut block = |_| -> Block {
        let words: [u64; size_of::<Block>() / 8] = std::array::from_fn(|_| random(&mut state));
        // SAFETY: both are plain integers of the same size in all.
        unsafe { transmute(words) }
    };
    let blocks: Vec<Block> = (0..stretches / LANES).map(&mut block).collect();
    let mut table = |_| {
        let scores: [u8; 16] = std::array::from_fn(|_| random(&mut state) as u8 & MOST);
        std::array::from_fn(|lane| scores[lane % 16])
    };
    let queries: Vec<Tables> = (0..32).map(|_| std::array::from_fn(&mut table)).collect();
    assert_eq!(best(&blocks[..100], &queries[0]), best_plain(&blocks[..100], &queries[0]));

    for sharing in [1, 2, 4, 8, 32].repeat(3) {
        let (start, mut bests) = (Instant::now(), vec![0; sharing]);
        for turn in blocks.chunks(BLOCKS_A_TURN) {
            for (so_far, tables) in bests.iter_mut().zip(&queries) {
                *so_far = best(turn, tables).max(*so_far);
            }
        }
        let each_ms = start.elapsed().as_secs_f64() * 1e3 / sharing as f64;
        println!("{sharing:2} queries a pass: {each_ms:6.1} ms each (best {})", bests[0]);
    }
}
