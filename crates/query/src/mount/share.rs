//! A node's share of a version: what it owns, mounts ahead of time and copies to its disk.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashSet;
use futures::future::{BoxFuture, Shared, join_all};
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_cluster::{Members, NodeId};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::files::{File, Files};
use super::{Objects, Version, file_owners};
use crate::failure::Result;
use crate::node::Node;
use crate::protocol::Selection;

/// The first owner answers, and the second stands by.
pub const OWNERS: usize = 2;
const OBJECTS_AT_ONCE: usize = 16;
const FILES_AT_ONCE: usize = 8;
/// How much of the disk cache is filled ahead of time. The rest is for what queries turn out to need.
const PLANNED_DISK_PERCENT: u64 = 96;
const NARROW_DISK_PERCENT: u64 = 25;
/// A segment that queries miss on is copied again no more often than this.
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

/// A value that is computed anew when the members change.
pub struct ByMembers<T>(Mutex<Option<(Arc<Members>, T)>>);

/// Ends when a share is mounted and cached, as far as the store allows. Queries load the rest.
pub type Preparation = Shared<BoxFuture<'static, ()>>;

impl<T> Default for ByMembers<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone> ByMembers<T> {
    fn get(&self, members: &Arc<Members>, compute: impl FnOnce() -> T) -> T {
        let mut kept = self.0.lock();
        kept.take_if(|(kept_for, _)| kept_for != members);
        kept.get_or_insert_with(|| (members.clone(), compute())).1.clone()
    }
}

impl Version {
    /// Each segment's owners.
    pub fn segment_owners(&self, members: &Arc<Members>) -> Arc<[Vec<NodeId>]> {
        self.owners.get(members, || {
            let weights =
                self.root.segments.iter().map(|entry| (entry.segment.id, entry.rows.into()));
            members.place(&weights.collect_vec(), OWNERS).into()
        })
    }

    /// The first owners of the segments and files that `previous` lacks or places elsewhere.
    pub fn owners_of_additions(&self, previous: &Self, members: &Arc<Members>) -> Vec<NodeId> {
        let parts = |version: &Self| {
            let entries = version.root.segments.iter().map(|entry| (entry.row_map.id, entry.mask));
            entries
                .zip(version.segment_owners(members).iter().map(|owners| owners.first().copied()))
                .collect::<HashSet<_>>()
        };
        let new_parts = &parts(self) - &parts(previous);
        let is_old =
            |list: &Arc<Files>| previous.file_lists.iter().any(|old| Arc::ptr_eq(old, list));
        let new_files =
            (self.file_lists.iter().filter(|list| !is_old(list)).flat_map(|list| list.iter()))
                .filter(|file| {
                    previous.file_lists.iter().all(|old| old.get(&file.entry.location).is_none())
                });
        let of_files = new_files
            .filter_map(|file| file_owners(members, &file.entry.location).first().copied());
        new_parts.into_iter().filter_map(|(_, owner)| owner).chain(of_files).unique().collect()
    }

    pub fn is_prepared(&self) -> bool {
        self.preparation.0.lock().is_some()
    }

    /// Starts to take up this node's share, unless that is under way.
    pub fn prepare(self: &Arc<Self>, node: &Arc<Node>) -> Preparation {
        let members = node.cluster.members();
        self.preparation.get(&members, || {
            in_background(self.clone().take_up(node.clone(), members.clone()).boxed())
        })
    }

    async fn take_up(self: Arc<Self>, node: Arc<Node>, members: Arc<Members>) {
        let me = node.cluster.me();
        let owners = self.segment_owners(&members);
        let [first, second] = [0, 1].map(|rank| {
            owners.iter().positions(|owners| owners.get(rank) == Some(&me)).rev().collect_vec()
        });
        let segments = join_all(
            first
                .iter()
                .chain(&second)
                .map(|place| self.segment(*place as u32).map(log))
                .collect_vec(),
        );
        let page_maps = join_all(
            self.file_lists
                .iter()
                .map(|list| {
                    list.preparation.get(&members, || {
                        in_background(
                            self.clone().mount_files(list.clone(), me, members.clone()).boxed(),
                        )
                    })
                })
                .collect_vec(),
        );
        tokio::join!(segments, page_maps);
        let standing = &self.objects.standing;
        standing.first_mounted_at.get_or_init(Instant::now);

        let tables = node.tables.read().values().cloned().collect_vec();
        let others = tables.iter().filter(|table| table.name != self.name.table);
        let claimed: u64 =
            others.map(|table| table.objects().standing.claimed_bytes.load(Relaxed)).sum();
        let planned =
            (node.cache.disk_capacity() / 100 * PLANNED_DISK_PERCENT).saturating_sub(claimed);
        let mut narrow_room = planned / 100 * NARROW_DISK_PERCENT;
        let mut room = planned - narrow_room;
        let files = fitting(self.first_files(me, &members), &mut narrow_room, |file| {
            file.entry.rows * NARROW_BYTES_PER_ROW
        });
        room += narrow_room;
        let first = fitting(self.objects_of(first), &mut room, |object| object.size());
        standing.claimed_bytes.store(planned - room, Relaxed);
        let second =
            fitting(self.objects_of(second), &mut (room / tables.len().max(1) as u64), |object| {
                object.size()
            });

        let copy = |share| copy_to_disk(self.objects.clone(), share, Duration::MAX);
        tokio::join!(copy(first), self.warm_files(&node, files));
        standing.has_warmed.store(true, Relaxed);
        tokio::spawn(copy(second));
    }

    /// Queries have missed on the segments at these `places`. If the disk can hold them all, it gets
    /// what it lacks of those that this node owns: parts that were evicted, or all of a segment for
    /// which the node now stands in.
    pub fn restore(&self, node: &Node, places: impl Iterator<Item = usize> + Clone) {
        let bytes: u64 = self.objects_of(places.clone()).iter().map(|object| object.size()).sum();
        if bytes > node.cache.disk_capacity() / 100 * (PLANNED_DISK_PERCENT - NARROW_DISK_PERCENT) {
            return;
        }
        let owners = self.segment_owners(&node.cluster.members());
        let mut share =
            self.objects_of(places.filter(|place| owners[*place].contains(&node.cluster.me())));
        share.retain(|object| !self.objects.ranges.has_copied(object.id, RECOPY_AFTER));
        if !share.is_empty() {
            tokio::spawn(copy_to_disk(self.objects.clone(), share, RECOPY_AFTER));
        }
    }

    fn objects_of(&self, places: impl IntoIterator<Item = usize>) -> Vec<ObjectRef> {
        let entries = places.into_iter().map(|place| &self.root.segments[place]);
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

async fn copy_to_disk(objects: Arc<Objects>, share: Vec<ObjectRef>, unless_within: Duration) {
    let copies =
        share.into_iter().map(|object| objects.ranges.copy(object, unless_within).map(log).boxed());
    stream::iter(copies.collect_vec()).buffer_unordered(OBJECTS_AT_ONCE).collect::<()>().await;
}

fn in_background(work: BoxFuture<'static, ()>) -> Preparation {
    tokio::spawn(work).map(drop).boxed().shared()
}

fn log<T>(outcome: Result<T>) {
    if let Err(error) = outcome {
        tracing::warn!(%error, "cannot warm up");
    }
}
