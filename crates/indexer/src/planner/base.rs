//! Finds the published version that is the cheapest start for a snapshot, and works around any of
//! its objects that are damaged.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::SnapshotRef;
use itertools::Itertools;
use lakepin_blocks::{ObjectRef, Reads};
use lakepin_lake::{LiveFile, Table};
use lakepin_version::{Definition, Entry, FileEntry, Root, SegmentEntry, Versions};
use serde::de::DeserializeOwned;

use super::Planner;
use super::step::Step;
use super::version::{StoredList, Version};
use crate::Result;
use crate::jobs::Layout;
use crate::machine::Urgency;
use crate::plan::contents::{Contents, Dimensions};
use crate::plan::diff::Inventory;
use crate::plan::history::lineage;
use crate::plan::shape::Shape;
use crate::work::Batch;

const PARALLEL_READS: usize = 32;

/// What a step starts from.
#[derive(Clone)]
pub struct Base {
    /// The version, without what is damaged.
    pub version: Version,
    /// Its files, of which those that have lost rows or their page map are distrusted.
    pub inventory: Inventory,
    /// The work that it is made of, if it is not published.
    pub batches: Vec<Arc<Batch>>,
}

/// What a version is wanted for.
pub struct Target<'a> {
    /// The table.
    pub table: &'a Table,
    /// The definition.
    pub definition: &'a Definition,
    /// How its rows are read and indexed.
    pub shape: Arc<Shape>,
    /// The snapshot.
    pub snapshot: Option<&'a SnapshotRef>,
    /// Its data files.
    pub files: &'a [LiveFile],
}

impl Planner {
    /// The start from which the fewest rows must be read to reach `target`. It is the first such of
    /// `at_hand`, the snapshot's own version, a `later` one, and that of the nearest ancestor. If
    /// none can be reused, it is empty.
    pub(super) async fn choose_base(
        &self,
        target: &Target<'_>,
        at_hand: Option<Base>,
        later: Option<Entry>,
        versions: &Versions,
    ) -> Result<Base> {
        let priced = |base: Base| {
            let is_usable = target.shape.can_reuse(&base.version.root);
            is_usable.then(|| (base.inventory.diff(target.files).rows_to_read(), base))
        };
        let ancestors: Vec<Entry> = lineage(&target.table.metadata, target.snapshot)
            .filter_map(|snapshot| versions.entry(snapshot.snapshot_id()))
            .collect();
        let snapshot_id = target.snapshot.map(|snapshot| snapshot.snapshot_id());
        let own = ancestors.first().copied().filter(|entry| entry.snapshot_id == snapshot_id);
        let nearest = ancestors.iter().copied().find(|entry| Some(*entry) != own);
        let mut best = at_hand.and_then(priced);
        for entry in own.into_iter().chain(later).chain(ancestors).unique() {
            if best.as_ref().is_some_and(|(rows, _)| *rows == 0) {
                break;
            }
            let Some(other) = self.load(entry.root).await? else { continue };
            best = best.into_iter().chain(priced(other)).min_by_key(|(rows, _)| *rows);
            let is_sound = best.is_some() && self.site.damaged.borrow().is_empty();
            if ![own, later].contains(&Some(entry)) || (is_sound && nearest == Some(entry)) {
                break;
            }
        }
        if let Some((_, base)) = best {
            return Ok(base);
        }
        let version = Version::empty(target.table, target.definition)?;
        Ok(Base { version, inventory: Inventory::default(), batches: Vec::new() })
    }

    /// Takes one step from `base` to `target`, outside the pipeline.
    pub(super) async fn derive(
        self: &Arc<Self>,
        base: Base,
        target: &Target<'_>,
        urgency: Urgency,
    ) -> Result<Base> {
        let Base { mut version, inventory, mut batches } = base;
        let (step, inventory) = Step::between(&inventory, target.files)?;
        let root =
            Root::new(target.table, target.definition, target.snapshot.map(|s| s.snapshot_id()))?;
        let tasks = self.tasks(&target.shape, urgency, &root, &version.contents);
        let tasks = tasks.for_step(&step, target.files).await?;
        let contents = step.prepare(&tasks).await?.apply(&version.contents, &tasks).await?;
        version.advance(root, &target.shape, contents);
        batches.push(tasks.batch);
        Ok(Base { version, inventory, batches })
    }

    /// A root or a file list, unless it is damaged.
    pub(super) async fn read<T: DeserializeOwned>(&self, object: ObjectRef) -> Result<Option<T>> {
        match self.site.store.header(object).await {
            Err(error) if error.is_loss() => {
                self.site.note_damage([object.id]);
                Ok(None)
            }
            read => Ok(Some(read?)),
        }
    }

    async fn load(&self, root: ObjectRef) -> Result<Option<Base>> {
        let Some(root) = self.read::<Root>(root).await? else { return Ok(None) };
        let read_list = |object| async move {
            let entries = self.read::<Vec<Arc<FileEntry>>>(object).await?;
            Ok::<_, crate::Error>(entries.map(|entries| Arc::new(StoredList { object, entries })))
        };
        let lists = stream::iter(root.file_lists.clone()).map(read_list).buffered(PARALLEL_READS);
        let lists: Vec<Option<_>> = lists.try_collect().await?;
        let damaged = self.site.damaged.borrow().clone();
        let lists = lists.into_iter().flatten().filter(|list| !damaged.contains(&list.object.id));
        let lists = lists.collect_vec();

        let is_whole = |entry: &SegmentEntry| entry.objects().all(|one| !damaged.contains(&one.id));
        let entries = lists.iter().flat_map(|list| &list.entries);
        let contents = Contents {
            segments: root.segments.iter().copied().filter(is_whole).collect(),
            files: entries.map(|entry| (entry.location.clone(), entry.clone())).collect(),
            dimensions: Dimensions(root.dimensions.clone()),
        };
        let mut inventory = contents.inventory();
        let unmapped = contents.files.values().filter(|file| damaged.contains(&file.page_map.id));
        unmapped.for_each(|file| inventory.distrust(file.location.clone()));
        if contents.segments.len() < root.segments.len() || lists.len() < root.file_lists.len() {
            self.uncovered(&contents).await?.into_iter().for_each(|file| inventory.distrust(file));
        }
        let version = Version { root, contents: Arc::new(contents), lists };
        Ok(Some(Base { version, inventory, batches: Vec::new() }))
    }

    /// The files of which the segments hold another number of rows than their entries say.
    async fn uncovered(&self, contents: &Contents) -> Result<Vec<Arc<str>>> {
        let count = |entry: SegmentEntry| async move {
            let mut objects = Vec::new();
            for object in Layout::objects(&entry) {
                objects.push((object.id, self.site.get_verified(object).await?));
            }
            let read = move || Layout::read(&Reads::of_objects(objects), &entry).map(Layout::count);
            Ok::<_, crate::Error>(tokio::task::spawn_blocking(read).await??)
        };
        let mut missing: HashMap<Arc<str>, i64> =
            contents.files.values().map(|file| (file.location.clone(), file.live as i64)).collect();
        let largest = contents.segments.iter().map(Layout::cost);
        let counts = stream::iter(contents.segments.clone()).map(count);
        let mut counts = std::pin::pin!(counts.buffer_unordered(Layout::ahead(largest)));
        while let Some(counts) = counts.try_next().await? {
            for (file, rows) in counts {
                *missing.entry(file).or_default() -= rows as i64;
            }
        }
        Ok(missing.into_iter().filter(|(_, rows)| *rows != 0).map(|(file, _)| file).collect())
    }
}
