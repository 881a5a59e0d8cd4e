//! The rows of one step of a clip in a node's segments, by group.

use std::ops::RangeInclusive;

use bytes::Bytes;
use lakepin_blocks::{Reads, all};
use lakepin_segment::filter::FilterColumns;
use parking_lot::Mutex;

use super::{Leaf, SegmentMatches};
use crate::admission::{Allowance, Use};
use crate::calls::reply;
use crate::failure::Result;
use crate::limits::STEP_ROWS;
use crate::protocol::Reply;
use crate::protocol::steps::{BYTES_A_STEP_ROW, Group, StepRows, StepSearch, bytes_of_group};

const ANYWHERE: &[RangeInclusive<i128>] = &[i128::MIN..=i128::MAX];
/// The rows are in memory once more as the reply.
const COPIES: usize = 2;

impl Leaf<'_> {
    pub(super) async fn step_rows(&self, search: &StepSearch) -> Result<Bytes> {
        let (session, memory) =
            (self.resume(), Mutex::new(self.searcher.admission.allowance(Use::Clips)));
        let find = |reads: &Reads, scopes: &[SegmentMatches]| {
            rows_of(reads, scopes, search, &mut memory.lock())
        };
        let value = self.on_matches(&session, find).await?;
        let _memory = memory.into_inner().finish()?;
        Ok(reply(Reply { value, cost: session.take_cost() }))
    }
}

/// It stops once the rows are past their limit, or `memory` has been refused.
fn rows_of(
    reads: &Reads,
    scopes: &[SegmentMatches],
    search: &StepSearch,
    memory: &mut Allowance,
) -> lakepin_blocks::Result<Option<StepRows>> {
    let (mut found, mut rows, mut bytes) = (StepRows::new(), 0, 0);
    let fields = [&search.by[..], &[search.order]].concat();
    all(scopes.iter().map(|scope| {
        let segment = &scope.mounted.segment;
        let (part_of, object) = (&|field| segment.filter(field), segment.parts_id());
        let columns = FilterColumns { reads, object, rows: segment.rows(), part_of };
        let working_bytes = columns.bytes_for_tuples(&fields);
        if rows > STEP_ROWS || !memory.covers_growing(working_bytes + COPIES * bytes) {
            return Ok(());
        }
        let mut groups = Vec::new();
        let by_order = (&search.by[..], search.order);
        columns.for_each_in_group(by_order, &scope.rows, |(number, first), value, row| {
            if let Some(group) = first {
                bytes += bytes_of_group(&group);
                groups.push((ranges_of(search, &group), group, Vec::new()));
            }
            let (ranges, _, held) = &mut groups[number];
            let next = ranges.get(ranges.partition_point(|range| *range.end() < value));
            if next.is_some_and(|range| range.contains(&value)) {
                held.push((value, scope.row(row)));
                (rows, bytes) = (rows + 1, bytes + BYTES_A_STEP_ROW);
            }
            rows <= STEP_ROWS && memory.covers_growing(working_bytes + COPIES * bytes)
        })?;
        let held = groups.into_iter().map(|(_, group, rows)| (group, rows));
        found.extend(held.filter(|(_, rows)| !rows.is_empty()));
        Ok(())
    }))?;
    Ok((rows <= STEP_ROWS).then_some(found))
}

fn ranges_of<'a>(search: &'a StepSearch, group: &Group) -> &'a [RangeInclusive<i128>] {
    let Some(near) = &search.near else { return ANYWHERE };
    near.binary_search_by(|(other, _)| other.cmp(group)).map_or(&[], |at| &near[at].1)
}
