//! What a query's examples were in the earlier snapshot: no hits, and perhaps other vectors.

use itertools::{Itertools, izip};
use lakepin_segment::filter::bound::{Condition, NamedRows};
use lakepin_segment::filter::{Pick, Predicate};
use lakepin_segment::{RowSet, VectorColumn};

use super::super::aim::Aim;
use super::super::examples::ExampleFinder;
use super::super::plan::VectorPlan;
use super::super::query::Query;
use super::super::source::Source;
use super::{Comparison, Failed, Outcome, all, among, among_rows, earlier, values_of};
use crate::api::ErrorCode;
use crate::failure::{Failure, Result};
use crate::protocol::{Matching, RowId};

/// The rows of the earlier snapshot that were the examples.
#[derive(Default)]
pub(super) struct EarlierExamples {
    rows: Vec<RowId>,
    /// Whether a filter has picked one that need not be the present example's own row.
    pub may_differ: bool,
}

impl Comparison<'_> {
    /// Each is the example's own row if the earlier version has its segment, and else the one row that is
    /// picked there.
    pub(super) async fn earlier_examples(&self, vector: &VectorPlan) -> Outcome<EarlierExamples> {
        let (picks, column) = ([&vector.like[..], &vector.unlike].concat(), vector.column);
        let mut found = EarlierExamples::default();
        if picks.is_empty() || self.then.view.schema().field_by_id(column.field).is_none() {
            return Ok(found);
        }
        let (now, then) = (&self.now.view.root.segments, &self.then.view.root.segments);
        let own_row = |RowId { segment, number }| {
            let id = now[segment as usize].segment.id;
            Some(RowId { segment: then.iter().position(|it| it.segment.id == id)? as u32, number })
        };
        let present = self.picked(self.now, &picks, column).await.map_err(Failed::Now)?;
        // The query itself refuses an example that is not one row.
        let present = izip!(present, picks).filter_map(|(row, pick)| Some((row?, pick)));
        let (kept, open): (Vec<_>, Vec<_>) = present.partition(|(row, _)| own_row(*row).is_some());
        found.rows.extend(kept.into_iter().filter_map(|(row, _)| own_row(row)));
        if open.is_empty() {
            return Ok(found);
        }
        if !self.earlier.can_pick {
            return Err(Failed::Now(earlier::lacks("a column that picks an example").into()));
        }
        let picks = open.iter().map(|(_, pick)| pick.clone()).collect_vec();
        let picked = self.picked(self.then, &picks, column).await.map_err(Failed::Then)?;
        for (earlier, (row, pick)) in izip!(picked, open) {
            found.may_differ |= earlier.is_some();
            found.rows.extend(match (earlier, &pick) {
                (None, Pick::Row(_)) => Box::pin(self.moved_row(row, pick, column)).await?,
                (earlier, _) => earlier,
            });
        }
        Ok(found)
    }

    /// Holds for every row of the earlier snapshot but the `examples`.
    pub(super) fn all_but(&self, examples: &EarlierExamples) -> Condition {
        rows_of(self.then, &examples.rows).is(false)
    }

    /// What the query would have aimed at then, unless that snapshot lacks one of its examples.
    pub(super) async fn earlier_aim(&self, vector: &VectorPlan, now: &Aim) -> Result<Option<Aim>> {
        match self.aim_in(self.then, vector).await {
            Err(Failure::Query(error)) if error.code == ErrorCode::BadRequest => Ok(None),
            aim => Ok(Some(Aim { ceiling: now.ceiling, exhaustive: now.exhaustive, ..aim? })),
        }
    }

    /// An address names nothing before a compaction, so the `row` that it picks is known by its key and vector.
    async fn moved_row(
        &self,
        row: RowId,
        address: Pick,
        column: VectorColumn,
    ) -> Outcome<Option<RowId>> {
        let only =
            |condition| Matching { filter: Some(Predicate(condition)), ..Matching::default() };
        let mut has_key = Vec::new();
        for &field in self.key {
            let value =
                self.finder.keys(self.now, only(rows_of(self.now, &[row])), values_of(field));
            has_key.push(among(field, value.await.map_err(Failed::Now)?));
        }
        let (like, unlike) = (vec![address], Vec::new());
        let alone = VectorPlan { column, values: None, like, unlike, takes_nearest: false };
        let aim = self.aim_in(self.now, &alone).await.map_err(Failed::Now)?;
        let own_score = column.metric.distance(&aim.query.values, &aim.query.values);
        let matching = only(all(has_key));
        let within = async |ceiling| {
            self.were_within(&Aim { ceiling, ..aim.clone() }, &matching).await.map_err(Failed::Then)
        };
        // Under the dot product, other vectors may score better than its own.
        let (reached, better) = (within(own_score).await?, within(own_score.next_down()).await?);
        Ok(reached.into_iter().filter(|it| better.binary_search(it).is_err()).exactly_one().ok())
    }

    /// For each of the `picks`, the row of a `source` if it is one.
    async fn picked(
        &self,
        source: &Source,
        picks: &[Pick],
        column: VectorColumn,
    ) -> Result<Vec<Option<RowId>>> {
        let pick = async |query: &Query<'_>| {
            query.examples().picked_rows(fastrand::u64(..), picks, column.field).await
        };
        let picked = self.asked_of(source, pick).await?;
        Ok(picked.iter().map(|rows| Some(rows.iter().exactly_one().ok()?.row)).collect())
    }

    async fn aim_in(&self, source: &Source, vector: &VectorPlan) -> Result<Aim> {
        let aim = async |query: &Query<'_>| {
            Box::pin(ExampleFinder { needs_all_within: true, ..query.examples() }.aim(vector)).await
        };
        self.asked_of(source, aim).await
    }
}

fn rows_of(source: &Source, rows: &[RowId]) -> Condition {
    let by_segment = rows.iter().map(|it| (it.segment, it.number)).into_group_map();
    among_rows(NamedRows::new(by_segment.into_iter().map(|(index, numbers)| {
        (source.view.root.segments[index as usize].parts_id(), Some(RowSet::from_iter(numbers)))
    })))
}
