//! The tasks that read manifests themselves, where those list more files than a planner should hold.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use itertools::Itertools;
use lakepin_lake::{
    Delete, Error as LakeError, FileSums, LiveFile, Manifest, ManifestListing, ManifestOutline,
    key_of,
};
use lakepin_version::{FileEntry, LedgerRun, SegmentEntry, Strays};
use serde::{Deserialize, Serialize};

use super::ledger::store;
use super::pass::Skips;
use super::{Build, Context, FilePiece};
use crate::ledger_run::{FileRecord, Filed, lot_of};
use crate::plan::holes::Holes;
use crate::plan::ranges::{FileRange, PARALLEL_MANIFESTS};
use crate::{Error, Result};

/// Goes through some manifests.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ListManifests {
    /// The manifests.
    pub manifests: Vec<Manifest>,
    /// The fields whose bounds their outlines are to have.
    pub fields: Vec<i32>,
    /// Whether to keep their entries, in a run and a list of wide delete files.
    pub keeps_entries: bool,
    /// Whether that list leaves out the equality deletes.
    pub skips_equalities: bool,
    /// Whether it is no error if one cannot be read, since its snapshot may have expired.
    pub may_be_gone: bool,
}

/// What some manifests list.
#[derive(Default, Serialize, Deserialize)]
pub struct ListedFiles {
    /// The outline of each, and the sums over its data files.
    pub outlines: Vec<(Arc<ManifestOutline>, FileSums)>,
    /// One of those files.
    pub example: Option<Arc<LiveFile>>,
    /// Their slots, as files of which nothing is indexed.
    pub runs: Vec<LedgerRun>,
    /// Their other delete files.
    pub wide: Vec<Arc<Delete>>,
}

impl ListedFiles {
    /// Takes in what `later` manifests list.
    pub fn append(mut self, later: Self) -> Self {
        self.outlines.extend(later.outlines);
        self.runs.extend(later.runs);
        self.wide.extend(later.wide);
        Self { example: self.example.or(later.example), ..self }
    }
}

impl ListManifests {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Option<ListedFiles>> {
        let read = stream::iter(&self.manifests).map(|one| context.table.entries_once(one));
        let mut read = std::pin::pin!(read.buffered(PARALLEL_MANIFESTS));
        let (mut listed, mut listing) = (ListedFiles::default(), ManifestListing::default());
        while let Some(entries) = read.next().await {
            let entries = match entries {
                Err(LakeError::Missing(_) | LakeError::Unreadable(_)) if self.may_be_gone => {
                    return Ok(None);
                }
                entries => entries?,
            };
            let (mut sums, files) = (FileSums::default(), entries.files.iter().map(|it| &it.0));
            files.clone().for_each(|file| sums += FileSums::of(file));
            listed.outlines.push((Arc::new(ManifestOutline::of(&entries, &self.fields)), sums));
            listed.example = listed.example.or(files.clone().find(|file| file.rows > 0).cloned());
            if self.keeps_entries {
                listing.add(&entries)?;
            }
        }
        let filing = listing.slots.into_iter().map(|(key, slot)| (key, Filed::of(slot)));
        listed.runs.extend(store(context, filing.collect()).await?);
        listing.wide.retain(|_, delete| !self.skips_equalities || delete.key_fields().is_none());
        listed.wide.extend(listing.wide.into_values());
        Ok(Some(listed))
    }
}

/// Indexes all rows of some files, whatever deletes there are.
#[derive(Clone, Serialize, Deserialize)]
pub struct BuildRange {
    /// The files.
    pub range: FileRange,
    /// As in a [`Build`].
    pub segment_rows: u32,
    /// Likewise.
    pub text_bytes: u64,
}

/// What that made.
#[derive(Serialize, Deserialize)]
pub struct BuiltRange {
    /// The segments, with their lists. Each has the lot that [`lot_of`] gives.
    pub segments: Vec<SegmentEntry>,
    /// The vectors of each, by column.
    pub vectors: Strays,
    /// The records of the files, if there are any.
    pub run: Option<LedgerRun>,
    /// The files that it could not read. Their records have no live row.
    pub holes: Holes,
}

impl BuildRange {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<BuiltRange> {
        let Self { range, segment_rows, text_bytes } = self;
        let (files, mut listing) =
            (range.read(&context.table, |_| true).await?, ManifestListing::default());
        let pieces = files.iter().cloned().map(FilePiece::whole).collect();
        for file in &files {
            listing.add_file(Arc::new(file.clone()))?;
        }
        let build = Build { pieces, segment_rows, text_bytes };
        let mut built = build.run(context, Skips::Unreadable).await?;
        let holes = std::mem::take(&mut built.holes);
        if let Some(kill) = built.masking(&holes, &build.pieces) {
            built.leave_out(&holes, kill.run(context).await?);
        }
        let mut known = HashMap::new();
        for (file, (location, live, page_map)) in files.iter().zip_eq(built.pieces) {
            known.insert(location, (FileRecord::new(file, live), page_map));
        }
        for (entry, files) in built.segments.iter_mut().zip(built.files) {
            let mut holdings = Vec::new();
            for (location, rows) in files {
                let (record, page_map) = known.get_mut(&location).expect("it had a piece");
                let page_map =
                    page_map.ok_or_else(|| Error::Bug(format!("{location} is not mapped")))?;
                record.lots.push(lot_of(entry.segment.id));
                holdings.push((FileEntry::new(&record.file, page_map), rows));
            }
            context.put(entry.list_files(holdings)).await?;
        }
        let filed = |record| Filed { record: Some(record), deletes: Vec::new() };
        let filing = known.into_iter().map(|(at, (record, _))| (key_of(&at), filed(record)));
        let run = store(context, filing.collect()).await?;
        Ok(BuiltRange { segments: built.segments, vectors: built.vectors, run, holes })
    }
}
