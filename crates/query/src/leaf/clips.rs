//! A node's part in a search for clips: its rows by group, their addresses, and their gaps from an example.

use std::ops::RangeInclusive;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Reads, all};
use lakepin_segment::filter::FilterColumns;
use lakepin_segment::vector::{GapSearch, GroupGaps, Segments, Sweep};
use parking_lot::Mutex;

use super::nearest::with_segments;
use super::{Leaf, SegmentMatches};
use crate::admission::{Allowance, Use};
use crate::calls::large_reply;
use crate::failure::Result;
use crate::protocol::Reply;
use crate::protocol::clips::{
    ANYWHERE, BYTES_A_LISTED_ROW, ClipTask, Group, GroupSearch, GroupSweep, ListedRows, RowsByFile,
    SegmentGaps, bytes_of_gaps, bytes_of_group,
};

/// What was found is in memory once more as the reply.
const COPIES: usize = 2;

impl Leaf<'_> {
    pub(super) async fn clips(&self, task: &ClipTask) -> Result<Bytes> {
        let (admission, named) = (&self.searcher.admission, self.step.matching.among.as_ref());
        let reserve = |bytes_a_row: usize| {
            admission.reserve(Use::Clips, COPIES * named.map_or(0, Vec::len) * bytes_a_row)
        };
        match task {
            ClipTask::List(search) => self.rows_by_group(search).await,
            ClipTask::Addresses => {
                let _memory = reserve(BYTES_A_LISTED_ROW)?;
                self.conclude(addresses).await
            }
            ClipTask::Gaps { field, search } => {
                let _memory = reserve(bytes_of_gaps(1, search.queries.len()))?;
                self.conclude(|reads, scopes| gaps(reads, scopes, *field, search)).await
            }
            ClipTask::Sweep(sweep) => self.sweep_groups(sweep).await,
        }
    }

    async fn sweep_groups(&self, sweep: &GroupSweep) -> Result<Bytes> {
        let GroupSweep { field, ref by, ref search, groups_a_row } = *sweep;
        let (mut session, finder) = (self.resume(), search.finder()?);
        let (queries, metric) = (search.queries[..1].to_vec(), search.metric);
        let of_all = Sweep { queries, metric, ceiling: f64::INFINITY, exhaustive: false };
        let begin = |reads: &Reads, scopes: &[SegmentMatches]| {
            let passes = |segments: &Segments| segments.sweep_passes(reads, &of_all, |_| true);
            Ok((with_segments(reads, scopes, field, by, passes)?, scopes.to_vec()))
        };
        let (passes, scopes) = self.on_matches(&session, begin).await?;
        let rows: f64 = self.segments.iter().map(|(_, it)| f64::from(it.segment.rows())).sum();
        let nearest =
            Mutex::new(GroupGaps::new(search.queries.len(), (rows * groups_a_row) as usize));
        let mut memory = self.searcher.admission.allowance(Use::Clips);
        for cells in &passes {
            let reads = &session.reads;
            let add = |it: &Segments| it.group_gaps(reads, &finder, cells, &mut nearest.lock());
            self.drive(&session, || with_segments(reads, &scopes, field, by, add), drop).await?;
            if !memory.covers(COPIES * nearest.lock().bytes()) {
                break;
            }
            // All passes together may not fit in memory, and a warm one never waits.
            session.let_go(self.searcher);
            tokio::task::yield_now().await;
        }
        let _memory = memory.finish()?;
        Ok(large_reply(Reply { value: nearest.into_inner(), cost: session.take_cost() }))
    }

    async fn rows_by_group(&self, search: &GroupSearch) -> Result<Bytes> {
        let (session, memory) =
            (self.resume(), Mutex::new(self.searcher.admission.allowance(Use::Clips)));
        let find = |reads: &Reads, scopes: &[SegmentMatches]| {
            rows_of(reads, scopes, search, &mut memory.lock())
        };
        let value = self.on_matches(&session, find).await?;
        let _memory = memory.into_inner().finish()?;
        Ok(large_reply(Reply { value, cost: session.take_cost() }))
    }
}

fn addresses(reads: &Reads, scopes: &[SegmentMatches]) -> lakepin_blocks::Result<RowsByFile> {
    let mut by_file = RowsByFile::default();
    all(scopes.iter().map(|scope| {
        let rows = scope.rows.iter().collect_vec();
        for (address, row) in scope.mounted.row_map.addresses(reads, &rows)?.into_iter().zip(rows) {
            by_file.entry(address.file).or_default().push((scope.row(row), address.position));
        }
        Ok(())
    }))?;
    Ok(by_file)
}

fn gaps(
    reads: &Reads,
    scopes: &[SegmentMatches],
    field: i32,
    search: &GapSearch,
) -> lakepin_blocks::Result<SegmentGaps> {
    let finder = search.finder()?;
    all(scopes.iter().filter_map(|SegmentMatches { index, mounted, rows }| {
        let found = finder.gaps(reads, mounted.id(), mounted.segment.vector(field)?, rows);
        Some(found.map(|gaps| (*index, gaps)))
    }))
}

/// It stops once the rows are past their limit, or `memory` has been refused.
fn rows_of(
    reads: &Reads,
    scopes: &[SegmentMatches],
    search: &GroupSearch,
    memory: &mut Allowance,
) -> lakepin_blocks::Result<Option<ListedRows>> {
    let (mut found, mut rows, mut bytes) = (ListedRows::new(), 0, 0);
    all(scopes.iter().map(|scope| {
        let segment = &scope.mounted.segment;
        let (part_of, object) = (&|field| segment.filter(field), segment.parts_id());
        let columns = FilterColumns { reads, object, rows: segment.rows(), part_of };
        if rows > search.most || !memory.covers_growing(COPIES * bytes) {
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
                (rows, bytes) = (rows + 1, bytes + BYTES_A_LISTED_ROW);
            }
            rows <= search.most && memory.covers_growing(COPIES * bytes)
        })?;
        let held = groups.into_iter().map(|(_, group, rows)| (group, rows));
        found.extend(held.filter(|(_, rows)| !rows.is_empty()));
        Ok(())
    }))?;
    Ok((rows <= search.most).then_some(found))
}

fn ranges_of<'a>(search: &'a GroupSearch, group: &Group) -> &'a [RangeInclusive<i128>] {
    let Some(near) = &search.near else { return ANYWHERE };
    near.binary_search_by(|(other, _)| other.cmp(group)).map_or(&[], |at| &near[at].1)
}
