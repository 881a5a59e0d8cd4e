//! Reads all that an earlier release has left of the indexes beside one marker.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{Catalog, Error, FileLook, Result, Revision, Table, TableName, is_within};
use serde_json::Value;

use crate::objects::{LogChunk, definition_of_root};
use crate::old::{Definition, OldFile, OldState, OldVersion};
use crate::{folder, record};

const LAST_OLD_FORMAT: u64 = 4;

/// How much [`gather`] reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Depth {
    /// Enough to serve queries. The tags whose versions are only in the log get no notes.
    States,
    /// Also the log and the forgotten definitions. Only such a migration may be stored.
    History,
}

/// The file that format 5 calls the registry, and the indexes that it does not hold yet.
pub struct OldRegistry {
    /// Its revision, if it exists.
    pub revision: Option<Revision>,
    /// What it holds, if it is a registry already.
    pub registry: Option<Value>,
    /// The markers from before the table got a new location.
    pub earlier: BTreeSet<String>,
    /// The state files of the indexes whose migration has yet to reach the registry.
    pub begun: Vec<Value>,
    /// The index that the table names comes first, and then the last written.
    pub indexes: Vec<OldIndex>,
}

/// One index as it was found.
pub struct OldIndex {
    /// The last part of `folder`.
    pub id: ObjectId,
    /// Where its files lie.
    pub folder: String,
    /// The format of its state.
    pub format: u32,
    /// Whether the marker holds its state, since its catalog takes no commits.
    pub is_in_marker: bool,
    /// The revision of the state file in its folder, if that exists.
    pub revision: Option<Revision>,
    /// What that file holds, if it is of format 5 already.
    pub upgraded: Option<Value>,
    pub(crate) state: OldState,
    pub(crate) is_stamped: bool,
    /// Whether it was dropped at some address, while its files stayed.
    pub(crate) is_given_up: bool,
    /// The table that has it, where the state names none and just one can be meant.
    pub(crate) presumed_owner: Option<TableName>,
    /// None if only the table was read. The rest is empty unless it is [`Depth::History`].
    pub(crate) depth: Option<Depth>,
    /// The entries of its log.
    pub(crate) logged: BTreeMap<i64, OldVersion>,
    /// If it has other lines, their versions and then those that are set aside.
    pub(crate) aside: Vec<OldVersion>,
    /// The definitions that its versions have, but that format 1 did not keep.
    pub(crate) forgotten: Vec<Definition>,
    /// The definitions as the roots of tags have them, where the table has dropped a column since.
    pub(crate) as_built: Vec<Definition>,
}

/// A file of JSON as it was read. One that is damaged holds nothing.
#[derive(Default)]
struct JsonFile {
    old: OldFile,
    upgraded: Option<Value>,
    revision: Option<Revision>,
}

/// Reads the marker of `table` at `location`, and each index beside it that is not dropped or migrated.
pub async fn gather(
    catalog: &Catalog,
    table: &Table,
    location: &str,
    depth: Depth,
) -> Result<OldRegistry> {
    let JsonFile { old: marker, upgraded: registry, revision } = read(table, location).await?;
    let listed =
        |key: &'static str| registry.iter().filter_map(move |it| it[key].as_array()).flatten();
    let folders = (record::named_folder(table).into_iter())
        .chain(marker.state.iter().map(|state| state.definition.location.clone()))
        .chain(marker.folders.iter().cloned())
        .chain(listed("unmigrated").filter_map(|it| Some(it.as_str()?.to_owned())));
    let folders = folders.filter(|it| folder::is_for(it, table));
    let folders =
        folders.filter_map(|it| Some((folder::id_of(&it)?, it))).unique_by(|it| it.0).collect_vec();
    let (mut earlier, mut begun, mut indexes) = (BTreeSet::new(), Vec::new(), Vec::new());
    for (id, folder) in folders {
        let beside = folder::marker_beside(&folder, table);
        let is_settled = listed("indexes").any(|index| index["id"] == id.to_string())
            || marker.dropped.as_deref().and_then(folder::id_of) == Some(id);
        if beside != location && !(is_within(&beside, location) && is_within(location, &beside)) {
            earlier.extend(marker.folders.contains(&folder).then_some(beside));
        } else if !is_settled {
            let [file, copy] = ["state", "definitions"].map(|name| format!("{folder}/{name}.json"));
            let (file, copy) = futures::try_join!(read(table, &file), read(table, &copy))?;
            match file.upgraded {
                Some(json) if json["registration"].is_object() => begun.push(json),
                _ => indexes
                    .extend(OldIndex::among(table, &marker, (id, &folder), file, copy).await?),
            }
        }
    }
    for index in &mut indexes {
        let own = index.state.for_table(table, catalog.fingerprint());
        if own.owner.is_none() {
            index.presumed_owner = presume_owner(catalog, table, &index.folder).await?;
        }
        if depth == Depth::History {
            index.read_log(table, &own).await?;
            index.read_forgotten(table, &own).await?;
            index.read_as_built(table, &own).await?;
        }
        index.depth = Some(depth);
    }
    indexes.sort_by_key(|index| (record::names(table, index.id), index.state.generation));
    indexes.reverse();
    Ok(OldRegistry { revision, registry, earlier, begun, indexes })
}

impl OldIndex {
    /// An index of which nothing is known but its `state`.
    pub(crate) fn new(id: ObjectId, format: u32, state: OldState) -> Self {
        Self {
            id,
            folder: state.definition.location.clone(),
            format,
            is_in_marker: false,
            revision: None,
            upgraded: None,
            state,
            is_stamped: true,
            is_given_up: false,
            presumed_owner: None,
            depth: None,
            logged: BTreeMap::new(),
            aside: Vec::new(),
            forgotten: Vec::new(),
            as_built: Vec::new(),
        }
    }

    /// Takes the latest of the state and its copies, since any file may be lost or put back from a backup.
    async fn among(
        table: &Table,
        marker: &OldFile,
        (id, folder): (ObjectId, &str),
        file: JsonFile,
        copy: JsonFile,
    ) -> Result<Option<Self>> {
        let is_its =
            |(_, state): &(u32, OldState)| folder::id_of(&state.definition.location) == Some(id);
        let state_in = |file: &OldFile| Some((file.format, file.state.clone()?)).filter(is_its);
        if file.old.dropped.is_some() || file.upgraded.iter().any(|it| it["dropped"].is_string()) {
            return Ok(None);
        }
        let copies =
            [record::recorded(table).filter(is_its), state_in(&copy.old), state_in(&file.old)];
        // A create may have died before its commit, and formats 1 to 3 left no tombstones.
        let is_live = |(_, state): &(u32, OldState)| {
            record::names(table, id) || (state.generation > 1 && state.seen.is_some())
        };
        let stamped =
            copies.into_iter().flatten().max_by_key(|(_, it)| it.generation).filter(is_live);
        let (is_stamped, in_marker) = (stamped.is_some(), state_in(marker));
        let is_in_marker = in_marker.is_some();
        let found = match in_marker.or(stamped) {
            None => state_in(&read(table, &format!("{folder}/record.json")).await?.old),
            found => found,
        };
        let mut drops = marker.given_up.iter().filter(|note| note.address.is_some());
        Ok(found.map(|(format, state)| Self {
            is_in_marker,
            is_stamped: is_stamped && !is_in_marker,
            is_given_up: drops.any(|note| folder::id_of(&note.index) == Some(id)),
            revision: file.revision,
            upgraded: file.upgraded,
            ..Self::new(id, format, state)
        }))
    }

    /// The version that a snapshot has in the `own` state.
    pub(crate) fn entry(&self, own: &OldState, snapshot_id: i64) -> Option<OldVersion> {
        own.recent.get(&snapshot_id).or(self.logged.get(&snapshot_id)).copied()
    }

    async fn read_log(&mut self, table: &Table, own: &OldState) -> Result<()> {
        let logged = self.entries_in(table, &own.log).await?;
        self.logged.extend(logged.into_iter().filter_map(|it| Some((it.snapshot_id?, it))));
        let (aside_in, mut aside) = (|it: &OldState| it.set_aside.map(|it| it.chunk), Vec::new());
        for other in self.state.other_lines(own).collect_vec() {
            let chunks = [aside_in(other).as_slice(), &other.log].concat();
            aside.extend(self.entries_in(table, &chunks).await?);
            aside.extend(other.recent.values());
        }
        if !aside.is_empty() {
            aside.extend(self.entries_in(table, aside_in(own).as_slice()).await?);
        }
        self.aside = aside;
        Ok(())
    }

    async fn entries_in(&self, table: &Table, chunks: &[ObjectRef]) -> Result<Vec<OldVersion>> {
        let headers = try_join_all(chunks.iter().map(|&chunk| self.header(table, chunk))).await?;
        let parsed =
            headers.into_iter().flatten().flat_map(|(format, it)| LogChunk::parse(format, &it));
        Ok(parsed.flat_map(|chunk| chunk.entries).collect())
    }

    /// A root tells its definition. If all of them are lost, an earlier metadata file may.
    async fn read_forgotten(&mut self, table: &Table, own: &OldState) -> Result<()> {
        let retained =
            table.metadata.snapshots().filter_map(|it| self.entry(own, it.snapshot_id()));
        let versions = retained.chain(own.bound.values().copied());
        let versions = versions.filter(|it| !own.knows_definition(it.definition)).collect_vec();
        let mut missing: BTreeSet<_> = versions.iter().map(|entry| entry.definition).collect();
        for version in versions {
            if missing.contains(&version.definition)
                && let Some(definition) = self.definition_of(table, own, version).await?
            {
                missing.remove(&definition.id);
                self.forgotten.push(definition);
            }
        }
        for logged in table.metadata.metadata_log().iter().rev() {
            if missing.is_empty() {
                break;
            }
            let metadata = match table.earlier_metadata(&logged.metadata_file).await {
                Err(error) if !error.is_transient() => continue,
                read => read?,
            };
            let found = record::definitions_in(&metadata);
            self.forgotten.extend(found.filter(|definition| missing.remove(&definition.id)));
        }
        Ok(())
    }

    /// Before format 4, an alter forgot the dropped columns that its first version still had.
    async fn read_as_built(&mut self, table: &Table, own: &OldState) -> Result<()> {
        let metadata = &table.metadata;
        let has_lost_a_column = |snapshot_id: i64| {
            let schema =
                metadata.snapshot_by_id(snapshot_id).and_then(|it| metadata.schema_of(it).cloned());
            let mut fields = schema.iter().flat_map(|it| it.field_id_to_name_map().keys());
            fields.any(|&field| metadata.current_schema().field_by_id(field).is_none())
        };
        let of_refs = table.refs.values().filter_map(|it| self.entry(own, it.snapshot_id));
        let versions = (of_refs.chain(own.bound.values().copied()))
            .filter(|it| !it.is_trusted && it.snapshot_id.is_some_and(has_lost_a_column));
        for version in versions.unique_by(|it| it.root).collect_vec() {
            self.as_built.extend(self.definition_of(table, own, version).await?);
        }
        Ok(())
    }

    async fn definition_of(
        &self,
        table: &Table,
        own: &OldState,
        version: OldVersion,
    ) -> Result<Option<Definition>> {
        let root = self.header(table, version.root).await?;
        Ok(root.and_then(|(format, it)| definition_of_root(format, &it, &own.definition).ok()))
    }

    /// The format and the header of an object, unless it is lost. One reply is not enough to believe that.
    async fn header(&self, table: &Table, object: ObjectRef) -> Result<Option<(u32, Bytes)>> {
        let location = format!("{}/objects/{}", self.folder, object.id);
        for _ in 0..2 {
            let stored = fetch(table, &location).await?.map(|(bytes, _)| bytes).unwrap_or_default();
            if let Ok(header) = object.unparsed_header(stored) {
                return Ok(Some(header));
            }
        }
        Ok(None)
    }
}

/// Formats 1 and 2 name no table. It is the one that has the name in the index's `folder`, and of several
/// the one whose namespace is in its location.
async fn presume_owner(
    catalog: &Catalog,
    table: &Table,
    folder: &str,
) -> Result<Option<TableName>> {
    let is_at_home = |name: &TableName| {
        let mut folders = table.metadata.location().rsplit('/').skip(1);
        let namespace = name.namespace.last().map_or("", |last| last);
        folders.any(|it| it.strip_suffix(".db").unwrap_or(it) == namespace)
    };
    if folder::is_named_for(folder, &table.name) && is_at_home(&table.name) {
        return Ok(Some(table.name.clone()));
    }
    let ((mut names, gaps), mut twins) = (catalog.list_with_gaps().await?, Vec::new());
    gaps.into_iter().find(Error::is_transient).map_or(Ok(()), Err)?;
    names.retain(|name| folder::is_named_for(folder, name));
    for name in names {
        match catalog.load(&name).await {
            Ok(other) if other.metadata.uuid() == table.metadata.uuid() => twins.push(name),
            Err(error) if error.is_transient() => return Err(error),
            _ => {}
        }
    }
    Ok(twins.into_iter().max_set_by_key(is_at_home).into_iter().exactly_one().ok())
}

/// What seems damaged is overwritten, so one reply is not enough to believe that.
async fn read(table: &Table, location: &str) -> Result<JsonFile> {
    let mut found = JsonFile::default();
    for _ in 0..2 {
        let Some((bytes, revision)) = fetch(table, location).await? else { break };
        found.revision = Some(revision);
        let Ok(json) = serde_json::from_slice::<Value>(&bytes) else { continue };
        if json["format"].as_u64() > Some(LAST_OLD_FORMAT) {
            return Ok(JsonFile { upgraded: Some(json), ..found });
        } else if let Ok(old) = serde_json::from_value(json) {
            return Ok(JsonFile { old, ..found });
        }
    }
    Ok(found)
}

async fn fetch(table: &Table, location: &str) -> Result<Option<(Bytes, Revision)>> {
    Ok(match table.storage_for(location).get_if_changed(location, None).await? {
        FileLook::Changed(bytes, revision) => Some((bytes, revision)),
        FileLook::Nothing | FileLook::Unchanged => None,
    })
}
