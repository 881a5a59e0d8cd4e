//! An index version on one node: its root, and all that locates the bytes of the parts in use.
//!
//! Each of these layers uses only those before it: a table's [`Objects`]; its mounted `files`, `segments`,
//! `runs` and `stripes`; the `parts` that have owners; and then a [`Version`], with `opening` and `confines`.

mod cleared;
mod confines;
mod differences;
mod files;
mod first_blocks;
mod kind;
mod light_fields;
mod lowest;
mod mounts;
mod objects;
mod opening;
mod parts;
mod ranges;
mod reading;
mod recent;
mod runs;
mod searched;
mod segments;
mod store_health;
mod stripes;
mod view;

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashSet};
use futures::future::try_join_all;
use iceberg::spec::Schema;
use lakepin_blocks::ObjectId;
use lakepin_cluster::{Members, NodeId};
use lakepin_directory::{Directory, LiveRows};
use lakepin_pages::Projection;
use lakepin_segment::{Columns, RowSet};
use lakepin_serving::placement::Placement;
use lakepin_serving::spread::Spread;
use lakepin_version::Root;
use parking_lot::Mutex;
use strum::{EnumCount, VariantArray};
use tokio::sync::OnceCell;

pub use files::{Files, OpenFile};
pub use kind::PartKind;
pub use lowest::LowestAddresses;
pub use mounts::Retainer;
pub use objects::Objects;
pub use parts::{Part, files_id, home_id};
pub use ranges::COPY_CHUNK_BYTES;
pub use recent::Moment;
pub use segments::MountedSegment;
pub use stripes::{CellCoverage, mount_shard, shards_at_once};
pub use view::View;

use crate::api::{ErrorCode, Reading};
use crate::failure::Result;
use crate::protocol::{Selection, VersionName};

use parts::PlacedParts;
use recent::Recent;

const KEPT_PROJECTIONS: usize = 256;
const KEPT_ANCESTORS: usize = 256;

/// One index version. Its segments and page maps are mounted by their owners ahead of time, and by
/// any other node on first use.
pub struct Version {
    pub name: VersionName,
    pub root: Arc<Root>,
    pub objects: Arc<Objects>,
    /// Empty, unless it is of format 4.
    pub shared_lists: Arc<[Arc<Files>]>,
    pub directory: Directory,
    pub cells: stripes::Cells,
    /// The segments that have dead rows.
    pub masked: RowSet,
    columns_as_written: Columns,
    /// With the current schema, and with the snapshot's own.
    readings: [Reading; 2],
    /// By segment, once its run has been searched here.
    live_rows: Vec<OnceLock<Arc<LiveRows>>>,
    lowest_addresses: OnceCell<Arc<LowestAddresses>>,
    parts: [PlacedParts; PartKind::COUNT],
    spread: Mutex<Option<Arc<Spread>>>,
    projections: Mutex<HashMap<Selection, Projection>>,
    /// Ancestors too old for the root to name, which queries have asked about.
    old_ancestors: Mutex<VecDeque<i64>>,
}

impl Version {
    pub async fn open(objects: &Arc<Objects>, name: VersionName) -> Result<Arc<Self>> {
        let root = objects.open_root(name.root).await?;
        let lists = root.shared_lists.iter().map(|list| objects.open_relayed(*list, Files::open));
        let (shared_lists, directory) =
            tokio::join!(try_join_all(lists), runs::directory(objects, &root));
        let masked = (0..).zip(&root.segments).filter(|(_, entry)| entry.mask.is_some());
        Ok(Arc::new(Self {
            name,
            shared_lists: shared_lists?.into(),
            directory,
            cells: stripes::Cells::of(&root),
            masked: RowSet::from_sorted(masked.map(|(index, _)| index)),
            columns_as_written: root.columns_as_written(),
            readings: [&root.schema, &root.snapshot_schema].map(|it| reading::of(&root, it)),
            live_rows: vec![OnceLock::new(); root.segments.len()],
            lowest_addresses: OnceCell::new(),
            parts: std::array::from_fn(|kind| {
                PlacedParts::of(&root, objects.store().location(), PartKind::VARIANTS[kind])
            }),
            root,
            objects: objects.clone(),
            spread: Mutex::default(),
            projections: Mutex::default(),
            old_ancestors: Mutex::default(),
        }))
    }

    /// The name of the index's folder, which stays from `index create` to `index drop`.
    pub fn index_id(&self) -> String {
        self.objects.store().location().rsplit('/').next().unwrap_or_default().to_owned()
    }

    /// The snapshot's own schema, or the table's current one.
    fn schema_of(&self, as_written: bool) -> &Schema {
        if as_written { &self.root.snapshot_schema } else { &self.root.schema }
    }

    pub fn snapshot_id(&self) -> Option<i64> {
        self.root.snapshot.as_ref().map(|snapshot| snapshot.id)
    }

    /// Whether its snapshot is known to be `id` or a descendant.
    pub fn descends_from(&self, id: i64) -> bool {
        self.snapshot_id() == Some(id)
            || self.root.ancestors.contains(&id)
            || self.old_ancestors.lock().contains(&id)
    }

    pub fn note_ancestor(&self, id: i64) {
        let mut ancestors = self.old_ancestors.lock();
        ancestors.truncate(KEPT_ANCESTORS);
        ancestors.push_front(id);
    }

    pub fn parts(&self, kind: PartKind) -> &[Part] {
        &self.parts[kind as usize].list
    }

    pub fn recent(&self, kind: PartKind) -> &Recent {
        &self.parts[kind as usize].recent
    }

    pub fn part(&self, kind: PartKind, index: u32) -> Result<&Part> {
        let unknown = || ErrorCode::BadRequest.because(format!("the version has no part {index}"));
        Ok(self.parts(kind).get(index as usize).ok_or_else(unknown)?)
    }

    /// The routes to the parts of one kind, on the present members.
    pub fn placement(&self, kind: PartKind) -> Arc<Placement> {
        let latest =
            || self.objects.latest_placements.0.lock()[kind.placed_like() as usize].clone();
        let members = self.objects.peers.cluster.members();
        self.parts[kind as usize].placement(&members, || self.spread(&members), latest)
    }

    /// The table's home and groups among these `members`.
    pub fn spread(&self, members: &Arc<Members>) -> Arc<Spread> {
        let mut own = self.spread.lock();
        if let Some(spread) = own.as_ref().filter(|it| Arc::ptr_eq(it.members(), members)) {
            return spread.clone();
        }
        let (table, mut known) = (home_id(&self.name.table), self.objects.spread.lock());
        let spread = Spread::new(members, table, self.root.index_bytes, known.take());
        own.insert(known.insert(spread).clone()).clone()
    }

    /// Notes the owners of the served version, which will still be warm when others replace them.
    pub fn remember_owners(&self) {
        let placements = std::array::from_fn(|kind| Some(self.placement(PartKind::VARIANTS[kind])));
        *self.objects.latest_placements.0.lock() = placements;
    }

    /// The owners of the parts that `previous` lacks.
    pub fn owners_of_additions(&self, previous: &Self) -> HashSet<NodeId> {
        let mut owners = HashSet::default();
        for kind in PartKind::served() {
            let old = previous.parts(kind).iter().flat_map(|part| previous.mount_keys(part));
            let (old, placement) = (old.collect::<HashSet<_>>(), self.placement(kind));
            let is_new = |part: &Part| self.mount_keys(part).any(|key| !old.contains(&key));
            let new = (0..).zip(self.parts(kind)).filter(|(_, part)| is_new(part));
            owners.extend(new.flat_map(|(index, _)| placement.receivers(index)));
        }
        owners
    }

    /// The names under which `part` and its companions are mounted.
    pub fn mount_keys(&self, part: &Part) -> impl Iterator<Item = ObjectId> + use<> {
        self.companions(part).into_iter().map(|part| part.mount_key()).chain([part.mount_key()])
    }

    /// The segments at these indexes in the root, with their indexes.
    pub async fn segments(&self, indexes: &[u32]) -> Result<Vec<(u32, Arc<MountedSegment>)>> {
        let segments = self.mount_segments(indexes).await?;
        let row_maps = segments.iter().map(|(index, it)| (*index, &it.row_map)).collect();
        self.check_files_of(row_maps).await?;
        Ok(segments)
    }

    async fn mount_segments(&self, indexes: &[u32]) -> Result<Vec<(u32, Arc<MountedSegment>)>> {
        let recent = self.recent(PartKind::Segment);
        if let Some(segments) = recent.segments(indexes) {
            return Ok(segments);
        }
        try_join_all(indexes.iter().map(async |index| {
            self.part(PartKind::Segment, *index)?;
            let entry = &self.root.segments[*index as usize];
            let segment = MountedSegment::mount(&self.objects, entry).await?;
            recent.note_segment(*index, &segment);
            Ok((*index, segment))
        }))
        .await
    }

    pub fn projection(&self, columns: &Selection) -> Result<Projection> {
        let mut projections = self.projections.lock();
        if let Some(projection) = projections.get(columns) {
            return Ok(projection.clone());
        }
        let projection = Projection::new(
            self.schema_of(columns.as_written),
            &columns.fields,
            self.root.name_mapping.as_ref(),
        )?;
        if projections.len() >= KEPT_PROJECTIONS {
            projections.clear();
        }
        projections.insert(columns.clone(), projection.clone());
        Ok(projection)
    }
}
