//! Finds the example rows of a vector search, and makes its [`Aim`] of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_segment::filter::Pick;
use lakepin_segment::vector::{Approximate, Metric};
use lakepin_segment::{Address, RowSet, VectorColumn};

use super::aim::{Aim, Alternative, example_vector};
use super::cells::CellSearcher;
use super::directory::DirectoryLookup;
use super::dispatch::Dispatch;
use super::plan::{Plan, VectorPlan, bad, example_name};
use super::rows::RowFetcher;
use super::shared::Examples;
use crate::failure::Result;
use crate::protocol::{Example, Matching, RowId, SegmentTask, UsableVectors};

/// The filters of one call. Each may make a node read a cell, which the call holds until it ends.
pub const FILTERS_A_CALL: usize = 1_024;

/// Finds the example rows of one query.
#[derive(Clone, Copy)]
pub struct ExampleFinder<'a> {
    pub dispatch: &'a Dispatch<'a>,
    pub directory: DirectoryLookup<'a>,
    pub cells: CellSearcher<'a>,
    pub fetcher: RowFetcher<'a>,
    pub plan: &'a Plan,
    /// Those that its batch has found already.
    pub known: Option<&'a Examples>,
    /// Such a query cannot start from an example's code.
    pub needs_all_within: bool,
}

impl ExampleFinder<'_> {
    /// Finds the example rows, if there are any.
    pub async fn aim(self, plan: &VectorPlan) -> Result<Aim> {
        let (session, column) = (fastrand::u64(..), plan.column);
        let picked = self.examples(session, plan).await?;
        self.fetcher.examples.get_or_init(|| picked.iter().map(|it| it.address.clone()).collect());
        let examples = picked.iter().map(|example| example.row).collect();
        let mut alternatives = None;
        let (query, from_examples, lone_example) = match (&plan.values, &picked[..]) {
            (Some(values), []) => (Approximate { values: values.clone(), error: 0.0 }, None, None),
            (None, [Example { address, vector: Some(code), .. }]) if !self.needs_all_within => {
                (code.clone(), Some(0.0), Some(address.clone()))
            }
            _ if plan.takes_nearest => {
                let vectors = self.vectors_of(&picked, column).await?;
                let values = vectors[0].clone();
                let backgrounds = picked.iter().map(|example| example.background.clone());
                alternatives = Some(
                    vectors
                        .into_iter()
                        .zip(backgrounds)
                        .map(|(a, b)| Alternative::new(a, b))
                        .collect(),
                );
                (Approximate { values, error: 0.0 }, Some(0.0), None)
            }
            _ => {
                let (values, gap) = self.vector_of_examples(plan, &picked).await?;
                (Approximate { values, error: 0.0 }, Some(gap), None)
            }
        };
        let background = lone_example.as_ref().and_then(|_| picked[0].background.clone());
        let ceiling = self.plan.max_distance.unwrap_or(f64::INFINITY);
        let exhaustive = self.cells.is_exact;
        Ok(Aim {
            session,
            column,
            query,
            alternatives,
            from_examples,
            examples,
            lone_example,
            background,
            ceiling,
            exhaustive,
            among: None,
        })
    }

    /// For each of the `filters`, the rows that it picks. Two show that it picks too many.
    pub async fn picked_rows(
        self,
        session: u64,
        filters: &[Pick],
        field: i32,
    ) -> Result<Vec<Vec<Example>>> {
        let mut picked = vec![Vec::new(); filters.len()];
        for of_node in self.find_examples(session, filters.to_vec(), field).await? {
            picked.iter_mut().zip(of_node).for_each(|(rows, more)| rows.extend(more));
        }
        Ok(picked)
    }

    /// The live rows at some `positions` in each data file, in ascending order.
    pub async fn rows_at(
        self,
        positions: &BTreeMap<String, Vec<u64>>,
        column: VectorColumn,
    ) -> Result<Vec<RowId>> {
        let picks = positions.iter().flat_map(|(file, positions)| {
            let file = Arc::<str>::from(file.as_str());
            positions
                .iter()
                .map(move |&position| Pick::Row(Address { file: file.clone(), position }))
        });
        let (picks, mut rows) = (picks.collect_vec(), Vec::new());
        for picks in picks.chunks(FILTERS_A_CALL) {
            let picked = self.picked_rows(fastrand::u64(..), picks, column.field).await?;
            rows.extend(picked.iter().flatten().map(|example| example.row));
        }
        Ok(rows.into_iter().sorted_unstable().dedup().collect())
    }

    /// The row of each filter of `like`, and then of `unlike`.
    async fn examples(self, session: u64, plan: &VectorPlan) -> Result<Vec<Example>> {
        let (filters, field) = ([&plan.like[..], &plan.unlike].concat(), plan.column.field);
        let known = |filter: &Pick| self.known?.picked_by(&(field, filter.clone())).cloned();
        let picked: Vec<_> = match filters.iter().map(known).collect() {
            Some(picked) => picked,
            None => self.picked_rows(session, &filters, field).await?,
        };
        let only_row = |(index, rows): (usize, Vec<Example>)| {
            let cause = match rows.into_iter().at_most_one() {
                Ok(Some(example)) if example.vector.is_some() => return Ok(example),
                Ok(Some(_)) if self.dispatch.version.root.strays_of(field).next().is_some() => {
                    "the row that it picks has no vector that can be searched with, or one of \
                     another length than most: `lakepin index status` counts those"
                }
                Ok(Some(_)) => "the row that it picks has no vector that can be searched with",
                Ok(None) => "it must pick exactly one row, and picks none",
                Err(_) => "it must pick exactly one row, and picks several",
            };
            let part = match index.checked_sub(plan.like.len()) {
                None => example_name("like", index, plan.like.len()),
                Some(index) => example_name("unlike", index, plan.unlike.len()),
            };
            Err(bad(&part, cause).into())
        };
        picked.into_iter().enumerate().map(only_row).collect()
    }

    /// What each node finds for each of `filters`. If that takes reads from the store, the search's
    /// own postings are likely to as well, and are read meanwhile.
    async fn find_examples(
        self,
        session: u64,
        filters: Vec<Pick>,
        field: i32,
    ) -> Result<Vec<Vec<Vec<Example>>>> {
        let holders = try_join_all(
            filters.iter().map(|like| self.directory.segments_with(like.filter(), None)),
        )
        .await?;
        let holders = RowSet::union(&holders);
        let find = async |reads_store| {
            let vectors = UsableVectors::of(&self.dispatch.version.root, field);
            let task = SegmentTask::Example { filters: filters.clone(), vectors, reads_store };
            let found = self
                .dispatch
                .ask::<Option<_>>(fastrand::u64(..), &holders, Matching::default(), task)
                .await?;
            Result::Ok(found.into_iter().map(|(_, found)| found).collect::<Option<Vec<_>>>())
        };
        if let Some(found) = find(false).await? {
            return Ok(found);
        }
        // A segment that it would skip must not hold the look-up back.
        if self.dispatch.rules.may_skip {
            return Ok(find(true).await?.unwrap_or_default());
        }
        let matching = self.plan.ranked_by_vector();
        let holders = self.cells.holders(field, matching.clone()).await?;
        // Which segments a search through the directory will visit is not known yet.
        let segments = if holders.coverage.favours_directory() {
            RowSet::empty()
        } else {
            holders.coverage.segments
        };
        let prefetch =
            self.dispatch.ask::<()>(session, &segments, matching, SegmentTask::Prefetch { field });
        let (found, _) = tokio::try_join!(find(true), prefetch)?;
        Ok(found.unwrap_or_default())
    }

    async fn vectors_of(self, picked: &[Example], column: VectorColumn) -> Result<Vec<Vec<f32>>> {
        let addresses = picked.iter().map(|it| (it.address.clone(), it.row.segment)).collect_vec();
        let rows = self.fetcher.fetch(addresses, vec![column.field]).await?;
        picked.iter().map(|example| example_vector(&rows, &example.address, column)).collect()
    }

    /// The vector that the examples make, and its greatest gap from those that it is to be like.
    async fn vector_of_examples(
        self,
        plan: &VectorPlan,
        picked: &[Example],
    ) -> Result<(Vec<f32>, f64)> {
        let mut like = self.vectors_of(picked, plan.column).await?;
        let unlike = like.split_off(plan.like.len());
        like.extend(plan.values.clone());
        if like.len() == 1 && unlike.is_empty() {
            return Ok((like.swap_remove(0), 0.0));
        }
        let (metric, values) = (plan.column.metric, combined(plan.column.metric, &like, &unlike));
        if !metric.can_aim_at(&values) {
            let cause = "the examples cancel out, which leaves no direction to search in";
            return Err(bad("vector", cause).into());
        }
        let gap = like.iter().map(|row| metric.gap(&values, row)).fold(0.0, f64::max);
        Ok((values, gap))
    }
}

/// The mean of `like`, moved away from the mean of `unlike` by the distance between the two.
fn combined(metric: Metric, like: &[Vec<f32>], unlike: &[Vec<f32>]) -> Vec<f32> {
    let like_weight = if unlike.is_empty() { 1.0 } else { 2.0 };
    let mut sum = vec![0.0; like[0].len()];
    for (vectors, weight) in [(like, like_weight), (unlike, -1.0)] {
        for vector in vectors {
            let squares = || vector.iter().map(|value| f64::from(*value).powi(2)).sum::<f64>();
            let length = if metric == Metric::Cosine { squares().sqrt() } else { 1.0 };
            let scale = weight / vectors.len() as f64 / length;
            sum.iter_mut().zip(vector).for_each(|(sum, value)| *sum += scale * f64::from(*value));
        }
    }
    sum.into_iter().map(|value| value as f32).collect()
}
