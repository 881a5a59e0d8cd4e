//! Finds out whether this node has lost all its peers while they still have each other.
//!
//! Such a node is not ready. It cannot tell that from the loss of all others or of their whole network, when
//! none would do better. So it asks through the store, where nodes that miss a member look for such a question.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use lakepin_cluster::{Members, NodeId};
use lakepin_version::{Hail, IndexStore, Result};
use tokio::time::{Instant, sleep, timeout};

use super::FollowedTables;
use crate::follow::links::LISTING;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// An answer counts for this long, which leaves time for several more.
const ANSWER_LASTS: Duration = Duration::from_secs(10);
/// A node that has vanished may be cut off. After this long it is taken for dead.
const MISSED_FOR: Duration = Duration::from_secs(3600);

impl FollowedTables {
    /// Whether other nodes serve together, and this one hears none of them.
    pub(super) fn is_left_out(&self) -> bool {
        self.has_heard_of_company.load(Relaxed) && self.links.peers.cluster.is_alone()
    }

    pub(super) async fn watch_company(self: Arc<Self>) {
        let (peers, mut missed) = (&self.links.peers, Missed::default());
        let mut members = peers.cluster.watch();
        let (mut has_asked, mut answered_at) = (false, None::<Instant>);
        loop {
            missed.note(members.borrow_and_update().clone());
            let is_alone = peers.cluster.is_alone();
            // All nodes list the tables in the same order.
            let table = self.all().into_iter().next().filter(|_| !missed.since.is_empty());
            let store = table.as_ref().map(|table| table.objects().store());
            has_asked &= is_alone;
            match store {
                Some(store) if is_alone => {
                    let is_answered = timeout(ANSWER_LASTS, ask(store, &mut has_asked)).await;
                    if matches!(is_answered, Ok(Ok(true))) {
                        answered_at = Some(Instant::now());
                    }
                }
                Some(store) if peers.watchers(LISTING).is_empty() => {
                    _ = timeout(ANSWER_LASTS, answer(store)).await;
                }
                _ => {}
            }
            answered_at.take_if(|at| !is_alone || at.elapsed() > ANSWER_LASTS);
            self.has_heard_of_company.store(answered_at.is_some(), Relaxed);
            if !missed.since.is_empty() {
                sleep(LOOK_EVERY).await;
            } else if members.changed().await.is_err() {
                return;
            }
        }
    }
}

/// Leaves a question unless its last is still open. Returns whether that has been answered.
async fn ask(store: &IndexStore, has_asked: &mut bool) -> Result<bool> {
    let hail = if *has_asked { Hail::read(store).await? } else { None };
    if hail != Some(Hail::Question) {
        // An answer must not count twice if no new question can be left.
        *has_asked = false;
        Hail::Question.write(store).await?;
        *has_asked = true;
    }
    Ok(hail == Some(Hail::Answer))
}

async fn answer(store: &IndexStore) -> Result<()> {
    match Hail::read(store).await? {
        Some(Hail::Question) => Hail::Answer.write(store).await,
        _ => Ok(()),
    }
}

/// The members that have gone without leaving.
#[derive(Default)]
struct Missed {
    members: Option<Arc<Members>>,
    since: HashMap<NodeId, Instant>,
}

impl Missed {
    fn note(&mut self, members: Arc<Members>) {
        let is_gone = |node: &NodeId| members.index_of(*node).is_none();
        let before = self.members.replace(members.clone()).filter(|it| !Arc::ptr_eq(it, &members));
        let gone = before.iter().flat_map(|it| it.nodes()).filter(|node| is_gone(node));
        self.since.extend(gone.map(|node| (*node, Instant::now())));
        self.since.retain(|node, since| is_gone(node) && since.elapsed() < MISSED_FOR);
    }
}
