//! Stands in for the indexer: it makes objects that hold nothing, and shares them between versions
//! the way real ones are shared.

use std::convert::Infallible;
use std::time::Duration;

use lakepin_blocks::{ObjectId, ObjectWriter};
use lakepin_lake::{Catalog, Table, TableName};
use lakepin_pages::FileFacts;
use lakepin_version::*;
use tokio::time::{sleep, timeout};

use crate::world::name;

const MAX_SEGMENTS: usize = 3;

pub struct Planner {
    pub catalog: Catalog,
    pub follower: Follower,
    pub publisher: Publisher,
    /// Whether it builds on the oldest version. A restore can bring back one whose files are gone.
    pub trusts_old_versions: bool,
    /// The last finished task that is not known to be published, and the folder that it is in.
    unpublished: Option<(String, SegmentEntry)>,
}

impl Planner {
    pub async fn open(catalog: Catalog, timing: Timing) -> Result<Self> {
        Self::of(catalog, &name(), timing).await
    }

    pub async fn of(catalog: Catalog, table: &TableName, timing: Timing) -> Result<Self> {
        let follower = Follower::open(&catalog, table).await?;
        let publisher = Publisher::new(follower.clone(), timing);
        Ok(Self { catalog, follower, publisher, trusts_old_versions: true, unpublished: None })
    }

    pub async fn load(&self) -> Result<(Table, IndexState, IndexStore)> {
        let Index { table, state, store, .. } = self.follower.refresh().await?;
        Ok((table, state, store))
    }

    /// Publishes the head or a pending definition, or else the oldest snapshot that was skipped, or
    /// else a merge if one is wanted. Says whether there was anything to do.
    pub async fn step(&mut self, merge: bool) -> Result<bool> {
        timeout(Duration::from_secs(7200), self.plan(merge)).await.expect("the planner is stuck")
    }

    async fn plan(&mut self, merge: bool) -> Result<bool> {
        self.follower.refresh().await?;
        self.follower.claim().await?;
        let index = self.follower.latest();
        let Index { table, mut state, store, .. } = index.clone();
        let versions = Versions::load_what_is_left(&mut state, &store).await?;
        let has_another_definition =
            state.current.is_some_and(|it| it.definition != index.latest().id);
        let is_behind = !state.is_caught_up(&table) || has_another_definition;
        let skipped = index.lacking(&versions).first().copied().filter(|_| !is_behind);
        let outcome = if let Some(Lacking { snapshot_id: id, definition, schema_id }) = skipped {
            // On the oldest version, whose snapshot is the likeliest to expire meanwhile.
            let base =
                versions.retained(&table).first().copied().filter(|_| self.trusts_old_versions);
            let mut root = Root::new(&table, definition, Some(id))?;
            if let Some(schema) = schema_id.and_then(|id| table.metadata.schema_by_id(id)) {
                root.schema = schema.clone();
            }
            let older = [self.fill(root, base, &store).await?];
            self.publisher.publish(Publication { older: &older, ..Publication::default() }).await
        } else if is_behind || merge {
            let root = Root::new(&table, index.latest(), table.metadata.current_snapshot_id())?;
            let root = self.fill(root, state.current.filter(|_| is_behind), &store).await?;
            let replaces = state.current.map(|entry| entry.root);
            self.publisher
                .publish(Publication { current: Some(&root), replaces, ..Publication::default() })
                .await
        } else {
            return Ok(false);
        };
        if matches!(outcome, Ok(_) | Err(Error::Collected(_))) {
            self.unpublished = None;
        }
        outcome.map(|_| true)
    }

    /// Gives `root` one new segment and file list, beside the latest of those in `base`.
    pub async fn fill(
        &mut self,
        mut root: Root,
        base: Option<VersionEntry>,
        store: &IndexStore,
    ) -> Result<Root> {
        if root.snapshot.is_none() {
            return Ok(root);
        }
        if let Some(base) = base {
            let base: Root = store.header(base.root).await?;
            let kept = base.segments.len().saturating_sub(MAX_SEGMENTS - 1);
            root.segments = base.segments[kept..].to_vec();
        }
        let segment = match self.unpublished.clone() {
            Some((location, segment)) if location == store.location() => segment,
            _ => run_task(store).await?,
        };
        self.unpublished = Some((store.location().to_owned(), segment.clone()));
        root.segments.push(segment);

        Ok(root)
    }
}

fn lease_of(store: &IndexStore) -> String {
    format!("{}/planner", store.work_location())
}

pub async fn renew_lease(store: &IndexStore) -> Result<()> {
    Ok(store.storage().put(&lease_of(store), "".into()).await?)
}

/// What an indexer does once its index is gone: it objects to a purge if need be, and lets go of the lease.
pub async fn mourn(catalog: &Catalog, store: &IndexStore) -> Infallible {
    let (indexer, mut has_lease) = (ObjectId::random(), true);
    loop {
        let remains = tend_drops(catalog, &name(), indexer).await;
        if remains.is_ok() && std::mem::take(&mut has_lease) {
            _ = store.storage().delete(&lease_of(store)).await;
        }
        if remains.is_ok_and(|it| it != Remains::Disputed) {
            return std::future::pending().await;
        }
        sleep(Duration::from_secs(15)).await;
    }
}

async fn run_task(store: &IndexStore) -> Result<SegmentEntry> {
    let segment = store.keep(ObjectWriter::default().finish(&())).await?;
    let (maps, pack) = PageMapRef::pack(&[(segment.id, "".into())]);
    store.keep(pack).await?;
    let file = lakepin_lake::LiveFile {
        location: "s3://lake/robots/frames/data/a.parquet".into(),
        size: 1,
        rows: 1,
        deletes: Vec::new(),
        facts: FileFacts::default(),
        partition: 0,
        added_by: None,
        moment: Default::default(),
    };
    let mut entry = SegmentEntry::new(segment, segment, segment, 1);
    store.keep(entry.list_files(vec![(FileEntry::new(&file, maps[0]), 1)])).await?;
    Ok(entry)
}
