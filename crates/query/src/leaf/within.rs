//! Lists the rows of a node's segments that may lie within a distance.

use std::ops::ControlFlow;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Reads, all};
use lakepin_segment::vector::{CellId, Segments, Sweep, Swept};

use super::matching::DistinctValues;
use super::nearest::with_segments;
use super::{Leaf, SegmentMatches};
use crate::admission::Use;
use crate::calls::reply;
use crate::failure::Result;
use crate::limits::ROWS_WITHIN;
use crate::protocol::mining::{MiningWindow, RowWithFile, ScorePlace, Shortlist, Shortlisted};
use crate::protocol::{Cost, Near, Nearby, Reply, RowId};

/// A list has room to grow, and is copied into the reply.
const BYTES_A_ROW: usize = 3 * size_of::<Near>();
/// A sweep holds more of a row than its list does, so it takes a few cells at a time.
const CELLS_AT_ONCE: usize = 512;
const SWEEP_BYTES_A_CELL: usize = 128 * 4 * size_of::<RowWithFile>();

impl Leaf<'_> {
    /// Replies with the rows [`Nearby`]. More than `most_listed` are only counted.
    pub(super) async fn within(
        &self,
        field: i32,
        sweep: &Sweep,
        most_listed: usize,
    ) -> Result<Bytes> {
        let (mut nearby, mut memory) = (Nearby::default(), Vec::new());
        let take = |rows: Vec<RowWithFile>| {
            nearby.rows += rows.len();
            if nearby.rows <= most_listed {
                memory
                    .push(self.searcher.admission.reserve(Use::Nearby, rows.len() * BYTES_A_ROW)?);
                rows.into_iter()
                    .for_each(|(file, near)| nearby.by_file.entry(file).or_default().push(near));
            } else {
                nearby.by_file.clear();
                memory.clear();
            }
            Ok(if nearby.rows > ROWS_WITHIN {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(sweep.ceiling)
            })
        };
        let cost = self.sweep(field, sweep.clone(), None, take).await?;
        Ok(reply(Reply { value: nearby, cost }))
    }

    /// Replies with the [`Shortlisted`] rows of a `stretch`.
    pub(super) async fn shortlist(
        &self,
        field: i32,
        sweep: &Sweep,
        stretch: &MiningWindow,
    ) -> Result<Bytes> {
        let mut list = Shortlist { rows: Vec::new(), until: stretch.until };
        let mut memory = self.searcher.admission.allowance(Use::Mined);
        let ceiling = |list: &Shortlist| list.until.map_or(sweep.ceiling, |until| until.lower);
        let sweep = Sweep { ceiling: ceiling(&list), ..sweep.clone() };
        let take = |rows: Vec<RowWithFile>| {
            list.rows.extend(rows);
            if !memory.covers(list.rows.len() * Shortlist::BYTES_A_ROW) {
                return Ok(ControlFlow::Break(()));
            }
            list.keep(stretch.most);
            Ok(ControlFlow::Continue(ceiling(&list)))
        };
        let cost = self.sweep(field, sweep, Some(stretch), take).await?;
        let _memory = memory.finish()?;
        Ok(reply(Reply { value: Shortlisted::from(list), cost }))
    }

    /// Hands the rows of each pass to `take`, which gives the ceiling for the next.
    async fn sweep(
        &self,
        field: i32,
        mut sweep: Sweep,
        stretch: Option<&MiningWindow>,
        mut take: impl FnMut(Vec<RowWithFile>) -> Result<ControlFlow<(), f64>>,
    ) -> Result<Cost> {
        let mut session = self.resume();
        let begin = |reads: &Reads, scopes: &[SegmentMatches]| {
            let takes = |cell: &CellId| stretch.is_none_or(|stretch| stretch.takes(cell));
            let passes = |segments: &Segments| segments.sweep_passes(reads, &sweep, takes);
            let passes = with_segments(reads, scopes, field, &[], passes);
            let groups = self.step.grouped.map(|field| DistinctValues::of(reads, scopes, field));
            Ok((passes?, groups.transpose()?, scopes.to_vec()))
        };
        let (passes, groups, scopes) = self.on_matches(&session, begin).await?;
        for cells in &passes {
            let reads = &session.reads;
            let of_cells = |segments: &Segments, cells| {
                let mut found = segments.sweep(reads, &sweep, cells)?;
                found.retain(|row| {
                    stretch.is_none_or(|it| {
                        it.holds(&ScorePlace { lower: row.bounds.0, row: id(row) })
                    })
                });
                let of_segments = found.chunk_by(|a, b| a.segment == b.segment);
                all(of_segments.map(|rows| listed(reads, rows, &scopes, groups.as_ref())))
            };
            let of_pass =
                |it: &Segments| all(cells.chunks(CELLS_AT_ONCE).map(|cells| of_cells(it, cells)));
            let pass = || with_segments(reads, &scopes, field, &[], of_pass);
            let bytes = cells.len().min(CELLS_AT_ONCE) * SWEEP_BYTES_A_CELL;
            let sweeping = self.searcher.admission.reserve(Use::Nearby, bytes)?;
            let found = self.drive(&session, pass, drop).await?;
            drop(sweeping);
            match take(found.into_iter().flatten().flatten().collect())? {
                ControlFlow::Continue(ceiling) => sweep.ceiling = ceiling,
                ControlFlow::Break(()) => break,
            }
            // All passes together may not fit in memory, and a warm one never waits.
            session.let_go(self.searcher);
            tokio::task::yield_now().await;
        }
        Ok(session.take_cost())
    }
}

fn id(&Swept { segment, row, .. }: &Swept) -> RowId {
    RowId { segment, number: row }
}

/// Some `rows` of one segment, with their addresses and groups.
fn listed(
    reads: &Reads,
    rows: &[Swept],
    scopes: &[SegmentMatches],
    groups: Option<&DistinctValues>,
) -> lakepin_blocks::Result<Vec<RowWithFile>> {
    let scope = scopes.partition_point(|scope| scope.index < rows[0].segment);
    let numbers = rows.iter().map(|swept| swept.row).collect_vec();
    let addresses = scopes[scope].mounted.row_map.addresses(reads, &numbers)?;
    let listed = rows.iter().zip(addresses).map(|(swept, address)| {
        let group = groups.map(|groups| groups.get(scope, swept.row));
        (
            address.file,
            Near { row: id(swept), position: address.position, group, bounds: swept.bounds },
        )
    });
    Ok(listed.collect())
}
