//! Reads and writes the segments' lists of data files, where no task does.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_lake::LiveFile;
use lakepin_version::{FileEntry, SegmentEntry};

use super::PARALLEL_READS;
use super::tasks::Tasks;
use crate::jobs::{Built, FilePiece, RowsByFile, SegmentLayout};
use crate::plan::contents::Holdings;
use crate::{Error, Result};

/// Files by their locations.
pub type ByLocation<'a> = HashMap<&'a str, &'a LiveFile>;

impl Tasks {
    /// Lists the files of the segments that were `built` from `pieces`.
    pub async fn list_built(&self, pieces: &[FilePiece], built: &mut [Built]) -> Result<()> {
        let mut known: HashMap<_, _> =
            pieces.iter().map(|it| (&*it.file.location, (&it.file, it.page_map))).collect();
        for (location, _, page_map) in built.iter().flat_map(|built| &built.pieces) {
            let (_, found) = known.get_mut(&**location).expect("it was built from a piece");
            *found = found.or(*page_map);
        }
        let mut writes = Vec::new();
        for (entry, files) in built.iter_mut().flat_map(|it| it.segments.iter_mut().zip(&it.files))
        {
            if entry.files.is_some() {
                continue;
            }
            let known = &known;
            writes.push(async move {
                let mut holdings = Vec::new();
                for (location, rows) in files {
                    let (file, Some(page_map)) = known[&**location] else {
                        return Err(Error::Bug(format!("{location} is not mapped")));
                    };
                    holdings.push((FileEntry::new(file, page_map), *rows));
                }
                self.list(entry, holdings).await
            });
        }
        stream::iter(writes).buffer_unordered(PARALLEL_READS).try_collect().await
    }

    /// These `segments`, with new lists in which some files are `restated`. Each comes
    /// with its live rows by file.
    pub async fn restate(
        &self,
        segments: Vec<SegmentEntry>,
        restated: &ByLocation<'_>,
    ) -> Result<Vec<(SegmentEntry, RowsByFile)>> {
        let ahead = SegmentLayout::ahead(segments.iter().map(SegmentLayout::cost));
        let restate = |mut entry: SegmentEntry| async move {
            let (layout, mut listed) =
                tokio::try_join!(self.segments.layout_of(&entry), self.site.files_of(&entry))?;
            for FileEntry { file, .. } in &mut listed {
                if let Some(now) = restated.get(&*file.location) {
                    *file = now.without_deletes();
                }
            }
            let holdings = layout.holdings(listed)?;
            let rows =
                holdings.iter().map(|(it, live)| (it.file.location.clone(), *live)).collect();
            self.list(&mut entry, holdings).await?;
            Ok((entry, rows))
        };
        stream::iter(segments.into_iter().map(restate).collect_vec())
            .buffered(ahead)
            .try_collect()
            .await
    }

    async fn list(&self, entry: &mut SegmentEntry, files: Holdings) -> Result<()> {
        self.batch.put(vec![entry.list_files(files)]).await
    }
}
