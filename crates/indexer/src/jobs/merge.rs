//! Makes one segment of several.
//!
//! Where rows arrived stream after stream, their cells are as good as they get, and the segments are joined
//! as they are. Others are built again from the table's files, which takes about four times as long.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectRef, ObjectWriter, Reads};
use lakepin_segment::vector::VectorPart;
use lakepin_segment::{CellLot, Join, JoinedRows, Segment};
use lakepin_version::{FileEntry, SegmentEntry};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::build::Build;
use super::packs::repack;
use super::pass::Skips;
use super::spill::Spill;
use super::{Context, FilePiece, SegmentLayout};
use crate::{Error, Result, fingerprint};

/// A join keeps dead rows, so no more than one in so many may be dead.
const JOINED_ROWS_A_DEAD_ONE: u64 = 8;
/// Rows arrived stream after stream if so many follow one another on average, both in a cell and in a file.
const ORDERED_ROWS_A_SPAN: u64 = 8;
/// Cells are read in so many lots at a time, of this size.
const LOTS_AHEAD: usize = 16;
const LOT_BYTES: u32 = 4 << 20;

/// Makes one segment that has the live rows of several.
#[derive(Clone, Serialize, Deserialize)]
pub struct Merge {
    /// The segments.
    pub inputs: Vec<SegmentEntry>,
}

impl Merge {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<SegmentEntry> {
        let (reads, lists) = tokio::try_join!(
            context.get(self.inputs.iter().flat_map(SegmentLayout::objects)),
            try_join_all(self.inputs.iter().map(|input| context.site.files_of(input))),
        )?;
        let layouts = self.inputs.iter().map(|input| SegmentLayout::read(&reads, input));
        let layouts: Vec<_> = layouts.try_collect()?;
        drop(reads);
        if self.may_join(context, &layouts) {
            let segments = try_join_all(self.inputs.iter().map(|it| context.open(it))).await?;
            let fields = context.shape.columns.fields();
            let is_done = |segment: &Segment| {
                segment.fields().sorted().dedup().eq(fields.iter().copied().sorted())
                    && segment.vectors().all(VectorPart::has_full_cells)
            };
            if let Some(join) = Join::of(&segments).filter(|_| segments.iter().all(is_done)) {
                return self.join(context, &join, &layouts, lists.concat()).await;
            }
        }
        rebuild(context, layouts, lists).await
    }

    /// Whether nothing speaks against a join that can be told without the segments' headers.
    fn may_join(&self, context: &Context<'_>, layouts: &[SegmentLayout]) -> bool {
        let sum = |of: fn(&SegmentEntry) -> u32| self.inputs.iter().map(of).map(u64::from).sum();
        let (rows, live): (u64, u64) = (sum(|it| it.rows), sum(|it| it.live));
        let is_plain = |(input, layout): (&SegmentEntry, &SegmentLayout)| {
            u64::from(input.rows) >= VectorPart::LEAST_JOINED_ROWS
                && u64::from(input.live) >= ORDERED_ROWS_A_SPAN * layout.spans.len() as u64
                && input.supplements.is_empty()
                && input.added_fingerprints.is_empty()
        };
        self.inputs.len() > 1
            && rows <= context.shape.max_segment_rows.into()
            && rows >= JOINED_ROWS_A_DEAD_ONE * (rows - live)
            && self.inputs.iter().zip(layouts).all(is_plain)
    }

    async fn join(
        &self,
        context: &Context<'_>,
        join: &Join<'_>,
        layouts: &[SegmentLayout],
        listed: Vec<FileEntry>,
    ) -> Result<SegmentEntry> {
        let segment = self.join_segments(context, join).await?;
        let mut fingerprints = Vec::new();
        let read = async |JoinedRows { input, rows, .. }: &JoinedRows| {
            let object = self.inputs[*input].fingerprints;
            context.read(object, |reads| fingerprint::read(reads, object, rows.clone())).await
        };
        let ahead = SegmentLayout::ahead(self.inputs.iter().map(|input| input.rows.into()));
        let mut pieces = pin!(stream::iter(join.pieces()).map(read).buffered(ahead));
        while let Some(piece) = pieces.try_next().await? {
            fingerprints.extend(piece);
        }
        let fingerprints = context.put(fingerprint::write(&fingerprints)).await?;

        let layout = SegmentLayout::joined(layouts, join.pieces());
        let mut entry =
            SegmentEntry::new(segment, self.inputs[0].row_map, fingerprints, layout.rows);
        entry.text_bytes = self.inputs.iter().map(|input| input.text_bytes).sum();
        let mut entry = layout.write(context, entry).await?;
        let files = repack(context, layout.holdings(listed)?).await?;
        context.put(entry.list_files(files)).await?;
        tracing::debug!(rows = entry.rows, "joined segments");
        Ok(entry)
    }

    async fn join_segments(&self, context: &Context<'_>, join: &Join<'_>) -> Result<ObjectRef> {
        let (mut out, mut spill) = (ObjectWriter::default(), Spill::default());
        let bytes = self.inputs.iter().map(|input| input.segment.size()).sum();
        out.reserve(Spill::most_held_bytes(bytes));
        let read = async |lot: CellLot| {
            let blocks = |reads: &Reads| join.blocks_of(reads, &lot);
            context.read(self.inputs[lot.input].segment, blocks).await
        };
        let mut lots = pin!(stream::iter(join.lots(LOT_BYTES)).map(read).buffered(LOTS_AHEAD));
        while let Some(blocks) = lots.try_next().await? {
            blocks.iter().for_each(|block| _ = out.block(block));
            spill.relieve(|bytes| out.take_start(bytes))?;
        }
        let rests = self.inputs.iter().enumerate();
        let rests =
            rests.map(|(at, it)| context.read(it.segment, move |reads| join.rest_of(reads, at)));
        let (object, rest) = join.finish(&try_join_all(rests).await?, out)?;
        spill.put(context, object, rest).await
    }
}

/// Indexes the live rows of `layouts` again, which lie in the files of these `lists`.
async fn rebuild(
    context: &Context<'_>,
    layouts: Vec<SegmentLayout>,
    mut lists: Vec<Vec<FileEntry>>,
) -> Result<SegmentEntry> {
    let mut positions: BTreeMap<Arc<str>, RoaringTreemap> = BTreeMap::new();
    for layout in layouts {
        for (file, live) in layout.files.iter().zip(layout.positions_by_file()) {
            *positions.entry(file.clone()).or_default() |= live;
        }
    }
    // Lists do not say when a file's rows are from, but the files of one segment are neighbours in time.
    lists.iter_mut().for_each(|list| list.sort_by(|a, b| a.file.by_age(&b.file)));
    lists.sort_by_key(|list| list.first().map(|it| it.file.facts.sequence_number));
    let (mut pieces, mut files) = (Vec::new(), Vec::new());
    for entry in lists.into_iter().flatten() {
        let live = positions.remove(&entry.file.location).filter(|live| !live.is_empty());
        let Some(live) = live else { continue };
        files.push((entry.clone(), live.len()));
        pieces
            .push(FilePiece { page_map: Some(entry.page_map), ..FilePiece::of(entry.file, live) });
    }
    let build = Build { pieces, segment_rows: u32::MAX, text_bytes: u64::MAX };
    let files = repack(context, files).await?;
    let Ok([mut merged]) = <[_; 1]>::try_from(build.run(context, Skips::None).await?.segments)
    else {
        return Err(Error::Bug("a merge lost its rows".into()));
    };
    context.put(merged.list_files(files)).await?;
    Ok(merged)
}
