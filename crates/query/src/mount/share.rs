//! A node's share of a version: what it owns, mounts ahead of time and copies to its disk.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{BoxFuture, Shared, join_all};
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_cluster::{Members, NodeId};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::files::{File, Files};
use super::placement::OWNERS;
use super::{Objects, Version, file_owners};
use crate::failure::Result;
use crate::node::Node;
use crate::protocol::{Role, Selection};

/// A node that answers for this many rows has enough in memory to fill huge pages.
const HUGE_PAGES_FROM_ROWS: u64 = 250_000;
const OBJECTS_AT_ONCE: usize = 16;
const FILES_AT_ONCE: usize = 8;
/// How much of the disk cache is filled ahead of time. The rest is for what queries turn out to need.
const PLANNED_DISK_PERCENT: u64 = 96;
const NARROW_DISK_PERCENT: u64 = 25;
/// The disk is searched for what it lacks of a segment no more often than this.
const RECOPY_AFTER: Duration = Duration::from_secs(10);
/// A node with a large share is ready after this long, and goes on warming.
const LONGEST_FIRST_WARM_UP: Duration = Duration::from_secs(10);
/// What a row's narrow columns are taken to need on disk.
const NARROW_BYTES_PER_ROW: u64 = 50;

/// How far a node has come with one table.
#[derive(Default)]
pub struct Standing {
    first_mounted_at: OnceLock<Instant>,
    has_warmed: AtomicBool,
    /// How much of the disk cache the table's first share takes.
    claimed_bytes: AtomicU64,
}

impl Standing {
    /// Whether the node has yet to copy a share of the table to its disk.
    pub fn is_warming(&self) -> bool {
        !self.has_warmed.load(Relaxed)
    }

    /// Whether the node has mounted a share, and has warmed it or had time to.
    pub fn is_ready(&self) -> bool {
        !self.is_warming()
            || self.first_mounted_at.get().is_some_and(|at| at.elapsed() > LONGEST_FIRST_WARM_UP)
    }
}

/// Ends when a share is mounted and cached, as far as the store allows. Queries load the rest. It
/// names the share's segments, or none if the members have changed meanwhile.
pub type Preparation = Shared<BoxFuture<'static, Vec<ObjectId>>>;

/// What a node copies to its disk ahead of time.
struct DiskPlan<'a> {
    files: Vec<&'a File>,
    objects: [Vec<ObjectRef>; 4],
}

impl Version {
    pub fn is_prepared(&self) -> bool {
        self.preparation.was_computed()
    }

    /// Starts to take up this node's shares, unless that is under way, and gives that of one role.
    pub fn prepare(self: &Arc<Self>, node: &Arc<Node>, role: Role) -> Preparation {
        let mut changes = node.cluster.watch();
        let members = changes.borrow_and_update().clone();
        let preparations = self.preparation.get(&members, || {
            let (version, node, members) = (self.clone(), node.clone(), members.clone());
            let ((send_first, first), (send_second, second)) =
                (oneshot::channel(), oneshot::channel());
            tokio::spawn(async move {
                tokio::select! {
                    Ok(()) = changes.changed() => {}
                    () = version.take_up(&node, &members, [send_first, send_second]).boxed() => {}
                }
            });
            [first, second].map(|share| share.map(|ids| ids.unwrap_or_default()).boxed().shared())
        });
        preparations[role as usize].clone()
    }

    /// Mounts and copies what queries need of this node, says so, and goes on to the segments that
    /// it stands by for.
    async fn take_up(
        self: &Arc<Self>,
        node: &Node,
        members: &Arc<Members>,
        [send_first, send_second]: [oneshot::Sender<Vec<ObjectId>>; OWNERS],
    ) {
        let (me, placement) = (node.cluster.me(), self.placement(members));
        let (served, announced) = placement.owners.split_at(self.root.segments.len());
        let owned = |owners: &[Vec<NodeId>], rank| {
            owners.iter().positions(|owners| owners.get(rank) == Some(&me)).rev().collect_vec()
        };
        let [first, second] = [0, 1].map(|rank| owned(served, rank));
        let [coming, coming_second] = [0, 1]
            .map(|rank| owned(announced, rank).iter().map(|at| at + served.len()).collect_vec());
        let rows = first.iter().map(|at| u64::from(self.root.segments[*at].rows));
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
        tokio::join!(self.mount(&first), self.mount(&second), page_maps);
        let standing = &self.objects.standing;
        standing.first_mounted_at.get_or_init(Instant::now);

        let plan = self.plan_disk(node, members, [&first, &coming, &second, &coming_second]);
        let [first_objects, later @ ..] = plan.objects;
        let copy = |share| copy_to_disk(self.objects.clone(), share);
        tokio::join!(copy(first_objects), self.warm_files(node, plan.files));
        standing.has_warmed.store(true, Relaxed);
        _ = send_first.send(self.ids_of(&first));
        tokio::join!(self.mount(&coming), self.mount(&coming_second));
        for objects in later {
            copy(objects).await;
        }
        _ = send_second.send(self.ids_of(&second));
    }

    fn ids_of(&self, places: &[usize]) -> Vec<ObjectId> {
        places.iter().map(|place| self.root.segments[*place].segment.id).collect()
    }

    async fn mount(&self, places: &[usize]) {
        join_all(places.iter().map(|place| self.segment(*place as u32).map(log)).collect_vec())
            .await;
    }

    /// Shares out the disk among narrow columns and groups of segments, the most needed first.
    /// What gets room is protected, so that no copy evicts what queries are using.
    fn plan_disk(
        &self,
        node: &Node,
        members: &Arc<Members>,
        groups: [&[usize]; 4],
    ) -> DiskPlan<'_> {
        let tables = node.tables.read().values().cloned().collect_vec();
        let others = tables.iter().filter(|table| table.name != self.name.table);
        let claimed: u64 =
            others.map(|table| table.objects().standing.claimed_bytes.load(Relaxed)).sum();
        let planned =
            (node.cache.disk_capacity() / 100 * PLANNED_DISK_PERCENT).saturating_sub(claimed);
        let mut narrow_room = planned / 100 * NARROW_DISK_PERCENT;
        let mut room = planned - narrow_room;
        let files = self.first_files(node.cluster.me(), members);
        let files = fitting(files, &mut narrow_room, |file| file.entry.rows * NARROW_BYTES_PER_ROW);
        room += narrow_room;
        let [first, later @ ..] = groups.map(|places| self.objects_of(places.iter().copied()));
        let first = fitting(first, &mut room, |object| object.size());
        self.objects.standing.claimed_bytes.store(planned - room, Relaxed);
        let leaving = self.objects_of(self.still_answered_by(node.cluster.me(), members));
        room = room.saturating_sub(leaving.iter().map(|object| object.size()).sum());
        room /= tables.len().max(1) as u64;
        let [b, c, d] = later.map(|objects| fitting(objects, &mut room, |object| object.size()));
        let objects = [first, b, c, d];
        self.objects.protect(objects.iter().flatten().chain(&leaving).map(|object| object.id));
        DiskPlan { files, objects }
    }

    /// Queries have missed on the segments at these `places`. If the disk can hold them all, it gets
    /// what it lacks of those that this node owns: parts that were evicted, or all of a segment for
    /// which the node now stands in.
    pub fn restore(&self, node: &Node, places: impl Iterator<Item = usize> + Clone) {
        let bytes: u64 = self.objects_of(places.clone()).iter().map(|object| object.size()).sum();
        if bytes > node.cache.disk_capacity() / 100 * (PLANNED_DISK_PERCENT - NARROW_DISK_PERCENT) {
            return;
        }
        let owners = self.routes(&node.cluster.members());
        let mut share =
            self.objects_of(places.filter(|place| owners[*place].contains(&node.cluster.me())));
        share.retain(|object| !self.objects.ranges.has_copied(object.id, RECOPY_AFTER));
        if !share.is_empty() {
            tokio::spawn(copy_to_disk(self.objects.clone(), share));
        }
    }

    fn objects_of(&self, places: impl IntoIterator<Item = usize>) -> Vec<ObjectRef> {
        let entries = places.into_iter().filter_map(|place| self.entry(place));
        entries.flat_map(|entry| [entry.row_map, entry.segment]).collect()
    }

    /// The mounted files that this node owns first, newest first.
    fn first_files(&self, me: NodeId, members: &Members) -> Vec<&File> {
        let files = self.file_lists.iter().rev().flat_map(|list| list.iter());
        let is_first =
            |file: &File| file_owners(members, &file.entry.location).first() == Some(&me);
        files.filter(|file| file.is_open() && is_first(file)).collect()
    }

    async fn mount_files(self: Arc<Self>, list: Arc<Files>, me: NodeId, members: Arc<Members>) {
        let owned =
            list.iter().filter(|file| file_owners(&members, &file.entry.location).contains(&me));
        join_all(owned.map(async |file| log(file.open(&self.objects).await)).collect_vec()).await;
    }

    async fn warm_files(&self, node: &Node, files: Vec<&File>) {
        let columns = Selection { fields: self.default_fields(false), as_written: false };
        let Ok(projection) = self.projection(&columns) else { return };
        let warm = files
            .into_iter()
            .map(|file| file.warm(node, &self.objects, &projection).map(log).boxed());
        stream::iter(warm.collect_vec()).buffer_unordered(FILES_AT_ONCE).collect::<()>().await;
    }
}

/// Those of `items` that each fit in what is left of `room`.
fn fitting<T>(mut items: Vec<T>, room: &mut u64, bytes_of: fn(&T) -> u64) -> Vec<T> {
    items.retain(|item| room.checked_sub(bytes_of(item)).map(|left| *room = left).is_some());
    items
}

async fn copy_to_disk(objects: Arc<Objects>, share: Vec<ObjectRef>) {
    let copies =
        share.into_iter().map(|object| objects.ranges.copy(object, RECOPY_AFTER).map(log).boxed());
    stream::iter(copies.collect_vec()).buffer_unordered(OBJECTS_AT_ONCE).collect::<()>().await;
}

fn log<T>(outcome: Result<T>) {
    if let Err(error) = outcome {
        tracing::warn!(%error, "cannot warm up");
    }
}
