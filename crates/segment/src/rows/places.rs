//! Where the words of a sparse set lie.

use lakepin_blocks::Weight;

use crate::prefetch::prefetch_line;

/// The places that one entry of the index covers.
const ENTRY_PLACES: u32 = u32::BITS;

/// Ascending places, any of which can be found without a search unless there are few.
pub(super) struct Places {
    pub list: Vec<u32>,
    /// Empty where it would have more entries than `list`.
    index: Vec<IndexWord>,
}

#[derive(Clone, Copy, Default)]
struct IndexWord {
    /// A bit for each of its places that is listed.
    listed: u32,
    /// How many listed places come before its first.
    before: u32,
}

impl Places {
    pub fn new(list: Vec<u32>) -> Self {
        let entries = list.last().map_or(0, |last| (last / ENTRY_PLACES) as usize + 1);
        if entries > list.len() {
            return Self { list, index: Vec::new() };
        }
        let mut index = vec![IndexWord::default(); entries];
        for (count, &place) in (1..).zip(&list) {
            let entry = &mut index[(place / ENTRY_PLACES) as usize];
            *entry =
                IndexWord { listed: entry.listed | 1 << (place % ENTRY_PLACES), before: count };
        }
        let mut before = 0;
        for entry in &mut index {
            let through = entry.before.max(before);
            (entry.before, before) = (before, through);
        }
        Self { list, index }
    }

    /// How many listed places are below `place`, of which so many are `known`.
    #[inline(always)]
    pub fn below_from(&self, known: usize, place: u32) -> usize {
        if !self.index.is_empty() {
            return self.find(place).0;
        }
        // Counting a few at a time has no branch that depends on the data, unless it must go far.
        let below = |some: &[u32]| some.iter().filter(|it| **it < place).count();
        match self.list[known..].first_chunk::<8>().map(|some| below(some)) {
            Some(count @ ..8) => known + count,
            _ => known + self.list[known..].partition_point(|it| *it < place),
        }
    }

    /// Starts to bring what [`Places::find`] reads into the processor's cache.
    #[inline(always)]
    pub fn prefetch(&self, place: u32) {
        prefetch_line(self.index.as_ptr().wrapping_add((place / ENTRY_PLACES) as usize));
    }

    /// How many listed places are below `place`, and whether it is listed itself.
    #[inline(always)]
    pub fn find(&self, place: u32) -> (usize, bool) {
        let Some(entry) = self.index.get((place / ENTRY_PLACES) as usize) else {
            let found = self.list.binary_search(&place);
            return (found.unwrap_or_else(|below| below), found.is_ok());
        };
        let bit = 1 << (place % ENTRY_PLACES);
        ((entry.before + (entry.listed & (bit - 1)).count_ones()) as usize, entry.listed & bit != 0)
    }
}

impl Weight for Places {
    fn weight(&self) -> usize {
        self.list.weight() + self.index.weight()
    }
}
