//! Carries the calls of a vector search to the segments and to the directory of cells.

use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use lakepin_cells::CellSearch;
use lakepin_nearest::{Coverage, Search, SearchStep, SearchWork, StripeReport};
use lakepin_segment::RowSet;
use lakepin_segment::vector::{Candidate, CellId, Request, RoundFindings, ScanRound};

use super::aim::Aim;
use super::directory::DirectoryLookup;
use super::dispatch::Dispatch;
use super::scatter::with_view;
use super::stripe_routes::StripeRoutes;
use crate::failure::{Failure, Result};
use crate::mount::{CellCoverage, PartKind};
use crate::protocol::{Call, Matching, SegmentTask};

/// Who takes part in a vector search.
pub struct SearchParties {
    field: i32,
    matching: Matching,
    pub coverage: Coverage,
}

/// Finds the candidates of a vector search.
#[derive(Clone, Copy)]
pub struct CellSearcher<'a> {
    pub dispatch: &'a Dispatch<'a>,
    pub directory: DirectoryLookup<'a>,
    /// The only segments in which vectors are ranked, for a sample of recall.
    pub sampled: Option<&'a RowSet>,
    pub is_exact: bool,
    pub is_bulk: bool,
}

impl CellSearcher<'_> {
    /// Who takes part in a search of the vector column `field` among the `matching` rows.
    pub async fn holders(self, field: i32, matching: Matching) -> Result<SearchParties> {
        let (root, directory) =
            (&self.dispatch.version.root, self.dispatch.version.cells.coverage(field));
        let holders = |segments: RowSet, matching| {
            let rows_of = |segment: u32| root.segments[segment as usize].rows.into();
            let covered = directory.map(|it| (&it.segments, it.rows));
            SearchParties { field, matching, coverage: Coverage::new(segments, covered, rows_of) }
        };
        // The directory of cells knows the words too, so the runs need not be asked for them.
        if directory.is_some() && !self.is_exact {
            let filtered = self.directory.steady_segments(matching.filter.as_ref(), None).await?;
            let holders = holders(filtered, matching.clone());
            if holders.coverage.favours_directory() || matching.text.is_none() {
                return Ok(holders);
            }
        }
        let segments = if self.is_exact || matching.among.is_some() {
            self.directory.segments_matching(&matching).await?
        } else {
            self.directory
                .steady_segments(matching.filter.as_ref(), matching.required_text())
                .await?
        };
        Ok(holders(
            self.sampled.map(|sampled| sampled.and(&segments)).unwrap_or(segments),
            matching,
        ))
    }

    /// Every `matching` row that may be among the nearest `depth`, for an `aim` without alternatives.
    pub async fn candidates(
        self,
        aim: &Aim,
        matching: Matching,
        depth: usize,
        distinct_by: &[i32],
    ) -> Result<Vec<Candidate>> {
        Ok(self.candidates_and_work(aim, matching, depth, distinct_by).await?.0)
    }

    /// The same, with what it took to find them.
    pub async fn candidates_and_work(
        self,
        aim: &Aim,
        matching: Matching,
        depth: usize,
        distinct_by: &[i32],
    ) -> Result<(Vec<Candidate>, SearchWork)> {
        let Aim { column, from_examples, ceiling, exhaustive, .. } = *aim;
        let (query, metric) = (aim.query.clone(), column.metric);
        let request = Request { query, from_examples, metric, limit: depth, ceiling, exhaustive };
        let holders = self.holders(column.field, matching).await?;
        self.search(aim, &holders, request, distinct_by).await
    }

    /// The rows of the `holders` that may be among the best for a `request`.
    async fn search(
        self,
        aim: &Aim,
        holders: &SearchParties,
        request: Request,
        distinct_by: &[i32],
    ) -> Result<(Vec<Candidate>, SearchWork)> {
        let &SearchParties { field, ref matching, ref coverage } = holders;
        let mut search = Search::new(request, aim.background.clone(), coverage.clone());
        // All rounds ask the same owners, which then have the query's sets in memory.
        let routes = OnceLock::new();
        let mut may_read_ahead = !self.dispatch.rules.may_skip && !self.is_bulk;
        while let Some(SearchStep { round, inquiry }) = search.step() {
            let request = || search.request().clone();
            let ask = async |if_warm, ahead: Vec<CellId>| {
                let Some((round, segments)) = round else { return Ok(Vec::new()) };
                let segments = match ahead.is_empty() {
                    true => segments,
                    false => &segments.or(&ahead.iter().map(|cell| cell.segment).collect()),
                };
                let (request, round, distinct_by) =
                    (request(), round.clone(), distinct_by.to_vec());
                let task =
                    SegmentTask::Nearest { field, request, round, distinct_by, if_warm, ahead };
                self.dispatch
                    .ask::<RoundFindings>(aim.session, segments, matching.clone(), task)
                    .await
            };
            let of_segments = async {
                let is_scan = matches!(round, Some((ScanRound::Scan { .. }, _)));
                match ask(is_scan && may_read_ahead, Vec::new()).await {
                    Err(Failure::NotWarm) => Ok(None),
                    found => found.map(Some),
                }
            };
            let of_stripes = async {
                let Some((inquiry, directory)) =
                    inquiry.clone().zip(self.dispatch.version.cells.coverage(field))
                else {
                    return Ok(Vec::new());
                };
                let (filter, text) = (matching.filter.clone(), matching.text.clone());
                let is_distinct = !distinct_by.is_empty();
                let asked = CellSearch { filter, text, request: request(), is_distinct, inquiry };
                let routes = routes.get_or_init(|| self.routes_to(directory));
                self.list_cells(directory, routes, &coverage.covered, asked.into()).await
            };
            let (found, reports) = tokio::try_join!(of_segments, of_stripes)?;
            let found = match found {
                Some(found) => found,
                None => {
                    may_read_ahead = false;
                    Box::pin(ask(false, search.foresee(&reports))).await?
                }
            };
            search.advance(found.into_iter().map(|(_, found)| found), reports);
        }
        let work = search.work();
        self.dispatch.note_search(&work);
        Ok((search.finish(), work))
    }

    fn routes_to(self, directory: &CellCoverage) -> StripeRoutes {
        let placement = self.dispatch.version.placement(PartKind::Stripe);
        let me = self.dispatch.node.cluster.me();
        with_view(self.dispatch.node, |view| {
            StripeRoutes::new(placement, &directory.copies, view, me)
        })
    }

    /// Each stripe's report on some `segments`, or none if a partial answer does without the directory.
    async fn list_cells(
        self,
        directory: &CellCoverage,
        routes: &StripeRoutes,
        segments: &RowSet,
        search: Arc<CellSearch>,
    ) -> Result<Vec<StripeReport>> {
        let only =
            (segments.len() < directory.segments.len()).then(|| segments.iter().collect_vec());
        let call = |stripes: &[u32], may_decline| Call::ListCells {
            version: self.dispatch.version.name.clone(),
            copies: stripes.iter().map(|stripe| routes.first_copy(*stripe)).collect(),
            search: search.clone(),
            only: only.clone(),
            may_decline,
        };
        let name = if search.inquiry.cells > 0 { "cells" } else { "marks" };
        let stripes = (0..directory.copies.len() as u32).collect_vec();
        match self.dispatch.gather_light::<Vec<StripeReport>>(name, routes, &stripes, call).await {
            // In any other order, the hits could depend on who was asked.
            Ok(replies) => {
                let reports = replies.into_iter().flat_map(|(asked, it)| asked.into_iter().zip(it));
                Ok(reports.sorted_by_key(|(stripe, _)| *stripe).map(|(_, report)| report).collect())
            }
            Err(failure) => self.dispatch.skip_directory(failure).map(|()| Vec::new()),
        }
    }
}
