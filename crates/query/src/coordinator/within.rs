//! All the rows within `max_distance`, which counts and deep pages need.
//!
//! The search that finds them gives likely bounds on their scores. An exhaustive one among just those
//! rows makes the bounds certain. A row's vector then has to be read only if its bounds lie on both
//! sides of a score that matters: `max_distance` itself, or that of the last page's last hit.

use std::cmp::Ordering;

use foldhash::HashSet;
use itertools::{Either, Itertools};
use lakepin_segment::vector::Candidate;

use super::aim::Aim;
use super::query::Query;
use crate::api::ErrorCode;
use crate::failure::Result;
use crate::limits;
use crate::protocol::RowId;

/// Scoring more rows than this takes too long for an async thread.
const LIGHT_ROWS: usize = 1_024;

impl Query<'_> {
    /// Whether the page ends beyond the hits that a cursor can list. Only a ranking within
    /// `max_distance` goes on there, by score.
    pub fn is_deep_page(&self) -> bool {
        let is_deep = self.progress.hits.saturating_add(self.plan.limit) > limits::HITS;
        self.plan.max_distance.is_some() && (is_deep || self.progress.last.is_some())
    }

    /// Whether the query needs every row within its `max_distance`.
    pub fn needs_all_within(&self) -> bool {
        self.is_deep_page() || self.plan.max_distance.is_some() && self.has_counts()
    }

    /// `aim`, narrowed to the rows that are found within its ceiling.
    pub async fn narrowed(&self, aim: Aim) -> Result<Aim> {
        let rows = self.all_within(&aim, None).await?;
        let rows = self.compared(&aim, rows, aim.ceiling).await?;
        let within = rows.into_iter().filter(|(order, _)| order.is_le()).map(|(_, row)| row);
        Ok(aim.among(&within.collect_vec()))
    }

    /// The rows within the ceiling that no earlier page has returned, nor a row of their group.
    pub async fn beyond_cursor(&self, aim: &Aim) -> Result<Vec<Candidate>> {
        let mut rows = self.all_within(aim, self.plan.distinct_by).await?;
        rows.retain(|row| !self.progress.has_seen(row.id()));
        let Some(last) = &self.progress.last else { return Ok(rows) };
        let score = last.key.score().unwrap_or_default();
        let rows = self.compared(aim, rows, score).await?;
        let earlier =
            rows.iter().filter(|(order, row)| order.then(row.address.cmp(&last.address)).is_le());
        let returned: HashSet<_> = earlier.map(|(_, row)| row.id()).collect();
        Ok(rows
            .into_iter()
            .map(|(_, row)| row)
            .filter(|row| !returned.contains(&row.id()))
            .collect())
    }

    /// The rows that may lie within the ceiling, with certain bounds.
    async fn all_within(&self, aim: &Aim, distinct_by: Option<i32>) -> Result<Vec<Candidate>> {
        let depth = limits::ROWS_WITHIN + 1;
        let found = self.candidates(aim, depth, distinct_by).await?;
        if found.len() >= depth {
            let cause = format!(
                "vector.max_distance: more than {} rows lie within it or close to it, which is too \
                 many to count or to page through: lower it, or narrow the filter",
                limits::ROWS_WITHIN
            );
            return Err(ErrorCode::TooLarge.because(cause).into());
        }
        if aim.exhaustive || found.is_empty() {
            return Ok(found);
        }
        self.candidates(&aim.clone().among(&found), depth, distinct_by).await
    }

    /// How the exact score of each of the `rows` compares with `score`.
    async fn compared(
        &self,
        aim: &Aim,
        rows: Vec<Candidate>,
        score: f64,
    ) -> Result<Vec<(Ordering, Candidate)>> {
        let (mut compared, mut open): (Vec<_>, Vec<_>) =
            rows.into_iter().partition_map(|row| match row.bounds() {
                (_, upper) if upper < score => Either::Left((Ordering::Less, row)),
                (lower, _) if lower > score => Either::Left((Ordering::Greater, row)),
                _ => Either::Right(row),
            });
        // Neighbours in a file share their reads.
        open.sort_unstable_by(|a, b| a.address.cmp(&b.address));
        while !open.is_empty() {
            let part = open.split_off(open.len().saturating_sub(aim.rows_at_once()));
            let vectors =
                self.fetch(aim.reads(&part).collect_vec(), vec![aim.column.field]).await?;
            let is_light = part.len() <= LIGHT_ROWS;
            let scored = self.node.compute(is_light, || aim.rerank(part, &vectors)).await?;
            compared.extend(scored.into_iter().map(|(exact, row)| (exact.total_cmp(&score), row)));
        }
        Ok(compared)
    }
}

impl Aim {
    /// An exhaustive search of just these `rows`.
    fn among(self, rows: &[Candidate]) -> Self {
        let rows = rows
            .iter()
            .map(|row| RowId { segment: row.cell.segment, number: row.row })
            .sorted_unstable()
            .collect();
        Self { session: fastrand::u64(..), exhaustive: true, among: Some(rows), ..self }
    }
}
