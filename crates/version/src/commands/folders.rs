//! Changes the folders from which an index reads.

use lakepin_lake::{Catalog, TableName};

use crate::commands::deciding::require_decision;
use crate::commands::stamping::record_decision;
use crate::error::{Error, Result};
use crate::index::Index;
use crate::stored::accepted::Accepted;
use crate::stored::registry::Registration;

/// Withdraws the folders that are `removed` from the index of the table `name`, and accepts the `added`
/// ones. That rebuilds nothing.
pub async fn change_folders(
    catalog: &Catalog,
    name: &TableName,
    [added, removed]: [&[String]; 2],
    needs_no_witness: bool,
) -> Result<()> {
    let index = Index::load(catalog, name).await?;
    require_decision(catalog, &index, needs_no_witness).await?;
    let (table, mut listed) = (&index.table, index.folders());
    let mut unlisted = None;
    for folder in removed {
        if !listed.remove(folder)? {
            unlisted.get_or_insert(folder);
        }
    }
    // A restore may have undone its acceptance, which a running indexer is about to write back.
    let (added, removed) = unlisted.map_or((added, removed), |it| (&[], std::slice::from_ref(it)));
    let decide = |stored: &mut Registration| {
        let known = stored.notes.folders.get_or_insert_with(|| Accepted::present(table));
        removed.iter().try_for_each(|folder| known.decide(table, folder, false))?;
        added.iter().try_for_each(|folder| known.decide(table, folder, true))
    };
    let ((), decided) = index.decide(catalog, decide).await?;
    if let Some(folder) = unlisted {
        return Err(Error::Invalid(format!(
            "no accepted folder is {folder} or lies in it: `lakepin index folders {name}` lists them"
        )));
    }
    record_decision(catalog, &index, &decided).await;
    Ok(())
}
