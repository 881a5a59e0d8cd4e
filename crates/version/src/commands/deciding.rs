//! Whether a command may alter or drop an index, and what to do if not.

use std::time::Duration;

use lakepin_lake::Catalog;
use tokio::time::{Instant, sleep};

use crate::commands::choosing::finish_choice;
use crate::error::{Error, Result};
use crate::index::Index;
use crate::rules::lookup::Right;
use crate::times::LEASE_LIFE;
use crate::witness::{require_same_catalog, require_witness};

const POLL: Duration = Duration::from_millis(500);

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
