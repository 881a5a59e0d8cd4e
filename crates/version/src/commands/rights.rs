//! Whether a command's table is the one that an index belongs to, and what to do if not.

use std::time::Duration;

use lakepin_lake::Catalog;
use tokio::time::{Instant, sleep};

use crate::error::{Error, Result};
use crate::index::Index;
use crate::rules::lookup::Right;
use crate::times::LEASE_LIFE;

const POLL: Duration = Duration::from_millis(500);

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

/// A planner that sees a rename gives up its lease, or records the new name.
async fn is_rename_seen(catalog: &Catalog, index: &Index) -> Result<bool> {
    let (name, began) = (&index.table.name, Instant::now());
    while index.store.has_planner().await?
        && !Index::load(catalog, name).await?.registration.binding.has_name(name)
    {
        if began.elapsed() > LEASE_LIFE + POLL * 4 {
            return Ok(false);
        }
        sleep(POLL).await;
    }
    Ok(true)
}
