//! Refuses a version that holds files which its table may not use. Its segments alone would show their
//! values, and may have been built under wider limits.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_segment::RowMap;

use super::{Files, Version};
use crate::failure::Result;

impl Version {
    /// Judges the folders that the root names.
    pub fn check_confines(&self) -> Result<()> {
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
