//! The parts of a version that have owners, and the routes to them.

use std::sync::Arc;

use foldhash::HashSet;
use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_cluster::Members;
use lakepin_serving::placement::{Lineup, Placement};
use lakepin_serving::spread::Spread;
use lakepin_version::{Root, RunEntry, SegmentEntry, Slots};
use parking_lot::Mutex;

use super::recent::Recent;
use super::runs::MountedRun;
use super::segments::{MountedSegment, live_rows, live_rows_key};
use super::stripes::{MountedStripe, StripeCopy};
use super::{Objects, PartKind};
use crate::failure::Result;

/// Something that its owners mount and copy to their disks.
#[derive(Clone)]
pub enum Part {
    Segment(SegmentEntry),
    Run {
        outline: ObjectRef,
        body: ObjectRef,
        supplements: Vec<ObjectRef>,
    },
    /// A segment's row map and mask, which go wherever the `run` with this body does.
    LiveRows {
        run: ObjectRef,
        of: SegmentEntry,
    },
    Stripe(StripeCopy),
}

/// The parts of one kind, and their placement on the members that were last asked about.
pub(super) struct PlacedParts {
    pub list: Vec<Part>,
    pub recent: Recent,
    lineup: Lineup,
    placement: Mutex<Option<Arc<Placement>>>,
}

impl PlacedParts {
    pub fn of(root: &Root, index: &str, kind: PartKind) -> Self {
        let stripes = |cells| StripeCopy::of(index, cells).into_iter().map(Part::Stripe).collect();
        let list: Vec<_> = match kind {
            PartKind::Segment => root.segments.iter().cloned().map(Part::Segment).collect(),
            PartKind::Run => root.runs.iter().map(Part::of_run).collect(),
            PartKind::ComingRun if root.coming_runs.is_empty() => Vec::new(),
            PartKind::ComingRun => {
                let covered: HashSet<_> =
                    root.coming_runs.iter().flat_map(|it| it.segments.iter()).collect();
                let stays = |run: &&RunEntry| !run.segments.iter().any(|it| covered.contains(it));
                root.runs.iter().filter(stays).chain(&root.coming_runs).map(Part::of_run).collect()
            }
            PartKind::Stripe => stripes(&root.cells),
            PartKind::ComingStripe => stripes(&root.coming_cells),
            PartKind::AfterMerges if root.coming.is_empty() => Vec::new(),
            PartKind::AfterMerges => {
                let mut segments = root.segments.clone();
                root.coming.iter().for_each(|coming| coming.replace_inputs(&mut segments));
                segments.into_iter().map(Part::Segment).collect()
            }
        };
        let slots = match kind.placed_like() {
            PartKind::Segment if !list.is_empty() => &root.segment_slots,
            PartKind::Run if !list.is_empty() => &root.run_slots,
            _ => &Slots::default(),
        };
        let weights = list.iter().map(|part| (part.id(), part.weight())).collect_vec();
        let lineup = lineup(slots, &weights);
        Self { recent: Recent::new(list.len()), list, lineup, placement: Mutex::default() }
    }

    pub fn placement(
        &self,
        members: &Arc<Members>,
        spread: impl FnOnce() -> Arc<Spread>,
        previous: impl FnOnce() -> Option<Arc<Placement>>,
    ) -> Arc<Placement> {
        let mut placement = self.placement.lock();
        // Only its own knows who has begun to copy the parts that no served version has.
        let own = placement.take_if(|placement| !Arc::ptr_eq(placement.members(), members));
        let place =
            || Arc::new(Placement::on(spread(), &self.lineup, own.or_else(previous).as_deref()));
        placement.get_or_insert_with(place).clone()
    }
}

/// What the nodes rank for as a `table`'s home. Those that rank highest for its bare name watch the catalog.
pub fn home_id(table: &str) -> ObjectId {
    ObjectId::derived(("home", table))
}

/// The name under which the data files of a `segment` are routed.
pub fn files_id(segment: ObjectId) -> ObjectId {
    ObjectId::derived(("files", segment))
}

/// The `parts` in their stored `slots`. Stripes have none, and nor has any part of an earlier format.
fn lineup(slots: &Slots, parts: &[(ObjectId, u64)]) -> Lineup {
    let slot_of = slots.by_part();
    let in_slots = parts.iter().map(|(id, _)| Some((*id, *slot_of.get(id)?))).collect();
    let Some(parts) = in_slots else { return Lineup::of(parts) };
    let founding = slots.founding;
    Lineup { slots: slots.list.iter().map(|it| (it.name, it.size)).collect(), founding, parts }
}

impl Part {
    fn of_run(run: &RunEntry) -> Self {
        Self::Run { outline: run.outline, body: run.body, supplements: run.supplements.clone() }
    }

    /// The name under which it is placed.
    pub fn id(&self) -> ObjectId {
        match self {
            Self::Segment(entry) => entry.segment.id,
            Self::Run { body, .. } | Self::LiveRows { run: body, .. } => body.id,
            Self::Stripe(copy) => copy.id,
        }
    }

    /// The name under which calls about it are routed.
    pub fn routed_id(&self) -> ObjectId {
        if let Self::Stripe(copy) = self { copy.first_id } else { self.id() }
    }

    /// Whether a node can answer for it without reading much from the store. Its supplements do not
    /// count, since a node that lacks only those is still the best one to ask.
    pub fn is_warm(&self, objects: &Objects) -> bool {
        match self {
            Self::Segment(SegmentEntry { segment, .. }) => {
                objects.ranges.has_copy(*segment) && objects.has_header(*segment)
            }
            Self::Run { body, .. } | Self::LiveRows { run: body, .. } => {
                objects.ranges.has_copy(*body)
            }
            Self::Stripe(copy) => {
                objects.mounts.get::<MountedStripe>(copy.mount_key()).is_some()
                    && copy
                        .shards
                        .iter()
                        .all(|it| objects.has_searched(*it) || objects.first_blocks.are_held(it.id))
            }
        }
    }

    /// The objects that its owners copy.
    pub fn copied(&self) -> Vec<ObjectRef> {
        match self {
            Self::Segment(entry) => {
                let supplements = entry.supplements.iter().map(|it| it.stored);
                supplements.chain([entry.row_map, entry.segment]).collect()
            }
            Self::Run { body, supplements, .. } => [&supplements[..], &[*body]].concat(),
            Self::LiveRows { of, .. } => vec![of.row_map],
            Self::Stripe(copy) => {
                copy.supplements.iter().flatten().chain(&*copy.shards).copied().collect()
            }
        }
    }

    /// The one among those that says where rows lie.
    pub fn row_map(&self) -> Option<ObjectRef> {
        match self {
            Self::Segment(entry) | Self::LiveRows { of: entry, .. } => Some(entry.row_map),
            Self::Run { .. } | Self::Stripe(_) => None,
        }
    }

    /// What it is balanced by, among the parts of its kind.
    pub fn weight(&self) -> u64 {
        match self {
            Self::Segment(entry) => entry.rows.into(),
            Self::Run { body, .. } => body.size(),
            Self::LiveRows { .. } => 0,
            Self::Stripe(_) => 1,
        }
    }

    /// The name under which its headers are mounted. It changes whenever one of them does.
    pub fn mount_key(&self) -> ObjectId {
        match self {
            Self::Segment(entry) => MountedSegment::mount_key(entry),
            Self::Run { outline, .. } => MountedRun::mount_key(*outline),
            Self::LiveRows { of, .. } => live_rows_key(of),
            Self::Stripe(copy) => copy.mount_key(),
        }
    }

    /// The objects that have [first blocks](super::first_blocks).
    pub fn with_first_blocks(&self) -> Vec<ObjectRef> {
        match self {
            Self::Segment(entry) => vec![entry.segment],
            Self::Run { .. } | Self::Stripe(_) => self.copied(),
            Self::LiveRows { .. } => Vec::new(),
        }
    }

    /// Mounts it, and then those blocks.
    pub async fn mount_first_blocks(&self, objects: &Arc<Objects>) -> Result<()> {
        self.mount(objects).await?;
        let mount = async |object: ObjectRef| {
            let ranges = match self {
                Self::Segment(entry) => MountedSegment::mount(objects, entry).await?.segment.keys(),
                Self::Run { outline, .. } => {
                    MountedRun::mount(objects, *outline).await?.run.heads(object.id)
                }
                _ => (objects.searched_ranges(object))
                    .unwrap_or_else(|| std::iter::once(0..object.header.offset).collect()),
            };
            let read = |range| objects.read_to_mount(object.id, range);
            objects.first_blocks.mount(object.id, ranges, read).await
        };
        let mut unsettled = self.with_first_blocks();
        unsettled.retain(|object| !objects.first_blocks.are_settled(object.id));
        try_join_all(unsettled.into_iter().map(mount).collect_vec()).await.map(drop)
    }

    pub async fn mount(&self, objects: &Arc<Objects>) -> Result<()> {
        match self {
            Self::Segment(entry) => MountedSegment::mount(objects, entry).await.map(drop),
            Self::Run { outline, .. } => MountedRun::mount(objects, *outline).await.map(drop),
            Self::LiveRows { of, .. } => live_rows(objects, of).await.map(drop),
            Self::Stripe(copy) => MountedStripe::mount(objects, copy).await.map(drop),
        }
    }
}

#[cfg(test)]
mod tests;
