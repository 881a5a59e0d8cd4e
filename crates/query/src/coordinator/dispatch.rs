//! Makes the calls of one query on one version, and keeps account of them: what they cost, and what a
//! partial answer has left out.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_cluster::NodeId;
use lakepin_nearest::SearchWork;
use lakepin_segment::RowSet;
use lakepin_segment::filter::Predicate;
use lakepin_segment::text::TextQuery;
use lakepin_serving::routing::Routes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::scatter::{Outcome, Resuming, StagePlan, scatter};
use super::trace::Trace;
use crate::admission::meter;
use crate::api::Skipped;
use crate::failure::{Failure, Result, bypass_directory};
use crate::mount::{PartKind, Version, View};
use crate::node::Node;
use crate::protocol::{Call, Matching, SegmentTask, Step};

/// What a partial answer keeps back to be encoded and still be on time.
const ENCODING_RESERVE: Duration = Duration::from_millis(50);
/// What a partial answer keeps back from its deadline to fetch the rows that it did find.
const ROW_FETCH_RESERVE: Duration = Duration::from_millis(300);
/// A stage with less than one part in this many of a query's time waits until the deadline, and then fails.
/// It would otherwise skip what is healthy, and the later pages would go on without those rows.
const LEAST_SHARE_TO_SKIP: u32 = 10;

/// All that the calls depend on, of what the client asked for.
pub struct DispatchRules {
    /// Whether the request [is short](super::plan::is_short).
    pub is_short: bool,
    pub is_explained: bool,
    /// Whether the answer may leave out what cannot be read in time.
    pub may_skip: bool,
    pub distinct_by: Option<i32>,
    /// Whether the query is a later page or in a batch, and so moves on from a version that is gone.
    pub has_origin: bool,
}

/// The only way from a query's stages to the nodes.
pub struct Dispatch<'a> {
    pub node: &'a Node,
    pub version: &'a Version,
    /// The same, with the schema that the query is read with.
    pub view: &'a View,
    pub rules: DispatchRules,
    pub deadline: Instant,
    /// When a stage that may skip has to end. The others have until the deadline.
    pub partial_until: Instant,
    /// The least time after which a stage may skip what is late.
    least_wait: Duration,
    /// By stage seed and item, the nodes that have read the store for it.
    readers: Mutex<HashMap<u64, HashMap<u32, NodeId>>>,
    trace: Mutex<Trace>,
    skipped: Mutex<Vec<Skipped>>,
    /// The segments among them, for which no later stage waits again.
    skipped_segments: Mutex<Vec<u32>>,
}

impl<'a> Dispatch<'a> {
    pub fn new(node: &'a Node, view: &'a View, rules: DispatchRules, time: Range<Instant>) -> Self {
        Self {
            node,
            version: view,
            view,
            deadline: time.end,
            partial_until: time.end - ENCODING_RESERVE.min((time.end - time.start) / 10),
            least_wait: (time.end - time.start) / LEAST_SHARE_TO_SKIP,
            readers: Mutex::default(),
            trace: Mutex::new(Trace::new(time.start, rules.is_explained)),
            skipped: Mutex::default(),
            skipped_segments: Mutex::default(),
            rules,
        }
    }

    /// Runs a step on `segments`, and gives each reply with the segments that it is for.
    pub async fn ask<T: DeserializeOwned + Send>(
        &self,
        session: u64,
        segments: &RowSet,
        matching: Matching,
        task: SegmentTask,
    ) -> Result<Vec<(Vec<u32>, T)>> {
        let partial = self.rules.may_skip && task.may_be_partial();
        let segments = match partial {
            true => &segments.and_not(&self.skipped_segments()),
            false => segments,
        };
        if segments.is_empty() {
            return Ok(Vec::new());
        }
        self.trace.lock().visit(segments);
        let reserve = ROW_FETCH_RESERVE.min((self.partial_until - Instant::now()) / 2);
        let light = self.rules.is_short
            && matching.text.as_ref().is_none_or(TextQuery::is_cheap)
            && !matching.filter.as_ref().is_some_and(Predicate::scans_keys);
        let grouped = self.rules.distinct_by;
        let unread = if partial { self.unranked_files() } else { Vec::new() };
        let matching = Matching { unread, ..matching };
        let step = Arc::new(Step { session, matching, task, grouped, light });
        let stage = StagePlan {
            name: step.task.name(),
            cells: step.task.cells(),
            light: step.is_light(),
            partial,
            until: if partial { self.partial_until - reserve } else { self.deadline },
            yields_from: partial.then(|| self.half_time()),
            seed: session,
        };
        let call = |segments: &[u32], may_decline| Call::Search {
            version: self.version.name.clone(),
            segments: segments.to_vec(),
            step: step.for_segments(segments),
            may_decline,
        };
        let name =
            |segment: u32| self.version.root.segments[segment as usize].segment.id.to_string();
        let skip = |segment, reason| {
            self.skipped_segments.lock().push(segment);
            Skipped { segment: Some(name(segment)), file: None, reason }
        };
        let routes = self.version.placement(PartKind::Segment);
        self.gather(stage, &*routes, &segments.iter().collect_vec(), call, skip).await
    }

    /// Like [`Self::gather`], for a light stage that skips nothing.
    pub fn gather_light<T: DeserializeOwned + Send>(
        &self,
        name: &'static str,
        routes: impl Routes,
        items: &[u32],
        call: impl Fn(&[u32], bool) -> Call,
    ) -> impl Future<Output = Result<Vec<(Vec<u32>, T)>>> {
        self.gather_until(self.deadline, name, routes, items, call)
    }

    /// The same if it has time only `until` then.
    pub fn gather_until<T: DeserializeOwned + Send>(
        &self,
        until: Instant,
        name: &'static str,
        routes: impl Routes,
        items: &[u32],
        call: impl Fn(&[u32], bool) -> Call,
    ) -> impl Future<Output = Result<Vec<(Vec<u32>, T)>>> {
        let stage = StagePlan {
            name,
            cells: 0,
            light: true,
            partial: false,
            until,
            yields_from: None,
            seed: fastrand::u64(..),
        };
        let never_skipped = |_, reason| Skipped { segment: None, file: None, reason };
        self.gather(stage, routes, items, call, never_skipped)
    }

    /// Asks the nodes on the `routes` of `items`, and gives each reply with the items that it is for.
    /// `call` makes the call for one node's items. A partial stage lists the items that fail, as
    /// `skip` describes them, and goes on. In any other, one that fails ends the query.
    pub async fn gather<T: DeserializeOwned + Send>(
        &self,
        stage: StagePlan,
        routes: impl Routes,
        items: &[u32],
        call: impl Fn(&[u32], bool) -> Call,
        skip: impl Fn(u32, String) -> Skipped,
    ) -> Result<Vec<(Vec<u32>, T)>> {
        let started = Instant::now();
        let has_time = stage.until - started >= self.least_wait;
        let stage = match stage.partial && !has_time {
            true => StagePlan { until: self.deadline, yields_from: None, ..stage },
            false => stage,
        };
        let readers = self.readers.lock().get(&stage.seed).cloned().unwrap_or_default();
        let (routes, _stage) = (Resuming { routes, readers }, meter::enter(stage.name));
        let (outcomes, traffic) = scatter(self.node, stage, routes, items, call).await;
        if outcomes.iter().any(|it| matches!(it.reply, Err(Failure::NotWarm))) {
            return Err(Failure::NotWarm);
        }
        self.trace.lock().record(stage, started, &outcomes, traffic);
        let may_skip = |it: &Failure| self.may_go_on_after(it) && (has_time || !it.is_late());
        let mut found = Vec::new();
        for Outcome { items, node, reply } in outcomes {
            if reply.as_ref().is_ok_and(|reply| reply.cost.waves > 0 || reply.cost.requests > 0) {
                reply.iter().for_each(|reply| meter::charge_read(reply.cost.bytes));
                let readers = items.iter().map(|item| (*item, node));
                self.readers.lock().entry(stage.seed).or_default().extend(readers);
            }
            match reply {
                Ok(reply) => found.push((items, reply.value)),
                Err(failure) if stage.partial && may_skip(&failure) => {
                    self.skipped
                        .lock()
                        .extend(items.into_iter().map(|item| skip(item, failure.to_string())));
                }
                Err(failure) => return Err(failure),
            }
        }
        Ok(found)
    }

    /// Lets a vector search go on without a directory, if its answer may be partial. It may then find other hits.
    pub fn skip_directory(&self, failure: Failure) -> Result<()> {
        bypass_directory(failure.clone())?;
        if !self.rules.may_skip || !self.may_go_on_after(&failure) {
            return Err(failure);
        }
        self.skipped.lock().push(Skipped {
            segment: None,
            file: None,
            reason: failure.to_string(),
        });
        Ok(())
    }

    /// Whether a stage that may skip does so. What another version may hold is not skipped.
    fn may_go_on_after(&self, failure: &Failure) -> bool {
        failure.is_skippable()
            && !(self.rules.has_origin && matches!(failure, Failure::IndexLost(_)))
    }

    /// A group whose best row lies in a skipped file may have others, so its `page` is ranked again
    /// without that file.
    pub async fn of_readable_rows<T, F>(&self, page: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        loop {
            let unranked = self.unranked_files().len();
            let page = page().await?;
            if self.unranked_files().len() == unranked {
                return Ok(page);
            }
        }
    }

    fn skipped_segments(&self) -> RowSet {
        self.skipped_segments.lock().iter().copied().collect()
    }

    /// The skipped files whose rows may stand for no group.
    fn unranked_files(&self) -> Vec<Arc<str>> {
        let skipped = self.skipped.lock();
        let files = skipped.iter().filter_map(|it| it.file.as_deref());
        files.filter(|_| self.rules.distinct_by.is_some()).unique().map(Arc::from).collect()
    }

    /// When a try has to end that another may follow.
    pub fn half_time(&self) -> Instant {
        let now = Instant::now();
        now + (self.partial_until - now) / 2
    }

    /// Lets a further try start without the gaps of the last.
    pub fn forget_skipped(&self) {
        self.skipped.lock().clear();
        self.skipped_segments.lock().clear();
    }

    /// Whether any of its calls so far has waited for the store.
    pub fn has_read_store(&self) -> bool {
        self.trace.lock().waves() > 0
    }

    /// Counts what a vector search has read.
    pub fn note_search(&self, work: &SearchWork) {
        let mut trace = self.trace.lock();
        trace.entries_scanned += work.entries;
        trace.marks_scanned += work.marks;
    }

    /// Counts the rounds of a subquery as its own.
    pub fn absorb(&self, subquery: Trace) {
        self.trace.lock().absorb(subquery);
    }

    /// Lets go of what it has noted of each call, and goes on with the `next` trace.
    pub fn take_trace(&self, next: Trace) -> Trace {
        self.readers.lock().clear();
        std::mem::replace(&mut *self.trace.lock(), next)
    }

    /// What the calls cost, and what they left out.
    pub fn finish(self) -> (Trace, Vec<Skipped>) {
        let skipped = self.skipped.into_inner().into_iter();
        let skipped = skipped.unique_by(|it| (it.segment.clone(), it.file.clone()));
        (self.trace.into_inner(), skipped.collect())
    }
}
