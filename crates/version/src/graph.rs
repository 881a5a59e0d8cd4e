//! Which objects a version needs.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};

use crate::error::unless_lost;
use crate::store::in_parallel;
use crate::{FileEntry, IndexStore, Result, Root};

/// What the roots and lists that were read so far name. They never change, so each is read once.
#[derive(Default)]
pub(crate) struct Graph(HashMap<ObjectId, Node>);

#[derive(Default)]
struct Node {
    leaves: Vec<ObjectId>,
    file_lists: Vec<ObjectRef>,
}

/// The objects that some roots need.
#[derive(Default)]
pub(crate) struct Reach {
    /// In the order in which they were found.
    pub objects: Vec<ObjectId>,
    members: HashSet<ObjectId>,
    /// The roots and file lists that are lost, and whose objects are therefore left out.
    pub lost: Vec<ObjectId>,
}

impl Reach {
    pub fn contains(&self, object: &ObjectId) -> bool {
        self.members.contains(object)
    }

    pub fn extend(&mut self, objects: impl IntoIterator<Item = ObjectId>) {
        self.objects.extend(objects.into_iter().filter(|&object| self.members.insert(object)));
    }
}

impl Node {
    fn of_root(root: &Root) -> Self {
        let objects = root.segments.iter().flat_map(|segment| segment.objects());
        Self {
            leaves: objects.map(|object| object.id).collect(),
            file_lists: root.file_lists.clone(),
        }
    }

    fn of_files(files: Vec<FileEntry>) -> Self {
        Self { leaves: files.iter().map(|file| file.page_map.id).collect(), ..Self::default() }
    }
}

impl Graph {
    /// Saves reading a root that is at hand.
    pub fn learn(&mut self, object: ObjectRef, root: &Root) {
        self.0.insert(object.id, Node::of_root(root));
    }

    pub fn retain(&mut self, keep: impl Fn(&ObjectId) -> bool) {
        self.0.retain(|object, _| keep(object));
    }

    pub async fn reach(&mut self, store: &IndexStore, roots: &[ObjectRef]) -> Result<Reach> {
        self.read(store, roots, |root| Node::of_root(&root)).await?;
        let known = roots.iter().filter_map(|root| self.0.get(&root.id));
        let lists: Vec<_> = known.flat_map(|root| &root.file_lists).copied().unique().collect();
        self.read(store, &lists, Node::of_files).await?;
        let mut reach = Reach::default();
        for object in roots.iter().chain(&lists) {
            reach.extend([object.id]);
            match self.0.get(&object.id) {
                Some(node) => reach.extend(node.leaves.iter().copied()),
                None => reach.lost.push(object.id),
            }
        }
        Ok(reach)
    }

    async fn read<T: serde::de::DeserializeOwned>(
        &mut self,
        store: &IndexStore,
        objects: &[ObjectRef],
        node_of: fn(T) -> Node,
    ) -> Result<()> {
        let read = |&object: &ObjectRef| async move {
            let header = unless_lost(store.header(object).await)?;
            Ok(header.map(|header| (object.id, node_of(header))))
        };
        let unknown = objects.iter().filter(|object| !self.0.contains_key(&object.id));
        let reads = unknown.map(read).collect();
        self.0.extend(in_parallel(reads).await?.into_iter().flatten());
        Ok(())
    }
}
