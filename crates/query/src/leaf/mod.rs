//! A node's part in a query: one step on the segments that it was asked about, or some rows.

mod ahead;
mod cells;
mod clips;
mod first;
mod matching;
mod mine;
mod nearest;
mod rows;
mod runs;
mod sample;
mod select;
mod session;
mod tally;
mod ties;
mod waits;
mod within;
mod words;

use std::pin::pin;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use foldhash::HashMap;
use lakepin_blocks::{Joining, ObjectId, Reads, Wave, all};
use lakepin_cluster::NodeCache;
use lakepin_pages::Fetcher;
use lakepin_segment::RowSet;
use lakepin_segment::text::Statistics;
use serde::Serialize;

use crate::admission::{Admission, Lane, cores, meter};
use crate::calls::reply;
use crate::failure::Result;
use crate::mount::{MountedSegment, Objects, Version};
use crate::protocol::{Cost, Matching, Reply, RowId, SegmentTask, Step};
use session::{Session, Sessions};
use waits::SearchWaits;

/// However little it asks of each, a step over more segments than this is not light.
const LIGHT_SEGMENTS: usize = 100;

/// The matching rows of one segment.
#[derive(Clone)]
struct SegmentMatches {
    /// The segment's place in the version.
    index: u32,
    mounted: Arc<MountedSegment>,
    rows: RowSet,
}

impl SegmentMatches {
    fn row(&self, number: u32) -> RowId {
        RowId { segment: self.index, number }
    }
}

/// One step under way. It does not see the version, so its outcome follows from the step and the
/// segments alone, and a coordinator may keep it under those.
struct Leaf<'a> {
    searcher: &'a Searcher,
    objects: &'a Arc<Objects>,
    session_key: ObjectId,
    step: &'a Step,
    segments: Vec<(u32, Arc<MountedSegment>)>,
}

/// What a node needs for its part in queries.
pub struct Searcher {
    cache: Arc<NodeCache>,
    admission: Arc<Admission>,
    /// One for each [`Lane`].
    fetchers: [Fetcher; 3],
    sessions: Arc<Sessions>,
    pub waits: SearchWaits,
}

impl Searcher {
    pub fn start(cache: Arc<NodeCache>, admission: Arc<Admission>, fetcher: &Fetcher) -> Self {
        let fetcher_of = |lane| match cores::threads_of(lane) {
            Some(threads) if lane == Lane::Bulk => {
                fetcher.in_background(threads).joining(Joining::THRIFTY)
            }
            Some(threads) => fetcher.in_background(threads),
            None => fetcher.clone(),
        };
        let (sessions, waits) = (Sessions::start(), SearchWaits::default());
        Self { cache, admission, fetchers: Lane::ALL.map(fetcher_of), sessions, waits }
    }

    /// Runs `step` on some `segments` of `version`, and encodes its reply.
    pub async fn search_segments(
        &self,
        version: &Version,
        mut segments: Vec<u32>,
        step: &Step,
    ) -> Result<Bytes> {
        segments.sort_unstable();
        let segments = meter::reading(pin!(version.segments(&segments))).await?;
        let Matching { filter, text, vector, either, unread, except: _, among: _ } = &step.matching;
        // A session keeps the matching rows, from before the lists of rows narrow them.
        let session_key = ObjectId::derived((
            step.session,
            version.name.root,
            filter,
            text,
            vector,
            either,
            unread,
        ));
        let leaf = Leaf { searcher: self, objects: &version.objects, session_key, step, segments };
        match &step.task {
            SegmentTask::Example { filters, vectors, reads_store } => {
                let session = Session::new(self);
                let pick = |like| leaf.examples(&session.reads, like, *vectors);
                let may_wait = || *reads_store || session.reads.awaits_disk();
                let find = || match all(filters.iter().map(pick)) {
                    Err(lakepin_blocks::Error::Pending) if !may_wait() => Ok(None),
                    found => found.map(Some),
                };
                let value = leaf.drive(&session, find, drop).await?;
                Ok(reply(Reply { value, cost: session.take_cost() }))
            }
            SegmentTask::Prefetch { .. } => leaf.look_ahead(|_| Ok(())).await,
            SegmentTask::Statistics { looks_ahead: true } => {
                leaf.look_ahead(|reads| leaf.statistics(reads)).await
            }
            SegmentTask::Statistics { looks_ahead: false } => {
                let session = Session::new(self);
                let value = leaf.drive(&session, || leaf.statistics(&session.reads), drop).await?;
                Ok(reply(Reply { value, cost: session.take_cost() }))
            }
            &SegmentTask::Nearest {
                field,
                ref request,
                ref round,
                ref distinct_by,
                ref ahead,
                ..
            } => leaf.nearest(field, request.clone(), (round, ahead), distinct_by).await,
            SegmentTask::Within { field, sweep, most_listed } => {
                Box::pin(leaf.within(*field, sweep, *most_listed)).await
            }
            SegmentTask::Mine(task) => Box::pin(leaf.mine(task)).await,
            SegmentTask::First { order, window, .. } => leaf.first(version, order, window).await,
            &SegmentTask::Test { distinct_by } => {
                leaf.conclude(|reads, scopes| first::with_groups(reads, scopes, distinct_by)).await
            }
            SegmentTask::Clips(task) => Box::pin(leaf.clips(task)).await,
            SegmentTask::Tally(counting) => leaf.tally(counting).await,
            SegmentTask::Select(selecting) => Box::pin(leaf.select(selecting)).await,
            SegmentTask::Extents(fields) => {
                leaf.conclude(|_, scopes| Ok(select::extents(scopes, fields))).await
            }
        }
    }
}

impl Leaf<'_> {
    /// Runs a step that another will follow. The matching rows are found in the same wave.
    async fn look_ahead<T: Serialize>(
        &self,
        compute: impl Fn(&Reads) -> lakepin_blocks::Result<T>,
    ) -> Result<Bytes> {
        let session = self.resume();
        let with_matches = |scopes: lakepin_blocks::Result<Vec<SegmentMatches>>| {
            let value = compute(&session.reads);
            let scopes = scopes?;
            if let Some(field) = self.step.grouped {
                matching::DistinctValues::of(&session.reads, &scopes, field)?;
            }
            value
        };
        let value = self.drive_matching(&session, with_matches).await?;
        Ok(reply(Reply { value, cost: self.suspend(session) }))
    }

    /// Runs a session's last step, on the matching rows.
    async fn conclude<T: Serialize>(
        &self,
        compute: impl Fn(&Reads, &[SegmentMatches]) -> lakepin_blocks::Result<T>,
    ) -> Result<Bytes> {
        let session = self.resume();
        let value = self.on_matches(&session, compute).await?;
        Ok(reply(Reply { value, cost: session.take_cost() }))
    }

    /// Keeps `session` for the next step, and tells what this one cost.
    fn suspend(&self, session: Session) -> Cost {
        let cost = session.take_cost();
        self.searcher.sessions.keep(self.session_key, session);
        cost
    }

    /// What the query's earlier steps left here, if anything.
    fn session(&self) -> Session {
        let kept = self.searcher.sessions.take(self.session_key);
        kept.unwrap_or_else(|| Session::new(self.searcher))
    }

    /// The same for a step that matches whole segments.
    fn resume(&self) -> Session {
        let mut session = self.session();
        session.matches.expect(self.segments.iter().map(|(index, _)| *index));
        session
    }

    async fn on_matches<T>(
        &self,
        session: &Session,
        compute: impl Fn(&Reads, &[SegmentMatches]) -> lakepin_blocks::Result<T>,
    ) -> Result<T> {
        if let Matching { among: Some(rows), vector: None, .. } = &self.step.matching {
            let reads = &session.reads;
            let in_rows = || compute(reads, &matching::in_rows(reads, self, rows)?);
            return self.drive(session, in_rows, drop).await;
        }
        self.drive_matching(session, |scopes| {
            let mut scopes = scopes?;
            matching::narrow(&mut scopes, &self.step.matching);
            compute(&session.reads, &scopes)
        })
        .await
    }

    /// Drives a computation that starts from the matching rows, or from their miss. Where that is
    /// light work, a segment is matched as soon as its postings come, while others are awaited.
    async fn drive_matching<T>(
        &self,
        session: &Session,
        compute: impl Fn(lakepin_blocks::Result<Vec<SegmentMatches>>) -> lakepin_blocks::Result<T>,
    ) -> Result<T> {
        let Session { reads, matches, .. } = session;
        let by_object = LazyLock::new(|| {
            self.segments.iter().map(|segment| (segment.1.id(), segment)).collect::<HashMap<_, _>>()
        });
        let arrived = |object| {
            if self.step.is_light()
                && let Some((index, mounted)) = by_object.get(&object)
            {
                // An error shows again when the rows are needed.
                _ = session.timed(|| cores::briefly(|| matches.of(reads, *index, mounted, self)));
            }
        };
        self.drive(session, || compute(matches.scopes(reads, self)), arrived).await
    }

    /// Runs `compute` until the session has fetched all that it needs.
    async fn drive<T>(
        &self,
        session: &Session,
        compute: impl Fn() -> lakepin_blocks::Result<T>,
        arrived: impl Fn(ObjectId) + Copy,
    ) -> Result<T> {
        let (reads, objects) = (&session.reads, self.objects);
        let is_light = self.step.is_light() && self.segments.len() <= LIGHT_SEGMENTS;
        let in_turn = || self.searcher.admission.cores.search(is_light, || session.timed(&compute));
        let fetch = |wave| meter::reading(Box::pin(self.fetch(session, wave, arrived)));
        // Any other step reads all that it needs in the same wave as the keys.
        if matches!(self.step.task, SegmentTask::Example { .. } | SegmentTask::Nearest { .. }) {
            objects.first_blocks.supply(reads, self.segments.iter().map(|(_, it)| it.id()));
        }
        reads.run(in_turn, fetch).await.inspect_err(|_| objects.note_damage(reads))
    }

    /// Gets the session a `wave`, or else something that may make that needless.
    async fn fetch(&self, session: &Session, wave: Wave, arrived: impl Fn(ObjectId)) -> Result<()> {
        let (Session { reads, ahead, .. }, objects) = (session, self.objects);
        if ahead.finish(reads, &wave).await {
            return Ok(());
        }
        if let Err(full) = session.admit(&wave) {
            return if objects.ranges.await_copy(&wave).await { Ok(()) } else { Err(full) };
        }
        let read_ahead = async {
            // The reads that are needed leave first.
            tokio::task::yield_now().await;
            self.read_ahead(session, &wave);
        };
        tokio::join!(biased; objects.fetch_wave(reads, wave.clone(), arrived), read_ahead).0
    }

    /// Begins to read what the session has foreseen, apart from what is `under_way`.
    fn read_ahead(&self, session: &Session, under_way: &Wave) {
        let foreseen = session.ahead.take_foreseen();
        let Some((field, cells)) = foreseen.filter(|_| self.objects.ranges.is_at_ease()) else {
            return;
        };
        _ = session.timed(|| {
            matching::hint_cells(&session.reads, self, field, &cells);
            Ok(())
        });
        let wave = session.reads.take_wave_beside(under_way);
        if session.admit_ahead(&wave) {
            let reads = Reads::new(self.searcher.cache.clone());
            session.ahead.begin(self.objects.clone(), reads, wave);
        }
    }

    fn statistics(&self, reads: &Reads) -> lakepin_blocks::Result<Vec<(u32, Vec<Statistics>)>> {
        let Some(query) = &self.step.matching.text else { return Ok(Vec::new()) };
        all(self.segments.iter().map(|(index, mounted)| {
            Ok((*index, mounted.segment.texts().statistics(reads, query, mounted.mask.as_deref())?))
        }))
    }
}
