//! Whether a command's table is the one that an index belongs to, and what to do if not.

use lakepin_lake::Catalog;

use crate::error::{Error, Result};
use crate::index::Index;
use crate::rules::lookup::Right;
use crate::witness::is_rename_seen;

/// Fails unless the [rules](crate::rules::lookup) let a command on its table decide about `index`.
pub(crate) async fn require_right(catalog: &Catalog, index: &Index) -> Result<()> {
    let (name, bound) = (&index.table.name, index.registration.binding.name.as_ref());
    let bind = format!("`lakepin index bind {name}`");
    Err(Error::Invalid(match index.right(catalog).await? {
        right if right.may_decide() => {
            if bound == Some(name) || is_rename_seen(catalog, index).await? {
                return Ok(());
            }
            format!(
                "the indexers of {name} do not see that it was renamed, so this catalog may be a clone \
                 of theirs: if it is not, run {bind}"
            )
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
