//! Rows of bytes, laid out for very many products with all of them.
//!
//! Each lane of a register belongs to another row, so no sum has to be gathered across lanes. That takes
//! most of the time of [`byte_products`](super::simd::byte_products), which gives the same sums.

/// Eight registers of sums keep the processor busy. At 256 dimensions, their rows fit its first cache.
pub(super) const PANEL_ROWS: usize = 128;

/// Up to [`PANEL_ROWS`] rows. For each four dimensions it has those of every row, raised by 128.
pub(super) struct Panel(Vec<[[u8; 4]; PANEL_ROWS]>);

impl Panel {
    /// The panels of the rows of this `width` in `bytes`. There are none if they would not help this processor.
    pub fn all_of(bytes: &[i8], width: usize) -> Vec<Self> {
        let panel = |rows: &[i8]| {
            let mut steps = vec![[[0; 4]; PANEL_ROWS]; width / 4];
            for (lane, row) in rows.chunks(width).enumerate() {
                for (step, four) in steps.iter_mut().zip(row.as_chunks::<4>().0) {
                    step[lane] = four.map(|value| value as u8 ^ 128);
                }
            }
            Self(steps)
        };
        bytes.chunks(PANEL_ROWS * width).filter(|_| is_of_use()).map(panel).collect()
    }

    /// The inner products of `query` with as many of its rows as there are `products`.
    pub fn products(&self, query: &[i8], products: &mut [i32]) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a panel exists only if the processor has the features that the function is compiled for.
        products.copy_from_slice(&unsafe { products_avx512(self, query) }[..products.len()]);
        #[cfg(not(target_arch = "x86_64"))]
        let _ = (&self.0, query, products);
    }
}

fn is_of_use() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vnni");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512bw,avx512vnni")]
fn products_avx512(panel: &Panel, query: &[i8]) -> [i32; PANEL_ROWS] {
    use std::arch::x86_64::*;

    use bytemuck::{cast, cast_ref};

    let add_excess =
        |sum, &values| _mm512_dpbusd_epi32(sum, _mm512_set1_epi8(i8::MIN), cast(values));
    let excess = query.as_chunks::<64>().0.iter().fold(_mm512_setzero_si512(), add_excess);
    let mut sums = [_mm512_setzero_si512(); PANEL_ROWS / 16];
    for (step, &four) in panel.0.iter().zip(query.as_chunks::<4>().0) {
        let (registers, four): (&[[u8; 64]; PANEL_ROWS / 16], _) =
            (cast_ref(step), _mm512_set1_epi32(cast(four)));
        for at in 0..PANEL_ROWS / 16 {
            sums[at] = _mm512_dpbusd_epi32(sums[at], cast(registers[at]), four);
        }
    }
    let excess = _mm512_set1_epi32(_mm512_reduce_add_epi32(excess));
    sums.iter_mut().for_each(|sum| *sum = _mm512_sub_epi32(*sum, excess));
    cast(sums)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn its_products_equal_plain_ones() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (width, rows) in [64, 192, 4160].into_iter().cartesian_product([1, 128, 300]) {
            let mut value =
                || if rows == 128 { rng.choice([-127, 127]).unwrap() } else { rng.i8(-127..) };
            let query = (0..width).map(|_| value()).collect_vec();
            let bytes = (0..rows * width).map(|_| value()).collect_vec();
            let product = |row: &[i8]| -> i32 {
                row.iter().zip(&query).map(|(a, b)| i32::from(*a) * i32::from(*b)).sum()
            };
            let (expected, panels) =
                (bytes.chunks(width).map(product), Panel::all_of(&bytes, width));
            assert_eq!(panels.len(), if is_of_use() { rows.div_ceil(PANEL_ROWS) } else { 0 });
            for (panel, expected) in panels.iter().zip(expected.collect_vec().chunks(PANEL_ROWS)) {
                let mut found = vec![0; expected.len()];
                panel.products(&query, &mut found);
                assert_eq!(found, expected);
            }
        }
    }
}
