//! Which bytes of an index object searches read, and so need on the disk.
//!
//! Most of a shard is its codes and marks, which stay in memory once it is open.

use std::iter::once;
use std::ops::Range;

use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectRef};
use lakepin_cells::Shard;

use super::Objects;

impl Objects {
    /// The ranges of an object's blocks that searches may read, if those are not all.
    pub fn searched_ranges(&self, object: ObjectRef) -> Option<Vec<Range<u64>>> {
        let edges = self.mounted_ranges(object)?.into_iter().flat_map(|it| [it.start, it.end]);
        let edges = once(0).chain(edges).chain([object.header.offset]);
        Some(edges.tuples().map(|(start, end)| start..end).filter(|it| !it.is_empty()).collect())
    }

    /// Whether the disk has all that searches read of an object.
    pub fn has_searched(&self, object: ObjectRef) -> bool {
        match self.searched_ranges(object) {
            Some(ranges) => ranges.into_iter().all(|it| self.ranges.cache.holds(object.id, it)),
            None => self.ranges.has_copy(object),
        }
    }

    /// Frees the disk of the object's other blocks.
    pub fn keep_only_searched(&self, object: ObjectRef) {
        for range in self.mounted_ranges(object).into_iter().flatten() {
            self.ranges.cache.forget_within(object.id, range);
        }
    }

    fn mounted_ranges(&self, object: ObjectRef) -> Option<Vec<Range<u64>>> {
        let shard = self.opened::<Shard>(object.id)?;
        let ranges = shard.mounted_blocks().map(|it| it.range()).sorted_by_key(|it| it.start);
        let join = |a: Range<u64>, b: Range<u64>| match a.end == b.start {
            true => Ok(a.start..b.end),
            false => Err((a, b)),
        };
        Some(ranges.coalesce(join).collect())
    }
}
