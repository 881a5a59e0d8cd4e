//! A table's current index version, read with no node running.

use std::sync::Arc;

use anyhow::Context;
use fastrand::Rng;
use lakepin_blocks::{NoCache, Reads};
use lakepin_lake::Table;
use lakepin_pages::{Fetched, Fetcher, MappedFile, PageMap, Projection};
use lakepin_segment::{Address, Mask, RowMap};
use lakepin_version::{FileEntry, FileList, Index, IndexStore, Root, SegmentEntry};

pub struct Published {
    pub table: Table,
    pub root: Root,
    files: Vec<FileEntry>,
    store: IndexStore,
    fetcher: Fetcher,
}

impl Published {
    /// `None` until a first version is published.
    pub async fn open(index: &Index) -> anyhow::Result<Option<Self>> {
        let Some(entry) = index.current() else { return Ok(None) };
        let (table, store) = (&index.table, index.store.clone());
        let root = store.run(|reads| Root::open(reads, entry.root)).await?;
        let lists = &root.file_lists;
        let files = store
            .run(|reads| lakepin_blocks::all(lists.iter().map(|list| FileList::open(reads, *list))))
            .await?
            .concat();
        let fetcher = Fetcher::new(Arc::new(NoCache));
        Ok(Some(Self { table: table.clone(), root, files, store, fetcher }))
    }

    /// The rows of its data files, deleted ones included.
    pub fn stored_rows(&self) -> u64 {
        self.files.iter().map(|file| file.rows).sum()
    }

    /// Fetches `count` of those rows, drawn from `seed`, each as a query's hit would be, and gives
    /// its file's page map too.
    pub async fn sample(
        &self,
        columns: &Projection,
        count: usize,
        seed: u64,
    ) -> anyhow::Result<Vec<(Fetched, PageMap)>> {
        let (mut rng, rows) = (Rng::with_seed(seed), self.stored_rows());
        let draws = (0..count).filter(|_| rows > 0).map(|_| self.fetch(columns, rng.u64(..rows)));
        futures::future::try_join_all(draws).await
    }

    async fn fetch(
        &self,
        columns: &Projection,
        mut position: u64,
    ) -> anyhow::Result<(Fetched, PageMap)> {
        let holds_it = |file: &&FileEntry| {
            position.checked_sub(file.rows).map(|later| position = later).is_none()
        };
        let file = self.files.iter().find(holds_it).context("no file holds the row")?;
        self.fetch_from(file, columns, position).await
    }

    /// Fetches `count` live rows of a `segment`, drawn from `seed`, or as many as it has.
    pub async fn sample_segment(
        &self,
        segment: &SegmentEntry,
        columns: &Projection,
        count: usize,
        seed: u64,
    ) -> anyhow::Result<Vec<Fetched>> {
        let draw = |reads: &Reads| {
            let mask = segment.mask.map(|mask| Mask::open(reads, mask)).transpose()?;
            let is_live = |row: &u32| mask.as_ref().is_none_or(|it| !it.dead().contains(*row));
            let rows =
                Rng::with_seed(seed).choose_multiple((0..segment.rows).filter(is_live), count);
            RowMap::open(reads, segment.row_map)?.addresses(reads, &rows)
        };
        let fetch = async |address: Address| {
            let file = self.files.iter().find(|file| *file.location == *address.file);
            let file = file.context("no file holds the row")?;
            anyhow::Ok(self.fetch_from(file, columns, address.position).await?.0)
        };
        futures::future::try_join_all(self.store.run(draw).await?.into_iter().map(fetch)).await
    }

    async fn fetch_from(
        &self,
        file: &FileEntry,
        columns: &Projection,
        position: u64,
    ) -> anyhow::Result<(Fetched, PageMap)> {
        let source = self.table.storage.source(&file.location, file.size)?;
        let map = self.store.run(|reads| PageMap::open(reads, file.page_map)).await?;
        let file = MappedFile { source: &source, map: &map, facts: &file.facts };
        Ok((self.fetcher.fetch(file, columns, &[position]).await?, map))
    }
}
