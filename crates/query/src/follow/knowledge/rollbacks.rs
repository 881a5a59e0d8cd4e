//! Notices that `main` has left a snapshot which nodes may still serve, without the indexers' help.
//!
//! An expiry or a replace cuts the line of `main`, and a rollback may lie behind the cut. Only the
//! table's earlier metadata files show whether one does, so the snapshot is in doubt until they are read.

use std::collections::{HashSet, VecDeque};

use lakepin_lake::{Error as LakeError, Snapshot, Table, TableMetadata};
use lakepin_version::Index;

/// Peers most often serve the newest version, or one shortly before it while that is mounted.
const WATCHED: usize = 16;

/// The snapshots that were last in use. What is known of each outlasts the expiry of the history.
#[derive(Default)]
pub struct Rollbacks(VecDeque<Watched>);

/// What is known of one snapshot.
#[derive(Clone, Copy)]
pub struct Watched {
    id: i64,
    /// Known once a read has shown the snapshot.
    order: Option<(i64, i64)>,
    /// The last head that is known to have followed it. No line needs to be traced further back.
    sequel: Option<i64>,
    place: Place,
}

/// Where a snapshot is known to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    OnMain,
    /// Behind a cut that hides no rollback of it.
    BehindCut,
    Abandoned,
    /// Earlier metadata files have yet to be read.
    Untraced,
    /// They do not show it.
    Untraceable,
}

/// What a trace looks for in the next earlier file.
#[derive(Clone, Copy)]
enum Sought {
    Head,
    Snapshot(i64),
    /// PyIceberg's expiry erases the ids of parents.
    ParentOf(i64),
}

/// A table of format 1 has no sequence numbers.
fn order_of(snapshot: &Snapshot) -> (i64, i64) {
    (snapshot.sequence_number(), snapshot.timestamp_ms())
}

/// A snapshot and its retained ancestors. It is walked only as far as need be.
trait Line<'a>: Iterator<Item = &'a Snapshot> + Clone {}

impl<'a, I: Iterator<Item = &'a Snapshot> + Clone> Line<'a> for I {}

/// Whether the commit from `before` to `after` may have been a rollback that expired its own target.
fn may_hide_rollback(before: &TableMetadata, after: &TableMetadata) -> bool {
    let has_expired = |it: &Snapshot| after.snapshot_by_id(it.snapshot_id()).is_none();
    before.snapshots().any(|it| has_expired(it) && Some(it) != before.current_snapshot())
}

impl Watched {
    fn is_reached_by<'a>(&self, line: &impl Line<'a>) -> bool {
        let ids = line.clone().flat_map(|it| [Some(it.snapshot_id()), it.parent_snapshot_id()]);
        ids.flatten().any(|id| id == self.id || Some(id) == self.sequel)
    }

    fn is_bypassed_by<'a>(&self, line: &impl Line<'a>) -> bool {
        self.order.is_some_and(|order| line.clone().any(|snapshot| order_of(snapshot) < order))
    }

    fn note_order(&mut self, table: &TableMetadata) {
        self.order = self.order.or_else(|| table.snapshot_by_id(self.id).map(order_of));
    }

    fn note_place(&mut self, place: Place, table: &TableMetadata) {
        self.place = place;
        if matches!(place, Place::OnMain | Place::BehindCut) {
            self.sequel = table.current_snapshot_id();
        }
    }

    fn place_in(&self, index: &Index) -> Place {
        let head = index.table.metadata.current_snapshot_id();
        let main = &index.table.metadata.line_from(head);
        let leads_to_it =
            |it: &Snapshot| it.snapshot_id() == self.id || it.parent_snapshot_id() == Some(self.id);
        match self.place {
            _ if main.clone().any(leads_to_it) => Place::OnMain,
            _ if self.is_reached_by(main) => Place::BehindCut,
            // A replace without rows leaves no head.
            Place::BehindCut if head.is_none() && self.sequel.is_none() => Place::BehindCut,
            Place::Abandoned => Place::Abandoned,
            _ if self.is_bypassed_by(main) => Place::Abandoned,
            _ if head.is_some() && index.has_left(self.id) => Place::Abandoned,
            Place::Untraceable => Place::Untraceable,
            _ => Place::Untraced,
        }
    }

    /// Finds its place in the earlier files of `table`. It fails only if one may be read later.
    pub async fn traced(mut self, table: &Table) -> Result<Self, LakeError> {
        let place = match self.trace(table).await {
            Err(error) if !error.is_transient() => Place::Untraceable,
            place => place?,
        };
        self.note_place(place, &table.metadata);
        Ok(self)
    }

    async fn trace(&mut self, table: &Table) -> Result<Place, LakeError> {
        let (mut state, mut sought) = (table.metadata.clone(), Sought::Head);
        let mut read = HashSet::new();
        loop {
            self.note_order(&state);
            let from = match sought {
                Sought::Head => state.current_snapshot_id(),
                Sought::Snapshot(id) | Sought::ParentOf(id) => Some(id),
            };
            let line = state.line_from(from);
            if self.is_reached_by(&line) {
                return Ok(Place::BehindCut);
            }
            if self.is_bypassed_by(&line) {
                return Ok(Place::Abandoned);
            }
            if let Some(oldest) = line.last() {
                let erased = Sought::ParentOf(oldest.snapshot_id());
                sought = oldest.parent_snapshot_id().map_or(erased, Sought::Snapshot);
            }
            // Nothing else would end the search for a snapshot that this catalog has never had.
            let may_go_on =
                self.order.is_some() || read.len() < table.metadata.metadata_log().len();
            let file = state.metadata_log().last().map(|it| &it.metadata_file);
            let Some(file) = file.filter(|&file| may_go_on && read.insert(file.clone())) else {
                return Ok(Place::Untraceable);
            };
            let earlier = table.earlier_metadata(file).await?;
            // A snapshot that never had a parent has replaced the head before it.
            if matches!(sought, Sought::ParentOf(id) if earlier.snapshot_by_id(id).is_none()) {
                if may_hide_rollback(&earlier, &state) {
                    return Ok(Place::Untraceable);
                }
                sought = Sought::Head;
            }
            state = earlier.into();
        }
    }
}

impl Rollbacks {
    /// Takes in a read of the table, and watches the snapshots that are `in_use`.
    pub fn note(
        &mut self,
        index: &Index,
        mut has_changed: bool,
        in_use: impl IntoIterator<Item = i64>,
    ) {
        let table = &index.table.metadata;
        for id in in_use {
            let known = self.0.iter().position(|it| it.id == id).and_then(|at| self.0.remove(at));
            has_changed |= known.is_none();
            let new = Watched { id, order: None, sequel: None, place: Place::Untraced };
            self.0.push_front(known.unwrap_or(new));
        }
        self.0.truncate(WATCHED);
        if !has_changed {
            return;
        }
        for watched in &mut self.0 {
            watched.note_order(table);
            watched.note_place(watched.place_in(index), table);
        }
    }

    pub fn watches(&self, id: i64) -> bool {
        self.0.iter().any(|it| it.id == id)
    }

    /// Snapshot `id`, if it has to be traced.
    pub fn untraced(&self, id: i64) -> Option<Watched> {
        self.0.iter().find(|it| it.id == id && it.place == Place::Untraced).copied()
    }

    /// Takes in a snapshot that was `traced` in the table of `index`, or in an earlier one.
    pub fn note_trace(&mut self, traced: Watched, index: &Index) {
        let is_open = |it: &&mut Watched| it.id == traced.id && it.place == Place::Untraced;
        self.0.iter_mut().filter(is_open).for_each(|it| *it = traced);
        self.note(index, true, []);
    }

    /// The watched snapshots in these `places`.
    pub fn ids_in(&self, places: &[Place]) -> Vec<i64> {
        self.0.iter().filter(|it| places.contains(&it.place)).map(|it| it.id).collect()
    }
}
