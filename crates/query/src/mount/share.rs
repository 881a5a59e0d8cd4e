//! Takes up a node's share of a version: mounts it ahead of time and copies it to the disk.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, Shared, join_all};
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_cluster::{Members, NodeId};
use lakepin_pages::Projection;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::disk_plan::{Copies, NARROW_DISK_PERCENT, PLANNED_DISK_PERCENT, Planned};
use super::files::{Files, NarrowColumns};
use super::ranges::Need;
use super::{Objects, Version, file_owners};
use crate::failure::Result;
use crate::node::Node;
use crate::protocol::Selection;

/// A node that answers for this many rows has enough in memory to fill huge pages.
const HUGE_PAGES_FROM_ROWS: u64 = 250_000;
const SMALL_OBJECT_BYTES: u64 = 16 << 20;
const SMALL_OBJECTS_AT_ONCE: usize = 16;
const FILES_AT_ONCE: usize = 8;
/// The disk is searched for what it lacks of a segment no more often than this.
const RECOPY_AFTER: Duration = Duration::from_secs(10);

/// Ends when a node's share is mounted and its disk planned, or when the members change.
pub type Preparation = Shared<BoxFuture<'static, Planned>>;

impl Version {
    pub fn is_prepared(&self) -> bool {
        self.preparation.was_computed()
    }

    /// Starts to take up this node's share, unless that is under way.
    pub fn prepare(self: &Arc<Self>, node: &Arc<Node>) -> Preparation {
        let mut changes = node.cluster.watch();
        let members = changes.borrow_and_update().clone();
        self.preparation.get(&members, || {
            let (version, node, members) = (self.clone(), node.clone(), members.clone());
            let (send_prepared, prepared) = oneshot::channel();
            tokio::spawn(async move {
                tokio::select! {
                    Ok(()) = changes.changed() => {}
                    () = version.take_up(&node, &members, Some(send_prepared)).boxed() => {}
                }
            });
            prepared.map(|planned| planned.unwrap_or_default()).boxed().shared()
        })
    }

    /// Mounts this node's share, and copies those of the segments at `places` that have room, ahead
    /// of the rest.
    pub async fn warm(self: &Arc<Self>, node: &Arc<Node>, places: &[u32]) {
        let planned = self.prepare(node).await;
        let mut objects = self.objects_of(places.iter().map(|place| *place as usize));
        objects.retain(|object| planned.contains(&object.id));
        copy_to_disk(self.objects.clone(), objects, Need::Later).await;
    }

    /// Takes up the served version's share, and again from time to time. That mends what failed or
    /// was evicted, and hands on the room of segments for which the node has stopped standing in.
    pub async fn keep_up(self: &Arc<Self>, node: &Arc<Node>) {
        let members = node.cluster.members();
        self.remember_owners(&members);
        self.prepare(node).await;
        loop {
            _ = timeout(RECOPY_AFTER, self.objects.standing.replan.notified()).await;
            self.take_up(node, &members, None).boxed().await;
        }
    }

    /// Mounts the node's share and says so. Then it copies what queries need of the node, and what
    /// it stands by for.
    async fn take_up(
        self: &Arc<Self>,
        node: &Node,
        members: &Arc<Members>,
        prepared: Option<oneshot::Sender<Planned>>,
    ) {
        let (me, share) = (node.cluster.me(), self.share(node, members));
        let rows = share.first.iter().map(|at| u64::from(self.root.segments[*at].rows));
        if rows.sum::<u64>() >= HUGE_PAGES_FROM_ROWS {
            lakepin_cluster::allow_huge_pages(true);
        }
        let page_maps = self.file_lists.iter().map(|list| {
            list.mounting.get(members, || {
                let mount = self.clone().mount_files(list.clone(), me, members.clone());
                tokio::spawn(mount.boxed()).map(drop).boxed().shared()
            })
        });
        let page_maps = join_all(page_maps.collect_vec());
        let served = [&share.first[..], &share.stood_in_for, &share.second].concat();
        tokio::join!(self.mount(&served), page_maps);
        let standing = &self.objects.standing;
        standing.first_mounted_at.get_or_init(Instant::now);

        let columns = Selection { fields: self.default_fields(false), as_written: false };
        let projection = self.projection(&columns).ok();
        let plan = self.plan_disk(node, members, &share, projection.as_ref());
        _ = prepared.map(|prepared| prepared.send(plan.objects));
        let copy = async |Copies { objects, files }| {
            let files = projection.as_ref().map(|columns| warm_files(node, columns, files));
            let objects = copy_to_disk(self.objects.clone(), objects, Need::Later);
            tokio::join!(objects, OptionFuture::from(files));
        };
        tokio::join!(copy(plan.first), self.mount(&share.coming), self.mount(&share.coming_second));
        standing.has_warmed.store(true, Relaxed);
        copy(plan.second).await;
    }

    async fn mount(&self, places: &[usize]) {
        join_all(places.iter().map(|place| self.segment(*place as u32).map(log)).collect_vec())
            .await;
    }

    /// The objects of all its segments.
    pub fn object_ids(&self) -> impl Iterator<Item = ObjectId> {
        self.entries().flat_map(|entry| [entry.segment.id, entry.row_map.id])
    }

    /// Queries have missed on the segments at these `places`. If the disk can hold them all, it gets
    /// what it lacks of those that this node owns: parts that were evicted, or all of a segment for
    /// which the node now stands in.
    pub fn restore(&self, node: &Node, places: impl Iterator<Item = usize> + Clone) {
        let bytes: u64 = self.objects_of(places.clone()).iter().map(|object| object.size()).sum();
        if bytes > node.cache.disk_capacity() / 100 * (PLANNED_DISK_PERCENT - NARROW_DISK_PERCENT) {
            return;
        }
        let owners = &self.placement(&node.cluster.members()).owners;
        let mut share =
            self.objects_of(places.filter(|place| owners[*place].contains(&node.cluster.me())));
        share.retain(|object| !self.objects.ranges.has_copied(object.id, RECOPY_AFTER));
        if !share.is_empty() {
            // A copy that the plan has no room for would evict its own beginning.
            self.objects.standing.replan.notify_one();
            tokio::spawn(copy_to_disk(self.objects.clone(), share, Need::Now));
        }
    }

    pub(super) fn objects_of(&self, places: impl IntoIterator<Item = usize>) -> Vec<ObjectRef> {
        let entries = places.into_iter().filter_map(|place| self.entry(place));
        entries.flat_map(|entry| [entry.row_map, entry.segment]).collect()
    }

    async fn mount_files(self: Arc<Self>, list: Arc<Files>, me: NodeId, members: Arc<Members>) {
        let owned =
            list.iter().filter(|file| file_owners(&members, &file.entry.location).contains(&me));
        join_all(owned.map(async |file| log(file.open(&self.objects).await)).collect_vec()).await;
    }
}

async fn warm_files(node: &Node, projection: &Projection, files: Vec<NarrowColumns<'_>>) {
    let warm = files.into_iter().filter(|narrow| narrow.cached_bytes.is_none()).map(|narrow| {
        node.fetcher.warm(narrow.file, projection).map(|warmed| log(warmed.map_err(Into::into)))
    });
    let warm = warm.map(FutureExt::boxed).collect_vec();
    stream::iter(warm).buffer_unordered(FILES_AT_ONCE).collect::<()>().await;
}

/// Large objects go two at a time, so that each is of use as soon as can be.
async fn copy_to_disk(objects: Arc<Objects>, share: Vec<ObjectRef>, need: Need) {
    let copy = |object| objects.ranges.copy(object, RECOPY_AFTER, need).map(log).boxed();
    let (small, large): (Vec<_>, Vec<_>) =
        share.into_iter().partition(|object| object.size() <= SMALL_OBJECT_BYTES);
    for (share, at_once) in [(small, SMALL_OBJECTS_AT_ONCE), (large, 2)] {
        let copies = share.into_iter().map(copy).collect_vec();
        stream::iter(copies).buffer_unordered(at_once).collect::<()>().await;
    }
}

fn log<T>(outcome: Result<T>) {
    if let Err(error) = outcome {
        tracing::warn!(%error, "cannot warm up");
    }
}
