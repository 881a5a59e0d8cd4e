//! Pages of indices into a small dictionary, as vectors that were once 16-bit floats have.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::format::bits::hybrid_run;
use crate::format::{Dictionary, Encoding, Leaf, Values};

/// The indices are cut, between two runs, into stretches of at least this many bytes.
const STRETCH_BYTES: usize = 2048;

/// The places at which a page's run-length and bit-packed indices can be entered.
#[derive(Serialize, Deserialize)]
pub struct Indices {
    bit_width: u8,
    /// The number of values and of bytes in each stretch.
    stretches: Vec<(u32, u32)>,
}

/// Which of the indices in some stretches are one row's.
pub struct Selection {
    bit_width: u8,
    values: Range<usize>,
}

impl Indices {
    /// Cuts the `count` indices of `encoded`, which starts with their width.
    pub fn new(encoded: &[u8], count: usize) -> Option<Self> {
        let (&bit_width, mut input) = encoded.split_first()?;
        let mut stretches = Vec::new();
        let mut left = count;
        while left > 0 {
            let (values_before, bytes_before) = (left, input.len());
            while left > 0 && bytes_before - input.len() < STRETCH_BYTES {
                left -= hybrid_run(&mut input, bit_width.into(), left, |_, _| {}).ok()?;
            }
            stretches.push(((values_before - left) as u32, (bytes_before - input.len()) as u32));
        }
        Some(Self { bit_width, stretches })
    }

    /// The range of the encoded indices that holds `values`.
    pub fn locate(&self, values: Range<usize>) -> (Range<usize>, Selection) {
        let (mut bytes, mut skipped, mut seen) = (1..1, 0, 0);
        for &(count, len) in &self.stretches {
            if seen >= values.end {
                break;
            }
            seen += count as usize;
            bytes.end += len as usize;
            if seen <= values.start {
                (bytes.start, skipped) = (bytes.end, seen);
            }
        }
        let values = values.start - skipped..values.end - skipped;
        (bytes, Selection { bit_width: self.bit_width, values })
    }
}

impl Selection {
    /// The row's values, from the `stretches` that [`Indices::locate`] named.
    pub fn look_up(
        &self,
        stretches: &[u8],
        leaf: &Leaf,
        dictionary: &Arc<Dictionary>,
    ) -> Option<Vec<u8>> {
        let mut row = Vec::new();
        if self.values.is_empty() {
            return Some(row);
        }
        let encoded = [&[self.bit_width], stretches].concat().into();
        let mut values =
            Values::decode(leaf, Encoding::Dictionary, encoded, self.values.end, Some(dictionary))
                .ok()?;
        values.read(leaf.width(), self.values.start, None).ok()?;
        values.read(leaf.width(), self.values.len(), Some(&mut row)).ok()?;
        Some(row)
    }
}
