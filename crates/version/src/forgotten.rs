//! Finds a definition that format 1 has forgotten, for a version whose root is lost.

use lakepin_lake::Table;

use crate::as_of::{files_around, read};
use crate::error::unless_lost;
use crate::{
    Definition, Entry, Error, IndexState, IndexStore, Kept, Result, Root, Versions, kept,
    properties,
};

impl IndexState {
    /// The definition with which to repair the `lost` version, if this state does not know its own.
    ///
    /// An earlier metadata file or another version's root may hold that. If none does, the snapshot gets
    /// the present one, unless a tag keeps the version.
    pub async fn forgotten_definition(
        &self,
        lost: Entry,
        table: &Table,
        log: &Versions,
        store: &IndexStore,
    ) -> Result<Definition> {
        match once_recorded(lost, table).await {
            Ok(Some(definition)) => return Ok(definition),
            Err(Error::Lake(error)) if error.is_transient() => return Err(error.into()),
            _ => {}
        }
        let is_sibling = |it: &Entry| it.definition == lost.definition && it.root != lost.root;
        for sibling in log.retained(table).into_iter().filter(is_sibling) {
            if let Some(root) = unless_lost(store.header::<Root>(sibling.root).await)? {
                return Ok(self.definition.as_in(&root));
            }
        }
        let bound = self.bound.iter().find(|(_, it)| **it == lost).map(|(name, _)| name.clone());
        let is_served_by_it = |Kept { name, snapshot_id, .. }: &Kept| {
            log.entry(*snapshot_id) == Some(lost)
                && self.bound_to(name, table).is_none()
                && self.lacked_by(lost, name, table).is_none()
        };
        let unbound = kept(table).into_iter().find(is_served_by_it).map(|tag| tag.name);
        let Some(name) = bound.or(unbound) else {
            return Ok(self.definition.clone());
        };
        Err(Error::Invalid(format!(
            "the index definition of the tag `{name}` was lost with its version's root: put the \
             object {} back, or release the tag to have its snapshot indexed by the present one",
            lost.root.id
        )))
    }
}

/// The definition of `version` in a metadata file from the time of its snapshot or later.
async fn once_recorded(version: Entry, table: &Table) -> Result<Option<Definition>> {
    let snapshot = version.snapshot_id.and_then(|id| table.metadata.snapshot_by_id(id));
    let Some(snapshot) = snapshot else { return Ok(None) };
    let (first, later) = files_around(table, &table.metadata, snapshot.timestamp_ms()).await?;
    for file in first.iter().chain(later.iter().rev()) {
        let earlier = read(table, file).await?;
        let found = earlier.and_then(|it| properties::definition_in(&it, version.definition));
        if found.is_some() {
            return Ok(found);
        }
    }
    Ok(None)
}
