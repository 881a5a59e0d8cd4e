//! Carries the calls of a vector search to the segments and to the directory of cells.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_cells::CellSearch;
use lakepin_nearest::{Coverage, Report, Search, Step};
use lakepin_segment::RowSet;
use lakepin_segment::vector::{Candidate, CellId, Found, Request, Round};

use super::aim::Aim;
use super::query::Query;
use super::scatter::with_view;
use super::stripe_routes::StripeRoutes;
use crate::api::Skipped;
use crate::failure::{Failure, Result};
use crate::mount::{CellCoverage, Kind};
use crate::protocol::{Call, Matching, Task};

/// Who takes part in a vector search.
pub struct Holders {
    field: i32,
    matching: Matching,
    pub coverage: Coverage,
}

impl Query<'_> {
    /// Who takes part in a search of the vector column `field` among the `matching` rows.
    pub async fn holders(&self, field: i32, matching: Matching) -> Holders {
        let (root, directory) = (&self.version.root, self.version.cells.coverage(field));
        let holders = |segments: RowSet, matching| {
            let rows_of = |segment: u32| root.segments[segment as usize].rows.into();
            let covered = directory.map(|it| (&it.segments, it.rows));
            Holders { field, matching, coverage: Coverage::new(segments, covered, rows_of) }
        };
        // The directory of cells knows the words too, so the runs need not be asked for them.
        if directory.is_some() && !self.request.exact {
            let filtered = self.segments_with(matching.filter.as_ref(), None).await;
            let holders = holders(filtered, matching.clone());
            if holders.coverage.favours_directory() || matching.text.is_none() {
                return holders;
            }
        }
        let segments = self.segments_matching(&matching).await;
        holders(self.sampled.map(|sampled| sampled.and(&segments)).unwrap_or(segments), matching)
    }

    /// The rows of the `holders` that may be among the best for a `request`.
    pub async fn search(
        &self,
        aim: &Aim,
        holders: &Holders,
        request: Request,
        distinct_by: Option<i32>,
    ) -> Result<Vec<Candidate>> {
        let &Holders { field, ref matching, ref coverage } = holders;
        let mut search = Search::new(request, aim.background.clone(), coverage.clone());
        let mut may_read_ahead = !self.may_skip() && !self.request.is_bulk();
        while let Some(Step { round, inquiry }) = search.step() {
            let request = || search.request().clone();
            let ask = async |if_warm, ahead: Vec<CellId>| {
                let Some((round, segments)) = round else { return Ok(Vec::new()) };
                let segments = match ahead.is_empty() {
                    true => segments,
                    false => &segments.or(&ahead.iter().map(|cell| cell.segment).collect()),
                };
                let (request, round) = (request(), round.clone());
                let task = Task::Nearest { field, request, round, distinct_by, if_warm, ahead };
                self.ask::<Found>(aim.session, segments, matching.clone(), task).await
            };
            let of_segments = async {
                let is_scan = matches!(round, Some((Round::Scan { .. }, _)));
                match ask(is_scan && may_read_ahead, Vec::new()).await {
                    Err(Failure::NotWarm) => Ok(None),
                    found => found.map(Some),
                }
            };
            let of_stripes = async {
                let Some((inquiry, directory)) =
                    inquiry.clone().zip(self.version.cells.coverage(field))
                else {
                    return Ok(Vec::new());
                };
                let (filter, text) = (matching.filter.clone(), matching.text.clone());
                let is_distinct = distinct_by.is_some();
                let asked = CellSearch { filter, text, request: request(), is_distinct, inquiry };
                self.list_cells(directory, &coverage.covered, asked.into()).await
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
        let mut trace = self.trace.lock();
        trace.entries_scanned += search.work().entries;
        trace.marks_scanned += search.work().marks;
        Ok(search.finish())
    }

    /// Each stripe's report on some `segments`, or none if the directory cannot be read. Its nodes being
    /// too busy is a failure, since asking every segment instead would only add to the load.
    async fn list_cells(
        &self,
        directory: &CellCoverage,
        segments: &RowSet,
        search: Arc<CellSearch>,
    ) -> Result<Vec<Report>> {
        let placement = self.version.placement(Kind::Stripe);
        let me = self.node.cluster.me();
        let routes = with_view(&self.node.peers, &self.node.router, |view| {
            StripeRoutes::new(placement, &directory.copies, view, me)
        });
        let only =
            (segments.len() < directory.segments.len()).then(|| segments.iter().collect_vec());
        let call = |stripes: &[u32], may_decline| Call::ListCells {
            version: self.version.name.clone(),
            copies: stripes.iter().map(|stripe| routes.first_copy(*stripe)).collect(),
            search: search.clone(),
            only: only.clone(),
            may_decline,
        };
        let stage = self.optional_stage(if search.inquiry.cells > 0 { "cells" } else { "marks" });
        let stripes = (0..directory.copies.len() as u32).collect_vec();
        let never_skipped = |_, reason| Skipped { segment: None, file: None, reason };
        match self.gather::<Vec<Report>>(stage, &routes, &stripes, call, never_skipped).await {
            // In any other order, the hits could depend on who was asked.
            Ok(replies) => {
                let reports = replies.into_iter().flat_map(|(asked, it)| asked.into_iter().zip(it));
                Ok(reports.sorted_by_key(|(stripe, _)| *stripe).map(|(_, report)| report).collect())
            }
            Err(failure) if failure.is_overload() => Err(failure),
            Err(failure) => {
                super::directory::note_failure(&failure);
                Ok(Vec::new())
            }
        }
    }
}
