//! What one node searches together.

use std::sync::Arc;

use lakepin_blocks::{Error, Result};
use lakepin_segment::vector::Request;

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

    /// Whether the query asks about any of its segments.
    pub(crate) fn is_asked(&self) -> bool {
        self.indexes.iter().any(Option::is_some)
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
    /// Where a `member`'s groups start among its own.
    pub(crate) fn first_group(&self, member: &Member) -> u32 {
        member.shard.groups().start - self.tree.groups.of_stripe(self.number).start
    }

    pub(crate) fn check(&self, request: &Request) -> Result<()> {
        let Self { tree, number, members } = self;
        let fits = |Member { shard, indexes, supplements }: &Member| {
            let (all, own) = (tree.groups.of_stripe(*number), shard.groups());
            shard.fits(tree)
                && shard.segments().len() == indexes.len()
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
