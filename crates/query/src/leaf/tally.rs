//! Exact counts and facets.

use bytes::Bytes;
use lakepin_blocks::{Reads, all, encoded_len, to_bytes_in};
use lakepin_segment::filter::{Count, FilterColumns, Room, Totals};
use parking_lot::Mutex;

use super::matching::DistinctValues;
use super::{Leaf, SegmentMatches};
use crate::admission::{Allowance, Use};
use crate::calls::reply_of_size;
use crate::failure::Result;
use crate::limits::FACET_VALUES;
use crate::protocol::{Counting, Facet, Reply, Tally};

impl Leaf<'_> {
    /// Replies with an encoded [`Tally`], which is a tenth of the size until its coordinator needs it.
    pub(super) async fn tally(&self, counting: &Counting) -> Result<Bytes> {
        let (session, memory) =
            (self.resume(), Mutex::new(self.searcher.admission.allowance(Use::Counts)));
        let count = |reads: &Reads, scopes: &[SegmentMatches]| {
            let memory = &mut *memory.lock();
            let sum = tally(reads, scopes, counting, memory)?;
            // The encoding is held first beside the tally, and then beside the reply.
            let bytes = encoded_len(&sum);
            let has_room = memory.covers(bytes + sum.bytes().max(bytes));
            Ok(if has_room { to_bytes_in(&sum, bytes).into() } else { Bytes::new() })
        };
        let value = self.on_matches(&session, count).await;
        let _memory = memory.into_inner().finish()?;
        let (value, cost) = (value?, session.take_cost());
        let bytes = value.len();
        Ok(reply_of_size(Reply { value, cost }, bytes))
    }
}

/// It counts nothing more once `memory` has been refused.
fn tally(
    reads: &Reads,
    scopes: &[SegmentMatches],
    counting: &Counting,
    memory: &mut Allowance,
) -> lakepin_blocks::Result<Tally> {
    let mut sum = Tally::empty(counting);
    all(scopes.iter().filter(|scope| !scope.rows.is_empty()).map(
        |SegmentMatches { mounted, rows, .. }| {
            let mut held_bytes = sum.bytes();
            if !memory.covers(held_bytes) {
                return Ok(());
            }
            let groups =
                counting.distinct_by.map(|field| DistinctValues::column(reads, mounted, field));
            // The facets' blocks are asked for in the same wave, even if the groups are missing.
            let known_groups = groups.as_ref().and_then(|groups| groups.as_deref().ok());
            let count = Count::of(rows, known_groups)?;
            let facets = all(counting.facets.iter().map(|facet| {
                if !memory.covers(held_bytes) {
                    return Ok(Facet::new());
                }
                let counts: Facet = match mounted.segment.filter(facet.field()) {
                    Some(part) => {
                        let (object, of) = (mounted.id(), (facet, FACET_VALUES));
                        part.facets(reads, object, rows, of, known_groups)?.into_iter().collect()
                    }
                    None => [(None, Count::of(rows, known_groups)?)].into(),
                };
                held_bytes += Tally::bytes_of(&counts);
                Ok(counts)
            }));
            let grouping =
                counting.grouping.as_ref().filter(|_| sum.totals.count() <= counting.most_groups());
            let grouped = grouping.map_or(Ok(()), |grouping| {
                let (segment, others) = (&mounted.segment, held_bytes - sum.totals.bytes());
                let (part_of, object) = (&|field| segment.filter(field), segment.parts_id());
                let columns = FilterColumns { reads, object, rows: segment.rows(), part_of };
                let covers = &mut |bytes| memory.covers_growing(others + bytes);
                let room = Room { most_groups: counting.most_groups(), covers };
                grouping.add_rows(columns, rows, &mut sum.totals, room)
            });
            groups.transpose()?;
            sum += Tally { all: count, facets: facets?, totals: Totals::default() };
            grouped
        },
    ))?;
    Ok(sum)
}
