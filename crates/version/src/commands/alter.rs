//! Gives an index another definition.

use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Table, TableName};

use crate::commands::deciding::require_decision;
use crate::commands::stamping::record_decision;
use crate::error::{Error, Result};
use crate::index::Index;
use crate::stored::definition::{Definition, IndexSpec};
use crate::stored::registry::Registration;

/// Declares the definition that replaces the index's present one, which serves until the new one
/// is built. Asking for the present one calls off a pending change.
///
/// `edit` turns the latest definition into the wanted one. It runs again if another change gets in
/// between, so that none is lost. Returns the definitions before and after.
pub async fn alter(
    catalog: &Catalog,
    name: &TableName,
    edit: impl Fn(IndexSpec, &Table) -> Result<IndexSpec>,
) -> Result<(Definition, Definition)> {
    alter_with(catalog, name, edit, false).await
}

/// [`alter`], for a user who may know that the catalog is no clone, and so `needs_no_witness`.
pub async fn alter_with(
    catalog: &Catalog,
    name: &TableName,
    edit: impl Fn(IndexSpec, &Table) -> Result<IndexSpec>,
    needs_no_witness: bool,
) -> Result<(Definition, Definition)> {
    let index = Index::load(catalog, name).await?;
    let (table, serving) = (&index.table, index.definition());
    let wanted = |latest: &Definition| {
        let altered =
            serving.altered(table, latest, &edit(latest.spec_to_edit(&table.metadata), table)?)?;
        let altered = altered.regaining_defaults(&index.registration.definitions, &table.metadata);
        Result::Ok(Some(altered).filter(|it| !latest.gives_all_of(it, &table.metadata)))
    };
    if wanted(index.latest())?.is_none() {
        confirm(catalog, &index).await?;
        return Ok((index.latest().clone(), index.latest().clone()));
    }
    require_known_columns(&index)?;
    let is_witnessed = require_decision(catalog, &index, needs_no_witness).await?;
    let mut last_try: Option<(Definition, ObjectId)> = None;
    let change = |registration: &mut Registration| {
        let latest = registration.latest().clone();
        // After a write whose reply was lost, the edit is in the registry already.
        if let Some((before, _)) = last_try.as_ref().filter(|(_, id)| *id == latest.id) {
            return Ok(before.clone());
        }
        if let Some(altered) = wanted(&latest)? {
            let calls_off = serving.gives_all_of(&altered, &table.metadata);
            registration.alter(if calls_off { serving.clone() } else { altered });
            registration.is_unwitnessed = !is_witnessed;
            last_try = Some((latest.clone(), registration.latest().id));
        } else {
            registration.confirm_definition();
        }
        Ok(latest)
    };
    let (before, altered) = index.decide(catalog, change).await?;
    record_decision(catalog, &index, &altered).await;
    Ok((before, altered.latest().clone()))
}

/// An alter that changes nothing is a decision all the same, where the table may make one. It needs
/// no witness.
async fn confirm(catalog: &Catalog, index: &Index) -> Result<()> {
    if index.awaits_upgrade()
        || !index.registration.binding.is_to(&index.table.name, index.address())
    {
        return Ok(());
    }
    let confirm = |stored: &mut Registration| {
        if stored.latest().id == index.latest().id {
            stored.confirm_definition();
        }
        Ok(())
    };
    index.amend(catalog, confirm).await.map(drop)
}

/// An alter removes the columns that it cannot find. Fails if indexers at an address that is not bound
/// have followed one of them, since their notes do not count here.
fn require_known_columns(index: &Index) -> Result<()> {
    let (Table { name, metadata, .. }, latest) = (&index.table, index.latest());
    let missing = |it: &Definition| it.missing_columns(metadata).len();
    let mut noted = index.registration.notes.columns.values().flatten();
    if noted.any(|it| it.id == latest.id && missing(it) < missing(latest)) {
        return Err(Error::Invalid(format!(
            "this would remove renamed columns of {name}, which only indexers at another catalog address \
             have followed: first run `lakepin index bind {name} --add` with their --catalog"
        )));
    }
    Ok(())
}
