//! What one node searches together.

use std::sync::Arc;

use lakepin_blocks::{Error, Reads, Result, all};
use lakepin_nearest::{Listing, OfMarks, Report};
use lakepin_segment::vector::Request;

use crate::matching::{CellSearch, Matches};
use crate::meter::{Meter, Stage};
use crate::scan::Scan;
use crate::shard::Shard;
use crate::supplement::ShardSupplement;
use crate::tree::Tree;

/// A shard, as one query sees it.
pub struct Member<'a> {
    /// The shard.
    pub shard: &'a Shard,
    /// By its number for a segment: the index in the version, if the query asks about that segment.
    pub indexes: &'a [Option<u32>],
    /// Its supplements, oldest first.
    pub supplements: &'a [Arc<ShardSupplement>],
}

impl<'a> Member<'a> {
    /// A shard that has no supplements.
    pub fn new(shard: &'a Shard, indexes: &'a [Option<u32>]) -> Self {
        Self { shard, indexes, supplements: &[] }
    }
}

/// What one node searches together.
pub struct Stripe<'a> {
    /// The tree.
    pub tree: &'a Tree,
    /// Which of its stripes this is.
    pub number: u32,
    /// The shards of that stripe.
    pub members: Vec<Member<'a>>,
}

impl Stripe<'_> {
    /// Answers the inquiry of a `search`. Takes one wave at most.
    pub fn answer(&self, reads: &Reads, search: &CellSearch) -> Result<Report> {
        let CellSearch { request, inquiry, .. } = search;
        self.check(request)?;
        let (matches, mut report) = (self.matches(reads, search)?, Report::default());
        if inquiry.cells > 0 {
            report.listing = Some(Scan::new(self, search, &matches, &mut ()).list());
        }
        match &inquiry.marks {
            Some(OfMarks::Bearings { background }) => {
                report.bearings =
                    self.bearings(&request.rotated(), background.as_deref(), &matches);
            }
            Some(OfMarks::Probes(probes)) => {
                report.probed = self.probe(request, &matches, probes)?
            }
            None => {}
        }
        Ok(report)
    }

    /// Lists the best cells that may match. Takes one wave at most.
    pub fn list(&self, reads: &Reads, search: &CellSearch) -> Result<Listing> {
        self.list_metered(reads, search, &mut ())
    }

    /// The same, of which a `meter` hears.
    pub fn list_metered(
        &self,
        reads: &Reads,
        search: &CellSearch,
        meter: &mut dyn Meter,
    ) -> Result<Listing> {
        let matches = self.matches(reads, search)?;
        let bytes = || matches.iter().map(|it| it.work_bytes).sum();
        meter.lap(Stage::Sets, &|| (bytes(), 0));
        self.check(&search.request)?;
        Ok(Scan::new(self, search, &matches, meter).list())
    }

    /// Each member's entries that may match. Takes one wave at most.
    fn matches(&self, reads: &Reads, search: &CellSearch) -> Result<Vec<Matches>> {
        let cell_rows = self.tree.habits.cell_rows;
        all(self
            .members
            .iter()
            .map(|it| it.shard.matches(reads, search, (it.indexes, it.supplements), cell_rows)))
    }

    /// Where a `member`'s groups start among its own.
    pub(crate) fn first_group(&self, member: &Member) -> u32 {
        member.shard.groups().start - self.tree.groups.of_stripe(self.number).start
    }

    pub(crate) fn check(&self, request: &Request) -> Result<()> {
        let Self { tree, number, members } = self;
        let fits = |Member { shard, indexes, supplements }: &Member| {
            let (all, own) = (tree.groups.of_stripe(*number), shard.groups());
            (shard.header.width, shard.segments().len()) == (tree.space.width(), indexes.len())
                && (shard.entries() == 0 || shard.layers()[0].signs == tree.space.head())
                && supplements.iter().all(|it| it.shard() == shard.id)
                && all.start <= own.start
                && own.end <= all.end
        };
        let is_whole = *number < tree.stripes && members.iter().all(fits);
        match is_whole && request.query.values.len() == tree.dimensions {
            true => Ok(()),
            false => Err(Error::corrupt("a stripe's shards or its query do not fit its tree")),
        }
    }
}
