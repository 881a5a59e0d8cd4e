//! Asks the directory which segments a query needs.
//!
//! The search runs on the coordinator, which has every run's outline. The few blocks that it needs
//! beyond those come from the runs' owners, and are kept in memory. A query that cannot read the directory
//! goes on without it, unless its hits depend on which segments it asks. One that finds it late or busy never
//! does, since asking every segment instead would slow all the others.

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Block, Error, Patience, Reads};
use lakepin_directory::Effort;
use lakepin_segment::RowSet;
use lakepin_segment::filter::Predicate;
use lakepin_segment::text::TextQuery;

use super::dispatch::Dispatch;
use crate::admission::meter;
use crate::failure::{Failure, Result, bypass_directory};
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
    pub async fn segments_matching(self, matching: &Matching) -> Result<RowSet> {
        match &matching.among {
            Some(rows) => Ok(RowSet::from_sorted(rows.iter().map(|row| row.segment).dedup())),
            None => self.segments_with(matching.filter.as_ref(), matching.required_text()).await,
        }
    }

    /// The segments in which a row may pass `filter` and match `text`.
    pub async fn segments_with(
        self,
        filter: Option<&Predicate>,
        text: Option<&TextQuery>,
    ) -> Result<RowSet> {
        match self.named_by(filter) {
            Some(named) if named.len() <= FEW_SEGMENTS => Ok(named),
            Some(named) => Ok(self.listed_with(filter, text).await?.and(&named)),
            None => self.listed_with(filter, text).await,
        }
    }

    /// The segments to which `filter` is confined, if it is.
    fn named_by(self, filter: Option<&Predicate>) -> Option<RowSet> {
        let (ids, entries) = (filter?.segments()?, (0..).zip(&self.dispatch.version.root.segments));
        let is_named = |(_, entry): &(u32, &lakepin_version::SegmentEntry)| {
            ids.binary_search(&entry.parts_id()).is_ok()
        };
        Some(RowSet::from_sorted(entries.filter(is_named).map(|(index, _)| index)))
    }

    async fn listed_with(
        self,
        filter: Option<&Predicate>,
        text: Option<&TextQuery>,
    ) -> Result<RowSet> {
        let directory = &self.dispatch.version.directory;
        // Few segments are asked sooner than the store is.
        let search = |effort| {
            let may_match = move |it: &_| directory.may_match(it, filter, text, effort);
            self.consult(effort == Effort::Keys, may_match)
        };
        let bounded = search(Effort::Bounds).await?.unwrap_or_else(|| self.all_segments());
        let effort = match bounded.len() - directory.uncovered().len() {
            0 | 1 => return Ok(bounded),
            ..=FEW_SEGMENTS if filter.is_none() => return Ok(bounded),
            ..=FEW_SEGMENTS => Effort::Keys,
            _ => Effort::Everything,
        };
        Ok(search(effort).await?.unwrap_or(bounded))
    }

    /// The same for an approximate search, which chooses its way by the segments that it is given. So these
    /// follow from the version alone, whatever is cached or can be read.
    pub async fn steady_segments(
        self,
        filter: Option<&Predicate>,
        text: Option<&TextQuery>,
    ) -> Result<RowSet> {
        if filter.is_none() && text.is_none() {
            return Ok(self.all_segments());
        }
        if let Some(named) = self.named_by(filter) {
            return Ok(named);
        }
        let version = self.dispatch.version;
        let found = async {
            let reopened = version.reopen_directory().await?;
            let directory = reopened.as_ref().unwrap_or(&version.directory);
            let search = |effort| {
                self.search(false, move |it| directory.may_match(it, filter, text, effort))
            };
            let bounded = search(Effort::Bounds).await?;
            match bounded.len() - directory.uncovered().len() {
                ..=FEW_SEGMENTS => Ok(bounded),
                _ => search(Effort::Everything).await,
            }
        };
        found.await.or_else(|it| self.dispatch.skip_directory(it).map(|()| self.all_segments()))
    }

    fn all_segments(self) -> RowSet {
        RowSet::all(self.dispatch.version.root.segments.len() as u32)
    }

    /// What `search` finds in the directory, unless a block that it needs cannot be had. It may be
    /// wanted only `if_warm`.
    pub async fn consult<T>(
        self,
        if_warm: bool,
        search: impl Fn(&Reads) -> lakepin_blocks::Result<T>,
    ) -> Result<Option<T>> {
        match self.search(if_warm, search).await {
            Ok(found) => Ok(Some(found)),
            Err(Failure::NotWarm) => Ok(None),
            Err(failure) => bypass_directory(failure).map(|()| None),
        }
    }

    async fn search<T>(
        self,
        if_warm: bool,
        search: impl Fn(&Reads) -> lakepin_blocks::Result<T>,
    ) -> Result<T> {
        let reads = self.reads;
        let is_light = self.dispatch.rules.is_short;
        loop {
            let attempt = || {
                let patience = Patience::current().until(Some(self.dispatch.deadline.into_std()));
                (patience.watch(|| search(reads)), reads.take_wanted())
            };
            match self.dispatch.node.compute(is_light, attempt).await {
                (Err(Error::Pending), wanted) => self.fetch_from_runs(wanted, if_warm).await?,
                (Err(_), _) if meter::has_outgrown() => return Err(Failure::Outgrown),
                (found, _) => return Ok(found?),
            }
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
        let replies =
            self.dispatch.gather_light::<Vec<Bytes>>("directory", &*routes, &asked, call).await?;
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
