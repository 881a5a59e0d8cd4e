//! How far a node has come with one table, and for which segments it takes calls.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::Members;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Version;
use crate::failure::{Failure, Result};
use crate::node::Node;
use crate::protocol::Choice;

/// A node with a large share is ready after this long, and goes on warming.
const LONGEST_FIRST_WARM_UP: Duration = Duration::from_secs(10);
/// A segment that nobody has asked about for this long is being answered elsewhere.
const IN_USE_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Standing {
    pub(super) first_mounted_at: OnceLock<Instant>,
    /// Whether the node has copied a share of the table to its disk.
    pub(super) has_warmed: AtomicBool,
    /// How much of the disk cache the table's first share takes.
    pub(super) claimed_bytes: AtomicU64,
    /// The objects of that share for which the disk has no room, and the members that it is one of.
    pub(super) roomless: Mutex<Option<(Arc<Members>, HashSet<ObjectId>)>>,
    /// Has the disk shared out again, since queries need what it lacks.
    pub(super) replan: Notify,
    asked_at: Mutex<HashMap<ObjectId, Instant>>,
}

impl Standing {
    /// Whether the node has mounted a share, and has warmed it or had time to.
    pub fn is_ready(&self) -> bool {
        self.has_warmed.load(Relaxed)
            || self.first_mounted_at.get().is_some_and(|at| at.elapsed() > LONGEST_FIRST_WARM_UP)
    }

    /// Whether the node is the object's first owner, and is not going to copy it.
    fn has_no_room_for(&self, node: &Node, object: ObjectId) -> bool {
        self.roomless.lock().as_ref().is_some_and(|(members, objects)| {
            objects.contains(&object) && Arc::ptr_eq(members, &node.cluster.members())
        })
    }

    /// The segments that the node has lately been the first choice for, or taken calls for.
    pub(super) fn in_use(&self) -> HashSet<ObjectId> {
        let mut asked_at = self.asked_at.lock();
        asked_at.retain(|_, at| at.elapsed() < IN_USE_FOR);
        asked_at.keys().copied().collect()
    }
}

impl Version {
    /// Takes a call about the segments at `places`. Unless this node is the last `choice`, it declines
    /// those of which it lacks a copy, but for any that it owns first and will never have room for.
    pub fn take_call(&self, node: &Node, places: &[u32], choice: Choice) -> Result<()> {
        let standing = &self.objects.standing;
        let segments =
            places.iter().filter_map(|at| Some((*at, self.entry(*at as usize)?.segment)));
        let cold = segments.clone().filter(|(_, segment)| {
            choice != Choice::Last
                && node.cache.disk_bytes_of(segment.id) < segment.header.offset
                && !standing.has_no_room_for(node, segment.id)
        });
        let cold = cold.map(|(place, _)| place).collect_vec();
        if cold.is_empty() || choice == Choice::First {
            let now = Instant::now();
            standing.asked_at.lock().extend(segments.map(|(_, segment)| (segment.id, now)));
        }
        if cold.is_empty() {
            return Ok(());
        }
        metrics::counter!("lakepin_calls_declined_total").increment(1);
        Err(Failure::Cold(cold))
    }
}
