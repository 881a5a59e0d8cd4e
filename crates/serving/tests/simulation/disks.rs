//! Each node's disk and its link to the store, driven by the real plan and backlog.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use itertools::Itertools;
use lakepin_cluster::LifeStage;
use lakepin_serving::residency::*;

use crate::queries::Request;
use crate::schedule::{Bug, MS, Time, Trouble};
use crate::sources::{LINK_BYTES_PER_US, REQUEST_BYTES};
use crate::table::Stake;
use crate::world::{NodeEvent, World, id, index};

/// One object lies on one machine of the store, which is harsher than S3.
const OBJECT_BYTES_PER_US: u64 = 1000;

/// What one core receives, checks and writes, with the narrow columns that go with it.
const TAKEN_BYTES_PER_CPU_US: u64 = 200;

#[derive(Default)]
pub struct Disk {
    held: BTreeMap<u32, u64>,
    protected: BTreeSet<u32>,
    asked: BTreeMap<u32, Asked>,
    pub replica: Demand,
    /// The calls that another node could have answered too.
    spared: BTreeMap<u32, Asked>,
    backlog: Backlog<u32>,
    /// Each copy under way, with its number and the bytes of the chunk that it is reading.
    copies: BTreeMap<u32, Copy>,
    copies_begun: u32,
    /// When its link is next free, for queries, for copies and for what it sends.
    pub link_free_at: [Time; 3],
    pub pace: Option<ReadPace>,
    pub copy_pace: CopyPace,
    /// The bytes that its queries have asked of the store and still hold.
    pub cold_bytes: u64,
    /// Whether some plan has found nothing missing but what the next version adds.
    pub has_its_share: bool,
    /// The segments that it is to answer for, once it has planned with its peers and the store.
    pub answers_for: Option<Vec<u32>>,
    ration: Ration,
    /// What the last plan has left for segments that queries may come to miss, if there has been one.
    room: Option<u64>,
    /// Whether the whole cluster starts, and the last plan has found copies missing.
    copies_with_all: bool,
    /// What its queries have under way at a store whose speed is limited.
    pub reading_bytes: u64,
    /// The calls that wait for their ration.
    pub readers: VecDeque<Request>,
}

struct Copy {
    number: u32,
    urgency: Urgency,
    /// What it tells its peer.
    at_sender: Urgency,
    /// How far it has read.
    offset: u64,
    chunk: u64,
    /// The peer that sends it. Once that has failed, the rest comes from the store.
    holder: Option<usize>,
    /// Whether the chunk is from that peer, which refuses some if it is busy.
    is_from_peer: bool,
}

impl Disk {
    pub fn is_copying(&self, segment: u32) -> bool {
        self.copies.contains_key(&segment)
    }

    pub fn is_relied_on(&self, now: Instant) -> bool {
        self.asked.values().chain(self.spared.values()).any(|asked| asked.is_relied_on(now))
    }

    /// Whether a query may read so many `bytes` now.
    pub fn allows_read(&mut self, bytes: u64) -> bool {
        if self.reading_bytes >= READING_BYTES {
            return false;
        }
        let is_missed = |copy: &Copy| copy.urgency == Urgency::Missed;
        let is_starting = self.copies_with_all && !self.copies.is_empty();
        !(is_starting || self.copies.values().any(is_missed)) || self.ration.take(bytes)
    }

    fn held(&self, segment: u32) -> u64 {
        self.held.get(&segment).copied().unwrap_or(0)
    }
}

impl World {
    pub fn start_warm(&mut self, node: usize) {
        for (segment, want, _, granted) in self.plan_of(node) {
            if granted > 0 && want.role != Role::HasCopy {
                self.nodes[node].disk.held.insert(segment, granted);
            }
        }
        let delay = self.random.u64(..PLAN_EVERY.as_micros() as Time);
        self.plan(node, false);
        self.after(delay, node, NodeEvent::Plan { is_due: true });
    }

    pub fn is_cold(&self, node: usize, segment: u32) -> bool {
        self.nodes[node].disk.held(segment) < self.table.sizes[segment as usize]
    }

    pub fn lacks_room(&self, node: usize, segment: u32) -> bool {
        let (disk, bytes) = (&self.nodes[node].disk, self.table.sizes[segment as usize]);
        !disk.protected.contains(&segment) && disk.room.is_some_and(|room| room < bytes)
    }

    pub fn note_asked(&mut self, node: usize, segment: u32, was_cold: bool, is_spare: bool) {
        let (now, Disk { asked, spared, .. }) = (self.instant(), &mut self.nodes[node].disk);
        let asked = if is_spare { spared } else { asked };
        let earlier = asked.get(&segment).copied();
        let again = Asked::again(earlier, 1, now, was_cold);
        asked.insert(segment, again);
        if again.is_news(earlier) {
            self.after(0, node, NodeEvent::Plan { is_due: false });
        }
    }

    pub fn note_asked_as_replica(&mut self, node: usize) {
        let now = self.instant();
        if self.nodes[node].disk.replica.note_call(now) {
            self.after(0, node, NodeEvent::Plan { is_due: false });
        }
    }

    pub fn note_new_members(&mut self, node: usize) {
        let (now, it) = (self.instant(), &mut self.nodes[node]);
        let settled = it.settling.note_change(it.members.nodes().len(), now);
        self.after((settled - now).as_micros() as Time, node, NodeEvent::Plan { is_due: false });
    }

    /// Each segment that the node has a use for, with its want, its urgency and its grant.
    fn plan_of(&mut self, node: usize) -> Vec<(u32, Want, Urgency, u64)> {
        let is_starting = self.starts_with_all(node);
        let (now, it) = (self.instant(), &mut self.nodes[node]);
        it.disk.asked.retain(|_, asked| asked.is_in_use(now));
        let served = it.layout.clone();
        it.next_layout = self.table.next().map(|next| match it.next_layout.take() {
            Some(own) if *own.placement.members() == it.members => own,
            own => self.table.layout(&it.members, next, own.as_deref().or(Some(&served))),
        });
        let next = it.next_layout.clone();
        let layouts = match &next {
            Some(next) => vec![(next, Tense::Current), (&served, Tense::Leaving)],
            None => vec![(&served, Tense::Current)],
        };
        let calls = it.disk.asked.values().chain(it.disk.spared.values());
        let all_calls = calls.map(|asked| asked.calls_per_second(now)).sum();
        let mut wanted = Vec::new();
        for (layout, tense) in layouts {
            for &Stake { segment, standing, takes_turns } in
                layout.shares.get(node).into_iter().flatten()
            {
                let (asked, is_held) = (it.disk.asked.get(&segment), it.disk.held(segment) > 0);
                let bytes = self.table.sizes[segment as usize];
                let is_in_use = asked.is_some() || it.disk.spared.contains_key(&segment);
                let calls_per_second = asked.map_or(0.0, |it| it.calls_per_second(now));
                let asked =
                    asked.filter(|it| it.is_recent(now) && it.is_worth_holding(standing, bytes));
                let is_missed = asked.is_some_and(|asked| asked.was_cold) && !is_starting;
                let is_new = self.table.new_segment() == Some(segment);
                let (urgency, holding) = (Urgency::of(is_missed, is_new), Holding::Part);
                let want = |role| {
                    let is_counted_on = takes_turns || it.stage == LifeStage::Joining;
                    let want = Want { holding, role, bytes, is_in_use, calls_per_second, is_held };
                    (segment, want, urgency.of_copy(role, is_counted_on))
                };
                let tense = match tense == Tense::Current && next.is_some() {
                    true if is_new => Tense::New,
                    true => Tense::Staying,
                    false => tense,
                };
                let has_copy = 2 * it.disk.held(segment) > bytes;
                let role = Role::of(standing, tense, asked.is_some(), has_copy)
                    .map(|role| role.sharing(it.disk.spared.get(&segment), all_calls, now));
                let is_next = || {
                    let mut before = layout.receivers(segment).take_while(|peer| *peer != id(node));
                    before.all(|peer| it.owed_since.contains_key(&index(peer)))
                };
                let is_receiver = is_new && layout.receivers(segment).contains(&id(node));
                wanted.extend(
                    Role::of_receiver(role, tense, (is_receiver, takes_turns), is_next).map(want),
                );
            }
            let replicas =
                it.disk.replica.is_needed(now).then(|| layout.placement.replicas_of(id(node)));
            for segment in replicas.into_iter().flatten().map(|item| layout.segments[item as usize])
            {
                let want = Want {
                    holding: Holding::Part,
                    role: Role::Replicates,
                    bytes: self.table.sizes[segment as usize],
                    is_in_use: it.disk.asked.contains_key(&segment),
                    calls_per_second: 0.0,
                    is_held: it.disk.held(segment) > 0,
                };
                wanted.push((segment, want, Urgency::Later));
            }
        }
        wanted.sort_by_key(|(_, want, _)| want.role);
        let wanted = wanted.into_iter().unique_by(|(segment, ..)| *segment).collect_vec();
        let wants = wanted.iter().map(|(_, want, _)| *want).collect_vec();
        let grants = plan(&wants, Budgets { disk: self.table.disk_bytes, page_maps: 0 });
        it.disk.room = Some(room_left(&wants, &grants, self.table.disk_bytes));
        wanted
            .into_iter()
            .zip(grants)
            .map(|((segment, want, urgency), granted)| (segment, want, urgency, granted))
            .collect()
    }

    pub fn plan(&mut self, node: usize, is_due: bool) {
        if self.nodes[node].has(Trouble::Dies) {
            return;
        }
        let (planned, now) = (self.plan_of(node), self.instant());
        let (has_store, is_unpaced) =
            (!self.knows_store_is_lost(node), self.has_bug(Bug::CopiesAllAtOnce));
        let is_starting = self.starts_with_all(node);
        // A real node always counts itself, and so has a share before its peers have heard of it.
        let is_member = self.nodes[node].members.contains(id(node));
        let (disk, mut jobs) = (&mut self.nodes[node].disk, Vec::new());
        disk.protected.clear();
        let answered = planned.iter().filter(|(_, want, ..)| want.role <= Role::TakesOver);
        disk.answers_for = (is_member && has_store).then(|| answered.map(|it| it.0).collect());
        for (key, want, urgency, granted) in planned {
            if want.role == Role::HasCopy && granted == 0 {
                disk.held.remove(&key);
            } else if want.role != Role::HasCopy && granted > 0 {
                disk.protected.insert(key);
                let job = ResidencyJob { key, lane: Lane::Copies, urgency, size: want.bytes };
                jobs.extend((disk.held(key) < want.bytes && has_store).then_some(job));
            }
        }
        disk.has_its_share |=
            is_member && has_store && jobs.iter().all(|job| job.urgency == Urgency::Awaited);
        disk.copies_with_all = is_starting && !jobs.is_empty();
        if is_unpaced {
            jobs.retain(|job| !disk.is_copying(job.key));
            jobs.into_iter().for_each(|job| self.start_copy(node, job));
        } else {
            for cancelled in disk.backlog.replace(jobs, now) {
                disk.copies.remove(&cancelled);
            }
            self.start_copies(node);
        }
        if is_due {
            self.after(PLAN_EVERY.as_micros() as Time, node, NodeEvent::Plan { is_due });
        }
    }

    fn start_copies(&mut self, node: usize) {
        let least = self.nodes[node].settling.least_urgency(self.instant());
        let is_leaving = self.nodes[node].stage == LifeStage::Leaving;
        let least = if is_leaving { least.min(Urgency::Awaited) } else { least };
        while let Some(job) = self.nodes[node].disk.backlog.start(least) {
            self.start_copy(node, job);
        }
        self.resume_reads(node);
    }

    fn starts_with_all(&self, node: usize) -> bool {
        self.nodes[node].stage == LifeStage::Joining && !self.nodes[node].members.is_serving()
    }

    fn start_copy(&mut self, node: usize, ResidencyJob { key, urgency, .. }: ResidencyJob<u32>) {
        let route = if urgency.asks_peers() { self.route_of(node, key) } else { Vec::new() };
        let is_coming = |first: &usize| {
            self.reaches(node, *first) && self.nodes[*first].disk.protected.contains(&key)
        };
        let holders = route.iter().filter(|peer| self.would_send((**peer, node), key, urgency));
        let owners = self.owners_of(node, key);
        let at_sender = urgency.at_sender(
            self.table.new_segment() != Some(key),
            owners,
            holders.clone().count(),
        );
        let holder = holders.copied().min_by_key(|peer| self.nodes[*peer].cores.delay(self.now));
        let awaits_peer = route.first().is_some_and(is_coming) || !route.contains(&node);
        if urgency.yields() && holder.is_none() && awaits_peer {
            return self.end_copy(node, key, false);
        }
        let in_vain = route.iter().map(|peer| self.time_in_vain((*peer, node), urgency));
        let asking = in_vain.max().filter(|_| holder.is_none()).unwrap_or(0);
        let disk = &mut self.nodes[node].disk;
        disk.copies_begun += 1;
        let copy = Copy {
            number: disk.copies_begun,
            urgency,
            at_sender,
            offset: disk.held(key),
            chunk: 0,
            holder,
            is_from_peer: false,
        };
        disk.copies.insert(key, copy);
        self.record.note_copies(disk.copies.len());
        self.pause_copy(node, key, asking);
    }

    fn pause_copy(&mut self, node: usize, segment: u32, time: Time) {
        let copy = self.nodes[node].disk.copies.get_mut(&segment).expect("it is under way");
        (copy.chunk, copy.is_from_peer) = (0, copy.holder.is_some());
        let copy = copy.number;
        self.after(time, node, NodeEvent::ChunkArrives { segment, copy });
    }

    fn read_chunk(&mut self, node: usize, segment: u32) {
        let Some(copy) = self.nodes[node].disk.copies.get(&segment) else { return };
        let Copy { holder: known, urgency, at_sender, .. } = *copy;
        let wait = known.and_then(|peer| self.wait_for_sender(peer, at_sender));
        let holder = known.filter(|_| wait.is_some());
        let refusal = known.xor(holder).map_or(0, |it| self.nodes[it].cores.delay(self.now));
        let is_first = self.route_of(node, segment).first() == Some(&node);
        if holder != known && urgency.yields() {
            return self.pause_copy(node, segment, refusal + BUSY_PEER_PAUSE.as_micros() as Time);
        }
        let copy = self.nodes[node].disk.copies.get_mut(&segment).expect("it is under way");
        copy.is_from_peer = holder.is_some();
        let requests = match (holder, copy.urgency) {
            (Some(_), _) => 1,
            (None, Urgency::Missed) => 40,
            (None, Urgency::Spare) => 4,
            (None, _) => 8,
        };
        let left = self.table.sizes[segment as usize] - copy.offset;
        copy.chunk = left.min(requests * REQUEST_BYTES);
        let Copy { chunk: bytes, urgency, number: copy, .. } = *copy;
        let mut delay = match holder {
            Some(peer) => wait.unwrap_or(0) + self.read_peer((peer, node), segment, bytes),
            None => {
                let turns = if urgency.yields() { self.take_turns(node, bytes) } else { 0 };
                refusal + turns + self.read_store(node, segment, bytes, true)
            }
        };
        let (size, now) = (self.size_and_use(node), self.instant());
        let it = &mut self.nodes[node];
        if urgency == Urgency::Missed || it.disk.copies_with_all {
            it.disk.ration.earn(bytes, it.disk.copies_with_all);
        }
        if urgency.is_paced(&it.members, is_first) {
            it.disk.copy_pace.take((bytes, urgency), size, now);
            let ends_at = it.disk.copy_pace.free_at(urgency).unwrap_or(now);
            delay = delay.max((ends_at - now).as_micros() as Time);
        }
        self.after(delay, node, NodeEvent::ChunkArrives { segment, copy });
    }

    pub fn store_chunk(&mut self, node: usize, segment: u32, number: u32) {
        let has_store = !self.nodes[node].has(Trouble::LosesStore);
        let copy = self.nodes[node].disk.copies.get(&segment);
        let Some(&Copy { holder, urgency, .. }) = copy.filter(|copy| copy.number == number) else {
            return;
        };
        let lost = holder.filter(|peer| !self.would_send((*peer, node), segment, urgency));
        let copy = self.nodes[node].disk.copies.get_mut(&segment).expect("it is under way");
        if let Some(peer) = lost {
            copy.holder = None;
            return self.pause_copy(node, segment, self.time_in_vain((peer, node), urgency));
        }
        let has_come = has_store || copy.is_from_peer;
        copy.offset += copy.chunk;
        let (bytes, is_whole) = (copy.chunk, copy.offset == self.table.sizes[segment as usize]);
        if has_come && self.schedule.cloud.has_hidden_costs && urgency.yields() {
            self.interrupt(node, bytes / TAKEN_BYTES_PER_CPU_US);
        }
        if has_come {
            self.make_room(node, bytes);
            *self.nodes[node].disk.held.entry(segment).or_default() += bytes;
        }
        if has_come && !is_whole {
            self.read_chunk(node, segment);
            return self.resume_reads(node);
        }
        self.end_copy(node, segment, has_come);
        self.start_copies(node);
    }

    fn end_copy(&mut self, node: usize, segment: u32, succeeded: bool) {
        let (now, disk) = (self.instant(), &mut self.nodes[node].disk);
        disk.copies.remove(&segment);
        let rest = disk.backlog.end(segment, succeeded, now) - now;
        if rest < PLAN_EVERY {
            self.after(rest.as_micros() as Time, node, NodeEvent::Plan { is_due: false });
        }
    }

    /// Evicts what is not protected, and then anything, until `bytes` more fit.
    pub fn make_room(&mut self, node: usize, bytes: u64) {
        let spares_planned = !self.has_bug(Bug::EvictsPlanned);
        let capacity =
            self.table.disk_bytes >> u8::from(self.nodes[node].has(Trouble::DiskShrinks));
        let Disk { held, protected, .. } = &mut self.nodes[node].disk;
        let mut excess = (held.values().sum::<u64>() + bytes).saturating_sub(capacity);
        while excess > 0 {
            let is_spared = |segment: &u32| spares_planned && protected.contains(segment);
            let victims = held.keys().copied().min_set_by_key(is_spared);
            let Some(victim) = self.random.choice(victims) else { return };
            let left = held[&victim].saturating_sub(excess);
            excess -= held[&victim] - left;
            if left == 0 {
                held.remove(&victim)
            } else {
                held.insert(victim, left)
            };
        }
    }

    /// How long a read of part of a segment takes, behind the others of this node and of that object.
    pub fn read_store(&mut self, node: usize, segment: u32, bytes: u64, is_copy: bool) -> Time {
        if self.nodes[node].has(Trouble::LosesStore) {
            return 30 * MS;
        }
        let is_cut_off = self.nodes[node].has(Trouble::LosesPeers);
        self.record.note_read((node, is_cut_off), segment, bytes, is_copy);
        let queue = |free_at: &mut Time, speed| {
            *free_at = self.now.max(*free_at) + bytes / speed;
            *free_at - self.now
        };
        let link =
            queue(&mut self.nodes[node].disk.link_free_at[usize::from(is_copy)], LINK_BYTES_PER_US);
        let object = queue(self.object_free_at.entry(segment).or_default(), OBJECT_BYTES_PER_US);
        link.max(object).max(self.wait_for_store(bytes)) + self.random.u64(30 * MS..120 * MS)
    }

    /// How long a store with a limit takes to send so many more `bytes`.
    pub fn wait_for_store(&mut self, bytes: u64) -> Time {
        let limit = self.schedule.cloud.store_bytes_per_us.filter(|_| bytes > 0);
        let Some(limit) = limit else { return 0 };
        self.store_free_at = self.now.max(self.store_free_at) + bytes / limit;
        self.store_free_at - self.now
    }
}
