//! What an index's state file and a table's marker hold.

use bytes::Bytes;
use itertools::Itertools;
use lakepin_lake::{Catalog, Error as LakeError, Found, Revision, Storage, Table};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::definition::parent_of;
use crate::given_up::GivenUp;
use crate::{Error, IndexState, Result, properties};

/// The format of the state file and of the record. A release stops at one that is later than its own.
pub(crate) const STATE_FORMAT: u32 = 4;

/// It has a state, a tombstone or the lists. All is empty if the file is missing, empty or damaged.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The state of an index that lives.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state: Option<IndexState>,
    /// A *tombstone*: the folder of the index that was dropped. Nothing ever replaces one in that
    /// folder, and nothing else allows the folder to be emptied.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped: Option<String>,
    /// In a marker, the folders of the indexes that were declared in tables with its UUID.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub folders: Vec<String>,
    /// In a marker, the indexes that a table has given up, and whose files stay for another.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub given_up: Vec<GivenUp>,
}

impl Contents {
    pub fn of(state: IndexState) -> Self {
        Self { state: Some(state), ..Self::default() }
    }

    pub fn tombstone(folder: &str) -> Self {
        Self { dropped: Some(folder.to_owned()), ..Self::default() }
    }

    /// Whether it says that the index in `folder` was dropped.
    pub fn has_dropped(&self, folder: &str) -> bool {
        self.dropped.as_deref().is_some_and(|dropped| is_same_index(dropped, folder))
    }

    /// The state of the index in `folder`, if it holds that.
    pub fn state_of(self, folder: &str) -> Option<IndexState> {
        self.state.filter(|state| is_same_index(&state.definition.location, folder))
    }

    pub fn encode(&self) -> Bytes {
        #[derive(Serialize)]
        struct Stored<'a> {
            format: u32,
            #[serde(flatten)]
            contents: &'a Contents,
        }
        if *self == Self::default() {
            return Bytes::new();
        }
        properties::json(&Stored { format: STATE_FORMAT, contents: self }).into()
    }

    pub fn parse(location: &str, bytes: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Stored {
            format: u32,
        }
        match serde_json::from_slice(bytes) {
            Ok(Stored { format }) if format > STATE_FORMAT => {
                Err(Error::Invalid(format!("{location} has format {format}: upgrade lakepin")))
            }
            _ => Ok(serde_json::from_slice(bytes).unwrap_or_default()),
        }
    }

    /// What the file at `location` holds, and its revision if it exists.
    pub async fn read(storage: &Storage, location: &str) -> Result<(Self, Option<Revision>)> {
        match storage.get_if_changed(location, None).await? {
            Found::Changed(bytes, at) => Ok((Self::parse(location, &bytes)?, Some(at))),
            _ => Ok((Self::default(), None)),
        }
    }

    /// Replaces the file at `location` with what `change` makes of it, unless that is none. Returns
    /// what it then holds.
    pub async fn update(
        storage: &Storage,
        location: &str,
        change: impl Fn(&Self) -> Option<Self>,
    ) -> Result<Self> {
        let write = |bytes, at: Option<Revision>| async move {
            storage.replace(location, bytes, at.as_ref()).await
        };
        Self::update_by(storage, location, change, write).await
    }

    /// Likewise, but fails with [`LakeError::Denied`] if the store does not allow the write.
    pub async fn update_or_denied(
        storage: &Storage,
        location: &str,
        change: impl Fn(&Self) -> Option<Self>,
    ) -> Result<Self> {
        let write = |bytes, at: Option<Revision>| async move {
            storage.replace_or_denied(location, bytes, at.as_ref()).await
        };
        Self::update_by(storage, location, change, write).await
    }

    async fn update_by<F: Future<Output = lakepin_lake::Result<Option<Revision>>>>(
        storage: &Storage,
        location: &str,
        change: impl Fn(&Self) -> Option<Self>,
        write: impl Fn(Bytes, Option<Revision>) -> F,
    ) -> Result<Self> {
        let mut refused = None;
        loop {
            let (found, revision) = Self::read(storage, location).await?;
            let Some(next) = change(&found) else { return Ok(found) };
            if refused.replace(revision.clone()).as_ref() == Some(&revision) {
                let cause = format!("{location}: a write met another operation");
                return Err(LakeError::Store(cause).into());
            }
            if write(next.encode(), revision).await?.is_some() {
                return Ok(next);
            }
        }
    }
}

/// Where the state of the index in `folder` lies, if the table's metadata names that folder.
pub(crate) fn file_in(folder: &str) -> String {
    format!("{folder}/state.json")
}

/// Where a copy of the state of the index in `folder` lies, if the table's metadata cannot record it.
pub(crate) fn record_in(folder: &str) -> String {
    format!("{folder}/record.json")
}

/// Where a copy of that state lies from when its definitions, or those of its tags, last changed. The
/// table's record lacks them for as long as the indexers cannot commit.
pub(crate) fn definitions_in(folder: &str) -> String {
    format!("{folder}/definitions.json")
}

pub(crate) fn marker_of(catalog: &Catalog, table: &Table) -> Option<String> {
    catalog.marker_of(table.metadata.uuid(), table.metadata.location())
}

/// The marker beside the `folder` of an index of the table with this `uuid`.
pub(crate) fn marker_beside(folder: &str, uuid: Uuid) -> String {
    format!("{}/{uuid}.json", parent_of(folder))
}

/// Where the marker of `table` may have been before the table got a new location: beside the
/// `folders` that its present one lists, or beside any folder that it remembers.
pub(crate) fn earlier_markers(
    catalog: &Catalog,
    table: &Table,
    folders: &[String],
) -> impl Iterator<Item = String> + use<> {
    let uuid = table.metadata.uuid();
    let by_history = homes_of(table).filter_map(|home| catalog.marker_of(uuid, home));
    let listed = folders.iter().map(|folder| marker_beside(folder, uuid));
    listed.chain(by_history).unique().collect_vec().into_iter()
}

/// The location of `table`, and the earlier ones that its metadata log and its snapshots show.
pub(crate) fn homes_of(table: &Table) -> impl Iterator<Item = &str> {
    let metadata = &table.metadata;
    let logged = metadata.metadata_log().iter().map(|entry| entry.metadata_file.as_str());
    let files = logged.chain(metadata.snapshots().map(|snapshot| snapshot.manifest_list()));
    let earlier = files.filter_map(|file| Some(file.rsplit_once("/metadata/")?.0));
    [metadata.location()].into_iter().chain(earlier).unique()
}

/// Whether two folders are that of one index, however they are spelled. Their names are random.
pub(crate) fn is_same_index(a: &str, b: &str) -> bool {
    a.rsplit('/').next() == b.rsplit('/').next()
}
