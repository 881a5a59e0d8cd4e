//! Moves queries over to each new version, once its owners are warm or have had time to be.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::Table;
use super::news::News;
use super::table::{Served, State};
use crate::failure::Result;
use crate::mount::Version;
use crate::node::Node;
use crate::protocol::Call;

/// No slow owner holds a version back for longer, and a silent one does not at all.
const WARM_UP_WAIT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(1);

impl Table {
    pub(super) async fn serve_newest(&self, node: &Arc<Node>) {
        tokio::join!(self.follow_versions(node), self.follow_members(node));
    }

    async fn follow_versions(&self, node: &Arc<Node>) {
        let mut state = self.subscribe();
        loop {
            let unserved = state.wait_for(|state| {
                state.news.facts.root
                    != state.served.as_ref().map(|served| served.version.name.root)
                    && state.news.facts.root.is_some()
            });
            let Ok(news) = unserved.await.map(|state| state.news.clone()) else { return };
            if let Err(failure) = self.move_to(node, news).await {
                tracing::warn!(table = %self.name, error = %failure, "cannot mount the newest version");
                self.state.send_modify(|state| state.mount_error = Some(failure.for_client(false)));
                sleep(RETRY_AFTER).await;
            }
        }
    }

    async fn move_to(&self, node: &Arc<Node>, news: News) -> Result<()> {
        let Some(root) = news.facts.root else { return Ok(()) };
        let version = self.version(node, root).await?;
        let previous = self.state.borrow().served.as_ref().map(|served| served.version.clone());
        if let Some(previous) = previous.filter(|previous| previous.is_prepared()) {
            drop(version.prepare(node));
            let warm = async {
                let served =
                    Call::Served { table: self.name.clone(), generation: news.facts.generation };
                match node.watchers_to_ask(&self.name).first() {
                    Some(watcher) if node.call::<()>(*watcher, &served).await.is_ok() => {}
                    _ => await_owners(node, &version, &previous).await,
                }
            };
            _ = timeout(WARM_UP_WAIT, warm).await;
        }
        tracing::debug!(table = %self.name, snapshot = ?version.root.snapshot, "serving a new version");
        self.state.send_modify(|state| {
            let news = if state.news.facts.root == Some(root) { &state.news } else { &news };
            state.served = Some(Served {
                version,
                generation: news.facts.generation,
                proved_at: news.proved_at(),
                heard_at: news.read_at,
            });
            state.mount_error = None;
        });
        Ok(())
    }

    /// Waits until this node serves a version of at least `generation`.
    pub async fn serves(&self, generation: u64) {
        let has_moved = |served: &Served| served.generation >= generation;
        _ = self.subscribe().wait_for(|state| state.served.as_ref().is_some_and(has_moved)).await;
    }

    /// Takes up this node's share of the served version: again for each version, and whenever the
    /// members change.
    async fn follow_members(&self, node: &Arc<Node>) {
        let mut members = node.cluster.watch();
        loop {
            node.members_settled(&mut members).await;
            tokio::select! {
                () = self.take_up_versions(node) => return,
                Ok(()) = members.changed() => {}
            }
        }
    }

    async fn take_up_versions(&self, node: &Arc<Node>) {
        let mut state = self.subscribe();
        let served = |state: &State| state.served.as_ref().map(|served| served.version.clone());
        loop {
            let version = served(&state.borrow());
            let root = version.as_ref().map(|version| version.name.root);
            let is_other = |state: &State| served(state).map(|version| version.name.root) != root;
            let take_up = async {
                if let Some(version) = version {
                    version.keep_up(node).await;
                }
                pending().await
            };
            tokio::select! {
                biased;
                () = take_up => {}
                moved_on = state.wait_for(is_other) => if moved_on.is_err() { return },
            }
        }
    }
}

/// Waits for the owners of what `version` adds to `previous`. The watchers do this and the others wait
/// for a watcher, so that the calls do not grow with the square of the cluster.
async fn await_owners(node: &Node, version: &Version, previous: &Version) {
    let owners = version.owners_of_additions(previous, &node.cluster.members());
    join_all(owners.into_iter().map(async |(owner, segments)| {
        let call = Call::Prepare { version: version.name.clone(), segments };
        tokio::select! {
            _ = node.call::<()>(owner, &call) => {}
            () = node.cluster.suspected(owner) => {}
        }
    }))
    .await;
}
