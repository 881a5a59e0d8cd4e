//! Keeps our commits to a copy of a table from costing the original its metadata file.
//!
//! A copy's metadata log names the original's files. With `write.metadata.delete-after-commit.enabled`,
//! a file is deleted once enough commits have followed it there, whoever made them.

use lakepin_lake::{Catalog, Table, TableName};

use crate::orphans::tables_with;
use crate::state_file::is_same_index;
use crate::{Error, Index, Result, Standing};

const REMEDY: &str = "set write.metadata.delete-after-commit.enabled to false";

/// Fails if `table` has no index of its own, and commits to it would cost another table a file.
pub(crate) async fn spare_others(catalog: &Catalog, table: &Table) -> Result<()> {
    if !catalog.commits_delete_files(table) {
        return Ok(());
    }
    match Index::find(catalog, table.clone()).await? {
        Standing::Owns(_) => Ok(()),
        Standing::CopyOf(original) => spare_the_original(catalog, table, &original),
        Standing::Unindexed => spare_its_twins(catalog, table).await,
    }
}

/// Fails if a commit to `copy` would make the catalog delete files of its `original`.
pub(crate) fn spare_the_original(
    catalog: &Catalog,
    copy: &Table,
    original: &TableName,
) -> Result<()> {
    if !catalog.commits_delete_files(copy) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{} is a copy of {original}, whose metadata files a commit would make the catalog delete: \
         {REMEDY} on the copy",
        copy.name
    )))
}

/// Fails if commits to `table`, which names no index, would make the catalog delete the file that
/// another of its tables points at. It does not matter which of the two is the copy.
pub(crate) async fn spare_its_twins(catalog: &Catalog, table: &Table) -> Result<()> {
    if !catalog.commits_delete_files(table) {
        return Ok(());
    }
    let (name, log) = (&table.name, table.metadata.metadata_log().iter());
    let files = log.map(|entry| &*entry.metadata_file).chain([&*table.metadata_location]);
    let files: Vec<_> = files.map(file_name).collect();
    let doubt = format!(
        "cannot tell whether commits to {name} would delete another table's metadata file \
         (mend the following, or {REMEDY} on {name})"
    );
    let (twins, _) = tables_with(catalog, [table.metadata.uuid()].into(), &doubt).await?;
    for twin in twins.iter().filter(|twin| files.contains(&file_name(&twin.metadata_location))) {
        if !catalog.are_spellings_of_one_name(name, &twin.name).await? {
            return Err(Error::Invalid(format!(
                "commits to {name} would make the catalog delete the metadata file that {} points \
                 at: {REMEDY} on {name}",
                twin.name
            )));
        }
    }
    Ok(())
}

/// Another table than `table` that has the index in `folder`.
pub(crate) async fn twin_with(
    catalog: &Catalog,
    table: &Table,
    folder: &str,
) -> Result<Option<TableName>> {
    let doubt = format!("cannot tell whether a copy of {} has the index in {folder}", table.name);
    let (twins, _) = tables_with(catalog, [table.metadata.uuid()].into(), &doubt).await?;
    for twin in twins {
        if !catalog.are_spellings_of_one_name(&table.name, &twin.name).await?
            && let Standing::Owns(its) = Index::find(catalog, twin).await?
            && is_same_index(its.store.location(), folder)
        {
            return Ok(Some(its.table.name));
        }
    }
    Ok(None)
}

/// A catalog may spell a folder in two ways.
fn file_name(file: &str) -> &str {
    file.rsplit('/').next().unwrap_or(file)
}
