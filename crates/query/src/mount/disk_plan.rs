//! What a node's disk is to hold of a version, where it cannot hold all that would be of use.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashSet;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_cluster::Members;
use lakepin_pages::Projection;

use super::files::NarrowColumns;
use super::{OWNERS, Version, file_owners};
use crate::node::Node;

/// How much of the disk cache is filled ahead of time. The rest is for what queries turn out to need.
pub const PLANNED_DISK_PERCENT: u64 = 96;
/// Segments may have this much of the rest, since queries stall if they come to need one that is missing.
const SPARE_DISK_PERCENT: u64 = 3;
/// How much of the planned part narrow columns may take ahead of segments.
pub const NARROW_DISK_PERCENT: u64 = 25;
/// What a row's narrow columns are taken to need, until some file's are on the disk.
const NARROW_BYTES_PER_ROW: f64 = 50.0;

/// The places of the segments that a node has to do with, in the order of their claims on its disk.
#[derive(Default)]
pub struct Share {
    pub first: Vec<usize>,
    /// Those that it is asked about, or may soon be, since their first owners are cold, silent or hot.
    pub stood_in_for: Vec<usize>,
    pub coming: Vec<usize>,
    pub second: Vec<usize>,
    pub coming_second: Vec<usize>,
    /// Those that it no longer owns. It keeps them while it has room, in case their owners fail.
    left_over: Vec<usize>,
}

/// What a node copies to its disk ahead of time.
pub struct DiskPlan<'a> {
    /// What queries will ask of it.
    pub first: Copies<'a>,
    /// What they will if another node fails.
    pub second: Copies<'a>,
    /// The objects of both.
    pub objects: Planned,
}

/// The objects that have room on a node's disk.
pub type Planned = Arc<HashSet<ObjectId>>;

/// Index objects, the most needed first, and files' narrow columns.
pub struct Copies<'a> {
    pub objects: Vec<ObjectRef>,
    pub files: Vec<NarrowColumns<'a>>,
}

impl Version {
    /// Each group has the segments that are on the disk first, and then the newest.
    pub(super) fn share(&self, node: &Node, members: &Arc<Members>) -> Share {
        let (placement, in_use) = (self.placement(members), self.objects.standing.in_use());
        let (routes, mut share) = (self.routes(members), Share::default());
        let entries = self.entries().enumerate().collect_vec().into_iter().rev();
        let is_held = |id| node.cache.disk_bytes_of(id) > 0;
        for (place, entry) in entries.sorted_by_cached_key(|(_, at)| !is_held(at.segment.id)) {
            let rank = placement.owners[place].iter().position(|owner| *owner == node.cluster.me());
            let (id, is_coming) = (entry.segment.id, place >= self.root.segments.len());
            let heard =
                placement.owners[place].iter().find(|owner| !node.cluster.is_suspect(**owner));
            let answers = heard == Some(&node.cluster.me());
            // Any node may have to stand in, but only those on the route copy.
            let is_on_route =
                routes.get(place).is_some_and(|route| route.contains(&node.cluster.me()));
            let is_asked = is_on_route && in_use.contains(&id);
            match rank {
                Some(_) if is_coming && answers => share.coming.push(place),
                Some(_) if is_coming => share.coming_second.push(place),
                Some(0) => share.first.push(place),
                Some(_) if answers => share.stood_in_for.push(place),
                _ if is_asked || (is_coming && is_held(id)) => share.stood_in_for.push(place),
                Some(_) => share.second.push(place),
                None if is_held(id) => share.left_over.push(place),
                None => {}
            }
        }
        share
    }

    /// Shares out the disk, the most needed first. What gets room is protected, so that no copy
    /// evicts what queries are using.
    pub(super) fn plan_disk(
        &self,
        node: &Node,
        members: &Arc<Members>,
        share: &Share,
        projection: Option<&Projection>,
    ) -> DiskPlan<'_> {
        let (standing, tables) = (&self.objects.standing, node.tables.read().clone());
        let others = tables.values().filter(|table| table.name != self.name.table);
        let claimed = others.map(|table| table.objects().standing.claimed_bytes.load(Relaxed));
        let percent = node.cache.disk_capacity() / 100;
        let planned = (percent * PLANNED_DISK_PERCENT).saturating_sub(claimed.sum());
        let [first_files, second_files] =
            projection.map(|columns| self.owned_files(node, members, columns)).unwrap_or_default();
        let narrow_bytes = narrow_bytes(&first_files);
        let fit = |places: &Vec<usize>, room: &mut u64| {
            fitting(self.objects_of(places.iter().copied()), room, |object| object.size())
        };

        let mut narrow_room = planned / 100 * NARROW_DISK_PERCENT;
        let mut room = planned - narrow_room;
        let first_files = fitting(first_files, &mut narrow_room, &narrow_bytes);
        room += narrow_room;
        let first = fit(&share.first, &mut room);
        standing.claimed_bytes.store(planned - room, Relaxed);
        let (table_count, spare) = (tables.len().max(1) as u64, percent * SPARE_DISK_PERCENT);
        room += spare;
        let stood_in_for = fit(&share.stood_in_for, &mut room);
        room /= table_count;
        let [coming, second, coming_second] =
            [&share.coming, &share.second, &share.coming_second].map(|at| fit(at, &mut room));
        room = room.saturating_sub(spare / table_count);
        let second_files = fitting(second_files, &mut room, &narrow_bytes);
        // A segment that has moved here has a warm stand-in meanwhile, and a merged one has none.
        let first = Copies { objects: [coming, first].concat(), files: first_files };
        let objects = [stood_in_for, second, coming_second].concat();
        let second = Copies { objects, files: second_files };

        let objects = first.objects.iter().chain(&second.objects);
        let objects: Planned = Arc::new(objects.map(|object| object.id).collect());
        let pages = first.files.iter().chain(&second.files).flat_map(|narrow| narrow.pages);
        self.objects.protect(objects.iter().chain(pages).copied());
        let left_over = fit(&share.left_over, &mut room).into_iter().map(|object| object.id);
        let kept: HashSet<ObjectId> = left_over.chain(objects.iter().copied()).collect();
        let unkept = |places: &Vec<usize>| {
            let objects = self.objects_of(places.iter().copied()).into_iter();
            objects.map(|object| object.id).filter(|id| !kept.contains(id)).collect::<HashSet<_>>()
        };
        *standing.roomless.lock() = Some((members.clone(), unkept(&share.first)));
        node.cache.forget_objects(unkept(&share.left_over));
        DiskPlan { first, second, objects }
    }

    /// The mounted files that this node owns first and second, newest first.
    fn owned_files(
        &self,
        node: &Node,
        members: &Members,
        projection: &Projection,
    ) -> [Vec<NarrowColumns<'_>>; OWNERS] {
        let mut owned = <[Vec<_>; OWNERS]>::default();
        let files = self.file_lists.iter().rev().flat_map(|list| list.iter());
        for narrow in files.filter_map(|file| file.narrow(node, projection)) {
            let owners = file_owners(members, &narrow.file.source.location);
            if let Some(rank) = owners.iter().position(|owner| *owner == node.cluster.me()) {
                owned[rank].push(narrow);
            }
        }
        owned
    }
}

/// What a file's narrow columns take on the disk, or would, going by those of `files` that are there.
fn narrow_bytes(files: &[NarrowColumns]) -> impl Fn(&NarrowColumns) -> u64 + use<> {
    let cached = files.iter().filter_map(|it| Some((it.cached_bytes?, it.file.map.rows())));
    let sum = cached.reduce(|(bytes, rows), more| (bytes + more.0, rows + more.1));
    let per_row = sum.map_or(NARROW_BYTES_PER_ROW, |(bytes, rows)| bytes as f64 / rows as f64);
    move |narrow| narrow.cached_bytes.unwrap_or((narrow.file.map.rows() as f64 * per_row) as u64)
}

/// Those of `items` that each fit in what is left of `room`.
fn fitting<T>(mut items: Vec<T>, room: &mut u64, bytes_of: impl Fn(&T) -> u64) -> Vec<T> {
    items.retain(|item| room.checked_sub(bytes_of(item)).map(|left| *room = left).is_some());
    items
}
