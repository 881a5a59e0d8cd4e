//! What a node tells a coordinator that is choosing segments: blocks of its runs, and lowest addresses.

use std::future::ready;

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::{Block, ObjectId, ObjectRef, all};

use super::Searcher;
use super::session::Session;
use crate::api::ErrorCode;
use crate::calls::reply;
use crate::failure::Result;
use crate::mount::Version;
use crate::protocol::{Cost, Reply};

impl Searcher {
    /// The stored bytes of `blocks`, each of the run and the body that it comes with.
    pub async fn read_runs(
        &self,
        version: &Version,
        blocks: &[(u32, ObjectId, Block)],
    ) -> Result<Bytes> {
        let located = |&(run, body, block): &(u32, ObjectId, Block)| {
            let holds = |it: ObjectRef| it.id == body && block.range().end <= it.size();
            if !version.run_entry(run)?.bodies().any(holds) {
                return Err(ErrorCode::BadRequest.because("a block lies beyond its run").into());
            }
            Result::Ok((body, block))
        };
        let (session, objects) = (Session::new(self), &version.objects);
        let reads = &session.reads;
        let runs = blocks.iter().map(|(run, ..)| *run).dedup();
        let runs = try_join_all(runs.map(|run| version.run(run)).collect_vec()).await?;
        runs.iter().for_each(|run| run.supply(reads));
        let blocks: Vec<_> = blocks.iter().map(located).try_collect()?;
        let read = || ready(all(blocks.iter().map(|(body, block)| reads.stored(*body, *block))));
        let fetch = async |wave| {
            session.admit(&wave)?;
            objects.fetch_wave(reads, wave, drop).await
        };
        let value = reads.run(read, fetch).await.inspect_err(|_| objects.note_damage(reads))?;
        Ok(reply(Reply { value, cost: session.take_cost() }))
    }

    /// For each of `segments`, an address that none of its rows lies before.
    pub async fn lowest_addresses(&self, version: &Version, segments: &[u32]) -> Result<Bytes> {
        let segments = version.segments(segments).await?;
        let value = segments.iter().map(|(_, mounted)| mounted.row_map.lowest()).collect_vec();
        Ok(reply(Reply { value, cost: Cost::default() }))
    }
}
