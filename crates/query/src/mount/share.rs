//! A node's share of a version: what it owns, mounts ahead of time and copies to its disk.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashSet;
use futures::future::{BoxFuture, Shared, join_all};
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_cluster::{Members, NodeId};
use parking_lot::Mutex;

use super::files::Files;
use super::{Objects, Version, file_owners};
use crate::failure::Result;
use crate::node::Node;
use crate::protocol::Selection;

/// The first owner answers, and the second stands by.
pub const OWNERS: usize = 2;
const OBJECTS_AT_ONCE: usize = 16;
const FILES_AT_ONCE: usize = 4;
/// How much of the disk cache is filled ahead of time with index objects. The rest is for narrow
/// columns, and for what queries turn out to need.
const INDEX_DISK_PERCENT: u64 = 75;
/// What a row's narrow columns are taken to need on disk.
const NARROW_BYTES_PER_ROW: u64 = 50;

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
        self.objects.mounted_a_share.store(true, Relaxed);

        let (first, second) = self.objects_that_fit(&node, &first, &second);
        tokio::join!(copy_to_disk(self.objects.clone(), first), self.warm_files(&node, &members));
        tokio::spawn(copy_to_disk(self.objects.clone(), second));
    }

    /// The objects of the `first` segments, and then of the `second`, that the disk has room for.
    fn objects_that_fit(
        &self,
        node: &Node,
        first: &[usize],
        second: &[usize],
    ) -> (Vec<ObjectRef>, Vec<ObjectRef>) {
        let tables = node.tables.read();
        let others = tables.values().filter(|table| table.name != self.name.table);
        let claimed: u64 = others.map(|table| table.objects().claimed_bytes.load(Relaxed)).sum();
        let capacity = node.cache.disk_capacity();
        let mut used = 0;
        let mut fitting = |places: &[usize], room: u64| {
            let objects = places
                .iter()
                .map(|place| &self.root.segments[*place])
                .flat_map(|entry| [entry.row_map, entry.segment]);
            let fits = |object: &ObjectRef| {
                let fits = used + object.size() <= room;
                used += if fits { object.size() } else { 0 };
                fits
            };
            objects.filter(fits).collect_vec()
        };
        let room = (capacity / 100 * INDEX_DISK_PERCENT).saturating_sub(claimed);
        let first = fitting(first, room);
        self.objects.claimed_bytes.store(first.iter().map(|object| object.size()).sum(), Relaxed);
        (first, fitting(second, room / tables.len().max(1) as u64))
    }

    async fn mount_files(self: Arc<Self>, list: Arc<Files>, me: NodeId, members: Arc<Members>) {
        let owned =
            list.iter().filter(|file| file_owners(&members, &file.entry.location).contains(&me));
        join_all(owned.map(async |file| log(file.open(&self.objects).await)).collect_vec()).await;
    }

    /// Loads the narrow columns of the newest files that this node owns first.
    async fn warm_files(&self, node: &Node, members: &Members) {
        let columns = Selection { fields: self.default_fields(false), as_written: false };
        let Ok(projection) = self.projection(&columns) else { return };
        let mut room = node.cache.disk_capacity() / 100 * (100 - INDEX_DISK_PERCENT);
        let mounted =
            self.file_lists.iter().rev().flat_map(|list| list.iter()).filter(|file| file.is_open());
        let owned = mounted.filter(|file| {
            file_owners(members, &file.entry.location).first() == Some(&node.cluster.me())
        });
        let fitting = owned.take_while(|file| {
            room = room.saturating_sub(file.entry.rows * NARROW_BYTES_PER_ROW);
            room > 0
        });
        let warmed = fitting
            .map(|file| file.warm(node, &self.objects, &projection).map(log).boxed())
            .collect_vec();
        stream::iter(warmed).buffer_unordered(FILES_AT_ONCE).collect::<()>().await;
    }
}

async fn copy_to_disk(objects: Arc<Objects>, share: Vec<ObjectRef>) {
    let copies = share.into_iter().map(|object| objects.copy_to_disk(object).map(log).boxed());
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
