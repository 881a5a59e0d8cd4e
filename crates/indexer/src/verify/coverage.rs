//! Compares one part's segments with their data files.
//!
//! It goes from segment to segment, and scans each data file once it has read all that list it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectRef, Reads};
use lakepin_lake::{Deletes, LiveFile, Manifest, Weight, key_of};
use lakepin_version::{FileEntry, FileList, Root, SegmentEntry};

use super::checklist::{CheckShare, Checklist};
use super::reader::VersionReader;
use super::rows::{ColumnChecker, LiveFileRows};
use crate::Result;
use crate::jobs::SegmentLayout;
use crate::plan::contents::Holdings;

const PARALLEL_LISTS: usize = 8;
/// As many files are scanned at once as have about this many rows,
const ROWS_AT_ONCE: u64 = 1 << 16;
/// within these limits.
const FILES_AT_ONCE: Range<u64> = 8..128;
/// Files are scanned once this many are ready.
const FILES_A_ROUND: usize = 1024;

/// That comparison, while it is under way.
pub struct Coverage<'a> {
    reader: &'a VersionReader<'a>,
    root: &'a Root,
    /// The indexes of the part's own segments.
    own: Range<usize>,
    checklist: Checklist,
    deletes: Deletes,
    /// What the segments so far hold of the files that have yet to be scanned.
    mapped: BTreeMap<Arc<str>, LiveFileRows>,
    /// Those of which no later segment holds any rows.
    ready: Vec<LiveFile>,
    /// Is told of each file that has been scanned.
    progress: &'a (dyn Fn() + Sync),
}

impl<'a> Coverage<'a> {
    pub fn new(
        reader: &'a VersionReader<'a>,
        root: &'a Root,
        part: CheckShare,
        progress: &'a (dyn Fn() + Sync),
    ) -> Self {
        let (deletes, mapped, ready) = Default::default();
        let (own, checklist) = (part.among(&root.segments), Checklist::new(part));
        Self { reader, root, own, checklist, deletes, mapped, ready, progress }
    }

    /// Runs it against the snapshot that has these `manifests`. It ends early where objects are damaged.
    pub async fn check(mut self, manifests: &[Manifest]) -> Result<()> {
        self.reader.report.lock().segments += self.own.len();
        let Some(segments) = self.read_lists().await? else { return Ok(()) };
        let unlisted = self.read_manifests(manifests).await?;
        let comparison = Arc::new(ColumnChecker::new(&self.reader.index.table, self.root)?);
        let segments = segments.into_iter().map(|at| (at, &self.root.segments[at])).collect_vec();
        let mut is_whole = true;
        // No read is under way while files are scanned, since it would time out.
        for lot in segments.chunks(SegmentLayout::ahead(segments.iter().map(|it| it.1.rows.into())))
        {
            let reads = try_join_all(lot.iter().map(|it| self.reader.read(it.1.objects()))).await?;
            for ((index, entry), reads) in lot.iter().zip(reads) {
                match reads {
                    Some(reads) => self.add_segment(&comparison, &reads, (*index, entry))?,
                    None => is_whole = false,
                }
                if is_whole && self.ready.len() >= FILES_A_ROUND {
                    self.scan_ready(&comparison).await?;
                }
            }
        }
        if is_whole {
            self.ready.extend(unlisted);
            self.scan_ready(&comparison).await?;
            for (file, rows) in &self.mapped {
                self.is_covered(file, rows, &LiveFileRows::default());
            }
        }
        Ok(())
    }

    /// Fills the checklist. Gives the indexes of the segments to read, unless a list is damaged.
    async fn read_lists(&mut self) -> Result<Option<BTreeSet<usize>>> {
        let (Self { reader, root, .. }, own) = (&*self, self.own.clone());
        let (reader, root) = (*reader, *root);
        let order = own.clone().chain(0..own.start).chain(own.end..root.segments.len());
        let lists = order.filter_map(|at| Some((Some(at), root.segments[at].files?.object)));
        let read = |(at, list): (_, ObjectRef)| async move {
            reader.read([list]).await.map(|reads| (at, list, reads))
        };
        let reads = lists.chain(root.shared_lists.iter().map(|list| (None, *list))).map(read);
        let mut lists = stream::iter(reads.collect_vec()).buffered(PARALLEL_LISTS);
        let (mut segments, mut packs, mut is_whole) =
            (BTreeSet::from_iter(own.clone()), HashSet::new(), true);
        while let Some((index, list, reads)) = lists.try_next().await? {
            let Some(reads) = reads else {
                is_whole = false;
                continue;
            };
            for FileEntry { file, page_map } in FileList::open(&reads, list)? {
                match index.filter(|at| !own.contains(at)) {
                    Some(at) if at < own.start => self.checklist.leave(&file),
                    Some(at) => segments.extend(self.checklist.expect(&file).then_some(at)),
                    None => {
                        self.checklist.take(&file);
                        packs.insert(page_map.pack);
                    }
                }
            }
        }
        reader.check(packs).await?;
        Ok(is_whole.then_some(segments))
    }

    /// Gathers the deletes of the part's files. Gives those of them that no segment will hand out.
    async fn read_manifests(&mut self, manifests: &[Manifest]) -> Result<Vec<LiveFile>> {
        let (mut pass, mut unlisted) = (self.reader.index.table.pass(manifests), Vec::new());
        while let Some(entries) = pass.try_next().await? {
            self.deletes.add(&entries, |key| self.checklist.has(key));
            for (file, _) in &entries.files {
                if self.checklist.has(key_of(&file.location)) {
                    self.reader.report.lock().files += 1;
                    // The segments of format 4 have no lists.
                    let is_listed =
                        self.checklist.confirm(file) && self.root.shared_lists.is_empty();
                    unlisted.extend((!is_listed).then(|| LiveFile::clone(file)));
                }
            }
        }
        if !self.checklist.is_confirmed() {
            self.reader.problem("the version lists other data files than its snapshot".into());
        }
        Ok(unlisted)
    }

    fn add_segment(
        &mut self,
        comparison: &ColumnChecker,
        reads: &Reads,
        (index, entry): (usize, &SegmentEntry),
    ) -> Result<()> {
        let (segment, layout) = (entry.open(reads)?, SegmentLayout::read(reads, entry)?);
        let misstates = |what: &str| {
            if self.own.contains(&index) {
                self.reader.problem(format!("segment {} has other {what}", entry.segment.id));
            }
        };
        let live: u32 = layout.spans.iter().map(|span| span.len).sum();
        if (segment.rows(), layout.rows, live) != (entry.rows, entry.rows, entry.live) {
            misstates("rows than the root says");
        }
        comparison.add_segment(reads, (entry, &segment, &layout), &mut self.mapped)?;
        let Some(list) = entry.files else { return Ok(()) };
        let listed = FileList::open(reads, list.object)?;
        for FileEntry { file, .. } in &listed {
            if self.checklist.tick(file) {
                self.ready.push(file.clone());
            } else if !self.checklist.has(key_of(&file.location)) {
                self.mapped.remove(&file.location);
            }
        }
        let weigh =
            |files: Holdings| files.iter().map(|(it, live)| it.file.weight(*live)).sum::<Weight>();
        if layout.holdings(listed).map(weigh).ok() != Some(entry.weight) {
            misstates("files than it lists");
        }
        Ok(())
    }

    async fn scan_ready(&mut self, comparison: &Arc<ColumnChecker>) -> Result<()> {
        let most_rows = self.ready.iter().map(|file| file.rows).max().unwrap_or(0);
        let at_once =
            (ROWS_AT_ONCE / most_rows.max(1)).clamp(FILES_AT_ONCE.start, FILES_AT_ONCE.end);
        let mut scans = Vec::new();
        for file in std::mem::take(&mut self.ready) {
            let indexed = self.mapped.remove(&file.location).unwrap_or_default();
            scans.push((self.deletes.attach(&file)?, indexed));
        }
        let table = &self.reader.index.table;
        let scan = |(file, indexed): (LiveFile, LiveFileRows)| {
            let (table, comparison) = (table.clone(), comparison.clone());
            tokio::spawn(async move {
                let scanned = comparison.scan(&table, &file, &indexed).await;
                scanned.map(|(live, differing)| (file.location, indexed, live, differing))
            })
        };
        let mut scans = stream::iter(scans).map(scan).buffered(at_once as usize);
        while let Some(scanned) = scans.next().await {
            let (file, indexed, live, differing) = scanned??;
            self.reader.report.lock().rows += live.count;
            (self.progress)();
            if self.is_covered(&file, &indexed, &live) {
                for values in differing {
                    self.reader
                        .problem(format!("{file}: {values} differ from those that were indexed"));
                }
            }
        }
        Ok(())
    }

    /// Reports the rows that are not `mapped` exactly once.
    fn is_covered(&self, file: &str, mapped: &LiveFileRows, live: &LiveFileRows) -> bool {
        let faults = [
            (live.positions.difference_len(&mapped.positions), "live rows are not indexed"),
            (mapped.positions.difference_len(&live.positions), "indexed rows are not live"),
            (mapped.count - mapped.positions.len(), "rows are indexed twice"),
        ];
        for (rows, fault) in faults.iter().filter(|(rows, _)| *rows > 0) {
            self.reader.problem(format!("{file}: {rows} {fault}"));
        }
        faults.iter().all(|(rows, _)| *rows == 0)
    }
}
