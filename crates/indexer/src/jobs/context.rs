//! What a running task reads and writes through.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use lakepin_blocks::{ObjectRef, Reads};
use lakepin_cells::Tree;
use lakepin_lake::Table;
use lakepin_pages::Projection;
use lakepin_segment::vector::VectorPart;
use lakepin_segment::{Segment, Span};
use lakepin_version::SegmentEntry;
use rayon::ThreadPool;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::backoff::Backoff;
use crate::fingerprint::Fingerprint;
use crate::plan::shape::AppliedDefinition;
use crate::site::Site;
use crate::{Error, Result, added_fingerprints};

/// A task waits once this many of its objects are on their way to the store.
const PARALLEL_UPLOADS: usize = 128;

/// The surroundings of one task, on its own thread.
pub struct Context<'a> {
    pub table: Table,
    pub shape: &'a AppliedDefinition,
    pub projection: Projection,
    /// For the parts of a build that can use several cores.
    pub pool: &'a ThreadPool,
    pub site: &'a Arc<Site>,
    /// Whether it has gone past a file that it could not read.
    pub has_holes: Cell<bool>,
    /// The tree whose centre new segments are offered.
    centred_on: Option<ObjectRef>,
    began_at: Instant,
    written: RefCell<Vec<ObjectRef>>,
    uploads: RefCell<VecDeque<AbortOnDropHandle<Result<()>>>>,
}

impl<'a> Context<'a> {
    pub fn new(
        site: &'a Arc<Site>,
        shape: &'a AppliedDefinition,
        centred_on: Option<ObjectRef>,
        pool: &'a ThreadPool,
    ) -> Result<Self> {
        let (table, projection) = (site.table(), shape.projection()?);
        let ((written, uploads), began_at) = (Default::default(), Instant::now());
        Ok(Self {
            has_holes: Cell::new(false),
            table,
            shape,
            projection,
            pool,
            site,
            centred_on,
            began_at,
            written,
            uploads,
        })
    }

    /// Starts to store an object. The upload goes on while the task computes.
    pub async fn put(&self, (object, bytes): (ObjectRef, Bytes)) -> Result<ObjectRef> {
        self.await_uploads(PARALLEL_UPLOADS - 1).await?;
        let (site, worked) = (self.site.clone(), self.began_at.elapsed());
        let upload =
            tokio::spawn(async move { put_patiently(&site, (object, bytes), worked).await });
        self.uploads.borrow_mut().push_back(AbortOnDropHandle::new(upload));
        self.written.borrow_mut().push(object);
        Ok(object)
    }

    /// Stores a large object that lies in a `file`.
    pub async fn put_file(&self, object: ObjectRef, file: File) -> Result<ObjectRef> {
        let (store, uploads) = (&self.site.store, &self.site.uploads);
        uploads.watch(store.storage().put_file(&store.location_of(object.id), file)).await?;
        self.written.borrow_mut().push(object);
        Ok(object)
    }

    /// Reads whole objects, in one wave.
    pub async fn get(&self, objects: impl IntoIterator<Item = ObjectRef>) -> Result<Reads> {
        let get = async |object: ObjectRef| {
            self.site.get_verified(object).await.map(|bytes| (object.id, bytes))
        };
        Ok(Reads::of_objects(try_join_all(objects.into_iter().map(get)).await?))
    }

    /// What `compute` makes of those parts of `object` that it asks for.
    pub async fn read<T>(
        &self,
        object: ObjectRef,
        compute: impl FnMut(&Reads) -> lakepin_blocks::Result<T>,
    ) -> Result<T> {
        self.site.read(object, compute).await
    }

    /// The same for a segment with its supplements.
    pub async fn read_segment<T>(
        &self,
        entry: &SegmentEntry,
        compute: impl FnMut(&Reads) -> lakepin_blocks::Result<T>,
    ) -> Result<T> {
        self.site.read_among(&Vec::from_iter(entry.column_objects()), compute).await
    }

    /// The headers of a segment and of its supplements.
    pub async fn open(&self, entry: &SegmentEntry) -> Result<Segment> {
        self.read_segment(entry, |reads| entry.open(reads)).await
    }

    /// A tree of a directory of cells. Each commit's tasks need it, so the last one of each column is kept.
    pub async fn tree(&self, object: ObjectRef) -> Result<Arc<Tree>> {
        if let Some((_, tree)) = self.site.trees.lock().values().find(|it| it.0 == object.id) {
            return Ok(tree.clone());
        }
        let tree = Arc::new(self.read(object, |reads| Tree::open(reads, object)).await?);
        self.site.trees.lock().insert(tree.field(), (object.id, tree.clone()));
        Ok(tree)
    }

    /// The centre to offer to new segments that have so many `rows` together, so that a merge can join them.
    /// It is empty if there is none. No build fails for want of one.
    pub async fn centre(&self, rows: u64) -> Vec<f32> {
        let Some(tree) = self.centred_on.filter(|_| rows >= VectorPart::LEAST_JOINED_ROWS) else {
            return Vec::new();
        };
        self.site.store.run(|reads| Tree::centre_of(reads, tree)).await.unwrap_or_default()
    }

    /// The fingerprints of a segment's rows in `spans`, over the fields of the task's shape.
    pub async fn fingerprints(
        &self,
        entry: &SegmentEntry,
        spans: &[Span],
    ) -> Result<Vec<Fingerprint>> {
        let (rows, fields) =
            (spans.iter().flat_map(|span| span.rows()), self.shape.columns.fields());
        let objects =
            [entry.fingerprints].into_iter().chain(entry.added_fingerprints.values().copied());
        let read =
            |reads: &Reads| added_fingerprints::of_segment(reads, entry, &fields, rows.clone());
        self.site.read_among(&Vec::from_iter(objects), read).await
    }

    /// Returns the objects that the task wrote, once the store has them all.
    pub async fn finish(self) -> Result<Vec<ObjectRef>> {
        self.await_uploads(0).await?;
        Ok(self.written.into_inner())
    }

    async fn await_uploads(&self, most_left: usize) -> Result<()> {
        while self.uploads.borrow().len() > most_left {
            let Some(oldest) = self.uploads.borrow_mut().pop_front() else { break };
            oldest.await.map_err(Error::from)??;
        }
        Ok(())
    }
}

/// A failed upload would cost all that its task has `worked` for, so it is tried for as long again. That is in
/// vain if all of this indexer's uploads hang.
async fn put_patiently(
    site: &Site,
    (object, bytes): (ObjectRef, Bytes),
    worked: Duration,
) -> Result<()> {
    let (began_at, mut backoff) = (Instant::now(), Backoff::default());
    loop {
        match site.put(object.id, bytes.clone()).await {
            Err(Error::Unavailable(_)) if began_at.elapsed() < worked && !site.hangs() => {
                backoff.wait().await
            }
            outcome => return outcome,
        }
    }
}
