//! Rows that a condition names by where they lie in the index, and not by their values.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result};
use serde::{Deserialize, Serialize};

use crate::rows::Among;
use crate::{MAX_SEGMENT_ROWS, RowSet};

/// All rows of some segments, and some rows of others.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedRows {
    /// Their ascending [ids](crate::Segment::parts_id).
    segments: Arc<[ObjectId]>,
    /// For each, its rows unless all are meant.
    encoded: Arc<[Option<Bytes>]>,
    /// Names it in caches, so that it is hashed once and not for each segment.
    digest: ObjectId,
}

impl Hash for NamedRows {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.digest.hash(state);
    }
}

impl NamedRows {
    /// Of distinct segments, each with its rows unless all are meant.
    pub fn new(segments: impl IntoIterator<Item = (ObjectId, Option<RowSet>)>) -> Self {
        let named = segments.into_iter().filter(|it| !it.1.as_ref().is_some_and(RowSet::is_empty));
        let (segments, encoded): (Vec<_>, Vec<_>) = (named.sorted_by_key(|(id, _)| *id))
            .map(|(id, rows)| (id, rows.map(|it| Bytes::from(it.encode()))))
            .collect();
        let digest = ObjectId::derived((&segments, &encoded));
        Self { segments: segments.into(), encoded: encoded.into(), digest }
    }

    /// The ascending ids of the segments that have such a row.
    pub fn segments(&self) -> &[ObjectId] {
        &self.segments
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let fixed = size_of_val(&*self.segments) + size_of_val(&*self.encoded);
        fixed + self.encoded.iter().flatten().map(Bytes::len).sum::<usize>()
    }

    /// Those of one `segment`, `among` some of its rows.
    pub(super) fn of(&self, reads: &Reads, segment: ObjectId, among: Among) -> Result<RowSet> {
        let Ok(index) = self.segments.binary_search(&segment) else { return Ok(RowSet::empty()) };
        let Some(Some(bytes)) = self.encoded.get(index) else { return Ok(among.rows()) };
        let key = (ObjectId::derived((self.digest, segment)), 0);
        let rows = reads.kept(key, || RowSet::decode(bytes, MAX_SEGMENT_ROWS))?;
        Ok(among.rows().and(&rows))
    }
}
