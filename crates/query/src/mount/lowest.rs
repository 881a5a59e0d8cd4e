//! The lowest address in each segment. Ties go by address, so it tells which segments can win one.

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_segment::{Address, Numbering};
use lakepin_version::SegmentEntry;

use crate::failure::Result;

/// For each segment of a version, an address that none of its rows lies before. By default none is known.
#[derive(Default)]
pub struct LowestAddresses {
    /// With the segment's row map, on which it alone depends.
    by_segment: Vec<(ObjectId, Option<Address>)>,
    ranks: Vec<u32>,
}

impl LowestAddresses {
    pub fn of(&self, segment: u32) -> Option<&Address> {
        self.by_segment.get(segment as usize)?.1.as_ref()
    }

    /// Orders segments as their addresses do, and is cheaper to compare.
    pub fn rank(&self, segment: u32) -> u32 {
        self.ranks.get(segment as usize).copied().unwrap_or(0)
    }

    /// Those of other `segments`. It takes over what these know, and gets the rest from `ask`.
    pub(super) async fn of_next<F: Future<Output = Result<Vec<(u32, Option<Address>)>>>>(
        &self,
        segments: &[SegmentEntry],
        ask: impl FnOnce(Vec<u32>) -> F,
    ) -> Result<Self> {
        let known: HashMap<_, _> = self.by_segment.iter().map(|(id, it)| (id, it)).collect();
        let row_maps = segments.iter().map(|entry| entry.row_map.id);
        let unknown = row_maps.clone().positions(|id| !known.contains_key(&id));
        let unknown = unknown.map(|segment| segment as u32).collect();
        let with_address = |id| (id, known.get(&id).and_then(|address| (*address).clone()));
        let mut by_segment = row_maps.map(with_address).collect_vec();
        for (segment, address) in ask(unknown).await? {
            by_segment[segment as usize].1 = address;
        }
        let in_order = (0..by_segment.len() as u32).sorted_by_key(|it| &by_segment[*it as usize].1);
        let ranks = Numbering::new(in_order.collect()).number_of;
        Ok(Self { by_segment, ranks })
    }
}
