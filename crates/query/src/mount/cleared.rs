//! Remembers which objects name only files that their table may use.

use std::any::Any;
use std::sync::Weak;

use foldhash::{HashMap, HashSet};
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::Confines;
use lakepin_version::Root;
use parking_lot::Mutex;

use crate::api::ErrorCode;
use crate::failure::Result;

/// The objects all of whose files lie within the confines that were last asked about.
#[derive(Default)]
pub(super) struct Cleared {
    verdicts: Mutex<(Option<Confines>, HashSet<ObjectId>)>,
    /// Held by the query that reads lists of files to judge them.
    pub reading: tokio::sync::Mutex<()>,
}

/// The lists of a root's segments' files.
pub(super) fn lists_of(root: &Root) -> impl Iterator<Item = ObjectRef> {
    root.segments.iter().filter_map(|segment| Some(segment.files?.object))
}

/// What stands for all of those lists.
pub(super) fn all_lists_of(root: ObjectId) -> ObjectId {
    ObjectId::derived(("lists", root))
}

impl Cleared {
    /// Those `items` whose objects have yet to be judged.
    pub fn others<T>(
        &self,
        confines: &Confines,
        items: impl IntoIterator<Item = (ObjectId, T)>,
    ) -> Vec<(ObjectId, T)> {
        let (judged_by, cleared) = &mut *self.verdicts.lock();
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
        let (judged_by, cleared) = &mut *self.verdicts.lock();
        cleared.extend((judged_by.as_ref() == Some(confines)).then_some(object));
        Ok(())
    }

    /// Keeps the verdicts on the `opened` objects, and on the lists of the roots among them.
    pub fn keep_for(&self, opened: &HashMap<ObjectId, Weak<dyn Any + Send + Sync>>) {
        let mut lists = HashSet::default();
        for (id, object) in opened {
            if let Some(root) = object.upgrade().and_then(|it| it.downcast::<Root>().ok()) {
                lists.extend(lists_of(&root).map(|list| list.id).chain([all_lists_of(*id)]));
            }
        }
        self.verdicts.lock().1.retain(|it| opened.contains_key(it) || lists.contains(it));
    }
}
