//! What the reconciler holds of one table, and who waits for the rest.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashSet;
use lakepin_cluster::NodeId;
use lakepin_serving::residency::{Role, Urgency, Want, room_lacking};
use tokio::time::Instant;

use super::chore::{Chore, ChoreKey, Missing};
use super::held_files::HeldFiles;
use super::held_parts::HeldParts;
use super::share::{NodeShare, Planned, Versions};
use crate::mount::{PartKind, files_id};

pub struct Holdings {
    share: Arc<NodeShare>,
    parts: HeldParts,
    files: HeldFiles,
    /// That of the newest version in the plan.
    generation: u64,
    /// Where its wants lie among those of all tables.
    wants: Range<usize>,
    lacking_bytes: u64,
    /// The jobs that this version waits for.
    awaited: HashSet<ChoreKey>,
    /// The jobs that the node's readiness waits for.
    first_jobs: HashSet<ChoreKey>,
    /// The copies that it is to answer from.
    first_copies: HashSet<ChoreKey>,
}

impl Holdings {
    pub fn new(share: Arc<NodeShare>) -> Self {
        Self {
            parts: HeldParts::new(share.objects.clone()),
            files: HeldFiles::default(),
            share,
            generation: 0,
            wants: 0..0,
            lacking_bytes: 0,
            awaited: HashSet::default(),
            first_jobs: HashSet::default(),
            first_copies: HashSet::default(),
        }
    }

    /// Adds all that the node has a use for to `wants`. Returns false if the table was dropped.
    pub fn want(&mut self, wants: &mut Vec<Want>) -> bool {
        let Versions { served, next, .. } = self.share.versions.lock().clone();
        let Some((generation, newest)) = next.as_ref().or(served.as_ref()) else { return false };
        self.generation = *generation;
        let served = served.as_ref().map(|(_, version)| &**version);
        served.inspect(|version| version.remember_owners());
        let leaving = served.filter(|_| next.is_some());
        let replicates = self.share.replica.lock().is_needed(Instant::now().into_std());
        let first = wants.len();
        wants.extend(self.parts.wants(newest, leaving, &self.share.recent_calls(), replicates));
        wants.extend(self.files.wants(newest, leaving, self.parts.segments()));
        self.wants = first..wants.len();
        true
    }

    /// Notes and returns how much more disk its own of all `wants` would need, beside their `grants`.
    pub fn note_lack(&mut self, wants: &[Want], grants: &[u64]) -> u64 {
        self.lacking_bytes = room_lacking(&wants[self.wants.clone()], &grants[self.wants.clone()]);
        self.lacking_bytes
    }

    /// Takes a grant for each of those wants, and some of the rooms in memory. The disk has so much room
    /// left for what queries may come to miss. Returns what is to be fetched.
    pub fn take_up(
        &mut self,
        (grants, disk_room): (&mut impl Iterator<Item = u64>, u64),
        room_for_headers: &mut u64,
        room_for_signs: &mut u64,
    ) -> Vec<Missing> {
        let mut missing = Vec::new();
        let fits_disk = self.parts.take_up(grants, &mut missing);
        let fits_memory = self.parts.take_up_headers(room_for_headers, &mut missing);
        self.parts.take_up_first_blocks(&mut missing);
        self.parts.take_up_signs(room_for_signs, &mut missing);
        let columns = self.files.take_up(grants, &mut missing);
        if self.share.objects.store_health.is_cut_off() {
            missing.clear();
        }
        // While all nodes start, the store is left to what queries need.
        if self.share.objects.ranges.are_all_copying.load(Relaxed) {
            missing.retain(|it| it.delays_readiness || !matches!(it.chore, Chore::CopyColumns(..)));
        }
        let coming = missing.iter().filter_map(|missing| match &missing.chore {
            Chore::Copy(_, wanted, _) => Some(wanted.object.id),
            _ => None,
        });
        let held = self.files.warm(&columns).map(files_id).chain(self.parts.warm()).collect();
        *self.share.planned.lock() = Some(Planned {
            held,
            coming: coming.collect(),
            columns,
            fits_disk,
            lacking_bytes: self.lacking_bytes,
            disk_room,
        });
        self.share.lacks_memory.store(!fits_memory, Relaxed);
        // A node that has yet to mount older page maps would hold back every version for them.
        let is_behind = missing.iter().any(|missing| {
            matches!(missing.chore, Chore::MountPageMaps(..)) && missing.urgency == Urgency::Later
        });
        let is_disk_late = self.share.objects.ranges.cache.is_disk_late();
        let is_awaited = |missing: &&Missing| match missing.chore {
            Chore::CopyColumns(..) | Chore::MountFirstBlocks(..) => false,
            Chore::Copy(..) if is_disk_late => false,
            Chore::Mount(.., ref copies) if copies.iter().any(|it| it.urgency.yields()) => false,
            Chore::MountPageMaps(..) if is_behind => false,
            _ => missing.urgency == Urgency::Awaited,
        };
        self.awaited = missing.iter().filter(is_awaited).map(|it| it.job().key).collect();
        let first = missing.iter().filter(|missing| missing.delays_readiness);
        self.first_jobs = first.map(|missing| missing.job().key).collect();
        let is_answered =
            |it: &&Missing| matches!(it.chore, Chore::Copy(.., role) if role <= Role::TakesOver);
        self.first_copies = missing.iter().filter(is_answered).map(|it| it.job().key).collect();
        missing
    }

    /// Stops waiting for the jobs that `have_ended`, and tells those who wait for this table.
    pub fn report(&mut self, have_ended: impl Fn(&ChoreKey) -> bool) {
        let Self { share, generation, awaited, first_jobs, first_copies, .. } = self;
        awaited.retain(|key| !have_ended(key));
        if awaited.is_empty() {
            share.prepared.send_if_modified(|it| std::mem::replace(it, *generation) != *generation);
        }
        // A node that has lost the store has no jobs, and yet may lack its share.
        if !share.is_warm() && !share.objects.store_health.is_cut_off() {
            first_jobs.retain(|key| !have_ended(key));
            share.is_warm.store(first_jobs.is_empty(), Relaxed);
            first_copies.retain(|key| !have_ended(key));
            share.can_answer.store(first_copies.is_empty() && !share.lacks_room(), Relaxed);
        }
    }

    /// The table's home, if the cluster has other nodes too.
    pub fn narrow_home(&self) -> Vec<NodeId> {
        let Some((_, served)) = self.share.versions.lock().served.clone() else {
            return Vec::new();
        };
        let placement = served.placement(PartKind::Segment);
        let is_narrow = placement.width() < placement.members().nodes().len();
        if is_narrow { placement.home().to_vec() } else { Vec::new() }
    }

    pub fn sweep(&mut self) {
        self.parts.sweep();
    }
}

impl Drop for Holdings {
    fn drop(&mut self) {
        self.share.prepared.send_replace(u64::MAX);
    }
}
