//! Whether a command may alter or drop an index, and what to do if not.

use lakepin_lake::Catalog;

use crate::error::{Error, Result};
use crate::index::Index;
use crate::rules::lookup::Right;
use crate::witness::require_witness;

/// Fails unless a command on its table may alter or drop `index`. Says whether a planner has
/// [witnessed](crate::witness) that the table is no clone.
pub(crate) async fn require_decision(catalog: &Catalog, index: &Index) -> Result<bool> {
    let (name, bound) = (&index.table.name, index.registration.binding.name.as_ref());
    let bind = format!("`lakepin index bind {name}`");
    Err(Error::Invalid(match index.right(catalog).await? {
        right if right.may_decide() && !index.may_commit() => return Ok(false),
        right if right.may_decide() => {
            index.store_upgrade(catalog).await?;
            return require_witness(catalog, &index.table, &index.store).await;
        }
        Right::Search | Right::Borrow => format!(
            "{name} may be a copy, since its index is bound to {}: if the index is its own, run {bind}",
            bound.map_or("no table".into(), ToString::to_string)
        ),
        Right::Follow { is_bound: false, .. } => format!(
            "the index of {name} is bound to another catalog address: if this is the same catalog, \
             run {bind}, with --add to keep the other address. If it is a clone, `index create` with \
             another --index-location gives it an index of its own"
        ),
        Right::Follow { .. } => format!(
            "{name} lacks commits that its index has seen, so this catalog may lag or be a clone: \
             if it was restored, let an indexer catch up, or run {bind}"
        ),
    }))
}
