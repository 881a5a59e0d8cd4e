//! Refuses a version that holds files which its table may not use. Its segments alone would show their
//! values, and may have been built under wider limits.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_lake::Confines;
use lakepin_segment::RowMap;
use lakepin_version::FileList;
use tokio::time::{Instant, timeout_at};

use super::cleared::{all_lists_of, lists_of};
use super::{Files, Version};
use crate::api::ErrorCode;
use crate::failure::Result;

const PARALLEL_LISTS: usize = 32;

impl Version {
    /// Judges every folder that holds one of its files. It comes before any cache is read.
    pub async fn check_confines(&self, deadline: Instant) -> Result<()> {
        self.check_named_folders()?;
        let Some(confines) = self.objects.data_files().confines()? else { return Ok(()) };
        let (cleared, whole) = (&self.objects.cleared, all_lists_of(self.name.root.id));
        if self.root.folders.summarized().all(|folder| confines.allow_all_in(folder))
            || cleared.others(&confines, [(whole, ())]).is_empty()
        {
            return Ok(());
        }
        let late =
            |_| ErrorCode::DeadlineExceeded.because("the table's files are still being checked");
        timeout_at(deadline, self.check_lists(&confines)).await.map_err(late)??;
        cleared.judge(&confines, whole, std::iter::empty())
    }

    /// Those that pass are remembered, so a later call goes on where this one was given up.
    async fn check_lists(&self, confines: &Confines) -> Result<()> {
        let cleared = &self.objects.cleared;
        let _turn = cleared.reading.lock().await;
        let judge = async |(id, list)| {
            let entries = self.objects.parse(list, FileList::open).await?;
            let files = entries.iter().map(|it| &*it.file.location);
            cleared.judge(confines, id, files.unique_by(|it| Some(it.rsplit_once('/')?.0)))
        };
        let lists = cleared.others(confines, lists_of(&self.root).map(|list| (list.id, list)));
        let judgements = lists.into_iter().map(judge).collect_vec();
        stream::iter(judgements).buffer_unordered(PARALLEL_LISTS).try_collect().await
    }

    /// Judges the folders that the root names, which takes no read.
    pub fn check_named_folders(&self) -> Result<()> {
        let Some(confines) = self.objects.data_files().confines()? else { return Ok(()) };
        let lists = self.root.shared_lists.iter().map(|list| list.id);
        let lists = lists.zip(self.shared_lists.iter().map(Some));
        let cleared = &self.objects.cleared;
        for (object, list) in cleared.others(&confines, lists.chain([(self.name.root.id, None)])) {
            match list {
                Some(files) => cleared.judge(&confines, object, files.locations())?,
                None => cleared.judge(&confines, object, self.root.folders.examples())?,
            }
        }
        Ok(())
    }

    /// Judges each file of some segments, given their indexes and row maps.
    pub(super) async fn check_files_of(&self, segments: Vec<(u32, &Arc<RowMap>)>) -> Result<()> {
        let Some(confines) = self.objects.data_files().confines()? else { return Ok(()) };
        let cleared = &self.objects.cleared;
        let mut doubtful =
            cleared.others(&confines, segments.into_iter().map(|it| (it.1.id(), it)));
        doubtful.retain(|(id, (_, map))| {
            cleared.judge(&confines, *id, map.files().iter().map(|it| &**it)).is_err()
        });
        // A row map still names the files that have gone since it was written.
        for index in doubtful.into_iter().map(|(_, (index, _))| index).collect_vec() {
            let entry = &self.root.segments[index as usize];
            let Some(list) = entry.files.map(|it| it.object.id) else { continue };
            if !cleared.others(&confines, [(list, ())]).is_empty() {
                let files = Files::of(&self.objects, entry, &[]).await?;
                cleared.judge(&confines, list, files.locations())?;
            }
        }
        Ok(())
    }
}
