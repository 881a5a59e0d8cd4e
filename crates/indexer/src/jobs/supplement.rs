//! Indexes further filter and text columns beside a segment, a run or the shards of a level.
//!
//! The shape of these tasks has only the new columns, so they read no other.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;

use arrow::array::new_null_array;
use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectRef, ObjectWriter, Reads};
use lakepin_cells::{CellSets, SupplementWriter};
use lakepin_directory::{Run, RunBuilder, SegmentSummary};
use lakepin_segment::{Mask, Numbering, RowSet, Segment, SegmentBuilder};
use lakepin_version::{FileEntry, RunEntry, SegmentEntry};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::scan::{FilePiece, open_all};
use super::{Context, SegmentLayout};
use crate::fingerprint::{self, Fingerprint};
use crate::plan::sizes::text_bytes_of;
use crate::{Error, Result, added_fingerprints};

/// The memory for a row's place and its number, in both orders.
const NUMBERING_BYTES_A_ROW: u64 = 40;
/// Texts that take this much are near the most words that a segment may hold.
const MOST_TEXT_BYTES: u64 = 6 << 30;
/// Small objects are read side by side, up to this many and up to this size together.
const PARALLEL_OBJECTS: u64 = 64;
const PARALLEL_BYTES: u64 = 64 << 20;

/// Indexes the columns for the rows of one segment.
#[derive(Clone, Hash, Serialize, Deserialize)]
pub struct SupplementSegment {
    /// The segment, without its mask. So deletes change neither the task nor what it yields.
    pub entry: SegmentEntry,
    /// The fields that the segment's fingerprints do not account for yet.
    pub new_fields: Vec<i32>,
    /// The vector columns that have a directory of cells.
    pub directories: Vec<i32>,
    /// It gives up beyond this.
    pub memory_bytes: u64,
}

/// What a segment gains.
#[derive(Clone, Serialize, Deserialize)]
pub struct Supplemented {
    /// The index of the columns.
    pub object: ObjectRef,
    /// The [`Mask`] of the rows that it takes for null, since they lay in no listed file.
    pub unread: Option<ObjectRef>,
    /// What each of the new fields adds to its fingerprints.
    pub fingerprints: BTreeMap<i32, ObjectRef>,
    /// The memory that their texts and long filter values took.
    pub text_bytes: u64,
    /// By vector column, its [`CellSets`] with their [`CellSets::writing_bytes`].
    pub cell_sets: BTreeMap<i32, (ObjectRef, u64)>,
}

/// The columns' values, in the order of the files.
struct Scanned {
    builder: SegmentBuilder,
    /// For each new field.
    hashes: Vec<Vec<Fingerprint>>,
}

impl SupplementSegment {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Option<Supplemented>> {
        let (entry, base) = (&self.entry, self.entry.segment);
        let (layout, listed) =
            tokio::try_join!(SegmentLayout::load(context, entry), context.site.files_of(entry))?;
        let (pieces, numbering, unread) = plan_scan(layout, listed);
        let Some(Scanned { builder, hashes }) = self.scan(context, &pieces).await? else {
            return Ok(None);
        };
        let text_bytes = text_bytes_of(&builder);
        let built = context.pool.install(|| builder.finish_numbered(numbering));
        let object = context.put((built.object, built.bytes.clone())).await?;
        let unread = (!unread.is_empty()).then(|| context.put(Mask::write(&unread)));
        let unread = OptionFuture::from(unread).await.transpose()?;

        let segment = context.read(base, |reads| Segment::open(reads, base)).await?;
        let mut fingerprints = BTreeMap::new();
        for (&field, hashes) in self.new_fields.iter().zip(hashes) {
            // A segment that once indexed the field has the hashes of its values of that time, which
            // cannot be taken out. This offset keeps their sums from passing for any row's.
            let offset = Fingerprint::from(segment.fields().contains(&field));
            let numbers = built.numbering.arrival_of.iter();
            let hashes = numbers.map(|arrival| hashes[*arrival as usize].wrapping_add(offset));
            fingerprints.insert(field, context.put(added_fingerprints::write(hashes)).await?);
        }
        let mut cell_sets = BTreeMap::new();
        for &field in &self.directories {
            let Some(part) = segment.vector(field) else { continue };
            let sets_of = |reads: &Reads| {
                reads.supply(object.id, 0, built.bytes.clone());
                CellSets::of(reads, (base.id, part), &Segment::open(reads, object)?)
            };
            let sets = context.read(base, sets_of).await?;
            let stored = context.put(ObjectWriter::default().finish(&sets)).await?;
            cell_sets.insert(field, (stored, sets.writing_bytes()?));
        }
        Ok(Some(Supplemented { object, unread, fingerprints, text_bytes, cell_sets }))
    }

    /// Reads the rows of `pieces`, and takes the segment's other rows for null. Gives nothing if that
    /// takes too much memory.
    async fn scan(&self, context: &Context<'_>, pieces: &[FilePiece]) -> Result<Option<Scanned>> {
        let (shape, rows) = (context.shape, self.entry.rows);
        let mut builder = SegmentBuilder::new(&shape.columns, &shape.schema)?;
        let new = self.new_fields.iter().map(|field| (field, Vec::with_capacity(rows as usize)));
        let (mut new, fields) = (new.collect::<BTreeMap<_, _>>(), shape.columns.fields());
        let row_bytes = NUMBERING_BYTES_A_ROW + (new.len() * size_of::<Fingerprint>()) as u64;
        let room_bytes = self.memory_bytes.saturating_sub(u64::from(rows) * row_bytes);
        let mut readers = pin!(open_all(context, pieces).zip(stream::iter(pieces)));
        while let Some((reader, FilePiece { file, positions, .. })) = readers.next().await {
            let (mut reader, end) = (reader?, u64::from(builder.rows()) + positions.len());
            while let Some((positions, columns)) = reader.next().await? {
                let pushed = builder.push_rows(positions.len(), &columns);
                pushed.map_err(|error| Error::from(error).in_file(&file.location))?;
                for (field, column) in fields.iter().zip(columns) {
                    let Some(hashes) = new.get_mut(field) else { continue };
                    hashes.extend(fingerprint::of_rows(&[*field], &[column], positions.len())?);
                }
                let text_bytes = builder.text_memory_bytes();
                if text_bytes > MOST_TEXT_BYTES
                    || text_bytes + builder.filter_memory_bytes() > room_bytes
                {
                    return Ok(None);
                }
            }
            if u64::from(builder.rows()) != end {
                return Err(Error::Bug(format!("{} lacks rows of a segment", file.location)));
            }
        }
        let (unread, types) =
            ((rows - builder.rows()) as usize, context.projection.schema().fields());
        let nulls = types.iter().map(|it| new_null_array(it.data_type(), unread)).collect_vec();
        builder.push_rows(unread, &nulls)?;
        new.values_mut().for_each(|hashes| hashes.resize(rows as usize, 0));
        let hashes = self.new_fields.iter().filter_map(|field| new.remove(field)).collect();
        Ok(Some(Scanned { builder, hashes }))
    }
}

/// The rows of `layout` in the files that are still `listed`, and the segment's numbers for them.
/// Its other rows are dead. They arrive last, and are the third result.
fn plan_scan(layout: SegmentLayout, listed: Vec<FileEntry>) -> (Vec<FilePiece>, Numbering, RowSet) {
    let SegmentLayout { files, rows, mut spans, .. } = layout;
    let mut listed: HashMap<_, _> =
        listed.into_iter().map(|entry| (entry.file.location.clone(), entry)).collect();
    let (mut pieces, mut is_read) = (Vec::new(), vec![false; rows as usize]);
    let mut number_of = Vec::with_capacity(rows as usize);
    spans.sort_unstable_by_key(|span| (span.file, span.position));
    for spans in spans.chunk_by(|a, b| a.file == b.file) {
        let Some(entry) = listed.remove(&files[spans[0].file as usize]) else { continue };
        let mut positions = RoaringTreemap::new();
        for span in spans {
            positions.insert_range(span.positions());
            number_of.extend(span.rows().inspect(|row| is_read[*row as usize] = true));
        }
        pieces.push(FilePiece {
            page_map: Some(entry.page_map),
            ..FilePiece::of(entry.file, positions)
        });
    }
    let unread = RowSet::from_sorted((0..rows).filter(|row| !is_read[*row as usize]));
    number_of.extend(unread.iter());
    (pieces, Numbering::of_numbers(number_of), unread)
}

/// Gives a run the columns.
#[derive(Clone, Serialize, Deserialize)]
pub struct SupplementRun {
    /// The run's outline.
    pub outline: ObjectRef,
    /// The supplement of each of its segments that the table still has.
    pub supplements: Vec<Option<ObjectRef>>,
    /// It gives up beyond this.
    pub memory_bytes: u64,
}

impl SupplementRun {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Option<RunEntry>> {
        let summarize = async |object: ObjectRef| {
            let segment = context.read(object, |reads| Segment::open(reads, object)).await?;
            context
                .read(object, |reads| SegmentSummary::of(reads, &segment, &context.shape.schema))
                .await
        };
        let summaries =
            stream::iter(&self.supplements).map(|it| OptionFuture::from(it.map(summarize)));
        let mut summaries = pin!(summaries.buffered(ahead(self.supplements.iter().flatten())));
        let mut builder = RunBuilder::default();
        while let Some(summary) = summaries.next().await {
            match summary {
                Some(summary) => builder.add_segment(summary?),
                None => builder.skip_segment(),
            }
            if builder.memory_bytes() > self.memory_bytes {
                return Ok(None);
            }
        }
        let run = context.read(self.outline, |reads| Run::open(reads, self.outline)).await?;
        let built = context.pool.install(|| builder.finish_beside(run))?;
        super::cover::store(context, built).await.map(Some)
    }
}

/// Gives some shards of one level the sets of the columns.
#[derive(Clone, Serialize, Deserialize)]
pub struct SupplementShards {
    /// The shards.
    pub shards: Vec<ObjectRef>,
    /// The [`CellSets`] of those of the level's segments that the table still has.
    pub cell_sets: Vec<ObjectRef>,
    /// An estimate of its peak memory.
    pub memory_bytes: u64,
}

impl SupplementShards {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Vec<ObjectRef>> {
        let mut writer = SupplementWriter::default();
        for &shard in &self.shards {
            context.read(shard, |reads| writer.add_shard(reads, shard)).await?;
        }
        let read = |&object: &ObjectRef| context.read(object, move |reads| reads.header(object));
        let sets = stream::iter(&self.cell_sets).map(read);
        let mut sets = pin!(sets.buffered(ahead(&self.cell_sets)));
        while let Some(of_segment) = sets.try_next().await? {
            writer.add_segment(of_segment)?;
        }
        let written: Vec<(ObjectRef, Bytes)> = writer.finish(&context.shape.columns);
        stream::iter(written).then(|object| context.put(object)).try_collect().await
    }
}

/// How many of these `objects` to read ahead of their use.
fn ahead<'a>(objects: impl IntoIterator<Item = &'a ObjectRef>) -> usize {
    let largest = objects.into_iter().map(|object| object.size()).max().unwrap_or(1);
    (PARALLEL_BYTES / largest).clamp(1, PARALLEL_OBJECTS) as usize
}
