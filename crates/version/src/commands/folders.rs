//! Changes the folders from which an index reads.

use lakepin_lake::{Catalog, TableName};

use crate::commands::deciding::require_decision;
use crate::error::{Error, Result};
use crate::index::Index;
use crate::stored::accepted::Accepted;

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
    let table = &index.table;
    let decided = index.decide(catalog, |stored| {
        let known = stored.notes.folders.get_or_insert_with(|| Accepted::present(table));
        let mut folders = known.folders(table);
        for folder in removed {
            if !folders.remove(folder)? {
                return Err(Error::Invalid(format!(
                    "no accepted folder is {folder} or lies in it: `lakepin index folders {name}` lists them"
                )));
            }
        }
        added.iter().try_for_each(|folder| folders.add(folder))?;
        *known = known.changed_to(folders);
        Ok(())
    });
    decided.await.map(drop)
}
