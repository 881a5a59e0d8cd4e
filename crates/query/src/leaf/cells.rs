//! Lists the best cells of a node's stripes of the directory, and probes their marks.

use std::borrow::Cow;

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::{Itertools, izip};
use lakepin_blocks::all;
use lakepin_cells::{CellSearch, Member, Stripe};
use lakepin_segment::RowSet;
use lakepin_segment::text::TextQuery;

use super::Searcher;
use super::session::Session;
use crate::calls::reply;
use crate::failure::Result;
use crate::mount::Version;
use crate::protocol::Reply;

/// A search of so many entries takes about a millisecond.
const BRIEF_ENTRIES: u64 = 1_000_000;

impl Searcher {
    /// A report from each of some `copies` of stripes. It is of all segments, or `only` of some.
    pub async fn list_cells(
        &self,
        version: &Version,
        copies: &[u32],
        search: &CellSearch,
        only: Option<&[u32]>,
    ) -> Result<Bytes> {
        let stripes = try_join_all(copies.iter().map(|copy| version.stripe(*copy))).await?;
        let (session, objects) = (Session::new(self), &version.objects);
        let (reads, only) = (&session.reads, only.map(|it| it.iter().copied().collect::<RowSet>()));
        let list = || {
            all(stripes.iter().map(|(stripe, indexes)| {
                let indexes = indexes.iter().map(|it| asked(it, only.as_ref())).collect_vec();
                let members = izip!(&stripe.shards, &indexes, &stripe.supplements);
                let members = members
                    .map(|(shard, indexes, supplements)| Member { shard, indexes, supplements })
                    .collect();
                Stripe { tree: &stripe.tree, number: stripe.number, members }.answer(reads, search)
            }))
        };
        let shards = stripes.iter().flat_map(|(stripe, _)| &stripe.shards);
        let supplements =
            stripes.iter().flat_map(|(stripe, _)| stripe.supplements.iter().flatten());
        let with_sets = shards.clone().map(|it| it.id()).chain(supplements.map(|it| it.id()));
        objects.first_blocks.supply(reads, with_sets);
        let is_brief = shards.map(|shard| u64::from(shard.entries())).sum::<u64>() <= BRIEF_ENTRIES
            && search.filter.as_ref().is_none_or(|filter| filter.lists().is_empty())
            && search.text.as_ref().is_none_or(TextQuery::is_cheap);
        let fetch = async |wave| {
            session.admit(&wave)?;
            objects.fetch_wave(reads, wave, drop).await
        };
        let compute = || self.admission.cores.search(is_brief, || session.timed(list));
        let value = reads.run(compute, fetch).await.inspect_err(|_| objects.note_damage(reads))?;
        Ok(reply(Reply { value, cost: session.take_cost() }))
    }
}

fn asked<'a>(indexes: &'a [Option<u32>], only: Option<&RowSet>) -> Cow<'a, [Option<u32>]> {
    match only {
        Some(only) => indexes.iter().map(|index| index.filter(|it| only.contains(*it))).collect(),
        None => indexes.into(),
    }
}
