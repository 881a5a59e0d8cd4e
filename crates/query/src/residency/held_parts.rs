//! The parts of one table's index that a node wants and holds.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_cluster::{LifeStage, NodeCache};
use lakepin_serving::placement::Standing;
use lakepin_serving::residency::{Holding, Role, Tense, Urgency, Want};
use lakepin_version::SegmentEntry;
use strum::VariantArray;
use tokio::time::Instant;

use super::chore::{Chore, Missing};
use super::held_signs::HeldSigns;
use super::share::TakenCalls;
use super::sources::{Route, WantedObject};
use crate::mount::{MountedSegment, Objects, OpenFile, Part, PartKind, Retainer, Version};

/// A node that answers for this many rows has enough in memory to fill huge pages.
const HUGE_PAGES_FROM_ROWS: u64 = 250_000;
/// A mounted header takes about this much of its stored bytes.
const MOUNTED_PERCENT: u64 = 150;
/// Commits and merges keep taking a little room and giving it back. So a spare copy that has lost its
/// room is mended only once it has had it again for this long.
const DISPLACED_FOR: Duration = Duration::from_secs(60);

/// Where this node stands on the route of a part.
#[derive(Clone)]
struct Stake {
    part: Part,
    rank: usize,
    standing: Standing,
    tense: Tense,
    /// The nodes that may have the part's objects.
    route: Route,
    /// Whether the part is a stripe's copy other than the first.
    is_further_copy: bool,
    /// Whether the node would hold no such copy without a loss of nodes.
    replaces_lost: bool,
    /// Whether the node is to copy it, if it is new.
    is_receiver: bool,
    takes_turns: bool,
}

pub struct HeldParts {
    objects: Arc<Objects>,
    /// The parts that the node has a role for, the most needed first.
    parts: Vec<(Part, Role, Urgency, Route)>,
    /// The objects of those parts, each once.
    wanted: Vec<(WantedObject, Role)>,
    /// By the names under which the parts are mounted.
    retainers: HashMap<ObjectId, Retainer>,
    /// A shard is mounted as soon as it is copied, and stays so while the rest of its stripe comes.
    shard_retainers: Vec<Retainer>,
    /// The objects that the last plan has room for.
    granted: HashSet<ObjectId>,
    /// Those that it has none for.
    roomless: HashSet<ObjectId>,
    /// The objects that some plan has put on the disk, and when a later one last had no room for each.
    copied: HashMap<ObjectId, Option<Instant>>,
    signs: HeldSigns,
}

impl HeldParts {
    pub fn new(objects: Arc<Objects>) -> Self {
        let (retainers, shard_retainers, granted, roomless, copied, signs) = Default::default();
        Self {
            objects,
            parts: Vec::new(),
            wanted: Vec::new(),
            retainers,
            shard_retainers,
            granted,
            roomless,
            copied,
            signs,
        }
    }

    /// What the node has a use for of the `newest` version, and of the one that queries are `leaving`.
    pub fn wants(
        &mut self,
        newest: &Version,
        leaving: Option<&Version>,
        TakenCalls { needed: asked, spare }: &TakenCalls,
        replicates: bool,
    ) -> impl Iterator<Item = Want> {
        let (cache, now) = (&self.objects.ranges.cache, Instant::now().into_std());
        let old_keys = leaving.into_iter().flat_map(|old| {
            PartKind::served()
                .flat_map(|kind| old.parts(kind))
                .flat_map(|part| old.mount_keys(part))
        });
        let old_keys: HashSet<_> = old_keys.collect();
        let old_parts =
            leaving.into_iter().flat_map(|old| PartKind::served().flat_map(|it| old.parts(it)));
        let old_ids: HashSet<_> = old_parts.clone().map(Part::id).collect();
        let old_objects: HashSet<_> = old_parts.flat_map(Part::copied).map(|it| it.id).collect();
        let versions =
            [(newest, Tense::Current)].into_iter().chain(leaving.zip(Some(Tense::Leaving)));
        let shares = versions.flat_map(|(version, tense)| share_of(version, tense));
        // When all nodes start, a copy that began again as a missed one would only take from the others.
        let (is_starting, cluster) = (self.starts_with_all(), &self.objects.peers.cluster);
        let is_joining = cluster.stage() == LifeStage::Joining;
        let all_calls =
            asked.values().chain(spare.values()).map(|it| it.calls_per_second(now)).sum();
        let roles = shares.filter_map(|stake| {
            let Stake {
                part,
                rank,
                standing,
                tense,
                route,
                is_further_copy,
                replaces_lost,
                is_receiver,
                takes_turns,
            } = stake;
            let (id, is_current) = (part.id(), tense == Tense::Current);
            let is_new = is_current && leaving.is_some() && !old_keys.contains(&part.mount_key());
            let bytes = part.copied().into_iter().map(|object| object.size()).sum();
            let asked = asked
                .get(&id)
                .filter(|it| it.is_recent(now) && it.is_worth_holding(standing, bytes));
            let urgency =
                Urgency::of(asked.is_some_and(|asked| asked.was_cold) && !is_starting, is_new);
            let tense = match is_current && leaving.is_some() {
                true if old_ids.contains(&id) => Tense::Staying,
                true => Tense::New,
                false => tense,
            };
            let held = || part.copied().iter().map(|it| cache.disk_bytes_of(it.id)).sum::<u64>();
            let role = match is_further_copy {
                true => Role::of_further_copy(standing, tense),
                false => Role::of(standing, tense, asked.is_some(), 2 * held() > bytes),
            };
            let role = role.map(|role| role.sharing(spare.get(&id), all_calls, now));
            let is_next = || route.iter().take(rank).all(|node| cluster.is_suspect(*node));
            let role = Role::of_receiver(role, tense, (is_receiver, takes_turns), is_next)?;
            let urgency = match replaces_lost {
                true => Urgency::Spare,
                false => urgency.of_copy(role, takes_turns || is_joining),
            };
            Some((part, role, urgency, route))
        });
        let replicated = [newest].into_iter().chain(leaving).filter(|_| replicates);
        let replicas = replicated.flat_map(replicas_of);
        let roles = roles
            .chain(replicas.map(|(part, route)| (part, Role::Replicates, Urgency::Later, route)));
        // A part that has moved here has a warm former owner meanwhile, and a merged one has none.
        self.parts = roles
            .sorted_by_key(|(_, role, urgency, _)| (*role != Role::WillAnswer, *role, *urgency))
            .collect();
        let owners = newest.placement(PartKind::Segment).spread().copies();
        let objects = self.parts.iter().flat_map(|&(ref part, role, urgency, ref route)| {
            let old_objects = &old_objects;
            let wanted = move |object: ObjectRef| {
                // A version waits only for the objects that it adds.
                let can_wait = old_objects.contains(&object.id);
                let urgency =
                    if can_wait && urgency == Urgency::Awaited { Urgency::Later } else { urgency };
                let is_shard = matches!(part, Part::Stripe(it) if it.shards.contains(&object));
                let is_row_map = part.row_map() == Some(object);
                let role = if is_row_map { role.of_row_map(can_wait) } else { role };
                (
                    WantedObject {
                        object,
                        urgency,
                        is_served: !role.is_future(),
                        owners,
                        route: route.clone(),
                        is_shard,
                        is_whole: true,
                    },
                    role,
                )
            };
            part.copied().into_iter().map(wanted)
        });
        self.wanted = objects.unique_by(|(wanted, _)| wanted.object.id).collect();
        let calls = |part: &Part| asked.get(&part.id()).or_else(|| spare.get(&part.id()));
        let used = self.parts.iter().filter_map(|(part, ..)| Some((part, calls(part)?)));
        let rates = used.flat_map(|(part, asked)| {
            part.copied().into_iter().map(|object| (object, asked.calls_per_second(now)))
        });
        let rates = rates.into_grouping_map().reduce(|most, _, rate| most.max(rate));
        let objects = &self.objects;
        self.wanted.iter().flat_map(move |(wanted, role)| {
            wants_of(objects, wanted, *role, rates.get(&wanted.object).copied())
        })
    }

    /// The segments whose files the node has a use for, of those that it has just wanted. The files of a
    /// spare copy wait for that, and so for idle time.
    pub fn segments(&self) -> impl Iterator<Item = (&SegmentEntry, Role, &Route)> {
        self.parts.iter().filter_map(move |&(ref part, role, urgency, ref route)| {
            let Part::Segment(entry) = part else { return None };
            let waits = urgency == Urgency::Spare && self.lacks_planned(entry.segment);
            (role != Role::HasCopy && !waits).then_some((entry, role, route))
        })
    }

    /// The names under which the parts that it can answer for are routed.
    pub fn warm(&self) -> impl Iterator<Item = ObjectId> {
        let warm = self.parts.iter().filter(|(part, ..)| part.is_warm(&self.objects));
        warm.map(|(part, ..)| part.routed_id())
    }

    /// Takes a grant for each want. It keeps what has room, and lists what is `missing` of that.
    /// Returns whether all that the node is to answer for has room.
    pub fn take_up(
        &mut self,
        grants: &mut impl Iterator<Item = u64>,
        missing: &mut Vec<Missing>,
    ) -> bool {
        let (mut protected, mut evicted, mut fits) = (Vec::new(), Vec::new(), true);
        for (&mut (ref mut wanted, role), (granted, for_peers)) in
            self.wanted.iter_mut().zip(grants.tuples())
        {
            let WantedObject { object, urgency, is_shard, .. } = *wanted;
            wanted.is_whole = !is_shard || for_peers > 0;
            if !wanted.is_whole {
                self.objects.keep_only_searched(object);
            }
            fits &= granted > 0 || role > Role::TakesOver;
            let displaced_at = self.copied.get_mut(&object.id).and_then(|at| {
                *at = (granted == 0).then(Instant::now).or(*at);
                *at
            });
            let can_wait = matches!(role, Role::StandsBy | Role::Replicates)
                && urgency.yields()
                && displaced_at.is_some_and(|at| at.elapsed() < DISPLACED_FOR);
            if role == Role::HasCopy {
                evicted.extend((granted == 0).then_some(object.id));
            } else if granted > 0 {
                protected.push(object.id);
                if !can_wait && !wanted.is_held(&self.objects) {
                    let chore = Chore::Copy(self.objects.clone(), wanted.clone(), role);
                    missing.push(Missing { chore, urgency, delays_readiness: !role.is_future() });
                }
            }
        }
        self.drop_partial_replicas(&mut protected, missing);
        let shards = self.wanted.iter().filter(|(it, role)| it.is_shard && *role != Role::HasCopy);
        self.shard_retainers =
            shards.map(|(it, _)| self.objects.mounts.retain(it.object.id)).collect();
        let are_all_copying = self.starts_with_all() && !missing.is_empty();
        self.objects.ranges.are_all_copying.store(are_all_copying, Relaxed);
        protected.iter().for_each(|object| _ = self.copied.entry(*object).or_default());
        self.granted = protected.iter().copied().collect();
        let wanted = self.wanted.iter().map(|(wanted, _)| wanted.object.id);
        self.roomless = wanted.filter(|object| !self.granted.contains(object)).collect();
        self.objects.protect(protected);
        self.objects.ranges.cache.forget_objects(evicted);
        fits
    }

    /// A further copy of a stripe is asked only while it is warm, so it is of no use without some shard.
    fn drop_partial_replicas(&self, granted: &mut Vec<ObjectId>, missing: &mut Vec<Missing>) {
        let stripes = self.parts.iter().filter(|(part, ..)| matches!(part, Part::Stripe(_)));
        let (mut useless, mut of_use) = (HashSet::default(), HashSet::default());
        for (part, role, ..) in stripes {
            let objects = part.copied().into_iter().map(|object| object.id);
            match *role == Role::Replicates && !objects.clone().all(|it| granted.contains(&it)) {
                true => useless.extend(objects),
                false => of_use.extend(objects),
            }
        }
        let stays = |object: &ObjectId| !useless.contains(object) || of_use.contains(object);
        granted.retain(stays);
        missing.retain(|it| !matches!(&it.chore, Chore::Copy(_, it, _) if !stays(&it.object.id)));
    }

    /// Likewise for the signs that fit in `room_bytes` of memory, which are then so much less.
    pub fn take_up_signs(&mut self, room_bytes: &mut u64, missing: &mut Vec<Missing>) {
        let parts = self.parts.iter().map(|(part, role, ..)| (part, *role));
        self.signs.take_up(&self.objects, parts, room_bytes, missing);
    }

    /// Likewise for headers, which are mounted whether or not the disk has room for their parts.
    pub fn take_up_headers(&mut self, room_bytes: &mut u64, missing: &mut Vec<Missing>) -> bool {
        let answered = self.parts.iter().filter(|(_, role, ..)| *role <= Role::TakesOver);
        if answered.map(|(part, ..)| part.weight()).sum::<u64>() >= HUGE_PAGES_FROM_ROWS {
            lakepin_cluster::allow_huge_pages(true);
        }
        let (mut known, mut counted, mut fits) =
            (std::mem::take(&mut self.retainers), HashSet::default(), true);
        let parts = self.parts.iter().filter(|(_, role, ..)| *role != Role::HasCopy);
        for &(ref part, role, urgency, _) in parts.unique_by(|(part, ..)| part.mount_key()) {
            let headers = part.copied().into_iter().filter(|object| counted.insert(object.id));
            let stored: u64 = headers.map(|object| object.size() - object.header.offset).sum();
            let Some(left) = room_bytes.checked_sub(stored * MOUNTED_PERCENT / 100) else {
                fits &= role > Role::TakesOver;
                continue;
            };
            *room_bytes = left;
            let key = part.mount_key();
            let retainer = known.remove(&key).unwrap_or_else(|| self.objects.mounts.retain(key));
            // A replica is asked only while it is warm.
            let is_of_use = role != Role::Replicates
                || part.copied().iter().all(|object| self.granted.contains(&object.id));
            if !retainer.is_mounted() && is_of_use {
                let chore = Chore::Mount(
                    self.objects.clone(),
                    part.clone(),
                    self.copies_before(part, missing),
                );
                missing.push(Missing { chore, urgency, delays_readiness: !role.is_future() });
            }
            self.retainers.insert(key, retainer);
        }
        fits
    }

    /// Likewise for the first blocks of the mounted parts that the disk has no room for.
    pub fn take_up_first_blocks(&self, missing: &mut Vec<Missing>) {
        let (first_blocks, mut wanted) = (&self.objects.first_blocks, HashSet::default());
        for &(ref part, role, urgency, _) in &self.parts {
            let objects = part.with_first_blocks().into_iter().map(|object| object.id);
            if objects.clone().all(|id| self.granted.contains(&id) || wanted.contains(&id))
                || matches!(role, Role::Replicates | Role::HasCopy)
                || !self.retainers.contains_key(&part.mount_key())
            {
                continue;
            }
            if !objects.clone().all(|id| first_blocks.are_settled(id)) {
                let chore = Chore::MountFirstBlocks(self.objects.clone(), part.clone());
                missing.push(Missing { chore, urgency, delays_readiness: !role.is_future() });
            }
            wanted.extend(objects);
        }
        first_blocks.retain(|object| wanted.contains(object));
    }

    /// Those of the `missing` copies that mounting a `part` would otherwise read once more.
    fn copies_before(&self, part: &Part, missing: &[Missing]) -> Vec<WantedObject> {
        let Part::Stripe(stripe) = part else { return Vec::new() };
        let copies = missing.iter().filter_map(|missing| match &missing.chore {
            Chore::Copy(_, wanted, _) if stripe.shards.contains(&wanted.object) => Some(wanted),
            _ => None,
        });
        copies.filter(|_| !self.objects.ranges.cache.is_disk_late()).cloned().collect()
    }

    /// Whether it has yet to copy an `object` that has room, or that no plan has seen.
    fn lacks_planned(&self, object: ObjectRef) -> bool {
        !self.roomless.contains(&object.id) && !self.objects.ranges.has_copy(object)
    }

    fn starts_with_all(&self) -> bool {
        let cluster = &self.objects.peers.cluster;
        cluster.stage() == LifeStage::Joining
            && !cluster.members().is_serving()
            && !self.objects.ranges.cache.is_disk_late()
    }

    /// Frees the memory of what is no longer mounted, and the disk too unless it is still wanted.
    pub fn sweep(&mut self) {
        let Self { objects, wanted, copied, .. } = self;
        objects.ranges.cache.forget_values(objects.unmount_unused());
        let headers = objects.mounts.count::<MountedSegment>() + objects.mounts.count::<OpenFile>();
        metrics::gauge!("lakepin_mounted_headers", "table" => objects.table.clone())
            .set(headers as f64);
        let wanted: HashSet<_> = wanted.iter().map(|(wanted, _)| wanted.object.id).collect();
        let unneeded = copied.extract_if(|id, _| !wanted.contains(id) && !objects.is_open(*id));
        objects.ranges.cache.forget_objects(unneeded.map(|(id, _)| id));
    }
}

impl Drop for HeldParts {
    fn drop(&mut self) {
        self.objects.protect([]);
        self.objects.ranges.cache.forget_objects(self.copied.keys().copied());
    }
}

/// What searches read of an object, which get so many `calls_per_second`, and then the rest. The owners
/// of a stripe's first copy keep that for their peers, if they have room.
fn wants_of(
    objects: &Objects,
    wanted: &WantedObject,
    role: Role,
    calls_per_second: Option<f64>,
) -> [Want; 2] {
    let (cache, object) = (&objects.ranges.cache, wanted.object);
    let (bytes, held) = (wanted.searched_bytes(objects), cache.disk_bytes_of(object.id));
    let room = cache.disk_room_of(object.id) + NodeCache::room_for(bytes.saturating_sub(held));
    let searched = Want {
        holding: Holding::Part,
        role,
        bytes: room.saturating_sub(held.saturating_sub(bytes)),
        is_in_use: calls_per_second.is_some(),
        calls_per_second: calls_per_second.unwrap_or(0.0),
        // Every mounted part has its header on the disk, and that must not outrank a copy.
        is_held: 2 * held > bytes,
    };
    let is_source = wanted.is_source(objects.peers.cluster.me());
    // What has been given up once is not worth reading again.
    let is_at_hand = objects.ranges.has_copy(object) || !objects.has_searched(object);
    let bytes = if is_source && is_at_hand { object.size() - bytes } else { 0 };
    [searched, Want { role: role.max(Role::Supplies), bytes, ..searched }]
}

/// The parts on whose routes this node stands, the newest first, with its rank on each.
fn share_of(version: &Version, tense: Tense) -> Vec<Stake> {
    let mut share = Vec::new();
    for &kind in PartKind::VARIANTS {
        let placement = version.placement(kind);
        for (index, rank) in placement.share_of(version.objects.peers.cluster.me()).rev() {
            let part = version.parts(kind)[index as usize].clone();
            let first = first_copy(version.parts(kind), index);
            let (route, is_further_copy) = (placement.nodes(first).collect(), first != index);
            let replaces_lost = is_further_copy && placement.replaces_lost(index, rank);
            let is_receiver = !is_further_copy && rank < placement.receivers(index).count();
            let (takes_turns, standing) =
                (placement.takes_turns(index, rank), placement.standing(index, rank));
            let tense = match tense {
                _ if PartKind::served().contains(&kind) => tense,
                Tense::Current if kind == PartKind::ComingStripe || version.announces(&part) => {
                    Tense::Coming
                }
                _ => continue,
            };
            let stake = Stake {
                part,
                rank,
                standing,
                tense,
                route,
                is_further_copy,
                replaces_lost,
                is_receiver,
                takes_turns,
            };
            let companions = version.companions(&stake.part).into_iter();
            share.extend(companions.map(|part| Stake { part, ..stake.clone() }));
            share.push(stake);
        }
    }
    share
}

/// The copies of a stripe are the same objects, so the first one's owner reads the store for all.
fn first_copy(parts: &[Part], index: u32) -> u32 {
    let Part::Stripe(copy) = &parts[index as usize] else { return index };
    let is_same = |part: &Part| matches!(part, Part::Stripe(other) if other.shards == copy.shards);
    parts.iter().position(is_same).map_or(index, |first| first as u32)
}

/// The parts that this node answers for when its group is asked.
fn replicas_of(version: &Version) -> Vec<(Part, Route)> {
    let mut replicas = Vec::new();
    for kind in PartKind::served() {
        let placement = version.placement(kind);
        for index in placement.replicas_of(version.objects.peers.cluster.me()) {
            let part = &version.parts(kind)[index as usize];
            let route = Route::from_iter(placement.nodes(first_copy(version.parts(kind), index)));
            let parts = version.companions(part).into_iter().chain([part.clone()]);
            replicas.extend(parts.map(|part| (part, route.clone())));
        }
    }
    replicas
}
