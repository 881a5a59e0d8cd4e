//! The results of subqueries on one node.
//!
//! A call names a result by its digest. A node that lacks the keys fetches them from the query's
//! coordinator, and keeps their pages in its memory cache. While queries use a list, it is also charged
//! to their memory, since the cache may drop it at any time.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use lakepin_blocks::{Cache, ObjectId};
use lakepin_cluster::{NodeCache, NodeId};
use lakepin_segment::filter::{KeyList, KeyPage, ListName, NamedList};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::admission::{Admission, Lane, Reservation, Use, meter};
use crate::calls::Peers;
use crate::failure::{Failure, Result};
use crate::protocol::Call;

const PAGES_AT_ONCE: usize = 8;
const FETCHED_BYTES: &str = "lakepin_subquery_fetched_bytes_total";

pub struct KeyLists {
    cache: Arc<NodeCache>,
    admission: Arc<Admission>,
    peers: Peers,
    in_use: Mutex<HashMap<ObjectId, Weak<HeldList>>>,
    turns: Turns,
}

#[derive(Default)]
struct Turns(Mutex<HashMap<(ObjectId, Lane), Weak<Turn>>>);
type Turn = tokio::sync::Mutex<()>;

impl Turns {
    async fn take(&self, subject: ObjectId, lane: Lane) -> OwnedMutexGuard<()> {
        let turn = {
            let mut turns = self.0.lock();
            turns.retain(|_, turn| turn.strong_count() > 0);
            let turn = turns.get(&(subject, lane)).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert((subject, lane), Arc::downgrade(&turn));
            turn
        };
        turn.lock_owned().await
    }
}

/// A list that this node has for as long as this lasts.
pub struct HeldList {
    pub keys: Arc<KeyList>,
    _memory: Vec<Reservation>,
}

impl KeyLists {
    pub fn new(cache: Arc<NodeCache>, admission: Arc<Admission>, peers: Peers) -> Self {
        metrics::counter!(FETCHED_BYTES).increment(0);
        Self { cache, admission, peers, in_use: Mutex::default(), turns: Turns::default() }
    }

    /// Waits until nobody else in the running task's lane makes what `subject` stands for, so that it is
    /// made once. Work of another lane may get hardly any of the cores.
    pub async fn turn(&self, subject: ObjectId) -> OwnedMutexGuard<()> {
        self.turns.take(subject, meter::priority().lane).await
    }

    /// Names the `keys` that this node has found, and offers them to its peers.
    pub fn publish(&self, keys: KeyList) -> Result<(ListName, Arc<HeldList>)> {
        let (id, holder) = (ObjectId::derived(("keys", &keys)), self.peers.cluster.me().0);
        let name = ListName { id, pages: keys.0.len() as u32, bytes: keys.bytes(), holder };
        (0..).zip(&keys.0).for_each(|(number, page)| self.keep_page(id, number, page));
        Ok((name, self.hold(id, keys, self.reserve(name)?)))
    }

    /// The list of this `name`, if the node has all of it.
    pub fn find(&self, name: ListName) -> Result<Option<Arc<HeldList>>> {
        if let Some(held) = self.held(name.id) {
            return Ok(Some(held));
        }
        let pages: Option<_> = (0..name.pages).map(|it| self.kept_page(name.id, it)).collect();
        pages.map(|pages| Ok(self.hold(name.id, KeyList(pages), self.reserve(name)?))).transpose()
    }

    /// Gives a call's `lists` their keys.
    pub async fn supply(&self, lists: Vec<&NamedList>) -> Result<Vec<Arc<HeldList>>> {
        let mut all_held = Vec::new();
        for list in lists {
            let held = match self.find(list.name)? {
                Some(held) => held,
                None => Box::pin(self.fetch(list.name)).await?,
            };
            list.supply(held.keys.clone());
            all_held.push(held);
        }
        Ok(all_held)
    }

    /// One page for a peer.
    pub fn page(&self, list: ObjectId, number: u32) -> Result<Arc<KeyPage>> {
        let held = self.held(list).and_then(|held| held.keys.0.get(number as usize).cloned());
        let lost = || Failure::Unanswered("a subquery's query has ended".into());
        held.or_else(|| self.kept_page(list, number)).ok_or_else(lost)
    }

    /// A holder that is stuck holds up only the calls of its own queries.
    async fn fetch(&self, name: ListName) -> Result<Arc<HeldList>> {
        let _turn = self.turn(ObjectId::derived((name.id, name.holder))).await;
        if let Some(held) = self.find(name)? {
            return Ok(held);
        }
        let memory = self.reserve(name)?;
        let pages = stream::iter(0..name.pages).map(|number| self.fetch_page(name, number));
        let pages = pages.buffered(PAGES_AT_ONCE).try_collect().await?;
        Ok(self.hold(name.id, KeyList(pages), memory))
    }

    async fn fetch_page(&self, name: ListName, number: u32) -> Result<Arc<KeyPage>> {
        if let Some(page) = self.kept_page(name.id, number) {
            return Ok(page);
        }
        let call = Call::KeyPage { list: name.id, number };
        let page: Arc<KeyPage> = self.peers.call(NodeId(name.holder), &call).await?;
        metrics::counter!(FETCHED_BYTES).increment(page.bytes() as u64);
        self.keep_page(name.id, number, &page);
        Ok(page)
    }

    fn reserve(&self, name: ListName) -> Result<Vec<Reservation>> {
        let mut memory = self.admission.allowance(Use::Subquery);
        memory.covers(name.bytes);
        let mut memory = memory.finish()?;
        memory.iter_mut().for_each(Reservation::note_filled);
        Ok(memory)
    }

    fn held(&self, list: ObjectId) -> Option<Arc<HeldList>> {
        self.in_use.lock().get(&list)?.upgrade()
    }

    fn hold(&self, list: ObjectId, keys: KeyList, memory: Vec<Reservation>) -> Arc<HeldList> {
        let mut in_use = self.in_use.lock();
        in_use.retain(|_, held| held.strong_count() > 0);
        let held = in_use.get(&list).and_then(Weak::upgrade);
        let held =
            held.unwrap_or_else(|| Arc::new(HeldList { keys: keys.into(), _memory: memory }));
        in_use.insert(list, Arc::downgrade(&held));
        held
    }

    fn kept_page(&self, list: ObjectId, number: u32) -> Option<Arc<KeyPage>> {
        self.cache.value((list, number.into()))?.downcast().ok()
    }

    fn keep_page(&self, list: ObjectId, number: u32, page: &Arc<KeyPage>) {
        self.cache.keep_value((list, number.into()), page.clone(), page.bytes());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// H624.
    #[test]
    fn keys_are_made_once_in_a_lane_and_no_lane_waits_for_another() {
        let (turns, keys) = (Turns::default(), ObjectId::random());
        let take = |lane| turns.take(keys, lane).now_or_never();
        let makers = [Lane::Bulk, Lane::Heavy, Lane::Light].map(take);
        assert!(makers.iter().all(Option::is_some));
        assert!(Lane::ALL.into_iter().all(|lane| take(lane).is_none()));
    }
}
