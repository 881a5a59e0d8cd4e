//! Builds segments from rows of data files. New rows take this path, and so do merges that cannot join.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::ArrayRef;
use lakepin_blocks::{ObjectRef, Reads};
use lakepin_lake::Weight;
use lakepin_segment::vector::VectorBuilder;
use lakepin_segment::{Columns, RowMap, Segment, SegmentBuilder};
use lakepin_version::{PageMapRef, SegmentEntry, SegmentVectors, Strays};
use serde::{Deserialize, Serialize};

use super::packs::Packer;
use super::pass::{Pass, Skips};
use super::spill::Spill;
use super::{Context, FilePiece, Kill, Killed};
use crate::Result;
use crate::fingerprint::{self, Fingerprint};
use crate::plan::holes::Holes;
use crate::plan::matching::FileRow;
use crate::plan::sizes::text_bytes_of;

/// Indexes some rows of some files.
#[derive(Clone, Serialize, Deserialize)]
pub struct Build {
    /// The rows.
    pub pieces: Vec<FilePiece>,
    /// A new segment starts after this many.
    pub segment_rows: u32,
    /// A new segment also starts once its texts and long filter values take this much memory.
    pub text_bytes: u64,
}

/// A segment's files, each with the number of its live rows there.
pub type RowsByFile = Vec<(Arc<str>, u64)>;

/// What a build made.
#[derive(Default, Serialize, Deserialize)]
pub struct Built {
    /// The new segments, which have no lists of files yet, since other tasks may map their pages.
    pub segments: Vec<SegmentEntry>,
    /// Where the rows of each lie.
    pub files: Vec<RowsByFile>,
    /// The vectors of each, by column.
    pub vectors: Strays,
    /// For each piece, its file, how many of its rows are live, and any page map that it asked for.
    pub pieces: Vec<(Arc<str>, u64, Option<PageMapRef>)>,
    /// The files that it could not read to their ends. Its segments may still have some of their rows.
    pub holes: Holes,
}

impl Built {
    /// The job that masks the rows that it has in the `holes` among some `pieces`, if there are any.
    pub fn masking(&self, holes: &Holes, pieces: &[FilePiece]) -> Option<Kill> {
        let (mut segments, mut dying) = (Vec::new(), BTreeMap::new());
        for (entry, files) in self.segments.iter().zip(&self.files) {
            segments
                .extend(files.iter().any(|it| holes.contains_key(&it.0)).then(|| entry.clone()));
        }
        for FilePiece { file, .. } in
            pieces.iter().filter(|it| holes.contains_key(&it.file.location))
        {
            let all = FilePiece::whole(file.clone()).positions;
            dying.insert(file.location.clone(), (Weight::default(), all));
        }
        (!segments.is_empty()).then(|| Kill { segments, dying, gone: Default::default() })
    }

    /// Lets go of those files, once that job has `killed` their rows. Its segments must list the others again.
    pub fn leave_out(&mut self, holes: &Holes, killed: Killed) {
        for entry in killed.segments {
            let at = self
                .segments
                .iter()
                .position(|it| it.segment == entry.segment)
                .expect("it is ours");
            self.files[at].retain(|(file, _)| !holes.contains_key(file));
            self.segments[at] = SegmentEntry { files: None, ..entry };
            if self.segments[at].live == 0 {
                self.files.remove(at);
                self.vectors.remove(&self.segments.remove(at).segment.id);
            }
        }
        self.pieces.iter_mut().filter(|it| holes.contains_key(&it.0)).for_each(|it| it.1 = 0);
    }
}

impl Build {
    pub(super) async fn run(&self, context: &Context<'_>, skips: Skips) -> Result<Built> {
        let files: Vec<Arc<str>> = self.pieces.iter().map(|p| p.file.location.clone()).collect();
        let mut pass = Pass::new(context, &self.pieces, skips);
        let centre =
            context.centre(self.pieces.iter().map(|piece| piece.positions.len()).sum()).await;
        let (mut built, mut packer) = (Built::default(), Packer::default());
        let mut read = vec![(0, None); files.len()];
        // One for each length of vectors, of which there is nearly always one.
        let mut drafts: Vec<SegmentDraft> = Vec::new();
        while let Some(file) = pass.next_piece().await? {
            while let Some((positions, columns)) = pass.next_rows().await? {
                let lengths = lengths_of(&context.shape.columns, &columns);
                let mut taken = 0;
                while taken < positions.len() {
                    let index = draft_for(&mut drafts, &lengths, taken, (context, &centre))?;
                    let draft = &mut drafts[index];
                    let room = self.segment_rows as usize - draft.places.len();
                    let left = (taken..positions.len()).take(room);
                    let rows = left.take_while(|row| draft.admit(&lengths, *row)).count();
                    let columns: Vec<_> = columns.iter().map(|c| c.slice(taken, rows)).collect();
                    let pushed = draft.push(context, file, &positions[taken..][..rows], &columns);
                    pushed.map_err(|error| error.in_file(&files[file]))?;
                    taken += rows;
                    if rows == room || text_bytes_of(&draft.builder) >= self.text_bytes {
                        drafts.remove(index).finish(context, &files, &mut built).await?;
                    }
                }
            }
            if let Some((live, map)) = pass.end_piece(context, &mut packer).await? {
                read[file] = (live.len(), map);
            }
        }
        built.holes = pass.finish(context)?;
        for draft in drafts {
            draft.finish(context, &files, &mut built).await?;
        }
        let maps = packer.finish(context).await?;
        let pieces = files.into_iter().zip(read);
        built.pieces =
            pieces.map(|(file, (live, map))| (file, live, map.map(|id| maps[&id]))).collect();
        Ok(built)
    }
}

/// For each vector column, the length of each row's vector, if that has a score.
type Lengths = Vec<Vec<Option<usize>>>;

fn lengths_of(indexed: &Columns, columns: &[ArrayRef]) -> Lengths {
    let fields = indexed.fields();
    let of_column = |column: &lakepin_segment::VectorColumn| {
        let index = fields.iter().position(|field| *field == column.field).expect("it is indexed");
        VectorBuilder::lengths(column.metric, &columns[index])
    };
    indexed.vectors.iter().map(of_column).collect()
}

/// The index of the largest of `drafts` that can take a row, which may be a new one.
fn draft_for(
    drafts: &mut Vec<SegmentDraft>,
    lengths: &Lengths,
    row: usize,
    (context, centre): (&Context<'_>, &[f32]),
) -> Result<usize> {
    let fitting = (0..drafts.len()).filter(|index| drafts[*index].fits(lengths, row));
    if let Some(index) = fitting.max_by_key(|index| drafts[*index].places.len()) {
        return Ok(index);
    }
    drafts.push(SegmentDraft::new(context, centre)?);
    Ok(drafts.len() - 1)
}

/// The vectors of a stored segment, by column.
pub fn vectors_of(
    reads: &Reads,
    object: ObjectRef,
) -> lakepin_blocks::Result<BTreeMap<i32, SegmentVectors>> {
    let (segment, mut vectors) = (Segment::open(reads, object)?, BTreeMap::new());
    for (field, part) in segment.fields().filter_map(|field| Some((field, segment.vector(field)?)))
    {
        let count = part.rankable(reads, object.id)?.len();
        vectors.extend(
            part.dimensions().map(|dimensions| (field, SegmentVectors { dimensions, count })),
        );
    }
    Ok(vectors)
}

/// A segment that still takes rows.
struct SegmentDraft {
    /// The length of its vectors in each vector column, once it has one.
    lengths: Vec<Option<usize>>,
    fields: Vec<i32>,
    builder: SegmentBuilder,
    spill: Spill,
    /// In order of arrival, as are the fingerprints.
    places: Vec<FileRow>,
    fingerprints: Vec<Fingerprint>,
}

impl SegmentDraft {
    fn new(context: &Context<'_>, centre: &[f32]) -> Result<Self> {
        let columns = &context.shape.columns;
        let mut builder = SegmentBuilder::new(columns, &context.shape.schema)?;
        builder.offer_centre(centre);
        let (lengths, fields) = (vec![None; columns.vectors.len()], columns.fields());
        Ok(Self {
            lengths,
            fields,
            builder,
            spill: Spill::default(),
            places: Vec::new(),
            fingerprints: Vec::new(),
        })
    }

    fn fits(&self, lengths: &Lengths, row: usize) -> bool {
        let mut pairs = self.lengths.iter().zip(lengths);
        pairs.all(|(own, rows)| own.zip(rows[row]).is_none_or(|(own, new)| own == new))
    }

    /// Says whether a row fits, and if so takes on its lengths.
    fn admit(&mut self, lengths: &Lengths, row: usize) -> bool {
        let fits = self.fits(lengths, row);
        for (own, rows) in self.lengths.iter_mut().zip(lengths).filter(|_| fits) {
            *own = own.or(rows[row]);
        }
        fits
    }

    fn push(
        &mut self,
        context: &Context<'_>,
        file: usize,
        positions: &[u64],
        columns: &[ArrayRef],
    ) -> Result<()> {
        let rows = positions.len();
        self.places.extend(positions.iter().map(|position| (file as u32, *position)));
        self.fingerprints.extend(fingerprint::of_rows(&self.fields, columns, rows)?);
        // Outside the pool, it would cluster on all cores and at normal priority. But waking the pool
        // for each batch would cost a tenth of the build.
        match self.builder.may_cluster(rows) {
            true => context.pool.install(|| self.builder.push_rows(rows, columns))?,
            false => self.builder.push_rows(rows, columns)?,
        }
        self.spill.relieve(|bytes| self.builder.take_start(bytes))
    }

    async fn finish(
        self,
        context: &Context<'_>,
        files: &[Arc<str>],
        built: &mut Built,
    ) -> Result<()> {
        let text_bytes = text_bytes_of(&self.builder);
        let segment = context.pool.install(|| self.builder.finish())?;
        let (object, reads) = (segment.object, Reads::of_objects([]));
        reads.supply(object.id, object.size() - segment.bytes.len() as u64, segment.bytes.clone());
        built.vectors.insert(object.id, vectors_of(&reads, object)?);
        drop(reads);
        self.spill.put(context, object, segment.bytes).await?;

        let arrivals = || segment.numbering.arrival_of.iter().map(|arrival| *arrival as usize);
        let places: Vec<_> = arrivals().map(|arrival| Some(self.places[arrival])).collect();
        let fingerprints: Vec<_> = arrivals().map(|arrival| self.fingerprints[arrival]).collect();
        let by_file = self.places.chunk_by(|a, b| a.0 == b.0);
        let count = |rows: &[FileRow]| (files[rows[0].0 as usize].clone(), rows.len() as u64);
        built.files.push(by_file.map(count).collect());
        let row_map = context.put(RowMap::write(files, &places)).await?;
        let fingerprints = context.put(fingerprint::write(&fingerprints)).await?;
        let entry = SegmentEntry::new(object, row_map, fingerprints, places.len() as u32);
        built.segments.push(SegmentEntry { text_bytes, ..entry });
        Ok(())
    }
}
