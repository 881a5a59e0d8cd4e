//! A page of an exact ranking: by BM25, by a column or by address.
//!
//! A page starts after the last hit of the page before, so it depends on no count of rows that a
//! partial page could have falsified. With `distinct_by`, a group's later rows lie beyond that hit
//! too. The cursor lists the first groups that were returned. Past those, pages are whole, and the
//! segments are asked which groups have a row on one of them.

use foldhash::HashSet;
use itertools::Itertools;
use lakepin_segment::RowSet;

use super::cursor::PagingProgress;
use super::directory::DirectoryLookup;
use super::dispatch::Dispatch;
use super::fetched::FetchedRows;
use super::page::{HitPage, Rest, hit};
use super::plan::Plan;
use super::rounds::SegmentRounds;
use super::rows::RowFetcher;
use super::words::WordRanking;
use crate::failure::Result;
use crate::protocol::{GroupChoice, Matching, Order, Place, RankedRow, Selection, Window};

/// The most groups that one round checks against the earlier pages.
const GROUPS_A_ROUND: usize = 1 << 17;

/// Ranks by BM25, by a column or by address.
#[derive(Clone, Copy)]
pub struct ExactRanking<'a> {
    pub dispatch: &'a Dispatch<'a>,
    pub directory: DirectoryLookup<'a>,
}

impl ExactRanking<'_> {
    /// A page by `order`, or else by BM25.
    pub async fn ordered_page(
        self,
        fetcher: RowFetcher<'_>,
        plan: &Plan,
        progress: &PagingProgress,
        order: Option<&Order>,
    ) -> Result<HitPage> {
        let columns = self.dispatch.view.selection(plan.select.clone());
        let selection = (!columns.fields.is_empty()).then(|| columns.clone());
        let (mut ranked, rest) =
            self.ordered_rows(&plan.matching, order, progress, plan.limit, selection).await?;
        let values = if let [lone] = &mut ranked[..] { lone.values.take() } else { None };
        let addresses =
            ranked.iter().map(|it| (it.place.address.clone(), it.row.segment)).collect();
        // The keys may be long, and are let go before the rows are awaited.
        let scored = ranked.into_iter().map(|row| (row.place.address, row.place.key.score()));
        let scored = scored.collect_vec();
        let rows = match values {
            Some(values) => {
                FetchedRows::lone(self.dispatch.version, &columns, scored[0].0.clone(), *values)?
            }
            None => fetcher.fetch(addresses, columns.fields).await?,
        };
        let hits = scored.into_iter().map(|(address, score)| hit(address, score));
        rows.page(hits.collect(), &plan.select, rest)
    }

    /// The next `limit` hits of such a ranking, which has made this `progress`.
    pub async fn ordered_rows(
        self,
        matching: &Matching,
        order: Option<&Order>,
        progress: &PagingProgress,
        limit: usize,
        selection: Option<Selection>,
    ) -> Result<(Vec<RankedRow>, Rest)> {
        let first = |window| self.first(matching.clone(), order, window);
        let window = Window {
            after: progress.last.clone(),
            depth: limit + 1,
            distinct_by: self.dispatch.rules.distinct_by,
            groups: GroupChoice::Except(progress.seen.clone()),
            selection,
        };
        let mut ranked = if window.distinct_by.is_none() || progress.has_seen_all() {
            first(window).await?
        } else {
            let order = order.unwrap_or(&Order::Address);
            first_new_groups(window, &progress.last_listed, order, first).await?
        };
        let more = ranked.len() > limit;
        ranked.truncate(limit);
        let rest = if more { Rest::Next(progress.passing(&ranked).into()) } else { Rest::None };
        Ok((ranked, rest))
    }

    /// The rows in a `window` of the ranking by `order`, or else by BM25.
    pub async fn first(
        self,
        matching: Matching,
        order: Option<&Order>,
        window: Window,
    ) -> Result<Vec<RankedRow>> {
        let (Self { dispatch, directory }, session) = (self, fastrand::u64(..));
        let Some(order) = order else {
            let words = WordRanking { dispatch, directory };
            return Box::pin(words.first_by_words(session, matching, window)).await;
        };
        let segments = RowSet::all(self.dispatch.version.root.segments.len() as u32);
        let rounds = SegmentRounds { dispatch, directory };
        rounds.first_in_rounds(session, segments, &matching, order, &window).await
    }
}

/// The first rows of `window` whose groups have no row between `last_listed` and its start. `first`
/// ranks any window.
async fn first_new_groups<F: Future<Output = Result<Vec<RankedRow>>>>(
    mut window: Window,
    last_listed: &Option<Place>,
    order: &Order,
    first: impl Fn(Window) -> F,
) -> Result<Vec<RankedRow>> {
    let (Window { after: start, depth, distinct_by, .. }, mut new) = (window.clone(), Vec::new());
    loop {
        let leaders = first(window.clone()).await?;
        let is_exhausted = leaders.len() < window.depth;
        let groups = leaders.iter().filter_map(|row| row.group).collect_vec();
        let (after, only) = (last_listed.clone(), GroupChoice::Only(groups.clone()));
        let check =
            Window { after, depth: groups.len(), distinct_by, groups: only, selection: None };
        let best = first(check).await?;
        let is_earlier = |row: &&RankedRow| {
            start.as_ref().is_some_and(|at| order.compare(&row.place, at).is_le())
        };
        let returned: HashSet<_> = best.iter().filter(is_earlier).map(|row| row.group).collect();

        window.after = leaders.last().map(|row| row.place.clone());
        new.extend(leaders.into_iter().filter(|row| !returned.contains(&row.group)));
        if is_exhausted || new.len() >= depth {
            return Ok(new);
        }
        if let GroupChoice::Except(passed) = &mut window.groups {
            passed.extend(groups);
        }
        window.depth = GROUPS_A_ROUND.min(4 * window.depth);
    }
}
