//! Refuses a version that holds files which its table may not use. Its segments alone would show their
//! values, and may have been built under wider limits.

use std::sync::Arc;

use foldhash::HashSet;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::Confines;
use lakepin_segment::RowMap;
use parking_lot::Mutex;

use super::{Files, Version};
use crate::api::ErrorCode;
use crate::failure::Result;

/// The objects all of whose files lie within the confines that were last asked about.
#[derive(Default)]
pub(super) struct Cleared(Mutex<(Option<Confines>, HashSet<ObjectId>)>);

impl Cleared {
    /// Those `items` whose objects have yet to be judged.
    fn others<T>(
        &self,
        confines: &Confines,
        items: impl IntoIterator<Item = (ObjectId, T)>,
    ) -> Vec<(ObjectId, T)> {
        let (judged_by, cleared) = &mut *self.0.lock();
        if judged_by.as_ref() != Some(confines) {
            (*judged_by, *cleared) = (Some(confines.clone()), HashSet::default());
        }
        items.into_iter().filter(|(object, _)| !cleared.contains(object)).collect()
    }

    fn judge<'a>(
        &self,
        confines: &Confines,
        object: ObjectId,
        mut files: impl Iterator<Item = &'a str>,
    ) -> Result<()> {
        if let Some(cause) = files.find_map(|file| confines.objection_to(file)) {
            return Err(ErrorCode::Forbidden.because(cause).into());
        }
        let (judged_by, cleared) = &mut *self.0.lock();
        cleared.extend((judged_by.as_ref() == Some(confines)).then_some(object));
        Ok(())
    }

    fn judge_list(&self, confines: &Confines, object: ObjectId, files: &Files) -> Result<()> {
        self.judge(confines, object, files.entries.iter().map(|it| &*it.file.location))
    }

    pub fn retain(&self, is_in_use: impl FnMut(&ObjectId) -> bool) {
        self.0.lock().1.retain(is_in_use);
    }
}

impl Version {
    /// Judges the folders that the root names.
    pub fn check_confines(&self) -> Result<()> {
        let Some(confines) = self.objects.data_files().confines()? else { return Ok(()) };
        let lists = self.root.shared_lists.iter().map(|list| list.id);
        let lists = lists.zip(self.shared_lists.iter().map(Some));
        let cleared = &self.objects.cleared;
        for (object, list) in cleared.others(&confines, lists.chain([(self.name.root.id, None)])) {
            match list {
                Some(files) => cleared.judge_list(&confines, object, files)?,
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
                cleared.judge_list(
                    &confines,
                    list,
                    &*Files::of(&self.objects, entry, &[]).await?,
                )?;
            }
        }
        Ok(())
    }
}
