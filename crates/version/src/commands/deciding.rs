//! Whether a command may alter or drop an index.

use lakepin_lake::Catalog;

use crate::commands::choosing::finish_choice;
use crate::commands::rights::require_right;
use crate::error::{Error, Result};
use crate::index::Index;
use crate::witness::{require_same_catalog, require_witness};

/// Fails unless a command on its table may alter or drop `index`. Says whether a planner has
/// [witnessed](crate::witness) that the table is no clone.
///
/// A user who `needs_no_witness` gets past any doubt, but not past a planner that misses our commit.
pub(crate) async fn require_decision(
    catalog: &Catalog,
    index: &Index,
    needs_no_witness: bool,
) -> Result<bool> {
    require_right(catalog, index).await?;
    // A planner may have recorded a rename meanwhile, and the consent holds only from then on.
    let is_renamed = !index.registration.binding.has_name(&index.table.name);
    let now = match Box::pin(finish_choice(catalog, index)).await? || is_renamed {
        true => Index::load(catalog, &index.table.name).await?,
        false => index.clone(),
    };
    if now.has_stale_traces() {
        let name = &index.table.name;
        return Err(Error::Invalid(format!(
            "{name} still records its index, but lakepin makes no commits that would keep that up to \
             date: first run `lakepin index commits {name} on` or `off`"
        )));
    }
    now.store_upgrade(catalog).await?;
    if now.may_commit() && require_witness(&now.registration.consenting(catalog), &now).await? {
        return Ok(true);
    }
    Ok(!needs_no_witness && require_same_catalog(catalog, &now).await?)
}
