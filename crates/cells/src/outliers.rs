//! A mounted shard's outliers, with their first layers copied side by side.
//!
//! A search that needs them needs those of nearly all groups, and reads them three times as fast here.

use lakepin_segment::vector::kernels::FlatRows;

use crate::codes::{First, Layer};
use crate::lanes::probe::ones;

pub struct Outliers {
    /// Each one's entry, ascending, and the shard's number for its group.
    pub places: Vec<(u32, u32)>,
    codes: Vec<u8>,
}

impl Outliers {
    /// The entries in `words`, of a shard whose groups have these `starts` and entries these `codes`.
    pub fn new(words: &[u64], starts: &[u32], codes: FlatRows) -> Self {
        let count = words.iter().map(|word| word.count_ones() as usize).sum();
        let (mut places, mut group) = (Vec::with_capacity(count), 0);
        let mut copies = Vec::with_capacity(count * codes.stride);
        let entries = (0..).step_by(64).zip(words);
        let entries =
            entries.flat_map(|(first, word)| ones(*word).map(move |bit| first + bit as u32));
        for entry in entries.take_while(|entry| Some(entry) < starts.last()) {
            while starts[group + 1] <= entry {
                group += 1;
            }
            places.push((entry, group as u32));
            copies.extend_from_slice(codes.get(entry));
        }
        Self { places, codes: copies }
    }

    /// Their first layers, in the order of their places.
    pub fn codes(&self) -> Layer<'_> {
        Layer::new::<First>(&self.codes, self.places.len() as u32)
    }
}
