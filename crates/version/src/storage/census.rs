//! Counts how many roots and file lists name each object, so that a change to the kept versions
//! costs only the reading of those that came and went.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};

use crate::error::Result;
use crate::storage::graph::{NamedObjects, read_lists, read_roots};
use crate::storage::store::IndexStore;

/// Bounds the memory of a first count, which reads every kept root.
const ROOTS_AT_ONCE: usize = 64;

#[derive(Default)]
pub(crate) struct Census {
    /// In the order in which they were counted.
    roots: Vec<ObjectRef>,
    counts: HashMap<ObjectId, u32>,
    /// The roots and file lists that could not be read, and whose objects are thus not counted.
    pub lost: Vec<ObjectId>,
    /// The objects whose count has fallen to zero, until the caller takes them.
    pub released: Vec<ObjectId>,
}

impl Census {
    pub fn needs(&self, object: &ObjectId) -> bool {
        self.counts.contains_key(object)
    }

    pub fn objects(&self) -> impl Iterator<Item = ObjectId> {
        self.counts.keys().copied()
    }

    /// Makes `roots` the counted ones. If it fails or is cancelled, the next call goes on from there.
    pub async fn count(&mut self, store: &IndexStore, roots: &[ObjectRef]) -> Result<()> {
        if !self.lost.is_empty() {
            *self = Self::default();
        }
        self.add(store, roots).await?;
        let kept: HashSet<_> = roots.iter().collect();
        let gone = self.roots.iter().filter(|root| !kept.contains(root)).copied().collect_vec();
        for batch in gone.chunks(ROOTS_AT_ONCE) {
            if !self.lost.is_empty() || !self.remove(store, batch).await? {
                // What a lost object named cannot be subtracted.
                *self = Self::default();
                return self.add(store, roots).await;
            }
        }
        Ok(())
    }

    async fn add(&mut self, store: &IndexStore, roots: &[ObjectRef]) -> Result<()> {
        let counted: HashSet<_> = self.roots.iter().collect();
        let new = roots.iter().filter(|root| !counted.contains(root)).unique().copied();
        for batch in new.collect_vec().chunks(ROOTS_AT_ONCE) {
            let nodes = read_roots(store, batch).await?;
            let lists = nodes.iter().flatten().flat_map(|node| &node.file_lists);
            let lists = lists.filter(|list| !self.needs(&list.id)).unique().copied().collect_vec();
            let list_nodes = read_lists(store, &lists).await?;
            let read = batch.iter().zip(&nodes).chain(lists.iter().zip(&list_nodes));
            self.lost.extend(read.filter(|(_, node)| node.is_none()).map(|(object, _)| object.id));
            let named = nodes.iter().chain(&list_nodes).flatten().flat_map(NamedObjects::named);
            for object in batch.iter().map(|root| root.id).chain(named) {
                *self.counts.entry(object).or_default() += 1;
            }
            self.roots.extend(batch);
        }
        Ok(())
    }

    /// Returns false, and changes nothing, if a root or a list is lost.
    async fn remove(&mut self, store: &IndexStore, batch: &[ObjectRef]) -> Result<bool> {
        let nodes = read_roots(store, batch).await?;
        let lists = nodes.iter().flatten().flat_map(|node| &node.file_lists).copied();
        let uses = lists.clone().counts();
        let is_last_use = |list: &ObjectRef| self.counts[&list.id] as usize == uses[list];
        let list_nodes =
            read_lists(store, &lists.unique().filter(is_last_use).collect_vec()).await?;
        if nodes.iter().chain(&list_nodes).any(Option::is_none) {
            return Ok(false);
        }
        let named = nodes.iter().chain(&list_nodes).flatten().flat_map(NamedObjects::named);
        for object in batch.iter().map(|root| root.id).chain(named) {
            let count = self.counts.get_mut(&object).expect("it was counted when it was added");
            *count -= 1;
            if *count == 0 {
                self.counts.remove(&object);
                self.released.push(object);
            }
        }
        self.roots.retain(|root| !batch.contains(root));
        Ok(true)
    }
}
