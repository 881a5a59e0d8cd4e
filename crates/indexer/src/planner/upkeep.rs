//! The planner's chores: recording versions and pins in the table, cleaning up, and finding out what is damaged.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::time::Duration;

use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_version::{Collector, FileList, Index, Root, Versions};
use tokio::time::sleep;

use super::{Backoff, Planner};
use crate::Result;
use crate::work::File;

/// The pause between looks at whether a chore is due.
const PAUSE: Duration = Duration::from_secs(1);
/// A first page may wait for its pin, so this is part of its latency.
const READERS_PAUSE: Duration = Duration::from_millis(400);

/// A resting index lets so many of those pass between two looks. That leaves time for the pin
/// within a query's default deadline.
const RESTING_PAUSES: u32 = 5;

impl Planner {
    /// Does each chore whenever it is due. None waits for another.
    pub(super) async fn upkeep(&self) -> Infallible {
        let tend = async {
            loop {
                sleep(self.site.timing.commit_gap.min(PAUSE) / 4).await;
                complain(
                    "record the index in the table",
                    self.publisher.tend().await.map_err(Into::into),
                );
            }
        };
        let hear = async {
            loop {
                for _ in 0..RESTING_PAUSES {
                    sleep(READERS_PAUSE).await;
                    if !self.site.is_resting() {
                        break;
                    }
                }
                let heard = self.publisher.hear_readers().await;
                let heard = heard.map(|has_rung| _ = has_rung.then(|| self.site.stir()));
                complain("keep snapshots for their readers", heard.map_err(Into::into));
            }
        };
        let collect = async {
            let mut collector = Collector::new(self.publisher.clone());
            loop {
                sleep(PAUSE).await;
                complain("clean up", self.collect(&mut collector).await);
            }
        };
        let investigate = async {
            let mut handled = HashSet::new();
            loop {
                sleep(PAUSE).await;
                complain("look into damage", self.investigate(&mut handled).await);
            }
        };
        tokio::select! {
            never = self.write_down_history() => never,
            never = self.exchange.keep_tidy() => never,
            never = tend => never,
            never = hear => never,
            never = collect => never,
            never = investigate => never,
        }
    }

    /// Copies what the table may lose, as soon as it changes.
    async fn write_down_history(&self) -> Infallible {
        let (mut tables, mut tried) = (self.site.table.subscribe(), HashSet::new());
        let mut backoff = Backoff::default();
        loop {
            match self.publisher.look_up_reigns(&mut tried).await {
                Ok(true) => {}
                Ok(false) => {
                    backoff = Backoff::default();
                    sleep(self.site.timing.commit_gap.min(PAUSE) / 4).await;
                    tables.changed().await.ok();
                }
                Err(error) => {
                    complain("write down the table's history", Err(error.into()));
                    backoff.wait().await;
                }
            }
        }
    }

    /// Clean-up lists every object anyway, so it is also what notices lost ones.
    async fn collect(&self, collector: &mut Collector) -> Result<()> {
        if let Some(collected) = collector.collect(&self.exchange.unpublished()).await? {
            tracing::debug!(collected.deleted, collected.condemned, "cleaned up");
            let table = self.site.table().name.to_string();
            metrics::gauge!("lakepin_condemned_objects", "table" => table)
                .set(collected.condemned as f64);
            metrics::counter!("lakepin_deleted_objects_total").increment(collected.deleted as u64);
            self.site.note_damage(collected.lost);
        }
        Ok(())
    }

    /// Checks the reported objects, and finds the versions that name any damaged object which is
    /// not `handled` yet. A report is believed only if reading the whole object bears it out.
    async fn investigate(&self, handled: &mut HashSet<ObjectId>) -> Result<()> {
        let reported = self.site.first_listing().await.damaged.clone();
        let mut suspects: HashSet<ObjectId> = &*self.site.damaged.borrow() - &*handled;
        suspects.extend(&reported);
        if suspects.is_empty() {
            return Ok(());
        }
        self.publisher.mend_log(|chunk| suspects.contains(chunk)).await?;
        let Index { table, mut state, .. } = self.site.follower.latest();
        let versions = Versions::load_what_is_left(&mut state, &self.site.store).await?;
        let mut search = Search { planner: self, suspects, verdicts: HashMap::new() };
        for entry in state.current.into_iter().chain(versions.retained(&table).into_iter().rev()) {
            if search.is_version_damaged(entry.root).await? {
                self.spoiled_roots.lock().insert(entry.root.id);
            }
        }
        handled.extend(self.site.damaged.borrow().intersection(&search.suspects));
        for object in reported {
            self.site.folder.delete(File::Damage(object)).await?;
        }
        self.site.look_now.notify_one();
        Ok(())
    }
}

/// A walk over the versions, in search of suspect objects.
struct Search<'a> {
    planner: &'a Planner,
    suspects: HashSet<ObjectId>,
    /// For the suspects and the file lists met so far, whether they are or name damage.
    verdicts: HashMap<ObjectId, bool>,
}

impl Search<'_> {
    async fn is_version_damaged(&mut self, root: ObjectRef) -> Result<bool> {
        let Some(root) = self.planner.read::<Root>(root).await? else { return Ok(true) };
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
        let packs = self.planner.read::<FileList>(list).await?.map(|list| list.packs);
        let mut is_damaged = packs.is_none();
        for pack in packs.unwrap_or_default() {
            is_damaged |= self.is_damaged(pack).await?;
        }
        self.verdicts.insert(list.id, is_damaged);
        Ok(is_damaged)
    }

    async fn is_damaged(&mut self, object: ObjectRef) -> Result<bool> {
        let site = &self.planner.site;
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

fn complain(chore: &str, result: Result<()>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot {chore}");
    }
}
