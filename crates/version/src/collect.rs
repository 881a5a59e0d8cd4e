//! Removes the objects that no version needs.
//!
//! It takes two rounds. The first *condemns* them: a guarded commit names a stored list of them, and
//! from then on no version that holds one can be published. The second, a hold later, deletes them.
//! The commit makes this safe. The hold only lets running queries finish.

use std::collections::HashSet;

use lakepin_blocks::{ObjectId, ObjectRef, ObjectWriter};
use tokio::time::Instant;

use crate::commit::Base;
use crate::error::unless_lost;
use crate::graph::{Graph, Reach};
use crate::tags::guard_post;
use crate::{IndexState, IndexStore, Publisher, Result, Versions};

/// What a round of clean-up did and saw.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Collected {
    /// How many objects it deleted.
    pub deleted: usize,
    /// How many it condemned, for the next round to delete.
    pub condemned: usize,
    /// The size of all objects that were left, the condemned included.
    pub stored_bytes: u64,
    /// Objects that a version needs, but that the store does not have or that do not parse.
    pub lost: Vec<ObjectId>,
}

/// Cleans up one index for as long as a planner runs. Any number may run at once.
pub struct Collector {
    publisher: Publisher,
    graph: Graph,
    /// What the last round listed, and when. Newer objects are spared, since a task may be about to
    /// hand them in.
    listed: Option<(HashSet<ObjectId>, Instant)>,
    /// The list of condemned objects, and when this process first saw it.
    sentence: Option<(ObjectRef, Instant)>,
}

impl Collector {
    /// A collector whose commits go through `publisher`.
    pub fn new(publisher: Publisher) -> Self {
        Self { publisher, graph: Graph::default(), listed: None, sentence: None }
    }

    /// Runs a round if one is due, which is once a hold. A planner calls it every few seconds,
    /// beside its publishing, which it holds up only for its own commit.
    ///
    /// `keep` names the unpublished objects that the planner still wants. Leaving one out costs work,
    /// never a wrong version: publishing it then fails with [`crate::Error::Collected`].
    pub async fn collect(&mut self, keep: &HashSet<ObjectId>) -> Result<Option<Collected>> {
        let hold = self.publisher.timing.hold;
        if self.listed.as_ref().is_some_and(|(_, at)| at.elapsed() < hold) {
            return Ok(None);
        }
        let base = self.publisher.committer.lock().await.load().await?;
        let served = base.state.condemned;
        self.observe(served);
        if self.listed.is_some() && self.sentence.is_some_and(|(_, since)| since.elapsed() < hold) {
            return Ok(None);
        }
        let Some((listed_before, _)) = self.listed.clone() else {
            let listed = base.store.list().await?.into_iter().map(|(object, _)| object);
            self.listed = Some((listed.collect(), Instant::now()));
            return Ok(None);
        };
        let doomed = read_condemned(&base.store, served).await?;
        base.store.delete(&doomed).await?;
        let listing = base.store.list().await?;
        let listed: HashSet<_> = listing.iter().map(|&(object, _)| object).collect();
        let listed_at = Instant::now();
        // Most of the reading happens here, while the publisher is free.
        let (_, needed) = self.needed(&base).await?;
        let unlisted = needed.objects.iter().filter(|object| !listed.contains(object));
        let mut lost: Vec<_> =
            unlisted.chain(needed.lost.iter().filter(|o| listed.contains(o))).copied().collect();
        base.store.log_chunks.lock().retain(|chunk, _| !lost.contains(chunk));
        let is_candidate =
            |object: &ObjectId| listed_before.contains(object) && !keep.contains(object);
        let candidates = listing.iter().map(|&(object, _)| object).filter(is_candidate).collect();
        let (condemned, still_needed) = self.condemn(&base, candidates).await?;
        lost.retain(|object| still_needed.contains(object));
        self.listed = Some((listed, listed_at));
        let stored_bytes = listing.iter().map(|(_, size)| size).sum();
        Ok(Some(Collected { deleted: doomed.len(), condemned, stored_bytes, lost }))
    }

    fn observe(&mut self, list: Option<ObjectRef>) {
        if self.sentence.map(|(seen, _)| seen) != list {
            self.sentence = list.map(|list| (list, Instant::now()));
        }
    }

    /// The state without any lost chunks of its log, and all that it needs.
    async fn needed(&mut self, base: &Base) -> Result<(IndexState, Reach)> {
        let mut state = base.state.clone();
        let log = Versions::load_what_is_left(&mut state, &base.store).await?;
        let entries = log.retained(&base.table).into_iter().chain(state.current);
        let roots: Vec<_> = entries.map(|entry| entry.root).collect();
        let mut needed = self.graph.reach(&base.store, &roots).await?;
        needed.extend(state.log.iter().chain(&state.condemned).map(|object| object.id));
        self.graph.retain(|object| needed.contains(object));
        Ok((state, needed))
    }

    /// Replaces the list of `served`, whose objects are all deleted, with the `candidates` that are
    /// not needed. Returns their number, and what is needed.
    async fn condemn(
        &mut self,
        served: &Base,
        candidates: Vec<ObjectId>,
    ) -> Result<(usize, Reach)> {
        let publisher = self.publisher.clone();
        let mut committer = publisher.committer.lock().await;
        let mut lists = Vec::from_iter(served.state.condemned);
        let (in_force, count, needed) = loop {
            let base = committer.load().await?;
            let Base { table, state, store } = &base;
            let (mut next, needed) = self.needed(&base).await?;
            let current = state.current.map(|entry| entry.root);
            // Publishers trust all that the current version names, so that has to be known in full.
            let is_known = self.graph.reach(store, current.as_slice()).await?.lost.is_empty();
            let is_our_turn = state.condemned == served.state.condemned
                && store.location() == served.store.location();
            let doomed: Vec<_> =
                candidates.iter().filter(|object| !needed.contains(object)).collect();
            let has_news = !doomed.is_empty() || state.condemned.is_some() || next != *state;
            if !(is_known && is_our_turn && has_news && guard_post(table).is_some()) {
                break (state.condemned, 0, needed);
            }
            next.condemned = match doomed[..] {
                [] => None,
                _ => Some(store.keep(ObjectWriter::default().finish(&doomed)).await?),
            };
            let list = next.condemned;
            lists.extend(list);
            if committer.commit(table, Some(state), next, false).await?.is_some() {
                break (list, doomed.len(), needed);
            }
        };
        drop(committer);
        self.observe(in_force);
        if in_force != served.state.condemned {
            // The guard has changed, so nothing that rests on another list can commit. Left for a
            // later round, the loser's list of each race would keep two collectors racing for ever.
            let void = lists.iter().filter(|&&list| Some(list) != in_force).map(|list| list.id);
            served.store.delete(&void.collect::<Vec<_>>()).await?;
        }
        Ok((count, needed))
    }
}

/// The objects on a list. A list that is gone has been served and replaced.
pub(crate) async fn read_condemned(
    store: &IndexStore,
    list: Option<ObjectRef>,
) -> Result<Vec<ObjectId>> {
    let Some(list) = list else { return Ok(Vec::new()) };
    Ok(unless_lost(store.header(list).await)?.unwrap_or_default())
}
