//! Fetches rows from the owners of their segments.

use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use futures::future::{OptionFuture, select_all};
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_segment::Address;
use lakepin_serving::placement::Placement;
use lakepin_serving::routing::Routes;

use super::dispatch::Dispatch;
use super::fetched::{FetchedRows, Located};
use super::scatter::StagePlan;
use super::shared::GroupMember;
use crate::api::{ErrorCode, Skipped};
use crate::failure::{Failure, Result};
use crate::limits::ROW_BYTES;
use crate::mount::{PartKind, files_id};
use crate::packed_rows::PackedRows;
use crate::protocol::{Call, FileRows, Selection};

/// These bound the store reads that one query has under way.
const ROWS_PER_ROUND: usize = 1024;
const ROUNDS_AT_ONCE: usize = 10;
const LIGHT_ROWS: usize = 256;
/// A row that follows another this closely shares its reads.
const NEAR_ROWS: u64 = 16;

/// The routes to some data files, each of which is that of a segment that lists it.
struct FileRoutes {
    placement: Arc<Placement>,
    /// That segment, for each file.
    files: Vec<u32>,
}

/// Fetches the rows of one query.
#[derive(Clone, Copy)]
pub struct RowFetcher<'a> {
    pub dispatch: &'a Dispatch<'a>,
    /// Present in a batch.
    pub shared: Option<&'a GroupMember>,
    /// The example rows, which not even a partial answer can do without.
    pub examples: &'a OnceLock<Vec<Address>>,
    /// The hits that the query asks for.
    pub limit: usize,
    pub is_bulk: bool,
}

impl RowFetcher<'_> {
    pub async fn fetch(self, mut addresses: Vec<Located>, fields: Vec<i32>) -> Result<FetchedRows> {
        addresses.sort_unstable();
        addresses.dedup();
        if let Some(shared) = self.shared.filter(|_| !self.dispatch.rules.is_explained)
            && let Some(rows) = shared.rows(&addresses, &fields, self.dispatch.deadline).await
        {
            return Ok(rows);
        }
        let _turn = OptionFuture::from(self.shared.map(GroupMember::turn_to_fetch_alone)).await;
        let columns = self.dispatch.view.selection(fields);
        let mut rows = FetchedRows::empty(self.dispatch.version, &columns)?;
        if columns.fields.is_empty() {
            rows.add_without_fields(addresses);
            return Ok(rows);
        }
        // Rounds that run side by side share the limit. One that needs more runs again, alone.
        let (examples, others): (Vec<_>, Vec<_>) = addresses
            .into_iter()
            .partition(|(address, _)| self.dispatch.rules.may_skip && self.is_example(address));
        let rounds = [&examples, &others].map(|rows| rounds_of(rows));
        let rounds = rounds.into_iter().flatten().collect_vec();
        let share = ROW_BYTES / rounds.len().clamp(1, ROUNDS_AT_ONCE);
        let round = |addresses| {
            self.fetch_round(addresses, &columns, share)
                .map(move |replies| (addresses, replies))
                .boxed()
        };
        let (mut waiting, mut running, mut large) = (rounds.into_iter(), Vec::new(), Vec::new());
        loop {
            running.extend(waiting.by_ref().take(ROUNDS_AT_ONCE - running.len()).map(round));
            if running.is_empty() {
                break;
            }
            let ((addresses, replies), _, others) = select_all(running).await;
            running = others;
            match replies {
                Err(Failure::Query(error))
                    if error.code == ErrorCode::TooLarge && share < ROW_BYTES =>
                {
                    large.push(addresses);
                }
                replies => rows.add(replies?, &self.dispatch.node.admission)?,
            }
        }
        for addresses in large {
            let replies = self.fetch_round(addresses, &columns, ROW_BYTES - rows.bytes()).await?;
            rows.add(replies, &self.dispatch.node.admission)?;
        }
        Ok(rows)
    }

    fn is_example(self, address: &Address) -> bool {
        self.examples.get().is_some_and(|examples| examples.contains(address))
    }

    /// Each owner's rows, with their addresses.
    async fn fetch_round(
        self,
        addresses: &[Located],
        columns: &Selection,
        most_bytes: usize,
    ) -> Result<Vec<(Vec<Address>, PackedRows)>> {
        let files = addresses.chunk_by(|a, b| a.0.file == b.0.file).collect_vec();
        let of_file = |file: &u32| files[*file as usize];
        let rows_of = |rows: &[Located]| FileRows {
            segment: rows[0].1,
            file: rows[0].0.file.clone(),
            positions: rows.iter().map(|(row, _)| row.position).collect(),
        };
        let routes = FileRoutes {
            placement: self.dispatch.version.placement(PartKind::Segment),
            files: files.iter().map(|rows| rows[0].1).collect(),
        };
        let is_late =
            addresses.len() <= LIGHT_ROWS && !self.is_bulk && self.dispatch.has_read_store();
        let call = |files: &[u32], may_decline| Call::Rows {
            version: self.dispatch.version.name.clone(),
            columns: columns.clone(),
            files: files.iter().map(of_file).map(rows_of).collect(),
            most_bytes,
            // An export or a mined set would push out the rows that others keep asking for.
            is_read_once: self.is_bulk && self.limit > ROWS_PER_ROUND,
            is_late,
            may_decline,
        };
        let partial = self.dispatch.rules.may_skip && !self.is_example(&addresses[0].0);
        let stage = StagePlan {
            name: "rows",
            cells: 0,
            light: addresses.len() <= LIGHT_ROWS,
            partial,
            until: match (partial, self.dispatch.rules.distinct_by) {
                (true, Some(_)) => self.dispatch.half_time(),
                (true, None) => self.dispatch.partial_until,
                (false, _) => self.dispatch.deadline,
            },
            yields_from: None,
            // The same rows go to the same side, which may still have them.
            seed: u128::from_le_bytes(ObjectId::derived(&addresses[0].0).0) as u64,
        };
        let skip = |file, reason| Skipped {
            segment: None,
            file: Some(of_file(&file)[0].0.file.to_string()),
            reason,
        };
        let all = (0..files.len() as u32).collect_vec();
        let replies = self.dispatch.gather(stage, routes, &all, call, skip).await?;
        Ok(replies
            .into_iter()
            .map(|(files, packed)| {
                (files.iter().flat_map(of_file).map(|it| it.0.clone()).collect(), packed)
            })
            .collect())
    }
}

/// Cuts sorted `rows` into rounds. Those of long runs are longer, so that they all run at once and share pages.
fn rounds_of(mut rows: &[Located]) -> impl Iterator<Item = &[Located]> {
    let longest = ROWS_PER_ROUND.max(rows.len().div_ceil(ROUNDS_AT_ONCE));
    let is_near = |(a, _): &Located, (b, _): &Located| {
        a.file == b.file && a.position.abs_diff(b.position) <= NEAR_ROWS
    };
    std::iter::from_fn(move || {
        let runs = rows[..longest.min(rows.len())].chunk_by(is_near).take(ROWS_PER_ROUND);
        rows.split_off(..runs.map(<[_]>::len).sum::<usize>()).filter(|round| !round.is_empty())
    })
}

impl Routes for FileRoutes {
    fn placement(&self) -> &Placement {
        &self.placement
    }

    fn part(&self, file: u32) -> u32 {
        self.files[file as usize]
    }

    fn id(&self, file: u32) -> ObjectId {
        files_id(self.placement.id(self.part(file)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_fill_only_as_many_rounds_as_run_at_once() {
        let lengths = |count: u64, step: u64| {
            let row = |it| (Address { file: "a".into(), position: it * step }, 0);
            rounds_of(&(0..count).map(row).collect_vec()).map(<[_]>::len).collect_vec()
        };
        assert_eq!(lengths(0, 1), [0; 0]);
        assert_eq!(lengths(2000, 1), [1024, 976]);
        assert_eq!(lengths(100_000, 3), [10_000; 10]);
        assert_eq!(lengths(102_400, 100), [1024; 100]);
    }
}
