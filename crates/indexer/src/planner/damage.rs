//! Finds out which objects are damaged, and which versions name them.
//!
//! A report is believed only if reading the whole object bears it out. The current version is searched for it
//! at once, and the others on their own time, so no repair of the head waits for the history.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_version::{FileList, Index, Publisher, Root, Versions};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::load::{sound_header, sound_root};
use super::{CHORE_PAUSE, PARALLEL_READS, complain};
use crate::Result;
use crate::site::Site;
use crate::work_folder::WorkFile;

/// The roots of older versions that name a damaged object, lack a column or may have missed deletes.
pub type SpoiledRoots = Mutex<HashSet<ObjectId>>;

/// The reports that the current version has not refuted.
type OpenReports = Mutex<HashSet<ObjectId>>;

/// Looks into each report soon after it is made, and adds what it finds to `spoiled_roots`.
pub async fn run(site: &Site, publisher: &Publisher, spoiled_roots: &SpoiledRoots) -> Infallible {
    let reports = &OpenReports::default();
    let in_head = async {
        let mut search = SuspectSearch::new(site);
        loop {
            sleep(CHORE_PAUSE).await;
            complain("look into damage", examine_head(&mut search, publisher, reports).await);
        }
    };
    let in_history = async {
        let (search, searched) = (SuspectSearch::new(site), HashSet::new());
        let mut walk =
            HistoryWalk { search, searched, is_under_way: false, reports, spoiled_roots };
        loop {
            sleep(CHORE_PAUSE).await;
            complain("look for damaged versions", walk.go_on().await);
        }
    };
    tokio::select! {
        never = in_head => never,
        never = in_history => never,
    }
}

/// Checks the reported objects that the log or the current version has.
async fn examine_head(
    search: &mut SuspectSearch<'_>,
    publisher: &Publisher,
    open: &OpenReports,
) -> Result<()> {
    let site = search.site;
    let reported: HashSet<_> = site.first_listing().await.damaged.iter().copied().collect();
    search.suspects = &reported - &*site.damaged.borrow();
    let unproven = search.suspects.clone();
    if !unproven.is_empty() {
        publisher.mend_log(|chunk| unproven.contains(chunk)).await?;
        if let Some(current) = site.state().current {
            search.damaged_among(&[current.root]).await?;
        }
    }
    let refuted = &unproven - &search.suspects;
    *open.lock() = &reported - &refuted;
    close_reports(site, refuted).await
}

async fn close_reports(site: &Site, objects: HashSet<ObjectId>) -> Result<()> {
    for object in objects {
        site.folder.delete(WorkFile::Damage(object)).await?;
        site.look_now.notify_one();
    }
    Ok(())
}

/// Goes through the retained versions, once for each object that comes under suspicion.
struct HistoryWalk<'a> {
    search: SuspectSearch<'a>,
    /// The roots that have been searched for all of today's suspects.
    searched: HashSet<ObjectId>,
    is_under_way: bool,
    reports: &'a OpenReports,
    spoiled_roots: &'a SpoiledRoots,
}

impl HistoryWalk<'_> {
    /// Searches the versions that tags and branches name, and then the newest. It returns early if another
    /// object comes under suspicion, so that those are searched for it next.
    async fn go_on(&mut self) -> Result<()> {
        let (site, reported) = (self.search.site, self.reports.lock().clone());
        let news = self.news();
        if !news.is_empty() {
            self.search.suspects.extend(news);
            self.searched.clear();
        } else if reported.is_empty() && !self.is_under_way {
            return Ok(());
        }
        self.is_under_way = true;
        let Index { table, mut state, .. } = site.follower.latest();
        let versions = Versions::load_what_is_left(&mut state, &site.store).await?;
        let named: HashSet<_> = table.refs.values().map(|it| Some(it.snapshot_id)).collect();
        let mut entries = versions.retained(&table);
        entries.sort_by_key(|entry| named.contains(&entry.snapshot_id));
        let mut roots =
            entries.into_iter().chain(state.current).rev().map(|it| it.root).collect_vec();
        let spoiled = self.spoiled_roots.lock().clone();
        roots.retain(|root| !self.searched.contains(&root.id) && !spoiled.contains(&root.id));
        for roots in roots.chunks(PARALLEL_READS) {
            if self.search.suspects.is_empty() {
                break;
            }
            let damaged = self.search.damaged_among(roots).await?;
            self.spoiled_roots.lock().extend(damaged);
            self.searched.extend(roots.iter().map(|root| root.id));
            // A report that has just been refuted is no news.
            if self.news().iter().any(|object| !reported.contains(object)) {
                return Ok(());
            }
        }
        self.is_under_way = false;
        self.reports.lock().retain(|object| !reported.contains(object));
        close_reports(site, reported).await
    }

    /// The damaged and the reported objects that it does not yet look for.
    fn news(&self) -> HashSet<ObjectId> {
        let (damaged, reports) = (self.search.site.damaged.borrow(), self.reports.lock());
        damaged.union(&reports).filter(|it| !self.search.suspects.contains(it)).copied().collect()
    }
}

/// Looks for suspect objects in versions.
struct SuspectSearch<'a> {
    site: &'a Site,
    /// One that is found to be sound is taken out.
    suspects: HashSet<ObjectId>,
    /// The packs of each file list of the versions that it searched last, whose neighbours have most of them.
    packs: HashMap<ObjectId, Vec<ObjectRef>>,
}

impl<'a> SuspectSearch<'a> {
    fn new(site: &'a Site) -> Self {
        Self { site, suspects: HashSet::new(), packs: HashMap::new() }
    }

    /// Those of `roots` that are damaged, or name an object that is.
    async fn damaged_among(&mut self, roots: &[ObjectRef]) -> Result<Vec<ObjectId>> {
        let site = self.site;
        let reads = roots.iter().map(|root| sound_root(site, *root));
        let read: Vec<Option<Root>> = try_join_all(reads).await?;
        let sound = || read.iter().flatten();
        self.read_lists(sound().flat_map(Root::file_lists).unique().collect()).await?;
        let in_roots = roots.iter().copied().chain(sound().flat_map(Root::objects));
        let named = in_roots.chain(self.packs.values().flatten().copied());
        self.check(named.filter(|it| self.suspects.contains(&it.id)).unique().collect()).await?;

        let damaged = site.damaged.borrow();
        let is_damaged = |object: &ObjectRef| damaged.contains(&object.id);
        let lists = self.packs.iter().filter(|(_, packs)| packs.iter().any(is_damaged));
        let lists: HashSet<_> = lists.map(|(list, _)| *list).collect();
        let is_spoiled =
            |root: &Root| root.objects().any(|it| is_damaged(&it) || lists.contains(&it.id));
        let spoiled = roots.iter().zip(&read).filter(|(_, it)| it.as_ref().is_none_or(is_spoiled));
        Ok(spoiled.map(|(root, _)| root.id).collect())
    }

    async fn read_lists(&mut self, lists: HashSet<ObjectRef>) -> Result<()> {
        let (site, ids) = (self.site, lists.iter().map(|it| it.id).collect::<HashSet<_>>());
        self.packs.retain(|list, _| ids.contains(list));
        let read = |list: ObjectRef| async move {
            let header = sound_header::<FileList>(site, list).await?;
            Result::Ok((list.id, header.map(|it| it.packs).unwrap_or_default()))
        };
        let new = lists.into_iter().filter(|list| !self.packs.contains_key(&list.id));
        let reads = stream::iter(new.map(read).collect_vec()).buffer_unordered(PARALLEL_READS);
        self.packs.extend(reads.try_collect::<Vec<_>>().await?);
        Ok(())
    }

    /// Reads each of some suspects whole, unless it is known to be damaged.
    async fn check(&mut self, objects: Vec<ObjectRef>) -> Result<()> {
        let site = self.site;
        let is_known = |object: ObjectRef| site.damaged.borrow().contains(&object.id);
        for object in objects.into_iter().filter(|it| !is_known(*it)).collect_vec() {
            match site.get_verified(object).await {
                Ok(_) => _ = self.suspects.remove(&object.id),
                Err(_) if is_known(object) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
