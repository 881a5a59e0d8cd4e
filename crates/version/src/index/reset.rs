//! Finds the index of a table whose properties an engine has reset, as Trino's replace does.
//!
//! Only a tombstone or a drop's reminder says that an index is gone. A table that merely names none may
//! also be a clone, or a backup from before the index, so the index's own state must vouch for it.

use iceberg::spec::Snapshot;
use itertools::Itertools;
use lakepin_lake::{Catalog, Table};

use super::{Index, Standing, StateFile};
use crate::definition::is_folder_of;
use crate::dropping::has_given_up;
use crate::state_file::{earlier_markers, file_in, marker_beside, marker_of};
use crate::tags::tags;
use crate::{IndexState, Result, properties};

impl Index {
    /// The newest index in one of the `folders` that `table` has had, has not dropped, and names no
    /// longer. The caller decides whether it `is_plausible` that the table is no clone.
    ///
    /// Copies share the marker, so an index that had another name comes last, and must rest on a commit
    /// of `table`.
    pub(super) async fn unnamed_in(
        catalog: &Catalog,
        table: &Table,
        folders: &[String],
        is_plausible: impl Fn(&IndexState) -> bool,
    ) -> Result<Option<Box<Self>>> {
        let may_be_its = |it: &&String| is_folder_of(table, it) && !has_given_up(table, it);
        let has_none = properties::name_no_index(table);
        let mut renamed = None;
        for folder in
            folders.iter().rev().unique().filter(|it| has_none && may_be_its(it)).collect_vec()
        {
            let (contents, file) = StateFile::read(table, file_in(folder), false).await?;
            // Earlier releases dropped an index without a tombstone.
            let is_live = |it: &IndexState| it.is_confirmed() && it.seen.is_some();
            let Some(state) = contents.state_of(folder).filter(is_live) else { continue };
            let own = state.kept_for(catalog.fingerprint(), table);
            let own = own.as_ref().unwrap_or(&state);
            let has_its_name = own.owner.as_ref().is_some_and(|it| it.table == table.name);
            if !is_plausible(own) || !(has_its_name || own.rests_on_a_commit_of(table)) {
                continue;
            }
            let marker = marker_beside(folder, table.metadata.uuid());
            let (listed, _) = StateFile::read(table, marker, true).await?;
            if !listed.given_up.iter().any(|note| note.binds(catalog, table, own))
                && let Standing::Owns(index) =
                    Self::judge(catalog, table.clone(), state, file).await?
            {
                if has_its_name {
                    return Ok(Some(index));
                }
                renamed.get_or_insert(index);
            }
        }
        Ok(renamed)
    }

    /// The index of a `table` that was replaced, or that the planner has seen without its record.
    pub(super) async fn of_reset(
        catalog: &Catalog,
        table: &Table,
        folders: &[String],
    ) -> Result<Option<Box<Self>>> {
        let is_plausible = |state: &IndexState| {
            let was_seen_so = state.seen_record == 0 && state.current.is_some();
            state.knows(catalog.fingerprint())
                && state.goes_on_in(table)
                && (was_seen_so || state.is_replaced_in(table))
        };
        Self::unnamed_in(catalog, table, folders, is_plausible).await
    }

    /// Whether it is still the index of `table`, which this process has seen lose its record.
    pub(super) async fn outlasts_reset(&self, catalog: &Catalog, table: &Table) -> Result<bool> {
        let folders = [self.store.location().to_owned()];
        let goes_on = self.state.goes_on_in(table) && !crate::lag::precedes(table, &self.table);
        Ok(goes_on && Self::unnamed_in(catalog, table, &folders, |_| true).await?.is_some())
    }

    /// The state of the index whose properties were removed from `table` while no indexer ran. One that a
    /// planner tends has a table that still names it, so ours is a clone.
    pub(crate) async fn abandoned(catalog: &Catalog, table: &Table) -> Result<Option<IndexState>> {
        let mut folders = Vec::new();
        let markers =
            marker_of(catalog, table).into_iter().chain(earlier_markers(catalog, table, &[]));
        for marker in markers.unique().collect_vec() {
            folders.splice(..0, StateFile::read(table, marker, true).await?.0.folders);
        }
        let is_plausible = |state: &IndexState| {
            state.knows(catalog.fingerprint()) && state.current.is_some() && state.goes_on_in(table)
        };
        match Self::unnamed_in(catalog, table, &folders, is_plausible).await? {
            Some(index) if !index.store.is_tended().await? => Ok(Some(index.state)),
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
