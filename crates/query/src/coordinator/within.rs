//! A query with `max_distance`. Its counts are exact, and its pages end only once no row remains.
//!
//! Counts and deep pages come from a [`Listing`] of all rows that may lie within the limit. Any other
//! page is a search for the best rows, which has to be exhaustive only if it is the last.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, to_bytes};
use lakepin_segment::RowSet;
use lakepin_segment::vector::Sweep;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use super::aim::Aim;
use super::cursor::Progress;
use super::facets::Counted;
use super::listing::Listing;
use super::query::{Page, Query, Rest, hit};
use crate::admission::{Reservation, Use};
use crate::api::{ErrorCode, QueryError};
use crate::failure::Result;
use crate::limits::{HITS, ROWS_WITHIN};
use crate::mount::Kind;
use crate::protocol::{Matching, Nearby, Place, SortKey, Task};

/// A listing is held once more in the replies that it is made of, or in the lists that a page makes.
const BYTES_A_ROW: usize = 2 * Listing::BYTES_A_ROW;
/// An export is expected to go on for this many times the hits that it has had.
const LOOK_AHEAD: usize = 8;
/// A page that comes later than this lists the rows again.
const KEPT_FOR: Duration = Duration::from_secs(10);

/// The listings of the exports that are between two pages, with the scores that were read so far.
#[derive(Clone, Default)]
pub struct Listings(Arc<Mutex<HashMap<ObjectId, (Instant, Held)>>>);

struct Held {
    listing: Listing,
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

impl Query<'_> {
    /// Whether the page ends beyond the hits that a cursor can list, or follows one that went by score.
    fn is_deep_page(&self) -> bool {
        self.progress.hits.saturating_add(self.plan.limit) > HITS || self.progress.last.is_some()
    }

    /// Whether the query needs every row within its `max_distance`.
    pub fn needs_all_within(&self) -> bool {
        self.plan.max_distance.is_some() && (self.is_deep_page() || self.has_counts())
    }

    pub async fn answer_within(&self, aim: &Aim) -> Result<(Page, Counted)> {
        if !self.needs_all_within() {
            return Ok((self.best_within(aim).await?, Counted::default()));
        }
        let question = Question {
            matching: self.vector_matching(Some(aim)),
            field: aim.column.field,
            sweep: aim.sweep(),
            distinct_by: self.plan.distinct_by,
        };
        let key = ObjectId::derived(to_bytes(&(&self.version.name, self.as_written, &question)));
        let mut held = match self.node.listings.take(key) {
            Some(held) => held,
            None => self.list(&question).await?,
        };
        let (listing, mut counted) = (&mut held.listing, aim.clone());
        if self.has_counts() {
            self.score(aim, listing, &listing.open_at(aim.ceiling)).await?;
            counted.among = Some(listing.within());
        }
        let (page, counted) = tokio::try_join!(
            self.listed_page(aim, listing),
            self.count_and_facets(Some(&counted))
        )?;
        if self.progress.hits > 0 && matches!(page.rest, Rest::Next(_)) {
            self.node.listings.keep(key, held);
        }
        Ok((page, counted))
    }

    async fn best_within(&self, aim: &Aim) -> Result<Page> {
        let exhaustive = Aim { exhaustive: true, ..aim.clone() };
        let page = |aim| self.of_readable_rows(move || self.nearest_page(aim));
        if !aim.exhaustive && !self.request.is_bulk() {
            // What is skipped may take all the time that it is given.
            let until = if self.may_skip() { self.half_time() } else { self.deadline };
            if let Ok(page) = timeout_at(until, page(aim)).await
                && let page @ Page { rest: Rest::Next(_), .. } = page?
            {
                return Ok(page);
            }
            self.skipped.lock().clear();
        }
        page(&exhaustive).await
    }

    async fn listed_page(&self, aim: &Aim, listing: &mut Listing) -> Result<Page> {
        let (progress, limit) = (self.progress, self.plan.limit);
        if let Some(score) = progress.last.as_ref().and_then(|last| last.key.score()) {
            self.score(aim, listing, &listing.open_at(score)).await?;
        }
        let contenders = self.node.compute(false, || listing.contenders(progress, limit + 1)).await;
        if progress.hits > 0 && !contenders.iter().all(|&row| listing.is_scored(row)) {
            self.score_ahead(aim, listing).await?;
        }
        self.score(aim, listing, &contenders).await?;
        let mut best = self.node.compute(false, || listing.best(&contenders, limit + 1)).await;
        let has_more = best.len() > limit;
        best.truncate(limit);
        let place = |(score, (address, _))| Place { key: SortKey::Score(score), address };
        let last = best.last().cloned().map(place).or_else(|| progress.last.clone());
        let next = Progress { hits: progress.hits + best.len(), last, ..progress.clone() };
        let addresses = best.iter().map(|(_, address)| address.clone()).collect_vec();
        let rows = self.fetch(addresses, self.plan.select.clone()).await?;
        let hits =
            best.into_iter().map(|(score, (address, _))| hit(address, Some(score))).collect();
        rows.page(hits, &self.plan.select, if has_more { Rest::Next(next) } else { Rest::None })
    }

    /// A node that has more than its share of the most rows only counts them at first, so that a limit
    /// which is too wide is refused before the rows travel.
    async fn list(&self, question: &Question) -> Result<Held> {
        let Question { matching, field, sweep, .. } = question;
        let ask = async |segments: RowSet, most_listed| {
            let task = Task::Within { field: *field, sweep: sweep.clone(), most_listed };
            self.ask::<Nearby>(fastrand::u64(..), &segments, matching.clone(), task).await
        };
        let share = ROWS_WITHIN / self.version.placement(Kind::Segment).width();
        let replies = ask(self.segments_matching(matching).await, share).await?;
        let rows: usize = replies.iter().map(|(_, nearby)| nearby.rows).sum();
        if rows > ROWS_WITHIN {
            let cause = format!(
                "vector.max_distance: more than {ROWS_WITHIN} rows lie within it or close to it, \
                 which is too many to count or to page through: lower it, or narrow the filter"
            );
            return Err(ErrorCode::TooLarge.because(cause).into());
        }
        let memory = self.node.admission.reserve(Use::Nearby, rows * BYTES_A_ROW)?;
        let (mut listed, counted): (Vec<_>, Vec<_>) =
            replies.into_iter().partition(|(_, nearby)| nearby.rows <= share);
        let unlisted = counted.into_iter().flat_map(|(segments, _)| segments).collect();
        listed.extend(ask(unlisted, ROWS_WITHIN).await?);
        let parts = listed.into_iter().map(|(_, nearby)| nearby).collect();
        let listing = self.node.compute(false, || Listing::new(parts, sweep.ceiling)).await;
        Ok(Held { listing, _memory: memory })
    }

    /// A page's rows lie all over the table, so reading the vectors of many pages costs little more
    /// than reading those of one. It takes at most a quarter of the time that is left.
    async fn score_ahead(&self, aim: &Aim, listing: &mut Listing) -> Result<()> {
        let depth = self.plan.limit + LOOK_AHEAD * self.progress.hits;
        let until = Instant::now() + (self.deadline - Instant::now()) / 4;
        let mut rows = self.node.compute(false, || listing.contenders(self.progress, depth)).await;
        rows.retain(|&row| !listing.is_scored(row));
        for part in rows.chunks(aim.rows_at_once()).take_while(|_| Instant::now() < until) {
            self.score(aim, listing, part).await?;
        }
        Ok(())
    }

    /// Gives `rows` their exact scores. Neighbours in a file share their reads.
    async fn score(&self, aim: &Aim, listing: &mut Listing, rows: &[usize]) -> Result<()> {
        let unscored = rows.iter().copied().filter(|&row| !listing.is_scored(row)).collect_vec();
        for part in unscored.chunks(aim.rows_at_once()) {
            let addresses = part.iter().map(|&row| listing.address(row)).collect_vec();
            let vectors = self.fetch(addresses.clone(), vec![aim.column.field]).await?;
            let score_all = || {
                for (&row, (address, _)) in part.iter().zip(&addresses) {
                    let score = aim.score(&aim.query.values, &vectors, address);
                    listing.set_score(row, score.unwrap_or(f64::INFINITY));
                }
            };
            self.node.compute(false, score_all).await;
        }
        Ok(())
    }
}

/// Tells a query that ran out of time within its `max_distance` what would help.
pub fn with_remedy(error: QueryError, has_max_distance: bool) -> QueryError {
    if error.code != ErrorCode::DeadlineExceeded || !has_max_distance {
        return error;
    }
    error.code.because(format!(
        "{}. Finding every row within `max_distance` can take a full scan: raise `deadline_ms`, \
         narrow the filter, lower the distance, or leave it out and ask for the best hits",
        error.message
    ))
}

impl Listings {
    fn take(&self, key: ObjectId) -> Option<Held> {
        self.0.lock().remove(&key).map(|(_, held)| held)
    }

    fn keep(&self, key: ObjectId, held: Held) {
        self.0.lock().insert(key, (Instant::now(), held));
        let waiting = self.0.clone();
        tokio::spawn(async move {
            sleep(KEPT_FOR).await;
            waiting.lock().retain(|_, (since, _)| since.elapsed() < KEPT_FOR);
        });
    }
}
