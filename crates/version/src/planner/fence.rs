//! The check that makes publishing safe beside clean-up.

use std::collections::HashSet;

use lakepin_blocks::{ObjectId, ObjectRef};

use crate::error::{Error, Result};
use crate::storage::graph::Graph;
use crate::storage::store::{IndexStore, in_parallel};
use crate::stored::root::Root;
use crate::stored::state::IndexState;

/// Keeps a version from being published with objects that clean-up has taken.
#[derive(Default)]
pub(crate) struct Fence {
    graph: Graph,
    condemned: (Option<ObjectRef>, HashSet<ObjectId>),
}

impl Fence {
    /// Saves reading a root that is at hand.
    pub fn learn(&mut self, object: ObjectRef, root: &Root) {
        self.graph.learn(object, root);
    }

    /// Clean-up deletes only what the state has condemned, and replaces that list only once all of it
    /// is deleted. So an object that is not on `state`'s list, and that exists after `state` was
    /// read, can go only after another change of the state, and our own write would then fail.
    pub async fn check(
        &mut self,
        store: &IndexStore,
        state: &IndexState,
        roots: &[ObjectRef],
    ) -> Result<()> {
        if self.condemned.0 != state.cleanup.condemned() {
            let list = store.condemned(state).await?;
            self.condemned = (state.cleanup.condemned(), list.into_iter().collect());
        }
        let current = state.current.map(|entry| entry.root);
        let needed = self.graph.beyond(store, roots, current).await?;
        let fresh: Vec<_> = needed.objects.iter().collect();
        let found =
            in_parallel(fresh.iter().map(|&&object| store.exists(object)).collect()).await?;
        let (_, condemned) = &self.condemned;
        let gone =
            fresh.iter().zip(found).filter(|(object, found)| !found || condemned.contains(object));
        let mut gone: Vec<_> = gone.map(|(&&object, _)| object).collect();
        gone.extend(&needed.lost);
        if gone.is_empty() { Ok(()) } else { Err(Error::Collected(gone)) }
    }
}
