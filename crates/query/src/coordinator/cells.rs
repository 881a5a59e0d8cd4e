//! Carries out the rounds of a vector search. Where that costs less, the directory of cells ranks for
//! the segments that it covers, so that only the best cells are visited.

use std::sync::Arc;
use std::time::{Duration, Instant};

use itertools::Itertools;
use lakepin_cells::CellSearch;
use lakepin_cluster::NodeId;
use lakepin_segment::RowSet;
use lakepin_segment::vector::{Coverage, Found, Listing, Round, Search};
use lakepin_serving::placement::Placement;
use lakepin_serving::routing::Routes;

use super::query::Query;
use crate::api::Skipped;
use crate::failure::Result;
use crate::mount::{CellCoverage, Kind};
use crate::protocol::{Call, Matching, Task};

/// Who takes part in a vector search.
pub struct Holders {
    field: i32,
    matching: Matching,
    /// The segments that may have a match.
    pub segments: RowSet,
    /// Those of them that the directory covers.
    covered: RowSet,
    pub coverage: Coverage,
}

impl Query<'_> {
    /// Who takes part in a search of the vector column `field` among the `matching` rows.
    pub async fn holders(&self, field: i32, matching: Matching) -> Holders {
        let (root, directory) = (&self.version.root, self.version.cells.coverage(field));
        let holders = |segments: RowSet, matching| {
            let covered = directory.map(|it| it.segments.and(&segments)).unwrap_or_default();
            let coverage = Coverage {
                segments: covered.len(),
                rows: covered.iter().map(|it| u64::from(root.segments[it as usize].rows)).sum(),
                directory_rows: directory.map_or(0, |directory| directory.rows),
            };
            Holders { field, matching, segments, covered, coverage }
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

    /// What the `holders` find in the `round` that is due in `search`.
    pub async fn run_round(
        &self,
        session: u64,
        holders: &Holders,
        (search, round): (&Search, &Round),
        distinct_by: Option<i32>,
    ) -> Result<Vec<Found>> {
        let ask = async |segments: RowSet| {
            let (request, round) = (search.request().clone(), round.clone());
            let task = Task::Nearest { field: holders.field, request, round, distinct_by };
            let found = self.ask(session, &segments, holders.matching.clone(), task).await?;
            Result::Ok(found.into_iter().map(|(_, found)| found).collect_vec())
        };
        let segments = match search.segments() {
            Some(segments) => segments.iter().copied().collect(),
            None => holders.segments.clone(),
        };
        let directory = self.version.cells.coverage(holders.field);
        let Some((directory, cells)) = directory.zip(search.cells_from_directory()) else {
            return ask(segments).await;
        };
        let Matching { filter, text, .. } = holders.matching.clone();
        let (request, is_distinct) = (search.request().clone(), distinct_by.is_some());
        let cell_search = CellSearch { filter, text, request, is_distinct, cells };
        let listed = self.list_cells(directory, &holders.covered, cell_search.into());
        let (listed, direct) = tokio::try_join!(listed, ask(segments.and_not(&holders.covered)))?;
        match listed {
            Some(listings) => {
                self.trace.lock().entries_scanned +=
                    listings.iter().map(|it| it.scanned).sum::<u64>();
                Ok(listings.into_iter().map(Found::from).chain(direct).collect())
            }
            None => Ok(ask(holders.covered.clone()).await?.into_iter().chain(direct).collect()),
        }
    }

    /// Each stripe's best cells of some `segments`, unless the directory cannot be read. Its nodes being
    /// too busy is a failure, since asking every segment instead would only add to the load.
    async fn list_cells(
        &self,
        directory: &CellCoverage,
        segments: &RowSet,
        search: Arc<CellSearch>,
    ) -> Result<Option<Vec<Listing>>> {
        let placement = self.version.placement(Kind::Stripe);
        let (copies, owners): (Vec<u32>, Vec<NodeId>) =
            self.choose_copies(directory, &placement).into_iter().unzip();
        let route = |(&copy, owner)| {
            let nodes = std::iter::once(owner).chain(placement.nodes(copy));
            (placement.id(copy), nodes.unique().collect_vec())
        };
        let routes = copies.iter().zip(owners).map(route).collect_vec();
        let only =
            (segments.len() < directory.segments.len()).then(|| segments.iter().collect_vec());
        let call = |stripes: &[u32], may_decline| Call::ListCells {
            version: self.version.name.clone(),
            copies: stripes.iter().map(|stripe| copies[*stripe as usize]).collect(),
            search: search.clone(),
            only: only.clone(),
            may_decline,
        };
        let (stage, stripes) =
            (self.optional_stage("cells"), (0..copies.len() as u32).collect_vec());
        let never_skipped = |_, reason| Skipped { segment: None, file: None, reason };
        match self.gather::<Vec<Listing>>(stage, &routes[..], &stripes, call, never_skipped).await {
            Ok(replies) => {
                Ok(Some(replies.into_iter().flat_map(|(_, listings)| listings).collect()))
            }
            Err(failure) if failure.is_overload() => Err(failure),
            Err(failure) => {
                super::directory::note_failure(&failure);
                Ok(None)
            }
        }
    }

    /// A copy of each stripe, and the owner to ask. Both owners have it in memory, so this work can go
    /// where the segments leave room: a node's chance falls with its delay and its number of copies.
    fn choose_copies(&self, directory: &CellCoverage, placement: &Placement) -> Vec<(u32, NodeId)> {
        const LEAST_DELAY: Duration = Duration::from_millis(1);
        let owners = |&copy: &u32| placement.owners(copy).map(move |node| (copy, node));
        let held = directory.copies.iter().flatten().flat_map(owners).counts_by(|(_, node)| node);
        let (router, now) = (self.node.router.lock(), Instant::now());
        // Of waits that are drawn like this, each is the least with a chance in inverse to its mean.
        let wait = |node| match node == self.node.cluster.me() {
            true => 0.0,
            false => {
                let delay = router.delay(node, now).max(LEAST_DELAY).as_secs_f64();
                delay * held[&node] as f64 * -(1.0 - fastrand::f64()).ln()
            }
        };
        let choose = |copies: &Vec<u32>| {
            let waits = copies.iter().flat_map(owners).map(|owner| (wait(owner.1), owner));
            waits.min_by(|a, b| a.0.total_cmp(&b.0)).expect("every stripe has an owner").1
        };
        directory.copies.iter().map(choose).collect()
    }
}
