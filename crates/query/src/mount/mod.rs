//! An index version on one node: its root, and all that locates the bytes of the parts in use.

mod disk_plan;
mod files;
mod objects;
mod placement;
mod ranges;
mod share;
mod standing;

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use futures::future::try_join_all;
use iceberg::spec::{PrimitiveType, Schema, Type};
use lakepin_blocks::{ObjectId, Reads};
use lakepin_cluster::Members;
use lakepin_pages::Projection;
use lakepin_segment::filter::Predicate;
use lakepin_segment::{Mask, RowMap, RowSet, Segment};
use lakepin_version::{Root, SegmentEntry, is_vector};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

pub use files::file_owners;
pub use objects::Objects;
pub use placement::{OWNERS, Routes};

use crate::api::{ErrorCode, SnapshotName};
use crate::failure::Result;
use crate::node::Node;
use crate::protocol::{Selection, VersionName};
use files::{Files, OpenFile};
use placement::{Derived, Placement};
use share::Preparation;

const KEPT_PROJECTIONS: usize = 256;
const KEPT_ANCESTORS: usize = 256;

/// One index version. Its segments and page maps are mounted by their owners ahead of time, and by
/// any other node on first use.
pub struct Version {
    pub name: VersionName,
    pub root: Arc<Root>,
    pub objects: Arc<Objects>,
    segments: Vec<OnceCell<Arc<MountedSegment>>>,
    file_lists: Vec<Arc<Files>>,
    placement: Derived<Members, Arc<Placement>>,
    preparation: Derived<Members, Preparation>,
    projections: Mutex<HashMap<Selection, Projection>>,
    /// Ancestors too old for the root to name, which queries have asked about.
    old_ancestors: Mutex<VecDeque<i64>>,
}

/// A segment as one version sees it.
pub struct MountedSegment {
    pub segment: Arc<Segment>,
    pub row_map: Arc<RowMap>,
    pub mask: Option<Arc<Mask>>,
}

impl Version {
    pub async fn open(node: &Node, objects: &Arc<Objects>, name: VersionName) -> Result<Arc<Self>> {
        let root = objects.open_relayed(node, name.root, Root::open).await?;
        let file_lists = try_join_all(
            root.file_lists.iter().map(|list| objects.open_relayed(node, *list, Files::open)),
        )
        .await?;
        Ok(Arc::new(Self {
            name,
            segments: vec![OnceCell::new(); root.segments.len() + root.coming.len()],
            root,
            objects: objects.clone(),
            file_lists,
            placement: Derived::default(),
            preparation: Derived::default(),
            projections: Mutex::default(),
            old_ancestors: Mutex::default(),
        }))
    }

    /// The snapshot's own schema, or the table's current one.
    pub fn schema(&self, as_written: bool) -> &Schema {
        if as_written { &self.root.snapshot_schema } else { &self.root.schema }
    }

    /// The columns of a query that selects none: all but vectors and binary columns, variants too.
    pub fn default_fields(&self, as_written: bool) -> Vec<i32> {
        let is_binary = |kind: &Type| {
            matches!(
                kind,
                Type::Primitive(PrimitiveType::Binary | PrimitiveType::Fixed(_)) | Type::Variant(_)
            )
        };
        let columns = self.schema(as_written).as_struct().fields().iter();
        columns
            .filter(|column| !is_vector(&column.field_type) && !is_binary(&column.field_type))
            .map(|column| column.id)
            .collect()
    }

    pub fn snapshot_id(&self) -> Option<i64> {
        self.root.snapshot.as_ref().map(|snapshot| snapshot.id)
    }

    pub fn snapshot_name(&self, as_written: bool) -> Option<SnapshotName> {
        let (snapshot, schema_id) =
            (self.root.snapshot.as_ref()?, self.schema(as_written).schema_id());
        Some(SnapshotName::new(
            snapshot.id,
            snapshot.sequence_number,
            schema_id,
            snapshot.committed_at_ms,
        ))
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

    /// The segments at these places in the root, with their places.
    pub async fn segments(&self, places: &[u32]) -> Result<Vec<(u32, Arc<MountedSegment>)>> {
        let mounted = places
            .iter()
            .map(|place| Some((*place, self.segments.get(*place as usize)?.get()?.clone())));
        match mounted.collect() {
            Some(segments) => Ok(segments),
            None => {
                try_join_all(
                    places.iter().map(async |place| Ok((*place, self.segment(*place).await?))),
                )
                .await
            }
        }
    }

    fn entry(&self, place: usize) -> Option<&SegmentEntry> {
        self.entries().nth(place)
    }

    async fn segment(&self, place: u32) -> Result<Arc<MountedSegment>> {
        let unknown =
            || ErrorCode::BadRequest.because(format!("the version has no segment {place}"));
        let entry = self.entry(place as usize).ok_or_else(unknown)?;
        self.segments[place as usize]
            .get_or_try_init(|| MountedSegment::open(&self.objects, entry))
            .await
            .cloned()
    }

    /// One of the version's data files. No other location can be read.
    pub async fn file(&self, location: &str) -> Result<&OpenFile> {
        let unknown =
            || ErrorCode::BadRequest.because(format!("the version has no data file {location}"));
        self.file_lists
            .iter()
            .find_map(|list| list.get(location))
            .ok_or_else(unknown)?
            .open(&self.objects)
            .await
    }

    pub fn projection(&self, columns: &Selection) -> Result<Projection> {
        let mut projections = self.projections.lock();
        if let Some(projection) = projections.get(columns) {
            return Ok(projection.clone());
        }
        let projection = Projection::new(
            self.schema(columns.as_written),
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

impl MountedSegment {
    async fn open(objects: &Arc<Objects>, entry: &SegmentEntry) -> Result<Arc<Self>> {
        let mask = async {
            match entry.mask {
                Some(mask) => objects.open(mask, Mask::open).await.map(Some),
                None => Ok(None),
            }
        };
        let (segment, row_map, mask) = tokio::try_join!(
            objects.open(entry.segment, Segment::open),
            objects.open(entry.row_map, RowMap::open),
            mask
        )?;
        Ok(Arc::new(Self { segment, row_map, mask }))
    }

    pub fn id(&self) -> ObjectId {
        self.segment.id()
    }

    /// The rows, dead ones too, for which `predicate` is true.
    pub fn filter(&self, reads: &Reads, predicate: &Predicate) -> lakepin_blocks::Result<RowSet> {
        predicate
            .evaluate(reads, self.id(), self.segment.rows(), &|field| self.segment.filter(field))
    }

    /// Those of `rows` that the snapshot has.
    pub fn live(&self, rows: RowSet) -> RowSet {
        match &self.mask {
            Some(mask) => rows.and_not(mask.dead()),
            None => rows,
        }
    }
}
