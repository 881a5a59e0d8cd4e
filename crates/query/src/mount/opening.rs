//! Opens a version's files, runs and stripes by their indexes in its root.

use std::sync::Arc;

use foldhash::HashSet;
use futures::future::try_join_all;
use lakepin_cells::Shard;
use lakepin_directory::LiveRows;
use lakepin_nearest::SearchedSize;
use lakepin_segment::{Address, RowSet};
use lakepin_version::{Root, RunEntry};

use super::files::find;
use super::runs::MountedRun;
use super::segments::live_rows;
use super::stripes::MountedStripe;
use super::{Files, LowestAddresses, OpenFile, Part, PartKind, Version};
use crate::api::ErrorCode;
use crate::failure::Result;

impl Version {
    /// A data file of the segment at this index in the root. No other location can be read.
    pub async fn file(&self, segment: u32, location: &str) -> Result<Arc<OpenFile>> {
        self.part(PartKind::Segment, segment)?;
        let (segment, own) = (&self.root.segments[segment as usize], &mut None);
        let entry = match segment.files {
            Some(_) => own.insert(Files::of(&self.objects, segment, &[]).await?).get(location),
            None => find(&self.shared_lists, location),
        };
        let unknown =
            || ErrorCode::BadRequest.because(format!("the segment has no data file {location}"));
        OpenFile::mount(&self.objects, entry.ok_or_else(unknown)?).await
    }

    /// How many waves it takes at most to open that file: for its segment's list, and its page map.
    pub fn waves_to_file(&self, segment: u32, location: &str) -> u32 {
        let (mounts, own) = (&self.objects.mounts, &mut None);
        let entry = match self.root.segments.get(segment as usize).and_then(|it| it.files) {
            Some(list) => match mounts.get::<Files>(list.object.id) {
                Some(files) => own.insert(files).get(location),
                None => return 2,
            },
            None => find(&self.shared_lists, location),
        };
        entry.is_some_and(|it| mounts.get::<OpenFile>(OpenFile::mount_key(it)).is_none()).into()
    }

    /// The row maps and masks of the segments at these indexes in the root.
    pub async fn live_rows(&self, indexes: &[u32]) -> Result<Vec<&LiveRows>> {
        let all = self.mount_live_rows(indexes).await?;
        let row_maps = indexes.iter().zip(&all).map(|(index, it)| (*index, &it.row_map)).collect();
        self.check_files_of(row_maps).await?;
        Ok(all)
    }

    async fn mount_live_rows(&self, indexes: &[u32]) -> Result<Vec<&LiveRows>> {
        let known = |index: &u32| self.live_rows.get(*index as usize)?.get().map(|it| &**it);
        if let Some(all) = indexes.iter().map(known).collect() {
            return Ok(all);
        }
        try_join_all(indexes.iter().map(async |&index| {
            self.part(PartKind::Segment, index)?;
            let rows = live_rows(&self.objects, &self.root.segments[index as usize]).await?;
            Ok(&**self.live_rows[index as usize].get_or_init(|| rows))
        }))
        .await
    }

    /// What the owners of `part` hold beside it. A run that ranks by BM25 needs to know which rows of
    /// its segments are live, and where they lie.
    pub fn companions(&self, part: &Part) -> Vec<Part> {
        let Part::Run { body, .. } = part else { return Vec::new() };
        let announced =
            self.root.coming_runs.iter().filter(|it| it.body == *body && it.posting_bytes > 0);
        let announced: HashSet<_> = announced.flat_map(|run| run.segments.iter()).collect();
        let all = (0..).zip(&self.root.segments).take_while(|_| !announced.is_empty());
        let coming =
            all.filter(|(_, it)| announced.contains(&it.segment.id)).map(|(index, _)| index);
        let segments = self.directory.segments_posted_in(body.id).chain(coming);
        let rows = |index: u32| Part::LiveRows {
            run: *body,
            of: self.root.segments[index as usize].clone(),
        };
        segments.filter(|_| !self.root.columns.texts.is_empty()).map(rows).collect()
    }

    /// Whether `part` is of no version yet, but is announced for a later one.
    pub fn announces(&self, part: &Part) -> bool {
        self.root.coming.iter().any(|it| it.merged.segment.id == part.id())
            || self.root.coming_runs.iter().any(|it| it.body.id == part.id())
    }

    /// The run at this index in the root.
    pub fn run_entry(&self, index: u32) -> Result<&RunEntry> {
        self.part(PartKind::Run, index).map(|_| &self.root.runs[index as usize])
    }

    /// The same as its owners hold it.
    pub async fn run(&self, index: u32) -> Result<Arc<MountedRun>> {
        MountedRun::mount(&self.objects, self.run_entry(index)?.outline).await
    }

    /// How many segments lack a run, or a level of a directory of cells that the table calls for.
    pub fn uncovered_segments(&self) -> u32 {
        let Root { segments, columns, dimensions, .. } = &*self.root;
        let rows = segments.iter().map(|entry| u64::from(entry.rows)).sum();
        let (all, whole) = (
            RowSet::all(segments.len() as u32),
            SearchedSize { segments: segments.len() as u32, rows },
        );
        let uncovered = |field: &i32| match self.cells.coverage(*field) {
            Some(coverage) => all.and_not(&coverage.segments),
            None if whole.needs_directory() && dimensions.contains_key(field) => all.clone(),
            None => RowSet::empty(),
        };
        let sets = columns.vectors.iter().map(|column| uncovered(&column.field));
        sets.fold(self.directory.uncovered().clone(), |any, more| any.or(&more)).len()
    }

    /// The stripe of this `copy`, with the index of each segment of each of its shards.
    pub async fn stripe(&self, copy: u32) -> Result<(Arc<MountedStripe>, &[Vec<Option<u32>>])> {
        let Part::Stripe(part) = self.part(PartKind::Stripe, copy)? else {
            return Err(ErrorCode::Internal.because("a stripe is another part").into());
        };
        let stripe = MountedStripe::mount(&self.objects, part).await?;
        let of_shard = |shard: &Arc<Shard>| {
            shard.segments().iter().map(|id| self.cells.index_of.get(id).copied()).collect()
        };
        let indexes = self.cells.indexes[copy as usize]
            .get_or_init(|| stripe.shards.iter().map(of_shard).collect());
        Ok((stripe, indexes))
    }

    /// Takes over what an earlier version knew, and gets the rest from `ask`.
    pub async fn lowest_addresses<F: Future<Output = Result<Vec<(u32, Option<Address>)>>>>(
        &self,
        ask: impl FnOnce(Vec<u32>) -> F,
    ) -> Result<Arc<LowestAddresses>> {
        let find = async {
            let earlier = self.objects.lowest_addresses.lock().clone();
            let lowest = Arc::new(earlier.of_next(&self.root.segments, ask).await?);
            *self.objects.lowest_addresses.lock() = lowest.clone();
            Ok(lowest)
        };
        self.lowest_addresses.get_or_try_init(|| find).await.cloned()
    }

    /// Only what an earlier version knew of them.
    pub async fn known_lowest_addresses(&self) -> Result<Arc<LowestAddresses>> {
        let earlier = self.objects.lowest_addresses.lock().clone();
        Ok(Arc::new(earlier.of_next(&self.root.segments, async |_| Ok(Vec::new())).await?))
    }
}
