//! A segment's headers with those of its supplements, its row map and its mask.

use std::sync::Arc;

use futures::future::{OptionFuture, try_join_all};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads};
use lakepin_directory::LiveRows;
use lakepin_segment::filter::Predicate;
use lakepin_segment::{Mask, RowMap, RowSet, Segment};
use lakepin_version::SegmentEntry;

use super::Objects;
use crate::failure::Result;

/// A segment as one version sees it.
pub struct MountedSegment {
    pub segment: Arc<Segment>,
    pub row_map: Arc<RowMap>,
    pub mask: Option<Arc<Mask>>,
    /// What `segment` is joined from, which other versions can share for as long as it is held.
    _headers: Vec<Arc<Segment>>,
}

impl MountedSegment {
    pub(super) fn mount_key(entry: &SegmentEntry) -> ObjectId {
        let objects = entry.column_objects().chain([entry.row_map]).chain(entry.mask);
        let key = objects.fold(0, |key, object| key ^ u128::from_le_bytes(object.id.0));
        ObjectId(key.to_le_bytes())
    }

    pub(super) async fn mount(objects: &Arc<Objects>, entry: &SegmentEntry) -> Result<Arc<Self>> {
        let open = async || {
            let headers = entry.column_objects().map(|it| objects.open(it, Segment::open));
            let (headers, LiveRows { row_map, mask }) = tokio::try_join!(
                try_join_all(headers.collect_vec()),
                open_live_rows(objects, entry)
            )?;
            let mut segment = headers[0].clone();
            for supplement in &headers[1..] {
                segment = Arc::new(segment.supplemented(supplement)?);
            }
            Ok(Self { segment, row_map, mask, _headers: headers })
        };
        objects.mounts.get_or_open(Self::mount_key(entry), open).await
    }

    pub fn id(&self) -> ObjectId {
        self.segment.id()
    }

    /// The rows, dead ones too, for which `predicate` is true.
    pub fn filter(&self, reads: &Reads, predicate: &Predicate) -> lakepin_blocks::Result<RowSet> {
        self.segment.passing(reads, predicate)
    }

    /// Those of `rows` that the snapshot has.
    pub fn live(&self, rows: RowSet) -> RowSet {
        match &self.mask {
            Some(mask) => rows.and_not(mask.dead()),
            None => rows,
        }
    }
}

/// Mounts a segment's row map and mask, for the owner of its run.
pub(super) async fn live_rows(
    objects: &Arc<Objects>,
    entry: &SegmentEntry,
) -> Result<Arc<LiveRows>> {
    objects.mounts.get_or_open(live_rows_key(entry), || open_live_rows(objects, entry)).await
}

pub(super) fn live_rows_key(entry: &SegmentEntry) -> ObjectId {
    ObjectId::derived((entry.row_map.id, entry.mask.map(|mask| mask.id)))
}

async fn open_live_rows(objects: &Arc<Objects>, entry: &SegmentEntry) -> Result<LiveRows> {
    let mask = OptionFuture::from(entry.mask.map(|mask| objects.open(mask, Mask::open)));
    let (row_map, mask) = tokio::join!(objects.open(entry.row_map, RowMap::open), mask);
    Ok(LiveRows { row_map: row_map?, mask: mask.transpose()? })
}
