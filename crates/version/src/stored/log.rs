//! The versions and ancestry that no longer fit in the state file.
//!
//! The log is a few stored chunks. A new chunk swallows those before it that are not much larger, so
//! there are logarithmically many, and a publication seldom writes more than what it adds.

pub(crate) mod versions;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use lakepin_blocks::{ObjectKind, ObjectRef, from_bytes, take_from_bytes};
use lakepin_migrate::migrate_log_chunk;
use serde::{Deserialize, Deserializer, Serialize};

use crate::stored::borrowing::is_borrowing;
use crate::stored::entry::VersionEntry;
use crate::stored::history::{Reign, SnapshotLink};
use crate::times::{LAPSE_MS, wall_clock_ms};

/// The part of the log that the state file holds, and which leads to the rest.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogHead {
    /// The latest entries by snapshot. They go before those in the chunks.
    #[serde(deserialize_with = "by_snapshot")]
    recent: BTreeMap<i64, VersionEntry>,
    /// The versions that serve only tags, since their snapshots were indexed again in another way.
    kept: Vec<VersionEntry>,
    /// The ancestry that is in no chunk yet.
    links: Vec<SnapshotLink>,
    /// The same for the snapshots that `main` has not held.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    side_links: Vec<SnapshotLink>,
    /// The times of the heads that are in no chunk yet.
    reigns: Vec<Reign>,
    /// Oldest first.
    #[serde(rename = "log")]
    chunks: Vec<ObjectRef>,
    /// The versions that a catalog may show again, since it has lagged or was restored.
    set_aside: Option<SetAside>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    displaced: BTreeMap<String, VersionEntry>,
}

/// What a table's properties hold of it, beside the recent entries.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct RecordedLog {
    links: Vec<SnapshotLink>,
    log: Vec<ObjectRef>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    kept: Vec<VersionEntry>,
}

/// The versions that the table had when it went back or took another course.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct SetAside {
    /// When the first of them was added.
    at_ms: i64,
    /// A chunk like those of the log.
    chunk: ObjectRef,
}

/// serde takes no JSON key for a number within a flattened struct.
fn by_snapshot<'a, D: Deserializer<'a>>(
    from: D,
) -> std::result::Result<BTreeMap<i64, VersionEntry>, D::Error> {
    BTreeMap::<String, VersionEntry>::deserialize(from).map(|entries| keyed(entries.into_values()))
}

fn keyed(entries: impl IntoIterator<Item = VersionEntry>) -> BTreeMap<i64, VersionEntry> {
    entries.into_iter().filter_map(|entry| Some((entry.snapshot_id?, entry))).collect()
}

impl LogHead {
    pub fn from_record(
        RecordedLog { links, log, kept }: RecordedLog,
        recent: impl Iterator<Item = VersionEntry>,
    ) -> Self {
        Self { recent: keyed(recent), kept, links, chunks: log, ..Self::default() }
    }

    pub fn to_record(&self) -> RecordedLog {
        RecordedLog { links: self.links.clone(), log: self.chunks.clone(), kept: self.kept.clone() }
    }

    pub fn recent(&self) -> impl Iterator<Item = VersionEntry> {
        self.recent.values().copied()
    }

    /// Those of the log, and then the one that is set aside.
    pub fn chunks(&self) -> impl Iterator<Item = ObjectRef> {
        self.chunks.iter().copied().chain(self.set_aside.map(|aside| aside.chunk))
    }

    pub fn forget_chunk(&mut self, lost: ObjectRef) {
        self.chunks.retain(|chunk| *chunk != lost);
        self.set_aside.take_if(|aside| aside.chunk == lost);
    }

    pub fn rename_chunk(&mut self, old: ObjectRef, new: ObjectRef) {
        let named = self.chunks.iter_mut().chain(self.set_aside.as_mut().map(|it| &mut it.chunk));
        named.filter(|chunk| **chunk == old).for_each(|chunk| *chunk = new);
    }

    /// Makes `entry` its snapshot's version. The one that it has `replaced` is kept, in case a tag needs it.
    pub fn add_own(&mut self, entry: VersionEntry, replaced: Option<VersionEntry>) {
        self.recent.extend(keyed([entry]));
        self.kept.splice(..0, replaced);
    }

    /// Adds a version that serves only tags.
    pub fn add_kept(&mut self, entry: VersionEntry) {
        self.kept.insert(0, entry);
    }

    pub fn retain_kept(&mut self, stays: impl FnMut(&VersionEntry) -> bool) {
        self.kept.retain(stays);
    }

    pub fn kept(&self) -> &[VersionEntry] {
        &self.kept
    }

    pub fn add_history(
        &mut self,
        links: impl IntoIterator<Item = SnapshotLink>,
        side_links: impl IntoIterator<Item = SnapshotLink>,
        reigns: impl IntoIterator<Item = Reign>,
    ) {
        self.links.extend(links);
        self.side_links.extend(side_links);
        self.reigns.extend(reigns);
    }

    /// Names the `chunk` that [`Versions::overflow`] has made of it and of all but the first `staying` chunks.
    pub fn spill_to(&mut self, chunk: ObjectRef, staying: usize, current: Option<VersionEntry>) {
        self.chunks.splice(staying.., [chunk]);
        (self.links, self.side_links, self.reigns) = Default::default();
        self.recent = keyed(current);
    }

    pub fn has_set_aside(&self) -> bool {
        self.set_aside.is_some()
    }

    /// Names the `chunk` of the versions that are [in doubt](Versions::in_doubt).
    pub fn set_aside(&mut self, chunk: ObjectRef) {
        let at_ms = self.young_aside().map_or_else(wall_clock_ms, |it| it.at_ms);
        self.set_aside = Some(SetAside { at_ms, chunk });
    }

    /// The versions of several occasions lapse together, each after at least half the usual time.
    fn young_aside(&self) -> Option<SetAside> {
        self.set_aside.filter(|it| wall_clock_ms() - it.at_ms < LAPSE_MS / 2)
    }

    /// For each address that may be another catalog's, the current version when it last had the planner.
    pub fn displaced(&self) -> impl Iterator<Item = VersionEntry> {
        self.displaced.values().copied()
    }

    /// The same, without those of tables that only borrowed the index.
    pub fn lent(&self) -> impl Iterator<Item = VersionEntry> {
        self.displaced.iter().filter(|(address, _)| !is_borrowing(address)).map(|(_, it)| *it)
    }

    /// Notes that the planning passes `from` an address, whose current version that was, `to` another.
    pub fn displace(&mut self, from: Option<(String, VersionEntry)>, to: &str) {
        self.displaced.extend(from);
        self.displaced.remove(to);
    }
}

/// What the object of a chunk holds: versions, the ancestry of `main`, its reigns in the order in which they
/// were found, and the links of other snapshots, which `main` may take up long after they have expired.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredChunk(Vec<VersionEntry>, Vec<SnapshotLink>, Vec<Reign>, Vec<SnapshotLink>);

impl StoredChunk {
    /// One without history.
    pub fn of(entries: Vec<VersionEntry>) -> Self {
        Self(entries, Vec::new(), Vec::new(), Vec::new())
    }

    /// The chunk in `header`, if all of that is one whose reigns lack the field `sequel`.
    fn without_sequels(header: &[u8]) -> Option<Self> {
        type Parts =
            (Vec<VersionEntry>, Vec<SnapshotLink>, Vec<(i64, i64, i64)>, Vec<SnapshotLink>);
        let (parts, rest): (Parts, _) = take_from_bytes(header).ok()?;
        // Only the checksum of the object's body follows a header.
        let is_whole = rest.len() == size_of::<u64>();
        let (entries, links, spans, side_links) = parts;
        let reign = |(snapshot_id, from_ms, until_ms)| Reign {
            snapshot_id,
            from_ms,
            until_ms,
            sequel: None,
        };
        is_whole.then(|| Self(entries, links, spans.into_iter().map(reign).collect(), side_links))
    }
}

impl ObjectKind for StoredChunk {
    const NAME: &str = "chunk of the log";
    const FORMAT: u32 = 6;
    const FIRST_FORMAT: u32 = 1;

    fn from_earlier(format: u32, header: &[u8]) -> lakepin_blocks::Result<Self> {
        match format {
            // Chunks of this format were written both without sequels and with them.
            5 => Self::without_sequels(header).map_or_else(|| from_bytes(header), Ok),
            _ => from_bytes(&migrate_log_chunk(format, header)?),
        }
    }
}

#[derive(Debug)]
pub(crate) struct LogChunk {
    entries: BTreeMap<i64, VersionEntry>,
    links: Vec<SnapshotLink>,
    link_of: HashMap<i64, SnapshotLink>,
    reigns: Vec<Reign>,
    side_links: Vec<SnapshotLink>,
    side_link_of: HashMap<i64, SnapshotLink>,
}

impl LogChunk {
    pub fn new(StoredChunk(entries, links, reigns, side_links): StoredChunk) -> Arc<Self> {
        Arc::new(Self {
            entries: keyed(entries),
            link_of: links.iter().map(|link| (link.id, *link)).collect(),
            links,
            reigns,
            side_link_of: side_links.iter().map(|link| (link.id, *link)).collect(),
            side_links,
        })
    }

    pub fn stored(&self) -> StoredChunk {
        let entries = self.entries.values().copied().collect();
        StoredChunk(entries, self.links.clone(), self.reigns.clone(), self.side_links.clone())
    }

    fn len(&self) -> usize {
        self.entries.len() + self.links.len().max(self.reigns.len()) + self.side_links.len()
    }
}

#[cfg(test)]
mod format_tests {
    use lakepin_blocks::to_bytes;

    use super::*;

    const CHECKSUM: [u8; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

    /// H93.
    #[test]
    fn a_chunk_of_format_5_opens_with_or_without_sequels() {
        let link = SnapshotLink { id: 7, parent: Some(6), sequence_number: 2 };
        let reign = |sequel| Reign { snapshot_id: 7, from_ms: 100, until_ms: 200, sequel };
        for (reigns, sides) in [(0, 0), (1, 0), (1, 1), (3, 2)] {
            let chunk = |sequel| {
                to_bytes(&StoredChunk(
                    vec![],
                    vec![link],
                    vec![reign(sequel); reigns],
                    vec![link; sides],
                ))
            };
            let opened = |bytes: &[u8]| {
                to_bytes(&StoredChunk::from_earlier(5, &[bytes, &CHECKSUM].concat()).unwrap())
            };
            let spans = vec![(7_i64, 100_i64, 200_i64); reigns];
            let without =
                to_bytes(&(Vec::<VersionEntry>::new(), vec![link], spans, vec![link; sides]));
            assert_eq!(opened(&without), chunk(None));
            assert_eq!(opened(&chunk(Some(8))), chunk(Some(8)));
        }
    }
}
