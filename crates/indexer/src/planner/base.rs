//! Finds the published version that is the cheapest start for a snapshot, and works around any of
//! its objects that are damaged.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::SnapshotRef;
use itertools::Itertools;
use lakepin_blocks::{ObjectKind, ObjectRef, Reads};
use lakepin_lake::{Manifest, Table};
use lakepin_version::{
    Definition, FileEntry, FileList, Root, SegmentEntry, VersionEntry, Versions,
};

use super::Planner;
use super::keys::Keys;
use super::transition::Transition;
use super::version::PlannedVersion;
use crate::jobs::Layout;
use crate::machine::Urgency;
use crate::plan::contents::{Contents, Dimensions};
use crate::plan::files::StoredList;
use crate::plan::history::lineage;
use crate::plan::ledger::{Chunk, Ledger};
use crate::plan::shape::Shape;
use crate::work::Batch;
use crate::{Error, Result};

const PARALLEL_READS: usize = 128;

/// What a transition starts from.
#[derive(Clone)]
pub struct Base {
    /// The version, without what is damaged. Its inventory distrusts the files that have lost rows
    /// or their page map.
    pub version: PlannedVersion,
    /// The work that it is made of, if it is not published.
    pub batches: Vec<Arc<Batch>>,
}

/// What a version is wanted for.
#[derive(Clone)]
pub struct Target<'a> {
    /// The table.
    pub table: &'a Table,
    /// The definition.
    pub definition: &'a Definition,
    /// How its rows are read and indexed.
    pub shape: Arc<Shape>,
    /// The snapshot.
    pub snapshot: Option<&'a SnapshotRef>,
    manifests: Vec<Manifest>,
}

impl<'a> Target<'a> {
    /// The version of a `snapshot` of `table`, whose list of manifests is read.
    pub async fn new(
        table: &'a Table,
        definition: &'a Definition,
        shape: Arc<Shape>,
        snapshot: Option<&'a SnapshotRef>,
    ) -> Result<Self> {
        Ok(Self {
            table,
            definition,
            shape,
            snapshot,
            manifests: manifests(table, snapshot).await?,
        })
    }

    /// The version of the head of `table`, under its current schema.
    pub async fn head(table: &'a Table, definition: &'a Definition) -> Result<Self> {
        let shape = Shape::new(table, definition, table.metadata.current_schema())?;
        Self::new(table, definition, shape, table.metadata.current_snapshot()).await
    }

    async fn transition_from(&self, base: &PlannedVersion) -> Result<Transition> {
        Transition::between(&base.contents.inventory, self.table, &self.manifests).await
    }
}

/// The manifests of a snapshot. A table without one has none.
pub async fn manifests(table: &Table, snapshot: Option<&SnapshotRef>) -> Result<Vec<Manifest>> {
    let Some(snapshot) = snapshot else { return Ok(Vec::new()) };
    Ok(table.manifests(snapshot.snapshot_id()).await?)
}

impl Planner {
    /// The start from which the fewest rows must be read to reach `target`. It is the first such of
    /// `at_hand`, the snapshot's own version, a `later` one, and that of the nearest ancestor. If
    /// none can be reused, it is empty.
    pub(super) async fn choose_base(
        &self,
        target: &Target<'_>,
        at_hand: Option<Base>,
        later: Option<VersionEntry>,
        versions: &Versions,
    ) -> Result<Base> {
        let ancestors: Vec<VersionEntry> = lineage(&target.table.metadata, target.snapshot)
            .filter_map(|snapshot| versions.entry(snapshot.snapshot_id()))
            .collect();
        let snapshot_id = target.snapshot.map(|snapshot| snapshot.snapshot_id());
        let own = ancestors.first().copied().filter(|entry| entry.snapshot_id == snapshot_id);
        let nearest = ancestors.iter().copied().find(|entry| Some(*entry) != own);
        let mut best = self.priced(target, at_hand).await?;
        for entry in own.into_iter().chain(later).chain(ancestors).unique() {
            if best.as_ref().is_some_and(|(rows, _)| *rows == 0) {
                break;
            }
            let Some(other) = self.load(entry.root).await? else { continue };
            let other = self.priced(target, Some(other)).await?;
            best = best.into_iter().chain(other).min_by_key(|(rows, _)| *rows);
            let is_sound = best.is_some() && self.site.damaged.borrow().is_empty();
            if ![own, later].contains(&Some(entry)) || (is_sound && nearest == Some(entry)) {
                break;
            }
        }
        for entry in self.site.state().altered_away().collect_vec() {
            if best.is_none() {
                best = self.priced(target, self.load(entry.root).await?).await?;
            }
        }
        if let Some((_, base)) = best {
            return Ok(base);
        }
        let version = PlannedVersion::empty(target.table, target.definition)?;
        Ok(Base { version, batches: Vec::new() })
    }

    /// The rows that must be read to get from `base` to `target`, unless that is of no use.
    async fn priced(&self, target: &Target<'_>, base: Option<Base>) -> Result<Option<(u64, Base)>> {
        let Some(base) = base else { return Ok(None) };
        if !self.can_reuse(&target.shape, &base.version).await? {
            return Ok(None);
        }
        Ok(Some((target.transition_from(&base.version).await?.diff.rows_to_read(), base)))
    }

    /// Takes one transition from `base` to `target`, outside the pipeline.
    pub(super) async fn derive(
        self: &Arc<Self>,
        base: Base,
        target: &Target<'_>,
        urgency: Urgency,
    ) -> Result<Base> {
        let Base { mut version, mut batches } = base;
        let transition = target.transition_from(&version).await?;
        let (table, definition) = (target.table, target.definition);
        let mut root = Root::new(table, definition, target.snapshot.map(|s| s.snapshot_id()))?;
        let shape = target.shape.clone();
        let then = target.snapshot.map(|snapshot| definition.as_of(&table.metadata, snapshot));
        let definition = then.as_deref().unwrap_or(definition);
        root.declared_as_written =
            Some(definition.columns_served(&table.metadata, &root.snapshot_schema, &shape.schema));
        root.defaults =
            Some(definition.defaults_served(&table.metadata, &root.snapshot_schema, &shape.schema));
        let tasks = self.tasks(&shape, urgency, &root, &version.contents);
        let tasks = tasks.for_transition(&transition).await?;
        let prepared = transition.prepare(&version.keys, &version.contents, &tasks).await?;
        let contents = prepared.apply(&version.contents, &tasks).await?;
        version.advance(root, &shape, contents);
        batches.push(tasks.batch);
        Ok(Base { version, batches })
    }

    /// The header of an object, unless it is damaged.
    pub(super) async fn read<T: ObjectKind>(&self, object: ObjectRef) -> Result<Option<T>> {
        match self.site.store.header(object).await {
            Err(error) if error.is_loss() => {
                self.site.note_damage([object.id]);
                Ok(None)
            }
            read => Ok(Some(read?)),
        }
    }

    /// Those of `objects` that are not damaged, each as `parse` makes it, unless it is `at_hand`.
    async fn read_all<H: ObjectKind, T>(
        &self,
        objects: &[ObjectRef],
        at_hand: HashMap<ObjectRef, Arc<T>>,
        parse: fn(ObjectRef, H) -> T,
    ) -> Result<Vec<Arc<T>>> {
        let at_hand = &at_hand;
        let read = |object: ObjectRef| async move {
            if self.site.damaged.borrow().contains(&object.id) {
                return Ok(None);
            }
            if let Some(found) = at_hand.get(&object) {
                return Ok(Some(found.clone()));
            }
            Ok::<_, Error>(self.read(object).await?.map(|header| Arc::new(parse(object, header))))
        };
        let reads = stream::iter(objects.to_vec()).map(read).buffered(PARALLEL_READS);
        Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// A published version, unless its root is damaged. It reads what the nearby version lacks.
    pub(super) async fn load(&self, root: ObjectRef) -> Result<Option<Base>> {
        let Some(root) = self.read::<Root>(root).await? else { return Ok(None) };
        let nearby = self.nearby.lock().clone();
        let lists = nearby.files().lists().iter().map(|list| (list.object, list.clone()));
        let chunks = nearby.ledger().chunks().iter().map(|chunk| (chunk.object, chunk.clone()));
        let (lists, mut chunks) = tokio::try_join!(
            self.read_all(&root.file_lists, lists.collect(), |object, FileList(files)| {
                StoredList { object, entries: files.into_iter().map(Arc::new).collect() }
            }),
            self.read_all(&root.ledger, chunks.collect(), Chunk::new),
        )?;
        let has_all_files =
            lists.len() == root.file_lists.len() && chunks.len() == root.ledger.len();
        // The other chunks might look whole, and be those of an earlier version.
        if chunks.len() < root.ledger.len() {
            chunks.clear();
        }
        let switch = move || nearby.switched_to(lists, Ledger::of(chunks));
        let mut contents = tokio::task::spawn_blocking(switch).await?;
        *self.nearby.lock() = Arc::new(contents.clone());

        let damaged = self.site.damaged.borrow().clone();
        let is_sound = |object: ObjectRef| !damaged.contains(&object.id);
        let is_whole = |entry: &SegmentEntry| entry.objects().all(is_sound);
        contents.segments = root.segments.iter().copied().filter(is_whole).collect();
        contents.runs =
            root.runs.iter().filter(|run| run.objects().all(is_sound)).cloned().collect();
        contents.cells = root.cells.iter().filter(|it| is_sound(it.tree)).cloned().collect();
        for directory in &mut contents.cells {
            directory.levels.retain(|level| level.shards.iter().copied().all(is_sound));
        }
        contents.strays = root.strays.clone();
        contents.dimensions = Dimensions(root.dimensions.clone());
        let mut distrusted = Vec::new();
        if !damaged.is_empty() {
            let unmapped = contents.files().iter().filter(|file| !is_sound(file.page_map));
            distrusted.extend(unmapped.map(|file| file.location.clone()));
        }
        if contents.segments.len() < root.segments.len() || !has_all_files {
            distrusted.extend(self.uncovered(&contents).await?);
        }
        distrusted.into_iter().for_each(|file| contents.inventory.distrust(file));
        let key_runs = root.key_runs.iter().filter(|run| run.iter().copied().all(is_sound));
        let keys = Arc::new(Keys::of(key_runs.cloned().collect()));
        let version = PlannedVersion { root, contents: Arc::new(contents), keys };
        Ok(Some(Base { version, batches: Vec::new() }))
    }

    /// The files of which the segments hold another number of rows than their entries say.
    async fn uncovered(&self, contents: &Contents) -> Result<Vec<Arc<str>>> {
        let count = |entry: SegmentEntry| async move {
            let mut objects = Vec::new();
            for object in Layout::objects(&entry) {
                objects.push((object.id, self.site.get_verified(object).await?));
            }
            let read = move || Layout::read(&Reads::of_objects(objects), &entry).map(Layout::count);
            Ok::<_, Error>(tokio::task::spawn_blocking(read).await??)
        };
        let live = |file: &FileEntry| contents.live_rows_of(&file.location) as i64;
        let mut missing: HashMap<Arc<str>, i64> =
            contents.files().iter().map(|file| (file.location.clone(), live(file))).collect();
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
