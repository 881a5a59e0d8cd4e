//! Remembers which objects name only files that their table may use.

use foldhash::HashSet;
use lakepin_blocks::ObjectId;
use lakepin_lake::Confines;
use parking_lot::Mutex;

use crate::api::ErrorCode;
use crate::failure::Result;

/// The objects all of whose files lie within the confines that were last asked about.
#[derive(Default)]
pub(super) struct Cleared(Mutex<(Option<Confines>, HashSet<ObjectId>)>);

impl Cleared {
    /// Those `items` whose objects have yet to be judged.
    pub fn others<T>(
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

    pub fn judge<'a>(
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

    pub fn retain(&self, is_in_use: impl FnMut(&ObjectId) -> bool) {
        self.0.lock().1.retain(is_in_use);
    }
}
