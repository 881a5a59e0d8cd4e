//! The page maps and narrow columns of one table's data files that a node wants and holds.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::LifeStage;
use lakepin_serving::residency::{Holding, Role, Urgency, Want};
use lakepin_version::SegmentEntry;

use super::chore::{Chore, Copied, Missing};
use super::claims::Released;
use super::owned_files::{Measured, OwnedFiles};
use super::sources::Route;
use crate::mount::{Version, View};
use crate::protocol::{Selection, Stock};

/// What a row's narrow columns are taken to need, until some file's have been read.
const COLUMN_BYTES_PER_ROW: f64 = 50.0;
/// A starting node is ready without the page maps beyond those of each segment's first file, and of about this
/// many further ones.
const FILES_BEFORE_READY: usize = 1024;

#[derive(Default)]
pub struct HeldFiles {
    /// Each with whether other nodes had them first.
    by_list: HashMap<ObjectId, (Arc<OwnedFiles>, bool)>,
    released: Released,
    /// The columns that those were found for.
    found_for: Option<(Selection, bool)>,
    copied: Option<Copied>,
    /// Whether the disk has once lacked room for the columns of the files that the node answers for.
    is_short_of_room: bool,
    /// What the narrow columns of a file that was never read are taken to need.
    bytes_per_row: f64,
    is_serving: bool,
    wanted: Vec<WantedFiles>,
}

/// Some files, for which there are two wants: their page maps, and their narrow columns.
struct WantedFiles {
    segment: ObjectId,
    route: Route,
    has_moved: bool,
    can_wait: bool,
    files: Arc<OwnedFiles>,
    role: Role,
    urgency: Urgency,
    column_bytes: u64,
    /// Only the first that has this wants room, since the others have the same files.
    page_maps_id: ObjectId,
}

impl HeldFiles {
    /// What the node has a use for of the files of its `segments`, which are of the `newest` version or
    /// of the one that queries are `leaving`. The newest files have the first claim.
    pub fn wants<'a>(
        &mut self,
        newest: &Arc<Version>,
        leaving: Option<&Version>,
        segments: impl Iterator<Item = (&'a SegmentEntry, Role, &'a Route)>,
    ) -> impl Iterator<Item = Want> {
        let view = View::current(newest);
        let columns = view.selection(view.default_fields());
        let mut known = std::mem::take(&mut self.by_list);
        let measured = known.values().map(|(files, _)| files.measure()).collect_vec();
        self.bytes_per_row = bytes_per_row(&measured).unwrap_or(COLUMN_BYTES_PER_ROW);
        let is_short_of_room = self.is_short_of_room;
        self.copied = newest.projection(&columns).ok().map(|projection| Copied {
            projection,
            is_short_of_room,
            can_wait: false,
            holders: Route::default(),
        });
        let found_for = Some((columns, is_short_of_room));
        if self.found_for != found_for {
            self.found_for = found_for;
            for (files, _) in known.values_mut() {
                std::mem::replace(files, files.anew()).release(&mut self.released);
            }
        }
        let old_lists: Option<HashSet<_>> =
            leaving.map(|old| old.root.segments.iter().map(list_id).collect());
        let shared = leaving.filter(|_| newest.shared_lists.is_empty()).unwrap_or(newest);
        self.wanted.clear();
        self.is_serving = newest.objects.peers.cluster.stage() == LifeStage::Serving;
        for (segment, role, route) in segments {
            let id = list_id(segment);
            if self.by_list.contains_key(&id) {
                continue;
            }
            let new = || OwnedFiles::new(&newest.objects, segment.clone(), &shared.shared_lists);
            let is_new =
                !role.is_future() && old_lists.as_ref().is_some_and(|old| !old.contains(&id));
            let (files, has_moved) =
                known.remove(&id).unwrap_or_else(|| (new(), !is_new && !role.is_future()));
            // Queries come to both owners of new files at once, and share the loads that do not wait.
            let can_wait = role > Role::StandsIn && (has_moved || role.is_future());
            let role = if role < Role::JoinsIn { Role::Answers } else { Role::StandsBy };
            let (urgency, column_bytes) =
                (Urgency::of(false, is_new), files.column_bytes(self.bytes_per_row));
            let page_maps_id = files.page_maps_id();
            self.wanted.push(WantedFiles {
                segment: segment.segment.id,
                route: route.clone(),
                has_moved,
                can_wait,
                files: files.clone(),
                role,
                urgency,
                column_bytes,
                page_maps_id,
            });
            self.by_list.insert(id, (files, has_moved));
        }
        known.values().for_each(|(files, _)| files.release(&mut self.released));
        self.wanted.sort_by_key(|wanted| wanted.role);
        let mut counted = HashSet::default();
        self.wanted.iter().flat_map(
            move |WantedFiles { files, role, column_bytes, page_maps_id, .. }| {
                let is_first = counted.insert(page_maps_id);
                let want = |holding, bytes| Want {
                    holding,
                    role: *role,
                    bytes: if is_first { bytes } else { 0 },
                    is_in_use: false,
                    calls_per_second: 0.0,
                    is_held: false,
                };
                [
                    want(Holding::PageMaps, files.page_map_bytes()),
                    want(Holding::Columns, *column_bytes),
                ]
            },
        )
    }

    /// The segments whose rows the node would fetch without declining, beside these `stocks` of their columns.
    pub fn warm(&self, stocks: &HashMap<ObjectId, Stock>) -> impl Iterator<Item = ObjectId> {
        let is_warm = |it: &&WantedFiles| match stocks.get(&it.segment) {
            Some(stock) => *stock == Stock::Whole,
            None => it.role == Role::Answers,
        };
        self.wanted.iter().filter(is_warm).filter(|it| it.files.are_mounted()).map(|it| it.segment)
    }

    /// Takes a grant for each want. It keeps what has room, and lists what is `missing` of that.
    /// Returns what the node has of each segment's narrow columns. They count as coming only if another
    /// node should have them meanwhile.
    pub fn take_up(
        &mut self,
        grants: &mut impl Iterator<Item = u64>,
        missing: &mut Vec<Missing>,
    ) -> HashMap<ObjectId, Stock> {
        let mut stocks = HashMap::default();
        let (mut files_so_far, mut granted) = (0, HashMap::default());
        for &WantedFiles {
            segment,
            ref route,
            has_moved,
            can_wait,
            ref files,
            role,
            urgency,
            column_bytes,
            page_maps_id,
        } in &self.wanted
        {
            let own = [(); 2].map(|()| grants.next().unwrap_or(0));
            let ([for_page_maps, for_columns], first_wanted) =
                *granted.entry(page_maps_id).or_insert((own, column_bytes));
            let for_columns = if for_columns < first_wanted { for_columns } else { column_bytes };
            self.is_short_of_room |= role == Role::Answers && for_columns < column_bytes;
            files_so_far += files.count().saturating_sub(1);
            let delays_readiness = files_so_far <= FILES_BEFORE_READY;
            if let unmounted @ 1.. = files.retain_page_maps(for_page_maps) {
                let chore = Chore::MountPageMaps(files.clone(), unmounted);
                missing.push(Missing { chore, urgency, delays_readiness });
            }
            if let Some(count) = files.protect_columns(
                (for_columns, column_bytes),
                self.bytes_per_row,
                &mut self.released,
            ) && let Some(copied) = &self.copied
            {
                let holders = if has_moved { route.clone() } else { Route::default() };
                let copied = Copied { can_wait, holders, ..copied.clone() };
                let chore = Chore::CopyColumns(files.clone(), count, copied);
                let delays_readiness = delays_readiness && role == Role::Answers;
                // Busy cores would starve the copy, while each fetch decodes whole pages for lack of it.
                let is_missed = has_moved && !can_wait && self.is_serving;
                let urgency = if is_missed { Urgency::Missed } else { urgency };
                missing.push(Missing { chore, urgency, delays_readiness });
                stocks.extend(has_moved.then_some((segment, Stock::Coming)));
            } else if for_columns == column_bytes {
                stocks.insert(segment, Stock::Whole);
            }
        }
        self.wanted.iter().for_each(|it| it.files.take_over(&self.released));
        self.released.end(self.wanted.iter().any(|it| !it.files.is_open()));
        stocks
    }
}

/// Differs whenever a segment's files may.
fn list_id(segment: &SegmentEntry) -> ObjectId {
    segment.files.map_or_else(|| ObjectId::derived(segment), |list| list.object.id)
}

/// What a row's narrow columns take, in the files that have been read.
fn bytes_per_row(measured: &[Measured]) -> Option<f64> {
    let (bytes, rows) = measured.iter().fold((0, 0), |sum, it| (sum.0 + it.bytes, sum.1 + it.rows));
    (rows > 0).then(|| bytes as f64 / rows as f64)
}
