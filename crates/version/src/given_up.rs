//! Notes in a marker that a table has given up an index whose files stay, for another catalog or for
//! the table's original. The table's properties say so too, but an engine may reset those.

use lakepin_lake::{Catalog, Table};
use serde::{Deserialize, Serialize};

use crate::definition::is_folder_of;
use crate::lag::Seen;
use crate::state_file::{Contents, file_in, is_same_index, marker_beside, marker_of};
use crate::tags::is_guarded_for;
use crate::{Error, IndexState, Result, properties};

/// One such note.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct GivenUp {
    /// The last part of the index's folder.
    pub index: String,
    /// The address at which the index was dropped. None if a copy has given up its original's.
    address: Option<String>,
    /// The table without the index.
    #[serde(default)]
    reminded: Option<Seen>,
    /// The generation of the index's state at the drop.
    #[serde(default)]
    generation: u64,
}

impl GivenUp {
    /// Whether it may have been `table` that gave up the index, which would have this `state` there.
    pub fn binds(&self, catalog: &Catalog, table: &Table, state: &IndexState) -> bool {
        let folder = &state.definition.location;
        let is_here = self.address.as_deref() == Some(catalog.fingerprint());
        let may_be_its = |drop: &Seen| {
            if drop.is_logged_by(table) || self.address.is_none() {
                drop.is_logged_by(table)
            } else if is_guarded_for(table, folder) || drop.is_passed_by(table) {
                // The drop was a clone's, or a replace that began before it has undone its commit.
                is_here && !drop.is_before(state)
            } else {
                // A later time is not enough, since the drop may have followed a restore.
                let has_gone_on =
                    state.generation > self.generation || state.rests_on_a_commit_of(table);
                !(has_gone_on && drop.is_before(state))
            }
        };
        is_same_index(&self.index, folder) && self.reminded.as_ref().map_or(is_here, may_be_its)
    }
}

/// Whether the log of `table` has the commit with which it gave up the index in `folder`.
pub(crate) async fn logs_parting(table: &Table, folder: &str) -> Result<bool> {
    let marker = marker_beside(folder, table.metadata.uuid());
    let notes = listed_in(table, &marker).await?.given_up;
    let of_it = notes.into_iter().filter(|note| is_same_index(&note.index, folder));
    Ok(of_it.filter_map(|note| note.reminded).any(|it| it.is_logged_by(table)))
}

/// Notes that `table` has dropped the index in `folder`, which has no tombstone.
pub(crate) async fn note_drop(catalog: &Catalog, table: &Table, folder: &str) -> Result<()> {
    note(table, folder, Some(catalog.fingerprint())).await
}

/// Notes that a copy has given up the index that it named or was guarded for `before`, if any.
pub(crate) async fn note_parting(catalog: &Catalog, before: &Table, table: &Table) -> Result<()> {
    let mut inherited = properties::folder(before);
    if let Some(marker) = marker_of(catalog, before).filter(|_| inherited.is_none()) {
        let mut listed = listed_in(before, &marker).await?.folders.into_iter();
        inherited = listed.find(|folder| is_guarded_for(before, folder));
    }
    let is_left = |folder: &String| properties::folder(table).as_ref() != Some(folder);
    match inherited.filter(|folder| is_folder_of(table, folder) && is_left(folder)) {
        Some(folder) => note(table, &folder, None).await,
        None => Ok(()),
    }
}

/// A marker that is closed to us lists nothing.
async fn listed_in(table: &Table, marker: &str) -> Result<Contents> {
    match Contents::read(&table.storage_for(marker), marker).await {
        Err(Error::Lake(error)) if !error.is_transient() => Ok(Contents::default()),
        read => Ok(read?.0),
    }
}

async fn note(table: &Table, folder: &str, address: Option<&str>) -> Result<()> {
    let (storage, marker) =
        (table.storage_for(folder), marker_beside(folder, table.metadata.uuid()));
    let noting = async {
        let (contents, _) = Contents::read(&storage, &file_in(folder)).await?;
        if contents.has_dropped(folder) {
            return Ok(());
        }
        let note = GivenUp {
            index: folder.rsplit('/').next().unwrap_or_default().to_owned(),
            address: address.map(str::to_owned),
            reminded: Some(Seen::of(table)),
            generation: contents.state.map_or(0, |state| state.generation),
        };
        let is_alike = |it: &GivenUp| *it == GivenUp { generation: it.generation, ..note.clone() };
        let with_it = |found: &Contents| {
            let mut noted = found.clone();
            noted.given_up.push(note.clone());
            (found.state.is_none() && !found.given_up.iter().any(is_alike)).then_some(noted)
        };
        Contents::update_or_denied(&storage, &marker, with_it).await.map(drop)
    };
    match noting.await {
        // A clone or a copy may have no right to write beside the original's index.
        Err(Error::Lake(error)) if !error.is_transient() => Ok(()),
        noted => noted,
    }
}
