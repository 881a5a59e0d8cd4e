//! Whether a command may alter or drop an index.

use lakepin_lake::Catalog;

use crate::commands::choosing::finish_choice;
use crate::commands::rights::require_right;
use crate::error::{Error, Result};
use crate::index::Index;
use crate::witness::{Proof, require_no_clone};

/// Fails unless a command on its table may alter or drop `index`. Says whether a planner has
/// [witnessed](require_no_clone) that the table is no clone.
pub(crate) async fn require_decision(
    catalog: &Catalog,
    index: &Index,
    needs_no_witness: bool,
) -> Result<bool> {
    require_right(catalog, index).await?;
    // The upgrade notes the tags of the table that it is given.
    if index.awaits_upgrade() {
        require_no_clone(catalog, index, Proof::Forbidden, needs_no_witness).await?;
    }
    // A planner may have recorded a rename meanwhile, and the consent holds only from then on.
    let is_renamed = !index.registration.binding.has_name(&index.table.name);
    let mut now = match Box::pin(finish_choice(catalog, index)).await? || is_renamed {
        true => Index::load(catalog, &index.table.name).await?,
        false => index.clone(),
    };
    if now.has_stale_traces() || now.has_missed_an_old_engine().await? {
        let name = &index.table.name;
        return Err(Error::Invalid(format!(
            "{name} still records its index, but lakepin makes no commits that would keep that up to \
             date: first run `lakepin index commits {name} on` or `off`"
        )));
    }
    if now.awaits_upgrade() {
        now.store_upgrade(catalog).await?;
        now = Index::load(catalog, &index.table.name).await?;
    }
    require_no_clone(catalog, &now, Proof::Allowed, needs_no_witness).await
}
