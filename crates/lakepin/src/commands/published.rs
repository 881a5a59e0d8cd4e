//! A table's current index version, read with no node running.

use std::sync::Arc;

use anyhow::Context;
use fastrand::Rng;
use itertools::Itertools;
use lakepin_blocks::{NoCache, Reads, all};
use lakepin_lake::Table;
use lakepin_pages::{Fetched, Fetcher, MappedFile, PageMap, Projection};
use lakepin_segment::{Address, Mask, RowMap};
use lakepin_version::{FileEntry, FileList, Index, IndexStore, Root, SegmentEntry};

pub struct Published {
    pub table: Table,
    pub root: Root,

    store: IndexStore,
    fetcher: Fetcher,
}

impl Published {
    /// `None` until a first version is published.
    pub async fn open(index: &Index) -> anyhow::Result<Option<Self>> {
        let Some(entry) = index.current() else { return Ok(None) };
        let (table, store) = (&index.table, index.store.clone());
        let root = store.run(|reads| Root::open(reads, entry.root)).await?;
        let fetcher = Fetcher::new(Arc::new(NoCache));
        Ok(Some(Self { table: table.clone(), root, store, fetcher }))
    }

    /// Fetches `count` live rows, drawn from `seed`, each as a query's hit would be, and gives its
    /// file's page map too.
    pub async fn sample(
        &self,
        columns: &Projection,
        count: usize,
        seed: u64,
    ) -> anyhow::Result<Vec<(Fetched, PageMap)>> {
        let (mut rng, rows) = (Rng::with_seed(seed), self.root.live_rows());
        let draw = |_| {
            let mut row = rng.u64(..rows.max(1));
            self.root
                .segments
                .iter()
                .find(|it| row.checked_sub(it.live.into()).map(|later| row = later).is_none())
        };
        let counts = (0..count).filter_map(draw).counts().into_iter();
        let samples =
            counts.map(|(segment, count)| self.sample_with_maps(segment, columns, count, seed));
        Ok(futures::future::try_join_all(samples).await?.into_iter().flatten().collect())
    }

    /// Fetches `count` live rows of a `segment`, drawn from `seed`, or as many as it has.
    pub async fn sample_segment(
        &self,
        segment: &SegmentEntry,
        columns: &Projection,
        count: usize,
        seed: u64,
    ) -> anyhow::Result<Vec<Fetched>> {
        let sample = self.sample_with_maps(segment, columns, count, seed).await?;
        Ok(sample.into_iter().map(|(row, _)| row).collect())
    }

    async fn sample_with_maps(
        &self,
        segment: &SegmentEntry,
        columns: &Projection,
        count: usize,
        seed: u64,
    ) -> anyhow::Result<Vec<(Fetched, PageMap)>> {
        let lists = || segment.files.iter().map(|it| &it.object).chain(&self.root.shared_lists);
        let read = |reads: &Reads| all(lists().map(|list| FileList::open(reads, *list)));
        let files = self.store.run(read).await?.concat();
        let draw = |reads: &Reads| {
            let mask = segment.mask.map(|mask| Mask::open(reads, mask)).transpose()?;
            let is_live = |row: &u32| mask.as_ref().is_none_or(|it| !it.dead().contains(*row));
            let rows =
                Rng::with_seed(seed).choose_multiple((0..segment.rows).filter(is_live), count);
            RowMap::open(reads, segment.row_map)?.addresses(reads, &rows)
        };
        let fetch = async |address: Address| {
            let file = files.iter().find(|it| it.file.location == address.file);
            let file = file.context("no file holds the row")?;
            self.fetch_from(file, columns, address.position).await
        };
        futures::future::try_join_all(self.store.run(draw).await?.into_iter().map(fetch)).await
    }

    async fn fetch_from(
        &self,
        FileEntry { file, page_map }: &FileEntry,
        columns: &Projection,
        position: u64,
    ) -> anyhow::Result<(Fetched, PageMap)> {
        let source = self.table.storage.source(&file.location, file.size)?;
        let map = self.store.run(|reads| page_map.open(reads)).await?;
        let file = MappedFile { source: &source, map: &map, facts: &file.facts };
        Ok((self.fetcher.fetch(file, columns, &[position]).await?, map))
    }
}
