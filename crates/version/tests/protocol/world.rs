//! One table in a catalog that checks requirements as a REST catalog does, its bucket, and the
//! engines that write to it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use futures::FutureExt;
use iceberg::spec::*;
use iceberg::{TableCreation, TableRequirement, TableUpdate};
use lakepin_lake::{Error, Result, TableName};
use lakepin_segment::vector::Metric;
use lakepin_version::{DropOptions, IndexSpec};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::time::Instant;

pub const BUCKET: &str = "lake";
/// What a clone adds to the count of commits, so that its metadata files get names of their own.
pub const CLONE_COMMITS: usize = 100_000;

/// A drop and a purge with every safeguard waived that a user can waive.
pub const DROP: DropOptions = DropOptions { purges: false, ..PURGE };
pub const PURGE: DropOptions = DropOptions {
    purges: true,
    needs_no_witness: true,
    forces: true,
    names_location: false,
    removes_guard: true,
};

pub fn name() -> TableName {
    "robots.frames".parse().unwrap()
}

pub fn spec(filters: &[&str]) -> IndexSpec {
    IndexSpec {
        vectors: vec![("embedding".into(), Metric::Cosine)],
        filters: filters.iter().map(|&name| name.into()).collect(),
        ..IndexSpec::default()
    }
}

pub fn now<T>(ready: impl Future<Output = T>) -> T {
    tokio::task::unconstrained(ready).now_or_never().expect("nothing here waits")
}

pub fn path_of(location: &str) -> Path {
    Path::parse(location.strip_prefix("s3://lake/").unwrap()).unwrap()
}

#[derive(Clone)]
pub struct World {
    pub bucket: Arc<InMemory>,
    /// The index's files in the order of their writing, since their random names must not decide
    /// the order of a listing.
    pub written: Arc<Mutex<Vec<Path>>>,
    /// When each was last written, so that leases lapse by the virtual clock.
    pub written_at: Arc<Mutex<HashMap<Path, Instant>>>,
    pub lake: Arc<Mutex<Lake>>,
    /// What loads show instead while the catalog lags. Commits still go to the lake.
    pub replica: Arc<Mutex<Option<Lake>>>,
}

/// What the catalog does with lakepin's commits.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    Willing,
    /// They all lose their races with writers, but for those of an operator.
    Crowded,
    RefusesTags,
    DropsTags,
    ReadOnly,
}

#[derive(Clone)]
pub struct Lake {
    pub manner: Manner,
    /// Until then all of lakepin's commits fail, as in an outage.
    pub failing_until: Instant,
    /// The snapshots that replaced all of their parent's files.
    pub rewrites: HashSet<i64>,
    /// When each snapshot last ceased to be the head.
    pub left_head_at: HashMap<i64, Instant>,
    pub metadata: TableMetadata,
    pub json: Bytes,
    pub commits: usize,
    /// The commit that wrote the metadata.
    file: usize,
    /// If set, a commit's time is this plus its number, so that no two have the same.
    pub epoch_ms: Option<i64>,
    /// The number of commits when a backup was last restored.
    pub restored_at: usize,
    /// The commit that last removed our tags.
    pub untagged_at: usize,
    /// The last commit that a process had loaded when it sent the write that has landed last.
    pub writer_had_seen: usize,
    /// Every snapshot that there ever was.
    pub parent_of: HashMap<i64, Option<i64>>,
}

impl Lake {
    pub fn location(&self) -> String {
        format!("s3://lake/robots/frames/metadata/{}.metadata.json", self.file)
    }

    pub fn ancestry(&self, id: Option<i64>) -> Vec<i64> {
        std::iter::successors(id, |id| self.parent_of[id]).collect()
    }

    /// Whether `keeper` has every data file of `id`.
    pub fn has_files_of(&self, keeper: i64, id: i64) -> bool {
        let base = |id: &i64| self.parent_of[id].filter(|_| !self.rewrites.contains(id));
        std::iter::successors(Some(keeper), base).any(|ancestor| ancestor == id)
    }

    pub fn main(&self) -> Vec<i64> {
        self.ancestry(self.metadata.current_snapshot_id())
    }

    pub fn refs(&self) -> HashMap<String, SnapshotReference> {
        #[derive(serde::Deserialize)]
        struct Refs {
            #[serde(default)]
            refs: HashMap<String, SnapshotReference>,
        }
        serde_json::from_slice::<Refs>(&self.json).unwrap().refs
    }
}

impl World {
    /// `metadata_files` is how many earlier ones the table remembers.
    pub fn new(metadata_files: usize) -> Self {
        let float = NestedField::list_element(5, PrimitiveType::Float.into(), false);
        let fields = [
            NestedField::optional(1, "id", PrimitiveType::Long.into()),
            NestedField::optional(2, "notes", PrimitiveType::String.into()),
            NestedField::optional(3, "a.b", PrimitiveType::Int.into()),
            NestedField::optional(4, "embedding", Type::List(ListType::new(float.into()))),
        ];
        let creation = TableCreation::builder()
            .name("frames".into())
            .location("s3://lake/robots/frames".into())
            .schema(Schema::builder().with_fields(fields.map(Arc::new)).build().unwrap())
            .properties([(
                "write.metadata.previous-versions-max".into(),
                metadata_files.to_string(),
            )])
            .build();
        let metadata =
            TableMetadataBuilder::from_table_creation(creation).unwrap().build().unwrap().metadata;
        let json = serde_json::to_vec(&metadata).unwrap().into();
        let (rewrites, left_head_at, commits, parent_of) = Default::default();
        let manner = Manner::Willing;
        let (untagged_at, writer_had_seen) = (0, 0);
        let lake = Lake {
            manner,
            failing_until: Instant::now(),
            untagged_at,
            writer_had_seen,
            rewrites,
            left_head_at,
            metadata,
            json,
            commits,
            file: 0,
            epoch_ms: None,
            restored_at: 0,
            parent_of,
        };
        let (bucket, written, written_at, replica) = Default::default();
        Self { bucket, written, written_at, replica, lake: Arc::new(Mutex::new(lake)) }
    }

    /// A clone of the catalog, over the same bucket.
    pub fn with_cloned_catalog(&self) -> Self {
        let mut lake = self.lake.lock().clone();
        lake.commits += CLONE_COMMITS;
        lake.epoch_ms = lake.epoch_ms.map(|epoch_ms| epoch_ms - 99_000);
        Self { lake: Arc::new(Mutex::new(lake)), ..self.without_lag() }
    }

    /// Dates the next commit by the wall clock, by which planners date their takeovers.
    pub fn set_clock(&self) {
        let now_ms = || UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
        let mut lake = self.lake.lock();
        let latest_ms = lake.metadata.last_updated_ms().max(now_ms());
        while now_ms() <= latest_ms {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        lake.epoch_ms = Some(now_ms() - lake.commits as i64);
    }

    /// Has loads show the table as it is now, until [`Self::catch_up`].
    pub fn lag(&self) {
        *self.replica.lock() = Some(self.lake.lock().clone());
    }

    pub fn catch_up(&self) {
        *self.replica.lock() = None;
    }

    pub fn without_lag(&self) -> Self {
        Self { replica: Arc::default(), ..self.clone() }
    }

    /// Points the catalog at the metadata file of `backup` again.
    pub fn restore_backup(&self, backup: &Lake) {
        let mut lake = self.lake.lock();
        (lake.metadata, lake.json, lake.file) =
            (backup.metadata.clone(), backup.json.clone(), backup.file);
        lake.commits += 1;
        lake.restored_at = lake.commits;
    }

    pub fn apply(
        &self,
        requirements: &[TableRequirement],
        updates: Vec<TableUpdate>,
    ) -> Result<()> {
        let mut lake = self.lake.lock();
        let conflict = |error: iceberg::Error| Error::Conflict(error.to_string());
        requirements.iter().try_for_each(|r| r.check(Some(&lake.metadata))).map_err(conflict)?;
        let adds_snapshot = updates.iter().any(|it| matches!(it, TableUpdate::AddSnapshot { .. }));
        let builder = lake.metadata.clone().into_builder(Some(lake.location()));
        let builder =
            updates.into_iter().try_fold(builder, |builder, update| update.apply(builder));
        let head = lake.metadata.current_snapshot_id();
        lake.metadata = builder.and_then(|builder| builder.build()).map_err(conflict)?.metadata;
        now(self.bucket.put(&path_of(&lake.location()), lake.json.clone().into())).unwrap();
        lake.commits += 1;
        lake.file = lake.commits;
        if let Some(epoch_ms) = lake.epoch_ms {
            let mut json = serde_json::to_value(&lake.metadata).unwrap();
            let at = serde_json::Value::from(epoch_ms + lake.commits as i64);
            // The library dates a rollback by the wall clock, and refuses a file that is a minute older.
            let has_another_head =
                lake.metadata.current_snapshot_id().is_some_and(|it| head != Some(it));
            let is_by_wall_clock = has_another_head && !adds_snapshot;
            let log = json.get_mut("snapshot-log").and_then(|log| log.as_array_mut());
            if let Some(entry) = log.and_then(|log| log.last_mut()).filter(|_| is_by_wall_clock) {
                entry["timestamp-ms"] = at.clone();
            }
            json["last-updated-ms"] = at;
            lake.metadata = serde_json::from_value(json).unwrap();
        }
        lake.json = serde_json::to_vec(&lake.metadata).unwrap().into();
        let left = head.filter(|_| head != lake.metadata.current_snapshot_id());
        lake.left_head_at.extend(left.map(|id| (id, Instant::now())));
        Ok(())
    }

    pub fn append(&self) -> i64 {
        self.append_to(MAIN_BRANCH)
    }

    /// A new branch starts at the head of `main`.
    pub fn append_to(&self, branch: &str) -> i64 {
        self.add_snapshot(Some(branch), Operation::Append, None)
    }

    /// Replaces every data file, as a compaction does.
    pub fn rewrite(&self) -> i64 {
        self.add_snapshot(Some(MAIN_BRANCH), Operation::Replace, None)
    }

    pub fn cherry_pick(&self, source: i64) -> i64 {
        let source = ("source-snapshot-id".into(), source.to_string());
        self.add_snapshot(Some(MAIN_BRANCH), Operation::Append, Some(source))
    }

    /// Adds a child of the head that no ref names, as write-audit-publish does.
    pub fn stage(&self) -> i64 {
        self.add_snapshot(None, Operation::Append, Some(("wap.id".into(), "audit".into())))
    }

    fn add_snapshot(
        &self,
        branch: Option<&str>,
        operation: Operation,
        note: Option<(String, String)>,
    ) -> i64 {
        let mut lake = self.lake.lock();
        let parent = branch
            .and_then(|branch| lake.metadata.snapshot_for_ref(branch))
            .or(lake.metadata.current_snapshot());
        let parent = parent.map(|parent| parent.snapshot_id());
        let sequence_number = lake.metadata.next_sequence_number();
        // In no order, as real ids are, and none is also a clone's.
        let clones = (lake.commits / CLONE_COMMITS) as i64;
        let id = (lake.parent_of.len() as i64 + 1) * 7919 % 10007 + clones * 10007;
        lake.rewrites.extend((operation != Operation::Append).then_some(id));
        let snapshot = Snapshot::builder()
            .with_snapshot_id(id)
            .with_parent_snapshot_id(parent)
            .with_sequence_number(sequence_number)
            .with_timestamp_ms(lake.metadata.last_updated_ms())
            .with_manifest_list("unread")
            .with_summary(Summary { operation, additional_properties: HashMap::from_iter(note) })
            .with_schema_id(lake.metadata.current_schema_id())
            .build();
        lake.parent_of.insert(id, parent);
        drop(lake);
        let mut updates = vec![TableUpdate::AddSnapshot { snapshot }];
        updates.extend(branch.map(|branch| branch_at(branch, id)));
        self.apply(&[], updates).unwrap();
        id
    }

    pub fn move_main(&self, id: i64) {
        self.apply(&[], vec![branch_at(MAIN_BRANCH, id)]).unwrap();
    }

    pub fn tag(&self, name: &str, id: i64) {
        let reference = SnapshotReference::new(id, SnapshotRetention::Tag { max_ref_age_ms: None });
        self.apply(&[], vec![TableUpdate::SetSnapshotRef { ref_name: name.into(), reference }])
            .unwrap();
    }

    pub fn remove_refs(&self, chosen: impl Fn(&str) -> bool) {
        let names = self.lake.lock().refs().into_keys().filter(|name| chosen(name));
        let removals = names.map(|ref_name| TableUpdate::RemoveSnapshotRef { ref_name }).collect();
        self.apply(&[], removals).unwrap();
    }

    /// Expires every snapshot that no ref points at.
    pub fn expire(&self) {
        let lake = self.lake.lock();
        let refs = lake.refs();
        let ids = lake.metadata.snapshots().map(|snapshot| snapshot.snapshot_id());
        let snapshot_ids =
            ids.filter(|&id| refs.values().all(|found| found.snapshot_id != id)).collect();
        drop(lake);
        self.apply(&[], vec![TableUpdate::RemoveSnapshots { snapshot_ids }]).unwrap();
        if self.lake.lock().commits.is_multiple_of(2) {
            self.forget_expired_parents();
        }
    }

    /// As PyIceberg's expiry does, and Java's does not.
    pub fn forget_expired_parents(&self) {
        let mut lake = self.lake.lock();
        let mut json: serde_json::Value = serde_json::from_slice(&lake.json).unwrap();
        for snapshot in json["snapshots"].as_array_mut().into_iter().flatten() {
            let parent = snapshot["parent-snapshot-id"].as_i64();
            if parent.is_some_and(|id| lake.metadata.snapshot_by_id(id).is_none()) {
                snapshot["parent-snapshot-id"].take();
            }
        }
        lake.json = serde_json::to_vec(&json).unwrap().into();
        lake.metadata = serde_json::from_value(json).unwrap();
    }

    pub fn restore(&self, metadata: TableMetadata) {
        self.lake.lock().metadata = metadata;
        self.apply(&[], Vec::new()).unwrap();
    }

    /// Replaces the table's log of heads, whose real times are all alike.
    pub fn log_heads(&self, heads: &[(i64, i64)]) {
        let mut lake = self.lake.lock();
        let mut json: serde_json::Value = serde_json::from_slice(&lake.json).unwrap();
        let entry = |(id, at_ms): &_| serde_json::json!({"snapshot-id": id, "timestamp-ms": at_ms});
        json["snapshot-log"] = heads.iter().map(entry).collect();
        lake.json = serde_json::to_vec(&json).unwrap().into();
    }

    pub fn add_column(&self) {
        let id = self.lake.lock().metadata.last_column_id() + 1;
        self.set_column(id, Some(&format!("c{id}")));
    }

    /// Adds, renames or drops a column of longs.
    pub fn set_column(&self, id: i32, name: Option<&str>) {
        let mut fields = self.lake.lock().metadata.current_schema().as_struct().fields().to_vec();
        fields.retain(|field| field.id != id);
        fields.extend(
            name.map(|it| NestedField::optional(id, it, PrimitiveType::Long.into()).into()),
        );
        fields.sort_by_key(|field| field.id);
        let schema = Schema::builder().with_fields(fields).build().unwrap();
        let updates = vec![
            TableUpdate::AddSchema { schema },
            TableUpdate::SetCurrentSchema { schema_id: -1 },
        ];
        self.apply(&[], updates).unwrap();
    }

    /// Removes a file behind lakepin's back.
    pub fn lose(&self, location: &str) {
        let path = path_of(location);
        now(self.bucket.delete(&path)).unwrap();
        self.written.lock().retain(|written| *written != path);
    }

    /// As `write.metadata.delete-after-commit.enabled` does, but to no file of another catalog.
    pub fn delete_unlogged_metadata(&self) {
        let lake = self.lake.lock();
        for number in lake.commits / CLONE_COMMITS * CLONE_COMMITS..lake.commits {
            let file = format!("s3://lake/robots/frames/metadata/{number}.metadata.json");
            if lake.metadata.metadata_log().iter().all(|it| it.metadata_file != file) {
                now(self.bucket.delete(&path_of(&file))).unwrap();
            }
        }
    }

    pub fn exists(&self, path: &Path) -> bool {
        now(self.bucket.head(path)).is_ok()
    }
}

fn branch_at(name: &str, id: i64) -> TableUpdate {
    let reference = SnapshotReference::new(id, SnapshotRetention::branch(None, None, None));
    TableUpdate::SetSnapshotRef { ref_name: name.into(), reference }
}
