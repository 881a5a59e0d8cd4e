//! A node's share of one table: the versions that it is to hold, and which calls it takes.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_serving::residency::{Asked, Demand};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::Instant;

use crate::api::{ErrorCode, QueryError};
use crate::failure::{Failure, Result};
use crate::mount::{Moment, Objects, Part, PartKind, Version};
use crate::protocol::{FileRows, Stock};

/// In a cluster that starts as a whole, a node is ready after this long, and goes on copying.
const LONGEST_START: Duration = Duration::from_secs(10);

pub struct NodeShare {
    pub(super) objects: Arc<Objects>,
    pub(super) versions: Mutex<Versions>,
    calls: Mutex<TakenCalls>,
    pub(super) replica: Mutex<Demand>,
    /// The newest generation that need not wait for this node any longer.
    pub(super) prepared: watch::Sender<u64>,
    pub(super) is_warm: AtomicBool,
    /// Whether the node has had all the parts that it answers for.
    pub(super) can_answer: AtomicBool,
    /// Whether the headers of the parts that the node is to answer for outgrow their memory.
    pub(super) lacks_memory: AtomicBool,
    pub(super) planned: Mutex<Option<Planned>>,
    /// When the node first had a version to hold.
    began: OnceLock<Instant>,
    /// Taken when the share is handed to the reconciler.
    reconciler: Mutex<Option<mpsc::UnboundedSender<Arc<NodeShare>>>>,
    replan: Arc<Notify>,
}

/// How much a caller depends on this node.
#[derive(Clone, Copy)]
pub struct Need<'a> {
    pub may_decline: bool,
    /// The offsets of the call's items that a node with a better claim has too, in order.
    pub spare: &'a [u32],
}

impl Need<'_> {
    fn is_spare(self, offset: usize) -> bool {
        self.spare.binary_search(&(offset as u32)).is_ok()
    }
}

/// The parts that a node has lately taken calls for. It keeps them even if their owners change.
#[derive(Clone, Default)]
pub(super) struct TakenCalls {
    pub needed: HashMap<ObjectId, Asked>,
    /// Those that another node could answer too. They displace nothing.
    pub spare: HashMap<ObjectId, Asked>,
}

/// What the last plan has made of the disk.
pub(super) struct Planned {
    /// The objects that were yet to be copied.
    pub coming: HashSet<ObjectId>,
    /// The parts that it could answer for, and the segments' files, by the names under which they are routed.
    pub held: HashSet<ObjectId>,
    /// What it had of the narrow columns of each segment's files, unless it lacked some for good.
    pub columns: HashMap<ObjectId, Stock>,
    /// Whether it has room for all parts that the node is to answer for.
    pub fits_disk: bool,
    /// How many more bytes it would need for all that the node owns of the table.
    pub lacking_bytes: u64,
    /// How many more bytes it could take, if queries came to need them.
    pub disk_room: u64,
}

/// The versions to hold, each with its generation.
#[derive(Clone, Default)]
pub(super) struct Versions {
    pub served: Option<(u64, Arc<Version>)>,
    /// A newer one, to which queries are about to move.
    pub next: Option<(u64, Arc<Version>)>,
    pub is_dropped: bool,
}

impl NodeShare {
    pub(super) fn new(
        objects: Arc<Objects>,
        reconciler: mpsc::UnboundedSender<Arc<NodeShare>>,
        replan: Arc<Notify>,
    ) -> Self {
        Self {
            objects,
            versions: Mutex::default(),
            calls: Mutex::default(),
            replica: Mutex::default(),
            prepared: watch::Sender::new(0),
            is_warm: AtomicBool::new(false),
            can_answer: AtomicBool::new(false),
            lacks_memory: AtomicBool::new(false),
            planned: Mutex::default(),
            began: OnceLock::new(),
            reconciler: Mutex::new(Some(reconciler)),
            replan,
        }
    }

    /// Whether the node has taken up its first share.
    pub fn is_warm(&self) -> bool {
        self.is_warm.load(Relaxed)
    }

    /// Whether the node has had its first version for so long that readiness waits for nothing more.
    pub fn has_had_time_to_start(&self) -> bool {
        self.began.get().is_some_and(|began| began.elapsed() > LONGEST_START)
    }

    /// Whether the node should take queries, if all nodes are starting. It need not have its spare copies.
    pub fn can_start(&self) -> bool {
        self.can_answer.load(Relaxed) || self.has_had_time_to_start()
    }

    /// Whether the node has a disk cache, and that is too small for the parts that it is to answer for.
    pub fn lacks_disk(&self) -> bool {
        self.lacks_room() && self.objects.ranges.cache.disk_capacity() > 0
    }

    /// How much larger its disk cache would have to be for all that it owns.
    pub fn lacking_disk_bytes(&self) -> u64 {
        self.planned.lock().as_ref().map_or(0, |planned| planned.lacking_bytes)
    }

    pub(super) fn lacks_room(&self) -> bool {
        self.planned.lock().as_ref().is_some_and(|planned| !planned.fits_disk)
    }

    /// Why the node cannot serve the table without its peers, if it is without them and cannot.
    pub fn overtaxed(&self) -> Option<QueryError> {
        let cluster = &self.objects.peers.cluster;
        let cause = "the node hears none of its peers, and its --cache-memory is too small for a whole table";
        (self.lacks_memory.load(Relaxed) && (!cluster.joined() || cluster.is_alone()))
            .then(|| ErrorCode::NodeUnavailable.because(cause))
    }

    /// Whether queries are being answered from this node's copies.
    pub fn is_relied_on(&self) -> bool {
        let now = Instant::now().into_std();
        let TakenCalls { needed, spare } = &*self.calls.lock();
        needed.values().chain(spare.values()).any(|calls| calls.is_relied_on(now))
    }

    /// All routed items that the node could answer for when it last planned, if one of `items` is among them.
    /// A coordinator of few queries would otherwise have to ask again with each.
    pub fn held_beside(&self, items: &[ObjectId]) -> Vec<ObjectId> {
        let planned = self.planned.lock();
        let held = planned.as_ref().map(|planned| &planned.held);
        let held = held.filter(|held| items.iter().any(|item| held.contains(item)));
        held.into_iter().flatten().copied().collect()
    }

    pub fn stock_of(&self, object: ObjectRef) -> Stock {
        match &*self.planned.lock() {
            _ if self.objects.ranges.has_copy(object) => Stock::Whole,
            Some(planned) if !planned.coming.contains(&object.id) => Stock::Lacking,
            _ => Stock::Coming,
        }
    }

    /// Queries have moved to `version`.
    pub fn serve(self: &Arc<Self>, generation: u64, version: Arc<Version>) {
        self.change(|versions| {
            versions.next.take_if(|(next, _)| *next <= generation);
            versions.served = Some((generation, version));
        });
    }

    /// Queries are about to move to `version`, unless they have moved past it.
    pub fn expect(self: &Arc<Self>, generation: u64, version: Arc<Version>) {
        let is_newest = |Versions { served, next, .. }: &Versions| {
            served.iter().chain(next).all(|(known, _)| *known < generation)
        };
        if is_newest(&self.versions.lock()) {
            self.change(|versions| {
                if is_newest(versions) {
                    versions.next = Some((generation, version));
                }
            });
        }
    }

    /// Waits until this node holds its share of what the version of `generation` adds.
    pub async fn prepared(&self, generation: u64) {
        _ = self.prepared.subscribe().wait_for(|prepared| *prepared >= generation).await;
    }

    /// Lets go of everything, since the table or its index was dropped.
    pub fn drop_all(self: &Arc<Self>) {
        self.change(|versions| *versions = Versions { is_dropped: true, ..Versions::default() });
    }

    /// Takes a call about some parts. If it `may_decline`, it does so where another node may well do
    /// better: for the parts that the disk lacks, or if this node has lost the store. Returns whether
    /// the disk lacks any.
    pub fn take_parts(
        &self,
        version: &Version,
        kind: PartKind,
        indexes: &[u32],
        need: Need,
    ) -> Result<bool> {
        if let Some(refusal) = self.overtaxed() {
            return Err(refusal.into());
        }
        let (recent, at) = (version.recent(kind), Instant::now());
        let now = Moment { at, disk_losses: self.objects.ranges.cache.disk_losses() };
        let check = |(offset, calls): (usize, u32)| {
            let part = version.part(kind, indexes[offset])?;
            Ok((offset, part, calls, !part.is_warm(&self.objects)))
        };
        let parts: Vec<_> =
            recent.unchecked(indexes, now).into_iter().map(check).collect::<Result<_>>()?;
        if !parts.is_empty() {
            self.replica.lock().note_use(at.into_std());
        }
        if need.may_decline {
            let cold = parts.iter().filter(|(.., is_cold)| *is_cold);
            let roomless = cold.clone().filter(|(_, part, ..)| self.lacks_room_for(part));
            match roomless.map(|(offset, ..)| *offset).collect_vec() {
                none if none.is_empty() => self.decline(cold.map(|it| it.0), Failure::Cold)?,
                offsets => self.decline(offsets.into_iter(), Failure::NoRoom)?,
            }
        }
        let is_cold = parts.iter().any(|(.., is_cold)| *is_cold);
        for (offset, part, calls, was_cold) in parts {
            if !was_cold {
                recent.note_warm(indexes[offset], now);
            }
            self.note_calls(part, calls, was_cold, need.is_spare(offset), at);
        }
        Ok(is_cold)
    }

    fn note_calls(&self, part: &Part, calls: u32, was_cold: bool, is_spare: bool, at: Instant) {
        let (id, mut taken) = (part.id(), self.calls.lock());
        let asked = if is_spare { &mut taken.spare } else { &mut taken.needed };
        let earlier = asked.get(&id).copied();
        let again = Asked::again(earlier, calls, at.into_std(), was_cold);
        asked.insert(id, again);
        drop(taken);
        // No plan would copy it at once, and one of thousands of parts takes tens of milliseconds.
        if again.is_news(earlier) && !self.lacks_room_for(part) {
            self.replan.notify_one();
        }
    }

    fn lacks_room_for(&self, part: &Part) -> bool {
        let lacking = part.copied().into_iter().filter(|it| !self.objects.has_searched(*it));
        let lacking = lacking.collect_vec();
        self.planned.lock().as_ref().is_some_and(|planned| {
            let unplanned = lacking.iter().filter(|it| !planned.coming.contains(&it.id));
            unplanned.map(|it| it.size()).sum::<u64>() > planned.disk_room
        })
    }

    /// Takes in that a coordinator's load calls for this node's group.
    pub fn note_called_as_replica(&self) {
        if self.replica.lock().note_call(Instant::now().into_std()) {
            self.replan.notify_one();
        }
    }

    /// Like [`Self::take_parts`], for rows. A file is cold while its page map is not mounted. Without its
    /// narrow columns a row takes ten times the work, so it is then cold too, if another node should have them.
    pub fn take_files(&self, version: &Version, files: &[FileRows], need: Need) -> Result<()> {
        if !need.may_decline {
            return Ok(());
        }
        let lacks_columns = |segment: &Part, is_spare| {
            let planned = self.planned.lock();
            match planned.as_ref().and_then(|it| it.columns.get(&segment.id())) {
                Some(Stock::Whole) => false,
                Some(Stock::Coming) if self.objects.peers.cluster.members().is_serving() => true,
                _ => is_spare,
            }
        };
        let is_cold = |(offset, rows): (usize, &FileRows)| {
            let segment = version.part(PartKind::Segment, rows.segment);
            version.waves_to_file(rows.segment, &rows.file) > 0
                || segment.is_ok_and(|it| lacks_columns(it, need.is_spare(offset)))
        };
        self.decline(files.iter().enumerate().positions(is_cold), Failure::Cold)
    }

    /// Fails if this node has lost the store, or if the items at some offsets of the call are `cold`.
    fn decline(
        &self,
        cold: impl Iterator<Item = usize>,
        as_failure: fn(Vec<u32>) -> Failure,
    ) -> Result<()> {
        let cold = cold.map(|offset| offset as u32).collect_vec();
        let failure = match self.objects.store_health.is_cut_off() {
            true => Failure::NoStore,
            false if cold.is_empty() => return Ok(()),
            false => as_failure(cold),
        };
        metrics::counter!("lakepin_calls_declined_total").increment(1);
        Err(failure)
    }

    pub(super) fn recent_calls(&self) -> TakenCalls {
        let (taken, now) = (&mut *self.calls.lock(), Instant::now().into_std());
        for asked in [&mut taken.needed, &mut taken.spare] {
            asked.retain(|_, asked| asked.is_in_use(now));
        }
        taken.clone()
    }

    fn change(self: &Arc<Self>, change: impl FnOnce(&mut Versions)) {
        let mut versions = self.versions.lock();
        if !versions.is_dropped {
            change(&mut versions);
        }
        if let Some(reconciler) = self.reconciler.lock().take() {
            _ = self.began.set(Instant::now());
            _ = reconciler.send(self.clone());
        }
        self.replan.notify_one();
    }
}
