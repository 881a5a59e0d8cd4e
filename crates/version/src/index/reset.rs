//! Finds the index of a table whose properties an engine has reset, as Trino's replace does.
//!
//! Only a tombstone or a drop's reminder says that an index is gone. A table that merely names none may
//! also be a clone, or a backup from before the index, so the index's own state must vouch for it.
//!
//! Copies share the marker, so it may list several indexes. The table's guard tells which is its own,
//! or else its metadata log. If neither does, there is no choice between them but an operator's.

use iceberg::spec::Snapshot;
use itertools::Itertools;
use lakepin_lake::{Catalog, Table};

use super::{Index, Standing, StateFile};
use crate::admin::is_as_wanted;
use crate::copies::twin_with;
use crate::definition::is_folder_of;
use crate::dropping::has_given_up;
use crate::state_file::{definitions_in, earlier_markers, file_in, marker_beside, marker_of};
use crate::tags::{has_silent_guard, is_guarded_for, tags};
use crate::{Definition, IndexState, Result, properties};

/// The indexes that a table which names none may have had last: no other table has them, and it has not
/// given them up.
struct Candidates {
    indexes: Vec<Index>,
    /// Whether the table's guard or log points at them.
    are_shown: bool,
}

impl Candidates {
    async fn among(catalog: &Catalog, table: &Table, folders: &[String]) -> Result<Self> {
        let has_none = properties::name_no_index(table);
        let is_its_kind = |it: &&String| has_none && is_folder_of(table, it);
        let mut folders = folders.iter().filter(is_its_kind).collect_vec();
        let is_guarded = narrow(&mut folders, |folder| is_guarded_for(table, folder));
        let mut indexes = Vec::new();
        for folder in folders.into_iter().unique_by(|it| it.rsplit('/').next()).collect_vec() {
            indexes.extend(Index::unnamed_in(catalog, table, folder).await?);
        }
        let is_logged = narrow(&mut indexes, |index| index.state.rests_on_a_commit_of(table));
        Ok(Self { indexes, are_shown: is_guarded || is_logged })
    }

    /// The table's index, if that is beyond doubt. A name counts only for the one candidate there is.
    fn chosen(&self) -> Option<&Index> {
        let only = self.indexes.iter().exactly_one().ok()?;
        (self.are_shown || only.goes_by_its_name()).then_some(only)
    }
}

/// Keeps just the items that pass `test`, if any does, and says so.
fn narrow<T>(items: &mut Vec<T>, test: impl Fn(&T) -> bool) -> bool {
    let does_any = items.iter().any(&test);
    items.retain(|item| !does_any || test(item));
    does_any
}

impl Index {
    /// The index in `folder`, if it lives, is no other table's, and `table` has not given it up.
    async fn unnamed_in(catalog: &Catalog, table: &Table, folder: &str) -> Result<Option<Self>> {
        let (mut contents, file) = StateFile::read(table, file_in(folder), false).await?;
        if contents == Default::default() {
            (contents, _) = StateFile::read(table, definitions_in(folder), false).await?;
        }
        // Earlier releases dropped an index without a tombstone.
        let is_live = |it: &IndexState| it.is_confirmed() && it.seen.is_some();
        let Some(state) = contents.state_of(folder).filter(is_live) else { return Ok(None) };
        let own = state.kept_for(catalog.fingerprint(), table);
        let marker = marker_beside(folder, table.metadata.uuid());
        let (listed, _) = StateFile::read(table, marker, true).await?;
        let own = own.as_ref().unwrap_or(&state);
        if has_given_up(table, folder)
            || listed.given_up.iter().any(|note| note.binds(catalog, table, own))
        {
            return Ok(None);
        }
        match Self::judge(catalog, table.clone(), state, file).await? {
            Standing::Owns(index) => Ok(Some(*index)),
            _ => Ok(None),
        }
    }

    fn has_the_name_of_its_table(&self) -> bool {
        self.state.owner.as_ref().is_some_and(|owner| owner.table == self.table.name)
    }

    /// Whether it has its table's name, and had no guard that could tell better. A replace that began
    /// before the upgrade brings back one that cannot.
    fn goes_by_its_name(&self) -> bool {
        self.has_the_name_of_its_table()
            && (!self.state.seen_guard || has_silent_guard(&self.table))
    }

    /// Whether nothing suggests that its table is in a clone of the catalog, or in an old backup.
    fn goes_on_here(&self) -> bool {
        self.state.knows(&self.address) && self.state.goes_on_in(&self.table)
    }

    /// Whether its table was replaced, or the planner has seen it without its record.
    fn was_reset(&self) -> bool {
        let was_seen_so = self.state.seen_record == 0 && self.state.current.is_some();
        was_seen_so || self.state.is_replaced_in(&self.table)
    }

    /// The index of a `table` that an engine has reset, if it is in one of the `folders`.
    pub(super) async fn of_reset(
        catalog: &Catalog,
        table: &Table,
        folders: &[String],
    ) -> Result<Option<Box<Self>>> {
        let candidates = Candidates::among(catalog, table, folders).await?;
        let own = candidates.chosen().filter(|it| it.goes_on_here() && it.was_reset());
        Ok(own.cloned().map(Box::new))
    }

    /// Whether it is still the index of `table`, which this process has seen lose its record.
    pub(super) async fn outlasts_reset(&self, catalog: &Catalog, table: &Table) -> Result<bool> {
        if !self.state.goes_on_in(table) || crate::lag::precedes(table, &self.table) {
            return Ok(false);
        }
        let folder = self.store.location();
        let marker = marker_beside(folder, table.metadata.uuid());
        let mut folders = StateFile::read(table, marker, true).await?.0.folders;
        folders.insert(0, folder.to_owned());
        let Candidates { indexes, are_shown } = Candidates::among(catalog, table, &folders).await?;
        let own = indexes.iter().find(|it| it.store.location() == folder);
        Ok(own.is_some_and(|it| are_shown || it.goes_by_its_name()))
    }

    /// The state of the index whose properties were removed from `table` while no indexer ran. One that a
    /// planner tends has a table that still names it, so ours is a clone.
    ///
    /// Where a replaced table leaves a doubt, the `wanted` definition settles it.
    pub(crate) async fn abandoned(
        catalog: &Catalog,
        table: &Table,
        wanted: &Definition,
    ) -> Result<Option<IndexState>> {
        let mut folders = Vec::new();
        let markers =
            marker_of(catalog, table).into_iter().chain(earlier_markers(catalog, table, &[]));
        for marker in markers.unique().collect_vec() {
            folders.splice(..0, StateFile::read(table, marker, true).await?.0.folders);
        }
        let candidates = Candidates::among(catalog, table, &folders).await?;
        let is_meant = |it: &&Self| it.goes_on_here() && it.was_reset() && is_as_wanted(it, wanted);
        let mut meant = candidates.indexes.iter().filter(is_meant).collect_vec();
        narrow(&mut meant, |it| it.has_the_name_of_its_table());
        let own = match (candidates.chosen(), &meant[..]) {
            (None, &[only])
                if twin_with(catalog, table, only.store.location()).await?.is_none() =>
            {
                Some(only)
            }
            (chosen, _) => chosen,
        };
        match own.filter(|it| it.goes_on_here() && it.state.current.is_some()) {
            Some(index) if !index.store.is_tended().await? => Ok(Some(index.state.clone())),
            _ => Ok(None),
        }
    }
}

impl IndexState {
    /// A replace undoes the commits that came while it ran, but keeps the tags that it began with.
    fn goes_on_in(&self, table: &Table) -> bool {
        self.is_continued_by(table) || (self.is_replaced_in(table) && !tags(table).is_empty())
    }

    /// Whether `table` has begun afresh since this state was written.
    fn is_replaced_in(&self, table: &Table) -> bool {
        let begins_afresh = |snapshot: &Snapshot| {
            let files =
                |key| snapshot.summary().additional_properties.get(key).map_or("0", |it| it);
            snapshot.parent_snapshot_id().is_none()
                && files("total-data-files") == files("added-data-files")
        };
        let is_new = |snapshot: &Snapshot| {
            snapshot.sequence_number() > self.table_sequence_number
                || Some(snapshot.timestamp_ms()) > self.seen_ms()
        };
        let has_rows = self.current.is_some_and(|entry| entry.snapshot_id.is_some());
        let is_emptied = table.metadata.current_snapshot().is_none() && has_rows;
        (is_emptied && self.is_continued_by(table))
            || table.metadata.snapshots().any(|it| begins_afresh(it) && is_new(it))
    }
}
