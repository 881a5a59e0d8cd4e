//! A query with `max_distance`. Its counts are exact, and its pages end only once no row remains.
//!
//! Counts and deep pages come from a [`RowsByAddress`] of all rows that may lie within the limit. Any other
//! page is a search for the best rows, which has to be exhaustive only if it is the last.

use itertools::Itertools;
use lakepin_blocks::{ObjectId, to_bytes};
use lakepin_segment::RowSet;
use lakepin_segment::vector::Sweep;
use tokio::time::{Instant, timeout_at};

use super::aim::Aim;
use super::cursor::PagingProgress;
use super::directory::DirectoryLookup;
use super::dispatch::Dispatch;
use super::facets::{Counted, MatchCounter};
use super::listing::RowsByAddress;
use super::nearest::NearestRanking;
use super::page::{HitPage, Rest, hit};
use super::plan::Plan;
use super::rows::RowFetcher;
use crate::admission::{Reservation, Use};
use crate::api::{ErrorCode, SearchRequest};
use crate::failure::Result;
use crate::limits::{HITS, ROWS_WITHIN};
use crate::mount::PartKind;
use crate::protocol::{Matching, Nearby, Place, RowId, SegmentTask, SortKey};

/// A listing is held once more in the replies that it is made of, or in the lists that a page makes.
const BYTES_A_ROW: usize = 2 * RowsByAddress::BYTES_A_ROW;
/// An export is expected to go on for this many times the hits that it has had.
const LOOK_AHEAD: usize = 8;

struct HeldMatches {
    listing: RowsByAddress,
    _memory: Reservation,
}

/// All that a listing depends on, beside the version.
#[derive(serde::Serialize)]
struct Question {
    matching: Matching,
    field: i32,
    sweep: Sweep,
    distinct_by: Option<i32>,
}

/// Answers a query that has a `max_distance`.
#[derive(Clone, Copy)]
pub struct WithinDistance<'a> {
    pub dispatch: &'a Dispatch<'a>,
    pub directory: DirectoryLookup<'a>,
    pub nearest: NearestRanking<'a>,
    pub counter: MatchCounter<'a>,
    pub fetcher: RowFetcher<'a>,
    pub plan: &'a Plan,
    pub progress: &'a PagingProgress,
    /// Whether it [needs all rows](needs_all_within).
    pub needs_all: bool,
}

impl WithinDistance<'_> {
    pub async fn answer_within(self, aim: &Aim) -> Result<(HitPage, Counted)> {
        if !self.needs_all {
            return Ok((self.best_within(aim).await?, Counted::default()));
        }
        let question = Question {
            matching: self.plan.ranked_by_vector().for_aim(Some(aim)),
            field: aim.column.field,
            sweep: aim.sweep(),
            distinct_by: self.plan.distinct_by,
        };
        let key = ObjectId::derived(to_bytes(&(
            &self.dispatch.version.name,
            self.dispatch.view.selection(Vec::new()),
            &question,
        )));
        let mut held = match self.dispatch.node.parking.take(key) {
            Some(held) => held,
            None => self.list(&question).await?,
        };
        let (listing, mut counted) = (&mut held.listing, aim.clone());
        if self.counter.request.has_counts() {
            self.score(aim, listing, &listing.open_at(aim.ceiling)).await?;
            counted.among = Some(listing.within());
        }
        let (page, counted) = tokio::try_join!(
            self.listed_page(aim, listing),
            self.counter.count_and_facets(Some(&counted))
        )?;
        if self.progress.hits > 0 && matches!(page.rest, Rest::Next(_)) {
            self.dispatch.node.parking.keep(key, held);
        }
        Ok((page, counted))
    }

    /// The `matching` rows within the ceiling of `aim`, ascending.
    pub async fn all_rows(self, aim: &Aim, matching: Matching) -> Result<Vec<RowId>> {
        let (field, sweep) = (aim.column.field, aim.sweep());
        let mut held = self.list(&Question { matching, field, sweep, distinct_by: None }).await?;
        let listing = &mut held.listing;
        self.score(aim, listing, &listing.open_at(aim.ceiling)).await?;
        Ok(listing.within())
    }

    async fn best_within(self, aim: &Aim) -> Result<HitPage> {
        let exhaustive = Aim { exhaustive: true, ..aim.clone() };
        let page = |aim| self.dispatch.of_readable_rows(move || self.nearest.nearest_page(aim));
        if !aim.exhaustive && !self.fetcher.is_bulk {
            // What is skipped may take all the time that it is given.
            let until = if self.dispatch.rules.may_skip {
                self.dispatch.half_time()
            } else {
                self.dispatch.deadline
            };
            if let Ok(page) = timeout_at(until, page(aim)).await
                && let page @ HitPage { rest: Rest::Next(_), .. } = page?
            {
                return Ok(page);
            }
            self.dispatch.forget_skipped();
        }
        page(&exhaustive).await
    }

    async fn listed_page(self, aim: &Aim, listing: &mut RowsByAddress) -> Result<HitPage> {
        let (progress, limit) = (self.progress, self.plan.limit);
        if let Some(score) = progress.last.as_ref().and_then(|last| last.key.score()) {
            self.score(aim, listing, &listing.open_at(score)).await?;
        }
        let contenders =
            self.dispatch.node.compute(false, || listing.contenders(progress, limit + 1)).await;
        if progress.hits > 0 && !contenders.iter().all(|&row| listing.is_scored(row)) {
            self.score_ahead(aim, listing).await?;
        }
        self.score(aim, listing, &contenders).await?;
        let mut best =
            self.dispatch.node.compute(false, || listing.best(&contenders, limit + 1)).await;
        let has_more = best.len() > limit;
        best.truncate(limit);
        let place = |(score, (address, _))| Place { key: SortKey::Score(score), address };
        let last = best.last().cloned().map(place).or_else(|| progress.last.clone());
        let next = PagingProgress { hits: progress.hits + best.len(), last, ..progress.clone() };
        let addresses = best.iter().map(|(_, address)| address.clone()).collect_vec();
        let rows = self.fetcher.fetch(addresses, self.plan.select.clone()).await?;
        let hits =
            best.into_iter().map(|(score, (address, _))| hit(address, Some(score))).collect();
        rows.page(
            hits,
            &self.plan.select,
            if has_more { Rest::Next(next.into()) } else { Rest::None },
        )
    }

    /// A node that has more than its share of the most rows only counts them at first, so that a limit
    /// which is too wide is refused before the rows travel.
    async fn list(self, question: &Question) -> Result<HeldMatches> {
        let Question { matching, field, sweep, .. } = question;
        let ask = async |segments: RowSet, most_listed| {
            let task = SegmentTask::Within { field: *field, sweep: sweep.clone(), most_listed };
            self.dispatch.ask::<Nearby>(fastrand::u64(..), &segments, matching.clone(), task).await
        };
        let share = ROWS_WITHIN / self.dispatch.version.placement(PartKind::Segment).width();
        let replies = ask(self.directory.segments_matching(matching).await?, share).await?;
        let rows: usize = replies.iter().map(|(_, nearby)| nearby.rows).sum();
        if rows > ROWS_WITHIN {
            let cause = format!(
                "vector.max_distance: more than {ROWS_WITHIN} rows lie within it or close to it, \
                 which is too many to count or to page through: lower it, or narrow the filter"
            );
            return Err(ErrorCode::TooLarge.because(cause).into());
        }
        let memory = self.dispatch.node.admission.reserve(Use::Nearby, rows * BYTES_A_ROW)?;
        let (mut listed, counted): (Vec<_>, Vec<_>) =
            replies.into_iter().partition(|(_, nearby)| nearby.rows <= share);
        let unlisted = counted.into_iter().flat_map(|(segments, _)| segments).collect();
        listed.extend(ask(unlisted, ROWS_WITHIN).await?);
        let parts = listed.into_iter().map(|(_, nearby)| nearby).collect();
        let listing =
            self.dispatch.node.compute(false, || RowsByAddress::new(parts, sweep.ceiling)).await;
        Ok(HeldMatches { listing, _memory: memory })
    }

    /// A page's rows lie all over the table, so reading the vectors of many pages costs little more
    /// than reading those of one. It takes at most a quarter of the time that is left.
    async fn score_ahead(self, aim: &Aim, listing: &mut RowsByAddress) -> Result<()> {
        let depth = self.plan.limit + LOOK_AHEAD * self.progress.hits;
        let until = Instant::now() + (self.dispatch.deadline - Instant::now()) / 4;
        let mut rows =
            self.dispatch.node.compute(false, || listing.contenders(self.progress, depth)).await;
        rows.retain(|&row| !listing.is_scored(row));
        for part in rows.chunks(aim.rows_at_once()).take_while(|_| Instant::now() < until) {
            self.score(aim, listing, part).await?;
        }
        Ok(())
    }

    /// Gives `rows` their exact scores. Neighbours in a file share their reads.
    async fn score(self, aim: &Aim, listing: &mut RowsByAddress, rows: &[usize]) -> Result<()> {
        let unscored = rows.iter().copied().filter(|&row| !listing.is_scored(row)).collect_vec();
        for part in unscored.chunks(aim.rows_at_once()) {
            let addresses = part.iter().map(|&row| listing.address(row)).collect_vec();
            let vectors = self.fetcher.fetch(addresses.clone(), vec![aim.column.field]).await?;
            let score_all = || {
                for (&row, (address, _)) in part.iter().zip(&addresses) {
                    let score = aim.score(&aim.query.values, &vectors, address);
                    listing.set_score(row, score.unwrap_or(f64::INFINITY));
                }
            };
            self.dispatch.node.compute(false, score_all).await;
        }
        Ok(())
    }
}

/// Whether a query needs every row within its `max_distance`: to count them, or because its page ends beyond
/// the hits that a cursor can list, or follows one that went by score.
pub fn needs_all_within(request: &SearchRequest, plan: &Plan, progress: &PagingProgress) -> bool {
    let is_deep_page = progress.hits.saturating_add(plan.limit) > HITS || progress.last.is_some();
    plan.max_distance.is_some() && (is_deep_page || request.has_counts())
}
