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
    roots: Vec<ObjectRef>,
    counts: HashMap<ObjectId, u32>,
    /// The roots and file lists that could not be read, and whose objects are thus not counted.
    lost_roots: HashSet<ObjectRef>,
    lost_lists: HashSet<ObjectRef>,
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

    /// The roots and file lists that are needed and could not be read, in the order of their ids.
    pub fn lost(&self) -> Vec<ObjectId> {
        self.lost_roots.iter().chain(&self.lost_lists).map(|it| it.id).sorted().collect()
    }

    /// Makes `roots` the counted ones. If it fails or is cancelled, the next call goes on from there.
    /// It reads all again only if a root or a list has come back, or was lost after it had been counted.
    pub async fn count(&mut self, store: &IndexStore, roots: &[ObjectRef]) -> Result<()> {
        if self.has_found_lost(store).await? || !self.follow(store, roots).await? {
            *self = Self::default();
            self.add(store, roots).await?;
        }
        Ok(())
    }

    /// The same at the cost of what has changed. Returns false if it also goes on counting some roots that
    /// have gone, since what a lost object named cannot be subtracted.
    pub async fn follow(&mut self, store: &IndexStore, roots: &[ObjectRef]) -> Result<bool> {
        self.add(store, roots).await?;
        let kept: HashSet<_> = roots.iter().collect();
        // Those that have gone come last, from where they are taken in turn.
        self.roots.sort_by_cached_key(|root| !kept.contains(root));
        let staying = self.roots.partition_point(|root| kept.contains(root));
        while self.roots.len() > staying {
            let from = staying.max(self.roots.len().saturating_sub(ROOTS_AT_ONCE));
            let batch = self.roots[from..].to_vec();
            if !self.remove(store, &batch).await? {
                return Ok(false);
            }
            self.roots.truncate(from);
        }
        Ok(true)
    }

    async fn has_found_lost(&self, store: &IndexStore) -> Result<bool> {
        let in_order = |lost: &HashSet<ObjectRef>| {
            lost.iter().copied().sorted_by_key(|it| it.id).collect_vec()
        };
        let roots = read_roots(store, &in_order(&self.lost_roots)).await?;
        let lists = read_lists(store, &in_order(&self.lost_lists)).await?;
        Ok(roots.iter().chain(&lists).any(Option::is_some))
    }

    async fn add(&mut self, store: &IndexStore, roots: &[ObjectRef]) -> Result<()> {
        let counted: HashSet<_> = self.roots.iter().collect();
        let new = roots.iter().filter(|root| !counted.contains(root)).unique().copied();
        for batch in new.collect_vec().chunks(ROOTS_AT_ONCE) {
            let nodes = read_roots(store, batch).await?;
            let lists = nodes.iter().flatten().flat_map(|node| &node.file_lists);
            let lists = lists.filter(|list| !self.needs(&list.id)).unique().copied().collect_vec();
            let list_nodes = read_lists(store, &lists).await?;
            self.lost_roots.extend(nodes.iter().positions(Option::is_none).map(|at| batch[at]));
            self.lost_lists
                .extend(list_nodes.iter().positions(Option::is_none).map(|at| lists[at]));
            let named = nodes.iter().chain(&list_nodes).flatten().flat_map(NamedObjects::named);
            for object in batch.iter().map(|root| root.id).chain(named) {
                *self.counts.entry(object).or_default() += 1;
            }
            self.roots.extend(batch);
        }
        Ok(())
    }

    /// Returns false, and changes nothing, if a root or a list was lost after it had been counted.
    async fn remove(&mut self, store: &IndexStore, batch: &[ObjectRef]) -> Result<bool> {
        let counted = batch.iter().filter(|root| !self.lost_roots.contains(root)).copied();
        let nodes = read_roots(store, &counted.collect_vec()).await?;
        let lists = nodes.iter().flatten().flat_map(|node| &node.file_lists).copied();
        let uses = lists.clone().counts();
        let is_last_use = |list: &ObjectRef| self.counts[&list.id] as usize == uses[list];
        let (lost, lists): (Vec<_>, Vec<_>) =
            lists.unique().filter(is_last_use).partition(|list| self.lost_lists.contains(list));
        let list_nodes = read_lists(store, &lists).await?;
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
        batch.iter().for_each(|root| _ = self.lost_roots.remove(root));
        lost.iter().for_each(|list| _ = self.lost_lists.remove(list));
        Ok(true)
    }
}
