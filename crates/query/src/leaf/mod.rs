//! A node's part in a query: one step on the segments that it was asked about, or some rows.

mod first;
mod matching;
mod nearest;
mod rows;
mod session;
mod tally;

use std::sync::Arc;

use bytes::Bytes;
use lakepin_blocks::{Reads, all};
use lakepin_segment::RowSet;
use lakepin_segment::text::Statistics;
use serde::Serialize;
use tokio::time::Instant;

pub use session::Sessions;
pub use tally::merge_tallies;

use crate::failure::Result;
use crate::mount::{MountedSegment, Version};
use crate::node::{Node, reply};
use crate::protocol::{Cost, Reply, RowId, Step, Task};
use crate::shortlist::keep_contenders;
use session::Session;

/// The matching rows of one segment.
#[derive(Clone)]
struct Scope {
    /// The segment's place in the version.
    index: u32,
    mounted: Arc<MountedSegment>,
    rows: RowSet,
}

impl Scope {
    fn row(&self, number: u32) -> RowId {
        RowId { segment: self.index, number }
    }
}

/// One step under way.
struct Leaf<'a> {
    node: &'a Node,
    version: &'a Version,
    step: &'a Step,
    segments: Vec<(u32, Arc<MountedSegment>)>,
}

impl Node {
    /// Runs `step` on some `segments` of `version`, and encodes its reply.
    pub(crate) async fn search_segments(
        &self,
        version: &Version,
        segments: Vec<u32>,
        step: &Step,
    ) -> Result<Bytes> {
        let segments = version.segments(&segments).await?;
        let leaf = Leaf { node: self, version, step, segments };
        let matching = &step.matching;
        match &step.task {
            Task::Example { like, field } => {
                leaf.look_ahead(|reads| nearest::examples(reads, &leaf.segments, like, *field))
                    .await
            }
            Task::Statistics => leaf.look_ahead(|reads| leaf.statistics(reads)).await,
            Task::Nearest { column, query, exhaustive, depth, distinct_by } => {
                let search = nearest::Nearest {
                    column: *column,
                    query,
                    exhaustive: *exhaustive,
                    depth: *depth,
                };
                if *exhaustive {
                    return leaf.search_in_passes(&search, *distinct_by).await;
                }
                leaf.conclude(|reads, scopes| search.run(reads, scopes, *distinct_by)).await
            }
            Task::First { order, after, depth, distinct_by } => {
                let search =
                    first::First { order, text: matching.text.as_ref(), after: after.as_ref() };
                leaf.conclude(|reads, scopes| search.run(reads, scopes, *depth, *distinct_by)).await
            }
            Task::Tally { facets } => {
                leaf.conclude(|reads, scopes| tally::tally(reads, scopes, facets)).await
            }
        }
    }
}

impl Leaf<'_> {
    /// Runs a step that another will follow. The matching rows are found in the same wave, and kept.
    async fn look_ahead<T: Serialize>(
        &self,
        compute: impl Fn(&Reads) -> lakepin_blocks::Result<T>,
    ) -> Result<Bytes> {
        let (mut session, mut cost) = (Session::new(self.node), Cost::default());
        let value = self
            .drive(&mut session, &mut cost, |session| {
                let (matched, value) = (self.find_scopes(session), compute(&session.reads));
                if let (Some(field), Some(scopes)) = (self.step.grouped, &session.scopes) {
                    matching::Groups::of(&session.reads, scopes, field)?;
                }
                matched.and(value)
            })
            .await?;
        self.node.sessions.keep(self.session_key(), session);
        Ok(reply(Reply { value, cost }))
    }

    /// Runs a session's last step, on the matching rows.
    async fn conclude<T: Serialize>(
        &self,
        compute: impl Fn(&Reads, &[Scope]) -> lakepin_blocks::Result<T>,
    ) -> Result<Bytes> {
        let mut cost = Cost::default();
        let value = self.on_matches(&mut self.resume(), &mut cost, compute).await?;
        Ok(reply(Reply { value, cost }))
    }

    /// An exhaustive search may read more than fits in memory, so it lets go of what each pass read.
    async fn search_in_passes(
        &self,
        search: &nearest::Nearest<'_>,
        distinct_by: Option<i32>,
    ) -> Result<Bytes> {
        let (mut session, mut cost) = (self.resume(), Cost::default());
        let plan = |reads: &Reads, scopes: &[Scope]| search.passes(reads, scopes);
        let mut best = Vec::new();
        for scopes in self.on_matches(&mut session, &mut cost, plan).await? {
            let pass = |session: &mut Session| search.run(&session.reads, &scopes, distinct_by);
            best.extend(self.drive(&mut session, &mut cost, pass).await?);
            keep_contenders(&mut best, search.depth, true);
            session = Session::new(self.node);
            // A warm pass never waits, and a query that was given up must end.
            tokio::task::yield_now().await;
        }
        Ok(reply(Reply { value: best, cost }))
    }

    fn resume(&self) -> Session {
        self.node.sessions.take(self.session_key()).unwrap_or_else(|| Session::new(self.node))
    }

    async fn on_matches<T>(
        &self,
        session: &mut Session,
        cost: &mut Cost,
        compute: impl Fn(&Reads, &[Scope]) -> lakepin_blocks::Result<T>,
    ) -> Result<T> {
        self.drive(session, cost, |session| {
            self.find_scopes(session)?;
            let scopes = session.scopes.as_deref_mut().unwrap_or_default();
            matching::leave_out(scopes, self.step.matching.except);
            compute(&session.reads, scopes)
        })
        .await
    }

    /// Alternates between `compute` and a wave of reads until it has all that it needs.
    async fn drive<T>(
        &self,
        session: &mut Session,
        cost: &mut Cost,
        compute: impl Fn(&mut Session) -> lakepin_blocks::Result<T>,
    ) -> Result<T> {
        loop {
            let timed = || {
                let started = Instant::now();
                let outcome = compute(session);
                cost.search_us += started.elapsed().as_micros() as u64;
                outcome
            };
            let outcome = self.node.compute(self.step.light, timed).await;
            match outcome {
                Ok(value) => return Ok(value),
                Err(lakepin_blocks::Error::Pending) => {
                    self.version
                        .restore(self.node, self.segments.iter().map(|(place, _)| *place as usize));
                    session.fetch_wave(&self.version.objects, cost).await?;
                }
                Err(error) => return Err(self.version.objects.note_damage(&session.reads, error)),
            }
        }
    }

    fn find_scopes(&self, session: &mut Session) -> lakepin_blocks::Result<()> {
        if session.scopes.is_none() {
            session.scopes = Some(matching::scopes(&session.reads, &self.segments, self.step)?);
        }
        Ok(())
    }

    fn statistics(&self, reads: &Reads) -> lakepin_blocks::Result<Vec<Statistics>> {
        let Some((field, query)) = &self.step.matching.text else { return Ok(Vec::new()) };
        let of_segments = all(self.segments.iter().filter_map(|(_, mounted)| {
            let part = mounted.segment.text(*field)?;
            Some(part.statistics(
                reads,
                mounted.id(),
                query.scored_terms(),
                mounted.mask.as_deref(),
            ))
        }))?;
        let sum = of_segments.into_iter().reduce(|mut sum, more| {
            sum += more;
            sum
        });
        Ok(sum.into_iter().collect())
    }

    /// A node may be asked about other segments in a later step, if their owner has failed since.
    fn session_key(&self) -> lakepin_blocks::ObjectId {
        let indexes: Vec<u32> = self.segments.iter().map(|(index, _)| *index).collect();
        lakepin_blocks::ObjectId::derived((self.step.session, self.version.name.root, indexes))
    }
}
