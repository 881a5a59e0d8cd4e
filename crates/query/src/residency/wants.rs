//! Lists what a node has a use for of one table, and turns what the plan grants into jobs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::FutureExt;
use futures::future::BoxFuture;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_cluster::Members;
use lakepin_pages::{Fetcher, Projection};
use lakepin_serving::placement::OWNERS;
use lakepin_serving::residency::{Holding, Job, Lane, Role, Tense, Urgency, Want};
use strum::VariantArray;
use tokio::time::Instant;

use super::owned_files::OwnedFiles;
use super::share::{Share, Versions};
use crate::failure::Result;
use crate::mount::{Kind, Objects, Part, Pin, Version};
use crate::protocol::Selection;

/// What a row's narrow columns are taken to need, until some file's are on the disk.
const COLUMN_BYTES_PER_ROW: f64 = 50.0;
/// A node that answers for this many rows has enough in memory to fill huge pages.
const HUGE_PAGES_FROM_ROWS: u64 = 250_000;
/// A node with a large share is ready after this long, and goes on copying.
const LONGEST_FIRST_WARM_UP: Duration = Duration::from_secs(10);
/// A starting node is ready without the lists beyond this many of its newest files.
const FILES_BEFORE_READY: usize = 2048;

/// Names a job in every plan.
pub type Key = (Lane, ObjectId);

/// What a job does.
pub enum Chore {
    Mount(Arc<Objects>, Part),
    Copy(Arc<Objects>, ObjectRef),
    MountPageMaps(Arc<OwnedFiles>),
    CopyColumns(Arc<OwnedFiles>, Projection, usize),
}

/// What the reconciler holds of one table.
pub struct Holdings {
    pub share: Arc<Share>,
    /// By the names under which they are mounted.
    pins: HashMap<ObjectId, Pin>,
    /// By their lists, for the members and the columns beside them.
    files: HashMap<ObjectId, [Arc<OwnedFiles>; OWNERS]>,
    files_are_for: Option<(Arc<Members>, Vec<i32>)>,
    /// The objects that some plan has put on the disk.
    copied: HashSet<ObjectId>,
    /// The generation that is being prepared, and the jobs that it waits for.
    awaited: (u64, HashSet<Key>),
    /// When the node first had a plan, and the jobs that its readiness waits for.
    warm_up: Option<(Instant, HashSet<Key>)>,
}

/// A table's wants, and what each is for.
#[derive(Default)]
pub struct Wanted {
    pub wants: Vec<Want>,
    items: Vec<(Item, Urgency)>,
    parts: Vec<(Part, Role, Urgency)>,
    projection: Option<Projection>,
    generation: Option<u64>,
}

enum Item {
    Object(ObjectRef),
    Files(Arc<OwnedFiles>),
}

impl Chore {
    pub fn run(self, fetcher: &Fetcher, urgency: Urgency) -> BoxFuture<'static, Result<()>> {
        match self {
            Self::Mount(objects, part) => async move { part.mount(&objects).await }.boxed(),
            Self::Copy(objects, object) => {
                async move { objects.copy(object, urgency).await }.boxed()
            }
            Self::MountPageMaps(files) => files.mount_page_maps().boxed(),
            Self::CopyColumns(files, projection, count) => {
                files.copy_columns(fetcher.clone(), projection, count).boxed()
            }
        }
    }
}

impl Holdings {
    pub fn new(share: Arc<Share>) -> Self {
        Self {
            share,
            pins: HashMap::default(),
            files: HashMap::default(),
            files_are_for: None,
            copied: HashSet::default(),
            awaited: Default::default(),
            warm_up: None,
        }
    }

    /// All that the node has a use for, the newest first.
    pub fn wanted(&mut self, members: &Arc<Members>) -> Wanted {
        let Versions { served, next, .. } = self.share.versions.lock().clone();
        let Some((generation, newest)) = next.as_ref().or(served.as_ref()) else {
            return Wanted::default();
        };
        served.as_ref().inspect(|(_, version)| version.remember_owners());
        let leaving = served.as_ref().filter(|_| next.is_some()).map(|(_, version)| &**version);
        let mut wanted = Wanted { generation: Some(*generation), ..Wanted::default() };
        self.want_parts(&mut wanted, newest, leaving);
        self.want_files(&mut wanted, newest, leaving, members);
        wanted
    }

    fn want_parts(&self, wanted: &mut Wanted, newest: &Version, leaving: Option<&Version>) {
        let Objects { peers, ranges, .. } = &*self.share.objects;
        let (me, asked) = (peers.cluster.me(), self.share.lately_asked());
        let versions =
            [(newest, Tense::Current)].into_iter().chain(leaving.zip(Some(Tense::Leaving)));
        let old_parts = leaving.into_iter().cartesian_product(Kind::served());
        let old_keys: HashSet<_> = old_parts
            .flat_map(|(version, kind)| version.parts(kind))
            .map(Part::mount_key)
            .collect();
        for ((version, tense), kind) in versions.cartesian_product(Kind::VARIANTS) {
            let is_merged = |id| version.root.coming.iter().any(|it| it.merged.segment.id == id);
            for (index, rank) in version.placement(*kind).share_of(me).rev() {
                let part = version.parts(*kind)[index as usize];
                let id = part.main().id;
                let tense = match kind {
                    Kind::AfterMerges if tense == Tense::Current && is_merged(id) => Tense::Coming,
                    Kind::AfterMerges => continue,
                    _ => tense,
                };
                let (asked, has_copy) = (asked.get(&id), ranges.cache.disk_bytes_of(id) > 0);
                let is_new = leaving.is_some()
                    && tense == Tense::Current
                    && !old_keys.contains(&part.mount_key());
                let urgency = match asked {
                    Some(asked) if asked.was_cold => Urgency::Missed,
                    _ if is_new => Urgency::Awaited,
                    _ => Urgency::Later,
                };
                let role = Role::of(rank, tense, asked.is_some(), has_copy);
                wanted.parts.extend(role.map(|role| (part, role, urgency)));
            }
        }
        // A part that has moved here has a warm former owner meanwhile, and a merged one has none.
        wanted.parts.sort_by_key(|(_, role, _)| (*role != Role::WillAnswer, *role));
        let mut listed = HashMap::<ObjectId, usize>::default();
        for &(part, role, urgency) in &wanted.parts {
            for object in part.copied() {
                let index = *listed.entry(object.id).or_insert(wanted.wants.len());
                if index == wanted.wants.len() {
                    let is_held = ranges.cache.disk_bytes_of(object.id) > 0;
                    let (holding, bytes) = (Holding::Part, object.size());
                    wanted.wants.push(Want { holding, role, bytes, is_held });
                    wanted.items.push((Item::Object(object), urgency));
                }
                wanted.items[index].1 = wanted.items[index].1.min(urgency);
            }
        }
    }

    fn want_files(
        &mut self,
        wanted: &mut Wanted,
        newest: &Version,
        leaving: Option<&Version>,
        members: &Arc<Members>,
    ) {
        let (objects, fields) = (&self.share.objects, newest.default_fields(false));
        let columns = Selection { fields: fields.clone(), as_written: false };
        wanted.projection = newest.projection(&columns).ok();
        let mut known = std::mem::take(&mut self.files);
        let are_for = (members.clone(), fields);
        if self.files_are_for.replace(are_for.clone()) != Some(are_for) {
            known.clear();
        }
        let old_lists = leaving.map_or(&[][..], |version| &version.file_lists);
        let old_ids: HashSet<_> = old_lists.iter().map(|list| list.id).collect();
        let measured = known.values().flatten().map(|files| files.measured());
        let (bytes, rows) = measured.fold((0, 0), |sum, it| (sum.0 + it.bytes, sum.1 + it.rows));
        let bytes_per_row =
            if rows > 0 { bytes as f64 / rows as f64 } else { COLUMN_BYTES_PER_ROW };
        let mut by_role = <[Vec<_>; OWNERS]>::default();
        for list in newest.file_lists.iter().rev().chain(old_lists) {
            if self.files.contains_key(&list.id) {
                continue;
            }
            let find = || OwnedFiles::of(objects, list, members, objects.peers.cluster.me());
            let owned = known.remove(&list.id).unwrap_or_else(find);
            let is_new = leaving.is_some() && !old_ids.contains(&list.id);
            for (same_role, files) in by_role.iter_mut().zip(&owned) {
                same_role.extend((files.count() > 0).then(|| (files.clone(), is_new)));
            }
            self.files.insert(list.id, owned);
        }
        for (role, same_role) in [Role::Answers, Role::StandsBy].into_iter().zip(by_role) {
            for (files, is_new) in same_role {
                // The newest files have the first claim, so none counts as held.
                let want = |holding, bytes| Want { holding, role, bytes, is_held: false };
                wanted.wants.push(want(Holding::PageMaps, files.page_map_bytes));
                wanted.wants.push(want(Holding::Columns, files.column_bytes(bytes_per_row)));
                let urgency = if is_new { Urgency::Awaited } else { Urgency::Later };
                wanted.items.push((Item::Files(files.clone()), urgency));
                wanted.items.push((Item::Files(files), urgency));
            }
        }
    }

    /// Pins and protects what has its `grants`, lets go of the rest, and lists what is missing.
    pub fn take_up(&mut self, wanted: Wanted, grants: &[u64]) -> Vec<(Job<Key>, Chore)> {
        let objects = self.share.objects.clone();
        let mut missing = self.pin_parts(&wanted.parts);
        let (mut protected, mut evicted, mut files_so_far) = (Vec::new(), Vec::new(), 0);
        for (((item, urgency), want), granted) in
            wanted.items.into_iter().zip(wanted.wants).zip(grants)
        {
            let mut is_first = want.role == Role::Answers;
            let (lane, id, size, chore) = match item {
                Item::Object(object) if want.role == Role::HasCopy => {
                    evicted.extend((*granted == 0).then_some(object.id));
                    continue;
                }
                Item::Object(_) if *granted == 0 => continue,
                Item::Object(object) => {
                    protected.push(object.id);
                    if objects.ranges.has_copy(object) {
                        continue;
                    }
                    (Lane::Copies, object.id, object.size(), Chore::Copy(objects.clone(), object))
                }
                Item::Files(files) if want.holding == Holding::PageMaps => {
                    files_so_far += files.count();
                    is_first = files_so_far <= FILES_BEFORE_READY;
                    let size = files.pin_page_maps(*granted).min(Lane::Headers.width());
                    (Lane::Headers, files.id, size as u64, Chore::MountPageMaps(files))
                }
                Item::Files(files) => {
                    is_first &= files_so_far <= FILES_BEFORE_READY;
                    let count = files.protect_columns(*granted, want.bytes);
                    let Some((count, columns)) = count.zip(wanted.projection.clone()) else {
                        continue;
                    };
                    let size = count.min(Lane::Columns.width()) as u64;
                    (Lane::Columns, files.id, size, Chore::CopyColumns(files, columns, count))
                }
            };
            missing.extend((size > 0).then_some((
                Job { key: (lane, id), lane, urgency, size },
                chore,
                is_first,
            )));
        }
        self.copied.extend(&protected);
        objects.protect(protected);
        objects.ranges.cache.forget_objects(evicted);
        if let Some(generation) = wanted.generation {
            self.wait_for(generation, &missing);
        }
        missing.into_iter().map(|(job, chore, _)| (job, chore)).collect()
    }

    /// Gives the jobs that mount what is missing, and whether a starting node waits for each.
    fn pin_parts(&mut self, parts: &[(Part, Role, Urgency)]) -> Vec<(Job<Key>, Chore, bool)> {
        let (objects, mut known) = (&self.share.objects, std::mem::take(&mut self.pins));
        let answered = parts.iter().filter(|(_, role, _)| *role == Role::Answers);
        if answered.map(|(part, ..)| part.weight()).sum::<u64>() >= HUGE_PAGES_FROM_ROWS {
            lakepin_cluster::allow_huge_pages(true);
        }
        let mut missing = Vec::new();
        for &(part, role, urgency) in parts.iter().filter(|(_, role, _)| *role != Role::HasCopy) {
            let (id, lane) = (part.mount_key(), Lane::Headers);
            if self.pins.contains_key(&id) {
                continue;
            }
            let pin = known.remove(&id).unwrap_or_else(|| objects.mounts.pin(id));
            if !pin.is_mounted() {
                let job = Job { key: (lane, id), lane, urgency, size: 1 };
                let is_served = !matches!(role, Role::WillAnswer | Role::WillStandBy);
                missing.push((job, Chore::Mount(objects.clone(), part), is_served));
            }
            self.pins.insert(id, pin);
        }
        missing
    }

    /// A new version waits for its parts and page maps. A node that has yet to mount older page maps
    /// holds no version back for them, since it would do so for every commit.
    fn wait_for(&mut self, generation: u64, missing: &[(Job<Key>, Chore, bool)]) {
        let is_page_maps = |chore: &Chore| matches!(chore, Chore::MountPageMaps(_));
        let is_behind = missing
            .iter()
            .any(|(job, chore, _)| is_page_maps(chore) && job.urgency == Urgency::Later);
        let awaited = missing.iter().filter(|(job, chore, _)| {
            job.urgency == Urgency::Awaited
                && job.lane != Lane::Columns
                && !(is_behind && is_page_maps(chore))
        });
        self.awaited = (generation, awaited.map(|(job, ..)| job.key).collect());
        let first = missing.iter().filter(|(.., is_first)| *is_first).map(|(job, ..)| job.key);
        let began = self.warm_up.take().map_or_else(Instant::now, |(began, _)| began);
        self.warm_up = Some((began, first.collect()));
    }

    /// Stops waiting for the jobs that `have_ended`, and tells those who wait for this table.
    pub fn report(&mut self, have_ended: impl Fn(&Key) -> bool) {
        let Self { share, awaited: (generation, awaited), warm_up: Some((began, first)), .. } =
            self
        else {
            return;
        };
        awaited.retain(|key| !have_ended(key));
        if awaited.is_empty() {
            share.prepared.send_if_modified(|it| std::mem::replace(it, *generation) != *generation);
        }
        if !share.is_warm.load(Relaxed) {
            first.retain(|key| !have_ended(key));
            share
                .is_warm
                .store(first.is_empty() || began.elapsed() > LONGEST_FIRST_WARM_UP, Relaxed);
        }
    }

    /// Frees the memory and the disk of what is no longer mounted.
    pub fn sweep(&mut self) {
        let objects = &self.share.objects;
        objects.ranges.cache.forget_values(objects.unmount_unused());
        let Versions { served, next, .. } = self.share.versions.lock().clone();
        let versions = served.iter().chain(&next).map(|(_, version)| version);
        let parts =
            versions.cartesian_product(Kind::VARIANTS).flat_map(|(it, kind)| it.parts(*kind));
        let named: HashSet<_> = parts.flat_map(Part::copied).map(|object| object.id).collect();
        let unneeded = self.copied.extract_if(|id| !named.contains(id) && !objects.is_open(*id));
        objects.ranges.cache.forget_objects(unneeded);
    }
}

impl Drop for Holdings {
    fn drop(&mut self) {
        self.share.objects.protect([]);
        self.share.objects.ranges.cache.forget_objects(self.copied.drain());
        self.share.prepared.send_replace(u64::MAX);
    }
}
