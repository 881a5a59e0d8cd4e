//! Removes the objects that no version needs.
//!
//! It takes two rounds. The first *condemns* them: the state names a stored list of them, and from
//! then on no version that holds one can be published. The second, a hold later, deletes them. The
//! state's conditional write makes this safe. The hold only lets running queries finish.
//!
//! A restore of the catalog can make a condemned object needed again. It is then not deleted, but it
//! stays on the list, since a collector that was paused may still delete it.

use std::collections::HashSet;

use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::Table;
use tokio::time::Instant;

use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::follower::Follower;
use crate::metadata::lag::{SeenTable, precedes};
use crate::planner::publish::Publisher;
use crate::storage::census::Census;
use crate::storage::graph::read_roots;
use crate::storage::store::IndexStore;
use crate::stored::cleanup::ObjectList;
use crate::stored::log::versions::Versions;
use crate::stored::state::IndexState;

/// The folder is listed again after one hold for each so many objects, so listing costs no more in
/// a large index than in one of this size.
const LISTED_PER_HOLD: usize = 20_000;

/// What a round of clean-up did and saw.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Collected {
    /// How many objects it deleted.
    pub deleted: usize,
    /// How many it condemned, for the next round to delete.
    pub condemned: usize,
    /// Objects that a version needs, but that the store does not have or that do not parse.
    pub lost: Vec<ObjectId>,
}

/// The work that a planner has not published yet, and still wants.
#[derive(Debug, Default)]
pub struct Unpublished {
    /// What its finished tasks have written.
    pub objects: HashSet<ObjectId>,
    /// A time before any of its running tasks began. Nobody knows yet what those have written.
    pub running_since: Option<Instant>,
}

/// Cleans up one index for as long as a planner runs. Any number may run at once.
///
/// What a version releases is found by counting references. Only what was never published, and what
/// the store has lost, takes a listing.
pub struct Collector {
    publisher: Publisher,
    census: Census,
    round_at: Option<Instant>,
    list_at: Instant,
    /// What the last round listed and may not be needed. It is spared for one round, and until
    /// the tasks that were then running have ended, since one of them may hand it in.
    strays: Vec<ObjectId>,
    /// When that listing had ended.
    listed_at: Instant,
    /// The list of condemned objects, and when this process first saw it.
    sentence: Option<(ObjectRef, Instant)>,
}

impl Collector {
    /// A collector whose changes go through `publisher`.
    pub fn new(publisher: Publisher) -> Self {
        let (census, round_at, strays, sentence) = Default::default();
        let now = Instant::now();
        Self { publisher, census, round_at, list_at: now, strays, listed_at: now, sentence }
    }

    /// Runs a round if one is due, which is once a hold. A planner calls it every few seconds,
    /// beside its publishing, which it holds up only for its own write.
    ///
    /// Leaving anything out of `keep` costs work, never a wrong version: publishing it then fails with
    /// [`crate::Error::Collected`].
    pub async fn collect(&mut self, keep: &Unpublished) -> Result<Option<Collected>> {
        let store = self.publisher.follower.latest().store;
        self.collect_by(keep, |doomed| async move { store.delete(&doomed).await }).await
    }

    /// The same with another way to `delete` objects. That succeeds only once all are gone. Whatever
    /// becomes of it, it may still delete any of them at any later time.
    pub async fn collect_by<E: From<Error>, F: Future<Output = std::result::Result<(), E>>>(
        &mut self,
        keep: &Unpublished,
        delete: impl FnOnce(Vec<ObjectId>) -> F,
    ) -> std::result::Result<Option<Collected>, E> {
        let (hold, follower) = (self.publisher.timing.hold, self.publisher.follower.clone());
        self.observe(follower.latest().state.cleanup.condemned());
        let Some(round_at) = self.round_at else {
            self.strays = self.list(&follower.latest().store).await?;
            (self.round_at, self.listed_at) = (Some(Instant::now()), Instant::now());
            return Ok(None);
        };
        if round_at.elapsed() < hold || self.sentence.is_some_and(|(_, at)| at.elapsed() < hold) {
            return Ok(None);
        }
        self.publisher.mend_log(|_| true).await?;
        let base = follower.refresh().await?;
        if base.state.cleanup.condemned() != self.sentence.map(|(list, _)| list)
            || !base.shows_expiry()
        {
            return Ok(None);
        }
        // Most of the reading happens here, while the publisher is free.
        self.census.count(&base.store, &needed(&base).await?.0).await?;
        let (reprieved, doomed) = self.review(&base).await?;
        let deleted = doomed.len();
        tokio::select! {
            biased;
            () = goes_back(&follower, &base.table) => return Ok(None),
            outcome = async { delete(doomed).await } => outcome?,
        }
        let (mut lost, mut strays) = (self.census.lost(), Vec::new());
        if Instant::now() >= self.list_at {
            strays = self.list(&base.store).await?;
            let listed: HashSet<_> = strays.iter().collect();
            lost.extend(self.census.objects().filter(|object| !listed.contains(object)));
            let still_there = |object: &ObjectId| listed.contains(object);
            self.strays.retain(still_there);
        }
        if keep.running_since.is_some_and(|since| since <= self.listed_at) {
            strays = std::mem::take(&mut self.strays);
        } else {
            self.listed_at = Instant::now();
        }
        let condemned = self.condemn(&base, &keep.objects, &reprieved).await?;
        strays.retain(|object| !self.census.needs(object));
        (self.strays, self.round_at) = (strays, Some(Instant::now()));
        let lost = lost.into_iter().unique().filter(|object| self.census.needs(object)).collect();
        Ok(Some(Collected { deleted, condemned, lost }))
    }

    /// Splits the condemned objects into those that a version has needed since the last round, and the
    /// others.
    async fn review(&self, index: &Index) -> Result<(Vec<ObjectId>, Vec<ObjectId>)> {
        let released: HashSet<_> = self.census.released.iter().collect();
        let condemned = index.store.condemned(&index.state).await?.into_iter();
        Ok(condemned.partition(|object| self.census.needs(object) || released.contains(object)))
    }

    async fn list(&mut self, store: &IndexStore) -> Result<Vec<ObjectId>> {
        let listed = store.list().await?;
        let holds = (listed.len() / LISTED_PER_HOLD) as u32;
        self.list_at = Instant::now() + self.publisher.timing.hold * holds;
        Ok(listed.into_iter().map(|(object, _)| object).collect())
    }

    fn observe(&mut self, list: Option<ObjectRef>) {
        if self.sentence.map(|(seen, _)| seen) != list {
            self.sentence = list.map(|list| (list, Instant::now()));
        }
    }

    /// Publishers trust all that the current version names, so that has to be known in full.
    async fn knows_current(&self, index: &Index) -> Result<bool> {
        let lost = self.census.lost();
        let Some(current) = index.state.current.filter(|_| !lost.is_empty()) else {
            return Ok(true);
        };
        let node = read_roots(&index.store, &[current.root]).await?.pop().flatten();
        let is_whole = node.is_some_and(|node| node.named().all(|named| !lost.contains(&named)));
        Ok(is_whole && !lost.contains(&current.root.id))
    }

    /// Replaces the list of `served`, whose objects are all deleted but for the `reprieved`, with
    /// those, and the strays and released objects that are not needed. Returns their number.
    async fn condemn(
        &mut self,
        served: &Index,
        keep: &HashSet<ObjectId>,
        reprieved: &[ObjectId],
    ) -> Result<usize> {
        let publisher = self.publisher.clone();
        let turn = publisher.fence.lock().await;
        let mut lists = Vec::from_iter(served.state.cleanup.condemned());
        let (in_force, count) = loop {
            let base = publisher.follower.latest();
            // Publishers wait, so a new count is left to the next round. Meanwhile too much is kept.
            let (roots, mut next) = needed(&base).await?;
            self.census.follow(&base.store, &roots).await?;
            let named =
                next.log.chunks().chain(next.cleanup.condemned()).map(|it| it.id).collect_vec();
            let is_unused = |object: &&ObjectId| {
                !(self.census.needs(object) || keep.contains(object) || named.contains(object))
            };
            let candidates = self.strays.iter().chain(&self.census.released);
            let doomed =
                candidates.filter(is_unused).chain(reprieved).unique().copied().collect_vec();
            let is_our_turn =
                next.cleanup.condemned() == served.state.cleanup.condemned() && base.shows_expiry();
            let has_news =
                !doomed.is_empty() || next.cleanup.condemned().is_some() || next != base.state;
            if !(is_our_turn && has_news && self.knows_current(&base).await?) {
                break (next.cleanup.condemned(), 0);
            }
            let list = match doomed[..] {
                [] => None,
                _ => Some(base.store.keep_header(&ObjectList(doomed.clone())).await?),
            };
            next.cleanup.condemn(list);
            lists.extend(list);
            if publisher.follower.replace(&base, next).await? {
                break (list, doomed.len());
            }
        };
        drop(turn);
        self.census.released.clear();
        self.observe(in_force);
        if in_force != served.state.cleanup.condemned() {
            // The state has changed, so nothing that rests on another list can be written. Left for a
            // later round, the loser's list of each race would keep two collectors racing for ever.
            let void = lists.iter().filter(|&&list| Some(list) != in_force).map(|list| list.id);
            served.store.delete(&void.collect_vec()).await?;
        }
        Ok(count)
    }
}

/// The roots that `index` needs, and its state without any lost chunks of its log.
async fn needed(index: &Index) -> Result<(Vec<ObjectRef>, IndexState)> {
    let mut state = index.state.clone();
    let log = Versions::load_what_is_left(&mut state, &index.store).await?;
    let spared = log.spared(&mut state.log, &index.table);
    state.cleanup.forget_lapsed();
    let entries = log
        .retained(&index.table)
        .into_iter()
        .chain(state.current)
        .chain(spared)
        .chain(state.altered_away());
    Ok((entries.map(|entry| entry.root).chain(state.holds.roots()).collect(), state))
}

/// Returns once the catalog shows a table that does not descend from `judged`, and may need other objects.
async fn goes_back(follower: &Follower, judged: &Table) {
    let seen = SeenTable::of(judged);
    let is_back = |now: &Index| precedes(&now.table, judged) || seen.is_passed_by(&now.table);
    follower.subscribe().wait_for(is_back).await.ok();
}
