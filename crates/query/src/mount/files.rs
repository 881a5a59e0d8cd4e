//! A version's data files.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads};
use lakepin_cluster::{Members, NodeId, Stage};
use lakepin_lake::Confines;
use lakepin_pages::{FileFacts, FileSource, MappedFile, PageMap};
use lakepin_serving::placement::OWNERS;
use lakepin_version::{FileEntry, FileList};
use parking_lot::Mutex;

use super::Objects;
use crate::failure::Result;

/// A data file's owners, and the nodes that stand in for them.
const ROUTE_LENGTH: usize = 4;

/// The name by which a data file is placed and looked up.
pub fn file_id(location: &str) -> ObjectId {
    ObjectId::derived(location)
}

/// A data file's name, and the nodes to ask for its rows. The first two own it.
pub fn file_route(members: &Members, location: &str) -> (ObjectId, Vec<NodeId>) {
    let id = file_id(location);
    let mut route = Vec::from_iter(members.ranking(id, ROUTE_LENGTH));
    let warm = members.iter().positions(|(_, profile)| profile.stage != Stage::Joining);
    let former = members.best_of(id, warm).filter(|node| !route.contains(node));
    let after_owners = OWNERS.min(route.len());
    route.splice(after_owners..after_owners, former);
    (id, route.into_iter().map(|node| members.node(node)).collect())
}

/// One of a root's file lists. Versions that share the list share this.
pub struct Files {
    pub id: ObjectId,
    /// Oldest first, each with its [`file_id`].
    pub entries: Vec<(ObjectId, FileEntry)>,
    indexes: HashMap<ObjectId, u32>,
    /// The confines by which the files were last judged, and the objection to one of them, if any.
    verdict: Mutex<Option<(Confines, Option<String>)>>,
}

/// A data file whose page map is mounted.
pub struct OpenFile {
    source: FileSource,
    map: PageMap,
    facts: FileFacts,
}

impl Files {
    pub fn open(reads: &Reads, object: ObjectRef) -> lakepin_blocks::Result<Self> {
        let entries = FileList::open(reads, object)?.into_iter();
        let entries: Vec<_> = entries.map(|entry| (file_id(&entry.location), entry)).collect();
        let indexes = entries.iter().map(|(id, _)| *id).zip(0..).collect();
        Ok(Self { id: object.id, entries, indexes, verdict: Mutex::default() })
    }

    /// Why one of the files does not lie within `confines`.
    pub fn objection(&self, confines: &Confines) -> Option<String> {
        let mut verdict = self.verdict.lock();
        let known = verdict.take().filter(|(judged_by, _)| judged_by == confines);
        let judge = || self.entries.iter().find_map(|(_, it)| confines.objection_to(&it.location));
        let objection = known.map_or_else(judge, |(_, objection)| objection);
        *verdict = Some((confines.clone(), objection.clone()));
        objection
    }

    pub fn get(&self, file: ObjectId) -> Option<&FileEntry> {
        Some(&self.entries[*self.indexes.get(&file)? as usize].1)
    }
}

impl OpenFile {
    /// The name under which a file is mounted. Its facts may change while its page map stays.
    pub fn mount_key(entry: &FileEntry) -> ObjectId {
        ObjectId::derived((entry.page_map, &entry.location, &entry.facts))
    }

    pub async fn mount(objects: &Arc<Objects>, entry: &FileEntry) -> Result<Arc<Self>> {
        let open = async || {
            let source = objects.data_files().source(&entry.location, entry.size)?;
            let map = objects.parse(entry.page_map, PageMap::open).await?;
            Ok(Self { source, map, facts: entry.facts.clone() })
        };
        objects.mounts.get_or_open(Self::mount_key(entry), open).await
    }

    pub fn mapped(&self) -> MappedFile<'_> {
        MappedFile { source: &self.source, map: &self.map, facts: &self.facts }
    }
}
