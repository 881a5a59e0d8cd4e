//! The rows of the result, and the batches in which their selected columns are fetched and sent.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use bytes::Bytes;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_segment::Address;
use lakepin_segment::filter::Pick;

use super::MinedRow;
use super::outlet::{Outlet, rows_piece};
use super::plan::MinePlan;
use super::steps::Steps;
use crate::admission::{Admission, Reservation, Use};
use crate::answer::{self, hits_as_arrow};
use crate::api::{AnswerBody, ErrorCode, LeftOut};
use crate::coordinator::page::{Rest, hit};
use crate::coordinator::query::Query;
use crate::failure::{Failure, Result};
use crate::follow::Staleness;
use crate::protocol::mining::ClippedRow;

/// The first batch shows how wide the rows are.
const FIRST_BATCH_ROWS: usize = 256;
/// A batch's rows lie all over the table, so the larger it is, the more of them share a page.
const BATCH_BYTES: usize = 32 << 20;
const MOST_BATCH_ROWS: usize = 1 << 17;
const FILES_AT_ONCE: usize = 256;
const BYTES_A_SCORE: usize = 3 * size_of::<((u32, u64), (f64, u32))>();

pub struct Harvest {
    /// Each with a segment that lists it.
    files: Vec<(Arc<str>, u32)>,
    numbers: HashMap<Arc<str>, u32>,
    rows: Vec<HarvestedRow>,
    /// Those of the hits with their ranks, by file and position.
    scores: HashMap<(u32, u64), (f64, u32)>,
    /// Whether each hit has the clip of its rank, and its score only there.
    has_own_clips: bool,
    /// How many of the rows have been sent.
    sent: usize,
    _memory: Reservation,
}

/// A [`ClippedRow`] with its file, which takes no more room.
#[derive(Clone, Copy)]
struct HarvestedRow {
    file: u32,
    clip: u32,
    position: u64,
    offset: u128,
}

impl Harvest {
    /// It has room for so many `rows`, and knows the scores of the `hits` among them.
    pub fn new(
        admission: &Admission,
        hits: &[MinedRow],
        rows: usize,
        has_own_clips: bool,
    ) -> Result<Self> {
        let _memory = admission
            .reserve(Use::Mined, rows * size_of::<HarvestedRow>() + hits.len() * BYTES_A_SCORE)?;
        let ((files, numbers, scores), rows) = (Default::default(), Vec::with_capacity(rows));
        let mut harvest = Self { files, numbers, rows, scores, has_own_clips, sent: 0, _memory };
        for (MinedRow { row, address, score, .. }, rank) in hits.iter().zip(0..) {
            let file = harvest.number_of(&address.file, row.segment);
            harvest.scores.extend(score.map(|score| ((file, address.position), (score, rank))));
        }
        Ok(harvest)
    }

    /// The `hits` themselves, in their order.
    pub fn of_hits(admission: &Admission, hits: Vec<MinedRow>) -> Result<Self> {
        let mut harvest = Self::new(admission, &hits, hits.len(), false)?;
        hits.iter().for_each(|hit| harvest.add_hit(hit, 0));
        Ok(harvest)
    }

    pub fn add_hit(&mut self, MinedRow { row, address, .. }: &MinedRow, clip: u32) {
        self.add(
            &address.file,
            row.segment,
            [ClippedRow { position: address.position, clip, offset: 0 }],
        );
    }

    pub fn add(
        &mut self,
        file: &Arc<str>,
        segment: u32,
        rows: impl IntoIterator<Item = ClippedRow>,
    ) {
        let file = self.number_of(file, segment);
        let row =
            |ClippedRow { position, clip, offset }| HarvestedRow { file, clip, position, offset };
        self.rows.extend(rows.into_iter().map(row));
    }

    /// Orders the rows by clip, then by their place in it, and then by address.
    pub fn sort(&mut self) {
        let mut ranks = vec![0; self.files.len()];
        let by_name = (0..ranks.len()).sorted_unstable_by_key(|&file| &self.files[file].0);
        by_name.enumerate().for_each(|(rank, file)| ranks[file] = rank as u32);
        self.rows.sort_unstable_by_key(|row| {
            (row.clip, row.offset, ranks[row.file as usize], row.position)
        });
    }

    /// Finds the segments that list the files in another version of the snapshot.
    pub async fn relocate(&mut self, query: &Query<'_>) -> Result<()> {
        let firsts = self.rows[self.sent..].iter().unique_by(|row| row.file).copied().collect_vec();
        for rows in firsts.chunks(FILES_AT_ONCE) {
            let picks = rows.iter().map(|row| Pick::Row(self.address(row))).collect_vec();
            for (row, picked) in
                rows.iter().zip(query.examples().picked_rows(fastrand::u64(..), &picks, 0).await?)
            {
                let lost = || {
                    ErrorCode::Internal.because("two versions of one snapshot hold different rows")
                };
                self.files[row.file as usize].1 = picked.first().ok_or_else(lost)?.row.segment;
            }
        }
        Ok(())
    }

    /// Sends the rows that have not been sent yet. It waits for the reader only between its steps.
    pub async fn send(
        &mut self,
        steps: &Steps<'_>,
        plan: &MinePlan,
        outlet: &Outlet,
    ) -> Result<()> {
        outlet.note_rows(self.rows.len());
        let mut batch_rows = FIRST_BATCH_ROWS;
        while self.sent < self.rows.len() {
            let rows = &self.rows[self.sent..self.rows.len().min(self.sent + batch_rows)];
            let piece =
                steps.run("rows", steps.patiently(|| self.piece(steps.query, plan, rows))).await;
            match piece {
                Err(Failure::Query(error))
                    if error.code == ErrorCode::TooLarge && rows.len() > 1 =>
                {
                    batch_rows = rows.len().div_ceil(4);
                }
                piece => {
                    let piece = piece?;
                    batch_rows = (BATCH_BYTES * rows.len() / piece.len()).clamp(1, MOST_BATCH_ROWS);
                    self.sent += rows.len();
                    outlet.send_rows(piece).await;
                }
            }
        }
        Ok(())
    }

    async fn piece(
        &self,
        query: &Query<'_>,
        plan: &MinePlan,
        rows: &[HarvestedRow],
    ) -> Result<Bytes> {
        let by_address = rows.iter().sorted_unstable_by_key(|row| (row.file, row.position));
        let located = by_address.map(|row| (self.address(row), self.files[row.file as usize].1));
        let fetched = query.fetcher().fetch(located.collect(), query.plan.select.clone()).await?;
        let hits = rows.iter().map(|row| hit(self.address(row), self.score(row)));
        let mut page = fetched.page(hits.collect(), &query.plan.select, Rest::None)?;
        page.rows = query.with_joined_columns(page.rows, &mut page.memory).await?;
        let batch =
            hits_as_arrow(AnswerBody { hits: page.hits, ..AnswerBody::default() }, page.rows)?;
        Ok(rows_piece(with_clips(batch, plan, rows)?, page.memory)?)
    }

    fn score(&self, row: &HarvestedRow) -> Option<f64> {
        let &(score, rank) = self.scores.get(&(row.file, row.position))?;
        (!self.has_own_clips || rank == row.clip).then_some(score)
    }

    fn address(&self, row: &HarvestedRow) -> Address {
        Address { file: self.files[row.file as usize].0.clone(), position: row.position }
    }

    fn number_of(&mut self, file: &Arc<str>, segment: u32) -> u32 {
        *self.numbers.entry(file.clone()).or_insert_with(|| {
            self.files.push((file.clone(), segment));
            self.files.len() as u32 - 1
        })
    }
}

/// A batch with the stream's schema, whose metadata is that of a search's answer.
pub async fn no_rows(
    query: &Query<'_>,
    plan: &MinePlan,
    staleness: Staleness,
    left_out: Option<LeftOut>,
) -> Result<RecordBatch> {
    let columns = query.dispatch.view.selection(query.plan.select.clone());
    let rows =
        RecordBatch::new_empty(query.dispatch.version.projection(&columns)?.schema().clone());
    let rows = query.with_joined_columns(rows, &mut Vec::new()).await?;
    let about = query.about();
    let staleness_ms = about.staleness_ms.max(staleness.ms());
    let about = AnswerBody { staleness_ms, left_out, ..about };
    with_clips(hits_as_arrow(about, rows)?, plan, &[])
}

/// Adds the numbers of the clips of its `rows`, if there is a window.
fn with_clips(batch: RecordBatch, plan: &MinePlan, rows: &[HarvestedRow]) -> Result<RecordBatch> {
    let numbers = || Int64Array::from_iter_values(rows.iter().map(|row| row.clip.into()));
    Ok(answer::with_clips(batch, plan.window.as_ref().map(|_| Arc::new(numbers()) as _))?)
}
