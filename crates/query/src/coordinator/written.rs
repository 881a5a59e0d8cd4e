//! Finds the rows that a version has and an earlier one lacks.
//!
//! Most lie in segments that the earlier version lacks. A merge or a rebuild puts old rows into such
//! segments too, and those are told apart by their places in the data files.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId, ObjectRef, Reads};
use lakepin_lake::LiveFile;
use lakepin_segment::filter::bound::{Condition, NamedRows};
use lakepin_segment::{Mask, RowBits, RowMap, RowSet};
use lakepin_version::{Root, SegmentEntry};
use parking_lot::Mutex;

use crate::admission::Use;
use crate::failure::{Failure, Result};
use crate::mount::{Files, View};
use crate::node::Node;

const SEGMENTS_AT_ONCE: usize = 16;
/// To compare one key takes about as long as to place so many rows.
const ROWS_A_KEY: usize = 8;
/// To compare these takes about as long as the row maps' reads.
const KEYS_WHILE_READING: usize = 1 << 16;

/// A failure, by the snapshot whose version has caused it.
pub enum Failed {
    Now(Failure),
    Then(Failure),
}

pub type Outcome<T> = std::result::Result<T, Failed>;

/// The segments in which two versions differ.
pub struct Changes<'a> {
    now: &'a View,
    then: &'a View,
    /// Those that may have a live row which the earlier version lacks.
    changed: Vec<&'a SegmentEntry>,
    /// The earlier version's that the later one lacks, unless a row's place tells nothing of its values.
    gone: Vec<&'a SegmentEntry>,
}

/// The fields in which a row of both versions may have other values, since they were indexed anew.
pub fn altered_fields(now: &Root, then: &Root) -> HashSet<i32> {
    let earlier: HashMap<_, _> = then.segments.iter().map(|it| (it.segment.id, it)).collect();
    let supplement_of = |entry: &SegmentEntry, field: i32| {
        let last = entry.supplements.iter().rfind(|it| it.columns.fields().contains(&field));
        last.map(|it| it.stored.id)
    };
    let pairs = now.segments.iter().filter_map(|new| Some((*earlier.get(&new.segment.id)?, new)));
    let of_pairs =
        pairs.filter(|(old, new)| old.supplements != new.supplements).map(|(old, new)| {
            let supplements = old.supplements.iter().chain(&new.supplements);
            let fields = supplements.flat_map(|it| it.columns.fields());
            fields.filter(move |field| supplement_of(old, *field) != supplement_of(new, *field))
        });
    of_pairs.flatten().chain(remapped_fields(now, then)).collect()
}

impl<'a> Changes<'a> {
    /// For a query that `reads_alike` in both, the columns that a segment has gained do not count.
    pub async fn between(now: &'a View, then: &'a View, reads_alike: bool) -> Outcome<Self> {
        let id_of = |it: &SegmentEntry| if reads_alike { it.segment.id } else { it.parts_id() };
        let masks: HashMap<_, _> =
            then.root.segments.iter().map(|it| (id_of(it), it.mask)).collect();
        let open = async |view: &View, mask: ObjectRef| view.objects.open(mask, Mask::open).await;
        // A version that was built from a later one has masks for the rows that came after its snapshot.
        let if_changed = async |entry: &'a SegmentEntry| {
            let is_changed = match (masks.get(&id_of(entry)).copied(), entry.mask) {
                (Some(None), _) => false,
                (Some(Some(old)), Some(new)) if old == new => false,
                (Some(Some(old)), Some(new)) => {
                    let (old, new) = tokio::join!(open(then, old), open(now, new));
                    let (old, new) = (old.map_err(Failed::Then)?, new.map_err(Failed::Now)?);
                    old.dead().and_len(new.dead()) < old.dead().len()
                }
                _ => true,
            };
            Ok(is_changed.then_some(entry))
        };
        let changed = try_join_all(now.root.segments.iter().map(if_changed).collect_vec()).await?;
        let present: HashSet<_> = now.root.segments.iter().map(id_of).collect();
        let gone =
            then.root.segments.iter().filter(|it| reads_alike && !present.contains(&id_of(it)));
        let changed = changed.into_iter().flatten().collect();
        Ok(Self { now, then, changed, gone: gone.collect() })
    }

    /// All rows of the changed segments.
    pub fn by_segments(&self) -> NamedRows {
        NamedRows::new(self.changed.iter().map(|it| (it.parts_id(), None)))
    }

    /// How many keys could be compared in the time of [`Self::by_places`], if that can leave out any row.
    pub fn cost_of_places(&self) -> Option<usize> {
        let rows: usize = self.gone.iter().map(|it| it.live as usize).sum();
        (rows > 0).then_some(KEYS_WHILE_READING + rows / ROWS_A_KEY)
    }

    /// The rows of the changed segments at whose places the segments that are gone had no live row.
    pub async fn by_places(&self, node: &Node) -> Outcome<NamedRows> {
        let Self { now, then, changed, gone } = self;
        let key = (ObjectId::derived(("written", now.name.root, then.name.root)), 0);
        if let Some(kept) = node.cache.value(key).and_then(|it| it.downcast::<NamedRows>().ok()) {
            return Ok(Arc::unwrap_or_clone(kept));
        }
        let (old, new) = tokio::join!(files_of(then, gone), files_of(now, changed));
        let (old, new) = (old.map_err(Failed::Then)?, new.map_err(Failed::Now)?);
        let earlier: HashSet<_> = listed(&old).map(LiveFile::digest).collect();
        let shared = listed(&new).map(|it| (it.digest(), it.rows.div_ceil(64) as usize));
        let shared: HashMap<_, _> = shared.filter(|(file, _)| earlier.contains(file)).collect();
        let bytes = size_of::<u64>() * shared.values().sum::<usize>();
        let memory = node.admission.reserve(Use::Subquery, bytes);
        let _memory = memory.map_err(|error| Failed::Now(error.into()))?;
        let bits = shared.into_iter().map(|(file, words)| (file, Mutex::new(vec![0; words])));
        let places = Places { node, were_live: bits.collect() };

        let noted = gone.iter().zip(&old).map(|(entry, files)| places.note(then, entry, files));
        let noted = stream::iter(noted.collect_vec()).buffer_unordered(SEGMENTS_AT_ONCE);
        noted.try_collect::<()>().await.map_err(Failed::Then)?;
        let tested = changed.iter().zip(&new).map(|(entry, files)| places.test(now, entry, files));
        let tested = stream::iter(tested.collect_vec()).buffer_unordered(SEGMENTS_AT_ONCE);
        let tested: Vec<_> = tested.try_collect().await.map_err(Failed::Now)?;
        let written = node.compute(false, || NamedRows::new(tested)).await;
        node.cache.keep_value(key, Arc::new(written.clone()), written.bytes());
        Ok(written)
    }
}

/// Holds at least for the rows that one version has `now` and another lacked `then`, if both can be read.
pub async fn in_changed_segments(now: &View, then: &View) -> Option<Condition> {
    Some(among_rows(Changes::between(now, then, false).await.ok()?.by_segments()))
}

pub fn among_rows(rows: NamedRows) -> Condition {
    if rows.segments().is_empty() {
        Condition::Constant(false)
    } else {
        Condition::InSegments(rows)
    }
}

/// The fields that one version finds by other names than the other, in a file without ids.
fn remapped_fields(now: &Root, then: &Root) -> Vec<i32> {
    let [new, old] =
        [now, then].map(|it| it.name_mapping.as_ref().map_or(&[][..], |it| it.fields()));
    let only_new = new.iter().filter(|it| !old.contains(it));
    let mut open = only_new.chain(old.iter().filter(|it| !new.contains(it))).collect_vec();
    let mut fields = Vec::new();
    while let Some(mapped) = open.pop() {
        // The shape of a list or a struct has the negative of its id.
        fields.extend(mapped.field_id().into_iter().flat_map(|id| [id, -id]));
        open.extend(mapped.fields().iter().map(|it| &**it));
    }
    fields
}

async fn files_of(view: &View, segments: &[&SegmentEntry]) -> Result<Vec<Arc<Files>>> {
    let lists = segments.iter().map(|entry| Files::of(&view.objects, entry, &view.shared_lists));
    try_join_all(lists.collect_vec()).await
}

fn listed(lists: &[Arc<Files>]) -> impl Iterator<Item = &LiveFile> {
    lists.iter().flat_map(|list| &list.entries).map(|entry| &entry.file)
}

/// A bit for each position of a data file.
type Positions = Mutex<Vec<u64>>;

struct Places<'a> {
    node: &'a Node,
    /// For the files that both versions have, by their digests.
    were_live: HashMap<u128, Positions>,
}

impl Places<'_> {
    /// Notes the live rows of one of the earlier version's segments.
    async fn note(&self, view: &View, entry: &SegmentEntry, files: &Files) -> Result<()> {
        let set = |word: &mut u64, bit| {
            *word |= bit;
            false
        };
        self.picked(view, entry, files, set).await.map(drop)
    }

    /// The id of one of the later version's segments, with those of its rows that were not noted.
    async fn test(
        &self,
        view: &View,
        entry: &SegmentEntry,
        files: &Files,
    ) -> Result<(ObjectId, Option<RowSet>)> {
        let rows = self.picked(view, entry, files, |word, bit| *word & bit == 0).await?;
        Ok((entry.parts_id(), rows))
    }

    /// A segment's live rows that lie in other files, or whose bit `picks` them. None if all lie in others.
    async fn picked(
        &self,
        view: &View,
        entry: &SegmentEntry,
        files: &Files,
        picks: fn(&mut u64, u64) -> bool,
    ) -> Result<Option<RowSet>> {
        let shared = files
            .entries
            .iter()
            .filter_map(|it| Some((&it.file.location, self.were_live.get(&it.file.digest())?)));
        let shared: HashMap<_, _> = shared.collect();
        if shared.is_empty() {
            return Ok(None);
        }
        let (node, objects) = (self.node, &view.objects);
        // Its blocks are held as they came, and decoded.
        let _memory = node.admission.reserve(Use::Subquery, 2 * entry.row_map.size() as usize)?;
        let row_map = objects.open(entry.row_map, RowMap::open).await?;
        let mut live = RowSet::all(entry.rows);
        if let Some(mask) = entry.mask {
            live = live.and_not(objects.open(mask, Mask::open).await?.dead());
        }
        let by_index = row_map.files().iter().map(|it| shared.get(it)).collect_vec();
        let reads = Reads::new(node.cache.clone());
        let visit = || {
            let mut picked = RowBits::new(entry.rows);
            row_map.for_each_place(&reads, &live, |row, (file, position)| {
                let mut words = by_index[file as usize].map(|it| it.lock());
                let word = words.as_mut().and_then(|it| it.get_mut((position / 64) as usize));
                if word.is_none_or(|word| picks(word, 1 << (position % 64))) {
                    picked.insert(row);
                }
            })?;
            Ok(Some(picked.finish()))
        };
        let fetch = |wave| objects.fetch_wave(&reads, wave, drop);
        let picked = reads.run(|| node.compute(false, visit), fetch).await;
        picked.inspect_err(|_| objects.note_damage(&reads))
    }
}
