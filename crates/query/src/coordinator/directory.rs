//! Asks the directory which segments a query needs.
//!
//! The search runs on the coordinator, which has every run's outline. The few blocks that it needs
//! beyond those come from the runs' owners, and are kept in memory. The directory only saves work, so
//! a query that cannot read it goes on without it.

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Block, Error, Patience, Reads};
use lakepin_directory::Effort;
use lakepin_segment::RowSet;
use lakepin_segment::filter::Predicate;
use lakepin_segment::text::TextQuery;

use super::dispatch::Dispatch;
use crate::failure::{Failure, Result, note_directory_failure};
use crate::mount::PartKind;
use crate::protocol::{Call, Matching};

/// To ask this many segments costs less than to wait for a block of the directory, or for a second
/// round of calls, when nothing is cached.
pub const FEW_SEGMENTS: u32 = 32;

/// One query's searches of the directory.
#[derive(Clone, Copy)]
pub struct DirectoryLookup<'a> {
    pub dispatch: &'a Dispatch<'a>,
    /// The blocks that they have fetched.
    pub reads: &'a Reads,
}

impl DirectoryLookup<'_> {
    /// The segments that may have a row that is `matching`.
    pub async fn segments_matching(self, matching: &Matching) -> RowSet {
        match &matching.among {
            Some(rows) => RowSet::from_sorted(rows.iter().map(|row| row.segment).dedup()),
            None => self.segments_with(matching.filter.as_ref(), matching.required_text()).await,
        }
    }

    /// The segments in which a row may pass `filter` and match `text`.
    pub async fn segments_with(
        self,
        filter: Option<&Predicate>,
        text: Option<&TextQuery>,
    ) -> RowSet {
        let directory = &self.dispatch.version.directory;
        // Few segments are asked sooner than the store is.
        let search = |effort| {
            let may_match = move |it: &_| directory.may_match(it, filter, text, effort);
            self.consult(effort == Effort::Keys, may_match)
        };
        let all = || RowSet::all(self.dispatch.version.root.segments.len() as u32);
        let bounded = search(Effort::Bounds).await.unwrap_or_else(all);
        let effort = match bounded.len() - directory.uncovered().len() {
            0 | 1 => return bounded,
            ..=FEW_SEGMENTS if filter.is_none() => return bounded,
            ..=FEW_SEGMENTS => Effort::Keys,
            _ => Effort::Everything,
        };
        search(effort).await.unwrap_or(bounded)
    }

    /// What `search` finds in the directory, unless a block that it needs cannot be had. It may be
    /// wanted only `if_warm`.
    pub async fn consult<T>(
        self,
        if_warm: bool,
        search: impl Fn(&Reads) -> lakepin_blocks::Result<T>,
    ) -> Option<T> {
        let reads = self.reads;
        let is_light = self.dispatch.rules.is_short;
        loop {
            let attempt = || {
                let patience = Patience::current().until(Some(self.dispatch.deadline.into_std()));
                (patience.watch(|| search(reads)), reads.take_wanted())
            };
            let failure = match self.dispatch.node.compute(is_light, attempt).await {
                (Ok(found), _) => return Some(found),
                (Err(Error::Pending), wanted) => {
                    match self.fetch_from_runs(wanted, if_warm).await {
                        Err(Failure::NotWarm) => return None,
                        Ok(()) => continue,
                        Err(failure) => failure,
                    }
                }
                (Err(Error::Late), _) => return None,
                (Err(error), _) => error.into(),
            };
            note_directory_failure(&failure);
            return None;
        }
    }

    async fn fetch_from_runs(
        self,
        wanted: Vec<(lakepin_blocks::ObjectId, Block)>,
        if_warm: bool,
    ) -> Result<()> {
        let runs = &self.dispatch.version.root.runs;
        let blocks_of = |run: u32| {
            let is_own = move |object| runs[run as usize].bodies().any(|body| body.id == object);
            wanted.iter().filter(move |it| is_own(it.0)).map(move |it| (run, it.0, it.1))
        };
        let asked = (0..runs.len() as u32).filter(|run| blocks_of(*run).next().is_some());
        let call = |runs: &[u32], may_decline| Call::RunBlocks {
            version: self.dispatch.version.name.clone(),
            blocks: runs.iter().flat_map(|run| blocks_of(*run)).collect(),
            may_decline,
            if_warm,
        };
        let (routes, asked) = (self.dispatch.version.placement(PartKind::Run), asked.collect_vec());
        let replies = self
            .dispatch
            .gather_optional::<Vec<Bytes>>("directory", &*routes, &asked, call)
            .await?;
        for (asked, stored) in replies {
            let blocks = asked.iter().flat_map(|run| blocks_of(*run)).collect_vec();
            if !blocks.iter().map(|it| it.2.len as usize).eq(stored.iter().map(Bytes::len)) {
                return Err(Error::corrupt("a peer sent other blocks than it was asked for").into());
            }
            for ((_, body, block), bytes) in blocks.into_iter().zip(stored) {
                self.reads.supply(body, block.offset, bytes);
            }
        }
        Ok(())
    }
}
