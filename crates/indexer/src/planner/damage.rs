//! Finds out which objects are damaged, and which versions name them.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;

use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_version::{FileList, Index, Publisher, Versions};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::load::{sound_header, sound_root};
use super::{CHORE_PAUSE, complain};
use crate::Result;
use crate::site::Site;
use crate::work_folder::WorkFile;

/// The roots of older versions that name a damaged object, lack a column or may have missed deletes.
pub type SpoiledRoots = Mutex<HashSet<ObjectId>>;

/// Follows up reports of damage.
pub struct Investigator<'a> {
    site: &'a Site,
    publisher: &'a Publisher,
    spoiled_roots: &'a SpoiledRoots,
    /// The damaged objects whose versions have been found.
    handled: HashSet<ObjectId>,
}

impl<'a> Investigator<'a> {
    /// One that adds what it finds to `spoiled_roots`.
    pub fn new(site: &'a Site, publisher: &'a Publisher, spoiled_roots: &'a SpoiledRoots) -> Self {
        Self { site, publisher, spoiled_roots, handled: HashSet::new() }
    }

    /// Looks into each report soon after it is made.
    pub async fn run(mut self) -> Infallible {
        loop {
            sleep(CHORE_PAUSE).await;
            complain("look into damage", self.investigate().await);
        }
    }

    /// Checks the reported objects, and finds the versions that name any damaged object which is
    /// not handled yet. A report is believed only if reading the whole object bears it out.
    async fn investigate(&mut self) -> Result<()> {
        let reported = self.site.first_listing().await.damaged.clone();
        let mut suspects: HashSet<ObjectId> = &*self.site.damaged.borrow() - &self.handled;
        suspects.extend(&reported);
        if suspects.is_empty() {
            return Ok(());
        }
        self.publisher.mend_log(|chunk| suspects.contains(chunk)).await?;
        let Index { table, mut state, .. } = self.site.follower.latest();
        let versions = Versions::load_what_is_left(&mut state, &self.site.store).await?;
        let mut search = SuspectSearch { site: self.site, suspects, verdicts: HashMap::new() };
        for entry in state.current.into_iter().chain(versions.retained(&table).into_iter().rev()) {
            if search.is_version_damaged(entry.root).await? {
                self.spoiled_roots.lock().insert(entry.root.id);
            }
        }
        self.handled.extend(self.site.damaged.borrow().intersection(&search.suspects));
        for object in reported {
            self.site.folder.delete(WorkFile::Damage(object)).await?;
        }
        self.site.look_now.notify_one();
        Ok(())
    }
}

/// A walk over the versions, in search of suspect objects.
struct SuspectSearch<'a> {
    site: &'a Site,
    suspects: HashSet<ObjectId>,
    /// For the suspects and the file lists met so far, whether they are or name damage.
    verdicts: HashMap<ObjectId, bool>,
}

impl SuspectSearch<'_> {
    async fn is_version_damaged(&mut self, root: ObjectRef) -> Result<bool> {
        let Some(root) = sound_root(self.site, root).await? else { return Ok(true) };
        let mut is_damaged = false;
        for object in root.objects().collect::<Vec<_>>() {
            is_damaged |= self.is_damaged(object).await?;
        }
        for list in root.file_lists().collect::<Vec<_>>() {
            is_damaged |= self.is_list_damaged(list).await?;
        }
        Ok(is_damaged)
    }

    async fn is_list_damaged(&mut self, list: ObjectRef) -> Result<bool> {
        if let Some(verdict) = self.verdicts.get(&list.id) {
            return Ok(*verdict);
        }
        let packs = sound_header::<FileList>(self.site, list).await?.map(|list| list.packs);
        let mut is_damaged = packs.is_none();
        for pack in packs.unwrap_or_default() {
            is_damaged |= self.is_damaged(pack).await?;
        }
        self.verdicts.insert(list.id, is_damaged);
        Ok(is_damaged)
    }

    async fn is_damaged(&mut self, object: ObjectRef) -> Result<bool> {
        let site = self.site;
        let is_known = || site.damaged.borrow().contains(&object.id);
        if self.suspects.contains(&object.id) && !self.verdicts.contains_key(&object.id) {
            if !is_known()
                && let Err(error) = site.get_verified(object).await
                && !is_known()
            {
                return Err(error);
            }
            self.verdicts.insert(object.id, is_known());
        }
        Ok(is_known())
    }
}
