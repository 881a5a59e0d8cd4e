//! Which objects a version needs.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectKind, ObjectRef};

use crate::error::{Result, unless_lost};
use crate::storage::store::{IndexStore, in_parallel};
use crate::stored::file_list::FileList;
use crate::stored::root::Root;

/// What the roots and lists that were read so far name. They never change, so each is read once.
#[derive(Default)]
pub(crate) struct Graph(HashMap<ObjectId, NamedObjects>);

/// What one root or file list names.
#[derive(Default)]
pub(crate) struct NamedObjects {
    leaves: Vec<ObjectId>,
    pub file_lists: Vec<ObjectRef>,
}

/// The objects that some roots need.
#[derive(Default)]
pub(crate) struct Reachable {
    /// In the order in which they were found.
    pub objects: Vec<ObjectId>,
    members: HashSet<ObjectId>,
    /// The roots and file lists that are lost, and whose objects are therefore left out.
    pub lost: Vec<ObjectId>,
}

impl Reachable {
    fn extend(&mut self, objects: impl IntoIterator<Item = ObjectId>) {
        self.objects.extend(objects.into_iter().filter(|&object| self.members.insert(object)));
    }
}

impl NamedObjects {
    pub fn named(&self) -> impl Iterator<Item = ObjectId> {
        self.leaves.iter().copied().chain(self.file_lists.iter().map(|list| list.id))
    }

    fn of_root(root: &Root) -> Self {
        let lists: HashSet<_> = root.file_lists().map(|list| list.id).collect();
        let leaves = root.objects().map(|object| object.id).filter(|id| !lists.contains(id));
        Self { leaves: leaves.collect(), file_lists: root.file_lists().collect() }
    }

    fn of_files(list: FileList) -> Self {
        Self { leaves: list.packs.iter().map(|pack| pack.id).collect(), ..Self::default() }
    }
}

impl Graph {
    /// Saves reading a root that is at hand.
    pub fn learn(&mut self, object: ObjectRef, root: &Root) {
        self.0.insert(object.id, NamedObjects::of_root(root));
    }

    /// What `roots` need and the root `safe` does not name. Only the file lists in which they
    /// differ are read. All else is then forgotten.
    pub async fn beyond(
        &mut self,
        store: &IndexStore,
        roots: &[ObjectRef],
        safe: Option<ObjectRef>,
    ) -> Result<Reachable> {
        let every_root = roots.iter().copied().chain(safe).collect_vec();
        self.read(store, &every_root, |root| NamedObjects::of_root(&root)).await?;
        // They are read in the roots' order, so that a simulation replays.
        let safe_lists = self.lists_of(safe.as_slice());
        let named = roots.iter().flat_map(|root| self.lists_of(&[*root])).collect_vec();
        let (lists, old) = (named.iter().counts(), HashSet::<_>::from_iter(&safe_lists));
        let new_lists = named.iter().unique().filter(|list| !old.contains(list));
        // The packs of a new list that are not new mostly come from a list that some root lacks.
        let replaced = safe_lists.iter().filter(|list| lists.get(list) != Some(&roots.len()));
        let differing = new_lists.clone().chain(replaced.clone()).copied().collect_vec();
        self.read(store, &differing, NamedObjects::of_files).await?;

        let known = self.gather(safe.iter().chain(replaced), &HashSet::new());
        let reach = self.gather(roots.iter().chain(new_lists), &known.members);
        let kept: HashSet<_> = every_root.iter().chain(&differing).map(|one| one.id).collect();
        self.0.retain(|object, _| kept.contains(object));
        Ok(reach)
    }

    fn lists_of(&self, roots: &[ObjectRef]) -> Vec<ObjectRef> {
        let known = roots.iter().filter_map(|root| self.0.get(&root.id));
        known.flat_map(|root| &root.file_lists).copied().unique().collect()
    }

    /// `nodes` and their leaves, without those that are `left_out`.
    fn gather<'a>(
        &self,
        nodes: impl Iterator<Item = &'a ObjectRef>,
        left_out: &HashSet<ObjectId>,
    ) -> Reachable {
        let mut reach = Reachable::default();
        for object in nodes {
            let node = self.0.get(&object.id);
            let leaves = node.into_iter().flat_map(|node| &node.leaves);
            let named = [&object.id].into_iter().chain(leaves);
            reach.extend(named.filter(|id| !left_out.contains(id)).copied());
            reach.lost.extend(node.is_none().then_some(object.id));
        }
        reach
    }

    async fn read<T: ObjectKind>(
        &mut self,
        store: &IndexStore,
        objects: &[ObjectRef],
        node_of: fn(T) -> NamedObjects,
    ) -> Result<()> {
        let unknown = objects.iter().filter(|object| !self.0.contains_key(&object.id));
        let unknown = unknown.copied().collect_vec();
        let nodes = unknown.iter().zip(read_nodes(store, &unknown, node_of).await?);
        self.0.extend(nodes.filter_map(|(object, node)| Some((object.id, node?))));
        Ok(())
    }
}

/// The node of each root, or none where that is lost.
pub(crate) async fn read_roots(
    store: &IndexStore,
    at: &[ObjectRef],
) -> Result<Vec<Option<NamedObjects>>> {
    read_nodes(store, at, |root| NamedObjects::of_root(&root)).await
}

/// The node of each file list, or none where that is lost.
pub(crate) async fn read_lists(
    store: &IndexStore,
    at: &[ObjectRef],
) -> Result<Vec<Option<NamedObjects>>> {
    read_nodes(store, at, NamedObjects::of_files).await
}

async fn read_nodes<T: ObjectKind>(
    store: &IndexStore,
    objects: &[ObjectRef],
    node_of: fn(T) -> NamedObjects,
) -> Result<Vec<Option<NamedObjects>>> {
    let read = |&object: &ObjectRef| async move {
        Ok(unless_lost(store.header(object).await)?.map(node_of))
    };
    in_parallel(objects.iter().map(read).collect()).await
}
